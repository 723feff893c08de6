"""Schedules cut into one arc for each period, between states at which they can be spliced.

A unit's *state* between two periods is all that ties its past to its future: whether it is on
before and after, the part of a minimum time or of a start-up lag still to run, and its output if
a ramp could bind. Two schedules that pass through one state may swap their tails there, and the
results are feasible and cost the sum of their arcs.
"""

from typing import NamedTuple

import numpy as np

from tieline.arrays import Bools, Floats, Ints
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
    unit, on = schedules.unit, schedules.on
    periods = on.shape[1]
    above_mw = schedules.output_mw - fleet.minimum_mw[unit, None]
    was_on = np.column_stack([fleet.initially_on[unit], on[:, :-1]])
    # For how many periods, this one included, the unit has been as it is; ample if from the start.
    time = np.arange(periods)
    held = time + 1 - np.maximum.accumulate(np.where(on != was_on, time, -periods), axis=1)

    levels = min(_OUTPUT_LEVELS, 2**60 // ((len(fleet.bus) + 1) * (periods + 1) ** 2))
    states_a_cell = 4 * (periods + 1) * levels
    cell = unit[:, None] * periods + time
    tail, head = cell * states_a_cell, (cell + 1) * states_a_cell
    states = _states(fleet, unit, on, above_mw[:, :-1], held[:, :-1], levels)
    tail[:, 1:] += states
    head[:, :-1] += states

    cost = np.where(on, _production_cost(fleet.curve[unit], above_mw), 0)
    # A start is charged to the period before it, after which the time spent off no longer matters.
    row, start = np.nonzero(on & ~was_on)
    lag = np.where(start > 0, held[row, start - 1], periods)
    np.add.at(cost, (row, np.maximum(start - 1, 0)), _start_cost(fleet, unit[row], start, lag))
    tables = (cell, tail, head, on, schedules.output_mw, schedules.reserve_mw, cost)
    unused = (np.zeros(on.size, kind) for kind in (np.float64, np.bool_, np.int64))
    return Arcs._make((*(table.ravel() for table in tables), *unused))


def _states(fleet: Fleet, unit: Ints, on: Bools, above_mw: Floats, held: Ints, levels: int) -> Ints:
    """Number the state after each period but the last."""
    periods = on.shape[1]
    before, after = on[:, :-1], on[:, 1:]
    memory_off = np.maximum(fleet.min_down_periods, fleet.max_lag.max(axis=1))
    memory = np.where(before, fleet.min_up_periods[unit, None], memory_off[unit, None])
    to_run = np.maximum(np.minimum(memory, periods) - held, 0) * (before == after)

    range_mw = fleet.range_mw[unit, None]
    cannot_fall = above_mw > fleet.ramp_down_mw[unit, None]
    cannot_rise = above_mw + fleet.ramp_up_mw[unit, None] < range_mw
    share = np.clip(above_mw / np.maximum(range_mw, 1), 0, 1)
    level = 1 + np.rint(share * (levels - 2)).astype(np.int64)
    level *= before & after & (cannot_fall | cannot_rise)
    return np.asarray((level * (periods + 1) + to_run) * 4 + 2 * before + after)


def _production_cost(curves: Floats, above_mw: Floats) -> Floats:
    """A convex curve is the highest of its pieces."""
    cost = np.full(above_mw.shape, -np.inf)
    for piece in range(curves.shape[1] - 1):
        rows = np.flatnonzero(np.isfinite(curves[:, piece, 0]))
        mw, value, slope = curves[rows, piece].T[:, :, None]
        cost[rows] = np.maximum(cost[rows], value + slope * (above_mw[rows] - mw))
    return cost


def _start_cost(fleet: Fleet, unit: Ints, period: Ints, lag: Ints) -> Floats:
    in_range = (fleet.min_lag[unit] <= lag[:, None]) & (lag[:, None] < fleet.max_lag[unit])
    is_open = fleet.always_open[unit, :, period] | fleet.opened_by_stop[unit, :, period] & in_range
    return np.asarray(np.where(is_open, fleet.startup_cost[unit], np.inf).min(axis=1))
