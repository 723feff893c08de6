"""From the coordinator's tasks to a solver's terms."""

from collections.abc import Sequence
from copy import copy
from typing import Self

import numpy as np

from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.common.arrays import Floats
from tieline.solvers.components import quantities
from tieline.solvers.money import typical_price
from tieline.solvers.problem import AreaProblem, TieEnd, Unit
from tieline.solvers.relaxation import Terms
from tieline.v1 import border_pb2
from tieline.v1.border_pb2 import Task

_QUOTED_TIE_WEIGHT = 0.3  # of the weight on net export, as in the coordinator's opening penalty
_LARGEST_TIE_MW = 10_000  # a higher limit is a way to write that there is none


class TermsReader:
    """Reads the tasks of one area."""

    def __init__(
        self,
        ties: Sequence[TieEnd],
        periods: int,
        own_price: float | None,
        dearest_price: float,
        settings: SearchSettings = DEFAULT_SETTINGS,
        least_shortfall_price: float = 0.0,
        market_flows: int = 0,
        line_margin_mw: float = 0,
    ) -> None:
        self._line_margin_mw = line_margin_mw
        self._is_tie = np.arange(len(ties) + market_flows)[:, None] < np.full(periods, len(ties))
        self._least_shortfall_price = least_shortfall_price
        self.shape, self.has_own_price = self._is_tie.shape, own_price is not None
        self.own_price, self._dearest_price, self._settings = own_price, dearest_price, settings
        limits_mw = (max(tie.maximum_mw.max(), -tie.minimum_mw.min()) for tie in ties)
        self._capacity_mw = sum(min(mw, _LARGEST_TIE_MW) for mw in limits_mw)

    @classmethod
    def of(cls, problem: AreaProblem, settings: SearchSettings = DEFAULT_SETTINGS) -> Self:
        of_components = (float(np.abs(each.price).max()) for each in quantities(problem.components))
        dearest_price = max([0.0, *map(_dearest_price, problem.units), *of_components])
        own_price = typical_price(problem.units)
        least_price = least_shortfall_price(problem, settings)
        flows = len(problem.market_flows.by_bus) if problem.market_flows else 0
        needs_margin = flows and len(problem.load_share) >= settings.large_network_buses
        margin_mw = settings.line_margin_mw if needs_margin else 0
        return cls(
            problem.ties,
            problem.periods,
            own_price,
            dearest_price,
            settings,
            least_price,
            flows,
            margin_mw,
        )

    def table(self, values: Sequence[float]) -> Floats:
        return np.array(values, dtype=float).reshape(self.shape)

    def for_task(self, task: Task, bound_multipliers: Floats) -> Self:
        """A reader whose shortfall is also dearer than the prices of the relaxation.

        A task with nothing fixed brings those prices. For any other they are the last bound's. Its
        own will not do: under a commitment that is short they rise to any price of shortfall.
        """
        highest = np.abs([*_relaxed_multipliers(task), *bound_multipliers.flat]).max(initial=0)
        least = self._settings.shortfall_in_border_prices * float(highest)
        reader = copy(self)
        reader._least_shortfall_price = max(self._least_shortfall_price, least)
        return reader

    def shortfall_price(self, task: Task) -> float:
        """A fleet's last MW can cost ten thousand times its typical one. While it fixes its units,
        an area leaves a shortfall for later rather than pay that."""
        settings = self._settings
        usual = settings.shortfall_in_typical_prices * self._price(task)
        usual = max(usual, self._least_shortfall_price)
        if task.HasField("fix"):
            return usual
        highest = max(usual, settings.shortfall_in_dearest_prices * self._dearest_price)
        return max(highest, settings.shortfall_in_premiums * max(task.confirm.premiums, default=0))

    def quadratic(self, task: Task, terms: border_pb2.Terms) -> Terms:
        """Terms under which the area weighs its own cost against its distance from the targets."""
        leads_to_plan = task.HasField("fix") or task.HasField("settle")
        return Terms(
            targets_mw=self.table(terms.targets_mw),
            multipliers=self.table(terms.multipliers),
            tie_weights=self.table(terms.tie_weights),
            net_weights=np.array(terms.net_weights),
            pin_price=0,
            shortfall_price=self.shortfall_price(task),
            may_burn=not leads_to_plan,
            line_margin_mw=leads_to_plan * self._line_margin_mw,
            line_margin_price=leads_to_plan * self._settings.line_margin_prices * self._price(task),
        )

    def exact(self, task: Task) -> Terms:
        """Terms under which the area meets its targets exactly, if the premium pays for it."""
        return Terms(
            targets_mw=self.table(task.confirm.targets_mw),
            multipliers=self.table(task.confirm.multipliers),
            tie_weights=np.zeros(self.shape),
            net_weights=np.zeros(self.shape[1]),
            pin_price=self.table(task.confirm.premiums),
            shortfall_price=self.shortfall_price(task),
        )

    def pinned(self, task: Task, exports_mw: Floats) -> Terms:
        """Terms under which the area keeps these exports unless that would leave it short."""
        price, zeros = self.shortfall_price(task), np.zeros(self.shape)
        pin_price = price / self._settings.shortfall_in_premiums
        return Terms(exports_mw, zeros, zeros, np.zeros(self.shape[1]), pin_price, price)

    def of_quote(self, task: Task) -> Terms:
        """Nobody knows a price yet, so the area trades with a neighbour much like itself."""
        price = self._price(task)
        weight = price / max(self._capacity_mw, 1)
        return Terms(
            targets_mw=self.table(task.quote.targets_mw),
            multipliers=np.where(self._is_tie, -price, 0.0),
            tie_weights=np.where(self._is_tie, _QUOTED_TIE_WEIGHT * weight, 0.0),
            net_weights=np.full(self.shape[1], weight),
            pin_price=0,
            shortfall_price=self.shortfall_price(task),
        )

    def _price(self, task: Task) -> float:
        return max(task.typical_price, self.own_price or 0) or 1.0


def _relaxed_multipliers(task: Task) -> Sequence[float]:
    """The multipliers at which a task solves with nothing fixed, if it does."""
    kind = task.WhichOneof("kind")
    if kind is None or kind in ("fix", "offer", "settle", "confirm"):
        return task.confirm.bound_multipliers
    body = getattr(task, kind)
    return getattr(body.terms if kind in ("price", "plan") else body, "multipliers", ())


def least_shortfall_price(
    problem: AreaProblem, settings: SearchSettings = DEFAULT_SETTINGS
) -> float:
    """No plan may have a shortfall, so it must never be cheaper than a shortage that is allowed."""
    return settings.shortfall_in_relief_prices * max((r.price for r in problem.reliefs), default=0)


def _dearest_price(unit: Unit) -> float:
    """The most that a MW from this unit can cost: on its curve, or starting it for one period."""
    if unit.maximum_mw <= 0:
        return 0.0
    mw, cost = unit.curve_mw.tolist(), unit.curve_cost.tolist()
    steepest = (cost[-1] - cost[-2]) / (mw[-1] - mw[-2]) if len(mw) > 1 else -np.inf
    start_cost = max((startup.cost for startup in unit.startups), default=0.0)
    return float(max(steepest, (cost[-1] + start_cost) / unit.maximum_mw))
