"""Stores in the plans on which a standing vote rests."""

import pytest

from tests.area.model.test_stores import STORE
from tests.area.tasks.test_frozen import DAY, FILE, PERIODS, brief, confirmed, frozen, plan_of, tail
from tests.known_issues import expect, known_issue


def test_a_tail_does_not_count_a_measurement_that_its_plan_has_yet_to_count():
    base = confirmed(FILE | {"storage": {"s": STORE}})
    file = FILE | {"storage": {"s": STORE | {"measured": {"at": DAY + 1, "level_mwh": 1}}}}
    levels_mwh = plan_of(tail(file, base))["storage"]["s"]["level_mwh"]
    assert levels_mwh[-1] == pytest.approx(50)


@known_issue(
    "known issue H1012: Where a roll keeps some periods, a store's measurement for a later time "
    "than the first open period can revoke a standing vote, until the next run. Load it once a run "
    "can start from it."
)
def test_a_store_that_is_measured_ahead_of_its_plan_still_has_a_tail():
    base = confirmed(FILE | {"storage": {"s": STORE}})
    file = FILE | {"storage": {"s": STORE | {"measured": {"at": DAY, "level_mwh": 95}}}}
    reply = tail(file, base)
    expect(reply.plan_json, reply.failure)


def test_an_absent_area_plans_again_for_a_higher_final_level():
    base = confirmed(FILE | {"storage": {"s": STORE}})
    file = FILE | {"storage": {"s": STORE | {"final_mwh": 55}}}
    plan = plan_of(frozen(file, base, brief([20] * PERIODS, first=2)))
    assert plan["storage"]["s"]["level_mwh"][-1] == pytest.approx(55)
