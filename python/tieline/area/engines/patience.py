"""The rule that no plan comes from a solver that gave up. See journal/a-solver-that-gave-up.md.

Every search that can end in a plan goes through `until_good`, so the tasks never see a poor one.
It does not know the deadline: when that passes, the run is refused for the area's open call.
"""

import logging
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from tieline.common.engine_error import EngineError
from tieline.common.solver_interface import OutOfTimeError

log = logging.getLogger(__name__)
Found = TypeVar("Found")

WIDEST_GAP = 0.02  # at which a plan from a search that ran out of time is used
# An engine that does not say why it stopped ran out of time if it took this share of its limit.
_ALL_THE_TIME = 0.9
# Before that it may have met a limit of its own, if its gap is wider than anybody's tolerance.
# Nobody's is under a second, so a quicker search has finished, with a weak bound, if it does no
# better with more time and its own plan to start from.
_WIDEST_TOLERANCE, _SHORTEST_OWN_LIMIT_S = 0.1, 1.0
_SAME_GAP = 1e-4
# Only an engine that does not use its time gets this far before the deadline.
_LONGEST_LIMIT_S = 86_400.0


@dataclass(frozen=True)
class Attempt(Generic[Found]):
    """What one search found, and how it ended."""

    found: Found
    timed_out: bool | None  # None if the engine does not say
    gap: float | None  # from `relative_gap`, or None if it is unknown

    def gave_up(self, took_s: float, limit_s: float) -> bool:
        if self.gap is None or math.isnan(self.gap):
            return bool(self.timed_out)
        if self.timed_out is None and took_s < _ALL_THE_TIME * limit_s:
            return self.gap > _WIDEST_TOLERANCE and took_s >= _SHORTEST_OWN_LIMIT_S
        return self.timed_out is not False and self.gap > WIDEST_GAP

    def may_do_better(self, gap_before: float) -> bool:
        """Whether a silent engine's wide gap has yet to show that more time does not narrow it."""
        is_wide = self.timed_out is None and self.gap is not None and self.gap > _WIDEST_TOLERANCE
        return is_wide and (self.gap or 0) < gap_before - _SAME_GAP


def relative_gap(gap: float, cost: float, objective: float, typical_price: float) -> float:
    """Payments can cancel an area's cost, and an area may have none, so the larger counts."""
    return gap / max(abs(cost), abs(objective), typical_price)


def until_good(search: Callable[[float, Found | None], Attempt[Found]], limit_s: float) -> Found:
    """Search with a time limit and a start. While it gives up, go on with twice the time."""
    start: Found | None = None
    gap: float | None = None
    while True:
        began_s = time.monotonic()
        try:
            attempt = search(limit_s, start)
        except OutOfTimeError:
            outcome = "no plan"
        else:
            tries_again = attempt.may_do_better(gap or math.inf) and limit_s < _LONGEST_LIMIT_S
            start, gap = attempt.found, attempt.gap
            if not attempt.gave_up(time.monotonic() - began_s, limit_s):
                if not tries_again:
                    return attempt.found
                limit_s *= 2
                continue
            outcome = "an unknown gap" if gap is None else f"a gap of {gap:.1%}"
            if attempt.timed_out is None:
                outcome += " (if its bound is merely weak, it must report timed_out as false)"
        if limit_s >= _LONGEST_LIMIT_S:
            raise EngineError(
                f"the solver stops with {outcome} however long it is given. It must use the call's "
                "time_limit_s, and say with timed_out whether that is why it stopped"
            )
        log.warning(
            "the solver gave up with %s at a limit of %.3g s: trying again", outcome, limit_s
        )
        limit_s *= 2
