"""What a model says of the time before its first period, and how a new day takes that over.

A model without a start begins again at each midnight. Its opening levels are those of the first day
only, and to use them again would refill its stores.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from tieline.adapter.model_file.shape import Shape
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats
from tieline.study.errors import FieldError


@dataclass(frozen=True)
class Carried:
    """What makes a new day follow from the past."""

    values: dict[int, float] = field(default_factory=dict)  # by variable
    shifts: dict[int, float] = field(default_factory=dict)  # of the limits, by row
    # What was left in each store that opens at a constant which is not known to fit that.
    refilled: dict[str, float] = field(default_factory=dict)

    def check(self) -> None:
        for name, left in self.refilled.items():
            raise FieldError(
                f"is missing, so the model would begin again at its stated level of {name}, and "
                f"the latest plan leaves {left:g}. To go on from that, say how much of its first "
                f'balance\'s constant is inflow, as in "first_inflows": {{"{name}": 0}}. Or give '
                "the file a start, and a model that covers the run. If that is no level, list "
                "those that are in `stores`",
                "start",
            )


class Openings:
    """Those of one model."""

    def __init__(self, shape: Shape) -> None:
        self._shape, self._matrix, self._numbers = shape, shape.matrix, shape.numbers

    def variables(self) -> Bools:
        """Those that lead into a series, such as `lake_0` before periods 1 to 24."""
        is_opening = np.zeros(len(self._matrix.costs), bool)
        for variables in self._shape.series.values():
            is_opening[[v for number, v in variables.items() if number < self._numbers[0]]] = True
        return is_opening

    def carried(
        self,
        past: Mapping[str, Floats],
        levels: Collection[str],
        first_inflows: Mapping[str, float],
    ) -> Carried:
        carried, first, last = Carried(), self._numbers[0], self._numbers[-1]
        for name in (name for name in self._shape.series if name in past):
            variables, left = self._shape.series[name], float(past[name][-1])
            if first - 1 in variables:
                carried.values[variables[first - 1]] = left
            elif name not in levels and name not in first_inflows:
                continue
            elif last + 1 in variables:  # Its levels are those at which the periods begin.
                closing = past.get(self._shape.named.variables[variables[last + 1]], past[name])
                carried.values[variables[first]] = float(closing[-1])
            elif self._is_cyclic(variables):
                carried.values[variables[last]] = left
            elif name in first_inflows:
                carried.shifts.update(self._shifts(name, left, first_inflows[name]))
            elif not self._opens_at(variables, left):
                carried.refilled[name] = left
        return carried

    def setting(self, carried: Collection[int]) -> Bools:
        """The rows that only state what these variables were on the first day."""
        sizes = abs(self._matrix.rows)
        is_carried = np.isin(np.arange(len(self._matrix.costs)), list(carried))
        return np.asarray((sizes @ is_carried > 0) & (sizes @ ~is_carried == 0))

    def rows(self, name: str) -> list[int]:
        """Those whose constant has a store's opening level and its first inflow."""
        variables, first = self._shape.series.get(name, {}), self._numbers[0]
        if first + 1 not in variables:
            return []
        return self._shape.first_balances(variables[first], variables[first + 1])

    def _shifts(self, name: str, left: float, inflow: float) -> dict[int, float]:
        shape, matrix, rows = self._shape, self._matrix, self.rows(name)
        weights = shape.rows(shape.series[name][self._numbers[0]])
        stated = max(
            (limit - self._fixed_terms[row]) / weights[row]
            for row in rows
            for limit in (matrix.row_lower[row], matrix.row_upper[row])
            if np.isfinite(limit)
        )
        change = self._kept(shape.series[name]) * left + inflow - stated
        return {row: change * weights[row] for row in rows}

    def _is_cyclic(self, variables: Mapping[int, int]) -> bool:
        """Whether the first period's balance of energy begins from the last level."""
        first, last = variables[self._numbers[0]], variables.get(self._numbers[-1])
        return len(self._numbers) > 2 and bool(self._shape.balances(last, first))

    def _opens_at(self, variables: Mapping[int, int], level: float) -> bool:
        """Whether its constant is just this level, or that and the inflow of every other period."""
        fitting = [level]
        for inflows in self._inflows(variables):
            if np.ptp(inflows) <= TOLERANCE_MW:
                fitting += [share * level + inflows[0] for share in (1, self._kept(variables))]
        return any(abs(a - b) <= TOLERANCE_MW for a in self._stated(variables) for b in fitting)

    def _stated(self, variables: Mapping[int, int]) -> list[float]:
        """The numbers that may hold the opening level. A limit that recurs is none of them."""
        shape, variable = self._shape, variables[self._numbers[0]]
        first, second = shape.rows(variable), shape.rows(variables.get(self._numbers[0] + 1))
        recurring, stated = {shape.kind(row) for row in second.keys() - first}, []
        for row in first.keys() - second:
            is_limit = len(shape.terms(row)) == 1 and not shape.is_equation(row)
            if shape.kind(row) not in recurring and not is_limit:
                fixed = -self._fixed_terms[row] / first[row]
                stated += [fixed + shape.constant(row) / first[row], *filter(None, [fixed])]
        lower, upper = self._matrix.lower[variable], self._matrix.upper[variable]
        return stated or ([float(lower)] if lower == upper else [])

    def _kept(self, variables: Mapping[int, int]) -> float:
        """The share of a level that lasts a period."""
        shape = self._shape
        first, second = (variables.get(self._numbers[0] + period) for period in range(2))
        rows = shape.balances(first, second)
        return -shape.rows(first)[rows[0]] / shape.rows(second)[rows[0]] if rows else 1

    def _inflows(self, variables: Mapping[int, int]) -> list[list[float]]:
        """Those after the first period, for each kind of row that limits the level from above."""
        shape, matrix = self._shape, self._matrix
        inflows: dict[object, list[float]] = {}
        for number in self._numbers[1:]:
            weights = shape.rows(variables.get(number))
            for row in shape.balances(variables.get(number - 1), variables.get(number)):
                limit = (matrix.row_upper if weights[row] > 0 else matrix.row_lower)[row]
                if np.isfinite(limit) and (
                    number == self._numbers[1] or shape.kind(row) in inflows
                ):
                    inflows.setdefault(shape.kind(row), []).append(limit / weights[row])
        return list(inflows.values())

    @cached_property
    def _fixed_terms(self) -> Floats:
        """By row, the sum over fixed variables of no series, such as `initial_level`."""
        bounds = self._matrix.with_fewer_rows()
        values = np.where(bounds.lower == bounds.upper, bounds.lower, 0)
        values[[v for each in self._shape.series.values() for v in each.values()]] = 0
        return np.asarray(self._matrix.rows @ values)
