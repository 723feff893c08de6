"""What a run has to solve: its open periods, starting from the true past.

The allowances for a past that today's files contradict are those of docs/formats.md, and the
trips are those of docs/daily-use.md. Periods in this file count from the first open one.
"""

from collections.abc import Container
from dataclasses import dataclass, field, replace

from tests.chains.history import SCHEDULE, History, Period
from tests.chains.reality import with_facts
from tests.chains.system import (
    EFFICIENCY,
    PERIOD_HOURS,
    PERIODS,
    SHEDDING_PRICE,
    Store,
    System,
    Tie,
    Unit,
    UnitState,
)

# Plans are valid to 0.005 MW, and a step between two periods has that error at both its ends.
TOLERANCE_MW = 0.01


@dataclass(frozen=True)
class OpenUnit:
    unit: Unit
    state: UnitState
    out: frozenset[int]
    obliged: frozenset[int]  # the periods in which a must-run unit has to run
    trip: int | None  # the period in which it stops, whatever its limits say


@dataclass(frozen=True)
class OpenTie:
    tie: Tie
    start_mw: dict[str, float]  # for the schedule, and for each end
    out: frozenset[int]
    trip: int | None  # the period in which its ramp limit does not apply

    def range_mw(self, period: int) -> tuple[float, float]:
        return (0, 0) if period in self.out else (self.tie.lowest_mw, self.tie.highest_mw)


@dataclass(frozen=True)
class StorePeriod:
    charge_mw: float
    discharge_mw: float
    inflow_mw: float
    least_mwh: float
    most_mwh: float


@dataclass(frozen=True)
class OpenStore:
    store: Store
    start_mwh: float
    limits: list[StorePeriod]


@dataclass(frozen=True)
class Problem:
    system: System
    periods: range  # counted from the start of the first horizon
    units: dict[str, OpenUnit]
    ties: dict[str, OpenTie]
    stores: dict[str, OpenStore]
    past: History = field(default_factory=History)  # with the facts that the run counts


def problem_of(system: System, past: History, offset: int, first: int, frozen: str = "") -> Problem:
    """A `frozen` area's plan was made for the first period that the past's version left open."""
    periods = range(offset + first, offset + PERIODS)
    is_late = periods.start > past.offset + past.first
    areas = system.areas.keys() - {frozen * is_late}
    past = with_facts(past.until(offset), system, periods.start, areas, offset)
    units = {
        name: _open_unit(name, unit, past, periods)
        for name, unit in system.units.items()
        if not unit.removed
    }
    ties = {
        name: _open_tie(name, tie, past, periods)
        for name, tie in system.ties.items()
        if not tie.removed
    }
    stores = {
        name: _open_store(name, store, past, periods)
        for name, store in system.stores.items()
        if not store.removed
    }
    return Problem(system, periods, units, ties, stores, past)


def giving_way(problem: Problem, last: Period, areas: Container[str]) -> tuple[Problem, float]:
    """The problem without the final levels that some areas miss, and the least price of that.

    They give way only in a run with a past. The central solve keeps them, so a needless miss
    shows as a false bound.
    """
    stores, penalty = dict(problem.stores), 0.0
    for name, each in problem.stores.items():
        end, level_mwh = each.limits[-1], max(last.levels_mwh[name], 0)
        if each.store.area in areas and problem.periods.start and level_mwh < end.least_mwh:
            units = (u.unit for u in problem.units.values() if u.unit.area == each.store.area)
            dearest = max(unit.price for unit in units if unit.maximum_mw and not unit.cost_factor)
            per_mwh = min(4 * dearest, 0.9 * SHEDDING_PRICE) / PERIOD_HOURS
            penalty += per_mwh * EFFICIENCY * (end.least_mwh - level_mwh)
            limits = [*each.limits[:-1], replace(end, least_mwh=level_mwh)]
            stores[name] = replace(each, limits=limits)
    return replace(problem, stores=stores), penalty


def without_final_levels(problem: Problem) -> Problem:
    """A run with a past is not refused for them."""
    if not problem.periods.start:
        return problem
    stores = {
        name: replace(each, limits=[*each.limits[:-1], replace(each.limits[-1], least_mwh=0)])
        for name, each in problem.stores.items()
    }
    return replace(problem, stores=stores)


def _open_store(name: str, store: Store, past: History, periods: range) -> OpenStore:
    """It comes as near as it can to a capacity or a final level that is out of its reach."""
    start_mwh = past.level_before(name, periods.start) if periods.start else store.initial_mwh
    emptiest, fullest, limits = start_mwh, start_mwh, []
    for t, period in enumerate(periods):
        works, inflow_mw = t not in _out(store.outages, periods), store.inflow_mw[period % PERIODS]
        charge_mw, discharge_mw = works * store.charge_mw, works * store.discharge_mw
        emptiest -= PERIOD_HOURS * discharge_mw / EFFICIENCY
        most_mwh = max(store.capacity_mwh, emptiest)
        fullest = min(fullest + PERIOD_HOURS * (EFFICIENCY * charge_mw + inflow_mw), most_mwh)
        least_mwh = min(store.initial_mwh, fullest) * (period == periods[-1])
        limits.append(StorePeriod(charge_mw, discharge_mw, inflow_mw, least_mwh, most_mwh))
    return OpenStore(store, start_mwh, limits)


def _out(outages: tuple[range, ...], periods: range) -> frozenset[int]:
    return frozenset(t for t, p in enumerate(periods) if any(p in outage for outage in outages))


def _open_unit(name: str, unit: Unit, past: History, periods: range) -> OpenUnit:
    state, out = unit.initial, _out(unit.outages, periods)
    if periods.start:
        state = past.state_before(name, periods.start)
        if unit.maximum_mw == 0:
            out = frozenset(range(len(periods)))
        else:
            state = replace(state, mw=min(state.mw, unit.maximum_mw + unit.ramp_mw))
    trip = None
    if out and state.on:
        state, trip = _before_outage(unit, state, min(out))
    obliged: frozenset[int] = frozenset()
    if unit.must_run and (out or periods.start):
        obliged = _service(unit, state, out, len(periods))
    elif unit.must_run:
        obliged = frozenset(range(len(periods)))
    return OpenUnit(unit, state, out, obliged, trip)


def _before_outage(unit: Unit, state: UnitState, period: int) -> tuple[UnitState, int | None]:
    """A running unit trips unless it can be off in time. Rounding alone trips nothing."""
    highest_mw = min(unit.switching_mw, unit.minimum_mw + unit.ramp_mw) + period * unit.ramp_mw
    too_soon = period == 0 or state.periods + period < unit.up_periods
    if too_soon or state.mw > highest_mw + TOLERANCE_MW:
        return state, period
    return replace(state, mw=min(state.mw, highest_mw)), None


def _service(unit: Unit, state: UnitState, out: frozenset[int], periods: int) -> frozenset[int]:
    """A must-run unit starts when it has rested, unless it could not stop for the next outage."""
    on, rested, running = state.on, 0 if state.on else state.periods, set()
    for t in range(periods):
        has_time = out.isdisjoint(range(t, t + unit.up_periods))
        on = t not in out and (on or (rested >= unit.down_periods and has_time))
        rested = 0 if on else rested + 1
        if on:
            running.add(t)
    return frozenset(running)


def _open_tie(name: str, tie: Tie, past: History, periods: range) -> OpenTie:
    out = _out(tie.outages, periods)
    start_mw = {
        party: past.periods[periods.start - 1].flow_mw(name, party)
        if periods.start
        else tie.initial_mw
        for party in (SCHEDULE, *tie.ends)
    }
    if tie.ramp_mw is None:
        return OpenTie(tie, start_mw, out, None)
    if periods.start in past.lapses:  # No ramp reaches across a gap.
        return OpenTie(tie, start_mw, out, 0)
    start_mw = _clipped(start_mw, tie.lowest_mw - tie.ramp_mw, tie.highest_mw + tie.ramp_mw)
    if not out:
        return OpenTie(tie, start_mw, out, None)
    reach_mw = (min(out) + 1) * tie.ramp_mw
    if abs(start_mw[SCHEDULE]) > reach_mw + TOLERANCE_MW:
        return OpenTie(tie, start_mw, out, min(out))
    # An end that is a little beyond the schedule's flow comes down with it, and trips nothing.
    return OpenTie(tie, _clipped(start_mw, -reach_mw, reach_mw), out, None)


def _clipped(flows_mw: dict[str, float], lowest_mw: float, highest_mw: float) -> dict[str, float]:
    return {party: min(max(mw, lowest_mw), highest_mw) for party, mw in flows_mw.items()}
