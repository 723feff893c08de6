"""What `validate` accepts of a grid, the service can load."""

import pytest

from tests.cluster.rig import tieline
from tests.known_issues import expect, known_issue
from tests.limits.studies import day, domain, files, rig_of, write


@pytest.mark.parametrize(("areas", "ties", "field"), [(3, 1001, "ties"), (1001, 1, "areas")])
def test_validate_knows_the_most_ties_and_areas(tmp_path, areas, ties, field):
    study = rig_of(tmp_path, files(areas, ties, 1)).study
    tieline("validate", study).assert_bad_input(f"{field}: must be at most 1000")


def limit_a_tie(rig, on_day):
    (table := rig.study.with_name("limits.csv")).write_text(f"time,t0\n{day(on_day)},5\n")
    return rig("revise", table, "--grid")


@known_issue(
    "known issue H2158: With quarter-hours, a table of ties' limits is rejected from the grid's"
    " 105th day. Load a grid.json with a later `start`."
)
def test_daily_limits_can_be_loaded_for_ever(tmp_path):
    with rig_of(tmp_path, files(2, 1, 4)).running() as rig:
        done = limit_a_tie(rig, 105)
    expect("10000" not in done.stderr.replace(",", ""), done.stderr)
    assert done.status == 0, done.stderr


@pytest.mark.long
@known_issue(
    "known issue H2356: With 150 ties, one tie's limit for 50 days ahead makes the grid too large"
    " to load."
)
def test_one_long_limit_does_not_lengthen_all_others(tmp_path):
    with rig_of(tmp_path, files(4, 150, 192)).running() as rig:
        done = limit_a_tie(rig, 50)
    expect("message size" not in done.stderr, done.stderr)
    assert done.status == 0, done.stderr


@pytest.mark.long
@known_issue(
    "known issue H2359: A scenario with other weights for a domain of a million passes `validate`,"
    " and is too large to load."
)
def test_a_scenario_can_replace_a_large_domain(tmp_path):
    grid = (study := files(12, 30, 192, 288))["grid.json"]
    grid["limits"] = domain(grid, 320, 288)
    with rig_of(tmp_path, study).running() as rig:
        other = {"start": day(0), "limits": domain(grid, 320, 288, seed=2)}
        write(rig, {"scenarios/other/grid.json": other})
        assert tieline("validate", rig.study).status == 0
        done = rig("load")
    expect("message size" not in done.stderr, done.stderr)
    assert done.status == 0, done.stderr
