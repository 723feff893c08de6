"""A price of shedding that only means "as a last resort"."""

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document

CALM_MW = [150, 160, 180, 200, 190, 170]


@pytest.mark.parametrize("price", [1e7, 1e9])
def test_one_spike_does_not_hide_the_mismatch_of_other_scarce_periods(tmp_path, negotiator, price):
    """The neighbour can spare 70, 60, 40, 20 and 30 MW of the 100, 110, 100, 120 and 110."""
    ties = {"t": {"from": "a", "to": "b", "limit_mw": 100}}
    write_json(tmp_path / "grid.json", {"periods": 12, "areas": ["a", "b"], "ties": ties})
    short = {"coal": unit_document(20, 200, 40), "oil": unit_document(10, 50, 120)}
    for name, demand_mw, units in [
        ("a", [350, 360, 350, 370, 360, 250, *CALM_MW], short),
        ("b", CALM_MW * 2, {"gas": unit_document(30, 220, 55)}),
    ]:
        file = {"time_periods": 12, "demand": demand_mw, "reserves": 0, "shedding_price": price}
        write_json(tmp_path / f"areas/{name}.json", file | {"thermal_generators": units})
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, deadline_s=400)
    run = rehearse(study := load_study(tmp_path), setting)
    assert run.result, run.reason
    assert audit(study, run.result).shed_mwh == pytest.approx(320, abs=2)
