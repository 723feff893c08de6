"""A day's document is a day-ahead one if it plans that day for the first time."""

from zoneinfo import ZoneInfo

import pytest

from tests.api.test_delivery_day import Room


@pytest.mark.parametrize(
    ("day", "version", "intraday"),
    [("2030-01-09", 2, False), ("2030-01-08", 2, True), ("2030-01-09", 3, True)],
)
def test_a_roll_by_hand_is_tomorrows_day_ahead_run(day, version, intraday):
    room = Room("2030-01-07", "2030-01-08", "2030-01-08")
    for number in (2, 3):
        room.details[number].run.request.from_period = 48
    assert room.day(day, version, ZoneInfo("UTC")).intraday == intraday
