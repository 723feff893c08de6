"""Series that had one value for all time, until a forecast set some of their periods.

Such a series becomes a list, and a list ends. So the file gets a note of the usual value, which
holds in the periods that the file gains, and of the periods that no table has set, which follow a
new grid model. The note lapses when anything else changes the list.
"""

import hashlib
import json
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import timedelta
from functools import reduce
from itertools import groupby
from operator import getitem
from typing import Any, NamedTuple, Self

from tieline.study.documents import list_lengths, merge_patch
from tieline.study.errors import FieldError
from tieline.study.fields import MOST_PERIODS
from tieline.study.times import read_time

NOTE = "x-usual_values"
STAMP = "x-import"  # names the `import-network` that a file descends from

Document = dict[str, Any]
Path = tuple[str, ...]
# None stands for a default that follows another field.
Usual = float | None


class Note(NamedTuple):
    value: Usual
    # A table may give the usual value too. Earlier releases did not say where, so all is set.
    unset: frozenset[int] = frozenset()
    is_implied: bool = False  # The file had left the field out.

    def after_table(self, length: int, new_length: int, given: Iterable[int]) -> Self:
        return self._replace(unset=self.unset.union(range(length, new_length)).difference(given))


def notes_of(document: Document) -> dict[Path, Note]:
    found, notes = {}, document.get(NOTE)
    for note in notes.values() if isinstance(notes, dict) else ():
        with suppress(LookupError, TypeError, ValueError):
            if note["digest"] == digest(series := at(document, path := tuple(note["series"]))):
                value = note.get("value")  # A merge leaves out a null.
                unset = unset_periods(note.get("unset", ""), series, value)
                found[path] = Note(value, unset, note.get("implied") is True)
    return found


def usual_values(document: Document) -> dict[Path, Usual]:
    return {path: note.value for path, note in notes_of(document).items()}


def notes_on(document: Document, notes: Mapping[Path, Note]) -> Document:
    """By series, so that a patch's notes merge with the file's, just as its lists do."""
    return {
        ".".join(path): {
            "series": [*path],
            "value": note.value,
            "unset": periods_text(note.unset),
            "implied": note.is_implied,
            "digest": digest(at(document, path)),
        }
        for path, note in notes.items()
    }


def has_use_for_notes(document: Document) -> bool:
    """A file without a start gains no periods, so only an import reads its notes."""
    return bool(document.get("start") or document.get(STAMP))


def periods_text(periods: Iterable[int]) -> str:
    """Such as `0-5,9`."""
    runs = groupby(enumerate(sorted(periods)), key=lambda pair: pair[1] - pair[0])
    spans = ([period for _, period in run] for _, run in runs)
    return ",".join(f"{span[0]}-{span[-1]}" if span[1:] else str(span[0]) for span in spans)


def unset_periods(text: str, series: list[Usual], usual: Usual) -> frozenset[int]:
    """Less any that a program has set without saying so."""
    spans = re.findall(r"(\d{1,9})(?:-(\d{1,9}))?", text)
    ranges = (range(len(series))[int(first) : int(last or first) + 1] for first, last in spans)
    return frozenset(k for periods in ranges for k in periods if series[k] == usual)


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
    if not (before := notes_of(old)):
        return False
    new = merge_patch(old, patch)
    notes = {path: note for path, note in notes_of(new).items() if path in before}
    left = [path for path in notes if not has(patch, path)]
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
        put(patch, path, [known.get(k, notes[path].value) for k in range(length)])
        given = {k for k in known if k + shift not in notes[path].unset}
        notes[path] = notes[path]._replace(unset=frozenset(range(length)) - given)
    patch[NOTE] = patch.get(NOTE, {}) | notes_on(merge_patch(old, patch), notes)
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
