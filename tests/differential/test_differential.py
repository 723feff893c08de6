import json
from collections import Counter
from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.study import Result, load_study, read_result
from tieline.study.documents import Source
from tieline.study.grid_file import parse_grid

from bench.rehearsal import Setting, build_negotiator, rehearse
from tests.differential.levels import Misses
from tests.differential.shadow_prices import wrong_shadow_prices
from tests.differential.studies import Draw
from tests.differential.trial import judge_misses, trial
from tests.differential.verdict import BLACK_BOX, FAULTS, faults_among


@pytest.fixture(scope="module")
def negotiator(tmp_path_factory):
    return build_negotiator(tmp_path_factory.mktemp("negotiator"))


# The last four have losses: beside reactances, and on nearly idle ties at a negative price.
@pytest.mark.parametrize("seed", [0, 1, 2, 3, 554, 609, 5410, 5517])
def test_a_tiny_study_with_every_feature_agrees_with_a_central_solve(seed, tmp_path, negotiator):
    findings = dict(trial(seed, tmp_path, negotiator))
    assert findings
    assert FAULTS.isdisjoint(findings), findings
    assert "unfinished" not in findings, findings


def test_a_level_that_rightly_gives_way_is_excused_to_a_second_checker(tmp_path, negotiator):
    """The store of area a is emptied so that it sheds less."""
    assert set(dict(trial(170031, tmp_path, negotiator))) == {"published", "level gave way"}
    result = read_result(tmp_path / "intraday/result")
    rules = [
        {each.rule for each in audit(load_study(tmp_path / "intraday" / name), result).violations}
        for name in ("study", "study-with-levels-reached")
    ]
    assert rules == [{"storage_final"}, set()]


def test_the_judge_knows_a_needless_miss(tmp_path, negotiator):
    """Area c has cheap power to spare."""
    (draw := Draw(12)).write(tmp_path)
    study, setting = load_study(tmp_path), Setting(negotiator, improve_for_s=0)
    cold = rehearse(study, setting)
    assert cold.result
    plan = json.loads(cold.result.plan_json["c"])
    plan["storage"]["store"]["level_mwh"][-1] -= 1
    emptier = replace(
        cold.result, plan_json={**cold.result.plan_json, "c": json.dumps(plan).encode()}
    )
    found = judge_misses(study, replace(setting, base=cold, from_period=1), Misses(draw, emptier))
    assert [kind for kind, _ in found] == ["needless miss"]


@pytest.mark.parametrize(
    ("kind", "count", "fails"),
    [
        ("unfinished", 1, False),
        ("unfinished", 2, True),
        ("dear", 1, True),
        ("needless shedding", 1, True),
        ("unproven", 10, False),
        ("unproven", 11, True),
        ("dear" + BLACK_BOX, 10, False),
        ("dear" + BLACK_BOX, 11, True),
        ("needless shedding" + BLACK_BOX, 1, True),
    ],
)
def test_the_check_fails_above_each_rate(kind, count, fails):
    counts = Counter({"published": 999, "proven": 990, "costed" + BLACK_BOX: 1000, kind: count})
    assert bool(faults_among(counts)) == fails
    assert faults_among(counts, named=True) == {kind}


@pytest.mark.parametrize("kind", ["unfinished", "unproven", "dear" + BLACK_BOX])
def test_a_short_run_has_no_allowance(kind):
    counts = Counter({"published": 50, "proven": 50, "costed" + BLACK_BOX: 50, kind: 1})
    assert faults_among(counts) == {kind}


@pytest.mark.parametrize(
    ("flow_mw", "price", "is_right"),
    [(10, 6, True), (10, 5.9, False), (10, 6.1, False), (2, 0, True), (2, 6, False)],
)
def test_the_judge_knows_a_wrong_shadow_price(flow_mw, price, is_right):
    document = {
        "periods": 1,
        "areas": ["a", "b"],
        "ties": {"t": {"from": "a", "to": "b", "limit_mw": 50}},
        "limits": {"half": {"ties": {"t": 0.5}, "limit_mw": 5}},
    }
    grid = parse_grid(Source("grid.json", json.dumps(document).encode()))
    ends = {"t": {"from": [20.0], "to": [23.0]}}
    result = Result(1, {"t": [flow_mw]}, {}, end_prices=ends, shadow_prices={"half": [price]})
    assert any(wrong_shadow_prices(grid, result, 0)) != is_right


@pytest.mark.parametrize("price", [-1, 3, 9.9, 10, 10.1])
def test_the_judge_knows_a_wrong_shadow_price_at_a_ramp(price):
    """One more MW in the first hour saves 3, and lets the second have one more, which saves 7."""
    document = {
        "periods": 2,
        "areas": ["a", "b"],
        "ties": {"t": {"from": "a", "to": "b", "limit_mw": 50, "ramp_mw": 20}},
        "limits": {"cut": {"ties": {"t": 1}, "limit_mw": [10, 50]}},
    }
    grid = parse_grid(Source("grid.json", json.dumps(document).encode()))
    ends = {"t": {"from": [20.0, 20.0], "to": [23.0, 27.0]}}
    result = Result(1, {"t": [10, 30]}, {}, end_prices=ends, shadow_prices={"cut": [price, 0]})
    assert any(wrong_shadow_prices(grid, result, 0)) == (price != 10)


@pytest.mark.parametrize("seed", [12029, 12064, 12368, 12423])
def test_a_loop_with_losses_that_relieves_a_full_line_is_priced(seed, tmp_path, negotiator):
    Draw(seed).write(tmp_path)
    setting = Setting(
        negotiator, deadline_s=200, floor=lambda *_: 1, floors_only=True, improve_for_s=0
    )
    run = rehearse(load_study(tmp_path), setting)
    assert run.result, run.reason
    assert run.rounds < 80
