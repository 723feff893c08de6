"""Areas that leave a running cluster, by `tieline load` and by the runbook."""

import json
import shutil
from pathlib import Path

import pytest
from tieline.study import read_result

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, tieline, write_json

COAST, ISLE = "coast", "isle"


def write_study(rig: Rig, *areas: str) -> None:
    """The north has the cheap unit, and a tie to each area but the isle."""
    shutil.rmtree(rig.study)
    ties = {a: {"from": NORTH, "to": a, "limit_mw": 40} for a in areas if a not in (NORTH, ISLE)}
    grid = {"periods": 4, "period_minutes": 60, "areas": areas, "ties": ties}
    write_json(rig.study / "grid.json", grid)
    for area in areas:
        units = {"unit": unit_document(0, 400, 10 if area == NORTH else 50)}
        series = {"time_periods": 4, "demand": 150, "reserves": 0}
        write_json(rig.study / f"areas/{area}.json", series | {"thermal_generators": units})


def test_runs_commit_without_areas_that_have_left(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig, NORTH, BASIN, COAST, ISLE)
    coordination, keys = (rig.folder / "credentials" / name for name in ("coordination", "areas"))
    with rig.running():
        rig.commit()
        first = rig.schedule()

        # The isle has no ties, so even a run that keeps the past does without it. It is down, too.
        rig.kill(f"{ISLE}-gateway-0")
        write_study(rig, NORTH, BASIN, COAST)
        assert rig("load", "--json").json()["loaded"] == ["grid", NORTH, BASIN, COAST]
        assert ISLE not in rig.run("--from-period", 2).json()["solves"]
        rig.schedule("--version", 1, "--out", old := rig.new_result())
        assert {*read_result(old).plan_json} == {NORTH, BASIN, COAST, ISLE}
        rig.kill(f"{ISLE}-gateway-0", f"{ISLE}-worker-0")
        assert rig("status").status == 0

        # The coast has a tie, and each party acts with its own keys.
        write_study(rig, NORTH, BASIN)
        tieline("load", rig.study, "--dir", coordination).assert_bad_input(COAST, "tieline leave")
        assert tieline("leave", "--dir", keys / COAST).status == 0
        assert tieline("load", rig.study, "--dir", coordination).status == 0
        rig.run("--from-period", 2).assert_bad_input(f"{COAST} has left")
        assert rig.run().json()["version"] == 3
        assert rig.schedule("--node", f"{COAST}-gateway-0") == {"version": 3, "flows": {}}
        assert tieline("party", "expel", coordination, "--area", COAST).status == 0
        assert rig("load").status == 0
        assert rig.commit() == 4
        assert rig.schedule("--version", 1) == first
        own = tieline("schedule", "--dir", keys / COAST, "--version", 1, "--json").json()
        assert own["flows"] == {COAST: first["flows"][COAST]}


@pytest.mark.parametrize("keys", ["", "credentials/coordination"])
def test_an_area_is_removed_without_its_consent_only_once_it_is_fenced(tmp_path, keys):
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig, NORTH, BASIN, COAST)
    load = ("load", rig.study, "--dir", rig.folder / keys)
    with rig.running():
        rig.commit()
        rig.kill(f"{COAST}-gateway-0")
        coordination = rig.folder / "credentials/coordination"
        assert tieline("party", "expel", coordination, "--area", COAST).status == 0
        tieline(*load, "--fenced", COAST).assert_bad_input("still among the areas")
        write_study(rig, NORTH, BASIN)
        tieline(*load).assert_bad_input(f"--fenced {COAST}")
        for _ in range(2):
            assert tieline(*load, "--fenced", COAST).status == 0
        assert rig.run().json()["version"] == 2
        assert f"without their consent: {COAST}" in tieline("audit", "--dir", coordination).stdout


def test_an_area_that_returns_is_given_what_the_study_has_changed_meanwhile(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    own = rig.study / f"areas/{BASIN}.json"

    def load(*areas: str, demand: int, patched: bool) -> None:
        write_study(rig, *areas)
        write_json(rig.study / f"scenarios/cold/areas/{NORTH}.json", {"demand": 160})
        if BASIN in areas:
            write_json(own, json.loads(own.read_bytes()) | {"demand": demand})
        if patched:
            write_json(rig.study / f"scenarios/cold/areas/{BASIN}.json", {"demand": 300})
        rig("load", "--json").json()

    write_study(rig, NORTH, BASIN, COAST)
    with rig.running():
        load(NORTH, BASIN, COAST, demand=170, patched=True)
        load(NORTH, COAST, demand=170, patched=False)
        load(NORTH, BASIN, COAST, demand=200, patched=False)
        for scenario in (None, "cold"):
            rig.run(*(["--scenario", scenario] if scenario else [])).json()
            rig.schedule("--out", result := rig.new_result())
            rig.assert_valid(result, scenario)
