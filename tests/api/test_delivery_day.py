"""Each version's flow is its number, so a day's flows show where they came from."""

from contextlib import suppress
from datetime import UTC, date, datetime, timedelta, tzinfo
from random import Random
from unittest.mock import Mock
from zoneinfo import ZoneInfo

import pytest
from tieline import BadRequestError, Schedule
from tieline.api.delivery_day import delivery_day
from tieline.cli import views
from tieline.v1.control_room_pb2 import AbandonedHorizon, GetDetailResponse
from tieline.v1.coordinator_pb2 import Run

from tests.api.exports.test_market_document import read

BERLIN = ZoneInfo("Europe/Berlin")


class Room:
    """Versions of 192 quarter-hours, from midnight UTC of these days. None is a void number."""

    def __init__(self, *days):
        self.details = {n: detail(n, day) for n, day in enumerate(days, start=1) if day}

    def detail(self, version):
        return self.details[version]

    def versions(self, before, limit):
        runs = [d.run for n, d in self.details.items() if not before or n < before]
        return runs[::-1][:limit]

    def abandoned_horizons(self):
        left = [
            self.details[n - 1].run
            for n, d in self.details.items()
            if d.run.request.back_to_version
        ]
        return [AbandonedHorizon(version=run.version, start=run.start) for run in left]

    def day(self, day, version=0, zone=BERLIN):
        as_of = Schedule.from_message(self.detail(version or max(self.details)))
        return delivery_day(self, date.fromisoformat(day), zone, as_of)  # type: ignore[arg-type]


def detail(version, day):
    made = GetDetailResponse(run=Run(id="r", version=version, outcome=Run.OUTCOME_COMMITTED))
    for time in (made.run.start, made.run.decided, made.grid.start):
        time.FromDatetime(datetime.fromisoformat(day))
    made.grid.periods, made.grid.period_minutes = 192, 15
    made.grid.areas.extend("ab")
    made.grid.ties.add(name="t", from_area="a", to_area="b")
    made.flows.add(tie="t", mw=[version] * 192)
    made.prices.add(tie="t", per_mwh=range(192))
    return made


@pytest.mark.parametrize(
    ("eve", "day", "first", "count"),
    [("01-30", "01-31", 92, 96), ("03-30", "03-31", 92, 92), ("10-26", "10-27", 88, 100)],
)
def test_a_day_has_the_quarter_hours_of_the_local_clock(eve, day, first, count):
    found = Room(f"2030-{eve}").day(f"2030-{day}")
    assert found.prices_per_mwh["t"] == [*range(first, first + count)]
    assert found.time_of(0).astimezone(BERLIN).hour == 0
    assert len(found.to_csv().splitlines()) == 1 + count
    assert len(read(found.to_market_document("a")).time_series[0].period[0].point) == count


@pytest.mark.parametrize("revisions", [(0, 0, 0), (1, 2, 2)])
def test_a_revision_keeps_the_series_of_a_removed_tie(revisions):
    room = Room(*["2030-01-01"] * 3)
    for made, revision in zip(room.details.values(), revisions, strict=True):
        made.run.grid_revision = revision
    room.details[1].grid.ties.add(name="old", from_area="a", to_area="b")
    room.details[1].flows.add(tie="old", mw=[30] * 192)

    def series(version):
        document = read(room.day("2030-01-02", version).to_market_document("a"))
        return {each.m_rid: each.period[0].point[0].quantity for each in document.time_series}

    first, last = series(1), series(3)
    assert first.keys() == last.keys()
    assert (sorted(first.values()), sorted(last.values())) == ([0, 0, 1, 30], [0, 0, 0, 3])


def test_a_days_document_is_revised_through_rolls_and_void_numbers():
    room = Room("2030-01-01", "2030-01-02", None, "2030-01-02", "2030-01-03", *["2030-01-04"] * 150)
    room.details[4].run.id = ""  # as after a restore
    room.details[4].run.ClearField("start")
    days = [room.day("2030-01-03", version) for version in (2, 4, 5, 0)]
    documents = [read(day.to_market_document("a")) for day in days]
    assert [document.revision_number for document in documents] == ["1", "3", "4", "4"]
    assert len({document.m_rid for document in documents}) == 1
    assert days[-1].flows_mw["t"] == [4] * 4 + [5] * 92
    assert documents[-1] == documents[-2]


def test_hours_are_not_taken_from_a_version_that_was_gone_back_on():
    room = Room("2030-01-02", "2030-01-02", "2030-01-03")
    room.details[3].run.request.back_to_version = 1
    assert room.day("2030-01-03").flows_mw["t"] == [1] * 4 + [3] * 92


@pytest.mark.parametrize("zone", [BERLIN, UTC, ZoneInfo("America/Chicago")], ids=str)
@pytest.mark.parametrize("seed", range(10))
def test_a_receiver_that_keeps_the_highest_revision_has_the_day_in_force(seed, zone):
    draw, room = Random(seed), Room()
    days: dict[int, date] = {}
    continued: dict[int, set[int]] = {0: set()}
    received: dict[str, tuple[int, object]] = {}

    def commit(day, back_to=0):
        days[number := max(days, default=0) + 1] = day
        continued[number] = {number, *continued[back_to or max(room.details, default=0)]}
        room.details[number] = detail(number, str(day))
        room.details[number].run.request.back_to_version = back_to
        for name in {str(day + timedelta(k)) for k in range(-2, 7)}:
            with suppress(BadRequestError):
                found = room.day(name, zone=zone)
                assert set(found.flows_mw["t"]) <= continued[number]
                last = received.get(name, (0, None))
                received[name] = found.revision, found.flows_mw
                assert found.revision > last[0] or received[name] == last, (name, days)

    commit(date(2030, 1, 1))
    for _ in range(25):
        today, earlier = days[max(room.details)], draw.choice(list(room.details))
        match draw.choice(["run", "roll", "roll", "leap", "back", "loss"]):
            case "back":
                commit(days[earlier] + timedelta(draw.randrange(3)), back_to=earlier)
            case "loss":  # A restore makes the number void, and repeats the version before it.
                commit(today + timedelta(draw.randrange(2)))
                del room.details[max(days)]
                commit(today)
            case kind:
                commit(today + timedelta({"run": 0, "roll": 1, "leap": 5}[kind]))


def test_a_day_is_whole_or_refused():
    room = Room("2030-01-02")
    assert room.day("2030-01-02", zone=UTC).periods == 96
    for day, lacking in (("2030-01-02", "00:45"), ("2030-01-04", "23:45"), ("2030-01-01", "23:45")):
        with pytest.raises(BadRequestError, match=f"{lacking} on {day}"):
            room.day(day)


def day_as_of(room, day, as_of):
    return delivery_day(room, date.fromisoformat(day), BERLIN, as_of)


@pytest.mark.parametrize(("day", "first"), [("2030-01-02", 1), ("2030-01-03", 2)])
@pytest.mark.parametrize("other", ["2030-01-02", "2030-01-03"])
def test_a_day_stands_for_the_version_as_of_which_it_was_read(day, first, other):
    room = Room("2030-01-01", "2030-01-02", "2030-01-03", "2030-01-03")
    found = day_as_of(room, day, room.day(other, 3))
    assert found.revision == 2
    assert found.flows_mw["t"] == [first] * 4 + [first + 1] * 92


def test_a_day_of_one_areas_ties_shows_no_other_tie_as_idle():
    room = Room("2030-01-01", "2030-01-02")
    for version in room.details.values():
        version.grid.areas.append("c")
        version.grid.ties.add(name="far", from_area="b", to_area="c")
        version.flows.add(tie="far", mw=[50] * 192)
    for whole in Schedule.from_message(room.detail(2)), room.day("2030-01-03"):
        found = day_as_of(room, "2030-01-02", whole.of_area("a"))
        assert found.flows_mw == {"t": [1] * 4 + [2] * 92}


def test_a_tie_that_is_reversed_during_a_day_runs_as_in_its_last_version():
    room = Room("2030-01-01", "2030-01-02")
    tie = room.details[2].grid.ties[0]
    tie.from_area, tie.to_area = "b", "a"
    for number, version in room.details.items():
        version.prices[0].from_per_mwh[:] = [10 * number] * 192
        version.prices[0].to_per_mwh[:] = [10 * number + 1] * 192
    found = room.day("2030-01-02")
    assert found.ties["t"].from_area == "b"
    assert found.flows_mw["t"] == [-1] * 4 + [2] * 92
    assert found.end_prices_per_mwh["t"]["from"] == [11] * 4 + [20] * 92


def test_a_tie_that_gets_other_ends_spoils_the_day_only_for_the_areas_at_those():
    room = Room("2030-01-01", "2030-01-02")
    for version, end in zip(room.details.values(), "cd", strict=True):
        version.grid.areas.extend("cd")
        version.grid.ties.add(name="far", from_area="b", to_area=end)
        version.flows.add(tie="far", mw=[50] * 192)
    whole = room.day("2030-01-03")
    assert day_as_of(room, "2030-01-02", whole.of_area("a")).flows_mw == {"t": [1] * 4 + [2] * 92}
    with pytest.raises(BadRequestError, match="tie far changed its ends"):
        day_as_of(room, "2030-01-02", whole.of_area("b"))


def test_an_area_that_has_left_has_its_past_days_exported(monkeypatch, tmp_path):
    room = Room("2030-01-01", "2030-01-02")
    room.details[1].grid.areas.append("c")
    room.details[1].grid.ties.add(name="far", from_area="b", to_area="c")
    room.details[1].flows.add(tie="far", mw=[50] * 192)
    reader = Mock(day=lambda *arguments: delivery_day(room, *arguments))  # type: ignore[arg-type]
    reader.schedule.return_value = Schedule.from_message(room.detail(2))
    monkeypatch.setattr(views, "Reader", lambda _: reader)
    out = tmp_path / "day.csv"
    views.export(tmp_path, area="c", day="2030-01-01", zone="UTC", out=out)
    assert out.read_text() == room.day("2030-01-01", 1, UTC).of_area("c").to_csv()
    with pytest.raises(BadRequestError, match="--area: must be one of a, b"):
        views.export(tmp_path, area="c", day="2030-01-02", zone="UTC", out=out)


def test_an_area_that_leaves_during_a_day_has_that_day():
    room = Room("2030-01-01", "2030-01-02")
    room.details[1].grid.areas.append("c")
    room.details[1].grid.ties.add(name="far", from_area="b", to_area="c")
    room.details[1].flows.add(tie="far", mw=[50] * 192)
    assert room.day("2030-01-02").of_area("c").flows_mw == {"far": [50] * 4 + [0] * 92}


def test_a_day_lacks_an_area_of_which_a_later_version_hides_a_tie():
    room = Room("2030-01-01", "2030-01-02")
    room.details[2].grid.areas.append("c")
    room.details[2].grid.ties.add(name="hidden", from_area="b", to_area="c")
    assert room.day("2030-01-02").areas == ["a"]


@pytest.mark.parametrize(("shown", "hidden"), [(1, 2), (2, 1)])
def test_a_day_lacks_an_area_whose_tie_moves_out_of_sight_or_into_it(shown, hidden):
    room = Room("2030-01-01", "2030-01-02")
    for each in room.details.values():
        each.grid.areas.extend("cd")
    room.details[shown].grid.ties.add(name="near", from_area="a", to_area="c")
    room.details[shown].flows.add(tie="near", mw=[50] * 192)
    room.details[hidden].grid.ties.add(name="far", from_area="d", to_area="c")
    assert room.day("2030-01-02").areas == ["a", "b"]


class LikePytz(tzinfo):
    """Local mean time, until it has converted a time from UTC."""

    def utcoffset(self, _):
        return timedelta(minutes=-15)

    def dst(self, _):
        return None

    def tzname(self, _):
        return "LMT"

    def fromutc(self, moment):
        return moment.replace(tzinfo=UTC).astimezone(BERLIN)


def test_a_day_begins_at_midnight_in_any_kind_of_zone():
    found = Room("2030-07-01").day("2030-07-02", zone=LikePytz())
    assert found.time_of(0) == datetime(2030, 7, 1, 22, tzinfo=UTC)
