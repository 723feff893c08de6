"""Times, as files write them and as they cross the border. All are kept in UTC."""

from datetime import UTC, datetime, timedelta

from tieline.study.errors import FieldError
from tieline.v1 import border_pb2

_EPOCH, MS = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)
DAY_MS = 24 * 3600 * 1000


def start_of(brief: border_pb2.Brief) -> datetime | None:
    """When the run's period 0 begins, unless its study has no times."""
    return _EPOCH + brief.start_unix_ms * MS if brief.start_unix_ms else None


def unix_ms(time: datetime | None) -> int:
    return (time - _EPOCH) // MS if time else 0


def read_time(value: object) -> datetime:
    """A time must name its zone, since operators are in several."""
    try:
        time = datetime.fromisoformat(value) if isinstance(value, str) else None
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
