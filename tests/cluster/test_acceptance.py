"""An area answers only for the ties that its operator has accepted, on a real cluster."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from tieline.client import Access, Coordinator

from tests.cluster.rig import BASIN, DEADLINE_S, NORTH, PERIODS, Done, Rig, tieline, write_json

pytestmark = pytest.mark.xdist_group("acceptance")  # They share one cluster.


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("acceptance"), 3, "--replicas", 1).running() as rig:
        yield rig


def as_party(rig: Rig, area: str | None, *arguments: object) -> Done:
    keys = rig.folder / "credentials" / (f"areas/{area}" if area else "coordination")
    return tieline(*arguments, "--dir", keys, "--json")


def what_if(rig: Rig, *options: object) -> Done:
    return as_party(rig, None, "run", "--deadline", DEADLINE_S, "--what-if", *options)


def newest(rig: Rig, area: str) -> Any:
    return as_party(rig, area, "answered", "--limit", 1).json()["runs"][0]


def test_a_dispatcher_can_narrow_a_tie_but_not_widen_it(rig: Rig, tmp_path: Path) -> None:
    shutil.copy(rig.study / "grid.json", tmp_path)
    tie = min(json.loads((tmp_path / "grid.json").read_bytes())["ties"])
    for name, limits in {"wide": (1e6, 1e6), "closed": (0, 0)}.items():
        patch = dict(zip(("limit_mw", "reverse_limit_mw"), limits, strict=True))
        patch |= {"flow_t0_mw": 0}
        write_json(tmp_path / f"scenarios/{name}/grid.json", {"ties": {tie: patch}})
    as_party(rig, None, "load", tmp_path).json()

    # A search that the clock ends may leave behind an answer that only the area has counted.
    closed = what_if(rig, "--scenario", "closed", "--improve-for", "0s").json()
    entry = newest(rig, NORTH)
    assert (entry["run"], entry["calls"]) == (closed["run"], closed["solves"][NORTH])
    assert entry["ties"][tie]["limit_mw"] == 0

    as_party(rig, NORTH, "load", tmp_path).json()
    refused = what_if(rig, "--scenario", "wide").json(status=3)
    assert all(word in refused["reason"] for word in (BASIN, tie, "tieline load"))
    entry = newest(rig, BASIN)
    assert (entry["run"], entry["calls"]) == (refused["run"], 0)
    assert "1000000" in entry["declined"]
    log = Path(rig.nodes()[f"{BASIN}-gateway-0"]["log"]).read_text()
    assert any("declined" in line and refused["run"] in line for line in log.splitlines())

    earlier = {file["scenario"] for file in as_party(rig, BASIN, "accepted").json()["files"]}
    as_party(rig, BASIN, "load", tmp_path).json()
    files = as_party(rig, BASIN, "accepted").json()["files"]
    assert {file["scenario"] for file in files} == earlier | {None, "wide", "closed"}
    assert what_if(rig, "--scenario", "wide").json()["outcome"] == "evaluated"


def test_a_local_cluster_accepts_what_it_loads_and_lists_shortages(rig: Rig) -> None:
    new_tie = {"from": NORTH, "to": BASIN, "limit_mw": 5}
    write_json(rig.study / "scenarios/dark/grid.json", {"ties": {"new": new_tie}})
    demand = json.loads((rig.study / f"areas/{BASIN}.json").read_bytes())["demand"]
    demand[PERIODS - 1] = 1e5
    write_json(rig.study / f"scenarios/dark/areas/{BASIN}.json", {"demand": demand})
    assert rig.run("--scenario", "dark", "--what-if").json(status=3)["refusal"] == "no_agreement"
    entry = newest(rig, BASIN)
    assert entry["ties"]["new"]["limit_mw"] == 5
    assert PERIODS - 1 in entry["short_periods"]
    assert "short in period" in rig("answered", "--area", BASIN).stdout


def test_an_operator_can_refuse_what_ifs(rig: Rig) -> None:
    as_party(rig, BASIN, "what-ifs", "--refuse", "--allow").assert_bad_input("only one")
    assert as_party(rig, BASIN, "what-ifs", "--refuse").json()["most"] == 0
    assert "what-ifs" in what_if(rig).json(status=3)["reason"]
    assert as_party(rig, BASIN, "what-ifs", "--allow").json()["most"] is None
    assert what_if(rig).json()["outcome"] == "evaluated"


def test_an_operator_can_have_its_gateway_forget_an_epoch(rig: Rig) -> None:
    def times_forgotten() -> int:
        return as_party(rig, BASIN, "audit").stdout.count("forgot the coordinator's epoch")

    assert what_if(rig).json()["outcome"] == "evaluated"  # The gateway has stored the epoch.
    with Coordinator(Access.open(rig.folder).endpoint(None)) as coordinator:
        epoch = coordinator.status().epoch
    as_party(rig, None, "forget-epoch", epoch).assert_bad_input("one area's")
    assert as_party(rig, BASIN, "forget-epoch", epoch + 1000).status == 0
    assert times_forgotten() == 0
    assert as_party(rig, BASIN, "forget-epoch", epoch).json() == {"forgotten": epoch}
    assert times_forgotten() == 1
    assert what_if(rig).json()["outcome"] == "evaluated"


def test_a_local_load_replaces_a_dispatchers_files_only_if_told_to(
    rig: Rig, tmp_path: Path
) -> None:
    write_json(rig.study / "scenarios/calm/grid.json", {})
    assert rig("load").status == 0
    grid = json.loads((rig.study / "grid.json").read_bytes())
    tie = min(grid["ties"])
    grid["ties"][tie]["limit_mw"] = 1e6
    write_json(tmp_path / "grid.json", grid)
    write_json(tmp_path / "scenarios/calm/grid.json", {"ties": {tie: {"reverse_limit_mw": 1e6}}})
    as_party(rig, None, "load", tmp_path).json()
    assert what_if(rig).json(status=3)["refusal"] == "declined"

    assert {"grid.json", "scenarios/calm"} <= {*rig("load", "--json").json()["kept"]}
    assert what_if(rig).json(status=3)["refusal"] == "declined"
    assert rig("load", "--replace", "grid.json", "--replace", "scenarios/calm").status == 0
    assert what_if(rig, "--scenario", "calm").json()["outcome"] == "evaluated"
