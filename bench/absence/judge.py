"""The record of a day with absent areas, and its check against the promises.

Each version is judged as one long plan without times, on the forecasts that the day itself loaded.
So nothing that rolls a horizon or keeps a standing vote takes part in the verdict.
"""

import json
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from tieline.client import Access
from tieline.client.results import ask_gateways, flows_by_tie
from tieline.reference.audit import audit
from tieline.study import Result, load_study, write_result
from tieline.study.documents import write_json
from tieline.v1.coordinator_pb2 import Run, StandingVote

from bench.days.judge import spliced
from bench.days.world import Document, cut, encoded
from bench.main_job import objections

DAWN = datetime(2090, 1, 1, tzinfo=UTC)  # of yesterday
CATCH_UP_S = 30


class Version(NamedTuple):
    run: Run
    demand_mw: dict[str, list[float]]  # of the areas that had revised theirs


@dataclass
class Record:
    folder: Path
    study: Path  # as it was generated, without times
    horizon: int
    checker: str | None
    versions: list[Version] = field(default_factory=list)
    refusals: list[tuple[Run, list[StandingVote]]] = field(default_factory=list)
    what_ifs: list[Run] = field(default_factory=list)
    demand_mw: dict[str, list[float]] = field(default_factory=dict)
    # The Unix times at which each area went away, and had caught up again.
    absences: dict[str, list[list[float]]] = field(default_factory=dict)
    catch_ups_s: list[float] = field(default_factory=list)
    # An area, a version that had committed, and the one that the area then gave as the latest.
    reads: list[tuple[str, int, int]] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def add(self, run: Run, votes: Iterable[StandingVote]) -> None:
        if run.version:
            self.versions.append(Version(run, dict(self.demand_mw)))
        else:
            self.refusals.append((run, list(votes)))

    def away_in(self, run: Run) -> set[str]:
        began_s, ended_s = (t.ToNanoseconds() / 1e9 for t in (run.submitted, run.decided))
        return {
            area
            for area, spans in self.absences.items()
            if any(left_s < ended_s and began_s < back_s for left_s, back_s in spans)
        }


def broken_promises(record: Record, jobs: int) -> list[str]:
    broken = list(_of_the_calls(record))
    judge = _Judge(record.folder, record.study, record.horizon, record.checker)
    yesterday = [each.run for each in record.versions if each.run.start.ToDatetime(UTC) == DAWN][-1]
    with ProcessPoolExecutor(jobs, get_context("spawn")) as pool:
        pairs = zip(record.versions, [record.versions[0], *record.versions], strict=False)
        verdicts = [
            pool.submit(judge.faults, each, before.run, yesterday) for each, before in pairs
        ]
    for number, verdict in enumerate(verdicts, 1):
        broken += [f"version {number}: {fault}" for fault in verdict.result()[:5]]
    return broken


def _of_the_calls(record: Record) -> Iterator[str]:
    runs = [version.run for version in record.versions]
    if [run.version for run in runs] != [*range(1, len(runs) + 1)]:
        yield "the versions are not numbered 1, 2, 3, ..."
    for run in (*runs, *record.what_ifs):
        for area in {*run.absent, *run.held} - record.away_in(run):
            yield f"run {run.id} went on without {area}, which was there"
    for run, votes in record.refusals:
        base = runs[run.latest_version - 1]
        covered = {
            vote.area
            for vote in votes
            if not vote.revoked
            and vote.last_version > base.version
            and run.start in (base.start, vote.rolled_start)
        }
        if record.away_in(run) <= covered:
            yield f"run {run.id} was refused, although a vote covered every absent area"
    for area, known, told in record.reads:
        if told < known:
            yield f"{area} gave version {told} as the latest after {known} had committed"
    yield from (f"an area took {s:.0f} s to catch up" for s in record.catch_ups_s if s > CATCH_UP_S)


@dataclass(frozen=True)
class _Judge:
    folder: Path
    study: Path
    horizon: int
    checker: str | None

    def faults(self, version: Version, before: Run, yesterday: Run) -> list[str]:
        run, grid = version.run, json.loads((self.study / "grid.json").read_bytes())
        earlier = self._read(yesterday)
        old, new = (spliced(earlier, self._first(r), self._read(r)) for r in (before, run))
        past, known = self._first(run) + run.request.from_period, self._first(before) + self.horizon
        faults = ["the past has changed"] * (cut(old, 0, past) != cut(new, 0, past))
        for area in grid["areas"]:
            ties = [name for name, tie in grid["ties"].items() if area in (tie["from"], tie["to"])]
            if new["served"][area] != {tie: new["flows"][tie] for tie in ties}:
                faults.append(f"{area} serves other flows than the coordinator")
            for part in ("served", "plans") if area in run.absent else ():
                if cut(new[part][area], 0, known) != old[part][area]:
                    faults.append(f"{area} was absent, but its flows or its plan have changed")
        return faults + self._violations(
            version, cut(grid, 0, self._first(run) + self.horizon), new
        )

    def _first(self, run: Run) -> int:
        return (run.start.ToDatetime(UTC) - DAWN).days * self.horizon // 2

    def _read(self, run: Run) -> Document:
        access, number = Access.open(self.folder / "cluster"), run.version
        plans = ask_gateways(access, access.areas, lambda g, _: json.loads(g.plan(number)))
        for plan in plans.values():
            del plan["start"], plan["initial"]
        served = ask_gateways(
            access, access.areas, lambda g, _: flows_by_tie(g.schedule(number).flows)
        )
        return {"flows": flows_by_tie(run.flows), "served": served, "plans": plans}

    def _violations(self, version: Version, grid: Document, story: Document) -> list[str]:
        with TemporaryDirectory(dir=self.folder) as scratch:
            study, out = Path(scratch, "study"), Path(scratch, "result")
            write_json(study / "grid.json", grid)
            for area in grid["areas"]:
                file = json.loads((self.study / f"areas/{area}.json").read_bytes())
                file["demand"] = version.demand_mw.get(area, file["demand"])
                write_json(study / f"areas/{area}.json", cut(file, 0, grid["periods"]))
            plans = {area: encoded(plan) for area, plan in story["plans"].items()}
            write_result(out, result := Result(None, story["flows"], plans))
            faults = [str(violation) for violation in audit(load_study(study), result).violations]
            return faults + objections(self.checker, study, out)
