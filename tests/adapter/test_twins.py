"""`conform` tests a twin against its engine."""

import json
from importlib.util import find_spec

import pytest
from tieline.area.engines.engine import Bounds
from tieline.area.engines.twin import Twin
from tieline.area.tasks.twin_trial import TwinTrial
from tieline.generate import Networks, Settings
from tieline.study import load_study

from bench.real_engines import FILE, write_study

STUDY = Settings(2, (20, 20), periods=4, seed=2, networks=Networks.NONE)
EGRET = pytest.param("egret", marks=pytest.mark.skipif(not find_spec("egret"), reason="optional"))


def faults(study):
    trial = TwinTrial(study, study.grid.areas[0])
    return [finding.fault for finding in trial.findings() if finding.fault] + trial.warnings


@pytest.mark.parametrize("engine", ["mps", EGRET])
@pytest.mark.parametrize("twin", ["relaxation", FILE])
def test_a_fair_twin_and_a_true_redispatch_pass(tmp_path, engine, twin):
    assert faults(write_study(tmp_path, STUDY, engine, twin)) == []


def test_a_twin_that_cannot_meet_the_demand_fails(tmp_path):
    write_study(tmp_path, STUDY, "mps", FILE)
    for path in tmp_path.glob("areas/*.twin.json"):
        path.write_text(json.dumps(json.loads(path.read_bytes()) | {"demand": 1e5}))
    assert faults(load_study(tmp_path)) == [
        "The twin cannot balance supply and demand in period 0."
    ]


def test_a_relaxation_that_the_engine_beats_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(Twin, "bounds", lambda *_: Bounds(1e12, 1e12))
    (fault,) = faults(write_study(tmp_path, STUDY, "mps", "relaxation"))
    assert "no relaxation" in fault
