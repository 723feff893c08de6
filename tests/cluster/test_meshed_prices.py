"""Small meshed studies on three replicas: cold, across a failover while pricing, and intraday."""

import json

import pytest
from tieline.client import Coordinator
from tieline.operations.cluster import Cluster
from tieline.study import load_study, read_result

from tests.cluster.rig import Rig, tieline
from tests.differential.meshed import MeshedDraw, judge
from tests.differential.trial import central_cost
from tests.negotiation.test_joint_prices import area, study_of, triangle
from tests.waiting import eventually


def assert_sound(rig, out, first=0, base=None):
    study, earlier = load_study(rig.study), read_result(base) if base else None
    least = central_cost(study, first, earlier)
    assert least is not None
    findings = judge(study, read_result(out), least, first, earlier)
    # The rig cuts the search for a cheaper schedule short.
    assert [each for each in findings if each[0] not in ("published", "price", "dear")] == []


def wait_for_the_joint_dispatch(rig, key):
    with Coordinator(Cluster.open(rig.folder).endpoint()) as coordinator:

        def is_dispatching():
            (run,) = (run for run in coordinator.runs() if run.request.key == key)
            assert not run.outcome
            return any(line.task == "dispatch" for line in coordinator.trace(run.id).samples)

        rig.under_way(key)
        eventually(is_dispatching)


def play(tmp_path, seed):
    draw, rig = MeshedDraw(seed), Rig(tmp_path, seed)
    draw.write(study := tmp_path / "meshed")
    rig.study, cold, intraday = study, rig.new_result(), rig.new_result()
    with rig.running():
        leaders = rig.leader(), rig.leader("a")
        run = rig.start_run("--key", "cold", "--out", cold)
        wait_for_the_joint_dispatch(rig, "cold")
        rig.kill(*leaders)
        run.wait().json()
        assert_sound(rig, cold)

        first = draw.periods // 2
        draw.revise(first)
        draw.write(study)
        assert rig("load").status == 0
        rig.run("--from-period", first, "--out", intraday).json()
        assert_sound(rig, intraday, first, cold)

        ends = json.loads((intraday / "schedule.json").read_bytes())["end_prices"]
        for name, file in draw.areas.items():
            found = rig("explain", "--area", name, "--period", first, "--json").json()
            for tie, bus in file.get("network", {}).get("tie_bus", {}).items():
                if "reactance" in draw.grid["ties"][tie]:
                    end = "from" if draw.grid["ties"][tie]["from"] == name else "to"
                    price = found["bus_prices"][bus]
                    assert price == pytest.approx(ends[tie][end][first], rel=0.01, abs=0.01)


def test_prices_hold_across_a_failover_and_intraday(tmp_path):
    play(tmp_path, 51)


def test_prices_take_a_held_areas_flows_as_fixed(tmp_path):
    files, rig = triangle(area(50, {"coal": 10})), Rig(tmp_path, 1, "--replicas", 1)
    spur = {"from": "island", "to": "middle", "limit_mw": 20, "reactance": 0.1}
    files["grid.json"]["ties"]["spur"] = spur
    files["grid.json"]["areas"].append("island")
    files["areas/island.json"] = area(10, {"diesel": 20})
    files["scenarios/dear/areas/south.json"] = area(400, {"oil": 70})
    study_of(study := tmp_path / "meshed", files)
    rig.study, out = study, rig.new_result()
    with rig.running():
        rig.commit()
        rig.kill("island-worker-0")
        assert rig.run("--allow-hold", "--scenario", "dear", "--out", out).json()["held"]
    assert tieline("check", study, out, "--prices", "--scenario", "dear", "--json").json()["valid"]
    ends = json.loads((out / "schedule.json").read_bytes())["end_prices"]["spur"]
    assert ends == {"from": [None], "to": pytest.approx([40], rel=0.01)}
