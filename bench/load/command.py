"""Times publishing runs alone and beside some load, and what-ifs by themselves."""

import argparse
import json
import os
import shutil
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

from tieline.client import Coordinator
from tieline.client.coordinator import seconds_taken
from tieline.study import load_study

from bench import main_job
from bench.load.flood import flooding
from bench.load.pages import browsing
from bench.load.traffic import Traffic, add_traffic_options, copy_with_scenarios
from bench.main_job import Checks, Job, logged_jobs

Figures = dict[str, Any]
CORES = sorted(os.sched_getaffinity(0))


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("figure", choices=("what-ifs", "flood", "pages", "throughput", "background"))
    add("--dir", type=Path, help="use this running service, which has loaded --study")
    main_job.add_shared_options(parser)
    add_traffic_options(parser)
    add("--cores", type=int, help="give the cluster so many cores; with --dir, those that it has")
    add("--pages", type=int, default=500, metavar="N")
    add("--batches", type=int, default=1, metavar="N", help="for `throughput`")
    add("--seconds", type=float, default=600, help="for `background`, which SIGTERM also ends")
    add("--keep", type=Path, help="keep study/ and results/ in a new folder")


def main(arguments: argparse.Namespace) -> int:
    with main_job.workspace(arguments.keep) as folder:
        study = copy_with_scenarios(main_job.study_of(arguments, folder / "source"), folder)
        bench = Bench(arguments, Checks(study, arguments.checker))
        alone = {"throughput": bench.throughput, "background": bench.background}
        print(json.dumps(alone.get(arguments.figure, bench.beside)() | bench.memory_mb))
    return bench.checks.report()


class Bench:
    """Each public method measures one figure."""

    def __init__(self, arguments: argparse.Namespace, checks: Checks) -> None:
        self.arguments, self.checks, self.memory_mb = arguments, checks, Counter[str]()
        self._cluster = checks.study.with_name("cluster")  # only our own has logs to read

    def beside(self) -> Figures:
        """Publishing runs alone, and then the same beside the load, on another fresh cluster."""
        with self._service() as traffic:
            if self.arguments.dir:
                self._publish(traffic)  # so that both series start from the same kind of version
            alone = self._publish(traffic)
            has_what_ifs = self.arguments.figure == "what-ifs"
            batch = {"by_themselves": self._batch(traffic)} if has_what_ifs else {}
        with self._service() as traffic, self._load(traffic) as load:
            time.sleep(self.arguments.warm_up)
            beside = self._publish(traffic)
        ratio = round(sum(beside["seconds"]) / sum(alone["seconds"]), 3)
        return {"alone": alone, "beside": beside, "ratio": ratio, "load": load} | batch

    def throughput(self) -> Figures:
        """On a fresh service, the first batch also pays for starting the background solvers."""
        with self._service() as traffic, Coordinator(traffic.access.endpoint()) as coordinator:
            if not coordinator.schedule().version:
                traffic.run(coordinator)
            return {f"batch_{n + 1}": self._batch(traffic) for n in range(self.arguments.batches)}

    def background(self) -> Figures:
        with self._service() as traffic, traffic.busy() as figures, suppress(KeyboardInterrupt):
            time.sleep(self.arguments.seconds)
        return figures

    def _load(self, traffic: Traffic) -> AbstractContextManager[Mapping[str, float]]:
        if self.arguments.figure == "pages":
            return browsing(self.arguments.dir or self._cluster, self.arguments.pages)
        return flooding(traffic.access) if self.arguments.figure == "flood" else traffic.busy()

    def _publish(self, traffic: Traffic) -> Figures:
        """A day-ahead run, cold on a fresh service, then a new forecast and its withdrawal."""
        now = load_study(self.checks.study, only=[]).grid.periods // 4
        began, used_s = time.time(), self._coordinator_s()
        with Coordinator(traffic.access.endpoint()) as coordinator:
            steps = ("", 0), ("wind-forecast", now), ("", now)
            runs = [traffic.run(coordinator, *step) for step in steps]
        ours = {run.id for run in runs}
        return {
            "seconds": [round(seconds_taken(run), 2) for run in runs],
            "rounds": [run.progress.round for run in runs],
            "coordinator_cores": round((self._coordinator_s() - used_s) / (time.time() - began), 2),
            "what_if_solves_meanwhile": sum(job.run not in ours for job in self._jobs(began)),
        }

    def _batch(self, traffic: Traffic) -> Figures:
        arguments, began = self.arguments, time.time()
        meter = (
            nullcontext(dict[str, float]()) if arguments.dir else main_job.metered(self._cluster)
        )
        with meter as used_s, traffic.busy(replacing=False) as figures:
            traffic.wait_for_first_what_ifs()
            seconds = time.time() - began
        worker_s: dict[str, float] = {}  # by kind of call, and for all that is not solving
        for job in self._jobs(began):
            for kind, spent_s in (
                (job.kind, job.solving_s),
                ("other", job.handed_in_s - job.solved_s),
            ):
                worker_s[kind] = round(worker_s.get(kind, 0) + spent_s, 3)
        workers = len(traffic.access.areas) * int(arguments.workers or 1)
        cores = arguments.cores if arguments.dir else min(len(CORES[: arguments.cores]), workers)
        per_hour = 3600 * figures["what_ifs"] / seconds
        figures |= {"seconds": round(seconds, 1), "runs_an_hour": round(per_hour), "cores": cores}
        per_core = cores and round(per_hour / cores, 1)
        each_s = {role: round(spent_s / figures["what_ifs"], 2) for role, spent_s in used_s.items()}
        if each_s:
            figures["core_seconds_each"] = each_s | {"all": round(sum(each_s.values()), 2)}
        return figures | {"runs_an_hour_per_core": per_core, "worker_s": worker_s}

    def _jobs(self, since: float) -> list[Job]:
        return [job for job in logged_jobs(self._cluster) if job.handed_in_s > since]

    def _coordinator_s(self) -> float:
        return 0 if self.arguments.dir else main_job.coordinator_processor_s(self._cluster)

    @contextmanager
    def _service(self) -> Iterator[Traffic]:
        """The service that was named, or else a fresh one. Its results are checked afterwards."""
        with ExitStack() as stack:
            folder = self.arguments.dir or stack.enter_context(self._fresh_cluster())
            traffic = Traffic(folder, self.checks, self.arguments)
            if self.arguments.dir:
                traffic.load_study()
            yield traffic
            traffic.check_runs()

    @contextmanager
    def _fresh_cluster(self) -> Iterator[Path]:
        # The clients stand for other machines, so they get the cores that are left, if any.
        os.sched_setaffinity(0, its_cores := CORES[: self.arguments.cores])
        options = main_job.up_options(self.arguments)
        with main_job.running(self.checks.study, self._cluster, *options):
            os.sched_setaffinity(0, CORES[len(its_cores) :] or CORES)
            yield self._cluster
            peaks_mb = main_job.peak_memory_mb(self._cluster)
            self.memory_mb |= Counter({role: round(mb) for role, mb in peaks_mb.items()})
        shutil.rmtree(self._cluster)
