"""`status` names a file in force that lacks what runs now need."""

import json
from datetime import UTC, datetime

import pytest
from tieline.operations.health.outlook import check_statements
from tieline.study import InputError
from tieline.study.model_file import read_area_source
from tieline.v1.border_pb2 import Brief, Tie
from tieline.v1.gateway_pb2 import GetAreaResponse

from tests.cli.test_outlook import EXAMPLE

PROGRAM = {"solver": "program", "typical_price": 50, "standing_vote": True}


@pytest.mark.parametrize("key", ["stores", "shedding"])
def test_it_gives_the_line_to_add(key):
    file = read_area_source(EXAMPLE / "areas/valley.json").decode() if key == "stores" else PROGRAM
    start_ms = int(datetime(2090, 1, 1, tzinfo=UTC).timestamp()) * 1000
    horizon = Brief(periods=4, period_ms=3_600_000, start_unix_ms=start_ms)
    ties = [Tie(name="pass", from_area="valley", to_area="town")]

    def obstacles(**stated):
        content = json.dumps(file | {"start": "2090-01-01T00:00Z"} | stated).encode()
        try:
            check_statements("valley", GetAreaResponse(json=content), horizon, ties)
        except InputError as error:
            return str(error)
        return ""

    assert f'"{key}": {{}}' in obstacles()
    assert not obstacles(**{key: {}})
