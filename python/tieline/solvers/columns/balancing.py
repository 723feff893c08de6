"""Coordinate descent on the augmented Lagrangian of the coupling rows.

A row may miss its level, and its dual then moves in proportion. So each unit or source in turn can
trade against prices that answer at once, and no basis is needed. A unit moves flow from its dearest
path to its cheapest, wherever they part and meet again, as traffic is assigned to roads by Dial's
Algorithm B (Transportation Research B 40(10), 2006).
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.flows import MOST_ARCS, Flows
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Indices, Sparse

_STEPS, _SWEEPS = 3, 2  # of the method of multipliers, and over all variables in each of those
_GRAIN = 2.0**-30  # flows are multiples of this, so that their sums are exact
_NONE = -1
_NEWTON_STEPS = 4  # for a chain; each may put more of it on a bound, or release some
_LEAST_REACH = 0.01  # of such a step: a shorter one would bring fewer rows to their limits
_SLACK_STIFFNESS = 1e-4  # as a share: what a row that does not bind counts for in such a step


class _Variables(NamedTuple):
    """The sources and the levels, on their curves."""

    first: Ints
    last: Ints
    start: Floats
    end: Floats
    slope: Floats
    at: Ints  # the segment
    value: Floats


class _Rows(NamedTuple):
    first_level: int  # among the variables
    least_gain: float
    stiffness: Floats  # what the dual rises by for each MW that the row lacks
    softness: Floats  # its inverse
    centre: Floats  # the dual if it lacks nothing
    supply_mw: Floats
    dual: Floats
    turnover_mw: Floats  # all changes to the supply, either way
    room_mw: Floats  # how far the supply can move either way before the dual does


class _Paths(NamedTuple):
    """One unit's cheapest paths and its dearest with flow, [period, arc], and a move's column."""

    least: Floats
    most: Floats
    next_cheapest: Ints
    next_dearest: Ints
    is_relieved: Bools
    row: Indices
    change_mw: Floats


class _Chains(NamedTuple):
    """Variables that share rows with those of the next period, such as a store's levels, and a
    quadratic model of one chain. Its Hessian is tridiagonal."""

    first: Ints  # [chain]; the others are [period]
    gain: Floats
    diagonal: Floats
    above: Floats
    low: Floats  # the limits of the step
    high: Floats
    step: Floats
    factor: Floats
    is_held: Bools  # at a limit
    slack_share: Floats  # [row]: of its stiffness, while it does not bind


def balance(
    coupling: Coupling,
    flows: Flows,
    bus: Ints,
    supply_mw: Floats,
    stiffness: Floats,
    least_gain: float,
) -> tuple[Floats, Floats]:
    """Move the flows and the coupling's vertex. Return what each row lacks, and its turnover."""
    programme, vertex = coupling.programme(supply_mw), coupling.vertex
    curves, size = programme.curves, len(stiffness)
    values = np.clip(vertex.values, curves.start[curves.first], curves.end[curves.last])
    at = (curves.first + curves.last) // 2
    variables = _Variables(
        curves.first, curves.last, curves.start, curves.end, curves.slope, at, values
    )
    levels, centre = programme.slacks, vertex.duals.copy()
    by_row_mw = programme.matrix.times(values) + values[levels] - programme.rhs
    rows = _Rows(
        int(levels[0]),
        least_gain,
        stiffness,
        1 / stiffness,
        centre,
        by_row_mw,
        *np.zeros((3, size)),
    )
    shape = 2, flows.counts.shape[1], MOST_ARCS
    tables = *np.empty(shape), *np.empty(shape, np.int64), np.empty(shape[1:], np.bool_)
    paths = _Paths._make([*tables, np.empty(size + 1, np.uint32), np.empty(size + 1)])
    slack_share = np.full(size, _SLACK_STIFFNESS)
    slack_share[coupling.links()] = 1  # Or one small spill would seem a well of free water.
    by_period = *np.zeros((7, shape[1])), np.zeros(shape[1], np.bool_)
    chains = _Chains._make([coupling.chains, *by_period, slack_share])
    matrices = programme.matrix, coupling.feed
    _descend(*matrices, variables, rows, chains, flows, bus, paths, _STEPS, _SWEEPS)
    coupling.move_to(Vertex(values, vertex.basic, rows.dual))
    return values[levels] - rows.supply_mw, rows.turnover_mw


@compiled
def _descend(
    matrix: Sparse,
    feed: Sparse,
    variables: _Variables,
    rows: _Rows,
    chains: _Chains,
    flows: Flows,
    bus: Ints,
    paths: _Paths,
    steps: int,
    sweeps: int,
) -> None:
    units, periods = flows.counts.shape
    for step in range(steps + 1):
        for i in range(len(rows.dual)):
            if 0 < step < steps:
                rows.centre[i] = rows.dual[i]
            _follow_supply(variables, rows, i)
        for _ in range(sweeps if step < steps else 0):
            for j in range(len(variables.value)):
                if not 0 <= j - rows.first_level < len(rows.dual):
                    _move_source(matrix, variables, rows, j)
            for j in chains.first:
                _model_chain(matrix, variables, rows, j, chains)
                _solve_chain(chains)
                _move_chain(matrix, variables, rows, j, chains.step, paths)
            for u in range(units):
                arcs, count, place, t = flows.arcs[u], flows.counts[u], bus[u] * periods, 0
                most = np.int8(0)
                for each in range(periods):
                    most = max(most, count[each])
                while most > 1 and t < periods:
                    first = t
                    while t < periods and count[t] > 1:
                        t += 1
                    if t > first:
                        _find_paths(feed, rows, arcs, count, place, first, t, paths)
                        _move_flows(feed, variables, rows, arcs, count, place, first, t, paths)
                    t += 1


@helper
def _settle(
    variables: _Variables, j: int | np.uint64, origin: float, price: float, softness: float
) -> float:
    """Return where a variable goes, if its price falls by 1 for each `softness` past the origin."""
    at, slope = variables.at[j], variables.slope
    while (
        at < variables.last[j] and origin + softness * (price - slope[at + 1]) > variables.end[at]
    ):
        at += 1
    while at > variables.first[j] and origin + softness * (price - slope[at]) < variables.start[at]:
        at -= 1
    variables.at[j] = at
    wanted = origin + softness * (price - slope[at])
    return float(min(max(wanted, variables.start[at]), variables.end[at]))


@helper
def _supply(variables: _Variables, rows: _Rows, i: int, more_mw: float) -> None:
    rows.supply_mw[i] += more_mw
    rows.turnover_mw[i] += abs(more_mw)
    rows.room_mw[i] -= abs(more_mw)
    if rows.room_mw[i] < 0:
        _follow_supply(variables, rows, i)


@helper
def _follow_supply(variables: _Variables, rows: _Rows, i: int) -> None:
    """Set a row's level, dual and room."""
    j = np.uint64(rows.first_level + i)
    level = _settle(variables, j, rows.supply_mw[i], -rows.centre[i], rows.softness[i])
    variables.value[j], at = level, variables.at[j]
    rows.dual[i] = rows.centre[i] + rows.stiffness[i] * (level - rows.supply_mw[i])
    rows.room_mw[i] = min(level - variables.start[at], variables.end[at] - level)


@helper
def _softness(rows: _Rows, row: Indices, change_mw: Floats, reach: float) -> float:
    """Return the step along a column that lowers its price by 1, at the rates within reach."""
    curvature = 1e-30
    for e in range(len(row)):
        binds = abs(change_mw[e]) * reach >= rows.room_mw[row[e]]
        curvature += binds * rows.stiffness[row[e]] * change_mw[e] ** 2
    return 1 / curvature


@helper
def _price(matrix: Sparse, rows: _Rows, j: int) -> float:
    price = 0.0
    for e in range(matrix.start[j], matrix.start[j + 1]):
        price += matrix.value[e] * rows.dual[matrix.row[e]]
    return price


@helper
def _move_source(matrix: Sparse, variables: _Variables, rows: _Rows, j: int) -> None:
    price, old = _price(matrix, rows, j), variables.value[j]
    first, stop, new = matrix.start[j], matrix.start[j + 1], old
    for _ in range(2):
        softness = _softness(rows, matrix.row[first:stop], matrix.value[first:stop], abs(new - old))
        new = _settle(variables, j, old, price, softness)
        if new == old:
            return
    variables.value[j] = new
    for e in range(first, stop):
        _supply(variables, rows, matrix.row[e], (new - old) * matrix.value[e])


@helper
def _model_chain(
    matrix: Sparse, variables: _Variables, rows: _Rows, first: int, chain: _Chains
) -> None:
    """One variable at a time would move a store's energy by only a period in each sweep."""
    for t in range(len(chain.step)):
        j, diagonal, above = first + t, 1e-30, 0.0
        for e in range(matrix.start[j], matrix.start[j + 1]):
            i = matrix.row[e]
            pull = rows.stiffness[i] * matrix.value[e]
            pull *= chain.slack_share[i] if rows.room_mw[i] > 0 else 1.0
            diagonal += pull * matrix.value[e]
            for f in range(matrix.start[j + 1], matrix.start[j + 2]):
                above += (matrix.row[f] == i) * pull * matrix.value[f]
        at, value = variables.first[j], variables.value[j]
        chain.gain[t] = _price(matrix, rows, j) - variables.slope[at]
        chain.diagonal[t], chain.above[t], chain.step[t] = diagonal, above, 0.0
        chain.low[t], chain.high[t] = variables.start[at] - value, variables.end[at] - value
    chain.above[-1] = 0.0


@helper
def _solve_chain(chain: _Chains) -> None:
    """Minimise the model within its limits, by an active set method."""
    step, factor, above, periods = chain.step, chain.factor, chain.above, len(chain.step)
    for t in range(periods):
        is_blocked = chain.high[t] <= 0 if chain.gain[t] > 0 else chain.low[t] >= 0
        chain.is_held[t] = is_blocked
    for _ in range(_NEWTON_STEPS):
        for t in range(periods):  # Index -1 is harmless, since nothing is above the last period.
            if chain.is_held[t]:
                step[t], factor[t] = min(max(step[t], chain.low[t]), chain.high[t]), 0.0
            else:
                scale = 1 / (chain.diagonal[t] * (1 + 1e-9) - above[t - 1] * factor[t - 1])
                step[t] = (chain.gain[t] - above[t - 1] * step[t - 1]) * scale
                factor[t] = above[t] * scale
        for t in range(periods - 2, -1, -1):
            step[t] -= factor[t] * step[t + 1]
        if not _choose_held(chain):
            break
    for t in range(periods):
        step[t] = min(max(step[t], chain.low[t]), chain.high[t])


@helper
def _choose_held(chain: _Chains) -> bool:
    """Release what pulls away from its limit, and hold the worst of each excursion beyond one.
    To hold the whole excursion would leave a store's last water unused. Return whether any is new.
    """
    step, above, periods = chain.step, chain.above, len(chain.step)
    worst, most, is_new = _NONE, 0.0, False
    for t in range(periods):
        excess = max(chain.low[t] - step[t], step[t] - chain.high[t])
        if chain.is_held[t]:
            beside = above[t - 1] * step[t - 1] + above[t] * step[min(t + 1, periods - 1)]
            pull = chain.gain[t] - chain.diagonal[t] * step[t] - beside
            if step[t] < chain.high[t] if pull > 0 else step[t] > chain.low[t]:
                chain.is_held[t], is_new = False, True
        if excess > most:
            worst, most = t, excess
        if worst != _NONE and (excess <= 0 or t + 1 == periods):
            chain.is_held[worst], is_new, worst, most = True, True, _NONE, 0.0
    return is_new


@helper
def _move_chain(
    matrix: Sparse, variables: _Variables, rows: _Rows, first: int, step: Floats, paths: _Paths
) -> None:
    """Take as much of each stretch of a step as pays, now that slack rows may come to bind."""
    since, size, gain = 0, 0, 0.0
    for t in range(len(step) + 1):
        j = first + t
        if t < len(step) and step[t] != 0:
            gain += step[t] * (_price(matrix, rows, j) - variables.slope[variables.first[j]])
            size = _merge_column(matrix, j, step[t], size, paths)
            continue
        if gain > 0:
            row, change_mw = paths.row[:size], paths.change_mw[:size]
            share, reach = 0.0, 1.0
            while reach > 2 * share and reach > _LEAST_REACH:
                share = max(share, min(gain * _softness(rows, row, change_mw, reach), reach))
                reach /= 4
            for e in range(size):
                _supply(variables, rows, row[e], share * change_mw[e])
            for each in range(since, t):
                variables.value[first + each] += share * step[each]
        since, size, gain = t + 1, 0, 0.0


@helper
def _merge_column(matrix: Sparse, j: int, step: float, size: int, paths: _Paths) -> int:
    """Add to a move's column, which is empty or ends with the variable before. Return its size."""
    recent = max(size - int(matrix.start[j]) + int(matrix.start[max(j - 1, 0)]), 0)
    for e in range(matrix.start[j], matrix.start[j + 1]):
        at, paths.row[size], paths.change_mw[size] = recent, matrix.row[e], 0.0
        while paths.row[at] != matrix.row[e]:
            at += 1
        paths.change_mw[at] += step * matrix.value[e]
        size += at == size
    return size


@helper
def _find_paths(
    feed: Sparse,
    rows: _Rows,
    arcs: NDArray[Any],
    count: NDArray[np.int8],
    place: int,
    first: int,
    stop: int,
    paths: _Paths,
) -> None:
    """Value the paths from each arc to the end of a run of periods that all have several arcs."""
    of_reserve = len(feed.start) - 1 - len(count)
    for t in range(stop - 1, first - 1, -1):
        energy, reserve = _price(feed, rows, place + t), _price(feed, rows, of_reserve + t)
        for k in range(count[t]):
            arc, least, most = arcs[k, t], 0.0, 0.0
            if t + 1 < stop:
                cheapest, dearest, least, most = _exits(arcs, count, t + 1, arc.head, paths)
                paths.next_cheapest[t, k], paths.next_dearest[t, k] = cheapest, dearest
            elif stop < len(count) and arc.head != arcs[0, stop].tail:
                least = np.inf
            value = arc.cost - energy * arc.output_mw - reserve * arc.reserve_mw
            paths.least[t, k], paths.is_relieved[t, k] = value + least, False
            paths.most[t, k] = value + most if arc.flow > 0 else -np.inf


@helper
def _exits(
    arcs: NDArray[Any], count: NDArray[np.int8], t: int, state: int, paths: _Paths
) -> tuple[int, int, float, float]:
    """Return the cheapest and the dearest way out of a state, and their values."""
    cheapest, dearest, least, most = _NONE, _NONE, np.inf, -np.inf
    for k in range(count[t]):
        if arcs[k, t].tail == state:
            if paths.least[t, k] < least:
                cheapest, least = k, paths.least[t, k]
            if paths.most[t, k] > most:
                dearest, most = k, paths.most[t, k]
    return cheapest, dearest, least, most


@helper
def _move_flows(
    feed: Sparse,
    variables: _Variables,
    rows: _Rows,
    arcs: NDArray[Any],
    count: NDArray[np.int8],
    place: int,
    first: int,
    stop: int,
    paths: _Paths,
) -> None:
    """Make a move wherever two paths part. Only one may relieve an arc, which bounds the work."""
    for t in range(first, stop):
        for k in range(count[t]):
            if arcs[k, t].flow > 0 and not paths.is_relieved[t, k]:
                cheapest, dearest, _, _ = _exits(arcs, count, t, arcs[k, t].tail, paths)
                if k == dearest and k != cheapest:
                    _move_flow(feed, variables, rows, arcs, place, t, cheapest, dearest, paths)


@helper
def _move_flow(
    feed: Sparse,
    variables: _Variables,
    rows: _Rows,
    arcs: NDArray[Any],
    place: int,
    first: int,
    cheapest: int,
    dearest: int,
    paths: _Paths,
) -> None:
    """Move flow from one path to another, up to where they meet, until they are worth the same."""
    of_reserve = len(feed.start) - 1 - arcs.shape[1]
    stop, to, off, size, gain, most = first, cheapest, dearest, 0, 0.0, 1.0
    while True:
        new, old = arcs[to, stop], arcs[off, stop]
        gain, most = gain + old.cost - new.cost, min(most, old.flow)
        paths.is_relieved[stop, off] = True
        size = _note(feed, place + stop, new.output_mw - old.output_mw, size, paths)
        size = _note(feed, of_reserve + stop, new.reserve_mw - old.reserve_mw, size, paths)
        stop, to, off = stop + 1, paths.next_cheapest[stop, to], paths.next_dearest[stop, off]
        if new.head == old.head:
            break
    row, change_mw, share = paths.row[:size], paths.change_mw[:size], 0.0
    for e in range(size):
        gain += change_mw[e] * rows.dual[row[e]]
    if not gain * most > rows.least_gain:
        return
    for _ in range(2):
        share = min(most, np.floor(gain * _softness(rows, row, change_mw, share) / _GRAIN) * _GRAIN)
        if gain * share <= rows.least_gain:
            return
    for e in range(size):
        _supply(variables, rows, row[e], share * change_mw[e])
    to, off = cheapest, dearest
    for t in range(first, stop):
        arcs[to, t].flow += share
        arcs[off, t].flow -= share
        to, off = paths.next_cheapest[t, to], paths.next_dearest[t, off]


@helper
def _note(feed: Sparse, place: int, mw: float, size: int, paths: _Paths) -> int:
    """Add some supply to a move's column, and return its new size."""
    if mw != 0:
        for e in range(feed.start[place], feed.start[place + 1]):
            paths.row[size], paths.change_mw[size] = feed.row[e], mw * feed.value[e]
            size += 1
    return size
