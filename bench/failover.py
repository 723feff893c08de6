"""What the death of a leader or a worker costs a cold run.

The pause is the longest time, from the death on, in which the run's round does not advance as a
client sees it. That includes a solve, and progress is published a few times a second, so the row
with no fault shows how much of it is not the failover's.
"""

import argparse
import random
import re
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path

from tieline.client import Coordinator, UnavailableError, group_client
from tieline.client.coordinator import seconds_taken
from tieline.operations.cluster import Cluster, lifecycle, processes
from tieline.operations.cluster.layout import Node
from tieline.v1.coordinator_pb2 import Progress, Run

from bench import main_job
from bench.main_job import Checks, logged_jobs, running, tieline, workspace

# Who dies, how, and when. A frozen node closes no connection, as when its machine dies.
FAULTS = (
    ("coordinator", "spared", "mid-run"),
    *((victim, *how) for victim in ("coordinator", "gateway") for how in (
        ("killed", "mid-run"), ("frozen", "mid-run"), ("killed", "publishing")
    )),
    ("worker", "restarted", "committing"),
    ("worker", "killed", "committing"),  # its area has a spare
)  # fmt: skip
LAST_MOMENT_S = 0.5  # a slow solve is hit so long before its end, so that it ends with no leader


def add_options(parser: argparse.ArgumentParser) -> None:
    main_job.add_shared_options(parser)
    parser.add_argument("--repeats", type=int, default=5, help="runs for each kind of death")
    parser.add_argument("--only", default="", help="a regular expression that picks the rows")
    parser.add_argument("--slow-area", help="strike at the end of this area's solves instead")


def main(arguments: argparse.Namespace) -> int:
    with workspace() as folder:
        checks = Checks(main_job.study_of(arguments, folder), arguments.checker)
        if arguments.slow_area:
            with trial_of(checks.study, *main_job.up_options(arguments)) as trial:
                strike_slow_solves(trial, arguments.slow_area)
            return 0
        print(f"{'Seconds: median, worst':<36}{'Pause':>14}{'Whole run':>16}")
        for fault in (fault for fault in FAULTS if re.search(arguments.only, " ".join(fault))):
            rows = [measure(arguments, checks, *fault) for _ in range(arguments.repeats)]
            cells = (f"{statistics.median(s):8.2f},{max(s):6.2f}" for s in zip(*rows, strict=True))
            print(f"{' '.join(fault):<36}", *cells, flush=True)
    return checks.report()


def leader_of(cluster: Cluster, area: str | None) -> Node:
    with group_client(area, cluster.endpoint(area)) as client:
        return cluster.node(client.status().leader)


class Trial:
    """One cold run on a cluster of its own, since a later run would start warm."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self._processes = cluster, processes.find(cluster.nodes)
        with Coordinator(cluster.endpoint()) as coordinator:
            self.run = coordinator.submit(timedelta(minutes=15))

    def wait_for(self, test: Callable[[Progress], bool], victim: Node | None = None) -> None:
        """Polls a replica other than the victim, until the run is over or passes the test."""
        witness = next(node for node in self.cluster.replicas(None) if node != victim)
        with Coordinator(self.cluster.endpoint().only(witness.name), patience_s=0.2) as coordinator:
            while not (self.run.outcome or test(self.run.progress)):
                time.sleep(0.02)
                with suppress(UnavailableError):
                    self.run = coordinator.run(self.run.id)
        assert self.run.outcome != Run.OUTCOME_REFUSED, self.run.reason

    def choose(self, role: str) -> Node:
        """The coordinator's leader, the worker that has solved longest, or its gateway's leader."""
        if role == "coordinator":
            return leader_of(self.cluster, None)
        workers = (node for node in self.cluster.nodes if node.role == "worker")
        worker = max(workers, key=lambda n: sum(j.solving_s for j in self._jobs(n.name)))
        return worker if role == "worker" else leader_of(self.cluster, worker.area)

    def wait_until_publishing(self) -> None:
        """It is over before a client can see it, so it is read from the workers' logs. It begins
        when every area has confirmed a plan, or later if the flows then move."""
        for area in self.cluster.areas:
            while not any(job.kind == "confirm" for job in self._jobs(f"{area}-worker-*")):
                time.sleep(0.001)

    def strike(self, node: Node, death: str) -> None:
        if death != "spared":
            process = self._processes[node.name]
            (process.suspend if death == "frozen" else process.kill)()

    def revive(self) -> None:
        for process in filter(processes.is_paused, self._processes.values()):
            process.resume()
        lifecycle.up(self.cluster.folder, self.cluster.settings)
        self._processes = processes.find(self.cluster.nodes)

    def _jobs(self, nodes: str) -> Iterator[main_job.Job]:
        return logged_jobs(self.cluster.folder, nodes)


@contextmanager
def trial_of(study: Path, *up_options: str) -> Iterator[Trial]:
    with workspace() as folder, running(study, folder / "cluster", *up_options):
        yield Trial(Cluster.open(folder / "cluster"))


def measure(
    arguments: argparse.Namespace, checks: Checks, role: str, death: str, moment: str
) -> tuple[float, float]:
    """Returns the seconds of the pause and of the run, whose version is read from the survivors."""
    spare = ["--workers=2"] * ((role, death) == ("worker", "killed"))
    options = *main_job.up_options(arguments), *spare
    with trial_of(checks.study, *options) as trial, ThreadPoolExecutor() as operator:
        if moment == "mid-run":
            fatal_round = random.randint(1, 12)
            trial.wait_for(lambda progress: progress.round >= fatal_round)
            time.sleep(random.uniform(0, 0.1))  # not always just after a checkpoint
        else:  # These are the longest solves, and gain most from a worker's warm state.
            trial.wait_for(lambda progress: progress.stage >= Progress.STAGE_FIX)
        victim = trial.choose(role)
        if moment == "publishing":
            trial.wait_until_publishing()
        trial.strike(victim, death)
        restarts = [operator.submit(trial.revive)] if death == "restarted" else []
        pause_s = 0.0
        while not trial.run.outcome:
            since, number = time.monotonic(), trial.run.progress.round
            trial.wait_for(lambda progress: progress.round > number, victim)  # noqa: B023
            pause_s = max(pause_s, time.monotonic() - since)
        for restart in restarts:
            restart.result()
        result = trial.cluster.folder.with_name("result")
        tieline("schedule", "--dir", trial.cluster.folder, "--out", result)
        checks.cost(result)
    return pause_s, seconds_taken(trial.run)


def strike_slow_solves(trial: Trial, area: str) -> None:
    """Prints how long each solve took to be counted. A lost one would take twice the floor."""
    floor_s, since = trial.cluster.settings.solve_floor_s[area], time.monotonic()
    deaths = ((group, death) for death in ("killed", "frozen") for group in (None, area))
    for group, death in ((area, "spared"), *deaths):
        leader, solves = leader_of(trial.cluster, group), trial.run.progress.solves.get(area, 0)
        assert not trial.run.outcome, "the run is over"
        time.sleep(max(since + floor_s - LAST_MOMENT_S - time.monotonic(), 0))
        trial.strike(leader, death)
        trial.wait_for(lambda progress: progress.solves.get(area, 0) > solves, leader)  # noqa: B023
        print(f"{leader.name} {death}: counted after {time.monotonic() - since:.2f} s", flush=True)
        since = time.monotonic()
        trial.revive()
