"""The table in a CSV file, whatever separates its cells and whatever stands above its header."""

import csv
import io
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice, pairwise
from typing import NamedTuple

from tieline.study.errors import FieldError
from tieline.study.forecast.written_times import parts_of

MOST_TITLES = 30

Rows = dict[int, list[str]]  # by their first lines


class Cell(NamedTuple):
    line: int
    column: str

    def __str__(self) -> str:
        return f"line {self.line}, {self.column or 'time'}"


class Table(NamedTuple):
    header: list[str]
    rows: Rows
    titles: Rows
    delimiter: str

    def records(self) -> Iterator[tuple[int, list[str]]]:
        """The rows, each at least as wide as the header. A line of words may lack separators."""
        for line, row in self.rows.items():
            is_prose = len(row) == 1 and re.fullmatch(rf"\D[^{self.delimiter}]*", row[0])
            if any(self.header[len(row) :]) and (not is_prose or parts_of(row[0])):
                raise FieldError("has fewer cells than the header", f"line {line}")
            is_wide = self.delimiter == "," and len(row) > len(self.header)
            pairs = (a[-1:] + b[:1] for a, b in pairwise(row) if a and b and not parts_of(a))
            if is_wide and any(map(str.isdecimal, pairs)):
                advice = "put any number with a comma in quotation marks"
                raise FieldError(f"has more cells than the header: {advice}", f"line {line}")
            yield line, row + [""] * (len(self.header) - len(row))


def read_table(text: str, rank: Callable[[Table], tuple[int, ...]]) -> Table:
    """The best of all ways to split the cells and to choose the header. Of equals, the first."""
    if not text.strip():
        raise FieldError("is empty")
    return max(_tables(text), key=rank, default=Table([], {}, {}, ","))


def _tables(text: str) -> Iterator[Table]:
    for delimiter in ";\t,":
        reader = csv.reader(io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True)
        rows, line = Rows(), 1
        with suppress(csv.Error):
            for row in reader:
                if any(cells := [cell.strip(" \t\N{NO-BREAK SPACE}") for cell in row]):
                    rows[line] = cells
                line = reader.line_num + 1
            for top, header in islice(rows.items(), MOST_TITLES + 1):
                below, above = ({k: rows[k] for k in rows if s * k > s * top} for s in (1, -1))
                yield Table(header, below, above, delimiter)
