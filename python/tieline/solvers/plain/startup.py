"""Start-up costs that depend on how long the unit has been off: (7), (15) and (16).

A start pays for the cheapest category that is always open, and may claim one discount that an
earlier stop has opened. These are the start-up types of Morales-España, Latorre and Ramos, Tight
and compact MILP formulation for the thermal unit commitment problem, 2013,
doi:10.1109/TPWRS.2013.2251373, with the coldest type substituted out.
"""

import numpy as np

from tieline.area.problem import Unit
from tieline.arrays import Floats
from tieline.solvers.builder import Builder
from tieline.solvers.plain.status import Status


def undiscounted_start_costs(unit: Unit) -> Floats:
    """Return what a start costs in each period if no stop has opened a cheaper category."""
    costs = [np.where(category.always_open, category.cost, np.inf) for category in unit.startups]
    return np.asarray(np.min(costs, axis=0))


def add_start_discounts(builder: Builder, unit: Unit, status: Status) -> None:
    """Let each start claim at most one discount, and only after a stop within its lags."""
    periods = len(status.on)
    full_costs = undiscounted_start_costs(unit)
    offers = [
        (category, is_offered)
        for category in unit.startups
        if (is_offered := category.opened_by_stop & (category.cost < full_costs)).any()
    ]
    if not offers:
        return

    one_a_start = builder.rows(periods, upper=0)
    builder.add(one_a_start, status.start, -1)
    for category, is_offered in offers:
        claims = builder.variables(periods, 0, is_offered, category.cost - full_costs)
        builder.add(one_a_start, claims)

        # No start follows a stop sooner than the minimum down time.
        lags = np.arange(
            max(category.min_lag, unit.min_down_periods), min(category.max_lag, periods)
        )
        needs_a_stop = builder.rows(periods, upper=0)
        builder.add(needs_a_stop, claims)
        builder.add_lagged(needs_a_stop, status.stop, lags, -1)
