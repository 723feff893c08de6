"""The proximal method of multipliers, by semismooth Newton steps on its dual.

Each variable is drawn, very weakly, towards where it was, and so is each dual. The dual function is
then smooth and piecewise quadratic. A step with an exact line search frees or stops many variables,
and only those that really change. A simplex also needs a pivot for each segment of a square that a
tie passes, which is a thousand in every round. See Li, Sun and Toh, An asymptotically superlinearly
convergent semismooth Newton augmented Lagrangian method for linear programming, 2020,
doi:10.1137/19M1251795.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.newton.hessian import Hessian
from tieline.solvers.columns.newton.programme import Programme
from tieline.solvers.columns.separable import Vertex

# In MW for a typical price: how far a variable, a row's level and a row itself give way.
_GIVE, _LEVEL_GIVE, _ROW_GIVE = 3e6, 3e8, 3e-4
_ROUNDING_MW, _ROUNDING_PRICE = 1e-4, 1e-6  # the latter in typical prices
_BISECTIONS = 200


class _Segments(NamedTuple):
    """The fields of `Curves`, and where each segment's variable would be if that had no ends."""

    variable: Ints
    start: Floats
    end: Floats
    wanted: Floats


def minimise(
    programme: Programme, start: Vertex, typical_price: float, most_steps: int
) -> Vertex | None:
    """Return an optimum, which is no vertex, or None if that takes too many steps. From afar it
    does, since each step then ends at the first kink."""
    curves, values, duals = programme.curves, start.values, start.duals
    inertia = np.full(len(values), typical_price / _GIVE)
    inertia[programme.levels] = typical_price / _LEVEL_GIVE
    give, row_give = 1 / (programme.weights + inertia), _ROW_GIVE / typical_price
    hessian, owner, steps = Hessian(programme, row_give), curves.variable, 0
    scratch = np.empty((3, len(owner)))
    while steps < most_steps:
        centre, moved = values, np.zeros(len(duals))
        prices = programme.prices(duals) - programme.weights * (centre - programme.targets)
        wanted = centre[owner] + give[owner] * (prices[owner] - curves.slope)
        segments, is_exact = _Segments(owner, curves.start, curves.end, wanted), False
        while True:
            (values, free), steps = np.empty((2, len(centre))), steps + 1
            _respond(segments, give, values, free)
            lack_mw = programme.rhs - programme.times(values)
            gradient = lack_mw - row_give * moved
            if is_exact or steps >= most_steps or np.abs(gradient).max() < _ROUNDING_MW / 10:
                break
            step = hessian.solve(free, gradient)
            rise, fall = float(step @ gradient), row_give * float(step @ step)
            share, is_exact = _search_line(
                segments, programme.prices(step), give, rise, fall, scratch
            )
            moved += share * step
        duals, drawn = duals + moved, np.abs(inertia * (values - centre)).max()
        if np.abs(lack_mw).max() < _ROUNDING_MW and drawn < _ROUNDING_PRICE * typical_price:
            return Vertex(values, free > 0, duals, steps)
    return None


@compiled
def _respond(segments: _Segments, give: Floats, values: Floats, free: Floats) -> None:
    """Find where each variable is, and how far it follows its price there."""
    last = -1
    for s, j in enumerate(segments.variable):
        start, end, wanted = segments.start[s], segments.end[s], segments.wanted[s]
        if j != last:
            values[j], free[j], last = start, 0.0, j
        if wanted >= start:
            values[j] = min(wanted, end)
            if wanted < end:
                free[j] = give[j]


@compiled
def _search_line(
    segments: _Segments, rises: Floats, give: Floats, rise: float, fall: float, scratch: Floats
) -> tuple[float, bool]:
    """Move as far along a step as the dual function rises, and at most all the way.

    Its slope is `rise` at first, and falls by `fall` and by what the variables take up as their
    prices rise. Return the share of the step, and whether it met no kink.
    """
    count = 0
    for s, j in enumerate(segments.variable):
        start, end, wanted = segments.start[s], segments.end[s], segments.wanted[s]
        move = give[j] * rises[j]
        low, high = min(wanted, wanted + move), max(wanted, wanted + move)
        if start <= low and high < end:
            fall += move * rises[j]
        elif low < end and high >= start and start < end:
            one, other = (start - wanted) / move, (end - wanted) / move
            scratch[0, count], scratch[1, count] = max(min(one, other), 0), max(one, other)
            scratch[2, count] = move * rises[j]
            count += 1
    below, share = 0.0, 1.0
    if count and _taken(scratch, count, share) + fall > rise:
        for _ in range(_BISECTIONS):
            middle = (below + share) / 2
            if not below < middle < share:
                break
            if _taken(scratch, count, middle) + fall * middle > rise:
                share = middle
            else:
                below = middle
    for s, j in enumerate(segments.variable):
        segments.wanted[s] += share * give[j] * rises[j]
    return share, count == 0


@helper
def _taken(kinks: Floats, count: int, share: float) -> float:
    """`kinks` has the shares at which segments are entered and left, and their curvatures."""
    taken = 0.0
    for k in range(count):
        taken += kinks[2, k] * max(min(share, kinks[1, k]) - kinks[0, k], 0.0)
    return taken
