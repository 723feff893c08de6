"""The part of the fault checker that needs a solver notices false claims about runs with a past."""

import json
from pathlib import Path
from typing import Any

import pytest
from tieline.reference.central import solve_central
from tieline.study import load_study

from tests.catalogue import TINY
from tests.cluster.rig import write_json
from tests.faults.check.audit import as_result, judge, rival_cost

FIRST, ROLLED = "2030-01-01T00:00:00Z", "2030-01-01T02:00:00Z"


class Spool:
    """Version 1 is the optimum of two areas, of which the cheap north exports to the south."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._study = folder, folder / "study"
        TINY["pair"].study.write(self._study)
        grid = json.loads((self._study / "grid.json").read_bytes())
        write_json(self._study / "grid.json", grid | {"start": FIRST})
        self.ties = list(grid["ties"])
        closed = {tie: {"limit_mw": 0, "reverse_limit_mw": 0} for tie in self.ties}
        write_json(self._study / "scenarios/closed/grid.json", {"ties": closed})
        write_json(self._study / "scenarios/short/areas/south.json", {"demand": 1e6})
        write_json(self._study / "scenarios/idle/areas/south.json", {"demand": 0})
        resting = {"thermal_generators": {"unit-1": {"time_down_minimum": 2, "time_down_t0": 1}}}
        write_json(self._study / "scenarios/resting/areas/north.json", resting)
        write_json(self._study / "scenarios/no-exports/areas/north.json", resting)
        one_way = {tie: {"limit_mw": 0} for tie in self.ties}
        write_json(self._study / "scenarios/no-exports/grid.json", {"ties": one_way})

    def optimum(self, version: int, scenario: str | None = None) -> dict[str, Any]:
        result = solve_central(load_study(self._study, scenario)).result
        assert result
        flows = {tie: list(mw) for tie, mw in result.flows_mw.items()}
        plans = {area: json.loads(text) for area, text in result.plan_json.items()}
        names = {"name": f"version-{version}", "version": version, "base": version - 1}
        return names | {"flows": flows, "plans": plans}

    def rival_cost(self, scenario: str, read: dict[str, Any]) -> float | None:
        base = as_result(self.optimum(1, scenario) | {"start": FIRST}) if read["base"] else None
        return rival_cost(load_study(self._study, scenario), read, base)

    def broken(self, promise: str, read: dict[str, Any]) -> list[str]:
        return [line for line in self.judged(read)[0] if line.startswith(promise)]

    def judged(self, read: dict[str, Any]) -> tuple[list[str], dict[str, Any]]:
        usual = {"scenario": "", "from_period": 0, "start": FIRST, "gap_bound": 0, "base": 0}
        usual |= dict.fromkeys(("unbounded", "full_size", "follows"), False)
        write_json(path := self._folder / "spool" / read["name"], usual | read)
        return judge(self._study, self._folder, path)


@pytest.fixture
def spool(tmp_path: Path) -> Spool:
    return Spool(tmp_path)


def test_the_bound_of_a_timed_intraday_version_is_judged(spool: Spool) -> None:
    assert spool.broken("", spool.optimum(1, "closed") | {"scenario": "closed"}) == []
    without_trade = spool.optimum(2, "closed") | {"from_period": 2}
    assert len(spool.broken("bounded", without_trade)) == 1
    assert spool.broken("", without_trade | {"gap_bound": 1e9}) == []
    assert spool.broken("", without_trade | {"closed": {tie: [2, 3] for tie in spool.ties}}) == []


def test_a_day_begins_as_the_files_say_after_a_rehearsals_short_day_without_a_plan(spool):
    """The north's unit ran last, but each day begins with the second hour of its rest."""
    resting = {"scenario": "resting"}
    assert spool.broken("", spool.optimum(1, "resting") | resting) == []
    later = spool.optimum(2, "resting") | resting | {"start": "2030-01-01T12:00:00Z"}
    assert spool.broken("feasible", later)
    assert spool.broken("", later | {"day_ms": 4 * 3_600_000}) == []


def test_a_proof_is_refuted_only_if_a_schedule_exists(spool: Spool) -> None:
    assert spool.broken("", spool.optimum(1)) == []
    claim = {
        "name": "run",
        "from_period": 2,
        "possible_bases": [1],
        "reason": "no agreement exists",
    }
    assert len(spool.broken("proofs", claim)) == 1
    assert len(spool.broken("proofs", claim | {"start": ROLLED, "from_period": 1})) == 1
    assert spool.broken("proofs", claim | {"scenario": "short"}) == []


def test_a_proof_beside_a_frozen_area_is_refuted_only_by_a_schedule_at_its_flows(spool):
    """The north exports in version 1. A schedule without that exists, but not at those flows."""
    assert spool.broken("", spool.optimum(1)) == []
    claim = {"name": "run", "possible_bases": [1], "reason": "north cannot be held"}
    frozen = {"frozen": ["north"]}
    assert len(spool.broken("proofs", claim | frozen)) == 1
    assert len(spool.broken("proofs", claim | frozen | {"from_period": 2})) == 1
    for change in ({"scenario": "idle"}, {"closed": {spool.ties[0]: [0, 1, 2, 3]}}):
        assert len(spool.broken("proofs", claim | change)) == 1
        assert spool.broken("proofs", claim | change | frozen) == []
    assert spool.broken("proofs", claim | frozen | {"start": ROLLED}) == []


@pytest.mark.parametrize("bound", [{"unbounded": True}, {"gap_bound": 1e9}])
def test_a_timed_version_must_not_move_its_flows_without_cause(spool: Spool, bound):
    assert spool.broken("", spool.optimum(1)) == []
    dearer: dict[str, Any] = spool.optimum(2, "closed") | bound | {"follows": True}
    assert len(spool.broken("steady", dearer)) == 1
    assert spool.broken("steady", dearer | {"start": "2030-01-01T04:00:00Z"}) == []

    first, note = spool.optimum(1), {"ties": {spool.ties[0]: {"periods": [0], "ramp_mw": []}}}
    dearer["closed"], dearer["plans"]["north"]["x-outages"] = {spool.ties[0]: [0]}, note
    assert spool.broken("steady", dearer) == []
    first["plans"]["north"]["x-outages"] = note  # An outage that both had is no cause.
    spool.broken("", first)
    assert len(spool.broken("steady", dearer)) == 1


def test_a_timed_result_without_a_bound_is_priced_for_comparison(spool: Spool) -> None:
    _, brief = spool.judged(spool.optimum(1) | {"unbounded": True, "full_size": True})
    assert brief["cost"] == pytest.approx(TINY["pair"].optimal_cost, abs=1)


def test_a_rival_starts_where_an_area_that_was_cut_off_did(spool: Spool) -> None:
    """The north's unit ran last in version 1. But it was stopped meanwhile, and must rest."""
    spool.broken("", spool.optimum(1, "resting") | {"scenario": "resting"})

    def false_bounds(scenario: str, *, departed: bool) -> int:
        rolled = spool.optimum(2, scenario)
        rolled.update(scenario="resting", start="2030-01-01T04:00:00Z")
        for plan in rolled["plans"].values():
            plan["start"], plan["initial"]["carried"] = rolled["start"], True
        rolled["plans"]["north"] |= {"followed": {}} if departed else {}
        return len(spool.broken("bounded", rolled))

    assert false_bounds("resting", departed=False) == 1
    assert false_bounds("resting", departed=True) == 0
    assert false_bounds("no-exports", departed=True) == 1
