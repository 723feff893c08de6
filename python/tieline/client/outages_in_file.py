"""Making a person's change to one unit's outages in an area's file."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from tieline.client import unit_outages
from tieline.client.outage_change import Change, Periods, begins, named
from tieline.client.unit_outages import (
    ACTUAL_FROM,
    BOOKED,
    DAILY,
    ENDED,
    RECORDED,
    STATED,
    Document,
    Outage,
    unmarked,
)
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.study.times import read_time, time_text

# How many outages stay in a file once they are past. Their age does not say that they are of no
# more use: a queued what-if stays on its own horizon, and a run may go back to any earlier one.
_PAST_KEPT = 1000
_DAY = timedelta(days=1)


class _Held(NamedTuple):
    key: str
    as_written: Outage
    by_time: Outage  # as `Change` would write it, so that the two can be compared


def change_in_file(file: Document, unit: str, change: Change, periods: Periods) -> None:
    """A new outage is recorded apart from the file's own, but `over` ends those of either kind.

    The gateway keeps the time that an outage which goes has lasted, unless that is withdrawn.
    """
    by_kind = {key: unit_outages.listed(file, key) for key in (STATED, RECORDED)}
    held = [
        _Held(key, outage, _by_time(outage, key, file, change, periods))
        for key, by_unit in by_kind.items()
        for outage in by_unit.get(unit, [])
    ]
    gone, added = _end(unit, held, change, periods) if change.over else _add(held, change, periods)
    for each in gone:
        by_kind[each.key][unit].remove(each.as_written)
    by_kind[RECORDED].setdefault(unit, []).extend(added)
    _forget_oldest(by_kind[RECORDED], periods)
    if any(each.key == STATED for each in gone):  # To reword them would count as a revision.
        unit_outages.store(file, STATED, by_kind[STATED])
    unit_outages.store(file, RECORDED, by_kind[RECORDED])


def _add(held: list[_Held], change: Change, periods: Periods) -> tuple[list[_Held], list[Outage]]:
    """Returns those that go and those that come. One that is recorded again gets its date."""
    held = [each for each in held if each.key == RECORDED and ENDED not in each.as_written]
    new = change.recorded([each.by_time for each in held], periods)
    known = [each for each in held if unmarked(each.by_time) == unmarked(new)][:1]
    new = known[0].by_time if known else new
    if change.since is not None:
        new = new | {ACTUAL_FROM: new["from"]}
    elif periods.is_live:  # It is under way by now, and says nothing of earlier hours.
        new = {ACTUAL_FROM: time_text(periods.clock().replace(microsecond=0))} | new
    return ([], []) if known and new == known[0].as_written else (known, [new])


def _end(
    unit: str, held: list[_Held], change: Change, periods: Periods
) -> tuple[list[_Held], list[Outage]]:
    """One that has been ended can still be named, in order to give it another end."""
    since, until = change.moments(periods)
    meant = named([each.by_time for each in held], since)
    chosen = [each for each in held if each.by_time in meant]
    if until is not None and chosen and all(ENDED in each.as_written for each in chosen):
        held = chosen
    else:
        held = [each for each in held if ENDED not in each.as_written]
    added, gone = [*change.applied(unit, [each.by_time for each in held], periods)], []
    for each in held:  # Each takes back one, since two may have the same times.
        if each.by_time in added and ENDED not in each.as_written:
            added.remove(each.by_time)
        else:
            gone.append(each)
    withdrawn = [each.by_time for each in gone if change.withdraws(each.by_time, periods)]
    return gone, added + [unit_outages.withdrawal(begins(outage)) for outage in withdrawn]


def _by_time(outage: Outage, key: str, file: Document, change: Change, periods: Periods) -> Outage:
    marks = {BOOKED: outage[BOOKED]} if BOOKED in outage else {}
    if key == STATED:
        outage = outage | {ACTUAL_FROM: outage["from"]}
    if (
        not periods.start
    ):  # A recorded outage that has no end is a trip, but a stated one is booked.
        return {BOOKED: True} | outage if key == STATED and _has_periods(outage) else outage
    origin = outage.get("counted_from") or file.get("start")
    if _has_periods(outage) and (
        outage.get(DAILY) or (key == STATED and not origin and outage.get("until"))
    ):
        midnight, marks = _day_meant(outage, change, periods), {}
    else:
        midnight = _midnight(periods.first_start or periods.start)
    counted = replace(
        periods, start=read_time(origin) if origin and DAILY not in outage else midnight
    )
    return marks | {
        field: counted.moment(read_time(moment) if isinstance(moment, str) else moment)
        for field in ("from", "until", ACTUAL_FROM)
        if (moment := outage.get(field)) is not None
    }


def _has_periods(outage: Outage) -> bool:
    return not isinstance(outage["from"], str)


def _day_meant(daily: Outage, change: Change, periods: Periods) -> datetime:
    """That which the command names, or else the next: a repair must not end the series."""
    after_midnight: timedelta = daily["from"] * timedelta(minutes=periods.minutes)
    if isinstance(since := change.moments(periods)[0], str):
        midnight = read_time(since) - after_midnight
        if midnight == _midnight(midnight):
            return midnight
    return _midnight(max(periods.presents()) - after_midnight) + _DAY


def _midnight(time: datetime) -> datetime:
    return time.astimezone(UTC).replace(hour=0, minute=0, second=0, microsecond=0)


def _forget_oldest(recorded: dict[str, list[Outage]], periods: Periods) -> None:
    """Leaves a record of when they were, so that no run plans those hours without them."""
    gone = recorded.pop(FORGOTTEN, [])
    past = [(unit, o) for unit, own in recorded.items() for o in own if periods.is_past(o)]
    past = [(unit, o) for unit, o in past if ENDED not in o]  # The gateway drops those.
    past.sort(key=lambda each: read_time(each[1]["until"]))
    for unit, outage in past[:-_PAST_KEPT]:
        recorded[unit].remove(outage)
        gone.append(outage)
    if gone:
        begins, ends = ([outage[key] for outage in gone] for key in ("from", "until"))
        span = {"from": min(begins, key=read_time), "until": max(ends, key=read_time)}
        recorded[FORGOTTEN] = [span]
