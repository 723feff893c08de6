"""What the service has loaded, it can commit in every area, and read back."""

import pytest

from tests.known_issues import expect, known_issue
from tests.limits.studies import day, domain, files, has_logged, rig_of, wind, write

pytestmark = pytest.mark.long


@known_issue(
    "known issue H2351: An area with 24 ties over 4,000 periods can vote for a version that is too"
    " large for it to install. The version commits, and every later run that needs that area is"
    " refused."
)
def test_an_area_can_install_what_it_has_voted_for(tmp_path):
    with rig_of(tmp_path, files(5, 24, 4000, hub=True, standing_vote=True)).running() as rig:
        rig.run(deadline=600).json()
        done = rig("schedule", "--node", "a0-gateway-0", "--json")
    expect("too large to store" not in done.stdout + done.stderr, done.stderr)
    assert done.json()["version"] == 1


@known_issue(
    "known issue H2352: At sixty areas, new weights for 124 or more flow-based rows make every"
    " intraday run agree, and then hang until its deadline."
)
def test_an_update_commits_after_a_domain_has_changed(tmp_path):
    grid = (study := files(60, 150, 192, 288))["grid.json"]
    grid["limits"] = domain(grid, 135)
    with rig_of(tmp_path, study).running() as rig:
        rig.run(deadline=600).json()
        write(rig, {"grid.json": grid | {"limits": domain(grid, 135, seed=2)}})
        assert rig("load").status == 0
        done = rig.run("--from-period", 48, deadline=120)
        expect(not has_logged(rig, "too large to store"), done.stdout)
    assert done.json()["version"] == 2


@known_issue(
    "known issue H2357: 600 ties over 192 periods are within the stated limits, but their run"
    " agrees and can never commit."
)
def test_a_grid_within_the_stated_size_commits(tmp_path):
    with rig_of(tmp_path, files(20, 600, 192)).running() as rig:
        done = rig.run(deadline=120)
        expect(not has_logged(rig, "too large to store"), done.stdout)
    assert done.json()["version"] == 1


@known_issue(
    "known issue H2353: With a million flow-based weights, `run --back-to` cannot undo a mistaken"
    " roll."
)
def test_a_roll_can_be_undone_beside_a_large_domain(tmp_path):
    grid = (study := files(12, 30, 192, 288))["grid.json"]
    grid["limits"] = domain(grid, 320, 288)
    with rig_of(tmp_path, study).running() as rig:
        rig.run().json()
        rig.run("--start", day(1)).json()
        done = rig.run("--back-to", 1)
    expect("too large to store" not in done.stdout + done.stderr, done.stdout)
    assert done.json()["version"] == 3


@known_issue(
    "known issue B2360: If an area's file and patch pass 6 MiB compressed together, the version"
    " keeps neither, without a word. `report`, `explain` and `files --version` then fail."
)
def test_a_version_keeps_large_files(tmp_path):
    study = files(2, 1, 192, 288)
    study["areas/a0.json"] |= wind(5500, 288)
    study["scenarios/storm/areas/a0.json"] = {"start": day(0)} | wind(5500, 288, seed=2)
    with rig_of(tmp_path, study).running() as rig:
        rig.run("--scenario", "storm").json()
        done = rig("report", "--area", "a0", "--no-alone")
    expect("the files behind this plan" not in done.stderr, done.stderr)
    assert done.status == 0, done.stderr
