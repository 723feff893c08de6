"""An area can be absent, and return, whatever the size of its study."""

import pytest

from tests.known_issues import expect, known_issue
from tests.limits.studies import day, domain, files, rig_of, wind

pytestmark = pytest.mark.long


@known_issue(
    "known issue H2354: An area with 299 ties that has missed 34 versions never catches up."
)
def test_an_area_with_many_ties_catches_up(tmp_path):
    study = files(3, 300, 12, hub=True, standing_vote=True)
    for tie in study["grid.json"]["ties"].values():
        del tie["ramp_mw"]  # Then more versions fit into one reply.
    study["grid.json"]["ties"]["t0"] |= {"from": "a1", "to": "a2"}
    with rig_of(tmp_path, study).running() as rig:
        rig.run().json()
        with rig.paused("a0-gateway-0"):
            for _ in range(34):
                latest = rig.run("--allow-hold").json()["version"]
        done = rig("schedule", "--node", "a0-gateway-0", "--json")
    expect("too many values" not in done.stdout + done.stderr, done.stderr)
    assert done.json()["version"] == latest


@known_issue(
    "known issue H2358: Beside 1.35 million flow-based weights no standing vote covers the roll,"
    " and the operator is wrongly told that the grid has no data for it."
)
def test_a_vote_covers_the_roll_beside_a_large_domain(tmp_path):
    grid = (study := files(12, 150, 192, 288, standing_vote=True))["grid.json"]
    grid["limits"] = domain(grid, 390, 288)
    with rig_of(tmp_path, study).running() as rig:
        rig.run().json()
        rig.kill("a0-gateway-0")
        done = rig.run("--allow-hold", "--start", day(1), "--from-period", 48, deadline=90)
    expect("does not cover this run's periods" not in done.stdout, done.stdout)
    assert done.json()["absent"] == ["a0"]


@known_issue(
    "known issue H2361: An area whose plan passes 2 MiB compressed gives no standing vote, and"
    " nothing says so."
)
def test_a_large_plan_has_a_standing_vote(tmp_path):
    study = files(3, 3, 192, 288, standing_vote=True)
    study["areas/a0.json"] |= wind(7500, 288)
    with rig_of(tmp_path, study).running() as rig:
        rig.run().json()
        rig.kill("a0-gateway-0")
        done = rig.run("--allow-hold", "--from-period", 8, deadline=40)
    expect("has no standing vote" not in done.stdout, done.stdout)
    assert done.json()["absent"] == ["a0"]
