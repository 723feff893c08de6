"""An end's ramp from its own past flow, where the schedule leaves it no room."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.negotiation.test_mismatched_past import day_ahead

PUBLISHED_MW, OWN_MW = 100, 100.2


@pytest.mark.parametrize(("limit_mw", "ramp_mw"), [([500, 500, 50, 0], 50), (500, 0.1)])
def test_without_room_for_both_an_end_ramps_from_the_published_flow(
    tmp_path: Path, negotiator: Path, limit_mw: object, ramp_mw: float
) -> None:
    base = day_ahead(tmp_path, negotiator, {})
    if not base.result:
        pytest.fail(str(base.reason))
    plan = json.loads(base.result.plan_json["a"])
    plan["flows"]["link"][1] = OWN_MW
    plans = {**base.result.plan_json, "a": json.dumps(plan).encode()}
    base = replace(base, result=replace(base.result, plan_json=plans))
    patch = {"ties": {"link": {"limit_mw": limit_mw, "ramp_mw": ramp_mw}}}
    write_json(tmp_path / "scenarios/later/grid.json", patch)

    setting = Setting(negotiator, base=base, from_period=2, improve_for_s=0)
    run = rehearse(load_study(tmp_path, "later"), setting)
    if not run.result:
        pytest.fail(str(run.reason))
    first_mw = json.loads(run.result.plan_json["a"])["flows"]["link"][2]
    assert abs(run.result.flows_mw["link"][2] - PUBLISHED_MW) <= ramp_mw + 0.005
    assert abs(first_mw - PUBLISHED_MW) <= ramp_mw + 0.005
    assert abs(first_mw - OWN_MW) <= ramp_mw + 0.25


def test_the_ends_of_a_tie_that_cannot_ramp_are_published_at_one_flow(negotiator):
    """They were left 0.17 MW apart, so no later run could keep the ramp at both."""
    setting = Setting(negotiator, floor=lambda *_: 0.25, floors_only=True, improve_for_s=0)
    result = rehearse(load_study(Path(__file__).parent / "rigid-tie"), setting).result
    assert result
    for area in "a1", "a2":
        own_mw = json.loads(result.plan_json[area])["flows"]["t2"]
        assert own_mw == pytest.approx(result.flows_mw["t2"], abs=0.005)
