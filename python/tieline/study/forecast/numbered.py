"""Rows that have a date and the number of an hour or a period of that day."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from tieline.study.errors import FieldError
from tieline.study.forecast.clock import Span
from tieline.study.forecast.table import Cell
from tieline.study.forecast.written_times import DAY, HOUR

COUNT_FROM = "could count from 0 or from 1: give --count-from 0 or --count-from 1"
Days = Mapping[datetime, Mapping[Cell, int]]  # by their local midnights


def day_spans(
    days: Days, length: timedelta | None, period: timedelta, firsts: Sequence[int]
) -> dict[Cell, Span]:
    """Unless the rows' length and the first number are stated, only one of each may fit."""
    place = next(iter(next(iter(days.values()))))
    # One day's 24 or 48 numbers could also be its first part, or run on into the next day.
    usual = (HOUR / n for n in (1, 2, 4, 12) if len(days) > 1 or HOUR / n <= min(period, HOUR / 4))
    for step in [length] if length else [period, *usual]:
        readings = []
        for first in firsts:
            with suppress(FieldError):
                readings.append(_spans(days, step, first))
        is_whole = (len(rows) * step == _length_of(day) for day, rows in days.items())
        if length or (readings and any(is_whole)):
            if len(readings) > 1:
                raise FieldError(COUNT_FROM, f"column {place.column}")
            is_from_0 = any(0 in rows.values() for rows in days.values())
            return readings[0] if readings else _spans(days, step, firsts[is_from_0 - 1])
    reason = "does not fill a day: give --row-minutes, and the right --count-from"
    raise FieldError(reason, f"column {place.column}")


def _length_of(midnight: datetime) -> timedelta:
    return (midnight + DAY).astimezone(UTC) - midnight.astimezone(UTC)


def _spans(days: Days, step: timedelta, first: int) -> dict[Cell, Span]:
    """Where the clocks change, some count the day's rows and some follow the clock. Only a whole
    day shows which."""
    spans = {}
    for midnight, rows in days.items():
        begins, ends = midnight.astimezone(UTC), (midnight + DAY).astimezone(UTC)
        starts = [begins + k * step for k in range((ends - begins) // step)]
        by_clock = [(t.astimezone(midnight.tzinfo) - midnight) // step for t in starts]
        numbers = [number - first for number in rows.values()]
        is_whole = numbers in (by_clock, [*range(len(starts))])
        for k, (place, number) in enumerate(zip(rows, numbers, strict=True)):
            if not is_whole and by_clock[number : number + 1] != [number]:
                reason = f"is not one of that day's {len(starts)} rows, if they count from {first}"
                if ends - begins != DAY:
                    reason = "is on a day when the clocks change: give all of its rows, or times"
                raise FieldError(f"{rows[place]} {reason}", str(place))
            start = starts[k if is_whole else number]
            spans[place] = Span(start, start + step)
    return spans
