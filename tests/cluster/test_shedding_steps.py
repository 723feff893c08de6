"""A neighbour sheds no load to refill a store, on three replicas whose leaders fail."""

import json
from itertools import pairwise

import pytest
from tieline.client import Coordinator
from tieline.operations.cluster import Cluster
from tieline.v1.coordinator_pb2 import Progress

from tests.cluster.rig import Rig, write_json
from tests.negotiation.test_final_levels import PUMP, TRIP, area
from tests.waiting import eventually


def steps_begun(history):
    pricing = [line.stage == Progress.STAGE_PRICE for line in history]
    return sum(now and not before for before, now in pairwise([False, *pricing]))


def test_the_caps_outlast_the_leaders_of_the_coordinator_and_of_the_gateway(tmp_path):
    """After its trip, b can spare 50 MW for four periods. The store lacks twice as much."""
    rig = Rig(tmp_path, 1, "--solve-floor", 0.1)
    rig.study = tmp_path / "own"
    b = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}
    ties = {"t": {"from": "b", "to": "a", "limit_mw": 200}}
    write_json(rig.study / "grid.json", {"periods": 8, "areas": ["a", "b"], "ties": ties})
    write_json(rig.study / "areas/a.json", area([300] * 4 + [0] * 4) | {"storage": {"s": PUMP}})
    write_json(rig.study / "areas/b.json", b)
    write_json(patch := tmp_path / "patch.json", TRIP)
    with rig.running():
        rig.run("--out", base := rig.new_result()).json()
        rig("revise", patch, "--patch", "--area", "b", "--json").json()
        run = rig.start_run("--from-period", 4, "--key", "k", "--out", out := rig.new_result())

        run_id = rig.under_way("k").id
        with Coordinator(Cluster.open(rig.folder).endpoint()) as coordinator:
            eventually(lambda: steps_begun(coordinator.trace(run_id).samples) == 3)
        rig.kill(rig.leader(), rig.leader("b"))
        report = run.wait().json()
    plans = {name: json.loads((out / f"dispatch/{name}.json").read_text()) for name in "ab"}
    assert sum(plans["b"]["shed_mw"]) == pytest.approx(0, abs=0.01)
    assert plans["a"]["storage"]["s"]["level_mwh"][-1] == pytest.approx(4 * 50, abs=2)
    assert report["gap_bound"] is not None
    write_json(rig.study / "areas/b.json", b | TRIP)
    rig.assert_right_prices(out, "--from-period", 4, "--base", base)
