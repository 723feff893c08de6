"""An outage without an end in a scenario's patch, on a file without a start."""

from tests.cluster.rig import NORTH, tieline, write_json
from tests.cluster.test_real_state import North

REPAIR = "--scenario", "repair"
IN_TIME_FOR_PERIOD_5 = [300, 300, 300, 200, 100, 0, 0, 0]


def write_patch(north, period, **more):
    patch = {"outages": {"coal": {"from": period}}} | more
    write_json(north.rig.study / f"scenarios/repair/areas/{NORTH}.json", patch)


def test_one_that_is_stated_after_a_roll_begins_when_it_says_and_only_once(tmp_path):
    with North(tmp_path, dated=False).running() as north:
        north.coal_mw()
        north.coal_mw(24)
        write_patch(north, 5)
        assert north.coal_mw(None, 0, *REPAIR) == IN_TIME_FOR_PERIOD_5
        assert north.coal_mw(48, 0, *REPAIR) == [0] * 8
        write_patch(north, 5, demand=330)  # It only repeats the outage.
        assert north.coal_mw(72, 0, *REPAIR) == [0] * 8


def test_one_that_is_loaded_before_any_version_counts_from_the_first_start(tmp_path):
    north = North(tmp_path, dated=False)
    write_patch(north, 29)
    with north.running():
        assert north.coal_mw() == [300] * 8
        assert north.coal_mw(24, 0, *REPAIR) == IN_TIME_FOR_PERIOD_5
    checked = tieline("check", north.rig.study, north.result, *REPAIR, "--json").json()
    assert checked["outages"] == [f"{NORTH}/coal"]


def test_one_that_is_revised_by_itself_is_dated_too(tmp_path):
    north = North(tmp_path, dated=False)
    write_json(north.rig.study / "scenarios/repair/grid.json", {})
    with north.running():
        north.coal_mw()
        north.coal_mw(24)
        north.revise({"outages": {"coal": [{"from": 29}]}}, *REPAIR).json()
        assert north.coal_mw(48, 0, *REPAIR) == IN_TIME_FOR_PERIOD_5
