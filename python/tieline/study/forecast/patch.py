"""Splicing a forecast's numbers into the series of an area's file."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta
from itertools import pairwise
from typing import Any

from tieline.study.documents import Source, not_utf8
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import MOST_PERIODS
from tieline.study.forecast.columns import Names, Path, series_of
from tieline.study.forecast.sheet import Notation, Sheet, read_sheet
from tieline.study.times import MS, read_time, time_text
from tieline.v1.border_pb2 import Brief

_SUFFIXES = ".csv", ".tsv", ".txt"
_MINUTE, _HOUR = timedelta(minutes=1), timedelta(hours=1)


def is_forecast(source: Source) -> bool:
    return source.name.lower().endswith(_SUFFIXES) and not source.content.lstrip().startswith(b"{")


def forecast_patch(forecast: Source, file: Source, brief: Brief, notation: Notation) -> Source:
    """The JSON Merge Patch that sets the forecast's numbers, and leaves all others as they are."""
    try:
        patch = _patch(forecast.content.decode(), file.decode(), brief, notation)
    except UnicodeDecodeError as error:
        raise InputError(forecast.name, "", not_utf8(error)) from None
    except FieldError as error:
        raise InputError(forecast.name, "".join(map(str, error.path)), str(error)) from None
    return Source(forecast.name, json.dumps(patch).encode())


@dataclass(frozen=True)
class _Axis:
    """The periods of the area's file."""

    start: datetime | None
    period: timedelta

    def period_at(self, moment: datetime | int, line: int) -> int:
        if isinstance(moment, int):
            return moment
        if self.start is None:
            reason = "give that a start, or number the rows from 0 in a column `period`"
            raise FieldError(f"has times, but the area's file has none: {reason}")
        period, rest = divmod(moment - self.start, self.period)
        if period < 0:
            reason = f"is before the area's file begins, at {time_text(self.start)}"
        elif rest:
            reason = f"is not when one of the periods of {self.period / _MINUTE:g} minutes begins"
        else:
            return period
        raise FieldError(f"{time_text(moment)} {reason}", f"line {line}")

    def name(self, period: int) -> str:
        return time_text(self.start + period * self.period) if self.start else f"period {period}"


def _patch(text: str, document: dict[str, Any], brief: Brief, notation: Notation) -> dict[str, Any]:
    start, series = document.get("start"), series_of(document)
    axis = _Axis(read_time(start) if start else None, brief.period_ms * MS)
    sheet = read_sheet(text, notation, Names(series))
    paths, spans = sheet.paths, _spans(sheet, axis, notation.row_minutes)
    changes: dict[Path, dict[int, float]] = defaultdict(dict)
    for (line, column), number in sheet.numbers.items():
        changes[paths[column]] |= dict.fromkeys(spans[line], number)

    is_pglib = "solver" not in document
    lists = {path: value for path, value in series.items() if isinstance(value, list)}
    known = max(map(len, lists.values()), default=brief.periods) if start else brief.periods
    known = int(document["time_periods"]) if is_pglib else known
    line, last = max(spans.items(), key=lambda span: span[1].stop)
    if last.stop > (MOST_PERIODS if start else known):
        raise FieldError(f"is beyond the {known} periods of the area's file", f"line {line}")

    has_times = isinstance(sheet.moments[line], datetime)
    patch: dict[str, Any] = {"start": start} if has_times else {}
    length = max(known, last.stop)
    if is_pglib and length > known:  # All its lists must have one length.
        patch["time_periods"] = length
        for path, value in lists.items():
            changes.setdefault(path, {})
            if path[-1] == "power_output_minimum" and not any(value):  # That is no forecast.
                series[path] = 0
    for path, numbers in changes.items():
        part, old = patch, series[path]
        for key in path[:-1]:
            part = part.setdefault(key, {})
        if path in lists and not is_pglib:
            part[path[-1]] = _spliced(path, old, numbers, max(len(old), max(numbers) + 1), axis)
        else:
            part[path[-1]] = _spliced(path, old, numbers, length, axis)
    return patch


def _spans(sheet: Sheet, axis: _Axis, row_minutes: float | None) -> dict[int, range]:
    """The periods that each line is for."""
    firsts = {line: axis.period_at(moment, line) for line, moment in sheet.moments.items()}
    count = 1.0 if row_minutes is None else row_minutes * _MINUTE / axis.period
    if count < 1 or count % 1:
        reason = f"--row-minutes must be a multiple of a period's {axis.period / _MINUTE:g} minutes"
        raise FieldError(reason)
    if row_minutes is None and firsts != sheet.moments:
        _check_is_not_coarser(firsts.values(), axis.period)
    for before, line in pairwise(sorted(firsts, key=firsts.__getitem__)):
        if firsts[line] < firsts[before] + count:
            raise FieldError(f"is for a period that line {before} has too", f"line {line}")
    return {line: range(first, first + int(count)) for line, first in firsts.items()}


def _check_is_not_coarser(periods: Iterable[int], period: timedelta) -> None:
    """An hourly forecast must not change just the first quarter of each hour."""
    step = period * math.gcd(*(later - first for first, later in pairwise(periods)))
    if period < min(step, _HOUR) and (step < _HOUR or not step % _HOUR):
        longer, own = min(step, _HOUR) / _MINUTE, period / _MINUTE
        choice = f"give --row-minutes {longer:g} or --row-minutes {own:g}"
        raise FieldError(f"has rows that could each be for several periods or for one: {choice}")


def _spliced(
    path: Path, old: Any, numbers: dict[int, float], length: int, axis: _Axis
) -> list[float | None]:
    values = dict(enumerate(old if isinstance(old, list) else [old] * length)) | numbers
    for period in range(length):
        if period not in values:
            reason = f"has no number for {axis.name(period)}, which is beyond the area's file"
            raise FieldError(
                f"{reason}: a forecast that adds periods must fill them", ".".join(path)
            )
    return [values[period] for period in range(length)]
