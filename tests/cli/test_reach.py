"""`status` fails if a dated file in a shipped format does not cover the next run."""

import json
from datetime import UTC, datetime

import pytest
from tieline.study.fitness import judge
from tieline.study.model_file import read_area_source
from tieline.v1.border_pb2 import GridQuestion, UpcomingRun
from tieline.v1.gateway_pb2 import GetAreaResponse

from tests.cli.test_outlook import EXAMPLE


def obstacles(file, hour):
    run = UpcomingRun(start_unix_ms=int(datetime(2090, 1, 1, hour, tzinfo=UTC).timestamp()) * 1000)
    upcoming = GridQuestion(periods=4, period_minutes=60, runs=[run])
    held = GetAreaResponse(json=json.dumps(file).encode())
    return [*judge("valley", held, upcoming).unfit.values()]


@pytest.mark.parametrize("solver", ["model-file", "pypsa"])
@pytest.mark.parametrize(("hour", "is_covered"), [(1, False), (2, True), (6, True), (7, False)])
def test_eight_hours_from_two_cover_a_horizon_of_four(solver, hour, is_covered):
    file = {"solver": "pypsa", "loads": {"town": {"bus": "a", "p_set": [*range(8)]}}}
    if solver == "model-file":
        file = read_area_source(EXAMPLE / "areas/valley.json").decode()
    assert (obstacles(file | {"start": "2090-01-01T02:00Z"}, hour) == []) == is_covered


def test_a_pypsa_network_ends_with_its_shortest_series():
    loads = {"town": {"p_set": [1] * 8}, "mill": {"p_set": [1] * 6}}
    file = {"solver": "pypsa", "start": "2090-01-01T00:00Z", "loads": loads}
    assert "has no data from 2090-01-01T06:00" in "".join(obstacles(file, 4))
