"""No version rests on stale files: not after an overtaking run, and not after a restore."""

import json
from collections.abc import Iterator

import pytest
from tieline.client import ControlRoom
from tieline.operations.cluster import Cluster

from tests.cluster.rig import NORTH, Rig, tieline, write_json
from tests.privacy import nodes
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("revisions")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("revisions"), 1, "--replicas", 1).running() as rig:
        yield rig


def units_of(rig: Rig, version: int) -> dict[str, list[float]]:
    rig.schedule("--version", version, "--out", out := rig.new_result())
    plan = json.loads((out / f"dispatch/{NORTH}.json").read_bytes())
    return {name: unit["mw"] for name, unit in plan["thermal"].items()}


def test_a_run_that_is_overtaken_takes_an_outage_that_was_loaded_meanwhile(rig: Rig) -> None:
    units = units_of(rig, rig.commit())
    unit = min((name for name, mw in units.items() if mw[-1]), key=lambda name: units[name][-1])
    with rig.paused(f"{NORTH}-worker-0"):
        # On unchanged data it would need one call, which the paused worker may hold already.
        slow = rig.start_run("--key", "slow", "--scenario", "cold-snap", deadline=600)
        # The north has copied its files by the time that its neighbour has answered.
        eventually(lambda: any(rig.under_way("slow").progress.solves.values()))
        assert rig("outage", unit, "--area", NORTH, "--from", 7).status == 0
        urgent = rig.start_run("--key", "urgent")  # Its deadline is earlier, so it is served first.
        rig.under_way("urgent")
    versions = [run.wait().json()["version"] for run in (urgent, slow)]
    assert versions == sorted(versions)
    for version in versions:
        assert units_of(rig, version)[unit][-1] == 0
    assert rig("outage", unit, "--area", NORTH, "--over").status == 0


def test_a_restored_coordinator_keeps_its_archive_and_waits_for_its_files(rig: Rig) -> None:
    cluster = Cluster.open(rig.folder)
    replica, archive = cluster.replicas(None)[0], nodes.shared_archive(cluster, None)
    nodes.stop(replica)
    nodes.configure(replica, archive={"dir": str(archive), "keep": 1})
    rig.up()
    nodes.back_up(replica, backup := replica.folder / "backup")
    grid = json.loads((rig.study / "grid.json").read_text())
    tie = next(iter(grid["ties"]))
    grid["ties"][tie] |= {"limit_mw": 1, "reverse_limit_mw": 1, "ramp_mw": 10_000}
    write_json(rig.study / "grid.json", grid)
    assert rig("load").status == 0
    archived, rebuilt = rig.commit(), rig.commit()
    eventually(lambda: list(archive.glob("run/*.gz"))[archived - 1 :])
    files = {path: path.read_bytes() for path in archive.rglob("*.gz")}
    with ControlRoom(cluster.endpoint()) as room:
        detail = room.detail(archived)

    nodes.restore(replica, backup)
    assert "restored from a backup" in rig.up().stderr
    refused = rig.run().json(3)
    assert (refused["refusal"], refused["latest_version"]) == ("files_unconfirmed", rebuilt)
    for keys in (rig.folder, rig.folder / "credentials/coordination"):
        (obstacle,) = tieline("status", "--dir", keys, "--json").json(4)["obstacles"]
        assert "tieline load" in obstacle
    assert rig("load").status == 0
    assert max(map(abs, rig.schedule("--version", rig.commit())["flows"][tie])) <= 1

    eventually(lambda: list(archive.glob(f"basis/*{rebuilt}.gz")))
    assert {path: path.read_bytes() for path in files} == files
    with ControlRoom(cluster.endpoint()) as room:
        assert room.detail(archived).SerializeToString() == detail.SerializeToString()
    for version in (archived, rebuilt):
        for command in (["export"], ["report", "--area", NORTH]):
            done = rig(*command, version)
            assert done.status == 0, done.stderr
    assert rig("diff", archived, rebuilt).status == 0


def test_a_restored_gateway_waits_for_its_operator(rig: Rig) -> None:
    replica = Cluster.open(rig.folder).replicas(NORTH)[0]
    operator = ("--dir", rig.folder / "credentials/areas" / NORTH)
    nodes.back_up(replica, backup := replica.folder / "backup")
    nodes.restore(replica, backup)
    rig.up()
    assert rig.run().json(3)["reason"].startswith(f"{NORTH} was restored from a backup")
    for keys in (operator, ("--dir", rig.folder / "credentials/coordination")):
        (obstacle,) = tieline("status", *keys, "--json").json(4)["obstacles"]
        assert obstacle.startswith(f"{NORTH} was restored from a backup")
    write_json(patch := rig.folder / "later.json", {"x-note": "revised after the backup"})
    assert tieline("revise", patch, "--patch", "--area", NORTH, *operator).status == 0
    assert rig.run().json(3)["reason"].startswith(f"{NORTH} was restored from a backup")
    assert tieline("confirm", *operator, "--json").json() == {"confirmed": [NORTH]}
    rig.commit()
