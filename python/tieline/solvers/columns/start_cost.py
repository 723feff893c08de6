"""Start-up costs as the model defines them, where the last stop alone does not settle them."""

from itertools import pairwise

import numpy as np

from tieline.common.arrays import Bools
from tieline.solvers.problem import Unit


def last_stop_decides(unit: Unit) -> bool:
    """Return true only if no earlier stop can open a category cheaper than the last stop does."""
    return len(unit.startups) == 1 or (
        unit.startups[0].min_lag <= unit.min_down_periods
        and all(a.cost <= b.cost and a.min_lag <= b.min_lag for a, b in pairwise(unit.startups))
    )


def start_cost(unit: Unit, on: Bools, *, stops_counted: int | None = None) -> float:
    """Return the cost of a schedule's starts, by all the stops before each or by the latest few."""
    was_on = np.append(unit.initially_on, on[:-1])
    stops = np.flatnonzero(was_on & ~on)
    total = 0.0
    for t in np.flatnonzero(on & ~was_on):
        lags = (t - stops[stops < t])[::-1][:stops_counted]
        total += min(
            each.cost
            for each in unit.startups
            if each.always_open[t]
            or (each.opened_by_stop[t] and ((each.min_lag <= lags) & (lags < each.max_lag)).any())
        )
    return total
