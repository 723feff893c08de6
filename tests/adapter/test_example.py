"""The worked example, in runs on a real cluster."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from tests.adapter.example import EXAMPLE, example_study, patch_file
from tests.cluster.rig import Rig, tieline, write_json


@pytest.fixture
def rig(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Rig]:
    monkeypatch.setenv("PYTHONPATH", f"{EXAMPLE}:{EXAMPLE.parents[1]}")
    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study = example_study(tmp_path / "example")
    yield rig
    rig("down")


def run(rig: Rig, *options: object) -> tuple[Path, Any]:
    """The result folder, and the valley's plan."""
    rig.run("--out", out := rig.new_result(), *options).json()
    return out, json.loads((out / "dispatch" / "valley.json").read_bytes())["series"]


def test_it_is_short_and_the_guide_links_to_it() -> None:
    code = (EXAMPLE / "valley.py").read_text()
    assert len(code.splitlines()) < 60
    assert "examples/valley/valley.py" in (EXAMPLE.parents[1] / "docs" / "solvers.md").read_text()


def test_runs_that_agree_and_runs_that_must_be_refused(rig: Rig, tmp_path: Path) -> None:
    scenarios = {
        "cold": {"demand_mw": [90, 80, 100, 140, 200, 200, 180, 150]},
        "famine": {"demand_mw": 450},
    }
    for name, patch in scenarios.items():
        write_json(rig.study / "scenarios" / name / "areas" / "valley.json", patch)
    write_json(rig.study / "scenarios/famine/areas/town.json", {"demand": 500})
    rig.up()
    first, day_ahead = run(rig)
    rig.assert_valid(first)
    assert day_ahead["lake_mwh"][-1] == pytest.approx(0, abs=0.01)  # water is free, so all is used
    assert run(rig)[1] == day_ahead

    later, intraday = run(rig, "--scenario", "cold", "--from-period", 4)
    rig.assert_valid(later, "cold")
    assert intraday["lake_mwh"][:4] == day_ahead["lake_mwh"][:4]

    famine = rig.run("--scenario", "famine").json(3)["reason"]
    assert "no agreement exists" in famine
    assert "a dearer one is not ruled out, since the solver of valley" in famine

    write_json(typo := tmp_path / "typo.json", {"demand_mw": [1, 2]})
    rig("revise", typo, "--patch", "--area", "valley").assert_bad_input("8 periods")
    assert rig("report", 1, "--area", "valley", "--json").json()["cost"] > 0


def test_a_plan_that_breaks_its_own_solvers_rules_is_refused(rig: Rig) -> None:
    broken = {"solver": "tests.adapter.gallery:BreaksItsOwnRules", "gas": {"min_mw": 199}}
    patch_file(rig.study / "areas" / "valley.json", broken)
    rig.up()
    refused = rig.run()
    assert refused.json(3)["latest_version"] == 0
    assert "the gas plant is outside its range" in refused.stdout + refused.stderr


def test_a_solver_that_proves_little_conforms_and_its_run_ends(rig: Rig) -> None:
    patch_file(rig.study / "areas/valley.json", {"solver": "tests.adapter.gallery:ProvesLittle"})
    assert tieline("conform", rig.study, "valley").status == 0
    rig.up()
    report = rig.run("--out", out := rig.new_result()).json()
    assert report["gap_bound"] > 0.99e9
    rig.assert_valid(out)


def test_the_lake_is_carried_when_the_horizon_rolls(rig: Rig) -> None:
    start, demand_mw = "2030-01-01T00:00Z", [90, 80, 100, 140, 160, 150, 130, 100, 61, 62, 63, 64]
    patch_file(rig.study / "grid.json", {"start": start})
    patch_file(rig.study / "areas" / "valley.json", {"start": start, "demand_mw": demand_mw})
    town = {
        "start": start,
        "time_periods": 16,
        "demand": [260, 240, 300, 460, 560, 540, 440, 320] * 2,
    }
    patch_file(rig.study / "areas" / "town.json", town)
    rig.up()
    _, before = run(rig)
    out, after = run(rig, "--start", "2030-01-01T04:00Z")

    flows = json.loads((out / "schedule.json").read_bytes())["flows"]
    needed_mwh = sum(demand_mw[4:]) + sum(flows["pass"]) - sum(flows["tunnel"])
    water_mwh = before["lake_mwh"][3] - after["lake_mwh"][-1]
    assert 0 < water_mwh < 700
    assert sum(after["gas_mw"]) + water_mwh == pytest.approx(needed_mwh, abs=0.5)
    rig.run("--start", "2030-01-01T05:00Z").assert_bad_input("valley.json", "13 periods")
