"""The coordinator is down until the latest version has run out, on three replicas and real clocks.

The north adopts a plan meanwhile, at a follower. The basin has no standing vote. Each has a unit
that rises by 1 MW a period, and the north's serves 2 MW more in its new plan.
"""

import csv
import json
import time
from datetime import UTC, datetime, timedelta

import pytest

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, tieline, write_json
from tests.waiting import eventually

PERIOD, PERIODS = timedelta(seconds=2), 24


def area(start: datetime, demand_mw: object) -> dict[str, object]:
    slow = unit_document(0, 400, 1, ramp_up_limit=1, ramp_down_limit=400, must_run=1)
    slow |= {"unit_on_t0": 1, "power_output_t0": 100, "time_up_t0": 9, "time_down_t0": 0}
    units = {"slow": slow, "quick": unit_document(0, 400, 9)}
    times = {"start": start.isoformat(), "time_periods": 3 * PERIODS}
    return times | {"demand": demand_mw, "reserves": 0, "thermal_generators": units}


def test_a_run_after_a_lapse_continues_what_was_adopted_and_plans_no_passed_period(tmp_path):
    rig = Rig(tmp_path, 1, "--replicas", 3)
    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()

    def write_study(start: datetime, demand_mw: int = 100) -> None:
        ties = {"east": {"from": NORTH, "to": BASIN, "limit_mw": 0}}
        times = {"start": start.isoformat(), "period_minutes": PERIOD.seconds / 60}
        grid = {"periods": PERIODS, "areas": [NORTH, BASIN], "ties": ties}
        write_json(rig.study / "grid.json", grid | times)
        write_json(rig.study / f"areas/{BASIN}.json", area(start, demand_mw))
        write_json(
            rig.study / f"areas/{NORTH}.json", area(start, demand_mw) | {"standing_vote": True}
        )

    def revise(name: str, demand_mw: int) -> None:
        write_json(patch := tmp_path / "patch.json", {"demand": demand_mw})
        rig("revise", patch, "--patch", "--area", name, "--json").json()

    def present() -> datetime:
        return datetime.fromtimestamp(time.time() // PERIOD.seconds * PERIOD.seconds, UTC)

    write_study(present())
    with rig.running():
        write_study(start := present() + 3 * PERIOD)
        assert rig("load").status == 0
        rig.run("--improve-for", "0s", "--out", base := rig.new_result()).json()
        rolled = start + PERIODS * PERIOD
        follower = min({f"{NORTH}-gateway-{n}" for n in range(3)} - {rig.leader(NORTH)})
        with rig.paused(*(f"coordinator-{n}" for n in range(3))):
            revise(NORTH, 102)
            adopted = rig("adopt", "--node", follower, "--out", rig.new_result(), "--json").json()
            assert adopted["until"] == f"{rolled + PERIODS * PERIOD:%Y-%m-%dT%H:%M:%SZ}"
            assert not rig("adopt", "--area", NORTH, "--json").json()["changed"]
            rig.kill(rig.leader(NORTH))
            revise(NORTH, 300)  # That is never adopted.
            revise(BASIN, 300)
            time.sleep(max((rolled + PERIOD - datetime.now(UTC)).total_seconds(), 0))
        eventually(lambda: rig("schedule").status == 0)
        options = "--start", rolled.isoformat(), "--improve-for", "0s"
        first = rig.run(*options, "--out", out := rig.new_result()).json()["from_period"]
        exported = rig("export").stdout.splitlines()
        assert "adopted the plan for revision" in rig("audit", "--area", NORTH).stdout
        assert rig("report", "--area", NORTH, "--no-alone", "--json").json()["cost"] > 0
        assert "Nothing was scheduled" in rig("explain", "--area", BASIN, "--period", 0).stdout

    def slow_mw(name: str) -> float:
        plan = json.loads((out / f"dispatch/{name}.json").read_bytes())
        return float(plan["thermal"]["slow"]["mw"][first])

    assert first > 1
    assert json.loads((out / "schedule.json").read_bytes())["unscheduled"] == [*range(first)]
    assert (slow_mw(NORTH), slow_mw(BASIN)) == pytest.approx((102 + 1, 100 + first + 1), abs=0.01)
    assert [row["mw"] == "" for row in csv.DictReader(exported)] == [
        period < first for period in range(PERIODS)
    ]
    write_study(start, 300)
    for given in (), ("--base", base, "--from-period", first):
        assert tieline("check", rig.study, out, *given, "--json").json()["valid"]
