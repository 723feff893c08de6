"""Runs that need a tie's whole ramp, after a version in which its ends differed a little."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.area.engines.solver_choice import BIDS_ONLY_MILP
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.catalogue.handmade import unit_document

# Each has the least cost of its open periods, in which the flow goes from 100 MW by 50 MW a period.
SCENARIOS = {
    "short": ({"demand": [100, 100, 250, 300], "shedding_price": 1000}, 261_500),
    "spare": ({"demand": [100, 100, 0, 0]}, 46_000),
}


def day_ahead(tmp_path: Path, negotiator: Path, patch: object) -> Rehearsal:
    """Area a exports all that it can spare, which is 100 MW. The patch is for its scenario."""
    tie = {"from": "a", "to": "b", "limit_mw": 500, "ramp_mw": 50}
    write_json(tmp_path / "grid.json", {"periods": 4, "areas": ["a", "b"], "ties": {"link": tie}})
    for name, demand_mw, most_mw, cost in ("a", 100, 200, 10), ("b", 600, 1000, 50):
        units = {"g": unit_document(0, most_mw, cost, must_run=1)}
        file = {"time_periods": 4, "demand": demand_mw, "reserves": 0, "thermal_generators": units}
        write_json(tmp_path / f"areas/{name}.json", file)
    write_json(tmp_path / "scenarios/later/areas/a.json", patch)
    return rehearse(load_study(tmp_path), Setting(negotiator, improve_for_s=0))


def test_plans_that_miss_the_old_flows_do_not_beat_plans_that_agree(
    tmp_path: Path, negotiator: Path
) -> None:
    base = day_ahead(tmp_path, negotiator, {"demand": [100, 100.1, 100, 100]})
    study = load_study(tmp_path, "later")
    run = rehearse(study, Setting(negotiator, base=base, from_period=1, improve_for_s=0))
    assert run.result
    ours, theirs = (json.loads(plan)["flows"]["link"] for plan in run.result.plan_json.values())
    assert ours == pytest.approx(theirs, abs=0.01)


@pytest.mark.parametrize("bids_only", [(), ("a",)])
@pytest.mark.parametrize("ends_mw", [(99.9, 100), (99.9, 100.1), (100.2, 100.2)])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_each_party_keeps_the_ramp_from_its_own_past_and_the_bound_is_true(
    tmp_path: Path,
    negotiator: Path,
    scenario: str,
    ends_mw: tuple[float, float],
    bids_only: tuple[str, ...],
) -> None:
    patch, least_cost = SCENARIOS[scenario]
    base = day_ahead(tmp_path, negotiator, patch)
    assert base.result
    plans = {}
    for name, mw in zip("ab", ends_mw, strict=True):
        plan = json.loads(base.result.plan_json[name])
        plan["flows"]["link"][1] = mw
        plans[name] = json.dumps(plan).encode()
    base = replace(base, result=replace(base.result, plan_json=plans))

    study = load_study(tmp_path, "later")
    setting = Setting(negotiator, base=base, from_period=2, improve_for_s=0, processor_limit_s=20)
    run = rehearse(study, replace(setting, bids_only=bids_only, engine=BIDS_ONLY_MILP))
    assert run.result, run.reason
    assert run.rounds < 200
    checked = audit(study, run.result, 2, base.result)
    assert checked.violations == ()
    for name, mw in zip("ab", ends_mw, strict=True):
        assert abs(json.loads(run.result.plan_json[name])["flows"]["link"][2] - mw) <= 50.005
    assert run.gap_bound is not None
    assert checked.cost is not None
    assert checked.cost <= least_cost + run.gap_bound + 1


def test_the_bound_counts_less_than_a_kilowatt_between_the_pasts(
    tmp_path: Path, negotiator: Path
) -> None:
    """Area a must shed what the ramp keeps it from importing, and that is very dear."""
    base = day_ahead(tmp_path, negotiator, {"demand": [100, 100, 250, 300], "shedding_price": 1e6})
    assert base.result
    plans = {}
    for name, document in base.result.plan_json.items():
        plan = json.loads(document)
        plan["flows"]["link"][1] = 100.0009
        plans[name] = json.dumps(plan).encode()
    flows_mw = {"link": [100.0] * 4}
    base = replace(base, result=replace(base.result, plan_json=plans, flows_mw=flows_mw))

    study = load_study(tmp_path, "later")
    run = rehearse(study, Setting(negotiator, base=base, from_period=2, improve_for_s=0))
    assert run.result, run.reason
    checked = audit(study, run.result, 2, base.result)
    assert checked.violations == ()
    assert run.gap_bound is not None
    assert checked.cost is not None
    least_cost = 200 * 1e6 + 400 * 10 + 1150 * 50
    assert checked.cost <= least_cost + run.gap_bound + 1


def test_slow_ends_agree_in_time_on_a_ramp_that_binds_from_its_start(
    tmp_path: Path, negotiator: Path
) -> None:
    tie = {"from": "a", "to": "b", "limit_mw": 500, "ramp_mw": 20, "flow_t0_mw": 0}
    write_json(tmp_path / "grid.json", {"periods": 4, "areas": ["a", "b"], "ties": {"link": tie}})
    for name, demand_mw, most_mw, cost in ("a", 500, 1000, 10), ("b", 600, 1200, 50):
        units = {"g": unit_document(0, most_mw, cost, must_run=1)}
        file = {"time_periods": 4, "demand": demand_mw, "reserves": 0, "thermal_generators": units}
        write_json(tmp_path / f"areas/{name}.json", file)
    study = load_study(tmp_path)
    run = rehearse(
        study, Setting(negotiator, floor=lambda *_: 40, floors_only=True, improve_for_s=0)
    )
    assert run.result, run.reason
