"""A poor turbine runs before load is shed, and does not make the rest of its lake cheap."""

import numpy as np
import pytest
from tieline.area.engines.own.model import OwnModel
from tieline.area.validator import validate
from tieline.solvers.relaxation import prices_only

from tests.adapter.price_taker import by_built_in_solver, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.adapter.test_pypsa_lakes import link, valley


def network(folder, poor, gas_mw, least_mw=0, inflow_mw=0):
    links = [link("water", "x", 0.92), link("water", "x", poor) | {"p_min_pu": least_mw / 100}]
    file = valley(links, 1000)
    file["generators"]["gas"]["p_max_pu"] = (np.full(8, gas_mw) / 1000).tolist()
    river = {"bus": "water", "p_nom": 1000, "p_set": np.full(8, inflow_mw).tolist()}
    file["generators"]["river"], file["stores"]["lake"]["e_nom"] = river, 3000
    return file


def model_file(folder, poor, gas_mw, least_mw=0, inflow_mw=0, *, more_rows=(), more_sections=""):
    rows, bounds = ["final: lake_8 >= 3000", *more_rows], ["lake_0 = 3000"]
    for t, gas, inflow in zip(range(1, 9), np.full(8, gas_mw), np.full(8, inflow_mw), strict=True):
        rows += [f"b{t}: gas_{t} + shed_{t} + 0.92 good_{t} + {poor} poor_{t} - out_{t} = 200"]
        rows += [f"w{t}: lake_{t} - lake_{t - 1} + good_{t} + poor_{t} = {inflow}"]
        bounds += [f"gas_{t} <= {gas}", f"good_{t} <= 100", f"{least_mw} <= poor_{t} <= 100"]
        bounds += [f"lake_{t} <= 3000", f"out_{t} free"]
    costs = " + ".join(f"80 gas_{t} + 1000 shed_{t}" for t in range(1, 9))
    return packed(folder, costs, rows, "\n".join([*bounds, more_sections]), stores=["lake_{t}"])


ROUTES = pytest.mark.parametrize(
    ("write", "solve"),
    [(network, by_built_in_solver), (network, by_own_model), (model_file, by_own_model)],
)


def replanning(folder, write, poor, *events):
    return inputs(write(folder, poor, *events), by_own_model(inputs(write(folder, poor, 500))), 4)


def shed_and_missed_mwh(plan):
    shed, level = "shed_{t}", "lake_{t}"
    if shed not in plan.series:
        shed, level = "generators/load shedding/p", "stores/lake/e"
    return plan.series[shed].sum(), 3000 - plan.series[level][-1]


@ROUTES
@pytest.mark.parametrize("poor", [0.8, 0.2, 0.05])
def test_it_runs_before_load_is_shed_but_no_water_replaces_gas(tmp_path, write, solve, poor):
    given = replanning(tmp_path, write, poor, [500] * 5 + [108 - 100 * poor, 500, 500])
    assert shed_and_missed_mwh(solve(given)) == pytest.approx((0, 100 + 100), abs=1e-3)


@ROUTES
def test_what_must_flow_through_it_anyway_excuses_no_miss(tmp_path, write, solve):
    given = replanning(tmp_path, write, 0.05, 500, 30, 30)
    assert shed_and_missed_mwh(solve(given)) == pytest.approx((0, 0), abs=1e-3)


@ROUTES
def test_nor_does_a_flood_that_has_passed_through_it(tmp_path, write, solve):
    given = replanning(tmp_path, write, 0.05, 500, 0, [0] * 4 + [200, 0, 0, 0])
    assert shed_and_missed_mwh(solve(given)) == pytest.approx((0, 0), abs=1e-3)


@pytest.mark.parametrize("write", [network, model_file])
def test_the_solver_and_the_check_put_the_same_price_on_the_miss(tmp_path, write):
    model = OwnModel(given := replanning(tmp_path, write, 0.2, 88))
    best = model.solve(prices_only(np.zeros((1, 4)), 1e6), model.nothing_fixed(), integral=True)
    checked = validate(given, model.plan(best))
    expected = 4 * (80 * 88 + 900 * 92 + 1000 * 20)  # as negotiated, before shedding is put first
    assert (best.cost, checked.cost) == pytest.approx((expected, expected))
