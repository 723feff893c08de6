"""Whatever is done to a study, it is either usable or refused with an InputError."""

import json
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from tieline.area.model.build import study_problem
from tieline.solvers.problem import InfeasibleAreaError
from tieline.study import InputError, load_study

from tests.study.cases import documents, write

WORDS = st.sampled_from(["a", "b", "x", "y", "g", "", "\ud800", "\0", "from", "mw"])
SCALARS = st.none() | st.booleans() | st.integers() | st.integers(-2, 4) | st.floats() | WORDS
VALUES = st.recursive(
    SCALARS, lambda inner: st.lists(inner, max_size=3) | st.dictionaries(WORDS, inner, max_size=2)
)
FRAGMENTS = st.binary(max_size=4) | st.sampled_from(
    [b"e999", b"e-320", b"9" * 5000, b"[" * 5000, b"NaN", b"\\ud800", b"\xef\xbb\xbf", b"-", b"0"]
)
# `make fuzz` asks for more.
SETTINGS = settings(
    max_examples=int(os.environ.get("FUZZ_EXAMPLES", 400)), deadline=None, database=None
)


def slots(node: Any) -> Iterator[tuple[Any, str | int]]:
    """Every container in a document with each of its keys."""
    if isinstance(node, dict | list):
        for key in list(node) if isinstance(node, dict) else range(len(node)):
            yield node, key
            yield from slots(node[key])


def damage(data: st.DataObject, documents: Iterable[Any]) -> None:
    """Renames one key, or replaces one value."""
    everywhere = [slot for document in documents for slot in slots(document)]
    node, key = everywhere[data.draw(st.integers(0, len(everywhere) - 1))]
    if isinstance(node, dict) and data.draw(st.integers(0, 4)) == 0:
        node[data.draw(WORDS)] = node.pop(key)
    else:
        node[key] = data.draw(SCALARS | VALUES)


def refusal(files: dict[str, Any], scenario: str | None = None) -> InputError | None:
    """The error, which must name one of the study's files, or None if the study is usable."""
    with TemporaryDirectory() as folder, suppress(InfeasibleAreaError):
        try:
            study = load_study(write(Path(folder), files), scenario)
        except InputError as error:
            assert str(error).encode().startswith(folder.encode())
            assert error.file.endswith(".json")
            return error
        study.grid.message().SerializeToString()
        for area in study.areas:
            for unit in study_problem(study, area).units:
                assert np.isfinite(unit.curve_cost).all()
                assert (np.diff(unit.curve_mw) > 0).all()
    return None


def names_a_field(error: InputError | None) -> bool:
    """Damage to the list of areas can leave a whole file missing."""
    return not error or bool(error.field) or "cannot be read" in error.reason


@SETTINGS
@given(st.data())
def test_a_damaged_study_never_crashes_its_reader(data: st.DataObject) -> None:
    files = documents()
    for _ in range(data.draw(st.integers(1, 2))):
        damage(data, files.values())
    assert names_a_field(refusal(files))


@SETTINGS
@given(st.data())
def test_a_damaged_patch_never_crashes_its_reader(data: st.DataObject) -> None:
    name = data.draw(st.sampled_from(list(documents())))
    damage(data, [patch := documents()[name]])
    assert names_a_field(refusal(documents() | {f"scenarios/s/{name}": patch}, "s"))


@SETTINGS
@given(st.data())
def test_damaged_bytes_never_crash_the_reader(data: st.DataObject) -> None:
    name = data.draw(st.sampled_from(list(documents())))
    text = json.dumps(documents()[name]).encode()
    start, length = data.draw(st.integers(0, len(text))), data.draw(st.integers(0, 4))
    refusal(documents() | {name: text[:start] + data.draw(FRAGMENTS) + text[start + length :]})
