"""A copy of a group has its identity, and may have its job for backups too."""

import shutil
import subprocess
from pathlib import Path

from tieline.operations.cluster import Cluster
from tieline.operations.programs import program

from tests.cluster.rig import NORTH, Rig
from tests.privacy import nodes


def test_a_restored_copy_prunes_only_its_own_backups(tmp_path: Path) -> None:
    (share := tmp_path / "share").mkdir()
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        (replica,) = Cluster.open(rig.folder).replicas(NORTH)

        def back_up() -> bytes:
            command = [program("tielined"), "backup", "--keep", "1", replica.config, share / "b"]
            subprocess.run(list(map(str, command)), check=True)
            return (share / "b").read_bytes()

        real = [back_up()]
        shutil.copy(share / "b", tmp_path / "for-the-drill")
        rig.commit()
        real.append(back_up())  # the only one with a plan

        nodes.restore(replica, tmp_path / "for-the-drill")
        rig.up()
        drills = [back_up() for _ in range(3)]
    left = [file.read_bytes() for file in share.iterdir()]
    assert [backup in left for backup in real + drills[1:]] == [True] * 4
    assert len(left) == 4
