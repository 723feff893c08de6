"""A plan that is still valid need not be the one to keep."""

import json
from dataclasses import replace

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document

START = "2030-01-31T00:00Z"
GAS = unit_document(0, 900, 80)


@pytest.fixture
def run(tmp_path, negotiator):
    def one(north, base=None, first=0):
        """Returns the run, and the north's plan."""
        tie = {"from": "north", "to": "south", "limit_mw": 50}
        grid = {"start": START, "periods": 12, "areas": ["north", "south"], "ties": {"link": tie}}
        write_json(tmp_path / "grid.json", grid)
        south = {"thermal_generators": {"oil": unit_document(0, 2000, 50)}}
        for name, own in {"north": north, "south": south}.items():
            file = {"start": START, "time_periods": 12, "demand": 300, "reserves": 0}
            write_json(tmp_path / f"areas/{name}.json", file | own)
        setting = Setting(negotiator, floor=lambda *_: 0.1, floors_only=True, base=base)
        done = rehearse(load_study(tmp_path), replace(setting, from_period=first))
        assert done.result, done.reason
        return done, json.loads(done.result.plan_json["north"])

    return one


def test_a_measurement_that_comes_due_is_a_change(run):
    """The coal is too dear to start, but is measured on."""
    coal = unit_document(100, 900, 10, startup=[{"lag": 1, "cost": 400_000}])
    coal["measured"] = {"at": "2030-01-31T04:00Z", "on": 1, "mw": 300, "since": "2030-01-31T02:00Z"}
    north = {"thermal_generators": {"coal": coal, "gas": GAS}}
    early, plan = run(north, run(north)[0], 2)
    assert early.rounds <= 3
    assert not any(plan["thermal"]["coal"]["mw"])
    _, plan = run(north, early, 4)
    assert plan["thermal"]["coal"]["mw"][4:] == pytest.approx([350] * 8, abs=0.5)


@pytest.mark.parametrize(
    "before", [{"inflow_mw": 30}, {"capacity_mwh": 170}], ids=["more inflow", "more room"]
)
def test_an_update_keeps_the_water_that_the_old_plan_would_spill(run, before):
    def north(**other):
        lake = {"discharge_mw": 20, "capacity_mwh": 40_000, "initial_mwh": 50, "final_mwh": 0}
        storage = {"lake": lake | {"inflow_mw": 130} | other}
        return {"thermal_generators": {"gas": GAS}, "storage": storage}

    first, plan = run(north(**before))
    assert plan["storage"]["lake"]["level_mwh"][-1] == pytest.approx(170, abs=0.1)
    assert run(north(**before), first)[0].rounds <= 3
    level_mwh = run(north(), first)[1]["storage"]["lake"]["level_mwh"][-1]
    assert level_mwh == pytest.approx(1370, abs=0.1)
