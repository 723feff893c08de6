"""Alternatives show an area's units, so they need a limit or a consent."""

import json

import pytest
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import Answer, Brief, PriceTask, Task, Terms
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.catalogue.handmade import unit_document
from tests.known_issues import expect, known_issue

LONGER_STUDIES = known_issue(
    "known issue S2973: An area with up to six units also gives its alternatives, without any"
    " consent, in studies of 11 to 24 open periods. So U64 and S1350 apply to a whole day of hours."
)


@pytest.mark.parametrize(
    "periods", [*(pytest.param(periods, marks=LONGER_STUDIES) for periods in (11, 24)), 25]
)
def test_an_area_offers_no_alternatives_beyond_ten_periods(periods):
    zeros, ones = [0] * periods, [1] * periods
    brief = Brief(periods=periods, period_ms=3_600_000)
    brief.ties.add(name="t", from_area="a", to_area="b", limit_mw=zeros, reverse_limit_mw=zeros)
    units = {name: unit_document(20, 100, price) for name, price in (("coal", 10), ("gas", 30))}
    file = {"time_periods": periods, "demand": 50, "reserves": 0, "thermal_generators": units}
    inputs = GetInputsResponse(area="a", brief=brief, area_json=json.dumps(file).encode())
    terms = Terms(targets_mw=zeros, multipliers=zeros, tie_weights=ones, net_weights=ones)
    reply = Responder(inputs).answer(Job(task=Task(price=PriceTask(terms=terms))))
    assert reply.answer.status == Answer.STATUS_SOLVED, reply.failure
    expect(not reply.answer.alternatives)
