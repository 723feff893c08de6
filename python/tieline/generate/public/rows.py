"""A row of a MATPOWER table, whose numbers are checked as they are read."""

import math
from dataclasses import dataclass
from typing import Any

from tieline.study import InputError


@dataclass(frozen=True)
class Row:
    """Rows are numbered from 1, and columns have the names of MATPOWER's manual."""

    file: str
    table: str
    number: int
    columns: dict[str, float]

    def error(self, reason: str) -> InputError:
        return InputError(self.file, f"mpc.{self.table}", f"row {self.number} {reason}")

    def get(self, column: str) -> float:
        """A table may end before its optional columns, which then count as 0."""
        return self.columns.get(column, 0.0)

    def finite(self, column: str) -> float:
        if not math.isfinite(self.columns.get(column, math.nan)):
            raise self.error(f"has no finite {column}")
        return self.columns[column]

    def whole(self, column: str) -> int:
        if self.finite(column) % 1:
            raise self.error(f"has a {column} that is not a whole number")
        return int(self.columns[column])

    def range(self, least: str, most: str) -> tuple[float, float]:
        """Either end may be infinite."""
        low, high = self.get(least), self.get(most)
        if not low <= high or low == math.inf or high == -math.inf:
            raise self.error(f"has nothing between its {least} of {low:g} and {most} of {high:g}")
        return low, high


def rows_of(file: str, frames: Any, table: str) -> list[Row]:
    """`frames` has the tables as matpowercaseframes names their columns."""
    records = getattr(frames, table).to_dict("records") if table in frames.attributes else []
    return [Row(file, table, number, record) for number, record in enumerate(records, 1)]
