"""Tiny random studies whose narrow ties all have reactances. Each has a schedule, which
`tieline central` finds in seconds. journal/method-trials.md says how they were drawn."""

from pathlib import Path

import pytest
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse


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


def test_pricing_ends_although_its_own_weights_keep_it_swinging(negotiator):
    study, run = negotiate("swinging-in-secure-loops", negotiator, rounds=2500)
    assert sum(line.stage == "price" for line in run.history) < 250
    assert run.result, run.reason
    assert audit(study, run.result, also=wrong_prices).violations == ()


def test_a_low_price_is_right_beside_shed_load(negotiator):
    study, run = negotiate("shedding-among-many-loops", negotiator, rounds=3000)
    assert audit(study, run.result, also=wrong_prices).violations == ()
