"""The folder of a local cluster that an earlier build wrote. make_fixture.py says what is in it."""

import errno
import json
import shutil
import socket
import subprocess
import tarfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from tieline.client import Coordinator, Gateway
from tieline.client.results import price_fields
from tieline.operations.cluster import Cluster, Node, lifecycle
from tieline.operations.programs import program

from tests.cluster.rig import Done, tieline, write_json
from tests.upgrade.make_fixture import VERSIONS

FIXTURES = Path(__file__).with_name("fixtures")
BUILDS = sorted(path.name.removesuffix(".tar.xz") for path in FIXTURES.iterdir())
UNUSED_PORT = 17379


class Fixture:
    def __init__(self, build: str, root: Path) -> None:
        with tarfile.open(FIXTURES / f"{build}.tar.xz") as packed:
            packed.extractall(root, filter="tar")
        self.build = build
        self.root, self.folder, self.study = root, root / "cluster", root / "study"
        settings = json.loads((self.folder / "settings.json").read_bytes())
        settings["up"]["study"] = str(self.study)
        write_json(self.folder / "settings.json", settings)
        self.cluster = Cluster.open(self.folder)
        self.answers = json.loads((root / "answers.json").read_bytes())

    def __call__(self, *arguments: object) -> Done:
        return tieline(*arguments, "--dir", self.folder)

    def up(self) -> None:
        done = self("up", self.study)
        assert done.status == 0, done.stderr

    def run(self, *options: object, status: int = 0) -> Any:
        return self("run", "--deadline", "5m", "--json", *options).json(status)

    def restore(self, area: str | None, backup: str, *options: str) -> None:
        """Every replica of a stopped group loses its disk."""
        replicas = self.cluster.replicas(area)
        for replica in replicas:
            shutil.rmtree(replica.data_dir)
        file = self.root / "backups" / backup / replicas[0].name.removesuffix("-0")
        words = ["restore", str(replicas[0].config), str(file), *options]
        subprocess.run([program("tielined"), *words], check=True)

    def result(self, version: int) -> dict[str, Any]:
        """As `schedule --out` has it, without the time that a command takes to start."""
        with Coordinator(self.cluster.endpoint()) as coordinator:
            schedule = coordinator.schedule(version)
        flows = {flow.tie: list(flow.mw) for flow in schedule.flows}
        start = schedule.start.ToJsonString()
        result = {"schedule": {"version": schedule.version, "start": start, "flows": flows}}
        result["schedule"] |= price_fields(schedule)
        for area in self.cluster.areas:
            with Gateway(self.cluster.endpoint(area)) as gateway:
                result[area] = json.loads(gateway.plan(version)) | {"version": version}
                assert all(list(f.mw) == flows[f.tie] for f in gateway.schedule(version).flows)
        return result

    def recorded(self, version: int | str) -> dict[str, Any]:
        return files_of(self.root / f"results/{version}")

    def assert_whole(self) -> None:
        for version in range(1, VERSIONS + 1):
            assert_has_all_of(self.result(version), self.recorded(version))

    def assert_a_run_follows(self) -> None:
        """It has to know the ramp's start, the units' state, the revision and the outages."""
        assert self.run("--from-period", 0)["version"] == VERSIONS + 1
        now, before = self.result(VERSIONS + 1), self.recorded(VERSIONS)
        assert now["schedule"]["start"] == before["schedule"]["start"]
        for tie, mw in before["schedule"]["flows"].items():
            assert now["schedule"]["flows"][tie] == pytest.approx(mw, abs=0.5)
        for area in self.cluster.areas:
            assert now[area]["initial"]["thermal"] == before[area]["initial"]["thermal"]
        assert now["south"]["thermal"]["unit-1"]["on"][4] == 0


def files_of(result: Path) -> dict[str, Any]:
    paths = (result / "schedule.json", *result.glob("dispatch/*.json"))
    return {path.stem: json.loads(path.read_bytes()) for path in paths}


def assert_has_all_of(now: dict[str, Any], before: dict[str, Any]) -> None:
    """A later build may add fields."""
    for name, fields in before.items():
        assert {field: now[name].get(field) for field in fields} == fields, name


def stored_files(node: Node, folder: str) -> dict[Path, bytes]:
    state = node.data_dir / folder
    return {p.relative_to(state): p.read_bytes() for p in state.glob("[sw]*/*")}


@contextmanager
def unpacked(build: str, root: Path) -> Iterator[Fixture]:
    """Its address is in its signed files, so only one copy can run on a machine at a time."""
    fixture = Fixture(build, root)
    with socket.socket() as turn:
        while not _binds(turn, fixture.cluster.host):
            time.sleep(1)
        try:
            yield fixture
        finally:
            lifecycle.down(fixture.cluster)


def _binds(turn: socket.socket, host: str) -> bool:
    try:
        turn.bind((host, UNUSED_PORT))
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return False
    return True
