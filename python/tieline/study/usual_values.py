"""Series that had one value for all time, until a forecast set some of their periods.

Such a series becomes a list, and a list ends. So the file gets a note of the usual value, which
holds in the periods that the file gains. The note lapses when anything else changes the list.
"""

import hashlib
import json
from collections.abc import Mapping
from contextlib import suppress
from datetime import timedelta
from functools import reduce
from operator import getitem
from typing import Any

from tieline.study.documents import list_lengths, merge_patch
from tieline.study.errors import FieldError
from tieline.study.fields import MOST_PERIODS
from tieline.study.times import read_time

NOTE = "x-usual_values"

Document = dict[str, Any]
Path = tuple[str, ...]
# None stands for a default that follows another field.
Usual = float | None


def usual_values(document: Document) -> dict[Path, Usual]:
    found, notes = {}, document.get(NOTE)
    for note in notes.values() if isinstance(notes, dict) else ():
        with suppress(LookupError, TypeError, ValueError):
            if note["digest"] == digest(at(document, path := tuple(note["series"]))):
                found[path] = note.get("value")  # A merge leaves out a null.
    return found


def notes_on(document: Document, values: Mapping[Path, Usual]) -> Document:
    """By series, so that a patch's notes merge with the file's, just as its lists do."""
    return {
        ".".join(path): {"series": [*path], "value": value, "digest": digest(at(document, path))}
        for path, value in values.items()
    }


def put(patch: Document, path: Path, series: list[Usual] | None) -> None:
    for key in path[:-1]:
        patch = patch.setdefault(key, {})
    patch[path[-1]] = series


def lengthened(document: Document, periods: int) -> Document:
    """Gives each such series at least so many periods."""
    longer: Document = {}
    for path, value in usual_values(document).items():
        series = at(document, path)
        put(longer, path, series + [value] * (periods - len(series)))
    return dict(merge_patch(document, longer))


def without_them(document: Document) -> Document:
    """The rest of a file, whose lists do end."""
    removals: Document = {}
    for path in usual_values(document):
        put(removals, path, None)
    return dict(merge_patch(document, removals))


def follow_patch(old: Document, patch: Document, period: timedelta) -> bool:
    """Adds such series to a patch that moves the file's start or end. Returns whether it did."""
    if not (before := usual_values(old)):
        return False
    new = merge_patch(old, patch)
    values = {path: v for path, v in usual_values(new).items() if path in before}
    left = [path for path in values if not has(patch, path)]
    try:
        shift = (read_time(new.get("start")) - read_time(old.get("start"))) // period
    except FieldError:  # The check of the patched file judges its start.
        return False
    length = new.get("time_periods")
    if "solver" in new:
        length = max(list_lengths(new), default=0)
    if not left or not isinstance(length, int) or length > MOST_PERIODS:
        return False
    for path in left:
        known = dict(enumerate(at(old, path), -shift))
        put(patch, path, [known.get(k, values[path]) for k in range(length)])
    patch[NOTE] = patch.get(NOTE, {}) | notes_on(merge_patch(old, patch), values)
    return True


def at(document: Document, path: Path) -> Any:
    return reduce(getitem, path, document)


def has(document: Document, path: Path) -> bool:
    try:
        return at(document, path) is not None
    except KeyError:
        return False


def digest(series: list[Usual]) -> str:
    numbers = [None if value is None else float(value) for value in series]
    return hashlib.sha256(json.dumps(numbers).encode()).hexdigest()[:16]
