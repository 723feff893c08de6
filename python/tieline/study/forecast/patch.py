"""Splicing a forecast's numbers into the series of an area's file."""

import json
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple, Self

from tieline.study.documents import Source, not_utf8
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import MOST_PERIODS
from tieline.study.forecast.clock import Span
from tieline.study.forecast.columns import Names, is_line_limit, is_state, series_of
from tieline.study.forecast.means import least, mean, period_numbers, row_length, same
from tieline.study.forecast.numbered import COUNT_FROM
from tieline.study.forecast.sheet import Notation, Sheet, read_sheet
from tieline.study.forecast.table import Cell
from tieline.study.forecast.written_times import DAY, MINUTE
from tieline.study.timeline import Timeline
from tieline.study.times import DAY_MS, MS, read_time, time_text, unix_ms
from tieline.study.usual_values import (
    NOTE,
    Document,
    Note,
    Path,
    has,
    has_use_for_notes,
    notes_of,
    notes_on,
    put,
)
from tieline.v1.border_pb2 import Brief

_SUFFIXES = ".csv", ".tsv", ".txt"
_SET_LEVELS = "e_set", "state_of_charge_set"
_TWINS_PERIODS = "twin", "time_periods"
_NO_DATE = datetime(2000, 1, 1, tzinfo=UTC)  # stands in for the start of a file without one
_Spans = dict[int, Span]  # by line
Changes = dict[Path, dict[int, float]]  # by series, and then by period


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
    with faults_of(forecast):
        axis, series = Axis.of(document := file.decode(), brief), series_of(document)
        changes, patch = read_forecast(forecast, document, series, axis, notation, horizon_start)
        patch |= patch_of(changes, known_periods(document, series, axis), document, series, axis)
    return Source(forecast.name, json.dumps(patch).encode())


def read_forecast(
    table: Source,
    document: Document,
    series: dict[Path, Any],
    axis: "Axis",
    notation: Notation,
    horizon_start: Callable[[], datetime | None],
) -> tuple[Changes, Document]:
    """The table's numbers for an area's series, and the `start` that its patch must state."""
    known, limits = known_periods(document, series, axis), {*filter(is_line_limit, series)}
    changes, is_dated = read_changes(table, series, axis, notation, horizon_start, known, limits)
    return changes, {"start": document["start"]} if axis.start and is_dated else {}


def read_changes(
    table: Source,
    paths: Iterable[Path],
    axis: "Axis",
    notation: Notation,
    horizon_start: Callable[[], datetime | None],
    known: int = MOST_PERIODS,
    limits: Container[Path] = (),
) -> tuple[Changes, bool]:
    """The numbers that a table has for some series, and whether its rows stand for times.

    An axis without a start has only the `known` periods. The `limits` are never averaged.
    """
    with faults_of(table):
        sheet = read_sheet(table.content.decode(), notation, Names(paths, axis.file), axis.period)
        is_numbered = any(isinstance(moment, int) for moment in sheet.moments.values())
        origin = horizon_start() if is_numbered else None
        changes = _changes(sheet, _spans(sheet, axis, notation, origin), axis, known, limits)
    return changes, bool(origin or not is_numbered)


@contextmanager
def faults_of(table: Source) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise InputError(table.name, "", not_utf8(error)) from None
    except FieldError as error:
        raise InputError(table.name, "".join(map(str, error.path)), str(error)) from None


class Axis(NamedTuple):
    """The periods of the file that a table is for."""

    start: datetime | None
    period: timedelta
    horizon_periods: int
    file: str = "the area's file"  # as errors name it

    @classmethod
    def of(cls, document: Document, brief: Brief) -> Self:
        start = read_time(document["start"]) if document.get("start") else None
        return cls(start, brief.period_ms * MS, brief.periods)

    def span(self, numbers: range, origin: datetime | None, place: Cell) -> Span:
        """A number counts from the horizon's start, as it does in every command."""
        first, start = min(numbers.start, MOST_PERIODS), origin or self.start or _NO_DATE
        if origin and not self.start:
            horizon = Brief(periods=self.horizon_periods, period_ms=self.period // MS)
            horizon.start_unix_ms, horizon.day_ms = unix_ms(origin), DAY_MS
            located = Timeline.of(None, self.horizon_periods, horizon).locate()
            index, found = (row[numbers.start : numbers.stop] for row in located)
            if len(index) < len(numbers) or not found.all() or index[-1] < index[0]:
                raise FieldError(f"is beyond the periods of {self.file}", str(place))
            first, start = int(index[0]), _NO_DATE
        return Span(start + first * self.period, start + (first + len(numbers)) * self.period)


def known_periods(document: Document, series: dict[Path, Any], axis: Axis) -> int:
    if "solver" not in document:
        return int(document["time_periods"])
    lengths = (len(value) for value in series.values() if axis.start and isinstance(value, list))
    return max(lengths, default=axis.horizon_periods)


def patch_of(
    changes: Changes,
    known: int,
    document: Document,
    series: dict[Path, Any],
    axis: Axis,
    skipped: Container[Path] = (),
) -> Document:
    """Adds to `changes` the series that must grow with the file, unless they are `skipped`."""
    is_pglib = "solver" not in document
    lists = {path: value for path, value in series.items() if isinstance(value, list)}
    usual = notes_of(document) | {
        path: Note(series[path], is_implied=not has(document, path))
        for path in changes
        if path not in lists
    }
    patch: Document = {}
    length = max(known, *(max(numbers) + 1 for numbers in changes.values()))
    # Only an own solver knows which of its lists are series.
    fills_all = is_pglib or (document["solver"] == "pypsa" and length > known)
    if length > known:
        if is_pglib:  # All its lists must have one length.
            patch["time_periods"] = length
        for path in lists if fills_all else usual:
            if path not in skipped:
                changes.setdefault(path, {})
    ends = (max(numbers) + 1 for path, numbers in changes.items() if numbers and path[0] == "twin")
    if (end := max(ends, default=0)) > series.get(_TWINS_PERIODS, end):
        patch["twin"] = {"time_periods": end}  # Beside an own format, a twin has its own length.
    for path, numbers in changes.items():
        old = lists.get(path, [])
        if path in usual:
            old = old + [usual[path].value] * (length - len(old))
        elif is_pglib and path[-1] == "power_output_minimum" and not any(old):
            old = [0] * length  # That is no forecast.
        elif old[-1:] == [None] or (path[-1] in _SET_LEVELS and None in old):
            # Any other end may be meant to last, but a final level is for its own period.
            old = old + [None] * (length - len(old))
        own_length = length if fills_all else max(len(old), max(numbers, default=0) + 1)
        put(patch, path, spliced(path, old, numbers, own_length, axis))
        if path in usual:
            usual[path] = usual[path].after_table(len(lists.get(path, ())), own_length, numbers)
    if has_use_for_notes(document) and (
        noted := {path: usual[path] for path in changes if path in usual}
    ):
        patch[NOTE] = notes_on(patch, noted)
    return patch


def _spans(sheet: Sheet, axis: Axis, notation: Notation, origin: datetime | None) -> _Spans:
    numbers = {number for number in sheet.every_row.values() if isinstance(number, int)}
    count = notation.row_minutes * MINUTE / axis.period if notation.row_minutes else 1
    if numbers and count % 1:
        reason = f"--row-minutes must be a multiple of a period's {axis.period / MINUTE:g} minutes"
        raise FieldError(reason)
    # Periods count from 0, as in every command. But many files begin with 1, and end with 24.
    if len(numbers) > 1 and min(numbers) and notation.count_from is None:
        ends_a_day = not max(numbers) * axis.period % DAY or max(numbers) == axis.horizon_periods
        if min(numbers) == 1 or ends_a_day:
            raise FieldError(COUNT_FROM, "column period")
    spans = {}
    for place, at in sheet.moments.items():
        if isinstance(at, Span) and not axis.start:
            reason = "give that a start, or number the rows from 0 in a column `period`"
            raise FieldError(f"has times, but {axis.file} has none: {reason}")
        if isinstance(at, int) and (at := at - (notation.count_from or 0)) < 0:
            raise FieldError("is 0, despite --count-from 1", str(place))
        span = at if isinstance(at, Span) else axis.span(range(at, at + int(count)), origin, place)
        if axis.start and span.begins < axis.start:
            reason = f"is before {axis.file} begins, at {time_text(axis.start)}"
            raise FieldError(f"{time_text(span.begins)} {reason}", str(place))
        spans[place.line] = span
    return spans


def _changes(
    sheet: Sheet, spans: _Spans, axis: Axis, known: int, limits: Container[Path]
) -> Changes:
    start, changes = axis.start or _NO_DATE, {}
    limit = start + (MOST_PERIODS if axis.start else known) * axis.period
    for line in (line for line, span in spans.items() if (span.ends or span.begins + MS) > limit):
        raise FieldError(f"is beyond the {known} periods of {axis.file}", f"line {line}")
    columns = {
        path: rows
        for column, path in sheet.paths.items()
        if (rows := {at: spans[k] for k in spans if (at := Cell(k, column)) in sheet.numbers})
    }
    timed = {place: span for place, span in sheet.every_row.items() if isinstance(span, Span)}
    for path, rows in columns.items():
        length = row_length(rows, timed, axis.period)
        joining = least if path in limits else same if is_state(path) else mean
        changes[path] = period_numbers(rows, sheet.numbers, start, axis.period, length, joining)
    return changes


def spliced(
    path: Path, old: list[float | None], numbers: dict[int, float], length: int, axis: Axis
) -> list[float | None]:
    values = dict(enumerate(old)) | numbers
    if (k := next((k for k in range(length) if k not in values), None)) is not None:
        name = time_text(axis.start + k * axis.period) if axis.start else f"period {k}"
        reason = f"has no number for {name}: a forecast that adds periods must fill them"
        raise FieldError(reason, ".".join(path))
    return [values[period] for period in range(length)]
