"""Several calls to one area at once, on real processes. internal/testonly/sim has the faults."""

import json
import subprocess
from datetime import datetime
from itertools import combinations, product
from pathlib import Path

from tieline.operations.cluster import Cluster, processes

from tests.cluster.rig import NORTH, Rig


def jobs_done(log: Path) -> list[tuple[float, float]]:
    """When a worker began and ended each job that it handed in."""
    lines = [json.loads(line) for line in log.read_text().splitlines() if line.startswith("{")]
    ends = [
        (datetime.fromisoformat(line["time"]).timestamp(), line["took_s"])
        for line in lines
        if line.get("fate") == "done"
    ]
    return [(end - took_s, end) for end, took_s in ends]


def test_two_calls_of_one_area_overlap_on_two_workers(tmp_path: Path) -> None:
    twofold = tmp_path / "tielined"
    build = ["go", "build", "-buildvcs=false", "-o", str(twofold), "./twofold"]
    subprocess.run(build, cwd=Path(__file__).parent, check=True)
    options = "--replicas", 1, "--workers", 3, "--solve-floor", 0.2
    with Rig(tmp_path, 3, *options).running() as rig:
        nodes = {node.name: node for node in Cluster.open(rig.folder).nodes}
        coordinator = nodes["coordinator-0"]
        processes.stop(processes.find([coordinator]).values())
        with coordinator.log.open("ab") as log:
            stand_in = subprocess.Popen([twofold, "serve", coordinator.config], stderr=log)
        try:
            rig.commit()
        finally:
            stand_in.kill()
            stand_in.wait()

    jobs = [jobs_done(nodes[f"{NORTH}-worker-{n}"].log) for n in range(3)]
    overlaps = [
        max(a[0], b[0]) < min(a[1], b[1])
        for one, other in combinations(jobs, 2)
        for a, b in product(one, other)
    ]
    assert sum(overlaps) >= 3
