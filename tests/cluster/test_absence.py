"""Standing votes on real processes. internal/testonly/sim has the cases and the faults."""

import json
from pathlib import Path
from typing import Any

import pytest

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, tieline, write_json
from tests.waiting import eventually

GATEWAY, PLAN = f"{NORTH}-gateway-0", f"dispatch/{NORTH}.json"


def read(folder: Path, file: str) -> Any:
    return json.loads((folder / file).read_bytes())


def voting(folder: Path) -> Rig:
    rig, file = Rig(folder, 1, "--replicas", 1), f"areas/{NORTH}.json"
    write_json(rig.study / file, read(rig.study, file) | {"standing_vote": True})
    return rig


def test_runs_go_on_without_an_area_until_its_vote_is_revoked(tmp_path: Path) -> None:
    with voting(tmp_path).running() as rig:
        old, new = rig.new_result(), rig.new_result()
        assert rig.run("--out", old).json()["absent"] == []
        rig.kill(GATEWAY)
        report = rig.run("--allow-hold", "--out", new).json()
        assert (report["absent"], report["held"], report["gap_bound"]) == ([NORTH], [], None)
        assert report["frozen_gap_bound"] >= 0
        checked = tieline("check", rig.study, new, "--base", old, "--json").json()
        assert (checked["valid"], checked["unchecked"]) == (True, [NORTH])
        status = rig("status", "--json").json(4)
        assert (status["absent"], [*status["standing_votes"]]) == ([NORTH], [NORTH])
        assert status["standing_votes"][NORTH]["versions_left"] == 95
        assert not status["standing_votes"][NORTH]["covers_next_roll"]  # It has no times.

        assert rig("load").status == 0
        write_json(rig.study / f"scenarios/new/areas/{NORTH}.json", {"reserves": 0})
        what_if = rig.run("--allow-hold", "--what-if", "--scenario", "new").json()
        assert (what_if["outcome"], what_if["absent"]) == ("evaluated", [NORTH])

        rig("revoke-vote", "nowhere").assert_bad_input("nowhere")
        assert rig("revoke-vote", NORTH, "--json").json()["revoked"]
        assert "revoked" in rig.run("--allow-hold", deadline=20).json(3)["reason"]
        assert f"standing votes of {NORTH}" in rig("audit").stdout

        rig.up()
        assert "new" in rig("audit", "--area", NORTH, "--limit", 2).stdout
        assert rig.schedule("--version", 2, "--out", new)["absent"] == [NORTH]
        assert read(new, PLAN) == read(old, PLAN) | {"version": 2}
        assert tieline("check", rig.study, new, "--prices", "--json").json()["valid"]
        was, now = (read(folder, "schedule.json")["end_prices"] for folder in (old, new))
        for name, tie in read(rig.study, "grid.json")["ties"].items():
            for end, prices in now[name].items():
                assert None not in prices
                assert tie[end] != NORTH or prices == was[name][end]
        assert rig("report", 2, "--area", NORTH, "--no-alone", "--json").json()["cost"] > 0
        assert rig.commit() == 3
        assert rig.versions_by_area() == {NORTH: 3, BASIN: 3}


def test_an_area_that_is_cut_off_plans_again_or_else_revokes_its_vote(tmp_path: Path) -> None:
    def revise(factor: float) -> None:
        demand = read(rig.study, f"areas/{NORTH}.json")["demand"]
        write_json(patch := tmp_path / "patch.json", {"demand": [factor * mw for mw in demand]})
        assert rig("revise", patch, "--patch", "--area", NORTH).status == 0

    def in_force(horizon: str = "") -> Any:
        rig.schedule("--in-force", "--node", GATEWAY, "--out", out := rig.new_result())
        return read(out / horizon, PLAN)

    def warned() -> str:
        done = rig("schedule", "--in-force", "--node", GATEWAY, "--json")
        assert done.json()["version"] == 1
        return done.stderr

    def status() -> Any:
        return json.loads(rig("status", "--json").stdout)

    rig = voting(tmp_path)
    one_day = {"start": "2090-01-01T00:00Z", "period_minutes": 180}
    write_json(rig.study / "grid.json", read(rig.study, "grid.json") | one_day)
    with rig.running():
        rig.commit()
        old = in_force()
        assert not warned()
        with rig.paused("coordinator-0"):
            assert rig("schedule", "--node", GATEWAY).status == 4
            revise(1.001)
            eventually(lambda: "tieline adopt" in warned())
            assert in_force() == old
            assert rig("adopt", "--area", NORTH, "--json").json()["from_period"] == 0
            assert in_force() != old
            assert in_force()["flows"] == old["flows"]
            assert in_force("next-roll")["start"] == "2090-01-02T00:00:00Z"
            revise(9)
            eventually(lambda: "telephone a dispatcher" in str(status()["warnings"]))
            assert "revoked its standing vote" in warned()
            assert "nothing was adopted" in rig("adopt", "--area", NORTH).stderr
        eventually(lambda: "telephone" not in str(status()["warnings"]))
        assert status()["standing_votes"][NORTH]["revoked"]


@pytest.mark.parametrize("frozen", ["absent", "held", "held without a vote"])
def test_a_plan_is_frozen_only_where_it_continues_from_a_measurement_that_lay_ahead(
    tmp_path: Path, frozen: str
) -> None:
    """Measured at 20 MW as period 2 begins, it can give 60 MW in that, and then 100 MW."""
    rig = voting(tmp_path)
    file = read(rig.study, f"areas/{NORTH}.json") | {"standing_vote": "without" not in frozen}
    cheap = unit_document(0, 100, 0.01) | {"ramp_up_limit": 40, "power_output_t0": 100}
    measured = {"at": "2090-01-01T02:00Z", "on": 1, "mw": 20, "since": "2089-12-31T00:00Z"}
    file["thermal_generators"]["slow"] = cheap | {"unit_on_t0": 1, "measured": measured}
    file["thermal_generators"]["slow"] |= {"time_up_t0": 9, "time_down_t0": 0}
    write_json(rig.study / f"areas/{NORTH}.json", file)
    grid = read(rig.study, "grid.json") | {"start": "2090-01-01T00:00Z"}
    write_json(rig.study / "grid.json", grid)
    with rig.running():
        out = rig.new_result()
        assert rig.run("--out", out).status == 0
        planned = read(out, PLAN)["thermal"]["slow"]
        assert planned["mw"][2] + planned["reserve_mw"][2] > 61
        rig.kill(GATEWAY if frozen == "absent" else f"{NORTH}-worker-0")
        assert rig.run("--allow-hold", "--from-period", 1).json()[frozen.split()[0]] == [NORTH]
        refused = rig.run("--allow-hold", "--from-period", 2, deadline=20).json(3)
        assert NORTH in refused["reason"]
        assert "period" in refused["reason"]
        for first in (3, 0):
            assert rig.run("--allow-hold", "--from-period", first).status == 0
