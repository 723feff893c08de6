"""One random store in six forms, through the same story. Set STORIES=FIRST:END for other seeds.

The right levels come from the powers that were in force, and from the story alone.
"""

import os
from dataclasses import dataclass
from random import Random

import numpy as np
import pytest
from tieline.area.validator import validate
from tieline.common.arrays import Floats

from tests.adapter.price_taker import PERIODS, START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.catalogue.handmade import unit_document

pytest.importorskip("pypsa", reason="`make test` installs it")

STORIES = range(*map(int, os.environ.get("STORIES", "0:3").split(":")))
HOURS, RUNS, FULL_MWH, KEPT = 48, 5, 90, 0.8


@dataclass
class Story:
    """What the operator knows at one run. The store is to be full at the horizon's `end`."""

    demand: list[int]
    gas_prices: list[float]
    mw: int
    outages: list[dict[str, int]]
    end: int

    def powers_mw(self) -> Floats:
        out = [any(o["from"] <= t < o["until"] for o in self.outages) for t in range(HOURS)]
        return np.where(out, 0.0, self.mw)


def pglib(story, folder):
    store = {"discharge_mw": story.mw, "charge_mw": story.mw, "charge_efficiency": KEPT}
    return {
        "start": START,
        "time_periods": HOURS,
        "demand": story.demand,
        "reserves": 0,
        "thermal_generators": {"gas": unit_document(0, 100, 1) | {"cost_factor": story.gas_prices}},
        "storage": {"s": store | {"capacity_mwh": FULL_MWH, "initial_mwh": FULL_MWH}},
        "recorded_outages": {"s": story.outages},
    }


def network(story, **store):
    return {
        "solver": "pypsa",
        "shedding": {},
        "start": START,
        "tie_bus": {"t": "x"},
        "buses": {"x": {}},
        "loads": {"town": {"bus": "x", "p_set": story.demand}},
        "generators": {"gas": {"bus": "x", "p_nom": 100, "marginal_cost": story.gas_prices}},
        "recorded_outages": {"s": story.outages},
    } | store


def storage_unit(story, folder):
    unit = {"bus": "x", "p_nom": story.mw, "max_hours": FULL_MWH / story.mw}
    unit |= {"state_of_charge_initial": FULL_MWH, "efficiency_store": KEPT}
    unit["state_of_charge_set"] = [FULL_MWH if t == story.end - 1 else None for t in range(HOURS)]
    return network(story, storage_units={"s": unit})


def behind_links(story, folder):
    store = {"bus": "cells", "e_nom": FULL_MWH, "e_initial": FULL_MWH}
    store["e_min_pu"] = [int(t == story.end - 1) for t in range(HOURS)]
    links = {
        "in": {"bus0": "x", "bus1": "cells", "p_nom": story.mw, "efficiency": KEPT},
        "out": {"bus0": "cells", "bus1": "x", "p_nom": story.mw},
    }
    return network(story, buses={"x": {}, "cells": {}}, stores={"s": store}, links=links)


def model_file(story, folder):
    rows, bounds = [f"final: lake_{story.end - 1} >= {FULL_MWH}"], []
    for t, mw in enumerate(story.powers_mw()):
        rest = f"- lake_{t - 1} = 0" if t else f"= {FULL_MWH}"
        rows += [f"b{t}: gas_{t} + down_{t} - up_{t} - out_{t} = {story.demand[t]}"]
        rows += [f"w{t}: lake_{t} + down_{t} - {KEPT} up_{t} {rest}"]
        bounds += [
            f"out_{t} free",
            f"gas_{t} <= 100",
            f"lake_{t} <= {FULL_MWH}",
            f"up_{t} <= {mw}",
            f"down_{t} <= {mw}",
        ]
    costs = " + ".join(f"{price} gas_{t}" for t, price in enumerate(story.gas_prices))
    return packed(folder, costs, rows, "\n".join(bounds), start=START, stores=["lake_{t}"])


# The series of each form's charge, discharge and level.
SERIES = {
    storage_unit: [f"storage_units/s/{x}" for x in ("p_store", "p_dispatch", "state_of_charge")],
    behind_links: ["links/in/p", "links/out/p", "stores/s/e"],
    model_file: ["up_{t}", "down_{t}", "lake_{t}"],
}
FORMS = [
    *((form, by_built_in_solver) for form in (pglib, storage_unit, behind_links)),
    *((form, by_own_model) for form in SERIES),
]


@pytest.mark.parametrize("seed", STORIES)
def test_every_form_keeps_the_energy_balanced_at_the_same_cost(seed, tmp_path):
    rng, hour, now, plans = Random(seed), 0, 0, [None] * len(FORMS)
    outages: list[dict[str, int]] = []
    gains_mwh = np.zeros((len(FORMS), HOURS))
    for run in range(RUNS):
        if run and rng.random() < 0.6:
            since = now + rng.choice([0, 0, 1, 3])
            outages = [
                *outages[: rng.randint(0, 1)],
                {"from": since, "until": since + rng.choice([1, 20])},
            ]
        demand = [rng.randint(20, 120) for _ in range(HOURS)]
        gas_prices = [round(rng.uniform(20, 80), 3) for _ in range(HOURS)]
        story = Story(demand, gas_prices, rng.choice([10, 30]), outages, end := hour + PERIODS)
        prices = np.array([rng.uniform(1, 120) for _ in range(now, end)])
        costs, first = [], now - hour
        for number, (form, solve) in enumerate(FORMS):
            given = inputs(form(story, tmp_path), plans[number], first, hour, 20)
            plans[number] = plan = solve(given, prices)
            costs.append(validate(given, plan).paid_cost - prices @ plan.flows_mw["t"][first:])
            rows = [plan.series[name] for name in SERIES.get(form, ())] or plan.storage["s"]
            charge_mw, discharge_mw, *_, level_mwh = (row[first:] for row in rows)
            assert (abs(charge_mw - discharge_mw) <= story.powers_mw()[now:end] + 1e-3).all()
            gains_mwh[number, now:end] = KEPT * charge_mw - discharge_mw
            right_mwh = FULL_MWH + gains_mwh[number].cumsum()[now:end]
            assert level_mwh == pytest.approx(right_mwh, abs=1e-2)
        assert costs == pytest.approx([costs[0]] * len(FORMS), abs=0.05)
        now += rng.randint(1, end - now)
        now += (now == end) * rng.choice([0, 1, 3])  # It may run out, and then nothing moves.
        hour = rng.randint(max(hour, now - 4), now)
