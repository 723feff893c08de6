"""A unit whose minimum and maximum are 0 has the same choices in every kind of run.

A run that lacks one of them proves a false bound.
"""

from dataclasses import replace
from typing import Any

import numpy as np
import pytest
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan

from tests.area.handmade import PERIODS, RUNNING, inputs, plan
from tests.area.model.test_rolling import rules, timed, version
from tests.area.tasks.test_intraday import solve

EMPTY = {"power_output_minimum": 0, "power_output_maximum": 0}
IDLING = EMPTY | RUNNING | {"power_output_t0": 0}
PAID_TO_START = {"startup": [{"lag": 1, "cost": -500}]}
PAID_TO_IDLE = {"piecewise_production": [{"mw": 0, "cost": -30}]}


def idle(on: list[int]) -> Plan:
    unit = UnitPlan(np.array(on, dtype=bool), np.zeros(PERIODS), np.zeros(PERIODS))
    return Plan("a", {}, {"g": unit}, {})


def intraday(unit: dict[str, Any], base: Plan, kept: int, has_times: bool) -> AreaInputs:
    if has_times:
        return timed(0, unit, kept=kept, base=version(timed(0, unit), base))
    area = inputs(unit, from_period=kept, base=base)
    del area.brief.ties[:]
    return area


@pytest.mark.parametrize("has_times", [False, True])
@pytest.mark.parametrize(("payment", "cost"), [(PAID_TO_START, -600), (PAID_TO_IDLE, -120)])
def test_it_may_start_after_the_kept_periods(payment: Any, cost: float, has_times: bool) -> None:
    area = intraday(EMPTY | payment, idle([0] * PERIODS), 2, has_times)
    assert solve(area)[1] == pytest.approx(cost)


@pytest.mark.parametrize("has_times", [False, True])
@pytest.mark.parametrize(
    ("unit", "base"),
    [
        (EMPTY, idle([0] * PERIODS)),
        (EMPTY | PAID_TO_START | RUNNING, plan([50] * PERIODS)),
        (EMPTY | PAID_TO_START | {"must_run": 1}, idle([0] * PERIODS)),
        (PAID_TO_START | {"power_output_maximum": 0}, idle([0] * PERIODS)),
    ],
)
def test_it_stays_off_if_it_earns_nothing_or_has_tripped(
    unit: Any, base: Plan, has_times: bool
) -> None:
    area = intraday(unit, base, 2, has_times)
    assert build_problem(area).units == ()


@pytest.mark.parametrize(("hour", "kept"), [(0, 1), (1, 0)])
@pytest.mark.parametrize(
    ("obligation", "on"),
    [({"time_up_minimum": 13}, [1, 1, 0, 0, 0]), ({"must_run": 1}, [1] * 5)],
)
def test_its_obligations_carry_on_in_a_study_with_times(
    obligation: Any, on: list[int], hour: int, kept: int
) -> None:
    unit = IDLING | obligation
    base = version(timed(0, unit), idle([1] * PERIODS))
    (made,), _ = solve(timed(hour, unit, kept=kept, base=base))
    assert made.thermal["g"].on[kept:][:5].astype(int).tolist() == on


@pytest.mark.parametrize("has_times", [False, True])
@pytest.mark.parametrize(
    ("obligation", "rule"), [({"time_up_minimum": 13}, "min_up"), ({"must_run": 1}, "must_run")]
)
def test_the_validator_excuses_it_only_if_it_has_tripped(
    obligation: Any, rule: str, has_times: bool
) -> None:
    unit, stopped = IDLING | obligation, [1, 1, 0, 0, 0, 0]
    idled = intraday(unit, idle([1] * PERIODS), 2, has_times)
    assert rules(idled, idle(stopped)) == {rule}

    tripped = replace(plan([50 * on for on in stopped]), flows_mw={})
    assert rules(intraday(unit, tripped, 2, has_times), tripped) == set()
