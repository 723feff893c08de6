"""A restore in which one honest area alone has the versions, and their certificates."""

import json
import shutil
from pathlib import Path

from tieline.operations.cluster import Cluster

from tests.cluster.rig import BASIN, Rig, write_json
from tests.privacy import nodes
from tests.waiting import eventually


def test_one_area_can_prove_every_kind_of_version_to_a_restored_coordinator(tmp_path: Path) -> None:
    """A certificate covers the ties, which an outage, kept periods and a hold each change."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    for file in (rig.study / "grid.json", *rig.study.glob("areas/*.json")):
        write_json(file, json.loads(file.read_bytes()) | {"start": "2090-01-01T00:00:00Z"})
    with rig.running():
        cluster = Cluster.open(rig.folder)
        restored = [cluster.replicas(BASIN)[0], cluster.replicas(None)[0]]
        rig.commit()
        for node in restored:
            nodes.back_up(node, tmp_path / node.name)

        rig("outage", next(iter(rig.schedule()["flows"])), "--from", 6, "--json").json()
        rig.run("--from-period", 2).json()
        rig.run("--back-to", 1, "--from-period", 3).json()
        rig.kill(f"{BASIN}-worker-0")
        assert rig.run("--allow-hold", "--from-period", 4).json()["held"] == [BASIN]
        schedules = [rig.schedule("--version", version) for version in (2, 3, 4)]

        for _ in range(2):  # The first recovery must leave the witness's certificates as they were.
            nodes.stop(restored[-1])
            for node in restored:
                shutil.rmtree(node.data_dir.with_suffix(".lost"), ignore_errors=True)
                nodes.restore(node, tmp_path / node.name)
            eventually(lambda: rig("schedule").status == 0)
            assert [rig.schedule("--version", version) for version in (2, 3, 4)] == schedules
