"""Where units and stores really stand, by the rules of docs/real-state.md.

It works on the whole stitched history, so it knows nothing of horizons and rolls.
"""

from collections.abc import Container, Iterable
from dataclasses import replace

from tests.chains.history import Counted, History, state_after
from tests.chains.system import PERIOD_HOURS, PERIODS, Measurement, Store, System, Unit, UnitState

_SAME_MW = 1e-3


def with_facts(past: History, system: System, start: int, areas: Container[str]) -> History:
    """The history as a run from that period sees it, with all that these areas have stated."""
    plant: dict[str, Unit | Store] = {**system.units, **system.stores}
    known = {name: tuple(c for c in own if c.start <= start) for name, own in past.counted.items()}
    past = replace(past, counted=known if start else {})
    for name, each in plant.items():
        if not start or each.area not in areas or each.removed:
            continue
        earlier = tuple(c for c in known.get(name, ()) if c.start < start)
        before = replace(past, counted=past.counted | {name: earlier})
        stated = system.measurements.get(name, ())
        # An outage that a run has counted stays so, even if it has been ended since.
        counted = (range(t, t + 1) for c in known.get(name, ()) for t in c.out)
        each = replace(each, outages=(*each.outages, *counted))
        if isinstance(each, Unit):
            new = _of_unit(name, each, stated, before, start)
        elif _of_store(name, each, stated, past, start):
            new = _of_store(name, each, stated, before, start)
        else:
            continue  # Its level has been counted, whatever its capacity has become since.
        past = replace(past, counted=past.counted | {name: (*earlier, new) if new else earlier})
    return past


def _facts(
    name: str,
    measurements: Iterable[Measurement],
    outages: Iterable[range],
    past: History,
    start: int,
) -> tuple[Counted, Counted]:
    """Those that were last counted, and those of now. An outage stays counted once it has been."""
    before = (past.counted.get(name) or [Counted(0)])[-1]
    due = [each for each in measurements if each.period <= start and not each.withdrawn]
    latest = max(reversed(due), key=lambda each: each.period, default=None)
    out = before.out | {t for outage in outages for t in outage if t < start}
    return before, Counted(start, latest, frozenset(out))


def _of_unit(
    name: str, unit: Unit, measurements: Iterable[Measurement], past: History, start: int
) -> Counted | None:
    before, now = _facts(name, measurements, unit.outages, past, start)
    begins, state = min(now.out, default=start), None
    if now.measurement:
        begins, state = now.measurement.period, now.measurement.state
    # Plans that were made from a withdrawn one are followed from where the unit really was.
    for each in past.counted.get(name, ()):
        if not (counted := each.measurement):
            continue
        is_moot = now.measurement and now.measurement.period >= counted.period
        if replace(counted, withdrawn=True) in measurements and not is_moot:
            begins, state = each.start, past.planned_state(name, each.start)
            break
    if now.measurement == before.measurement and all(t < begins for t in now.out - before.out):
        return replace(now, state=None) if now.out != before.out else None
    state = state or past.state_before(name, begins)
    for period in range(begins, start):
        running = past.periods[period].running.get(name)
        if period in now.out:
            state = state_after(state, None)
        elif _is_as_planned(unit, state, past.state_before(name, period)):
            state = state_after(state, running)
        else:
            state = _towards(unit, state, running and running[0])
    planned = past.planned_state(name, start)
    is_same = _is_as_planned(unit, state, planned) and state.periods == planned.periods
    return replace(now, state=None if is_same else state)


def _is_as_planned(unit: Unit, state: UnitState, planned: UnitState) -> bool:
    """Nothing then keeps it from doing whatever its plan does next."""
    least = min(planned.periods, unit.up_periods if state.on else unit.down_periods)
    return (
        state.on == planned.on and abs(state.mw - planned.mw) <= _SAME_MW and state.periods >= least
    )


def _towards(unit: Unit, state: UnitState, aim_mw: float | None) -> UnitState:
    """One period later. Its plan has it off if there is no aim."""
    low, high = unit.minimum_mw, unit.maximum_mw
    switching_mw = min(unit.switching_mw, low + unit.ramp_mw)
    if not state.on:
        starts = aim_mw is not None and state.periods >= unit.down_periods and high >= low
        mw = max(min(aim_mw or 0, switching_mw, high), low)
        return state_after(state, (mw, 0) if starts else None)
    if aim_mw is None and state.periods >= unit.up_periods and state.mw <= switching_mw + _SAME_MW:
        return state_after(state, None)
    step_mw = max(min((aim_mw or low) - state.mw, unit.ramp_mw), -unit.ramp_mw)
    return state_after(state, (max(min(state.mw + step_mw, high), low), 0))


def _of_store(
    name: str, store: Store, measurements: Iterable[Measurement], past: History, start: int
) -> Counted | None:
    before, now = _facts(name, measurements, store.outages, past, start)
    now = replace(
        now, out=frozenset(t for t in now.out if any(past.periods[t].storing.get(name, ())[:2]))
    )
    if (now.measurement, now.out) == (before.measurement, before.out):
        return None
    begins = now.measurement.period if now.measurement else 0
    level_mwh = now.measurement.level_mwh if now.measurement else past.first_levels_mwh[name]
    departs = begins if now.measurement else min(now.out, default=start)
    inflows_mwh = dict(before.inflows_mwh)
    for period in range(begins, start):
        planned_mwh = past.planned_level(name, period + 1)
        change_mwh = planned_mwh - past.level_before(name, period)
        if period in now.out:
            today_mwh = PERIOD_HOURS * store.inflow_mw[period % PERIODS]
            change_mwh = inflows_mwh.setdefault(period, today_mwh)
        full_mwh = max(store.capacity_mwh, planned_mwh, level_mwh)
        level_mwh += change_mwh
        level_mwh = min(max(level_mwh, 0), full_mwh) if period >= departs else level_mwh
    return replace(now, level_mwh=level_mwh, inflows_mwh=tuple(inflows_mwh.items()))
