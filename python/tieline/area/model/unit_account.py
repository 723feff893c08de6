"""Where a thermal unit really stands, in whatever format its data are written.

Published periods are never rewritten. From a measurement, or an outage in kept periods, the unit is
taken to move towards its kept plan as fast as it may. The first open period continues from where
that leaves it. The plan records this as an opening, with the facts behind it, so that each counts
once. journal/the-real-state.md has the reasons.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple, Self

from tieline.area.model.gap_rules import Limits
from tieline.area.model.plan import IDLE_MW, UnitAccount, UnitPlan, UnitReading, UnitState
from tieline.study.events import Placed
from tieline.study.fields import LARGEST_COUNT
from tieline.study.measurements import METER_ERROR, LevelMeasurement

_LONG_PERIODS = 1_000_000
# A unit may be measured before each of 96 runs. An older opening is worked out again if needed.
_OPENINGS_KEPT = 4
# A unit may never return, and its account must not grow for ever: ten days of quarter hours.
_PENDING_PERIODS = 1000
_period = attrgetter("period")


class State(NamedTuple):
    """A UnitState that is quick to make."""

    on: bool
    periods: int
    mw: float = 0.0
    reserve_mw: float = 0.0

    @classmethod
    def of(cls, state: UnitState) -> Self:
        return cls(state.on, state.periods, state.mw, state.reserve_mw)

    def recorded(self) -> UnitState:
        return UnitState.model_construct(**self._asdict())

    def then(self, on: bool, mw: float = 0.0, reserve_mw: float = 0.0) -> "State":
        """One period later."""
        periods = min(self.periods + 1, LARGEST_COUNT) if on == self.on else 1
        return State(on, periods, mw * on, reserve_mw * on)

    def gives_as(self, other: "State") -> bool:
        return self.on == other.on and abs(self.mw - other.mw) <= IDLE_MW


@dataclass(frozen=True)
class Planned:
    """A unit's states as its plans have them, at the ends of consecutive periods."""

    first: int  # the period of the first, which is negative
    ends: list[State]

    @classmethod
    def of(cls, origin: UnitState, account: UnitAccount, unit: UnitPlan, until: int) -> Self:
        """For the built-in format. `origin` is the state before period 0."""
        ends = [*map(State.of, account.earlier or [origin])]
        first = -len(ends)
        rows = (row[:until].tolist() for row in (unit.on, unit.output_mw, unit.reserve_mw))
        for period, planned in enumerate(zip(*rows, strict=True)):
            opening = account.openings.get(period)
            ends.append((State.of(opening) if opening else ends[-1]).then(*planned))
        return cls(first, ends)

    @classmethod
    def of_own(cls, account: UnitAccount, recent: list[State], until: int) -> Self:
        """For an own solver, whose series have the `recent` ones. It was off between the two."""
        first = account.remembered_until - len(account.remembered)
        ends = [*map(State.of, account.remembered[: max(until - first, 0)])]
        if not ends:
            return cls(until - len(recent), recent)
        for ago in range(until - first - len(ends), 0, -1):
            ends.append(recent[-ago] if ago <= len(recent) else ends[-1].then(on=False))
        return cls(first, ends)

    @property
    def known_from(self) -> int:
        """The first period whose status is known."""
        return self.first + 1 - self.ends[0].periods

    def after(self, period: int, least_mw: float) -> State:
        """Before the first, only how long the unit had then been on or off is known."""
        if period >= self.first:
            return self.ends[period - self.first]
        state = self.ends[0]
        if period >= self.known_from:
            return state._replace(periods=state.periods + period - self.first)
        return State(not state.on, _LONG_PERIODS, least_mw * (not state.on))


@dataclass(frozen=True)
class Unit:
    """All that is known of one, as a run begins."""

    limits: Limits
    planned: Planned
    measured: Sequence[Placed]
    out: Collection[int]  # the periods before the open ones in which it was on outage
    unscheduled: Collection[int] = ()  # those in which it had no plan to move towards


def opened(unit: Unit, *, is_first_run: bool) -> UnitAccount:
    """For a unit that starts from its file, which is for a later time than any measurement from
    before the horizon. Only in a first run may that be a mere assumption."""
    earlier = [each for each in unit.measured if each.period < 0 and not each.withdrawn]
    if not earlier or (is_first_run and earlier[-1].period >= unit.planned.known_from):
        return UnitAccount()
    state = _as_measured(earlier[-1], unit)
    return UnitAccount(reading=UnitReading(period=earlier[-1].period, state=state, counted_from=-1))


def continued(account: UnitAccount, unit: Unit, first: int) -> UnitAccount | None:
    """The account of a run that plans from period `first`, or None if there is nothing to say."""
    openings = {period: state for period, state in account.openings.items() if period < first}
    replaced = _as_last_stated(_replaced(account, lambda each: each.period > first), unit)
    due = [r.model_copy(update={"counted_from": first}) for r in replaced if r.period <= first]
    reading, superseded = _readings(account, due, unit, first)
    replaced = replaced[len(due) :]
    out = dict.fromkeys(unit.out, first) | {t: at for t, at in account.out.items() if at <= first}
    since = reading.period if reading else unit.planned.known_from
    oldest = superseded[0].period if superseded else since
    on_record = {period: at for period, at in sorted(out.items()) if period >= oldest}
    out = {period: at for period, at in on_record.items() if period >= since}
    counted_from = {*out.values(), *([reading.counted_from] if reading else [])}
    # What was counted before the horizon is in its initial state.
    begins = min((t for t, at in out.items() if at >= 0), default=first)
    state = None
    if reading and reading.counted_from >= 0:
        begins, state = reading.period, _metered(State.of(reading.state), unit.limits)
    if first in counted_from:
        state = _followed(unit, openings, out, state, range(begins, first))
        planned = unit.planned.after(first - 1, unit.limits.minimum_mw)
        # After a gap it could have been anywhere, so even the state that the plan left is news.
        is_news = reading and first - 1 in unit.unscheduled and begins in (first, *unit.unscheduled)
        if is_news or not (state.gives_as(planned) and state.periods == planned.periods):
            openings[first] = state.recorded()
    openings = {
        t: openings[t] for t in sorted({0, *sorted(openings)[-_OPENINGS_KEPT:]} & {*openings})
    }
    if not (reading or replaced or openings):
        return None
    # A later run may have to count these again.
    begins = min([begins, *(each.period for each in superseded)])
    known = (
        range(max(min(begins, 0) - 1, unit.planned.first), 0) if begins < 0 or 0 in openings else ()
    )
    earlier = [unit.planned.after(period, 0).recorded() for period in known]
    return UnitAccount(
        reading=reading,
        superseded=superseded,
        replaced=replaced,
        out=on_record,
        openings=openings,
        earlier=earlier,
    )


def left_out(account: UnitAccount, first: int) -> UnitAccount:
    """For a unit that a run lacks. What the periods that it replaces had counted is counted anew
    when the unit returns, and so is whatever no run has counted yet."""
    reading = account.reading
    return UnitAccount(
        reading=reading if reading and reading.counted_from <= first else None,
        superseded=[each for each in account.superseded if each.period <= first],
        replaced=_replaced(account, lambda each: each.counted_from > first),
        out={period: at for period, at in account.out.items() if at <= first},
        openings={period: state for period, state in account.openings.items() if period <= first},
        earlier=account.earlier,
        is_pending=True,
    )


def remembering(account: UnitAccount, planned: Planned) -> UnitAccount:
    """With an own solver's states, unless the unit has been off for too long to care."""
    ends = planned.ends[-_PENDING_PERIODS:]
    states = [state.recorded() for state in ends] if any(state.on for state in ends) else []
    until = planned.first + len(planned.ends)
    return account.model_copy(update={"remembered": states, "remembered_until": until})


def _replaced(account: UnitAccount, is_lost: Callable[[UnitReading], bool]) -> list[UnitReading]:
    """Oldest first. A gateway may have dropped them, and a scenario's end with its periods."""
    counted = [*account.superseded, *filter(None, [account.reading])]
    lost = [each for each in counted if is_lost(each) and not each.of_scenario]
    by_period = {each.period: each for each in (*account.replaced, *lost)}
    return [by_period[period] for period in sorted(by_period)]


def _as_last_stated(readings: list[UnitReading], unit: Unit) -> list[UnitReading]:
    """Corrected or withdrawn, as far as the gateway still has their periods."""
    stated = {m.period: m for m in unit.measured if not m.of_scenario}
    return [
        each.model_copy(update={"state": _as_measured(said, unit)}) if said else each
        for each in readings
        if not ((said := stated.get(each.period)) and said.withdrawn)
    ]


def _readings(
    account: UnitAccount, due: list[UnitReading], unit: Unit, first: int
) -> tuple[UnitReading | None, list[UnitReading]]:
    """The one that counts, and the older ones that a later run may go back to."""
    withdrawn = [(m.period, _as_measured(m, unit)) for m in unit.measured if m.withdrawn]

    def holds(each: UnitReading) -> bool:
        is_replaced = each.period > first or (each.of_scenario and each.counted_from >= first)
        return not is_replaced and (each.period, each.state) not in withdrawn

    reading = _due(account.reading, unit, first)
    older = sorted([*filter(holds, account.superseded), *due], key=_period)
    if older and not (reading and reading.period >= older[-1].period):
        reading = older[-1]
        # Only the opening of period 0 is sure to be on record still.
        if reading.counted_from > (first if reading.of_scenario else 0):
            reading = reading.model_copy(update={"counted_from": first})
    if account.reading and holds(account.reading):
        older = sorted([*older, account.reading], key=_period)
    if not reading:
        return None, []
    # No run goes back behind period 0.
    floor = max((each.period for each in (*older, reading) if each.period <= 0), default=0)
    return reading, [each for each in older if floor <= each.period < reading.period]


def _due(reading: UnitReading | None, unit: Unit, first: int) -> UnitReading | None:
    """The latest measurement makes all earlier ones moot, in whatever order they came."""
    # A scenario's holds only for the periods that are kept of its run.
    if reading and (
        reading.period > first or (reading.of_scenario and reading.counted_from >= first)
    ):
        reading = None
    elif reading and reading.counted_from > first:
        reading = reading.model_copy(update={"counted_from": first})
    latest = None
    for placed in (placed for placed in unit.measured if placed.period <= first):
        state = _as_measured(placed, unit)
        is_known = reading and (reading.period, reading.state) == (placed.period, state)
        if not placed.withdrawn:
            new = UnitReading(
                period=placed.period,
                state=state,
                counted_from=first,
                of_scenario=placed.of_scenario,
            )
            latest = reading if is_known else new
        elif reading and is_known:
            reading = _undone(reading, unit, first)
    return latest if latest and not (reading and reading.period > latest.period) else reading


def _undone(reading: UnitReading, unit: Unit, first: int) -> UnitReading | None:
    """Kept periods may have been planned from it, and the unit then moved towards those."""
    if reading.counted_from == first:
        return None
    if reading.counted_from <= unit.planned.first:
        return reading
    state = unit.planned.after(reading.counted_from - 1, 0).recorded()
    return UnitReading(period=reading.counted_from, state=state, counted_from=first)


def _as_measured(placed: Placed, unit: Unit) -> UnitState:
    measured, least_mw = placed.measured, unit.limits.minimum_mw
    assert not isinstance(measured, LevelMeasurement)
    mw = measured.mw
    if mw is None:
        mw = max(unit.planned.after(placed.period - 1, least_mw).mw, least_mw)
    return State(measured.on, placed.held_periods, mw * measured.on + 0.0).recorded()


def _metered(state: State, limits: Limits) -> State:
    """Only a meter's error explains an output above the maximum. One under the minimum is real."""
    high = max(limits.maximum_mw, limits.minimum_mw)
    is_error = 0 < state.mw - high <= (METER_ERROR + 1e-9) * high
    return state._replace(mw=high) if is_error else state


def _followed(
    unit: Unit,
    openings: Mapping[int, UnitState],
    out: Collection[int],
    state: State | None,
    periods: range,
) -> State:
    """Where it is after these periods. Without a `state`, it began them as planned."""
    limits = unit.limits

    def planned_before(period: int) -> State:
        opening = openings.get(period)
        return State.of(opening) if opening else unit.planned.after(period - 1, limits.minimum_mw)

    state = state or planned_before(periods.start)
    for period in periods:
        before, aim = planned_before(period), unit.planned.after(period, limits.minimum_mw)
        least_periods = limits.min_up_periods if state.on else limits.min_down_periods
        if period in out:
            state = state.then(on=False)
        elif period in unit.unscheduled:
            state = state.then(state.on, state.mw)
        elif state.gives_as(before) and state.periods >= min(before.periods, least_periods):
            state = state.then(aim.on, aim.mw, aim.reserve_mw)  # even through a trip
        else:
            state = _towards(aim, state, limits)
    return state


def _towards(aim: State, state: State, limits: Limits) -> State:
    low, high = limits.minimum_mw, limits.maximum_mw
    if not state.on:
        most_mw = min(limits.start_mw, high)
        if aim.on and state.periods >= limits.min_down_periods and most_mw >= low - IDLE_MW:
            return state.then(on=True, mw=max(min(aim.mw, most_mw), low, -limits.down_mw))
        return state.then(on=False)
    if (
        not aim.on
        and state.periods >= limits.min_up_periods
        and state.mw <= limits.stop_mw + IDLE_MW
    ):
        return state.then(on=False)
    mw = min(max(aim.mw if aim.on else low, state.mw - limits.down_mw), state.mw + limits.up_mw)
    return state.then(on=True, mw=max(min(mw, high), low))


def later(account: UnitAccount, shift: int, earlier: list[State], periods: int) -> UnitAccount:
    """The account as seen from a horizon that begins so many periods later. It reaches a horizon
    back from the first run that could not count its facts, or else from this one. `earlier` has the
    planned states at the ends of the periods that drop out."""
    if account.is_pending and any(state.on for state in earlier[-_PENDING_PERIODS:]):
        periods = max(periods, min(len(earlier) - 1, _PENDING_PERIODS))
    remembered, until = account.remembered * account.is_pending, account.remembered_until - shift
    if remembered:
        periods = max(periods, len(remembered) - until - 1)

    def moved(reading: UnitReading | None) -> UnitReading | None:
        if not reading or reading.period < shift - periods:
            return None
        update = {"period": reading.period - shift, "counted_from": reading.counted_from - shift}
        return reading.model_copy(update=update)

    return UnitAccount.model_construct(
        reading=moved(account.reading),
        superseded=[*filter(None, map(moved, account.superseded))],
        replaced=[*filter(None, map(moved, account.replaced))],
        out={t - shift: at - shift for t, at in account.out.items() if t >= shift - periods},
        openings={t - shift: x for t, x in account.openings.items() if t >= shift - periods},
        earlier=[state.recorded() for state in earlier[-periods - 1 :]],
        is_pending=account.is_pending,
        remembered=remembered,
        remembered_until=until if remembered else 0,
    )
