"""The best duals of the components' rules, while all other prices stay as they are.

A rule's rows form a path: a store's level is in the row of its own period and in that of the next.
So a dynamic programme finds all of that rule's duals at once, which for a store's balance are its
water values. Any duals prove a bound, and these only make it tighter. See journal/hydro-areas.md.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.sparse import Sparse

_SWEEPS = 2  # over each component's rules, of which one at a time is fitted


class _Variables(NamedTuple):
    low: Floats
    high: Floats
    reduced_cost: Floats


class _Supply(NamedTuple):
    """What it costs to carry more into the next row, as offers in order of price."""

    width: Floats
    price: Floats
    least_dual: Floats  # [period]: beyond these, the level is at a limit
    most_dual: Floats
    ratio: Floats  # [period]: what the next row gets for each one that this row gives up
    worth: Floats  # [period]: the level's own reduced cost, for each one in this row


def fit_rules(matrix: Sparse, curves: Curves, duals: Floats, rules: slice, periods: int) -> Floats:
    """Return duals with which the Lagrangian is no lower. `rules` are a flat [rule, period], and
    each variable in them has one segment."""
    first, duals, rows = curves.first, duals.copy(), matrix.transposed()
    costs = curves.slope[first] - matrix.transposed_times(duals)
    entries = int(rows.start[rules.stop] - rows.start[rules.start])
    supply = _Supply(*np.empty((2, entries + 1)), *np.empty((4, periods)))
    variables = _Variables(curves.start[first], curves.end[first], costs)
    _fit(rows, variables, supply, duals, rules.start, rules.stop, _SWEEPS)
    return duals


@compiled
def _fit(
    rows: Sparse,
    variables: _Variables,
    supply: _Supply,
    duals: Floats,
    first: int,
    stop: int,
    sweeps: int,
) -> None:
    periods = len(supply.ratio)
    for _ in range(sweeps):
        for rule in range(first, stop, periods):
            if not _find_limits(rows, variables, supply, rule):
                continue
            rise = 0.0
            for t in range(periods - 1, -1, -1):
                rise = rise * supply.ratio[t] + supply.worth[t]
                rise = min(max(rise, supply.least_dual[t]), supply.most_dual[t])
                duals[rule + t] += rise
                for e in range(rows.start[rule + t], rows.start[rule + t + 1]):
                    variables.reduced_cost[rows.row[e]] -= rise * rows.value[e]


@helper
def _find_limits(rows: Sparse, variables: _Variables, supply: _Supply, rule: int) -> bool:
    """Go forward, and note between which rises of each dual the level lies within its limits.
    Return false if the rows are no simple path."""
    periods, offers, least, carried = len(supply.ratio), 0, 0.0, -1
    for t in range(periods):
        i, level, low, high = rule + t, -1, 0.0, 0.0
        supply.ratio[t] = supply.worth[t] = 0.0
        for e in range(rows.start[i], rows.start[i + 1]):
            j, weight = int(rows.row[e]), rows.value[e]
            if j == carried or weight == 0:
                continue
            one, other = weight * variables.low[j], weight * variables.high[j]
            later = _entry(rows, i + 1, j) if t + 1 < periods else 0.0
            if later == 0:
                least += min(one, other)
                offers = _offer(
                    supply, offers, abs(one - other), variables.reduced_cost[j] / weight
                )
            elif level < 0 and later * weight < 0:
                level, low, high = j, -max(one, other), -min(one, other)
                supply.ratio[t], supply.worth[t] = (
                    -later / weight,
                    variables.reduced_cost[j] / weight,
                )
            else:
                return False
        offers, least = _carry(supply, t, offers, least, low, high)
        carried = level
    return True


@helper
def _carry(
    supply: _Supply, t: int, offers: int, least: float, low: float, high: float
) -> tuple[int, float]:
    """Cut the offers to the level's limits, and restate them for the next row."""
    supply.least_dual[t], supply.most_dual[t] = -np.inf, np.inf
    kept, end, ratio = 0, least, supply.ratio[t]
    for k in range(offers):
        start, end, price = end, end + supply.width[k], supply.price[k]
        if start < low - 1e-9:
            supply.least_dual[t] = price
        if end > high + 1e-9:
            supply.most_dual[t] = min(supply.most_dual[t], price)
        width = min(end, high) - max(start, low)
        if width > 0 and ratio > 0:
            supply.width[kept], supply.price[kept] = (
                width * ratio,
                (price - supply.worth[t]) / ratio,
            )
            kept += 1
    return kept, ratio * min(max(least, low), high)


@helper
def _offer(supply: _Supply, offers: int, width: float, price: float) -> int:
    if width <= 0:
        return offers
    k = offers
    while k > 0 and supply.price[k - 1] > price:
        supply.width[k], supply.price[k] = supply.width[k - 1], supply.price[k - 1]
        k -= 1
    supply.width[k], supply.price[k] = width, price
    return offers + 1


@helper
def _entry(rows: Sparse, i: int, j: int) -> float:
    for e in range(rows.start[i], rows.start[i + 1]):
        if rows.row[e] == j:
            return float(rows.value[e])
    return 0.0
