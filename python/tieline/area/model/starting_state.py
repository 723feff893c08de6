"""Where one unit or store begins a run.

This gives replay.py its track and its statements, and says whether the result must be recorded as
an opening. It also has the rules for when a file's own state counts.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Generic, NamedTuple, Self

from tieline.area.model.eras import Eras
from tieline.area.model.plan import IDLE_MW, Initial, Plan
from tieline.area.model.plant import Part
from tieline.area.model.replay import (
    Facts,
    Missed,
    folded,
    moot_openings,
    replay,
)
from tieline.area.model.store_levels import has_scheduled_past
from tieline.area.model.track import Inherited, Leg, Reading, S, State, Track, Tracks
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


class Replayed(NamedTuple, Generic[S]):
    """What a run's plan is to record of one unit or store."""

    track: Track[S] | None
    inherited: Inherited[S]
    eras: Eras[Any]
    opening: S | None = None
    measured_at: int | None = None
    moot: Collection[int] = ()  # the periods of earlier openings that it need not keep


@dataclass(frozen=True)
class Run:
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
class Kind(Generic[S]):
    """A run's units, or its stores."""

    run: Run
    gauges: Mapping[str, Gauge]
    openings: Callable[[str], Mapping[int, S]]  # of the base plan
    part: Callable[[str], Part[S]]
    data: Callable[[str, int], Eras[Any]]  # of today's file, from a period on
    continued: Callable[[Track[S], str, Initial, Plan | None, int], Track[S]]

    def replayed(
        self, name: str, key: str, tracks: Tracks[S], missed: Sequence[Missed] = ()
    ) -> Replayed[S]:
        """Statements have the part's `name`, and plans its `key`."""
        run, first = self.run, self.run.brief.from_period
        track = self._track(name, tracks.by_name.get(key))
        eras = self.eras(name, key, tracks)
        facts, inherited = self._facts(name, track, tracks.inherited.get(key, Inherited()))
        if (bound := run.before.bound) is not None and bound > track.period:
            own, _ = self._facts(name, track, inherited, in_scenario=False)
            track = folded(track, replace(own, missed=missed), self.part(name).rules(eras), bound)
            inherited, eras = inherited.since(bound), eras.since(bound)
        # The model's own opening may come from elsewhere than these plans.
        gap_begins = next((begins for begins, stop in run.record.gaps if stop == first), first)
        is_restarted = max(track.period, 0) >= gap_begins and not any(
            leg.is_planned for leg in track.legs
        )
        is_apart = run.begins_as_stated or is_restarted or (not first and 0 in self.openings(key))
        if not (facts or missed or is_apart or track.has_steps or self.openings(key)):
            return Replayed(track, inherited, eras)
        part, whole = self.part(name), self.continued(track, key, run.record, run.base, first)
        rules = part.rules(eras)
        real, planned, measured_at = replay(whole, replace(facts, missed=missed), rules, first)
        if isinstance(real, float) and math.isnan(real):
            reason = (
                "must give a recent level, since an earlier release kept only the withdrawn one"
            )
            raise InputError("", f"storage.{name}.measured", reason)
        is_as_modelled = rules.is_same(real, part.opening)
        if measured_at is None and is_restarted and not is_as_modelled:
            measured_at = track.period
        is_news = (
            not rules.is_same(real, planned)
            or (is_apart and not is_as_modelled)
            or _bears_on_a_gap(whole, measured_at, facts.outages)
        )
        if measured_at != first:
            real = _with_reserve(real, part.opening)
        moot = moot_openings(whole, rules)
        track = track.without_openings(moot) if moot else track
        kept = None if part.is_free else track
        return Replayed(kept, inherited, eras, real if is_news else None, measured_at, moot)

    def eras(self, name: str, key: str, tracks: Tracks[S]) -> Eras[Any]:
        """Where no plan has recorded any, today's data stand for the earlier ones too."""
        first = self.run.brief.from_period
        if known := tracks.eras.get(key):
            return known.then(self.data(name, first), first)
        return self.data(name, min(tracks.by_name[key].period if key in tracks.by_name else 0, 0))

    def so_far(
        self, name: str | None, key: str, tracks: Tracks[S], *, in_scenario: bool = True
    ) -> tuple[Track[S], Facts[S]]:
        """Its track up to the first open period. It has no `name` if the file lacks it."""
        run = self.run
        track = self._track(name, tracks.by_name.get(key)) if name else tracks.by_name[key]
        old = tracks.inherited.get(key, Inherited())
        facts, _ = self._facts(name or key, track, old, in_scenario=in_scenario)
        return self.continued(track, key, run.record, run.base, run.brief.from_period), facts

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
            known = [*spans, *run.events.spans_taken_back(name, run.brief)]
            old = replace(
                old,
                readings=[r for r in old.readings if not any(m.may_be_at(r.period) for m in real)],
                out=[t for t in old.out if not any(each.touches(t) for each in known)],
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
