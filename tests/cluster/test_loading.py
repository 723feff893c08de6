"""What a command leaves alone, and what it leaves behind if it is refused or interrupted."""

import json
import shutil
from base64 import b64encode
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random
from typing import Any

import pytest
from tieline.cli import exits
from tieline.cli.nodes import load
from tieline.client import BadRequestError, Coordinator, Gateway, revising
from tieline.client.replicas import Replicas
from tieline.common import changed
from tieline.generate import Networks, Settings, generate
from tieline.operations.cluster import (
    Cluster,
    founding,
    layout,
    leaving,
    lifecycle,
    lineage,
    loading,
    processes,
)
from tieline.operations.cluster.folder_load import GroupLoad
from tieline.operations.cluster.study_files import StudyFiles

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json
from tests.privacy import nodes

pytestmark = pytest.mark.xdist_group("loading")

AREA = f"areas/{NORTH}.json"


def study_of(folder: Path, periods: int) -> Path:
    generate(folder, Settings(2, (5, 8), ties=2, periods=periods, networks=Networks.ALL))
    return folder


def file_in_force(rig: Rig, area: str = NORTH) -> Any:
    with Gateway(Cluster.open(rig.folder).endpoint(area)) as gateway:
        return json.loads(gateway.area().json)


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    rig = Rig(tmp_path_factory.mktemp("loading"), 1, "--replicas", 1)
    study_of(rig.study, PERIODS)
    with rig.running():
        rig.commit()
        yield rig


@contextmanager
def edited(path: Path, **fields: object) -> Iterator[None]:
    original = path.read_bytes()
    write_json(path, json.loads(original) | fields)
    try:
        yield
    finally:
        path.write_bytes(original)


def start_at(study: Path, start: str) -> None:
    for path in (study / "grid.json", *study.glob("areas/*.json")):
        write_json(path, json.loads(path.read_bytes()) | {"start": start})


def logs(rig: Rig) -> Any:
    return rig("audit", "--limit", 1, "--json").json()


def test_a_refused_command_has_changed_nothing(rig: Rig, tmp_path: Path) -> None:
    before, own = logs(rig), rig.folder / "credentials" / "areas" / NORTH
    with edited(rig.study / "grid.json", period_minutes=30):
        rig("load").assert_bad_input("period_minutes")
    tieline("load", study_of(tmp_path, PERIODS + 1), "--dir", own).assert_bad_input("periods")

    write_json(patch := rig.study / "scenarios/new" / AREA, {"reserves": 0})
    rig.run("--scenario", "new", "--from-period", PERIODS).assert_bad_input("from_period")
    write_json(patch, {"demand": [1, 2]})
    with edited(rig.study / AREA, reserves=0):
        rig("load").assert_bad_input("scenarios/new", "demand")
    shutil.rmtree(rig.study / "scenarios/new")

    write_json(file := tmp_path / "typo.json", json.loads((rig.study / AREA).read_bytes()))
    network = json.loads(file.read_bytes())["network"]
    typos = {f"{tie}-typo": bus for tie, bus in network["tie_bus"].items()}
    with edited(file, network=network | {"tie_bus": typos}):
        tieline("revise", file, "--dir", own).assert_bad_input("typo.json", "tie_bus")
    assert logs(rig) == before


def test_a_revision_needs_only_the_accepted_ties_that_the_grid_has(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study)
    shutil.rmtree(study_of(rig.study, PERIODS) / "scenarios")
    grid, own = json.loads((rig.study / "grid.json").read_bytes()), rig.folder / "credentials"
    kept, removed = grid["ties"]
    with rig.running():
        write_json(tmp_path / "public/grid.json", grid | {"ties": {kept: grid["ties"][kept]}})
        shutil.copy(rig.study / lineage.NAME, tmp_path / "public")
        dispatcher = own / "coordination"
        assert tieline("load", tmp_path / "public", "--dir", dispatcher).status == 0
        for tie, status in [(kept, 2), (removed, 0)]:
            write_json(patch := tmp_path / "patch.json", {"network": {"tie_bus": {tie: None}}})
            revised = tieline("revise", patch, "--patch", "--dir", own / "areas" / NORTH)
            assert (revised.status, tie in revised.stderr) == (status, True)
        rig.run().json()


def test_a_revision_can_withdraw_the_consent_to_market_flows(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study / "scenarios")
    grid = json.loads((rig.study / "grid.json").read_bytes())
    ties = {name: tie | {"kind": "ac", "reactance": 0.1} for name, tie in grid["ties"].items()}
    write_json(rig.study / "grid.json", grid | {"ties": ties})
    write_json(forgetful := tmp_path / "file.json", json.loads((rig.study / AREA).read_bytes()))
    for path in rig.study.glob("areas/*.json"):
        write_json(path, json.loads(path.read_bytes()) | {"share_market_flows": True})
    with rig.running():
        rig("revise", forgetful, "--area", NORTH).assert_bad_input("share_market_flows")
        write_json(patch := tmp_path / "patch.json", {"share_market_flows": False})
        revised = rig("revise", patch, "--patch", "--area", NORTH)
        assert (revised.status, "declined" in revised.stderr) == (0, True)
        with edited(rig.study / f"areas/{BASIN}.json", **{"x-note": "edited"}):
            assert rig("load").status == 0
        assert file_in_force(rig)["share_market_flows"] is False


def test_a_load_that_fails_midway_says_so_and_the_next_repairs_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object, **__: object) -> None:
        raise BadRequestError("the grid has become unusable")

    cluster = Cluster.open(rig.folder)
    monkeypatch.setattr(GroupLoad, "confirm", refuse)
    monkeypatch.setattr(changed, "_changed", type(changed._changed)())
    assert exits.status_of(BadRequestError()) == exits.Status.BAD_INPUT
    with edited(rig.study / AREA, reserves=0), pytest.raises(BadRequestError) as caught:
        load(rig.folder)
    assert exits.status_of(caught.value) == exits.Status.UNAVAILABLE
    assert rig("load").status == 0
    with Gateway(cluster.endpoint(NORTH)) as gateway:
        assert gateway.area().json == (rig.study / AREA).read_bytes()


def test_a_load_deletes_only_the_patches_that_came_from_the_study(rig: Rig) -> None:
    def holders() -> list[str]:
        return [
            area
            for area in (NORTH, BASIN)
            if "mild"
            in tieline("scenarios", "--dir", rig.folder / "credentials/areas" / area).stdout
        ]

    write_json(patch := rig.study / f"scenarios/mild/areas/{BASIN}.json", {"reserves": 0})
    assert rig("revise", patch, "--scenario", "mild", "--area", NORTH).status == 0
    assert (rig("load").status, holders()) == (0, [NORTH, BASIN])
    patch.unlink()
    assert (rig("load").status, holders()) == (0, [NORTH])


def test_no_load_deletes_a_revised_patch(rig: Rig, tmp_path: Path) -> None:
    own = rig.folder / "credentials/areas" / NORTH

    def held() -> set[str]:
        return set(tieline("scenarios", "--dir", own, "--json").json()["scenarios"])

    write_json(patch := rig.study / "scenarios/calm" / AREA, {"reserves": 0})
    write_json(revised := tmp_path / "revised.json", {"reserves": 1})
    assert rig("load").status == 0
    for scenario in ("calm", "private"):
        assert tieline("revise", revised, "--scenario", scenario, "--dir", own).status == 0
    patch.unlink()
    rig("load").assert_bad_input(f"--keep scenarios/calm/{AREA}")
    assert rig("load", "--keep", "scenarios/calm").status == 0
    assert {"calm", "private"} <= held()
    assert tieline("load", rig.study, "--dir", own).status == 0
    assert {"calm", "private"} <= held()

    # Once the study has the patch, even the very same one, it is the study's to delete.
    shutil.copy(revised, patch)
    assert tieline("load", rig.study, "--dir", own).status == 0
    patch.unlink()
    assert tieline("load", rig.study, "--dir", own).status == 0
    assert tieline("scenarios", "--delete", "private", "--dir", own).status == 0
    assert not {"calm", "private"} & held()


def test_a_change_to_the_study_undoes_no_revision_of_another_file(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(study_of(rig.study, PERIODS) / "scenarios")
    grid, file = (json.loads((rig.study / name).read_bytes()) for name in ("grid.json", AREA))
    buses, (name, tie) = file["network"]["tie_bus"], min(grid["ties"].items())
    file["network"]["tie_bus"] = buses | {"later": buses[name]}
    write_json(rig.study / AREA, file)
    basin = json.loads((other := rig.study / f"areas/{BASIN}.json").read_bytes())
    basin["network"]["tie_bus"]["later"] = basin["network"]["tie_bus"][name]

    def revise(patch: object) -> None:
        write_json(tmp_path / "patch.json", patch)
        assert rig("revise", tmp_path / "patch.json", "--patch", "--area", NORTH).status == 0

    def reserves() -> object:
        with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
            return json.loads(gateway.area().json)["reserves"]

    with rig.running():
        revise({"reserves": 1})
        write_json(other, basin)
        rig.up()
        assert reserves() == 1
        write_json(rig.study / "grid.json", grid | {"x-note": "edited"})
        assert (rig("load").status, reserves()) == (0, 1)
        write_json(rig.study / AREA, file | {"reserves": 2})
        assert (rig("load").status, reserves()) == (2, 1)
        assert (rig("load", "--replace", AREA).status, reserves()) == (0, 2)

        # A revision that cannot serve the new grid would stop every run.
        revise({"reserves": 3, "network": {"tie_bus": {"later": None}}})
        write_json(rig.study / "grid.json", grid | {"ties": grid["ties"] | {"later": tie}})
        rig("load").assert_bad_input("does not fit", "later", f"--replace {AREA}")
        assert (rig("load", "--replace", AREA).status, reserves()) == (0, 2)


@pytest.mark.parametrize("revised", [False, True])
def test_a_load_gives_a_gateway_with_a_new_store_what_it_lacks(
    tmp_path: Path, revised: bool
) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_json(rig.study / f"scenarios/mild/{AREA}", {"reserves": 0})
    file = json.loads((rig.study / AREA).read_bytes())
    with rig.running():
        cluster = Cluster.open(rig.folder)
        nodes.give_a_new_store(gateway := cluster.replicas(NORTH)[0])
        processes.start(gateway)
        if revised:
            write_json(revision := tmp_path / "revision.json", file := file | {"reserves": 1})
            assert rig("revise", revision, "--area", NORTH).status == 0
            rig("load").assert_bad_input(AREA)
        assert rig("load", "--keep", AREA).status == 0
        with Gateway(cluster.endpoint(NORTH)) as north:
            assert "mild" in north.scenarios().scenarios
        assert file_in_force(rig) == file
        assert rig.run().status == 0


def test_an_interrupted_load_lets_no_scenario_run_without_a_new_stores_patch(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(*_: object) -> None:
        raise InterruptedError

    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_json(rig.study / f"scenarios/mild/{AREA}", {"reserves": 0})
    with rig.running():
        cluster = Cluster.open(rig.folder)
        nodes.give_a_new_store(gateway := cluster.replicas(NORTH)[0])
        processes.start(gateway)
        assert rig("revise", rig.study / AREA, "--area", NORTH).status == 0
        monkeypatch.setattr(leaving, "agree", interrupt)  # The ties are accepted by then.
        with pytest.raises(InterruptedError):
            load(rig.folder)
        monkeypatch.undo()
        assert rig.run("--scenario", "mild").status == 0
        with Gateway(cluster.endpoint(NORTH)) as north:
            assert "mild" in north.scenarios().scenarios


@pytest.mark.parametrize("store", ["used", "new", "new, with the public files"])
def test_an_interrupted_load_leaves_a_file_and_its_patch_both_old_or_both_new(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, store: str
) -> None:
    def stop_after_one_change(*arguments: Any) -> None:
        change(*arguments)
        raise InterruptedError

    rig, change = Rig(tmp_path, 1, "--replicas", 1), Replicas.change
    public = shutil.copytree(rig.study, tmp_path / "public", ignore=shutil.ignore_patterns("areas"))
    with rig.running():
        cluster, own = Cluster.open(rig.folder), rig.folder / "credentials/areas" / NORTH
        if store != "used":
            nodes.give_a_new_store(gateway := cluster.replicas(NORTH)[0])
            processes.start(gateway)
        if "public" in store:
            assert tieline("load", public, "--dir", own).status == 0
        file = json.loads((rig.study / AREA).read_bytes()) | {"reserves": 1}
        write_json(rig.study / AREA, file)
        write_json(rig.study / f"scenarios/mild/{AREA}", {"reserves": 0})
        monkeypatch.setattr(Replicas, "change", stop_after_one_change)
        with pytest.raises(InterruptedError):
            load(own, rig.study)
        with Gateway(cluster.endpoint(NORTH)) as north:
            assert json.loads(north.area("mild").json) == {"reserves": 0}
            assert not north.status().no_accepted_ties
        assert file_in_force(rig) == file


def test_over_spares_closures_that_begin_after_the_horizon(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    grid, file = (json.loads((rig.study / name).read_bytes()) for name in ("grid.json", AREA))
    write_json(rig.study / "grid.json", grid | {"start": "2100-01-01T00:00Z"})
    with rig.running():
        for name in ([min(grid["ties"])], [min(file["thermal_generators"]), "--area", NORTH]):
            closure = rig("outage", *name, "--from", PERIODS).stdout
            assert rig("outage", *name, "--from", PERIODS - 1).status == 0
            assert rig("outage", *name, "--over").stdout == closure


def test_over_spares_closures_after_a_roll(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    grid, file = (json.loads((rig.study / name).read_bytes()) for name in ("grid.json", AREA))
    grid["period_minutes"] = 24 * 60 // PERIODS  # Only a whole day repeats when it is rolled.
    grid["period_minutes"] = 180  # Files without a start can roll only if they are a whole day.
    write_json(rig.study / "grid.json", grid | {"start": "2100-01-01T00:00Z"})
    names = ([min(grid["ties"])], [min(file["thermal_generators"]), "--area", NORTH])
    last = datetime(2100, 1, 1, tzinfo=UTC) + timedelta(minutes=grid["period_minutes"]) * PERIODS
    with rig.running():
        closures = [rig("outage", *name, "--from", last.isoformat()).stdout for name in names]
        rig.run().json()
        rig.run("--start", (last - timedelta(minutes=grid["period_minutes"])).isoformat()).json()
        for name, closure in zip(names, closures, strict=True):
            rig("outage", *name, "--over").assert_bad_input("give its --from")
            assert rig("outage", *name, "--until", 1).status == 0
            assert rig("outage", *name, "--over").stdout == closure
            assert "has no outage" in rig("outage", *name, "--over", "--from", 1).stdout


def test_an_operator_corrects_its_periods_before_the_first_run(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        real, own = study_of(tmp_path / "real", 12), rig.folder / "credentials/areas" / NORTH
        assert tieline("load", real, "--replace", ".", "--dir", own).status == 0
        assert tieline("revise", real / AREA, "--dir", own).status == 0
        tieline("revise", rig.study / AREA, "--dir", own).assert_bad_input("time_periods")


def test_status_fails_for_an_area_that_has_loaded_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def load_the_grid_alone(cluster: Cluster, checked: StudyFiles) -> None:
        with Coordinator(cluster.endpoint()) as coordinator:
            coordinator.load_grid(checked.study.grid.message())

    rig = Rig(tmp_path, 1)
    shutil.rmtree(rig.study / "scenarios")
    monkeypatch.setattr(loading, "load_unattended", load_the_grid_alone)
    with lifecycle.running(rig.folder, layout.Settings(str(rig.study), replicas=1)):
        own = rig.folder / "credentials/areas" / NORTH
        for folder in (own, rig.folder):
            obstacles = " ".join(tieline("status", "--dir", folder, "--json").json(4)["obstacles"])
            assert f"{NORTH} has no file" in obstacles and "accepted no ties" in obstacles
        assert tieline("load", rig.study, "--dir", own).status == 0
        left = tieline("status", "--dir", own, "--json").json(4)["obstacles"]
        assert left == [f"{BASIN} would decline a run"]
        assert tieline("load", rig.study, "--dir", own.with_name(BASIN)).status == 0
        assert tieline("status", "--dir", own).status == 0


def test_status_fails_while_an_area_would_decline_the_grid(rig: Rig, tmp_path: Path) -> None:
    own, dispatcher = (rig.folder / "credentials" / to for to in (f"areas/{NORTH}", "coordination"))
    ties = json.loads((rig.study / "grid.json").read_bytes())["ties"]
    name = min(ties)

    def assert_status(status: int) -> None:
        said = " ".join(tieline("status", "--dir", dispatcher, "--json").json(status)["obstacles"])
        assert (f"{NORTH} has not accepted so wide a limit on tie {name}" in said) == bool(status)
        for folder in (own, rig.folder):
            obstacles = tieline("status", "--dir", folder, "--json").json(status)["obstacles"]
            declines = f"{NORTH} would decline a run: tie {name}: limit_mw is 99999"
            assert (declines in " ".join(obstacles)) == bool(status)

    with edited(rig.study / "grid.json", ties=ties | {name: ties[name] | {"limit_mw": 99_999}}):
        assert tieline("load", rig.study, "--dir", dispatcher).status == 0
        assert rig.run("--what-if", "--out", tmp_path).status == 3
        assert_status(4)
        assert rig("outage", name, "--from", 0).status == 0
        assert_status(0)  # A tie that is out has no limit to decline.
        assert rig("outage", name, "--over").status == 0
        assert_status(4)
    assert rig("load").status == 0
    assert_status(0)


def test_status_fails_while_the_coordinator_has_no_grid(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    rig = Rig(tmp_path, 1)
    shutil.rmtree(rig.study / "scenarios")
    monkeypatch.setattr(loading, "load_unattended", lambda *_: None)
    with lifecycle.running(rig.folder, layout.Settings(str(rig.study), replicas=1)):
        own = rig.folder / "credentials/coordination"
        for folder in (own, rig.folder):
            obstacles = " ".join(tieline("status", "--dir", folder, "--json").json(4)["obstacles"])
            assert "has no grid" in obstacles
        assert rig("load").status == 0
        assert "has no grid" not in tieline("status", "--dir", own).stdout


def test_validate_rejects_a_file_that_does_not_cover_the_horizon(tmp_path: Path) -> None:
    study = study_of(tmp_path, PERIODS)
    with edited(study / "grid.json", start="2030-01-01T00:00Z"):
        for start, status in (("2030-01-01T00:00Z", 0), ("2030-01-02T00:00Z", 2)):
            with edited(study / AREA, start=start):
                assert tieline("validate", study).status == status


@pytest.mark.parametrize("file", [AREA, f"scenarios/large/{AREA}"])
def test_a_file_that_is_too_large_changes_nothing(rig: Rig, tmp_path: Path, file: str) -> None:
    area = json.loads((rig.study / AREA).read_bytes())
    name, unit = min(area["thermal_generators"].items())
    noise = b64encode(Random(1).randbytes(6_000_000)).decode()
    large = area["thermal_generators"] | {name: unit | {"name": noise}}
    grid = json.loads((rig.study / "grid.json").read_bytes())
    wider = {name: tie | {"limit_mw": 5000} for name, tie in grid["ties"].items()}
    before, own = logs(rig), rig.folder / "credentials/areas" / NORTH
    write_json(rig.study / f"scenarios/large/{AREA}", {})
    try:
        with (
            edited(rig.study / "grid.json", ties=wider),
            edited(rig.study / file, thermal_generators=large),
        ):
            rig("load").assert_bad_input(file, "compressed")
            tieline("load", rig.study, "--dir", own).assert_bad_input(file, "compressed")
    finally:
        shutil.rmtree(rig.study / "scenarios/large")
    assert logs(rig) == before


def test_a_study_without_times_takes_no_dated_outage_before_version_1(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        unit = min(json.loads((rig.study / AREA).read_bytes())["thermal_generators"])
        dated = ("outage", unit, "--area", NORTH, "--from", "2100-01-01T00:00Z")
        rig(*dated).assert_bad_input("no start time")
        rig(*dated, "--until", "2100-01-02T00:00Z").assert_bad_input("no start time")
        assert rig("outage", "--area", NORTH, "--json").json()["outages"] == {}


def test_a_dated_outage_that_a_study_without_times_has_taken_can_be_ended(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        rig.run().json()
        unit = min(json.loads((rig.study / AREA).read_bytes())["thermal_generators"])
        # Before the first version, a cut-off gateway takes any date.
        booked = {unit: [{"from": "2100-01-01T00:00:00Z", "until": "2100-01-02T00:00:00Z"}]}
        with Gateway(Cluster.open(rig.folder).endpoint(NORTH)) as gateway:
            revising.change_file(gateway, "", lambda file, _: file.update(recorded_outages=booked))
        rig.run().assert_bad_input(unit, "has a time")
        ended = rig("outage", unit, "--area", NORTH, "--over", "--from", "2100-01-01T00:00Z")
        assert ended.status == 0, ended.stderr
        rig.run().json()


def test_over_spares_a_distant_closure_in_an_area_without_ties(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study / "scenarios")
    grid, file = (json.loads((rig.study / name).read_bytes()) for name in ("grid.json", AREA))
    write_json(rig.study / "grid.json", grid | {"start": "2100-01-01T00:00Z", "ties": {}})
    with rig.running():
        rig.run().json()
        name = (min(file["thermal_generators"]), "--area", NORTH)
        assert rig("outage", *name, "--from", PERIODS).status == 0
        rig("outage", *name, "--over").assert_bad_input("give its --from")


@pytest.mark.parametrize("file", ["cluster.json", "loaded.json"])
def test_a_new_cluster_overwrites_nothing(tmp_path: Path, file: str) -> None:
    (tmp_path / file).write_text("{}")
    with pytest.raises(BadRequestError, match=file):
        founding.found(tmp_path, layout.Settings("study", replicas=1), [NORTH], {})
    assert [path.name for path in tmp_path.iterdir()] == [file]


def test_adding_an_area_deletes_only_what_an_interrupted_attempt_left(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(*_: object) -> None:
        raise InterruptedError

    cluster = founding.found(tmp_path, layout.Settings("study", replicas=1), [NORTH], {})
    write_json(key := cluster.organisation(BASIN) / "ca.key", "made by hand")
    with pytest.raises(BadRequestError, match="already exists"):
        founding.extend(cluster, [BASIN], {})
    assert json.loads(key.read_bytes()) == "made by hand"
    shutil.rmtree(key.parent)
    with monkeypatch.context() as patched, pytest.raises(InterruptedError):
        patched.setattr(founding, "_initialise", interrupt)
        founding.extend(cluster, [BASIN], {})
    assert founding.extend(cluster, [BASIN], {}).areas == [NORTH, BASIN]


@pytest.mark.parametrize(
    "command",
    [
        ("timetable", "--takes", "5m"),
        ("timetable", "--stop", "--takes", "5m"),
        ("what-ifs", "--area", NORTH, "--per", "1h"),
        ("what-ifs", "--area", NORTH, "--allow", "--per", "1h"),
    ],
)
def test_an_option_that_would_be_ignored_is_rejected(rig: Rig, command: tuple[str, ...]) -> None:
    rig(*command).assert_bad_input(command[-2])


def test_status_judges_the_open_periods_and_the_consent_to_market_flows(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    study_of(rig.study, PERIODS)
    shutil.rmtree(rig.study / "scenarios")
    grid = json.loads((rig.study / "grid.json").read_bytes())
    begun = datetime.now(UTC) - timedelta(minutes=2 * grid["period_minutes"])
    start_at(rig.study, f"{begun:%Y-%m-%dT%H:00Z}")
    name, dispatcher = min(grid["ties"]), rig.folder / "credentials/coordination"

    def objections(loader: Path, **fields: object) -> str:
        ties = grid["ties"] | {name: grid["ties"][name] | fields}
        with edited(rig.study / "grid.json", ties=ties):
            assert tieline("load", rig.study, "--dir", loader).status == 0
        return " ".join(json.loads(rig("status", "--json").stdout)["obstacles"])

    with rig.running():
        assert rig.run("--out", tmp_path / "first").status == 0
        assert not objections(dispatcher, limit_mw=[99_999] + [1] * (PERIODS - 1))
        assert "limit_mw is 99999" in objections(
            dispatcher, limit_mw=[1] * (PERIODS - 1) + [99_999]
        )
        assert "share_market_flows" in objections(dispatcher, kind="ac", reactance=1)


def test_status_passes_a_closed_tie_that_only_the_kept_periods_need(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study / "scenarios")
    grid = json.loads((rig.study / "grid.json").read_bytes())
    begun = datetime.now(UTC) - timedelta(minutes=2 * grid["period_minutes"])
    start_at(rig.study, f"{begun:%Y-%m-%dT%H:00Z}")
    name, own = min(grid["ties"]), rig.folder / "credentials/areas" / NORTH
    with rig.running():
        assert rig.run("--out", tmp_path / "first").status == 0
        others = {other: tie for other, tie in grid["ties"].items() if other != name}
        with edited(rig.study / "grid.json", ties=others):
            assert tieline("load", rig.study, "--dir", own).status == 0
        assert tieline("status", "--dir", own).status == 4
        assert rig("outage", name).status == 0
        assert rig.run("--out", tmp_path / "second").status == 0
        for folder in (own, rig.folder / "credentials/coordination"):
            assert tieline("status", "--dir", folder).status == 0


def test_status_fails_for_a_closed_tie_once_the_horizon_must_roll(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    shutil.rmtree(rig.study / "scenarios")
    grid = json.loads((rig.study / "grid.json").read_bytes())
    grid["period_minutes"] = 24 * 60 // PERIODS  # Only a whole day repeats when it is rolled.
    grid["period_minutes"] = 180  # Files without a start can roll only if they are a whole day.
    write_json(rig.study / "grid.json", grid | {"start": "2020-01-01T00:00Z"})
    end = datetime(2020, 1, 1, tzinfo=UTC) + timedelta(minutes=PERIODS * grid["period_minutes"])
    name, own = min(grid["ties"]), rig.folder / "credentials/areas" / NORTH
    others = {other: tie for other, tie in grid["ties"].items() if other != name}
    closed = {field: grid["ties"][name][field] for field in ("from", "to")} | {"limit_mw": 0}
    with rig.running():
        assert rig.run("--out", tmp_path / "first").status == 0
        for ties, loader in (
            (others | {name: closed}, rig.folder / "credentials/coordination"),
            (others, own),
        ):
            with edited(rig.study / "grid.json", ties=ties):
                assert tieline("load", rig.study, "--dir", loader).status == 0
        rolled = rig.run("--start", f"{end:%Y-%m-%dT%H:%MZ}")
        assert rolled.status != 0
        assert "accepted" in rolled.stdout + rolled.stderr
        assert tieline("status", "--dir", own).status == 4


def test_status_sees_a_missing_consent_for_a_closed_tie(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    study_of(rig.study, PERIODS)
    shutil.rmtree(rig.study / "scenarios")
    grid = json.loads((rig.study / "grid.json").read_bytes())
    begun = datetime.now(UTC) - timedelta(minutes=2 * grid["period_minutes"])
    start_at(rig.study, f"{begun:%Y-%m-%dT%H:00Z}")
    name = min(grid["ties"])
    ends = {field: grid["ties"][name][field] for field in ("from", "to")}
    ties = grid["ties"] | {name: ends | {"limit_mw": 0, "kind": "ac", "reactance": 1}}
    with rig.running():
        rig.run("--out", tmp_path / "first")
        with edited(rig.study / "grid.json", ties=ties):
            tieline("load", rig.study, "--dir", rig.folder / "credentials/coordination")
        status, run = rig("status", "--json"), rig.run("--out", tmp_path / "second")
        if "share_market_flows" not in run.stdout + run.stderr:
            pytest.fail(f"the run was not declined for want of consent: {run}")
        assert "share_market_flows" in status.stdout
        dispatchers = tieline("status", "--dir", rig.folder / "credentials/coordination")
        assert (dispatchers.status, "share_market_flows" in dispatchers.stdout) == (4, True)
