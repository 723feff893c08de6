"""Updates at a second a round, in which load is best shed, beside a store with a final level."""

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document

PUMP = {"discharge_mw": 100, "charge_mw": 100, "capacity_mwh": 400, "initial_mwh": 400}
DEAR_PEAKER, SMALL_PEAKER = unit_document(0, 150, 900), unit_document(0, 50, 250)


@pytest.fixture
def after_a_trip(negotiator, tmp_path):
    def update(peaker, deadline_s):
        """Returns the run and its audit. Area b loses its large unit, and sheds at 500."""
        ties = {"t": {"from": "b", "to": "a", "limit_mw": 200}}
        write_json(tmp_path / "grid.json", {"periods": 8, "areas": ["a", "b"], "ties": ties})
        empty = {"time_periods": 8, "reserves": 0, "thermal_generators": {}}
        a = empty | {"demand": [300] * 4 + [0] * 4, "storage": {"s": PUMP}}
        units = {"large": unit_document(0, 300, 30), "peaker": peaker}
        b = empty | {"demand": 100, "thermal_generators": units, "shedding_price": 500}
        write_json(tmp_path / "areas/a.json", a)
        write_json(tmp_path / "areas/b.json", b)
        base = rehearse(load_study(tmp_path), Setting(negotiator, improve_for_s=0))
        write_json(tmp_path / "areas/b.json", b | {"outages": {"large": {"from": 4}}})
        hurried = {"floor": lambda *_: 1, "floors_only": True, "deadline_s": deadline_s}
        study = load_study(tmp_path)
        done = rehearse(study, Setting(negotiator, base=base, from_period=4, **hurried))
        checked = done.result and audit(study, done.result, 4, base.result)
        assert not (checked and checked.violations)
        return done, checked

    return update


def test_a_hurried_update_claims_no_false_bound(after_a_trip):
    least = after_a_trip(DEAR_PEAKER, 900)[1].cost
    done, checked = after_a_trip(DEAR_PEAKER, 36)
    assert done.gap_bound is None or checked.cost - done.gap_bound <= least


@pytest.mark.parametrize(("peaker", "shed_mwh"), [(DEAR_PEAKER, 400), (SMALL_PEAKER, 200)])
def test_fifty_rounds_are_enough_for_both_steps(after_a_trip, peaker, shed_mwh):
    done, checked = after_a_trip(peaker, 50)
    assert done.gap_bound is not None, done.reason
    assert checked.shed_mwh == pytest.approx(shed_mwh, abs=2)


def test_a_hurried_update_sheds_where_that_is_cheaper(after_a_trip):
    assert after_a_trip(DEAR_PEAKER, 36)[1].shed_mwh == pytest.approx(400, abs=2)


def test_a_hurried_update_that_must_shed_is_published(after_a_trip):
    done, _ = after_a_trip(SMALL_PEAKER, 44)
    assert done.result, done.reason
