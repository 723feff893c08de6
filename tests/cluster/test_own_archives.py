"""By default each replica keeps every old version in its data_dir, and loses none of them."""

import shutil
import subprocess
from pathlib import Path

import pytest
from tieline.client import Gateway
from tieline.operations.cluster import Cluster, processes
from tieline.operations.programs import program

from tests.cluster.rig import NORTH, Rig, tieline
from tests.privacy import nodes
from tests.waiting import eventually

VERSIONS = (1, 2, 3)
GROUPS = (None, NORTH)


pytestmark = pytest.mark.xdist_group("own archives")


class Archiving(Rig):
    before: list[object]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """It is running, with every version but the last in each replica's archive."""
    rig = Archiving(tmp_path_factory.mktemp("own"), 1, "--workers", 1)
    with rig.running():
        assert [rig.commit() for _ in VERSIONS] == list(VERSIONS)
        rig.before = everything(rig)
        for replica in replicas(rig):
            nodes.stop(replica)
            nodes.configure(replica, archive={"keep": 1})
        rig.up()
        await_every_file(rig)
        yield rig


def replicas(rig):
    return [replica for area in GROUPS for replica in Cluster.open(rig.folder).replicas(area)]


def files_of(replica):
    found = replica.data_dir.glob("archive/*/*/*.gz")
    return sorted(found, key=lambda path: path.parts[-2:])


def party_status(rig, area):
    return tieline("party", "status", Cluster.open(rig.folder).organisation(area))


def await_files(replica, ending):
    count = (len(VERSIONS) - 1) * 3
    eventually(lambda: len(list(replica.data_dir.glob(f"archive/*/*/*.{ending}"))) >= count)


def await_every_file(rig):
    for replica in replicas(rig):
        await_files(replica, "gz")
    eventually(lambda: all(party_status(rig, area).status == 0 for area in GROUPS))


def everything(rig):
    runs = rig("runs", "--json").json()
    return [*(read(rig, version) for version in VERSIONS), runs]


def read(rig, version):
    with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
        return rig.schedule("--version", version), gateway.plan_with_files(version)


def maintain(*words):
    command = [program("tielined"), *words]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


def test_replicas_replace_lost_disks_and_damaged_files_from_each_other(rig):
    cluster = Cluster.open(rig.folder)
    for area in GROUPS:
        emptied, damaged, _ = cluster.replicas(area)
        nodes.stop(emptied)
        shutil.rmtree(emptied.data_dir)
        processes.start(emptied)
        for path in files_of(damaged):
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 4
            path.write_bytes(content)
    for area in GROUPS:  # Nobody reads them meanwhile.
        await_files(cluster.replicas(area)[1], "damaged")
    await_every_file(rig)
    for area in GROUPS:
        nodes.stop(cluster.replicas(area)[2])
    assert everything(rig) == rig.before
    rig.up()


def test_a_backup_gathers_the_files_and_a_restore_spreads_them(rig, tmp_path: Path):
    cluster = Cluster.open(rig.folder)
    for area in GROUPS:
        first, *others = cluster.replicas(area)
        nodes.stop(first)
        shutil.rmtree(first.data_dir)
        backup = tmp_path / f"backup-{area}"
        assert maintain("backup", first.config, backup).returncode == 0
        for replica in others:
            nodes.stop(replica)
            shutil.rmtree(replica.data_dir)
        assert (done := maintain("restore", first.config, backup)).returncode == 0, done.stderr
        rig.up()
        eventually(lambda: rig("confirm").status == 0)
    await_every_file(rig)
    for area in GROUPS:
        nodes.stop(cluster.replicas(area)[0])
    assert everything(rig) == rig.before
    rig.up()


@pytest.mark.in_order  # It loses the first plan for good.
def test_a_file_that_no_replica_has_is_reported_until_a_person_gives_it_up(rig, tmp_path: Path):
    group = Cluster.open(rig.folder).replicas(NORTH)
    for replica in group:
        files_of(replica)[0].unlink()  # the first plan
    eventually(lambda: party_status(rig, NORTH).status != 0)
    eventually(lambda: "lost-through-1" in rig("status").stdout)
    assert "no replica has given" in maintain("backup", group[0].config, tmp_path / "b").stderr

    (files_of(group[0])[0].parents[1] / "lost-through-1").touch()
    eventually(lambda: party_status(rig, NORTH).status == 0)
    assert maintain("backup", group[1].config, tmp_path / "b").returncode == 0
    assert read(rig, 2) == rig.before[1]


@pytest.mark.in_order  # It does away with the replicas' own archives.
def test_a_group_can_change_to_a_shared_folder(rig):
    cluster = Cluster.open(rig.folder)
    for replica in replicas(rig):
        nodes.stop(replica)
        shared = nodes.shared_archive(cluster, replica.area)
        nodes.configure(replica, archive={"dir": str(shared), "keep": 1})
    rig.up()
    latest = rig.commit()
    for area in GROUPS:
        eventually((nodes.shared_archive(cluster, area) / f"version/{latest - 1:012}.gz").exists)
    for replica in replicas(rig):
        shutil.rmtree(replica.data_dir / "archive")
    assert [read(rig, 2), read(rig, 3)] == rig.before[1:3]
