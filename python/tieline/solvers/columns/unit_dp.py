"""Each unit's cheapest schedule at given prices, exactly, by dynamic programming.

A schedule is a sequence of spells: stretches of periods in which the unit is on. Within a spell,
the least value so far is a convex piecewise linear function of the present output, which is carried
forward a period at a time. Spells are then chained through minimum down times and start-up costs.
See Frangioni and Gentile, Operations Research 54(4), 2006; reserve is our addition. All spells
advance together, and one goes once it is hopeless or another is as good at every output. Those that
differ only by a constant are carried as one. So the work is about linear in the horizon.

A *value* is cost less earnings. Output is measured above the minimum. A function is an array of
knots (MW, value, slope to the right) and a count; a count of zero means infeasible.
"""

from functools import lru_cache
from threading import get_ident
from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper, summing_helper
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.program import SolverError
from tieline.solvers.relaxation import ImpossibleFixingsError

MW, VALUE, SLOPE = 0, 1, 2
ROUNDING_MW = 1e-6  # by which a limit may be missed, so that data exactly on one is feasible
BEFORE = -1  # the start of a spell, or the stop, that precedes period 0
# A first search looks no further above the lower bound than these shares of it and of a start.
_HOPED_SHARE, _HOPED_STARTS = 0.03, 0.3
_SAME_SHARE = 1e-12
_ZERO, _ONE = np.uint64(0), np.uint64(1)  # unsigned, which spares a test at every look-up
_FIRST, _MIDDLE, _LAST = 0, 1, 2  # the places of a period in its spell
_Index = int | np.uint64


def cheapest_schedules(
    fleet: Fleet, prices: Prices, masks: Masks, cutoffs: Floats
) -> tuple[Schedules, Floats]:
    """Return the best schedule of each unit that can beat its cutoff, and every unit's value.

    The value is the cutoff itself where no schedule beats it, so it is always a lower bound.
    Tight cutoffs save most of the work. With an infinite one, an infinite value means that no
    schedule obeys the masks.
    """
    if np.isnan(cutoffs).any() or not all(np.isfinite(each).all() for each in prices):
        raise SolverError("a numerical failure has left the units without finite prices")
    shape = np.count_nonzero(cutoffs > -np.inf), masks.may_be_on.shape[1]
    on, output_mw, reserve_mw = np.empty(shape, np.bool_), np.empty(shape), np.empty(shape)
    values = cutoffs.copy()
    scratch = _scratch(shape[1], fleet.curve.shape[1], get_ident())
    _schedule_fleet(fleet, prices, masks, scratch, values, on, output_mw, reserve_mw)
    better = np.flatnonzero(values < cutoffs)
    output_mw, reserve_mw = output_mw[: len(better)], reserve_mw[: len(better)]
    cost = values[better] - prices.values(
        fleet.bus[better], np.zeros(len(better)), output_mw, reserve_mw
    )
    return Schedules(better, on[: len(better)], output_mw, reserve_mw, cost), values


def any_schedules(fleet: Fleet, prices: Prices, masks: Masks, wanted: Bools) -> Schedules:
    """Return the best schedules of the wanted units, however dear."""
    found, values = cheapest_schedules(fleet, prices, masks, np.where(wanted, np.inf, -np.inf))
    if (values == np.inf).any():
        raise ImpossibleFixingsError(f"no schedule of unit {np.argmax(values)} obeys its fixings")
    return found


class _Unit(NamedTuple):
    """One unit's limits, costs and prices."""

    curve: Floats
    cost_factor: Floats
    energy_price: Floats
    reserve_price: Floats
    may_be_on: Bools
    may_be_off: Bools
    cheapest_start: float
    minimum_mw: float
    cap_mw: Floats
    ramp_up_mw: float
    ramp_down_mw: float
    startup_cap_mw: float
    shutdown_cap_mw: float
    initial_low_mw: float
    initial_mw: float
    has_head_start: bool
    min_up_periods: int
    min_down_periods: int
    trips_at: int


class _Scratch(NamedTuple):
    """Working space, reused from unit to unit. A spell that lasts to the end stops at `periods`."""

    functions: Floats  # [slot]; the last three are for passing results
    knots: Ints  # [slot]
    start: Ints  # [slot]
    # A slot also stands for a queue of older spells, which are dearer but may stop sooner.
    eldest: Ints  # [slot]: the start of the first in that queue, which ends with its own spell
    premium: Floats  # [slot]: by how much that one is dearer
    younger: Ints  # [start]: the next in the queue
    saving: Floats  # [start]: by how much that one is cheaper
    carrier: Ints  # [start]: the spell whose slot it joined
    carried_from: Ints  # [start]: the period
    slots: Ints  # those of the live spells, oldest first, and then the free ones
    best_mw: Floats  # [place, period]: the output, were there no ramps
    least: Floats  # [place, period]: the value at that output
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


@lru_cache(maxsize=4)
def _scratch(periods: int, knots: int, _thread: int) -> _Scratch:
    """Little of it is ever touched, but to map that afresh would take as long as a search."""
    times = periods + 1
    return _Scratch(
        functions=np.empty((times + 3, times * (knots + 3) + 5, 3)),
        knots=np.empty(times, np.int64),
        start=np.empty(times, np.int64),
        eldest=np.empty(times, np.int64),
        premium=np.empty(times),
        younger=np.empty(times, np.int64),
        saving=np.empty(times),
        carrier=np.empty(times, np.int64),
        carried_from=np.empty(times, np.int64),
        slots=np.arange(times),
        best_mw=np.empty((3, periods)),
        least=np.empty((3, periods)),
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
    """Lower `values` from the cutoffs, and list the schedules that do so."""
    row = 0
    for u in range(len(values)):
        if values[u] == -np.inf:
            continue
        cheapest_start = np.inf
        for cost in fleet.startup_cost[u]:
            cheapest_start = min(cheapest_start, cost)
        unit = _Unit(
            fleet.curve[u],
            fleet.cost_factor[u],
            prices.energy[fleet.bus[u]],
            prices.reserve,
            masks.may_be_on[u],
            masks.may_be_off[u],
            cheapest_start,
            fleet.minimum_mw[u],
            fleet.cap_mw[u],
            fleet.ramp_up_mw[u],
            fleet.ramp_down_mw[u],
            fleet.startup_cap_mw[u],
            fleet.shutdown_cap_mw[u],
            fleet.initial_low_mw[u],
            fleet.initial_mw[u],
            fleet.has_head_start[u],
            fleet.min_up_periods[u],
            fleet.min_down_periods[u],
            fleet.trips_at[u],
        )
        value, stop = _schedule_unit(fleet, u, unit, scratch, values[u])
        if value < values[u]:
            values[u] = value
            for t in range(on.shape[1]):
                on[row, t], output_mw[row, t], reserve_mw[row, t] = False, 0.0, 0.0
            while stop > 0:
                start = scratch.start_of[stop]
                _trace_spell(unit, start, stop, scratch, on[row], output_mw[row], reserve_mw[row])
                stop = BEFORE if start == BEFORE else scratch.stop_before[start]
            row += 1


@helper
def _schedule_unit(
    fleet: Fleet, u: int, unit: _Unit, scratch: _Scratch, cutoff: float
) -> tuple[float, int]:
    """Return the unit's least value and its last stop, if that value is below the cutoff."""
    if not fleet.initially_on[u] and _is_idle(unit, cutoff, scratch):
        return np.inf, BEFORE
    _bound_periods(unit, scratch)
    _bound_rest(unit, scratch)
    if fleet.initially_on[u]:
        credit = unit.reserve_price[0] * min(unit.cap_mw[0], unit.initial_mw + unit.ramp_up_mw)
        bound = min(scratch.rest_if_on[0] - credit, scratch.rest_if_stopped[0])
    else:
        bound = min(scratch.rest_if_off[0], unit.cheapest_start + scratch.rest_if_started[0])
    if bound >= cutoff:
        return np.inf, BEFORE
    reach = _HOPED_SHARE * abs(bound) + _HOPED_STARTS * min(abs(unit.cheapest_start), abs(bound))
    tried = bound + reach + 1e-6 if bound + 4 * reach + 1e-6 < cutoff else cutoff
    while True:
        value, stop = _search(fleet, u, unit, scratch, tried)
        if value < tried or not tried < cutoff:  # A NaN ends it too.
            return value, stop
        tried = cutoff = min(cutoff, value + 1e-9 * abs(value) + 1e-6)


@helper
def _search(
    fleet: Fleet, u: int, unit: _Unit, scratch: _Scratch, cutoff: float
) -> tuple[float, int]:
    """Return the value and the last stop of a schedule, which is the best if below the cutoff."""
    stop_value, periods, live = scratch.stop_value, len(unit.cap_mw), 0
    for t in range(periods + 1):
        stop_value[t] = np.inf
    # Of the ways to be off since some stop and free to start, the best so far.
    idle_value, idle_since = 0.0, BEFORE
    if fleet.initially_on[u]:
        idle_value = np.inf
        if -unit.ramp_up_mw <= unit.initial_low_mw <= unit.ramp_down_mw + ROUNDING_MW:
            stop_value[0] = 0.0
        live = _begin_spell(unit, scratch, live, BEFORE, 0.0)

    earliest_stop = 0
    for t in range(periods):
        latest_stop = t - unit.min_down_periods
        if latest_stop >= earliest_stop and stop_value[latest_stop] < idle_value:
            idle_value, idle_since = stop_value[latest_stop], latest_stop
        if idle_value + unit.cheapest_start + scratch.rest_if_started[t] < cutoff:
            value, scratch.stop_before[t] = _start(
                fleet, u, t, idle_value, idle_since, earliest_stop, stop_value
            )
            if value + scratch.rest_if_started[t] < cutoff:
                live = _begin_spell(unit, scratch, live, t, value)
        if not unit.may_be_off[t]:
            idle_value, earliest_stop = np.inf, t + 1
        live = _advance_spells(unit, t, live, cutoff, scratch) if unit.may_be_on[t] else 0

    for stop in range(earliest_stop, periods + 1):
        if stop_value[stop] < idle_value:
            idle_value, idle_since = stop_value[stop], stop
    return idle_value, idle_since


@helper
def _is_idle(unit: _Unit, cutoff: float, scratch: _Scratch) -> bool:
    """Tell whether a unit that is off could not pay for a start, even if it ran in just the periods
    in which it gains. That is so for most of a fleet, and takes a tenth of the time of a bound."""
    if not cutoff <= 0 <= unit.cheapest_start:
        return False
    curve, least, piece = unit.curve, scratch.least[_FIRST], 0
    for t in range(len(least)):
        least[t] = min(_with_full_reserve(unit, t, 0.0, curve[0, VALUE]), 0.0)
    while curve[piece, MW] < np.inf:
        at_zero, slope, end_mw = (
            _along(curve, piece, 0.0),
            curve[piece, SLOPE],
            curve[piece + 1, MW],
        )
        for t in range(len(least)):
            mw = min(end_mw, unit.cap_mw[t])
            least[t] = min(least[t], _with_full_reserve(unit, t, mw, at_zero + slope * mw))
        piece += 1
    return unit.cheapest_start + _total(least) >= cutoff


@helper
def _with_full_reserve(unit: _Unit, t: int, mw: float, cost: float) -> float:
    earnings = unit.energy_price[t] * (unit.minimum_mw + mw)
    return float(
        unit.cost_factor[t] * cost - earnings - unit.reserve_price[t] * (unit.cap_mw[t] - mw)
    )


@summing_helper
def _total(numbers: Floats) -> float:
    total = 0.0
    for i in range(len(numbers)):
        total += numbers[i]
    return total


@helper
def _bound_periods(unit: _Unit, scratch: _Scratch) -> None:
    """Find each period's least value, were its output free of the last one's.

    Reserve is min(cap, last output + ramp up) - output. What the first term earns, the *credit*,
    is counted in the period before. These loops have no branches, so they run on vectors.
    """
    curve, energy, reserve = unit.curve, unit.energy_price, unit.reserve_price
    factor, cap_mw, periods = unit.cost_factor, unit.cap_mw, len(energy)
    first, middle, last = scratch.best_mw[_FIRST], scratch.best_mw[_MIDDLE], scratch.best_mw[_LAST]
    for t in range(periods):
        middle[t] = last[t] = 0.0
    pieces = 0
    while curve[pieces, MW] < np.inf:
        slope, end_mw = curve[pieces, SLOPE], curve[pieces + 1, MW]
        for t in range(periods):
            last[t] = end_mw if factor[t] * slope < energy[t] - reserve[t] else last[t]
        for t in range(periods - 1):
            pays = factor[t] * slope < energy[t] - reserve[t] + reserve[t + 1]
            middle[t] = end_mw if pays else middle[t]
        pieces += 1
    first_mw = _first_mw(unit, 1)
    last_mw = max(min(unit.shutdown_cap_mw, unit.ramp_down_mw), 0.0)
    for t in range(periods - 1):
        credited_mw = min(cap_mw[t + 1] - unit.ramp_up_mw, middle[t])
        middle[t] = min(max(credited_mw, last[t]), cap_mw[t])
    for t in range(periods):
        first[t] = min(middle[t], first_mw)
        last[t] = min(last[t], cap_mw[t], last_mw if _shuts_down(unit, t + 1, periods) else np.inf)
    first[0] = min(middle[0], _first_mw(unit, 0))

    for place in range(3):
        mw, least = scratch.best_mw[place], scratch.least[place]
        for t in range(periods):
            least[t] = -np.inf
        for k in range(pieces):
            at_zero, slope = _along(curve, k, 0.0), curve[k, SLOPE]
            for t in range(periods):
                least[t] = max(least[t], at_zero + slope * mw[t])
        for t in range(periods):
            earnings = energy[t] * (unit.minimum_mw + mw[t]) - reserve[t] * mw[t]
            least[t] = factor[t] * least[t] - earnings
        for t in range(0 if place == _LAST else periods - 1):
            least[t] -= reserve[t + 1] * min(cap_mw[t + 1], mw[t] + unit.ramp_up_mw)


@helper
def _bound_rest(unit: _Unit, scratch: _Scratch) -> None:
    """Chain those values, with the cheapest starts. `rest_if_on` lacks its first credit."""
    on, off, always_on = scratch.rest_if_on, scratch.rest_if_off, scratch.rest_if_always_on
    started, stopped, periods = scratch.rest_if_started, scratch.rest_if_stopped, len(unit.cap_mw)
    on[periods] = off[periods] = started[periods] = stopped[periods] = always_on[periods] = 0.0
    least, earliest_mw, later_mw = scratch.least, _first_mw(unit, 0), _first_mw(unit, 1)
    least[_FIRST, -1] = least[_MIDDLE, -1] = least[_LAST, -1]
    for t in range(periods - 1, -1, -1):
        always_on[t] = least[_MIDDLE, t] + always_on[t + 1]
        on[t] = off[t] = started[t] = np.inf
        if unit.may_be_on[t]:
            ending = least[_LAST, t] + stopped[t + 1]
            on[t] = min(least[_MIDDLE, t] + on[t + 1], ending)
            rest = min(least[_FIRST, t] + on[t + 1], ending)
            if unit.min_up_periods > 1:
                up = min(t + unit.min_up_periods - 1, periods)
                rest = least[_FIRST, t] + max(on[t + 1], always_on[t + 1] - always_on[up] + on[up])
            started[t] = rest - unit.reserve_price[t] * (later_mw if t else earliest_mw)
        if unit.may_be_off[t]:
            off[t] = min(off[t + 1], unit.cheapest_start + started[t + 1])
        stopped[t] = max(off[t], off[min(t + unit.min_down_periods, periods) - 1])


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
def _begin_spell(unit: _Unit, scratch: _Scratch, live: int, start: int, value: float) -> int:
    slot = scratch.slots[live]
    scratch.start[slot], scratch.knots[slot] = start, 1
    scratch.eldest[slot], scratch.premium[slot] = start, 0.0
    scratch.carried_from[start] = len(scratch.slots)
    low_mw, high_mw = (unit.initial_low_mw, unit.initial_mw) if start <= 0 else (0.0, 0.0)
    _set_knot(scratch.functions[slot], 0, low_mw, value, 0.0)
    if low_mw < high_mw:
        _set_knot(scratch.functions[slot], 1, high_mw, value, 0.0)
        scratch.knots[slot] = 2
    return live + 1


@helper
def _advance_spells(unit: _Unit, t: int, live: int, cutoff: float, scratch: _Scratch) -> int:
    """Take the spells through a period, and count those that live on.

    Only a spell that may stop as soon as another can replace it. The likeliest to do so are the
    next older one, and the best of those that are past their minimum time.
    """
    slots, kept, leader, leading_value = scratch.slots, 0, -1, np.inf
    for i in range(live):
        slot = slots[i]
        goes_on = _advance_spell(unit, t, slot, cutoff, scratch)
        if goes_on and not (kept > 0 and _dominates(scratch, slots[kept - 1], slot)):
            if kept > 0 and not _may_stop(unit, scratch.start[slots[kept - 1]], t + 2):
                kept -= _absorb(scratch, slot, slots[kept - 1], t)
            slots[i], slots[kept], kept = slots[kept], slot, kept + 1
            if live > 1 and _may_stop(unit, scratch.start[slot], t + 2):
                function = scratch.functions[slot]
                value = function[_lowest(function, scratch.knots[slot]), VALUE]
                if value < leading_value:
                    leader, leading_value = slot, value
    if leader < 0 or kept == 1:
        return kept
    live, kept = kept, 0
    for i in range(live):
        slot = slots[i]
        if slot == leader or not _dominates(scratch, leader, slot):
            slots[i], slots[kept], kept = slots[kept], slot, kept + 1
    return kept


@helper
def _advance_spell(unit: _Unit, t: int, slot: int, cutoff: float, scratch: _Scratch) -> bool:
    """Record a stop after this period if it is the best so far, and then go on instead.

    Return whether the spell could still beat the cutoff.
    """
    so_far, spread = scratch.functions[slot], scratch.functions[-1]
    start, stop, cap_mw = scratch.start[slot], t + 1, _cap_mw(unit, t, scratch.start[slot], False)
    count, scratch.best_before_mw[start, t], value = _ramp(
        so_far, scratch.knots[slot], unit, cap_mw, unit.reserve_price[t], spread
    )
    if value + scratch.rest_if_on[t] >= cutoff:
        return False
    while scratch.eldest[slot] != start and _may_stop(
        unit, scratch.younger[scratch.eldest[slot]], stop
    ):
        _drop_eldest(scratch, slot)
    least = value + scratch.premium[slot] + scratch.least[_LAST, t]
    may_pay = least < scratch.stop_value[stop] and least + scratch.rest_if_stopped[stop] < cutoff
    if may_pay and _may_stop(unit, scratch.eldest[slot], stop):
        _end_spell(unit, t, slot, scratch)
    scratch.knots[slot] = knots = _produce(spread, count, unit, t, cap_mw, so_far)
    return knots > 0


@helper
def _end_spell(unit: _Unit, t: int, slot: int, scratch: _Scratch) -> None:
    so_far, spread, ended = scratch.functions[slot], scratch.functions[-2], scratch.functions[-3]
    start, stop, shuts_down = scratch.start[slot], t + 1, _shuts_down(unit, t + 1, len(unit.cap_mw))
    # The cap on output plus reserve, and the cap on output alone.
    cap_mw = _cap_mw(unit, t, start, shuts_down)
    top_mw = min(cap_mw, unit.ramp_down_mw) if shuts_down else cap_mw
    count, before_mw, _ = _ramp(
        so_far, scratch.knots[slot], unit, cap_mw, unit.reserve_price[t], spread
    )
    count = _produce(spread, count, unit, t, top_mw, ended)
    k = _lowest(ended, count)
    value = ended[k, VALUE] + scratch.premium[slot]
    if count > 0 and value < scratch.stop_value[stop]:
        scratch.stop_value[stop], scratch.start_of[stop] = value, scratch.eldest[slot]
        scratch.last_mw[stop, 0], scratch.last_mw[stop, 1] = before_mw, ended[k, MW]


@helper
def _dominates(scratch: _Scratch, slot: int, other_slot: int) -> bool:
    """Tell whether a function is nowhere above another. Being convex, it is if not at the knots."""
    one, other = scratch.functions[slot], scratch.functions[other_slot]
    last, other_last, i = scratch.knots[slot] - 1, scratch.knots[other_slot] - 1, 0
    if other[0, MW] < one[0, MW] or other[other_last, MW] > one[last, MW]:
        return False
    for k in range(other_last + 1):
        while i < last and one[i + 1, MW] <= other[k, MW]:
            i += 1
        if _along(one, i, other[k, MW]) > other[k, VALUE]:
            return False
    return True


@helper
def _absorb(scratch: _Scratch, slot: int, older_slot: int, t: int) -> bool:
    """Take over an older slot's spells, if its function is this one's plus a positive constant."""
    own, older, knots = scratch.functions[slot], scratch.functions[older_slot], scratch.knots[slot]
    extra = older[0, VALUE] - own[0, VALUE]
    if knots != scratch.knots[older_slot] or extra <= 0:
        return False
    for k in range(knots - 1, -1, -1):
        rounding = _SAME_SHARE * (1 + abs(own[k, VALUE]))
        is_parallel = abs(older[k, VALUE] - own[k, VALUE] - extra) <= rounding
        if not is_parallel or abs(older[k, MW] - own[k, MW]) > _SAME_SHARE * own[k, MW]:
            return False
    while scratch.premium[slot] >= extra and scratch.eldest[slot] != scratch.start[slot]:
        _drop_eldest(scratch, slot)
    start = scratch.start[older_slot]
    scratch.younger[start], scratch.saving[start] = (
        scratch.eldest[slot],
        extra - scratch.premium[slot],
    )
    scratch.carrier[start], scratch.carried_from[start] = scratch.start[slot], t + 1
    scratch.eldest[slot] = scratch.eldest[older_slot]
    scratch.premium[slot] = scratch.premium[older_slot] + extra
    return True


@helper
def _drop_eldest(scratch: _Scratch, slot: int) -> None:
    scratch.premium[slot] -= scratch.saving[scratch.eldest[slot]]
    scratch.eldest[slot] = scratch.younger[scratch.eldest[slot]]


@helper
def _may_stop(unit: _Unit, start: int, stop: int) -> bool:
    return start == BEFORE or stop >= min(start + unit.min_up_periods, len(unit.cap_mw))


@helper
def _shuts_down(unit: _Unit, stop: int, periods: int) -> bool:
    """Tell whether a spell ends in good order, and not with the horizon or in a trip."""
    return (stop < periods) & (stop != unit.trips_at)


@helper
def _first_mw(unit: _Unit, start: int) -> float:
    """Return the most output plus reserve that a start in this period allows."""
    if start == 0 and unit.has_head_start:
        return min(unit.initial_mw + unit.ramp_up_mw, float(unit.cap_mw[0]))
    return max(min(unit.startup_cap_mw, unit.ramp_up_mw), 0.0)


@helper
def _cap_mw(unit: _Unit, t: int, start: int, stopping: bool) -> float:
    """Return the cap on output plus reserve."""
    starts = t == start and (t > 0 or not unit.has_head_start)
    cap_mw: float = min(unit.cap_mw[t], unit.startup_cap_mw if starts else np.inf)
    return min(cap_mw, unit.shutdown_cap_mw) if stopping else cap_mw


@helper
def _ramp(
    so_far: Floats, knots: int, unit: _Unit, cap_mw: float, reserve_price: float, out: Floats
) -> tuple[int, float, float]:
    """Turn a function of the last period's output q into one of this period's output p.

    Reserve is min(cap, q + ramp up) - p, and the first term is credited here. Taking the best q
    within reach of each p then moves the falling part of the function left, and the rising part
    right. Return the number of knots, the best q of all, and its value.
    """
    up_mw, shift_mw, kink_mw = unit.ramp_up_mw, -unit.ramp_down_mw, cap_mw - unit.ramp_up_mw
    count, k, last, is_falling = _ZERO, _ZERO, np.uint64(knots - 1), True
    mw = best_mw = so_far[0, MW]
    value = least = so_far[0, VALUE] - reserve_price * min(cap_mw, mw + up_mw)
    while True:
        slope = so_far[k, SLOPE] - reserve_price if mw < kink_mw else so_far[k, SLOPE]
        if is_falling and (k == last or not slope < 0):
            _set_knot(out, count, mw + shift_mw, value, 0.0)
            count, is_falling, shift_mw, best_mw, least = count + _ONE, False, up_mw, mw, value
        _set_knot(out, count, mw + shift_mw, value, slope)
        count += _ONE
        if k == last:
            return int(count), best_mw, least
        if mw < kink_mw < so_far[k + _ONE, MW] and reserve_price > 0:
            mw, value = kink_mw, _along(so_far, k, kink_mw) - reserve_price * cap_mw
        else:
            k += _ONE
            mw = so_far[k, MW]
            value = so_far[k, VALUE] - reserve_price * min(cap_mw, mw + up_mw)


@helper
def _produce(reachable: Floats, knots: int, unit: _Unit, t: int, top_mw: float, out: Floats) -> int:
    """Add this period's value to a function, on outputs from 0 to `top_mw`. Count the knots."""
    mw, top_mw = max(0.0, reachable[0, MW]), min(top_mw, reachable[knots - 1, MW])
    if mw > top_mw + ROUNDING_MW:
        return 0
    curve, factor, energy_price = unit.curve, unit.cost_factor[t], unit.energy_price[t]
    margin, at_minimum = energy_price - unit.reserve_price[t], energy_price * unit.minimum_mw
    count = i = j = _ZERO
    last = np.uint64(knots - 2)
    while True:
        while i < last and reachable[i + _ONE, MW] <= mw:
            i += _ONE
        while curve[j + _ONE, MW] <= mw:
            j += _ONE
        from_mw, cost, slope = curve[j, MW], curve[j, VALUE], curve[j, SLOPE]
        value, end_mw = _along(reachable, i, mw), min(top_mw, curve[j + _ONE, MW])
        while True:
            value = value + factor * (cost + slope * (mw - from_mw)) - (at_minimum + margin * mw)
            _set_knot(out, count, mw, value, reachable[i, SLOPE] + factor * slope - margin)
            next_mw = reachable[i + _ONE, MW]
            if not next_mw < end_mw:
                break
            count, i = count + np.uint64(next_mw > mw), i + _ONE
            mw, value = next_mw, reachable[i, VALUE]
        count += _ONE
        if mw >= top_mw:
            return int(count)
        mw = end_mw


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
        is_last, carrier = t == stop - 1, start
        while scratch.carried_from[carrier] <= t:
            carrier = scratch.carrier[carrier]
        before_mw = scratch.last_mw[stop, 0] if is_last else scratch.best_before_mw[carrier, t]
        if t == 0:  # Of the initial outputs that it may have had, the highest leaves most reserve.
            before_mw = unit.initial_mw
        before_mw = min(max(before_mw, mw - unit.ramp_up_mw), mw + unit.ramp_down_mw)
        cap_mw = _cap_mw(unit, t, start, is_last and _shuts_down(unit, stop, len(on)))
        on[t], output_mw[t] = True, unit.minimum_mw + mw
        reserve_mw[t] = max(0.0, min(cap_mw, before_mw + unit.ramp_up_mw) - mw)
        mw = before_mw


@helper
def _set_knot(function: Floats, k: _Index, mw: float, value: float, slope: float) -> None:
    function[k, MW], function[k, VALUE], function[k, SLOPE] = mw, value, slope


@helper
def _along(function: Floats, k: _Index, mw: float) -> float:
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
