"""The record of a day with absent areas, and the promises that its calls alone can break."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from tieline.v1.coordinator_pb2 import Run, StandingVote

DAWN = datetime(2090, 1, 1, tzinfo=UTC)  # of yesterday
CATCH_UP_S = 30


class Measurement(NamedTuple):
    """A running unit's output just before a period, counted from `DAWN`."""

    area: str
    unit: str
    period: int
    mw: float


class Version(NamedTuple):
    run: Run
    demand_mw: dict[str, list[float]]  # of the areas that had revised theirs
    measurements: list[Measurement]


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
    measurements: list[Measurement] = field(default_factory=list)
    # The Unix times at which each area went away, and had caught up again.
    absences: dict[str, list[list[float]]] = field(default_factory=dict)
    catch_ups_s: list[float] = field(default_factory=list)
    # An area, a version that had committed, and the one that the area then gave as the latest.
    reads: list[tuple[str, int, int]] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def add(self, run: Run, votes: Iterable[StandingVote]) -> None:
        if run.version:
            self.versions.append(Version(run, dict(self.demand_mw), list(self.measurements)))
        else:
            self.refusals.append((run, list(votes)))

    def is_away(self, area: str) -> bool:
        return area in self.absences and len(self.absences[area][-1]) == 1

    def away_in(self, run: Run) -> set[str]:
        began_s, ended_s = (t.ToNanoseconds() / 1e9 for t in (run.submitted, run.decided))
        return {
            area
            for area, spans in self.absences.items()
            if any(left_s < ended_s and began_s < back_s for left_s, back_s in spans)
        }


def first_period(run: Run, horizon: int) -> int:
    return (run.start.ToDatetime(UTC) - DAWN).days * horizon // 2


def broken_by_the_calls(record: Record) -> Iterator[str]:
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
