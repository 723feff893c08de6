"""Times, revisions, outages and the timetable, from the command line against real nodes."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from math import inf
from pathlib import Path
from typing import Any

import pytest
from tieline import Client
from tieline.client import BadRequestError, Gateway
from tieline.study import read_result

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json
from tests.waiting import eventually

DAWN, LATER = "2090-01-01T00:00:00Z", "2090-01-01T04:00:00Z"

pytestmark = pytest.mark.xdist_group("daily-operation")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    rig = Rig(tmp_path_factory.mktemp("daily"), 1, "--replicas", 1)
    for file in (rig.study / "grid.json", *rig.study.glob("areas/*.json")):
        write_json(file, json.loads(file.read_bytes()) | {"start": DAWN})
    with rig.running():
        yield rig


def extended(series: Any) -> Any:
    """A file whose every series goes on at its last value for four more periods."""
    if isinstance(series, dict):
        return {
            key: PERIODS + 4 if key == "time_periods" else extended(value)
            for key, value in series.items()
        }
    is_series = isinstance(series, list) and isinstance(series[0], int | float)
    return series + series[-1:] * 4 if is_series else series


def test_the_horizon_rolls_once_every_area_has_a_forecast(rig: Rig, tmp_path: Path) -> None:
    first, rolled = tmp_path / "first", tmp_path / "rolled"
    version = rig.run("--out", first).json()["version"]
    assert rig.schedule()["start"] == rig.schedule("--node", f"{NORTH}-gateway-0")["start"] == DAWN

    def extend(area: str) -> None:
        file = rig.study / f"areas/{area}.json"
        write_json(file, extended(json.loads(file.read_bytes())))
        assert rig("revise", file, "--area", area, "--json").json()["revision"] > 1

    plan = json.loads(read_result(first).plan_json[NORTH])["thermal"]
    unit = min((name for name in plan if plan[name]["on"][6]), key=lambda n: plan[n]["mw"][6])
    out = rig("outage", unit, "--from", 6, "--until", 7, "--area", NORTH, "--json").json()
    assert out["outages"] == {
        unit: [{"from": "2090-01-01T06:00:00Z", "until": "2090-01-01T07:00:00Z"}]
    }

    extend(NORTH)
    late = rig.run("--start", LATER, "--from-period", 2)
    late.assert_bad_input(f"areas/{BASIN}.json", "do not cover 2090-01-01T06:00:00Z")
    assert rig.schedule()["version"] == version

    extend(BASIN)
    rig.run("--start", LATER, "--from-period", 2, "--out", rolled).json()
    after = read_result(rolled)
    for tie, mw in read_result(first).flows_mw.items():
        assert list(after.flows_mw[tie][:2]) == list(mw[4:6])
    assert json.loads(after.plan_json[NORTH])["thermal"][unit]["on"][2] == 0

    client = Client(rig.folder)
    moved = (client.schedule().flows - client.schedule(version).flows).dropna()
    assert (moved.index[0], len(moved)) == (datetime.fromisoformat(LATER), PERIODS - 4)
    assert not moved[:2].any(axis=None)
    report = client.report(area=NORTH)
    assert report.output[unit].iloc[2] == 0
    assert report.alone.finding == "impossible" or (report.gain or -inf) >= -(
        report.schedule.gap_bound or 0
    )

    file = rig.study / f"areas/{NORTH}.json"
    write_json(file, json.loads(file.read_bytes()) | {"outages": out["outages"]})
    checked = tieline("check", rig.study, rolled, "--from-period", 2, "--base", first, "--json")
    assert checked.json()["valid"]
    rig.run("--start", DAWN).assert_bad_input("start", "moved on")
    rig("outage", unit, "--over", "--area", NORTH).assert_bad_input("give its --from")
    cancelled = rig("outage", unit, "--over", "--from", 2, "--area", NORTH, "--json")
    assert cancelled.json()["outages"] == {}

    back = tmp_path / "back"
    assert rig.run("--back-to", version, "--from-period", 6, "--out", back).json()["version"]
    assert rig.schedule()["start"] == rig.schedule("--node", f"{NORTH}-gateway-0")["start"] == DAWN
    write_json(file, json.loads(file.read_bytes()) | {"outages": {}})
    checked = tieline("check", rig.study, back, "--from-period", 6, "--base", first, "--json")
    assert checked.json()["valid"]


def test_a_bad_revision_changes_nothing(rig: Rig, tmp_path: Path) -> None:
    before = rig("outage", "--area", NORTH, "--json").json()
    write_json(patch := tmp_path / "wind.json", {"demand": [1, 2]})
    rig("revise", patch, "--patch", "--area", NORTH).assert_bad_input("wind.json", "demand")
    rig("revise", patch, "--area", NORTH).assert_bad_input("wind.json", "time_periods")
    rig("outage", "no-such-unit", "--from", 1, "--area", NORTH).assert_bad_input("no-such-unit")
    rig("timetable", "--every", "15m").assert_bad_input("periods", "24h")
    assert rig("outage", "--area", NORTH, "--json").json() == before


def test_of_those_who_revise_at_once_all_but_one_are_told(rig: Rig) -> None:
    with (
        Gateway(Client(rig.folder).access.endpoint(NORTH)) as gateway,
        ThreadPoolExecutor() as pool,
    ):
        held = gateway.area()
        files = [held.json + b" " * n for n in range(1, 5)]
        tries = [pool.submit(gateway.load_area, file, replaces=held.revision) for file in files]
        told = [isinstance(attempt.exception(), BadRequestError) for attempt in tries]
        after = gateway.area()
    assert told.count(False) == 1
    assert (after.revision, after.json) == (held.revision + 1, files[told.index(False)])


def test_the_timetable_starts_runs_and_lists_them(tmp_path: Path) -> None:
    """The solver is too slow for any slot, so nothing here depends on the machine's speed."""
    rig = Rig(tmp_path, 1, "--replicas", 1, "--solve-floor", 60)
    grid = rig.study / "grid.json"
    write_json(grid, json.loads(grid.read_bytes()) | {"period_minutes": 360})

    def slots(state: str) -> list[dict[str, Any]]:
        listed = rig("timetable", "--limit", 1000, "--json").json()["slots"]
        return [slot for slot in listed if slot["state"] == state]

    with rig.running():
        rig("timetable", "--day-ahead", "12:00", "--takes", "1s", "--every", "1s", "--json").json()
        assert "deadline" in eventually(lambda: slots("refused"))[0]["reason"]
        rig.kill("coordinator-0")
        time.sleep(2)
        rig.up()
        assert "unavailable" in eventually(lambda: slots("missed"))[0]["reason"]
        stopped = rig("timetable", "--stop", "--limit", 1000, "--json").json()
    opens = [datetime.fromisoformat(slot["opens"]).timestamp() for slot in stopped["slots"]]
    assert stopped["next"] is None
    assert opens == [opens[0] - n for n in range(len(opens))]


def test_a_study_of_the_past_rolls_by_less_than_its_horizon(tmp_path: Path) -> None:
    """Its new periods began long ago, but no gate closes on them."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    for file in (rig.study / "grid.json", *rig.study.glob("areas/*.json")):
        document = json.loads(file.read_bytes()) | {"start": "2020-01-01T00:00:00Z"}
        write_json(file, document if file.name == "grid.json" else extended(document))
    with rig.running():
        rig.commit()
        assert rig.run("--start", "2020-01-01T04:00:00Z").json()["from_period"] == PERIODS - 4
