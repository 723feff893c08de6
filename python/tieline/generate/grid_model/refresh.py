"""Importing again. What the operator has changed stays, and the rest follows the new model.

This is a three-way merge of the file as it is, with what the last import and this one made.
"""

from collections.abc import Iterator
from copy import deepcopy
from typing import Any, NamedTuple

from tieline.generate.grid_model.model import OUTSIDE, Document
from tieline.generate.grid_model.tables import Tables
from tieline.study.grid_document import is_implied
from tieline.study.usual_values import Path, at

OPERATORS = "x-operators"  # in the grid's record: by area, the main one of its operator
# A record has this in place of the model's value where the operator has given the same. Without it
# the next import would take that value for the model's.
EDITED = "edited"
# In a record: pairs of a field's path and a value that came with another folder's import.
_UNCLAIMED = "x-unclaimed"
_ABSENT: Any = object()


class Descent(NamedTuple):
    """A file, and the record of the import that it is compared with."""

    last: Document
    edited: Document  # without its tables, and with the edits that an outage had set aside
    tables: Tables
    is_known: bool  # The file names that import, so all that differs is the operator's.
    is_foreign: bool  # It names one of which there is no record here.


def merged(
    last: Document, edited: Document, new: Document, kept: list[str], within: str = ""
) -> Document:
    """`kept` gains the fields where an edit has won over a change in the model."""
    result = {}
    for key in {**edited, **new}:
        before, own, now = (each.get(key, _ABSENT) for each in (last, edited, new))
        if own == before:
            own = now
        elif isinstance(own, dict) and isinstance(now, dict):
            own = merged({} if before is _ABSENT else before, own, now, kept, f"{within}{key}.")
        elif isinstance(before, dict) and now is _ABSENT:  # a line or a tie that is no more
            own = now
        elif now not in (before, own):
            kept.append(within + key)
        if own is not _ABSENT:
            result[key] = own
    return result


def recorded(last: Document, edited: Document, new: Document, descent: Descent) -> Document:
    """`new`, with the edits that agree with it marked.

    A file of unknown descent may have such a value from somebody else's import of the same model.
    That model may also arrive here only later.
    """
    earlier = {tuple(path): value for path, value in descent.last.get(_UNCLAIMED, ())}
    record, unclaimed = deepcopy(new), []
    for path, before, own, now in _changes(last, edited, new):
        if before != EDITED and (descent.is_foreign or earlier.get(path, _ABSENT) == own):
            unclaimed += [(path, own)] if own != now else []
        elif own == now and (descent.is_known or before == EDITED):
            at(record, path[:-1])[path[-1]] = EDITED
    return record | ({_UNCLAIMED: unclaimed} if unclaimed else {})


def _changes(
    last: Document, edited: Document, new: Document, within: Path = ()
) -> Iterator[tuple[Path, object, object, object]]:
    """The model's single values that a file has changed, as each of the three has them."""
    for key in (key for key in new if key in edited):
        before, own, now = last.get(key, _ABSENT), edited[key], new[key]
        if all(isinstance(each, dict) for each in (before, own, now)):
            yield from _changes(before, own, now, (*within, key))
        elif own != before and not isinstance(own, dict | list):
            yield (*within, key), before, own, now


def differences(own: Document, model: Document, within: str) -> Iterator[str]:
    """The model's fields that a file has otherwise, unless as a series, and its further lines."""
    for key in {**model, **own}:
        mine, made = own.get(key, _ABSENT), model.get(key, _ABSENT)
        is_the_models = made is not _ABSENT or within.endswith(".lines.")
        if isinstance(mine, dict) and isinstance(made, dict):
            yield from differences(mine, made, f"{within}{key}.")
        elif mine != made and is_the_models and not isinstance(mine, list):
            yield within + key


def merged_grid(
    descent: Descent, new: Document, operators: dict[str, str], kept: list[str]
) -> tuple[Document, Document]:
    """The grid and its record.

    A tie whose neighbour has joined or left is another tie, to which no edit or table applies.
    """
    last, edited = descent.last, descent.edited
    operator = last.get(OPERATORS, {}) | operators

    def ends(tie: Document) -> list[object]:
        return [operator.get(str(tie.get(end)), tie.get(end)) for end in ("from", "to")]

    def comparable(grid: Document) -> Document:
        ties = grid.get("ties", {}).items()
        ties = {name: tie for name, tie in ties if ends(tie) == ends(new["ties"].get(name, tie))}
        return grid | {"areas": new["areas"], "ties": ties}

    def as_imported(name: str, tie: Document) -> Document:
        """`tieline files` writes no defaults, and the service keeps no notes."""
        made = last.get("ties", {}).get(name, {})
        return {f: v for f, v in made.items() if f in tie or is_implied(f, v)} | tie

    edited = edited | {"ties": {n: as_imported(n, t) for n, t in edited.get("ties", {}).items()}}
    if not last:  # A grid of other origin gets the model's ties in place of those of their names.
        own = {name: tie for name, tie in edited.get("ties", {}).items() if name in new["ties"]}
        last = {"ties": {n: {f: t[f] for f in t if f in new["ties"][n]} for n, t in own.items()}}
    imported = {*last.get("areas", ()), *new["areas"], OUTSIDE}
    added = [area for area in edited.get("areas", ()) if area not in imported]
    versions = comparable(last), comparable(edited), new
    grid, record = merged(*versions, kept), recorded(*versions, descent)
    for path in [p for p in descent.tables if p[0] == "ties" and p[1] not in versions[1]["ties"]]:
        del descent.tables[path]
    if any(tie.get("to") == OUTSIDE for tie in grid["ties"].values()):
        added.append(OUTSIDE)
    areas = [*dict.fromkeys(new["areas"] + added)]
    grid["areas"] = edited["areas"] if {*areas} == {*edited.get("areas", ())} else areas
    return grid, record | {OPERATORS: operators}
