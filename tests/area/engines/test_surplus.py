"""A surplus that no decision near its period can remove, and a lack that shedding would hide."""

from dataclasses import replace
from unittest.mock import Mock, patch

import numpy as np
import pytest
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import SearchSettings
from tieline.solvers.problem import AreaProblem, Need, Relief, Startup, TieEnd, Unit
from tieline.v1.border_pb2 import ConfirmTask, Task

PERIODS, NOON = 8, 2


def sunny_area() -> AreaProblem:
    """At noon the demand is 10 MW below the slow unit's minimum. Once stopped, that stays off."""
    ones, never = np.ones(PERIODS), np.zeros(PERIODS, bool)
    quick = Unit(
        name="quick", bus=0, minimum_mw=0, maximum_mw=200, ramp_up_mw=200, ramp_down_mw=200,
        startup_limit_mw=200, shutdown_limit_mw=200, min_up_periods=1, min_down_periods=1,
        curve_mw=np.array([0.0, 200]), curve_cost=np.array([10.0, 4000]),
        startups=(Startup(0, 1, 1, ~never, never),), initially_on=False, initial_mw=0,
        must_be_on=never, must_be_off=never,
    )  # fmt: skip
    slow = replace(
        quick, name="slow", minimum_mw=100, min_down_periods=PERIODS, initially_on=True,
        initial_mw=120, maximum_mw=120, startup_limit_mw=120, shutdown_limit_mw=120,
        curve_mw=np.array([0.0, 20]), curve_cost=np.array([1000.0, 1200]),
    )  # fmt: skip
    return AreaProblem(
        periods=PERIODS,
        demand_mw=np.where(np.arange(PERIODS) == NOON, 90.0, 120),
        reserve_mw=0 * ones,
        load_share=np.ones(1),
        lines=(),
        units=(quick, slow),
        renewables=(),
        ties=(TieEnd("tie", 0, -50 * ones, 50 * ones, None, None),),
    )


@pytest.mark.parametrize("dispatched_unit_periods", [0, 9600])
@pytest.mark.parametrize(("premium", "surplus_mw"), [(100, 10), (10_000, 0)])
def test_a_large_area_stops_a_slow_unit_once_the_premium_pays_for_it(
    premium: float, surplus_mw: float, dispatched_unit_periods: int
) -> None:
    settings = SearchSettings(large_fleet_units=0, dispatched_unit_periods=dispatched_unit_periods)
    with patch("tieline.area.engines.builtin_engine.build_problem", return_value=sunny_area()):
        engine = BuiltinEngine(Mock(), "default", settings)
    zeros, premiums = [0] * PERIODS, [premium if t == NOON else 100 for t in range(PERIODS)]
    task = ConfirmTask(
        targets_mw=zeros, multipliers=zeros, premiums=premiums, margin_periods=1, seed=1
    )
    terms = engine.terms.exact(Task(confirm=task, typical_price=10))
    plan = engine.nearest_plan(terms, np.repeat([[False], [True]], PERIODS, axis=1), task, np.inf)
    assert np.abs(plan.exports_mw).sum() == pytest.approx(surplus_mw, abs=1e-3)
    assert not plan.shortfall.any()


@pytest.mark.parametrize("dispatched_unit_periods", [0, 9600])
def test_a_large_area_starts_a_unit_rather_than_shed_to_meet_its_targets(
    dispatched_unit_periods: int,
) -> None:
    """The slow unit alone lacks 3 MW. To shed them costs 15,000, and the quick unit about 70."""
    demand_mw = np.where(np.arange(PERIODS) == NOON, 123.0, 120)
    shedding = Relief("shed_mw", Need.DEMAND, demand_mw, 5000)
    area = replace(sunny_area(), demand_mw=demand_mw, reliefs=(shedding,))
    settings = SearchSettings(large_fleet_units=0, dispatched_unit_periods=dispatched_unit_periods)
    with patch("tieline.area.engines.builtin_engine.build_problem", return_value=area):
        engine = BuiltinEngine(Mock(), "default", settings)
    zeros = [0] * PERIODS
    task = ConfirmTask(targets_mw=zeros, multipliers=zeros, premiums=[10_000] * PERIODS)
    terms = engine.terms.exact(Task(confirm=task, typical_price=10))
    plan = engine.nearest_plan(terms, np.repeat([[False], [True]], PERIODS, axis=1), task, np.inf)
    assert not plan.sheds
    assert np.abs(plan.exports_mw).sum() == pytest.approx(0, abs=1e-3)
