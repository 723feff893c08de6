"""Days of operation on a compressed clock, with every answer checked."""

import argparse
import json
import math
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
from tieline import generate
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.cli.options import generator_range
from tieline.client import Coordinator
from tieline.operations.cluster import Cluster, Settings, founding, lifecycle
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.study.documents import write_json
from tieline.v1.coordinator_pb2 import Run, Slot, Timetable
from tieline.v1.worker_pb2 import GetInputsResponse

from bench.days.actors import Actors
from bench.days.judge import Judge
from bench.days.observer import Observer, Record
from bench.days.world import DAY, World
from bench.main_job import add_checker_option, workspace

SLOTS_A_PERIOD = 2
VERSIONS_IN_STORE = 20  # so that most versions have been archived when they are read again
CENTRAL_LIMIT_S = 60
TOO_DEAR = 0.005  # more than the central schedule, with small areas


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--runs", type=int, default=300)
    parser.add_argument("--slot", type=int, default=8, help="seconds that stand for 30 minutes")
    parser.add_argument("--areas", type=int, default=3)
    parser.add_argument("--generators", default="20:30")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault-every", type=int, default=4, help="runs; 0 for no faults")
    parser.add_argument("--central", type=int, default=0, help="price so many runs centrally")
    add_checker_option(parser)
    parser.add_argument("--keep", type=Path, help="keep the cluster and each miss in a new folder")


@contextmanager
def started(world: World, scratch: Path, random: np.random.Generator) -> Iterator[Cluster]:
    world.write_study(scratch / "study", random)
    settings = Settings(str(scratch / "study"), replicas=3, workers=2)
    (folder := scratch / "cluster").mkdir()
    for node in founding.found(folder, settings, list(world.areas), {}).nodes:
        if node.role != "worker":
            config = json.loads(node.config.read_bytes())
            config["archive"] = {"keep": VERSIONS_IN_STORE}
            write_json(node.config, config)
    with lifecycle.running(folder, settings) as cluster:
        yield cluster


@contextmanager
def acting(actors: Actors, arguments: argparse.Namespace) -> Iterator[list[Future[None]]]:
    """Traffic is uneven: the first area revises at every slot, and each next one less often."""
    randoms = iter(np.random.default_rng(arguments.seed).spawn(arguments.areas + 1))
    with ThreadPoolExecutor(arguments.areas + 4) as pool:
        threads = [
            pool.submit(actors.operate, area, min(1 + 2 * n, 9), next(randoms))
            for n, area in enumerate(actors.world.areas)
        ]
        threads += [pool.submit(actors.dispatch)]
        threads += [pool.submit(actors.ask_what_if, slots_apart) for slots_apart in (1, 4)]
        if arguments.fault_every:
            threads += [pool.submit(actors.strike, arguments.fault_every, next(randoms))]
        try:
            yield threads
        finally:
            actors.done.set()


def timetable_of(slot: timedelta) -> Timetable:
    day, timetable = DAY * SLOTS_A_PERIOD * slot, Timetable()
    timetable.day.FromTimedelta(day)
    timetable.day_ahead_closes.FromTimedelta(day / 2)
    timetable.day_ahead_takes.FromTimedelta(slot)
    timetable.intraday_every.FromTimedelta(slot)
    return timetable


def operate(arguments: argparse.Namespace, scratch: Path) -> tuple[Record, Actors]:
    slot, day_s = timedelta(seconds=arguments.slot), DAY * SLOTS_A_PERIOD * arguments.slot
    periods = DAY * (math.ceil(arguments.runs / SLOTS_A_PERIOD / DAY) + 6)
    size = generator_range(arguments.generators)
    settings = generate.Settings(arguments.areas, size, periods=periods, seed=arguments.seed)
    drawn = generate.generate(scratch / "world", settings)
    dawn = datetime.fromtimestamp(time.time() // day_s * day_s, UTC)
    world = World(drawn.grid, drawn.areas, dawn, SLOTS_A_PERIOD * slot)
    with (
        started(world, scratch, settings.random("forecasts")) as cluster,
        Coordinator(cluster.endpoint()) as coordinator,
    ):
        actors = Actors(world, cluster, arguments.slot)
        judge = Judge(world, cluster.access(), scratch, arguments.checker)
        observer = Observer(actors, coordinator, judge, scratch)
        observer.judge(coordinator.follow(coordinator.submit(timedelta(minutes=15))))
        coordinator.set_timetable(timetable_of(slot))
        with acting(actors, arguments) as threads:
            observer.follow(arguments.runs, threads)
            coordinator.set_timetable(None)
        observer.read_again()
    return observer.record, actors


def spread(values: list[float]) -> dict[str, float]:
    shares = {"median": 0.5, "slowest_1_percent": 0.99, "worst": 1}
    return {
        name: round(float(np.quantile(values, share, method="higher")), 3)
        for name, share in shares.items()
        if values
    }


def best_known_cost(inputs: list[GetInputsResponse]) -> float:
    """Of the periods that the run could change. Infinite if no schedule was found in time."""
    model = JointModel({m.area: build_problem(AreaInputs.from_message(m)) for m in inputs})
    return model.commit(model.nothing_fixed(), Effort(CENTRAL_LIMIT_S, gap=2e-4)).objective


def excess_costs(record: Record, count: int) -> dict[int, float]:
    """Over the best known central schedule, for the versions whose proven gaps are widest."""
    widest = sorted(record.runs, key=lambda v: -record.runs[v].gap_bound / record.costs[v])[:count]
    with ProcessPoolExecutor(4, get_context("spawn")) as pool:
        best = pool.map(best_known_cost, (record.inputs[version] for version in widest))
        return {
            v: round(record.costs[v] / cost - 1, 5) for v, cost in zip(widest, best, strict=True)
        }


def report_of(record: Record, actors: Actors, excess: dict[int, float]) -> dict[str, Any]:
    committed = [run for run in record.runs.values() if run.HasField("slot")]

    def wait_s(run: Run) -> float:
        return (run.decided.ToNanoseconds() - run.slot.opens.ToNanoseconds()) / 1e9

    def is_struck(run: Run) -> bool:
        return any(0 <= at - run.slot.opens.seconds <= wait_s(run) for at, _ in actors.faults)

    gaps = [run.gap_bound / record.costs[run.version] for run in committed]
    return {
        "slots": Counter(Slot.State.Name(slot.state)[6:].lower() for slot in record.slots),
        "misses": {n + 1: slot.reason for n, slot in enumerate(record.slots) if slot.reason},
        "broken": record.broken,
        "wait_s": spread([wait_s(run) for run in committed]),
        "wait_s_struck": spread([wait_s(run) for run in committed if is_struck(run)]),
        "runs_struck": sum(map(is_struck, committed)),
        "rounds": spread([run.progress.round for run in committed]),
        "day_ahead_rounds": [
            run.progress.round for run in committed if run.slot.kind == Slot.KIND_DAY_AHEAD
        ],
        "proven_gap_percent": spread([100 * gap for gap in gaps]),
        "gaps_not_proven_narrow": sum(gap > TOO_DEAR for gap in gaps),
        "excess_over_central_by_version": excess,
        "what_ifs": record.what_ifs,
        "loaded": actors.counts,
        "faults": Counter(fault.partition(" ")[2] for _, fault in actors.faults),
        "footprint_mb_by_slot": record.footprints,
    }


def main(arguments: argparse.Namespace) -> bool:
    with workspace(arguments.keep) as folder:
        if arguments.keep:
            arguments.keep.mkdir(parents=True)
        record, actors = operate(arguments, folder.resolve())
    excess = excess_costs(record, arguments.central)
    report = report_of(record, actors, excess)
    print(json.dumps(report, indent=1))
    return bool(report["misses"] or record.broken or max(excess.values(), default=0) > TOO_DEAR)
