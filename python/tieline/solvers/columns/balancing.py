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
from tieline.solvers.columns.flows import Flows
from tieline.solvers.columns.forks import Forks
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Indices, Sparse

_STEPS, _SWEEPS = 5, 2  # of the method of multipliers, and over all variables in each of those
_PAUSE = 3  # the sweeps that leave out what has just had nothing to gain, as most has
_GRAIN = 2.0**-30  # flows are multiples of this, so that their sums are exact
_NONE, _NEVER = -1, 255
_NO_GAIN = 1e-12
_LEAST_SOURCE_GAIN = 0.1  # of the least for a unit, since stores have far more moves to make
_NEWTON_STEPS = 4  # for a chain; each may put more of it on a bound, or release some
_LEAST_REACH = 0.01  # of such a step: a shorter one would bring fewer rows to their limits
_SLACK_STIFFNESS = 1e-4  # as a share: what a row that does not bind counts for in such a step
# While a row's supply stays between `low_mw` and `high_mw`, its dual falls by `rate` for each MW.
# That is zero if its level is within a segment, and its stiffness if the level is at a kink.
_ROW = np.dtype(
    [(name, np.float64) for name in ("supply_mw", "low_mw", "high_mw", "rate", "stiffness")]
    + [("turnover_mw", np.float64)]  # all changes to the supply, either way
)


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
    each: NDArray[Any]
    softness: Floats  # the inverse of the stiffness, by which the dual rises for a MW that it lacks
    centre: Floats  # the dual if it lacks nothing
    dual: Floats


class _Column(NamedTuple):
    """What a move adds to the rows."""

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


class _Turns(NamedTuple):
    """The next sweep in which each is to be tried."""

    variables: NDArray[np.uint8]
    chains: NDArray[np.uint8]
    runs: NDArray[np.uint8]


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
    curves, size, periods = programme.curves, len(stiffness), coupling.problem.periods
    values = np.clip(vertex.values, curves.start[curves.first], curves.end[curves.last])
    at = (curves.first + curves.last) // 2
    variables = _Variables(
        curves.first, curves.last, curves.start, curves.end, curves.slope, at, values
    )
    levels, each = programme.slacks, np.zeros(size, _ROW)
    each["supply_mw"] = programme.matrix.times(values) + values[levels] - programme.rhs
    each["stiffness"] = stiffness
    centre = vertex.duals.copy()
    rows = _Rows(int(levels[0]), least_gain, each, 1 / stiffness, centre, np.empty(size))
    column = _Column(np.empty(size + 1, np.uint32), np.empty(size + 1))
    slack_share = np.full(size, _SLACK_STIFFNESS)
    slack_share[coupling.links()] = 1  # Or one small spill would seem a well of free water.
    by_period = *np.zeros((7, periods)), np.zeros(periods, np.bool_)
    chains, forks = _Chains._make([coupling.chains, *by_period, slack_share]), Forks.of(flows, bus)
    matrices = programme.matrix, coupling.feed
    turns = _Turns._make(
        np.zeros(len(each), np.uint8) for each in (values, chains.first, forks.first_fork)
    )
    turns.variables[levels] = _NEVER  # They follow their rows.
    _descend(*matrices, variables, rows, chains, forks, column, turns, _STEPS, _SWEEPS, _PAUSE)
    coupling.move_to(Vertex(values, vertex.basic, rows.dual))
    return values[levels] - each["supply_mw"], each["turnover_mw"].copy()


@compiled
def _descend(
    matrix: Sparse,
    feed: Sparse,
    variables: _Variables,
    rows: _Rows,
    chains: _Chains,
    forks: Forks,
    column: _Column,
    turns: _Turns,
    steps: int,
    sweeps: int,
    pause: int,
) -> None:
    periods = len(chains.step)
    for step in range(steps + 1):
        for i in range(len(rows.dual)):
            if not 0 < step < steps:
                _follow_supply(variables, rows, i)
            elif rows.centre[i] != rows.dual[i]:
                rows.centre[i] = rows.dual[i]
                _follow_supply(variables, rows, i)
        for sweep in range(step * sweeps, min(step + 1, steps) * sweeps):
            later = sweep + 1 + pause
            for j in range(len(variables.value)):
                if turns.variables[j] <= sweep and not _move_source(matrix, variables, rows, j):
                    turns.variables[j] = later
            for c, j in enumerate(chains.first):
                if turns.chains[c] <= sweep and not _step(
                    matrix, variables, rows, j, chains, column
                ):
                    turns.chains[c] = later
            for run in range(len(forks.first_fork) - 1):
                if turns.runs[run] <= sweep:
                    first, stop = forks.first_fork[run], forks.first_fork[run + 1]
                    _find_paths(feed, rows, forks, periods, first, stop)
                    if not _move_flows(feed, variables, rows, forks, periods, first, stop, column):
                        turns.runs[run] = later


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
    row = rows.each[i]
    row.supply_mw += more_mw
    row.turnover_mw += abs(more_mw)
    rows.dual[i] -= row.rate * more_mw
    if not row.low_mw <= row.supply_mw <= row.high_mw:
        _follow_supply(variables, rows, i)


@helper
def _follow_supply(variables: _Variables, rows: _Rows, i: int) -> None:
    """Set a row's level and dual, and find how far they follow the supply in this way."""
    j, row, softness = np.uint64(rows.first_level + i), rows.each[i], rows.softness[i]
    level = _settle(variables, j, row.supply_mw, -rows.centre[i], softness)
    variables.value[j], at = level, variables.at[j]
    rows.dual[i] = rows.centre[i] + row.stiffness * (level - row.supply_mw)
    low, high = variables.start[at], variables.end[at]
    below = above = variables.slope[at]
    row.rate = 0.0
    if level <= low:
        row.rate, high = row.stiffness, low
        below = variables.slope[at - 1] if at > variables.first[j] else -np.inf
    if level >= variables.end[at]:
        row.rate, low = row.stiffness, level
        above = variables.slope[at + 1] if at < variables.last[j] else np.inf
    row.low_mw = low + softness * (rows.centre[i] + below)
    row.high_mw = high + softness * (rows.centre[i] + above)


@helper
def _softness(rows: _Rows, row: Indices, change_mw: Floats, reach: float) -> float:
    """Return the step along a column that lowers its price by 1, at the rates within reach."""
    curvature = 1e-30
    for e in range(len(row)):
        each = rows.each[row[e]]
        reached_mw = each.supply_mw + reach * change_mw[e]
        stays = (each.low_mw < reached_mw) & (reached_mw < each.high_mw)
        curvature += (each.rate if stays else each.stiffness) * change_mw[e] ** 2
    return 1 / curvature


@helper
def _price(matrix: Sparse, rows: _Rows, j: int) -> float:
    price = 0.0
    for e in range(matrix.start[j], matrix.start[j + 1]):
        price += matrix.value[e] * rows.dual[matrix.row[e]]
    return price


@helper
def _move_source(matrix: Sparse, variables: _Variables, rows: _Rows, j: int) -> bool:
    price, old, at = _price(matrix, rows, j), variables.value[j], variables.at[j]
    is_linear, gain = variables.first[j] == variables.last[j], price - variables.slope[at]
    if is_linear and (old >= variables.end[at] if gain > 0 else old <= variables.start[at]):
        return False
    if is_linear and gain == 0:
        return False
    first, stop, new = matrix.start[j], matrix.start[j + 1], old
    for _ in range(2):
        softness = _softness(rows, matrix.row[first:stop], matrix.value[first:stop], new - old)
        new = _settle(variables, j, old, price, softness)
        if new == old or (is_linear and gain * (new - old) < _LEAST_SOURCE_GAIN * rows.least_gain):
            return False
    variables.value[j] = new
    for e in range(first, stop):
        _supply(variables, rows, matrix.row[e], (new - old) * matrix.value[e])
    return True


@helper
def _step(
    matrix: Sparse, variables: _Variables, rows: _Rows, first: int, chain: _Chains, column: _Column
) -> bool:
    """Take a Newton step on a chain. Return whether it gained anything."""
    if not _model_chain(matrix, variables, rows, first, chain):
        return False
    _solve_chain(chain)
    gain = _move_chain(matrix, variables, rows, first, chain.step, column)
    return gain > _LEAST_SOURCE_GAIN * rows.least_gain


@helper
def _model_chain(
    matrix: Sparse, variables: _Variables, rows: _Rows, first: int, chain: _Chains
) -> bool:
    """One variable at a time would move a store's energy by only a period in each sweep.
    Return whether it has anything to gain, which a lake with water to spare has not."""
    largest = 0.0
    for t in range(len(chain.step)):
        j = first + t
        chain.gain[t] = _price(matrix, rows, j) - variables.slope[variables.first[j]]
        largest = max(largest, abs(chain.gain[t]))
    if largest < _NO_GAIN:
        return False
    for t in range(len(chain.step)):
        j, diagonal, above = first + t, 1e-30, 0.0
        for e in range(matrix.start[j], matrix.start[j + 1]):
            i = matrix.row[e]
            row = rows.each[i]
            pull = max(row.rate, chain.slack_share[i] * row.stiffness) * matrix.value[e]
            diagonal += pull * matrix.value[e]
            for f in range(matrix.start[j + 1], matrix.start[j + 2]):
                above += (matrix.row[f] == i) * pull * matrix.value[f]
        at, value = variables.first[j], variables.value[j]
        chain.diagonal[t], chain.above[t], chain.step[t] = diagonal, above, 0.0
        chain.low[t], chain.high[t] = variables.start[at] - value, variables.end[at] - value
    chain.above[-1] = 0.0
    return True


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
    matrix: Sparse, variables: _Variables, rows: _Rows, first: int, step: Floats, column: _Column
) -> float:
    """Take as much of each stretch of a step as pays, now that slack rows may come to bind.
    Return about what that gains."""
    since, size, gain, gained = 0, 0, 0.0, 0.0
    for t in range(len(step) + 1):
        j = first + t
        if t < len(step) and step[t] != 0:
            gain += step[t] * (_price(matrix, rows, j) - variables.slope[variables.first[j]])
            size = _merge_column(matrix, j, step[t], size, column)
            continue
        if gain > 0:
            row, change_mw = column.row[:size], column.change_mw[:size]
            share, reach = 0.0, 1.0
            while reach > 2 * share and reach > _LEAST_REACH:
                share = max(share, min(gain * _softness(rows, row, change_mw, reach), reach))
                reach /= 4
            for e in range(size):
                _supply(variables, rows, row[e], share * change_mw[e])
            for each in range(since, t):
                variables.value[first + each] += share * step[each]
            gained += share * gain
        since, size, gain = t + 1, 0, 0.0
    return gained


@helper
def _merge_column(matrix: Sparse, j: int, step: float, size: int, column: _Column) -> int:
    """Add to a move's column, which is empty or ends with the variable before. Return its size."""
    recent = max(size - int(matrix.start[j]) + int(matrix.start[max(j - 1, 0)]), 0)
    for e in range(matrix.start[j], matrix.start[j + 1]):
        at, column.row[size], column.change_mw[size] = recent, matrix.row[e], 0.0
        while column.row[at] != matrix.row[e]:
            at += 1
        column.change_mw[at] += step * matrix.value[e]
        size += at == size
    return size


@helper
def _find_paths(
    feed: Sparse, rows: _Rows, forks: Forks, periods: int, first: int, stop: int
) -> None:
    """Value the cheapest path from each state to the end of a run, and the dearest with flow."""
    for state in range(forks.first_state[first], forks.first_state[stop]):
        forks.states[state].least, forks.states[state].most = np.inf, -np.inf
    for fork in range(stop - 1, first - 1, -1):
        energy, reserve = (
            _price(feed, rows, forks.place[fork]),
            rows.dual[periods + forks.period[fork]],
        )
        for k in range(forks.first_arc[fork], forks.first_arc[fork + 1]):
            arc, forks.is_relieved[k] = forks.arcs[k], False
            tail, head = forks.states[arc.tail], forks.states[arc.head]
            value = arc.cost - energy * arc.output_mw - reserve * arc.reserve_mw
            least, most = value + head.least, value + head.most if arc.flow > 0 else -np.inf
            tail.cheapest = k if least < tail.least else tail.cheapest
            tail.dearest = k if most > tail.most else tail.dearest
            tail.least, tail.most = min(tail.least, least), max(tail.most, most)


@helper
def _move_flows(
    feed: Sparse,
    variables: _Variables,
    rows: _Rows,
    forks: Forks,
    periods: int,
    first: int,
    stop: int,
    column: _Column,
) -> bool:
    """Make a move wherever two paths part. Only one may relieve an arc, which bounds the work."""
    has_moved = False
    for fork in range(first, stop):
        for each in range(forks.first_state[fork], forks.first_state[fork + 1]):
            state = forks.states[each]
            if state.most > state.least and state.cheapest != state.dearest:
                could_gain = (state.most - state.least) * forks.arcs[state.dearest].flow
                if could_gain > rows.least_gain and not forks.is_relieved[state.dearest]:
                    has_moved |= _move_flow(
                        feed, variables, rows, forks, periods, fork, each, column
                    )
    return has_moved


@helper
def _move_flow(
    feed: Sparse,
    variables: _Variables,
    rows: _Rows,
    forks: Forks,
    periods: int,
    first: int,
    state: int,
    column: _Column,
) -> bool:
    """Move flow from one path to another, up to where they meet, until they are worth the same."""
    to, off = forks.states[state].cheapest, forks.states[state].dearest
    stop, size, gain, most = first, 0, 0.0, 1.0
    while True:
        new, old = forks.arcs[to], forks.arcs[off]
        forks.is_relieved[off] = True
        gain, most = gain + old.cost - new.cost, min(most, old.flow)
        mw = new.output_mw - old.output_mw
        if mw != 0:
            for e in range(feed.start[forks.place[stop]], feed.start[forks.place[stop] + 1]):
                column.row[size], column.change_mw[size] = feed.row[e], mw * feed.value[e]
                gain, size = gain + mw * feed.value[e] * rows.dual[feed.row[e]], size + 1
        row, mw = periods + forks.period[stop], new.reserve_mw - old.reserve_mw
        column.row[size], column.change_mw[size] = row, mw
        gain, size, stop = gain + mw * rows.dual[row], size + (mw != 0), stop + 1
        if new.head == old.head:
            break
        to, off = forks.states[new.head].cheapest, forks.states[old.head].dearest
    if not gain * most > rows.least_gain:
        return False
    changed, change_mw, share = column.row[:size], column.change_mw[:size], 0.0
    for _ in range(2):
        wanted = gain * _softness(rows, changed, change_mw, share)
        share = min(most, np.floor(wanted / _GRAIN) * _GRAIN)
        if gain * share <= rows.least_gain:
            return False
    for e in range(size):
        _supply(variables, rows, changed[e], share * change_mw[e])
    _shift(forks, state, stop - first, share)
    return True


@helper
def _shift(forks: Forks, state: int, length: int, share: float) -> None:
    to = off = np.uint32(state)
    for _ in range(length):
        new, old = forks.arcs[forks.states[to].cheapest], forks.arcs[forks.states[off].dearest]
        new.flow += share
        old.flow -= share
        to, off = new.head, old.head
