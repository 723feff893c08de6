"""Two areas on one loop, with a unit each. In one period the load is 10 MW beyond the cheap unit,
so the dear one must start, at a minimum of 50 MW."""

import pytest
from tieline.reference.audit import audit

from tests.negotiation.test_crowded_loops import negotiate


def test_a_unit_starts_for_less_than_its_minimum(negotiator):
    study, run = negotiate("start-for-a-few-mw", negotiator, rounds=200)
    assert run.result, run.reason
    checked = audit(study, run.result)
    assert checked.violations == ()
    # 8,730 MWh at 32, one start at 3,000, and two hours of 50 MW that cost 23 more.
    assert checked.cost == pytest.approx(8_730 * 32 + 3_000 + 100 * 23, rel=0.005)
