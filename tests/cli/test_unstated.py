"""`status` names a file in force that lacks what runs now need."""

import json
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest
from tieline.cli.outlook import Outlook
from tieline.study.model_file import read_area_source
from tieline.v1.coordinator_pb2 import ListTieOutagesResponse

from tests.cli.test_outlook import EXAMPLE

PROGRAM = {"solver": "program", "typical_price": 50, "standing_vote": True}


@pytest.mark.parametrize("key", ["stores", "shedding"])
def test_it_gives_the_line_to_add(key):
    file = read_area_source(EXAMPLE / "areas/valley.json").decode() if key == "stores" else PROGRAM
    listed = ListTieOutagesResponse(periods=4, period_minutes=60)
    listed.start.FromDatetime(datetime(2090, 1, 1, tzinfo=UTC))
    listed.next_grid.ties.add(name="pass", from_area="valley", to_area="town")

    def obstacles(**stated):
        gateway = Mock()
        gateway.area().json = json.dumps(file | {"start": "2090-01-01T00:00Z"} | stated).encode()
        gateway.scenarios().scenarios = []
        (outlook := Outlook()).add_gateway("valley", gateway, listed)
        return "".join(outlook.obstacles)

    assert f'"{key}": {{}}' in obstacles()
    assert not obstacles(**{key: {}})
