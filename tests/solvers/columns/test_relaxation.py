"""Column generation against the plain model."""

from dataclasses import fields, replace
from itertools import cycle

import numpy as np
import pytest
from highspy import Highs
from highspy import HighsModelStatus as Status
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem, Need, Renewable, Startup, TieEnd, Unit
from tieline.solvers.relaxation import (
    FREE,
    Fixings,
    ImpossibleFixingsError,
    Solution,
    Terms,
    prices_only,
)

from tests.solvers.columns.cases import random_area, random_terms, random_unit

SEEDS = range(25)
LARGE_SEED = 13  # of an area with a dozen units, a network and ties


def nothing_fixed(problem: AreaProblem) -> Fixings:
    return np.full((len(problem.units), problem.periods), FREE, np.int8)


def is_comparable(problem: AreaProblem, *solutions: Solution) -> bool:
    """The two models price shortfall differently on a network."""
    return not problem.lines or all(each.shortfall_mw.sum() < 1e-6 for each in solutions)


@pytest.mark.parametrize("seed", SEEDS)
def test_lies_between_the_plain_relaxation_and_the_integer_optimum(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng)
    columns, plain = ColumnRelaxation(problem, 1e-9), PlainRelaxation(problem)
    free = nothing_fixed(problem)
    for _ in range(2):
        terms = random_terms(rng, problem)
        # Beyond a tie's whole range, the plain model's last segment runs on straight.
        for target_mw, tie in zip(terms.targets_mw, problem.ties, strict=True):
            np.clip(target_mw, tie.minimum_mw, tie.maximum_mw, out=target_mw)
        hull, linear = columns.solve(terms, free), plain.solve(terms, free)
        on = plain.commit(terms, free, time_limit_s=60, gap=1e-3).on
        assert on is not None
        whole, expected = (each.solve(terms, on.astype(np.int8)) for each in (columns, plain))
        assert (whole.on == on).all()
        slack = 1e-7 * abs(whole.objective) + 0.01
        assert hull.objective <= whole.objective + slack
        if is_comparable(problem, hull, linear):
            assert linear.objective <= hull.objective + slack
        if is_comparable(problem, whole, expected):
            assert whole.objective == pytest.approx(expected.objective, abs=slack)


@pytest.mark.parametrize("seed", SEEDS)
def test_bound_is_tight_and_below_every_plan(seed: int) -> None:
    rng = np.random.default_rng(seed)
    odd = seed % 2 == 1
    problem = random_area(rng, odd_startups=odd)
    terms = prices_only(random_terms(rng, problem).multipliers, 1e4)
    free, plain = nothing_fixed(problem), PlainRelaxation(problem)
    bound = ColumnRelaxation(problem).bound(terms.multipliers, terms.shortfall_price)
    on = plain.commit(terms, free, time_limit_s=60, gap=1e-4).on
    assert on is not None
    plan = plain.solve(terms, on.astype(np.int8))
    if is_comparable(problem, plan):
        assert bound <= plan.objective + 1e-4
    if not odd:
        hull = ColumnRelaxation(problem).solve(terms, free)
        assert bound == pytest.approx(hull.objective, rel=1e-6, abs=0.1)


@pytest.mark.parametrize("seed", range(40))
def test_a_tangent_is_under_the_cost_everywhere_and_touches_it(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng)
    solver, terms = ColumnRelaxation(problem), random_terms(rng, problem)
    solution = solver.solve(terms, nothing_fixed(problem))
    multipliers, bound = solver.tangent()

    at_prices = prices_only(multipliers, terms.shortfall_price)
    least = ColumnRelaxation(problem).solve(at_prices, nothing_fixed(problem)).objective
    shortfall_cost = terms.shortfall_price * solution.shortfall_mw.sum()
    touched = solution.cost + shortfall_cost + np.vdot(multipliers, solution.exports_mw)
    size = 1 + abs(solution.objective) + abs(solution.cost)
    assert bound <= least + 1e-7 * size
    assert bound >= touched - 1e-5 * size


def assert_obeys_the_system(problem: AreaProblem, solution: Solution) -> None:
    """Check balance, reserve and lines from the tables alone, by voltage angles."""
    needed_mw = np.array([problem.demand_mw, problem.reserve_mw])
    for relief, mw in zip(problem.reliefs, solution.relief_mw, strict=True):
        needed_mw[relief.need] -= mw
    injections_mw = -np.outer(problem.load_share, needed_mw[Need.DEMAND])
    items: list[Unit | Renewable | TieEnd] = [*problem.units, *problem.renewables, *problem.ties]
    table_mw = np.vstack([solution.output_mw, solution.renewable_mw, -solution.exports_mw])
    for item, mw in zip(items, table_mw, strict=True):
        injections_mw[item.bus] += mw
    missed_mw = np.abs(injections_mw.sum(axis=0))
    missed_mw += np.maximum(needed_mw[Need.RESERVE] - solution.reserve_mw.sum(axis=0), 0)
    if problem.lines:
        injections_mw -= np.outer(problem.load_share, injections_mw.sum(axis=0))
        buses = np.eye(len(problem.load_share))
        incidence = np.array([buses[line.from_bus] - buses[line.to_bus] for line in problem.lines])
        flow_per_angle = incidence / [[line.reactance] for line in problem.lines]
        flows_mw = flow_per_angle @ np.linalg.pinv(incidence.T @ flow_per_angle) @ injections_mw
        excess_mw = np.abs(flows_mw) - [line.limit_mw for line in problem.lines]
        missed_mw += 2 * np.maximum(excess_mw, 0).sum(axis=0)
    assert solution.shortfall_mw == pytest.approx(missed_mw, abs=1e-4)


def with_costs_scaled(problem: AreaProblem, scale: float) -> AreaProblem:
    units = (
        replace(
            unit,
            curve_cost=unit.curve_cost * scale,
            startups=tuple(replace(each, cost=each.cost * scale) for each in unit.startups),
        )
        for unit in problem.units
    )
    reliefs = (replace(relief, price=relief.price * scale) for relief in problem.reliefs)
    return replace(problem, units=tuple(units), reliefs=tuple(reliefs))


def scaled(terms: Terms, scale: float) -> Terms:
    prices = (getattr(terms, field.name) * scale for field in fields(Terms)[1:6])
    return Terms(terms.targets_mw, *prices)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_answer_depends_on_earlier_calls_or_on_the_currency(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem, scale = random_area(rng), float(rng.choice([1e-3, 1e3]))
    warm = ColumnRelaxation(with_costs_scaled(problem, scale), 1e-9)
    fixings, terms = nothing_fixed(problem), random_terms(rng, problem)
    for step in range(12):
        terms = random_terms(rng, problem) if rng.random() < 0.3 else terms
        trial = fixings.copy()
        if trial.size:
            trial.flat[rng.integers(trial.size, size=3)] = rng.integers(-1, 2, 3)
        try:
            solution = warm.solve(scaled(terms, scale), trial)
        except ImpossibleFixingsError:
            with pytest.raises(ImpossibleFixingsError):
                PlainRelaxation(problem).commit(terms, trial, time_limit_s=60, gap=1)
            continue
        assert (solution.on == trial)[trial != FREE].all()
        assert_obeys_the_system(problem, solution)
        if step % 4 == 3:
            cold = ColumnRelaxation(problem, 1e-9).solve(terms, trial)
            assert solution.objective / scale == pytest.approx(cold.objective, rel=1e-7, abs=0.01)
        fixings = trial if rng.random() < 0.5 else fixings


@pytest.mark.parametrize("seed", SEEDS)
def test_prices_balance_the_slope_of_the_terms(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng)
    terms = replace(random_terms(rng, problem), pin_price=0)
    solution = ColumnRelaxation(problem).solve(terms, nothing_fixed(problem))
    off_mw = solution.exports_mw - terms.targets_mw
    pulls = terms.tie_weights * off_mw, terms.net_weights * off_mw.sum(axis=0)
    # A segment's slope is at most half off the square's, but for the first.
    slack = (abs(pulls[0]) + abs(pulls[1])) / 2 + (terms.tie_weights + terms.net_weights) * 0.05
    # What is left over is the rent of the tie's limit or ramp, so the tie must be at one.
    left = -(solution.marginal_cost + terms.multipliers + sum(pulls))
    rents = left - np.clip(left, -slack, slack)
    for tie, mw, rent in zip(problem.ties, solution.exports_mw, rents, strict=True):
        if tie.ramp_mw is not None:
            before_mw = mw[0] if tie.initial_mw is None else tie.initial_mw
            ramping = np.abs(np.diff(mw, prepend=before_mw)) > tie.ramp_mw - 1e-6
            rent[ramping | np.append(ramping[1:], False)] = 0
        assert mw[rent > 1e-4] == pytest.approx(tie.maximum_mw[rent > 1e-4], abs=1e-6)
        assert mw[rent < -1e-4] == pytest.approx(tie.minimum_mw[rent < -1e-4], abs=1e-6)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_loose_cold_solve_still_meets_a_feasible_pin(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng, odd_startups=True)
    terms, plain = replace(random_terms(rng, problem), pin_price=0), PlainRelaxation(problem)
    on = plain.commit(terms, nothing_fixed(problem), time_limit_s=60, gap=1e-2).on
    assert on is not None
    fixings = on.astype(np.int8)
    plan = plain.solve(terms, fixings)
    if plan.shortfall_mw.sum() > 1e-9:
        return
    pinned = replace(terms, targets_mw=plan.exports_mw, pin_price=1e5, shortfall_price=1e6)
    loose = ColumnRelaxation(problem, tolerance=1e9).solve(pinned, fixings)
    assert loose.exports_mw == pytest.approx(plan.exports_mw, abs=1e-4)
    assert loose.shortfall_mw.sum() < 1e-4
    exact = ColumnRelaxation(problem, tolerance=1e-9).solve(pinned, fixings)
    assert exact.cost == pytest.approx(plan.cost, rel=1e-6, abs=0.01)


@pytest.mark.parametrize("seed", range(10))
def test_bounds_what_an_area_without_costs_can_export(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = replace(with_costs_scaled(random_area(rng), 0), lines=(), load_share=np.ones(1))
    problem = replace(
        problem,
        units=tuple(replace(each, bus=0) for each in problem.units),
        renewables=tuple(replace(each, bus=0) for each in problem.renewables),
        ties=tuple(replace(each, bus=0) for each in problem.ties),
    )
    terms = prices_only(rng.uniform(-1, 1, (len(problem.ties), problem.periods)), 100)
    plain = PlainRelaxation(problem)
    best = plain.commit(terms, nothing_fixed(problem), time_limit_s=60, gap=0).objective
    bound = ColumnRelaxation(problem).bound(terms.multipliers, 100)
    assert plain.bound(terms.multipliers, 100) - 1e-3 <= bound <= best + 1e-3


def test_an_earlier_stop_can_open_a_cheaper_start() -> None:
    on = np.array([0, 1, 0, 1], np.bool_)
    always, zeros = np.ones(4, np.bool_), np.zeros(4)
    unit = replace(
        random_unit(np.random.default_rng(0), 4),
        minimum_mw=0,
        maximum_mw=0,
        curve_mw=np.zeros(1),
        curve_cost=np.zeros(1),
        min_up_periods=1,
        min_down_periods=1,
        startups=(Startup(10, 3, 9, ~always, always), Startup(500, 9, 9, always, ~always)),
        initially_on=True,
        initial_mw=0,
        must_be_on=on,
        must_be_off=~on,
    )
    problem = AreaProblem(4, zeros, zeros, np.ones(1), (), (unit,), (), ())
    relaxation, terms = ColumnRelaxation(problem), prices_only(np.zeros((0, 4)), 1e4)
    # The first start is too soon after any stop. The second is 3 periods after the first stop.
    assert relaxation.solve(terms, nothing_fixed(problem)).cost == pytest.approx(510)
    assert relaxation.bound(terms.multipliers, terms.shortfall_price) <= 510


@pytest.mark.parametrize("failures", [0, 1, 2])
def test_carries_on_when_the_simplex_and_then_highs_give_up(
    failures: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    assert problem.lines and len(problem.units) > 1
    terms, free = random_terms(rng, problem), nothing_fixed(problem)
    expected = ColumnRelaxation(problem).solve(terms, free).objective

    monkeypatch.setattr("tieline.solvers.columns.dual_simplex._MOST_PIVOTS_A_ROW", 0)
    truth, is_honest = Highs.getModelStatus, cycle([False] * failures + [True])
    monkeypatch.setattr(
        Highs, "getModelStatus", lambda highs: truth(highs) if next(is_honest) else Status.kUnknown
    )
    assert ColumnRelaxation(problem).solve(terms, free).objective == pytest.approx(expected)


def test_a_solve_cut_short_is_still_feasible_and_its_bound_valid(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    terms, free = prices_only(random_terms(rng, problem).multipliers, 1e4), nothing_fixed(problem)
    optimum = ColumnRelaxation(problem).solve(terms, free).objective
    monkeypatch.setattr("tieline.solvers.columns.relaxation._MOST_PASSES", 1)
    monkeypatch.setattr("tieline.solvers.columns.relaxation._PREDICTOR_PASSES", 0)
    short = ColumnRelaxation(problem).solve(terms, free)
    assert_obeys_the_system(problem, short)
    assert ColumnRelaxation(problem).bound(terms.multipliers, 1e4) < optimum < short.objective
