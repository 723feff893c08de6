"""The dispatch by periods against HiGHS, and its search against trying every schedule."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from tieline.area.engines.descent import Descender
from tieline.solvers.columns.hybrid import dispatcher_for
from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.columns.start_cost import last_stop_decides
from tieline.solvers.periods.dispatch import Charges, Dispatch, steps_mw
from tieline.solvers.periods.grid import Grid, fits
from tieline.solvers.periods.search import Search
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem, Line, MarketFlows, Startup, Unit
from tieline.solvers.relaxation import FREE, prices_only
from tieline.v1.border_pb2 import Descent, FixTask

from tests.solvers.columns.cases import random_area, random_terms

STEPS_MW = steps_mw(0.004, 2)  # those of the plain model, which has fewer


def fitting_area(rng, *, ramps):
    """It has a network with contingencies and an outage, and terms on market flows."""
    while not (area := random_area(rng)).units or not area.lines or not area.ties:
        pass
    units = [
        u if last_stop_decides(u) else replace(u, startups=u.startups[-1:]) for u in area.units
    ]
    if not ramps:
        units = [replace(unit, ramp_up_mw=999, ramp_down_mw=999) for unit in units]
        area = replace(area, reserve_mw=0 * area.reserve_mw)
    lines = [replace(line, limit_mw=2 * line.limit_mw, is_contingency=True) for line in area.lines]
    lines[-1] = replace(lines[-1], in_service=np.arange(area.periods) != 1)
    by_bus = rng.normal(0, 0.3, (2, len(area.load_share)))
    flows = MarketFlows(by_bus - (by_bus @ area.load_share)[:, None], np.zeros((2, len(area.ties))))
    ties = tuple(replace(tie, ramp_mw=None) for tie in area.ties)
    return replace(area, units=tuple(units), ties=ties, lines=tuple(lines), market_flows=flows)


def quadratic_terms(rng, area):
    wider = replace(area, ties=(*area.ties, area.ties[0], area.ties[0]))
    terms = random_terms(rng, wider)
    weights = rng.uniform(0.01, 0.2, terms.targets_mw.shape)
    return replace(terms, pin_price=0, tie_weights=weights, shortfall_price=1e4)


def value(terms, ties, solution):
    off_mw = solution.exports_mw - terms.targets_mw
    weights = np.vstack([terms.tie_weights, terms.net_weights])
    off_mw = np.vstack([off_mw, off_mw[:ties].sum(axis=0)])
    squares = np.vdot(weights, np.interp(off_mw, STEPS_MW, STEPS_MW**2))
    return solution.cost + np.vdot(terms.multipliers, solution.exports_mw) + squares / 2


def plain_charges(terms, ties):
    """One square for each row and one for the net export, as in the plain model."""
    rows, periods = terms.targets_mw.shape
    directions = np.vstack([np.eye(rows), np.arange(rows) < ties])
    return Charges(
        np.broadcast_to(directions, (periods, rows + 1, rows)),
        np.vstack([terms.tie_weights, terms.net_weights]),
        np.vstack([terms.multipliers, np.zeros(periods)]),
        STEPS_MW,
    )


def exports_mw(dispatch):
    grid = dispatch.grid
    return np.einsum("trc,ct->rt", grid.border, dispatch.values_mw()) + grid.border_mw


def commitment(area, terms):
    free = np.full((len(area.units), area.periods), FREE, np.int8)
    on = PlainRelaxation(area).commit(terms, free, 60, gap=1).on
    assert on is not None
    return on > 0.5


def test_without_ramps_it_is_the_exact_dispatch():
    compared = 0
    for seed in range(30):
        area = fitting_area(rng := np.random.default_rng(seed), ramps=False)
        dispatch, ties = Dispatch(Grid(area, 30)), len(area.ties)
        for _ in range(2):  # The second starts from the bases of the first.
            on = commitment(area, terms := quadratic_terms(rng, area))
            exact = PlainRelaxation(area).solve(terms, on.astype(np.int8))
            dispatch.solve(terms, plain_charges(terms, ties), on)
            if exact.shortfall_mw.max() < 1e-6:
                compared += 1
                pinned = replace(terms, targets_mw=exports_mw(dispatch), pin_price=1e3)
                there = PlainRelaxation(area).solve(pinned, on.astype(np.int8))
                assert there.exports_mw == pytest.approx(pinned.targets_mw, abs=0.01), seed
                assert there.shortfall_mw.max() < 0.01, seed
                assert value(terms, ties, there) <= value(terms, ties, exact) + 0.5, seed
    assert compared > 20


def test_a_descent_is_lawful_and_priced_ramps_are_passed_by_less():
    off_mw = np.zeros(2)
    for seed in range(30):
        area = fitting_area(rng := np.random.default_rng(seed), ramps=True)
        descender, solver = Descender(area), PlainRelaxation(area)
        terms, on = quadratic_terms(rng, area), np.zeros((len(area.units), area.periods), bool)
        task = FixTask(release=True, descent=Descent(least_gain=1e-4, caution=1, kicks=3))
        on = descender.answer(solver, terms, on, task).on > 0.5
        exact = solver.solve(terms, on.astype(np.int8))  # It raises an error unless that is lawful.
        for priced in False, True:
            dispatch = Dispatch(Grid(area, 30))
            if priced:
                dispatch.grid.units.price_ramps(
                    dispatcher_for(area).solve(terms, on.astype(np.int8))
                )
            dispatch.solve(terms, plain_charges(terms, len(area.ties)), on)
            off_mw[int(priced)] += np.abs(dispatch.values_mw()[: len(on)] - exact.output_mw).sum()
    assert off_mw[1] < off_mw[0] / 2


def test_it_starts_the_small_unit_behind_a_full_line():
    """The pocket lacks 10 MW, at a price of 500. There the large unit would seem to gain most, but
    the price falls as soon as either starts."""
    ones, never = np.ones(3), np.zeros(3, bool)

    def unit(bus, most_mw, fixed, price):
        curve_mw, startups = np.array([0.0, most_mw]), (Startup(50, 1, 1, ~never, never),)
        return Unit(
            "unit", bus, 0, most_mw, most_mw, most_mw, most_mw, most_mw, 1, 1,
            curve_mw, fixed + price * curve_mw, startups, False, 0, never, never,
        )  # fmt: skip

    units = (
        unit(0, 500, 0.0, 10),
        unit(1, 50, 0.0, 500),
        unit(1, 400, 6000.0, 20),
        unit(1, 20, 900.0, 30),
    )
    lines, demand_mw = (Line(0, 1, 0.1, 100 * ones),), np.array([110.0, 110, 90])
    area = AreaProblem(3, demand_mw, 0 * ones, np.array([0.0, 1]), lines, units, (), ())
    terms, dispatch = prices_only(np.zeros((0, 3)), 1e4), Dispatch(Grid(area, 30))
    dispatch.solve(terms, plain_charges(terms, 0), np.outer([1, 1, 0, 0], ones) > 0)
    Search(dispatch).improve(1.0, 0, np.random.default_rng(0))
    assert dispatch.on.astype(int).tolist() == [[1, 1, 1], [0, 0, 0], [0, 0, 0], [1, 1, 0]]
    cost = dispatch.total() + terms.shortfall_price * demand_mw.sum()
    assert cost == pytest.approx(290 * 10 + 2 * (900 + 300) + 2 * 50, abs=0.1)


@pytest.mark.parametrize("first_step", [Descent(), Descent(least_gain=1e-5, caution=1)])
def test_it_keeps_the_unit_whose_reserve_another_cannot_ramp_to(first_step):
    """The large unit has 400 MW of headroom, but holds only 20 of the 50 MW that are needed."""
    ones, never = np.ones(4), np.zeros(4, bool)

    def unit(least_mw, most_mw, ramp_mw, fixed, price):
        curve_mw, startups = np.array([0.0, most_mw - least_mw]), (Startup(0, 1, 1, ~never, never),)
        return Unit(
            "unit", 0, least_mw, most_mw, ramp_mw, ramp_mw, most_mw, most_mw, 1, 1, curve_mw,
            fixed + price * curve_mw, startups, True, least_mw, never, never,
        )  # fmt: skip

    units = unit(100, 500, 20, 1000, 10), unit(0, 40, 40, 50, 90), unit(0, 40, 40, 70, 90)
    area = AreaProblem(4, 100 * ones, 50 * ones, np.ones(1), (), units, (), ())
    descender, solver, terms = (
        Descender(area),
        ColumnRelaxation(area),
        prices_only(np.zeros((0, 4)), 1e4),
    )
    found = descender.answer(
        solver, terms, np.zeros((3, 4), bool), FixTask(release=True, descent=first_step)
    )
    task = FixTask(descent=Descent(least_gain=1e-5, caution=1))
    found = descender.answer(solver, terms, found.on > 0.5, task)
    assert found.on.tolist() == [[1] * 4, [1] * 4, [0] * 4]


@pytest.mark.parametrize("seed", range(12))
def test_a_lone_unit_gets_the_best_of_all_its_schedules(seed):
    area = fitting_area(rng := np.random.default_rng(seed), ramps=False)
    while area.periods != 7:
        area = fitting_area(rng, ramps=False)
    on = commitment(area, terms := quadratic_terms(rng, area))
    held = [
        replace(u, must_be_on=row, must_be_off=~row) for u, row in zip(area.units, on, strict=True)
    ]
    area = replace(area, units=(area.units[0], *held[1:]))
    dispatch = Dispatch(Grid(area, 30))
    dispatch.solve(terms, plain_charges(terms, len(area.ties)), on)
    Search(dispatch).improve(0.01, 0, rng)
    found, units, totals = dispatch.total(), dispatch.grid.units, []
    for row in map(np.array, product([False, True], repeat=7)):
        if is_lawful(area.units[0], row) and units.may_be[0, row.astype(int), np.arange(7)].all():
            dispatch.commit(np.vstack([row, on[1:]]))
            totals.append(dispatch.total())
    assert found == pytest.approx(min(totals), abs=0.1)


def is_lawful(unit, on):
    before = np.append(unit.initially_on, on[:-1])
    least = np.where(on, unit.min_up_periods, unit.min_down_periods)
    return all((on[t : t + least[t]] == on[t]).all() for t in np.flatnonzero(on != before))


def test_what_else_ties_the_periods_together_does_not_fit():
    area = fitting_area(np.random.default_rng(0), ramps=True)
    unit, tie = area.units[0], area.ties[0]
    assert fits(area)
    assert not fits(replace(area, ties=(replace(tie, loss_share=0.01),)))
    assert not fits(replace(area, ties=(replace(tie, ramp_mw=np.ones(area.periods)),)))
    assert not fits(replace(area, units=(replace(unit, trips_at=1),)))
