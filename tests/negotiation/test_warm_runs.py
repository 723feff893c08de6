"""Runs that start from a version, with the real solvers."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.generate import Networks, Settings
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.study import Study, load_study
from tieline.study.documents import write_json

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.catalogue import FEASIBLE

pytestmark = pytest.mark.xdist_group("warm runs")

SETTINGS = Settings(areas=2, generators=(20, 24), periods=8, seed=5, networks=Networks.NONE)
EVENT = SETTINGS.event_period


class Control:
    """A study whose ties have tight ramps, and its day-ahead version."""

    def __init__(self, folder: Path, negotiator: Path) -> None:
        FEASIBLE["hvdc-ramps"](SETTINGS).write(folder)
        self.folder, self._negotiator = folder, negotiator
        self.day_ahead = self.run(None)

    def study(self, scenario: str | None) -> Study:
        return load_study(self.folder, scenario)

    def run(self, base: Rehearsal | None, scenario: str | None = None, start: int = 0) -> Rehearsal:
        """Run, and check every rule: the past, and the ramps out of it, included."""
        study = self.study(scenario)
        setting = Setting(self._negotiator, base=base, from_period=start, improve_for_s=1)
        if not (base or scenario):  # Only a search that has run out sets later runs a standard.
            few = ("Improve.MostFailures=12",)
            setting = Setting(self._negotiator, floor=lambda *_: 0.1, floors_only=True, without=few)
        run = rehearse(study, setting)
        assert run.result, run.reason
        assert audit(study, run.result, start, base.result if base else None).violations == ()
        return run

    def reprice(self, scenario: str, factor_for: Callable[[int], float]) -> None:
        """Write a scenario that multiplies the costs of each area's units by its own factor."""
        for index, file in enumerate(sorted((self.folder / "areas").iterdir())):
            units = json.loads(file.read_bytes())["thermal_generators"]
            for unit in units.values():
                for point in (*unit["piecewise_production"], *unit["startup"]):
                    point["cost"] *= factor_for(index)
            patch = self.folder / "scenarios" / scenario / "areas" / file.name
            write_json(patch, {"thermal_generators": units})

    def patch_tie(self, scenario: str, name: str, patch: Any) -> None:
        write_json(self.folder / "scenarios" / scenario / "grid.json", {"ties": {name: patch}})


@pytest.fixture(scope="module")
def control(tmp_path_factory: pytest.TempPathFactory, negotiator: Path) -> Control:
    return Control(tmp_path_factory.mktemp("study"), negotiator)


def assert_near_optimal(study: Study, run: Rehearsal) -> None:
    assert run.result
    cost = audit(study, run.result).cost
    central = solve_central(study, time_limit_s=10, gap=2e-3).cost
    assert cost is not None
    assert central is not None
    assert run.gap_bound is not None
    assert cost - central <= min(run.gap_bound, 0.01 * central)


@pytest.mark.parametrize("start", [0, EVENT, SETTINGS.periods - 1])
def test_unchanged_data_leave_flows_and_plans_as_they_were(control: Control, start: int) -> None:
    again = control.run(control.day_ahead, start=start)
    assert again.result == control.day_ahead.result
    # The last period alone may hold more than its share of the day's gap, which earns a search.
    if start == SETTINGS.periods - 1:
        again = control.run(again, start=start)  # It earns only one.
        assert again.result == control.day_ahead.result
    assert [line.task for line in again.history if line.task != "appraise"] == ["keep"]


def test_an_intraday_version_is_kept_by_a_run_from_an_earlier_period(control: Control) -> None:
    intraday = control.run(control.day_ahead, start=EVENT)
    assert control.run(intraday).result == control.day_ahead.result


def test_each_run_of_a_chain_keeps_the_past_of_the_one_before(control: Control) -> None:
    version = control.day_ahead
    for step, scenario in enumerate(("wind-forecast", "cold-snap", "unit-loss")):
        before, version = version, control.run(version, scenario, EVENT + step)
        assert version.result != before.result


@pytest.mark.parametrize("scenario", ["wind-forecast", "unit-loss"])
def test_an_intraday_gap_bound_holds_against_the_best_schedule_with_that_past(
    control: Control, scenario: str
) -> None:
    study, base = control.study(scenario), control.day_ahead.result
    run = control.run(control.day_ahead, scenario, EVENT)
    assert base
    assert run.result
    problems = {}
    for area, plan_json in base.plan_json.items():
        past = Plan.from_json(area, SETTINGS.periods, plan_json)
        problems[area] = build_problem(AreaInputs.from_study(study, area, EVENT, past))
    model = JointModel(problems)
    central = model.commit(model.nothing_fixed(), Effort(time_limit_s=20, gap=1e-5)).objective
    cost = audit(study, run.result, EVENT, base).cost
    assert cost is not None
    assert run.gap_bound is not None
    assert -1e-4 * central <= cost - central <= min(run.gap_bound, 0.01 * central)


@pytest.mark.parametrize("money_scale", [1, 1e-3])
def test_valid_plans_give_way_when_costs_change(control: Control, money_scale: float) -> None:
    control.reprice("fuel", lambda area: money_scale * (3 if area == 0 else 1))
    run = control.run(control.day_ahead, "fuel")
    assert run.result != control.day_ahead.result
    assert_near_optimal(control.study("fuel"), run)


def test_a_new_tie_is_used_and_can_be_lost_while_it_carries_power(control: Control) -> None:
    areas = sorted(control.study(None).areas)
    tie = {"from": areas[1], "to": areas[0], "kind": "hvdc", "limit_mw": 50, "ramp_mw": 10}
    control.patch_tie("built", "new", tie)
    control.patch_tie("tripped", "new", tie | {"limit_mw": 0})
    built = control.run(control.day_ahead, "built")
    assert_near_optimal(control.study("built"), built)

    assert built.result
    flows_mw = np.abs(built.result.flows_mw["new"])
    start = int(flows_mw[:-1].argmax()) + 1
    assert flows_mw[start - 1] > tie["ramp_mw"]
    tripped = control.run(built, "tripped", start)
    assert tripped.result
    assert not any(tripped.result.flows_mw["new"][start:])
    control.run(built)  # and the study without it is solved from that version too


def test_a_wide_gap_does_not_hide_better_wind_in_the_last_period(control: Control) -> None:
    last = SETTINGS.periods - 1
    for file in (control.folder / "areas").iterdir():
        farms = json.loads(file.read_bytes())["renewable_generators"]
        for farm in farms.values():
            farm["power_output_maximum"][last] += 2 / len(farms)
        patch = control.folder / "scenarios/breeze/areas" / file.name
        write_json(patch, {"renewable_generators": farms})
    searched = control.run(control.day_ahead, start=last)
    run, study = control.run(searched, "breeze", last), control.study("breeze")
    assert run.result
    assert searched.result
    before, after = (
        audit(study, r, last, searched.result).cost for r in (searched.result, run.result)
    )
    assert before
    assert after
    assert after < 0.9995 * before
