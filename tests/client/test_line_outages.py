"""No accepted outage splits an area's network. Each area here is a ring of three lines."""

import json
from contextlib import nullcontext
from datetime import UTC, datetime
from unittest import mock

import pytest
from tieline.client import BadRequestError
from tieline.client.outage_change import Change
from tieline.client.outages import change_unit
from tieline.client.revising import patch_file, replace_file
from tieline.study.documents import Source
from tieline.v1.gateway_pb2 import GetAreaResponse, Present

START = datetime(2030, 1, 1, tzinfo=UTC)


def ring(in_service=1, **more):
    lines = {
        n: {"from": n[0], "to": n[1], "reactance": 0.1, "limit_mw": 9} for n in ("ab", "bc", "ca")
    }
    lines["bc"]["in_service"] = in_service
    network = {"load_share": {"a": 1, "b": 0, "c": 0}, "lines": lines}
    network |= {"generator_bus": {}, "tie_bus": {}}
    file = {"time_periods": 24, "demand": 0, "reserves": 0, "thermal_generators": {}}
    return file | {"network": network} | more


def gateway_with(file):
    """Its latest run opened at 02:00."""
    present = Present(period_minutes=60, periods=24)
    present.start.FromDatetime(START)
    present.at.FromDatetime(START.replace(hour=2))
    held = GetAreaResponse(json=json.dumps(file).encode(), present=present)
    return mock.Mock(**{"area.return_value": held, "acceptance.return_value.files": []})


def splits(does=True):
    return pytest.raises(BadRequestError, match="split the network") if does else nullcontext()


@pytest.mark.parametrize(
    ("file", "change", "is_split"),
    [
        (ring(recorded_outages={"bc": {"from": 2}}), Change(20, 22), True),
        (ring(recorded_outages={"bc": {"from": 2, "until": 20}}), Change(20, 22), False),
        (ring(recorded_outages={"bc": {"from": "2030-03-01T00:00Z"}}), Change(), True),
        (ring(recorded_outages={"bc": {"from": 0, "until": 2}}), Change(), False),
        (ring(outages={"bc": {"from": 8, "until": 12}}), Change(56, 57), True),
        (ring(outages={"bc": {"from": 8, "until": 12}}), Change(60, 80), False),
        (ring([1] * 21 + [0] * 3), Change(20, 22), True),
        (ring([1] * 22 + [0] * 2), Change(20, 22), False),
        (
            ring(recorded_outages={"bc": {"from": 9}, "ca": {"from": 1, "until": 9}}),
            Change(until=10, over=True),
            True,
        ),
    ],
)
def test_a_lines_outage_is_rejected_if_it_splits_the_network_with_others(file, change, is_split):
    gateway = gateway_with(file)
    with splits(is_split):
        change_unit(gateway, "ca", change, None)
    assert gateway.load_area.called != is_split


@pytest.mark.parametrize("new", [ring(0), ring(outages={"bc": {"from": 8, "until": 12}})])
@pytest.mark.parametrize("revise", [patch_file, replace_file])
def test_a_revision_is_rejected_if_it_splits_the_network_with_a_recorded_outage(revise, new):
    gateway = gateway_with(ring(recorded_outages={"ca": {"from": 2}}))
    with splits():
        revise(gateway, Source("north.json", json.dumps(new).encode()))
