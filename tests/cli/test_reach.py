"""`status` fails if a dated file in a shipped format does not cover the next run."""

import json
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest
from tieline.cli.outlook import Outlook
from tieline.study.model_file import read_area_source
from tieline.v1.coordinator_pb2 import ListTieOutagesResponse

from tests.cli.test_outlook import EXAMPLE


@pytest.mark.parametrize("solver", ["model-file", "pypsa"])
@pytest.mark.parametrize(("hour", "is_covered"), [(1, False), (2, True), (6, True), (7, False)])
def test_eight_hours_from_two_cover_a_horizon_of_four(solver, hour, is_covered):
    file = {"solver": "pypsa", "loads": {"town": {"bus": "a", "p_set": [*range(8)]}}}
    if solver == "model-file":
        file = read_area_source(EXAMPLE / "areas/valley.json").decode()
    gateway = Mock()
    gateway.area().json = json.dumps(file | {"start": "2090-01-01T02:00Z"}).encode()
    gateway.scenarios().scenarios = []
    listed = ListTieOutagesResponse(periods=4, period_minutes=60)
    listed.start.FromDatetime(datetime(2090, 1, 1, hour, tzinfo=UTC))
    (outlook := Outlook()).add_gateway("valley", gateway, listed)
    assert (outlook.obstacles == []) == is_covered


def test_a_pypsa_network_ends_with_its_shortest_series():
    loads = {"town": {"p_set": [1] * 8}, "mill": {"p_set": [1] * 6}}
    file = {"solver": "pypsa", "start": "2090-01-01T00:00Z", "loads": loads}
    gateway = Mock()
    gateway.area().json, gateway.scenarios().scenarios = json.dumps(file).encode(), []
    listed = ListTieOutagesResponse(periods=4, period_minutes=60)
    listed.start.FromDatetime(datetime(2090, 1, 1, 4, tzinfo=UTC))
    (outlook := Outlook()).add_gateway("valley", gateway, listed)
    assert "has no data from 2090-01-01T06:00" in "".join(outlook.obstacles)
