"""What is given for an own solver is used or rejected."""

import json
from pathlib import Path
from typing import Any

import pytest
from tieline.adapter import Area
from tieline.adapter.pypsa.file import NetworkFile
from tieline.cli.options import programs
from tieline.client import BadRequestError
from tieline.study import InputError, load_study

from tests.adapter.example import ENGINES, engines_study
from tests.cluster.rig import tieline

MODEL = (ENGINES / "areas/valley.lp").read_text()


@pytest.mark.parametrize("place", ["areas/valley.lp", "valley.LP", "models/dry.mps"])
@pytest.mark.parametrize("patch", [None, {"typical_price": 60}, {"model_file": "dry.lp"}])
def test_a_scenarios_model(tmp_path: Path, place: str, patch: Any) -> None:
    areas = engines_study(tmp_path) / "scenarios/dry/areas"
    areas.mkdir(parents=True)
    if patch:
        (areas / "valley.json").write_text(json.dumps(patch))
        (areas / patch.get("model_file", "x-draft.lp")).write_text(MODEL)
    load_study(tmp_path, "dry")
    (stray := areas.parent / place).parent.mkdir(exist_ok=True)
    stray.write_text(MODEL)
    with pytest.raises(InputError, match=f"{place}.*is not used"):
        load_study(tmp_path, "dry")


def test_a_second_program_for_one_area() -> None:
    with pytest.raises(BadRequestError, match="'a' is given twice"):
        programs(["a=true", "a=false"])


def test_a_claim_of_one_bus_that_the_network_contradicts() -> None:
    file = {"solver": "pypsa", "buses": {"a": {}, "b": {}}, "tie_bus": {"x": "a", "y": "b"}}
    with pytest.raises(ValueError, match="several buses"):
        NetworkFile.read(Area(file | {"single_bus": True}, ["x", "y"], 1, 0, 1, {}))


def test_a_program_for_an_area_that_is_to_imitate_one(tmp_path: Path) -> None:
    engines = "--engine", "town=true", "--engine", "quarry=true"
    done = tieline("up", ENGINES, "--dir", tmp_path / "cluster", *engines, "--bids-only", "town")
    assert (done.status, "'town' also has an --engine" in done.stderr) == (2, True)
