"""The solver for dives and plans, against column generation."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.area.engines.dive import Diver
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.problem import AreaProblem, Unit
from tieline.solvers.relaxation import ImpossibleFixingsError, Solution, prices_only

from tests.solvers.columns.cases import after_a_gap, random_area, random_terms
from tests.solvers.columns.test_relaxation import LARGE_SEED, assert_obeys_the_system, nothing_fixed

SEEDS = range(60)
GAP_SEEDS = [*range(60, 80), 556]  # In the last, reserve has no price at first.


def varying(rng: np.random.Generator, unit: Unit) -> Unit:
    """Its costs vary in time, and it is either derated now and then, or trips."""
    time = np.arange(len(unit.must_be_on))
    unit = replace(unit, cost_factor=rng.uniform(0, 2, len(time)))
    if not unit.initially_on:
        return replace(unit, available_mw=rng.uniform(unit.minimum_mw, unit.maximum_mw, len(time)))
    is_down = (time >= 2) & (time < 2 + unit.min_down_periods)
    return (
        replace(unit, trips_at=2, must_be_on=time < 2, must_be_off=is_down)
        if is_down.any()
        else unit
    )


def assert_keeps_the_ramps(problem: AreaProblem, plan: Solution) -> None:
    for u, unit in enumerate(problem.units):
        above_mw = plan.output_mw[u] - unit.minimum_mw * plan.on[u]
        assert (np.diff(above_mw) + plan.reserve_mw[u, 1:] <= unit.ramp_up_mw + 1e-5).all()
        too_steep = np.flatnonzero(-np.diff(above_mw) > unit.ramp_down_mw + 1e-5)
        assert set(too_steep + 1) <= {unit.trips_at}


@pytest.mark.parametrize("seed", [*SEEDS, *GAP_SEEDS])
def test_a_dive_ends_at_the_exact_dispatch_of_its_commitment(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng, odd_startups=seed % 3 == 0)
    if seed % 2:
        problem = replace(problem, units=tuple(varying(rng, unit) for unit in problem.units))
    if seed in GAP_SEEDS:
        problem = replace(problem, units=tuple(after_a_gap(rng, unit) for unit in problem.units))
    solver = Dispatcher(problem)
    for _ in range(3):
        terms = random_terms(rng, problem)
        diver = Diver(solver, problem, terms, seed=0)
        node = diver.advance(diver.solve(nothing_fixed(problem)))
        expected = ColumnRelaxation(problem, 1e-9).solve(terms, node.fixings)
        assert node.objective == pytest.approx(expected.objective, rel=1e-7, abs=0.01)
        assert_obeys_the_system(problem, node.solution)
        assert_keeps_the_ramps(problem, node.solution)


def test_moves_mostly_reach_the_convex_hull() -> None:
    errors = []
    for seed in SEEDS:
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        terms, free = random_terms(rng, problem), nothing_fixed(problem)
        found, hull = (each(problem).solve(terms, free) for each in (Dispatcher, ColumnRelaxation))
        errors.append(abs(found.objective - hull.objective) / (1 + abs(hull.objective) + hull.cost))
    assert np.quantile(errors, 0.8) < 1e-4
    assert max(errors) < 0.02


@pytest.mark.parametrize("seed", SEEDS)
def test_prices_are_marginal_costs_and_other_ties_leave_the_solver_as_it_was(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng)
    terms, pricer = random_terms(rng, problem), ColumnRelaxation(problem)
    diver = Diver(pricer, problem, terms, seed=0)
    on = diver.advance(diver.solve(nothing_fixed(problem))).fixings
    solver = Dispatcher(problem, pricer.last_coupling)
    plan = solver.solve(terms, on)

    ties = (
        replace(tie, minimum_mw=mw - 5, maximum_mw=mw + 5, ramp_mw=None)
        for tie, mw in zip(problem.ties, plan.exports_mw, strict=True)
    )
    at_its_prices = prices_only(-plan.marginal_cost, terms.shortfall_price)
    best = solver.with_ties(replace(problem, ties=tuple(ties))).solve(at_its_prices, on)
    value = plan.cost + terms.shortfall_price * plan.shortfall_mw.sum()
    value -= np.vdot(plan.marginal_cost, plan.exports_mw)
    assert best.objective == pytest.approx(value, rel=1e-7, abs=0.01)
    assert solver.solve(terms, on).objective == pytest.approx(plan.objective, abs=0.01)


def test_impossible_fixings_leave_the_solver_as_it_was() -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    solver, terms, free = Dispatcher(problem), random_terms(rng, problem), nothing_fixed(problem)
    before = solver.solve(terms, free)
    with pytest.raises(ImpossibleFixingsError):
        solver.solve(terms, (0 * free + np.arange(problem.periods) % 2).astype(np.int8))
    assert solver.solve(terms, free).objective == pytest.approx(before.objective, rel=1e-3)
