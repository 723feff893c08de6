"""An outage without an end in a scenario's patch, on a file without a start."""

import pytest

from tests.cluster.rig import NORTH, write_json
from tests.cluster.test_real_state import North


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="known issue W1086: If an area's file has no `start` and the horizon has rolled to "
    "another day, a scenario's outage by period that has no end counts from period 0, whatever its "
    "`from`. Give it by time.",
)
def test_one_that_is_stated_after_a_roll_begins_when_it_says(tmp_path):
    with North(tmp_path, dated=False).running() as north:
        north.coal_mw()
        north.coal_mw(24)
        patch = {"outages": {"coal": {"from": 5}}}
        write_json(north.rig.study / f"scenarios/repair/areas/{NORTH}.json", patch)
        coal_mw = north.coal_mw(None, 0, "--scenario", "repair")
    if coal_mw != [300, 300, 300, 200, 100, 0, 0, 0]:  # It ramps down in time for period 5.
        pytest.fail(f"coal gives {coal_mw}")
