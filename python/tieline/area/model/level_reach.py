"""Where events have put a store's limits out of its own reach, it comes as near as it can."""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats

SLACK_MWH = 1e-6  # so that a level that can only just be reached survives rounding


class Powers(NamedTuple):
    """By open period: the most by which a level can rise and fall, and the share that lasts."""

    rises_mwh: Floats
    falls_mwh: Floats
    kept: Floats | float = 1.0


def within_reach(
    before_mwh: float, least_mwh: Floats, most_mwh: Floats, powers: Powers
) -> tuple[Floats, Floats, float]:
    """Return the limits as far as they can be kept, and the highest level at the end."""
    least, most = least_mwh.copy(), most_mwh.copy()
    low = high = before_mwh
    for period, (rise, fall, kept) in enumerate(np.broadcast(*powers)):
        low, high = kept * low - fall, kept * high + rise
        least[period] = min(least[period], max(high - SLACK_MWH, min(high, 0)))
        most[period] = max(most[period], low + SLACK_MWH)
        low, high = max(low, least[period]), min(high, most[period])
    return least, most, high
