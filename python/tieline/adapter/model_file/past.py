"""What the published plans say of the time before a run's first open period."""

from functools import cached_property

import numpy as np

from tieline.adapter import Area
from tieline.adapter.model_file.file import AS_STATED, InAGap, Moves
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import Level
from tieline.common.solver_interface import CLOSING, GAP, HISTORY

LACKED = f"{HISTORY}lacked/"  # begins a series that is 1 where the model lacked the one so named
OPENING = f"{HISTORY}opening/"  # begins one that has the level at which a store's day began
# Begins one that is 1 where a plan has all of a store's levels, so that their zeros are true ones.
NOTED = f"{HISTORY}noted/"

Range = tuple[float, float]


class Past:
    """A period is named by how far `back` it lies, where 1 is the one before the first open one."""

    def __init__(self, shape: Shape, area: Area) -> None:
        self._shape, self._series, self._hours = shape, area.past, area.period_hours
        self._kept = area.from_period

    def value(self, name: str, back: int) -> float | None:
        row = self._series.get(name, ())
        return float(row[-back]) if 0 < back <= len(row) else None

    @cached_property
    def gap(self) -> range:
        """The periods of the latest gap, for which there was no plan."""
        marks = self._series.get(GAP, np.zeros(0))[::-1]
        if not marks.any():
            return range(0)
        back = int(np.flatnonzero(marks)[0])
        return range(back + 1, back + 1 + int(marks[back]))

    def after_gap(self, name: str, back: int, value: float, rule: InAGap) -> Range | None:
        """What a series can have been, given its last planned value. None leaves it to the model.

        This is the rule of area/model/gap_rules.py, for a unit whose limits have been stated.
        """
        if back not in self.gap:
            return value, value
        if not isinstance(rule, Moves):
            return None if rule == AS_STATED else (0, 0)
        periods = self.gap.stop - back
        if rule.rests and not round(value, 3):
            running = np.flatnonzero(self._series[name][::-1][self.gap.stop - 1 :].round(3))
            known = max(len(self._series[name]) - self.gap.stop + 1, 1)
            periods -= np.clip(rule.rests - (running[0] if running.size else known), 0, periods)
        falls_by = rule.moves_by if rule.falls_by is None else rule.falls_by
        variables = [*self._shape.named.numbered.get(name, {}).values()]
        least = self._shape.matrix.lower[variables].min(initial=value)
        most = self._shape.matrix.upper[variables].max(initial=value)
        return max(value - periods * falls_by, least), min(value + periods * rule.moves_by, most)

    def level(self, level: Level, back: int) -> float | None:
        """A store's level as a period ended, or None if that period's model lacked the store."""
        name, shift, numbers = level.name, level.shift, self._shape.numbers
        if back in self.gap and self.value(name, self.gap.stop + 1) is not None:
            back = self.gap.stop
        if self.value(name, back) is None:
            return self._opening(level) if back == self._kept + 1 else None
        days_last = numbers[: max(round(24 / self._hours), 1)][-1]
        number = numbers[self._kept - back] if back <= self._kept else days_last
        was_number = level.added == level.ends.get(number, -1)  # to the builds before those notes
        if self.value(LACKED + name, back) and (not shift or number - 1 in level.ends):
            is_last = was_number and not (shift or self.value(LACKED + name, back + 1))
            return self._by_balance(level, back, number) if is_last else None
        if (closing := self.value(CLOSING * shift + name, back)) or self.value(NOTED + name, back):
            return closing
        # The earliest have no closing levels, which shows if the next beginnings contradict those.
        closings = self._series.get(CLOSING * shift + name)
        has_none = closings is None or (any(self._series[name][1:]) and not any(closings))
        return self._by_balance(level, back, number) if was_number or has_none else 0

    def _opening(self, level: Level) -> float | None:
        """On the first day, that which the day's first plan chose."""
        if self.value(level.name, self._kept) is None:
            return None
        if self.value(NOTED + level.name, 1):
            return self.value(OPENING + level.name, 1)
        return (
            self.value(level.name, self._kept)
            if level.shift and level.opening is not None
            else None
        )

    def _by_balance(self, level: Level, back: int, number: int) -> float | None:
        shape, rows = self._shape, level.balances(number) or level.lone_balances(number, number)
        if not rows:
            return None
        terms = shape.terms(rows[0])
        weight, rest = terms.pop(level.ends[number]), 0.0
        for variable, x in terms.items():
            name, earlier = shape.names[variable], number - shape.number_of.get(variable, number)
            rest += x * (self.value(name, back + earlier - level.shift * (name == level.name)) or 0)
        variables = [v for v in level.ends.values() if v != level.added or shape.is_fixed[v]]
        limits = shape.bounds.lower[variables].min(), shape.bounds.upper[variables].max()
        return float(np.clip((shape.constant(rows[0]) - rest) / weight, *limits))
