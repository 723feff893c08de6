"""The commands and the Python client, in the hands of one who has a single party's keys."""

import json
import shutil
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import pandas as pd
import pytest
from tieline import Client, RefusedError
from tieline.client import BadRequestError, Coordinator

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("parties")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    """Version 1 is a day-ahead one, and version 2 an intraday one. Periods are half hours."""
    rig = Rig(tmp_path_factory.mktemp("parties"), 1, "--replicas", 1)
    grid = json.loads((rig.study / "grid.json").read_bytes())
    write_json(rig.study / "grid.json", grid | {"period_minutes": 30})
    with rig.running():
        Client(rig.folder).run()
        Client(rig.folder).run(scenario="cold-snap", from_period=2)
        yield rig


@pytest.fixture
def dispatcher(rig: Rig) -> Path:
    return rig.folder / "credentials/coordination"


@pytest.fixture
def north(rig: Rig) -> Path:
    return rig.folder / "credentials/areas" / NORTH


@pytest.mark.parametrize("version", [1, 2])
def test_the_areas_accounts_add_up_to_the_whole(rig: Rig, version: int) -> None:
    client, results = Client(rig.folder), [rig.new_result(), rig.new_result()]
    for number, out in enumerate(results, start=1):
        rig.schedule("--version", number, "--out", out)
    intraday = ["--scenario", "cold-snap", "--from-period", "2", "--base", str(results[0])]
    check = tieline("check", rig.study, results[version - 1], "--json", *intraday * (version - 1))

    schedule = client.schedule(version)
    reports = [client.report(schedule, area) for area in (NORTH, BASIN)]
    assert sum(report.cost for report in reports) == pytest.approx(check.json()["cost"])
    assert reports[0].income == pytest.approx(-reports[1].income)
    assert schedule.gap_bound is not None
    for report in reports:
        assert abs(report.income) > 2 * schedule.gap_bound
        if report.gain is None:  # its past counted on imports
            assert (version, report.alone.finding) == (2, "impossible")
        else:
            assert report.gain + report.cost - report.income == pytest.approx(report.alone.cost)
    # Marginal prices may leave one side with its start-ups. Together they can always go alone.
    if version == 1:
        assert sum(report.gain or 0 for report in reports) > schedule.gap_bound


def test_both_ends_state_the_same_congestion_income(rig: Rig, tmp_path: Path) -> None:
    for area in (NORTH, BASIN):
        keys, file = rig.folder / "credentials/areas" / area, tmp_path / area
        done = tieline("report", 2, "--dir", keys, "--no-alone", "--congestion", file, "--json")
    assert (tmp_path / NORTH).read_text() == (tmp_path / BASIN).read_text()
    rows, schedule = pd.read_csv(file).set_index(["tie", "period"]), rig.schedule("--version", 2)
    for trade in done.json()["trades"]:
        ends = pd.DataFrame(schedule["end_prices"][tie := trade["tie"]])
        income = (ends["to"] - ends["from"]) * schedule["flows"][tie] / 2
        assert [*rows.loc[tie, "congestion_income"]] == pytest.approx([*income])
        assert trade["congestion_income"] == pytest.approx(income[2:].sum())
    assert rows["congestion_income"].abs().sum() > 1


def test_a_report_keeps_to_the_files_that_its_version_was_made_from(
    rig: Rig, north: Path, tmp_path: Path
) -> None:
    before = tieline("report", 1, "--dir", north, "--json").json()
    own = shutil.copytree(rig.study, tmp_path / "own", ignore=shutil.ignore_patterns(f"{BASIN}.*"))
    area = json.loads((own / f"areas/{NORTH}.json").read_bytes())
    for unit in area["thermal_generators"].values():
        for point in unit["piecewise_production"]:
            point["cost"] *= 1.5
    write_json(own / f"areas/{NORTH}.json", area)
    assert tieline("load", own, "--dir", north, "--json").json()["loaded"] == [NORTH]
    try:
        what_if = Client(rig.folder).run(what_if=True)
    finally:
        assert tieline("load", rig.study, "--dir", north).status == 0
    assert Client(north).report().schedule.version == 2
    assert Client(north).report(what_if).net_cost > 1.2 * before["net_cost"]
    assert tieline("report", 1, "--dir", north, "--json").json() == before

    changes = tieline("diff", what_if.run, "--dir", north, "--json").json()
    assert (changes["from"]["version"], changes["to"]["version"]) == (2, None)
    moved = what_if.flows - Client(north).schedule(2).flows
    assert changes["changes"]
    assert all(moved[c["tie"]].tolist() == c["change_mw"] for c in changes["changes"])


def test_only_an_areas_own_keys_show_its_plan(
    north: Path, dispatcher: Path, tmp_path: Path
) -> None:
    shown = tieline("report", "--dir", north, "--no-alone", "--plan", tmp_path / "plan.csv")
    assert "Net cost" in shown.stdout
    rows = pd.read_csv(tmp_path / "plan.csv").query("kind != 'tie'")
    output = Client(north).report().output
    assert rows.groupby("period").mw.sum().tolist() == pytest.approx(output.sum(axis=1).tolist())

    tieline("report", "--dir", dispatcher).assert_bad_input("credentials")
    tieline("report", "--dir", north, "--area", BASIN).assert_bad_input("--area")
    with pytest.raises(BadRequestError, match="may not"):
        Client(north).run()


def test_an_operator_sees_the_health_and_exports_its_borders(north: Path, dispatcher: Path) -> None:
    states = {
        n["name"]: n["state"] for n in tieline("status", "--dir", north, "--json").json()["nodes"]
    }
    leaders = ["coordinator-0", f"{NORTH}-gateway-0", BASIN]  # Its replicas are its own business.
    assert states == dict.fromkeys(leaders, "leader") | {f"{NORTH}-worker-0": "ready"}
    assert (
        tieline("schedule", "--dir", north).json()
        == tieline("schedule", "--dir", dispatcher).json()
    )

    tieline("export", "--dir", north, "--format", "iec").assert_bad_input("--start")
    exported = tieline(
        "export", 1, "--dir", north, "--format", "iec", "--start", "2030-01-01T00:00Z"
    )
    assert exported.stdout.count("<Point>") == 2 * 2 * PERIODS
    assert "<end>2030-01-01T04:00Z</end>" in exported.stdout


def test_a_run_is_followed_by_an_operator_and_cancelled_by_the_dispatcher(
    rig: Rig, north: Path, dispatcher: Path
) -> None:
    with rig.paused(f"{BASIN}-gateway-0"):
        with Coordinator(Client(dispatcher).access.endpoint()) as coordinator:
            run = coordinator.submit(timedelta(minutes=5), key="doomed")
        listed = tieline("runs", "--dir", north, "--json").json()["runs"][0]
        assert (listed["run"], listed["outcome"]) == (run.id, None)
        tieline("cancel", run.id, "--dir", north).assert_bad_input("may not")
        assert tieline("cancel", run.id, "--dir", dispatcher).status == 0
    assert tieline("follow", "--dir", north, "--json").json(3)["refusal"] == "cancelled"
    tieline("export", run.id, "--dir", north).assert_bad_input("was refused")
    with pytest.raises(RefusedError, match="version 2 is in force"):
        Client(dispatcher).run(key="doomed")


def test_an_area_that_falls_silent_shows_from_afar(rig: Rig, dispatcher: Path) -> None:
    def names_it() -> bool:
        done = tieline("status", "--dir", dispatcher, "--json")
        return done.status == 4 and any(BASIN in text for text in done.json(4)["obstacles"])

    with rig.paused(f"{BASIN}-gateway-0"):
        eventually(names_it)
    eventually(lambda: tieline("status", "--dir", dispatcher).status == 0)
