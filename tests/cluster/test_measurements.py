"""A measured level outlasts the file that stated it, and the version that counted it."""

import json

import pytest
from tieline.study import read_result

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, write_json

START = "2090-01-01T00:00Z"
AREA = {"start": START, "time_periods": 8, "demand": 150, "reserves": 0}
AREA["thermal_generators"] = {"gas": unit_document(0, 400, 20)}
# It is too dear to be used, so it keeps whatever level it is known to have.
LAKE = {"discharge_mw": 50, "capacity_mwh": 900, "initial_mwh": 500, "final_mwh": 0}
LAKE["cost_per_mwh"] = 99


def test_a_measurement_outlasts_a_file_that_lacks_it_and_going_back(tmp_path):
    rig = Rig(tmp_path, 1, "--replicas", 1)
    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()
    ties = {"east": {"from": NORTH, "to": BASIN, "limit_mw": 40}}
    grid = {"periods": 8, "start": START, "areas": [NORTH, BASIN], "ties": ties}
    write_json(rig.study / "grid.json", grid)
    write_json(rig.study / f"areas/{BASIN}.json", AREA)
    write_json(plain := rig.study / f"areas/{NORTH}.json", AREA | {"storage": {"lake": LAKE}})
    measured = LAKE | {"measured": {"at": 2, "level_mwh": 100}}
    write_json(stated := tmp_path / "measured.json", AREA | {"storage": {"lake": measured}})
    mistyped = LAKE | {"measured": {"at": 6, "level_mwh": 900}}
    write_json(ahead := tmp_path / "ahead.json", AREA | {"storage": {"lake": mistyped}})
    null = LAKE | {"measured": None}
    write_json(withdrawn := tmp_path / "withdrawn.json", AREA | {"storage": {"lake": null}})

    def final_mwh(*options):
        rig.run(*options, "--out", out := rig.new_result()).json()
        return json.loads(read_result(out).plan_json[NORTH])["storage"]["lake"]["level_mwh"][-1]

    with rig.running():
        levels = [final_mwh()]
        for file in stated, plain:
            rig("revise", file, "--area", NORTH, "--json").json()
        levels += [final_mwh("--from-period", 2), final_mwh("--back-to", 1, "--from-period", 3)]
        for file, options in (ahead, [3]), (withdrawn, [7, "--back-to", 1]):
            rig("revise", file, "--area", NORTH, "--json").json()
            levels += [final_mwh("--from-period", *options)]
    assert levels == pytest.approx([500] + [100] * 4)
