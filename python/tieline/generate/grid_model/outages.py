"""What the model has out of service is out in the study too, whatever was edited there.

The edits wait in the import's record, and return with their line or tie.
"""

from collections.abc import Iterable

from tieline.common.known_fields import dotted
from tieline.generate.grid_model.model import Document, Remarks
from tieline.generate.grid_model.refresh import Descent
from tieline.study.usual_values import Path, at, has

SET_ASIDE = "x-set_aside"  # in a record: pairs of a field's path and its value, or None
DROPPED = "Series that an outage in the model has replaced, to load again after it"
WAITING = "Your changes that wait for the end of an outage"


def of_lines(made: Document) -> list[Path]:
    """The fields of an area's file that must be 0."""
    lines = made["network"]["lines"]
    return [("network", "lines", n, "in_service") for n in lines if "in_service" in lines[n]]


def of_ties(names: Iterable[str]) -> list[Path]:
    fields = "limit_mw", "reverse_limit_mw", "emergency_limit_mw"
    return [("ties", name, field) for name in names for field in fields]


def lift(last: Document, file: Document) -> None:
    """Give the file the edits that were set aside, where nothing has replaced their 0 since."""
    for path, value in last.get(SET_ASIDE, ()):
        if has(file, path) and at(file, path) == 0:
            at(file, path[:-1])[path[-1]] = value
            if value is None:
                del at(file, path[:-1])[path[-1]]


def impose(
    outages: list[Path], file: Document, descent: Descent, remarks: Remarks, owner: str = ""
) -> Document:
    """Set these fields of a merged file to 0. Returns what its record must gain.

    A series is tied to its file's periods, which move on, so only a number waits.
    """
    last = descent.last
    aside = {tuple(path): value for path, value in last.get(SET_ASIDE, ())}
    for path in outages:
        if descent.tables.pop(path, None):
            remarks[DROPPED].append(owner + dotted(path))
        if path[-1] == "in_service" and has(file, path[:-1]):
            at(file, path[:-1]).setdefault("in_service", 0)
    for path in (path for path in outages if has(file, path) and at(file, path) != 0):
        if isinstance(value := at(file, path), list):
            remarks[DROPPED].append(owner + dotted(path))
            value = max(each or 0 for each in value)
        else:
            remarks[WAITING].append(owner + dotted(path))
        if value != 0 and not (has(last, path) and value == at(last, path)):
            aside[path] = value
        at(file, path[:-1])[path[-1]] = 0
    waiting = [(path, aside[path]) for path in outages if path in aside]
    return {SET_ASIDE: waiting} if waiting else {}
