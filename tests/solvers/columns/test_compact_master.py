"""The master for congested networks against the plain model."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.columns.compact_master import CompactMaster
from tieline.solvers.money import typical_price
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem, Line
from tieline.solvers.relaxation import FREE, ImpossibleFixingsError, prices_only

from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import (
    LARGE_SEED,
    assert_obeys_the_system,
    is_comparable,
    nothing_fixed,
)


@pytest.mark.parametrize("seed", range(16))
def test_warm_solves_lie_between_the_plain_model_and_the_hull(seed: int) -> None:
    rng = np.random.default_rng(seed)
    problem = random_area(rng, odd_startups=seed % 4 == 3)
    compact, plain = ColumnRelaxation(problem, 1e-9, compact=True), PlainRelaxation(problem)
    hull, free = ColumnRelaxation(problem, 1e-9), nothing_fixed(problem)
    for _ in range(2):
        terms = random_terms(rng, problem)
        for target_mw, tie in zip(terms.targets_mw, problem.ties, strict=True):
            np.clip(target_mw, tie.minimum_mw, tie.maximum_mw, out=target_mw)
        on = plain.commit(terms, free, time_limit_s=60, gap=1e-2).on
        assert on is not None
        partly = np.where(rng.random(on.shape) < 0.3, on, FREE).astype(np.int8)
        for fixings in (free, partly, on.astype(np.int8)):
            found, lowest, highest = (each.solve(terms, fixings) for each in (compact, plain, hull))
            assert_obeys_the_system(problem, found)
            assert (found.on == fixings)[fixings != FREE].all()
            slack = 1e-7 * abs(found.objective) + 0.01
            assert found.objective <= highest.objective + slack
            if is_comparable(problem, found, lowest):
                assert lowest.objective <= found.objective + slack
        at_prices = prices_only(terms.multipliers, terms.shortfall_price)
        plan = hull.solve(at_prices, on.astype(np.int8))
        assert compact.bound(terms.multipliers, terms.shortfall_price) <= plan.objective + slack


def test_fixings_that_no_schedule_obeys_are_refused() -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    solver, terms = ColumnRelaxation(problem, compact=True), random_terms(rng, problem)
    solver.solve(terms, flickering := nothing_fixed(problem))
    flickering[:] = np.arange(problem.periods) % 2
    with pytest.raises(ImpossibleFixingsError):
        solver.solve(terms, flickering)


def awkward_network(rng: np.random.Generator, buses: int) -> AreaProblem:
    """It has series capacitors, parallel lines, lines without limits and negative loads."""
    area = random_area(rng)
    ends = [(int(rng.integers(bus)), bus) for bus in range(1, buses) for _ in range(2)]
    reactances = rng.choice([0.1, 0.05, 1e-5, -0.001], len(ends), p=[0.6, 0.34, 0.03, 0.03])
    limits_mw = rng.choice([0.015 * area.demand_mw.max(), 1e9], len(ends))
    shares = rng.normal(1, 1, buses)
    return replace(
        area,
        load_share=shares / shares.sum(),
        lines=tuple(
            Line(*pair, reactance, np.full(area.periods, limit_mw))
            for pair, reactance, limit_mw in zip(ends, reactances, limits_mw, strict=True)
        ),
        units=tuple(replace(unit, bus=int(rng.integers(buses))) for unit in area.units),
    )


def test_a_large_congested_network_gets_the_compact_master() -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = awkward_network(rng, buses=200)
    solver = ColumnRelaxation(problem)
    found = solver.solve(random_terms(rng, problem), nothing_fixed(problem))
    assert isinstance(solver._master, CompactMaster)
    assert_obeys_the_system(problem, found)


def test_units_that_cost_next_to_nothing_do_not_set_the_scale_of_money() -> None:
    units = random_area(np.random.default_rng(LARGE_SEED)).units
    nearly_free = [replace(unit, curve_cost=unit.curve_cost * 1e-6) for unit in units * 2]
    assert typical_price([*units, *nearly_free]) == typical_price(units)
