"""Measured levels that no version in a run's past has counted."""

import json

import pytest
from tieline.study import read_result

from tests.cluster.rig import BASIN, NORTH, Rig, write_json
from tests.cluster.test_measurements import AREA, LAKE, START


class Lake:
    def __init__(self, folder, **times):
        self.rig = rig = Rig(folder, 1, "--replicas", 1)
        self.revision = folder / "revision.json"
        self.area = {field: value for field, value in AREA.items() if field != "start"} | times
        for generated in rig.study.glob("scenarios/**/*.json"):
            generated.unlink()
        ties = {"east": {"from": NORTH, "to": BASIN, "limit_mw": 40}}
        grid = {"periods": 8, "areas": [NORTH, BASIN], "ties": ties}
        write_json(rig.study / "grid.json", grid | times)
        write_json(rig.study / f"areas/{BASIN}.json", self.area)
        write_json(rig.study / f"areas/{NORTH}.json", self.area | {"storage": {"lake": LAKE}})

    def revise(self, **fields):
        write_json(self.revision, self.area | {"storage": {"lake": LAKE | fields}})
        self.rig("revise", self.revision, "--area", NORTH, "--json").json()

    def assert_run_ends_at(self, level_mwh, *options):
        self.rig.run(*options, "--out", out := self.rig.new_result()).json()
        lake = json.loads(read_result(out).plan_json[NORTH])["storage"]["lake"]
        assert lake["level_mwh"][-1] == pytest.approx(level_mwh)


def test_without_times_a_measurement_outlasts_a_file_that_lacks_it(tmp_path):
    lake = Lake(tmp_path)
    with lake.rig.running():
        lake.rig.commit()
        lake.revise(measured={"at": 2, "level_mwh": 100})
        lake.revise()
        lake.assert_run_ends_at(100, "--from-period", 2)
        for first in 0, 3:  # A run from period 0 begins another day.
            lake.assert_run_ends_at(LAKE["initial_mwh"], "--from-period", first)
        lake.revise(measured={"at": 5, "level_mwh": 200})
        lake.rig.commit()
        lake.revise()
        lake.assert_run_ends_at(LAKE["initial_mwh"], "--from-period", 6)


def test_going_back_counts_the_measurement_before_one_that_lies_ahead(tmp_path):
    lake = Lake(tmp_path, start=START)
    with lake.rig.running():
        lake.rig.commit()
        lake.revise(measured={"at": 2, "level_mwh": 100})
        lake.rig.run("--from-period", 2).json()
        lake.revise(measured={"at": 6, "level_mwh": 900})
        lake.assert_run_ends_at(100, "--back-to", 1, "--from-period", 3)


def test_without_times_a_measurement_that_is_taken_back_is_not_counted(tmp_path):
    lake = Lake(tmp_path)
    with lake.rig.running():
        lake.rig.commit()
        for at, first in (0, 3), (6, 6):  # Tomorrow's file, and a mistyped period.
            lake.revise(measured={"at": at, "level_mwh": 900})
            lake.revise(measured=None)
            lake.assert_run_ends_at(LAKE["initial_mwh"], "--from-period", first)
