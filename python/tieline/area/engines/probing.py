"""The prices of an engine that takes bids and reports none.

On a tie that is held, the steps that it took bound its price on one side only. Two more calls
therefore offer a little power around its last plan, in steps that span every likely price.
"""

from collections.abc import Callable

import numpy as np

from tieline.area.engines.planner import Bids, WholePlan
from tieline.common.arrays import Floats

_WIDTH_MW, _STEPS = 2.0, 20
# A step's price differs from the guess by sinh(level) twentieths of the usual price.
_UNIT, _MOST_LEVEL = 0.05, 8.0


def probed_prices(
    plan: Callable[[Bids], WholePlan],
    exports_mw: Floats,
    limits_mw: Floats,
    guess: Floats,
    typical_price: float,
) -> Floats:
    """[tie, period]. The guess stands where the engine does not move at any price. Where it does,
    but the second call does not bear out the first, as with whole MW only, the price is NaN."""
    low_mw = _lowest_offered_mw(exports_mw, *limits_mw)
    edges_mw = np.linspace(low_mw, low_mw + _WIDTH_MW, _STEPS + 1, axis=-1)
    base_mw = exports_mw.clip(low_mw, low_mw + _WIDTH_MW)
    unit = _UNIT * (typical_price + np.abs(guess))
    level, reach, inside = np.zeros_like(guess), _MOST_LEVEL, []
    for _ in range(2):
        levels = level[..., None] + np.linspace(reach, -reach, _STEPS)
        found = plan(Bids(edges_mw, guess[..., None] + unit[..., None] * np.sinh(levels), base_mw))
        taken = np.round((found.exports_mw - low_mw) / _WIDTH_MW * _STEPS)
        inside.append((taken > 0) & (taken < _STEPS))
        apart = 2 * reach / (_STEPS - 1)
        level, reach = level + reach - apart * (taken - 0.5), 0.6 * apart
    return np.where(inside[0], np.where(inside[1], guess + unit * np.sinh(level), np.nan), guess)


def _lowest_offered_mw(exports_mw: Floats, least_mw: Floats, most_mw: Floats) -> Floats:
    """Where the limits leave no room, the steps lie toward zero, which is always among the flows
    that the operator has accepted. Only on a tie that is all but closed do they pass the limits."""
    low_mw = exports_mw.clip(least_mw, most_mw) - _WIDTH_MW / 2
    narrow = most_mw - least_mw < _WIDTH_MW
    least_mw = np.where(narrow, least_mw.clip(max=0), least_mw)
    most_mw = np.where(narrow, most_mw.clip(min=0), most_mw)
    inside_mw = low_mw.clip(least_mw, most_mw - _WIDTH_MW)
    return np.asarray(np.where(most_mw - least_mw < _WIDTH_MW, low_mw, inside_mw))
