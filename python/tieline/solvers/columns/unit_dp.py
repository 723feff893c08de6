"""Each unit's cheapest schedule at given prices, exactly, by dynamic programming.

A schedule is a sequence of spells: stretches of periods in which the unit is on. Within a spell,
the least value so far is a convex piecewise linear function of the present output, which is carried
forward a period at a time. Spells are then chained through minimum down times and start-up costs.
See Frangioni and Gentile, Operations Research 54(4), 2006; reserve is our addition.

A *value* is cost less earnings. Output is measured above the minimum. A function is an array of
knots (MW, value, slope to the right) and a count; a count of zero means infeasible.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules

MW, VALUE, SLOPE = 0, 1, 2
ROUNDING_MW = 1e-6  # by which a limit may be missed, so that data exactly on one is feasible
BEFORE = -1  # the start of a spell, or the stop, that precedes period 0


def cheapest_schedules(
    fleet: Fleet, prices: Prices, masks: Masks, cutoffs: Floats
) -> tuple[Schedules, Floats]:
    """Return the best schedule of each unit that can beat its cutoff, and every unit's value.

    The value is the cutoff itself where no schedule beats it, so it is always a lower bound.
    Tight cutoffs save most of the work. With an infinite one, an infinite value means that no
    schedule obeys the masks.
    """
    shape = masks.may_be_on.shape
    on, output_mw, reserve_mw = np.empty(shape, np.bool_), np.empty(shape), np.empty(shape)
    values = cutoffs.copy()
    scratch = _Scratch.sized(shape[1], fleet.curve.shape[1])
    _schedule_fleet(fleet, prices, masks, scratch, values, on, output_mw, reserve_mw)
    better = np.flatnonzero(values < cutoffs)
    output_mw, reserve_mw = output_mw[better], reserve_mw[better]
    cost = values[better] - prices.values(
        fleet.bus[better], np.zeros(len(better)), output_mw, reserve_mw
    )
    return Schedules(better, on[better], output_mw, reserve_mw, cost), values


class _Unit(NamedTuple):
    """One unit's limits."""

    minimum_mw: float
    range_mw: float
    ramp_up_mw: float
    ramp_down_mw: float
    startup_cap_mw: float
    shutdown_cap_mw: float
    initial_mw: float
    min_up_periods: int
    min_down_periods: int
    trips_at: int


class _Scratch(NamedTuple):
    """Working space, reused from unit to unit. A spell that lasts to the end stops at `periods`."""

    functions: Floats
    # [period]: lower bounds on the value from this period on, by what the unit does in it.
    rest_if_on: Floats
    rest_if_off: Floats
    rest_if_started: Floats  # the cost of the start left out
    rest_if_stopped: Floats
    rest_if_always_on: Floats  # even where the masks forbid it
    stop_value: Floats  # [stop]: the least value of all periods before it
    start_of: Ints  # [stop]: the start of the spell that achieves that
    last_mw: Floats  # [stop, (best output before the last period, output in the last period)]
    stop_before: Ints  # [start]
    best_before_mw: Floats  # [start, period]: the best output before it, were there no ramps

    @classmethod
    def sized(cls, periods: int, knots: int) -> "_Scratch":
        times = periods + 1
        return cls(
            functions=np.empty((3, times * (knots + 3) + 4, 3)),
            rest_if_on=np.empty(times),
            rest_if_off=np.empty(times),
            rest_if_started=np.empty(times),
            rest_if_stopped=np.empty(times),
            rest_if_always_on=np.empty(times),
            stop_value=np.empty(times),
            start_of=np.empty(times, np.int64),
            last_mw=np.empty((times, 2)),
            stop_before=np.empty(times, np.int64),
            best_before_mw=np.empty((times, periods)),
        )


@compiled
def _schedule_fleet(
    fleet: Fleet,
    prices: Prices,
    masks: Masks,
    scratch: _Scratch,
    values: Floats,
    on: Bools,
    output_mw: Floats,
    reserve_mw: Floats,
) -> None:
    """Lower `values` from the cutoffs, and fill in the schedules that do so."""
    for u in range(len(values)):
        if values[u] == -np.inf:
            continue
        unit = _Unit(
            fleet.minimum_mw[u],
            fleet.range_mw[u],
            fleet.ramp_up_mw[u],
            fleet.ramp_down_mw[u],
            fleet.startup_cap_mw[u],
            fleet.shutdown_cap_mw[u],
            fleet.initial_mw[u],
            fleet.min_up_periods[u],
            fleet.min_down_periods[u],
            fleet.trips_at[u],
        )
        value, stop = _schedule_unit(fleet, u, unit, prices, masks, scratch, values[u])
        if value < values[u]:
            values[u] = value
            for t in range(on.shape[1]):
                on[u, t], output_mw[u, t], reserve_mw[u, t] = False, 0.0, 0.0
            while stop > 0:
                start = scratch.start_of[stop]
                _trace_spell(unit, start, stop, scratch, on[u], output_mw[u], reserve_mw[u])
                stop = BEFORE if start == BEFORE else scratch.stop_before[start]


@helper
def _schedule_unit(
    fleet: Fleet, u: int, unit: _Unit, prices: Prices, masks: Masks, scratch: _Scratch, best: float
) -> tuple[float, int]:
    """Return the unit's least value and its last stop, if that value is below `best`."""
    energy, reserve, curve = prices.energy[fleet.bus[u]], prices.reserve, fleet.curve[u]
    may_be_on, may_be_off = masks.may_be_on[u], masks.may_be_off[u]
    periods = len(reserve)
    cheapest_start = np.inf
    for cost in fleet.startup_cost[u]:
        cheapest_start = min(cheapest_start, cost)
    _bound_rest(unit, curve, energy, reserve, cheapest_start, may_be_on, may_be_off, scratch)

    stop_value = scratch.stop_value
    for t in range(periods + 1):
        stop_value[t] = np.inf
    # Of the ways to be off since some stop and free to start, the best so far.
    idle_value, idle_since = 0.0, BEFORE
    if fleet.initially_on[u]:
        idle_value = np.inf
        if -unit.ramp_up_mw <= unit.initial_mw <= unit.ramp_down_mw + ROUNDING_MW:
            stop_value[0] = 0.0
        best = _run_spell(unit, curve, energy, reserve, BEFORE, 0.0, best, scratch)

    earliest_stop = 0
    for t in range(periods):
        latest_stop = t - unit.min_down_periods
        if latest_stop >= earliest_stop and stop_value[latest_stop] < idle_value:
            idle_value, idle_since = stop_value[latest_stop], latest_stop
        if idle_value + cheapest_start + scratch.rest_if_started[t] < best:
            value, scratch.stop_before[t] = _start(
                fleet, u, t, idle_value, idle_since, earliest_stop, stop_value
            )
            best = _run_spell(unit, curve, energy, reserve, t, value, best, scratch)
        if not may_be_off[t]:
            idle_value, earliest_stop = np.inf, t + 1

    for stop in range(earliest_stop, periods + 1):
        if stop_value[stop] < idle_value:
            idle_value, idle_since = stop_value[stop], stop
    return idle_value, idle_since


@helper
def _bound_rest(
    unit: _Unit,
    curve: Floats,
    energy: Floats,
    reserve: Floats,
    start_cost: float,
    may_be_on: Bools,
    may_be_off: Bools,
    scratch: _Scratch,
) -> None:
    """Fill in the bounds on the rest, by ignoring ramps and the dearer starts."""
    on, off, always_on = scratch.rest_if_on, scratch.rest_if_off, scratch.rest_if_always_on
    started, stopped, periods = scratch.rest_if_started, scratch.rest_if_stopped, len(energy)
    on[periods] = off[periods] = started[periods] = stopped[periods] = always_on[periods] = 0.0
    for t in range(periods - 1, -1, -1):
        margin, k = energy[t] - reserve[t], 0
        while curve[k, SLOPE] < margin and curve[k + 1, MW] < np.inf:
            k += 1
        mw = unit.range_mw if curve[k, SLOPE] < margin else curve[k, MW]
        earnings = energy[t] * unit.minimum_mw + reserve[t] * unit.range_mw + margin * mw
        value = _along(curve, k, mw) - earnings
        always_on[t] = value + always_on[t + 1]
        on[t] = value + min(on[t + 1], stopped[t + 1]) if may_be_on[t] else np.inf
        off[t] = min(off[t + 1], start_cost + started[t + 1]) if may_be_off[t] else np.inf
        up, down = min(t + unit.min_up_periods, periods), min(t + unit.min_down_periods, periods)
        started[t] = max(on[t], always_on[t] - always_on[up] + min(on[up], stopped[up]))
        stopped[t] = max(off[t], off[down - 1])


@helper
def _start(
    fleet: Fleet,
    u: int,
    t: int,
    idle_value: float,
    idle_since: int,
    earliest_stop: int,
    stop_value: Floats,
) -> tuple[float, int]:
    """Return the least value up to and including a start in period t, and the stop before it."""
    best, best_stop = np.inf, BEFORE
    for category in range(fleet.startup_cost.shape[1]):
        cost = fleet.startup_cost[u, category]
        if fleet.always_open[u, category, t]:
            if idle_value + cost < best:
                best, best_stop = idle_value + cost, idle_since
        elif fleet.opened_by_stop[u, category, t]:
            first = max(earliest_stop, t - fleet.max_lag[u, category] + 1)
            last = t - max(fleet.min_lag[u, category], fleet.min_down_periods[u])
            for stop in range(first, last + 1):
                if stop_value[stop] + cost < best:
                    best, best_stop = stop_value[stop] + cost, stop
    return best, best_stop


@helper
def _run_spell(
    unit: _Unit,
    curve: Floats,
    energy: Floats,
    reserve: Floats,
    start: int,
    value: float,
    best: float,
    scratch: _Scratch,
) -> float:
    """Carry a spell forward while it might beat `best`, and record the stops that it improves.

    Return the new `best`.
    """
    so_far, spread, trial = scratch.functions[0], scratch.functions[1], scratch.functions[2]
    periods, knots = len(energy), 1
    _set_knot(so_far, 0, unit.initial_mw if start == BEFORE else 0.0, value, 0.0)
    for t in range(max(start, 0), periods):
        if value + scratch.rest_if_on[t] >= best:
            break
        stop = t + 1
        at_end = stop == periods
        shuts_down = _shuts_down(unit, stop, periods)
        # The cap on output plus reserve, and the cap on output alone, if this period is the last.
        cap_mw = _cap_mw(unit, t == start, shuts_down)
        top_mw = min(cap_mw, unit.ramp_down_mw) if shuts_down else cap_mw
        may_stop = at_end or start == BEFORE or stop - start >= unit.min_up_periods
        least = value + scratch.rest_if_always_on[t] - scratch.rest_if_always_on[stop]
        may_pay = least < scratch.stop_value[stop] and least + scratch.rest_if_stopped[stop] < best
        if may_stop and may_pay:
            count, before_mw = _ramp(so_far, knots, unit, cap_mw, reserve[t], spread)
            count = _produce(spread, count, unit, curve, energy[t], reserve[t], top_mw, trial)
            k = _lowest(trial, count)
            if count > 0 and trial[k, VALUE] < scratch.stop_value[stop]:
                scratch.stop_value[stop], scratch.start_of[stop] = trial[k, VALUE], start
                scratch.last_mw[stop, 0], scratch.last_mw[stop, 1] = before_mw, trial[k, MW]
        if at_end:
            return min(best, scratch.stop_value[stop])

        cap_mw = _cap_mw(unit, t == start, False)
        count, scratch.best_before_mw[start, t] = _ramp(
            so_far, knots, unit, cap_mw, reserve[t], spread
        )
        knots = _produce(spread, count, unit, curve, energy[t], reserve[t], cap_mw, so_far)
        value = so_far[_lowest(so_far, knots), VALUE] if knots > 0 else np.inf
    return best


@helper
def _shuts_down(unit: _Unit, stop: int, periods: int) -> bool:
    """Tell whether a spell ends in good order, and not with the horizon or in a trip."""
    return stop < periods and stop != unit.trips_at


@helper
def _cap_mw(unit: _Unit, starting: bool, stopping: bool) -> float:
    """Return the cap on output plus reserve."""
    cap_mw = unit.startup_cap_mw if starting else unit.range_mw
    return min(cap_mw, unit.shutdown_cap_mw) if stopping else cap_mw


@helper
def _ramp(
    so_far: Floats, knots: int, unit: _Unit, cap_mw: float, reserve_price: float, out: Floats
) -> tuple[int, float]:
    """Turn a function of the last period's output q into one of this period's output p.

    Reserve is min(cap, q + ramp up) - p, and the first term is credited here. Taking the best q
    within reach of each p then moves the falling part of the function left, and the rising part
    right. Return the number of knots, and the best q of all.
    """
    count, kink_mw = 0, cap_mw - unit.ramp_up_mw
    for k in range(knots):
        mw, slope = so_far[k, MW], so_far[k, SLOPE]
        value = so_far[k, VALUE] - reserve_price * min(cap_mw, mw + unit.ramp_up_mw)
        _set_knot(out, count, mw, value, slope - reserve_price if mw < kink_mw else slope)
        count += 1
        if reserve_price > 0 and k + 1 < knots and mw < kink_mw < so_far[k + 1, MW]:
            value = _along(so_far, k, kink_mw) - reserve_price * cap_mw
            _set_knot(out, count, kink_mw, value, slope)
            count += 1

    lowest = _lowest(out, count)
    best_mw = out[lowest, MW]
    for k in range(count, lowest, -1):
        _set_knot(out, k, out[k - 1, MW] + unit.ramp_up_mw, out[k - 1, VALUE], out[k - 1, SLOPE])
    out[lowest, SLOPE] = 0.0
    for k in range(lowest + 1):
        out[k, MW] -= unit.ramp_down_mw
    return count + 1, best_mw


@helper
def _produce(
    reachable: Floats,
    knots: int,
    unit: _Unit,
    curve: Floats,
    energy_price: float,
    reserve_price: float,
    top_mw: float,
    out: Floats,
) -> int:
    """Add this period's value to a function, on outputs from 0 to `top_mw`. Count the knots."""
    mw, top_mw = max(0.0, reachable[0, MW]), min(top_mw, reachable[knots - 1, MW])
    if mw > top_mw + ROUNDING_MW:
        return 0
    margin = energy_price - reserve_price
    count = i = j = 0
    while True:
        while i + 2 < knots and reachable[i + 1, MW] <= mw:
            i += 1
        while curve[j + 1, MW] <= mw:
            j += 1
        earnings = energy_price * unit.minimum_mw + margin * mw
        value = _along(reachable, i, mw) + _along(curve, j, mw) - earnings
        _set_knot(out, count, mw, value, reachable[i, SLOPE] + curve[j, SLOPE] - margin)
        count += 1
        if mw >= top_mw:
            return count
        mw = min(top_mw, reachable[i + 1, MW], curve[j + 1, MW])


@helper
def _trace_spell(
    unit: _Unit,
    start: int,
    stop: int,
    scratch: _Scratch,
    on: Bools,
    output_mw: Floats,
    reserve_mw: Floats,
) -> None:
    """Write a spell backwards: each output is the best one that can still reach the next."""
    first, mw = max(start, 0), scratch.last_mw[stop, 1]
    for t in range(stop - 1, first - 1, -1):
        is_last = t == stop - 1
        before_mw = scratch.last_mw[stop, 0] if is_last else scratch.best_before_mw[start, t]
        before_mw = min(max(before_mw, mw - unit.ramp_up_mw), mw + unit.ramp_down_mw)
        cap_mw = _cap_mw(unit, t == start, is_last and _shuts_down(unit, stop, len(on)))
        on[t], output_mw[t] = True, unit.minimum_mw + mw
        reserve_mw[t] = max(0.0, min(cap_mw, before_mw + unit.ramp_up_mw) - mw)
        mw = before_mw


@helper
def _set_knot(function: Floats, k: int, mw: float, value: float, slope: float) -> None:
    function[k, MW], function[k, VALUE], function[k, SLOPE] = mw, value, slope


@helper
def _along(function: Floats, k: int, mw: float) -> float:
    """Evaluate the piece that begins at knot k."""
    value: float = function[k, VALUE] + function[k, SLOPE] * (mw - function[k, MW])
    return value


@helper
def _lowest(function: Floats, knots: int) -> int:
    """Return the knot at which a convex function is least."""
    k = 0
    while k + 1 < knots and function[k, SLOPE] < 0:
        k += 1
    return k
