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
from tieline.common.arrays import Bools
from tieline.study.own_file import repeats_daily


class Continuation:
    """One run's. A model with a start has the last word on whatever it fixes."""

    def __init__(
        self, shape: Shape, carried: Carried, levels: Mapping[str, Level], area: Area
    ) -> None:
        self._shape, self._levels, self._kept = shape, levels, area.from_period
        self._past, self._repeats = Past(shape, area), repeats_daily(area)
        self.earlier: dict[int, Range] = {}  # the variables that the past decides
        self.openings = [*carried.openings]
        self._finals: dict[int, float] = {}  # of the cycles
        self._shifts = np.zeros(len(shape.matrix.row_lower))
        self._opened: list[tuple[int, int]] = []  # the terms that have become constants
        for variable, (series, lag, in_a_gap) in carried.openings.items():
            found = self._range(series, self._kept + lag, in_a_gap)
            # Once its period is past, the plan says where a level at the beginning was.
            is_past = self._kept and shape.names[variable] == series and shape.has_period[variable]
            if found and not is_past and (self._repeats or not self._is_set(variable)):
                self.earlier[variable] = found
        for level in levels.values():
            left = self._past.level(level, self._kept + 1)
            if left is not None and level.name not in carried.as_stated:
                self._open(level, left)
        for series, in_a_gap in (dict.fromkeys(levels, STAYS) | carried.in_a_gap).items():
            self._pass_gap(series, in_a_gap)
        for level in levels.values() if 0 < self._past.gap.start <= self._kept else ():
            self._restart_sum(level, shape.numbers[self._kept - self._past.gap.start])

    def _range(self, series: str, back: int, in_a_gap: InAGap) -> Range | None:
        past, level = self._past, self._levels.get(series)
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
            self._finals[last] = left
            for row in level.cycle:
                self._shifts[row] -= self._shape.terms(row)[last] * left
                self._opened.append((row, last))
        elif level.stated.first_inflow is not None and self._repeats and level.first_balances():
            for row, shift in level.shifts(left).items():
                self._shifts[row] += shift

    def _pass_gap(self, series: str, in_a_gap: InAGap) -> None:
        """A gap may cover the model's own first periods, which have no stated values."""
        shape, level = self._shape, self._levels.get(series)
        variables = level.ends if level else shape.named.numbered.get(series, {})
        for back in self._past.gap[: max(self._kept + 1 - self._past.gap.start, 0)]:
            if (variable := variables.get(shape.numbers[self._kept - back])) is not None:
                self.earlier[variable] = self._range(series, back, in_a_gap) or (0, 0)

    def _restart_sum(self, level: Level, number: int) -> None:
        """If each level adds up all flows since the opening, those of a gap must not count."""
        shape, first = self._shape, self._shape.numbers[0]
        for row in [] if level.chain else level.lone_balances(number, first)[:1]:
            terms, matrix = shape.terms(row), shape.matrix
            limit = min(matrix.row_lower[row], matrix.row_upper[row], key=abs) + self._shifts[row]
            off = sum(x * self._value(v) for v, x in terms.items()) - limit
            for later in range(number + 1, shape.numbers.stop):
                for each in level.lone_balances(later, first):
                    weight = shape.terms(each)[level.ends[later]]
                    self._shifts[each] += off * weight / terms[level.ends[number]]

    def _value(self, variable: int) -> float:
        """Of one that is past, or has no period."""
        shape = self._shape
        if variable in self.earlier or not shape.has_period[variable]:
            return self.earlier.get(variable, shape.bounds.lower[[variable]])[0]
        back = shape.numbers[0] + self._kept - shape.number_of[variable]
        return self._past.value(shape.names[variable], back) or 0

    def applied_to(self, matrix: Matrix) -> Matrix:
        lower, upper, rows = matrix.lower.copy(), matrix.upper.copy(), matrix.rows.copy()
        for variable, (low, high) in self.earlier.items():
            lower[variable], upper[variable] = low, high
        lower[[*self._finals]] = upper[[*self._finals]] = [*self._finals.values()]
        for row, variable in self._opened:
            rows[row, variable] = 0
        rows.eliminate_zeros()
        outdated = self._outdated()
        row_lower = np.where(outdated, -np.inf, matrix.row_lower + self._shifts)
        row_upper = np.where(outdated, np.inf, matrix.row_upper + self._shifts)
        limits = {"row_lower": row_lower, "row_upper": row_upper}
        return replace(matrix, lower=lower, upper=upper, rows=rows, **limits)

    def _outdated(self) -> Bools:
        """The rows that only state or limit what these variables were on the first day.

        An equation that sets something else by them still holds.
        """
        shape = self._shape
        is_decided = np.isin(np.arange(len(shape.names)), [*self.earlier, *self._finals])
        is_earlier = np.isin(np.arange(len(shape.names)), [*self.earlier])
        is_equation = shape.matrix.row_lower == shape.matrix.row_upper
        sets_another = is_equation & shape.rows_with(~is_decided & ~shape.is_fixed)
        only_limits = shape.rows_with(is_earlier) & ~shape.rows_with(shape.has_period & ~is_earlier)
        has_others = shape.rows_with(~is_decided)
        return np.asarray(
            (only_limits & ~sets_another) | (shape.rows_with(is_decided) & ~has_others)
        )
