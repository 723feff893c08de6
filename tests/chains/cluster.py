"""A chain's local cluster, driven as its users and its administrators would drive it."""

import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any

import psutil
from tieline.client import Coordinator, Gateway, group_client
from tieline.operations.cluster import Cluster, processes
from tieline.operations.programs import program
from tieline.v1.coordinator_pb2 import StandingVote

from tests.chains.forked import ForkedCommand
from tests.cluster.rig import Done
from tests.waiting import eventually

# With faults, every solver call takes this long, so that a run lasts long enough to be hit.
SOLVE_FLOOR_S = 0.05


class LocalCluster:
    """A group is named by its area, and the coordinator's by None.

    With `faults`, a group has three replicas, and leaders are killed or paused during every run.
    """

    def __init__(self, folder: Path, faults: Random | None) -> None:
        self.study, self._dir, self._folder = folder / "study", folder / "cluster", folder
        self._faults = faults
        self._away: set[str | None] = set()

    def note(self, text: str) -> None:
        with (self._folder / "chain.log").open("a") as log:
            print(text, file=log)

    def command(self, *words: object, statuses: tuple[int, ...] = (0,)) -> Done:
        return _ended(self._start(*words), statuses)

    def run(self, *options: object) -> Any:
        """Returns the run's report."""
        command = self._start("run", "--json", *options)
        victims = self._injure_leaders(self._faults) if self._faults else []
        try:
            return json.loads(_ended(command, (0, 3)).stdout)
        finally:
            for victim in victims:
                with suppress(psutil.NoSuchProcess):
                    victim.resume()
            if victims and not self._away:  # `up` would wait for such a group.
                self.up()

    def up(self) -> None:
        sizes = (3, "--solve-floor", SOLVE_FLOOR_S) if self._faults else (1,)
        self.command("up", self.study, "--replicas", *sizes)

    def down(self) -> None:
        self.command("down")

    def kill_worker(self, area: str) -> None:
        self.note(f"the worker of {area} is killed")
        workers = [n for n in Cluster.open(self._dir).nodes if (n.role, n.area) == ("worker", area)]
        for worker in processes.find(workers).values():
            worker.kill()

    @contextmanager
    def without(self, group: str | None) -> Iterator[None]:
        """Pauses all of a group's replicas."""
        self.note(f"{group or 'the coordinator'} is out of reach")
        replicas = processes.find(Cluster.open(self._dir).replicas(group)).values()
        for replica in replicas:
            replica.suspend()
        self._away.add(group)
        try:
            yield
        finally:
            self._away.remove(group)
            for replica in replicas:
                replica.resume()
        self.up()

    def own_vote(self, area: str) -> StandingVote:
        with Gateway(Cluster.open(self._dir).endpoint(area)) as gateway:
            return eventually(lambda: gateway.status().standing_votes)[0]

    def is_revoked(self, area: str) -> bool:
        """Whether the coordinator has the revocation of the area's vote."""
        with Coordinator(Cluster.open(self._dir).endpoint(None)) as coordinator:
            return any(v.area == area and v.revoked for v in coordinator.status().standing_votes)

    def save_in_force(self, area: str) -> Path:
        replica, out = Cluster.open(self._dir).replicas(area)[0], self._folder / "in-force"
        shutil.rmtree(out, ignore_errors=True)
        self.command("schedule", "--in-force", "--node", replica.name, "--out", out)
        return out

    def tails(self, area: str) -> dict[str, list[float]]:
        with Gateway(Cluster.open(self._dir).endpoint(area)) as gateway:
            return {flow.tie: list(flow.tail_mw) for flow in gateway.in_force()[0].flows}

    def back_up(self, group: str | None) -> None:
        self._daemon("backup", group)

    def restore(self, group: str | None) -> None:
        """As docs/runbook.md has it, but for the outages."""
        replicas = Cluster.open(self._dir).replicas(group)
        processes.stop(processes.find(replicas).values())
        for replica in replicas:
            shutil.rmtree(replica.data_dir)
            replica.data_dir.mkdir(mode=0o700)
        self._daemon("restore", group)
        self.up()
        self.command("load")
        if group:
            self.command("what-ifs", "--area", group, "--allow")
            self.command("what-ifs", "--area", group, "--allow", "--of-operators")

    def _start(self, *words: object) -> ForkedCommand:
        self.note("$ tieline " + " ".join(map(str, words)))
        return ForkedCommand(self._folder, *words, "--dir", self._dir)

    def _injure_leaders(self, rng: Random) -> list[psutil.Process]:
        """Returns the replicas that are left paused or dead. They are a minority of each group."""
        cluster, leaders = Cluster.open(self._dir), []
        groups = [group for group in (None, *cluster.areas) if group not in self._away]
        for group in rng.sample(groups, rng.randint(1, len(groups))):
            with group_client(group, cluster.endpoint(group)) as client:
                leader = client.status().leader
            leaders += [replica for replica in cluster.replicas(group) if replica.name == leader]
        victims = processes.find(leaders)
        for name, victim in victims.items():
            time.sleep(rng.uniform(0.1, 0.9))
            how = rng.choice([signal.SIGKILL, signal.SIGSTOP])
            self.note(f"{name} gets {how.name}")
            victim.send_signal(how)
        return list(victims.values())

    def _daemon(self, command: str, group: str | None) -> None:
        replica = Cluster.open(self._dir).replicas(group)[0]
        self.note(f"$ tielined {command} {replica.name}")
        words = program("tielined"), command, replica.config, self._folder / f"{group}.backup"
        done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
        assert done.returncode == 0, f"{command} failed: {done.stderr}"


def _ended(command: ForkedCommand, statuses: tuple[int, ...]) -> Done:
    done = command.wait()
    assert done.status in statuses, f"a command exited with {done.status}: {done.stderr}"
    return done
