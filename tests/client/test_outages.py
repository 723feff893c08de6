"""Which outages a command ends, and which a new file keeps."""

import json
from collections.abc import Callable
from contextlib import nullcontext, suppress
from copy import deepcopy
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest import mock

import pytest
from tieline.client import BadRequestError, UnavailableError
from tieline.client.outage_change import Change, Periods
from tieline.client.outages import change_unit
from tieline.client.outages_in_file import change_in_file
from tieline.client.revising import patch_file
from tieline.client.unit_outages import (
    ACTUAL_FROM,
    ENDED,
    in_force,
    warn_of_replacing,
    without_marks,
)
from tieline.client.unit_outages import BOOKED as MARK
from tieline.study.area_file import AreaFile, parse_area
from tieline.study.documents import Source
from tieline.study.errors import InputError
from tieline.study.placing import place
from tieline.study.times import time_text, unix_ms
from tieline.v1.border_pb2 import Brief
from tieline.v1.gateway_pb2 import GetAreaResponse, Present

from tests.catalogue.handmade import unit_document

UNTIMED = Periods(None, 60)
FORCED, BOOKED, LATER = {"from": 8}, {"from": 20, "until": 22}, {"from": 30, "until": 31}


@pytest.mark.parametrize(
    ("before", "change", "after"),
    [
        ([FORCED], Change(20, 22), [FORCED, BOOKED]),
        ([FORCED], Change(8), [FORCED]),
        ([], Change(), [{"from": 0}]),
        ([FORCED, BOOKED], Change(over=True), [BOOKED]),
        ([FORCED, BOOKED], Change(20, over=True), [FORCED]),
        (
            [FORCED, BOOKED],
            Change(until=9, over=True),
            [BOOKED, FORCED | {"until": 9, MARK: False}],
        ),
        ([BOOKED, LATER], Change(20, over=True), [LATER]),
        ([{"from": 0, "until": 2}, LATER], Change(over=True), [LATER]),
    ],
)
def test_a_change_leaves_the_other_outages_alone(before: Any, change: Change, after: Any) -> None:
    assert change.applied("g", before, UNTIMED) == after


def test_over_spares_booked_maintenance_however_often_it_is_given() -> None:
    repaired = Change(over=True).applied("g", [FORCED, BOOKED], UNTIMED)
    with pytest.raises(BadRequestError, match="give its --from"):
        Change(over=True).applied("g", repaired, UNTIMED)
    dated = Change(until=9, over=True).applied("g", [FORCED, BOOKED], UNTIMED)
    assert Change(until=9, over=True).applied("g", dated, UNTIMED) == dated


@pytest.mark.parametrize("begun", [timedelta(hours=21), timedelta(days=-100)])
def test_over_spares_a_closure_that_begins_after_the_horizon(begun: timedelta) -> None:
    periods = Periods(datetime.now(UTC) - begun, 60, 48)
    closure = Change(48).applied("g", [], periods)
    assert (
        Change(over=True).applied("g", Change(47).applied("g", closure, periods), periods)
        == closure
    )
    with pytest.raises(BadRequestError, match="give its --from"):
        Change(over=True).applied("g", closure, periods)


def test_over_ends_the_outage_that_is_under_way() -> None:
    periods = Periods(datetime.now(UTC) - timedelta(hours=21), 60)
    both = Change(30, 31).applied("g", Change(20, 23).applied("g", [], periods), periods)
    assert Change(over=True).applied("g", both, periods) == both[1:]


@pytest.mark.parametrize(
    "change", [Change(9, over=True), Change(3, 3), Change(3, datetime.now(UTC))]
)
def test_a_change_that_makes_no_sense_is_refused(change: Change) -> None:
    with pytest.raises(BadRequestError):
        change.applied("g", [FORCED], UNTIMED)


def test_a_new_file_warns_only_of_the_outages_that_it_ends(
    caplog: pytest.LogCaptureFixture,
) -> None:
    plain: dict[str, Any] = {"thermal_generators": {"g": {}}}
    old = plain | {"outages": {"g": BOOKED}, "recorded_outages": {"g": [FORCED]}}
    for new in plain, {"solver": "pypsa"}:
        warn_of_replacing(old, new)
    assert caplog.text == ""
    warn_of_replacing(old, plain | {"outages": {"g": LATER}})
    assert caplog.messages == ["this revision ends the outage of g from period 20 until period 22"]


@pytest.mark.parametrize("stated", [BOOKED, [BOOKED]])
def test_a_patch_that_removes_the_start_moves_no_outage(stated: object) -> None:
    today = "2030-01-01T00:00Z"
    file = {"start": today, "outages": {"g": stated}, "recorded_outages": {"g": [FORCED]}}
    gateway = mock.Mock()
    gateway.area.return_value = GetAreaResponse(json=json.dumps(file).encode())
    with mock.patch("tieline.client.revising._check_revision"):
        patch_file(gateway, Source("patch", b'{"start": null}'))
    stored = json.loads(gateway.load_area.call_args.args[0])
    assert in_force(stored) == {"g": [o | {"counted_from": today} for o in (BOOKED, FORCED)]}


def test_a_patch_that_removes_the_start_may_also_change_an_outage() -> None:
    today = "2030-01-01T00:00Z"
    file = {"start": today, "outages": {"g": BOOKED, "h": BOOKED}}
    patch = {"start": None, "outages": {"g": {"until": 23}, "h": {"from": 21}}}
    gateway = mock.Mock()
    gateway.area.return_value = GetAreaResponse(json=json.dumps(file).encode())
    with mock.patch("tieline.client.revising._check_revision"):
        patch_file(gateway, Source("patch", json.dumps(patch).encode()))
    assert in_force(json.loads(gateway.load_area.call_args.args[0])) == {
        "g": [{"from": 20, "until": 23, "counted_from": today}],
        "h": [{"from": 21, "until": 22, "counted_from": today}],
    }


@pytest.mark.parametrize("recorded", [None, {"g": None}, {"g": []}, {"g": [BOOKED]}])
def test_a_scenario_ends_no_recorded_outage(recorded: object) -> None:
    file = {"time_periods": 24, "demand": 0, "reserves": 0, "recorded_outages": {"g": [FORCED]}}
    base = json.dumps(file | {"thermal_generators": {}}).encode()
    patch = json.dumps({"recorded_outages": recorded}).encode()
    area = parse_area("north", Brief(periods=24), base, patch)
    assert isinstance(area, AreaFile) and area.out("g")[8:].all()


def test_a_scenario_that_removes_the_start_keeps_a_dated_outage_in_a_run_without_times() -> None:
    outage = {"from": 32, "until": 34, "counted_from": "2029-12-31T12:00Z"}
    file = {"start": "2030-01-01T00:00Z", "time_periods": 24, "demand": 0, "reserves": 0}
    units = {"thermal_generators": {"g": unit_document(20, 100, 10)}}
    base = json.dumps(file | units | {"recorded_outages": {"g": outage}}).encode()
    brief = Brief(periods=24, period_ms=3_600_000)
    area = parse_area("a", brief, base, b'{"start": null}')
    assert isinstance(area, AreaFile)
    assert place("a", area, brief).out("g").nonzero()[0].tolist() == [20, 21]


@pytest.mark.parametrize("field", ["outages", "recorded_outages"])
def test_a_scenario_that_removes_the_start_moves_no_outage(field: str) -> None:
    units = {"g": unit_document(20, 100, 10), "h": unit_document(20, 100, 10)}
    file = {"start": "2030-01-01T00:00Z", "time_periods": 24, "demand": 0, "reserves": 0}
    base = json.dumps(file | {"thermal_generators": units, field: {"g": BOOKED}}).encode()
    patch = json.dumps({"start": None, "outages": {"h": BOOKED}}).encode()
    noon = unix_ms(datetime(2030, 1, 1, 12, tzinfo=UTC))
    brief = Brief(periods=24, period_ms=3_600_000, start_unix_ms=noon)
    area = parse_area("north", brief, base, patch)
    assert isinstance(area, AreaFile)
    placed = place("north", area, brief)
    assert placed.out("g").nonzero()[0].tolist() == [8, 9]
    assert placed.out("h").nonzero()[0].tolist() == [20, 21]  # The scenario's own has no date.


def _tomorrow() -> Periods:
    return Periods(datetime.now(UTC).replace(microsecond=0) + timedelta(hours=24), 60, 24)


@pytest.mark.parametrize(("begins", "ends"), [(-4, -2), (-4, 6), (0, 6)])
def test_over_spares_maintenance_that_a_roll_has_brought_to_period_0(
    begins: int, ends: int
) -> None:
    rolled = _tomorrow()
    booked = [{"from": rolled.moment(begins), "until": rolled.moment(ends)}]
    today = Periods(datetime.now(UTC), 60, 24)
    assert Change(over=True).applied("g", Change().applied("g", booked, today), today) == booked
    with pytest.raises(BadRequestError, match="give its --from"):
        Change(over=True).applied("g", booked, rolled)


def test_over_spares_a_closure_that_a_roll_has_brought_into_the_horizon() -> None:
    rolled, today = _tomorrow(), Periods(datetime.now(UTC), 60, 24)
    closure = [{"from": rolled.moment(6)}]
    left = Change(over=True).applied("g", Change().applied("g", closure, today), today)
    with suppress(BadRequestError):
        left = Change(over=True).applied("g", left, rolled)
    assert left == closure


def _today() -> Periods:
    return Periods(datetime.now(UTC).replace(microsecond=0) - timedelta(hours=2), 60, 24)


@pytest.mark.parametrize("booking", [Change(30), Change(datetime.now(UTC) + timedelta(hours=12))])
def test_over_spares_a_booked_closure_until_it_has_begun(booking: Change) -> None:
    closure = booking.applied("g", [], _today())
    for periods in (_today(), _tomorrow()):
        with pytest.raises(BadRequestError, match="give its --from"):
            Change(over=True).applied("g", closure, periods)
    begun = [closure[0] | {"from": _today().moment(0)}]
    assert Change(over=True).applied("g", begun, _today()) == []


@pytest.mark.parametrize("days", [-100, 100])
@pytest.mark.parametrize(
    "changes", [[Change(until=5)], [Change(0, 5)], [Change(8), Change(until=12, over=True)]]
)
def test_over_ends_a_trip_that_has_an_end_whatever_the_date(
    changes: list[Change], days: int
) -> None:
    periods = Periods(datetime.now(UTC) + timedelta(days=days), 60, 24)
    outages = booked = Change(20, 22).applied("g", [], periods)
    for change in changes:
        outages = change.applied("g", outages, periods)
    assert Change(over=True).applied("g", outages, periods) == booked


def test_over_ends_a_trip_that_is_dated_by_the_next_period() -> None:
    trip = Change(datetime.now(UTC) + timedelta(minutes=70)).applied("g", [], _today())
    assert Change(over=True).applied("g", trip, _today()) == []


@pytest.mark.parametrize("days_ago", [1, 13, 15, 400])
def test_an_outage_stays_while_a_queued_what_if_may_plan_it(days_ago: int) -> None:
    now, hour = datetime.now(UTC).replace(microsecond=0), timedelta(hours=1)
    then = now - timedelta(days=days_ago)
    file: dict[str, Any] = {"thermal_generators": {"g": {}}}
    for start in then, now:  # The horizon rolls between the two commands.
        change_in_file(file, "g", Change(start + hour, start + 2 * hour), Periods(start, 60, 24))
    assert len(in_force(file)["g"]) == 2


def test_a_file_forgets_only_the_oldest_of_its_past_outages() -> None:
    now, hour = datetime.now(UTC).replace(microsecond=0), timedelta(hours=1)
    ends = [now - back * hour for back in range(1002)]
    past = [{"from": time_text(end - hour), "until": time_text(end)} for end in ends]
    file: dict[str, Any] = {"recorded_outages": {"g": past[::2], "h": past[1::2]}}
    change_in_file(file, "i", Change(), Periods(now, 60, 24))
    assert without_marks(in_force(file)) == {
        "g": past[:1000:2],
        "h": past[1:1000:2],
        "i": [{"from": time_text(now)}],
    }


@pytest.mark.parametrize("periods", [_today(), Periods(None, 0)])
def test_over_spares_a_closure_that_a_file_or_a_program_has_booked(periods: Periods) -> None:
    closure = [{"from": _today().moment(20)}]
    with pytest.raises(BadRequestError, match="give its --from"):
        Change(over=True).applied("g", closure, periods)
    assert Change(over=True).applied("g", Change(20).applied("g", [], _today()), periods) == []


@pytest.mark.parametrize(("horizon", "period"), [(_tomorrow, 20), (_tomorrow, 0), (_today, 4)])
def test_over_spares_an_unmarked_closure_until_it_has_begun(
    horizon: Callable[[], Periods], period: int
) -> None:
    periods = horizon()
    closure = [{"from": periods.moment(period)}]
    assert (
        Change(over=True).applied("g", Change(3).applied("g", closure, periods), periods) == closure
    )


def test_over_spares_a_closure_that_is_dated_in_a_horizon_that_has_not_begun() -> None:
    tomorrow = _tomorrow()
    closure = Change(datetime.now(UTC) + timedelta(hours=44)).applied("g", [], tomorrow)
    with pytest.raises(BadRequestError, match="give its --from"):
        Change(over=True).applied("g", closure, tomorrow)


@pytest.mark.parametrize(
    ("begins", "from_period", "refused"),
    [(-24, 0, False), (-23, 0, True), (1, 0, True), (2, 0, False), (0, 2, True), (0, 3, False)],
)
def test_a_run_that_goes_back_to_a_forgotten_outage_is_refused(
    begins: int, from_period: int, refused: bool
) -> None:
    now, hour = datetime.now(UTC).replace(microsecond=0), timedelta(hours=1)
    starts = [now - back * hour for back in range(1002, 0, -1)]
    past = [{"from": time_text(start), "until": time_text(start + hour)} for start in starts]
    plain: dict[str, Any] = {"time_periods": 24, "demand": 0, "reserves": 0}
    plain["thermal_generators"] = {}
    file = plain | {"recorded_outages": {"g": past[:-1]}}
    for change in Change(starts[-1], now), Change():  # The first forgets one more.
        change_in_file(file, "h", change, Periods(now, 60, 24))
    start_ms = int((starts[0] + begins * hour).timestamp()) * 1000
    brief = Brief(periods=24, period_ms=3_600_000, start_unix_ms=start_ms, from_period=from_period)
    revised = json.dumps(file).encode()
    area = parse_area("north", brief, revised, b'{"recorded_outages": null}')
    assert isinstance(area, AreaFile)
    reason = f"from {time_text(starts[0])} to {time_text(starts[2])} are no longer kept"
    with pytest.raises(InputError, match=reason) if refused else nullcontext():
        place("north", area, brief)


def test_over_spares_a_closure_that_a_file_states_in_a_study_without_times() -> None:
    stated = {"outages": {"g": [{"from": 20}]}}
    file: dict[str, Any] = {**stated}
    for change in Change(8), Change(until=12, over=True), Change(over=True):
        change_in_file(file, "g", change, UNTIMED)
    assert file == stated
    with pytest.raises(BadRequestError, match="give its --from"):
        change_in_file(file, "g", Change(over=True), UNTIMED)
    change_in_file(file, "g", Change(20, over=True), UNTIMED)
    assert file == {}


@pytest.mark.parametrize("trip", [{"from": 0}, {"from": 8, MARK: False}])
def test_over_ends_a_trip_that_a_file_states(trip: dict[str, Any]) -> None:
    file: dict[str, Any] = {"outages": {"g": trip}}
    change_in_file(file, "g", Change(over=True), UNTIMED)
    assert file == {}


def test_over_ends_a_trip_that_was_recorded_before_the_periods_had_times() -> None:
    file: dict[str, Any] = {}
    change_in_file(file, "g", Change(), Periods(None, 0))
    change_in_file(file, "g", Change(over=True), _tomorrow())
    assert file == {}


@pytest.mark.parametrize("periods", [UNTIMED, _tomorrow()])
def test_over_leaves_a_recorded_outage_recorded_though_the_file_states_it_too(
    periods: Periods,
) -> None:
    file: dict[str, Any] = {"outages": {"g": [{"from": 20, "until": 24}]}}
    for change in Change(20, 24), Change(1), Change(over=True):
        change_in_file(file, "g", change, periods)
    later: dict[str, Any] = file | {"outages": {}}
    booked = {"from": periods.moment(20), "until": periods.moment(24)}
    assert without_marks(in_force(later)) == {"g": [booked]}


def test_a_trip_stays_recorded_when_it_is_given_the_end_of_a_stated_outage() -> None:
    file: dict[str, Any] = {"outages": {"g": [{"from": 20, "until": 30}]}}
    for change in Change(20), Change(until=30, over=True):
        change_in_file(file, "g", change, UNTIMED)
    assert file["recorded_outages"] == {
        "g": [{"from": 20, "until": 30, MARK: False, ACTUAL_FROM: 20}]
    }


def _tomorrow_at(hour: int) -> Periods:
    midnight = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0)
    return Periods(midnight + timedelta(days=1, hours=hour), 60, 24)


@pytest.mark.parametrize("key", ["outages", "recorded_outages"])
def test_a_change_leaves_the_other_undated_outages_to_repeat(key: str) -> None:
    file: dict[str, Any] = {key: {"g": [{"from": 2, "until": 4}, {"from": 6, "until": 7}]}}
    periods = _tomorrow_at(1)  # The file's periods count from midnight, and a command's from here.
    for change in Change(10, 12), Change(10, over=True), Change(5, over=True):
        change_in_file(file, "g", change, periods)
    assert file == {key: {"g": [{"from": 2, "until": 4}]}}


def test_an_undated_outage_gets_its_date_when_it_is_recorded_again() -> None:
    file: dict[str, Any] = {"recorded_outages": {"g": [{"from": 2, "until": 4}]}}
    change_in_file(file, "g", Change(2, 4), periods := _tomorrow_at(0))
    assert without_marks(in_force(file)) == {
        "g": [{"from": periods.moment(2), "until": periods.moment(4)}]
    }


def test_a_trip_after_a_mistaken_roll_is_out_now_and_not_only_on_that_horizon() -> None:
    ahead = Periods(datetime.now(UTC) + timedelta(days=30), 60, 24)
    outages = Change().applied("g", [], ahead)
    assert datetime.fromisoformat(outages[0]["from"]) <= datetime.now(UTC)
    earlier = [{"from": time_text(datetime.now(UTC) - timedelta(hours=1))}]
    assert Change().applied("g", earlier, ahead) == earlier
    for repair in Change(over=True), Change(0, over=True):
        assert repair.applied("g", outages, ahead) == []


def _live(hours_since_start: float) -> Periods:
    now = datetime.now(UTC).replace(microsecond=0)
    return Periods(now - timedelta(hours=hours_since_start), 60, 24, now, is_live=True)


@pytest.mark.parametrize("hours_since_start", [-5, 8, 30])
def test_a_trip_corrects_from_the_present_wherever_the_horizon_lies(hours_since_start):
    file: dict[str, Any] = {}
    change_in_file(file, "g", Change(), periods := _live(hours_since_start))
    assert file["recorded_outages"]["g"][0][ACTUAL_FROM] == time_text(periods.clock())


def test_a_trip_corrects_nothing_in_a_study_of_other_days():
    file: dict[str, Any] = {}
    change_in_file(file, "g", Change(), replace(_live(8), is_live=False))
    assert ACTUAL_FROM not in file["recorded_outages"]["g"][0]


@pytest.mark.parametrize("until", [None, 31])
def test_a_repair_in_a_lapse_leaves_yesterdays_outage_alone(until):
    periods, file = _live(30), dict[str, Any]()
    for change in Change(0, 1), Change(29), Change(until=until, over=True):
        change_in_file(file, "g", change, periods)
    spans = [(o["from"], o["until"]) for o in in_force(file)["g"]]
    assert spans == [(*map(periods.moment, span),) for span in [(0, 1), (29, until)] if span[1]]


def test_a_stated_outage_that_is_given_an_end_still_corrects_the_past():
    periods = _live(8)
    file: dict[str, Any] = {"outages": {"g": {"from": periods.moment(6)}}}
    change_in_file(file, "g", Change(until=8, over=True), periods)
    since, until = periods.moment(6), periods.moment(8)
    assert file == {
        "recorded_outages": {"g": [{"from": since, "until": until, ACTUAL_FROM: since}]}
    }


def test_a_repair_spares_a_daily_outage_that_is_under_way():
    midnight = datetime(2030, 1, 1, tzinfo=UTC)
    periods = Periods(midnight, 60, 24, midnight + timedelta(hours=9), is_live=True)
    daily = {"outages": {"g": [{"from": 8, "until": 12}]}}
    file = deepcopy(daily)
    for change in Change(8), Change(over=True):
        change_in_file(file, "g", change, periods)
    assert file == daily
    change_in_file(file, "g", Change(56, over=True), periods)
    assert file == {}


def test_an_end_at_its_beginning_takes_back_an_outage_that_has_been_ended():
    since, until = map((periods := _live(8)).moment, (6, 7))
    ended = {"from": since, "until": until, ACTUAL_FROM: since, ENDED: True}
    file = {"recorded_outages": {"g": [ended]}}
    with pytest.raises(BadRequestError, match="has no outage"):
        change_in_file(file, "g", Change(6, over=True), periods)
    change_in_file(file, "g", Change(6, 6, over=True), periods)
    assert file == {"recorded_outages": {"g": [{"from": since, "until": since}]}}


def test_an_outage_needs_no_version_that_the_gateway_lacks():
    file: dict[str, Any] = {"time_periods": 24, "demand": 0, "reserves": 0}
    file["thermal_generators"] = {"g": unit_document(20, 100, 10)}
    held = GetAreaResponse(json=json.dumps(file).encode(), present=Present(period_minutes=60))
    gateway = mock.Mock(**{"area.return_value": held})
    gateway.status.return_value.standing_votes = [mock.Mock(version=2)]
    gateway.schedule.side_effect = [UnavailableError("cut off"), BadRequestError("not found")]
    change_unit(gateway, "g", Change(3, 5), None)
    stored = json.loads(gateway.load_area.call_args.args[0])
    assert without_marks(in_force(stored)) == {"g": [{"from": 3, "until": 5}]}


def test_taking_back_an_ended_outage_spares_a_trip_of_the_same_horizon():
    since, until = map((periods := _live(8)).moment, (0, 1))
    ended = {"from": since, "until": until, ACTUAL_FROM: since, ENDED: True}
    file: dict[str, Any] = {"recorded_outages": {"g": [ended]}}
    for change in Change(), Change(0, 0, over=True):
        change_in_file(file, "g", change, periods)
    trip = {"from": since, ACTUAL_FROM: time_text(periods.clock())}
    assert file == {"recorded_outages": {"g": [trip, {"from": since, "until": since}]}}


def test_an_ended_outage_is_taken_back_in_a_study_without_times():
    file: dict[str, Any] = {"time_periods": 24, "demand": 0, "reserves": 0}
    file["thermal_generators"] = {"g": unit_document(20, 100, 10)}
    ended = [Present.Ended(unit=unit, from_period=3, until_period=5) for unit in "gh"]
    held = GetAreaResponse(
        json=json.dumps(file).encode(), present=Present(period_minutes=60, ended=ended)
    )
    change_unit(
        gateway := mock.Mock(**{"area.return_value": held}), "g", Change(3, 3, over=True), None
    )
    stored = json.loads(gateway.load_area.call_args.args[0])
    assert stored["recorded_outages"] == {"g": [{"from": 3, "until": 3}]}
