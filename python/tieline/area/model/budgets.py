"""What a PyPSA budget has left, because what it counts did not keep to its plans.

A plan's counters go on counting what was planned. The difference is added to the budget.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from tieline.area.model.eras import Eras, StoreData, UnitData
from tieline.area.model.replay import Facts, Rules, Trouble, UnitRules, replay
from tieline.area.model.track import Leg, Reading, S, State, Track


class Saving(NamedTuple):
    """It is negative if more was used than planned."""

    budget: str
    period: int
    amount: float


class Began(NamedTuple):
    """Where a store really stood at the file's start."""

    period: int
    level_mwh: float


def is_counted(eras: Eras[UnitData] | Eras[StoreData]) -> bool:
    return any(weight for data in eras.data for _, weight in data.budgets)


def saved_by_unit(
    track: Track[State], facts: Facts[State], eras: Eras[UnitData]
) -> Iterator[Saving]:
    """A budget that is newer than a period counts it by today's data, as the counters do."""
    todays = dict(eras.at(track.end).budgets)
    real_mw = _outputs_mw(track, facts, UnitRules(eras)) if facts or track.has_steps else {}
    for period, leg in _periods(track) if real_mw else ():
        if leg.is_planned and (mw := (leg.end or 0) - real_mw[period]):
            for budget, per_mw in _weights(todays, eras, period):
                yield Saving(budget, period, mw * per_mw)


def _weights(
    todays: dict[str, float], eras: Eras[UnitData] | Eras[StoreData], period: int
) -> Iterable[tuple[str, float]]:
    return (todays | dict(eras.at(period).budgets)).items()


def _outputs_mw(track: Track[State], facts: Facts[State], rules: UnitRules) -> dict[int, float]:
    """The replay from each measurement to the next. One that has a unit off also tells of the
    periods since it stopped, and one that has it on of the period that has just ended."""
    heard = (each for each in facts.readings if track.heard_from <= each.period <= track.end)
    due = {each.period: each for each in _undenied(heard)}
    state, planned, spans = track.state, track.planned, facts.outages
    real_mw: dict[int, float] = {}
    unplanned = Leg[State].gap(1)
    lead = ((period, unplanned) for period in range(min(due, default=track.period), track.period))
    for period, leg in (*lead, *_periods(track), (track.end, unplanned)):
        if reading := due.get(period):
            later = (each for each in facts.outages if each.ends > reading.at)
            spans = [each._replace(begins=max(each.begins, reading.at)) for each in later]
            has_tripped = any(each.begins < period for each in spans)
            state = rules.as_measured(reading, planned, has_tripped=has_tripped)
            told = min(state.periods, 1 if state.on else period - track.period)
            real_mw |= dict.fromkeys(range(period - told, period), state.mw)
        before = leg.opening or planned
        out_in = min((each.begins - period for each in spans if each.touches(period)), default=None)
        state = rules.after(state, before, leg, period, Trouble(out_in))
        if period >= track.period:
            planned, real_mw[period] = rules.as_planned(before, leg), state.mw
    return real_mw


def _undenied(readings: Iterable[Reading[State]]) -> list[Reading[State]]:
    """In the order of time. A later one's `since` overrules the status of those that it spans."""
    kept: list[Reading[State]] = []
    for each in sorted(readings, key=lambda r: r.at)[::-1]:
        spanning = (later for later in kept if later.period - later.state.periods < each.at)
        if all(each.state.on and later.state.on for later in spanning):
            kept.append(each)
    return kept[::-1]


def _periods(track: Track[S]) -> Iterator[tuple[int, Leg[S]]]:
    for first, leg in track.timed_legs():
        later = leg._replace(periods=1, opening=None)
        yield first, leg._replace(periods=1)
        yield from ((period, later) for period in range(first + 1, first + leg.periods))


def saved_by_store(
    track: Track[float], opening: float | None, eras: Eras[StoreData], began: Began | None
) -> Iterator[Saving]:
    """PyPSA counts by how much its level has fallen since the budgets began.

    A plan's counters lack the steps to its openings, the last of which is at the track's end. But a
    budget that is newer than a period counts it by today's data, and from the level before.
    """
    todays, level_mwh = dict(eras.at(track.end).budgets), track.planned
    for period, leg in _periods(track.followed_by([Leg(1, opening=opening)])):
        step_mwh = 0 if leg.opening is None else leg.opening - level_mwh
        uncounted_mwh = {budget: step_mwh for budget, _ in eras.at(period).budgets}
        for budget, per_mwh in _weights(todays, eras, period - 1) if step_mwh else ():
            yield Saving(budget, period - 1, per_mwh * uncounted_mwh.get(budget, 0))
        if began and began.period == period:  # Later steps include what arose before then.
            for budget, per_mwh in _weights(todays, eras, period):
                mwh = level_mwh + uncounted_mwh.get(budget, 0) - began.level_mwh
                yield Saving(budget, period, per_mwh * mwh)
        level_mwh = level_mwh if leg.end is None else leg.end


def level_as_budgets_began(
    period: int, track: Track[float], facts: Facts[float], rules: Rules[float]
) -> Began | None:
    if not track.period <= period < track.end:
        return None
    return Began(period, replay(track, facts, rules, period).real)


def unspent(
    earlier: Mapping[str, Track[float]], savings: Iterable[Saving], begins: int, until: int
) -> dict[str, Track[float]]:
    """The sums for budgets that count from period `begins`, as checkpoints that have been moved up
    to another. One for a budget that began at another time is of no use."""
    known = {name: each for name, each in earlier.items() if each.heard_from == begins}
    sums = {name: each.state for name, each in known.items()}
    since = {name: each.period for name, each in known.items()}
    for budget, period, amount in savings:
        if since.get(budget, begins) <= period < until:
            sums[budget] = sums.get(budget, 0) + amount
    return {
        name: Track(max(since.get(name, begins), until), begins, amount, amount)
        for name, amount in sums.items()
    }
