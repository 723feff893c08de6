"""A replan counts as confirmed from its task's first period."""

import json

import pytest

from tests.area.tasks.test_frozen import DEMAND, FILE, PERIODS, brief, confirmed, frozen, plan_of


@pytest.mark.xfail(strict=True, reason="known issue W362: a replan trips a unit in mid-horizon")
def test_without_times_a_unit_ramps_down_for_a_stated_outage():
    file = json.loads(json.dumps(FILE)) | {"start": None, "time_periods": 6, "demand": DEMAND[:6]}
    file["thermal_generators"]["cheap"]["ramp_shutdown_limit"] = 10
    base = confirmed(file, day=None)
    file["outages"] = {"cheap": [{"from": 4}]}
    plan = plan_of(frozen(file, base, brief([20] * PERIODS, None)))
    assert plan["thermal"]["cheap"]["mw"][3:] == [10, 0, 0]
