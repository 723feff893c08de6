"""Who can read a backup: the group's replicas and the holder of `party/`, and nobody else."""

import gzip
import shutil
import subprocess
from contextlib import suppress

import pytest
from tieline.operations.cluster import Cluster
from tieline.operations.party.party import Party
from tieline.operations.programs import program

from tests.cluster.rig import NORTH, Rig
from tests.privacy import nodes

pytestmark = pytest.mark.xdist_group("backup keys")


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    """The north's replicas, its party, and a backup that the first replica has written."""
    folder = tmp_path_factory.mktemp("keys")
    with Rig(folder, 1, "--replicas", 3).running() as rig:
        cluster = Cluster.open(rig.folder)
        rig.commit()
        nodes.back_up(cluster.replicas(NORTH)[0], backup := folder / "backup")
    return cluster.replicas(NORTH), Party(cluster.organisation(NORTH)), backup


def restore(replica, backup, *options, keys=b""):
    shutil.rmtree(replica.data_dir, ignore_errors=True)
    command = [*map(str, (program("tielined"), "restore", *options, replica.config, backup))]
    return subprocess.run(command, input=keys, capture_output=True, check=False)


def test_a_backup_shows_nothing_without_a_key(stopped):
    content = stopped[2].read_bytes()
    assert content.startswith(b"age-encryption.org/v1\n")
    with suppress(gzip.BadGzipFile):
        content = gzip.decompress(content)
    assert NORTH.encode() not in content


def test_every_replica_restores_it_with_its_own_key(stopped):
    replicas, _, backup = stopped
    assert [restore(replica, backup).stderr for replica in replicas] == [b""] * 3


def test_a_damaged_backup_is_refused(stopped, tmp_path):
    (replica, *_), _, backup = stopped
    whole = backup.read_bytes()
    middle = len(whole) // 2
    for content in (whole[:-1], whole[:40], whole[:middle] + bytes(8) + whole[middle + 8 :]):
        (damaged := tmp_path / "damaged").write_bytes(content)
        assert b"cannot be read" in restore(replica, damaged).stderr
        assert not (replica.data_dir / "member").exists()


@pytest.mark.in_order  # It replaces a replica's key, and the party's.
def test_a_new_machine_restores_it_with_the_partys_keys_even_after_rotations(stopped):
    (*_, replica), party, backup = stopped
    party.enrol(replica.folder, "gateway", replica.name)
    assert b"--key" in restore(replica, backup).stderr
    assert b"--key" in restore(replica, backup, "--key", party.folder / "operator.key").stderr
    assert b"has no private key" in restore(replica, backup, "--key", replica.config).stderr
    assert restore(replica, backup, "--key", party.folder / "ca.key").stderr == b""

    for _ in range(2):
        party.rotate()
        party.renew(sorted({issued.name for issued in party.in_force()}))
        party.retire()
    assert b"--key" in restore(replica, backup, "--key", party.folder / "ca.key").stderr
    keys = b"".join(path.read_bytes() for path in party.folder.glob("ca*.key"))
    assert restore(replica, backup, "--key", "-", keys=keys).stderr == b""
