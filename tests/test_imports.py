"""What users import stays where it is, and the rest keeps to its layers."""

import subprocess
from pkgutil import resolve_name

import pytest

from tests.docs.markdown import ROOT

# Scripts, operators' solvers and nodes' files name these, so none of them may move.
PUBLIC = {
    "tieline": "BadRequestError Client RefusedError Schedule UnavailableError",
    "tieline.adapter": "Area Charge Dispatch Request Solution Solver",
    "tieline.adapter.pypsa": "PypsaSolver write_area",
    "tieline.cli": "main",
    "tieline.client": "Access ControlRoom Coordinator Endpoint Gateway TurnedAwayError",
    "tieline.generate": "Settings generate",
    "tieline.solvers.backed": "BackedRelaxation",
    "tieline.solvers.columns": "ColumnRelaxation fill_cache",
    "tieline.solvers.plain": "PlainRelaxation",
    "tieline.v1.coordinator_pb2": "Run",
}


@pytest.mark.parametrize("module", PUBLIC)
def test_the_public_names_are_where_users_expect_them(module: str) -> None:
    for name in PUBLIC[module].split():
        resolve_name(f"{module}:{name}")


def test_packages_keep_to_their_layers_and_form_no_circle() -> None:
    """The rules are in pyproject.toml."""
    done = subprocess.run(["lint-imports", "--no-cache"], cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
