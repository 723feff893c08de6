"""Following the slots, and keeping the record of what came of them."""

import sys
import time
from collections import Counter
from concurrent.futures import Future
from dataclasses import dataclass, field
from datetime import UTC
from pathlib import Path

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.client import Access, Coordinator, results
from tieline.client.coordinator import seconds_taken
from tieline.study.documents import write_json, write_whole
from tieline.v1.coordinator_pb2 import Run, Slot
from tieline.v1.worker_pb2 import GetInputsResponse

from bench.days.actors import Actors
from bench.days.footprint import footprint_mb
from bench.days.judge import Judge
from bench.days.world import DAY


@dataclass
class Record:
    """What the observer has seen."""

    slots: list[Slot] = field(default_factory=list)
    runs: dict[int, Run] = field(default_factory=dict)  # by version
    inputs: dict[int, list[GetInputsResponse]] = field(default_factory=dict)
    costs: dict[int, float] = field(default_factory=dict)
    what_ifs: Counter[str] = field(default_factory=Counter)
    broken: list[str] = field(default_factory=list)
    footprints: dict[int, dict[str, float]] = field(default_factory=dict)  # by slot


class Observer:
    """Follows the slots in order, and has each answer judged."""

    def __init__(
        self, actors: Actors, coordinator: Coordinator, judge: Judge, scratch: Path
    ) -> None:
        self._actors, self._coordinator, self._judge = actors, coordinator, judge
        self._scratch, self._waiting = scratch, list[Run]()
        self.record = Record()

    def follow(self, slots: int, threads: list[Future[None]]) -> None:
        seen = self.record.slots
        while len(seen) < slots:
            time.sleep(0.25)
            for thread in filter(Future.done, threads):
                thread.result()
            for slot in self._coordinator.timetable(10_000).slots[::-1][len(seen) : slots]:
                if slot.state == Slot.STATE_RUNNING:
                    break
                self._take(slot)
            self._take_what_ifs()

    def judge(self, run: Run) -> None:
        faults, inputs = self._judge.check(run)
        self.record.broken += [f"run {run.id}: {fault}" for fault in faults]
        if run.version:
            self.record.runs[run.version], self.record.inputs[run.version] = run, [*inputs.values()]

    def _take(self, slot: Slot) -> None:
        seen, cluster = self.record.slots, self._actors.cluster
        if seen and slot.opens != seen[-1].closes:
            self.record.broken.append(f"no slot opened at {seen[-1].closes.ToJsonString()}")
        seen.append(slot)
        outcome = slot.reason
        if slot.state == Slot.STATE_COMMITTED:
            self.judge(run := self._coordinator.run(slot.run))
            outcome = f"{seconds_taken(run):.2f} s, {run.progress.round} rounds"
            outcome += f", from period {run.request.from_period}"
        elif slot.run:
            self._save(self._coordinator.run(slot.run), self._scratch / f"miss-{len(seen)}")
        print(f"{len(seen):4} {Slot.Kind.Name(slot.kind)[5:].lower()}: {outcome}", file=sys.stderr)
        if len(seen) % 25 == 0:
            self.record.footprints[len(seen)] = footprint_mb(cluster)

    def _take_what_ifs(self) -> None:
        """One may have started from a version whose slot has yet to be taken."""
        while not self._actors.what_ifs.empty():
            self._waiting.append(self._actors.what_ifs.get())
        for run in [run for run in self._waiting if run.latest_version in self.record.runs]:
            self._waiting.remove(run)
            self.record.what_ifs[Run.Refusal.Name(run.refusal) if run.refusal else "valid"] += 1
            if not run.refusal:
                self.judge(run)

    def _save(self, run: Run, folder: Path) -> None:
        """A study and a base that show a refused run again, unless a forecast has just come in."""
        world, access = self._actors.world, self._actors.cluster.access()
        day = world.period_at(run.start.ToDatetime(UTC)) // DAY
        write_json(folder / "grid.json", world.grid_from(day))
        write_json(folder / "run.json", {"from_period": run.request.from_period})
        for area, held in results.ask_gateways(access, access.areas, lambda g, _: g.area()).items():
            write_whole(folder / f"areas/{area}.json", held.json)
        base = self._coordinator.schedule(run.latest_version)
        results.save_version(access, base, access.areas, folder / "base")

    def read_again(self) -> None:
        """Every version must still be what its run committed, in the archive or not."""
        access = self._actors.cluster.access()
        for version, run in self.record.runs.items():
            again = self._coordinator.schedule(version)
            if again.flows != run.flows or self._coordinator.run(run.id) != run:
                self.record.broken.append(f"version {version} has changed")
            plans = _plans(access, version)
            self.record.costs[version] = sum(
                _cost(used, plans[used.area]) for used in self.record.inputs[version]
            )


def _plans(access: Access, version: int) -> dict[str, bytes]:
    return results.ask_gateways(access, access.areas, lambda gateway, _: gateway.plan(version))


def _cost(used: GetInputsResponse, plan_json: bytes) -> float:
    verdict = validate(
        AreaInputs.from_message(used), Plan.from_json(used.area, used.brief.periods, plan_json)
    )
    assert verdict.valid, f"{used.area}'s plan for run {used.brief.run} is no longer valid"
    return verdict.cost or 0.0
