"""Uneven traffic for a running service, with every answer checked.

Changed areas and readers are drawn by Zipf's law: the second is half as busy as the first.
"""

import argparse
import hashlib
import json
import os
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from functools import cache, partial
from itertools import cycle
from multiprocessing import get_context
from pathlib import Path
from statistics import median, quantiles
from typing import Any, NamedTuple, TypeVar

from tieline.client import Access, BadRequestError, Coordinator, Gateway, UnavailableError, results
from tieline.client.coordinator import seconds_taken
from tieline.operations.cluster.folder_load import load_own_part
from tieline.reference.audit import audit
from tieline.study import load_study, read_result, scenario_names
from tieline.study.documents import write_json
from tieline.v1.coordinator_pb2 import Run, Schedule

from bench.main_job import Checks, objections

WEATHERS = ("wind-forecast", "cold-snap")
LOCAL_WEATHERS = tuple(f"local-weather-{number}" for number in range(200))
READERS = 12

T = TypeVar("T")


def zipf(count: int) -> list[float]:
    total = sum(1 / rank for rank in range(1, count + 1))
    return [1 / rank / total for rank in range(1, count + 1)]


def draw(chance: random.Random, choices: Sequence[T]) -> T:
    return chance.choices(choices, zipf(len(choices)))[0]


def add_traffic_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--what-ifs", type=int, default=40, metavar="N")
    add("--reads", type=float, default=100, metavar="N", help="a second, by all readers")
    add("--deadline", type=float, default=3600, metavar="SECONDS", help="of every run")
    add("--warm-up", "--head-start", type=float, default=10, help="seconds of load before timing")


def copy_with_scenarios(source: Path, folder: Path) -> Path:
    """Copies a generated study, and adds scenarios in which the weather turns in a few areas only.

    No two are alike: each area's weather turns a random part of the way to one of the study's.
    """
    study, chance = Path(shutil.copytree(source, folder / "study")), random.Random(1)
    areas = sorted(path.name for path in study.glob("areas/*.json"))
    read = cache(lambda path: json.loads(path.read_bytes()))
    for name in LOCAL_WEATHERS:
        (patches := study / "scenarios" / name / "areas").mkdir(parents=True, exist_ok=True)
        for area in [draw(chance, areas) for _ in range(3)]:
            weather = read(study / "scenarios" / chance.choice(WEATHERS) / "areas" / area)
            patch = _between(read(study / "areas" / area), weather, chance.uniform(0.2, 1))
            (patches / area).write_text(json.dumps(patch))
    return study


def add_forecasts(study: Path, count: int, areas: Sequence[str]) -> list[str]:
    """Adds scenarios in which these areas' wind swings back and forth, and returns their names.

    Each moves a random 40 to 100% of the way between the study's own two forecasts.
    """
    chance, names = random.Random(1), [f"forecast-{number}" for number in range(count)]
    for file in (f"areas/{area}.json" for area in areas):
        old, new = (
            json.loads((folder / file).read_bytes())
            for folder in (study, study / "scenarios/wind-forecast")
        )
        for name, shares in zip(names, cycle([(0.7, 1.0), (0.0, 0.3)])):
            patch = _between(old, new, chance.uniform(*shares))
            write_json(study / "scenarios" / name / file, patch)
    return names


def _between(base: Any, patch: Any, share: float) -> Any:
    """The patch, with its series only this share of the way from the file's."""
    if isinstance(patch, dict) and isinstance(base, dict):
        return {key: _between(base.get(key), value, share) for key, value in patch.items()}
    if isinstance(patch, list) and isinstance(base, list) and len(patch) == len(base):
        return [_between(old, new, share) for old, new in zip(base, patch, strict=True)]
    if isinstance(patch, float) and isinstance(base, int | float):
        return round(base + share * (patch - base), 3)
    return patch


class Traffic:
    """What-ifs and readers for the service whose keys are in `folder`, as the options say."""

    def __init__(self, folder: Path, checks: Checks, options: argparse.Namespace) -> None:
        self.access, self._folder, self._checks = Access.open(folder), folder, checks
        self._options, self._chance = options, random.Random(1)
        present = scenario_names(checks.study)
        self._scenarios = cycle([name for name in LOCAL_WEATHERS if name in present])
        self._runs: list[Run] = []
        self._digests: dict[tuple[int, str], bytes] = {}
        self._first_ends = threading.Semaphore(0)
        self.absent: list[str] = []  # Runs may go on without these areas, and nobody reads there.
        self.on_outcome: Callable[[Run], None] = lambda _: None

    def load_study(self) -> None:
        for access in Access.open(self._folder / "credentials/coordination"), self.access:
            load_own_part(access, self._checks.study)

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

        deadline = timedelta(seconds=self._options.deadline)
        run = coordinator.submit(
            deadline,
            scenario=scenario,
            from_period=from_period,
            what_if=what_if,
            allow_hold=bool(self.absent),
        )
        run = coordinator.follow(run, watch)
        if not (stop and run.refusal == Run.REFUSAL_CANCELLED):
            self._runs.append(run)
            self.on_outcome(run)
        if run.version:
            self._check_read(Schedule(version=run.version, flows=run.flows), 0)
        return run

    @contextmanager
    def busy(self, replacing: bool = True, finishing: bool = True) -> Iterator[dict[str, Any]]:
        """Submits the what-ifs, replaces each that ends, and reads throughout. With `finishing`,
        the first what-ifs are not cancelled at the end. The figures then say how long all took."""
        stop, read_s, before = threading.Event(), list[float](), len(self._runs)
        figures: dict[str, Any] = {}

        def ask_what_ifs(_: random.Random) -> None:
            try:
                until = None if finishing else stop
                self.run(coordinator, next(self._scenarios), what_if=True, stop=until)
            finally:
                self._first_ends.release()
            while replacing and not stop.is_set():
                self.run(coordinator, next(self._scenarios), what_if=True, stop=stop)

        def read(per_s: float, chance: random.Random) -> None:
            latest = 0
            while not stop.wait(chance.expovariate(per_s)):
                area, started = draw(chance, list(groups)), time.monotonic()
                schedule = (group := groups[area]).schedule()
                read_s.append(time.monotonic() - started)
                latest = self._check_read(schedule, latest)
                if isinstance(group, Gateway) and latest and chance.random() < 0.1:
                    self._check_same(latest, f"the plan of {area}", group.plan(latest))

        reads = self._options.reads
        clients: list[Callable[[random.Random], None]] = [ask_what_ifs] * self._options.what_ifs
        clients += (partial(read, share * reads) for share in zipf(READERS if reads else 0))
        with ExitStack() as stack:
            coordinator = stack.enter_context(Coordinator(self.access.endpoint()))
            groups: dict[str, Coordinator | Gateway] = {"": coordinator}
            for area in (area for area in self.access.areas if area not in self.absent):
                groups[area] = stack.enter_context(Gateway(self.access.endpoint(area)))
            pool = stack.enter_context(ThreadPoolExecutor(len(clients) + 1))
            stack.callback(stop.set)
            ends = [pool.submit(client, random.Random(self._chance.random())) for client in clients]
            yield figures
        self._checks.faults += [f"a client failed: {e!r}" for end in ends if (e := end.exception())]
        figures |= _describe([run for run in self._runs[before:] if run.request.what_if], read_s)

    def wait_for_first_what_ifs(self) -> None:
        for _ in range(self._options.what_ifs):
            self._first_ends.acquire()

    def _check_read(self, schedule: Schedule, latest: int) -> int:
        if schedule.version < latest:
            self._checks.faults.append(f"a reader saw version {schedule.version} after {latest}")
        for flow in schedule.flows:
            self._check_same(schedule.version, flow.tie, flow.SerializeToString())
        return schedule.version

    def _check_same(self, version: int, what: str, content: bytes) -> None:
        digest = hashlib.sha256(content).digest()
        if self._digests.setdefault((version, what), digest) != digest:
            self._checks.faults.append(f"version {version} has two contents for {what}")

    def check_runs(self) -> None:
        """Judges every run so far."""
        with judges() as pool:
            for verdict in pool.map(
                partial(judge, self._folder, self._checks, keep=True), self._runs
            ):
                self._checks.faults += verdict.faults
                self._checks.count += 1


def _describe(runs: list[Run], read_s: list[float]) -> dict[str, float]:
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


class Verdict(NamedTuple):
    faults: list[str]
    cost: float | None = None


def judges() -> ProcessPoolExecutor:
    """Processes that give way to the clients. gRPC's threads would not survive a fork."""
    return ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn"), os.nice, (10,))


def judge(folder: Path, checks: Checks, run: Run, keep: bool = False) -> Verdict:
    """Saves a result beside the study, and audits it. Without `keep`, only a faulty one stays."""
    if run.outcome == Run.OUTCOME_REFUSED:
        return Verdict([f"run {run.id} was refused: {run.reason}"])
    access, study, base = Access.open(folder), checks.study, None
    scenario, from_period = run.request.scenario, run.request.from_period
    out = study.with_name("results") / f"{run.id}-{scenario or 'base'}"
    try:
        results.save_run(access, run, out)
        if from_period:
            with Coordinator(access.endpoint()) as coordinator:
                before = coordinator.schedule(run.version - 1)
            results.save_version(access, before, access.areas, out / "base")
            base = read_result(out / "base")
    except (BadRequestError, UnavailableError) as error:
        return Verdict([f"{out.name} cannot be read: {error}"])
    found = audit(load_study(study, scenario or None), read_result(out), from_period, base)
    faults = [*found.violations[:3], *objections(checks.checker, study, out, scenario)]
    if not faults and not keep:
        shutil.rmtree(out)
    return Verdict([f"{out.name}: {fault}" for fault in faults], found.cost)
