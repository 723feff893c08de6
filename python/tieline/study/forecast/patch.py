"""Splicing a forecast's numbers into the series of an area's file."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta
from itertools import pairwise

from tieline.study.documents import Source, not_utf8
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import MOST_PERIODS
from tieline.study.forecast.clock import Span
from tieline.study.forecast.columns import Names, series_of
from tieline.study.forecast.sheet import Cell, Notation, Sheet, read_sheet
from tieline.study.timeline import Timeline
from tieline.study.times import DAY_MS, MS, read_time, time_text, unix_ms
from tieline.study.usual_values import NOTE, Document, Path, notes_on, put, usual_values
from tieline.v1.border_pb2 import Brief

_SUFFIXES = ".csv", ".tsv", ".txt"
_SET_LEVELS = "e_set", "state_of_charge_set"
_MINUTE, _HOUR = timedelta(minutes=1), timedelta(hours=1)


def is_forecast(source: Source) -> bool:
    return source.name.lower().endswith(_SUFFIXES) and not source.content.lstrip().startswith(b"{")


def forecast_patch(
    forecast: Source,
    file: Source,
    brief: Brief,
    notation: Notation,
    horizon_start: Callable[[], datetime | None],
) -> Source:
    """The JSON Merge Patch that sets the forecast's numbers, and leaves all others as they are.

    `horizon_start` says when period 0 begins, if the study has times. Only numbered rows need it.
    """
    try:
        document = file.decode()
        start = read_time(document["start"]) if document.get("start") else None
        axis = _Axis(start, brief.period_ms * MS, brief.periods)
        sheet = read_sheet(forecast.content.decode(), notation, Names(series_of(document)))
        patch = _patch(sheet, document, axis, notation.row_minutes, horizon_start)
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
    horizon_periods: int

    def of_time(self, span: Span, place: Cell) -> range:
        first = self._period_at(span.begins, place)
        return range(first, self._period_at(span.ends, place) if span.ends else first + 1)

    def of_numbers(self, numbers: range, horizon_start: datetime | None, place: Cell) -> range:
        """A number counts from the horizon's start, as it does in every command."""
        if horizon_start is None:
            return numbers
        if self.start:
            first = self._period_at(
                horizon_start + min(numbers.start, MOST_PERIODS) * self.period, place
            )
            return range(first, first + len(numbers))
        horizon = Brief(
            start_unix_ms=unix_ms(horizon_start),
            period_ms=self.period // MS,
            periods=self.horizon_periods,
            day_ms=DAY_MS,
        )
        located = Timeline.of(None, self.horizon_periods, horizon).locate()
        index, found = (row[numbers.start : numbers.stop] for row in located)
        if len(index) < len(numbers) or not found.all() or index[-1] < index[0]:
            raise FieldError("is beyond the periods of the area's file", str(place))
        return range(int(index[0]), int(index[-1]) + 1)

    def _period_at(self, moment: datetime, place: Cell) -> int:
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
        raise FieldError(f"{time_text(moment)} {reason}", str(place))

    def name(self, period: int) -> str:
        return time_text(self.start + period * self.period) if self.start else f"period {period}"


def _patch(
    sheet: Sheet,
    document: Document,
    axis: _Axis,
    row_minutes: float | None,
    horizon_start: Callable[[], datetime | None],
) -> Document:
    is_numbered = any(isinstance(moment, int) for moment in sheet.moments.values())
    origin = horizon_start() if is_numbered else None
    spans = _spans(sheet, axis, row_minutes, origin)
    series, is_pglib = series_of(document), "solver" not in document
    lists = {path: value for path, value in series.items() if isinstance(value, list)}
    known = axis.horizon_periods
    if is_pglib:
        known = int(document["time_periods"])
    elif axis.start:
        known = max(map(len, lists.values()), default=known)
    line, last = max(spans.items(), key=lambda span: span[1].stop)
    if last.stop > (MOST_PERIODS if axis.start else known):
        raise FieldError(f"is beyond the {known} periods of the area's file", f"line {line}")

    changes: dict[Path, dict[int, float]] = defaultdict(dict)
    for (line, column), number in sheet.numbers.items():
        changes[sheet.paths[column]] |= dict.fromkeys(spans[line], number)
    usual = usual_values(document) | {path: series[path] for path in changes if path not in lists}
    patch: Document = {}
    if axis.start and (origin or not is_numbered):
        patch["start"] = document["start"]
    length = max(known, last.stop)
    # Only an own solver knows which of its lists are series.
    fills_all = is_pglib or (document["solver"] == "pypsa" and length > known)
    if length > known:
        if is_pglib:  # All its lists must have one length.
            patch["time_periods"] = length
        for path in lists if fills_all else usual:
            changes.setdefault(path, {})
    for path, numbers in changes.items():
        old = lists.get(path, [])
        if path in usual:
            old = old + [usual[path]] * (length - len(old))
        elif is_pglib and path[-1] == "power_output_minimum" and not any(old):
            old = [0] * length  # That is no forecast.
        elif old[-1:] == [None] or (path[-1] in _SET_LEVELS and None in old):
            # Any other end may be meant to last, but a final level is for its own period.
            old = old + [None] * (length - len(old))
        own_length = length if fills_all else max(len(old), max(numbers, default=0) + 1)
        put(patch, path, _spliced(path, old, numbers, own_length, axis))
    if axis.start and (noted := {path: usual[path] for path in changes if path in usual}):
        patch[NOTE] = notes_on(patch, noted)
    return patch


def _spans(
    sheet: Sheet, axis: _Axis, row_minutes: float | None, horizon_start: datetime | None
) -> dict[int, range]:
    """The periods that each line is for."""
    count = 1.0 if row_minutes is None else row_minutes * _MINUTE / axis.period
    if count < 1 or count % 1:
        reason = f"--row-minutes must be a multiple of a period's {axis.period / _MINUTE:g} minutes"
        raise FieldError(reason)
    spans, without_end = {}, []
    for place, moment in sheet.moments.items():
        if isinstance(moment, int):
            spans[place.line] = axis.of_numbers(
                range(moment, moment + int(count)), horizon_start, place
            )
        else:
            spans[place.line] = axis.of_time(moment, place)
            without_end += [spans[place.line].start] * (moment.ends is None)
    _check_is_not_coarser(without_end, axis.period)
    for before, line in pairwise(sorted(spans, key=lambda line: spans[line].start)):
        if spans[line].start < spans[before].stop:
            raise FieldError(f"is for a period that line {before} has too", f"line {line}")
    return spans


def _check_is_not_coarser(periods: Iterable[int], period: timedelta) -> None:
    """An hourly forecast must not change just the first quarter of each hour."""
    step = period * math.gcd(*(later - first for first, later in pairwise(periods)))
    if period < min(step, _HOUR) and (step < _HOUR or not step % _HOUR):
        longer, own = min(step, _HOUR) / _MINUTE, period / _MINUTE
        choice = f"give --row-minutes {longer:g} or --row-minutes {own:g}"
        raise FieldError(f"has rows that could each be for several periods or for one: {choice}")


def _spliced(
    path: Path, old: list[float | None], numbers: dict[int, float], length: int, axis: _Axis
) -> list[float | None]:
    values = dict(enumerate(old)) | numbers
    for period in range(length):
        if period not in values:
            reason = f"has no number for {axis.name(period)}, which is beyond the area's file"
            raise FieldError(
                f"{reason}: a forecast that adds periods must fill them", ".".join(path)
            )
    return [values[period] for period in range(length)]
