"""What a model says of the time before its first period, and how a new day takes that over.

A model without a start begins again at each midnight. Its opening levels are those of the first day
only, and to use them again would refill its stores.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from functools import cached_property

import numpy as np

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints
from tieline.study.errors import FieldError

# How far the first period's inflow may be from the second's, in median changes between periods.
# See journal/bug-h385-consistent-roll-refused.md.
_INFLOW_STEPS = 4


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

    def setting(self, carried: Collection[int]) -> Bools:
        """The rows that only state what these variables were on the first day."""
        sizes = abs(self._matrix.rows)
        is_carried = np.isin(np.arange(len(self._named.variables)), list(carried))
        return np.asarray((sizes @ is_carried > 0) & (sizes @ ~is_carried == 0))

    def _is_level(self, variables: Mapping[int, int]) -> bool:
        """Whether a balance carries it on, with no whole number in it as a status would have.

        A balance that lets it spill looks like a ramp, but an output also serves the demand.
        """
        first, second, third = (self._rows(variables, period) for period in range(3))
        serves = any(len(self._members(row)) > 1 for row in second.keys() - first - third.keys())
        return any(
            self._is_equation(row)
            or (not serves and len(self._members(row)) > 2 and first[row] * second[row] < 0)
            for row in first.keys() & second
            if not np.isin(self._members(row), self._matrix.integers).any()
        )

    def _is_cyclic(self, variables: Mapping[int, int]) -> bool:
        """Whether the first period's balance of energy begins from the last level."""
        shared = self._rows(variables, 0).keys() & self._rows(variables, len(self._numbers) - 1)
        return len(self._numbers) > 2 and any(len(self._members(row)) > 2 for row in shared)

    def _opens_at(self, variables: Mapping[int, int], level: float) -> bool:
        """Whether its opening constant is this level, with no inflow or a likely one."""
        stated = np.array(self._stated(variables))
        likely = [(level, 0.0)]
        for kept, inflows in self._balances(variables):
            margin = _INFLOW_STEPS * float(np.median(abs(np.diff(inflows)))) if inflows[1:] else 0
            likely += [(share * level + inflows[0], margin) for share in (1, kept)]
        return any((abs(stated - mwh) <= margin + TOLERANCE_MW).any() for mwh, margin in likely)

    def _stated(self, variables: Mapping[int, int]) -> list[float]:
        """The constants that may hold the opening level. A limit that recurs is none of them."""
        first, second = self._rows(variables, 0), self._rows(variables, 1)
        recurring = {self._shape(row) for row in second.keys() - first}
        stated = [
            (self._constant(row) - self._fixed_terms[row]) / first[row]
            for row in first.keys() - second
            if self._shape(row) not in recurring
            and (self._is_equation(row) or len(self._members(row)) > 1)
        ]
        variable = variables[self._numbers[0]]
        lower, upper = self._matrix.lower[variable], self._matrix.upper[variable]
        return stated or ([float(lower)] if lower == upper else [])

    def _balances(self, variables: Mapping[int, int]) -> Iterator[tuple[float, list[float]]]:
        """For each kind of row that carries it on: the share that is kept, and the inflows."""
        kept: dict[frozenset[str], float] = {}
        inflows = defaultdict(list)
        for period in range(1, len(self._numbers)):
            before, now = self._rows(variables, period - 1), self._rows(variables, period)
            for row in sorted(before.keys() & now):
                if before[row] * now[row] < 0 and len(members := self._members(row)) > 2:
                    kind = frozenset(self._names[v] for v in members)
                    inflows[kind].append(self._constant(row) / now[row])
                    if period == 1:
                        kept[kind] = -before[row] / now[row]
        return ((share, inflows[kind]) for kind, share in kept.items())

    def _shape(self, row: int) -> tuple[bool, tuple[tuple[str, bool], ...]]:
        """What a row has in common with its like in other periods: its series and their signs."""
        entries = self._matrix.rows[[row]]
        terms = zip(entries.indices, entries.data, strict=True)
        return self._is_equation(row), tuple(sorted((self._names[v], x > 0) for v, x in terms))

    @cached_property
    def _fixed_terms(self) -> Floats:
        """By row, the sum over fixed variables of no series, such as `initial_level`."""
        bounds = self._matrix.with_fewer_rows()
        values = np.where(bounds.lower == bounds.upper, bounds.lower, 0)
        values[[v for each in self._series.values() for v in each.values()]] = 0
        return np.asarray(self._matrix.rows @ values)

    @cached_property
    def _names(self) -> list[str]:
        """Each variable's series, or its own name if it has none."""
        series = {v: name for name, each in self._named.numbered.items() for v in each.values()}
        return [series.get(v, name) for v, name in enumerate(self._named.variables)]

    def _members(self, row: int) -> Ints:
        rows = self._matrix.rows
        return np.asarray(rows.indices[rows.indptr[row] : rows.indptr[row + 1]], np.int64)

    def _is_equation(self, row: int) -> bool:
        return bool(self._matrix.row_lower[row] == self._matrix.row_upper[row])

    def _rows(self, variables: Mapping[int, int], period: int) -> dict[int, float]:
        """The coefficients of a series' variable of one period, by row."""
        if (variable := variables.get(self._numbers[0] + period)) is None:
            return {}
        entries = slice(*self._columns.indptr[variable : variable + 2])
        rows, weights = self._columns.indices[entries], self._columns.data[entries]
        return {int(row): float(x) for row, x in zip(rows, weights, strict=True) if x}

    def _constant(self, row: int) -> float:
        return float(min(self._matrix.row_lower[row], self._matrix.row_upper[row], key=abs))
