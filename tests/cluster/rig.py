"""Driving a local cluster as a user would: through the command line and cluster.json."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

from tieline.client import Coordinator, group_client
from tieline.generate import Networks, Settings, generate
from tieline.operations.cluster import Cluster
from tieline.operations.programs import program
from tieline.reference.audit import audit
from tieline.study import load_study, read_result
from tieline.v1.coordinator_pb2 import Run

from tests.waiting import eventually

NORTH, BASIN = "northmarch", "velden-basin"
PERIODS = 8
DEADLINE_S = 300
IMPROVE_FOR_S = 3.0

_serial = count()


@dataclass(frozen=True)
class Done:
    status: int
    stdout: str
    stderr: str

    def json(self, status: int = 0) -> Any:
        """The one object that was printed by a command that ended with this status."""
        assert self.status == status, self.stderr
        return json.loads(self.stdout)

    def assert_bad_input(self, *words: str) -> None:
        assert self.status == 2, self.stderr
        assert "Traceback" not in self.stderr
        assert all(word in self.stderr for word in words), self.stderr


class Command:
    """`tieline`, started in the background."""

    def __init__(self, *arguments: object) -> None:
        words = [str(word) for word in (program("tieline"), *arguments)]
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(words, stdout=pipe, stderr=pipe, text=True)

    def wait(self) -> Done:
        try:
            stdout, stderr = self._process.communicate(timeout=2 * DEADLINE_S)
        finally:
            self._process.kill()
        return Done(self._process.returncode, stdout, stderr)


def tieline(*arguments: object) -> Done:
    return Command(*arguments).wait()


def tiny_study(folder: Path, seed: int) -> Path:
    """Two areas, which agree in a second or two."""
    settings = Settings(2, (5, 8), ties=2, periods=PERIODS, seed=seed, networks=Networks.NONE)
    generate(folder, settings)
    return folder


def write_json(path: Path, document: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(document))


class Rig:
    """One study and the cluster that runs it."""

    is_left_damaged = False  # on purpose, by the tests that share it

    def __init__(self, scratch: Path, seed: int, *up_options: object) -> None:
        self.study = tiny_study(scratch / "study", seed)
        self.folder = scratch / "cluster"
        self._up_options = ("--improve-for", IMPROVE_FOR_S, *up_options)

    def __call__(self, *arguments: object) -> Done:
        return tieline(*arguments, "--dir", self.folder)

    @contextmanager
    def running(self) -> Iterator["Rig"]:
        try:
            self.up()
            yield self
        finally:
            self("down")

    def up(self) -> Done:
        done = self("up", self.study, *self._up_options)
        assert done.status == 0, done.stderr
        return done

    def start_run(self, *options: object, deadline: object = DEADLINE_S) -> Command:
        return Command("run", "--dir", self.folder, "--deadline", deadline, "--json", *options)

    def run(self, *options: object, deadline: object = DEADLINE_S) -> Done:
        return self.start_run(*options, deadline=deadline).wait()

    def commit(self) -> int:
        """Commits a checked version, and returns its number."""
        out = self.new_result()
        version: int = self.run("--out", out).json()["version"]
        self.assert_valid(out)
        return version

    def schedule(self, *options: object) -> Any:
        return self("schedule", "--json", *options).json()

    def versions_by_area(self) -> dict[str, int]:
        return {
            area: self.schedule("--node", f"{area}-gateway-0")["version"] for area in (NORTH, BASIN)
        }

    def new_result(self) -> Path:
        return self.folder.with_name(f"result-{next(_serial)}")

    def assert_valid(self, result: Path, scenario: str | None = None) -> None:
        assert audit(load_study(self.study, scenario), read_result(result)).violations == ()

    def assert_right_prices(self, result: Path, *options: object) -> Any:
        """Returns the end prices, of which none is unknown."""
        assert tieline("check", self.study, result, "--prices", "--json", *options).json()["valid"]
        end_prices = json.loads((result / "schedule.json").read_bytes())["end_prices"]
        assert all(None not in prices for ends in end_prices.values() for prices in ends.values())
        return end_prices

    def nodes(self) -> dict[str, dict[str, Any]]:
        listed = json.loads((self.folder / "cluster.json").read_bytes())["nodes"]
        return {node["name"]: node for node in listed}

    def pids(self) -> dict[str, int]:
        return {name: node["pid"] for name, node in self.nodes().items()}

    def kill(self, *names: str) -> None:
        for name in names:
            os.kill(self.pids()[name], signal.SIGKILL)

    @contextmanager
    def paused(self, *names: str) -> Iterator[None]:
        pids = [self.pids()[name] for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def leader(self, area: str | None = None) -> str:
        endpoint = Cluster.open(self.folder).endpoint(area)
        with group_client(area, endpoint) as group:
            return group.status().leader

    def under_way(self, key: str, rounds: int = 0) -> Run:
        """Waits until the run with this key has done so many rounds. It must not be over."""
        with Coordinator(Cluster.open(self.folder).endpoint()) as coordinator:

            def look() -> Run | None:
                mine = (run for run in coordinator.runs() if run.request.key == key)
                return next((r for r in mine if r.progress.round >= rounds or r.outcome), None)

            run = eventually(look)
        assert run.outcome == Run.OUTCOME_UNSPECIFIED
        return run
