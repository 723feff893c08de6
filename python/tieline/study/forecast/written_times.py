"""Dates, times and spans as spreadsheets write them."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta, timezone, tzinfo
from itertools import pairwise
from typing import Literal, NamedTuple, TypeVar

from tieline.study.errors import FieldError

DateOrder = Literal["dmy", "mdy"]
Place = TypeVar("Place")

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
# In minutes. A longer span past midnight could have its ends swapped, or be 12:00-1:00 at noon.
_LONGEST_NIGHT = 720
_END_OR_OFFSET = (
    "could have an end or an offset from UTC: "
    "write a span as 08:00 - 09:00, or an offset as 08:00:00-09:00"
)

_DATE = r"\d{1,4}[-./ ](?:\d\d?|[a-z]{3,9})[-./ ]\d{1,4}|[a-z]{3,9} \d\d?, \d{4}"
_CLOCK = r"(\d\d?):(\d\d)(?::(\d\d)(?:\.0+)?)?(?: ?([ap]m))?"
_OFFSET = r"(?: ?(z|utc|[-+]\d\d(?::?\d\d)?))?"
_UNTIL = r"(?: ?[-\N{EN DASH}\N{EM DASH}/] ?| to )"
_DAY = rf"(?:({_DATE})(?:T|,? +))?"
_MOMENT = f"{_DAY}{_CLOCK}{_OFFSET}"
# These differ only on 08:00-09:00, in which the first sees an offset, and the second an end.
_PREFERRING_OFFSET = re.compile(f"{_MOMENT}(?:{_UNTIL}{_MOMENT})?", re.I)
_WITH_END = re.compile(f"{_DAY}{_CLOCK}(){_UNTIL}{_MOMENT}", re.I)
# An offset, or a span written carelessly: 8:00-10 and 09:00 -10:00.
_LOPSIDED = re.compile(r" \d\d?:\d\d(?: ?-(\d\d)| -(\d\d):(\d\d))$")
_DATE_ALONE = re.compile(_DATE, re.I)

_PLAIN = "%Y %m %d", "%d %b %Y", "%d %b %y", "%d %B %Y", "%b %d %Y", "%B %d %Y"
_ORDERED = {"dmy": ("%d %m %Y", "%d %m %y"), "mdy": ("%m %d %Y", "%m %d %y")}


class Written(NamedTuple):
    """What a row's clock shows. An end without its own date has that of the beginning."""

    begins: datetime
    ends: datetime | None
    may_pass_midnight: bool = False  # so that the end is a day later


def parts_of(text: str) -> set[str]:
    """Whether a cell has a "date", a "clock", both or neither."""
    if found := _PREFERRING_OFFSET.fullmatch(text):
        return {"date", "clock"} if found[1] else {"clock"}
    return {"date"} if _DATE_ALONE.fullmatch(text) else set()


def read_offset(text: str) -> timezone:
    """Raises ValueError for one that no zone has."""
    if text.isalpha():
        return UTC
    offset = time.fromisoformat(f"00:00{text}").utcoffset()
    if offset is None or not -12 * HOUR <= offset <= 14 * HOUR or offset % (HOUR / 4):
        raise ValueError(text)
    return timezone(offset)


def read_written(
    cells: Mapping[Place, str],
    series: Iterable[Iterable[Place]],
    order: DateOrder | None,
    zone: tzinfo | None,
) -> dict[Place, Written]:
    """Unless the order of day and month is given, the dates must leave no doubt of it.

    `series` has, for each column, the rows that give it a number.
    """
    if order is None and all("." in text[:5] for text in cells.values()):
        order = "dmy"  # Nobody who writes dots puts the month first.
    readings: dict[str, dict[Place, Written]] = {o: {} for o in _ORDERED if order in (None, o)}
    with_end = _with_end(cells, series, zone)
    for place, text in cells.items():
        match = (_WITH_END if place in with_end else _PREFERRING_OFFSET).fullmatch(text)
        found = {o: written for o in readings if match and (written := _written(match, o))}
        if not found:
            raise fault(cells, place, "is not when a period begins, such as 2030-01-31 14:00")
        readings = {o: readings[o] for o in found}
        for o, written in found.items():
            readings[o][place] = written
    first, *others = readings.values()
    for place in (place for other in others for place in cells if first[place] != other[place]):
        raise fault(cells, place, "could begin with its day or its month: give --dates dmy or mdy")
    _check_lopsided(cells, first, zone)
    return first


def _check_lopsided(
    cells: Mapping[Place, str], written: Mapping[Place, Written], zone: tzinfo | None
) -> None:
    has_spans = any(row.ends for row in written.values())
    for place, text in cells.items():
        if not written[place].ends and (found := _LOPSIDED.search(text)):
            west = 60 * int(found[1] or found[2]) + int(found[3] or 0)
            if has_spans or (west not in _minutes_west(zone) if zone else found[1]):
                raise fault(cells, place, _END_OR_OFFSET)


def _with_end(
    cells: Mapping[Place, str], series: Iterable[Iterable[Place]], zone: tzinfo | None
) -> set[Place]:
    """The cells like 08:00-09:00, if the file means an end by that, and not an offset."""
    doubted: dict[Place, tuple[str, int, int]] = {}
    for place, text in cells.items():
        as_offset, found = _PREFERRING_OFFSET.fullmatch(text), _WITH_END.fullmatch(text)
        # A span is written alike on both sides of its dash.
        if as_offset and not as_offset[8] and found and not found[4] and " -" not in text:
            begins, ends = (60 * int(found[k]) + int(found[k + 1]) for k in (2, 8))
            doubted[place] = found[1], begins, ends + 1440 * (ends <= begins)
    rows = sorted({*doubted.values()})
    offsets = {ends % 1440 or 1440 for _, _, ends in rows}
    # One zone has two offsets at most, an hour apart. Only three zones in the west have half hours.
    are_real = offsets <= {*range(60, 721, 60), 150, 210, 570}
    if not rows or not are_real or max(offsets) - min(offsets) not in (0, 60):
        return {*doubted}
    # As spans, the rows would give a series two numbers at once. But that could be a mistake.
    clash = any(_overlap({doubted[p] for p in places if p in doubted}) for places in series)
    is_too_long = any(ends > 1440 and ends - begins > _LONGEST_NIGHT for _, begins, ends in rows)
    fits_zone = zone and offsets <= _minutes_west(zone)
    if clash and (is_too_long or fits_zone) and not _are_joined(rows):
        return set()
    are_short = all(ends - begins <= 60 for _, begins, ends in rows)
    if all(re.search(r"\dT\d", cells[place], re.I) for place in doubted):
        if not _are_joined(rows):  # ISO 8601 means an offset.
            return set()
    elif zone and (_are_joined(rows) or (are_short and not fits_zone)):
        return {*doubted}
    raise fault(cells, next(iter(doubted)), _END_OR_OFFSET)


def _overlap(rows: Iterable[tuple[str, int, int]]) -> bool:
    return any(a[0] == b[0] and b[1] < a[2] for a, b in pairwise(sorted(rows)))


def _minutes_west(zone: tzinfo) -> set[float]:
    """In winter and in summer."""
    days = (datetime(2030, month, 1) for month in (1, 7))
    return {(day.replace(tzinfo=zone) - day.replace(tzinfo=UTC)) / HOUR * 60 for day in days}


def _are_joined(rows: list[tuple[str, int, int]]) -> bool:
    """Whether each row but one begins at the very time that another names after its dash."""
    ends = {ends % 1440 for _, _, ends in rows}
    return len(ends) > 1 and sum(begins not in ends for _, begins, _ in rows) <= 1


def _written(match: re.Match[str], order: str) -> Written | None:
    first, last = match.groups("")[:6], match.groups("")[6:]
    with suppress(ValueError):
        if not last[1]:
            return None if first[1] == "24" else Written(_moment(order, *first), None)
        if first[1] != "24" and bool(first[4]) == bool(last[4]):
            begins = _moment(order, *first[:5], first[5] or last[5])
            ends = _moment(order, last[0] or first[0], *last[1:5], last[5] or first[5])
            is_night = ends + DAY - begins <= timedelta(minutes=_LONGEST_NIGHT)
            is_borrowed = not last[0] and ends.date() == begins.date()
            return Written(begins, ends, is_borrowed and (is_night or ends.time() == time()))
    return None


def _moment(order: str, *parts: str) -> datetime:
    day, hour, minute, second, half, offset = parts
    hours, zone = int(hour), read_offset(offset) if offset else None
    if half:
        if not 1 <= hours <= 12:
            raise ValueError(hour)
        hours = hours % 12 + 12 * (half.lower() == "pm")
    clock = hours, int(minute), int(second or 0)
    if clock == (24, 0, 0):
        return datetime.combine(_date(day, order) + DAY, time(), zone)
    return datetime.combine(_date(day, order), time(*clock), zone)


def _date(text: str, order: str) -> date:
    for form in (*_PLAIN, *_ORDERED[order]):
        with suppress(ValueError):
            day = datetime.strptime(re.sub("[-./, ]+", " ", text), form).date()
            if 2000 <= day.year < 2200:
                return day
    raise ValueError(text)


def fault(cells: Mapping[Place, str], place: Place, reason: str) -> FieldError:
    return FieldError(f"{cells[place]!r} {reason}", str(place))
