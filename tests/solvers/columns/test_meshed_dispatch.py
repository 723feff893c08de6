"""The dispatch under true squares, against the plain model in HiGHS."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.columns.dispatch import dispatcher as simplex
from tieline.solvers.columns.dispatch import meshed
from tieline.solvers.columns.dispatch.meshed import MeshedDispatcher
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import prices_only

from tests.solvers.columns.test_first_order import congested_area, with_every_feature
from tests.solvers.columns.test_relaxation import nothing_fixed


def committed(seed, money=1.0):
    problem, terms = congested_area(seed)
    problem = with_every_feature(problem) if seed % 2 else problem
    on = PlainRelaxation(problem).commit(terms, nothing_fixed(problem), 60, gap=0.05).on
    assert on is not None
    units = tuple(
        replace(
            unit,
            curve_cost=money * unit.curve_cost,
            startups=tuple(replace(each, cost=money * each.cost) for each in unit.startups),
        )
        for unit in problem.units
    )
    reliefs = tuple(replace(each, price=money * each.price) for each in problem.reliefs)
    priced = "multipliers", "tie_weights", "net_weights", "shortfall_price"
    terms = replace(terms, **{name: money * getattr(terms, name) for name in priced})
    return replace(problem, units=units, reliefs=reliefs), terms, on.astype(np.int8)


def assert_optimal(problem, terms, on, found):
    """A point is optimal under the squares if and only if it is so under their tangents there."""
    off_mw, ties = found.exports_mw - terms.targets_mw, len(problem.ties)
    slopes = terms.tie_weights * off_mw
    slopes[:ties] += terms.net_weights * off_mw[:ties].sum(axis=0)
    tangents = prices_only(terms.multipliers + slopes, terms.shortfall_price)
    least = PlainRelaxation(problem).solve(tangents, on).objective
    paid = found.cost + np.vdot(terms.multipliers, found.exports_mw)
    assert paid + np.vdot(slopes, found.exports_mw) == pytest.approx(least, rel=1e-6)
    assert found.objective == pytest.approx(paid + np.vdot(slopes, off_mw) / 2, rel=1e-7)
    assert found.marginal_cost[1:] == pytest.approx(-tangents.multipliers[1:], rel=1e-4) or (
        np.abs(found.exports_mw[1]).max() > 99.999  # The tie's limit has a rent.
    )


@pytest.mark.parametrize(
    ("seed", "money"), [(0, 1), (1, 1), (2, 1e-3), (3, 1e4), (4, 1), (5, 1), (6, 1), (7, 1)]
)
def test_each_round_is_optimal_under_weights_of_any_size(seed, money, monkeypatch):
    problem, terms, on = committed(seed, money)
    monkeypatch.setattr(simplex, "optimise", None)
    solver, rng = MeshedDispatcher(problem), np.random.default_rng(seed)
    for _ in range(4):
        assert_optimal(problem, terms, on, solver.solve(terms, on))
        weights = 30 * money * 10 ** rng.uniform(-6, 1, terms.tie_weights.shape)
        targets_mw = terms.targets_mw + rng.normal(0, 3, weights.shape)
        terms = replace(terms, tie_weights=weights, targets_mw=targets_mw)


def test_a_commitment_that_is_short_has_the_least_shortfall():
    problem, terms, on = committed(0)
    problem = replace(problem, reliefs=(), demand_mw=10 * problem.demand_mw)
    problem = replace(
        problem, lines=tuple(replace(line, limit_mw=1e3 * line.limit_mw) for line in problem.lines)
    )
    found, plain = (kind(problem).solve(terms, on) for kind in (MeshedDispatcher, PlainRelaxation))
    assert plain.shortfall_mw.min() > 1000
    assert found.shortfall_mw == pytest.approx(plain.shortfall_mw, abs=1e-2)


def test_the_simplex_takes_whatever_the_interior_method_does_not_finish(monkeypatch):
    problem, terms, on = committed(1)
    pinned = replace(prices_only(terms.multipliers, 1e4), targets_mw=terms.targets_mw, pin_price=5)
    solver, plain = MeshedDispatcher(problem), PlainRelaxation(problem)
    solver.solve(terms, on)
    assert solver.solve(pinned, on).objective == pytest.approx(plain.solve(pinned, on).objective)
    assert_optimal(problem, terms, on, solver.solve(terms, on))
    monkeypatch.setattr(meshed, "minimise", lambda *_, **__: None)
    assert solver.solve(terms, on).objective == pytest.approx(plain.solve(terms, on).objective)


@pytest.mark.parametrize("seed", range(4))
def test_pins_that_cannot_be_met_at_vast_prices_need_no_simplex(seed, monkeypatch):
    problem, terms, on = committed(seed)
    monkeypatch.setattr(simplex, "optimise", None)
    solver, plain = MeshedDispatcher(problem), PlainRelaxation(problem)
    for price in (5, 5e5, 50):
        pinned = replace(prices_only(terms.multipliers, 1e7), pin_price=price)
        pinned = replace(pinned, targets_mw=terms.targets_mw + 90)
        least = plain.solve(pinned, on).objective
        assert solver.solve(pinned, on).objective == pytest.approx(least, rel=1e-6)
