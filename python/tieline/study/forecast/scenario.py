"""A table in a scenario sets its numbers, and leaves those that the scenario has already.

A patch holds whole series. So it also records which numbers the tables gave, and each new table
makes those series again from the area's newest file.
"""

import json
import logging
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from datetime import datetime

from tieline.study.documents import Source, list_lengths, merge_patch
from tieline.study.errors import FieldError
from tieline.study.forecast.columns import series_of
from tieline.study.forecast.patch import (
    Axis,
    Changes,
    faults_of,
    known_periods,
    patch_of,
    read_forecast,
)
from tieline.study.forecast.sheet import Notation
from tieline.study.measurements import MEASURED
from tieline.study.patch_start import FORMER_START, is_dated_by_its_file
from tieline.study.times import read_time
from tieline.study.usual_values import NOTE, Document, Path, at, digest, has, usual_values
from tieline.v1.border_pb2 import Brief

log = logging.getLogger(__name__)

_FROM_TABLES = "x-from_tables"


def scenario_patch(
    table: Source,
    file: Source,
    earlier: Document,
    brief: Brief,
    notation: Notation,
    horizon_start: Callable[[], datetime | None],
) -> Source:
    """The scenario's `earlier` patch, with the table's numbers."""

    def read(document: Document, axis: Axis) -> tuple[Changes, Document]:
        return read_forecast(table, document, series_of(document), axis, notation, horizon_start)

    return _added(table, file, earlier, brief, read)


def with_measurements(measured: Source, file: Source, earlier: Document, brief: Brief) -> Source:
    """The scenario's `earlier` patch, with what a table of units states."""
    return _added(measured, file, earlier, brief, lambda *_: ({}, measured.decode()))


def _added(
    table: Source,
    file: Source,
    earlier: Document,
    brief: Brief,
    read: Callable[[Document, Axis], tuple[Changes, Document]],
) -> Source:
    with faults_of(table):
        axis = Axis.of(document := file.decode(), brief)
        given = _from_tables(earlier)
        own = _for_this_start(_without(earlier, given), earlier, axis)
        series = series_of(document := merge_patch(document, own))
        changes, patch = read(document, axis)
        for path in changes:
            # Only the operator knows if its other periods were meant, or copied from an old file.
            if has(own, path) and isinstance(at(own, path), list):
                advice = "edit that, or delete the scenario"
                reason = f"is a whole series in the scenario's patch: {advice}"
                raise FieldError(reason, ".".join(path))
        for path, numbers in _moved(given, earlier, axis).items():
            if numbers and path in series:
                changes[path] = numbers | changes.get(path, {})
                patch |= {"start": document["start"]} if axis.start and "start" in earlier else {}
        if changes:
            known = known_periods(document, series, axis)
            # A run lengthens a series with a usual value by itself, and from the newest file.
            skipped = usual_values(document).keys() - changes.keys()
            patch = _overlaid(patch, patch_of(changes, known, document, series, axis, skipped))
            patch[_FROM_TABLES] = [
                {"series": path, "numbers": numbers, "digest": digest(at(patch, path))}
                for path, numbers in changes.items()
                if not has(own, path)
            ]
    return Source(table.name, json.dumps(_overlaid(own, patch)).encode())


def _overlaid(first: Document, second: Document) -> Document:
    """One patch for two. Unlike a merge, it keeps the nulls that remove fields."""
    parts = second.keys() - {MEASURED}  # A measurement takes nothing from the one before.
    both = (key for key in parts if all(isinstance(d.get(key), dict) for d in (first, second)))
    return first | second | {key: _overlaid(first[key], second[key]) for key in both}


def _from_tables(patch: Document) -> Changes:
    """A series that somebody has edited since is no longer the tables'."""
    found, records = Changes(), patch.get(_FROM_TABLES)
    for record in records if isinstance(records, list) else ():
        with suppress(LookupError, TypeError, ValueError, AttributeError):
            if record["digest"] == digest(at(patch, path := tuple(record["series"]))):
                found[path] = {int(k): float(number) for k, number in record["numbers"].items()}
    return found


def _without(patch: Document, given: Changes) -> Document:
    own = deepcopy({key: patch[key] for key in patch.keys() - {_FROM_TABLES, FORMER_START}})
    for path in given:
        _remove(own, path)
        _remove(own, (NOTE, ".".join(path)))
    if given and not any(list_lengths({key: own[key] for key in own.keys() - {NOTE}})):
        _remove(own, ("time_periods",))
        _remove(own, ("start",))
    return own


def _remove(part: Document, path: Path) -> None:
    """Takes with it the objects that held nothing else."""
    if len(path) > 1 and isinstance(inner := part.get(path[0]), dict):
        _remove(inner, path[1:])
    if len(path) == 1 or part.get(path[0]) == {}:
        part.pop(path[0], None)


def _start_of(patch: Document, axis: Axis) -> datetime | None:
    stated = patch.get("start") or patch.get(FORMER_START)
    return read_time(stated) if stated else axis.start


def _for_this_start(own: Document, earlier: Document, axis: Axis) -> Document:
    if _start_of(earlier, axis) == axis.start:
        return own
    if is_dated_by_its_file(undated := {key: own[key] for key in own.keys() - {"start"}}):
        log.warning("the scenario's patch was for another start, so it is replaced")
        return {}
    return undated


def _moved(given: Changes, earlier: Document, axis: Axis) -> Changes:
    """By the periods of the file as it is now, which may have dropped some."""
    former = _start_of(earlier, axis)
    shift = (axis.start - former) // axis.period if axis.start and former else 0
    return {
        path: {k - shift: number for k, number in numbers.items() if k >= shift}
        for path, numbers in given.items()
    }
