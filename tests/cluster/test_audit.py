"""Who did what, on a cluster whose leaders are killed."""

import json
from pathlib import Path
from typing import Any

import pytest
from tieline.client import BadRequestError, Coordinator, Gateway
from tieline.operations.cluster import Cluster
from tieline.study import load_study
from tieline.v1.coordinator_pb2 import TieOutage

from tests.cluster.rig import BASIN, NORTH, Rig, tieline
from tests.waiting import eventually


def test_runs_and_changes_name_their_author_and_an_area_keeps_its_own(tmp_path: Path) -> None:
    with Rig(tmp_path, 1).running() as rig:
        party, ann = rig.folder / "credentials/coordination", tmp_path / "ann"
        north = rig.folder / "credentials/areas" / NORTH
        tieline("party", "enrol", party, ann, "--role", "dispatcher", "--name", "ann")

        def do(folder: Path, *words: object, status: int = 0) -> Any:
            return tieline(*words, "--dir", folder, "--json").json(status)

        rig.commit()
        tie = next(iter(rig.schedule()["flows"]))
        unit = next(
            iter(json.loads((rig.study / f"areas/{NORTH}.json").read_bytes())["thermal_generators"])
        )
        do(ann, "outage", tie, "--from", 7)
        do(north, "outage", unit, "--from", 7)
        do(ann, "timetable", "--stop")  # There is none, so nothing changes.
        with rig.paused(f"{BASIN}-worker-0"):
            running = rig.start_run("--key", "cancelled")
            run = rig.under_way("cancelled")
            eventually(lambda: do(north, "answered")["runs"][0]["run"] == run.id)
            do(ann, "cancel", run.id)
        assert tieline("party", "revoke", party, "ann").status == 0
        rig.kill(rig.leader(), rig.leader(NORTH))

        report = running.wait().json(3)
        who = report["submitted_by"], report["cancelled_by"], report["grid_revision"]
        assert who == ("dispatcher dispatcher", "dispatcher ann", 2)
        assert [run["area_revision"] for run in do(north, "answered")["runs"]] == [2, 1]

        public, private = (do(keys, "audit", "--limit", 99)["entries"] for keys in (party, north))
        assert [entry["number"] for entry in public] == list(range(len(public), 0, -1))
        assert public[0]["subject"] == "trust" and "revoked certificate" in public[0]["text"]
        assert public[1]["by"] == "dispatcher ann"
        assert public[1]["text"].startswith(f"revision 2 of the grid: added the outage of {tie} ")
        assert (private[0]["by"], private[0]["subject"]) == ("operator operator", "outages")
        assert unit in private[0]["text"] and unit not in str(public)
        assert {entry["area"] for entry in private} == {NORTH}
        tieline("audit", "--dir", party, "--area", NORTH).assert_bad_input("no area's credentials")
        assert {entry["area"] for entry in do(rig.folder, "audit")["entries"]} == {
            None,
            NORTH,
            BASIN,
        }


def test_a_caller_can_neither_hide_a_change_nor_forge_a_line(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        cluster, forged = Cluster.open(rig.folder), "x\n2030-01-31T09:12:40Z  dispatcher ann: y"
        with Coordinator(cluster.endpoint()) as public, Gateway(cluster.endpoint(NORTH)) as own:
            first, last = public.tie_outages().ties
            added = [TieOutage(tie=first, from_period=k) for k in range(20)] + [TieOutage(tie=last)]
            public.change_tie_outages(added, remove=[TieOutage(tie=forged)])
            (entry,) = public.audit(1)
            assert f"added the outage of {last}" in entry.text and "ann" not in entry.text
            with pytest.raises(BadRequestError, match="not a usable name"):
                own.load_area(b"{}", forged)
            for scenario in (forged, "cold-snap", ""):
                own.accept_ties({scenario: load_study(rig.study).grid.message()})
            assert "withdrew the earlier ties in scenarios/cold-snap" in own.audit(1)[0].text
        assert len(rig("audit", "--area", NORTH, "--limit", 3).stdout.splitlines()) == 3
