"""Importing again. What the operator has changed stays, and the rest follows the new model.

This is a three-way merge of the file as it is, with what the last import and this one made.
"""

from collections.abc import Iterator
from typing import Any

from tieline.generate.grid_model.model import OUTSIDE, Document
from tieline.study.grid_document import is_implied
from tieline.study.usual_values import NOTE, Path, Usual, at, has, notes_on, put, usual_values

_ABSENT: Any = object()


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


def likelier_origin(last: Document, older: Document, edited: Document) -> Document:
    """Of two imports that a file may descend from, each field as in the one that it agrees with."""
    origin = {}
    for key in {**last, **older}:
        new, old, own = (each.get(key, _ABSENT) for each in (last, older, edited))
        if all(isinstance(each, dict) for each in (new, old, own)):
            new = likelier_origin(new, old, own)
        elif own == old or (new is _ABSENT and isinstance(own, dict)):
            new = old
        if new is not _ABSENT:
            origin[key] = new
    return origin


def follow_usual_values(last: Document, file: Document, new: Document) -> None:
    """A table that set some periods of a number has not edited the others."""
    for path, usual in usual_values(file).items():
        if has(last, path) and has(new, path) and at(last, path) == usual != at(new, path):
            replace_usual_value(file, path, usual, at(new, path))


def replace_usual_value(file: Document, path: Path, usual: Usual, now: float) -> None:
    put(file, path, [now if value == usual else value for value in at(file, path)])
    file[NOTE] |= notes_on(file, {path: now})


def differences(own: Document, model: Document, within: str) -> Iterator[str]:
    """The model's fields that a file has otherwise, unless as a series, and its further lines."""
    for key in {**model, **own}:
        mine, made = own.get(key, _ABSENT), model.get(key, _ABSENT)
        is_the_models = made is not _ABSENT or within.endswith(".lines.")
        if isinstance(mine, dict) and isinstance(made, dict):
            yield from differences(mine, made, f"{within}{key}.")
        elif mine != made and is_the_models and not isinstance(mine, list):
            yield within + key


def merged_grid(last: Document, edited: Document, new: Document, kept: list[str]) -> Document:
    """A tie whose neighbour has joined or left is another tie, to which no edit applies."""

    def comparable(grid: Document) -> Document:
        ties = {
            name: tie
            for name, tie in grid.get("ties", {}).items()
            if all(tie.get(end) == new["ties"].get(name, tie).get(end) for end in ("from", "to"))
        }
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
    grid = merged(comparable(last), comparable(edited), new, kept)
    if any(tie.get("to") == OUTSIDE for tie in grid["ties"].values()):
        added.append(OUTSIDE)
    areas = [*dict.fromkeys(new["areas"] + added)]
    return grid | {"areas": edited["areas"] if {*areas} == {*edited.get("areas", ())} else areas}
