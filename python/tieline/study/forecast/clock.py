"""The instants that a local clock means by the times of a forecast's rows."""

from collections import Counter
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, time, timedelta, tzinfo
from typing import NamedTuple

from tieline.study.forecast.numbers import Place
from tieline.study.forecast.written_times import DAY, HOUR, Written, fault


class Span(NamedTuple):
    """In UTC. Without an end, it lasts for one period."""

    begins: datetime
    ends: datetime | None


def read_spans(
    cells: Mapping[Place, str],
    written: Mapping[Place, Written],
    zone: tzinfo | None,
    length: timedelta | None,
    home: tzinfo | None,
) -> dict[Place, Span]:
    """The operator may give the `length` of each row, and its `home` zone, which has its days."""
    beginnings = _beginnings(cells, written, zone)
    clocks = {at: written[place].begins.replace(tzinfo=None) for place, at in beginnings.items()}
    spans = {}
    for place, begins in beginnings.items():
        shown, until, may_pass_midnight = written[place]
        ends = _stated_end(shown, until, may_pass_midnight, begins, zone) if until else None
        if length and not until:
            own = UTC if shown.tzinfo is UTC else zone
            ends = _end_after(length, shown, begins, (own, home), clocks)
        if not ends and (until or length):
            advice = "write both ends in order, as in 2030-10-27T00:00+02:00/2030-10-27T04:00+01:00"
            raise fault(cells, place, f"has no clear end: {advice}")
        stated = (ends - begins, until - shown, until + DAY - shown) if until and ends else ()
        if length and stated and length not in stated:
            raise fault(cells, place, "has another length than --row-minutes")
        spans[place] = Span(begins, ends)
    return spans


def _instants(shown: datetime, zone: tzinfo | None) -> list[datetime]:
    """When a clock shows a time: never if it skips that, and twice if it repeats it."""
    own = shown.tzinfo or zone
    early, late = (shown.replace(tzinfo=own, fold=fold).astimezone(UTC) for fold in (0, 1))
    return sorted({early, late}) if early <= late else []


def _beginnings(
    cells: Mapping[Place, str], written: Mapping[Place, Written], zone: tzinfo | None
) -> dict[Place, datetime]:
    """Where the clocks go back, the order of the rows tells the hours apart."""
    totals = Counter(row.begins for row in written.values())
    seen, found, doubled = set[datetime](), {}, []
    for place, (shown, _, _) in written.items():
        if not (shown.tzinfo or zone):
            raise fault(cells, place, "has no zone: give one, as in --zone Europe/Berlin or UTC")
        if not (instants := _instants(shown, zone)):
            raise fault(cells, place, f"does not exist in {zone}, since the clocks go forward")
        found[place] = instants[-1 if shown in seen else 0]
        seen.add(shown)
        doubled += [place] * (len(instants) > 1)
    is_in_order = [*found.values()] == sorted(found.values())
    for place in doubled:
        if totals[written[place].begins] != 2 or not is_in_order:
            reason = "give both, with the lines in order of time, or add its offset from UTC"
            raise fault(cells, place, f"comes twice in {zone}, since the clocks go back: {reason}")
    return found


def _stated_end(
    shown: datetime, until: datetime, may_pass_midnight: bool, begins: datetime, zone: tzinfo | None
) -> datetime | None:
    """The instant at which the clocks change may be named by the time before it or after it."""
    is_repeated = len(_instants(shown, zone)) > 1
    for end in (until, until + DAY) if may_pass_midnight else (until,):
        instants = _instants(end, zone)
        reached = [instant + end.resolution for instant in _instants(end - end.resolution, zone)]
        if is_repeated or not instants:
            instants += reached
        elif len(instants) > 1 and len(reached) > 1:
            break
        if later := [instant for instant in instants if instant > begins]:
            return min(later)
    return None


def _end_after(
    length: timedelta,
    shown: datetime,
    begins: datetime,
    zones: Iterable[tzinfo | None],
    beginnings: Mapping[datetime, datetime],  # of all rows, and what their clocks then show
) -> datetime | None:
    """Across a change of the clocks, a long row ends where the next begins, or with its day."""
    if length <= HOUR:
        return begins + length
    near = (begins + length + shift for shift in (-HOUR, HOUR))
    ends = {end for end in near if beginnings.get(end) == shown.replace(tzinfo=None) + length}
    ends, with_its_day = ends | {begins + length}, set()
    for zone in filter(None, zones):
        # A row may begin as the clocks change, and so at two times.
        for at in ((begins - tick).astimezone(zone) + tick for tick in (0 * DAY, DAY.resolution)):
            ends.add(end := (at + length).astimezone(UTC))
            if at.time() == time() and not length % DAY:
                with_its_day.add(end)
    choices = ends, ends & beginnings.keys(), with_its_day
    return next((found.pop() for found in choices if len(found) == 1), None)
