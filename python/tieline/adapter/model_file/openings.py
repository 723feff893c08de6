"""What a model says of the time before its first period, and how a new day takes that over.

A model without a start begins again at each midnight. Its opening levels are those of the first day
only, and to use them again would refill its stores.
"""

from collections.abc import Collection, Mapping

import numpy as np

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats
from tieline.study.errors import FieldError


class Openings:
    """A model whose periods have these `numbers`."""

    def __init__(self, named: NamedMatrix, numbers: range) -> None:
        self._named, self._matrix, self._numbers = named, named.matrix, numbers
        self._series = {name: each for name, each in named.numbered.items() if numbers[0] in each}
        self._columns = named.matrix.rows.tocsc()

    def variables(self) -> Bools:
        """Those that lead into a series, such as `lake_0` before periods 1 to 24."""
        is_opening = np.zeros(len(self._named.variables), bool)
        for variables in self._series.values():
            is_opening[[v for number, v in variables.items() if number < self._numbers[0]]] = True
        return is_opening

    def carried(
        self, past: Mapping[str, Floats], stores: Collection[str] | None
    ) -> dict[int, float]:
        """The values, by variable, that make a new day follow from the past.

        Raise FieldError if a store's opening level is a constant that contradicts the past.
        """
        values, first, last = {}, self._numbers[0], self._numbers[-1]
        for name in (name for name in self._series if name in past):
            variables, left = self._series[name], float(past[name][-1])
            if first - 1 in variables:
                values[variables[first - 1]] = left
            elif not (self._is_level(variables) if stores is None else name in stores):
                continue
            elif last + 1 in variables:  # Its levels are those at which the periods begin.
                closing = past.get(self._named.variables[variables[last + 1]], past[name])
                values[variables[first]] = float(closing[-1])
            elif self._is_cyclic(variables):
                values[variables[last]] = left
            elif not self._opens_at(variables, left):
                raise FieldError(
                    f"is missing, so the model would begin again at its stated level of {name}, "
                    f"though the latest plan leaves {left:g}: give the file a start, and a model "
                    "that covers the run. If that is no level, list those that are in `stores`",
                    "start",
                )
        return values

    def _is_level(self, variables: Mapping[int, int]) -> bool:
        """Whether an equation carries it on, with no whole number in it as a status would have."""
        matrix = self._matrix
        return any(
            matrix.row_lower[row] == matrix.row_upper[row]
            and not np.isin(matrix.rows[[row]].indices, matrix.integers).any()
            for row in self._rows(variables, 0).keys() & self._rows(variables, 1)
        )

    def _is_cyclic(self, variables: Mapping[int, int]) -> bool:
        """Whether the first period's balance of energy begins from the last level."""
        shared = self._rows(variables, 0).keys() & self._rows(variables, len(self._numbers) - 1)
        return len(self._numbers) > 2 and any(self._matrix.rows[[row]].nnz > 2 for row in shared)

    def _opens_at(self, variables: Mapping[int, int], level: float) -> bool:
        """Whether its first row has this constant, with or without the next period's inflow."""
        first, second = self._rows(variables, 0), self._rows(variables, 1)
        stated = [self._constant(row) / first[row] for row in first.keys() - second]
        inflows = [0, *(self._constant(row) / second[row] for row in first.keys() & second)]
        return bool((abs(np.subtract.outer(stated, inflows) - level) <= TOLERANCE_MW).any())

    def _rows(self, variables: Mapping[int, int], period: int) -> dict[int, float]:
        """The coefficients of a series' variable of one period, by row."""
        if (variable := variables.get(self._numbers[0] + period)) is None:
            return {}
        entries = slice(*self._columns.indptr[variable : variable + 2])
        rows, weights = self._columns.indices[entries], self._columns.data[entries]
        return {int(row): float(x) for row, x in zip(rows, weights, strict=True) if x}

    def _constant(self, row: int) -> float:
        return float(min(self._matrix.row_lower[row], self._matrix.row_upper[row], key=abs))
