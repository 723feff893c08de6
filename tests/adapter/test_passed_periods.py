"""A store in hours that passed with no schedule, in every format."""

import numpy as np
import pytest
from tieline.area.validator import validate

from tests.adapter.price_taker import START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.catalogue.handmade import unit_document

pytest.importorskip("pypsa", reason="`make test` installs it")


def pglib(folder, demand, mwh):
    store = {"discharge_mw": 40, "charge_mw": 40, "capacity_mwh": 40, "initial_mwh": mwh}
    file = {"start": START, "time_periods": 8, "demand": demand, "reserves": 0}
    units = {"g": unit_document(0, 10, 999)}
    return file | {"thermal_generators": units, "storage": {"s": store | {"final_mwh": 0}}}


def network(demand, **store):
    file = {"solver": "pypsa", "start": START, "buses": {"b": {}}, "tie_bus": {"t": "b"}}
    file["shedding"] = {}
    file["generators"] = {"g": {"bus": "b", "p_nom": 10, "marginal_cost": 999}}
    return file | {"loads": {"town": {"bus": "b", "p_set": demand}}} | store


def storage_unit(folder, demand, mwh):
    unit = {"bus": "b", "p_nom": 40, "state_of_charge_initial": mwh}
    return network(demand, storage_units={"s": unit})


def store(folder, demand, mwh):
    return network(demand, stores={"s": {"bus": "b", "e_nom": 40, "e_initial": mwh}})


def model_file(folder, demand, mwh, sense="=", **fields):
    """Its lake is counted in units of half a MWh."""
    rows = [f"b{t}: g_{t} + hydro_{t} - pump_{t} - out_{t} = {mw}" for t, mw in enumerate(demand)]
    for t in range(8):
        rest = f"- lake_{t - 1} {sense} 0" if t else f"{sense} {2 * mwh}"
        rows += [f"w{t}: lake_{t} + 2 hydro_{t} - 2 pump_{t} {rest}"]
    bounds = "\n".join(f"out_{t} free\nlake_{t} <= 80" for t in range(8))
    costs = " + ".join(f"999 g_{t}" for t in range(8))
    return packed(folder, costs, rows, bounds, start=START, **fields)


def declared_store_that_spills(folder, demand, mwh):
    return model_file(folder, demand, mwh, "<=", stores=["lake_{t}"])


FORMATS = [
    *((file, by_built_in_solver) for file in (pglib, storage_unit, store)),
    *((f, by_own_model) for f in (storage_unit, store, model_file, declared_store_that_spills)),
]


@pytest.fixture(
    params=FORMATS,
    ids=lambda pair: f"{pair[0].__name__}-{pair[1].__name__}",
)
def late(request, tmp_path):
    def plan(prices, demand=(0,) * 8, mwh=0, passed=3):
        write, solve = request.param
        given = inputs(write(tmp_path, list(demand), mwh), hour=0, limit_mw=10, passed=passed)
        return given, solve(given, np.array(prices))

    return plan


def test_nothing_is_stored_in_hours_that_have_passed(late):
    prices = [1, 1, 1, 50, 50, 50, 50, 50]
    given, plan = late(prices, mwh=5)
    assert plan.flows_mw["t"][3:].sum() == pytest.approx(5, abs=1e-3)
    assert validate(given, late(prices, mwh=5, passed=0)[1]).violations


def test_a_store_can_serve_a_peak_in_hours_that_have_passed(late):
    assert late([1, 1, 90, 50, 50, 50, 50, 50])[1].flows_mw["t"][2] == pytest.approx(10, abs=1e-3)


def test_a_surplus_in_those_hours_is_absorbed_but_cannot_be_sold_later(late):
    given, plan = late([1] * 3 + [50] * 5, demand=[-20] * 3 + [0] * 5, mwh=5)
    assert plan.flows_mw["t"][3:].sum() == pytest.approx(5, abs=1e-3)
    verdict = validate(given, plan)
    assert verdict.paid_cost == pytest.approx(0, abs=0.01)
    assert not verdict.misses_a_level


@pytest.mark.parametrize("late", FORMATS[:-1], indirect=True)
def test_what_a_store_really_has_is_not_written_off_to_make_room(late):
    _, plan = late([-100] * 3 + [-50] * 5, mwh=40)
    assert plan.flows_mw["t"][3:].sum() == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])
@pytest.mark.parametrize("least_pu", [0, -1], ids=["a turbine", "a pump too"])
def test_a_store_keeps_what_its_river_brings_in_those_hours(solve, least_pu):
    file = network(0, buses={"b": {}, "water": {}}, stores={"s": {"bus": "water", "e_nom": 900}})
    file["generators"]["river"] = {"bus": "water", "p_nom": 5, "p_min_pu": 1}
    file["links"] = {"l": {"bus0": "water", "bus1": "b", "p_nom": 50, "p_min_pu": least_pu}}
    plan = solve(inputs(file, hour=0, limit_mw=50, passed=3), [1] * 3 + [50] * 5)
    assert plan.series["stores/s/e"][2] == pytest.approx(3 * 5, abs=1e-3)


def test_a_store_at_a_known_level_still_holds_reserve():
    file = pglib(None, 0, 0) | {"reserves": [0, 0, 30, 0, 0, 0, 0, 0]}
    measured = {"at": "2090-01-01T03:00Z", "level_mwh": 40}
    file["storage"]["s"] |= {"holds_reserve": True, "inflow_mw": 15, "measured": measured}
    given = inputs(file, hour=0, passed=3)
    assert validate(given, by_built_in_solver(given)).cost == pytest.approx(0, abs=0.01)
