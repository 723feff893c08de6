"""Which versions have planned a delivery day, and so which revision of it they have reached."""

from collections.abc import Callable, Iterator
from datetime import UTC, datetime

from tieline.client import ControlRoom
from tieline.v1.coordinator_pb2 import Run

_PAGE = 100

# The runs of some versions, by number, newest first. A void number has none.
Versions = dict[int, Run | None]


def beginning_after(room: ControlRoom, newest: int | None, start: datetime) -> Versions:
    """The versions up to one whose horizons begin after a time, and the void numbers among them."""
    abandoned = [
        left.version
        for left in reversed(room.abandoned_horizons())
        if left.start.ToDatetime(UTC) > start and (not newest or left.version < newest)
    ]
    found: Versions = {}
    for last in (number for number in (newest, *abandoned) if number not in found):
        for number, run in downwards(room, last):
            if run and run.HasField("start") and run.start.ToDatetime(UTC) <= start:
                break
            found[number] = run
        if not found:  # The newest is too early, so none of the others is in force.
            break
    return found


def in_force(versions: Versions) -> Iterator[Run]:
    """The newest version, the one that it continues, and so on."""
    number = max(versions, default=0)
    while number in versions:
        if run := versions[number]:
            yield run
        number = (run and run.request.back_to_version) or number - 1


def revision(versions: Versions, plans_day: Callable[[Run], bool]) -> int:
    """Counts all that may have changed the day, so that it never repeats or falls.

    Going back changes which version is in force. A void number may have been read before its loss.
    """
    count = last = 0
    for run in reversed(versions.values()):
        if run is None:
            count += 1
        elif plans_day(run) or (last and run.request.back_to_version):
            count = last = count + 1
    return last


def downwards(room: ControlRoom, newest: int | None) -> Iterator[tuple[int, Run | None]]:
    """Each number up to one, newest first, but none from before there were times."""
    before, is_timed = newest + 1 if newest else 0, False
    while page := room.versions(before, _PAGE):
        for run in page:
            yield from ((void, None) for void in range(before - 1, run.version, -1))
            if not run.id and (grid := room.detail(run.version).grid).HasField("start"):
                run.start.CopyFrom(grid.start)  # A restore has rebuilt the version without its run.
            if is_timed and not run.HasField("start"):
                return
            before, is_timed = run.version, run.HasField("start")
            yield run.version, run
    yield from ((void, None) for void in range(before - 1, 0, -1))
