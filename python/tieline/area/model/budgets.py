"""What a PyPSA budget has left, because a generator that it counts was out in kept periods.

A plan's counters go on counting what was planned. The difference is added to the budget.
"""

from collections.abc import Sequence

from tieline.area.model.replay import Missed
from tieline.area.model.track import Track


def unspent(
    earlier: Track[float] | None, missed: Sequence[Missed], begins: int, bound: int | None
) -> tuple[float, Track[float]]:
    """For a budget that counts from period `begins`. Also returns its next checkpoint, which has
    the sum before the `bound`. One for a budget that began at another time is of no use."""
    if not earlier or earlier.heard_from != begins:
        earlier = Track(begins, begins, 0.0, 0.0)
    recent = [each for each in missed if each.period >= earlier.period]
    until = earlier.period if bound is None else max(bound, earlier.period)
    settled = earlier.state + sum(each.amount for each in recent if each.period < until)
    total = earlier.state + sum(each.amount for each in recent)
    return total, Track(until, begins, settled, settled)
