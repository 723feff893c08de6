"""Splicing a table's numbers into the series of grid.json."""

from collections.abc import Callable, Iterator
from datetime import datetime
from typing import Any

from tieline.study.documents import Source, merge_patch
from tieline.study.forecast.patch import Axis, faults_of, read_changes, spliced
from tieline.study.forecast.sheet import Notation
from tieline.study.forecast.written_times import MINUTE
from tieline.study.shared_limit import KINDS
from tieline.study.times import read_time
from tieline.study.usual_values import (
    NOTE,
    Document,
    Note,
    Path,
    has_use_for_notes,
    notes_of,
    notes_on,
    put,
)

_LIMIT, _REVERSE = "limit_mw", "reverse_limit_mw"
_OPTIONAL = "ramp_mw", "emergency_limit_mw", "shift_degrees"


def with_limits(
    grid: Document, table: Source, notation: Notation, horizon_start: Callable[[], datetime | None]
) -> tuple[Document, list[Path]]:
    """The grid with the table's numbers, and the series that it names.

    A series that was one number keeps that in all other periods, however far they lie ahead.
    """
    start = read_time(grid["start"]) if "start" in grid else None
    axis = Axis(start, grid["period_minutes"] * MINUTE, grid["periods"], "grid.json")
    series = dict(_series_of(grid))
    lists = {path: value for path, value in series.items() if isinstance(value, list)}
    known = max(map(len, lists.values()), default=axis.horizon_periods)
    limits = {path for path in series if len(path) == 3 and path[2] != "shift_degrees"}
    changes, _ = read_changes(table, series, axis, notation, horizon_start, known, limits)
    named, usual = [*changes], notes_of(grid)
    for path in named:
        reverse, limit = (*path[:2], _REVERSE), (*path[:2], _LIMIT)
        is_stated = _REVERSE in grid["ties"].get(path[1], ())
        if path == reverse and not is_stated and limit in usual:
            usual[reverse] = usual[limit]._replace(is_implied=True)
        elif path == limit and path[0] == "ties" and is_stated:
            changes.setdefault(reverse, {})  # The coordinator could take it for a mirror.
    usual |= {
        path: Note(series[path], is_implied=not _is_stated(grid, path))
        for path in changes
        if path not in lists
    }
    length = max(known, *(max(changes[path]) + 1 for path in named))
    patch: Document = {}
    with faults_of(table):
        for path in {**changes, **{p: None for p in lists if _is_stated(grid, p)}}:
            old, numbers = lists.get(path, []), changes.get(path, {})
            if path in usual:
                usual[path] = usual[path].after_table(len(old), length, numbers)
                old = old + [usual[path].value] * (length - len(old))
            put(patch, path, spliced(path, old, numbers, length, axis))
    if usual and has_use_for_notes(grid):
        patch[NOTE] = notes_on(patch, usual)
    return merge_patch(grid, patch), named


def _is_stated(grid: Document, path: Path) -> bool:
    return path[0] != "ties" or path[2] in grid["ties"][path[1]]


def _series_of(grid: Document) -> Iterator[tuple[Path, Any]]:
    """Of a shared limit only the lists, which a table must lengthen with the others."""
    for name, tie in grid["ties"].items():
        yield ("ties", name, _LIMIT), tie[_LIMIT]
        yield ("ties", name, _REVERSE), tie.get(_REVERSE, tie[_LIMIT])
        yield from ((("ties", name, field), tie[field]) for field in _OPTIONAL if field in tie)
    for name, limit in grid.get("limits", {}).items():
        own: dict[Path, Any] = {(_LIMIT,): limit[_LIMIT]}
        own |= {(kind, key): each for kind in KINDS for key, each in limit.get(kind, {}).items()}
        for path, value in own.items():
            if isinstance(value, list):
                yield ("limits", name, *path), value
