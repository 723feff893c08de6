from unittest.mock import Mock

import pytest
from tieline.client import Coordinator
from tieline.v1.coordinator_pb2 import ListRunsResponse, Run


@pytest.mark.parametrize(("limit", "count"), [(0, 100), (20, 20), (2050, 2050), (10_000, 2100)])
def test_more_runs_are_listed_than_one_call_gives(limit, count):
    ids = [f"{number:04}" for number in reversed(range(2100))]

    def answer(_, request, __):
        older = [Run(id=each) for each in ids if each < (request.before or "z")]
        return ListRunsResponse(runs=older[: min(request.limit or 100, 1000)])

    listed = Coordinator.runs(Mock(call=answer), limit)
    assert [run.id for run in listed] == ids[:count]
