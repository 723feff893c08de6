from dataclasses import replace
from unittest.mock import Mock, patch

import numpy as np
import pytest
from tieline.area.engines import recommit
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.dive import Diver
from tieline.area.engines.engine import Optimum
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.common.arrays import Bools
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.problem import AreaProblem, Line, MarketFlows, Startup, TieEnd, Unit
from tieline.v1.border_pb2 import ConfirmTask, SettleTask, Task, Terms

from tests.ablated import SEARCH_SETTINGS
from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import LARGE_SEED, nothing_fixed

LARGE, PERIODS = replace(SEARCH_SETTINGS, large_network_buses=2), 8


def test_a_large_network_is_never_given_to_highs(monkeypatch: pytest.MonkeyPatch) -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    settings = replace(DEFAULT_SETTINGS, large_network_buses=len(problem.load_share))
    terms = random_terms(rng, problem)
    diver = Diver(ColumnRelaxation(problem), problem, terms, seed=0, settings=settings)
    plan = diver.advance(diver.solve(nothing_fixed(problem))).solution
    monkeypatch.delattr(recommit, "PlainRelaxation")
    on = recommit.recommit_exactly(diver, plan, np.ones(problem.periods, bool), seed=0)
    assert (on == plan.on).all()


def load_pocket(settings: SearchSettings = LARGE) -> tuple[BuiltinEngine, Bools]:
    """All the load is at bus 1, behind a line of 100 MW from the cheap unit. The other unit there
    is off, so the area depends on its tie
    in the first period. Once started, that unit must run in all."""
    ones, never = np.ones(PERIODS), np.zeros(PERIODS, bool)
    cheap = Unit(
        name="cheap", bus=0, minimum_mw=0, maximum_mw=200, ramp_up_mw=200, ramp_down_mw=200,
        startup_limit_mw=200, shutdown_limit_mw=200, min_up_periods=1, min_down_periods=1,
        curve_mw=np.array([0.0, 200]), curve_cost=np.array([0.0, 2000]),
        startups=(Startup(0, 1, 1, ~never, never),), initially_on=False, initial_mw=0,
        must_be_on=never, must_be_off=never,
    )  # fmt: skip
    local = replace(
        cheap, name="local", bus=1, curve_cost=np.array([100.0, 2500]), min_up_periods=PERIODS
    )
    problem = AreaProblem(
        periods=PERIODS,
        demand_mw=np.append(105, 50 * ones[1:]),
        reserve_mw=0 * ones,
        load_share=np.array([0.0, 1]),
        lines=(Line(0, 1, 0.1, 100 * ones),),
        units=(cheap, local),
        renewables=(),
        ties=(TieEnd("tie", 1, -50 * ones, 50 * ones, None, None),),
        market_flows=MarketFlows(np.zeros((1, 2)), np.zeros((1, 1))),
    )
    with patch("tieline.area.engines.builtin_engine.build_problem", return_value=problem):
        return BuiltinEngine(Mock(), "default", settings), np.array([~never, never])


def settled(settings: SearchSettings, price: float) -> Optimum:
    """The neighbour wants no flow, and asks this price for any."""
    engine, on = load_pocket(settings)
    terms = Terms(
        targets_mw=[0] * 2 * PERIODS,
        multipliers=[-price] + [-10] * (PERIODS - 1) + [0] * PERIODS,
        tie_weights=[1] * 2 * PERIODS,
        net_weights=[0] * PERIODS,
    )
    task = Task(settle=SettleTask(terms=terms), typical_price=10)
    return engine.settle(engine.terms.quadratic(task, terms), on, np.full((2, PERIODS), -11.0))


@pytest.mark.heuristic
def test_a_line_keeps_a_margin_while_the_area_settles() -> None:
    assert settled(LARGE, 11).exports_mw[0, 0] == pytest.approx(-5 - LARGE.line_margin_mw)
    assert settled(replace(LARGE, line_margin_mw=0), 11).exports_mw[0, 0] == pytest.approx(-5)


@pytest.mark.heuristic
def test_a_unit_is_started_while_settling_only_once_the_price_shows_that_it_must() -> None:
    assert not settled(LARGE, 60).on[1].any()
    strained = settled(LARGE, 200)
    assert strained.on[1].all()
    assert strained.exports_mw[0, 0] >= 0


@pytest.mark.heuristic
def test_confirming_starts_the_unit_that_relieves_the_full_line() -> None:
    engine, on = load_pocket()
    zeros = [0] * 2 * PERIODS
    task = ConfirmTask(targets_mw=zeros, multipliers=zeros, premiums=[1000] * 2 * PERIODS, seed=2)
    terms = engine.terms.exact(Task(confirm=task, typical_price=10))
    assert engine.nearest_plan(terms, on, task, np.inf).exports_mw[0] == pytest.approx(0)
