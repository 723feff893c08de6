"""What goes on around the timetable: operators, a planner with what-ifs, and faults."""

import os
import shutil
import signal
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from queue import SimpleQueue

import numpy as np
from tieline.client import BadRequestError, Coordinator, Gateway, accepting, revising
from tieline.client.results import start_of
from tieline.operations.cluster import Cluster, lifecycle, processes
from tieline.operations.cluster.layout import Node
from tieline.study.documents import Source
from tieline.study.grid_file import parse_grid
from tieline.v1.coordinator_pb2 import Run

from bench.days.world import DAY, HORIZON, WHAT_IF, World, encoded
from bench.failover import leader_of

# Longer than an election takes, so that a paused leader wakes up to a successor.
PAUSE_S = 3.0


@dataclass
class Actors:
    """Each public method is one thread's work, until `done` is set."""

    world: World
    cluster: Cluster
    slot_s: float
    done: threading.Event = field(default_factory=threading.Event)
    what_ifs: SimpleQueue[Run] = field(default_factory=SimpleQueue)
    counts: Counter[str] = field(default_factory=Counter)
    faults: list[tuple[float, str]] = field(default_factory=list)  # with their Unix times

    def now(self) -> int:
        return self.world.period_at(datetime.now(UTC))

    def operate(self, area: str, slots_apart: float, random: np.random.Generator) -> None:
        """Loads forecasts at any moment, and so mostly while a run is under way."""
        with Gateway(self.cluster.endpoint(area)) as gateway:
            while not self.done.wait(random.uniform(0.5, 1.5) * slots_apart * self.slot_s):
                file = self.world.forecast(area, self.now(), random)
                revising.replace_file(gateway, Source("forecast", encoded(file)))
                self.counts["forecasts"] += 1
                if random.random() < slots_apart / DAY / 2:
                    outage = self.world.outage(area, self.now(), random)
                    revising.patch_file(gateway, Source("outage", encoded(outage)))
                    self.counts["outages"] += len(outage["outages"])

    def dispatch(self) -> None:
        """Loads the ties' limits for today and tomorrow, soon after each midnight."""
        loaded = 0
        with Coordinator(self.cluster.endpoint()) as coordinator:
            while not self.done.wait(self.slot_s):
                if (today := self.now() // DAY) > loaded:
                    grid = parse_grid(Source("grid.json", encoded(self.world.grid_from(today))))
                    accepting.accept(self.cluster.access(), {"": grid.message()}, keep_earlier=True)
                    coordinator.load_grid(grid.message())
                    loaded = today

    def ask_what_if(self, slots_apart: float) -> None:
        deadline = timedelta(seconds=20 * self.slot_s)
        with Coordinator(self.cluster.endpoint()) as coordinator:
            while not self.done.wait(slots_apart * self.slot_s):
                start = start_of(coordinator.schedule()) or self.world.dawn
                ahead = min(self.now() + 1 - self.world.period_at(start), HORIZON - 1)
                try:
                    run = coordinator.submit(
                        deadline, scenario=WHAT_IF, from_period=ahead, what_if=True, start=start
                    )
                except BadRequestError:
                    self.counts["what-ifs turned away as the horizon rolled"] += 1
                else:
                    self.what_ifs.put(coordinator.follow(run))

    def strike(self, slots_apart: float, random: np.random.Generator) -> None:
        """One fault at a time, early in a slot, when its run is under way."""
        due = time.time()
        while True:
            due = max(due + slots_apart * self.slot_s, time.time() + self.slot_s)
            due -= due % self.slot_s
            if self.done.wait(due + random.uniform(0, 0.15) * self.slot_s - time.time()):
                return
            self._harm(*self._victim(random))
            lifecycle.up(self.cluster.folder, self.cluster.settings)

    def _victim(self, random: np.random.Generator) -> tuple[Node, str, str]:
        area = str(random.choice(self.cluster.areas))
        role = str(random.choice(["leader", "leader", "leader", "follower", "worker"]))
        group = None if role != "worker" and random.random() < 0.5 else area
        if role == "worker":
            nodes = [n for n in self.cluster.nodes if n.area == area and n.role == "worker"]
        else:
            leader, replicas = leader_of(self.cluster, group), self.cluster.replicas(group)
            nodes = [node for node in replicas if (node == leader) == (role == "leader")]
        node = nodes[random.integers(len(nodes))]
        harms = ["killed", "paused", "killed" if role == "worker" else "wiped"]
        return node, role, "paused" if is_spared(node) else str(random.choice(harms))

    def _harm(self, node: Node, role: str, harm: str) -> None:
        pid = processes.find([node])[node.name].pid
        self.faults.append((time.time(), f"{node.name} ({role}) {harm}"))
        os.kill(pid, signal.SIGSTOP if harm == "paused" else signal.SIGKILL)
        time.sleep(PAUSE_S)
        if harm == "paused":
            os.kill(pid, signal.SIGCONT)
        elif harm == "wiped":
            shutil.rmtree(node.data_dir)
            node.data_dir.mkdir(mode=0o700)


def is_spared(node: Node) -> bool:
    """One node of each kind in each group is never killed, so that a leak would show in it."""
    return node.name.endswith("-0")
