"""`load` never undoes what another command has changed. Go's tests have the rule's other cases."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from tieline.client import Coordinator, Gateway
from tieline.operations.cluster import Cluster, lineage

from tests.cluster.rig import NORTH, Done, Rig, tieline, write_json
from tests.privacy import nodes
from tests.waiting import eventually

AREA = f"areas/{NORTH}.json"


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study / "scenarios")
    with rig.running():
        yield rig


def keys(rig: Rig, area: str | None = NORTH) -> Path:
    return Cluster.open(rig.folder).organisation(area)


def load(study: Path, credentials: Path, *options: str) -> Done:
    return tieline("load", study, "--dir", credentials, "--json", *options)


def edit(path: Path, **fields: object) -> None:
    write_json(path, json.loads(path.read_bytes()) | fields)


def set_limits(study: Path, limit_mw: float) -> None:
    ties = json.loads((study / "grid.json").read_bytes())["ties"]
    edit(study / "grid.json", ties={n: tie | {"limit_mw": limit_mw} for n, tie in ties.items()})


def revise(rig: Rig, reserves: float) -> None:
    write_json(patch := rig.folder.with_name("patch.json"), {"reserves": reserves})
    assert rig("revise", patch, "--patch", "--area", NORTH).status == 0


def in_force(rig: Rig) -> Any:
    with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
        return json.loads(gateway.area().json)


def accepted_mw(rig: Rig) -> float:
    with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
        return gateway.acceptance().files[0].ties[0].limit_mw


def test_an_operator_accepts_a_tie_and_keeps_its_forecast(rig: Rig, tmp_path: Path) -> None:
    revise(rig, 1)
    for study, limit_mw in ((rig.study, 5000), (tmp_path / "copy", 6000)):
        if not study.exists():
            shutil.copytree(rig.study, study)
        set_limits(study, limit_mw)
        assert load(study, keys(rig)).json()["kept"] == [AREA]
        assert (in_force(rig)["reserves"], accepted_mw(rig)) == (1, limit_mw)


def test_a_conflict_stops_every_load_until_a_person_settles_it(rig: Rig) -> None:
    revise(rig, 1)
    edit(rig.study / AREA, reserves=2)
    set_limits(rig.study, 5000)
    before = rig("audit", "--json").json()
    load(rig.study, keys(rig)).assert_bad_input(f"--replace {AREA}", f"--keep {AREA}")
    rig("load").assert_bad_input(f"--replace {AREA}")
    up = rig("up", rig.study, "--replicas", 1, "--improve-for", 3)
    up.assert_bad_input(f"--replace {AREA}")
    rig("load", "--replace", "areas/typo.json").assert_bad_input("--replace", "typo")
    assert rig("audit", "--json").json() == before

    assert rig("load", "--keep", AREA).status == 0
    assert (rig("load").status, in_force(rig)["reserves"], accepted_mw(rig)) == (0, 1, 5000)
    edit(rig.study / AREA, reserves=3)
    assert rig("load").status == 2
    said = rig("load", "--replace", f"./{AREA}").stderr
    (copy,) = keys(rig).glob("revision-*.json")
    assert (str(copy) in said, copy.stat().st_mode & 0o077) == (True, 0)
    assert (in_force(rig)["reserves"], json.loads(copy.read_bytes())["reserves"]) == (3, 1)


def test_an_outage_is_no_conflict_and_stays(rig: Rig) -> None:
    unit = min(in_force(rig)["thermal_generators"])
    tie = min(json.loads((rig.study / "grid.json").read_bytes())["ties"])
    assert rig("outage", unit, "--area", NORTH).status == rig("outage", tie).status == 0
    edit(rig.study / AREA, reserves=2)
    set_limits(rig.study, 5000)
    assert rig("load", "--json").json()["kept"] == []
    assert in_force(rig)["reserves"] == 2
    assert unit in in_force(rig)["recorded_outages"]
    assert tie in rig("outage").stdout


@pytest.mark.parametrize("area", [None, NORTH])
def test_a_colleagues_load_stays(rig: Rig, tmp_path: Path, area: str | None) -> None:
    def scenarios() -> list[str]:
        return tieline("scenarios", "--dir", keys(rig, area), "--json").json()["scenarios"]  # type: ignore[no-any-return]

    theirs, stale = (shutil.copytree(rig.study, tmp_path / name) for name in ("theirs", "stale"))
    their_keys = shutil.copytree(keys(rig, area), tmp_path / "their-keys")
    set_limits(theirs, 5000)
    write_json(theirs / "scenarios/theirs" / AREA, {"reserves": 0})
    assert load(theirs, their_keys).json()["kept"] == []

    write_json(rig.study / "scenarios/ours" / AREA, {"reserves": 1})
    assert "grid.json" in load(rig.study, keys(rig, area)).json()["kept"]
    assert scenarios() == ["ours", "theirs"]
    shutil.rmtree(rig.study / "scenarios")
    assert (load(rig.study, keys(rig, area)).status, scenarios()) == (0, ["theirs"])
    assert "grid.json" in load(stale, keys(rig, area)).json()["kept"]
    (stale / lineage.NAME).unlink()
    unknown = stale.rename(tmp_path / "unknown")
    load(unknown, keys(rig, area)).assert_bad_input("grid.json", str(theirs), ".limit_mw")
    set_limits(rig.study, 6000)
    load(rig.study, keys(rig, area)).assert_bad_input("grid.json", str(theirs))


def test_a_load_after_a_restore_repeats_what_the_backup_lacks(rig: Rig, tmp_path: Path) -> None:
    cluster = Cluster.open(rig.folder)
    revise(rig, 1)
    nodes.back_up(gateway := cluster.replicas(NORTH)[0], backup := tmp_path / "backup")
    set_limits(rig.study, 5000)
    write_json(rig.study / "scenarios/later" / AREA, {"reserves": 0})
    assert rig("load").status == 0
    nodes.restore(gateway, backup)
    eventually(lambda: tieline("scenarios", "--dir", keys(rig)).status == 0)
    assert rig("load", "--json").json()["kept"] == [AREA]
    assert (in_force(rig)["reserves"], accepted_mw(rig)) == (1, 5000)
    with Gateway(cluster.endpoint(NORTH)) as north:
        assert [*north.scenarios().scenarios] == ["later"]
        assert not north.status().files_unconfirmed


def test_many_scenarios_that_patch_every_tie_are_loaded(tmp_path: Path) -> None:
    rig, periods = Rig(tmp_path, 1, "--replicas", 1), 192
    shutil.rmtree(rig.study)
    ties = {f"t{n}": {"from": "a", "to": "b", "limit_mw": 10, "ramp_mw": 5} for n in range(150)}
    write_json(rig.study / "grid.json", {"periods": periods, "areas": ["a", "b"], "ties": ties})
    for area in "ab":
        file = {"time_periods": periods, "demand": 0, "reserves": 0, "thermal_generators": {}}
        write_json(rig.study / f"areas/{area}.json", file)
    for n in range(40):  # As whole grids, or even as patches in one call, these would not fit.
        limits = {"limit_mw": 11 + n, "reverse_limit_mw": 11 + n}
        write_json(rig.study / f"scenarios/{n}/grid.json", {"ties": dict.fromkeys(ties, limits)})
    with rig.running(), Coordinator(Cluster.open(rig.folder).endpoint()) as coordinator:
        assert len(coordinator.scenarios().scenarios) == 40
        assert len(rig("accepted", "--area", "a", "--json").json()["files"]) == 41
