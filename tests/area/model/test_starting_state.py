"""The record of the past is never bent, and a ramp starts from the own and the published flow."""

import json
from dataclasses import replace
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.own.model import FaultySolutionError, table_of
from tieline.area.engines.own.pglib_view import PglibView
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import SHED, Initial, Plan, UnitState
from tieline.area.tasks.responder import Responder
from tieline.area.validator import validate
from tieline.solvers.problem import InfeasibleAreaError
from tieline.study import InputError
from tieline.v1.border_pb2 import BoundTask, CertifyTask, KeepTask, PriceTask, Task, Terms
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.area.handmade import PERIODS, RUNNING, inputs, plan
from tests.area.model.test_rolling import rules, timed, version
from tests.area.tasks.test_intraday import solve
from tests.catalogue.handmade import unit_document

RAMP = {"ramp_mw": [10] * PERIODS}


def told(area: AreaInputs, published_mw: float, base: Plan | None) -> AreaInputs:
    """The same run, from a coordinator that says what flow was published before it."""
    area.brief.starting_flows.add(tie="ba", mw=[published_mw])
    area.brief.rolled = area.brief.from_period == 0
    return AreaInputs.over_horizon("a", area.file, area.brief, base)


def first_flows_mw(area: AreaInputs) -> Any:
    """The least and the most that the ramp lets the tie carry in the first open period."""
    (tie,) = build_problem(area).ties
    assert tie.initial_mw is not None
    assert tie.ramp_mw is not None
    return pytest.approx([-tie.initial_mw - tie.ramp_mw[0], -tie.initial_mw + tie.ramp_mw[0]])


def message(area: AreaInputs, unit: dict[str, Any], base: Plan, demand_mw: float) -> Any:
    file = {"time_periods": PERIODS, "demand": demand_mw, "reserves": 0}
    document = json.dumps(file | {"thermal_generators": {"g": unit}}).encode()
    return GetInputsResponse(
        area="a", brief=area.brief, area_json=document, base_plan_json=base.to_json()
    )


@pytest.mark.parametrize(
    "today",
    [
        {"unit": RUNNING | {"power_output_maximum": 0}, "tie": RAMP},
        {"unit": RUNNING | {"power_output_maximum": 30, "ramp_down_limit": 5}, "tie": RAMP},
        {"tie": RAMP | {"limit_mw": [5] * PERIODS}},
        {"tie": {"limit_mw": [40] * PERIODS, "reverse_limit_mw": [-40] * PERIODS}},  # held
        {"tie": None, "thermal_generators": {}},
    ],
)
@pytest.mark.parametrize("kept", [0, 2])
def test_todays_data_do_not_change_the_record(today: dict[str, Any], kept: int) -> None:
    base = version(timed(0, RUNNING, RAMP), plan([90] * PERIODS, flow_mw=40))
    unit = UnitState(on=True, periods=14, mw=90, reserve_mw=0)
    true = Initial(carried=True, flows={"ba": 40}, thermal={"g": unit})
    record, usual = (timed(4, kept=kept, base=base, **data).initial for data in (today, {}))
    assert record
    assert usual
    assert record.model_copy(update={"past": None}) == true
    assert record.past
    assert usual.past
    assert record.past.stores == usual.past.stores
    units, usually = record.past.units, usual.past.units
    assert (units.by_name, units.inherited) == (usually.by_name, usually.inherited)
    assert all(units.eras["g"].at(t) == usually.eras["g"].at(t) for t in range(-PERIODS, kept))


def test_a_unit_that_a_version_lacks_was_off_in_it() -> None:
    first = version(timed(0, RUNNING), plan([90] * PERIODS))
    without = timed(0, base=first, thermal_generators={})
    second = version(without, replace(first, thermal={}))
    (unit,) = build_problem(timed(2, RUNNING | {"time_down_minimum": 4}, base=second)).units
    assert unit.must_be_off.tolist() == [1, 1, 0, 0, 0, 0]


def test_a_rest_that_an_earlier_build_recorded_as_just_begun_excuses_a_must_run_unit() -> None:
    off = UnitState(on=False, periods=0, mw=0, reserve_mw=0)
    base = version(timed(0), plan([0] * PERIODS))
    base = replace(base, initial=Initial(carried=True, flows={}, thermal={"g": off}))
    area = timed(0, {"must_run": 1, "time_down_minimum": 2}, base=base)
    obliged = build_problem(area).units[0].must_be_on
    assert not rules(area, version(area, plan([20 * on for on in obliged])))


@pytest.mark.parametrize("bent", [{}, {"g": UnitState(on=False, periods=0, mw=0, reserve_mw=0)}])
def test_a_record_that_an_earlier_build_bent_is_corrected(bent: dict[str, UnitState]) -> None:
    earlier = version(timed(0, RUNNING), plan([90] * PERIODS))
    base = version(timed(4, base=earlier), plan([0] * PERIODS), 4)
    base = replace(base, initial=Initial(carried=True, flows={}, thermal=bent))
    request = message(timed(4), unit_document(20, 100, 10), base, 0)
    request.rolled_from_plan_json = earlier.to_json()
    unit = AreaInputs.from_message(request).file.thermal_generators["g"]
    assert (unit.time_up_t0, unit.power_output_t0) == (14, 90)


def test_a_record_stands_if_the_plan_before_the_roll_is_lost_with_every_copy() -> None:
    earlier = version(timed(0, RUNNING), plan([90] * PERIODS))
    base = version(timed(4, base=earlier), plan([0] * PERIODS), 4)
    bent = {"g": UnitState(on=False, periods=0, mw=0, reserve_mw=0)}
    base = replace(base, initial=Initial(carried=True, flows={}, thermal=bent))
    request = message(timed(4), unit_document(20, 100, 10), base, 0)
    unit = AreaInputs.from_message(request).file.thermal_generators["g"]
    assert (unit.time_up_t0, unit.power_output_t0) == (0, 0)


def test_a_unit_that_has_been_on_for_ever_can_roll() -> None:
    unit = RUNNING | {"time_up_t0": 2**31 - 1}
    area = timed(2, unit, base=version(timed(0, unit), plan([50] * PERIODS)))
    assert area.file.thermal_generators["g"].time_up_t0 == 2**31 - 1


def test_a_minimum_up_time_of_for_ever_reaches_the_solvers_as_one_beyond_the_horizon() -> None:
    (unit,) = build_problem(timed(0, RUNNING | {"time_up_minimum": 2**31 - 1})).units
    assert unit.min_up_periods == PERIODS + 1
    assert unit.must_be_on.all()


@pytest.mark.parametrize(
    ("own_mw", "flows_mw"),
    [
        (20.1, [10.1, 30]),
        (19.9, [10, 29.9]),
        (20.0009, [10, 30.0009]),  # No bound is proved apart, so the published ramp must be whole.
        (19.9991, [9.9991, 30]),
        (-20.1, [10.1, 30]),  # The tie's ends have been swapped.
        (5, [10, 30]),  # An earlier build bent the record.
        (None, [10, 30]),  # A restore has lost the plan.
    ],
)
def test_a_ramp_holds_from_the_own_flow_and_from_the_published_one(
    own_mw: float | None, flows_mw: list[float]
) -> None:
    first = timed(0, tie=RAMP)
    base = version(first, plan([0] * PERIODS, flow_mw=own_mw)) if own_mw else None
    assert first_flows_mw(told(timed(4, tie=RAMP | {"flow_t0_mw": 0}), 20, base)) == flows_mw


@pytest.mark.parametrize(
    "unit",
    [
        RUNNING | {"must_run": 1, "power_output_maximum": 0},
        RUNNING | {"must_run": 1, "power_output_maximum": 30, "ramp_down_limit": 5},
        {"must_run": 1, "time_down_minimum": 12},
    ],
)
def test_an_area_that_has_lost_its_plan_gets_the_allowances_of_a_roll(unit: Any) -> None:
    area = timed(4, unit)  # It has no tie, and so no starting flow to tell it.
    area.brief.rolled = True
    area = AreaInputs.over_horizon("a", area.file, area.brief)
    output_mw = np.zeros(PERIODS)
    for each in build_problem(area).units:
        output_mw += each.must_be_on * each.maximum_mw
    assert not rules(area, version(area, plan(output_mw.tolist())))


def test_an_end_that_is_stranded_alone_follows_the_published_flow_down() -> None:
    tie = RAMP | {"limit_mw": [50] * 3 + [0] * 3}
    base = plan([0] * PERIODS, flow_mw=20.2)
    area = told(inputs(None, tie, 2, base), 20, base)
    assert first_flows_mw(area) == [10, 30]
    assert not rules(area, plan([0] * PERIODS, flow_mw=[20.2, 20.2, 10, 0, 0, 0]))
    assert rules(area, plan([0] * PERIODS, flow_mw=[20.2, 20.2, 9.9, 0, 0, 0])) == {"tie_ramp"}


def test_a_flow_that_the_validator_tolerated_strands_no_later_run() -> None:
    tie, flows_mw = RAMP | {"limit_mw": [50] * 4 + [0] * 2}, [40, 30.012, 20.008, 10.004, 0, 0]
    base = plan([0] * PERIODS, flow_mw=flows_mw)
    assert not rules(inputs(None, tie), base)
    (end,) = build_problem(inputs(None, tie, 2, base)).ties
    assert end.ramp_mw == pytest.approx([10.004, 10.004, 10.004, 10])
    with pytest.raises(InfeasibleAreaError, match="by period 4"):
        build_problem(inputs(None, tie, 2, plan([0] * PERIODS, flow_mw=30.02)))


def test_bounds_and_proofs_hold_for_the_published_past() -> None:
    """The area would import all that it can. From its own past that is 0.2 MW less a period."""
    unit = unit_document(0, 100, 10, must_run=1, **RUNNING)
    base = plan([80.2] * PERIODS, flow_mw=19.8)
    responder = Responder(message(told(inputs(None, RAMP, 4, base), 20, base), unit, base, 100))
    state = b""

    def answer(**kind: Any) -> Any:
        nonlocal state
        reply = responder.answer(Job(task=Task(typical_price=10, **kind), state=state))
        state = reply.state
        return reply.answer

    zeros, slight = [0, 0], [1e-3] * 2
    terms = Terms(targets_mw=zeros, multipliers=zeros, tie_weights=slight, net_weights=slight)
    assert answer(price=PriceTask(terms=terms)).exports_mw == pytest.approx([-29.8, -39.8])
    assert answer(bound=BoundTask(multipliers=zeros)).residual < 1e-3, "for the stopping test"
    keep = answer(keep=KeepTask(targets_mw=[-20, -20], multipliers=zeros))
    assert keep.residual == pytest.approx(310), "304 more than importing 30 and 40 MW, rounded up"
    proof = answer(certify=CertifyTask(direction=[1, 1], targets_mw=[-30, -40]))
    assert proof.excess_mw < 1e-3


def test_a_kept_plan_is_published_with_the_initial_conditions_that_it_was_checked_for() -> None:
    base = version(timed(0, {"time_down_t0": 50}), plan([0] * PERIODS))
    corrected = unit_document(20, 100, 10, time_down_t0=1)
    job = Job(task=Task(typical_price=10, keep=KeepTask()))
    reply = Responder(message(timed(0), corrected, base, 0)).answer(job)
    initial = Plan.from_json("a", PERIODS, reply.plan_json).initial
    assert initial
    assert initial.thermal["g"].periods == 1


def test_a_base_plan_that_cannot_be_read_stops_a_run_with_times() -> None:
    request = message(timed(4), unit_document(20, 100, 10), plan([0] * PERIODS), 0)
    request.base_plan_json = b'{"area": "a", "flows": {"ba": [1]}}'
    with pytest.raises(InputError, match=r"dispatch/a\.json"):
        AreaInputs.from_message(request)


def test_a_huge_number_is_rejected_but_can_be_read_if_it_was_published() -> None:
    huge = replace(plan([0] * PERIODS), series={"lake": np.full(PERIODS, 1e30)})
    assert "must be no larger than 1e+15" in str(validate(inputs(), huge).violations)
    area = timed(4, base=version(timed(0), huge))
    assert area.initial
    assert area.initial.series == {"lake": [1e30] * 4}


@pytest.mark.parametrize("name", [1, ("lake", 1), None])
def test_a_series_must_be_named_as_it_will_be_read_back(name: Any) -> None:
    """The next intraday plan would have both 1 and "1", and could not be read at all."""
    with pytest.raises(FaultySolutionError, match="must be a string"):
        table_of("plan", {name: [1.0] * PERIODS}, [name], PERIODS)


@pytest.mark.parametrize("limit", [{"ramp_shutdown_limit": 50}, {"ramp_down_limit": 30}])
def test_an_output_just_above_a_limit_for_stopping_may_rise_by_its_whole_ramp(limit: Any) -> None:
    """A model that lacks this schedule proves a false bound."""
    best = replace(plan(50.0009 + 10 * np.array([0, 0, 1, 2, 3, 4])), flows_mw={})
    best = replace(best, shortage_mw={SHED: 100 - best.thermal["g"].output_mw})
    unit = RUNNING | limit | {"ramp_up_limit": 10}
    area = inputs(unit, from_period=2, base=best, demand=100, shedding_price=1e6)
    del area.brief.ties[:]
    verdict = validate(area, best)
    assert not verdict.violations
    assert solve(area)[1] <= (verdict.cost or 0) + 1

    (stated,) = PglibView(area).area().file["thermal_generators"].values()
    assert stated["power_output_t0"] + stated["ramp_up_limit"] == pytest.approx(60.0009, abs=1e-6)


def test_an_intraday_run_without_times_starts_from_the_state_that_its_past_had() -> None:
    """The past was planned under a scenario in which the unit had long been off."""
    resting = {"time_down_minimum": 4}
    scenario = inputs(resting | {"time_down_t0": 10})
    initial = AreaInputs.over_horizon("a", scenario.file, scenario.brief).initial
    base = replace(plan([0] * PERIODS), initial=initial)
    today = inputs(RUNNING | resting, from_period=2, base=base)
    (unit,) = build_problem(AreaInputs.over_horizon("a", today.file, today.brief, base)).units
    assert not unit.must_be_off.any()
