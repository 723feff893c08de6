"""Where the time of a cold run and of its update goes, beside the least that it could take.

See README.md for how each figure is counted.
"""

import argparse
import itertools
import json
import os
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from time import time
from typing import Any, NamedTuple

import psutil

from bench import main_job, targets
from bench.main_job import Job, tieline
from bench.spread import ask_monitor

Calls = dict[str, list[Job]]  # by area
Use = Counter[tuple[str, str]]  # by what is counted and by area, which is "" for the coordinator
BANDS = "most", "some", "tail", "none"
_FSYNC = "etcd_disk_wal_fsync_duration_seconds_sum"


class Stretch(NamedTuple):
    """A time in which no call began or ended."""

    seconds: float
    phase: str
    busy: frozenset[str]


def stretches(calls: Calls, start_s: float, end_s: float) -> Iterator[Stretch]:
    """A phase is named after the kind of call that was taken last."""
    events = [(job.taken_s, 1, area, job.kind) for area in calls for job in calls[area]]
    events += [(job.handed_in_s, -1, area, "") for area in calls for job in calls[area]]
    open_calls, phase, since_s = Counter[str](), "start", start_s
    for at_s, step, area, kind in sorted(events):
        at_s = min(max(at_s, start_s), end_s)
        if at_s > since_s:
            yield Stretch(at_s - since_s, phase, frozenset(+open_calls))
        open_calls[area] += step
        phase, since_s = kind or phase, at_s
    yield Stretch(end_s - since_s, "publish", frozenset())


def band(busy: int, areas: int) -> str:
    """Whether half of the areas have finished their calls, or nine in ten, or all."""
    if 2 * busy > areas:
        return "most"
    if busy > max(areas // 10, 1):
        return "some"
    return "tail" if busy else "none"


@dataclass
class Timeline:
    """One run, from its submission until every area has its version."""

    run: dict[str, Any]
    start_s: float
    end_s: float
    calls: Calls
    use: Use
    cores: int

    def by_area(self, what: str) -> dict[str, float]:
        return {area: self.use[what, area] for area in self.calls}

    def total(self, what: str) -> float:
        return sum(value for (counted, _), value in self.use.items() if counted == what)

    def limit_s(self) -> float:
        """The same solving, with a service that costs nothing and no area waiting for another."""
        return max(self.total("solver") / self.cores, *self.by_area("solver").values())

    def banded(self) -> list[tuple[Stretch, str]]:
        parts = stretches(self.calls, self.start_s, self.end_s)
        return [(part, band(len(part.busy), len(self.calls))) for part in parts]

    def phases(self) -> dict[str, list[float]]:
        """The seconds after which half, 90% and all had finished, and the phase's whole time."""
        seconds: dict[str, dict[str, float]] = defaultdict(lambda: dict.fromkeys(BANDS, 0.0))
        for part, name in self.banded():
            seconds[part.phase][name] += part.seconds
        return {phase: list(itertools.accumulate(s.values())) for phase, s in seconds.items()}

    def shares(self) -> dict[str, float]:
        """What an area did with its time, outside the tail."""
        spent = dict.fromkeys(("calls", "areas", "service"), 0.0)
        tail_s = 0.0
        for part, name in self.banded():
            idle_s = part.seconds * (len(self.calls) - len(part.busy))
            if name == "tail":
                tail_s += part.seconds * len(part.busy)
            else:
                spent["calls"] += part.seconds * len(part.busy)
                spent["areas" if part.busy else "service"] += idle_s
        # Cores are free in the tail, so a call then computes all the time.
        computing_s = min(max(self.total("solver") - tail_s, 0.0), spent["calls"])
        parts = {
            "computing": computing_s,
            "in a call, waiting for a core or its inputs": spent["calls"] - computing_s,
            "waiting for other areas": spent["areas"],
            "waiting for the service": spent["service"],
        }
        return {name: seconds / sum(parts.values()) for name, seconds in parts.items()}

    def last_areas(self) -> list[tuple[str, float, float]]:
        """Those with most of the tail: their seconds in it, and their work over the median."""
        tail: dict[str, float] = defaultdict(float)
        for part, name in self.banded():
            for area in part.busy if name == "tail" else ():
                tail[area] += part.seconds
        work = self.by_area("solver")
        usual = median(work.values()) or 1.0
        last = sorted(tail, key=tail.__getitem__, reverse=True)[:3]
        return [(area, tail[area], work[area] / usual) for area in last]


def use_so_far(cluster: Path) -> Use:
    """Processor seconds by role, the replicas' seconds in fsync, and the machine's bytes sent."""
    use: dict[tuple[str, str], float] = defaultdict(float)
    for node in json.loads((cluster / "cluster.json").read_text())["nodes"]:
        process, area = psutil.Process(node["pid"]), node["area"] or ""
        times = process.cpu_times()
        use[node["role"], area] += times.user + times.system
        if node["role"] == "worker":
            solvers = [child.cpu_times()[:4] for child in process.children(recursive=True)]
            use["solver", area] += sum(times[2:4]) + sum(map(sum, solvers))
        else:
            use["fsync", area] += _fsync_s(node)
            use["replicas", area] += 1
    use["sent", ""] = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    return Counter(use)


def _fsync_s(node: dict[str, Any]) -> float:
    config = Path(node["config"])
    token_file = config.parent / json.loads(config.read_bytes())["monitor"]["token_file"]
    lines = ask_monitor(f"http://{node['monitor']}/metrics", token_file).splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(_FSYNC))


def timed_run(cluster: Path, areas: list[str], *options: object) -> Timeline:
    before = use_so_far(cluster)
    printed = tieline("run", "--dir", cluster, "--json", *options, may_end_with=main_job.REFUSED)
    end_s, run = time(), json.loads(printed)
    use = use_so_far(cluster)
    use.subtract({key: value for key, value in before.items() if key[0] != "replicas"})
    calls = {
        area: [j for j in main_job.logged_jobs(cluster, f"{area}-worker-*") if j.run == run["run"]]
        for area in areas
    }
    return Timeline(run, end_s - run["seconds"], end_s, calls, use, len(os.sched_getaffinity(0)))


def report(title: str, timeline: Timeline) -> Iterator[str]:
    run, total, use = timeline.run, timeline.total, timeline.use
    roles = ", ".join(
        f"{r}s {total(r):.0f}" for r in ("solver", "worker", "gateway", "coordinator")
    )
    yield f"\n### {title}\n"
    yield (
        f"{run['outcome'].capitalize()} after **{run['seconds']:.1f} s**"
        f" and {run['rounds']} rounds."
        f" The limit is **{timeline.limit_s():.1f} s** on {timeline.cores} cores."
        f" Core-seconds: {roles}.\n"
    )
    yield "| Phase | Calls | Typical, s | Slowest 1%, s | Half, s | 90%, s | Last, s | In all, s |"
    yield "|---" * 8 + "|"
    jobs = list(itertools.chain(*timeline.calls.values()))
    for phase, marks in timeline.phases().items():
        took = sorted(job.handed_in_s - job.taken_s for job in jobs if job.kind == phase) or [0.0]
        cells = median(took), took[len(took) * 99 // 100], *marks
        count = sum(job.kind == phase for job in jobs)
        yield f"| {phase} | {count} | {' | '.join(f'{cell:.2f}' for cell in cells)} |"
    shares = "; ".join(f"{name} {share:.0%}" for name, share in timeline.shares().items())
    fsync_s = {area: use["fsync", area] / use["replicas", area] for area in ["", *timeline.calls]}
    yield f"\n- Up to the 90%, an area's time: {shares}."
    yield (
        f"- A replica spent {fsync_s.pop(''):.1f} s in fsync at the coordinator, and"
        f" {median(fsync_s.values()):.1f} s at a typical gateway."
        f" The nodes sent {total('sent') / 1e6:.0f} MB."
    )
    last = (
        f"{a} {s:.1f} s, with {work:.1f} times the median work"
        for a, s, work in timeline.last_areas()
    )
    yield f"- In the tail: {'; '.join(last)}."


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("case", choices=targets.CASES)
    main_job.add_options(parser)
    parser.set_defaults(seed="30000", fleet="pglib")


def main(arguments: argparse.Namespace) -> int:
    job = targets.job_for(arguments, int(arguments.seed))
    with main_job.workspace(arguments.keep) as folder:
        study, cluster = arguments.study or targets.new_study(job, folder), folder / "cluster"
        areas = json.loads((study / "grid.json").read_bytes())["areas"]
        checks = main_job.Checks(study, job.checker)
        runs: dict[str, tuple[object, ...]] = {"cold": ()}
        for scenario in arguments.intraday if arguments.study else job.intraday:
            runs[scenario] = "--scenario", scenario, "--from-period", job.from_period
        with main_job.running(study, cluster, *main_job.up_options(job)):
            timelines = {}
            for name, options in runs.items():
                timelines[name] = timed_run(cluster, areas, "--deadline", job.deadline, *options)
                print(*report(name, timelines[name]), sep="\n", flush=True)
                if timelines[name].run["outcome"] != "committed":
                    return main_job.REFUSED
                tieline("schedule", "--dir", cluster, "--out", folder / name)
        for (base, _), (name, options) in itertools.pairwise([("", ()), *runs.items()]):
            past = (*options[2:], "--base", folder / base) if base else ()
            cost = checks.cost(folder / name, name if base else "", *past)
            print(json.dumps({"run": name, "cost": cost, "gap": timelines[name].run["gap_bound"]}))
        return checks.report()
