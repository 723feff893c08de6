"""Which version had the last word on each period of a stretch of time."""

from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from tieline.api.day_versions import downwards
from tieline.api.schedule import Schedule
from tieline.client import ControlRoom
from tieline.v1.coordinator_pb2 import Run


class Span(NamedTuple):
    run: Run
    start: datetime
    end: datetime
    periods: range  # of its horizon


def spans_in_force(
    room: ControlRoom, latest: Schedule, start: datetime, end: datetime
) -> list[Span]:
    """In the order of time. The periods that a version has kept belong to earlier ones."""
    found, period = [], timedelta(minutes=latest.period_minutes)
    for run in _continued(room, latest.version or 0):
        horizon = run.start.ToDatetime(UTC)
        opens = max(horizon + run.request.from_period * period, start)
        closes = min(horizon + latest.periods * period, end)
        if closes <= start:  # No earlier horizon reaches further.
            break
        if opens < closes:
            periods = range((opens - horizon) // period, (closes - horizon) // period)
            found.append(Span(run, opens, closes, periods))
            end = opens
    return found[::-1]


def _continued(room: ControlRoom, number: int) -> Iterator[Run]:
    """A version, the one that it continues, and so on, as far as they have times."""
    for each, run in downwards(room, number):
        if each == number:
            number = (run and run.request.back_to_version) or number - 1
            if run and run.HasField("start"):
                yield run
