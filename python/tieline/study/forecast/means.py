"""Each period's number, from a column whose rows may be longer or shorter than a period."""

from collections import defaultdict
from collections.abc import Callable, Mapping
from datetime import datetime, timedelta
from itertools import pairwise, zip_longest
from statistics import fmean, multimode

from tieline.study.errors import FieldError
from tieline.study.forecast.clock import Span
from tieline.study.forecast.table import Cell
from tieline.study.forecast.written_times import DAY, HOUR, MINUTE

# A period's number, from those of the rows that share it and their minutes. None if it has none.
Joining = Callable[[list[float], list[float]], float | None]


def mean(values: list[float], minutes: list[float]) -> float:
    return fmean(values, minutes)


def least(values: list[float], _minutes: list[float]) -> float:
    """A flow is constant in its period, so it must meet the limit of each part."""
    return min(values)


def same(_values: list[float], _minutes: list[float]) -> None:
    return None


def row_length(
    filled: Mapping[Cell, Span], every_row: Mapping[Cell, Span], period: timedelta
) -> timedelta:
    """That of a column's rows which do not say when they end. It is their least step if that fits
    into a period, and otherwise the whole table's usual step, or a period."""
    own, all_steps = _steps(filled), _steps(every_row)
    usual = min(multimode(filter(None, all_steps.values())), default=period)
    _check_is_not_coarser(own, period, has_blanks=len(filled) < len(every_row))
    _check_is_not_coarser(all_steps, period, has_blanks=False)
    return min(
        (step for step in own.values() if step and step <= period), default=min(usual, period)
    )


def _steps(rows: Mapping[Cell, Span]) -> dict[Cell, timedelta]:
    order = sorted(rows, key=lambda place: rows[place].begins)
    return {a: rows[b].begins - rows[a].begins for a, b in pairwise(order) if not rows[a].ends}


def period_numbers(
    rows: Mapping[Cell, Span],
    numbers: Mapping[Cell, float],
    start: datetime,
    period: timedelta,
    length: timedelta,
    joining: Joining,
) -> dict[int, float]:
    order = sorted(rows, key=lambda place: rows[place].begins)
    shares: dict[int, dict[Cell, timedelta]] = defaultdict(dict)
    found = {}
    for place, following in zip_longest(order, order[1:]):
        begins, ends = rows[place].begins, rows[place].ends or rows[place].begins + length
        if following and rows[following].begins < ends:
            raise FieldError(f"is for a time that line {place.line} has too", str(following))
        if ends - begins == period and not (begins - start) % period:  # as nearly all rows do
            found[(begins - start) // period] = numbers[place]
            continue
        for k in range((begins - start) // period, -((start - ends) // period)):
            shares[k][place] = min(ends - start, (k + 1) * period) - max(begins - start, k * period)
    for k, parts in shares.items():
        if sum(parts.values(), timedelta()) != period:
            reason = f"the rows fill only part of the {period / MINUTE:g} minutes of its period"
            raise FieldError(f"{reason}: give numbers for all of it, or for none", str(min(parts)))
        values, minutes = [numbers[at] for at in parts], [part / MINUTE for part in parts.values()]
        if (number := values[0] if len({*values}) == 1 else joining(values, minutes)) is None:
            raise FieldError("cannot be averaged: give one number a period", str(min(parts)))
        found[k] = number
    return found


def _check_is_not_coarser(
    steps: Mapping[Cell, timedelta], period: timedelta, *, has_blanks: bool
) -> None:
    """An hourly forecast must not change just the first quarter of each hour. A longer step is a
    gap, unless it is repeated, or is whole hours or days, or is the only one and under an hour.
    Blank hours between the rows say that it is a gap, so then it takes three such steps."""
    gaps, unit = [*steps.values()], HOUR if period < HOUR else DAY
    is_sparse = has_blanks and unit == DAY
    for k, (place, gap) in enumerate(steps.items()):
        is_round = not (gap % unit or is_sparse)
        is_repeated = gaps[k : k + 2 + is_sparse] == [gap] * (2 + is_sparse)
        if gap > period and (is_round or is_repeated or (len(gaps) == 1 and gap < HOUR)):
            longer, own = (unit if is_round else gap) / MINUTE, period / MINUTE
            advice = f"give --row-minutes {longer:g} or --row-minutes {own:g}, or each row's end"
            raise FieldError(f"could be for several periods or for one: {advice}", str(place))
