"""Outages and measurements on a cluster. Each expected output is worked out from the unit's limits.

The north imports 40 MW, so its coal unit gives 300 MW whenever it can. That ramps by 100 MW, starts
and stops at 100 MW, and stays on or off for three periods.
"""

import json
from contextlib import contextmanager
from typing import Any

import pytest

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, tieline, write_json

SWITCHING = {"ramp_startup_limit": 100, "ramp_shutdown_limit": 100}
LIMITS = {
    "ramp_up_limit": 100,
    "ramp_down_limit": 100,
    "time_up_minimum": 3,
    "time_down_minimum": 3,
}
RUNNING = {"unit_on_t0": 1, "power_output_t0": 300, "time_up_t0": 9, "time_down_t0": 0}
STOPPED = {"unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0, "time_down_t0": 1}
COAL = unit_document(100, 400, 10, **SWITCHING, **LIMITS, **RUNNING)
PYPSA_COAL = {
    "bus": "x",
    "committable": True,
    "p_nom": 400,
    "p_min_pu": 0.25,
    "marginal_cost": 10,
    "p_init": 300,
    "up_time_before": 9,
    "min_up_time": 3,
    "min_down_time": 3,
    **{f"ramp_limit_{way}": 0.25 for way in ("up", "down", "start_up", "shut_down")},
}
FORMATS = pytest.mark.parametrize("form", ["pglib", "pypsa"])


def hour(number):
    return f"2090-01-{1 + number // 24:02}T{number % 24:02}:00:00Z"


def measured(at, on, since, **more):
    return {"measured": {"at": hour(at), "on": on, "since": hour(since), **more}}


class North:
    def __init__(self, folder, form="pglib", *, dated=True, replicas=1):
        self.rig, self.folder, self.form = Rig(folder, 1, "--replicas", replicas), folder, form
        for generated in self.rig.study.glob("scenarios/**/*.json"):
            generated.unlink()
        self.times = {"start": hour(0), "time_periods": 48} if dated else {"time_periods": 8}
        self.units = "generators" if form == "pypsa" else "thermal_generators"
        self.result = None

    def file(self, coal=None, **more):
        if self.form == "pypsa":
            pytest.importorskip("pypsa")
            gas = {"bus": "x", "p_nom": 900, "marginal_cost": 50}
            network = {"solver": "pypsa", "tie_bus": {"east": "x"}, "buses": {"x": {}}}
            network |= {"loads": {"town": {"bus": "x", "p_set": 340}}, "start": hour(0)}
            return network | {"generators": {"coal": PYPSA_COAL | (coal or {}), "gas": gas}} | more
        units = {"coal": COAL | (coal or {}), "gas": unit_document(0, 900, 50)}
        return self.times | {"demand": 340, "reserves": 0, self.units: units} | more

    @contextmanager
    def running(self, **more):
        ties = {"east": {"from": NORTH, "to": BASIN, "limit_mw": 40}}
        grid = {"periods": 8, "start": hour(0), "areas": [NORTH, BASIN], "ties": ties}
        basin: dict[str, Any] = {"time_periods": 8, "demand": 100, "reserves": 0}
        basin["thermal_generators"] = {"water": unit_document(0, 900, 1)}
        write_json(self.rig.study / "grid.json", grid)
        write_json(self.rig.study / f"areas/{BASIN}.json", basin)
        write_json(self.rig.study / f"areas/{NORTH}.json", self.file(**more))
        with self.rig.running():
            yield self

    def revise(self, document, *options):
        write_json(path := self.folder / "revision.json", document)
        return self.rig("revise", path, "--area", NORTH, "--json", *options)

    def patch_coal(self, fields):
        return self.revise({self.units: {"coal": fields}}, "--patch")

    def plan(self, start=None, first=0, *options):
        self.result = out = self.rig.new_result()
        rolled = () if start is None else ("--start", hour(start))
        self.rig.run(*rolled, "--from-period", first, "--out", out, *options).json()
        return json.loads((out / f"dispatch/{NORTH}.json").read_bytes())

    def coal_mw(self, start=None, first=0, *options):
        plan = self.plan(start, first, *options)
        mw = (
            plan["series"]["generators/coal/p"]
            if "series" in plan
            else plan["thermal"]["coal"]["mw"]
        )
        return [round(each) for each in mw]


@FORMATS
def test_a_run_continues_from_a_measured_unit(tmp_path, form):
    with North(tmp_path, form).running() as north:
        assert north.coal_mw() == [300] * 8
        before = north.result
        north.patch_coal(measured(2, 0, 1)).json()
        north.revise(north.file()).json()  # To leave it out withdraws nothing.
        assert north.coal_mw(first=2) == [300, 300, 0, 0, 100, 200, 300, 300]
        options = "--base", before, "--from-period", 2, "--json"
        assert tieline("check", north.rig.study, north.result, *options).json()["valid"]
        tieline("check", north.rig.study, north.result).assert_bad_input(
            "--from-period 2", "--base"
        )
        assert north.coal_mw(first=3) == [300, 300, 0, 0, 100, 200, 300, 300]
        assert north.coal_mw(3) == [0, 100, 200, 300, 300, 300, 300, 300]
        assert tieline("check", north.rig.study, north.result, "--json").json()["valid"]

        north.patch_coal(measured(6, 1, 4, mw=100)).json()
        assert north.coal_mw(first=4)[3:] == [300, 300, 300, 300, 300]  # It rose meanwhile.
        north.patch_coal(measured(7, 0, 7)).json()
        assert north.coal_mw(first=4)[3:] == [300, 0, 0, 0, 100]
        north.patch_coal({"measured": None}).json()
        assert north.coal_mw(first=4) == [0, 100, 200, 300, 300, 300, 300, 300]
        north.patch_coal(measured(7, 1, 0, mw=410)).assert_bad_input("coal", "measured.mw", "400")


@FORMATS
def test_a_table_measures_units(tmp_path, form):
    table = tmp_path / "units.csv"
    table.write_text(f"unit;at;on;mw;since\ncoal;{hour(2)};1;100,5;{hour(0)}\n")
    with North(tmp_path, form).running() as north:
        north.coal_mw()
        revised = north.rig("revise", table, "--area", NORTH, "--json").json()
        assert revised["events"] == [f"Recorded a measurement at {hour(2)}."]
        write_json(north.rig.study / f"areas/{NORTH}.json", north.file() | {"x-edited": True})
        assert north.rig("load", "--json").json()["kept"] == []  # It cannot undo the measurement.
        assert north.coal_mw(first=2) == [300, 300, 200, 300, 300, 300, 300, 300]


@FORMATS
@pytest.mark.parametrize(
    ("initial_state", "right_mw"), [("measured", [0, 0, 100, 200]), ("planned", [300] * 4)]
)
def test_a_new_days_file_says_what_its_initial_state_is(tmp_path, form, initial_state, right_mw):
    stopped = STOPPED
    if form == "pypsa":
        stopped = {"p_init": 0, "up_time_before": 0, "down_time_before": 1}
    with North(tmp_path, form).running() as north:
        north.coal_mw()
        north.revise(north.file(start=hour(4))).json()  # Its fields have not changed.
        today = north.file(stopped, start=hour(8))
        north.revise(today).assert_bad_input("coal", '"initial_state": "measured"')
        north.revise(today | {"initial_state": initial_state}).json()
        assert north.coal_mw(8)[:4] == right_mw
        assert tieline("check", north.rig.study, north.result, "--json").json()["valid"]


@FORMATS
def test_an_outage_that_is_recorded_late_corrects_the_state(tmp_path, form):
    battery: dict[str, Any] = {
        "discharge_mw": 50,
        "charge_mw": 50,
        "capacity_mwh": 500,
        "initial_mwh": 0,
    }
    stores = {"storage": {"cells": battery | {"minimum_mwh": [50, 100] + [0] * 46}}}
    stores["storage"]["cells"]["cost_per_mwh"] = 99
    if form == "pypsa":
        battery = {"bus": "x", "p_nom": 50, "max_hours": 10, "marginal_cost": 99}
        stores = {"storage_units": {"cells": battery | {"p_set": [-50, -50] + [None] * 46}}}
        stores["shedding"] = {}

    def levels_mwh(plan):
        if form == "pypsa":
            return plan["series"]["storage_units/cells/state_of_charge"]
        return plan["storage"]["cells"]["level_mwh"]

    with North(tmp_path, form).running(**stores) as north:
        assert levels_mwh(north.plan()) == pytest.approx([50] + [100] * 7)
        for name in "cells", "coal":
            north.rig("outage", name, "--area", NORTH, "--from", 1, "--until", 2, "--json").json()
        assert north.coal_mw(first=3)[3:] == [0, 100, 200, 300, 300]
        assert levels_mwh(north.plan(first=4)) == pytest.approx([50, 100, 100] + [50] * 5)


def test_an_outage_without_a_beginning_says_nothing_of_the_past(tmp_path):
    with North(tmp_path).running() as north:
        north.coal_mw()
        north.rig("outage", "coal", "--area", NORTH, "--until", 4, "--json").json()
        assert north.coal_mw(first=3)[3:] == [0, 0, 0, 100, 200]


def test_an_outage_that_has_begun_outlasts_its_files_first_start(tmp_path):
    with North(tmp_path, dated=False).running(outages={"coal": {"from": 5}}) as north:
        assert north.coal_mw()[5:] == [0] * 3
        assert north.coal_mw(2)[2:] == [100, 0, 0, 0, 0, 0]
        north.revise(north.file(start=hour(8))).json()
        assert north.coal_mw(8) == [0] * 8


def test_an_outage_that_is_stated_after_a_roll_begins_when_it_says(tmp_path):
    with North(tmp_path, dated=False).running() as north:
        north.coal_mw()
        north.coal_mw(8)
        north.revise(north.file(outages={"coal": {"from": 12}})).json()
        assert north.coal_mw() == [300, 300, 200, 100, 0, 0, 0, 0]


def test_no_change_of_format_suspends_an_outage(tmp_path):
    pytest.importorskip("pypsa")
    (tmp_path / "own.lp").write_text(
        "Min\n"
        + " + ".join(f"10 coal_{t}" for t in range(8))
        + "\nst\n"
        + "".join(f" b{t}: coal_{t} - east_{t} = 340\n" for t in range(8))
        + "Bounds\n"
        + "".join(f" east_{t} free\n" for t in range(8))
        + "End"
    )
    own = {"solver": "model-file", "model_file": "own.lp", "typical_price": 40}
    own |= {"exports": {"east": "east_{t}"}, "start": hour(0), "stores": {}}
    with North(tmp_path).running(outages={"coal": {"from": 5}}) as north:
        north.revise(own).assert_bad_input("coal", "tieline outage coal --over")
        north.form = "pypsa"
        north.revise(north.file()).json()
        assert north.coal_mw()[5:] == [0] * 3
        north.revise(own).assert_bad_input("coal", "tieline outage coal --over")
        north.rig("outage", "coal", "--area", NORTH, "--over", "--from", 5, "--json").json()
        north.revise(own).json()


@FORMATS
def test_a_scenarios_measurement_is_for_its_own_runs(tmp_path, form):
    stopped = STOPPED
    if form == "pypsa":
        stopped = {"p_init": 0, "up_time_before": 0, "down_time_before": 1}
    north = North(tmp_path, form)
    for name, fields in {"tripped": measured(2, 0, 2), "cold": stopped}.items():
        patch = {"start": hour(0), north.units: {"coal": fields}}
        write_json(north.rig.study / f"scenarios/{name}/areas/{NORTH}.json", patch)
    with north.running(initial_state="measured"):
        north.coal_mw()
        assert north.coal_mw(None, 2, "--scenario", "tripped")[2:] == [0, 0, 0, 100, 200, 300]
        assert north.coal_mw(first=2) == [300] * 8
        assert north.coal_mw(None, 0, "--scenario", "cold", "--what-if")[:4] == [0, 0, 100, 200]


def test_a_folder_with_a_measurement_loads_after_later_ones(tmp_path):
    with North(tmp_path).running(coal=measured(0, 1, 0, mw=300)) as north:
        north.coal_mw()
        north.patch_coal(measured(2, 0, 1)).json()
        assert north.rig("load", "--json").json()["kept"] == []
        edited = north.file(measured(0, 1, 0, mw=300), demand=341)
        write_json(north.rig.study / f"areas/{NORTH}.json", edited)
        assert north.rig("load", "--json").json()["kept"] == []
        assert north.coal_mw(first=2)[2:] == [0, 0, 100, 200, 300, 301]
