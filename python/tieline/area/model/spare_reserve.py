"""Reserve that nobody needs, and that would keep a unit from stopping.

It is free, so a solver may leave any amount on a unit. But once its period is past it counts
against the unit's shut-down limit, and the next run would have to keep the unit on for its sake.
"""

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.problem import NOISE_MW


def without_spare_reserve(
    reserve_mw: Floats, output_mw: Floats, shutdown_limits_mw: Floats, spare_mw: Floats
) -> Floats:
    """Give up as much of what is spare in each period as frees the most units, [unit, period]."""
    room_mw = shutdown_limits_mw[:, None] - output_mw
    blocking_mw = np.where(room_mw >= -NOISE_MW, reserve_mw - room_mw.clip(min=0), 0).clip(min=0)
    order = np.argsort(blocking_mw, axis=0, kind="stable")
    fits = np.take_along_axis(blocking_mw, order, axis=0).cumsum(axis=0) <= spare_mw + 1e-6
    is_freed = np.zeros_like(fits)
    np.put_along_axis(is_freed, order, fits, axis=0)
    return np.asarray(reserve_mw - is_freed * blocking_mw)
