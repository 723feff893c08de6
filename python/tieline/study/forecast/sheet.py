"""The table in a CSV file: a row for each time, and a column for each series."""

import csv
import io
from dataclasses import dataclass
from datetime import timedelta, tzinfo
from itertools import islice, pairwise, zip_longest
from typing import NamedTuple

from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.errors import FieldError
from tieline.study.forecast.clock import Span, read_spans
from tieline.study.forecast.columns import Names
from tieline.study.forecast.numbers import Decimal, read_numbers
from tieline.study.forecast.time_header import TimeHeader, is_time_name
from tieline.study.forecast.titles import check_notes, check_titles, check_zones
from tieline.study.forecast.written_times import DateOrder, fault, parts_of, read_written
from tieline.study.usual_values import Path

_PERIOD = "period"
_MOST_TITLES = 30

_Rows = dict[int, list[str]]  # by their first lines


@dataclass(frozen=True)
class Notation:
    """What a file may leave in doubt."""

    zone: tzinfo | None = None
    dates: DateOrder | None = None
    decimal: Decimal | None = None
    row_minutes: float | None = None


class Cell(NamedTuple):
    line: int
    column: str

    def __str__(self) -> str:
        return f"line {self.line}, {self.column or 'time'}"


@dataclass(frozen=True)
class Sheet:
    paths: dict[str, Path]  # by column
    moments: dict[Cell, Span] | dict[Cell, int]  # of each row: its time, or its period's number
    numbers: dict[Cell, float]  # without the empty cells


@dataclass(frozen=True)
class _Table:
    header: list[str]
    when: list[int]  # the columns of the time
    rows: _Rows
    delimiter: str
    titles: _Rows


def read_sheet(text: str, notation: Notation, names: Names) -> Sheet:
    """Raises FieldError, with a line or a column for its field."""
    table = _table(text, names)
    header, when = table.header, table.when
    time_header = TimeHeader.read(header[k] for k in when)
    skipped = when + [k for k, name in enumerate(header) if _is_remark(name, names)]
    columns = [name for k, name in enumerate(header) if name and k not in skipped]
    for name in (name for name in columns if is_time_name(name) and not names.has(name)):
        reason = "give each row one time, in one column or in two for its date and its hour"
        raise FieldError(f"has times, and so has {time_header.name!r}: {reason}", f"column {name}")
    paths, cells, moments = names.paths(columns), {}, {}
    _check_quotes(_rows(text, table.delimiter), table)
    series = {k: paths[name] for k, name in enumerate(header) if name in paths}
    check_titles(table.titles, when, series, names)
    for line, row in table.rows.items():
        for k, (name, cell) in enumerate(zip_longest(header, row)):
            if cell and k not in skipped:
                if not name:
                    raise FieldError(f"{cell!r} is in a column without a name", f"line {line}")
                cells[Cell(line, name)] = cell
        _check_width(row, line, table)
        if any(Cell(line, name) in cells for name in columns):
            moments[Cell(line, time_header.name)] = _spaced(" ".join(row[k] for k in when))
    if not cells:
        raise FieldError("has no numbers")
    _check_captions(table, {place.line for place in moments}, time_header)
    last = max(place.line for place in moments)
    notes = table.titles | {line: row for line, row in table.rows.items() if line > last}
    check_notes(notes, [path for name, path in paths.items() if not names.unit_of(name)])
    numbers = read_numbers(cells, notation.decimal)
    if time_header.name.lower() != _PERIOD or any(map(parts_of, moments.values())):
        given = [[at for at in moments if Cell(at.line, name) in cells] for name in columns]
        return Sheet(paths, _spans(moments, given, time_header, notes, notation), numbers)
    for place, cell in moments.items():
        if not cell.isdecimal() or len(cell) > 9:
            raise fault(moments, place, "is not a period's number")
    return Sheet(paths, {place: int(cell) for place, cell in moments.items()}, numbers)


def _check_captions(table: _Table, with_numbers: set[int], header: TimeHeader) -> None:
    """Words in the time's column could say how to read the rows below them."""
    last = max(with_numbers)
    for line, row in table.rows.items():
        if line < last and line not in with_numbers:
            for cell in (_spaced(row[k]) for k in table.when):
                if any(map(str.isalpha, cell)) and not parts_of(cell):
                    reason = "is not a time: remove it, or put it in the header, as in `time (UTC)`"
                    raise FieldError(f"{cell!r} {reason}", str(Cell(line, header.name)))


def _spans(
    cells: dict[Cell, str],
    series: list[list[Cell]],
    header: TimeHeader,
    notes: _Rows,
    notation: Notation,
) -> dict[Cell, Span]:
    """What the file says of its zone counts for more than the operator's usual option."""
    zone = header.zone or notation.zone
    length = timedelta(minutes=notation.row_minutes) if notation.row_minutes else None
    written = read_written(cells, series, notation.dates, zone)
    spans = read_spans(cells, written, zone, length, notation.zone)
    for place, span in spans.items():
        if objection := header.objection(written[place].begins, span.begins, zone):
            raise fault(cells, place, objection)
    local = [span.begins for place, span in spans.items() if not written[place].begins.tzinfo]
    check_zones(notes, header, zone, local)
    return spans


def _spaced(text: str) -> str:
    """Some programs put a no-break space into a time."""
    return " ".join(text.split())


def _is_remark(column: str, names: Names) -> bool:
    return column.lower().startswith(COMMENT_PREFIX) and not names.has(column)


def _rows(text: str, delimiter: str) -> _Rows:
    reader = csv.reader(io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True)
    rows, line = {}, 1
    for row in reader:
        rows[line], line = row, reader.line_num + 1
    return rows


def _check_width(row: list[str], line: int, table: _Table) -> None:
    if any(table.header[len(row) :]) or len(row) <= max(table.when):
        raise FieldError("has fewer cells than the header", f"line {line}")
    could_be_split = any(
        a[-1:].isdecimal() and b[:1].isdecimal() and not parts_of(a) for a, b in pairwise(row)
    )
    if table.delimiter == "," and len(row) > len(table.header) and could_be_split:
        reason = "has more cells than the header: put any number with a comma in quotation marks"
        raise FieldError(reason, f"line {line}")


def _check_quotes(rows: _Rows, table: _Table) -> None:
    """A remark may have several lines, but a stray quotation mark must not make rows part of it."""
    is_numbered = table.header[table.when[0]].lower() == _PERIOD
    for line, row in rows.items():
        inner = (text for cell in row if "\n" in cell for text in cell.split("\n"))
        for pieces in (text.split(table.delimiter) for text in inner if table.delimiter in text):
            cells = [_spaced(piece.replace('"', "")) for piece in pieces]
            if any(parts_of(cell) or (is_numbered and cell.isdecimal()) for cell in cells):
                reason = "has a quotation mark that takes in the next row: remove it, or close it"
                raise FieldError(reason, f"line {line}")


def _table(text: str, names: Names) -> _Table:
    """Unlike a title, the header names series."""
    tables = []
    for delimiter in ";\t,":
        try:
            lines = {k: [*map(str.strip, row)] for k, row in _rows(text, delimiter).items()}
        except csv.Error:
            continue
        rows = {line: row for line, row in lines.items() if any(row)}
        for header_line, header in islice(rows.items(), _MOST_TITLES + 1):
            if len(header) > 1 and not any("date" in parts_of(_spaced(name)) for name in header):
                below = {line: row for line, row in rows.items() if line > header_line}
                places = (
                    _time_columns(header, row, names)
                    for row in islice(below.values(), _MOST_TITLES)
                )
                if when := next(filter(None, places), None):
                    padded = header + [""] * (max(when) + 1 - len(header))
                    titles = {k: [*map(_spaced, rows[k])] for k in rows if k < header_line}
                    tables.append(_Table(padded, when, below, delimiter, titles))
    if tables:
        return max(tables, key=lambda table: _rank(table, names))
    raise FieldError(
        "needs a header such as `time,demand`, above rows whose dates are written out, "
        "such as `2030-01-31T14:00Z,2100`"
    )


def _rank(table: _Table, names: Names) -> tuple[int, ...]:
    """A title may name a series too, but has no time below it. Of equals, the first counts."""
    header, first = table.header, next(iter(table.rows.values()))
    return any(map(names.has, header)), bool(_time_columns(header, first, names)), len(table.rows)


def _time_columns(header: list[str], row: list[str], names: Names) -> list[int]:
    """The date and the time of day may have a column each. Those named for it come first."""
    named = dict(enumerate(header))
    found = {k: parts for k, cell in enumerate(row) if (parts := parts_of(_spaced(cell)))}
    usable = [k for k in found if not _is_remark(named.get(k, ""), names)]
    usable.sort(key=lambda k: not is_time_name(named.get(k, "")))
    for k in usable:
        if "date" in found[k]:
            clocks = (k for k in usable if found[k] == {"clock"})
            return [k] if "clock" in found[k] else [k, *clocks][:2]
    return [k for k, name in named.items() if name.lower() == _PERIOD][:1]
