"""Reading a plan whose release kept notes of what it had counted, and no tracks.

Its planned states and levels from before the horizon become tracks. Its counted measurements and
outages become inherited statements, since that release's gateway may have dropped them.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Annotated, Any

from pydantic import Field, Strict

from tieline.area.model.track import Inherited, Leg, Past, Reading, State, Track, Tracks
from tieline.common.pypsa_plans import power_series
from tieline.study.fields import LARGEST_NUMBER, Count, Model, Number

_Period = Annotated[int, Strict(False)]
_LONG_PERIODS = 1_000_000


class _State(Model):
    on: bool
    periods: Count
    mw: Number

    @property
    def state(self) -> State:
        return State(self.on, self.periods, self.mw * self.on)


class _Reading(Model):
    period: int
    counted_from: int | None = None  # the first period whose plan follows from it
    of_scenario: bool = False


class _UnitReading(_Reading):
    state: _State


class _Level(_Reading):
    level_mwh: Number


class _Idled(Model):
    change_mwh: Number  # in a period in which it was out


class _Unit(Model):
    reading: _UnitReading | None = None
    superseded: list[_UnitReading] = Field(default_factory=list)
    replaced: list[_UnitReading] = Field(default_factory=list)
    out: dict[_Period, int] = Field(default_factory=dict)
    openings: dict[_Period, _State] = Field(default_factory=dict)
    earlier: list[_State] = Field(default_factory=list)  # as the last periods before 0 ended
    remembered: list[_State] = Field(default_factory=list)  # the same before `remembered_until`
    remembered_until: int = 0


class _Store(Model):
    readings: list[_Level] = Field(default_factory=list)
    openings_mwh: dict[_Period, Number] = Field(default_factory=dict)
    earlier_changes_mwh: list[float] = Field(default_factory=list)
    earlier_levels_mwh: list[float] = Field(default_factory=list)  # for the last of those periods
    earlier_busy: list[int] = Field(default_factory=list)
    idled: dict[_Period, _Idled] = Field(default_factory=dict)
    planned: _Level | None = None  # the real level as the first of those periods began


class _Notes(Model):
    carried: bool
    thermal: dict[str, _State]
    storage: dict[str, Number] = Field(default_factory=dict)
    series: dict[str, list[float]] = Field(default_factory=dict)
    units: dict[str, _Unit] = Field(default_factory=dict)
    accounts: dict[str, _Store] = Field(default_factory=dict)


class _Plan(Model):
    initial: _Notes


def converted(initial: dict[str, Any], periods: int, *, has_times: bool) -> dict[str, Any]:
    """The fields of a plan's `initial` that take the place of its notes."""
    accounts = initial.get("accounts")
    has_notes = isinstance(accounts, dict) and any(accounts.values())
    if not (has_times or has_notes or initial.get("units")):
        return {}
    notes = _Plan.model_validate({"initial": initial}).initial
    units = dict.fromkeys(notes.thermal, _Unit()) | notes.units
    unit_tracks = {name: _unit_track(name, each, notes, periods) for name, each in units.items()}
    stores = dict.fromkeys(notes.storage, _Store()) | notes.accounts
    store_tracks = {name: _store_track(name, each, notes) for name, each in stores.items()}
    past = Past(
        Tracks(
            {name: each for name, each in unit_tracks.items() if each},
            {name: _of_unit(each) for name, each in notes.units.items() if _of_unit(each)},
        ),
        Tracks(
            {name: each for name, each in store_tracks.items() if each},
            {name: _of_store(each) for name, each in notes.accounts.items() if _of_store(each)},
        ),
    )
    return {
        "past": past,
        "units": {
            name: {
                "openings": {t: s for t, s in _raw(initial, name).items() if int(t) >= 0},
                "measured_at": each.reading and each.reading.period,
            }
            for name, each in notes.units.items()
        },
        "accounts": {
            name: {
                "openings_mwh": each.openings_mwh,
                "measured_at": max(
                    (r.period for r in each.readings if r.counted_from is not None), default=None
                ),
            }
            for name, each in notes.accounts.items()
        },
    }


def _raw(initial: dict[str, Any], unit: str) -> dict[str, Any]:
    return dict(initial["units"][unit].get("openings", {}))


def _of_unit(unit: _Unit) -> Inherited[State]:
    counted = [*unit.superseded, *unit.replaced, *filter(None, [unit.reading])]
    real = [Reading(r.period, r.period, r.state.state) for r in counted if not r.of_scenario]
    return Inherited(real, sorted(unit.out))


def _of_store(store: _Store) -> Inherited[float]:
    real = [Reading(r.period, r.period, r.level_mwh) for r in store.readings if not r.of_scenario]
    return Inherited(
        real, sorted(store.idled), {t: each.change_mwh for t, each in store.idled.items()}
    )


def _unit_track(name: str, unit: _Unit, notes: _Notes, periods: int) -> Track[State] | None:
    """None for an own solver's unit, whose series have its states."""
    ends = [each.state for each in unit.earlier]
    if remembered := unit.remembered[: len(unit.remembered) - max(unit.remembered_until, 0)]:
        ends = [each.state for each in remembered]
        for _ in range(unit.remembered_until, 0):
            ends.append(ends[-1].then(None))
    elif notes.series or name not in notes.thermal:
        return None
    ends = ends or [notes.thermal[name].state]
    track = track_of(ends, 0, {t: each.state for t, each in unit.openings.items()})
    # A measurement from before those states is in them, if a run before the horizon counted it.
    reading = unit.reading
    is_counted = reading and (reading.counted_from or 0) < 0 and reading.period < track.period
    heard_from = reading.period + 1 if reading and is_counted else min(track.period, -periods)
    if not notes.carried or not track.state.periods:
        return replace(track, heard_from=heard_from)
    # Of still earlier periods, only how long the unit had been on or off is known.
    state, lead = track.state, track.period - heard_from
    since = min(state.periods, lead)
    origin = state._replace(periods=state.periods - lead)
    origin = origin if since == lead else State(not state.on, _LONG_PERIODS)
    legs: list[Leg[State]] = [Leg.gap(lead - since), Leg(since, state.output_mw)]
    return Track(heard_from, heard_from, origin, origin).followed_by([*legs, *track.legs])


def track_of(ends: Sequence[State], until: int, openings: dict[int, State]) -> Track[State]:
    """From a unit's planned states, as the last periods before one ended."""
    begins = until + 1 - len(ends)
    legs = (Leg(1, end.output_mw, 0.0, openings.get(t)) for t, end in enumerate(ends[1:], begins))
    return Track(begins, begins, ends[0], ends[0]).followed_by(legs)


def _store_track(name: str, store: _Store, notes: _Notes) -> Track[float] | None:
    changes, planned = store.earlier_changes_mwh, store.planned
    last_mwh = notes.storage.get(name, notes.series.get(name, [None])[-1])
    if planned and not changes:
        return Track(planned.period, planned.period, planned.level_mwh, planned.level_mwh)
    if last_mwh is None or not (changes or notes.carried):
        return None
    if not changes:
        return Track(0, 0, last_mwh, last_mwh)
    begins = -len(changes)
    ends = [*store.earlier_levels_mwh] or [last_mwh]
    while len(ends) < len(changes):  # No level was noted for these.
        ends.insert(0, ends[0] - changes[-len(ends)])
    legs, last_mwh = [], ends[0] - changes[0]
    real_mwh, origin_mwh = planned.level_mwh if planned else last_mwh, last_mwh
    counted = (r for r in store.readings if r.counted_from is not None and r.counted_from <= 0)
    if not planned and any(reading.period >= begins for reading in counted):
        real_mwh = math.nan  # The first release with accounts kept only the level after that step.
    for t, (end, change) in enumerate(zip(ends, changes, strict=True), begins):
        before, mw = end - change, _power_mw(name, store, notes, t)
        legs.append(Leg(1, end, mw, before if abs(before - last_mwh) > 1e-6 else None))
        last_mwh = end
    return Track(begins, begins, real_mwh, origin_mwh).followed_by(legs)


def _power_mw(name: str, store: _Store, notes: _Notes, period: int) -> float:
    """Of a built-in store, the notes say only that it was busy. It is given a power that leaves no
    inflow to infer from its change of level."""
    if name in notes.storage:
        return -LARGEST_NUMBER * (period in store.earlier_busy or period in store.idled)
    rows = (
        (sign, notes.series.get(n, [])) for n, sign in power_series(name.rpartition("/")[0]).items()
    )
    return sum(sign * row[period] for sign, row in rows if len(row) >= -period)
