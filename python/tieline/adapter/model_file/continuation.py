"""How a model goes on from the published plans, on a new day and after a gap.

A model without a start begins again at each midnight. Its opening levels are those of the first day
only, and to use them again would refill its stores.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tieline.adapter import Area
from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.carried import Carried
from tieline.adapter.model_file.file import STAYS, InAGap
from tieline.adapter.model_file.past import Past, Range
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import Level
from tieline.study.own_file import repeats_daily


class Continuation:
    """One run's. A model with a start has the last word on whatever it fixes."""

    def __init__(
        self, shape: Shape, carried: Carried, levels: Mapping[str, Level], area: Area
    ) -> None:
        self._shape, self._levels, self._kept = shape, levels, area.from_period
        self.past, self._repeats = Past(shape, area), repeats_daily(area)
        self.earlier: dict[int, Range] = {}  # the variables that the past decides
        self.openings = carried.openings
        self.cycles: dict[str, float] = {}  # the level at which each began, where the past has it
        self._shifts = np.zeros(len(shape.matrix.row_lower))
        for variable, (series, lag, in_a_gap) in carried.openings.items():
            found = self._range(series, self._kept + lag, in_a_gap)
            if found and (self._repeats or not self._is_set(variable)):
                self.earlier[variable] = found
        for level in levels.values():
            left = self.past.level(level, self._kept + 1)
            if left is not None and level.name not in carried.as_stated:
                self._open(level, left)
        for series, in_a_gap in (dict.fromkeys(levels, STAYS) | carried.in_a_gap).items():
            self._pass_gap(series, in_a_gap)

    def _range(self, series: str, back: int, in_a_gap: InAGap) -> Range | None:
        past, level = self.past, self._levels.get(series)
        value = past.level(level, back) if level else past.value(series, back)
        return None if value is None else past.after_gap(series, back, value, in_a_gap)

    def _is_set(self, variable: int) -> bool:
        shape = self._shape
        return bool(shape.is_fixed[variable]) or any(
            shape.is_equation(row) and shape.is_fixed[[*shape.terms(row).keys() - {variable}]].all()
            for row in shape.rows(variable)
        )

    def _open(self, level: Level, left: float) -> None:
        """Where no variable has the opening: a cycle is to end where it now begins."""
        last = level.ends.get(self._shape.numbers[-1], -1)
        if level.cycle and (self._repeats or not self._is_set(last)):
            self.cycles[level.name] = left
            for row in level.cycle:
                self._shifts[row] -= self._shape.terms(row)[last] * left
        elif level.stated.first_inflow is not None and self._repeats and level.first_balances():
            for row, shift in level.shifts(left).items():
                self._shifts[row] += shift

    def _pass_gap(self, series: str, in_a_gap: InAGap) -> None:
        """A gap may cover the model's own first periods, which have no stated values."""
        shape, variables = self._shape, self._shape.named.numbered.get(series, {})
        for back in self.past.gap[: max(self._kept + 1 - self.past.gap.start, 0)]:
            if (variable := variables.get(shape.numbers[self._kept - back])) is not None:
                self.earlier[variable] = self._range(series, back, in_a_gap) or (0, 0)

    def applied_to(self, matrix: Matrix) -> Matrix:
        lower, upper, rows = matrix.lower.copy(), matrix.upper.copy(), matrix.rows.copy()
        for variable, (low, high) in self.earlier.items():
            lower[variable], upper[variable] = low, high
        shape, decided = self._shape, [*self.earlier]
        for name, left in self.cycles.items():  # The first balance now has a number in its place.
            decided.append(last := self._levels[name].ends[shape.numbers[-1]])
            lower[last] = upper[last] = left
            rows[self._levels[name].cycle, last] = 0
        rows.eliminate_zeros()
        matrix = replace(matrix, lower=lower, upper=upper, rows=rows).shifted(self._shifts)
        # These only state or limit what the variables were on the first day.
        return matrix.without(shape.rows_of_only(shape.among(decided)))
