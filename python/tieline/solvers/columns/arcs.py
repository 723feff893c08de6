"""Schedules cut into one arc for each period, between states at which they can be spliced.

A unit's *state* between two periods is all that ties its past to its future: whether it is on
before and after, the part of a minimum time or of a start-up lag still to run, and its output if
a ramp could bind. Two schedules that pass through one state may swap their tails there, and the
results are feasible and cost the sum of their arcs.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.fleet import Fleet, Schedules

_OUTPUT_LEVELS = 10**9  # outputs closer than this part of a unit's range are the same


class Arcs(NamedTuple):
    """What a unit does in one period, and the part that this plays in the master.

    States are numbered in order of unit and period, and arcs are kept in order of `tail`. A unit
    ends in the state in which the next one begins, so a plan is one path through all the units.
    """

    cell: Ints  # unit * periods + period
    tail: Ints  # the state before
    head: Ints  # the state after
    on: Bools
    output_mw: Floats
    reserve_mw: Floats
    cost: Floats
    flow: Floats  # the weight of the schedules that use it
    basic: Bools
    idle: Ints  # passes since it last had any flow

    def take(self, which: Bools | Ints) -> "Arcs":
        return Arcs._make(field[which] for field in self)

    def join(self, other: "Arcs") -> "Arcs":
        return Arcs._make(np.concatenate(pair) for pair in zip(self, other, strict=True))


def cut_into_arcs(fleet: Fleet, schedules: Schedules) -> Arcs:
    """Return the arcs of at most one schedule for each unit."""
    periods, size = schedules.on.shape[1], schedules.on.size
    (cell, tail, head), cost = np.empty((3, size), np.int64), np.empty(size)
    flow, idle = np.zeros(size), np.zeros(size, np.int64)
    on = schedules.on.flatten()
    output_mw, reserve_mw = schedules.output_mw.flatten(), schedules.reserve_mw.flatten()
    arcs = Arcs(cell, tail, head, on, output_mw, reserve_mw, cost, flow, np.zeros_like(on), idle)
    levels = min(_OUTPUT_LEVELS, 2**60 // ((len(fleet.bus) + 1) * (periods + 1) ** 2))
    _cut(fleet, schedules.unit, periods, levels, arcs)
    return arcs


@compiled
def _cut(fleet: Fleet, units: Ints, periods: int, levels: int, arcs: Arcs) -> None:
    """Fill in the cells, states and costs."""
    states_a_cell = 4 * (periods + 1) * levels
    for row, u in enumerate(units):
        at = slice(row * periods, (row + 1) * periods)
        on, output_mw, cost, head = arcs.on[at], arcs.output_mw[at], arcs.cost[at], arcs.head[at]
        _produce(fleet, u, on, output_mw, cost)
        _number_outputs(fleet, u, output_mw, levels, head)
        if_on, if_off = (
            min(_memory(fleet, u, True), periods),
            min(_memory(fleet, u, False), periods),
        )
        # For how many periods the unit has been as it was; ample if from the start.
        was_on, held, state = fleet.initially_on[u], periods, u * periods * states_a_cell
        for t in range(periods):
            arc, cell, is_on = np.uint64(row * periods + t), u * periods + t, on[t]
            # A start is charged to the period before it, after which the time off is forgotten.
            if is_on and not was_on:
                cost[max(t - 1, 0)] += _start_cost(fleet, u, t, held)
            was_on, held = is_on, held + 1 if is_on == was_on else 1
            arcs.cell[arc], arcs.tail[arc], state = cell, state, (cell + 1) * states_a_cell
            if t + 1 < periods:
                after = on[t + 1]
                to_run = max((if_on if is_on else if_off) - held, 0) * (is_on == after)
                level = head[t] * (is_on & after)
                state += (level * (periods + 1) + to_run) * 4 + 2 * is_on + after
            head[t] = state


@helper
def _produce(fleet: Fleet, u: int, on: Bools, output_mw: Floats, cost: Floats) -> None:
    """A convex curve is the highest of its pieces. These loops run on vectors."""
    curve, minimum_mw, factor, piece = fleet.curve[u], fleet.minimum_mw[u], fleet.cost_factor[u], 0
    for t in range(len(on)):
        cost[t] = -np.inf
    while curve[piece, 0] < np.inf:
        from_mw, at_first, slope = curve[piece, 0], curve[piece, 1], curve[piece, 2]
        for t in range(len(on)):
            cost[t] = max(cost[t], at_first + slope * (output_mw[t] - minimum_mw - from_mw))
        piece += 1
    for t in range(len(on)):
        cost[t] = factor[t] * cost[t] if on[t] else 0.0


@helper
def _number_outputs(fleet: Fleet, u: int, output_mw: Floats, levels: int, level: Ints) -> None:
    """The number is 0 where no ramp from the output could bind."""
    range_mw, up_mw, down_mw = fleet.range_mw[u], fleet.ramp_up_mw[u], fleet.ramp_down_mw[u]
    minimum_mw = fleet.minimum_mw[u]
    for t in range(len(level)):
        above_mw = output_mw[t] - minimum_mw
        is_free = (above_mw <= down_mw) & (above_mw + up_mw >= range_mw)
        share = min(max(above_mw / max(range_mw, 1.0), 0.0), 1.0)
        level[t] = 0 if is_free else 1 + int(np.rint(share * (levels - 2)))


@helper
def _memory(fleet: Fleet, u: int, is_on: bool) -> int:
    """Return for how many periods it matters when the unit started, or stopped."""
    memory: int = fleet.min_up_periods[u] if is_on else fleet.min_down_periods[u]
    if not is_on:
        for lag in fleet.max_lag[u]:
            memory = max(memory, lag)
    return memory


@helper
def _start_cost(fleet: Fleet, u: int, t: int, lag: int) -> float:
    cost = np.inf
    for category in range(fleet.startup_cost.shape[1]):
        in_range = fleet.min_lag[u, category] <= lag < fleet.max_lag[u, category]
        if fleet.always_open[u, category, t] or (fleet.opened_by_stop[u, category, t] and in_range):
            cost = min(cost, fleet.startup_cost[u, category])
    return cost
