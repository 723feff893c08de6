"""A cold run and its updates beside what-ifs and readers, on a service that spread.py started.

It watches the nodes through their own metrics, and checks every answer. See README.md.
"""

import argparse
import json
import logging
import math
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from tieline.client import Access, Coordinator, Gateway, UnavailableError
from tieline.client.coordinator import seconds_taken
from tieline.v1.coordinator_pb2 import Run

from bench.load.traffic import (
    Traffic,
    Verdict,
    add_forecasts,
    add_traffic_options,
    copy_with_scenarios,
    judge,
    judges,
)
from bench.main_job import Checks, add_checker_option
from bench.spread import Node, read_nodes

SAMPLE_S = 2.0
# The busiest stretch is this many samples long.
STRETCH = 5


class Sample(NamedTuple):
    """One look at a replica of the coordinator."""

    node: str
    at: float
    processor_s: float
    resident_mb: float
    own_mb: float  # without the mapped store, which the kernel can take back
    open_runs: float


def say(**facts: Any) -> None:
    print(json.dumps({"at": round(time.time(), 1), **facts}), flush=True)


def await_ready(root: Path, nodes: list[Node], patience_s: float) -> None:
    """Names the nodes that are still not ready when patience runs out."""

    def is_late(node: Node) -> bool:
        try:
            node.get(root, "/readyz")
        except OSError:
            return True
        return False

    give_up = time.monotonic() + patience_s
    with ThreadPoolExecutor(64) as pool:
        while nodes and time.monotonic() < give_up:
            time.sleep(1)
            nodes = [n for n, late in zip(nodes, pool.map(is_late, nodes), strict=True) if late]
    say(not_ready=[node.name for node in nodes])


def await_version(access: Access, area: str, version: int, patience_s: float) -> None:
    """An area that was absent is ready some time before it has installed what it missed."""
    give_up = time.monotonic() + patience_s
    with Gateway(access.endpoint(area)) as gateway:
        while time.monotonic() < give_up:
            with suppress(UnavailableError):
                if gateway.schedule().version >= version:
                    return
            time.sleep(1)


@contextmanager
def sampled(root: Path, nodes: list[Node]) -> Iterator[list[Sample]]:
    samples: list[Sample] = []
    stop = threading.Event()

    def follow(node: Node) -> None:
        while not stop.wait(SAMPLE_S):
            if now := node.metrics(root):
                used = now["process_cpu_seconds_total"], now["process_resident_memory_bytes"] / 1e6
                own = now["go_memstats_sys_bytes"] - now["go_memstats_heap_released_bytes"]
                open_runs = now.get("tieline_open_runs", 0)
                samples.append(Sample(node.name, time.time(), *used, own / 1e6, open_runs))

    with ThreadPoolExecutor(len(nodes)) as pool:
        ends = [pool.submit(follow, node) for node in nodes]
        try:
            yield samples
        finally:
            stop.set()
    for end in ends:
        end.result()


def resource_usage(samples: list[Sample]) -> dict[str, float]:
    """The processor time, memory and open runs of one replica."""

    def cores(stretch: list[Sample]) -> float:
        # The count begins again after a restart.
        used_s = sum(max(0, b.processor_s - a.processor_s) for a, b in pairwise(stretch))
        return round(used_s / (stretch[-1].at - stretch[0].at), 2)

    if len(samples) <= STRETCH:
        return {}
    return {
        "mean_cores": cores(samples),
        "peak_cores": max(
            cores(samples[i : i + STRETCH + 1]) for i in range(len(samples) - STRETCH)
        ),
        "peak_mb": round(max(sample.resident_mb for sample in samples)),
        "peak_own_mb": round(max(sample.own_mb for sample in samples)),
        "most_open_runs": max(sample.open_runs for sample in samples),
    }


def area_totals(root: Path, nodes: list[Node]) -> dict[str, float]:
    """Totals from the metrics of the gateways and workers, read at the end."""
    with ThreadPoolExecutor(64) as pool:
        found = list(zip(nodes, pool.map(lambda n: n.metrics(root), nodes), strict=True))
    gateways, workers = ([m for n, m in found if n.role == r and m] for r in ("gateway", "worker"))
    resident = "process_resident_memory_bytes", "tieline_solver_resident_memory_bytes"

    def largest_mb(group: list[dict[str, float]]) -> int:
        return round(max(sum(m.get(name, 0) for name in resident) for m in group) / 1e6)

    return {
        "gateways_up": len(gateways),
        "largest_gateway_mb": largest_mb(gateways),
        "most_gateway_processor_s": max(m["process_cpu_seconds_total"] for m in gateways),
        "handovers": sum(m.get("tieline_handovers_total", 0) for _, m in found),
        "workers_up": len(workers),
        "workers_used": sum("tieline_job_seconds_count" in m for m in workers),
        "largest_worker_mb": largest_mb(workers),
        "jobs": sum(m.get("tieline_job_seconds_count", 0) for m in workers),
        "input_reads": sum(m["tieline_input_reads_total"] for m in workers),
    }


def gap_bound(run: Run) -> float | None:
    """With an absent area, the bound is against the best schedule that keeps its flows."""
    if run.HasField("frozen_gap_bound"):
        return run.frozen_gap_bound
    return None if run.no_gap_bound else run.gap_bound


def summary(run: Run) -> dict[str, Any]:
    return {
        "run": run.id,
        "outcome": Run.Outcome.Name(run.outcome),
        "reason": run.reason,
        "seconds": round(seconds_taken(run), 2),
        "rounds": run.progress.round,
        "solves": sum(run.progress.solves.values()),
        "absent": list(run.absent),
        "held": list(run.held),
        "gap_bound": gap_bound(run),
    }


def publish(
    traffic: Traffic, requests: list[tuple[str, int]], warm_up_s: float, until_s: float = math.inf
) -> list[Run]:
    """Runs each scenario from its period, beside what-ifs that are cancelled after the last."""
    runs = []
    with (
        traffic.busy(finishing=False) as figures,
        Coordinator(traffic.access.endpoint()) as coordinator,
    ):
        time.sleep(warm_up_s)
        for scenario, from_period in requests:
            runs.append(traffic.run(coordinator, scenario, from_period))
            say(publishing=scenario or "cold", **summary(runs[-1]))
            if time.monotonic() > until_s:
                break
    say(**figures)
    return runs


def drop_backlog(verdicts: list[Future[Verdict]]) -> None:
    """Many machines can finish what-ifs faster than this one can check them."""
    for verdict in verdicts:
        verdict.cancel()


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, help="from `spread lay-out`")
    add("study", type=Path, help="the generated study that it was laid out for")
    add("out", type=Path, help="a new folder, for study/, results/ and samples.json")
    add("--patience", type=float, default=300, metavar="SECONDS", help="for nodes to be ready")
    add("--updates", type=int, default=0, metavar="N", help="runs after new wind forecasts")
    add("--absent", action="append", default=[], metavar="AREA", help="as for `spread disturb`")
    add("--time-limit", type=float, default=math.inf, metavar="SECONDS", help="for further updates")
    add_traffic_options(parser)
    add_checker_option(parser)
    parser.set_defaults(deadline=900)


def main(arguments: argparse.Namespace) -> int:
    root, nodes = arguments.folder, read_nodes(arguments.folder)
    checks = Checks(copy_with_scenarios(arguments.study, arguments.out), arguments.checker)
    traffic = Traffic(root, checks, arguments)
    present = [area for area in traffic.access.areas if area not in arguments.absent]
    forecasts = add_forecasts(checks.study, arguments.updates, present)
    # Each update keeps one period more, within the quarter that no forecast changes.
    quarter = json.loads((checks.study / "grid.json").read_bytes())["periods"] // 4
    updates = [(name, max(1, k)) for k, name in enumerate(forecasts, quarter + 1 - len(forecasts))]
    until_s = time.monotonic() + arguments.time_limit
    logging.disable(logging.WARNING)  # Each what-if warns of the absent areas.
    await_ready(root, [node for node in nodes if node.role != "worker"], arguments.patience)
    traffic.load_study()  # while the workers compile
    await_ready(root, nodes, arguments.patience)
    coordinators = [node for node in nodes if node.role == "coordinator"]
    with judges() as pool:
        verdicts: list[Future[Verdict]] = []

        def judge_what_if(run: Run) -> None:
            if run.request.what_if:
                say(what_if=run.request.scenario, **summary(run))
                if run.outcome == Run.OUTCOME_REFUSED:
                    checks.faults += judge(root, checks, run).faults
                else:
                    verdicts.append(pool.submit(judge, root, checks, run))

        traffic.on_outcome = judge_what_if
        with sampled(root, coordinators) as samples:
            runs = publish(traffic, [("", 0)], arguments.warm_up)
            if updates and runs[0].version:
                drop_backlog(verdicts)
                wait(verdicts)  # Their plans in an absent area could not be read.
                traffic.absent = arguments.absent
                runs += publish(traffic, updates, arguments.warm_up, until_s)
        drop_backlog(verdicts)
        (arguments.out / "samples.json").write_text(json.dumps([s._asdict() for s in samples]))
        for node in coordinators:
            say(replica=node.name, **resource_usage([s for s in samples if s.node == node.name]))
        say(areas=area_totals(root, nodes))
        await_ready(root, nodes, arguments.patience)  # A version is whole once all areas are back.
        for area in arguments.absent:
            await_version(traffic.access, area, max(r.version for r in runs), arguments.patience)
        versions = [pool.submit(judge, root, checks, run) for run in runs]
        for run, version in zip(runs, versions, strict=True):
            cost, bound = version.result().cost, gap_bound(run)
            say(version=run.version, cost=cost, gap_percent=cost and bound and 100 * bound / cost)
    judged = [each.result() for each in verdicts + versions if not each.cancelled()]
    say(what_ifs_unchecked=sum(each.cancelled() for each in verdicts))
    checks.count += len(judged)
    checks.faults += [fault for verdict in judged for fault in verdict.faults]
    return checks.report()


if __name__ == "__main__":
    add_options(own_parser := argparse.ArgumentParser(description=__doc__))
    sys.exit(main(own_parser.parse_args()))
