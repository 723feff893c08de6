"""Dates, times and spans as spreadsheets write them."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta, timezone, tzinfo
from typing import Literal, NamedTuple

from tieline.study.errors import FieldError
from tieline.study.forecast.numbers import Place

DateOrder = Literal["dmy", "mdy"]

MINUTE, HOUR, DAY = timedelta(minutes=1), timedelta(hours=1), timedelta(days=1)
# In minutes. A longer span past midnight could have its ends swapped, or be 12:00-1:00 at noon.
_LONGEST_NIGHT = 720

_DATE = r"\d{1,4}[-./ ](?:\d\d?|[a-z]{3,9})[-./ ]\d{1,4}|[a-z]{3,9} \d\d?, \d{4}"
_CLOCK = r"(\d\d?):(\d\d)(?::(\d\d)(?:\.0+)?)?(?: ?([ap]m))?"
_OFFSET = r"(?: ?(z|utc|[-+]\d\d(?::?\d\d)?))?"
_UNTIL = r"(?: ?[-\N{EN DASH}\N{EM DASH}/] ?| to )"
_DAY = rf"(?:({_DATE})(?:T|,? +))?"
_MOMENT = f"{_DAY}{_CLOCK}{_OFFSET}"
# These differ only on 08:00-09:00, in which the first sees an offset, and the second an end.
_PREFERRING_OFFSET = re.compile(f"{_MOMENT}(?:{_UNTIL}{_MOMENT})?", re.I)
_WITH_END = re.compile(f"{_DAY}{_CLOCK}(){_UNTIL}{_MOMENT}", re.I)
_DASHED = re.compile(rf"({_DATE})(T|,? +)(\d\d?):(\d\d)( ?)-(\d\d)(?::(\d\d))?", re.I)

_PLAIN = "%Y %m %d", "%d %b %Y", "%d %b %y", "%d %B %Y", "%b %d %Y", "%B %d %Y"
_ORDERED = {"dmy": ("%d %m %Y", "%d %m %y"), "mdy": ("%m %d %Y", "%m %d %y")}


class Written(NamedTuple):
    """What a row's clock shows. An end without its own date has that of the beginning."""

    begins: datetime
    ends: datetime | None
    may_pass_midnight: bool = False  # so that the end is a day later


def parts_of(text: str) -> set[str]:
    """Whether a cell has a "date", a "clock", both or neither."""
    text = " ".join(text.split())  # Some programs put a no-break space into a time.
    if found := _PREFERRING_OFFSET.fullmatch(text):
        return {"date", "clock"} if found[1] else {"clock"}
    return {"date"} if re.fullmatch(_DATE, text, re.I) else set()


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
    orders, readings = [o for o in _ORDERED if order in (None, o)], {}
    with_end = _with_end(cells, series, zone)
    for place, text in cells.items():
        match = (_WITH_END if place in with_end else _PREFERRING_OFFSET).fullmatch(text)
        found = {o: written for o in orders if match and (written := _written(match, o))}
        if not found:
            reason = "is not when a period begins, such as 2030-01-31 14:00"
            is_number = re.fullmatch(r"\d+([.,]\d+)?", text)
            raise fault(cells, place, reason + ": format the column as dates" * bool(is_number))
        orders, readings[place] = [*found], found
    for place in (at for at in cells if len({readings[at][o] for o in orders}) > 1):
        raise fault(cells, place, "could begin with its day or its month: give --dates dmy or mdy")
    return {place: found[orders[0]] for place, found in readings.items()}


def _with_end(
    cells: Mapping[Place, str], series: Iterable[Iterable[Place]], zone: tzinfo | None
) -> set[Place]:
    """The cells like 08:00-09:00, if the file means an end by that, and not an offset."""
    found = {at: match for at, text in cells.items() if (match := _DASHED.fullmatch(text))}
    rows = {at: [60 * int(m[k]) + int(m[k + 1] or 0) for k in (3, 6)] for at, m in found.items()}
    heads, tails = ({row[k] for row in rows.values()} for k in (0, 1))
    longest = max(((tail - head - 1) % 1440 + 1 for head, tail in rows.values()), default=0)
    is_even = all(m[7] and not m[5] for m in found.values())  # unlike 8:00-10 and 09:00 -10:00
    # One zone has two offsets at most, an hour apart. Only three zones in the west have half hours.
    are_real = tails <= {*range(60, 721, 60), 150, 210, 570}
    if not rows or (is_even and not (are_real and max(tails) - min(tails) in (0, 60))):
        return {*rows}
    days = (datetime(2030, month, 1, tzinfo=zone or UTC) for month in (1, 7))
    fits = tails <= {(day - day.replace(tzinfo=UTC)) / HOUR * 60 for day in days}
    # As spans, the rows would give a series two numbers at once. But that could be a mistake.
    ends = ([(found[at][1], rows[at][1]) for at in places if at in rows] for places in series)
    clash = any(len({*each}) < len(each) for each in ends) and (fits or longest > _LONGEST_NIGHT)
    are_joined = len(tails) > 1 and len(heads - tails) <= 1
    is_iso = all(m[2] in "Tt" for m in found.values())
    if not are_joined and (is_iso or clash or (fits and not is_even and len(rows) == len(cells))):
        return set()
    if zone and is_even and not is_iso and (are_joined or (longest <= 60 and not fits)):
        return {*rows}
    advice = "write a span as 08:00 - 09:00, or an offset as 08:00:00-09:00"
    raise fault(cells, next(iter(rows)), f"could have an end or an offset from UTC: {advice}")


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
    if half:  # This raises ValueError for 13:00 AM.
        hours = datetime.strptime(f"{hour} {half}", "%I %p").hour
    if (clock := (hours, int(minute), int(second or 0))) == (24, 0, 0):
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
