"""Start-up costs that depend on how long the unit has been off: (7), (15) and (16).

A start pays for the cheapest category that is always open, and may claim a discount by pairing
with an earlier stop: Knueven, Ostrowski and Watson, A novel matching formulation for startup
costs in unit commitment, Mathematical Programming Computation 12, 2020.
"""

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.builder import Builder
from tieline.solvers.plain.status import Status
from tieline.solvers.problem import Unit


def undiscounted_start_costs(unit: Unit) -> Floats:
    """Return what a start costs in each period if no stop has opened a cheaper category."""
    costs = [np.where(category.always_open, category.cost, np.inf) for category in unit.startups]
    return np.asarray(np.min(costs, axis=0))


def add_start_discounts(builder: Builder, unit: Unit, status: Status) -> None:
    """Let each start claim the discount of at most one stop."""
    discounts = _discounts(unit)
    stop_at, start_at = np.nonzero(discounts)
    if len(stop_at) == 0:
        return
    pairs = builder.variables(len(stop_at), 0, 1, -discounts[stop_at, start_at])

    of_each_start = builder.rows(len(status.start), upper=0)
    builder.add(of_each_start[start_at], pairs)
    builder.add(of_each_start, status.start, -1)

    if _latest_stop_is_best(discounts, unit.min_down_periods):
        of_each_stop = builder.rows(len(status.stop), upper=0)
        builder.add(of_each_stop[stop_at], pairs)
        builder.add(of_each_stop, status.stop, -1)
    else:  # (15) lets an old stop serve several starts, which here could pay
        of_each_pair = builder.rows(len(pairs), upper=0)
        builder.add(of_each_pair, pairs)
        builder.add(of_each_pair, status.stop[stop_at], -1)


def _discounts(unit: Unit) -> Floats:
    """Return what a stop saves a later start, [period of the stop, period of the start]."""
    full_costs = undiscounted_start_costs(unit)
    periods = np.arange(len(full_costs))
    lags = periods - periods[:, None]
    discounts = np.zeros(lags.shape)
    for category in unit.startups:
        shortest = max(category.min_lag, unit.min_down_periods)
        is_open = category.opened_by_stop & (shortest <= lags) & (lags < category.max_lag)
        discounts = np.maximum(discounts, is_open * (full_costs - category.cost))
    return discounts


def _latest_stop_is_best(discounts: Floats, min_down_periods: int) -> bool:
    """Tell whether no start would save more if the stop before it had come a period earlier."""
    gain_from_earlier = discounts[:-1] - discounts[1:]
    return not (np.triu(gain_from_earlier, min_down_periods + 1) > 0).any()
