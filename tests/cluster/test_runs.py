"""Every kind of run, on one cluster that has a version to begin with."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import pytest
from tieline import Client
from tieline.client import Coordinator, Gateway
from tieline.client.protocol import API, HEADER
from tieline.operations.cluster import Cluster
from tieline.study import load_study
from tieline.study.documents import Source
from tieline.study.grid_file import parse_grid

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json

pytestmark = pytest.mark.xdist_group("runs")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("runs"), seed=1).running() as rig:
        assert rig.schedule() == {"version": 0, "flows": {}}
        rig.run("--from-period", 1).assert_bad_input("from_period")
        assert rig.commit() == 1
        yield rig


def test_a_run_commits_one_version_everywhere(rig: Rig) -> None:
    before, out = rig.schedule(), rig.new_result()
    report = rig.run("--out", out).json()
    version = before["version"] + 1
    assert (report["outcome"], report["reason"]) == ("committed", None)
    assert report["version"] == report["latest_version"] == version
    assert report["rounds"] > 0
    assert min(report["solves"][area] for area in (NORTH, BASIN)) > 0

    cost = tieline("check", rig.study, out, "--json").json()["cost"]
    optimum = tieline("central", rig.study, "--json").json()["cost"]
    assert cost - optimum <= report["gap_bound"]

    published = json.loads((out / "schedule.json").read_bytes())
    assert published["version"] == version
    for node in ("coordinator-2", f"{NORTH}-gateway-1", f"{BASIN}-gateway-2"):
        assert rig.schedule("--node", node) == published
    assert rig.schedule("--version", version - 1) == before


def test_a_run_that_may_not_improve_says_that_its_gap_is_wide(rig: Rig) -> None:
    options = ("--what-if", "--scenario", "cold-snap", "--improve-for", "0s", "--good-enough-gap")
    strict, lenient = rig.run(*options, 0).json(), rig.run(*options, "1e9%").json()
    assert (strict["wide_gap"], lenient["wide_gap"], lenient["gap_note"]) == (True, False, None)
    assert "cheaper schedule may exist" in strict["gap_note"]


def test_a_what_if_publishes_nothing(rig: Rig) -> None:
    before, out = rig.schedule(), rig.new_result()
    report = rig.run("--what-if", "--scenario", "tie-outage", "--out", out).json()
    assert (report["outcome"], report["version"]) == ("evaluated", None)
    assert report["latest_version"] == before["version"]
    assert json.loads((out / "schedule.json").read_bytes())["version"] is None
    rig.assert_valid(out, "tie-outage")
    assert rig.schedule() == before


def test_an_intraday_run_keeps_the_past_exactly(rig: Rig) -> None:
    old, new, now = rig.new_result(), rig.new_result(), 2
    rig.commit()
    rig.schedule("--out", old)
    rig.run("--scenario", "cold-snap", "--from-period", now, "--out", new).json()
    rig.assert_valid(new, "cold-snap")

    def part(document: object, periods: slice) -> object:
        if isinstance(document, dict):
            keys = document.keys() - {"version", "x-files"}
            return {key: part(document[key], periods) for key in keys}
        return document[periods] if isinstance(document, list) else document

    for file in ("schedule.json", f"dispatch/{NORTH}.json", f"dispatch/{BASIN}.json"):
        was, has = (json.loads((result / file).read_bytes()) for result in (old, new))
        assert part(has, slice(now)) == part(was, slice(now))
    assert part(has, slice(now, None)) != part(was, slice(now, None))


def test_the_same_key_follows_the_same_run(rig: Rig) -> None:
    twins = [rig.start_run("--key", "noon") for _ in range(2)]
    first, second = (twin.wait().json() for twin in twins)
    assert first == second == rig.run("--key", "noon", deadline="1h").json()
    assert rig.schedule()["version"] == first["version"]


def test_the_same_key_follows_its_run_whatever_has_become_of_the_scenario(rig: Rig) -> None:
    write_json(patch := rig.study / f"scenarios/passing/areas/{NORTH}.json", {})
    options = ("--scenario", "passing", "--key", "passing")
    try:
        first = rig.run(*options).json()
        write_json(patch, {"demand": [1, 2]})
        assert rig.run(*options).json() == first
    finally:
        shutil.rmtree(patch.parents[1])
    assert rig.run(*options).json() == first
    rig.run("--scenario", "passing", "--key", "unused").assert_bad_input("no longer has it")
    assert rig("load").status == 0


def test_overlapping_runs_commit_one_after_the_other(rig: Rig) -> None:
    latest = rig.schedule()["version"]
    outs = {scenario: rig.new_result() for scenario in ("cold-snap", "wind-forecast")}
    with rig.paused(f"{NORTH}-worker-0"):
        runs = [rig.start_run("--scenario", s, "--key", s, "--out", outs[s]) for s in outs]
        for scenario in outs:
            rig.under_way(scenario)
    assert {run.wait().json()["version"] for run in runs} == {latest + 1, latest + 2}
    for scenario, out in outs.items():
        rig.assert_valid(out, scenario)


def test_a_cancelled_run_is_refused(rig: Rig) -> None:
    with rig.paused(f"{NORTH}-worker-0"):
        run = rig.start_run("--key", "regretted")
        run_id = rig.under_way("regretted").id
        assert rig("runs", "--json").json()["runs"][0]["run"] == run_id
        assert rig("cancel", run_id).status == 0
        assert run.wait().json(3)["refusal"] == "cancelled"


def test_cancelling_a_committed_run_changes_nothing(rig: Rig) -> None:
    report, before = rig.run().json(), rig.schedule()
    assert rig("cancel", report["run"]).status == 3
    assert rig.schedule() == before
    assert rig("follow", report["run"], "--json").json()["version"] == report["version"]


@pytest.mark.parametrize("refusal", ["deadline", "no_agreement"])
def test_a_refusal_keeps_the_version_in_every_area(rig: Rig, refusal: str) -> None:
    before, out = rig.schedule(), rig.new_result()
    if refusal == "deadline":
        done = rig.run("--out", out, deadline="5ms")
    else:
        famine = {"demand": [1e5] * PERIODS}
        write_json(rig.study / f"scenarios/famine/areas/{NORTH}.json", famine)
        done = rig.run("--scenario", "famine", "--out", out)
    report = done.json(3)
    assert (report["outcome"], report["refusal"], report["version"]) == ("refused", refusal, None)
    assert report["reason"]
    assert report["latest_version"] == before["version"]
    assert rig.schedule() == before
    assert rig.versions_by_area() == dict.fromkeys((NORTH, BASIN), before["version"])
    assert not out.exists()


def test_a_changed_scenario_is_loaded_again(rig: Rig) -> None:
    ties = json.loads((rig.study / "grid.json").read_bytes())["ties"]
    name = min(ties)
    for flow_mw in (1, 2):
        pinned = {"limit_mw": flow_mw, "reverse_limit_mw": -flow_mw, "ramp_mw": None}
        write_json(rig.study / "scenarios/pinned/grid.json", {"ties": {name: pinned}})
        rig.run("--scenario", "pinned").json()
        assert rig.schedule()["flows"][name] == pytest.approx([flow_mw] * PERIODS)


def test_bad_requests_start_no_run(rig: Rig) -> None:
    write_json(rig.study / f"scenarios/torn/areas/{BASIN}.json", {"demand": [1, 2]})
    runs = rig("runs", "--json").json()
    rig.run("--scenario", "torn").assert_bad_input(f"torn/areas/{BASIN}.json", "demand")
    rig.run("--scenario", "heatwave").assert_bad_input("scenarios/heatwave")
    rig.run("--from-period", PERIODS).assert_bad_input("grid.json", "from_period")
    rig.run("--out", rig.study / "grid.json").assert_bad_input("--out")
    rig.run(deadline="0s").assert_bad_input("deadline")
    rig("schedule", "--version", 999).assert_bad_input("version 999")
    rig("schedule", "--node", "nobody").assert_bad_input("--node")
    rig("schedule", "--node", f"{NORTH}-worker-0").assert_bad_input("--node")
    rig("cancel", "no-such-run").assert_bad_input("no-such-run")
    rig("up", rig.study, "--replicas", 5).assert_bad_input("settings.json", "replicas")
    assert "scenario torn is skipped" in rig.up().stderr
    rig("load").assert_bad_input(f"torn/areas/{BASIN}.json", "demand")
    shutil.rmtree(rig.study / "scenarios/torn")
    assert rig("runs", "--json").json() == runs


def test_the_text_of_a_private_error_stays_in_its_area(rig: Rig) -> None:
    write_json(rig.study / "scenarios/smuggled/grid.json", {})
    assert rig("load").status == 0
    # The command line would not load this patch, but an operator's own program might.
    with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
        gateway.load_area(b'{"thermal_generators": {"SECRET-UNIT": {}}}', "smuggled")
    done = rig.run("--scenario", "smuggled")
    done.assert_bad_input(f"{NORTH}.json", "SECRET-UNIT")
    assert "SECRET-UNIT" not in done.json(2)["reason"]
    dispatcher = rig.folder / "credentials/coordination"
    told = tieline("follow", done.json(2)["run"], "--dir", dispatcher, "--json")
    told.assert_bad_input(NORTH)
    assert "SECRET-UNIT" not in told.json(2)["error"]
    for path in rig.folder.glob("nodes/coordinator-*/node.log"):
        assert "SECRET-UNIT" not in path.read_text()


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_curl_reads_the_schedule_only_with_a_certificate(rig: Rig) -> None:
    keys, address = rig.folder / "credentials/coordination", rig.nodes()["coordinator-0"]["address"]
    curl = [
        *("curl", "--silent", "--fail", "--noproxy", "*", "--cacert", f"{keys}/ca.pem"),
        *("--header", "Content-Type: application/json", "--data", "{}"),
        *("--header", f"{HEADER}: {API}"),
        f"https://{address}/tieline.v1.CoordinatorService/GetSchedule",
    ]
    assert subprocess.run(curl, capture_output=True).returncode != 0
    reply = subprocess.check_output(
        [*curl, "--cert", f"{keys}/reader.pem", "--key", f"{keys}/reader.key"]
    )
    assert int(json.loads(reply)["schedule"]["version"]) == rig.schedule()["version"]


def test_a_scenario_patches_the_grid_in_force_until_it_is_deleted(rig: Rig) -> None:
    grid = json.loads((rig.study / "grid.json").read_text())
    cut, closed = grid["ties"]
    for tie in grid["ties"].values():
        tie.pop("reverse_limit_mw", None)
        tie.pop("ramp_mw", None)
    scenario = rig.study / "scenarios/closed"
    write_json(scenario / "grid.json", {"ties": {closed: {"limit_mw": 0, "ramp_mw": None}}})
    assert rig("load").status == 0
    dispatcher = ("--dir", rig.folder / "credentials/coordination")
    what_if = ("--scenario", "closed", "--what-if")

    grid["ties"][cut]["limit_mw"] = 1
    with Coordinator(Cluster.open(rig.folder).endpoint()) as coordinator:
        coordinator.load_grid(parse_grid(Source("grid.json", json.dumps(grid).encode())).message())
        try:
            run = coordinator.submit(timedelta(minutes=5), scenario="closed", what_if=True)
            flows = {flow.tie: max(map(abs, flow.mw)) for flow in coordinator.follow(run).flows}
        finally:
            coordinator.load_grid(load_study(rig.study).grid.message())
    assert flows[closed] == 0
    assert flows[cut] <= 1

    rig("scenarios", "--delete", "closed").assert_bad_input(str(scenario))
    shutil.rmtree(scenario)
    rig.run(*what_if).assert_bad_input("closed", "unknown")
    assert "closed" in rig("scenarios", "--json").json()["scenarios"]  # Status 2 changes nothing.
    assert rig("load").status == 0
    tieline("run", *dispatcher, "--deadline", 60, *what_if).assert_bad_input("closed", "unknown")
    assert "closed" not in rig("scenarios", "--json").json()["scenarios"]


@pytest.fixture
def unused_rig(tmp_path: Path) -> Iterator[Rig]:
    """Like `rig`, before any test has published another version."""
    with Rig(tmp_path, seed=1).running() as rig:
        assert rig.commit() == 1
        yield rig


def test_a_trace_explains_each_round(unused_rig: Rig, tmp_path: Path) -> None:
    rig = unused_rig  # After a version for the same scenario, the what-if would end in one round.
    report = rig.run("--what-if", "--scenario", "cold-snap").json()
    run = report["run"]
    rounds = rig("trace", run, "--json").json()["trace"]
    assert [line["round"] for line in rounds if not line["branch"]][:2] == [1, 2]
    assert max(line["round"] for line in rounds) == report["rounds"]
    assert {line["waited_for"] for line in rounds} <= {NORTH, BASIN, None}
    for name in ("primal_residual", "dual_residual", "gap_bound", "tie_penalty", "waited_for"):
        assert any(line[name] for line in rounds), name

    heading, *lines = rig("trace").stdout.splitlines()
    assert "waited for" in heading
    assert [int(line.split()[0]) for line in lines[: len(rounds)]] == [r["round"] for r in rounds]
    assert Client(rig.folder).trace(run).table.to_dict("list")["task"] == [
        line["task"] for line in rounds
    ]
    assert rig("trace", run, "--plot", tmp_path / "trace.png").status == 0
    assert (tmp_path / "trace.png").read_bytes().startswith(b"\x89PNG")
    rig("trace", run, "--plot", tmp_path / "absent/trace.png").assert_bad_input("--plot")
    rig("trace", "no-such-run").assert_bad_input("no-such-run")
