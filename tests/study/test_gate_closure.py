import json

import pytest
from tieline.study.documents import Source
from tieline.study.errors import InputError
from tieline.study.grid_file import parse_grid

GRID = {"periods": 4, "period_minutes": 15, "areas": ["a"], "ties": {}}


def source(document):
    return Source("grid.json", json.dumps(document).encode())


def test_the_coordinator_is_told_of_a_gate_closure() -> None:
    assert parse_grid(source(GRID)).message().gate_closure_minutes == 0
    grid = parse_grid(source(GRID | {"gate_closure_minutes": 45}))
    assert grid.message().gate_closure_minutes == 45


@pytest.mark.parametrize("minutes", [-1, 46, "soon", None])
def test_a_gate_closure_must_leave_a_period_to_plan(minutes: object) -> None:
    with pytest.raises(InputError, match="gate_closure_minutes"):
        parse_grid(source(GRID | {"gate_closure_minutes": minutes}))


def test_no_scenario_changes_the_gate_closure() -> None:
    with pytest.raises(InputError, match=r"gate_closure_minutes.*cannot be changed"):
        parse_grid(source(GRID), source({"gate_closure_minutes": 5}))
