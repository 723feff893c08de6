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
    cell, tail, head, idle = np.zeros((4, size), np.int64)
    cost, flow = np.zeros((2, size))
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
        # For how many periods the unit has been as it was; ample if from the start.
        was_on, held = fleet.initially_on[u], periods
        for t in range(periods):
            arc, cell = row * periods + t, u * periods + t
            is_on, above_mw = arcs.on[arc], arcs.output_mw[arc] - fleet.minimum_mw[u]
            if is_on:
                arcs.cost[arc] = fleet.cost_factor[u, t] * _production_cost(
                    fleet.curve[u], above_mw
                )
            # A start is charged to the period before it, after which the time off is forgotten.
            if is_on and not was_on:
                arcs.cost[arc - (t > 0)] += _start_cost(fleet, u, t, held)
            was_on, held = is_on, held + 1 if is_on == was_on else 1
            arcs.cell[arc], arcs.head[arc] = cell, (cell + 1) * states_a_cell
            arcs.tail[arc] = arcs.head[arc - 1] if t > 0 else cell * states_a_cell
            if t + 1 < periods:
                after = arcs.on[arc + 1]
                level = _level(fleet, u, above_mw, levels) if is_on and after else 0
                to_run = max(min(_memory(fleet, u, is_on), periods) - held, 0) * (is_on == after)
                arcs.head[arc] += (level * (periods + 1) + to_run) * 4 + 2 * is_on + after


@helper
def _level(fleet: Fleet, u: int, above_mw: float, levels: int) -> int:
    """Number an output, or return 0 if no ramp from it could bind."""
    range_mw = fleet.range_mw[u]
    if above_mw <= fleet.ramp_down_mw[u] and above_mw + fleet.ramp_up_mw[u] >= range_mw:
        return 0
    return 1 + int(np.rint(min(max(above_mw / max(range_mw, 1), 0), 1) * (levels - 2)))


@helper
def _memory(fleet: Fleet, u: int, is_on: bool) -> int:
    """Return for how many periods it matters when the unit started, or stopped."""
    memory: int = fleet.min_up_periods[u] if is_on else fleet.min_down_periods[u]
    if not is_on:
        for lag in fleet.max_lag[u]:
            memory = max(memory, lag)
    return memory


@helper
def _production_cost(curve: Floats, above_mw: float) -> float:
    """A convex curve is the highest of its pieces."""
    cost, piece = -np.inf, 0
    while curve[piece, 0] < np.inf:
        cost = max(cost, curve[piece, 1] + curve[piece, 2] * (above_mw - curve[piece, 0]))
        piece += 1
    return cost


@helper
def _start_cost(fleet: Fleet, u: int, t: int, lag: int) -> float:
    cost = np.inf
    for category in range(fleet.startup_cost.shape[1]):
        in_range = fleet.min_lag[u, category] <= lag < fleet.max_lag[u, category]
        if fleet.always_open[u, category, t] or (fleet.opened_by_stop[u, category, t] and in_range):
            cost = min(cost, fleet.startup_cost[u, category])
    return cost
