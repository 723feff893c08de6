"""From which period a new plan at frozen flows is confirmed, if a unit goes out in mid-horizon."""

import json

import pytest
from tieline.v1.worker_pb2 import FrozenTask, Job

from tests.area.tasks.test_frozen import DEMAND, FILE, PERIODS, answer, brief, confirmed, plan_of


@pytest.mark.parametrize(
    ("field", "outage", "before_mw", "first"),
    [
        ("outages", {"from": 4}, 10, 0),
        ("recorded_outages", {"from": 4, "until": 6}, 10, 0),
        ("recorded_outages", {"from": 4}, 50, 4),
    ],
)
def test_without_times_a_plan_ramps_a_unit_down_or_counts_only_from_its_trip(
    field, outage, before_mw, first
):
    file = json.loads(json.dumps(FILE)) | {"start": None, "time_periods": 6, "demand": DEMAND[:6]}
    file["thermal_generators"]["cheap"]["ramp_shutdown_limit"] = 10
    horizon, base = brief([20] * PERIODS, None), confirmed(file, day=None)
    task = FrozenTask(brief=horizon, base_plan_json=base)
    task.flows.add(tie="ab", mw=[20] * PERIODS)
    reply = answer(file | {field: {"cheap": [outage]}}, horizon, Job(frozen=task), "default")
    assert plan_of(reply)["thermal"]["cheap"]["mw"][3:] == [before_mw, 0, 0]
    assert reply.confirmed_from_period == first
