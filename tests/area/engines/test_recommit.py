"""Second thoughts about a commitment."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from tieline.area.engines import recommit
from tieline.area.engines.dive import Diver
from tieline.area.engines.search_settings import SearchSettings
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.relaxation import FREE

from tests.ablated import SEARCH_SETTINGS
from tests.solvers.columns.cases import random_area, random_terms


def test_a_search_among_a_few_units_gains_and_never_loses() -> None:
    gains = []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        solver, terms = ColumnRelaxation(problem), random_terms(rng, problem)
        other = Diver(solver, problem, random_terms(rng, problem), seed=0)
        free = np.full((len(problem.units), problem.periods), FREE, np.int8)
        stale = other.advance(other.solve(free)).solution.on > 0.5
        before = solver.solve(terms, stale.astype(np.int8))
        if problem.lines and before.shortfall_mw.any():
            continue  # the two models price that differently
        diver = Diver(solver, problem, terms, 0, settings=SearchSettings(exact_units=3))
        on = recommit.recommit_exactly(diver, before, np.ones(problem.periods, bool), seed)
        assert (on != stale).any(axis=1).sum() <= 3
        after = solver.solve(terms, on.astype(np.int8))
        gains.append((before.objective - after.objective) / (1 + abs(before.objective)))
    assert min(gains) > -1e-5
    assert max(gains) > 1e-3


def test_an_area_that_is_out_of_time_still_commits_but_does_not_polish() -> None:
    solves = {0.0: 0, np.inf: 0}
    for seed, search_s in product(range(20), solves):
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        diver = Diver(
            ColumnRelaxation(problem), problem, random_terms(rng, problem), 0, search_s=search_s
        )
        free = np.full((len(problem.units), problem.periods), FREE, np.int8)
        node, before = diver.advance(diver.solve(free)), diver.solves
        assert recommit.polish(diver, node).integral
        solves[search_s] = max(solves[search_s], diver.solves - before)
    assert solves[0] <= 1 < solves[np.inf]


def test_polishing_gains_and_never_loses() -> None:
    gains = []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        solver = ColumnRelaxation(problem)
        diver, other = (Diver(solver, problem, random_terms(rng, problem), 0) for _ in range(2))
        free = np.full((len(problem.units), problem.periods), FREE, np.int8)
        stale = other.advance(other.solve(free)).solution.on > 0.5
        before = diver.solve(stale.astype(np.int8))
        after = recommit.polish(diver, before)
        assert after.integral
        gains.append((before.objective - after.objective) / (1 + abs(before.objective)))
    assert min(gains) >= 0
    assert max(gains) > 1e-3


def test_a_reversal_fixes_one_unit_against_the_plan_and_the_seed_says_which() -> None:
    choices = 0
    for case in range(10):
        rng = np.random.default_rng(case)
        problem = random_area(rng)
        solver = ColumnRelaxation(problem)
        diver, other = (Diver(solver, problem, random_terms(rng, problem), 0) for _ in range(2))
        free = np.full((len(problem.units), problem.periods), FREE, np.int8)
        stale = other.advance(other.solve(free)).solution.on > 0.5
        reversals = [recommit.reverse_one(diver, free, stale, seed) for seed in range(6)]
        for fixings in reversals:
            fixed = fixings != FREE
            assert fixed.any(axis=1).sum() <= 1
            assert (fixings[fixed] != stale[fixed]).all()
        choices = max(choices, len({fixings.tobytes() for fixings in reversals}))
    assert choices > 2


def test_a_stale_commitment_is_replaced_only_for_a_saving_that_is_worth_it() -> None:
    gains = []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        solver, terms = ColumnRelaxation(problem), random_terms(rng, problem)
        settings = SearchSettings(worthwhile_change_share=0.01)
        firm, lenient, other = (
            Diver(solver, problem, each, 0, settings=settings)
            for each in (
                replace(terms, pin_price=1000),
                replace(terms, pin_price=1),
                random_terms(rng, problem),
            )
        )
        free = np.full((len(problem.units), problem.periods), FREE, np.int8)
        before = firm.solve(other.advance(other.solve(free)).fixings)
        after = recommit.relieve(firm, lenient, before, margin_periods=2)
        assert after is before or before.objective - after.objective > after.share(0.01)
        gains.append(before.objective - after.objective)
    assert min(gains) == 0 < max(gains)


@pytest.mark.heuristic
def test_a_search_in_windows_finds_what_one_dive_misses() -> None:
    rng = np.random.default_rng(16)  # In most such areas the dive misses nothing.
    problem = random_area(rng)
    solver, terms = ColumnRelaxation(problem), random_terms(rng, problem)
    other = Diver(solver, problem, random_terms(rng, problem), seed=0)
    free = np.full((len(problem.units), problem.periods), FREE, np.int8)
    stale = other.advance(other.solve(free)).solution.on.round().astype(np.int8)
    diver = Diver(solver, problem, terms, seed=0, settings=SEARCH_SETTINGS)

    dived = diver.advance(diver.solve(free))
    every_period = np.ones(problem.periods, bool)
    searched = recommit.recommit(diver, diver.solve(stale), every_period, thorough=True)

    assert searched.objective < dived.objective - 1e-3 * abs(dived.objective)
