"""A day of runs in which areas drop out and return, with every version checked as it goes.

The runs follow each other without waiting for the clock, in a study whose day is far ahead.
"""

import argparse
import json
import logging
import math
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import timedelta
from itertools import pairwise
from pathlib import Path
from random import Random
from threading import Event
from typing import Any

from tieline.client import BadRequestError, Coordinator, Gateway, UnavailableError, revising
from tieline.client.coordinator import seconds_taken
from tieline.operations.cluster import Cluster, processes
from tieline.operations.cluster.layout import Node
from tieline.study.documents import Source, write_json
from tieline.study.times import time_text
from tieline.v1.coordinator_pb2 import Run

from bench import main_job
from bench.absence.collector import Collector
from bench.absence.record import DAWN, Measurement, Record, broken_by_the_calls, first_period
from bench.days.command import spread
from bench.days.world import encoded
from bench.failover import leader_of

DAYS = 4  # yesterday, today, tomorrow, and the tail after that
DEADLINE = timedelta(minutes=15)
WHAT_IF = "mild"
FORECAST_ERROR = 0.003
# Each busy area measures so many units, which are off their plans by up to this share of a ramp.
MEASURED_UNITS, MEASUREMENT_ERROR = 5, 0.5
# A run is a miss if it takes longer, or if its schedule is dearer than the best by a larger share.
LONGEST_WAIT_S, ALLOWANCE = 810, 0.001


def add_options(parser: argparse.ArgumentParser) -> None:
    main_job.add_shared_options(parser)
    parser.add_argument("--runs", type=int, default=96)
    parser.add_argument("--most-absent", type=int, default=3, metavar="N")
    parser.add_argument("--what-ifs", type=int, default=2, metavar="N", help="open at all times")
    parser.add_argument("--judges", type=int, default=2, metavar="N", help="versions at a time")
    parser.add_argument("--keep", type=main_job.new_folder, help="keep the cluster in a new folder")
    parser.set_defaults(periods="48", period_minutes="60")


def write_study(arguments: argparse.Namespace, folder: Path) -> Record:
    """Four days of data for a horizon of two, and a what-if in the first area."""
    horizon = int(arguments.periods)
    if arguments.study or horizon * float(arguments.period_minutes) != 2 * 24 * 60:
        sys.exit("the study must be generated, with periods that make two days")
    arguments.periods = DAYS * horizon // 2
    study = main_job.study_of(arguments, folder / "generated")
    grid = json.loads((study / "grid.json").read_bytes())
    start = {"start": time_text(DAWN)}
    write_json(folder / "study/grid.json", grid | start | {"periods": horizon})
    for area in grid["areas"]:
        file = json.loads((study / (path := f"areas/{area}.json")).read_bytes())
        write_json(folder / "study" / path, file | start | {"standing_vote": True})
        if area == grid["areas"][0]:
            milder = {"demand": [0.99 * mw for mw in file["demand"]]}
            write_json(folder / "study/scenarios" / WHAT_IF / path, milder | start)
    return Record(folder, study, horizon, arguments.checker)


class Day:
    """The dispatcher, the operators, the readers and the faults."""

    def __init__(
        self, record: Record, coordinator: Coordinator, most_absent: int, seed: int
    ) -> None:
        self._record, self._coordinator, self._most_absent = record, coordinator, most_absent
        self._cluster, self._random = Cluster.open(record.folder / "cluster"), Random(seed)
        # For each area that is away: how many more runs it stays so, and what brings it back.
        self._away: dict[str, tuple[int, Callable[[], None]]] = {}
        self._meters = Random(seed + 1)  # Its own, so that a seed's faults do not depend on plans.
        self._from_period, self._usual_s, self.done = 0, 1.0, Event()

    def run(self, number: int, runs: int) -> None:
        """One slot of today. The horizon rolls at noon."""
        day, random, record = self._record.horizon // 2, self._random, self._record
        now, days = min(day + 1 + number * day // runs, 2 * day - 1), int(2 * number >= runs)
        for area, (left, back) in list(self._away.items()):
            self._away[area] = left - 1, back
            if not left:
                self.bring_back(area)
        present = [area for area in self._cluster.areas if area not in self._away]
        may_leave = len(self._away) < self._most_absent and len(present) > 1
        leaver = random.choice(present) if may_leave and random.random() < 1 / 4 else None
        present = [area for area in present if area != leaver]
        for rank, area in enumerate(present):  # A few areas are far busier than the rest.
            if random.random() < 1 / (1 + rank):
                self._revise(area, now)
                self._measure(area, now)
        self._from_period = now - days * day
        run = self._submit(start=DAWN + timedelta(days))
        time.sleep(random.uniform(0, self._usual_s))
        if leaver:
            self._take_away(leaver)
        with ExitStack() as faults:
            if random.random() < 1 / 6:
                for group in (None, random.choice(present)):
                    faults.callback(self._kill([leader_of(self._cluster, group)]))
                    record.counts["leaders killed"] += 1
            run = self.follow(run)
        if run.outcome == Run.OUTCOME_REFUSED:
            self.bring_back(*self._away)
            self.follow(self._submit(start=DAWN + timedelta(days)))
        elif not leaver:
            self._usual_s = min(seconds_taken(run), 2 * self._usual_s)

    def follow(self, run: Run) -> Run:
        run = self._coordinator.follow(run)
        votes = self._coordinator.status().standing_votes
        self._record.add(run, votes)
        outcome = run.reason or f"version {run.version} without {', '.join(run.absent) or 'none'}"
        if tailless := [vote.area for vote in votes if not vote.HasField("rolled_start")]:
            outcome += f"; no tail in {', '.join(tailless)}"
        figures = f"{seconds_taken(run):6.1f} s, gap {gap_of(run):.0f}"
        print(f"{time.strftime('%T')} {figures}: {outcome}", file=sys.stderr)
        return run

    def bring_back(self, *areas: str) -> None:
        for area in areas or list(self._away):
            began_s = time.time()
            self._away.pop(area)[1]()
            with Gateway(self._cluster.endpoint(area), DEADLINE.seconds) as gateway:
                gateway.schedule()
                self._record.catch_ups_s.append(time.time() - began_s)
                while not gateway.status().workers:
                    time.sleep(0.1)
            self._record.absences[area][-1].append(time.time())

    def ask_what_ifs(self) -> None:
        while not self.done.wait(0.5):
            with suppress(BadRequestError):  # The horizon is just rolling.
                run = self._submit(scenario=WHAT_IF, what_if=True)
                self._record.what_ifs.append(self._coordinator.follow(run))

    def read(self) -> None:
        """Asks one area after another for the latest version."""
        while not self.done.is_set():
            for area in self._cluster.areas:
                known, endpoint = len(self._record.versions), self._cluster.endpoint(area)
                with suppress(UnavailableError), Gateway(endpoint, 0.5) as gateway:
                    self._record.reads.append((area, known, gateway.schedule().version))
                self.done.wait(0.05)

    def _submit(self, **options: Any) -> Run:
        return self._coordinator.submit(
            DEADLINE, from_period=self._from_period, allow_hold=True, **options
        )

    def _revise(self, area: str, now: int) -> None:
        factor = 1 + self._random.uniform(-FORECAST_ERROR, FORECAST_ERROR)
        true_mw = json.loads((self._record.study / f"areas/{area}.json").read_bytes())["demand"]
        past_mw = self._record.demand_mw.get(area, true_mw)[:now]
        mw = self._record.demand_mw[area] = past_mw + [factor * each for each in true_mw[now:]]
        with Gateway(self._cluster.endpoint(area)) as gateway:
            patch = {"start": time_text(DAWN), "demand": mw}
            revising.patch_file(gateway, Source("forecast", encoded(patch)))
        self._record.counts["forecasts"] += 1

    def _measure(self, area: str, now: int) -> None:
        record, latest = self._record, self._record.versions[-1].run
        units = json.loads((record.study / f"areas/{area}.json").read_bytes())["thermal_generators"]
        period = timedelta(days=2) / record.horizon
        last, patch = now - 1 - first_period(latest, record.horizon), {}
        with Gateway(self._cluster.endpoint(area)) as gateway:
            plans = json.loads(gateway.plan(latest.version))["thermal"]
            running = [name for name, plan in plans.items() if plan["on"][last]]
            for name in self._meters.sample(running, min(MEASURED_UNITS, len(running))):
                unit = units[name]
                least_mw, most_mw = unit["power_output_minimum"], unit["power_output_maximum"]
                ramp_mw = min(unit["ramp_up_limit"], unit["ramp_down_limit"], most_mw - least_mw)
                error_mw = self._meters.uniform(-1, 1) * MEASUREMENT_ERROR * ramp_mw
                mw = min(max(plans[name]["mw"][last] + error_mw, least_mw), most_mw)
                began = now - [*plans[name]["on"][last::-1], 0].index(0)
                at, since = (time_text(DAWN + each * period) for each in (now, began))
                patch[name] = {"measured": {"at": at, "on": 1, "since": since, "mw": mw}}
                record.measurements.append(Measurement(area, name, now, mw))
            revising.patch_file(gateway, Source("meters", encoded({"thermal_generators": patch})))

    def _take_away(self, area: str) -> None:
        self._record.absences.setdefault(area, []).append([time.time()])
        how = self._random.choice([self._kill, self._pause])
        self._away[area] = self._random.randint(1, 20), how(self._cluster.replicas(area))

    def _kill(self, nodes: list[Node]) -> Callable[[], None]:
        victims = processes.find(nodes).values()
        for victim in victims:
            victim.kill()

        def start() -> None:
            processes.stop(victims)
            for node in nodes:
                processes.start(node)
            for node in nodes:  # Only then may another of their group fail.
                with self._cluster.client_of(node, DEADLINE.seconds) as replica:
                    replica.status()

        return start

    def _pause(self, nodes: list[Node]) -> Callable[[], None]:
        victims = processes.find(nodes).values()
        for victim in victims:
            victim.suspend()

        def resume() -> None:
            for victim in victims:
                victim.resume()

        return resume


def gap_of(run: Run) -> float:
    """With absent areas, it is over the best schedule that keeps their flows."""
    if run.absent or run.held:
        return run.frozen_gap_bound if run.HasField("frozen_gap_bound") else math.inf
    return math.inf if run.no_gap_bound else run.gap_bound


def operate(arguments: argparse.Namespace, record: Record, collector: Collector) -> None:
    with Coordinator(Cluster.open(record.folder / "cluster").endpoint()) as coordinator:
        day = Day(record, coordinator, arguments.most_absent, int(arguments.seed or 1))
        day.follow(coordinator.submit(DEADLINE))
        all_are_back = Event()
        with ThreadPoolExecutor(2 + arguments.what_ifs) as pool, ExitStack() as ending:
            collecting = pool.submit(collector.collect, all_are_back)
            ending.callback(all_are_back.set)
            threads = [pool.submit(day.ask_what_ifs) for _ in range(arguments.what_ifs)]
            threads.append(pool.submit(day.read))
            try:
                for number in range(arguments.runs):
                    if collecting.done():
                        break
                    day.run(number, arguments.runs)
            finally:
                day.done.set()
                day.bring_back()
        for thread in (*threads, collecting):
            thread.result()


def main(arguments: argparse.Namespace) -> bool:
    logging.disable(logging.WARNING)  # Each what-if warns of the absent areas.
    with main_job.workspace(arguments.keep) as folder:
        record = write_study(arguments, folder.resolve())
        with main_job.running(
            folder / "study", folder / "cluster", *main_job.up_options(arguments)
        ):
            operate(arguments, record, collector := Collector(record, arguments.judges))
        verdicts = collector.verdicts()
    runs, broken = [version.run for version in record.versions], list(broken_by_the_calls(record))
    gaps = []
    for run, (faults, cost) in zip(runs, verdicts, strict=True):
        broken += [f"version {run.version}: {fault}" for fault in faults[:5]]
        gaps.append(gap_of(run) / abs(cost) if cost else math.inf)
    waits_s: dict[str, list[float]] = {"all present": [], "one just gone": [], "others": []}
    for before, run in pairwise(runs):
        kind = "one just gone" if {*run.absent} - {*before.absent} else "others"
        waits_s[kind if run.absent else "all present"].append(seconds_taken(run))
    report = {
        "versions": len(runs),
        "refused": [run.reason for run, _ in record.refusals],
        "broken": broken,
        "versions_by_areas_absent": Counter(len(run.absent) for run in runs),
        "absent_in_the_roll": next((list(r.absent) for r in runs if r.start != runs[0].start), []),
        "cold_run_s": seconds_taken(runs[0]),
        "late": sum(seconds_taken(run) > LONGEST_WAIT_S for run in runs),
        "not_proven_within_the_allowance": sum(gap > ALLOWANCE for gap in gaps),
        "gap_percent": spread([100 * gap for gap in gaps]),
        "every_wait_s": spread([seconds_taken(run) for run in runs]),
        "wait_s": {kind: spread(seconds) for kind, seconds in waits_s.items()},
        "catch_up_s": spread(record.catch_ups_s),
        "what_ifs": Counter(run.reason or "evaluated" for run in record.what_ifs),
        "events": record.counts
        | Counter(absences=len(record.catch_ups_s), reads=len(record.reads))
        | Counter(measurements=len(record.measurements)),
    }
    print(json.dumps(report, indent=1))
    return bool(broken or record.refusals)
