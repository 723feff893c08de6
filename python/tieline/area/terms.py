"""From the coordinator's tasks to a solver's terms."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Self

import numpy as np

from tieline.area.problem import AreaProblem, TieEnd, Unit
from tieline.arrays import Floats
from tieline.solvers.money import typical_price
from tieline.solvers.relaxation import Solution, Terms
from tieline.v1.border_pb2 import Task

# An area pays almost anything before it misses a pinned target, and misses it before it goes short.
PIN_IN_TYPICAL_PRICES = 300
PIN_IN_DEAREST_PRICES = 10
SHORTFALL_IN_PIN_PRICES = 10
# If the targets come with multipliers, it pays no more than this over them to meet a target.
PREMIUM_IN_TYPICAL_PRICES = 1


class TermsReader:
    """Reads the tasks of one area."""

    def __init__(
        self, ties: Sequence[TieEnd], periods: int, own_price: float | None, dearest_price: float
    ) -> None:
        self._shape = len(ties), periods
        self._own_price, self._dearest_price = own_price, dearest_price
        self._capacity_mw = sum(max(tie.maximum_mw.max(), -tie.minimum_mw.min()) for tie in ties)

    @classmethod
    def of(cls, problem: AreaProblem) -> Self:
        dearest_price = max(map(_dearest_price, problem.units), default=0.0)
        return cls(problem.ties, problem.periods, typical_price(problem.units), dearest_price)

    def table(self, values: Sequence[float]) -> Floats:
        return np.array(values, dtype=float).reshape(self._shape)

    def shortfall_price(self, task: Task) -> float:
        """While it searches, an area leaves a shortfall to repair rather than pay anything."""
        searching = task.kind in (Task.KIND_COMMIT, Task.KIND_RECOMMIT)
        pin_price = self._pin_price(task) if searching else self._highest_pin_price(task)
        return SHORTFALL_IN_PIN_PRICES * pin_price

    def read(self, task: Task) -> Terms:
        if not task.typical_price:
            return self._opening(task)
        return Terms(
            targets_mw=self.table(task.targets_mw),
            multipliers=self.table(task.multipliers),
            tie_weights=self.table(task.tie_weights),
            net_weights=np.array(task.net_weights),
            pin_price=0,
            shortfall_price=self.shortfall_price(task),
        )

    def pinned(self, task: Task) -> Terms:
        """Terms under which the area meets its targets exactly, or comes as near as it can."""
        terms = Terms(
            targets_mw=self.table(task.targets_mw),
            multipliers=np.zeros(self._shape),
            tie_weights=np.zeros(self._shape),
            net_weights=np.zeros(self._shape[1]),
            pin_price=self._pin_price(task) * np.array(task.pin_shares or 1.0),
            shortfall_price=self.shortfall_price(task),
        )
        if not task.multipliers:
            return terms
        if task.pin_shares:
            return replace(terms, multipliers=self.table(task.multipliers))
        premium = PREMIUM_IN_TYPICAL_PRICES * task.typical_price
        return replace(terms, multipliers=self.table(task.multipliers), pin_price=premium)

    def multipliers_for(self, task: Task, solution: Solution) -> Floats:
        """The multipliers at which the solution's exports are the area's best answer."""
        if not task.typical_price and self._own_price is None:
            return np.zeros(self._shape)  # it would be a figure in no particular currency
        return -solution.marginal_cost

    def _opening(self, task: Task) -> Terms:
        """Nobody knows a price yet, so the area trades with a neighbour much like itself."""
        price = self._price(task)
        weight = price / max(self._capacity_mw, 1)
        return Terms(
            targets_mw=self.table(task.targets_mw),
            multipliers=np.full(self._shape, -price),
            tie_weights=np.full(self._shape, 0.3 * weight),
            net_weights=np.full(self._shape[1], weight),
            pin_price=0,
            shortfall_price=self.shortfall_price(task),
        )

    def _price(self, task: Task) -> float:
        return max(task.typical_price, self._own_price or 0) or 1.0

    def _pin_price(self, task: Task) -> float:
        """A fleet's last MW can cost ten thousand times its typical one. The area pays that to meet
        a target only after tries at lower prices have failed, which `variation` counts."""
        usual = PIN_IN_TYPICAL_PRICES * self._price(task)
        return min(usual * 4.0 ** min(task.variation, 20), self._highest_pin_price(task))

    def _highest_pin_price(self, task: Task) -> float:
        return max(
            PIN_IN_TYPICAL_PRICES * self._price(task), PIN_IN_DEAREST_PRICES * self._dearest_price
        )


def _dearest_price(unit: Unit) -> float:
    """The most that a MW from this unit can cost: on its curve, or starting it for one period."""
    if unit.maximum_mw <= 0:
        return 0.0
    slopes = np.diff(unit.curve_cost) / np.diff(unit.curve_mw)
    start_cost = max((startup.cost for startup in unit.startups), default=0.0)
    return float(slopes.max(initial=(unit.curve_cost[-1] + start_cost) / unit.maximum_mw))
