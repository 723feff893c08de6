"""Known issues of the method. Each test asks for the right behaviour, and is expected to fail."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.generate import Day, Fleet, Settings, generate
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.differential.costs import cost_trial
from tests.differential.lumpy import LumpyDraw
from tests.differential.meshed import meshed_trial
from tests.differential.verdict import BLACK_BOX, HARMLESS
from tests.known_issues import expect, known_issue
from tests.negotiation.test_mismatched_past import day_ahead


@known_issue(
    "known issue W920: Beside a black box at 40 s a call, a tiny study may not be searched in time,"
    " and can then be refused, or shed load needlessly or be far too dear, with `wide_gap` set."
    " Give that area a twin, more workers or a later deadline."
)
def test_a_tiny_study_beside_a_slow_black_box_is_nearly_the_cheapest(tmp_path, negotiator):
    findings = dict(cost_trial(810129, tmp_path, negotiator, periods=12))
    symptoms = {"dear" + BLACK_BOX, "needless shedding" + BLACK_BOX}
    assert findings.keys() <= HARMLESS | symptoms, findings
    expect(symptoms.isdisjoint(findings), findings)


def test_a_tiny_study_is_not_refused_for_circling_round_a_slow_areas_band(tmp_path, negotiator):
    findings = dict(cost_trial(7701, tmp_path, negotiator))
    assert "published" in findings
    assert findings.keys() <= HARMLESS, findings


def test_nor_is_one_of_twelve_periods(tmp_path, negotiator):
    """A limit keeps a flow 10 MW short of what the slow area's only unit gives at its minimum."""
    LumpyDraw(810129, 12).write(tmp_path)
    setting = Setting(negotiator, floor=lambda area, _: 40 if area == "a" else 0.25)
    assert rehearse(
        load_study(tmp_path), replace(setting, floors_only=True, improve_for_s=0)
    ).result


def test_a_small_study_beside_a_slow_area_is_priced_in_time(negotiator):
    setting = Setting(negotiator, floor=lambda area, _: 40 if area == "a1" else 2, improve_for_s=0)
    study = load_study(Path(__file__).parent / "slow-behind-ramps")
    assert rehearse(study, replace(setting, floors_only=True)).result


@known_issue(
    "known issue B57: If a tie's limit or ramp is tightened after a version was published, an end's"
    " first step can pass the ramp by up to 0.25 MW, which is how far its own flow may be from the"
    " published one. Leave so much room in the first open period."
)
def test_an_ends_first_step_keeps_a_ramp_of_a_tenth_of_a_mw(tmp_path, negotiator):
    base = day_ahead(tmp_path, negotiator, {})
    assert base.result
    plan = json.loads(base.result.plan_json["a"])
    plan["flows"]["link"][1] = own_mw = 100.2
    plans = {**base.result.plan_json, "a": json.dumps(plan).encode()}
    base = replace(base, result=replace(base.result, plan_json=plans))
    write_json(tmp_path / "scenarios/later/grid.json", {"ties": {"link": {"ramp_mw": 0.1}}})
    setting = Setting(negotiator, base=base, from_period=2, improve_for_s=0)
    result = rehearse(load_study(tmp_path, "later"), setting).result
    assert result
    step_mw = abs(json.loads(result.plan_json["a"])["flows"]["link"][2] - own_mw)
    assert step_mw <= 0.1 + 0.255
    expect(step_mw <= 0.105, step_mw)


@pytest.mark.long
@known_issue(
    "known issue W1632: On a solar day, areas of 5 to 40 units beside one at 40 s a call can be"
    " refused, or be published 10% dear with a wide `gap_bound`."
)
def test_a_solar_day_beside_a_slow_area_is_nearly_the_cheapest(tmp_path, negotiator):
    """A central solve costs 2,280,664."""
    day = Settings(3, (5, 40), periods=24, seed=30002, fleet=Fleet.PGLIB, day=Day.SOLAR)
    generate(tmp_path, day)
    setting = Setting(negotiator, floor=lambda area, _: 40 if area == "velden-basin" else 2)
    result = rehearse(study := load_study(tmp_path), replace(setting, floors_only=True)).result
    expect(result, "refused")
    assert result
    checked = audit(study, result, 0, None)
    assert not checked.violations
    expect(checked.cost == pytest.approx(2_280_664, rel=0.005), checked.cost)


@pytest.mark.long
@known_issue(
    "known issue W1180: A tiny study with reactances can be published dear, within its "
    "`gap_bound`, if its proof stalls. One of seven was 1.2% dear."
)
def test_a_tiny_study_with_reactances_is_nearly_the_cheapest(tmp_path, negotiator):
    findings = dict(meshed_trial(302006, tmp_path, negotiator))
    assert findings.keys() <= {"published", "price", "dear"}, findings
    expect("dear" not in findings, findings)
