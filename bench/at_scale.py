"""One cold deadline run beside what-ifs and readers, on a service that spread.py has started.

It watches the nodes through their own metrics, and checks every answer. See README.md.
"""

import argparse
import json
import shutil
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from tieline.client import Coordinator
from tieline.client.coordinator import seconds_taken
from tieline.v1.coordinator_pb2 import Run

from bench.load.traffic import Traffic, add_traffic_options, copy_with_scenarios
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
    open_runs: float


def say(**facts: Any) -> None:
    print(json.dumps({"at": round(time.time(), 1), **facts}), flush=True)


def await_ready(root: Path, nodes: list[Node], patience_s: float) -> list[Node]:
    """Returns the nodes that are still not ready when patience runs out."""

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
    return nodes


@contextmanager
def sampled(root: Path, nodes: list[Node]) -> Iterator[list[Sample]]:
    samples: list[Sample] = []
    stop = threading.Event()

    def follow(node: Node) -> None:
        while not stop.wait(SAMPLE_S):
            if now := node.metrics(root):
                used = now["process_cpu_seconds_total"], now["process_resident_memory_bytes"] / 1e6
                samples.append(
                    Sample(node.name, time.time(), *used, now.get("tieline_open_runs", 0))
                )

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

    def cores(first: Sample, last: Sample) -> float:
        return round((last.processor_s - first.processor_s) / (last.at - first.at), 2)

    if len(samples) <= STRETCH:
        return {}
    return {
        "mean_cores": cores(samples[0], samples[-1]),
        "peak_cores": max(map(cores, samples, samples[STRETCH:])),
        "peak_mb": round(max(sample.resident_mb for sample in samples)),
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
        "workers_up": len(workers),
        "workers_used": sum("tieline_job_seconds_count" in m for m in workers),
        "largest_worker_mb": largest_mb(workers),
        "jobs": sum(m.get("tieline_job_seconds_count", 0) for m in workers),
        "input_reads": sum(m["tieline_input_reads_total"] for m in workers),
    }


def summary(run: Run) -> dict[str, Any]:
    return {
        "run": run.id,
        "outcome": Run.Outcome.Name(run.outcome),
        "reason": run.reason,
        "seconds": round(seconds_taken(run), 2),
        "rounds": run.progress.round,
        "solves": dict(run.progress.solves),
        "gap_bound": run.gap_bound,
    }


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, help="from `spread lay-out`")
    add("study", type=Path, help="the generated study that it was laid out for")
    add("out", type=Path, help="a new folder, for study/, results/ and samples.json")
    add("--patience", type=float, default=300, metavar="SECONDS", help="for nodes to be ready")
    add_traffic_options(parser)
    add_checker_option(parser)
    parser.set_defaults(deadline=900)


def main(arguments: argparse.Namespace) -> int:
    root, nodes = arguments.folder, read_nodes(arguments.folder)
    checks = Checks(copy_with_scenarios(arguments.study, arguments.out), arguments.checker)
    if not arguments.what_ifs:
        shutil.rmtree(checks.study / "scenarios")
    late = await_ready(root, nodes, arguments.patience)
    say(nodes=len(nodes), not_ready=[node.name for node in late])
    traffic = Traffic(root, checks, arguments)
    traffic.load_study()
    coordinators = [node for node in nodes if node.role == "coordinator"]
    with (
        sampled(root, coordinators) as samples,
        traffic.busy() as what_ifs,
        Coordinator(traffic.access.endpoint()) as coordinator,
    ):
        time.sleep(arguments.warm_up if arguments.what_ifs else 0)
        say(deadline_run=summary(traffic.run(coordinator)))
    (arguments.out / "samples.json").write_text(json.dumps([s._asdict() for s in samples]))
    say(what_ifs=what_ifs, areas=area_totals(root, nodes))
    usages = {
        n.name: resource_usage([s for s in samples if s.node == n.name]) for n in coordinators
    }
    say(coordinator=usages)
    traffic.check_runs()
    return checks.report()


if __name__ == "__main__":
    add_options(own_parser := argparse.ArgumentParser(description=__doc__))
    sys.exit(main(own_parser.parse_args()))
