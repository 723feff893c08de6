"""Egret, a third party's engine, as the external program of an area with a pglib-uc file."""

import json
import shlex
import sys
from dataclasses import replace
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.engines.planner import Bids
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.client import Access, Gateway
from tieline.external.program import ExternalProgram
from tieline.generate import Networks, Settings, generate
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.study import load_study, read_result

from tests.adapter.price_taker import inputs
from tests.area.model.test_rolling import timed
from tests.area.model.test_trips import with_outage
from tests.catalogue.handmade import unit_document
from tests.cluster.rig import NORTH, Rig, write_json
from tests.docs.markdown import ROOT

COMMAND = shlex.join([sys.executable, str(ROOT / "examples/egret/egret_engine.py")])


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_a_derating_that_a_program_cannot_plan_is_noticed_before_a_run(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1, "--engine", f"{NORTH}={COMMAND}")
    rig.study = tmp_path / "study"
    generate(rig.study, Settings(2, (12, 14), periods=4, seed=2))
    units = AreaInputs.from_study(load_study(rig.study), NORTH).file.thermal_generators
    name, unit = next(iter(units.items()))
    derated = {"available_mw": [unit.power_output_minimum] * 4}
    write_json(patch := tmp_path / "patch.json", {"thermal_generators": {name: derated}})
    whole = json.loads((rig.study / f"areas/{NORTH}.json").read_text())
    whole["thermal_generators"][name] |= derated
    write_json(file := tmp_path / "whole.json", whole)
    refusal = f"thermal_generators.{name}.available_mw: needs the built-in solver"
    with rig.running():
        for arguments in [patch, "--patch"], [patch, "--scenario", "derated"], [file]:
            revised = rig("revise", *arguments, "--area", NORTH)
            assert revised.status
            assert refusal in revised.stderr
        assert not rig("status").status
        with Gateway(Access.open(rig.folder).endpoint(NORTH)) as gateway:  # This checks nothing.
            gateway.load_area(patch.read_bytes(), "derated")
            assert f"scenarios/derated/areas/{NORTH}.json: {refusal}" in rig("status").stdout
            gateway.load_area(file.read_bytes())
        assert (status := rig("status")).status
        assert refusal in status.stdout
        write_json(patch, {"thermal_generators": {name: {"available_mw": None}}})
        rig("revise", patch, "--patch", "--area", NORTH, "--json").json()
        assert not rig("status").status


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_a_day_ahead_run_and_an_intraday_run_after_an_outage(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1, "--engine", f"{NORTH}={COMMAND}")
    rig.study = tmp_path / "networks"
    generate(rig.study, Settings(2, (12, 14), periods=4, seed=2, networks=Networks.ALL, buses=4))
    study = load_study(rig.study)
    with rig.running():
        rig.run("--out", out := rig.new_result()).json()
        verdict, central = audit(study, base := read_result(out)), solve_central(study, 60, 1e-4, 1)
        assert verdict.violations == ()
        assert verdict.cost == pytest.approx(central.cost, rel=0.02)

        units = Plan.from_json(NORTH, 4, base.plan_json[NORTH]).thermal
        running = (name for name, unit in units.items() if unit.on.all())
        unit = min(running, key=lambda name: units[name].output_mw.max())
        assert rig("outage", unit, "--area", NORTH, "--from", 2).status == 0
        rig.run("--out", out := rig.new_result(), "--from-period", 2).json()
        later = Plan.from_json(NORTH, 4, read_result(out).plan_json[NORTH])
        assert later.thermal[unit].on.tolist() == [True, True, False, False]


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_a_unit_runs_until_its_outage_trips_it() -> None:
    area = with_outage({"time_up_minimum": 20, "ramp_down_limit": 5}, kept=1)
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert made.thermal["g"].output_mw == pytest.approx([100, 100, 100, 100, 0, 100])
    assert validate(area, made).valid


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
@pytest.mark.parametrize(
    ("rest", "costs", "starts"),
    [
        (1, {1: 50, 3: 50, 5: 1e6}, False),  # two cost the same
        (1, {1: 50, 3: 50, 20: 1e6}, True),
        (4, {1: 50, 2: 60, 20: 1e6}, True),  # the first lag is not the minimum down time
        (0, {1: 1e6, 20: 50}, True),  # a colder start is cheaper
    ],
)
def test_start_up_categories_that_egret_would_reject(
    rest: int, costs: dict[int, float], starts: bool
) -> None:
    startup = [{"lag": lag, "cost": cost} for lag, cost in costs.items()]
    units = {
        "g": unit_document(20, 100, 10, startup=startup, time_down_minimum=rest),
        "spare": unit_document(0, 100, 99),
    }
    area = timed(0, demand=100, thermal_generators=units)
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert made.thermal["g"].on.any() == starts
    assert validate(area, made).valid


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
@pytest.mark.parametrize(("limit", "on"), [("startup", 0), ("shutdown", 1)])
def test_a_unit_whose_minimum_is_beyond_its_limit_cannot_switch(limit: str, on: int) -> None:
    state = {"unit_on_t0": on, "power_output_t0": 20 * on, "time_up_t0": on, "time_down_t0": 1 - on}
    unit = unit_document(20, 100, 200 if on else 10) | state | {f"ramp_{limit}_limit": 10}
    area = timed(0, demand=100, thermal_generators={"g": unit, "spare": unit_document(0, 100, 99)})
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert (made.thermal["g"].on == on).all()
    assert validate(area, made).valid


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_a_line_carries_its_limit_whatever_the_unit_of_its_reactance() -> None:
    units = {"g": unit_document(0, 100, 10), "spare": unit_document(0, 100, 99)}
    network = {
        "load_share": {"hill": 0, "town": 1},
        "lines": {"only": {"from": "hill", "to": "town", "reactance": 300, "limit_mw": 100}},
        "generator_bus": {"g": "hill", "spare": "town"},
        "tie_bus": {},
    }
    area = timed(0, demand=100, thermal_generators=units, network=network)
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert made.thermal["g"].output_mw == pytest.approx(100)


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_a_unit_that_cannot_start_may_still_trip() -> None:
    area = with_outage({"time_up_minimum": 20, "ramp_startup_limit": 10}, kept=1)
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert made.thermal["g"].output_mw == pytest.approx([100, 100, 100, 100, 0, 0])
    assert validate(area, made).valid


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_a_unit_below_its_raised_minimum_may_stop_at_once() -> None:
    state = {"unit_on_t0": 1, "power_output_t0": 10, "time_up_t0": 9, "time_down_t0": 0}
    unit = unit_document(20, 100, 200) | state | {"ramp_shutdown_limit": 10}
    area = timed(0, demand=100, thermal_generators={"g": unit, "spare": unit_document(0, 100, 99)})
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert not made.thermal["g"].on.any()
    assert validate(area, made).valid


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_it_says_how_its_search_ended_and_goes_on_from_a_warm_start() -> None:
    area = with_outage({"time_up_minimum": 20, "ramp_down_limit": 5}, kept=1)
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    first = planner.plan(bids := Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60)
    again = planner.plan(bids, 120, first)
    assert again.timed_out is False
    assert again.relative_gap == pytest.approx(0, abs=1e-3)
    assert validate(area, again.plan).cost == pytest.approx(validate(area, first.plan).cost)


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
def test_an_area_may_have_no_thermal_unit() -> None:
    wind = {"w": {"power_output_minimum": 0, "power_output_maximum": 200}}
    area = timed(0, demand=100, thermal_generators={}, renewable_generators=wind)
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    assert made.renewable_mw["w"] == pytest.approx(100)


@pytest.mark.skipif(not find_spec("egret"), reason="`make test` installs it")
@pytest.mark.parametrize(("since", "until"), [(4, 6), (0, 8)])
def test_a_program_plans_around_a_line_that_is_out(since, until):
    line = {"from": "n", "to": "s", "reactance": 0.1, "limit_mw": 60}
    network = {"load_share": {"n": 0, "s": 1}, "lines": {"l1": line, "l2": line}}
    network |= {"generator_bus": {"far": "n", "near": "s"}, "tie_bus": {"t": "s"}}
    units = {"far": unit_document(0, 100, 10), "near": unit_document(0, 100, 90)}
    file = {"time_periods": 8, "demand": 100, "reserves": 0, "thermal_generators": units}
    outages = {"l1": {"from": since, "until": until}}
    area = inputs(file | {"network": network, "recorded_outages": outages})
    planner = OwnPlanner(replace(area, program=ExternalProgram(command=shlex.split(COMMAND))))
    no_bids = np.zeros((*planner.terms.shape, 2))
    made = planner.plan(Bids(no_bids, no_bids[..., 1:], no_bids[..., 0]), 60).plan
    right_mw = [60 if since <= period < until else 100 for period in range(8)]
    assert made.thermal["far"].output_mw == pytest.approx(right_mw)
    assert validate(area, made).valid
