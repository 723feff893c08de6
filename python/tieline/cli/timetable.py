"""`timetable`."""

import json
from datetime import datetime, timedelta
from typing import Annotated

from google.protobuf.duration_pb2 import Duration
from typer import Option

from tieline.cli import options
from tieline.client import Access, BadRequestError, Coordinator
from tieline.client.improving import improvement
from tieline.v1.coordinator_pb2 import GetTimetableResponse, Slot, Timetable


def timetable(
    folder: options.Dir,
    day_ahead: Annotated[
        str, Option(metavar="HH:MM", help="Make a day-ahead run with this daily deadline.")
    ] = "",
    zone: Annotated[
        str,
        Option(
            metavar="NAME",
            help="The time zone of --day-ahead, such as Europe/Berlin. The default is UTC.",
        ),
    ] = "",
    takes: Annotated[
        str,
        Option(
            metavar="TIME",
            help="How long before its deadline the day-ahead run starts. The default is 15m.",
        ),
    ] = "",
    every: Annotated[
        str, Option(metavar="TIME", help="Make intraday runs this often, such as 15m.")
    ] = "",
    allow_hold: options.AllowHold = False,
    good_enough_gap: options.GoodEnoughGap = None,
    improve_for: options.ImproveFor = None,
    stop: Annotated[bool, Option("--stop", help="Stop the timetable.")] = False,
    date: Annotated[str, Option(metavar="YYYY-MM-DD", help="List the runs of this day.")] = "",
    limit: Annotated[
        int,
        Option(
            min=0,
            max=10_000,
            show_default=False,
            help="The number of runs to list. The default is 20.",
        ),
    ] = 0,
    as_json: options.Json = False,
) -> None:
    """Show the timetable of automatic runs, or set it with --day-ahead and --every."""
    if stop and (day_ahead or every):
        raise BadRequestError("--stop: cannot be combined with --day-ahead or --every")
    if takes and not day_ahead:
        raise BadRequestError("--takes: needs --day-ahead, because the whole timetable is replaced")
    improving = improvement(good_enough_gap, options.time_to_improve(improve_for))
    wanted = Timetable(day_ahead_zone=zone, improvement=improving, allow_hold=allow_hold)
    if wanted.ListFields() and not (day_ahead or every):
        raise BadRequestError(
            "--day-ahead or --every: is needed too, because the whole timetable is replaced"
        )
    if every:
        wanted.intraday_every.FromTimedelta(_length("--every", every))
    if day_ahead:
        wanted.day_ahead_closes.FromTimedelta(_time_of_day(day_ahead))
        wanted.day_ahead_takes.FromTimedelta(_length("--takes", takes or "15m"))
    with Coordinator(Access.open(folder).endpoint()) as coordinator:
        if stop or day_ahead or every:
            coordinator.timetable(1, date)  # a bad date must change nothing
            coordinator.set_timetable(None if stop else wanted)
        found = coordinator.timetable(limit or (0 if date else 20), date)
    if as_json:
        print(json.dumps(_report_of(found)))
        return
    from tieline.cli import screen

    if found.slots:
        columns = ["opens", "kind", "state", "version", "run", "reason"]
        screen.show_table([_slot_report(slot) for slot in found.slots], columns)
    print(_summary_of(found))


def _length(option: str, text: str) -> timedelta:
    return timedelta(seconds=options.seconds(option, text))


def _time_of_day(text: str) -> timedelta:
    try:
        return datetime.strptime(text, "%H:%M") - datetime.strptime("0", "%H")
    except ValueError:
        raise BadRequestError(f"--day-ahead: {text!r} is not a time of day, like 12:00") from None


def _report_of(found: GetTimetableResponse) -> dict[str, object]:
    fields = found.timetable.ListFields()
    lengths_s = {f"{key.name}_s": _seconds(v) for key, v in fields if isinstance(v, Duration)}
    zone = {key.name: value for key, value in fields if key.name == "day_ahead_zone"}
    return {
        "timetable": (lengths_s | zone | _run_options(found.timetable)) or None,
        "next": _slot_report(found.next) if found.HasField("next") else None,
        "slots": [_slot_report(slot) for slot in found.slots],
    }


def _run_options(rules: Timetable) -> dict[str, object]:
    """What the timetable sets for its runs, under the names of their options."""
    wanted = rules.improvement
    given: dict[str, object] = {"allow_hold": True} if rules.allow_hold else {}
    if wanted.HasField("good_enough"):
        share = f"{100 * wanted.gap_share:g}%"
        given["good_enough_gap"] = wanted.gap if wanted.HasField("gap") else share
    if wanted.HasField("most_time"):
        given["improve_for_s"] = _seconds(wanted.most_time)
    return given


def _slot_report(slot: Slot) -> dict[str, object]:
    return {
        "kind": "day-ahead" if slot.kind == Slot.KIND_DAY_AHEAD else "intraday",
        "opens": slot.opens.ToJsonString(),
        "closes": slot.closes.ToJsonString(),
        "state": Slot.State.Name(slot.state).removeprefix("STATE_").lower() if slot.state else None,
        "run": slot.run or None,
        "version": slot.version or None,
        "reason": slot.reason or None,
    }


def _summary_of(found: GetTimetableResponse) -> str:
    if not found.HasField("timetable"):
        return "There is no timetable. Set one with --day-ahead 12:00 --every 15m."
    rules, lines, upcoming = found.timetable, [], _slot_report(found.next)
    if rules.HasField("day_ahead_takes"):
        closes, takes = rules.day_ahead_closes.ToTimedelta(), rules.day_ahead_takes.ToTimedelta()
        zone = rules.day_ahead_zone or "UTC"
        lines.append(f"The day-ahead run closes at {closes} {zone}, and is allowed {takes}.")
    if rules.HasField("intraday_every"):
        lines.append(f"An intraday run starts every {rules.intraday_every.ToTimedelta()}.")
    if given := _run_options(rules):
        lines.append(f"Options of each run: {', '.join(f'{k} = {v}' for k, v in given.items())}.")
    return "\n".join([*lines, f"Next: {upcoming['kind']}, at {upcoming['opens']}."])


def _seconds(length: Duration) -> float:
    return length.ToTimedelta().total_seconds()
