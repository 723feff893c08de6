"""A plan for flows that are only tried out gives away no unit's exact price."""

import json

import pytest
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import Brief, ConfirmTask, Task, Tie
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.catalogue.handmade import unit_document


def test_a_plan_that_is_made_afresh_shows_two_digits_of_its_marginal_cost():
    units = {"g": unit_document(0, 100, 91.5966)}
    area = {"time_periods": 1, "demand": 30, "reserves": 0, "thermal_generators": units}
    tie = Tie(name="t", from_area="a", to_area="b", limit_mw=[50], reverse_limit_mw=[50])
    brief = Brief(periods=1, ties=[tie])
    inputs = GetInputsResponse(area="a", brief=brief, area_json=json.dumps(area).encode())
    confirm = ConfirmTask(targets_mw=[20], multipliers=[-14], premiums=[500], afresh=True)
    answer = Responder(inputs).answer(Job(task=Task(typical_price=14, confirm=confirm))).answer
    assert answer.multipliers == pytest.approx([-92])
    assert not answer.end_prices
