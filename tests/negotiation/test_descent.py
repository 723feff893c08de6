"""Congested public grids, whose units are decided by a descent."""

from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json
from tieline.v1.border_pb2 import Descent

from bench.rehearsal import Setting, rehearse
from tests.adapter.example import patch_file
from tests.catalogue.handmade import unit_document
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


def test_a_neighbour_whose_ties_meet_at_one_bus_takes_part(tmp_path, negotiator):
    buses = [f"b{n}" for n in range(160)]
    units = {f"g{n}": unit_document(120, 200, 20 + 7 * n) for n in range(6)}
    line = {"reactance": 0.005, "limit_mw": 900}
    network = {
        "load_share": dict.fromkeys(buses, 1 / 160),
        "lines": {b: line | {"from": buses[n - 1], "to": b} for n, b in enumerate(buses)},
        "generator_bus": {name: buses[25 * n] for n, name in enumerate(units)},
        "tie_bus": {"t1": "b10", "t2": "b90"},
    }
    tie = {"from": "north", "to": "south", "reactance": 0.1, "limit_mw": 150}
    grid = {"periods": 2, "areas": ["north", "south"], "ties": {"t1": tie, "t2": tie}}
    write_json(tmp_path / "grid.json", grid)
    own: dict[str, dict[str, object]] = {
        "north": {"thermal_generators": units, "network": network},
        "south": {"thermal_generators": {"coal": unit_document(180, 600, 33)}},
    }
    for name, file in own.items():
        consents = {"share_market_flows": True, "share_equivalent": True}
        needs = {"time_periods": 2, "demand": [450, 560], "reserves": 0}
        write_json(tmp_path / f"areas/{name}.json", file | consents | needs)
    assert any(descent.response for descent in descents(tmp_path, negotiator)[1])
