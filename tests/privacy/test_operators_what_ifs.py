"""An operator runs what-ifs only as far as the dispatcher and the other areas let it."""

import json
from collections.abc import Iterator

import pytest
from tieline import Client
from tieline.client import Access, ControlRoom, Coordinator
from tieline.generate import Networks, Settings, generate

from tests.cluster.rig import BASIN, DEADLINE_S, NORTH, PERIODS, Rig, tieline, write_json

pytestmark = pytest.mark.xdist_group("operators-what-ifs")  # They share one cluster.

SECRET = "reactor-may-trip"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Rig]:
    scratch = tmp_path_factory.mktemp("operators")
    rig = Rig(scratch, 1, "--replicas", 1)
    rig.study = scratch / "three"
    generate(rig.study, Settings(3, (5, 8), ties=3, periods=PERIODS, networks=Networks.NONE))
    # No run that applied this patch could have a schedule.
    write_json(rig.study / f"scenarios/public/areas/{BASIN}.json", {"demand": 1e7})
    with rig.running():
        rig.commit()
        what_if(rig, NORTH).assert_bad_input("has no quota")
        yield rig


@pytest.fixture
def rig(cluster):
    cluster("quota", NORTH, "--most", 100, "--json").json()
    return cluster


def keys_of(rig, area):
    return rig.folder / "credentials/areas" / area


def as_operator(rig, area, *words):
    return tieline(*words, "--json", "--dir", keys_of(rig, area))


def what_if(rig, area, *options):
    return as_operator(rig, area, "run", "--what-if", "--deadline", DEADLINE_S, *options)


def test_a_what_if_shows_only_its_own_ties_and_tells_no_other_area_its_name(rig, tmp_path):
    demand = json.loads((rig.study / f"areas/{NORTH}.json").read_text())["demand"]
    for area, patch in {NORTH: [1.02 * mw for mw in demand], BASIN: 1e7}.items():
        write_json(tmp_path / "patch.json", {"demand": patch})
        options = "--scenario", SECRET, "--replace"
        as_operator(rig, area, "revise", tmp_path / "patch.json", *options).json()
    out = tmp_path / "result"
    report = what_if(rig, NORTH, "--scenario", SECRET, "--key", SECRET, "--out", out).json()
    assert (report["outcome"], report["operator_of"]) == ("evaluated", NORTH)
    assert report["solves"].keys() == {NORTH}

    ties = json.loads((rig.study / "grid.json").read_text())["ties"]
    own = {name for name, tie in ties.items() if NORTH in (tie["from"], tie["to"])}
    schedule = json.loads((out / "schedule.json").read_text())
    assert schedule["flows"].keys() == schedule["end_prices"].keys() == own < ties.keys()
    assert [plan.stem for plan in out.glob("dispatch/*")] == [NORTH]
    client = Client(keys_of(rig, NORTH))
    found = client.schedule(run=report["run"])
    served = client.report(found).output.sum(axis=1) - found.net_exports[NORTH]
    assert list(served) == pytest.approx([1.02 * mw for mw in demand], abs=1)

    endpoint = Access.open(keys_of(rig, BASIN)).endpoint()
    with Coordinator(endpoint) as coordinator, ControlRoom(endpoint) as room:
        run = report["run"]
        seen = [coordinator.runs(), coordinator.run(run), coordinator.trace(run)]
        seen += [room.overview(), room.detail(run=run)]
    answered = as_operator(rig, BASIN, "answered").json()["runs"][0]
    assert (answered["run"], answered["for_another_operator"]) == (run, True)
    assert SECRET not in str([seen, answered])
    entries = rig("audit", "--json").json()["entries"]
    assert any(run in entry["text"] and entry["by"] == "operator operator" for entry in entries)


def test_a_public_scenario_calls_up_no_other_areas_patch(rig):
    report = what_if(rig, NORTH, "--scenario", "public").json()
    assert "leaves out" in report["warnings"][0]


def test_a_quota_allows_nothing_else(rig):
    as_operator(rig, NORTH, "run", "--deadline", "1m").assert_bad_input("only what-ifs")
    as_operator(rig, NORTH, "quota", NORTH, "--most", 9).assert_bad_input("may not")
    what_if(rig, BASIN).assert_bad_input("has no quota")
    assert as_operator(rig, BASIN, "quota").json() == {"quotas": {}}
    rig("quota", "atlantis", "--most", 1).assert_bad_input("atlantis")


def test_an_operator_cancels_nobody_elses_run(rig):
    for others in (rig.run("--what-if"), what_if(rig, NORTH)):
        as_operator(rig, BASIN, "cancel", others.json()["run"]).assert_bad_input("only its own")


def test_a_misspelt_scenario_never_passes_for_the_plain_files(rig):
    before = as_operator(rig, NORTH, "quota").json()
    what_if(rig, NORTH, "--scenario", "misspelt").assert_bad_input("misspelt")
    assert as_operator(rig, NORTH, "quota").json() == before
    unchecked = what_if(rig, NORTH, "--scenario", "misspelt", "--key", "k").json(3)
    assert "has no patch" in unchecked["reason"]


def test_an_area_can_decline_other_operators_what_ifs_alone(rig):
    for area in (NORTH, BASIN):
        as_operator(rig, area, "what-ifs", "--of-operators", "--refuse").json()
    assert what_if(rig, NORTH).json(3)["refusal"] == "declined"
    assert rig.run("--what-if").json()["outcome"] == "evaluated"
    as_operator(rig, BASIN, "what-ifs", "--of-operators", "--most", 1).json()
    assert [what_if(rig, NORTH).status for _ in range(2)] == [0, 3]
    as_operator(rig, BASIN, "what-ifs", "--of-operators", "--allow").json()
    rig("quota", NORTH, "--most", 3)
    assert "has used its quota" in what_if(rig, NORTH).json(4)["error"]
