"""Where units and stores really stand, by the rules of docs/real-state.md.

It works on the whole stitched history. Rolls only move its checkpoints.
"""

from collections.abc import Container, Sequence
from dataclasses import replace

from tests.chains.history import Checkpoint, Counted, History, state_after
from tests.chains.system import PERIOD_HOURS, PERIODS, Measurement, Store, System, Unit, UnitState

_SAME_MW, _SAME_MWH = 1e-3, 1e-6


def with_facts(
    past: History, system: System, start: int, areas: Container[str], offset: int = 0
) -> History:
    """The history as a run from that period sees it, with all that these areas have stated. Its
    horizon begins at `offset`."""
    plant: dict[str, Unit | Store] = {**system.units, **system.stores}
    counted = {n: tuple(c for c in own if c.start <= start) for n, own in past.counted.items()}
    if not start:
        data = {name: (each,) * PERIODS for name, each in plant.items()}
        return replace(past, counted={}, checkpoints={}, data=data)
    past = replace(
        past, data={name: _data(past, name, each, start) for name, each in plant.items()}
    )
    checkpoints, bound = dict(past.checkpoints), past.offset - PERIODS
    for name, each in plant.items():
        if each.removed:
            continue
        earlier = tuple(c for c in counted.get(name, ()) if c.start < start)
        before = replace(past, counted=counted | {name: earlier})
        stated = [m for m in system.measurements.get(name, ()) if not m.withdrawn]
        origin = past.origin[name] if isinstance(each, Unit) else past.first_levels_mwh[name]
        checkpoint = checkpoints.get(name, Checkpoint(0, origin))
        if offset > past.offset and bound > checkpoint.period:
            _, state = _replayed(name, each, stated, before, checkpoint, bound, due=bound - 1)
            checkpoint = checkpoints[name] = Checkpoint(bound, state)
        if each.area not in areas:
            continue
        latest, state = _replayed(name, each, stated, before, checkpoint, start, due=start)
        if isinstance(state, UnitState):
            planned = before.planned_state(name, start)
            is_same = _gives_as(state, planned) and state.periods == planned.periods
            new = Counted(start, latest, state=state)
        else:
            is_same = abs(state - before.planned_level(name, start)) <= _SAME_MWH
            new = Counted(start, latest, level_mwh=state)
        counted[name] = earlier if is_same else (*earlier, new)
    return replace(past, counted=counted, checkpoints=checkpoints)


def _data(past: History, name: str, today: Unit | Store, start: int) -> tuple[Unit | Store, ...]:
    known = past.data.get(name, (today,))
    return (*known, *known[-1:] * start)[:start] + (today,) * PERIODS


def _replayed(
    name: str,
    part: Unit | Store,
    stated: Sequence[Measurement],
    past: History,
    checkpoint: Checkpoint,
    until: int,
    due: int,
) -> tuple[Measurement | None, UnitState | float]:
    """The measurement that counts, and where the plans and the outages lead from it."""
    heard = [each for each in stated if checkpoint.period <= each.period <= due]
    latest = max(reversed(heard), key=lambda each: each.period, default=None)
    begins, state = checkpoint.period, checkpoint.state
    if latest:
        begins, state = latest.period, latest.state or latest.level_mwh
    for period in range(begins, until):
        is_out = any(period in outage for outage in part.outages)
        then = past.data[name][period]
        if isinstance(then, Store):
            assert not isinstance(state, UnitState)
            state = _level_after(name, then, state, past, period, is_out=is_out)
            continue
        assert isinstance(state, UnitState)
        running = past.periods[period].running.get(name)
        if is_out or (then.removed and not running):
            state = state_after(state, None)
        elif _is_as_planned(then, state, past.state_before(name, period)):
            state = state_after(state, running)
        else:
            state = _towards(then, state, running and running[0])
    return latest, state


def _gives_as(state: UnitState, planned: UnitState) -> bool:
    return state.on == planned.on and abs(state.mw - planned.mw) <= _SAME_MW


def _is_as_planned(unit: Unit, state: UnitState, planned: UnitState) -> bool:
    """Nothing then keeps it from doing whatever its plan does next."""
    least = min(planned.periods, unit.up_periods if state.on else unit.down_periods)
    return _gives_as(state, planned) and state.periods >= least


def _towards(unit: Unit, state: UnitState, aim_mw: float | None) -> UnitState:
    """One period later. Its plan has it off if there is no aim."""
    low, high = unit.minimum_mw, unit.maximum_mw
    switching_mw = min(unit.switching_mw, low + unit.ramp_mw)
    if aim_mw is not None:  # It was within the limits of its time.
        low, high = min(low, aim_mw), max(high, aim_mw)
    if not state.on:
        starts = aim_mw is not None and state.periods >= unit.down_periods and high >= low
        mw = max(min(aim_mw or 0, switching_mw, high), low)
        return state_after(state, (mw, 0) if starts else None)
    if aim_mw is None and state.periods >= unit.up_periods and state.mw <= switching_mw + _SAME_MW:
        return state_after(state, None)
    step_mw = max(min((aim_mw or low) - state.mw, unit.ramp_mw), -unit.ramp_mw)
    return state_after(state, (max(min(state.mw + step_mw, high), low), 0))


def _level_after(
    name: str, store: Store, level_mwh: float, past: History, period: int, *, is_out: bool
) -> float:
    planned_mwh = past.planned_level(name, period + 1)
    change_mwh = planned_mwh - past.level_before(name, period)
    if is_out and any(past.periods[period].storing.get(name, ())[:2]):
        change_mwh = PERIOD_HOURS * store.inflow_mw[period % PERIODS]
    return min(max(level_mwh + change_mwh, 0), max(store.capacity_mwh, planned_mwh, level_mwh))
