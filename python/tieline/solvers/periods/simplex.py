"""A dual simplex for each period, and trials of one unit's schedule on them.

The rows' levels are a matrix times the columns' values, and every column and row has a convex
piecewise-linear cost. Pivots are made on a copy of a period's basis, and kept as rank-one updates
beside its tableau. So a trial is undone by forgetting them.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper, summing_helper

NEVER = 1e30
OFF = 0  # the first level of every unit
_TOLERANCE_MW, _LEAST_PIVOT, _MOST_PIVOTS = 1e-4, 1e-8, 20_000
_UPDATES_AT_ONCE, _TRIAL_UPDATES = 32, 256
# The periods are alike. So this share of a change's least effect on the prices in so many of them
# is a guess for the others.
_GUESSED_SHARE, _SAMPLES = 0.7, 3


class Bases(NamedTuple):
    """Each has a row for each period, and a last one for the work in hand.

    The variables are the columns, and then the rows.
    """

    basic: Ints  # the variable at each place of the basis
    value: Floats  # of each of those
    norm: Floats  # its weight in the choice of a pivot
    nonbasic: Ints
    price: Floats  # of each of those
    place: Ints  # of each variable in `basic`, or the complement of that in `nonbasic`
    piece: Ints  # of each variable's curve, or the edge at which it rests
    low: Floats  # the columns' bounds
    high: Floats
    cost: Floats  # one a row


class Work(NamedTuple):
    """Room for one solve."""

    left: Floats  # [update, basic]: the tableau has lost the products of these
    right: Floats  # [update, nonbasic]
    updates: Ints  # their number, and then that of all pivots so far
    floor: Floats  # the ends of each basic variable's piece
    ceiling: Floats
    row: Floats
    moved: Floats  # by how much each nonbasic variable has, unknown to the basic ones
    steps: Floats  # a heap of the ratio test's events
    events: Ints

    @staticmethod
    def of(columns: int, rows: int) -> "Work":
        return Work(
            np.empty((_TRIAL_UPDATES, rows)),
            np.empty((_TRIAL_UPDATES, columns)),
            np.zeros(2, np.int64),
            np.empty(rows),
            np.empty(rows),
            np.empty(columns),
            np.zeros(columns),
            np.empty(columns + 1),
            np.empty(columns + 1, np.int64),
        )


class Programmes(NamedTuple):
    """The first columns are the units, and the next is their capacity for output and reserve."""

    tableau: Floats  # [period, nonbasic, basic]
    first: Ints  # the first edge of each variable's curve, and then the number of all
    edges: Floats  # [period, edge]
    slopes: Floats  # of the piece that begins at each edge
    bases: Bases
    work: Work


class Levels(NamedTuple):
    """In each period a unit is off, or has one of a few caps, as it does round a start or stop."""

    counts: Ints  # [unit]
    low: Floats  # [unit, period, level]
    high: Floats
    reach: Floats  # [unit, period]: the most output and reserve that its ramp allows
    fixed_cost: Floats  # [unit, period], of being on
    now: Ints  # [unit, period]


class Changes(NamedTuple):
    """[unit, period, level]: what it would add to the period's cost to take that level."""

    cost: Floats  # an estimate, unless it is exact
    is_exact: Bools
    at_prices: Floats  # the lower bound that today's prices give
    tried: Floats  # the last exact cost, and the period's version then
    tried_in: Ints
    hint: Floats  # by how much the cost has been above that bound, and the bound then
    hinted_at: Floats
    version: Ints  # [period]
    spare: Floats  # [level]


@helper
def _edge(p: Programmes, t: int, slot: int, v: int, k: int) -> float:
    mw = p.edges[t, p.first[v] + k]
    if v < p.tableau.shape[1]:
        mw = min(max(mw, p.bases.low[slot, v]), p.bases.high[slot, v])
    return mw  # type: ignore[no-any-return]


@helper
def _piece_at(p: Programmes, t: int, v: int, price: float) -> int:
    """The edge at which a variable rests at a price."""
    k, first, pieces = 0, p.first[v], p.first[v + 1] - p.first[v] - 1
    while k < pieces and p.slopes[t, first + k] < price:
        k += 1
    return k


@helper
def _cost(p: Programmes, t: int, v: int, mw: float) -> float:
    """It is zero at zero."""
    cost = 0.0
    for k in range(p.first[v], p.first[v + 1] - 1):
        low, high = p.edges[t, k], p.edges[t, k + 1]
        cost += p.slopes[t, k] * (min(max(mw, low), high) - min(max(0.0, low), high))
    return cost


@helper
def _net_cost(p: Programmes, t: int, v: int, price: float, low: float, high: float) -> float:
    mw = min(max(p.edges[t, p.first[v] + _piece_at(p, t, v, price)], low), high)
    return _cost(p, t, v, mw) - price * mw


@helper
def _price(p: Programmes, t: int, slot: int, v: int) -> float:
    place = p.bases.place[slot, v]
    if place < 0:
        return p.bases.price[slot, ~place]  # type: ignore[no-any-return]
    return p.slopes[t, p.first[v] + p.bases.piece[slot, v]]  # type: ignore[no-any-return]


@helper
def _value(p: Programmes, t: int, slot: int, v: int) -> float:
    place = p.bases.place[slot, v]
    if place < 0:
        return _edge(p, t, slot, v, p.bases.piece[slot, v])
    return p.bases.value[slot, place]  # type: ignore[no-any-return]


@helper
def _add(to: Floats, factor: float, other: Floats) -> None:
    for i in range(len(to)):
        to[i] += factor * other[i]


@summing_helper
def _dot(one: Floats, other: Floats) -> float:
    total = 0.0
    for i in range(len(one)):
        total += one[i] * other[i]
    return total


@helper
def _copy(b: Bases, start: int, end: int) -> None:
    for reals in (b.value, b.norm, b.price, b.low, b.high):
        source, target = reals[start], reals[end]
        for i in range(len(source)):
            target[i] = source[i]
    for whole in (b.basic, b.nonbasic, b.place, b.piece):
        numbers, copies = whole[start], whole[end]
        for i in range(len(numbers)):
            copies[i] = numbers[i]
    b.cost[end] = b.cost[start]


@helper
def _flatten(p: Programmes, t: int) -> None:
    w = p.work
    for j in range(p.tableau.shape[1]):
        for e in range(w.updates[0]):
            if abs(w.right[e, j]) > 1e-14:
                _add(p.tableau[t, j], -w.right[e, j], w.left[e])
    w.updates[0] = 0


@helper
def _keep(p: Programmes, t: int) -> None:
    """Make the work in hand the period's basis."""
    b = p.bases
    if p.work.updates[0]:
        _flatten(p, t)
        norm = b.norm[-1]
        norm[:] = 1.0
        for j, v in enumerate(b.nonbasic[-1]):
            if v >= len(b.low[-1]) or b.low[-1, v] < b.high[-1, v]:
                column = p.tableau[t, j]
                for i in range(len(norm)):
                    norm[i] += column[i] * column[i]
    _copy(b, -1, t)


@helper
def _bound(p: Programmes, t: int, v: int, low: float, high: float) -> None:
    b, price, was = p.bases, _price(p, t, -1, v), _value(p, t, -1, v)
    b.cost[-1] += _net_cost(p, t, v, price, low, high)
    b.cost[-1] -= _net_cost(p, t, v, price, b.low[-1, v], b.high[-1, v])
    b.low[-1, v], b.high[-1, v] = low, high
    if b.place[-1, v] < 0:
        b.piece[-1, v] = _piece_at(p, t, v, price)
        p.work.moved[~b.place[-1, v]] += _value(p, t, -1, v) - was


@helper
def _begin(p: Programmes, levels: Levels, t: int, unit: int, level: int) -> None:
    """Take a period in hand, with one unit at another level."""
    b, units, high = p.bases, len(levels.counts), levels.high[unit, t, level]
    _copy(b, t, -1)
    p.work.updates[0], reach = 0, levels.reach[unit, t]
    capacity = b.high[t, units] + min(high, reach) - min(b.high[t, unit], reach)
    for v, low, most in ((unit, levels.low[unit, t, level], high), (units, capacity, capacity)):
        _bound(p, t, v, low, most)


@helper
def _follow(p: Programmes, t: int) -> None:
    """Move the basic variables after the others."""
    w, value = p.work, p.bases.value[-1]
    count = 0
    for j in range(len(w.moved)):
        if w.moved[j] != 0:
            _add(value, w.moved[j], p.tableau[t, j])
            w.events[count], count = j, count + 1
    for e in range(w.updates[0] if count else 0):
        share = 0.0
        for j in w.events[:count]:
            share += w.moved[j] * w.right[e, j]
        if share != 0:
            _add(value, -share, w.left[e])
    for j in w.events[:count]:
        w.moved[j] = 0.0


@helper
def _sift(steps: Floats, events: Ints, size: int, at: int) -> None:
    step, event = steps[at], events[at]
    while 2 * at + 1 < size:
        child = 2 * at + 1
        if child + 1 < size and steps[child + 1] < steps[child]:
            child += 1
        if step <= steps[child]:
            break
        steps[at], events[at], at = steps[child], events[child], child
    steps[at], events[at] = step, event


@helper
def _step_to(p: Programmes, t: int, v: int, edge: int, price: float, rate: float) -> float:
    """The step after which a variable leaves its edge, if each lowers its price at this rate."""
    k = p.first[v] + edge - (rate > 0)
    if k < p.first[v] or k >= p.first[v + 1] - 1:
        return NEVER
    return max((price - p.slopes[t, k]) / rate, 0.0)


@helper
def _ratio_test(
    p: Programmes, t: int, v: int, sign: int, excess: float
) -> tuple[int, float, float]:
    """Move prices until a basic variable's excess is gone, past as many edges as that takes.

    Return who takes up the last of it, the step and that rest. It is a nonbasic place, or -1 for
    the variable's own next piece, or -2 for nobody.
    """
    b, w = p.bases, p.work
    piece, price, nonbasic, columns = b.piece[-1], b.price[-1], b.nonbasic[-1], len(w.row)
    own_price = p.slopes[t, p.first[v] + piece[v]]
    piece[v] += sign > 0
    w.steps[0], w.events[0], size = _step_to(p, t, v, piece[v], own_price, -sign), -1, 1
    for j in range(columns):
        u = nonbasic[j]
        if abs(w.row[j]) > _LEAST_PIVOT and (u >= columns or b.low[-1, u] < b.high[-1, u]):
            w.steps[size] = _step_to(p, t, u, piece[u], price[j], sign * w.row[j])
            w.events[size] = j
            size += w.steps[size] < NEVER
    for at in range(size // 2 - 1, -1, -1):
        _sift(w.steps, w.events, size, at)
    step = 0.0
    while w.steps[0] < NEVER:
        b.cost[-1] += excess * (w.steps[0] - step)
        step, j = w.steps[0], w.events[0]
        u, was, rate = v, own_price, -1.0 * sign
        if j >= 0:
            u, was, rate = nonbasic[j], price[j], sign * w.row[j]
        k = piece[u] - (rate > 0)
        width = _edge(p, t, -1, u, k + 1) - _edge(p, t, -1, u, k)
        if width * abs(rate) >= excess:
            if j < 0:
                piece[v] = k
            return j, step, excess
        excess -= width * abs(rate)
        piece[u] += -1 if rate > 0 else 1
        if j >= 0:
            w.moved[j] += -width if rate > 0 else width
        w.steps[0] = _step_to(p, t, u, piece[u], was, rate)
        _sift(w.steps, w.events, size, 0)
    return -2, step, excess


@helper
def _pivot(p: Programmes, t: int, r: int, c: int, sign: int, excess: float) -> None:
    b, w = p.bases, p.work
    made, value, norm = w.updates[0], b.value[-1], b.norm[-1]
    left, right, column = w.left[made], w.right[made], p.tableau[t, c]
    for i in range(len(left)):
        left[i] = column[i]
    for e in range(made):
        if w.right[e, c] != 0:
            _add(left, -w.right[e, c], w.left[e])
    pivot, entering, leaving = w.row[c], b.nonbasic[-1, c], b.basic[-1, r]
    step, weight = -sign * excess / pivot, norm[r] / (pivot * pivot)
    for i in range(len(left)):
        value[i] += step * left[i]
        norm[i] = min(max(norm[i], left[i] * left[i] * weight), 1e8)
    norm[r], value[r] = min(max(weight, 1.0), 1e8), _value(p, t, -1, entering) + step
    b.piece[-1, entering] -= sign * pivot > 0
    b.basic[-1, r], b.nonbasic[-1, c] = entering, leaving
    b.place[-1, entering], b.place[-1, leaving] = r, ~c
    for j in range(len(right)):
        right[j] = w.row[j] / pivot
    right[c], left[r] = 1 - 1 / pivot, pivot + 1
    w.updates[0] += 1


@helper
def _mark_ends(p: Programmes, t: int, i: int) -> None:
    v = p.bases.basic[-1, i]
    p.work.floor[i] = _edge(p, t, -1, v, p.bases.piece[-1, v])
    p.work.ceiling[i] = _edge(p, t, -1, v, p.bases.piece[-1, v] + 1)


@compiled
def _solve(p: Programmes, t: int, cutoff: float) -> bool:
    """Solve the work in hand, and return whether that was finished.

    Its cost rises to the optimum. With a cutoff this is a trial, which leaves the tableau alone.
    """
    b, w = p.bases, p.work
    value, norm = b.value[-1], b.norm[-1]
    for i in range(len(value)):
        _mark_ends(p, t, i)
    _follow(p, t)
    for _ in range(_MOST_PIVOTS):
        r, worst = -1, 0.0
        for i in range(len(value)):
            off = max(value[i] - w.ceiling[i], w.floor[i] - value[i])
            if off > _TOLERANCE_MW and off * off > worst * norm[i]:
                r, worst = i, off * off / norm[i]
        if r < 0:
            return True
        if cutoff >= NEVER and w.updates[0] >= _UPDATES_AT_ONCE:
            _flatten(p, t)
        if b.cost[-1] > cutoff or w.updates[0] == _TRIAL_UPDATES:
            return False
        w.updates[1] += 1
        for j in range(len(w.row)):
            w.row[j] = p.tableau[t, j, r]
        for e in range(w.updates[0]):
            if w.left[e, r] != 0:
                _add(w.row, -w.left[e, r], w.right[e])
        v, sign = b.basic[-1, r], 1 if value[r] > w.ceiling[r] else -1
        price, excess = _price(p, t, -1, v), max(value[r] - w.ceiling[r], w.floor[r] - value[r])
        c, step, excess = _ratio_test(p, t, v, sign, excess)
        _follow(p, t)
        if c == -2:
            break
        _add(b.price[-1], -sign * step, w.row)
        if c >= 0:
            _pivot(p, t, r, c, sign, excess)
            b.price[-1, c] = price + sign * step
        _mark_ends(p, t, r)
    b.cost[-1] = NEVER
    return False


@compiled
def refactor(p: Programmes, t: int) -> None:
    """Turn a tableau that holds the period's matrix into that of its basis, as far as it can be."""
    b, tableau, left = p.bases, p.tableau[t], p.work.left[0]
    (columns, rows), place, wanted = tableau.shape, b.place[t], b.place[-1]
    for v in range(columns + rows):
        wanted[v], place[v] = place[v] >= 0, ~v if v < columns else v - columns
    for j in range(columns):
        b.nonbasic[t, j] = j
    for i in range(rows):
        b.basic[t, i] = columns + i
    for c in range(columns):
        r, largest = -1, 1e-6
        for i in range(rows if wanted[c] else 0):
            if not wanted[b.basic[t, i]] and abs(tableau[c, i]) > largest:
                r, largest = i, abs(tableau[c, i])
        if r < 0:
            continue
        pivot = tableau[c, r]
        for i in range(rows):
            left[i] = tableau[c, i]
        left[r] = pivot + 1
        for j in range(columns):
            share = 1 - 1 / pivot if j == c else tableau[j, r] / pivot
            if share != 0:
                _add(tableau[j], -share, left)
        v = b.basic[t, r]
        b.basic[t, r], b.nonbasic[t, c], place[c], place[v] = c, v, r, ~c


@compiled
def solve_afresh(p: Programmes, t: int) -> bool:
    """Solve a period after any of its curves or bounds have changed. Return whether it worked."""
    b, w = p.bases, p.work
    _copy(b, t, -1)
    w.updates[0], b.cost[-1] = 0, 0.0
    for i, v in enumerate(b.basic[-1]):
        b.value[-1, i], w.floor[i] = 0.0, _price(p, t, -1, v)
    for j, v in enumerate(b.nonbasic[-1]):
        b.price[-1, j] = -_dot(w.floor, p.tableau[t, j])
        b.piece[-1, v] = _piece_at(p, t, v, b.price[-1, j])
        w.moved[j] = _value(p, t, -1, v)
    solved = _solve(p, t, NEVER)
    b.cost[-1] = 0.0
    for v in range(len(p.first) - 1):
        b.cost[-1] += _cost(p, t, v, _value(p, t, -1, v))
    _keep(p, t)
    return solved


@compiled
def read(p: Programmes, values: Floats) -> None:
    """Fill in a table of [variable, period], for the first few variables."""
    for t in range(len(p.tableau)):
        for v in range(len(values)):
            values[v, t] = _value(p, t, t, v)


@compiled
def take(p: Programmes, levels: Levels, changes: Changes, unit: int, schedule: Ints) -> bool:
    """Give a unit other levels. Return whether every period could be solved."""
    solved = True
    for t, level in enumerate(schedule):
        if level != levels.now[unit, t]:
            _begin(p, levels, t, unit, level)
            solved &= _solve(p, t, NEVER)
            _keep(p, t)
            levels.now[unit, t] = level
            changes.version[t] += 1
    return solved


@helper
def _at_prices(p: Programmes, levels: Levels, t: int, slot: int, unit: int, out: Floats) -> None:
    """The unit's cost at each level, less its earnings at a basis's prices."""
    price, of_capacity = _price(p, t, slot, unit), _price(p, t, slot, len(levels.counts))
    best = p.edges[t, p.first[unit] + _piece_at(p, t, unit, price)]
    out[OFF], last, net = 0.0, -1.0, 0.0
    for level in range(1, levels.counts[unit]):
        high = levels.high[unit, t, level]
        mw = min(max(best, levels.low[unit, t, level]), high)
        if mw != last:
            last, net = mw, _cost(p, t, unit, mw) - price * mw
        capacity = min(high, levels.reach[unit, t])
        out[level] = net - of_capacity * capacity + levels.fixed_cost[unit, t]


@compiled
def estimate(p: Programmes, levels: Levels, changes: Changes, units: Ints) -> None:
    """A change gains no more than it was found to, plus what the prices have added since."""
    c = changes
    for unit in units:
        for t in range(len(p.tableau)):
            bounds, now = c.at_prices[unit, t], levels.now[unit, t]
            _at_prices(p, levels, t, t, unit, bounds)
            base = bounds[now]
            for level in range(levels.counts[unit]):
                at = unit, t, level
                bounds[level] -= base
                c.is_exact[at] = level == now or c.tried_in[at] == c.version[t]
                hinted = c.hint[at] + min(bounds[level], c.hinted_at[at])
                c.cost[at] = c.tried[at] if c.is_exact[at] else max(bounds[level], hinted)
            c.cost[unit, t, now] = 0.0


@helper
def _stake(p: Programmes, levels: Levels, c: Changes, unit: int, t: int, level: int) -> float:
    """What a stop's effect on the prices grows with, or a start's: its output, or its margin."""
    if level == OFF:
        return _value(p, t, t, unit) + 1e-6
    margin = levels.fixed_cost[unit, t] - c.at_prices[unit, t, level]
    return max(margin, 0.0) + 1e-6


@helper
def _try(p: Programmes, levels: Levels, c: Changes, at: tuple[int, int, int], room: float) -> None:
    """Solve one change, until its cost has risen by this much."""
    unit, t, level = at
    fixed = levels.fixed_cost[unit, t] * ((levels.now[unit, t] == OFF) - (level == OFF))
    _begin(p, levels, t, unit, level)
    base, costs, others = p.bases.cost[t] - fixed, c.cost[unit, t], c.spare
    if _solve(p, t, base + max(costs[level], 0.0) + room) or p.work.updates[0] == _TRIAL_UPDATES:
        c.is_exact[at], c.tried_in[at] = True, c.version[t]
    costs[level] = c.tried[at] = min(p.bases.cost[-1] - base, NEVER / 1e10)
    if p.bases.cost[-1] >= NEVER:
        return
    _at_prices(p, levels, t, -1, unit, others)  # The trial's prices bound the other levels too.
    for other in range(levels.counts[unit]):
        if not c.is_exact[unit, t, other]:
            costs[other] = max(costs[other], costs[level] + others[other] - others[level])


@compiled
def refine(
    p: Programmes, levels: Levels, c: Changes, unit: int, schedule: Ints, order: Ints, gain: float
) -> bool:
    """Try a schedule's periods in this order, until it has lost so much of what it seemed to gain.

    Return whether there was nothing left to try.
    """
    was_exact, starts, stops, of_start, of_stop = True, 0, 0, 1.0, NEVER
    for n, t in enumerate(order):
        level = schedule[t]
        if c.is_exact[unit, t, level]:
            continue
        was_exact, before = False, c.cost[unit, t, level]
        _try(p, levels, c, (unit, t, level), 3 * max(gain, 0.0) + 1)
        gain -= c.cost[unit, t, level] - before
        if (level == OFF) == (levels.now[unit, t] == OFF):
            if gain <= 0:
                break
            continue
        effect = max(c.cost[unit, t, level] - c.at_prices[unit, t, level], 0.0)
        effect /= _stake(p, levels, c, unit, t, level)
        if level == OFF:
            stops, of_stop = stops + 1, min(of_stop, effect)
        else:
            starts, of_start = starts + 1, min(of_start, effect)
        if (stops if level == OFF else starts) >= _SAMPLES:
            share = _GUESSED_SHARE * (of_stop if level == OFF else of_start)
            rest, is_stop = order[n + 1 :], level == OFF
            if _guess(p, levels, c, unit, schedule, rest, is_stop, share, gain):
                break
    return was_exact


@helper
def _guess(
    p: Programmes,
    levels: Levels,
    c: Changes,
    unit: int,
    schedule: Ints,
    periods: Ints,
    is_stop: bool,
    share: float,
    gain: float,
) -> bool:
    """Take the other stops, or starts, to lose this share of their stakes if that ends the gain."""
    for is_final in (False, True):
        for t in periods:
            level, costs, bounds = schedule[t], c.cost[unit, t], c.at_prices[unit, t]
            is_alike = (level == OFF) == is_stop and (levels.now[unit, t] == OFF) != is_stop
            if not is_alike or c.is_exact[unit, t, level]:
                continue
            guess = max(bounds[level] + share * _stake(p, levels, c, unit, t, level), costs[level])
            gain -= guess - costs[level]
            for lower in range(min(level, 1), level + 1 if is_final else 0):
                earns = lower == level or bounds[lower] < levels.fixed_cost[unit, t]
                if earns and not c.is_exact[unit, t, lower]:
                    costs[lower] = max(costs[lower], guess)
        if gain > 0:
            return False
    return True
