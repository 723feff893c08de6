"""Times, as files write them and as they cross the border. All are kept in UTC."""

import re
from datetime import UTC, datetime, timedelta

from tieline.study.errors import FieldError
from tieline.v1 import border_pb2

_EPOCH, MS = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)
DAY_MS = 24 * 3600 * 1000
# ISO 8601, as in the gateway's times.go. Python alone would read 02.5 as half a second past two.
_GRAMMAR = re.compile(
    r"\d{4}-?(\d\d-?\d\d|W\d\d(-?\d)?)\D"
    r"\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)? ?(Z|[-+]\d\d(:?\d\d(:?\d\d)?)?)"
)


def start_of(brief: border_pb2.Brief) -> datetime | None:
    """When the run's period 0 begins, unless its study has no times."""
    return _EPOCH + brief.start_unix_ms * MS if brief.start_unix_ms else None


def unix_ms(time: datetime | None) -> int:
    return (time - _EPOCH) // MS if time else 0


def read_time(value: object) -> datetime:
    """A time must name its zone, since operators are in several."""
    try:
        found = _GRAMMAR.fullmatch(value) if isinstance(value, str) else None
        time = datetime.fromisoformat(found[0]) if found else None
    except ValueError:
        time = None
    if time is None or time.tzinfo is None or not 2000 <= time.year < 2200:
        raise FieldError("must be a time with its zone, such as 2030-01-31T00:00Z")
    return time.astimezone(UTC)


def time_text(time: datetime) -> str:
    return time.astimezone(UTC).isoformat().replace("+00:00", "Z")


def hours(brief: border_pb2.Brief) -> float:
    """The length of a period."""
    return brief.period_ms / 3_600_000
