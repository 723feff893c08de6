"""Setting, stopping and reading the timetable of automatic runs."""

from datetime import date, datetime, time, timedelta

from google.protobuf.duration_pb2 import Duration

from tieline.client import Access, BadRequestError, Coordinator
from tieline.v1.coordinator_pb2 import GetTimetableResponse, Improvement, Slot, Timetable

_USUALLY_TAKES = timedelta(minutes=15)
_USUALLY_LISTED = 20


def rules(
    day_ahead: time | None,
    zone: str,
    takes: timedelta | None,
    every: timedelta | None,
    improvement: Improvement | None,
    *,
    allow_hold: bool,
) -> Timetable | None:
    """None if nothing is given. The coordinator judges the lengths."""
    if takes is not None and day_ahead is None:
        raise BadRequestError("--takes: needs --day-ahead, because the whole timetable is replaced")
    wanted = Timetable(day_ahead_zone=zone, improvement=improvement, allow_hold=allow_hold)
    if day_ahead is None and every is None:
        if wanted.ListFields():
            raise BadRequestError(
                "--day-ahead or --every: is needed too, because the whole timetable is replaced"
            )
        return None
    if every is not None:
        wanted.intraday_every.FromTimedelta(every)
    if day_ahead is not None:
        wanted.day_ahead_closes.FromTimedelta(datetime.combine(date.min, day_ahead) - datetime.min)
        wanted.day_ahead_takes.FromTimedelta(_USUALLY_TAKES if takes is None else takes)
    return wanted


def read(access: Access, day: str = "", limit: int = 0) -> GetTimetableResponse:
    """With the slots of a day, or else the newest."""
    with Coordinator(access.endpoint()) as coordinator:
        return coordinator.timetable(limit or (0 if day else _USUALLY_LISTED), day)


def replace(
    access: Access, wanted: Timetable | None, day: str = "", limit: int = 0
) -> GetTimetableResponse:
    """None stops it. Returns what `read` does afterwards."""
    with Coordinator(access.endpoint()) as coordinator:
        coordinator.timetable(1, day)  # A bad date must change nothing.
        coordinator.set_timetable(wanted)
    return read(access, day, limit)


def facts(found: GetTimetableResponse) -> dict[str, object]:
    """What `--json` prints."""
    fields = found.timetable.ListFields()
    lengths_s = {f"{key.name}_s": _seconds(v) for key, v in fields if isinstance(v, Duration)}
    zone = {key.name: value for key, value in fields if key.name == "day_ahead_zone"}
    return {
        "timetable": (lengths_s | zone | run_options(found.timetable)) or None,
        "next": slot_facts(found.next) if found.HasField("next") else None,
        "slots": [slot_facts(slot) for slot in found.slots],
    }


def run_options(rules: Timetable) -> dict[str, object]:
    """What the timetable sets for its runs, under the names of their options."""
    wanted = rules.improvement
    given: dict[str, object] = {"allow_hold": True} if rules.allow_hold else {}
    if wanted.HasField("good_enough"):
        share = f"{100 * wanted.gap_share:g}%"
        given["good_enough_gap"] = wanted.gap if wanted.HasField("gap") else share
    if wanted.HasField("most_time"):
        given["improve_for_s"] = _seconds(wanted.most_time)
    return given


def slot_facts(slot: Slot) -> dict[str, object]:
    return {
        "kind": "day-ahead" if slot.kind == Slot.KIND_DAY_AHEAD else "intraday",
        "opens": slot.opens.ToJsonString(),
        "closes": slot.closes.ToJsonString(),
        "state": Slot.State.Name(slot.state).removeprefix("STATE_").lower() if slot.state else None,
        "run": slot.run or None,
        "version": slot.version or None,
        "reason": slot.reason or None,
    }


def _seconds(length: Duration) -> float:
    return length.ToTimedelta().total_seconds()
