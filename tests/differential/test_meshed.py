from collections import Counter

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study

from bench.rehearsal import Setting, build_negotiator, rehearse
from tests.differential.meshed import MeshedDraw, faults_among, meshed_trial, verdict
from tests.differential.trial import central_cost
from tests.known_issues import expect, known_issue


@pytest.fixture(scope="module")
def negotiator(tmp_path_factory):
    return build_negotiator(tmp_path_factory.mktemp("negotiator"))


@pytest.mark.parametrize("seed", [1015, 1023])
def test_a_meshed_study_is_valid_cheap_and_rightly_priced(seed, tmp_path, negotiator):
    findings = list(meshed_trial(seed, tmp_path, negotiator))
    counts = Counter(kind for kind, _ in findings)
    assert counts["published"] == 2
    assert not faults_among(counts), findings


def test_the_best_units_get_their_cheapest_dispatch_behind_full_lines(tmp_path, negotiator):
    """The first agreement has those units, and is 27% too dear."""
    MeshedDraw(7038).write(tmp_path)
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, improve_for_s=150)
    result = rehearse(study := load_study(tmp_path), setting).result
    assert result
    checked, least = audit(study, result, 0, None), central_cost(study)
    assert not checked.violations
    assert checked.cost == pytest.approx(least, rel=0.01)


@pytest.mark.parametrize(("unknown", "faults"), [(5, set()), (6, {"unknown price"})])
def test_one_price_in_twenty_may_be_unknown(unknown, faults):
    assert faults_among(Counter({"price": 100 - unknown, "unknown price": unknown})) == faults


def test_studies_without_schedules_prove_nothing():
    assert verdict(Counter({"no schedule": 200})) == {"too few schedules"}
    assert not verdict(Counter({"no schedule": 50, "published": 250}))


def test_a_tie_that_its_direction_holds_at_zero_leaves_no_price_unknown(tmp_path, negotiator):
    findings = meshed_trial(70164, tmp_path, negotiator, improve_for_s=0)
    assert {kind for kind, _ in findings} == {"published", "price"}


@known_issue(
    "known issue B1043: Where prices are negative beside ties with losses and ramps, the"
    " joint dispatch may not settle, and most prices of areas with a reactance are then null."
    " The schedule is not affected.",
)
def test_negative_prices_beside_losses_and_ramps_are_known(tmp_path, negotiator):
    findings = dict(meshed_trial(70291, tmp_path, negotiator, improve_for_s=0))
    assert findings.keys() - {"unknown price"} <= {"published", "price"}, findings
    expect("unknown price" not in findings)
