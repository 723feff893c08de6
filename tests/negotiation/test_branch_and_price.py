"""Tiny studies with a few large units end with a proof. A central solve is the judge."""

from dataclasses import replace

import pytest
from tieline.area.engines.solver_choice import BIDS_ONLY_MILP
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.differential.costs import cost_trial
from tests.differential.lumpy import LumpyDraw
from tests.differential.trial import central_cost
from tests.differential.verdict import HARMLESS


def quick(negotiator):
    return Setting(negotiator, floor=lambda *_: 0.25, floors_only=True)


def assert_proven(study, run, first=0, base=None):
    assert run.result, run.reason
    checked = audit(study, run.result, first, base, also=wrong_prices)
    least = central_cost(study, first, base)
    assert checked.violations == ()
    assert not run.wide_gap
    assert checked.cost is not None
    assert least is not None
    assert checked.cost - least <= run.gap_bound + 0.01
    assert run.gap_bound < 0.005 * least


# By ordinary attempts these were up to 2.2% too dear, or shed 467 MWh, and none was proven.
@pytest.mark.parametrize("seed", [400000, 400003, 400029, 400043, 400049, 90070])
def test_a_lumpy_study_is_solved_and_proven(seed, tmp_path, negotiator):
    findings = dict(cost_trial(seed, tmp_path, negotiator))
    assert "published" in findings
    assert findings.keys() <= HARMLESS, findings


def test_a_proof_ends_the_run_long_before_its_time_for_improving(tmp_path, negotiator):
    LumpyDraw(400008).write(tmp_path)
    run = rehearse(study := load_study(tmp_path), quick(negotiator))
    assert_proven(study, run)
    assert run.seconds < 30


@pytest.mark.parametrize("twins", [(), ("a",)], ids=str)
def test_engines_that_prove_their_own_bounds_prove_the_schedule(twins, tmp_path, negotiator):
    LumpyDraw(400008).write(tmp_path)
    setting = replace(quick(negotiator), bids_only=("a", "b"), engine=BIDS_ONLY_MILP, twins=twins)
    assert_proven(study := load_study(tmp_path), rehearse(study, setting))


def test_a_proof_goes_on_from_any_checkpoint(tmp_path, negotiator):
    LumpyDraw(400000, scarce=True).write(tmp_path)
    run = rehearse(study := load_study(tmp_path), replace(quick(negotiator), failover_events=3))
    assert_proven(study, run)


def test_an_intraday_run_is_proven_and_moves_no_flow_for_nothing(tmp_path, negotiator):
    (draw := LumpyDraw(400020)).write(tmp_path)
    base = rehearse(load_study(tmp_path), quick(negotiator))
    again = rehearse(load_study(tmp_path), replace(quick(negotiator), base=base, from_period=1))
    assert base.result
    assert again.result
    for tie, flows_mw in base.result.flows_mw.items():
        assert again.result.flows_mw[tie] == pytest.approx(flows_mw, abs=0.01)
    draw.areas["a"]["demand"] = [1.3 * mw for mw in draw.areas["a"]["demand"]]
    draw.write(tmp_path)
    later = replace(quick(negotiator), base=base, from_period=1)
    assert_proven(study := load_study(tmp_path), rehearse(study, later), 1, base.result)


def test_parallel_circuits_do_not_keep_a_tiny_study_from_its_proof(tmp_path, negotiator):
    draw = LumpyDraw(2004, periods=6)
    draw.grid["limits"] = {}
    draw.grid["ties"] = {
        f"{name}-{n}": {"from": tie["from"], "to": tie["to"], "limit_mw": 5}
        for name, tie in draw.grid["ties"].items()
        for n in range(20)
    }
    draw.write(tmp_path)
    setting = Setting(negotiator, floor=lambda *_: 0.1, floors_only=True, improve_for_s=15)
    run = rehearse(load_study(tmp_path), setting)
    assert any(line.task == "alternative" for line in run.history)
