"""Uneven traffic for a running service, with every answer checked.

Scenarios, areas and readers are all drawn by Zipf's law: the second is half as busy as the first.
"""

import hashlib
import os
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from multiprocessing import get_context
from pathlib import Path
from statistics import median, quantiles
from typing import TypeVar

from tieline.area.audit import audit
from tieline.client import Access, Coordinator, Gateway, results
from tieline.client.coordinator import seconds_taken
from tieline.study import load_study, read_result
from tieline.v1.coordinator_pb2 import Run, Schedule

from bench.main_job import objections

WEATHERS = ("wind-forecast", "cold-snap")
OUTAGES = ("unit-loss", "tie-outage")
LOCAL_WEATHERS = 8
READERS = 12

T = TypeVar("T")


def zipf(count: int) -> list[float]:
    total = sum(1 / rank for rank in range(1, count + 1))
    return [1 / rank / total for rank in range(1, count + 1)]


def draw(chance: random.Random, choices: Sequence[T], count: int = 1) -> list[T]:
    return chance.choices(choices, zipf(len(choices)), k=count)


def add_scenarios(study: Path, chance: random.Random) -> list[str]:
    """Adds scenarios in which the weather turns in a few areas only, and names all, busiest first.

    They have schedules, since a generated study's weathers all have one with the same flows.
    """
    areas = sorted(path.name for path in study.glob("areas/*.json"))
    names = [name for name in (*WEATHERS, *OUTAGES) if (study / "scenarios" / name).is_dir()]
    for number in range(LOCAL_WEATHERS):
        names.append(f"local-weather-{number}")
        patches = study / "scenarios" / names[-1] / "areas"
        shutil.rmtree(patches, ignore_errors=True)
        patches.mkdir(parents=True)
        for area in draw(chance, areas, 3):
            shutil.copy(study / "scenarios" / chance.choice(WEATHERS) / "areas" / area, patches)
    return names


def load_scenarios(access: Access, study: Path, names: list[str]) -> None:
    for name in names:
        patches = {path.stem: path for path in study.glob(f"scenarios/{name}/areas/*.json")}
        for area, path in patches.items():
            with Gateway(access.endpoint(area)) as gateway:
                gateway.load_area(path.read_bytes(), name)
        with Coordinator(access.endpoint()) as coordinator:
            coordinator.load_scenario(name, load_study(study, name, only=[]).grid_patch)


class Traffic:
    """What-ifs and readers. `runs` has every run that was followed, and `faults` what was wrong."""

    def __init__(
        self, access: Access, scenarios: list[str], deadline: timedelta, seed: int
    ) -> None:
        self.access, self.scenarios, self.deadline = access, scenarios, deadline
        self.runs: list[Run] = []
        self.faults: list[str] = []
        self.read_s: list[float] = []
        self._chance = random.Random(seed)
        self._digests: dict[tuple[int, str], bytes] = {}

    def run(
        self,
        coordinator: Coordinator,
        scenario: str = "",
        from_period: int = 0,
        *,
        what_if: bool = False,
        stop: threading.Event | None = None,
    ) -> Run:
        """Follows a new run to its outcome, or cancels it once told to stop."""

        def watch(run: Run) -> None:
            if stop and stop.is_set():
                coordinator.cancel(run.id)

        submitted = coordinator.submit(
            self.deadline, scenario=scenario, from_period=from_period, what_if=what_if
        )
        run = coordinator.follow(submitted, watch)
        if not (stop and run.refusal == Run.REFUSAL_CANCELLED):
            self.runs.append(run)
        return run

    def what_ifs(self, count: int) -> list[Run]:
        """Submits so many at once, and waits for them all."""
        with Coordinator(self.access.endpoint()) as coordinator, ThreadPoolExecutor(count) as pool:
            scenarios = draw(self._chance, self.scenarios, count)
            return list(pool.map(lambda name: self.run(coordinator, name, what_if=True), scenarios))

    @contextmanager
    def what_ifs_open(self, count: int) -> Iterator[None]:
        """Keeps so many open, by replacing each that ends."""

        def keep_one(stop: threading.Event, chance: random.Random) -> None:
            while not stop.is_set():
                self.run(coordinator, draw(chance, self.scenarios)[0], what_if=True, stop=stop)

        with Coordinator(self.access.endpoint()) as coordinator, self._threads([keep_one] * count):
            yield

    @contextmanager
    def readers(self, reads_per_s: float) -> Iterator[None]:
        """Reads schedules from the coordinator, and schedules and plans from the gateways."""

        def reader(share: float) -> Callable[[threading.Event, random.Random], None]:
            def read(stop: threading.Event, chance: random.Random) -> None:
                latest = 0
                while not stop.wait(chance.expovariate(share * reads_per_s)):
                    (area,) = draw(chance, list(groups))
                    started = time.monotonic()
                    schedule = groups[area].schedule()
                    self.read_s.append(time.monotonic() - started)
                    latest = self._check_read(schedule, latest)
                    if (
                        isinstance(group := groups[area], Gateway)
                        and latest
                        and chance.random() < 0.1
                    ):
                        self._check_same(latest, f"the plan of {area}", group.plan(latest))

            return read

        with ExitStack() as stack:
            groups: dict[str, Coordinator | Gateway] = {
                "": stack.enter_context(Coordinator(self.access.endpoint()))
            }
            for area in self.access.areas:
                groups[area] = stack.enter_context(Gateway(self.access.endpoint(area)))
            stack.enter_context(self._threads([*map(reader, zipf(READERS if reads_per_s else 0))]))
            yield

    @contextmanager
    def _threads(
        self, bodies: Sequence[Callable[[threading.Event, random.Random], None]]
    ) -> Iterator[None]:
        stop = threading.Event()
        with ThreadPoolExecutor(len(bodies) + 1) as pool:
            ends = [
                pool.submit(body, stop, random.Random(self._chance.random())) for body in bodies
            ]
            try:
                yield
            finally:
                stop.set()
        self.faults += [f"a client failed: {error!r}" for end in ends if (error := end.exception())]

    def _check_read(self, schedule: Schedule, latest: int) -> int:
        if schedule.version < latest:
            self.faults.append(f"a reader saw version {schedule.version} after {latest}")
        for flow in schedule.flows:
            self._check_same(schedule.version, flow.tie, flow.SerializeToString())
        return schedule.version

    def _check_same(self, version: int, what: str, content: bytes) -> None:
        digest = hashlib.sha256(content).digest()
        if self._digests.setdefault((version, what), digest) != digest:
            self.faults.append(f"version {version} has two contents for {what}")

    def check_runs(self, study: Path, folder: Path, checker: str | None) -> int:
        """Saves and audits each run's result, holds readers to it, and says how many."""
        runs, self.runs, jobs = self.runs, [], []
        for run in runs:
            if run.outcome == Run.OUTCOME_REFUSED:
                self.faults.append(
                    f"run {run.id} ({run.request.scenario}) was refused: {run.reason}"
                )
                continue
            out = folder / f"{run.id}-{run.request.scenario or 'base'}"
            results.save_run(self.access, run, out)
            if run.request.from_period:
                with Coordinator(self.access.endpoint()) as coordinator:
                    base = coordinator.schedule(run.version - 1)
                results.save_version(self.access, base, self.access.areas, out / "base")
            if run.version:
                self._check_read(Schedule(version=run.version, flows=run.flows), 0)
            jobs.append((study, out, run.request.scenario, run.request.from_period, checker))
        # gRPC's threads do not survive a fork.
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as pool:
            self.faults += [fault for faults in pool.map(_audit, jobs) for fault in faults]
        return len(jobs)


def describe(runs: list[Run], read_s: list[float]) -> dict[str, float]:
    """How long the what-ifs and the reads took."""
    figures: dict[str, float] = {"what_ifs": len(runs), "reads": len(read_s)}
    if waits_s := sorted(map(seconds_taken, runs)):
        figures |= {
            "shortest_wait_s": round(waits_s[0], 1),
            "median_wait_s": round(median(waits_s), 1),
            "longest_wait_s": round(waits_s[-1], 1),
            "median_rounds": median(run.progress.round for run in runs),
            "most_rounds": max(run.progress.round for run in runs),
            "widest_gap_bound": max(run.gap_bound for run in runs),
        }
    if len(read_s) > 1:
        figures["read_p99_ms"] = round(1000 * quantiles(read_s, n=100)[-1])
    return figures


def _audit(job: tuple[Path, Path, str, int, str | None]) -> list[str]:
    study, out, scenario, from_period, checker = job
    base = read_result(out / "base") if from_period else None
    found = audit(load_study(study, scenario or None), read_result(out), from_period, base)
    faults = [*found.violations[:3], *objections(checker, study, out, scenario)]
    return [f"{out.name}: {fault}" for fault in faults]
