"""A table that has set some periods of a number has not edited the others.

So a refresh takes the tables off a file, merges plain numbers, and lays the tables over the result.
"""

from collections.abc import Container
from copy import deepcopy
from typing import NamedTuple

from tieline.generate.grid_model.model import Document
from tieline.study.usual_values import NOTE, Note, Path, Usual, at, has, notes_of, notes_on, put


class Table(NamedTuple):
    series: list[Usual]
    note: Note


Tables = dict[Path, Table]


def taken_off(file: Document, skipped: Container[str] = ()) -> tuple[Document, Tables]:
    """A copy of the file as it would be without tables, apart from its `skipped` parts."""
    notes = {path: note for path, note in notes_of(file).items() if path[0] not in skipped}
    plain, tables = deepcopy(file), {path: Table(at(file, path), notes[path]) for path in notes}
    for path, note in notes.items():
        plain[NOTE].pop(".".join(path), None)
        at(plain, path[:-1])[path[-1]] = note.value
        if note.is_implied or note.value is None:
            del at(plain, path[:-1])[path[-1]]
    if plain.get(NOTE) == {}:
        del plain[NOTE]
    return plain, tables


def lay_over(file: Document, tables: Tables) -> list[Path]:
    """Returns the series whose usual value has changed. A table goes with its line or tie."""
    notes = {path: _note_now(file, path, old) for path, (_, old) in tables.items()}
    notes = {path: note for path, note in notes.items() if has(file, path[:-1])}
    for path, note in notes.items():
        fill(file, path, Table(tables[path].series, note))
    return [path for path, note in notes.items() if note.value != tables[path].note.value]


def fill(file: Document, path: Path, table: Table) -> None:
    """Give the file this series, with the note's value in the periods that no table has set."""
    series, note = table
    put(file, path, [note.value if k in note.unset else each for k, each in enumerate(series)])
    file[NOTE] = file.get(NOTE, {}) | notes_on(file, {path: note})


def _note_now(file: Document, path: Path, note: Note) -> Note:
    entry, field = at(file, path[:-1]) if has(file, path[:-1]) else {}, path[-1]
    limit_mw = entry.get("limit_mw") if path[0] == "ties" else None
    defaults = {"reverse_limit_mw": limit_mw, "emergency_limit_mw": limit_mw}
    defaults |= {"shift_degrees": 0, "in_service": 1}
    value = entry.get(field, defaults.get(field, note.value))
    return Note(note.value if isinstance(value, list) else value, note.unset, field not in entry)
