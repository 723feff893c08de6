"""Dates and times as spreadsheets write them, and the instants that a local clock means by them."""

import re
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime, tzinfo
from typing import Literal

from tieline.study.errors import FieldError

DateOrder = Literal["dmy", "mdy"]

_DATE = r"\d{1,4}[-./ ](?:\d\d?|[a-z]{3,9})[-./ ]\d{1,4}|[a-z]{3,9} \d\d?, \d{4}"
CLOCK = re.compile(r"(\d\d?):(\d\d)(?::(\d\d)(?:\.0+)?)? ?([ap]m)? ?(z|utc|[-+][\d:]{2,5})?", re.I)
DATED = re.compile(rf"({_DATE})(?:(?:T|,? +){CLOCK.pattern})?", re.I)

_PLAIN = "%Y %m %d", "%d %b %Y", "%d %b %y", "%d %B %Y", "%b %d %Y", "%B %d %Y"
_ORDERED = {"dmy": ("%d %m %Y", "%d %m %y"), "mdy": ("%m %d %Y", "%m %d %y")}


def read_times(
    cells: Mapping[int, str], zone: tzinfo | None, order: DateOrder | None
) -> dict[int, datetime]:
    """Each line's time in UTC. Where the clocks go back, their order tells the hours apart."""
    times = _as_written(cells, order)
    seen, totals, found, doubled = set[datetime](), Counter(times.values()), {}, []
    for line, time in times.items():
        if time.tzinfo:
            found[line] = time.astimezone(UTC)
            continue
        if zone is None:
            raise _fault(cells, line, "has no zone: give one, as in --zone Europe/Berlin or UTC")
        early, late = (time.replace(tzinfo=zone, fold=fold).astimezone(UTC) for fold in (0, 1))
        if early > late:
            raise _fault(cells, line, f"does not exist in {zone}, since the clocks go forward")
        found[line] = late if time in seen else early
        seen.add(time)
        doubled += [line] * (early < late)
    is_in_order = [*found.values()] == sorted(found.values())
    for line in doubled:
        if totals[times[line]] != 2 or not is_in_order:
            reason = "give both, with the lines in order of time, or add its offset from UTC"
            raise _fault(cells, line, f"comes twice in {zone}, since the clocks go back: {reason}")
    return found


def _as_written(cells: Mapping[int, str], order: DateOrder | None) -> dict[int, datetime]:
    """Unless the order of day and month is given, the dates must leave no doubt of it."""
    if order is None and all("." in text[:5] for text in cells.values()):
        order = "dmy"  # Nobody who writes dots puts the month first.
    readings: dict[str, dict[int, datetime]] = {o: {} for o in _ORDERED if order in (None, o)}
    for line, text in cells.items():
        found = {o: time for o in readings if (time := _time(text, o))}
        if not found:
            raise _fault(cells, line, "is not when a period begins, such as 2030-01-31 14:00")
        readings = {o: readings[o] for o in found}
        for o, time in found.items():
            readings[o][line] = time
    first, *others = readings.values()
    for line in (line for other in others for line in cells if first[line] != other[line]):
        raise _fault(cells, line, "could begin with its day or its month: give --dates dmy or mdy")
    return first


def _time(text: str, order: str) -> datetime | None:
    if not (match := DATED.fullmatch(text)) or not match[2]:
        return None
    date, hour, minute, second, half, offset = match.groups("")
    hours = int(hour) % 12 + 12 * (half.lower() == "pm") if half else int(hour)
    clock = f"T{hours:02}:{minute}:{second or '00'}{'Z' if offset.isalpha() else offset}"
    for form in (*_PLAIN, *_ORDERED[order]):
        with suppress(ValueError):
            day = datetime.strptime(re.sub("[-./, ]+", " ", date), form).date()
            if 2000 <= day.year < 2200:
                return datetime.fromisoformat(f"{day}{clock}")
    return None


def _fault(cells: Mapping[int, str], line: int, reason: str) -> FieldError:
    return FieldError(f"{cells[line]!r} {reason}", f"line {line}")
