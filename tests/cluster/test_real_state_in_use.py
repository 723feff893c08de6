"""Where outages and measurements meet scenarios, adoptions, checks and the clock.

The coal unit is that of test_real_state.py, and each expected output follows from its limits.
"""

import json
from datetime import UTC, datetime, timedelta

import pytest
from tieline.client import Gateway
from tieline.operations.cluster import Cluster

from tests.cluster.rig import NORTH, tieline, write_json
from tests.cluster.test_real_state import FORMATS, STOPPED, North, hour, measured
from tests.waiting import eventually

AFTER_A_TRIP_AT_2 = [300, 300, 0, 0, 0, 100, 200, 300]


def coal_mw(result):
    plan = json.loads((result / f"dispatch/{NORTH}.json").read_bytes())
    mw = plan["series"]["generators/coal/p"] if "series" in plan else plan["thermal"]["coal"]["mw"]
    return [round(each) for each in mw]


def with_scenario(folder, patch):
    north = North(folder)
    write_json(north.rig.study / f"scenarios/other/areas/{NORTH}.json", patch)
    return north


def test_a_unit_that_is_measured_soon_after_it_stopped_has_its_whole_rest(tmp_path):
    """Three hours after 01:20, the next period begins at 05:00."""
    stopped = {"at": "2090-01-01T01:25Z", "on": 0, "since": "2090-01-01T01:20Z"}
    with North(tmp_path).running() as north:
        north.coal_mw()
        north.patch_coal({"measured": stopped}).json()
        assert north.coal_mw(first=2) == AFTER_A_TRIP_AT_2


def test_a_unit_that_is_repaired_within_the_period_has_still_tripped(tmp_path):
    """It is off for the present hour and two more. Another may begin while the test runs."""
    start = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) - timedelta(hours=1)
    with North(tmp_path).running() as north:
        grid = json.loads((path := north.rig.study / "grid.json").read_bytes())
        write_json(path, grid | {"start": start.isoformat()})
        write_json(north.rig.study / f"areas/{NORTH}.json", north.file(start=start.isoformat()))
        north.rig("load", "--json").json()
        north.rig.run().json()
        for options in (), ("--over",):
            north.rig("outage", "coal", "--area", NORTH, *options, "--json").json()
            run = north.rig.run("--out", out := north.rig.new_result()).json()
        assert coal_mw(out)[run["from_period"]] == 0


def test_the_next_run_without_a_scenario_undoes_its_measurement(tmp_path):
    patch = {"thermal_generators": {"coal": measured(2, 0, 2)}}
    with with_scenario(tmp_path, patch).running() as north:
        north.coal_mw()
        options = "--scenario", "other", "--from-period", 2
        north.rig.run(*options, "--out", out := north.rig.new_result()).json()
        assert coal_mw(out) == AFTER_A_TRIP_AT_2
        assert north.coal_mw(first=2) == [300] * 8


@pytest.mark.parametrize(
    ("in_file", "in_patch", "first"),
    [({"initial_state": "measured"}, {}, 0), ({}, {"initial_state": "measured"}, 1)],
)
def test_a_scenario_may_measure_by_its_initial_state(tmp_path, in_file, in_patch, first):
    patch = {"thermal_generators": {"coal": STOPPED}} | in_patch
    with with_scenario(tmp_path, patch).running(**in_file) as north:
        north.coal_mw()
        options = "--what-if", "--scenario", "other", "--from-period", first
        north.rig.run(*options, "--out", out := north.rig.new_result()).json()
        assert coal_mw(out)[1:4] == [0, 100, 200]


def test_check_names_its_options_for_a_file_that_begins_with_the_open_periods(tmp_path):
    with North(tmp_path).running() as north:
        north.coal_mw()
        today = north.file(STOPPED, start=hour(2), initial_state="measured")
        write_json(north.rig.study / f"areas/{NORTH}.json", today)
        north.rig("load", "--json").json()
        before, _ = north.result, north.coal_mw(first=2)
        check = "check", north.rig.study, north.result
        assert tieline(*check, "--base", before, "--from-period", 2, "--json").json()["valid"]
        tieline(*check).assert_bad_input("--from-period", "--base")


def adopted_mw(north, *options):
    out = north.rig.new_result()
    north.rig("adopt", "--area", NORTH, *options, "--out", out, "--json").json()
    return coal_mw(out)


@FORMATS
def test_an_adopted_plan_continues_from_a_measurement(tmp_path, form):
    stated: dict[str, object] = {"shedding": {}} if form == "pypsa" else {}
    with North(tmp_path, form).running(standing_vote=True, **stated) as north:
        north.coal_mw()
        with north.rig.paused("coordinator-0"):
            north.patch_coal(measured(2, 0, 2)).json()
            assert adopted_mw(north, "--from-period", 2) == AFTER_A_TRIP_AT_2
            again = north.rig("adopt", "--area", NORTH, "--from-period", 2, "--json")
            assert not again.json()["changed"]


def test_a_measurement_that_lay_ahead_of_the_votes_plan_counts_once_it_is_reached(tmp_path):
    with North(tmp_path).running(coal=measured(2, 0, 2), standing_vote=True) as north:
        north.coal_mw()
        with north.rig.paused("coordinator-0"):
            assert adopted_mw(north) == [300] * 8
            assert adopted_mw(north, "--from-period", 2) == AFTER_A_TRIP_AT_2


def test_no_area_is_held_at_a_new_plan_that_ignores_a_measurement(tmp_path):
    with North(tmp_path).running(standing_vote=True) as north:
        north.coal_mw()
        north.patch_coal(measured(2, 0, 2)).json()
        with Gateway(Cluster.open(north.rig.folder).endpoint(NORTH)) as gateway:
            eventually(lambda: gateway.status().standing_votes[0].awaits_adoption)
        north.rig.kill(f"{NORTH}-worker-0")
        refused = north.rig.run("--allow-hold", "--from-period", 2, deadline=20).json(3)
        assert "cannot be held" in refused["reason"]


def test_a_measurement_that_lies_ahead_revokes_no_vote(tmp_path):
    with North(tmp_path).running(standing_vote=True) as north:
        north.coal_mw()
        north.patch_coal(measured(7, 0, 7)).json()
        adopted = north.rig("adopt", "--area", NORTH, "--json").json()
        assert adopted["until"] == hour(16)  # It has a tail.


def test_a_repair_keeps_the_time_out_until_that_is_taken_back(tmp_path):
    """No run has counted the outage by the repair. The unit then rests for three periods."""
    with North(tmp_path).running() as north:
        north.coal_mw()
        north.coal_mw(first=3)
        outage = "outage", "coal", "--area", NORTH
        north.rig(*outage, "--from", 2, "--json").json()
        said = north.rig(*outage, "--over").stdout
        assert f"--over --from {hour(2)} --until {hour(2)}" in said
        assert north.coal_mw(None, 3, "--what-if")[3:] == AFTER_A_TRIP_AT_2[3:]
        north.rig(*outage, "--over", "--from", hour(2), "--until", hour(2), "--json").json()
        assert north.coal_mw(first=3) == [300] * 8


def test_a_repeated_withdrawal_says_that_it_takes_nothing_and_how_to_go_on(tmp_path):
    with North(tmp_path).running() as north:
        north.coal_mw()
        for fields in measured(1, 0, 1), measured(2, 0, 2), {"measured": None}:
            assert len(north.patch_coal(fields).json()["events"]) == 1
        again = north.patch_coal({"measured": None})
        assert again.json()["events"] == [] and "nothing was withdrawn of coal" in again.stderr
        for fields in measured(1, 0, 1), {"measured": None}:
            assert "nothing was" not in north.patch_coal(fields).stderr
        assert north.coal_mw(first=2) == [300] * 8


def test_going_back_to_a_revision_states_nothing_and_answers_for_no_later_one(tmp_path):
    with North(tmp_path).running() as north:
        north.coal_mw()
        north.revise(north.file(STOPPED, start=hour(9))).json()
        assert north.rig("revise", "--back-to", 1, "--area", NORTH, "--json").json()["events"] == []
        assert north.coal_mw(first=1) == [300] * 8
        north.patch_coal(STOPPED).assert_bad_input("initial_state: is missing")
