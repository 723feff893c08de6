"""A patched area means what the patched network means in PyPSA, also after a roll."""

import os
from dataclasses import replace
from functools import reduce
from random import Random

import numpy as np
import pandas as pd
import pytest
from tieline.area.validator import validate
from tieline.study import InputError
from tieline.study.documents import merge_patch

from tests.adapter.price_taker import PERIODS, by_built_in_solver, inputs
from tests.adapter.test_pypsa_attributes import optimum, pypsa
from tests.adapter.test_pypsa_sizes import SOLVERS, written

SEEDS = range(*map(int, os.environ.get("PATCH_SEEDS", "1:4").split(":")))
HOURS, ROLL, KEPT = pd.date_range("2090-01-01", periods=2 * PERIODS, freq="h"), 2, 2
LEVEL = "storage_units/lake/state_of_charge"


def network(rng):
    """Cheap power lies behind a line and a transformer. The oil plant is idle at first."""
    n = pypsa.Network()
    n.set_snapshots(HOURS)
    n.add("Carrier", ["coal", "gas"], co2_emissions=[0.34, 0.2])
    n.add("Bus", ["x", "y"], v_nom=380)
    n.add("Load", "town", bus="x", p_set=[rng.uniform(150, 400) for _ in HOURS])
    for name, bus, mw, price in ("coal", "y", 400, 20), ("gas", "x", 150, 60):
        burns = {"carrier": name, "efficiency": rng.uniform(0.3, 0.6)}
        n.add("Generator", name, bus=bus, p_nom=mw, marginal_cost=price, **burns)
    n.add("Generator", "oil", bus="x", p_nom=400, marginal_cost=300, up_time_before=0)
    n.add("Generator", "market", bus="x", p_nom=np.inf, p_max_pu=0.5, marginal_cost=120)
    n.add("Line", "l", bus0="x", bus1="y", x=100, s_nom=300, v_ang_max=rng.uniform(3, 6))
    n.add("Transformer", "t", bus0="x", bus1="y", x=0.2, s_nom=250, tap_ratio=rng.uniform(0.9, 1.2))
    lake = {"p_nom": 50, "max_hours": 4, "state_of_charge_initial": 100, "efficiency_store": 0.8}
    n.add("StorageUnit", "lake", bus="x", **lake)
    return n


def random_patch(rng):
    budget = {"sense": "<=", "constant": rng.uniform(1300, 1600)}
    changes = [
        {"global_constraints": {"co2": budget}},
        {"lines": {"l": {"s_max_pu": rng.uniform(0.3, 0.9)}}},
        {"lines": {"l": {"s_nom": rng.uniform(100, 600), "x": rng.uniform(60, 140)}}},
        {"transformers": {"t": {"x": rng.uniform(0.1, 0.3)}}},
        {"generators": {"market": {"p_nom": rng.uniform(50, 100)}}},
        {"generators": {"oil": {"committable": True, "p_min_pu": 0.2, "min_up_time": 8}}},
        {"storage_units": {"lake": {"cyclic_state_of_charge": True}}},
    ]
    return reduce(merge_patch, rng.sample(changes, 4))


def patched(n, patch):
    n = n.copy()
    for kind, members in patch.items():
        for name, attributes in members.items():
            if kind == "global_constraints":
                n.add("GlobalConstraint", name, **attributes)
            for attribute, value in attributes.items():
                getattr(n, kind).loc[name, attribute] = value
    return n


def going_on(n, series, first):
    """As docs/pypsa.md has it: a budget has what is left, and a cycle ends where it begins."""
    level_mwh = n.storage_units.loc["lake", "state_of_charge_initial"] = series[LEVEL][first - 1]
    for name in "coal", "gas":
        per_mwh = n.carriers.co2_emissions[name] / n.generators.efficiency[name]
        n.global_constraints["constant"] -= per_mwh * series[f"generators/{name}/p"][:first].sum()
    n.set_snapshots(HOURS[first : ROLL + PERIODS])
    if n.storage_units.cyclic_state_of_charge["lake"]:
        n.storage_units["cyclic_state_of_charge"] = False
        n.storage_units_t.state_of_charge_set["lake"] = pd.Series({n.snapshots[-1]: level_mwh})
    return n


@SOLVERS
@pytest.mark.parametrize("seed", SEEDS)
def test_the_cost_is_pypsas_own(solve, seed, tmp_path):
    n, patch = network(rng := Random(seed)), random_patch(rng)
    file, whole = written(n, tmp_path), patched(n, patch)
    whole.set_snapshots(HOURS[:PERIODS])
    given = inputs(merge_patch(file, patch), hour=0)
    assert validate(given, solve(given)).paid_cost == pytest.approx(optimum(whole), rel=2e-4)

    plan = by_built_in_solver(inputs(file, hour=0))
    right = optimum(going_on(patched(n, patch), plan.series, ROLL + KEPT))
    for _ in range(2):  # The second run has the first one's counters.
        plan = solve(given := inputs(merge_patch(file, patch), plan, KEPT, hour=ROLL))
        assert validate(given, plan).paid_cost == pytest.approx(right, rel=2e-4), patch


def test_a_budget_is_rejected_by_a_file_that_was_written_without_its_carriers(tmp_path):
    file = written(network(Random(0)), tmp_path)
    dropped = {name: {"carrier": None} for name in ("coal", "gas")}
    file = merge_patch(file, {"generators": dropped, "carriers": None})
    file["storage_units"]["lake"].pop("carrier", None)
    with pytest.raises(InputError, match=r"global_constraints\.co2: counts nothing"):
        inputs(file | {"global_constraints": {"co2": {"sense": "<=", "constant": 9}}}, hour=0)


@pytest.mark.parametrize(("price", "status"), [(300, [0] * 5), (10, [1, 1, 1, 0, 0])])
def test_a_plant_that_is_made_committable_has_run_if_it_gave_power(tmp_path, price, status):
    file = written(network(Random(0)), tmp_path)
    plan = by_built_in_solver(inputs(merge_patch(file, oil(marginal_cost=price)), hour=0))
    file = merge_patch(file, oil(committable=True, p_min_pu=0.2, min_up_time=6))
    for first in 3, 3, 4:
        plan = by_built_in_solver(inputs(file, plan, first, hour=0))
        assert plan.series["generators/oil/status"][3:].tolist() == status


def test_a_store_that_is_made_cyclic_keeps_its_closing_level(tmp_path):
    file = written(network(Random(0)), tmp_path)
    file["loads"]["town"]["p_set"] = [50, 50, 50, 700, 700, 50, 50, 50] * 2
    plan = by_built_in_solver(inputs(file, hour=0))
    began_mwh = plan.series[LEVEL][1]
    assert began_mwh > 10
    file["storage_units"]["lake"]["cyclic_state_of_charge"] = True
    for hour, first in (0, 2), (0, 2), (0, 5), (0, 5), (PERIODS, 0):
        plan = by_built_in_solver(inputs(file, plan, first, hour))
        assert plan.series[LEVEL][-1] == pytest.approx(began_mwh)
        assert np.ptp(plan.series[LEVEL]) > 10


def as_an_earlier_releases(plan):
    return replace(plan, series={n: x for n, x in plan.series.items() if "cyclic/" not in n})


@pytest.mark.parametrize("is_cyclic", [False, True])
def test_an_earlier_releases_plan_with_a_store_is_valid(tmp_path, is_cyclic):
    file = written(network(Random(0)), tmp_path)
    file["storage_units"]["lake"]["cyclic_state_of_charge"] = is_cyclic
    given = inputs(file, hour=0)
    assert not validate(given, as_an_earlier_releases(by_built_in_solver(given))).violations


def test_a_cycle_that_an_earlier_release_began_empty_closes_so(tmp_path):
    file = written(network(Random(0)), tmp_path)
    file["loads"]["town"]["p_set"] = [50, 50, 50, 700, 700, 50, 50, 50] * 2
    lake = file["storage_units"]["lake"]
    lake |= {"cyclic_state_of_charge": True, "state_of_charge_set": [None] * 7 + [0] + [None] * 8}
    plan = as_an_earlier_releases(by_built_in_solver(inputs(file, hour=0)))
    assert plan.series[LEVEL][1] > 10
    del lake["state_of_charge_set"]
    for _ in range(2):
        plan = by_built_in_solver(inputs(file, plan, 2, hour=0))
        assert plan.series[LEVEL][-1] == pytest.approx(0, abs=1e-3)


def test_a_store_that_is_made_cyclic_after_an_earlier_releases_plan_keeps_its_level(tmp_path):
    file = written(network(Random(0)), tmp_path)
    file["loads"]["town"]["p_set"] = [50, 50, 50, 700, 700, 50, 50, 50] * 2
    plan = as_an_earlier_releases(by_built_in_solver(inputs(file, hour=0)))
    began_mwh = plan.series[LEVEL][1]
    assert began_mwh > 10
    file["storage_units"]["lake"]["cyclic_state_of_charge"] = True
    for _ in range(2):
        plan = by_built_in_solver(inputs(file, plan, 2, hour=0))
    assert plan.series[LEVEL][-1] == pytest.approx(began_mwh)


def oil(**attributes):
    return {"generators": {"oil": attributes}}
