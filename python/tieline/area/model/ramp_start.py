"""Where a tie's ramp starts, in a run's first open period.

The end's own flow in the period before may differ from the published one by 0.25 MW. The plan keeps
the ramp from both: from the first for the area's sake, and from the second so that the schedule
does. Neither is ever changed in a record. The allowances here are for one run's working copy.
"""

from dataclasses import dataclass

import numpy as np

from tieline.common.arrays import Floats
from tieline.v1 import border_pb2

TOLERATED_MW = 0.25  # between an area's plan and the flows that are published with it
ROUNDING_MW = 0.005  # by which a valid plan may pass a limit or a ramp
_SAME_MW, _EXACT_MW = 1e-3, 1e-9


@dataclass(frozen=True)
class RampStart:
    """Flows with the tie's own sign, from which its ramps lead into its limits if any do."""

    own_mw: float | None  # None if nothing binds the first open period
    published_mw: float | None
    ramp_mw: Floats  # in the open periods
    allowance_mw: float = 0.0  # how far `own_mw` has had to move from the true flow

    @property
    def differs(self) -> bool:
        """Whether the two flows are further apart than the method ever tries to bring them."""
        return abs((self.own_mw or 0) - (self.published_mw or 0)) > _SAME_MW

    def from_both(self) -> tuple[float | None, Floats]:
        """An initial flow and ramps that allow only the flows which both starts do.

        Starts that count as the same allow what either does. Bounds are then proved on these very
        ramps, so they must not exclude a schedule that follows the published flow.
        """
        if self.own_mw is None or self.published_mw is None:
            return self.own_mw, self.ramp_mw
        ramp_mw, half_mw = self.ramp_mw.copy(), abs(self.own_mw - self.published_mw) / 2
        ramp_mw[0] = max(ramp_mw[0] + (-half_mw if self.differs else half_mw), 0)
        return (self.own_mw + self.published_mw) / 2, ramp_mw


def ramp_start(
    tie: border_pb2.Tie, start: int, own_mw: float | None, committed_mw: float | None
) -> RampStart:
    """`committed_mw` is the published flow, or None if `own_mw` is only what grid.json states.

    Both ends take every decision from the published flow, so they take the same ones.
    """
    lowest, highest = -np.array(tie.reverse_limit_mw), np.array(tie.limit_mw)
    low, high, ramp = lowest[start:], highest[start:], np.array(tie.ramp_mw[start:])
    if own_mw is None or committed_mw is None:
        return RampStart(own_mw, own_mw, _eased(own_mw, low, high, ramp))
    own, published, before = own_mw, committed_mw, max(start - 1, 0)
    if not lowest[before] - ROUNDING_MW <= published <= highest[before] + ROUNDING_MW:
        # Today's limits exclude the past: the tie has tripped, and moves as far as it must.
        own, published = np.clip([own, published], low[0] - ramp[0], high[0] + ramp[0]).tolist()
    ramp = _eased(published, low, high, ramp)
    if _stranded(published, low, high, ramp) is None:
        # A few kilowatts must not strand one end alone, or leave the two with no flow in common.
        reach = np.cumsum(ramp)
        own = min(max(own, (low - reach).max()), (high + reach).min())
        own = float(min(max(own, published - ramp[0]), published + ramp[0]))
    return RampStart(own, published, ramp, abs(own - own_mw))


def _eased(initial_mw: float | None, low: Floats, high: Floats, ramp: Floats) -> Floats:
    """Let a flow that is stranded only by rounding spread that over the steps before."""
    last = _stranded(initial_mw, low, high, ramp)
    steps = np.arange(len(ramp)) <= (last or 0)
    if last is None or _stranded(initial_mw, low, high, ramp + steps * ROUNDING_MW) is not None:
        return ramp
    too_little, enough = 0.0, ROUNDING_MW
    while enough - too_little > _EXACT_MW / 100:
        middle = (too_little + enough) / 2
        if _stranded(initial_mw, low, high, ramp + steps * middle) is None:
            enough = middle
        else:
            too_little = middle
    return ramp + steps * enough


def _stranded(initial_mw: float | None, low: Floats, high: Floats, ramp: Floats) -> int | None:
    """The last period whose limits the ramps do not reach, if there is one."""
    least, most = (-np.inf, np.inf) if initial_mw is None else (initial_mw, initial_mw)
    last = None
    for period, step in enumerate(ramp):
        least, most = max(least - step, low[period]), min(most + step, high[period])
        if least > most + _EXACT_MW:
            last = period
    return last
