"""A schedule written out by hand, on a grid with names too long for a market document."""

from dataclasses import replace
from datetime import UTC, datetime
from typing import Any

from tieline import Schedule
from tieline.v1.border_pb2 import Tie

WEST, EAST, FAR = "west & <co>", "the-eastern-highlands-and-islands", "far"
START = datetime(2028, 2, 28, 23, 30, tzinfo=UTC)


def schedule(**changes: Any) -> Schedule:
    made = Schedule(
        version=1234,
        run="a-run",
        decided=datetime(2028, 2, 28, 12, 1, 2, 345, tzinfo=UTC),
        gap_bound=0,
        start=START,
        periods=4,
        period_minutes=15,
        from_period=0,
        intraday=False,
        areas=[WEST, EAST, FAR],
        ties={
            "link, 1": Tie(from_area=WEST, to_area=EAST),
            "cable": Tie(from_area=FAR, to_area=EAST),
        },
        flows_mw={"link, 1": [100.12345, -0.0, -250.5, 1e-9], "cable": [1, 2, 3, 4]},
        prices_per_mwh={"link, 1": [30, 31, -5, 33]},
        end_prices_per_mwh={"link, 1": {"from": [30, 30, -5, 3], "to": [30, 32, -5, 63]}},
        agreed={"link, 1": [True, False, True, False]},
    )
    return replace(made, **changes)
