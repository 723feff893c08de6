"""Several organisations on one machine, each with only its own folders."""

import json
import os
import secrets
import shutil
import socket
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import timedelta
from itertools import cycle
from pathlib import Path
from typing import Any

from tieline.cli.app import app
from tieline.client import Access, Coordinator
from tieline.client.improving import improvement
from tieline.operations.party.party import Party, replica_name
from tieline.operations.programs import program
from tieline.v1.coordinator_pb2 import Run
from typer.testing import CliRunner

from tests.cluster.rig import DEADLINE_S, write_json
from tests.waiting import eventually


def tieline(*arguments: object, status: int | None = 0) -> Any:
    """A command, in this process because there are many. Bad input raises its error."""
    done = CliRunner().invoke(app, [*map(str, arguments), "--json"], catch_exceptions=False)
    assert status in (None, done.exit_code), done.output
    return json.loads(done.stdout)


def new_host() -> str:
    return "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))


def cut_down(study: Path, areas: list[str], most_ties: int) -> Path:
    """The study as it was before the other areas and ties were added."""
    smaller = study.with_name(f"study-{most_ties}")
    shutil.copytree(study, smaller, dirs_exist_ok=True, ignore=shutil.ignore_patterns("scenarios"))
    grid = json.loads((study / "grid.json").read_bytes())
    ties = [(name, t) for name, t in grid["ties"].items() if {t["from"], t["to"]} <= set(areas)]
    assert len(ties) >= most_ties
    write_json(smaller / "grid.json", grid | {"areas": areas, "ties": dict(ties[:most_ties])})
    for file in (smaller / "areas").iterdir():
        if file.stem not in areas:
            file.unlink()
    return smaller


@dataclass
class Organisation:
    """Its own folder, and one for each machine."""

    root: Path
    area: str | None
    replicas: list[str] = field(default_factory=list)
    roles: dict[str, str] = field(default_factory=dict)
    machines: dict[str, Path] = field(default_factory=dict)
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    @property
    def folder(self) -> Path:
        return self.root / "party"

    def party(self, verb: str, *arguments: object, status: int | None = 0) -> Any:
        return tieline("party", verb, self.folder, *arguments, status=status)

    def found(self, size: int) -> None:
        places = [f"--replica={new_host()}" for _ in range(size)]
        self.party("found", *places, *(["--area", self.area] if self.area else []))
        self.replicas = [replica_name(self.area, index) for index in range(size)]

    def admit(self, other: "Organisation") -> None:
        """Nothing else ever passes from one organisation to another."""
        card = other.folder / "card.json"
        assert b"PRIVATE" not in card.read_bytes()
        sender = ["--area", other.area] if other.area else []
        self.party("admit", card, "--fingerprint", Party(other.folder).card.fingerprint, *sender)

    def enrol(self, name: str, role: str = "") -> None:
        """The first time or again."""
        role = self.roles.setdefault(name, role)
        machine, grant = self.machines.setdefault(name, self.root / name), self.root / "grant.json"
        request = tieline("enrol", "request", machine)["request"]
        self.party("sign", request, "--role", role, "--name", name, "--out", grant)
        assert b"PRIVATE" not in grant.read_bytes() + Path(request).read_bytes()
        tieline("enrol", "accept", machine, grant)

    def open_for_business(self) -> None:
        for name in self.replicas:
            self.enrol(name, "gateway" if self.area else "coordinator")
            subprocess.run([program("tielined"), "init", self.config(name)], check=True)
        if self.area:
            self.enrol("worker", "worker")
        for name in self.roles:
            self.start(name)
        self.await_ready()

    def config(self, name: str) -> Path:
        return self.machines[name] / "node.json"

    def start(self, name: str, **environment: str) -> None:
        command = [program("tielined"), "serve"]
        if self.roles[name] == "worker":
            command = [program("tieline"), "worker"]
        with (self.root / f"{name}.log").open("ab") as log:
            words = [*map(str, command), str(self.config(name))]
            # In our own process group, a paused node would get SIGHUP and SIGCONT from the kernel
            # whenever another test's external program ended: see orphaned groups in _exit(2).
            self.processes[name] = subprocess.Popen(
                words, stderr=log, env=os.environ | environment, process_group=0
            )

    def stop(self, name: str) -> None:
        self.processes[name].terminate()
        self.processes.pop(name).wait()

    def restart_as_systemd_would(self, name: str) -> None:
        """Returns when the replica says that it has caught up."""
        self.stop(name)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.bind("\0" + (address := secrets.token_hex()))
            manager.settimeout(DEADLINE_S)
            self.start(name, NOTIFY_SOCKET="@" + address)
            while not manager.recv(4096).startswith(b"READY=1"):
                pass

    def states(self) -> dict[str, str]:
        return {r["replica"]: r["state"] for r in self.party("status", status=None)["replicas"]}

    def await_ready(self) -> None:
        eventually(lambda: set(self.states().values()) == {"ready"})

    def load(self, study: Path) -> None:
        """From a copy that has nobody else's private files."""
        own = self.root / "study"
        shutil.rmtree(own, ignore_errors=True)
        (own / "areas").mkdir(parents=True)
        for name in ["grid.json", *([f"areas/{self.area}.json"] if self.area else [])]:
            shutil.copy(study / name, own / name)
        tieline("load", own, "--dir", self.folder)

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()


@contextmanager
def stream_of_runs(
    coordination: Organisation, improve_for: timedelta | None = None
) -> Iterator[list[Run]]:
    """Day-ahead and intraday runs in turn. All must commit, one of them begun after the block."""
    runs: list[Run] = []
    ended, search = threading.Event(), improvement(improve_for=improve_for)

    def submit() -> None:
        for start in cycle([0, 2]):
            last = ended.is_set()
            with Coordinator(Access.open(coordination.folder).endpoint()) as coordinator:
                run = coordinator.submit(
                    timedelta(seconds=DEADLINE_S), from_period=start, improvement=search
                )
                runs.append(coordinator.follow(run))
            if last:
                return

    with ThreadPoolExecutor() as pool:
        submitting = pool.submit(submit)
        try:
            yield runs
        finally:
            ended.set()
        submitting.result()
    assert [run.reason for run in runs if not run.version] == []
    assert [run.version for run in runs] == list(range(runs[0].version, runs[-1].version + 1))
