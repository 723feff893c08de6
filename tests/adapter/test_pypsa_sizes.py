"""Capacities that are optimised or infinite, and efficiencies that vary. PyPSA gives the values."""

import json

import numpy as np
import pytest
from tieline.adapter.pypsa import write_area
from tieline.area.validator import validate

from tests.adapter.price_taker import PERIODS, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_pypsa_attributes import network, optimum

SOLVERS = pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])


def written(n, tmp_path):
    write_area(n, tmp_path / "a.json", {"t": "x"})
    return json.loads((tmp_path / "a.json").read_text())


def cost(file, solve):
    given = inputs(file, limit_mw=0)
    verdict = validate(given, solve(given))
    assert verdict.valid, verdict
    return verdict.cost


@SOLVERS
@pytest.mark.parametrize("capital_cost", [1, 300])
def test_a_transformer_of_a_standard_type_keeps_its_optimised_capacity(
    solve, capital_cost, tmp_path
):
    """The line beside it binds, so the cost also shows whether its reactance has stayed."""
    (n := network()).remove("Transformer", "t")
    typed = {"type": "160 MVA 380/110 kV", "s_nom_extendable": True, "capital_cost": capital_cost}
    n.add("Transformer", "t", bus0="x", bus1="y", **typed)
    n.lines["s_nom"] = 300.0
    optimum(n)
    dispatch_cost = float((n.generators_t.p @ n.generators.marginal_cost).sum())
    file = written(n, tmp_path)
    assert file["transformers"]["t"]["s_nom"] == pytest.approx(n.transformers.s_nom_opt["t"])
    assert file["transformers"]["t"]["s_nom"] != pytest.approx(160)
    assert cost(file, solve) == pytest.approx(dispatch_cost)


def fuel(n, mwh):
    n.add("Bus", "gas")
    n.add("Store", "fuel", bus="gas", e_nom=np.inf, e_initial=mwh, marginal_cost=10)
    n.add("Link", "ccgt", bus0="gas", bus1="x", p_nom=500, efficiency=0.5)


def lake(n, mwh):
    endless = {"max_hours": np.inf, "state_of_charge_initial": mwh}
    n.add("StorageUnit", "lake", bus="x", p_nom=50, inflow=80, spill_cost=30, **endless)


def sink(n, mwh):
    """It begins empty, and must take so much in all."""
    n.add("Bus", "air")
    n.add("Store", "air", bus="air", e_nom=np.inf)
    n.add("Load", "fumes", bus="air", p_set=-mwh / PERIODS)


def source(n, mwh):
    n.add("Bus", "heat")
    n.add("Load", "heat", bus="heat", p_set=mwh / PERIODS)
    n.add("Generator", "boiler", bus="heat", p_nom=np.inf, marginal_cost=1e-3)


@SOLVERS
@pytest.mark.parametrize("mwh", [1e3, 1e8, 1e9])
@pytest.mark.parametrize("add", [fuel, lake, sink, source])
def test_an_infinite_capacity_has_room_for_whatever_the_network_has(solve, add, mwh, tmp_path):
    add(n := network(), mwh)
    assert cost(written(n, tmp_path), solve) == pytest.approx(optimum(n), rel=1e-5)


def test_an_infinite_store_has_room_for_what_a_patch_adds(tmp_path):
    fuel(n := network(), 1e3)
    file = written(n, tmp_path)
    file["stores"]["fuel"]["e_initial"] = n.stores.loc["fuel", "e_initial"] = 1e9
    assert cost(file, by_built_in_solver) == pytest.approx(optimum(n), rel=1e-5)


def with_budget(carrier):
    n = network()
    n.add("Carrier", ["gas", "sun"], co2_emissions=[0.2, 0])
    varying = {"efficiency": np.linspace(0.6, 0.3, PERIODS), "carrier": carrier}
    n.add("Generator", "ccgt", bus="x", p_nom=200, marginal_cost=30, **varying)
    n.add("GlobalConstraint", "co2", sense="<=", constant=150)
    return n


@SOLVERS
@pytest.mark.parametrize("carrier", ["gas", "sun"])
def test_an_efficiency_may_vary_beside_a_budget(solve, carrier, tmp_path):
    n = with_budget(carrier)
    assert cost(written(n, tmp_path), solve) == pytest.approx(optimum(n))


@SOLVERS
@pytest.mark.parametrize("is_new", [False, True])
def test_kept_periods_count_towards_a_budget_at_their_own_efficiency(solve, is_new, tmp_path):
    file = written(with_budget("gas"), tmp_path)
    file["global_constraints"]["co2"]["constant"] = 300
    base = solve(inputs(file | ({"global_constraints": {}} if is_new else {}), limit_mw=0))
    mw = solve(inputs(file, base, 4, limit_mw=0)).series["generators/ccgt/p"]
    assert (0.2 * mw / np.linspace(0.6, 0.3, PERIODS)).sum() == pytest.approx(300, abs=1e-3)
