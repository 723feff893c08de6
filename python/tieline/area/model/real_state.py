"""Bringing a run's record up to what has really happened, for the built-in format and for PyPSA.

This gives replay.py each unit's and store's track and statements. It records the result as the
run's opening, wherever that is not what the plans lead to.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache
from typing import Any, Generic, NamedTuple, Self

from tieline.area.model.as_recorded import with_first_openings
from tieline.area.model.built_in_plant import BuiltInPlant
from tieline.area.model.openings import store_track, unit_track
from tieline.area.model.plan import IDLE_MW, Initial, Plan, StoreAccount, UnitAccount, UnitState
from tieline.area.model.plant import Part, Plant
from tieline.area.model.replay import (
    Facts,
    Missed,
    folded,
    missed_by,
    moot_openings,
    replay,
)
from tieline.area.model.store_levels import has_scheduled_past
from tieline.area.model.track import Inherited, Leg, Past, Reading, S, State, Track, Tracks
from tieline.common.pypsa_plans import units_with_a_state
from tieline.study import AreaFile, InputError, OwnFile
from tieline.study.events import Events, Gauge, Placed
from tieline.study.measurements import LevelMeasurement
from tieline.study.outages import Span
from tieline.study.times import unix_ms
from tieline.v1.border_pb2 import Brief


class Before(NamedTuple):
    """What a run must know of its base plan before that is rolled, in the run's periods."""

    leads_here: bool  # by a roll, or across a gap
    is_own: bool = False
    end: int | None = None  # with an adopted tail
    bound: int | None = None  # Its gateway takes no statement about an earlier period.

    @classmethod
    def of(
        cls, base: Plan | None, with_tail: Plan | None, brief: Brief, *, leads_here: bool
    ) -> Self:
        is_own = bool(with_tail and with_tail.series)
        if not (base and with_tail and base.start and brief.start_unix_ms):
            return cls(leads_here, is_own)
        begins, then = (_period(unix_ms(plan.start), brief) for plan in (base, with_tail))
        # Checkpoints move only with a roll. So none passes the bound of the version in force, even
        # in a plan that is made ahead of that.
        bound = begins - brief.periods if begins < 0 else None
        return cls(leads_here, is_own, then + brief.periods, bound)


def _period(time_ms: int, brief: Brief) -> int:
    return (time_ms - brief.start_unix_ms) // brief.period_ms


def replayed(
    file: AreaFile | OwnFile,
    own_solver: Callable[[], object],
    brief: Brief,
    record: Initial,
    base: Plan | None,
    before: Before,
) -> Initial:
    """Corrects a record that follows from the plans alone. The file has not been placed in time."""
    events, first, is_own = file.events, brief.from_period, isinstance(file, OwnFile)
    if isinstance(file, OwnFile) and file.solver != "pypsa":
        return record.model_copy(update={"units": {}, "accounts": {}, "past": None})
    if not (brief.start_unix_ms or record.past or events.tell_the_past):
        return record
    if events.tell_the_past and not (brief.start_unix_ms or first):  # Another day begins.
        record = record.model_copy(update={"day_began_after": brief.base_version})
    past, kept = record.past or Past(), record.with_openings(range(first))

    @cache
    def plant() -> Plant:
        found = own_solver() if isinstance(file, OwnFile) else BuiltInPlant(file, brief, kept, base)
        assert isinstance(found, Plant)
        return found

    if isinstance(file, OwnFile):
        named = {*events.units, *events.outages, *events.ended, *past.units.by_name}
        units, stores = units_with_a_state(file.document, named), file.level_series()
    else:
        units, stores = [*file.thermal_generators], {name: name for name in file.storage}
    run = _Run(file, brief, kept, base, before)
    of_units = _Kind(
        run, events.units, record.unit_openings, lambda n: plant().unit(n, first), unit_track
    )
    of_stores = _Kind(
        run, events.stores, record.store_openings, lambda n: plant().store(n, first), store_track
    )
    unit_pasts = {name: of_units.replayed(name, name, past.units) for name in units}
    links = file.document.get("links", {}) if isinstance(file, OwnFile) else {}
    links_out = {name: out for name in links if (out := of_units.when_out(name, past.units))}
    store_pasts = {}
    for name, key in stores.items():
        own = plant().store(name, first).links if links_out else {}
        missed = [each for n in own.keys() & links_out for each in missed_by(*links_out[n], own[n])]
        store_pasts[key] = of_stores.replayed(name, key, past.stores, missed)
    # An own solver may have used the stores that the area had before it, and the other way round.
    waiting = {n: c for n, c in past.stores.by_name.items() if (n in record.storage) != is_own}
    past = Past(
        _tracks(past.units, unit_pasts),
        _tracks(replace(past.stores, by_name=waiting), store_pasts),
    )
    # The state before period 0 includes its opening, so a built-in part that is left out keeps it.
    left = record.with_openings(range(first or not is_own))
    entries = {
        "past": past,
        "units": _unit_accounts(left, kept, unit_pasts, first),
        "accounts": _store_accounts(left, kept, store_pasts, first),
    }
    return with_first_openings(record.model_copy(update=entries), first)


class _Replayed(NamedTuple, Generic[S]):
    """What a run's plan is to record of one unit or store."""

    track: Track[S] | None
    inherited: Inherited[S]
    opening: S | None = None
    measured_at: int | None = None
    moot: Collection[int] = ()  # the periods of earlier openings that it need not keep


@dataclass(frozen=True)
class _Run:
    """What all its units and stores share."""

    file: AreaFile | OwnFile
    brief: Brief
    record: Initial
    base: Plan | None
    before: Before

    @property
    def events(self) -> Events:
        return self.file.events

    @property
    def file_period(self) -> int:
        """That of the file's start."""
        start_ms = unix_ms(self.file.start)
        return _period(start_ms, self.brief) if start_ms and self.brief.start_unix_ms else 0

    @property
    def begins_as_stated(self) -> bool:
        """Whether models begin with the files' state: at period 0 of a first horizon."""
        return not (self.brief.from_period or self.record.carried)

    @property
    def file_knows_better(self) -> bool:
        """Whether it begins after the last plan has ended."""
        is_later = self.before.end is not None and self.file_period > self.before.end
        return bool(self.file.start) and is_later and self.file.initial_state != "planned"

    def first_track(self, part: Part[S]) -> Track[S]:
        """For a part that has none, or whose file knows better.

        A file's state may be a mere assumption, which an earlier measurement overrules. But it is
        the last word on times for which the area had plans that it cannot follow.
        """
        at, known, has_plan = self.file_period, part.known, self.before.leads_here
        is_lost = has_scheduled_past(self.brief) and not has_plan
        is_other_format = has_plan and self.before.is_own != isinstance(self.file, OwnFile)
        heard_from = -self.brief.periods
        if self.file_knows_better:
            heard_from = at
        elif is_lost or is_other_format:
            heard_from = max(at, 0)
        elif has_plan and known.legs:
            return known
        first = self.brief.from_period
        if has_plan:
            is_dated = self.file_knows_better and at <= first
            if is_dated and part.stated is not None:
                return Track(at, heard_from, part.stated, part.stated)
            return replace(known, heard_from=heard_from)
        # Its model begins as the file says, but an outage since the file's start counts.
        at = min(max(at, heard_from), first)
        state = _earlier(part.opening, first - at)
        return Track(at, heard_from, state, state).followed_by([Leg.gap(-at)])


@dataclass(frozen=True)
class _Kind(Generic[S]):
    """A run's units, or its stores."""

    run: _Run
    gauges: Mapping[str, Gauge]
    openings: Callable[[str], Mapping[int, S]]  # of the base plan
    part: Callable[[str], Part[S]]
    continued: Callable[[Track[S], str, Initial, Plan | None, int], Track[S]]

    def replayed(
        self, name: str, key: str, tracks: Tracks[S], missed: Sequence[Missed] = ()
    ) -> _Replayed[S]:
        """Statements have the part's `name`, and plans its `key`."""
        run, first = self.run, self.run.brief.from_period
        track = self._track(name, tracks.by_name.get(key))
        facts, inherited = self._facts(name, track, tracks.inherited.get(key, Inherited()))
        if (bound := run.before.bound) is not None and bound > track.period:
            own, _ = self._facts(name, track, inherited, in_scenario=False)
            track = folded(track, replace(own, missed=missed), self.part(name).rules, bound)
            inherited = inherited.since(bound)
        # The model's own opening may come from elsewhere than these plans.
        gap_begins = next((begins for begins, stop in run.record.gaps if stop == first), first)
        is_restarted = max(track.period, 0) >= gap_begins and not any(
            leg.is_planned for leg in track.legs
        )
        is_apart = run.begins_as_stated or is_restarted or (not first and 0 in self.openings(key))
        if not (facts or missed or is_apart or track.has_steps or self.openings(key)):
            return _Replayed(track, inherited)
        part, whole = self.part(name), self.continued(track, key, run.record, run.base, first)
        real, planned, measured_at = replay(whole, replace(facts, missed=missed), part.rules, first)
        if isinstance(real, float) and math.isnan(real):
            reason = (
                "must give a recent level, since an earlier release kept only the withdrawn one"
            )
            raise InputError("", f"storage.{name}.measured", reason)
        is_as_modelled = part.rules.is_same(real, part.opening)
        if measured_at is None and is_restarted and not is_as_modelled:
            measured_at = track.period
        is_news = (
            not part.rules.is_same(real, planned)
            or (is_apart and not is_as_modelled)
            or _bears_on_a_gap(whole, measured_at, facts.outages)
        )
        if measured_at != first:
            real = _with_reserve(real, part.opening)
        moot = moot_openings(whole, part.rules)
        track = track.without_openings(moot) if moot else track
        kept = None if part.is_free else track
        return _Replayed(kept, inherited, real if is_news else None, measured_at, moot)

    def when_out(self, name: str, tracks: Tracks[S]) -> tuple[Track[S], Sequence[Span]] | None:
        """Its whole track and its outages, if it has had any."""
        run = self.run
        if not (name in run.events.outages or name in run.events.ended):
            return None
        track = self._track(name, tracks.by_name.get(name))
        whole = self.continued(track, name, run.record, run.base, run.brief.from_period)
        return whole, self._facts(name, track, Inherited())[0].outages

    def _track(self, name: str, track: Track[S] | None) -> Track[S]:
        run = self.run
        if not track or track.period > run.brief.from_period:
            return run.first_track(self.part(name))
        if run.file_knows_better and self.part(name).stated is not None:
            return run.first_track(self.part(name))
        is_store = not isinstance(track.state, State)
        if run.begins_as_stated and (is_store or not run.file.initial_state):
            state = _earlier(self.part(name).opening, -track.period)
            return replace(track, state=state, planned=state)
        return track

    def _facts(
        self, name: str, track: Track[S], old: Inherited[S], *, in_scenario: bool = True
    ) -> tuple[Facts[S], Inherited[S]]:
        """Also returns what is left of the inherited ones: a gateway knows better what it has."""
        run, gauge = self.run, self.gauges.get(name)
        day = run.record.day_began_after
        placed = run.events.placed(gauge, run.brief, day, in_scenario=in_scenario)
        spans = run.events.spans(name, run.brief, day, min(track.heard_from, track.period) - 1)
        if old:
            real = run.events.placed(gauge, run.brief, day, in_scenario=False)
            real = [each for each in real if each.withdrawn or each.period >= track.heard_from]
            old = replace(
                old,
                readings=[r for r in old.readings if not any(m.may_be_at(r.period) for m in real)],
                out=[t for t in old.out if not any(each.touches(t) for each in spans)],
            )
        readings = [*old.readings, *(_reading(each) for each in placed if not each.withdrawn)]
        return Facts(
            readings, [*spans, *(Span(t, t + 1) for t in old.out)], idle_mwh=old.idle_mwh
        ), old


def _earlier(state: Any, periods: int) -> Any:
    """The state that becomes this one if it is held so long."""
    return state._replace(periods=state.periods - periods) if isinstance(state, State) else state


def _reading(placed: Placed) -> Reading[Any]:
    measured = placed.measured
    if isinstance(measured, LevelMeasurement):
        return Reading(placed.at, placed.period, measured.level_mwh)
    mw = math.nan if measured.mw is None else measured.mw
    state = State(measured.on, placed.held_periods, mw if measured.on else 0.0)
    return Reading(placed.at, placed.period, state)


def _with_reserve(real: Any, planned: Any) -> Any:
    """A unit that has kept to its planned output has held its planned reserve."""
    if isinstance(real, State) and abs(real.mw - planned.mw) <= IDLE_MW:
        return real._replace(reserve_mw=planned.reserve_mw)
    return real


def _bears_on_a_gap(track: Track[S], measured_at: int | None, outages: Sequence[Span]) -> bool:
    """Whether a statement is about a gap with which the track ends. A unit could have been anywhere
    after that, so even the state in which the plans left it is news."""
    if not track.legs or track.legs[-1].is_planned:
        return False
    begins = track.end - track.legs[-1].periods
    is_out = isinstance(track.state, State) and any(each.ends > begins for each in outages)
    return is_out or (measured_at is not None and measured_at >= begins)


def _tracks(before: Tracks[S], replayed: Mapping[str, _Replayed[S]]) -> Tracks[S]:
    """A part that the file lacks waits, since its limits are not known."""
    by_name = {**before.by_name, **{name: each.track for name, each in replayed.items()}}
    inherited = {**before.inherited, **{name: each.inherited for name, each in replayed.items()}}
    return Tracks(
        {name: each for name, each in by_name.items() if each},
        {name: each for name, each in inherited.items() if each},
    )


def _unit_accounts(
    left: Initial, kept: Initial, replayed: Mapping[str, _Replayed[State]], first: int
) -> dict[str, UnitAccount]:
    accounts = {name: UnitAccount(openings=each.openings) for name, each in left.units.items()}
    for name, (_, _, opening, measured_at, moot) in replayed.items():
        earlier = kept.units[name].openings if name in kept.units else {}
        openings = {t: state for t, state in earlier.items() if not (t and t in moot)}
        if opening is not None:
            openings = openings | {first: UnitState.of(opening)}
        accounts[name] = UnitAccount.model_construct(openings=openings, measured_at=measured_at)
    return {
        n: each for n, each in accounts.items() if each.openings or each.measured_at is not None
    }


def _store_accounts(
    left: Initial, kept: Initial, replayed: Mapping[str, _Replayed[float]], first: int
) -> dict[str, StoreAccount]:
    """Every built-in store has one, by which a plan shows that its release kept accounts."""
    accounts = {
        name: StoreAccount(openings_mwh=left.store_openings(name)) for name in left.accounts
    }
    for name, (_, _, opening, measured_at, _) in replayed.items():
        openings = kept.store_openings(name) | ({} if opening is None else {first: opening})
        accounts[name] = StoreAccount(openings_mwh=openings, measured_at=measured_at)
    return {n: each for n, each in accounts.items() if n in left.storage or each != StoreAccount()}
