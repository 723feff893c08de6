"""The segments' share of an interior-point step, eight at a time.

Each is a variable between two limits. A *product* is its distance from a limit, times that limit's
dual. Every variable's first segment has the variable's own number, and the further ones follow.
"""

from typing import Any, NamedTuple

from tieline.common.arrays import Floats
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.lanes import WIDTH, larger, largest, load, smaller, store, total, zeros
from tieline.solvers.columns.sparse import Indices

_MOST_THETA = 1e8  # With more, the factorisation's rounding keeps the rows from being met.


class Point(NamedTuple):
    owner: Indices  # the variable of each further segment
    first_further: int
    cost: Floats  # of its first MW, less its price
    curvature: Floats  # by how much that rises with each
    filled: Floats
    room: Floats
    floor_dual: Floats
    ceiling_dual: Floats
    theta: Floats  # how far it follows its price


class Direction(NamedTuple):
    rise: Floats  # of its price
    move: Floats
    floor_goal: Floats  # what the product of `filled` and its dual is to become
    ceiling_goal: Floats


@compiled
def weigh(point: Point, theta: Floats, moves: Floats) -> tuple[float, float]:
    """Find each variable's theta, and how far it would move if all products were to vanish.
    Return the sum of the products, and the duals' error."""
    gap = error = zeros()
    for k in range(0, len(theta), WIDTH):
        filled, room = load(point.filled, k), load(point.room, k)
        floor, ceiling = load(point.floor_dual, k), load(point.ceiling_dual, k)
        curvature, both = load(point.curvature, k), filled * room
        give = both / (floor * room + ceiling * filled + (curvature + 1 / _MOST_THETA) * both)
        gain = 0.0 - load(point.cost, k) - curvature * filled
        store(point.theta, k, give)
        store(theta, k, give)
        store(moves, k, give * gain)
        gap, off = gap + floor * filled + ceiling * room, gain + floor - ceiling
        # A wrong dual does no harm while the segment is at the limit that its price calls for.
        regret = larger(gain * room, 0.0 - gain * filled)
        error = larger(error, smaller(larger(off, 0.0 - off), regret))
    _gather(point, theta)
    _gather(point, moves)
    return total(gap), largest(error)


@compiled
def complete(point: Point, to: Direction) -> tuple[float, float, float, float, float]:
    """Find the moves at the new prices. Return the longest steps for the values and for the duals,
    and by how much the gap follows the one, the other, and their product."""
    for k, j in enumerate(point.owner):
        to.rise[point.first_further + k] = to.rise[j]
    primal = dual = by_primal = by_dual = by_both = zeros()
    for k in range(0, len(to.rise), WIDTH):
        store(to.move, k, _move(point, to, k, load(to.rise, k)))
        for product, of_distance, of_dual in _changes(point, to, k):
            primal, dual = smaller(primal, of_distance), smaller(dual, of_dual)
            by_primal, by_dual = by_primal + product * of_distance, by_dual + product * of_dual
            by_both = by_both + product * of_distance * of_dual
    steps = 1 / max(largest(0.0 - primal), 1e-9), 1 / max(largest(0.0 - dual), 1e-9)
    return steps[0], steps[1], total(by_primal), total(by_dual), total(by_both)


@compiled
def aim(
    point: Point, to: Direction, goal: float, trust: float, better: Direction, moves: Floats
) -> None:
    """Set the goals, less the products that the predictor's step would add."""
    for k in range(0, len(moves), WIDTH):
        low, high = _changes(point, to, k)
        store(better.floor_goal, k, goal - trust * low[0] * low[1] * low[2])
        store(better.ceiling_goal, k, goal - trust * high[0] * high[1] * high[2])
        store(moves, k, _move(point, better, k, zeros()))
    _gather(point, moves)


@compiled
def centre(
    point: Point,
    to: Direction,
    primal: float,
    dual: float,
    goal: float,
    better: Direction,
    moves: Floats,
) -> None:
    """Set goals that mend the products which would block a longer step (Gondzio, 1996)."""
    for k in range(0, len(moves), WIDTH):
        low, high = _changes(point, to, k)
        store(better.floor_goal, k, load(to.floor_goal, k) + _mended(low, primal, dual, goal))
        store(better.ceiling_goal, k, load(to.ceiling_goal, k) + _mended(high, primal, dual, goal))
        store(moves, k, _move(point, better, k, zeros()))
    _gather(point, moves)


@compiled
def take(
    point: Point, to: Direction, primal: float, dual: float, most: float, filled: Floats
) -> None:
    """Go these shares of the way, but let no distance or dual lose more than the `most` of itself.
    Note how far that fills each variable."""
    for k in range(0, len(filled), WIDTH):
        low, high = _changes(point, to, k)
        move = larger(primal * load(to.move, k), -most * load(point.filled, k))
        move = smaller(move, most * load(point.room, k))
        store(filled, k, load(point.filled, k) + move)
        store(point.filled, k, load(filled, k))
        store(point.room, k, load(point.room, k) - move)
        store(point.cost, k, load(point.cost, k) - dual * load(to.rise, k))
        floor = load(point.floor_dual, k) * larger(1.0 + dual * low[2], 1 - most)
        ceiling = load(point.ceiling_dual, k) * larger(1.0 + dual * high[2], 1 - most)
        store(point.floor_dual, k, floor)
        store(point.ceiling_dual, k, ceiling)
    _gather(point, filled)


@helper
def _move(point: Point, to: Direction, k: int, rise: Any) -> Any:
    filled, room = load(point.filled, k), load(point.room, k)
    pull = (load(to.floor_goal, k) * room - load(to.ceiling_goal, k) * filled) / (filled * room)
    gain = rise - load(point.cost, k) - load(point.curvature, k) * filled
    return load(point.theta, k) * (pull + gain)


@helper
def _changes(point: Point, to: Direction, k: int) -> Any:
    """For either limit: the product, and the shares by which its two factors grow in a step."""
    move = load(to.move, k)
    return (
        _change(load(point.filled, k), load(point.floor_dual, k), load(to.floor_goal, k), move),
        _change(
            load(point.room, k), load(point.ceiling_dual, k), load(to.ceiling_goal, k), 0.0 - move
        ),
    )


@helper
def _change(distance: Any, dual: Any, goal: Any, move: Any) -> Any:
    inverse = 1.0 / (distance * dual)
    share = move * dual * inverse
    return distance * dual, share, goal * inverse - 1.0 - share


@helper
def _mended(change: Any, primal: float, dual: float, goal: float) -> Any:
    product = change[0] * (1.0 + primal * change[1]) * (1.0 + dual * change[2])
    return larger(smaller(larger(product, goal / 10), 10 * goal) - product, -10 * goal)


@helper
def _gather(point: Point, by_segment: Floats) -> None:
    """Add each further segment's to its variable's."""
    for k, j in enumerate(point.owner):
        by_segment[j] += by_segment[point.first_further + k]
