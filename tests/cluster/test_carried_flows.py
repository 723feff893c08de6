"""After the horizon has rolled, a tie's ramp starts from its last flow, and not from grid.json."""

import json
from pathlib import Path

import pytest
from tieline.study import read_result

from tests.catalogue import TINY
from tests.cluster.rig import tieline, write_json


def test_a_ramp_goes_on_from_the_flow_before_the_roll(tmp_path: Path) -> None:
    """The cheap north would send the south far more than the tie's ramp has yet allowed."""
    study, cluster, out = tmp_path / "study", tmp_path / "cluster", tmp_path / "result"
    TINY["pair"].study.write(study)
    tie = {"from": "north", "to": "south", "limit_mw": 500, "ramp_mw": 2, "flow_t0_mw": 0}
    grid = json.loads((study / "grid.json").read_bytes())
    write_json(study / "grid.json", grid | {"ties": {"one": tie}, "start": "2090-01-01T00:00:00Z"})
    for file in study.glob("areas/*.json"):
        area = json.loads(file.read_bytes())
        longer = {"time_periods": 2 * grid["periods"], "demand": 100, "reserves": 0}
        write_json(file, area | longer | {"start": "2090-01-01T00:00:00Z"})

    def flows_mw(*options: str) -> list[float]:
        tieline(
            "run", "--dir", cluster, "--deadline", "60s", "--out", out, "--json", *options
        ).json()
        return list(read_result(out).flows_mw["one"])

    tieline("up", study, "--dir", cluster, "--replicas", 1, "--json").json()
    try:
        assert flows_mw() == pytest.approx([2, 4, 6, 8], abs=0.1)
        for _ in range(2):  # The second run has only the first to tell it of the roll.
            later_mw = flows_mw("--start", "2090-01-01T03:00:00Z")
            assert later_mw == pytest.approx([8, 10, 12, 14], abs=0.1)
    finally:
        tieline("down", "--dir", cluster)
