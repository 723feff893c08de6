"""The plain model allows exactly the plans that the validator allows, at exactly their cost.

One unit sells energy at given prices and pays for reserve that it fails to hold. Every on/off
pattern is dispatched twice: by the model, and by a textbook programme that the validator judges.
"""

from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
import pytest
from scipy.optimize import linprog
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.validator import validate
from tieline.common.arrays import Bools, Floats
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import Unit
from tieline.solvers.relaxation import FREE, ImpossibleFixingsError, prices_only

from tests.catalogue.handmade import unit_document
from tests.solvers.plain.cases import area, awkward_generator, tie, two_areas

PERIODS = 6
SHORTFALL_PRICE = 45  # above every energy price, so that only reserve ever falls short


def textbook_plan(unit: Unit, on: Bools, prices: Floats, wanted_mw: Floats) -> Plan | None:
    """The most profitable dispatch of a pattern within the limits on output, if there is one."""
    above, reserve, cost = np.eye(3 * PERIODS).reshape(3, PERIODS, -1)
    around = np.array([unit.initially_on, *on, True])
    ceiling_mw = np.min(
        [
            np.full(PERIODS, unit.maximum_mw),
            np.where(around[:-2], np.inf, unit.startup_limit_mw),
            np.where(around[2:], np.inf, unit.shutdown_limit_mw),
        ],
        axis=0,
    )
    rise = np.diff(above, axis=0, prepend=0)
    initial_mw = (unit.initial_mw - unit.minimum_mw) * unit.initially_on * np.eye(PERIODS)[0]
    limits = [
        (above + reserve, (ceiling_mw - unit.minimum_mw) * on),
        (rise + reserve, unit.ramp_up_mw + initial_mw),
        (-rise, unit.ramp_down_mw - initial_mw),
        (reserve, wanted_mw),
    ]
    for index, slope in enumerate(np.diff(unit.curve_cost) / np.diff(unit.curve_mw)):
        intercept = unit.curve_cost[index] - slope * unit.curve_mw[index]
        limits.append((slope * above - cost, np.full(PERIODS, -intercept)))
    objective = cost.sum(axis=0) - prices @ above - SHORTFALL_PRICE * reserve.sum(axis=0)
    rows, bounds = map(np.concatenate, zip(*limits, strict=True))
    best = linprog(objective, rows, bounds).x
    if best is None:
        return None
    output_mw = above @ best + unit.minimum_mw * on
    return Plan("north", {"link": output_mw}, {"g0": UnitPlan(on, output_mw, reserve @ best)}, {})


@pytest.mark.parametrize("seed", range(60))
def test_every_pattern_of_an_awkward_unit(tmp_path: Path, seed: int) -> None:
    random = np.random.default_rng(seed)
    study = two_areas(tmp_path, PERIODS, area(0, awkward_generator(random)), area(0), link=tie(200))
    inputs = AreaInputs.from_study(study, "north")
    prices = random.uniform(-10, 44, PERIODS)
    wanted_mw = random.uniform(0, 15, PERIODS) * random.integers(0, 2, PERIODS)
    problem = replace(build_problem(inputs), reserve_mw=wanted_mw)
    model, terms = PlainRelaxation(problem), prices_only(-prices[None], SHORTFALL_PRICE)

    def judged(plan: Plan | None) -> float:
        if plan is None or not (verdict := validate(inputs, plan)).valid:
            return np.inf
        assert verdict.cost is not None
        unit = plan.thermal["g0"]
        missing_mw = np.maximum(wanted_mw - unit.reserve_mw, 0).sum()
        return float(verdict.cost - prices @ unit.output_mw + SHORTFALL_PRICE * missing_mw)

    objectives = []
    for on in np.array(list(product([False, True], repeat=PERIODS))):
        objectives.append(judged(textbook_plan(problem.units[0], on, prices, wanted_mw)))
        try:
            solution = model.solve(terms, on[None].astype(np.int8))
        except ImpossibleFixingsError:
            assert objectives[-1] == np.inf, on
            continue
        expected = pytest.approx(objectives[-1], abs=1e-3)
        assert solution.objective == expected, on
        assert judged(assemble_plan(inputs, problem, solution)) == expected, on

    found = model.commit(terms, np.full((1, PERIODS), FREE, np.int8), time_limit_s=60, gap=0)
    assert found.objective == pytest.approx(min(objectives), abs=1e-3)
    assert model.bound(terms.multipliers, SHORTFALL_PRICE) <= min(objectives) + 1e-3


def test_one_old_stop_can_discount_two_starts(tmp_path: Path) -> None:
    """(15) asks only for some stop within a category's lags. Six periods are too few to show it."""
    startup = [{"lag": 1, "cost": 300}, {"lag": 3, "cost": 1}, {"lag": 7, "cost": 300}]
    unit = unit_document(10, 10, 0, startup=startup, unit_on_t0=1, power_output_t0=10, time_up_t0=1)
    on = np.array([[1, 1, 0, 0, 0, 0, 1, 0, 1]], np.int8)
    study = two_areas(tmp_path, 9, area((10 * on[0]).tolist(), unit), area(0))
    inputs = AreaInputs.from_study(study, "north")
    problem = build_problem(inputs)

    solution = PlainRelaxation(problem).solve(prices_only(np.zeros((0, 9)), SHORTFALL_PRICE), on)
    assert validate(inputs, assemble_plan(inputs, problem, solution)).cost == 2
    assert solution.cost == pytest.approx(2)
