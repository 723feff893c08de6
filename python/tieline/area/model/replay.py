"""Where a unit or a store really stands: one replay of its plans and of what was stated.

It begins at the latest measurement that is due, or else at the checkpoint. From there a unit moves
towards its plan as fast as it then could, and a store gains or loses what was planned. No result of
an earlier replay is used, so it makes no difference when runs happened. The rules are the same for
every format, and journal/one-replay.md has the reasons.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Generic, NamedTuple, Protocol

from tieline.area.model.eras import Eras, StoreData, UnitData
from tieline.area.model.gap_rules import Limits
from tieline.area.model.plan import IDLE_MW
from tieline.area.model.track import Leg, Reading, S, State, Track
from tieline.study.measurements import METER_ERROR
from tieline.study.outages import Span

_SAME_MWH = 1e-6


class Missed(NamedTuple):
    """What a link that was out was to add to a store in a period."""

    period: int
    ends: float  # that outage
    mwh: float


class Trouble(NamedTuple):
    """What the statements say of a leg."""

    out_in: float | None = None  # An outage touches all of it, and begins so much after it does.
    missed_mwh: float = 0.0
    idle_mwh: float | None = None


@dataclass(frozen=True)
class Facts(Generic[S]):
    """What stands of all that was stated."""

    readings: Sequence[Reading[S]] = ()  # in the order of statement
    outages: Sequence[Span] = ()
    missed: Sequence[Missed] = ()
    # By period, how a store's level changed while it was out, where that is known already.
    idle_mwh: Mapping[int, float] = field(default_factory=dict)

    def __bool__(self) -> bool:
        return bool(self.readings or self.outages)


class Outcome(NamedTuple, Generic[S]):
    """As a period begins."""

    real: S
    planned: S
    measured_at: int | None  # the period of the measurement that counts, if one does


class Rules(Protocol[S]):
    """How one kind of plant moves."""

    def as_planned(self, before: S, leg: Leg[S]) -> S: ...
    def is_same(self, one: S, other: S) -> bool: ...
    def is_running(self, state: S) -> bool: ...
    def as_measured(self, reading: Reading[S], planned: S, *, has_tripped: bool) -> S: ...

    def is_moot(self, planned: S, leg: Leg[S], period: int) -> bool:
        """Whether every replay would be the same if the leg began as `planned`, and not anew."""
        ...

    def after(self, state: S, before: S, leg: Leg[S], period: int, trouble: Trouble) -> S:
        """After a leg that begins with this period, and was planned from `before`."""
        ...


def replay(
    track: Track[S], facts: Facts[S], rules: Rules[S], until: int, due: int | None = None
) -> Outcome[S]:
    """Up to the beginning of a period. Measurements count if they are for no later than `due`."""
    due = until if due is None else due
    heard = (reading for reading in reversed(facts.readings) if reading.period <= due)
    latest = max(heard, key=lambda reading: reading.at, default=None)
    outages = facts.outages
    if latest and rules.is_running(latest.state):  # So it had been repaired sooner than stamped.
        outages = [each for each in outages if not (each.is_stamped and each.begins < latest.at)]
    if latest and latest.period < track.heard_from:
        latest = None
    known_at, begins = (latest.at, latest.period) if latest else (track.period, track.period)
    spans = [(max(each.begins, known_at), min(each.ends, until)) for each in outages]
    spans = [(first, end) for first, end in spans if first < end]

    state, planned = track.state, track.planned
    for _, leg in _pieces(track, track.period, begins):
        planned = rules.as_planned(_before(planned, leg), leg)
    if latest:
        has_tripped = any(first < begins for first, _ in spans)
        state = rules.as_measured(latest, planned, has_tripped=has_tripped)
    edges = {edge for a, b in spans for edge in (math.floor(a), math.ceil(a), math.ceil(b))}
    edges |= {period + end for period in facts.idle_mwh for end in (0, 1)}
    missed_mwh = defaultdict[int, float](float)
    for each in (each for each in facts.missed if each.ends > known_at):
        missed_mwh[each.period] += each.mwh
        edges |= {each.period, each.period + 1}
    for period, leg in _pieces(track, begins, until, sorted(edges)):
        touching = (first - period for first, end in spans if first < period + 1 and end > period)
        before = _before(planned, leg)
        state = rules.after(
            state,
            before,
            leg,
            period,
            Trouble(min(touching, default=None), missed_mwh[period], facts.idle_mwh.get(period)),
        )
        if period >= track.period:
            planned = rules.as_planned(before, leg)
    return Outcome(state, planned, latest.period if latest else None)


def folded(track: Track[S], facts: Facts[S], rules: Rules[S], bound: int) -> Track[S]:
    """With its checkpoint moved up to a period before 0, about which nothing more can be stated."""
    if bound <= track.period:
        return track
    real, planned, _ = replay(track, facts, rules, bound, due=bound - 1)
    moved = Track(bound, bound, planned if rules.is_same(real, planned) else real, planned)
    return moved.followed_by(leg for _, leg in _pieces(track, bound, track.end))


def moot_openings(track: Track[S], rules: Rules[S]) -> set[int]:
    """The periods of those that no replay needs. A unit may be measured before every run, and is
    mostly close to its plan."""
    found, planned, follows_rows = set(), track.planned, False
    for period, leg in track.timed_legs() if track.has_steps else ():
        if leg.opening is not None and follows_rows and rules.is_moot(planned, leg, period):
            found.add(period)
        planned, follows_rows = rules.as_planned(_before(planned, leg), leg), leg.is_planned
    return found


def outages_of(unit: Facts[State]) -> list[Span]:
    """A stamped one was over by the time at which the unit was next measured on."""
    ran = [each.at for each in unit.readings if each.state.on]
    return [
        out._replace(
            ends=min([out.ends, *(at for at in ran if out.is_stamped and at > out.begins)])
        )
        for out in unit.outages
    ]


def missed_by(
    name: str, link: Track[State], outages: Sequence[Span], store: Eras[StoreData]
) -> list[Missed]:
    found: dict[int, Missed] = {}
    for begins, ends, _ in sorted(outages, key=lambda each: each.ends):
        out = math.floor(begins), math.ceil(min(ends, link.end))
        for first, leg in _pieces(link, *out):
            for period in range(first, first + leg.periods) if leg.end else ():
                if per_mw := dict(store.at(period).links).get(name):
                    found[period] = Missed(period, ends, per_mw * (leg.end or 0))
    return [*found.values()]


def _before(planned: S, leg: Leg[S]) -> S:
    return planned if leg.opening is None else leg.opening


def _pieces(
    track: Track[S], start: int, stop: int, cuts: Sequence[int] = ()
) -> Iterator[tuple[int, Leg[S]]]:
    """The legs between two periods, cut at some others, each with its first period. Before the
    checkpoint no plan is known."""
    if start >= stop:
        return
    begins = min(start, track.period)
    unknown: Leg[S] = Leg.gap(track.period - begins)
    for leg in (unknown, *track.legs) if unknown.periods else track.legs:
        if begins >= stop:
            return
        ends = begins + leg.periods
        if start <= begins and ends <= stop and not cuts:  # Most are whole.
            yield begins, leg
        elif ends > start:
            first, last = max(begins, start), min(ends, stop)
            for a, b in pairwise([first, *(cut for cut in cuts if first < cut < last), last]):
                yield a, leg._replace(periods=b - a, opening=leg.opening if a == begins else None)
        begins = ends


@dataclass(frozen=True)
class UnitRules:
    eras: Eras[UnitData]

    def as_planned(self, before: State, leg: Leg[State]) -> State:
        return before.then(leg.end, leg.periods) if leg.is_planned else before.held(leg.periods)

    def is_same(self, one: State, other: State) -> bool:
        has_same_status = one[:2] == other[:2] or not self.eras.data[-1].has_status
        return has_same_status and abs(one.mw - other.mw) <= IDLE_MW

    def is_running(self, state: State) -> bool:
        return state.on

    def as_measured(self, reading: Reading[State], planned: State, *, has_tripped: bool) -> State:
        """Only a meter's error explains an output above the maximum. One under the minimum is
        real."""
        state, limits = reading.state, self.eras.at(reading.period).limits
        if not state.on:
            return state
        if has_tripped:
            return State(on=False, periods=0)
        low = limits.minimum_mw
        high = max(limits.maximum_mw, low)
        mw = max(planned.mw, low) if math.isnan(state.mw) else state.mw
        return state._replace(mw=high if 0 < mw - high <= (METER_ERROR + 1e-9) * high else mw)

    def after(
        self, state: State, before: State, leg: Leg[State], period: int, trouble: Trouble
    ) -> State:
        if (out_in := trouble.out_in) is not None:
            # Only whole periods count towards its rest.
            is_cut_short = out_in > 0 and self.after(state, before, leg, period, Trouble()).on
            return State(on=False, periods=0) if is_cut_short else state.then(None, leg.periods)
        if not leg.is_planned:
            return state.held(leg.periods)
        for done in range(leg.periods):
            data = self.eras.at(period + done)
            if _is_on_plan(state, before, data):
                return state.then(leg.end, leg.periods - done)  # even through a trip
            state, before = _towards(leg.end, state, data.limits), before.then(leg.end)
        return state

    def is_moot(self, planned: State, leg: Leg[State], period: int) -> bool:
        """From either, a unit that moves towards its plan keeps to it."""
        opening, limits = leg.opening or planned, self.eras.at(period).limits
        return opening[:2] == planned[:2] and all(
            _towards(leg.end, each, limits) == each.then(leg.end) for each in (opening, planned)
        )


def _is_on_plan(state: State, planned: State, data: UnitData) -> bool:
    least = data.limits.min_up_periods if state.on else data.limits.min_down_periods
    is_alike = state.on == planned.on or not data.has_status
    is_as_free = state.periods >= min(planned.periods, least)
    return is_alike and is_as_free and abs(state.mw - planned.mw) <= IDLE_MW


def _towards(aim_mw: float | None, state: State, limits: Limits) -> State:
    """An output that was published does fit, whatever the limits."""
    low, high = limits.minimum_mw, limits.maximum_mw
    if aim_mw is not None:
        low, high = min(low, aim_mw), max(high, aim_mw)
    if not state.on:
        most_mw = min(limits.start_mw, high)
        if aim_mw is None or state.periods < limits.min_down_periods or most_mw < low - IDLE_MW:
            return state.then(None)
        return state.then(max(min(aim_mw, most_mw), low, -limits.down_mw))
    may_stop = state.periods >= limits.min_up_periods and state.mw <= limits.stop_mw + IDLE_MW
    if aim_mw is None and may_stop:
        return state.then(None)
    mw = max(low if aim_mw is None else aim_mw, state.mw - limits.down_mw)
    return state.then(max(min(mw, state.mw + limits.up_mw, high), low))


class Step(NamedTuple):
    """What was planned for a store in one period."""

    before_mwh: float  # less what it loses by standing
    after_mwh: float
    mw: float

    def inflow_mwh(self, hours: float, charging: float, discharging: float) -> float:
        """What its plan expected, by these efficiencies, unless some was to be spilled."""
        drawn_mwh = hours * (self.mw / discharging if self.mw > 0 else self.mw * charging)
        return max(self.after_mwh - self.before_mwh + drawn_mwh, 0)


@dataclass(frozen=True)
class StoreRules:
    eras: Eras[StoreData]
    inflow_mwh: Callable[[Step], float]  # while it is out, where its data have none

    def as_planned(self, before: float, leg: Leg[float]) -> float:
        return before if leg.end is None else leg.end

    def is_same(self, one: float, other: float) -> bool:
        return abs(one - other) <= _SAME_MWH

    def is_moot(self, planned: float, leg: Leg[float], period: int) -> bool:
        return False

    def is_running(self, state: float) -> bool:
        return False

    def as_measured(self, reading: Reading[float], planned: float, *, has_tripped: bool) -> float:
        return reading.state

    def after(
        self, state: float, before: float, leg: Leg[float], period: int, trouble: Trouble
    ) -> float:
        """It stops at empty and at full. A level that was published or measured does fit."""
        if (end := leg.end) is None or math.isnan(state):
            return state
        is_idled = trouble.out_in is not None and abs(leg.mw) > IDLE_MW
        for t in range(period, period + (leg.periods if is_idled else 1)):
            change_mwh, data = end - before - trouble.missed_mwh, self.eras.at(t)
            if is_idled and trouble.idle_mwh is not None:
                change_mwh = trouble.idle_mwh
            elif is_idled:
                lost_mwh, inflow_mwh = before * data.loss, data.inflow_mwh
                if inflow_mwh is None:
                    inflow_mwh = self.inflow_mwh(Step(before - lost_mwh, end, leg.mw))
                change_mwh = inflow_mwh - lost_mwh
            empty_mwh, full_mwh = min(0, state, end), max(data.capacity_mwh, state, end)
            state, before = min(max(state + change_mwh, empty_mwh), full_mwh), end
        return end if self.is_same(state, end) else state
