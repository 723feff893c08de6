"""Flows round a loop of ties, with the real solvers."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Rehearsal, Setting, rehearse
from bench.suite.circulation import circulating_percent
from tests.catalogue import TINY

PARALLEL = {"from": "north", "to": "south", "limit_mw": 500}


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    """The cheap north can send all that the south needs, on either of two ties."""
    TINY["pair"].study.write(tmp_path / "study")
    grid = json.loads((tmp_path / "study/grid.json").read_bytes())
    write_json(tmp_path / "study/grid.json", grid | {"ties": {"one": PARALLEL, "two": PARALLEL}})
    return tmp_path / "study"


def run(
    folder: Path, negotiator: Path, tie_two: dict[str, Any], base: Rehearsal | None = None
) -> tuple[Rehearsal, list[float]]:
    write_json(folder / "scenarios/changed/grid.json", {"ties": {"two": tie_two}})
    played = rehearse(
        load_study(folder, "changed"), Setting(negotiator, base=base, improve_for_s=1)
    )
    assert played.result, played.reason
    return played, list(played.result.flows_mw["two"])


def test_an_opposing_flow_goes_as_soon_as_nothing_forces_it(folder: Path, negotiator: Path) -> None:
    forced, flows_mw = run(folder, negotiator, {"limit_mw": -200, "reverse_limit_mw": 500})
    assert flows_mw == pytest.approx([-200] * 4, abs=0.01)
    assert forced.result
    assert circulating_percent(load_study(folder), forced.result, 0) > 50

    _, flows_mw = run(folder, negotiator, {"limit_mw": 500}, base=forced)
    assert min(flows_mw) > -0.01


def test_an_opposing_flow_goes_as_fast_as_its_ramp_allows(folder: Path, negotiator: Path) -> None:
    _, flows_mw = run(folder, negotiator, {"flow_t0_mw": -300, "ramp_mw": 120})
    assert np.minimum(flows_mw, 0) == pytest.approx([-180, -60, 0, 0], abs=0.01)


def test_an_opposing_flow_stays_if_it_relieves_a_line(folder: Path, negotiator: Path) -> None:
    """The south is the cheaper here. Its unit reaches its load only by way of the north."""
    north, south = (json.loads(file.read_bytes()) for file in sorted(folder.glob("areas/*")))
    for point in north["thermal_generators"]["unit-1"]["piecewise_production"]:
        point["cost"] *= 10
    south["network"] = {
        "load_share": {"a": 1, "b": 0},
        "lines": {"weak": {"from": "a", "to": "b", "reactance": 0.1, "limit_mw": 10}},
        "generator_bus": {"unit-1": "b"},
        "tie_bus": {"one": "a", "two": "b"},
    }
    write_json(folder / "areas/north.json", north)
    write_json(folder / "areas/south.json", south)
    _, flows_mw = run(folder, negotiator, {"limit_mw": 500})
    assert max(flows_mw) < -79
