"""One random area as pglib-uc and as PyPSA by both routes, through the same story."""

from random import Random

import numpy as np
import pytest
from tieline.area.validator import validate

from tests.adapter.price_taker import PERIODS, START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_store_stories import STORIES
from tests.catalogue.handmade import unit_document

pytest.importorskip("pypsa", reason="`make test` installs it")

HOURS, RUNS = 32, 5


def unit_in_both(rng, *, committable):
    """Of 100 MW. One that is not committable must run, and steps to and from its minimum."""
    low, ramp, price = rng.choice([0, 30, 60]), rng.choice([10, 25, 100]), rng.uniform(20, 70)
    start = stop = max(low, ramp)
    before, up, down, idle = rng.randint(low, 100), 1, 1, 0.0
    generator = {"bus": "x", "p_nom": 100, "p_min_pu": low / 100, "marginal_cost": price}
    generator |= {"p_init": before, "ramp_limit_up": ramp / 100, "ramp_limit_down": ramp / 100}
    if committable:
        start, stop = low + rng.randint(1, 10), max(low + rng.randint(-3, 10), 0)
        up, down, idle = rng.randint(1, 7), rng.randint(1, 4), rng.uniform(1, 99)
        generator |= {"committable": True, "min_up_time": up, "min_down_time": down}
        generator |= {"ramp_limit_start_up": start / 100, "ramp_limit_shut_down": stop / 100}
        generator |= {"stand_by_cost": idle, "start_up_cost": 50}
    return generator, unit_document(low, 100, price) | {
        "must_run": int(not committable),
        **dict.fromkeys(["ramp_up_limit", "ramp_down_limit"], ramp),
        "ramp_startup_limit": start,
        "ramp_shutdown_limit": stop,
        "time_up_minimum": up,
        "time_down_minimum": down,
        "unit_on_t0": 1,
        "time_up_t0": 1,
        "time_down_t0": 0,
        "power_output_t0": before,
        "startup": [{"lag": 1, "cost": 50 * committable}],
        "piecewise_production": [{"mw": mw, "cost": idle + price * mw} for mw in (low, 100)],
    }


def files(units, demand, outages, end):
    """The store is to be full at the horizon's end."""
    both = {"start": START, "recorded_outages": outages}
    store = {"discharge_mw": 20, "charge_mw": 20, "capacity_mwh": 60, "initial_mwh": 60}
    pglib = {
        "time_periods": HOURS,
        "demand": demand,
        "reserves": 0,
        "thermal_generators": {name: unit for name, (_, unit) in units.items()},
        "storage": {"s": store | {"charge_efficiency": 0.9}},
    }
    battery = {"bus": "x", "p_nom": 20, "max_hours": 3, "state_of_charge_initial": 60}
    battery["state_of_charge_set"] = [60 if t == end - 1 else None for t in range(HOURS)]
    network = {
        "solver": "pypsa",
        "shedding": {},
        "mip_gap": 0,
        "tie_bus": {"t": "x"},
        "buses": {"x": {}},
        "loads": {"town": {"bus": "x", "p_set": demand}},
        "generators": {name: generator for name, (generator, _) in units.items()},
        "storage_units": {"s": battery | {"efficiency_store": 0.9}},
    }
    return both | pglib, both | network, both | network


@pytest.mark.parametrize("seed", STORIES)
def test_every_format_has_the_same_cost_in_every_run(seed):
    rng, hour, now, plans = Random(seed), 0, 0, [None] * 3
    units = {name: unit_in_both(rng, committable=name != "n") for name in "ghn"}
    outages: dict[str, list[dict[str, int]]] = {}
    for _ in range(RUNS):
        for name in rng.sample([*units, "s"], 2):
            since = now + rng.choice([0, 0, 1, 2, 4])
            new = {"from": since, "until": since + rng.choice([1, 2, 20])}
            outages[name] = [] if rng.random() < 0.3 else [*outages.get(name, []), new]
        demand = [rng.randint(0, 300) for _ in range(HOURS)]
        prices = np.array([rng.uniform(1, 120) for _ in range(now, hour + PERIODS)])
        solvers, costs = (by_built_in_solver, by_built_in_solver, by_own_model), []
        for number, file in enumerate(files(units, demand, outages, hour + PERIODS)):
            given = inputs(file, plans[number], now - hour, hour, limit_mw=500)
            plans[number] = plan = solvers[number](given, prices)
            costs.append(
                validate(given, plan).paid_cost - prices @ plan.flows_mw["t"][now - hour :]
            )
        assert costs[1:] == pytest.approx([costs[0]] * 2, abs=0.05)
        now += rng.randint(0, min(3, hour + PERIODS - now))
        hour = rng.randint(max(hour, now - 4), now)
