from unittest.mock import MagicMock

import pytest
from google.protobuf.timestamp_pb2 import Timestamp
from tieline.operations.health import review
from tieline.v1.coordinator_pb2 import GetTimetableResponse, Slot, Timetable


@pytest.mark.parametrize(("now_s", "is_idle"), [(1, True), (3599, False), (4000, False)])
def test_a_timetable_that_has_run_ahead_is_an_obstacle(monkeypatch, now_s, is_idle):
    last, following = (Slot(opens=Timestamp(seconds=seconds)) for seconds in (3600, 4500))
    connect = MagicMock()
    replica = connect().__enter__()
    replica.overview.return_value.now = Timestamp(seconds=now_s)
    replica.timetable.return_value = GetTimetableResponse(
        timetable=Timetable(), next=following, slots=[last]
    )
    monkeypatch.setattr(review, "Coordinator", connect)
    monkeypatch.setattr(review, "ControlRoom", connect)

    seen = review.Health()
    seen.review_timetable(MagicMock())
    assert ["until 1970-01-01T01:15:00Z" in text for text in seen.obstacles] == [True] * is_idle
