"""What the method needs from an engine that only takes bids and returns whole plans."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from tieline.area.engines.terms import TermsReader
from tieline.area.model.plan import Plan
from tieline.common.arrays import Bools, Floats
from tieline.common.solver_interface import Bid, Call, Dispatch, Step
from tieline.solvers.problem import TieEnd
from tieline.v1.border_pb2 import Answer


@dataclass(frozen=True)
class Bids:
    """The neighbours' demand for the area's exports, as a falling staircase of prices.

    Step k reaches from edge k to edge k + 1, so the first and last edges are the limits. A step
    may be empty. A price is what the area is paid for a MW: the negative of a multiplier.
    """

    edges_mw: Floats  # [tie, period, steps + 1], rising
    prices: Floats  # [tie, period, steps], falling
    # Payments count from here, within the limits. It should be near the expected exports, because
    # an engine's relative gap is a share of its objective, payments included.
    base_mw: Floats  # [tie, period]

    def earnings(self, exports_mw: Floats) -> float:
        """What the area is paid for going from `base_mw` to these exports."""
        return float(np.vdot(self.prices, self._within(exports_mw) - self._within(self.base_mw)))

    def price_range(self, exports_mw: Floats, noise_mw: float) -> tuple[Floats, Floats]:
        """The prices of the first step that these exports refuse, and of the last one taken."""
        starts_mw, ends_mw = self.edges_mw[..., :-1], self.edges_mw[..., 1:]
        at_mw = exports_mw[..., None]
        taken = starts_mw < np.minimum(at_mw, ends_mw) - noise_mw
        refused = ends_mw > np.maximum(at_mw, starts_mw) + noise_mw
        least = np.where(refused, self.prices, -np.inf).max(axis=-1)
        return least, np.where(taken, self.prices, np.inf).min(axis=-1)

    def call(
        self, ties: Sequence[TieEnd], time_limit_s: float, warm_start: Dispatch | None = None
    ) -> Call:
        """The same bids as an operator's engine gets them, without the empty steps."""
        base_mw = self._within(self.base_mw)
        above_mw, below_mw = self.edges_mw[..., 1:] - base_mw, base_mw - self.edges_mw[..., :-1]

        def bid(at: tuple[int, int]) -> Bid:
            above, below = (_steps(mw[at], self.prices[at]) for mw in (above_mw, below_mw))
            return Bid(float(self.base_mw[at]), above, below[::-1])

        periods = range(self.base_mw.shape[1])
        bids = {tie.name: [bid((row, t)) for t in periods] for row, tie in enumerate(ties)}
        return Call(bids, time_limit_s, warm_start)

    def _within(self, mw: Floats) -> Floats:
        """For each step, its point that is nearest to `mw`."""
        return mw[..., None].clip(self.edges_mw[..., :-1], self.edges_mw[..., 1:])


def _steps(widths_mw: Floats, prices: Floats) -> list[Step]:
    pairs = zip(widths_mw.tolist(), prices.tolist(), strict=True)
    return [Step(mw, price) for mw, price in pairs if mw > 0]


@dataclass(frozen=True)
class WholePlan:
    """An engine's answer: well formed and within the bids' limits, but not yet validated."""

    plan: Plan  # over the whole horizon, with the past. `validate` checks it and gives its cost.
    exports_mw: Floats  # [tie, period]
    prices: Floats | None = None  # [tie, period], at the ties' buses
    bound: float | None = None  # proven: no plan's cost less its earnings is lower
    shortfall: Bools | None = None  # [period]. Only the built-in solvers' plans may have one.
    timed_out: bool | None = None  # None if the engine does not say
    own_bound: float | None = None  # what the engine measures its gap from, proven or not
    relative_gap: float | None = None  # as it states that gap, if it has no such bound
    dispatch: Dispatch | None = None  # the plan in the engine's own terms, for a warm start
    redispatched: bool = False  # the engine kept an earlier plan's unit commitment


class Planner(Protocol):
    """One run's link to an engine that cannot be relaxed. It knows nothing of the ties' ramps."""

    ties: Sequence[TieEnd]
    terms: TermsReader
    has_network: bool
    alternatives: Answer.Alternatives.ValueType
    first_limit_s: float
    """The most time that a call gets until it has given up."""

    def plan(self, bids: Bids, time_limit_s: float, start: WholePlan | None = None) -> WholePlan:
        """Raise NoSolutionError if the engine says that no plan lies within the bids' limits.

        Raise OutOfTimeError if it has found none yet. Any other exception is the engine's failure.
        """
        ...

    def redispatch(self, bids: Bids, time_limit_s: float, start: WholePlan) -> WholePlan:
        """Keep the unit commitment of `start`. An engine that cannot do that plans afresh."""
        ...
