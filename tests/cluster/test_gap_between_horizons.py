"""Units on a real cluster, after an hour that no version has covered."""

import json

import pytest
from tieline.study import read_result

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, tieline, write_json

START = "2090-01-01T00:00Z"
RUNNING = {"unit_on_t0": 1, "power_output_t0": 500, "time_up_t0": 9, "time_down_t0": 0}


def test_units_go_on_from_the_last_version_and_not_from_their_older_file(tmp_path):
    rig = Rig(tmp_path, 1, "--replicas", 1)
    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()
    ties = {"east": {"from": NORTH, "to": BASIN, "limit_mw": 40}}
    grid = {"periods": 8, "start": START, "areas": [NORTH, BASIN], "ties": ties}
    write_json(rig.study / "grid.json", grid)
    units = {"oil": unit_document(0, 900, 200)}
    area = {"start": START, "time_periods": 24, "demand": 0, "reserves": 0}
    write_json(rig.study / f"areas/{BASIN}.json", area | {"thermal_generators": units})
    units["coal"] = unit_document(50, 300, 20, time_down_t0=1, time_down_minimum=4)
    units["gas"] = unit_document(100, 500, 80, ramp_startup_limit=100, ramp_up_limit=50, **RUNNING)
    north = {"demand": [200] * 8 + [900] * 16, "reserves": 20, "thermal_generators": units}
    write_json(rig.study / f"areas/{NORTH}.json", area | north)
    with rig.running():
        rig.run("--out", before := rig.new_result()).json()
        rig.run("--start", "2090-01-01T09:00Z", "--out", after := rig.new_result()).json()
        for command in "explain", "report":
            assert rig(command, "--area", NORTH).status == 0
    plan = json.loads(read_result(after).plan_json[NORTH])["thermal"]
    assert (plan["coal"]["mw"][0], plan["gas"]["mw"][0]) == pytest.approx((300, 100 + 50))
    assert tieline("check", rig.study, after, "--base", before).status == 0
