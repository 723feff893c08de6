"""A few large units over a horizon that is too long for a proof. A central solve is the judge."""

from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.differential.costs import cost_trial, setting_for, written
from tests.differential.lumpy import LumpyDraw
from tests.differential.trial import central_cost
from tests.differential.verdict import HARMLESS
from tests.negotiation.test_branch_and_price import quick

PERIODS = 12


def assert_nearly_cheapest(study, run, first=0, base=None):
    assert run.result, run.reason
    checked = audit(study, run.result, first, base, also=wrong_prices)
    least = central_cost(study, first, base)
    assert checked.violations == ()
    assert checked.cost is not None
    assert least is not None
    assert checked.cost - least <= min(0.005 * least, run.gap_bound + 0.01)


# By ordinary attempts the first was 12% too dear and shed 22 MWh, and the twin's 1.1% too dear.
@pytest.mark.parametrize("seed", [820032, 820023])
def test_a_lumpy_study_of_twelve_periods_is_nearly_the_cheapest(seed, tmp_path, negotiator):
    findings = dict(cost_trial(seed, tmp_path, negotiator, PERIODS))
    assert "published" in findings
    assert findings.keys() <= {*HARMLESS, "unproven"}, findings


# The first has tight shared limits and a ramp, and the second an engine at 4 s a call.
@pytest.mark.long
@pytest.mark.parametrize("seed", [820508, 820222])
def test_so_is_one_whose_windows_are_hard(seed, tmp_path, negotiator):
    findings = dict(cost_trial(seed, tmp_path, negotiator, PERIODS))
    assert "published" in findings
    assert findings.keys() <= {*HARMLESS, "unproven"}, findings


@pytest.mark.long
def test_one_worker_sweeps_nineteen_periods_within_a_thousand_rounds(tmp_path, negotiator):
    setting = Setting(negotiator, floor=lambda *_: 0.25, floors_only=True, deadline_s=300)
    study = written(LumpyDraw(918100, 19), tmp_path)
    assert_nearly_cheapest(study, rehearse(study, replace(setting, without=("side-attempts",))))


def test_a_slow_engine_whose_plans_swing_is_priced_in_time(tmp_path, negotiator):
    draw = LumpyDraw(820014, PERIODS)
    setting = replace(setting_for(820014, draw, negotiator), improve_for_s=0)
    assert setting.bids_only
    assert rehearse(written(draw, tmp_path), setting).result


def test_a_sweep_goes_on_from_any_checkpoint(tmp_path, negotiator):
    LumpyDraw(820032, PERIODS, scarce=True).write(tmp_path)
    run = rehearse(study := load_study(tmp_path), replace(quick(negotiator), failover_events=3))
    assert_nearly_cheapest(study, run)


def test_an_update_behind_a_ramp_takes_wider_windows(tmp_path, negotiator):
    """Windows of four periods left it 6% too dear."""
    (draw := LumpyDraw(820032, PERIODS, scarce=True)).write(tmp_path)
    base = rehearse(load_study(tmp_path), replace(quick(negotiator), improve_for_s=0))
    draw.areas["a"]["demand"][1:] = [1.05 * mw for mw in draw.areas["a"]["demand"][1:]]
    draw.write(tmp_path)
    run = rehearse(
        study := load_study(tmp_path), replace(quick(negotiator), base=base, from_period=1)
    )
    assert_nearly_cheapest(study, run, 1, base.result)


def test_an_update_on_the_same_files_moves_no_flow(tmp_path, negotiator):
    LumpyDraw(820032, PERIODS, scarce=True).write(tmp_path)
    base = rehearse(study := load_study(tmp_path), quick(negotiator))
    again = rehearse(study, replace(quick(negotiator), base=base, from_period=1))
    assert base.result
    assert again.result
    for tie, flows_mw in base.result.flows_mw.items():
        assert again.result.flows_mw[tie] == pytest.approx(flows_mw, abs=0.01)
