"""The checks that a command's parser makes, for a caller in Python, and errors in its terms."""

from __future__ import annotations

import math
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from datetime import datetime, timedelta, tzinfo
from numbers import Integral, Real
from typing import TYPE_CHECKING
from zoneinfo import ZoneInfo

from tieline.common.bad_request import BadRequestError, not_utf8

if TYPE_CHECKING:
    from tieline.study.forecast.sheet import Notation

_LONGEST = timedelta(days=366)
_OPTIONS = {
    "--from": "since",
    "--replace": "replace=True",
    "--overwrite": "overwrite=True",
    "--shortage-value": "shortage_per_mwh",
    "--zone Europe/Berlin or UTC": 'zone="Europe/Berlin"',
}
_SAME_NAMES = (
    "area|until|out|version|zone|row-minutes|count-from|day-ahead|every|takes|good-enough-gap"
    "|improve-for"
)
_OPTION = re.compile(rf"(?<![\w-])--({_SAME_NAMES})(?![\w-])( (?=\d))?")


@contextmanager
def in_python_terms(
    rows: Sequence[str] | None = None, options: Mapping[str, str] | None = None
) -> Iterator[None]:
    """The shared code names a command's options and a file's lines. `rows` are a table's labels."""
    try:
        yield
    except (BadRequestError, OSError) as error:  # as for the command
        said = str(error)
        for option, name in {**_OPTIONS, **(options or {})}.items():
            said = re.sub(rf"(?<![\w-]){option}(?![\w-])", name, said)
        said = _OPTION.sub(lambda found: found[1].replace("-", "_") + "=" * bool(found[2]), said)
        if rows:
            labels = {f"line {line}": f"row {row}" for line, row in enumerate(rows, 2)}
            lines = r"(?<=: )line \d+(?=[,:])|line \d+(?= has too)"
            said = re.sub(lines, lambda found: labels.get(found[0], found[0]), said)
        raise BadRequestError(said) from None


def wrong(name: str, wanted: str, given: object) -> BadRequestError:
    return BadRequestError(f"{name}: must be {wanted}, not {given!r:.80}")


def text(name: str, given: object) -> str:
    if not isinstance(given, str):
        raise wrong(name, "a string", given)
    try:
        given.encode()
    except UnicodeEncodeError:
        raise not_utf8(name, given) from None
    return given


def flag(name: str, given: object) -> bool:
    is_numpy_scalar = getattr(given, "shape", None) == ()
    if not (isinstance(given, bool) or (is_numpy_scalar and given in (True, False))):
        raise wrong(name, "True or False", given)
    return bool(given)


def whole(name: str, given: object, least: int, most: int = 2**63 - 1) -> int:
    if isinstance(given, bool) or not isinstance(given, Integral):
        raise wrong(name, "a whole number", given)
    if not least <= int(given) <= most:
        raise wrong(name, f"at least {least}" if given < least else f"at most {most}", given)
    return int(given)


def number(name: str, given: object) -> float:
    if isinstance(given, bool) or not isinstance(given, Real) or not math.isfinite(given):
        raise wrong(name, "a number", given)
    return float(given)


def length(name: str, given: object) -> timedelta:
    if not (isinstance(given, timedelta) and timedelta() <= given <= _LONGEST):
        raise wrong(name, "a timedelta of up to a year", given)
    return timedelta(given.days, given.seconds, given.microseconds)


def time(name: str, given: object) -> datetime:
    """A plain one, since the arithmetic of pandas and pytz differs where the clocks change."""
    if not (isinstance(given, datetime) and given.tzinfo and 2000 <= given.year < 2200):
        raise wrong(name, "a datetime with its time zone, from 2000 to 2199", given)
    return datetime.fromisoformat(given.isoformat()).astimezone(zone(given.tzinfo))


def moment(name: str, given: object) -> int | datetime | None:
    from tieline.study.fields import MOST_PERIODS

    if given is None:
        return None
    return whole(name, given, 0, MOST_PERIODS) if isinstance(given, Real) else time(name, given)


def zone(given: object) -> tzinfo:
    """One of pytz gives wrong offsets by the standard methods, and so counts by its name."""
    name = getattr(given, "zone", None) or given
    if isinstance(name, tzinfo):
        return name
    try:
        return ZoneInfo(text("zone", name))
    except (KeyError, ValueError, OSError):
        raise BadRequestError(f"zone: {name!r} is not a time zone, like Europe/Berlin") from None


def notation(own_zone: object, row_minutes: object, count_from: object = None) -> Notation:
    from tieline.study.forecast.sheet import Notation

    most_minutes = _LONGEST // timedelta(minutes=1)
    return Notation(
        zone=None if own_zone is None else zone(own_zone),
        row_minutes=None
        if row_minutes is None
        else whole("row_minutes", row_minutes, 1, most_minutes),
        count_from=None if count_from is None else whole("count_from", count_from, 0, 1),
    )
