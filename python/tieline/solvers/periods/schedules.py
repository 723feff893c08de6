"""A unit's cheapest schedule, given what each of its levels costs in each period."""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper

_NEVER = 1e30


class Rules(NamedTuple):
    """By unit. Level 0 is off, and higher ones allow more output."""

    top: Ints  # its highest level
    rising: Ints  # [unit, k]: its highest so many periods after a start, and lastly `top`
    falling: Ints  # and before its last period on
    min_up: Ints
    min_down: Ints
    initially_on: Bools
    # These are a Fleet's.
    startup_cost: Floats
    min_lag: Ints
    max_lag: Ints
    always_open: Bools
    opened_by_stop: Bools


class Room(NamedTuple):
    """By period, and one more."""

    sums: Floats  # [off or on, period]: the cost of being so in all earlier periods
    bars: Ints  # and the number of those in which it may not be
    ended: Floats  # the least cost of the periods before this one, if a run ends with them
    began_in: Ints
    ended_in: Ints
    tails: Floats  # what the levels before a stop in this period add

    @staticmethod
    def of(periods: int) -> "Room":
        reals, whole = np.zeros((4, periods + 1)), np.zeros((4, periods + 1), np.int64)
        return Room(reals[:2], whole[:2], reals[2], whole[2], whole[3], reals[3])


@helper
def _level(rules: Rules, unit: int, t: int, run: tuple[int, int], periods: int) -> int:
    (first, end), level, last = run, rules.top[unit], rules.rising.shape[1] - 1
    if first > 0 or not rules.initially_on[unit]:
        level = rules.rising[unit, min(t - first, last)]
    if end < periods:
        level = min(level, rules.falling[unit, min(end - 1 - t, last)])
    return level  # type: ignore[no-any-return]


@helper
def _steps(levels: Ints) -> int:
    count = 0
    while levels[count] < levels[-1]:
        count += 1
    return count


@helper
def _start_cost(rules: Rules, unit: int, stop: int, start: int) -> float:
    """`stop` is the first period off, or -1 if that lies before the horizon."""
    least = _NEVER
    for k, cost in enumerate(rules.startup_cost[unit]):
        is_recent = stop >= 0 and rules.min_lag[unit, k] <= start - stop < rules.max_lag[unit, k]
        is_opened = is_recent and rules.opened_by_stop[unit, k, start]
        if is_opened or rules.always_open[unit, k, start]:
            least = min(least, cost)
    return least


@compiled
def starts_cost(rules: Rules, unit: int, on: Bools) -> float:
    """That of all the starts in a unit's commitment."""
    total, stop, was_on = 0.0, -1, rules.initially_on[unit]
    for t, is_on in enumerate(on):
        if is_on and not was_on:
            total += _start_cost(rules, unit, stop, t)
        elif was_on and not is_on:
            stop = t
        was_on = is_on
    return total


@helper
def _find_runs(rules: Rules, unit: int, costs: Floats, room: Room) -> None:
    periods, top, was_on = len(costs), rules.top[unit], rules.initially_on[unit]
    (off, on), (no_off, no_on) = (room.sums[0], room.sums[1]), (room.bars[0], room.bars[1])
    rises, falls = _steps(rules.rising[unit]), _steps(rules.falling[unit])
    for end in range(periods + 1):
        room.ended[end], room.tails[end] = _NEVER, 0.0
        for k in range(min(falls, end) if end < periods else 0):
            room.tails[end] += costs[end - 1 - k, rules.falling[unit, k]] - costs[end - 1 - k, top]
    if was_on:
        room.ended[0] = 0.0
    for first in range(periods):
        starts = first > 0 or not was_on
        least, room.ended_in[first] = _NEVER, -1
        if not starts or not (was_on or no_off[first]):
            least = off[first] + starts * _start_cost(rules, unit, -1, first)
        for end in range(first - rules.min_down[unit] + 1):
            cost = room.ended[end] + off[first] - off[end]
            if no_off[end] == no_off[first] and cost < least:
                cost += _start_cost(rules, unit, end, first)
                if cost < least:
                    least, room.ended_in[first] = cost, end
        if least >= _NEVER / 2:
            continue
        head = 0.0
        for k in range(min(rises * starts, periods - first)):
            head += costs[first + k, rules.rising[unit, k]] - costs[first + k, top]
        for end in range(min(first + (rules.min_up[unit] if starts else 1), periods), periods + 1):
            if no_on[end] != no_on[first]:
                break
            cost = least + on[end] - on[first]
            if end == periods or end - first >= rises * starts + falls:
                cost += head + room.tails[end]
            else:
                for t in range(first, end):
                    cost += costs[t, _level(rules, unit, t, (first, end), periods)] - costs[t, top]
            if cost < room.ended[end]:
                room.ended[end], room.began_in[end] = cost, first


@compiled
def cheapest(
    rules: Rules, unit: int, costs: Floats, may_be: Bools, room: Room, schedule: Ints
) -> float:
    """Fill in the unit's best levels, and return their cost with that of its starts.

    `costs` is [period, level], and `may_be` is [off or on, period].
    """
    periods, off, no_off = len(costs), room.sums[0], room.bars[0]
    for state in range(2):
        for t in range(periods):
            room.sums[state, t + 1] = room.sums[state, t] + costs[t, state * rules.top[unit]]
            room.bars[state, t + 1] = room.bars[state, t] + (not may_be[state, t])
    _find_runs(rules, unit, costs, room)
    least, end = _NEVER if rules.initially_on[unit] or no_off[periods] else off[periods], -1
    for last in range(periods + 1):
        cost = room.ended[last] + off[periods] - off[last]
        if no_off[last] == no_off[periods] and cost < least:
            least, end = cost, last
    if least >= _NEVER / 2:
        return np.inf
    schedule[:] = 0
    while end > 0:
        first = room.began_in[end]
        for t in range(first, end):
            schedule[t] = _level(rules, unit, t, (first, end), periods)
        end = room.ended_in[first]
    return least
