"""What the model has out of service is out in the study too, whatever was edited there.

The edits wait in the import's record, and return with their line or tie.
"""

from collections.abc import Iterable
from copy import deepcopy

from tieline.common.known_fields import dotted
from tieline.generate.grid_model.model import Document, Remarks
from tieline.study.usual_values import Path, at, has, usual_values

SET_ASIDE = "x-set_aside"  # in a record: pairs of a field's path and its value, or None


def of_lines(made: Document) -> list[Path]:
    """The fields of an area's file that must be 0."""
    lines = made["network"]["lines"]
    return [("network", "lines", n, "in_service") for n in lines if "in_service" in lines[n]]


def of_ties(names: Iterable[str]) -> list[Path]:
    fields = "limit_mw", "reverse_limit_mw", "emergency_limit_mw"
    return [("ties", name, field) for name in names for field in fields]


def lifted(last: Document, edited: Document) -> Document:
    """The file with the edits that were set aside, where nothing has replaced their 0 since."""
    file = deepcopy(edited) if last.get(SET_ASIDE) else edited
    for path, value in last.get(SET_ASIDE, ()):
        if has(file, path) and at(file, path) == 0:
            at(file, path[:-1])[path[-1]] = value
            if value is None:
                del at(file, path[:-1])[path[-1]]
    return file


def still_aside(last: Document, older: Document, edited: Document) -> Document:
    """What a record gains from an older one, whose outages the file may have again."""
    waiting = {tuple(path): value for path, value in older.get(SET_ASIDE, ())}
    waiting = {p: v for p, v in waiting.items() if has(edited, p) and at(edited, p) == 0}
    waiting |= {tuple(path): value for path, value in last.get(SET_ASIDE, ())}
    return {SET_ASIDE: [*waiting.items()]} if waiting else {}


def impose(
    outages: list[Path], file: Document, last: Document, remarks: Remarks, owner: str = ""
) -> Document:
    """Set these fields of a merged file to 0. Returns what its record must gain.

    A series is tied to its file's periods, which move on, so only its usual value waits.
    """
    usual, aside = usual_values(file), {tuple(path): v for path, v in last.get(SET_ASIDE, ())}
    for path in (path for path in outages if path[-1] == "in_service"):
        if has(file, path[:-1]):
            at(file, path[:-1]).setdefault("in_service", 0)
    for path in (path for path in outages if has(file, path) and at(file, path) != 0):
        value = at(file, path)
        if isinstance(value, list):
            heading = "Series that an outage in the model has replaced, to load again after it"
            remarks[heading].append(owner + dotted(path))
            value = usual.get(path, max(each or 0 for each in value))
        else:
            remarks["Your changes that wait for the end of an outage"].append(owner + dotted(path))
        if value != 0 and not (has(last, path) and value == at(last, path)):
            aside[path] = value
        at(file, path[:-1])[path[-1]] = 0
    waiting = [(path, aside[path]) for path in outages if path in aside]
    return {SET_ASIDE: waiting} if waiting else {}
