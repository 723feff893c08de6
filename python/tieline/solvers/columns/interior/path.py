"""Mehrotra's predictor and corrector, on curves. Each segment is a variable between two limits.

A pivot of the simplex touches every period once water values tie them together, and it takes
thousands. This takes a few dozen steps, whose work is known beforehand. Its optimum is no vertex.
See Mehrotra, SIAM Journal on Optimization 2(4), 1992, doi:10.1137/0802028.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csc_array

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import vectorised
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.interior.normal import NormalEquations
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sparse import Indices

_MOST_STEPS = 200
_NO_WIDTH = 1e-9
# Prices are in typical prices. A *product* is a segment's distance from a limit, times its dual.
_MONEY_UNIT = 0.01
_FIRST_PRODUCT, _FIRST_PRODUCT_AGAIN = 4e-3, 4e-4
_SAFE_PRODUCT, _STUCK_STEPS, _STUCK_LENGTH = (
    3.0,
    4,
    0.2,
)  # after so many steps that go so far in all
_SAFER, _MOST_PRODUCT = 100, 1e4
_LAST_PRODUCT, _LAST_LACK_MW, _LAST_PRICE_ERROR = 5e-8, 2e-5, 1e-4
# A segment's cost rises by this much over its width, from where it began. Among equal optima that
# picks a near one, and it saves a fifth of the steps.
_INERTIA = 1e-4
_MOST_THETA = 1e12
# A segment starts this far inside its limits, unless its product would leave these multiples.
_MARGIN_MW, _MARGIN_SHARE, _MOST_PRODUCTS = 300.0, 0.45, 100
_MOST_MOVE_MW = 300.0
_STEP_SHARE, _GOOD_STEP, _POOR_STEP = 0.98, 0.7, 0.1  # of the way to the nearest limit; of a whole
_FLOPS_A_WORK, _WORK_A_SEGMENT = 2000, 1


class _Segments(NamedTuple):
    variable: Ints
    width: Floats
    cost: Floats
    began: Floats  # how far the start fills it


class _Point(NamedTuple):
    """By segment."""

    variable: Indices
    cost: Floats  # of its first MW
    inertia: Floats  # by how much that rises with each
    filled: Floats
    room: Floats
    floor_dual: Floats
    ceiling_dual: Floats
    theta: Floats  # how far it follows its price
    reduced_cost: Floats


class _Direction(NamedTuple):
    """By segment."""

    filled: Floats
    floor_dual: Floats
    ceiling_dual: Floats
    floor_goal: Floats  # what the product of `filled` and its dual is to become
    ceiling_goal: Floats


class _Step(NamedTuple):
    duals: Floats
    prices: Floats
    primal: float  # the share of it that takes a segment to a limit
    dual: float

    @property
    def shorter(self) -> float:
        return min(self.primal, self.dual)

    @property
    def length(self) -> float:
        return min(self.primal, 1) + min(self.dual, 1)


def minimise(
    programme: Separable, periods: Ints, start: Vertex, money_unit: float, *, is_again: bool = False
) -> Vertex | None:
    """Return an optimum, or None if it finds none. Its `basic` need be no basis.

    `periods` has each row's, and no variable may span more than two. `is_again` says that the
    start's duals are right for all but a few rows.
    """
    product = _FIRST_PRODUCT_AGAIN if is_again else _FIRST_PRODUCT
    path = _Path(programme, periods, start, money_unit / _MONEY_UNIT, product)
    lengths: list[float] = []
    began = 0
    while len(lengths) < _MOST_STEPS and np.isfinite(sum(lengths)):
        if path.has_arrived():
            return path.end(len(lengths))
        lengths.append(path.step())
        recent = lengths[max(began, len(lengths) - _STUCK_STEPS) :]
        if len(recent) == _STUCK_STEPS and sum(recent) < _STUCK_LENGTH and product < _MOST_PRODUCT:
            # Some prices or values have far to go.
            product, began = max(_SAFE_PRODUCT, _SAFER * product), len(lengths)
            path.begin(product)
    return None


class _Path:
    """Its variables are those that can move, in the order of the normal equations."""

    def __init__(
        self, programme: Separable, periods: Ints, start: Vertex, price: float, product: float
    ) -> None:
        curves, (height, first, row, value) = programme.curves, programme.matrix
        self._price, self._limits = price, (curves.start[curves.first], curves.end[curves.last])
        in_rows = np.diff(first) > 0
        alone = curves.best_response(np.zeros(len(in_rows)))
        self._values = np.where(in_rows, start.values.clip(*self._limits), alone)
        wide = np.flatnonzero(curves.end - curves.start > _NO_WIDTH)
        counts = np.bincount(curves.variable[wide], minlength=len(in_rows))
        free = np.flatnonzero((counts > 0) & in_rows)
        matrix = csc_array((value, row.view(np.int32), first.view(np.int32)), (height, len(counts)))
        self._normal = normal = NormalEquations(matrix[:, free], periods)
        self._free = free = free[normal.columns]
        variable = np.arange(len(free)).repeat(counts[free])
        shifts = np.cumsum(counts)[free] - np.cumsum(counts[free])
        segments = wide[shifts[variable] + np.arange(len(variable))]

        self._first_lack = (programme.rhs - programme.matrix.times(self._values))[normal.rows]
        self._first_duals = start.duals[normal.rows] / price
        width, cost = (curves.end - curves.start)[segments], curves.slope[segments] / price
        began = (self._values[free][variable] - curves.start[segments]).clip(0, width)
        self._segments = _Segments(variable, width, cost, began)
        self._best, self._other = (_Direction(*np.empty((5, len(cost)))) for _ in range(2))
        self._theta, self._moves = np.empty((2, len(free)))
        self._products = 2 * len(cost)
        self._lack: Floats
        self._gap: float
        self.begin(product)

    def begin(self, product: float) -> None:
        self._duals, segments = self._first_duals.copy(), self._segments
        self._prices = self._normal.transposed_times(self._duals)
        self._point = _first_point(segments, self._prices, product)
        moved = self._point.filled - segments.began
        self._moved = sum_by_index(segments.variable, moved, len(self._free))

    def has_arrived(self) -> bool:
        self._gap, error = _weigh(self._point, self._prices, self._theta)
        self._lack = self._first_lack - self._normal.times(self._moved)
        is_feasible = np.abs(self._lack).max() < _LAST_LACK_MW and error < _LAST_PRICE_ERROR
        return bool(is_feasible and self._gap < _LAST_PRODUCT * self._products)

    def step(self) -> float:
        """Return the share of a whole step that it took, or NaN if the numbers have failed."""
        point, best = self._point, self._best
        self._normal.factorise(self._theta)
        best.floor_goal[:] = best.ceiling_goal[:] = 0
        step = self._towards(best)
        share = _gap_after(point, best, min(step.primal, 1), min(step.dual, 1)) / self._gap
        goal = max(np.clip(share, 0.1, 1) ** 3 * self._gap / self._products, _LAST_PRODUCT / 10)
        _aim(best, goal, min(4 * step.primal * step.dual, 1) if step.shorter < _POOR_STEP else 1.0)
        step = self._towards(best)
        if step.shorter < _GOOD_STEP:
            primal, dual = (min(1.3 * each + 0.2, 1) for each in (step.primal, step.dual))
            _centre(point, best, primal, dual, goal, self._other)
            if (centred := self._towards(self._other)).length > step.length:
                step, best = centred, self._other
        primal, dual = (min(_STEP_SHARE * each, 1.0) for each in (step.primal, step.dual))
        _take(point, best, primal, dual, self._moved)
        self._duals += dual * step.duals
        self._prices += dual * step.prices
        return min(primal, dual) if np.isfinite(self._duals.sum()) else np.nan

    def end(self, steps: int) -> Vertex:
        values, duals = self._values.copy(), np.empty(len(self._duals))
        values[self._free] += self._moved
        duals[self._normal.rows] = self._duals * self._price
        basic = np.zeros(len(values), np.bool_)
        basic[self._free] = self._theta > 1
        work = _WORK_A_SEGMENT * len(self._point.cost) + self._normal.flops() / _FLOPS_A_WORK
        return Vertex(values.clip(*self._limits), basic, duals, int(steps * work))

    def _towards(self, goals: _Direction) -> _Step:
        _push(self._point, goals, self._moves)
        duals, prices = self._normal.solve(self._lack, self._moves)
        return _Step(duals, prices, *_complete(self._point, prices, goals))


def _first_point(segments: _Segments, prices: Floats, product: float) -> _Point:
    """Keep the prices, and move the segments until their products are alike. Those whose price is
    near their cost go to the middle. To stay near where they began takes twice the steps."""
    variable, width, cost, began = segments
    reduced_cost = cost - prices[variable]
    is_dear, size = reduced_cost > 0, np.abs(reduced_cost) + product / _MARGIN_MW
    least = np.minimum(_MARGIN_SHARE * width, product / size)
    most = width - np.minimum(_MARGIN_SHARE * width, _MARGIN_MW)
    away = np.where(is_dear, began, width - began)  # from its better limit
    away = away.clip(
        least, np.minimum(most, np.maximum(_MOST_PRODUCTS * product / size, away - _MOST_MOVE_MW))
    )
    far = width - away
    of_near = (product / far + np.abs(reduced_cost)).clip(
        product / away, _MOST_PRODUCTS * product / away
    )
    of_far = np.maximum(of_near - np.abs(reduced_cost), product / far)
    inertia = _INERTIA / width.clip(min=1)
    return _Point(
        variable.astype(np.uint32),
        cost - inertia * began,
        inertia,
        np.where(is_dear, away, far),
        np.where(is_dear, far, away),
        np.where(is_dear, of_near, of_far),
        np.where(is_dear, of_far, of_near),
        np.empty(len(cost)),
        reduced_cost,
    )


@vectorised
def _weigh(point: _Point, prices: Floats, theta: Floats) -> tuple[float, float]:
    """Find the reduced costs, and each variable's theta. Return the gap and the duals' error."""
    gap = error = 0.0
    for k in range(len(point.cost)):
        point.reduced_cost[k] = (
            point.cost[k] + point.inertia[k] * point.filled[k] - prices[point.variable[k]]
        )
    for k in range(len(point.cost)):
        filled, room, floor, ceiling = (
            point.filled[k],
            point.room[k],
            point.floor_dual[k],
            point.ceiling_dual[k],
        )
        point.theta[k] = 1 / (floor / filled + ceiling / room + point.inertia[k] + 1 / _MOST_THETA)
        gap += floor * filled + ceiling * room
        error = max(error, abs(point.reduced_cost[k] - floor + ceiling))
    for j in range(len(theta)):
        theta[j] = 0.0
    for k, j in enumerate(point.variable):
        theta[j] += point.theta[k]
    return gap, error


@vectorised
def _push(point: _Point, to: _Direction, moves: Floats) -> None:
    """Find how far each segment and variable would go towards the goals, at the present prices."""
    for k in range(len(point.cost)):
        pull = to.floor_goal[k] / point.filled[k] - to.ceiling_goal[k] / point.room[k]
        to.filled[k] = point.theta[k] * (pull - point.reduced_cost[k])
    for j in range(len(moves)):
        moves[j] = 0.0
    for k, j in enumerate(point.variable):
        moves[j] += to.filled[k]


@vectorised
def _complete(point: _Point, rises: Floats, to: _Direction) -> tuple[float, float]:
    """Add what the prices' rises do. Return the longest steps for the values and for the duals."""
    primal = dual = 1e-9
    for k in range(len(point.cost)):
        to.filled[k] += point.theta[k] * rises[point.variable[k]]
    # One loop for both limits would have too many arrays for LLVM to run it on vectors.
    for k in range(len(point.cost)):
        share, floor = to.filled[k] / point.filled[k], point.floor_dual[k]
        to.floor_dual[k] = rise = to.floor_goal[k] / point.filled[k] - floor * (1 + share)
        primal, dual = max(primal, -share), max(dual, -rise / floor)
    for k in range(len(point.cost)):
        share, ceiling = to.filled[k] / point.room[k], point.ceiling_dual[k]
        to.ceiling_dual[k] = rise = to.ceiling_goal[k] / point.room[k] - ceiling * (1 - share)
        primal, dual = max(primal, share), max(dual, -rise / ceiling)
    return 1 / primal, 1 / dual


@vectorised
def _gap_after(point: _Point, to: _Direction, primal: float, dual: float) -> float:
    gap = 0.0
    for k in range(len(point.cost)):
        move = primal * to.filled[k]
        gap += (point.filled[k] + move) * (point.floor_dual[k] + dual * to.floor_dual[k])
        gap += (point.room[k] - move) * (point.ceiling_dual[k] + dual * to.ceiling_dual[k])
    return gap


@vectorised
def _aim(to: _Direction, goal: float, trust: float) -> None:
    """Set the goals, less the products that the predictor's step would add."""
    for k in range(len(to.filled)):
        to.floor_goal[k] = goal - trust * to.filled[k] * to.floor_dual[k]
        to.ceiling_goal[k] = goal + trust * to.filled[k] * to.ceiling_dual[k]


@vectorised
def _centre(
    point: _Point, to: _Direction, primal: float, dual: float, goal: float, better: _Direction
) -> None:
    """Set goals that mend the products which would block a longer step (Gondzio, 1996)."""
    for k in range(len(point.cost)):
        move = primal * to.filled[k]
        one = (point.filled[k] + move) * (point.floor_dual[k] + dual * to.floor_dual[k])
        two = (point.room[k] - move) * (point.ceiling_dual[k] + dual * to.ceiling_dual[k])
        better.floor_goal[k] = to.floor_goal[k] + max(
            min(max(one, goal / 10), 10 * goal) - one, -10 * goal
        )
        better.ceiling_goal[k] = to.ceiling_goal[k] + max(
            min(max(two, goal / 10), 10 * goal) - two, -10 * goal
        )


@vectorised
def _take(point: _Point, to: _Direction, primal: float, dual: float, moved: Floats) -> None:
    for k in range(len(point.cost)):
        point.filled[k] += primal * to.filled[k]
        point.room[k] -= primal * to.filled[k]
    for k in range(len(point.cost)):
        point.floor_dual[k] += dual * to.floor_dual[k]
        point.ceiling_dual[k] += dual * to.ceiling_dual[k]
    for k, j in enumerate(point.variable):
        moved[j] += primal * to.filled[k]
