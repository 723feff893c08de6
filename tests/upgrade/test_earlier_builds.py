"""What earlier builds stored opens whole, and runs follow."""

import json
import re
import shlex
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from tieline.client import Gateway
from tieline.operations.cluster import Node, processes

from tests.cluster.rig import write_json
from tests.conftest import ROOT
from tests.privacy import nodes
from tests.upgrade.fixture import (
    BUILDS,
    Fixture,
    assert_has_all_of,
    files_of,
    stored_files,
    unpacked,
)
from tests.upgrade.make_fixture import FORECAST, VERSIONS
from tests.waiting import eventually


def builds(*names: str) -> list[object]:
    return [pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in names]


@pytest.fixture(params=builds(*BUILDS))
def old(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Fixture]:
    with unpacked(request.param, tmp_path) as fixture:
        yield fixture


def test_a_cluster_comes_up_whole(old: Fixture) -> None:
    replicas = [node for node in old.cluster.nodes if node.role != "worker"]
    disks = [stored_files(replica, "member") for replica in replicas]
    old.up()

    assert [stored_files(replica, "before-upgrade") for replica in replicas] == disks
    old.assert_whole()
    assert old("schedule", "--version", 1, "--out", old.root / "first").status == 0
    assert_has_all_of(files_of(old.root / "first"), old.recorded(1))
    for replica in old.cluster.replicas(None):
        latest = old("schedule", "--node", replica.name, "--json").json()
        assert_has_all_of({"schedule": latest}, {"schedule": old.recorded(VERSIONS)["schedule"]})
    old.run("--key", "what-if", "--what-if", "--out", old.root / "what-if")
    assert_has_all_of(files_of(old.root / "what-if"), old.recorded("what-if"))

    runs = {run["key"]: run for run in old("runs", "--json").json()["runs"]}
    for run in old.answers["runs"]["runs"]:
        assert all(runs[run["key"]][field] == run[field] for field in ("run", "outcome", "version"))
    assert (runs["open"]["outcome"], runs["open"]["latest_version"]) == ("refused", VERSIONS)
    assert old.run("--key", "day-ahead")["version"] == 1  # from the archive
    outages = old("outage", "--area", "south", "--json").json()
    assert outages["revision"] == old.answers["outages"]["revision"]

    shutil.move(old.folder / "archive", old.root / "unmounted")
    old.assert_a_run_follows()
    storm = old.result(old.run("--from-period", 0, "--scenario", "storm")["version"])
    assert max(storm["schedule"]["flows"]["north-east"]) == pytest.approx(15)

    if old.build == "a60cfe41":  # It knew its folder by the path, which unpacking has changed.
        assert old("load").status == 0
    north = old.study / "areas/north.json"
    write_json(north, json.loads(north.read_bytes()) | {"reserves": 7})
    assert old("load").status == 0
    for area, reserves in {"north": 7, "east": [9] * FORECAST}.items():  # The latter was revised.
        with Gateway(old.cluster.endpoint(area)) as gateway:
            assert json.loads(gateway.area().json)["reserves"] == reserves


def test_backups_are_restored_where_every_disk_is_lost(old: Fixture) -> None:
    if old.build not in ("eb95a54", "5489f1a"):  # Their backups left the archive out.
        for file in list((old.folder / "archive").rglob("*.gz")):
            file.unlink()
    old.restore(None, "latest", f"--give-up={VERSIONS}")
    for area in old.cluster.areas:
        old.restore(area, "latest")
    old.up()
    assert old("confirm").status == 0
    old.assert_whole()
    old.assert_a_run_follows()


def test_a_coordinators_old_backup_is_restored_after_the_upgrade(old: Fixture) -> None:
    old.up()
    old.assert_a_run_follows()
    newest = old.result(VERSIONS + 1)
    processes.stop(processes.find(old.cluster.replicas(None)).values())
    old.restore(None, "early")
    old.up()
    assert old("confirm").status == 0
    old.assert_whole()
    assert old.result(VERSIONS + 1) == newest
    assert old.run("--from-period", 0, "--out", old.root / "next")["version"] == VERSIONS + 2
    first_mw = files_of(old.root / "next")["schedule"]["flows"]["north-south"][0]
    assert first_mw == pytest.approx(newest["schedule"]["flows"]["north-south"][0], abs=0.5)


@pytest.mark.parametrize("old", builds("eb95a54", "5489f1a", "8262d353"), indirect=True)
def test_a_replica_waits_for_the_archive_with_its_disk_unchanged(old: Fixture) -> None:
    """Later formats are migrated without it."""
    replicas = old.cluster.replicas("north")
    disks = [stored_files(replica, "member") for replica in replicas]
    archive = nodes.shared_archive(old.cluster, "north")
    shutil.move(archive, old.root / "unmounted")
    for replica in replicas:
        processes.start(replica)
    eventually(lambda: all("Mount the archive" in replica.log.read_text() for replica in replicas))
    assert [stored_files(replica, "member") for replica in replicas] == disks

    shutil.move(old.root / "unmounted", archive)
    old.up()
    old.assert_a_run_follows()


@pytest.mark.xdist_group("5489f1a")  # Its stores need the most steps.
def test_a_migration_outlasts_kills_and_a_replica_that_comes_back_with_its_old_disk(
    tmp_path: Path,
) -> None:
    with unpacked("5489f1a", tmp_path) as old:
        replicas = old.cluster.replicas(None)
        disks = [stored_files(replica, "member") for replica in replicas]
        for step in ("a copy of it is kept", "joining the group", "term began"):
            kill_at(step, replicas)
        old.up()
        assert [stored_files(replica, "before-upgrade") for replica in replicas] == disks
        old.assert_a_run_follows()

        late = replicas[0]
        processes.stop(processes.find([late]).values())
        shutil.rmtree(late.data_dir / "member")
        (late.data_dir / "before-upgrade").rename(late.data_dir / "member")
        old.up()
        asked = eventually(lambda: old("schedule", "--node", late.name, "--json").stdout)
        assert json.loads(asked)["version"] == VERSIONS + 1
        old.assert_whole()


@pytest.mark.xdist_group("a60cfe41")
def test_undoing_an_upgrade_does_not_go_back_to_before_an_earlier_one(tmp_path: Path) -> None:
    procedure = (ROOT / "docs/runbook.md").read_text().split("## Upgrade\n")[1]
    before_stopping = procedure.split("systemctl stop")[0]
    with unpacked("a60cfe41", tmp_path) as old:
        old.up()
        old.assert_a_run_follows()
        replicas = [node for node in old.cluster.nodes if node.role != "worker"]

        for command in re.findall(r"```sh\n([^`]*)```", before_stopping):
            here = command.replace("/var/lib/tieline", shlex.quote(str(old.folder / "nodes")))
            assert here != command, "it would run outside the test's folder"
            subprocess.run(["sh", "-ec", here], check=True)
        processes.stop(processes.find(replicas).values())
        for replica in replicas:  # The undo
            if (copy := replica.data_dir / "before-upgrade").exists():
                shutil.rmtree(replica.data_dir / "member")
                copy.rename(replica.data_dir / "member")
        old.up()
        assert old("schedule", "--json").json()["version"] == VERSIONS + 1


def kill_at(step: str, replicas: list[Node]) -> None:
    for replica in replicas:
        replica.log.unlink(missing_ok=True)
    started = [processes.start(replica) for replica in replicas]
    eventually(lambda: any(f'{step}"' in replica.log.read_text() for replica in replicas))
    for process in started:
        process.kill()
    eventually(lambda: not processes.find(replicas))


@pytest.mark.xdist_group("8262d353")
def test_an_edit_before_the_first_load_undoes_no_old_revision(tmp_path: Path) -> None:
    with unpacked("8262d353", tmp_path) as old:
        east = old.study / "areas/east.json"
        write_json(east, json.loads(east.read_bytes()) | {"reserves": 7})
        assert "--replace areas/east.json" in old("up", old.study).stderr
        assert old("load").status == 2
        with Gateway(old.cluster.endpoint("east")) as gateway:
            assert json.loads(gateway.area().json)["reserves"] == [9] * FORECAST
            assert old("load", "--replace", "areas/east.json").status == 0
            assert json.loads(gateway.area().json)["reserves"] == 7
        (kept,) = old.folder.glob("credentials/areas/east/revision-*.json")
        assert json.loads(kept.read_bytes())["reserves"] == [9] * FORECAST
