"""The tables of a report, for an area that brings its own model."""

import json
from unittest.mock import Mock

import pytest
from tieline.api.report import Report
from tieline.v1.gateway_pb2 import GetPlanResponse
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.adapter.price_taker import PERIODS, by_own_model, inputs

pytest.importorskip("pypsa", reason="`make test` installs it")
pytestmark = pytest.mark.xdist_group("pypsa")

NETWORK = {
    "solver": "pypsa",
    "tie_bus": {"t": "x"},
    "buses": {"x": {}},
    "loads": {"town": {"bus": "x", "p_set": 10}},
    "storage_units": {
        "lake": {"bus": "x", "p_nom": 10, "max_hours": 8, "state_of_charge_initial": 80}
    },
}


def test_a_networks_levels_are_listed_and_its_counters_are_not():
    given = inputs(NETWORK)
    sources = GetInputsResponse(area="a", brief=given.brief, area_json=json.dumps(NETWORK).encode())
    schedule = Mock(flows_mw={"t": [0] * PERIODS}, end_prices_per_mwh={}, period_minutes=60)
    schedule.of_area.return_value, schedule.table = schedule, lambda columns, _: columns
    report = Report(schedule, GetPlanResponse(inputs=sources, json=by_own_model(given).to_json()))
    assert report.levels == {"lake": pytest.approx([70, 60, 50, 40, 30, 20, 10, 0])}
    assert all(str(name).startswith("storage_units/lake/") for name in report.output)
