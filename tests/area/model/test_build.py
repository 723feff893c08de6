from typing import Any

import pytest
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.solvers.problem import InfeasibleAreaError, Unit
from tieline.study import InputError
from tieline.v1 import border_pb2, worker_pb2

from tests.area.handmade import PERIODS, RUNNING, inputs, plan


def unit_of(given: AreaInputs) -> Unit:
    (unit,) = build_problem(given).units
    return unit


@pytest.mark.parametrize(
    ("points", "mw", "cost"),
    [
        ([(100, 1000), (60, 900), (20, 300), (20, 200)], [0, 80], [200, 1000]),
        ([(20, 200), (60, 400), (140, 1200)], [0, 40, 80], [200, 400, 800]),
        ([(20, 200), (60, 400)], [0, 40, 80], [200, 400, 600]),
        ([(20, 200)], [0, 80], [200, 200]),
    ],
)
def test_a_curve_becomes_convex_and_spans_the_range(points: Any, mw: Any, cost: Any) -> None:
    unit = unit_of(inputs({"piecewise_production": [{"mw": x, "cost": y} for x, y in points]}))
    assert (unit.curve_mw.tolist(), unit.curve_cost.tolist()) == (mw, cost)


def test_minimum_times_carry_across_the_line() -> None:
    times = {"time_up_minimum": 4, "time_down_minimum": 3}
    started = unit_of(inputs(times, from_period=2, base=plan([0, 40, 0, 0, 0, 0])))
    assert (started.must_be_on.tolist(), started.initial_mw) == ([1, 1, 1, 0], 40)
    never_on = unit_of(inputs(times | {"time_down_t0": 0}, from_period=2, base=plan([0] * 6)))
    assert never_on.must_be_off.tolist() == [1, 0, 0, 0]


@pytest.mark.parametrize(("reserve_mw", "held_on"), [(10.0001, False), (11, True)])
def test_past_reserve_counts_against_the_shutdown_limit(reserve_mw: float, held_on: bool) -> None:
    base = plan([40] * PERIODS, reserve_mw)
    unit = unit_of(inputs({"ramp_shutdown_limit": 50}, from_period=2, base=base))
    assert unit.must_be_on.tolist() == [held_on, 0, 0, 0]


def test_a_stop_in_the_past_opens_a_hot_start() -> None:
    changes = RUNNING | {"startup": [{"lag": 1, "cost": 5}, {"lag": 3, "cost": 9}]}
    hot, cold = unit_of(inputs(changes, from_period=3, base=plan([40, 40, 0, 0, 0, 0]))).startups
    assert hot.always_open.tolist() == [1, 1, 0]
    assert hot.opened_by_stop.all()
    assert cold.always_open.all()


def test_a_tie_is_signed_as_an_export_and_starts_from_its_own_past() -> None:
    base = plan([0] * PERIODS, flow_mw=[1, 2, 3, 4, 5, 6])
    (tie,) = build_problem(inputs(tie={"flow_t0_mw": 9}, from_period=4, base=base)).ties
    assert (list(tie.minimum_mw), list(tie.maximum_mw), tie.initial_mw) == ([-50] * 2, [30] * 2, -4)


def test_only_a_tie_that_has_already_tripped_escapes_its_ramp() -> None:
    base, ramp = plan([0] * PERIODS, flow_mw=40), {"ramp_mw": [10] * PERIODS}
    (tie,) = build_problem(inputs(None, ramp | {"limit_mw": [0] * PERIODS}, 3, base)).ties
    assert tie.initial_mw == -10
    with pytest.raises(InfeasibleAreaError, match="by period 4"):
        build_problem(inputs(None, ramp | {"limit_mw": [50] * 4 + [0] * 2}, 3, base))


@pytest.mark.parametrize(
    "changes",
    [
        {"must_run": 1, "time_down_minimum": 11},
        {"must_run": 1, "ramp_startup_limit": 19},
        RUNNING | {"power_output_maximum": 0, "time_up_minimum": 11},
        RUNNING | {"power_output_maximum": 30, "ramp_down_limit": 10},
    ],
)
def test_a_unit_with_no_schedule_is_infeasible_not_bad_input(changes: dict[str, Any]) -> None:
    with pytest.raises(InfeasibleAreaError, match="unit g"):
        build_problem(inputs(changes))


def test_a_base_of_another_horizon_matters_only_to_an_intraday_run() -> None:
    message = worker_pb2.GetInputsResponse(
        area="a",
        brief=border_pb2.Brief(periods=2),
        area_json=b'{"time_periods": 2, "demand": 0, "reserves": 0, "thermal_generators": {}}',
        base_plan_json=plan([0] * PERIODS).to_json(),
    )
    assert AreaInputs.from_message(message).base is None
    message.brief.from_period = 1
    with pytest.raises(InputError, match=r"dispatch/a\.json"):
        AreaInputs.from_message(message)
