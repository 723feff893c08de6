"""A neighbour sheds no load to refill a store, although leaders or workers fail."""

import json
from itertools import pairwise

import pytest
from tieline.client import Coordinator
from tieline.operations.cluster import Cluster
from tieline.v1.coordinator_pb2 import Progress

from tests.cluster.rig import Rig, write_json
from tests.negotiation.test_final_levels import PUMP, TRIP, area
from tests.waiting import eventually

B = area(100, large=(300, 30), peaker=(150, 250)) | {"shedding_price": 500}


def has_free_levels(history):
    """The first step ends before it settles."""
    return any(line.stage == Progress.STAGE_SETTLE for line in history)


def has_caps(history):
    stages = [line.stage for line in history]
    return (Progress.STAGE_CONFIRM, Progress.STAGE_PRICE) in pairwise(stages)


def pumping_rig(tmp_path, *up_options):
    """After its trip, b can spare 50 MW for four periods. The store lacks twice as much."""
    rig = Rig(tmp_path, 1, "--solve-floor", 0.1, *up_options)
    rig.study = tmp_path / "own"
    ties = {"t": {"from": "b", "to": "a", "limit_mw": 200}}
    write_json(rig.study / "grid.json", {"periods": 8, "areas": ["a", "b"], "ties": ties})
    write_json(rig.study / "areas/a.json", area([300] * 4 + [0] * 4) | {"storage": {"s": PUMP}})
    write_json(rig.study / "areas/b.json", B)
    write_json(tmp_path / "patch.json", TRIP)
    return rig


def update_through(rig, has_begun, fault, *options):
    """Update after the trip, with a fault once some step has begun."""
    with rig.running():
        rig.run("--out", base := rig.new_result()).json()
        rig("revise", rig.study.with_name("patch.json"), "--patch", "--area", "b", "--json").json()
        out = rig.new_result()
        run = rig.start_run("--from-period", 4, "--key", "k", "--out", out, *options)

        run_id = rig.under_way("k").id
        with Coordinator(Cluster.open(rig.folder).endpoint()) as coordinator:
            eventually(lambda: has_begun(coordinator.trace(run_id).samples))
            fault(lambda: next(each for each in coordinator.runs() if each.id == run_id))
        report = run.wait().json()
    plans = {name: json.loads((out / f"dispatch/{name}.json").read_text()) for name in "ab"}
    assert sum(plans["b"]["shed_mw"]) == pytest.approx(0, abs=0.01)
    assert plans["a"]["storage"]["s"]["level_mwh"][-1] == pytest.approx(4 * 50, abs=2)
    assert report["gap_bound"] is not None
    write_json(rig.study / "areas/b.json", B | TRIP)
    rig.assert_right_prices(out, "--from-period", 4, "--base", base)


def test_the_caps_outlast_the_leaders_of_the_coordinator_and_of_the_gateway(tmp_path):
    rig = pumping_rig(tmp_path)
    update_through(rig, has_caps, lambda _: rig.kill(rig.leader(), rig.leader("b")))


def test_a_run_that_may_hold_an_area_waits_for_its_worker_to_restart(tmp_path):
    rig = pumping_rig(tmp_path, "--replicas", 1)

    def restart_once_it_is_missed(look):
        rig.kill("a-worker-0")
        eventually(lambda: (run := look()).outcome or run.progress.stuck)
        rig.up()

    update_through(rig, has_free_levels, restart_once_it_is_missed, "--allow-hold")
