"""A PyPSA storage unit spills only what it cannot hold."""

import json

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document

pytest.importorskip("pypsa", reason="`make test` installs it")


@pytest.mark.long
def test_an_update_keeps_the_water_for_which_a_pypsa_lake_now_has_room(tmp_path, negotiator):
    tie = {"from": "north", "to": "south", "limit_mw": 50}
    grid = {"periods": 12, "areas": ["north", "south"], "ties": {"link": tie}}
    write_json(tmp_path / "grid.json", grid)
    south = {"time_periods": 12, "demand": 300, "reserves": 0}
    units = {"thermal_generators": {"oil": unit_document(0, 2000, 50)}}
    write_json(tmp_path / "areas/south.json", south | units)
    lake = {"bus": "x", "p_nom": 20, "p_min_pu": 0, "inflow": 130}
    north = {
        "solver": "pypsa",
        "tie_bus": {"link": "x"},
        "buses": {"x": {}},
        "shedding": {},
        "loads": {"town": {"bus": "x", "p_set": 300}},
        "generators": {"gas": {"bus": "x", "p_nom": 900, "marginal_cost": 80}},
    }

    def run(max_hours, base=None):
        stores = {"storage_units": {"lake": lake | {"max_hours": max_hours}}}
        write_json(tmp_path / "areas/north.json", north | stores)
        setting = Setting(negotiator, floor=lambda *_: 0.1, floors_only=True, base=base)
        done = rehearse(load_study(tmp_path), setting)
        assert done.result, done.reason
        plan = json.loads(done.result.plan_json["north"])
        return done, plan["series"]["storage_units/lake/state_of_charge"][-1]

    small, _ = run(8.5)
    _, level_mwh = run(2000, small)
    assert level_mwh == pytest.approx(12 * 110, abs=0.1)
