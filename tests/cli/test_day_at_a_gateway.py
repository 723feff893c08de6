"""A day that is read from a gateway's own copy, while the coordinator is away."""

from datetime import UTC, datetime

import pytest
from tieline.api.day_versions import beginning_after
from tieline.cli.reader import _OwnRoom
from tieline.client import UnavailableError
from tieline.v1.coordinator_pb2 import Run


class Gateway(_OwnRoom):
    """Version n begins on the nth of January, and the first two are lost for good."""

    def __init__(self):
        self._newest = 7

    def versions(self, before=0, limit=0):
        if (before := before or 8) <= 3:
            raise UnavailableError("the archive: it is lost for good")
        runs = [Run(version=number) for number in range(before - 1, 2, -1)]
        for run in runs:
            run.start.FromDatetime(datetime(2030, 1, run.version, tzinfo=UTC))
        return runs


@pytest.mark.xfail(
    strict=True,
    raises=UnavailableError,
    reason="known issue H604: it looks through every version for horizons that were abandoned",
)
def test_a_late_day_needs_no_version_that_was_lost_long_ago():
    assert list(beginning_after(Gateway(), 7, datetime(2030, 1, 5, tzinfo=UTC))) == [7, 6]
