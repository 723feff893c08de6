"""The whole interface between Tieline and an operator's own engine.

An `Engine` takes bids and returns a whole plan. A `Solver` is an engine that can also be relaxed.

Every series covers the open periods only, those that the run may change, numbered from 0.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from tieline.common.arrays import Floats

# Begins the name of each series that a plan has only so that later runs can go on from it.
HISTORY = "history/"
# Begins the values at the periods' ends, of a model file's series that has their beginnings.
CLOSING = f"{HISTORY}closing/"
# After a gap between two horizons, each series of `Area.past` has kept its last value. This further
# one then ends with the gap's length in periods, so that no ramp need reach across it.
GAP = "history/periods/gap"


@dataclass(frozen=True)
class Area:
    """What an engine is built from. It does not change during a run."""

    file: dict[str, Any]  # the area's file, with the scenario's patch applied
    ties: Sequence[str]  # the names of the area's ties
    periods: int  # how many are open
    from_period: int  # where the first of them is in the file's own series
    period_hours: float
    # The published plans' series before the first open period, so `past[name][-1]` is the latest
    # value. Empty if the run starts from the file's own initial conditions.
    past: Mapping[str, Floats]
    start: datetime | None = None  # when the first open period begins, in a study with times
    # Those of `ties` that can carry nothing. A tie that has been removed from the grid stays among
    # them while the horizon has its past flows, so the file need not know them.
    closed_ties: Sequence[str] = ()
    # Always 0 and empty: no run plans a period that has passed, and `past` has an adopted tail.
    passed_periods: int = 0
    left_by_tail: Mapping[str, float] = field(default_factory=dict)

    def series(self, value: ArrayLike) -> Floats:
        """The open periods of a series in the file, which is one number or one a period."""
        values, end = np.asarray(value, dtype=float), self.from_period + self.periods
        if values.ndim == 0:
            return np.full(self.periods, values)
        if values.ndim > 1 or len(values) < end or (len(values) > end and "start" not in self.file):
            raise ValueError(f"a series must have {end} periods for this run, not {len(values)}")
        return values[self.from_period : end]


class Step(NamedTuple):
    """Any amount from 0 to `mw` may be taken, at this price for each MW in one period."""

    mw: float
    price: float


class Bid(NamedTuple):
    """What the neighbour at one tie offers in one period:

        export = base_mw + (MW taken from the steps `above`) - (MW taken from the steps `below`)

    The area is paid for the steps above, whose prices fall, and pays for the steps below, whose
    prices rise from the first price above. So the cheapest plan takes them in their order.
    """

    base_mw: float
    above: Sequence[Step]
    below: Sequence[Step]

    @property
    def min_mw(self) -> float:
        return self.base_mw - sum(step.mw for step in self.below)

    @property
    def max_mw(self) -> float:
        return self.base_mw + sum(step.mw for step in self.above)


@dataclass(frozen=True)
class Dispatch:
    """A whole plan, as it would be published."""

    exports_mw: Mapping[str, Floats]
    plan: Mapping[str, Floats]


class OutOfTimeError(Exception):
    """Raise this if time ran out before there was any plan. The call is repeated with more."""


@dataclass(frozen=True)
class Call:
    """Minimise the area's own cost, plus what it pays for steps, less what it is paid for them."""

    bids: Mapping[str, Sequence[Bid]]  # by tie, one for each open period
    time_limit_s: float  # return the best plan found by then
    warm_start: Dispatch | None = None  # the plan with which this same call ran out of time
    # Only if the area has a twin. `warm_start` is then the engine's latest plan, for nearly the
    # same bids. It may keep that plan's unit commitment and solve only the dispatch.
    may_redispatch: bool = False


@dataclass(frozen=True)
class Result:
    """The answer to a Call: a whole plan, which the area could follow as it is."""

    exports_mw: Mapping[str, ArrayLike]  # by tie; an import is negative
    plan: Mapping[str, ArrayLike]  # any named series
    # By tie: what one more MW for one period would cost at its bus, with the commitment fixed.
    prices: Mapping[str, ArrayLike] | None = None
    bound: float | None = None  # proven: no plan gives less of what the call minimises
    # Whether the time limit ended the search. Such a plan is used only within 2% of its `bound`.
    # One with a wider or unknown gap needs this, unless the area's file has `always_finishes`.
    timed_out: bool | None = None
    relative_gap: float | None = None  # the search's own, such as 0.01, if there is no `bound`
    redispatched: bool = False  # it kept the unit commitment, as the call allowed


class Charge(NamedTuple):
    """One linear constraint on the area's exports, with variables and costs of its own:

        sum(sign * export[tie][period] for tie, period, sign in exports) = target_mw + sum(blocks)

    Each block is a continuous variable between its two bounds that costs its price a MW. Together
    the charges are the ties' limits and ramps, the neighbours' prices and the run's penalty.
    """

    exports: Sequence[tuple[str, int, int]]  # tie, period, sign
    target_mw: float
    blocks: Sequence[tuple[float, float, float]]  # lowest MW, highest MW, price


class WeightedSum(NamedTuple):
    """In each period, the sum of some exports and of some of the plan's series, each weighted."""

    exports: Mapping[str, float]
    series: Mapping[str, float]


class Line(NamedTuple):
    """A line or transformer. Its reactance is in the unit that grid.json uses for the ties."""

    from_bus: str
    to_bus: str
    reactance: float
    limit_mw: Floats
    # For a phase shifter: its flow is the difference in angle over the reactance, less this.
    shift_mw: Floats | None = None


class Network(NamedTuple):
    """An area's DC network."""

    lines: Mapping[str, Line]  # by the name of the plan's series that is the line's flow
    tie_bus: Mapping[str, str]


@dataclass(frozen=True)
class Request:
    """Minimise the area's own cost plus the blocks' costs.

    Between the requests of one run only the charges' numbers change, not how many there are nor
    their `exports`. So a solver may keep its model, and start from its last basis.
    """

    charges: Sequence[Charge]
    fixed: Sequence[tuple[str, int, int]]  # decision, period, and the 0 or 1 that it must take
    whole: bool  # the other decisions must be 0 or 1; if not, they may be anything between
    # Only for a solver that has a `network`. A charge may name one of these in place of a tie.
    market_flows: Mapping[str, WeightedSum] = field(default_factory=dict)
    # Only for a solver that `can_ignore_costs`: minimise the blocks' costs alone.
    ignore_costs: bool = False
    time_limit_s: float = math.inf  # return the best solution found by then
    warm_start: Dispatch | None = None  # the plan with which this same request ran out of time


@dataclass(frozen=True)
class Solution:
    """The answer to a Request."""

    exports_mw: Mapping[str, ArrayLike]  # by tie; an import is negative
    plan: Mapping[str, ArrayLike]  # any named series, the decisions among them
    cost: float  # the area's own, without the charges
    gap: float  # proven: no solution's cost and charges are lower by more than this; 0 for an LP
    # Whether the time limit ended the search. Such a plan is used only if its gap is within 2%.
    timed_out: bool | None = None


class Engine(ABC):
    """An area's own model. `violations` and `cost` should share no code with what makes plans.

    Keep `__init__` quick, since it is also called to check a plan. It is taken to hang after twice
    `time_limit_s`, or 20 s if that is longer.

    To find its end prices, a quick engine is called up to three more times, within 1 MW of its
    plan. Those calls may pass a tie's limit or ramp by that much, and their plans are not used.
    """

    typical_price: float
    """About what a MW costs for one period. A factor of ten either way is near enough."""

    has_network: bool = True
    """False if all ties land on one bus, so that only the sum of the exports matters."""

    time_limit_s: float = 60.0
    """The most that a call is given at first. After twice as long it is taken to hang."""

    search_limit_s: float = math.inf
    """A shorter first limit, for an engine that spends much of a call on other things."""

    decisions: Sequence[str] = ()
    """The series of the plan that must be 0 or 1. Only a Solver has to name them."""

    @abstractmethod
    def __init__(self, area: Area) -> None:
        """Read the file, or raise ValueError or KeyError. Validating a study calls this too."""

    @abstractmethod
    def plan(self, call: Call) -> Result | None:
        """Return the cheapest plan found, or None if there is none within the bids' limits."""

    @abstractmethod
    def violations(self, dispatch: Dispatch) -> Iterable[str]:
        """Say which of the area's own rules a dispatch breaks. It is published only if none."""

    @abstractmethod
    def cost(self, dispatch: Dispatch) -> float:
        """Return what a dispatch costs the area."""

    @classmethod  # noqa: B027
    def warm_up(cls) -> None:
        """Optional: import or license what is slow, before the worker says that it is ready."""


class Solver(Engine):
    """An engine that is convex once its `decisions` are fixed or relaxed, and can do either.

    A target is never a hard constraint, so every request has a solution if the area is feasible at
    any flows. The values in `fixed` come from the solver's own earlier solutions. Relaxed solutions
    must be truly optimal. Any worker can get any request, so none may depend on an earlier one.

    About three requests with every decision fixed find the end prices, to 0.5%.
    """

    time_limit_s = 300.0

    can_relax: bool = True
    """If False, only whole plans are asked for, as of any other engine."""

    # Lets a refusal rest on a proof. Without it, a study with no schedule makes about four more
    # calls to the solver: the example's famine took 12 rounds where it had taken 8 before those
    # calls were added. The gain of turning it on was not measured by itself. It is off because a
    # solver that overlooked `ignore_costs` would give false proofs. Turn it on once `solve` obeys
    # that field. See journal/bugs/w10-false-proofs.md.
    can_ignore_costs: bool = False
    """Only if it obeys a request's `ignore_costs` can it help prove that no agreement exists."""

    @abstractmethod
    def solve(self, request: Request) -> Solution | None:
        """Return the cheapest solution that can be found, or None if there is none."""

    def network(self) -> Network | None:
        """Optional: needed only for ties that have a reactance and land on several buses."""
        return None

    def plan(self, call: Call) -> Result | None:
        """A bid is a charge on one tie in one period."""
        charges = [
            Charge([(tie, period, 1)], bid.base_mw, _blocks(bid))
            for tie, bids in call.bids.items()
            for period, bid in enumerate(bids)
        ]
        whole = bool(self.decisions) or not self.can_relax
        request = Request(
            charges, [], whole, time_limit_s=call.time_limit_s, warm_start=call.warm_start
        )
        if (solution := self.solve(request)) is None:
            return None
        bound = solution.cost - earnings(call, solution.exports_mw) - solution.gap
        proven = bound if bound > -np.inf else None
        return Result(solution.exports_mw, solution.plan, None, proven, solution.timed_out)


def earnings(call: Call, exports_mw: Mapping[str, ArrayLike]) -> float:
    """What the area is paid for the steps that these exports take, less what it pays."""
    total = 0.0
    for tie, bids in call.bids.items():
        for bid, export_mw in zip(bids, np.asarray(exports_mw[tie]).tolist(), strict=True):
            sign = 1 if export_mw > bid.base_mw else -1
            left_mw = abs(export_mw - bid.base_mw)
            for step in bid.above if sign > 0 else bid.below:
                total += sign * step.price * min(step.mw, left_mw)
                left_mw = max(left_mw - step.mw, 0)
    return total


def _blocks(bid: Bid) -> list[tuple[float, float, float]]:
    above = [(0.0, step.mw, -step.price) for step in bid.above]
    return above + [(-step.mw, 0.0, -step.price) for step in bid.below]
