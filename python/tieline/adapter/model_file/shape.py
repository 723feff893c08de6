"""Looking up a model's rows by variable, series and period."""

from collections.abc import Collection, Iterable
from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Bools

Terms = dict[int, float]  # coefficients, by variable or by row


class Shape:
    """A model whose periods have these `numbers`, and whose `exports` are these series."""

    def __init__(
        self, named: NamedMatrix, numbers: range, exports: Collection[str], period_hours: float
    ) -> None:
        self.named, self.matrix, self.numbers = named, named.matrix, numbers
        self._columns, self._exports = named.matrix.rows.tocsc(), exports
        self.exports = np.array([v for n in exports for v in named.numbered[n].values()], np.int64)
        self.period_hours, self.integers = period_hours, {*named.matrix.integers.tolist()}

    def having(self, **changes: Any) -> "Shape":
        return Shape(replace(self.named, **changes), self.numbers, self._exports, self.period_hours)

    def rows(self, variable: int | None) -> Terms:
        if variable is None:
            return {}
        entries = slice(*self._columns.indptr[variable : variable + 2])
        rows, weights = self._columns.indices[entries], self._columns.data[entries]
        return dict(zip(rows.tolist(), weights.tolist(), strict=True))

    def terms(self, row: int) -> Terms:
        rows = self.matrix.rows
        entries = slice(*rows.indptr[row : row + 2])
        return dict(zip(rows.indices[entries].tolist(), rows.data[entries].tolist(), strict=True))

    def constant(self, row: int) -> float:
        return float(min(self.matrix.row_lower[row], self.matrix.row_upper[row], key=abs))

    def among(self, variables: Iterable[int]) -> Bools:
        return np.isin(np.arange(len(self.names)), [*variables])

    def rows_with(self, variables: Bools) -> Bools:
        return np.asarray(abs(self.matrix.rows) @ variables > 0)

    def rows_of_only(self, variables: Bools) -> Bools:
        """The rows that have some of these, and nothing else but constants."""
        is_constant = self.is_fixed & ~self.has_period
        return self.rows_with(variables) & ~self.rows_with(~variables & ~is_constant)

    def variables_in(self, rows: Bools) -> Bools:
        return np.asarray(abs(self._columns).T @ rows > 0)

    def balances(self, before: int | None, level: int | None) -> list[int]:
        """The rows that lead from one level to the next, by way of some flows."""
        earlier, now = self.rows(before), self.rows(level)
        both = sorted(earlier.keys() & now)
        return [row for row in both if earlier[row] * now[row] < 0 and len(self.terms(row)) > 2]

    def recurs(self, row: int) -> bool:
        """Whether the period before or the next has a row of the same form."""
        terms = self.terms(row)
        for shift in -1, 1:
            moved = {self.moved(variable, shift): x > 0 for variable, x in terms.items()}
            for other in self.rows(next(iter(moved.keys() - terms), None)):
                signs = {variable: x > 0 for variable, x in self.terms(other).items()}
                if signs == moved and self.is_equation(other) == self.is_equation(row):
                    return True
        return False

    def moved(self, variable: int, shift: int) -> int | None:
        if self.number_of.get(variable) not in self.numbers:
            return variable
        return self.named.numbered[self.names[variable]].get(self.number_of[variable] + shift)

    def is_equation(self, row: int) -> bool:
        return bool(self.matrix.row_lower[row] == self.matrix.row_upper[row])

    def is_export(self, variable: int) -> bool:
        return self.names[variable] in self._exports

    @cached_property
    def powers(self) -> dict[str, float]:
        """By series, the MW that a unit lets the area export, as far as the rows calculate that.

        Exports are in MW. From their rows, one period's equations lead to the other powers: a bus's
        balance adds them up, and one of two variables converts a unit.
        """
        last, is_switch = self.numbers[-1], self.matrix.is_switch()
        found = dict.fromkeys(self._exports, 1.0)
        queue = [self.named.numbered[name][last] for name in self._exports]
        for known in queue:
            for row, weight in self.rows(known).items():
                terms = self.terms(row)
                own = {v: x for v, x in terms.items() if self.number_of.get(v) == last}
                if not (self.is_export(known) or (self.is_equation(row) and own == terms)):
                    continue
                converts = self.is_export(known) or sum(not is_switch[v] for v in own) == 2
                for variable, x in own.items():
                    if self.names[variable] not in found and (converts or abs(x) == abs(weight)):
                        found[self.names[variable]] = -x / weight * found[self.names[known]]
                        queue += [] if is_switch[variable] else [variable]
        return found

    @cached_property
    def names(self) -> list[str]:
        """Each variable's series, or its own name if it has none."""
        series = {v: name for name, each in self.named.numbered.items() for v in each.values()}
        return [series.get(v, name) for v, name in enumerate(self.named.variables)]

    @cached_property
    def number_of(self) -> dict[int, int]:
        return {v: number for each in self.named.numbered.values() for number, v in each.items()}

    @cached_property
    def index(self) -> dict[str, int]:
        return {name: variable for variable, name in enumerate(self.named.variables)}

    @cached_property
    def has_period(self) -> Bools:
        """By variable. One beyond the last period has one too."""
        return self.among(v for v, number in self.number_of.items() if number >= self.numbers[0])

    @cached_property
    def bounds(self) -> Matrix:
        """With the rows of one variable among its bounds."""
        return self.matrix.with_fewer_rows()

    @cached_property
    def is_fixed(self) -> Bools:
        return np.asarray(self.bounds.lower == self.bounds.upper)
