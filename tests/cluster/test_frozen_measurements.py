"""No version freezes a plan in a period from which a measurement makes it impossible.

The coal unit is that of test_real_state.py. It is planned at 300 MW, and cannot go from there to 0.
"""

import pytest

from tests.cluster.rig import NORTH
from tests.cluster.test_real_state import North, measured
from tests.cluster.test_real_state_in_use import (
    AFTER_A_TRIP_AT_2,
    adopted_mw,
    coal_mw,
    with_scenario,
)

WORKER, GATEWAY = f"{NORTH}-worker-0", f"{NORTH}-gateway-0"
TRIPPED_AT_2 = measured(2, 0, 2)
VOTING = pytest.mark.parametrize("standing_vote", [False, True])


def frozen_mw(north, first, *options):
    """None if the run is refused for the north's periods."""
    options += "--allow-hold", "--from-period", first, "--out", (out := north.rig.new_result())
    done = north.rig.run(*options, deadline=20)
    if done.status == 0:
        return coal_mw(out)
    assert "cannot be held" in (reason := done.json(3)["reason"])
    assert "period" in reason
    return None


@VOTING
def test_a_kept_period_is_not_reopened_at_a_measurement_that_it_ignored(tmp_path, standing_vote):
    with North(tmp_path).running(coal=TRIPPED_AT_2, standing_vote=standing_vote) as north:
        assert north.coal_mw() == [300] * 8
        assert north.coal_mw(first=3) == (planned := [300, 300, 300, 0, 0, 100, 200, 300])
        north.rig.kill(WORKER)
        assert frozen_mw(north, 2) is None
        assert frozen_mw(north, 3) == planned


def test_it_is_reopened_at_one_that_agrees_with_it(tmp_path):
    with North(tmp_path).running(coal=measured(2, 1, 0, mw=300)) as north:
        north.coal_mw()
        north.coal_mw(first=4)
        north.rig.kill(WORKER)
        assert frozen_mw(north, 2) == [300] * 8


def test_a_new_plan_that_was_held_is_not_frozen_behind_its_measurement(tmp_path):
    with North(tmp_path).running(coal=TRIPPED_AT_2, standing_vote=True) as north:
        north.coal_mw()
        assert adopted_mw(north, "--from-period", 2) == AFTER_A_TRIP_AT_2
        north.rig.kill(WORKER)
        assert frozen_mw(north, 2) == AFTER_A_TRIP_AT_2
        assert frozen_mw(north, 1) is None


@VOTING
def test_no_plan_is_frozen_behind_a_scenarios_measurement(tmp_path, standing_vote):
    patch, scenario = {"thermal_generators": {"coal": TRIPPED_AT_2}}, ("--scenario", "other")
    with with_scenario(tmp_path, patch).running(standing_vote=standing_vote) as north:
        assert north.coal_mw(None, 0, *scenario) == [300] * 8
        assert north.coal_mw(None, 2, *scenario) == AFTER_A_TRIP_AT_2
        north.rig.kill(WORKER)
        assert frozen_mw(north, 1, *scenario) is None
        assert frozen_mw(north, 2, *scenario) == AFTER_A_TRIP_AT_2


def test_an_adopted_plan_continues_from_a_scenarios_measurement(tmp_path):
    patch = {"thermal_generators": {"coal": TRIPPED_AT_2}}
    with with_scenario(tmp_path, patch).running(standing_vote=True) as north:
        north.coal_mw(None, 0, "--scenario", "other")
        assert adopted_mw(north, "--from-period", 2) == AFTER_A_TRIP_AT_2


def test_no_plan_is_frozen_behind_a_measurement_that_only_the_plans_remember(tmp_path):
    """The gateway keeps the last four."""
    with North(tmp_path).running(coal=TRIPPED_AT_2) as north:
        north.coal_mw()
        north.coal_mw(first=2)
        for later in range(20, 24):
            north.patch_coal(measured(later, 1, 5, mw=300)).json()
        assert north.coal_mw() == [300] * 8
        assert north.coal_mw(first=2) == AFTER_A_TRIP_AT_2
        north.rig.kill(WORKER)
        assert frozen_mw(north, 1) is None
