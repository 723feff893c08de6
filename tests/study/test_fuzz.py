"""Whatever is done to a study, it is either usable or refused with an InputError."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from tieline.area.build import study_problem
from tieline.area.problem import InfeasibleAreaError
from tieline.study import InputError, load_study

from tests.study.cases import documents, write

WORDS = st.sampled_from(["a", "b", "x", "y", "g", "", "\ud800", "\0", "from", "mw"])
SCALARS = st.none() | st.booleans() | st.integers() | st.integers(-2, 4) | st.floats() | WORDS
VALUES = st.recursive(
    SCALARS, lambda inner: st.lists(inner, max_size=3) | st.dictionaries(WORDS, inner, max_size=2)
)


def slots(node: Any) -> Iterator[tuple[Any, str | int]]:
    """Every container in a document with each of its keys."""
    if isinstance(node, dict | list):
        for key in list(node) if isinstance(node, dict) else range(len(node)):
            yield node, key
            yield from slots(node[key])


@settings(max_examples=600, deadline=None, database=None)
@given(st.data())
def test_a_damaged_study_never_crashes_its_reader(data: st.DataObject) -> None:
    files = documents()
    everywhere = [slot for document in files.values() for slot in slots(document)]
    node, key = everywhere[data.draw(st.integers(0, len(everywhere) - 1))]
    if isinstance(node, dict) and data.draw(st.integers(0, 4)) == 0:
        node[data.draw(WORDS)] = node.pop(key)
    else:
        node[key] = data.draw(SCALARS | VALUES)

    with TemporaryDirectory() as folder, suppress(InfeasibleAreaError):
        try:
            study = load_study(write(Path(folder), files))
        except InputError as error:
            assert str(error).encode().startswith(folder.encode())
            return
        study.grid.message().SerializeToString()
        for area in study.areas:
            for unit in study_problem(study, area).units:
                assert np.isfinite(unit.curve_cost).all()
                assert (np.diff(unit.curve_mw) > 0).all()
