"""Losses on ties.

A relaxation allows the convex hull of the loss, and so may burn energy whose price is not positive.
Bounds are still true. A plan is made exact by giving such ties one direction, and solving again.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import Fixings, Solution, Terms

HULL_SLACK_MW = 1e-3  # or the hull's rows would take the rents of the tie's limits
_ROUNDING_MW = 1e-5
_NEAR_MW = 1
_SPARING_PASSES = 2  # which direct only the periods that burn; the next directs them all


def loss_shares(ties: Sequence[TieEnd]) -> Floats:
    """Return [tie, 1]."""
    return np.array([tie.loss_share for tie in ties], float)[:, None]


def export_prices(outward: Floats, inward: Floats, exports_mw: Floats, paid: Floats) -> Floats:
    """Return the marginal costs of exports, from those on either side of zero. An idle tie's are
    a range, and the nearest to what the area is `paid` is taken."""
    if_idle = np.clip(paid, np.minimum(outward, inward), np.maximum(outward, inward))
    if_used = np.where(exports_mw > 0, outward, inward)
    return np.where(np.abs(exports_mw) > _ROUNDING_MW, if_used, if_idle)


def on_planned_side(
    costs: Floats, bus_prices: Floats, shares: Floats, exports_mw: Floats, terms: Terms
) -> Floats:
    """At a negative price the cost is concave where a tie is idle, so any room to trade may turn
    the tie round. A price that is to be published is that of the direction in the plan."""
    planned_mw = terms.targets_mw[: len(shares)]
    is_near = np.abs(exports_mw - planned_mw) <= _NEAR_MW
    turns = terms.exact_prices & (shares * bus_prices < 0) & is_near
    return np.where(turns, bus_prices * (1 + np.copysign(shares, planned_mw)), costs)


def without_burning(
    solution: Solution, terms: Terms, solve: Callable[[Terms, Fixings], Solution]
) -> Solution:
    """Return the solution if it is fractional or exact, and otherwise an exact one like it.

    Terms with weights ask for prices and not for a plan, and converge only on a convex model.
    """
    if terms.tie_weights.any():
        return solution
    if solution.burnt_mw is None or not np.allclose(solution.on, solution.on.round(), atol=1e-6):
        return solution
    return _directed(solution, terms, solve, None)


def as_planned(
    solution: Solution, terms: Terms, solve: Callable[[Terms, Fixings], Solution], plan_mw: Floats
) -> Solution:
    """Where the solution burns energy, solve again with the ties' directions in a plan. For prices
    those are then given, as the units are."""
    return solution if solution.burnt_mw is None else _directed(solution, terms, solve, plan_mw)


def directions_of(exports_mw: Floats) -> Floats:
    return np.where(exports_mw < 0, -1.0, 1.0)


def _directed(
    solution: Solution,
    terms: Terms,
    solve: Callable[[Terms, Fixings], Solution],
    plan_mw: Floats | None,
) -> Solution:
    assert solution.burnt_mw is not None
    ties = len(solution.burnt_mw)
    directions = np.zeros(solution.burnt_mw.shape) if terms.directions is None else terms.directions
    fixings = solution.on.round().astype(np.int8)
    for passes in range(_SPARING_PASSES + 1):
        assert solution.burnt_mw is not None
        burns = (solution.burnt_mw > _ROUNDING_MW).any(axis=0)
        if not burns.any():
            break
        exports_mw = (solution.exports_mw if plan_mw is None else plan_mw)[:ties]
        leaning_mw = np.where(
            np.abs(exports_mw) > _ROUNDING_MW, exports_mw, terms.targets_mw[:ties]
        )
        is_new = (directions == 0) & (burns | (passes == _SPARING_PASSES))
        directions = np.where(is_new, directions_of(leaning_mw), directions)
        solution = solve(replace(terms, directions=directions), fixings)
    return solution
