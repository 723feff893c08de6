"""From the coordinator's tasks to a solver's terms."""

from collections.abc import Sequence
from typing import Self

import numpy as np

from tieline.arrays import Floats
from tieline.solvers.money import typical_price
from tieline.solvers.problem import AreaProblem, TieEnd, Unit
from tieline.solvers.relaxation import Solution, Terms
from tieline.v1.border_pb2 import Task

# An area pays almost anything before it goes short, and misses any target first.
SHORTFALL_IN_TYPICAL_PRICES = 3000
SHORTFALL_IN_DEAREST_PRICES = 100
SHORTFALL_IN_PREMIUMS = 10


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
        """A fleet's last MW can cost ten thousand times its typical one. While it dives, an area
        leaves a shortfall for later rather than pay that."""
        usual = SHORTFALL_IN_TYPICAL_PRICES * self._price(task)
        highest = max(usual, SHORTFALL_IN_DEAREST_PRICES * self._dearest_price)
        if task.kind == Task.KIND_COMMIT:
            return min(usual * 4.0 ** min(task.variation, 20), highest)
        return max(highest, SHORTFALL_IN_PREMIUMS * max(task.premiums, default=0))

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
        """Terms under which the area meets its targets exactly, if the premium pays for it."""
        return Terms(
            targets_mw=self.table(task.targets_mw),
            multipliers=self.table(task.multipliers),
            tie_weights=np.zeros(self._shape),
            net_weights=np.zeros(self._shape[1]),
            pin_price=self.table(task.premiums),
            shortfall_price=self.shortfall_price(task),
        )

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


def _dearest_price(unit: Unit) -> float:
    """The most that a MW from this unit can cost: on its curve, or starting it for one period."""
    if unit.maximum_mw <= 0:
        return 0.0
    mw, cost = unit.curve_mw.tolist(), unit.curve_cost.tolist()
    steepest = (cost[-1] - cost[-2]) / (mw[-1] - mw[-2]) if len(mw) > 1 else -np.inf
    start_cost = max((startup.cost for startup in unit.startups), default=0.0)
    return float(max(steepest, (cost[-1] + start_cost) / unit.maximum_mw))
