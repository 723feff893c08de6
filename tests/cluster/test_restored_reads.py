"""After a restore, each read and export is the same as before or says that it is lost."""

import json
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from tieline.client import ControlRoom, Coordinator, group_client
from tieline.operations.cluster import Cluster

from tests.cluster.rig import Rig, tieline, write_json
from tests.privacy import nodes
from tests.waiting import PATIENCE_S, eventually

START, NEXT_DAY = "2090-01-31T00:00Z", "2090-02-01T00:00Z"
VERSIONS = (1, 2, 3, 4)


def write_grid(study, limit_mw, start=START):
    grid = {"periods": 24, "start": start, "areas": ["a", "b"]}
    grid["ties"] = {"t": {"from": "a", "to": "b", "limit_mw": 100}}
    if limit_mw:
        grid["limits"] = {"interface": {"ties": {"t": 1}, "limit_mw": limit_mw}}
    write_json(study / "grid.json", grid)


def write_area(study, name, price, start):
    unit: dict[str, Any] = {"power_output_minimum": 0, "power_output_maximum": 600, "must_run": 1}
    unit |= {f"ramp_{kind}_limit": 600 for kind in ("up", "down", "startup", "shutdown")}
    unit |= {"time_up_minimum": 1, "time_down_minimum": 1, "startup": [{"lag": 1, "cost": 0}]}
    unit |= {"unit_on_t0": 1, "power_output_t0": 0, "time_up_t0": 5, "time_down_t0": 0}
    unit["piecewise_production"] = [{"mw": 0, "cost": 0}, {"mw": 600, "cost": 600 * price}]
    area = {"time_periods": 48, "start": start, "demand": 200, "reserves": 0}
    write_json(study / f"areas/{name}.json", area | {"thermal_generators": {"g": unit}})


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    with backed_up(tmp_path, START) as rig:
        yield rig


@contextmanager
def backed_up(tmp_path, start):
    """Every group has a backup of version 1."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study)
    write_grid(rig.study, None, start)
    write_area(rig.study, "a", 20, start)
    write_area(rig.study, "b", 50, start)
    with rig.running():
        rig.run().json()
        rig("quota", "b", "--most", 2, "--json").json()
        for party in (None, "a"):
            nodes.back_up(replica(rig, party), tmp_path / f"{party}.backup")
        yield rig


def replica(rig, party):
    return Cluster.open(rig.folder).replicas(party)[0]


def restore(rig, party):
    nodes.restore(replica(rig, party), rig.folder.with_name(f"{party}.backup"))
    with group_client(party, Cluster.open(rig.folder).endpoint(party), PATIENCE_S) as group:
        group.schedule()
    rig("load", "--json").json()


def keys(rig, area):
    return ("--dir", rig.folder / "credentials/areas" / area)


def printed(rig, *command):
    done = rig(*command)
    assert done.status == 0 or "not found" in done.stderr, done.stderr
    return None if done.status else done.stdout


def reads(rig):
    """Each is None if it is said to be lost."""
    day = ("--day", "2090-02-01", "--zone", "Europe/Berlin")
    commands = [("diff", 1, 2), ("export", 4, "--format", "csv", *day)]
    commands += [("export", 3, "--format", "iec", "--area", "a", *day)]
    for version in VERSIONS:
        commands += [("export", version, "--format", "iec", "--area", "a")]
        commands += [("export", version, "--format", "csv")]
        commands += [("export", version, "--format", "limits")]
    found: dict[object, Any] = {command: printed(rig, *command) for command in commands}
    cluster = Cluster.open(rig.folder)
    for version in VERSIONS:
        for party in (None, "a", "b"):
            with group_client(party, cluster.endpoint(party)) as group:
                schedule = group.schedule(version)
            found["shadow prices", party, version] = list(schedule.shadow_prices)
            schedule.ClearField("shadow_prices")
            found["schedule", party, version] = schedule
        with ControlRoom(cluster.endpoint()) as room:
            detail = room.detail(version)
        run, request = detail.run, detail.run.request
        found["detail", version] = detail.flows, detail.prices, detail.grid.ties
        found["run", version] = run.id, run.outcome, run.start, run.decided.ToMilliseconds()
        found["request", version] = request.from_period, request.back_to_version, request.allow_hold
        found["gap", version] = None if "lost" in run.no_gap_bound else run.gap_bound
        report = printed(rig, "report", version, "--no-alone", "--area", "a", "--json")
        found["report", version] = report and json.loads(report)
        if detail.limits_lost:
            found["shadow prices", None, version] = None
    return found


@pytest.mark.parametrize("archived", [False, True])
def test_every_read_is_the_same_after_a_restore_or_says_that_it_is_lost(rig, archived):
    for limit_mw, *options in (
        (10,),
        (60, "--start", NEXT_DAY, "--back-to", 1),
        (70, "--from-period", 2, "--allow-hold"),
    ):
        write_grid(rig.study, limit_mw)
        rig("load", "--json").json()
        rig.run(*options).json()
    for party in (None, "a") if archived else ():
        archive = nodes.shared_archive(Cluster.open(rig.folder), party)
        nodes.stop(replica(rig, party))
        nodes.configure(replica(rig, party), archive={"dir": str(archive), "keep": 1})
        rig.up()
        eventually((archive / f"version/{3:012}.gz").exists)
    want = reads(rig)
    assert None not in want.values()
    assert want["shadow prices", None, 2]

    restore(rig, None)
    assert reads(rig) == want

    restore(rig, "a")
    for version in VERSIONS[3 if archived else 1 :]:  # Only an archive has the files behind a plan.
        want["report", version] = None
    if archived:  # They are read there once the versions have left the restored store too.
        eventually(lambda: tieline("report", 3, "--no-alone", *keys(rig, "a")).status == 0)
    assert reads(rig) == want


def what_if(*folder):
    done = tieline("run", "--what-if", "--deadline", 300, *folder)
    return done.stdout + done.stderr if done.status else "evaluated"


def why_declined(rig, *operator):
    """Only a dispatcher is told that."""
    assert "a declined the run" in what_if(*operator)
    return rig("runs", "--json").json()["runs"][0]["reason"]


def test_a_quota_that_is_set_again_counts_the_what_ifs_since_the_backup(rig):
    operator = keys(rig, "b")
    assert what_if(*operator) == "evaluated"
    restore(rig, None)
    for area in ("a", "b"):
        rig("quota", area, "--most", 2, "--json").json()
    assert what_if(*operator) == "evaluated"
    assert "has used its quota of 2" in what_if(*operator)
    assert [what_if(*keys(rig, "a")) for _ in range(2)] == ["evaluated"] * 2


def test_a_cap_that_is_set_again_counts_the_what_ifs_since_the_backup(rig):
    operator, dispatcher = keys(rig, "b"), ("--dir", rig.folder)
    assert [what_if(*operator), what_if(*dispatcher)] == ["evaluated"] * 2
    restore(rig, "a")
    tieline("what-ifs", "--most", 3, "--json", *keys(rig, "a")).json()
    tieline("what-ifs", "--most", 1, "--of-operators", "--json", *keys(rig, "a")).json()
    assert "a answers no more of other operators' what-ifs" in why_declined(rig, *operator)
    assert what_if(*dispatcher) == "evaluated"
    assert "a answers no more what-ifs" in what_if(*dispatcher)


def test_a_second_restore_counts_no_what_if_again(rig):
    dispatcher = ("--dir", rig.folder)
    for _ in range(2):
        assert what_if(*dispatcher) == "evaluated"
        restore(rig, "a")
        tieline("what-ifs", "--most", 3, "--json", *keys(rig, "a")).json()
        backup = rig.folder.with_name("a.backup")
        backup.unlink()
        shutil.rmtree(f"{replica(rig, 'a').data_dir}.lost")
        nodes.back_up(replica(rig, "a"), backup)
    assert what_if(*dispatcher) == "evaluated"
    assert "a answers no more what-ifs" in what_if(*dispatcher)


def test_a_restore_reopens_neither_a_quota_nor_what_ifs(rig):
    operator, dispatcher = keys(rig, "b"), ("--dir", rig.folder)
    assert [what_if(*operator), what_if(*operator)] == ["evaluated"] * 2
    restore(rig, None)
    assert "has no quota" in what_if(*operator)
    with Coordinator(Cluster.open(rig.folder).endpoint()) as coordinator:
        assert "The backup had 2 in 24h0m0s for b" in str(coordinator.audit())
    rig("quota", "b", "--most", 5, "--json").json()

    tieline("what-ifs", "--refuse", "--json", *keys(rig, "a")).json()
    restore(rig, "a")
    assert "a answers no more what-ifs" in what_if(*dispatcher)
    tieline("what-ifs", "--allow", "--json", *keys(rig, "a")).json()
    assert what_if(*dispatcher) == "evaluated"
    assert "a answers no more of other operators' what-ifs" in why_declined(rig, *operator)
    tieline("what-ifs", "--allow", "--of-operators", "--json", *keys(rig, "a")).json()
    assert what_if(*operator) == "evaluated"


def status_that_names_the_cure(folder):
    done = tieline("status", "--json", "--dir", folder)
    return "starts it from its file" in done.stdout and done


def test_status_says_that_a_restored_area_has_no_past_to_keep(tmp_path):
    hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
    with backed_up(tmp_path, f"{hour - timedelta(hours=2):%FT%RZ}") as rig:
        rig.run("--out", base := rig.new_result()).json()
        restore(rig, "a")
        for folder in (rig.folder, rig.folder / "credentials/coordination", keys(rig, "a")[1]):
            assert (done := eventually(partial(status_that_names_the_cure, folder))).status == 4
            assert "must give the level of any store" in done.stdout
        before = rig.schedule()
        run = rig.run("--out", out := rig.new_result()).json()
        assert run["from_period"] > 2 and rig.schedule()["start"] == before["start"]
        assert rig("status").status == 0
    (base / "dispatch/a.json").unlink()  # It is lost.
    given = "--base", base, "--from-period", run["from_period"]
    assert tieline("check", rig.study, out, *given, "--json").json()["valid"]
