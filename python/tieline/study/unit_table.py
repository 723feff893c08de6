"""A CSV table of measurements, with a row for each unit or store."""

import json
import re
from collections.abc import Callable, Collection
from datetime import datetime, timedelta
from typing import Any

from tieline.common.known_fields import COMMENT_PREFIX, suggestion
from tieline.study import measurements
from tieline.study.documents import Source, not_utf8
from tieline.study.errors import FieldError, InputError
from tieline.study.forecast.clock import read_spans
from tieline.study.forecast.numbers import read_numbers
from tieline.study.forecast.sheet import Notation
from tieline.study.forecast.table import Cell, Table, read_table
from tieline.study.forecast.time_header import TimeHeader
from tieline.study.forecast.written_times import read_written
from tieline.study.measurements import MEASURED, Document, Place
from tieline.study.times import time_text

_UNIT, _TIMES, _NUMBERS = "unit", ("at", "since"), ("mw", "level_mwh")
_COLUMNS = _UNIT, "at", "on", "mw", "since", "level_mwh"
_FLAGS = {"1": 1, "true": 1, "on": 1, "yes": 1, "0": 0, "false": 0, "off": 0, "no": 0}
_PERIOD = re.compile(r"-\d{1,6}|\d{1,4}")  # Five digits are a spreadsheet's number for a date.


def _field(column: str) -> str:
    """A column of times may add its zone, as in `at (UTC)`."""
    word = re.split(r"[ (\[]", column.lower())[0]
    return word if word in _TIMES else column.lower()


def _rank(table: Table) -> tuple[int, ...]:
    fields = {*map(_field, table.header)}
    return (len(fields & {*_COLUMNS}) * (_UNIT in fields),)


def is_unit_table(source: Source) -> bool:
    """For a CSV file. No forecast has `unit` beside another of these, but `Unit;MW` is a title."""
    text = source.content[:100_000].decode(errors="replace")
    fields = {*map(_field, read_table(text, _rank).header)} if _UNIT in text.lower() else set()
    return _UNIT in fields and bool(fields & {*_COLUMNS} - {_UNIT, "mw"})


def unit_patch(
    source: Source,
    file: Document,
    notation: Notation,
    period: timedelta,
    horizon_start: Callable[[], datetime | None],
) -> Source:
    """The JSON Merge Patch that states the table's measurements.

    `horizon_start` says when period 0 begins, if the study has times. Only periods need it.
    """
    if not measurements.takes_measurements(file):
        raise InputError(source.name, "", "is for an area in the built-in format, or in PyPSA's")
    try:
        cells = named_cells(read_table(source.content.decode(), _rank), _COLUMNS, _field)
        values = _values(cells, notation, period, horizon_start)
        patch = _patch(cells, values, file)
    except UnicodeDecodeError as error:
        raise InputError(source.name, "", not_utf8(error)) from None
    except FieldError as error:
        raise InputError(source.name, "".join(map(str, error.path)), str(error)) from None
    return Source(source.name, json.dumps(patch).encode())


def named_cells(
    table: Table, columns: Collection[str], field: Callable[[str], str]
) -> dict[Cell, str]:
    """Those that are not empty. `field` says which of the columns a name in the header means."""
    for line, row in table.titles.items():
        if not row[0].startswith("sep="):  # A title could name another zone, or kW.
            raise FieldError("must be the header: remove whatever is above that", f"line {line}")
    names = [n for n in table.header if n and not n.lower().startswith(COMMENT_PREFIX)]
    for name in names:
        if field(name) not in columns:
            reason = f"is none of {', '.join(columns)}: to skip it, begin its name with x-"
            raise FieldError(reason, f"column {name}")
        if [*map(field, names)].count(field(name)) > 1:
            raise FieldError("appears twice", f"column {name}")
    cells = {}
    for line, row in table.records():
        for name, cell in zip([*table.header, *[""] * len(row)], row, strict=False):
            if cell and not name:
                raise FieldError(f"{cell!r} is in a column without a name", f"line {line}")
            if cell and name in names:
                cells[Cell(line, name)] = cell
    return cells


def _values(
    cells: dict[Cell, str],
    notation: Notation,
    period: timedelta,
    horizon_start: Callable[[], datetime | None],
) -> dict[Cell, Any]:
    def of(*fields: str) -> dict[Cell, str]:
        return {at: cell for at, cell in cells.items() if _field(at.column) in fields}

    values: dict[Cell, Any] = {**read_numbers(of(*_NUMBERS), notation.decimal)}
    for at, cell in of("on").items():
        values[at] = _FLAGS.get(re.sub(r"[.,]0+$", "", cell.lower()))
        if values[at] is None:
            raise FieldError(f"{cell!r} is neither 0 nor 1", str(at))
    times = of(*_TIMES)
    first = notation.count_from or 0
    periods = {at: int(cell) - first for at, cell in times.items() if _PERIOD.fullmatch(cell)}
    start = horizon_start() if periods else None
    values |= {at: time_text(start + n * period) if start else n for at, n in periods.items()}
    times = {at: cell for at, cell in times.items() if at not in periods}
    written = read_written(times, [], notation.dates, notation.zone) if times else {}
    for at, shown in written.items():
        header = TimeHeader.read(f"time {at.column[len(_field(at.column)) :]}")
        zone = header.zone(notation.zone)
        span = read_spans(times, {at: shown}, zone, None, notation.zone)[at]
        if span.ends:
            raise FieldError(f"{times[at]!r} must be one time", str(at))
        if reason := header.objection(span.begins, shown.begins.tzinfo, notation.zone):
            raise FieldError(f"{times[at]!r} {reason}", str(at))
        values[at] = time_text(span.begins)
    return values


def _patch(cells: dict[Cell, str], values: dict[Cell, Any], file: Document) -> Document:
    places: dict[str, list[Place]] = {}
    for place in measurements.places(file, file.get("solver")):
        places.setdefault(place.name, []).append(place)
    names = {at.line: cell for at, cell in cells.items() if _field(at.column) == _UNIT}
    # A row with only a name could be a footer, which could name another zone.
    rows: dict[int, Document] = {line: {} for line, name in names.items() if name not in places}
    for at, value in values.items():
        rows.setdefault(at.line, {})[_field(at.column)] = value
    if not rows:
        raise FieldError("has no measurements")
    patch: Document = {}
    for line, row in sorted(rows.items()):
        name, where = names.get(line, ""), f"line {line}"
        found = places.get(name, [])
        found = [p for p in found if len(found) == 1 or p.is_store == ("level_mwh" in row)]
        if len(found) != 1:
            what = "more than one store" if found else "no thermal unit or store"
            raise FieldError(f"{name!r} names {what}{suggestion(name, places)}", where)
        if name in (table := patch.setdefault(found[0].table, {})):
            raise FieldError(f"{name!r} has a row already", where)
        if "at" not in row:
            raise FieldError("is missing", f"{where}, at")
        table[name] = {MEASURED: row}
    return patch
