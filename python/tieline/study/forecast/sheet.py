"""The table in a CSV file: a row for each time, and a column for each series."""

import csv
import io
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, tzinfo
from itertools import islice, zip_longest
from typing import NamedTuple

from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.errors import FieldError
from tieline.study.forecast.clock import CLOCK, DATED, DateOrder, read_times
from tieline.study.forecast.columns import Names, Path
from tieline.study.forecast.numbers import Decimal, read_numbers

_PERIOD = "period"
_MOST_TITLES = 30

_Rows = dict[int, list[str]]  # by line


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
        return f"line {self.line}, {self.column}"


@dataclass(frozen=True)
class Sheet:
    paths: dict[str, Path]  # by column
    moments: dict[int, datetime] | dict[int, int]  # by line: a time, or a period's number
    numbers: dict[Cell, float]  # without the empty cells


def read_sheet(text: str, notation: Notation, names: Names) -> Sheet:
    """Raises FieldError, with a line or a column for its field."""
    header, when, rows = _table(text, names.has)
    remarks = [k for k, name in enumerate(header) if name.startswith(COMMENT_PREFIX)]
    paths = names.paths([name for k, name in enumerate(header) if name and k not in when + remarks])
    cells, moments = {}, {}
    for line, row in rows.items():
        if any(header[len(row) :]) or len(row) <= max(when):
            raise FieldError("has fewer cells than the header", f"line {line}")
        for k, (name, cell) in enumerate(zip_longest(header, row)):
            if cell and k not in when + remarks:
                if not name:
                    raise FieldError(f"{cell!r} is in a column without a name", f"line {line}")
                cells[Cell(line, name)] = cell
                moments[line] = " ".join(row[k] for k in when)
    if not cells:
        raise FieldError("has no numbers")
    numbers = read_numbers(cells, notation.decimal)
    if header[when[0]].lower() != _PERIOD or any(map(DATED.fullmatch, moments.values())):
        return Sheet(paths, read_times(moments, notation.zone, notation.dates), numbers)
    for line, cell in moments.items():
        if not cell.isdecimal() or len(cell) > 9:
            raise FieldError(f"{cell!r} is not a period's number", f"line {line}")
    return Sheet(paths, {line: int(cell) for line, cell in moments.items()}, numbers)


def _table(text: str, is_series: Callable[[str], bool]) -> tuple[list[str], list[int], _Rows]:
    """The header, its time columns and its rows. Unlike a title, the header names series."""
    tables = []
    for delimiter in ";\t,":
        reader = csv.reader(io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True)
        try:
            lines = [(reader.line_num, [cell.strip() for cell in row]) for row in reader]
        except csv.Error:
            continue
        rows = {line: row for line, row in lines if any(row)}
        for header_line, header in islice(rows.items(), _MOST_TITLES + 1):
            if len(header) > 1 and not any(map(DATED.fullmatch, header)):
                below = {line: row for line, row in rows.items() if line > header_line}
                places = (
                    _time_columns(header, row) for row in islice(below.values(), _MOST_TITLES)
                )
                if when := next(filter(None, places), None):
                    tables.append((header + [""] * (max(when) + 1 - len(header)), when, below))
    if tables:
        return max(tables, key=lambda table: _rank(table[0], table[2], is_series))
    raise FieldError(
        "needs a header such as `time,demand`, above rows whose dates are written out, "
        "such as `2030-01-31T14:00Z,2100`"
    )


def _rank(header: list[str], rows: _Rows, is_series: Callable[[str], bool]) -> tuple[int, ...]:
    """Of two headers the first counts, so that no row is ever taken for a title."""
    first = next(iter(rows.values()))
    return any(map(is_series, header)), bool(_time_columns(header, first)), len(rows)


def _time_columns(header: list[str], row: list[str]) -> list[int]:
    """The date and the time of day may have a column each."""
    for k, cell in enumerate(row):
        if dated := DATED.fullmatch(cell):
            clocks = (k for k, cell in enumerate(row) if CLOCK.fullmatch(cell))
            return [k] if dated[2] else [k, *clocks][:2]
    return [k for k, name in enumerate(header) if name.lower() == _PERIOD][:1]
