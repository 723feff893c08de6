from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from tieline.area.model.build import study_problem
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import (
    FREE,
    OFF,
    ON,
    Fixings,
    ImpossibleFixingsError,
    Terms,
    prices_only,
)

from tests.catalogue.handmade import unit_document
from tests.solvers.plain.cases import area, awkward_generator, tie, two_areas

PERIODS = 8


def mixed_fleet(folder: Path, money: float = 1) -> AreaProblem:
    random = np.random.default_rng(1)
    units = [awkward_generator(random, money) for _ in range(12)]
    north = area(random.uniform(200, 400, PERIODS).tolist(), *units, reserves=20)
    ties = {"free": tie(30), "slow": tie(100, ramp_mw=15, flow_t0_mw=-20)}
    return study_problem(two_areas(folder, PERIODS, north, area(0), **ties), "north")


def random_terms(seed: int, money: float = 1, weight: float = 0.1) -> Terms:
    random = np.random.default_rng(seed)
    return Terms(
        targets_mw=random.uniform(-30, 30, (2, PERIODS)),
        multipliers=money * random.uniform(-40, 0, (2, PERIODS)),
        tie_weights=money * weight * random.uniform(0.5, 2, (2, PERIODS)),
        net_weights=money * weight * random.uniform(0, 1, PERIODS),
        pin_price=money * 0.3,
        shortfall_price=money * 5000,
    )


def free(problem: AreaProblem) -> Fixings:
    return np.full((len(problem.units), problem.periods), FREE, np.int8)


def test_the_objective_is_cost_plus_terms_with_squares_at_most_an_eighth_high(
    tmp_path: Path,
) -> None:
    problem, terms = mixed_fleet(tmp_path), random_terms(0)
    solution = PlainRelaxation(problem).solve(terms, free(problem))

    off_mw = solution.exports_mw - terms.targets_mw
    linear = (terms.multipliers * solution.exports_mw + terms.pin_price * abs(off_mw)).sum()
    linear += solution.cost + terms.shortfall_price * solution.shortfall_mw.sum()
    squares = (terms.tie_weights * off_mw**2).sum() + terms.net_weights @ off_mw.sum(axis=0) ** 2
    assert squares / 2 <= solution.objective - linear <= squares / 2 * 9 / 8


def test_marginal_cost_and_rent_balance_the_multipliers(tmp_path: Path) -> None:
    problem, multipliers = mixed_fleet(tmp_path), random_terms(0).multipliers
    solution = PlainRelaxation(problem).solve(prices_only(multipliers, 5000), free(problem))

    rent = (-multipliers - solution.marginal_cost)[0].round(6)
    assert rent.min() < 0 < rent.max()
    assert rent * solution.exports_mw[0] == pytest.approx(abs(rent) * 30)
    # Both ties are at one bus, and the rent of the second's ramp is no part of its price.
    assert solution.marginal_cost[1] == pytest.approx(solution.marginal_cost[0])


def test_no_answer_depends_on_earlier_calls(tmp_path: Path) -> None:
    problem = mixed_fleet(tmp_path)
    warm = PlainRelaxation(problem)
    found = warm.commit(random_terms(0), free(problem), time_limit_s=60, gap=0.01)
    assert found.on is not None
    for seed, weight in enumerate([1e4, 0, 1e-4, 1]):
        terms = random_terms(seed, weight=weight)
        warm.solve(random_terms(9), found.on.astype(np.int8))
        warm.bound(terms.multipliers, 100)
        cold = PlainRelaxation(problem).solve(terms, free(problem))
        assert warm.solve(terms, free(problem)).objective == pytest.approx(cold.objective, rel=1e-8)


@pytest.mark.parametrize("money", [1e-9, 1e-3, 1e3, 1e9])
@pytest.mark.parametrize("units", [0, 12])
def test_the_currency_changes_nothing(tmp_path: Path, money: float, units: int) -> None:
    def exports_mw(scale: float) -> object:
        problem = mixed_fleet(tmp_path, scale)
        problem = replace(problem, units=problem.units[:units], demand_mw=problem.demand_mw / 20)
        return PlainRelaxation(problem).solve(random_terms(0, scale), free(problem)).exports_mw

    assert exports_mw(money) == pytest.approx(exports_mw(1))


def test_an_area_that_cannot_balance_reports_its_shortfall(tmp_path: Path) -> None:
    north = area([50, 130, 10], unit_document(40, 100, 10, must_run=1), reserves=[60, 0, 0])
    problem = study_problem(two_areas(tmp_path, 3, north, area(0)), "north")
    solution = PlainRelaxation(problem).solve(prices_only(np.zeros((0, 3)), 1000), free(problem))
    assert solution.shortfall_mw == pytest.approx([10, 30, 30])


def test_a_search_out_of_time_returns_its_start(tmp_path: Path) -> None:
    problem, terms = mixed_fleet(tmp_path), random_terms(0)
    model = PlainRelaxation(problem)
    assert model.commit(terms, free(problem), time_limit_s=0, gap=0).on is None

    best = model.commit(terms, free(problem), time_limit_s=60, gap=0)
    assert best.on is not None
    assert model.solve(terms, best.on.astype(np.int8)).objective == pytest.approx(best.objective)
    again = model.commit(terms, free(problem), time_limit_s=0, gap=0, start=best.on)
    assert again.objective == pytest.approx(best.objective)


def test_a_search_refuses_fixings_that_break_a_minimum_time(tmp_path: Path) -> None:
    north = area(50, unit_document(40, 100, 10, time_up_minimum=2))
    model = PlainRelaxation(study_problem(two_areas(tmp_path, 2, north, area(0)), "north"))
    with pytest.raises(ImpossibleFixingsError):
        model.commit(prices_only(np.zeros((0, 2)), 1000), np.array([[ON, OFF]], np.int8), 60, 0)
