"""Mehrotra's predictor and corrector, on curves. Each segment is a variable between two limits.

A pivot of the simplex touches every period once water values tie them together, and it takes
thousands. This takes a few dozen steps, whose work is known beforehand. Its optimum is no vertex.
See Mehrotra, SIAM Journal on Optimization 2(4), 1992, doi:10.1137/0802028.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.cores import side_by_side
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.groups import begins_group
from tieline.solvers.columns.interior import segments, skyline
from tieline.solvers.columns.interior.segments import Direction, Point
from tieline.solvers.columns.interior.skyline import Skyline
from tieline.solvers.columns.lanes import aligned, padded
from tieline.solvers.columns.separable import Vertex

_MOST_STEPS, _BOLD_STEPS = 100, 50
_NO_WIDTH = 1e-9
# Prices are in typical prices. A *product* is a segment's distance from a limit, times its dual.
_MONEY_UNIT = 0.01
_FIRST_PRODUCT, _FIRST_PRODUCT_AGAIN = 4e-3, 4e-4
_STUCK_STEPS, _STUCK_LENGTH = 4, 0.2  # so many steps that go so far in all
_SAFE_PRODUCTS = 30.0, 3e3, 3e5
_LAST_LACK_MW = 2e-5
# A segment starts this far inside its limits, unless its product would leave these multiples.
_MARGIN_MW, _MARGIN_SHARE, _MOST_PRODUCTS = 300.0, 0.45, 100
_MOST_MOVE_MW, _MOST_FAR_PRODUCTS = 300.0, 3
_STEP_SHARE, _GOOD_STEP, _POOR_STEP = 0.98, 0.7, 0.1  # of the way to the nearest limit; of a whole
# A few segments block most steps. A *bold* step goes further, and holds those back at this share of
# their way. That halves the steps, but the rows then lack a little, so the last steps are not bold.
_BOLD_SHARE, _WHOLE_STEP, _BOLD_PRODUCT = 0.8, 0.9, 5e-7
_FLOPS_A_WORK, _WORK_A_SEGMENT = 2000, 1
# So many columns are worth a second thread for the factorisation, and so many for all the rest.
_LARGE, _VAST = 8000, 40_000
_PREDICTOR, _CORRECTOR, _CENTRED = range(3)
_Result = TypeVar("_Result")


class Equations(Protocol):
    """The normal equations A diag(theta) A' y = r, of some of a programme's columns that can move.

    Their vectors have an order of their own. The last rows are `shared` with the other part, in
    the programme's order.
    """

    rows: Ints
    columns: Ints
    shared: int

    def flops(self) -> float: ...

    def times(self, values: Floats) -> Floats: ...

    def transposed_times(self, duals: Floats) -> Floats: ...

    def factorise(self, theta: Floats) -> Floats:
        """Return what this part adds to the shared rows' equations, as a Skyline's values."""

    def forward(self, lack: Floats, moves: Floats) -> Floats:
        """Begin to find the duals y at which moves + theta * A' y make up what the rows lack.
        Return what this part adds to the right side of the shared rows. `moves` is used up."""

    def backward(self, shared: Floats, prices: Floats, /) -> Floats:
        """Return y, given that of the shared rows, and put A' y in `prices`."""


class Accuracy(NamedTuple):
    """Each is in typical prices."""

    product: float  # at the end, on average
    # A segment's cost rises by this much over its width, from where it began. Among equal optima
    # that picks a near one. The prices may be as far off.
    inertia: float


# With many stores, the looser one saves a fifth of the steps. Elsewhere it saves next to none.
TIGHT, LOOSE = Accuracy(3e-9, 1e-7), Accuracy(5e-8, 1e-4)


class Start(NamedTuple):
    """Values within their limits, and what the rows lack there."""

    values: Floats
    duals: Floats
    lack: Floats
    is_near: bool  # The duals are right for all but a few rows.
    accuracy: Accuracy


class _Standing(NamedTuple):
    gap: float  # the sum of the products
    error: float  # of the duals
    lack_mw: float  # of the worst row that is not shared
    shared_lack_mw: Floats


class _Step(NamedTuple):
    direction: int
    primal: float  # the share of it that takes a segment to a limit
    dual: float
    gap: float  # after those shares, or a whole step

    @property
    def shorter(self) -> float:
        return min(self.primal, self.dual)

    @property
    def length(self) -> float:
        return min(self.primal, 1) + min(self.dual, 1)


def can_move(curves: Curves) -> Ints:
    return np.flatnonzero(np.maximum.reduceat(curves.end - curves.start, curves.first) > _NO_WIDTH)


@np.errstate(all="ignore")
def minimise(
    curves: Curves, squares: Floats, parts: Sequence[Equations], start: Start, money_unit: float
) -> Vertex | None:
    """Return an optimum, or None if it finds none. Its `basic` need be no basis.

    Each variable also costs weight * (value - target)**2 / 2, by [(weight, target), variable].
    """
    path = _Path(curves, squares, parts, start, money_unit / _MONEY_UNIT)
    first, steps = _FIRST_PRODUCT_AGAIN if start.is_near else _FIRST_PRODUCT, 0
    for product in (first, *_SAFE_PRODUCTS):
        path.begin(product)
        lengths = [1.0] * _STUCK_STEPS
        for own in range(_MOST_STEPS):
            if path.has_arrived():
                return path.end(steps)
            lengths, steps = [*lengths[1:], path.step(is_bold=own < _BOLD_STEPS)], steps + 1
            if not sum(lengths) > _STUCK_LENGTH * (product < _SAFE_PRODUCTS[-1]):
                break  # Some prices or values have far to go, or the numbers have failed.
    return None


def _bolder(share: float) -> float:
    return min(1.5 * share + 0.35, 20 * share)


class _Path:
    """It adds up what the parts find, which work side by side."""

    def __init__(
        self,
        curves: Curves,
        squares: Floats,
        parts: Sequence[Equations],
        start: Start,
        price: float,
    ) -> None:
        self._curves, self._start, self._shared = curves, start, parts[0].shared
        self._columns = sum(len(each.columns) for each in parts)
        curves, lack = curves.merged(), start.lack.copy()
        lack[parts[0].rows[len(parts[0].rows) - self._shared :]] /= len(parts)

        self._parts = [_Part(curves, squares, p, start, lack[p.rows], price) for p in parts]
        self._products = sum(each.products for each in self._parts)
        self._corner = Skyline.sized(np.zeros(self._shared, np.int64))
        self._standings: list[_Standing]

    def begin(self, product: float) -> None:
        self._standings = self._each(lambda part: part.begin(product))

    def has_arrived(self) -> bool:
        gaps, errors, lacks_mw, shared_mw = zip(*self._standings, strict=True)
        self._gap, (product, inertia) = sum(gaps), self._start.accuracy
        lack_mw = np.abs(np.append(lacks_mw, sum(shared_mw))).max()
        is_feasible = lack_mw < _LAST_LACK_MW and np.max(errors) < inertia
        return bool(is_feasible and self._gap < product * self._products)

    def step(self, *, is_bold: bool) -> float:
        """Return the share of a whole step that it took, or NaN if the numbers have failed."""
        corners, sides = zip(*self._each(_Part.predict, _LARGE), strict=True)
        self._corner.value[:] = sum(corners)
        skyline.factorise(self._corner, len(self._corner.scale))
        step = self._towards(_PREDICTOR, sides)
        share = min(max(step.gap / self._gap, 0.1), 1)
        goal = max(share**3 * self._gap / self._products, self._start.accuracy.product / 10)
        trust = min(4 * step.primal * step.dual, 1.0) if step.shorter < _POOR_STEP else 1.0
        step = self._towards(_CORRECTOR, self._each(lambda part: part.correct(goal, trust)))
        if step.shorter < _GOOD_STEP:
            hoped = min(1.3 * step.primal + 0.2, 1.0), min(1.3 * step.dual + 0.2, 1.0)
            centred = self._towards(_CENTRED, self._each(lambda part: part.centre(*hoped, goal)))
            step = centred if centred.length > step.length else step
        steps, most = (_STEP_SHARE * step.primal, _STEP_SHARE * step.dual), _STEP_SHARE
        is_far = self._gap > _BOLD_PRODUCT * self._products
        if is_bold and is_far and step.shorter < _WHOLE_STEP:
            steps, most = (_bolder(step.primal), _bolder(step.dual)), _BOLD_SHARE
        primal, dual = min(steps[0], 1.0), min(steps[1], 1.0)
        self._standings = self._each(lambda part: part.take(step.direction, primal, dual, most))
        is_sound = np.isfinite(sum(each.gap + each.lack_mw for each in self._standings))
        return min(primal, dual) if is_sound else np.nan

    def end(self, steps: int) -> Vertex:
        values, duals = self._start.values.copy(), np.empty(len(self._start.duals))
        end = Vertex(values, np.zeros(len(values), np.bool_), duals)
        for part in self._parts:
            part.write(end)
        work = steps * sum(part.work for part in self._parts)
        return Vertex(self._curves.within_limits(values), end.basic, duals, int(work))

    def _towards(self, direction: int, sides: Sequence[Floats]) -> _Step:
        shared = np.sum(sides, axis=0)
        skyline.solve(self._corner, shared)
        found = np.array(self._each(lambda part: part.complete(direction, shared)))
        (primal, dual), (by_primal, by_dual, by_both) = found.min(axis=0)[:2], found.sum(axis=0)[2:]
        one, other = min(primal, 1), min(dual, 1)
        gap = self._gap + one * by_primal + other * by_dual + one * other * by_both
        return _Step(direction, primal, dual, gap)

    def _each(self, work: Callable[["_Part"], _Result], least: int = _VAST) -> list[_Result]:
        return side_by_side(work, self._parts, is_worthwhile=self._columns > least)


class _Part:
    """Some variables and their rows. What finds goals returns the shared rows' right side."""

    def __init__(
        self,
        curves: Curves,
        squares: Floats,
        equations: Equations,
        start: Start,
        lack: Floats,
        price: float,
    ) -> None:
        self._equations, self._start, self._price = equations, start, price
        self._free = free = len(equations.columns)
        place = np.full(len(curves), -1)
        place[equations.columns] = np.arange(free)
        wide = np.flatnonzero(curves.end - curves.start > _NO_WIDTH)
        wide = wide[place[curves.variable[wide]] >= 0]
        is_first, chosen = begins_group(curves.variable[wide]), np.empty_like(wide)
        chosen[place[curves.variable[wide[is_first]]]] = wide[is_first]
        chosen[free:] = wide[~is_first]
        variable, low = curves.variable[chosen], curves.start[chosen]
        self._owner, size = place[variable], padded(len(chosen))

        # The segments that fill the last lanes belong to no variable.
        self._width, self._began, self._slope, curvature = np.zeros((4, size))
        real, (weight, target) = slice(len(chosen)), squares[:, variable]
        self._width[:], self._width[real] = 1, curves.end[chosen] - low
        self._began[real] = (start.values[variable] - low).clip(0, self._width[real])
        self._slope[real] = curves.slope[chosen] + weight * (low + self._began[real] - target)
        self._slope /= price
        curvature[real] = weight / price
        self._has_square = curvature > 0
        tables = aligned(22, size)
        self._point = Point(self._owner[free:].astype(np.uint32), free, *tables[:7])
        self._point.curvature[:] = curvature + start.accuracy.inertia / self._width.clip(min=1)
        self._directions = [Direction(*each) for each in tables[7:19].reshape(3, 4, size)]
        self._theta, self._moves, self._filled = tables[19:]
        tables[7:19] = 0  # The predictor's goals stay so.
        self.products = 2 * size
        self.work = _WORK_A_SEGMENT * len(chosen) + equations.flops() / _FLOPS_A_WORK
        self._first_lack = lack + equations.times(self._total(self._began))
        self._rises = [np.zeros(0)] * len(self._directions)  # of the duals

    def begin(self, product: float) -> _Standing:
        """Keep the prices, and move the segments until their products are alike. Those whose price
        is near their cost go to the middle. To stay near where they began takes twice the steps."""
        self._duals = self._start.duals[self._equations.rows] / self._price
        point, width, began, cost = self._point, self._width, self._began, self._slope.copy()
        cost[: len(self._owner)] -= self._equations.transposed_times(self._duals)[self._owner]
        point.cost[:] = cost - point.curvature * began
        began = np.where(self._has_square, (-point.cost / point.curvature).clip(0, width), began)
        cost = point.cost + point.curvature * began
        is_dear, cost = cost > 0, np.abs(cost)
        size = cost + product / _MARGIN_MW
        least = np.minimum(_MARGIN_SHARE * width, product / size)
        most = width - np.minimum(_MARGIN_SHARE * width, _MARGIN_MW)
        away = np.where(is_dear, began, width - began)  # from its better limit
        furthest = np.maximum(_MOST_PRODUCTS * product / size, away - _MOST_MOVE_MW)
        away = away.clip(least, np.minimum(most, furthest))
        far = width - away
        of_near = (product / far + cost).clip(product / away, _MOST_PRODUCTS * product / away)
        of_far = (of_near - cost).clip(product / far, _MOST_FAR_PRODUCTS * product / far)
        point.filled[:], point.room[:] = np.where(is_dear, away, far), np.where(is_dear, far, away)
        point.floor_dual[:] = np.where(is_dear, of_near, of_far)
        point.ceiling_dual[:] = np.where(is_dear, of_far, of_near)
        self._filled[: self._free] = self._total(point.filled)
        return self._weigh()

    def predict(self) -> tuple[Floats, Floats]:
        return self._equations.factorise(self._theta[: self._free]), self._forward()

    def correct(self, goal: float, trust: float) -> Floats:
        predictor, corrector, _ = self._directions
        segments.aim(self._point, predictor, goal, trust, corrector, self._moves)
        return self._forward()

    def centre(self, primal: float, dual: float, goal: float) -> Floats:
        _, corrector, centred = self._directions
        segments.centre(self._point, corrector, primal, dual, goal, centred, self._moves)
        return self._forward()

    def complete(self, direction: int, shared: Floats) -> tuple[float, ...]:
        to = self._directions[direction]
        self._rises[direction] = self._equations.backward(shared, to.rise[: self._free])
        return segments.complete(self._point, to)

    def take(self, direction: int, primal: float, dual: float, most: float) -> _Standing:
        segments.take(self._point, self._directions[direction], primal, dual, most, self._filled)
        self._duals += dual * self._rises[direction]
        return self._weigh()

    def write(self, end: Vertex) -> None:
        columns = self._equations.columns
        end.values[columns] += self._filled[: self._free] - self._total(self._began)
        end.basic[columns] = self._theta[: self._free] > 1
        end.duals[self._equations.rows] = self._duals * self._price

    def _weigh(self) -> _Standing:
        gap, error = segments.weigh(self._point, self._theta, self._moves)
        self._lack = lack = self._first_lack - self._equations.times(self._filled[: self._free])
        own = len(lack) - self._equations.shared
        return _Standing(gap, error, np.abs(lack[:own]).max(initial=0), lack[own:])

    def _forward(self) -> Floats:
        return self._equations.forward(self._lack, self._moves[: self._free])

    def _total(self, by_segment: Floats) -> Floats:
        return np.bincount(self._owner, by_segment[: len(self._owner)]).astype(float)
