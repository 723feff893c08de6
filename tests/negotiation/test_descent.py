"""Congested public grids, whose units are decided by a descent."""

from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.v1.border_pb2 import Descent

from bench.rehearsal import Setting, rehearse
from tests.adapter.example import patch_file
from tests.cluster.rig import tieline

# HiGHS proves this on one model of the joined network. The relaxation is 7% below it.
OPTIMUM = 233_312


@pytest.fixture
def folder(tmp_path):
    options = "--reactances", "--share-equivalent", "--areas", 3, "--periods", 6, "--json"
    tieline("import-matpower", "case793_goc", tmp_path / "study", *options).json()
    return tmp_path / "study"


def descents(folder, negotiator, **changes):
    """Return the audited cost, and every area's tasks of the descents."""
    asked: list[Descent] = []

    def note(_branch, task):
        asked.extend([task.fix.descent] * task.fix.HasField("descent"))
        return 0

    setting = Setting(negotiator, floors_only=True, floor=lambda *_: 0.1, extra_s=note)
    run = rehearse(study := load_study(folder), replace(setting, improve_for_s=0, **changes))
    assert run.result, run.reason
    checked = audit(study, run.result)
    assert checked.violations == ()
    return checked.cost, asked


def test_a_congested_grid_agrees_near_its_optimum_through_failovers(folder, negotiator):
    cost, asked = descents(folder, negotiator, failover_events=101)
    assert all(descent.response for descent in asked if descent.least_gain)
    assert any(descent.least_gain for descent in asked)
    assert OPTIMUM <= cost < 1.05 * OPTIMUM


def test_only_the_area_that_keeps_its_equivalent_is_shown_the_others(folder, negotiator):
    files = sorted((folder / "areas").glob("*.json"))
    patch_file(files[0], {"share_equivalent": False})
    steps = [descent for descent in descents(folder, negotiator)[1] if descent.least_gain]
    assert [bool(descent.response) for descent in steps] == [True, False, False] * (len(steps) // 3)
    patch_file(files[1], {"share_equivalent": False})
    steps = [descent for descent in descents(folder, negotiator)[1] if descent.least_gain]
    assert steps
    assert not any(descent.response for descent in steps)
