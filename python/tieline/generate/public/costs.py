"""From a row of MATPOWER's costs to the points of a cost curve."""

import numpy as np

from tieline.common.arrays import Floats
from tieline.generate.public.rows import Row

PIECEWISE, POLYNOMIAL = 1, 2  # MATPOWER's codes
POLYNOMIAL_POINTS = 4
ROUNDING = 1e-3  # how far a curve may be from convex, as a share of the range of its costs
LEAST_COST = 1e-6  # of an hour


def cost_curve(row: Row, gencost: Floats, low_mw: float, high_mw: float) -> tuple[Floats, Floats]:
    """Returns outputs from `low_mw` to `high_mw`, and the cost of an hour at each."""
    model, count = gencost[0], gencost[3]
    used = 4 + count * (2 if model == PIECEWISE else 1)
    if model not in (PIECEWISE, POLYNOMIAL) or count % 1 or not 4 <= used <= len(gencost):
        raise row.error("is not a cost curve")
    numbers = gencost[4 : int(used)]
    if not np.isfinite(gencost[: int(used)]).all():
        raise row.error("is not a cost curve")
    if model == POLYNOMIAL:
        points = POLYNOMIAL_POINTS if numbers[:-2].any() else 2
        output_mw = np.unique(np.linspace(low_mw, high_mw, points))
        mw, cost = output_mw, np.polyval(numbers, output_mw).astype(float)
        if len(mw) == 1:
            return mw, cost
    else:
        mw, cost = numbers.reshape(-1, 2).T
        output_mw = np.unique(np.clip([low_mw, *mw, high_mw], low_mw, high_mw))
        if len(mw) < 2 or (np.diff(mw) <= 0).any():
            raise row.error("is not a cost curve")
    if (_highest_line(mw, cost, mw) - cost).max() > ROUNDING * np.ptp(cost) + LEAST_COST:
        raise row.error("is not convex: its marginal cost falls as the output rises")
    return output_mw, cost if model == POLYNOMIAL else _highest_line(mw, cost, output_mw)


def _highest_line(mw: Floats, cost: Floats, at_mw: Floats) -> Floats:
    """MATPOWER's cost is the highest of its segments' lines, which also extends the outer ones."""
    along = cost[:-1] + np.diff(cost) / np.diff(mw) * (at_mw[:, None] - mw[:-1])
    return np.asarray(along.max(axis=1))
