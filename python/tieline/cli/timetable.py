"""`timetable`."""

import json
from datetime import datetime, time, timedelta
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.client import Access, BadRequestError
from tieline.client.improving import improvement
from tieline.operations.daily.timetable import facts, read, replace, rules, run_options, slot_facts
from tieline.v1.coordinator_pb2 import GetTimetableResponse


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
    wanted = rules(
        _time_of_day(day_ahead) if day_ahead else None,
        zone,
        _length("--takes", takes),
        _length("--every", every),
        improvement(good_enough_gap, options.time_to_improve(improve_for)),
        allow_hold=allow_hold,
    )
    access = Access.open(folder)
    found = replace(access, wanted, date, limit) if stop or wanted else read(access, date, limit)
    if as_json:
        print(json.dumps(facts(found)))
        return
    from tieline.cli import screen

    if found.slots:
        columns = ["opens", "kind", "state", "version", "run", "reason"]
        screen.show_table([slot_facts(slot) for slot in found.slots], columns)
    print(_summary_of(found))


def _length(option: str, text: str) -> timedelta | None:
    return timedelta(seconds=options.seconds(option, text)) if text else None


def _time_of_day(text: str) -> time:
    try:
        return datetime.strptime(text, "%H:%M").time()
    except ValueError:
        raise BadRequestError(f"--day-ahead: {text!r} is not a time of day, like 12:00") from None


def _summary_of(found: GetTimetableResponse) -> str:
    if not found.HasField("timetable"):
        return "There is no timetable. Set one with --day-ahead 12:00 --every 15m."
    held, lines, upcoming = found.timetable, [], slot_facts(found.next)
    if held.HasField("day_ahead_takes"):
        closes, takes = held.day_ahead_closes.ToTimedelta(), held.day_ahead_takes.ToTimedelta()
        zone = held.day_ahead_zone or "UTC"
        lines.append(f"The day-ahead run closes at {closes} {zone}, and is allowed {takes}.")
    if held.HasField("intraday_every"):
        lines.append(f"An intraday run starts every {held.intraday_every.ToTimedelta()}.")
    if given := run_options(held):
        lines.append(f"Options of each run: {', '.join(f'{k} = {v}' for k, v in given.items())}.")
    return "\n".join([*lines, f"Next: {upcoming['kind']}, at {upcoming['opens']}."])
