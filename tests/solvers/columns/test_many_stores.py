"""The methods for areas with many stores, against HiGHS on the plain model."""

import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.backed import BackedDispatcher
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch import programme
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.columns.interior import path, skyline
from tieline.solvers.columns.network import Network
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import (
    MANY_STORES,
    AreaProblem,
    Component,
    Need,
    Quantity,
    Rule,
    TieEnd,
)
from tieline.solvers.relaxation import prices_only

from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import nothing_fixed


def random_store(rng, periods, buses, mw, *, holds_reserve=True):
    """It can always stand idle. It may be full, empty, without power or without room."""
    zeros, bus = np.zeros(periods), int(rng.integers(buses))
    mw *= rng.choice([0, 1, rng.random()], p=[0.05, 0.3, 0.65])
    capacity = mw * rng.choice([0, 2, 6, 1000], p=[0.05, 0.35, 0.3, 0.3])
    initial, inflow = capacity * rng.choice([0, 1, rng.random()]), mw * rng.random(periods)
    least = np.append(zeros[1:], initial * rng.choice([0, 1]))
    quantities = {
        "out": Quantity(zeros, zeros + mw, rng.choice([0, 30 * rng.random()]), 1, bus=bus),
        "level": Quantity(least, zeros + capacity),
    }
    change, spare = {"level": 1, "out": 1.1}, {"reserve": 1, "out": 1}
    if rng.random() < 0.3:
        quantities["in"] = Quantity(zeros, zeros + mw, supply_mw=-1, bus=bus)
        change["in"], spare["in"], inflow = -0.9, -1, zeros
    carried = np.append(initial, zeros[1:])
    rules = [Rule(change, {"level": -1}, carried, carried + inflow)]
    if holds_reserve and rng.random() < 0.7:
        quantities["reserve"] = Quantity(zeros, zeros + 2 * mw, reserve_mw=1)
        rules += [Rule(spare, maximum=mw), Rule({"level": 0.9, "reserve": -1}, minimum=0)]
    return Component("store", quantities, tuple(rules))


def with_stores(rng, problem):
    mw, buses = problem.demand_mw.max() / 10, len(problem.load_share)
    stores = (random_store(rng, problem.periods, buses, mw) for _ in range(MANY_STORES + 3))
    return replace(problem, components=tuple(stores))


def any_commitment(problem, terms):
    on = PlainRelaxation(problem).commit(terms, nothing_fixed(problem), np.inf, gap=0.9).on
    assert on is not None
    return on.astype(np.int8)


@pytest.mark.parametrize("seed", range(30))
def test_the_interior_method_finds_the_exact_dispatch(seed, monkeypatch):
    rng = np.random.default_rng(seed)
    problem = with_stores(rng, random_area(rng))
    ample = (replace(line, limit_mw=1e3 * line.limit_mw) for line in problem.lines)
    problem = replace(problem, lines=tuple(ample))  # The two models price overloads differently.
    plain, solver = PlainRelaxation(problem), Dispatcher(problem)
    on = any_commitment(problem, random_terms(rng, problem))
    monkeypatch.setattr(programme, "minimise", None)  # The simplex must not be needed.
    for _ in range(3):
        terms = random_terms(rng, problem)
        terms = replace(terms, tie_weights=0 * terms.tie_weights, net_weights=0 * terms.net_weights)
        found, best = (each.solve(terms, on) for each in (solver, plain))
        assert found.objective == pytest.approx(best.objective, rel=1e-6, abs=0.5)
        supply_mw = found.output_mw.sum(axis=0) + found.renewable_mw.sum(axis=0)
        signs = [q.supply_mw for each in problem.components for q in each.quantities.values()]
        supply_mw += signs @ found.quantities - found.exports_mw.sum(axis=0)
        supply_mw += [each.need == Need.DEMAND for each in problem.reliefs] @ found.relief_mw
        assert (np.abs(supply_mw - problem.demand_mw) <= found.shortfall_mw + 1e-4).all()


@pytest.mark.parametrize("seed", range(30))
def test_it_agrees_with_the_simplex_in_a_network(seed, monkeypatch):
    rng = np.random.default_rng(seed)
    problem = with_stores(rng, random_area(rng))
    terms = random_terms(rng, problem)
    on = any_commitment(problem, terms)
    found = Dispatcher(problem).solve(terms, on)
    monkeypatch.setattr(path, "minimise", lambda *_, **__: None)  # as if it failed
    best = Dispatcher(problem).solve(terms, on)
    assert found.objective == pytest.approx(best.objective, rel=1e-6, abs=0.5)


def test_it_begins_again_if_its_start_is_far_off(monkeypatch):
    """The lakes begin empty, though each holds a thousand hours of its power."""
    rng, zeros = np.random.default_rng(0), np.zeros(48)
    level, out = Quantity(zeros, zeros + 1e6), Quantity(zeros, zeros + 500, 20, supply_mw=1)
    carried = np.append(5e5, zeros[1:])
    rule = Rule({"level": 1, "out": 1}, {"level": -1}, carried, carried)
    lakes = [Component("lake", {"out": out, "level": level}, (rule,))] * MANY_STORES
    problem, terms = facing_prices(prices := rng.uniform(10, 30, 48), lakes)
    monkeypatch.setattr(Coupling, "rest_components", lambda _: None)
    monkeypatch.setattr(programme, "minimise", None)
    found = Dispatcher(problem).solve(terms, nothing_fixed(problem))
    earned = MANY_STORES * 500 * (prices - 20).clip(min=0).sum()
    assert found.objective == pytest.approx(-earned, rel=1e-6)


def test_a_whole_commitment_is_dispatched_unless_the_answer_may_be_rough():
    rng = np.random.default_rng(0)
    problem = with_stores(rng, random_area(rng))
    terms = random_terms(rng, problem)
    solver, on = (
        BackedDispatcher(problem, rough=Equilibrium(problem, 30)),
        any_commitment(problem, terms),
    )
    rough, exact = (solver.solve(replace(terms, may_be_rough=may), on) for may in (True, False))
    assert rough.is_rough
    assert not exact.is_rough
    assert exact.objective == pytest.approx(
        Dispatcher(problem).solve(terms, on).objective, rel=1e-6
    )
    assert rough.objective == pytest.approx(exact.objective, rel=1e-3)


def facing_prices(prices, stores):
    """An area that can sell or buy all it likes at these prices."""
    zeros = np.zeros(len(prices))
    tie = TieEnd("tie", 0, zeros - 1e4, zeros + 1e4, None, None)
    area = AreaProblem(len(prices), zeros, zeros, np.ones(1), (), (), (), (tie,))
    return replace(area, components=tuple(stores)), prices_only(-prices[None], 1e4)


@pytest.mark.parametrize("seed", range(40))
def test_water_values_prove_all_that_a_store_can_earn(seed):
    rng = np.random.default_rng(seed)
    prices = rng.uniform(-10, 60, periods := int(rng.choice([1, 2, 30])))
    store = random_store(rng, periods, 1, 50, holds_reserve=False)
    problem, terms = facing_prices(prices, [store])
    coupling = Coupling(problem, Network(problem), terms, prices)
    coupling.release_components()
    best = PlainRelaxation(problem).solve(terms, nothing_fixed(problem)).objective
    assert coupling.least_value(coupling.vertex.duals) == pytest.approx(best, abs=1e-4)


@pytest.mark.parametrize("seed", range(10))
def test_the_descent_uses_all_the_water_and_proves_it(seed):
    rng = np.random.default_rng(seed)
    prices = 30 + 10 * np.sin(np.arange(96) / 8) + rng.random(96)
    problem, terms = facing_prices(prices, (random_store(rng, 96, 1, 50) for _ in range(20)))
    best = PlainRelaxation(problem).solve(terms, nothing_fixed(problem)).objective
    bound = Equilibrium(problem, 30).bound(terms.multipliers, terms.shortfall_price)
    assert best - 1e-3 * abs(best) <= bound <= best + 1e-3


@pytest.mark.parametrize("size", [1, 8, 61])
def test_a_skyline_solves_its_equations(size):
    rng = np.random.default_rng(size)
    first = np.maximum(np.arange(size) - rng.integers(0, 30, size), 0)
    lower = np.tril(rng.normal(size=(size, size))) * (np.arange(size) >= first[:, None])
    matrix = lower + lower.T + 40 * np.eye(size)
    packed, (row, column) = skyline.Skyline.sized(first), np.nonzero(np.tril(matrix))
    packed.value[:] = 0
    packed.value[packed.origin[row] + 8 * column] = matrix[row, column]
    vector = np.zeros(len(packed.scale))
    vector[:size] = wanted = rng.normal(size=size)
    skyline.factorise(packed, len(packed.origin))
    skyline.solve(packed, vector)
    assert matrix @ vector[:size] == pytest.approx(wanted)


def test_a_ready_worker_has_nothing_left_to_compile_for_stores():
    check = """
from tieline.solvers.columns import fill_cache, water_values
from tieline.solvers.columns.interior import dense_normal, normal, segments, skyline
fill_cache()
for module in (dense_normal, normal, segments, skyline, water_values):
    for name, each in vars(module).items():
        assert getattr(each, "signatures", True), name
"""
    subprocess.run([sys.executable, "-c", check], check=True)
