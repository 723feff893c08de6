"""A lower bound that knows that units are whole, by a little branch and bound at prices alone.

A line or a reserve may need a tenth of a large unit. The relaxation then pays a tenth of its start,
and every plan pays all of it. On hard days that can be half the gap: journal/whole-unit-bounds.md.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace

import numpy as np

from tieline.area.model.stretch import Stretch, fractional, stretches
from tieline.common.arrays import Floats
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import FREE, ImpossibleFixingsError, Relaxation, Terms

_MOST_BRANCHINGS = 3
_WORTHWHILE_SHARE = 0.05  # of the residual: what the first branching must prove for more to follow


@dataclass(frozen=True, order=True)
class _Leaf:
    bound: float
    on: Floats = field(compare=False)
    problem: AreaProblem = field(compare=False)


def whole_unit_bound(
    new_solver: Callable[[AreaProblem], Relaxation],
    problem: AreaProblem,
    prices: Terms,
    residual: float,
    search_s: float,
) -> float:
    """Split the lowest leaf a few times, as long as that explains some plan's residual."""
    until_s = time.monotonic() + search_s
    free = np.full((len(problem.units), problem.periods), FREE, np.int8)

    def leaf(part: AreaProblem) -> _Leaf:
        solver = new_solver(part)
        on = solver.solve(prices, free).on
        return _Leaf(solver.bound(prices.multipliers, prices.shortfall_price), on, part)

    def at_stake(stretch: Stretch) -> float:
        """Roughly what it costs to round it, if a start serves for ten periods."""
        unit = problem.units[stretch.unit]
        start_cost = max((startup.cost for startup in unit.startups), default=0)
        return float(unit.curve_cost[0] + start_cost / 10) * stretch.doubt

    leaves = [root := leaf(problem)]
    for _ in range(_MOST_BRANCHINGS):
        lowest, on = leaves[0], leaves[0].on.round(2)
        chosen = max(stretches(on, fractional(on)), key=at_stake, default=None)
        if not chosen or time.monotonic() > until_s:
            break
        children = []
        for part in _halves(lowest.problem, chosen):
            with suppress(ImpossibleFixingsError):
                child = leaf(part)
                children.append(replace(child, bound=max(child.bound, lowest.bound)))
        leaves = sorted(leaves[1:] + (children or [lowest]))
        if leaves[0].bound - root.bound < _WORTHWHILE_SHARE * residual:
            break
    return leaves[0].bound


def _halves(problem: AreaProblem, stretch: Stretch) -> list[AreaProblem]:
    """The unit is decided in one period only, so that the two leave no schedule out."""
    units, index = problem.units, stretch.unit
    unit, then = units[index], np.arange(problem.periods) == (stretch.start + stretch.stop) // 2
    return [
        replace(problem, units=(*units[:index], decided, *units[index + 1 :]))
        for decided in (
            replace(unit, must_be_off=unit.must_be_off | then),
            replace(unit, must_be_on=unit.must_be_on | then),
        )
    ]
