"""The rule that no plan comes from a solver that gave up. See journal/a-solver-that-gave-up.md.

Every search that can end in a plan goes through `until_good`, so the tasks never see a poor one.
It does not know the deadline: when that passes, the run is refused for the area's open call.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from tieline.area.engines.planner import Bids, WholePlan
from tieline.common.engine_error import EngineError
from tieline.common.solver_interface import OutOfTimeError

log = logging.getLogger(__name__)
Found = TypeVar("Found")

WIDEST_GAP = 0.02  # at which a plan from a search that ran out of time is used
MUST_SAY = (
    "It must report with timed_out whether its time limit ended the search. If that cannot "
    'happen, add "always_finishes": true to the area\'s file'
)
# Only an engine that does not use its time gets this far before the deadline.
_LONGEST_LIMIT_S = 86_400.0


@dataclass(frozen=True)
class Attempt(Generic[Found]):
    """What one search found, and how it ended."""

    found: Found
    timed_out: bool | None  # None if the engine does not say
    gap: float | None  # from `relative_gap`, or None if it is unknown

    def gave_up(self) -> bool:
        """A weak bound and a search that was cut short look alike, so the engine must say which."""
        if self.gap is not None and self.gap <= WIDEST_GAP:
            return False
        if self.timed_out is None:
            raise EngineError(f"the solver stops with {self.outcome()}. {MUST_SAY}")
        return self.timed_out

    def outcome(self) -> str:
        is_known = self.gap is not None and not math.isnan(self.gap)
        return f"a gap of {self.gap:.1%}" if is_known else "an unknown gap"


def relative_gap(gap: float, cost: float, objective: float, typical_price: float) -> float:
    """Payments can cancel an area's cost, and an area may have none, so the larger counts."""
    return gap / max(abs(cost), abs(objective), typical_price)


def gap_of(found: WholePlan, bids: Bids, cost: float | None, typical_price: float) -> float | None:
    """By the engine's bound and the `cost` that the check gives, or else as the engine says."""
    if cost is None or found.own_bound is None:
        return found.relative_gap
    objective = cost - bids.earnings(found.exports_mw)
    return relative_gap(objective - found.own_bound, cost, objective, typical_price)


def until_good(search: Callable[[float, Found | None], Attempt[Found]], limit_s: float) -> Found:
    """Search with a time limit and a start. While it gives up, go on with twice the time."""
    start: Found | None = None
    while True:
        try:
            attempt = search(limit_s, start)
        except OutOfTimeError:
            outcome = "no plan"
        else:
            if not attempt.gave_up():
                return attempt.found
            start, outcome = attempt.found, attempt.outcome()
        if limit_s >= _LONGEST_LIMIT_S:
            raise EngineError(
                f"the solver stops with {outcome} however long it is given. It must use the call's "
                "time_limit_s, and say with timed_out whether that is why it stopped"
            )
        log.warning(
            "the solver gave up with %s at a limit of %.3g s: trying again", outcome, limit_s
        )
        limit_s *= 2
