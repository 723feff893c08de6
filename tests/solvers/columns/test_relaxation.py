"""Column generation against the plain model."""

import numpy as np
import pytest
from tieline.area.problem import AreaProblem
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.penalty import prices_only
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import FREE, Fixings, Solution

from tests.solvers.columns.cases import random_area, random_terms

SEEDS = range(40)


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
