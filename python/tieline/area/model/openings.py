"""Reading a plan: the states that it leads to, and the tracks that it sets.

Published periods are never rewritten. So where a run began from another state than the period
before had left, its plan records that state as an opening.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import groupby

import numpy as np

from tieline.area.model.plan import Initial, Plan, UnitPlan
from tieline.area.model.track import Leg, Past, S, State, Track
from tieline.common.arrays import Floats
from tieline.common.pypsa_plans import counter_name, power_series
from tieline.study.fields import LARGEST_COUNT

_Row = tuple[float | None, float]  # a leg's end and power


def unit_state(name: str, record: Initial, plan: Plan | None, period: int) -> State:
    """A built-in unit's, as a period begins. It is off while the plan lacks it."""
    openings = record.unit_openings(name)
    begins = max((each for each in openings if each <= period), default=0)
    if begins in openings:
        state = openings[begins]
    else:
        state = record.thermal[name].state if name in record.thermal else State(False, 0)
    if begins == period:
        return state
    unit, last = (plan and plan.thermal.get(name)) or UnitPlan.off(period), period - 1
    on = bool(unit.on[last])
    if (changes := np.flatnonzero(unit.on[begins:period] != on)).size:
        held = last - begins - int(changes[-1])
    else:
        held = min(period - begins + state.periods * (state.on == on), LARGEST_COUNT)
    return State(on, held, float(unit.output_mw[last]), float(unit.reserve_mw[last]))


class Ledger:
    """A built-in store's levels over a plan's horizon."""

    def __init__(self, name: str, record: Initial, plan: Plan | None, periods: int) -> None:
        origin_mwh = record.storage.get(name)
        if plan and name in plan.storage:
            self.ends_mwh = plan.storage[name].level_mwh
        else:
            self.ends_mwh = _resting_levels_mwh(name, record, periods)
        origin_mwh = self.ends_mwh[0] if origin_mwh is None else origin_mwh
        # As each period begins, and as the horizon ends.
        self.openings_mwh = np.append(origin_mwh, self.ends_mwh)
        for period, level_mwh in record.store_openings(name).items():
            self.openings_mwh[period] = level_mwh


def _resting_levels_mwh(name: str, record: Initial, periods: int) -> Floats:
    """While plans lack a store, it keeps its level."""
    levels_mwh = np.full(periods, float(record.storage.get(name, 0)))
    for period, level_mwh in sorted(record.store_openings(name).items()):
        levels_mwh[period:] = level_mwh
    return levels_mwh


def ledgers(record: Initial, plan: Plan | None, periods: int) -> dict[str, Ledger]:
    names = dict.fromkeys([*record.storage, *(plan.storage if plan else ())])
    return {name: Ledger(name, record, plan, periods) for name in names}


def unit_track(
    track: Track[State], name: str, record: Initial, plan: Plan | None, until: int
) -> Track[State]:
    """Continued by a plan of either format, up to one of its periods."""
    rows: list[_Row] = [(None, 0.0)] * until
    if plan and (found := _unit_rows(name, plan)):
        pairs = zip(*(row[:until].tolist() for row in found), strict=True)
        rows = [(mw if on > 0 else None, 0.0) for on, mw in pairs]
    return track.followed_by(_legs(rows, track.end, record.unit_openings(name), record.gaps))


def _unit_rows(name: str, plan: Plan) -> tuple[Floats, Floats] | None:
    """A number that is positive while it is on, and its output."""
    if unit := plan.thermal.get(name):
        return unit.on.astype(float), unit.output_mw
    for item in f"generators/{name}", f"links/{name}":
        if (mw := plan.series.get(f"{item}/p")) is not None:
            status = plan.series.get(f"{item}/status", np.ones_like(mw)) - 0.5
            return plan.series.get(counter_name("periods_on", item), status), mw
    return None


def store_track(
    track: Track[float], name: str, record: Initial, plan: Plan | None, until: int
) -> Track[float]:
    """The same for a store."""
    rows: list[_Row | None] = [None] * until
    if found := _store_rows(name, record, plan, until):
        rows = [*zip(*(row[:until].tolist() for row in found), strict=True)]
    return track.followed_by(_legs(rows, track.end, record.store_openings(name), record.gaps))


def _store_rows(
    name: str, record: Initial, plan: Plan | None, until: int
) -> tuple[Floats, Floats] | None:
    """Its levels and its power."""
    idle_mw = np.zeros(until)
    if plan and (store := plan.storage.get(name)):
        return store.level_mwh, store.output_mw
    if name in record.storage:
        return _resting_levels_mwh(name, record, until), idle_mw
    series, item = plan.series if plan else {}, name.rpartition("/")[0]
    if (levels_mwh := series.get(counter_name("level", item), series.get(name))) is None:
        return None
    powers = power_series(item).items()
    return levels_mwh, sum((s * series[n][:until] for n, s in powers if n in series), idle_mw)


def _legs(
    rows: Sequence[_Row | None], start: int, openings: Mapping[int, S], gaps: list[list[int]]
) -> Iterator[Leg[S]]:
    """From a period on. A row is None if its period had no plan."""
    rows = [*rows]
    for begins, stop in gaps:
        for period in range(max(begins, 0), min(stop, len(rows))):
            rows[period] = None
    steps = [(row, openings.get(t)) for t, row in enumerate(rows)][start:]
    for (row, opening), alike in groupby(steps):
        count = len([*alike])
        if row is None:
            yield Leg.gap(count)
        elif opening is None:
            yield Leg(count, *row)
        else:
            yield from [Leg(1, *row, opening)] * count


def opening_track(state: S, periods: int) -> Track[S]:
    """For a component of which a plan has only its state before period 0."""
    return Track(0, -periods, state, state)


def rolled_past(plan: Plan, shift: int, periods: int) -> Past:
    """A plan's tracks, as seen from a horizon that begins so many periods later."""
    record = plan.initial
    assert record
    past = record.past or Past()
    units = {name: opening_track(each.state, periods) for name, each in record.thermal.items()}
    stores = {name: opening_track(mwh, periods) for name, mwh in record.storage.items()}
    units = {
        name: unit_track(track, name, record, plan, shift)
        for name, track in (units | dict(past.units.by_name)).items()
    }
    stores = {
        name: store_track(track, name, record, plan, shift)
        for name, track in (stores | dict(past.stores.by_name)).items()
    }
    return Past(
        replace(past.units, by_name=units).seen_later(shift),
        replace(past.stores, by_name=stores).seen_later(shift),
    )
