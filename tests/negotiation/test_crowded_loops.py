"""Tiny random studies whose narrow ties all have reactances. Each has a schedule, which
`tieline central` finds in seconds. journal/method-trials.md says how they were drawn."""

from pathlib import Path

import pytest
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.negotiation.test_open_issues import known_issue


def negotiate(name, negotiator, rounds):
    study = load_study(Path(__file__).parent / name)
    clock = {"floor": lambda *_: 0.3, "floors_only": True, "deadline_s": 0.3 * rounds}
    return study, rehearse(study, Setting(negotiator, improve_for_s=0, **clock))


def test_an_area_of_one_bus_agrees_with_a_neighbour_that_sheds_load(negotiator):
    study, run = negotiate("stuck-among-many-loops", negotiator, rounds=1000)
    assert run.result, run.reason
    checked = audit(study, run.result, also=wrong_prices)
    assert checked.violations == ()
    assert checked.cost == pytest.approx(618_559, rel=0.005)  # by a central solve


@known_issue(
    "known issue H1301: A tiny study whose ties have reactances and are congested may never finish"
    " pricing, and is then refused at its deadline although it has a schedule. A later deadline"
    " does not help."
)
def test_pricing_ends_in_secure_loops(negotiator):
    _, run = negotiate("swinging-in-secure-loops", negotiator, rounds=250)
    assert {line.stage for line in run.history} != {"price"}


def test_a_low_price_is_right_beside_shed_load(negotiator):
    study, run = negotiate("shedding-among-many-loops", negotiator, rounds=3000)
    assert audit(study, run.result, also=wrong_prices).violations == ()
