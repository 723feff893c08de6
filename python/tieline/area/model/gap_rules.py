"""What a gap between two horizons means for a unit, in whatever format its data are written.

Nothing was committed in the gap. So the unit keeps the status that the last plan left it in, and
the run may lead it in from any output that its limits let it reach meanwhile. A start or a stop in
the gap counts as one in the first open period: it is paid for there, and its minimum time runs
from there.

A file without a start says how each day begins. After a whole day without a plan that counts again,
as far as the unit can have come to it. journal/bugs/w476-gap-starts-a-cold-unit.md has the reasons.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from tieline.area.model.stretch import windows
from tieline.common.arrays import Bools

# This series of an own solver's past ends with 1 if the horizon begins such a day.
SKIPPED_DAY = "history/periods/skipped_day"


class Limits(NamedTuple):
    """A unit's, for one period."""

    minimum_mw: float
    maximum_mw: float
    up_mw: float
    down_mw: float
    start_mw: float = math.inf  # on its output in its first period on
    stop_mw: float = math.inf  # and in its last
    min_up_periods: int = 0
    min_down_periods: int = 0

    def reach_mw(self, mw: float, periods: int) -> tuple[float, float]:
        """Its least and its most output after running so many periods more."""
        low, high = (
            (mw - periods * self.down_mw, mw + periods * self.up_mw) if periods else (mw, mw)
        )
        return min(max(self.minimum_mw, low), high), min(max(self.maximum_mw, low), high)


class Standing(NamedTuple):
    """A unit as a gap ends."""

    on: bool
    periods: int  # for how long it has been on, or off
    mw: float  # NaN if a file does not say
    # The least and the most that it can be giving, if it runs then. One that is off may have these.
    reach_mw: tuple[float, float] | None = None


def in_gap(marked: Bools, gap: int) -> list[range]:
    """The marked periods of a series that ends with the gap, counted from the gap's beginning."""
    shift = gap - len(marked := marked[-gap:])
    return [range(each.start + shift, each.stop + shift) for each in windows(marked)]


def periods_in_service(gap: int, outages: Iterable[range]) -> int:
    """How many of the gap's periods come after the last outage among them."""
    return gap - max((outage.stop for outage in outages if outage), default=0)


def across_gap(
    left: Standing, limits: Limits, gap: int, outages: list[range], stated: Standing | None
) -> Standing:
    """`left` is the unit had it not moved, and `stated` its file's word if that counts."""
    if left.on and (begins := [outage.start for outage in outages if outage]):
        left = Standing(False, gap - min(begins), 0)
    switched = _longest_since_switch(left, limits, periods_in_service(gap, outages))
    reach_mw = None
    if left.on:
        reach_mw = limits.reach_mw(left.mw, gap)
    elif switched > 0:
        first_mw = min(limits.start_mw, limits.maximum_mw)
        reach_mw = limits.minimum_mw, limits.reach_mw(first_mw, switched - 1)[1]
    if not stated or (longest := left.periods if stated.on == left.on else switched) <= 0:
        return left._replace(reach_mw=reach_mw)
    if not (stated.on and reach_mw):
        return Standing(False, min(stated.periods, longest), 0)
    if math.isnan(stated.mw):
        return Standing(True, min(stated.periods, longest), reach_mw[0], reach_mw)
    mw = min(max(stated.mw, reach_mw[0]), reach_mw[1])
    return Standing(True, min(stated.periods, longest), mw)


def _longest_since_switch(left: Standing, limits: Limits, periods: int) -> int:
    """For how many of these last periods it can have had the other status."""
    if not left.on:
        can_start = min(limits.start_mw, limits.maximum_mw) >= limits.minimum_mw
        return can_start * min(periods, left.periods - max(limits.min_down_periods, 1))
    excess_mw = max(left.mw - limits.stop_mw, 0)
    if limits.stop_mw < limits.minimum_mw or excess_mw > periods * limits.down_mw:
        return 0
    falling = max(math.ceil(excess_mw / limits.down_mw), 1) if excess_mw else 0
    return min(periods - falling, left.periods - limits.min_up_periods)
