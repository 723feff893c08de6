"""The rough solver of large areas against exact column generation."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.columns import ColumnRelaxation, descent
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.columns.fleet import Prices
from tieline.solvers.columns.flows import MOST_ARCS, Packed
from tieline.solvers.columns.reach import least_exports
from tieline.solvers.columns.unit_dp import any_schedules
from tieline.solvers.money import typical_price
from tieline.solvers.problem import Component, Quantity, Rule, without_costs
from tieline.solvers.relaxation import FREE, ImpossibleFixingsError, prices_only

from tests.solvers.columns.cases import random_area, random_terms

SEEDS = range(20)


def case(seed, *, odd_startups=False):
    """An area with units and ties, its solver, terms like a negotiation's, and no fixings."""
    rng = np.random.default_rng(seed)
    problem = random_area(rng, odd_startups=odd_startups)
    while len(problem.units) < 12 or not problem.ties or problem.periods < 7:
        problem = random_area(rng, odd_startups=odd_startups)
    terms = random_terms(rng, problem)
    terms = replace(terms, tie_weights=rng.uniform(0, 0.1, terms.targets_mw.shape), pin_price=0)
    free = np.full((len(problem.units), problem.periods), FREE, np.int8)
    return problem, Equilibrium(problem, typical_price(problem.units) or 1), terms, free


@pytest.mark.parametrize("seed", SEEDS)
def test_comes_near_the_optimum_with_and_without_fixings(seed):
    problem, solver, terms, free = case(seed)
    exact = ColumnRelaxation(problem)
    on = exact.solve(replace(terms, multipliers=2 * terms.multipliers), free).on
    fixings = np.where(on % 1 == 0, on, FREE).astype(np.int8)
    fixings[::2] = FREE
    for each in (free, fixings, free):
        found, expected = solver.solve(terms, each, strictness=100), exact.solve(terms, each)
        assert found.objective == pytest.approx(expected.objective, abs=1e-3 * expected.cost)
        assert found.shortfall_mw.sum() == pytest.approx(expected.shortfall_mw.sum(), abs=0.5)
        assert (found.on == each)[each != FREE].all()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_bound_is_tight(seed):
    problem, solver, terms, free = case(seed)
    exact = ColumnRelaxation(problem).solve(prices_only(terms.multipliers, 1e4), free)
    assert solver.bound(terms.multipliers, 1e4) >= exact.objective - 1e-3 * exact.cost


@pytest.mark.parametrize("passes", [1, 4, 60])
@pytest.mark.parametrize("seed", SEEDS)
def test_bounds_hold_however_early_it_stops(seed, passes, monkeypatch):
    monkeypatch.setattr(descent, "_MOST_PASSES", passes)
    problem, solver, terms, free = case(seed, odd_startups=seed % 2 == 1)
    solver.solve(terms, free)
    proofs = solver.tangent(), (terms.multipliers, solver.bound(terms.multipliers, 1e4))
    for multipliers, bound in proofs:
        least = ColumnRelaxation(problem).solve(prices_only(multipliers, 1e4), free).objective
        assert bound <= least + 1e-7 * abs(least)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_scarce_hour_does_not_excuse_errors_in_the_others(seed):
    problem, _, terms, free = case(seed)
    problem = replace(problem, lines=(), ties=[replace(t, ramp_mw=None) for t in problem.ties])
    dearness = np.where(np.arange(problem.periods) == problem.periods - 1, 1e4, 1)
    terms = replace(terms, multipliers=terms.multipliers * dearness, shortfall_price=1e7)
    expected = ColumnRelaxation(problem).solve(terms, free)
    terms = replace(terms, targets_mw=expected.exports_mw)
    expected = ColumnRelaxation(problem, 1e-10).solve(terms, free)
    found = Equilibrium(problem, typical_price(problem.units) or 1).solve(terms, free)
    assert np.abs(found.marginal_cost - expected.marginal_cost)[:, :-3].mean() < 1


@pytest.mark.parametrize("seed", SEEDS)
def test_a_schedule_on_offer_is_withdrawn_when_fixings_forbid_it(seed, monkeypatch):
    monkeypatch.setattr(descent, "_MOST_PASSES", 1)
    _, solver, terms, free = case(seed)
    fixings = solver.solve(terms, free).on.astype(np.int8)
    assert (solver.solve(terms, fixings).on == fixings).all()


def fill_every_cell(flows):
    """Share each cell's flow among as many copies of its arc as it has room for."""
    cells = flows.mixture.on.size
    flows.forks = forks = Packed.sized(cells, cells * MOST_ARCS)
    forks.cell[:], forks.first_arc[:] = np.arange(cells), MOST_ARCS * np.arange(cells + 1)
    forks.arcs["flow"], forks.labels["idle"] = 1 / MOST_ARCS, 0
    ends = {"tail": flows.states[:, :-1], "head": flows.states[:, 1:]}
    for name, table in (flows.mixture._asdict() | ends).items():
        (forks.labels if name in (*ends, "on") else forks.arcs)[name] = table.repeat(MOST_ARCS)


@pytest.mark.parametrize("seed", range(5))
def test_a_unit_whose_cells_are_full_still_finds_better_schedules(seed):
    problem, solver, terms, free = case(seed)
    solver.solve(terms, free)
    flows, wanted = solver._flows, np.ones(len(free), bool)
    nothing = Prices(np.zeros((len(problem.load_share), problem.periods)), 0 * problem.demand_mw)
    flows.replace(solver._fleet, any_schedules(solver._fleet, nothing, solver._masks, wanted))
    fill_every_cell(flows)
    expected = ColumnRelaxation(problem).solve(terms, free)
    found = solver.solve(terms, free, strictness=100)
    assert found.objective == pytest.approx(expected.objective, abs=1e-3 * expected.cost)


def test_a_twin_and_impossible_fixings_leave_a_solver_as_it_was():
    (_, solver, terms, free), (_, other, _, _) = case(0), case(0)
    for each in (solver, other):
        each.solve(terms, free)
    solver.twin().solve(replace(terms, multipliers=0 * terms.multipliers), free)
    with pytest.raises(ImpossibleFixingsError):
        solver.solve(terms, (np.indices(free.shape)[1] % 2).astype(np.int8))
    later = replace(terms, multipliers=1.1 * terms.multipliers)
    assert solver.solve(later, free).objective == other.solve(later, free).objective


@pytest.mark.parametrize("seed", SEEDS)
def test_the_reach_of_exports_is_never_understated(seed):
    problem, _, terms, _ = case(seed)
    direction, exact = terms.multipliers / 50, ColumnRelaxation(without_costs(problem))
    least = exact.bound(direction, 100)
    assert least - 0.01 * abs(least) - 1 <= least_exports(problem, direction, 100) <= least + 1e-3
    direction[:, 3:] = 0
    assert least_exports(problem, direction, 100) <= exact.bound(direction, 100) + 1e-3


def with_store(problem):
    none, mw = np.zeros(problem.periods), np.full(problem.periods, problem.demand_mw.mean() / 10)
    quantities = {
        "out": Quantity(none, mw, supply_mw=1),
        "level": Quantity(none, mw * problem.periods / 4),
        "in": Quantity(none, mw, supply_mw=-1),
    }
    rule = Rule({"level": 1, "out": 1, "in": -0.9}, {"level": -1}, 0, 0)
    return replace(problem, components=(Component("store", quantities, (rule,)),))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_store_is_used_well_and_leaves_the_tangent_tight(seed):
    problem, _, terms, free = case(seed)
    problem = with_store(problem)
    solver, exact = (
        Equilibrium(problem, typical_price(problem.units) or 1),
        ColumnRelaxation(problem),
    )
    found, expected = solver.solve(terms, free, strictness=100), exact.solve(terms, free)
    assert found.objective == pytest.approx(expected.objective, abs=1e-3 * expected.cost)
    multipliers, bound = solver.tangent()
    least = exact.solve(prices_only(multipliers, terms.shortfall_price), free).objective
    assert least - 2e-3 * expected.cost <= bound <= least + 1e-7 * abs(least)
