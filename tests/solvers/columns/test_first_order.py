"""The first-order method against the plain model, and its place beside the simplex."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.columns import ColumnRelaxation, relaxation
from tieline.solvers.columns.first_order.relaxation import FirstOrderRelaxation
from tieline.solvers.columns.hybrid import HybridRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import (
    AreaProblem,
    Component,
    Line,
    MarketFlows,
    Need,
    Quantity,
    Relief,
    Renewable,
    Rule,
    TieEnd,
)
from tieline.solvers.relaxation import ImpossibleFixingsError, Terms, prices_only

from tests.solvers.columns.cases import random_area, random_terms, random_unit
from tests.solvers.columns.test_relaxation import LARGE_SEED, assert_obeys_the_system, nothing_fixed

BUSES, PERIODS = 8, 6


def congested_area(seed: int) -> tuple[AreaProblem, Terms]:
    """A ring with full lines, a tie's ramp, wind, reliefs and a market flow."""
    rng, ones = np.random.default_rng(seed), np.ones(PERIODS)
    units = [random_unit(rng, PERIODS, bus=index % BUSES) for index in range(24)]
    units = [replace(unit, initially_on=False, initial_mw=0, must_be_on=ones < 0) for unit in units]
    demand_mw = rng.uniform(300, 500, PERIODS)
    problem = AreaProblem(
        periods=PERIODS,
        demand_mw=demand_mw,
        reserve_mw=0.03 * demand_mw,
        load_share=np.full(BUSES, 1 / BUSES),
        lines=tuple(Line(bus, (bus + 1) % BUSES, 0.1, 60 * ones) for bus in range(BUSES)),
        units=tuple(units),
        renewables=(Renewable("wind", 2, 0 * ones, 80 * ones),),
        ties=(
            TieEnd("a", 0, -100 * ones, 100 * ones, 10 * ones, 0),
            TieEnd("b", 4, -100 * ones, 100 * ones, None, None),
        ),
        reliefs=(
            Relief("shed", Need.DEMAND, demand_mw, 200),
            Relief("short", Need.RESERVE, demand_mw, 100),
        ),
        market_flows=MarketFlows(
            np.array([[0.3, 0.1, 0, -0.1, -0.3, -0.1, 0, 0.1]]), np.array([[0.2, -0.2]])
        ),
    )
    multipliers = np.vstack([-rng.uniform(15, 50, (2, PERIODS)), rng.uniform(-5, 5, PERIODS)])
    targets_mw = rng.uniform(-30, 30, (3, PERIODS))
    return problem, Terms(targets_mw, multipliers, np.full((3, PERIODS), 0.2), 0.1 * ones, 0, 1e4)


def with_every_feature(problem: AreaProblem) -> AreaProblem:
    """A chord that goes out of service, contingencies, overloads, load shapes and a store."""
    ones, shares = np.ones(PERIODS), np.random.default_rng(0).dirichlet([9] * BUSES, PERIODS)
    lines = *problem.lines, Line(0, 3, 0.1, 40 * ones, np.arange(PERIODS) < 3)
    parts = {
        "mw": Quantity(-30 * ones, 30 * ones, supply_mw=1, reserve_mw=-0.5, bus=5),
        "level": Quantity(0 * ones, 50 * ones),
    }
    return replace(
        problem,
        load_share=shares.T,
        lines=tuple(replace(line, is_contingency=True) for line in lines),
        reliefs=(*problem.reliefs, Relief("overload", Need.LINE_CAPACITY, np.inf * ones, 8)),
        components=(
            Component("store", parts, (Rule({"level": 1, "mw": 1}, {"level": -1}, 0, 0),)),
        ),
        market_flows=problem.market_flows
        and replace(
            flows := problem.market_flows,
            by_bus=flows.by_bus[..., None] - (flows.by_bus @ shares.T)[:, None],
        ),
    )


def with_true_squares(problem: AreaProblem, terms: Terms):
    """The plain model's objective and exports. Its squares are exact only at their targets, so the
    same terms are restated about its last answer until that stays."""
    plain, ties, exports_mw = PlainRelaxation(problem), len(problem.ties), terms.targets_mw
    for _ in range(6):
        off_mw = exports_mw - terms.targets_mw
        slopes = terms.tie_weights * off_mw
        slopes[:ties] += terms.net_weights * off_mw[:ties].sum(axis=0)
        restated = replace(terms, targets_mw=exports_mw, multipliers=terms.multipliers + slopes)
        solution = plain.solve(restated, nothing_fixed(problem))
        exports_mw = solution.exports_mw
    return solution.objective - np.vdot(slopes, restated.targets_mw - off_mw / 2), exports_mw


@pytest.mark.parametrize("seed", range(8))
def test_it_comes_near_the_plain_model_and_its_bound_is_never_too_high(seed: int) -> None:
    problem, terms = congested_area(seed % 4)
    problem = with_every_feature(problem) if seed >= 4 else problem
    rough, plain, free = (
        FirstOrderRelaxation(problem),
        PlainRelaxation(problem),
        nothing_fixed(problem),
    )
    found, (objective, exports_mw) = rough.solve(terms, free), with_true_squares(problem, terms)
    assert found.objective == pytest.approx(objective, rel=2e-3)
    assert np.abs(found.exports_mw - exports_mw).mean() < 1
    assert found.shortfall_mw.max() == 0

    at_prices = prices_only(terms.multipliers, terms.shortfall_price)
    highest = ColumnRelaxation(problem, 1e-9).solve(at_prices, free).objective
    lowest = plain.solve(at_prices, free).objective
    bound = rough.bound(terms.multipliers, terms.shortfall_price)
    assert lowest - 2e-3 * abs(lowest) <= bound <= highest + 1e-7 * abs(highest)


def test_resting_units_wake_when_the_prices_move_their_way() -> None:
    problem, terms = congested_area(1)
    rough, free = FirstOrderRelaxation(problem), nothing_fixed(problem)
    for _ in range(3):
        rough.solve(replace(terms, multipliers=0.1 * terms.multipliers), free)
    rested, dear = rough._master._rests, replace(terms, multipliers=4 * terms.multipliers)
    found = [rough.solve(dear, free) for _ in range(3)][-1]
    assert (rested & ~rough._master._rests).any()
    assert found.objective == pytest.approx(with_true_squares(problem, dear)[0], rel=5e-3)


def test_a_solve_after_one_that_was_short_is_as_good_as_before() -> None:
    problem, terms = congested_area(0)
    problem = replace(problem, reliefs=())
    rough, free = FirstOrderRelaxation(problem), nothing_fixed(problem)
    rough.solve(terms, free)
    assert rough.solve(terms, 0 * free).shortfall_mw.max() > 1
    later = replace(terms, targets_mw=terms.targets_mw + 1)
    assert rough.solve(later, free).objective == pytest.approx(
        with_true_squares(problem, later)[0], rel=2e-3
    )


def test_an_integral_answer_is_an_exact_plan(monkeypatch: pytest.MonkeyPatch) -> None:

    problem, terms = congested_area(0)
    monkeypatch.setattr(relaxation, "_LARGE_NETWORK_BUSES", BUSES)
    monkeypatch.setattr(relaxation, "_MANY_LINES", 0)
    monkeypatch.setattr("tieline.solvers.columns.first_order.master._FRACTIONS", 1)
    found = HybridRelaxation(problem).solve(terms, nothing_fixed(problem))
    assert not (found.on % 1).any()
    exact = ColumnRelaxation(problem).solve(terms, found.on.astype(np.int8))
    assert found.objective == pytest.approx(exact.objective, rel=1e-7)


def test_a_sliver_of_a_large_unit_that_a_line_needs_is_not_rounded_away(monkeypatch) -> None:
    problem, terms = congested_area(0)
    monkeypatch.setattr("tieline.solvers.columns.hybrid._LARGE_NETWORK_BUSES", BUSES)
    ones = np.ones(PERIODS)
    large = replace(
        problem.units[0],
        minimum_mw=1,
        curve_mw=np.array([0.0, 999]),
        curve_cost=np.array([100.0, 20_000]),
        must_be_off=ones < 0,
        available_mw=None,
        maximum_mw=1000,
        ramp_up_mw=1000,
        ramp_down_mw=1000,
        startup_limit_mw=1000,
        shutdown_limit_mw=1000,
        cost_factor=None,
    )
    # Bus 1 has 62 MW of load behind two lines of 30, and nothing but the large unit.
    problem = replace(
        problem,
        demand_mw=62 * BUSES * ones,
        reliefs=(),
        lines=tuple(
            replace(line, limit_mw=(30 if 1 in (line.from_bus, line.to_bus) else 1e4) * ones)
            for line in problem.lines
        ),
        units=(
            replace(large, bus=1, curve_cost=10 * large.curve_cost),
            *(replace(large, bus=bus) for bus in [0, 2] * 6),
        ),
    )
    fixings = np.ones((13, PERIODS), np.int8)
    fixings[0] = -1
    rough = FirstOrderRelaxation(problem).solve(terms, fixings)
    assert not rough.on[0].any()
    found = HybridRelaxation(problem).solve(terms, fixings)
    assert found.shortfall_mw.max() < 1e-3
    assert (found.on[0] > 0).all()


def test_a_whole_commitment_that_breaks_a_rule_is_replaced() -> None:
    problem, terms = congested_area(0)
    rough, free = FirstOrderRelaxation(problem), nothing_fixed(problem)
    rough.solve(terms, free)
    flickering = np.resize([0.0, 1.0], free.shape)
    ColumnRelaxation(problem).solve(terms, rough._lawful(flickering, free).astype(np.int8))


def test_fixings_that_no_schedule_obeys_are_refused() -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    solver, terms = FirstOrderRelaxation(problem), random_terms(rng, problem)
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
        units=tuple(replace(unit, bus=int(rng.integers(buses))) for unit in area.units * 3),
    )


def test_a_large_congested_network_gets_rough_prices_and_an_exact_plan() -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = awkward_network(rng, buses=200)
    solver, terms = HybridRelaxation(problem), random_terms(rng, problem)
    solver.solve(terms, nothing_fixed(problem))
    on = PlainRelaxation(problem).commit(terms, nothing_fixed(problem), 60, gap=1).on
    assert on is not None
    assert solver.is_congested
    found = solver.solve(terms, on.astype(np.int8))
    assert_obeys_the_system(problem, found)


def test_units_that_cost_next_to_nothing_do_not_set_the_scale_of_money() -> None:
    units = random_area(np.random.default_rng(LARGE_SEED)).units
    nearly_free = [replace(unit, curve_cost=unit.curve_cost * 1e-6) for unit in units * 2]
    assert typical_price([*units, *nearly_free]) == typical_price(units)


@pytest.mark.parametrize("seed", [0, 1])
def test_a_unit_that_is_fixed_off_keeps_no_power_or_reserve(seed: int) -> None:
    problem, terms = congested_area(seed)
    solver, fixings = FirstOrderRelaxation(problem), nothing_fixed(problem)
    is_idle = ~solver.solve(terms, fixings).on.any(axis=1)
    fixings[is_idle] = 0
    found = solver.solve(terms, fixings)
    assert is_idle.any()
    assert not (found.output_mw[is_idle].any() or found.reserve_mw[is_idle].any())
