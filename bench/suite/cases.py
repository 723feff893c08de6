"""The suite's studies, and the conditions that each is run under."""

import argparse
import hashlib
import os
import random
import re
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from tempfile import mkdtemp
from typing import Any, TypeVar

from tieline import generate
from tieline.area.engines.solver_choice import load_solver
from tieline.generate import Day, Fleet, Networks, Settings
from tieline.generate.updates import ONE_MORE_MW, update_periods
from tieline.study import Study
from tieline.study.twin_file import RELAXATION

from bench.rehearsal import REPOSITORY
from bench.twins import APPROXIMATE, add_twins
from tests.catalogue import FEASIBLE

FIRST_SEEDS = {"tuning": 10_000, "reporting": 20_000}
SIZES = {"quick": Settings(areas=6, generators=(100, 140), periods=24), "full": Settings()}
FLEETS = Fleet.FERC, Fleet.SYNTHETIC, Fleet.PGLIB, Fleet.CA
NETWORKS = Networks.NONE, Networks.SOME, Networks.SOME, Networks.NONE, Networks.ALL
MIXED_DAYS = Day.ORDINARY, Day.SCARCE, Day.SOLAR
CACHE = REPOSITORY / "build" / "suite"

T = TypeVar("T")
Run = dict[str, Any]
"""The figures of one run, as they are saved."""


@dataclass(frozen=True)
class Kind:
    """A kind of day. The floors are the least time that a solver call takes."""

    day: Day | None = Day.ORDINARY  # without one, the seed chooses from MIXED_DAYS
    units: tuple[int, int] | None = None  # for small areas, of which there are then three or four
    areas: int = 0  # or so many
    period_minutes: float = 60
    updates: int = 0
    floor_s: float = 0
    slow_floor_s: float = 0  # for the area with the most tie capacity, or for all the engines
    engines: int = 0  # so many areas are integer-only: those with the most tie capacity
    deadline_s: float = 900
    loops: Networks | None = None  # the AC ties have reactances, and these areas have networks
    twins: str = ""  # the kind that every area has


_SLOW = Kind(updates=1, floor_s=2, slow_floor_s=40)
KINDS = {
    **{day.value: Kind(day) for day in Day},
    "small-areas": Kind(units=(5, 40)),
    "small-scarce": Kind(Day.SCARCE, units=(5, 40)),
    "small-solar": Kind(Day.SOLAR, units=(5, 40)),
    "small-rivals": Kind(Day.RIVAL_STATIONS, units=(20, 60), areas=12),
    "small-large-units": Kind(Day.LARGE_UNITS, units=(20, 60), areas=12),
    "five-minutes": Kind(units=(20, 60), areas=12, period_minutes=5),  # The units' ramps bind.
    "tiny-areas": Kind(None, units=(5, 15)),
    "medium-areas": Kind(None, units=(40, 99)),
    "catalogue": Kind(units=(20, 90)),  # the seed chooses from tests/catalogue
    "own-solver": Kind(units=(10, 20)),  # one area is a PyPSA network with a battery
    "updates": Kind(updates=3),
    "two-seconds": Kind(updates=1, floor_s=2),
    "short-deadline": Kind(floor_s=2, deadline_s=45),
    "slow-area": _SLOW,
    "slow-scarce": replace(_SLOW, day=Day.SCARCE),
    "slow-solar": replace(_SLOW, day=Day.SOLAR),
    "mixed-days": Kind(None),  # the studies of the next two, with no engine
    "twins": replace(_SLOW, day=None, engines=1000, twins=RELAXATION),
    "approximate-twins": replace(_SLOW, day=None, engines=1000, twins=APPROXIMATE),
    "loops": Kind(loops=Networks.NONE),
    "loops-networks": Kind(loops=Networks.ALL),
    "loops-slow": Kind(floor_s=2, slow_floor_s=40, loops=Networks.NONE),
    "loops-small": Kind(units=(20, 60), loops=Networks.NONE),
    "loops-small-networks": Kind(units=(20, 60), loops=Networks.ALL),
    **{
        f"{name}{suffix}": replace(kind, engines=engines)
        for name, engines in {"one-engine": 1, "four-engines": 4, "all-engines": 1000}.items()
        for suffix, kind in {
            "": _SLOW,
            "-scarce": replace(_SLOW, day=Day.SCARCE),
            "-solar": replace(_SLOW, day=Day.SOLAR),
            "-small": Kind(units=(5, 40), updates=1),
        }.items()
    },
}


@dataclass(frozen=True)
class Step:
    """One run of a case. Each after the first starts from the version before it."""

    row: str
    scenario: str = ""
    from_period: int = 0


@dataclass(frozen=True)
class Case:
    """One study of one kind."""

    name: str
    size: str
    seed: int
    kind: Kind
    share_offers: bool = False

    @property
    def settings(self) -> Settings:
        settings = replace(
            SIZES[self.size],
            seed=self.seed,
            share_offers=self.share_offers,
            day=self.kind.day or MIXED_DAYS[self.seed % len(MIXED_DAYS)],
            period_minutes=self.kind.period_minutes,
            updates=self.kind.updates,
            fleet=FLEETS[self.seed % len(FLEETS)],
            networks=NETWORKS[self.seed % len(NETWORKS)],
        )
        if self.kind.loops:
            settings = replace(settings, reactances=True, networks=self.kind.loops, buses=120)
        if self.kind.loops and self.kind.units:  # three to twelve areas, at every size
            small = replace(settings, generators=self.kind.units, periods=24, buses=20)
            return replace(small, areas=3 + 3 * (self.seed % 4))
        if self.kind.units and self.name == "own-solver":
            return Settings(3, self.kind.units, periods=12, seed=self.seed)
        if self.kind.units:  # the same at every size
            hourly = self.kind.period_minutes == 60
            areas, periods = self.kind.areas or 3 + self.seed % 2, 24 if hourly else 48
            return replace(settings, areas=areas, generators=self.kind.units, periods=periods)
        return settings

    @property
    def steps(self) -> list[Step]:
        steps = [Step(self.name)]
        if self.name == "updates":
            steps.append(Step(f"{self.name}: 1 MW", ONE_MORE_MW, self.settings.event_period))
        updates = update_periods(self.settings).items()
        return steps + [Step(f"{self.name}: intraday", *update) for update in updates]

    def floors_s(self, study: Study) -> dict[str, float]:
        """By area, with "" for the others."""
        slow = dict.fromkeys(
            _largest_traders(study, self.kind.engines or 1), self.kind.slow_floor_s
        )
        return {"": self.kind.floor_s} | (slow if self.kind.slow_floor_s else {})

    def bids_only(self, study: Study) -> tuple[str, ...]:
        return _largest_traders(study, self.kind.engines)

    def folder(self) -> Path:
        """The study's folder. It is generated once for each state of the generator's sources."""
        own = self.name if self.name in ("catalogue", "own-solver") else self.kind.twins
        home = CACHE / _digest(f"{_sources_digest()} {own} {self.settings}".encode())
        if not home.exists():
            CACHE.mkdir(parents=True, exist_ok=True)
            self._write(scratch := Path(mkdtemp(dir=CACHE)))
            with suppress(OSError):  # another process was quicker
                scratch.rename(home)
            shutil.rmtree(scratch, ignore_errors=True)
        return home / "study"

    def _write(self, home: Path) -> None:
        if self.name == "own-solver":
            from tests.catalogue.mixed_study import MixedStudy

            MixedStudy(home, self.settings, count=1)
        elif self.name == "catalogue":
            random.Random(self.seed).choice([*FEASIBLE.values()])(self.settings).write(
                home / "study"
            )
        else:
            generate.generate(home / "study", self.settings)
        if self.kind.twins:
            add_twins(home / "study", self.kind.twins, self.seed)


def _largest_traders(study: Study, count: int) -> tuple[str, ...]:
    def tie_capacity_mw(area: str) -> float:
        return sum(max(tie.limit_mw) for tie in study.grid.ties_of(area))

    return tuple(sorted(study.areas, key=tie_capacity_mw, reverse=True)[:count])


def study_key(folder: Path) -> str:
    """Names a study by its contents, so that no figure outlives a change of the generator."""
    areas = sorted({*folder.glob("areas/*")} - {*folder.glob("areas/*.twin.json")})
    content = b"".join(map(Path.read_bytes, (folder / "grid.json", *areas)))
    # A twin or the consent to offers changes the search, and not what there is to be found.
    return _digest(re.sub(rb', "share_offers": true|, "twin": "[^"]*"', b"", content))


@cache
def _sources_digest() -> str:
    folders = Path(generate.__file__).parent, REPOSITORY / "tests/catalogue"
    sources = (path for folder in folders for path in sorted(folder.rglob("*.py")))
    return _digest(b"".join(map(Path.read_bytes, sources)))


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def add_case_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("kinds", nargs="*", type=_kind, metavar="KIND", help=", ".join(KINDS))
    parser.add_argument("--size", choices=SIZES, default="quick")
    parser.add_argument("--seeds", choices=FIRST_SEEDS, default="tuning")
    parser.add_argument("--count", type=int, default=4, help="studies of each kind")
    parser.add_argument("--skip", type=int, default=0, help="leave out this many first seeds")
    parser.add_argument("--updates", type=int, help="the length of the chain of the kind `updates`")
    parser.add_argument("--share-offers", action="store_true", help="the areas consent to offers")
    parser.add_argument("--jobs", type=int, default=4, help="cores to use, and studies at once")


def _kind(name: str) -> str:
    if name not in KINDS:
        raise argparse.ArgumentTypeError(f"{name} is none of {', '.join(KINDS)}")
    return name


def chosen_cases(arguments: argparse.Namespace) -> list[Case]:
    first = FIRST_SEEDS[arguments.seeds] + arguments.skip
    kinds = KINDS | ({"updates": Kind(updates=arguments.updates)} if arguments.updates else {})
    return [
        Case(name, arguments.size, seed, kinds[name], arguments.share_offers)
        for seed in range(first, first + arguments.count)
        for name in arguments.kinds or kinds
    ]


def in_parallel(work: Callable[[Case], list[T]], cases: list[Case], jobs: int) -> Iterator[T]:
    """A case has a process for each area, so all are confined to `jobs` cores between them."""
    cores = sorted(os.sched_getaffinity(0))
    confined = 0, random.sample(cores, min(jobs, len(cores)))
    load_solver("default")  # once, for every process that is forked
    with ProcessPoolExecutor(jobs, initializer=os.sched_setaffinity, initargs=confined) as pool:
        try:
            for future in as_completed([pool.submit(work, case) for case in cases]):
                yield from future.result()
        finally:
            pool.shutdown(cancel_futures=True)
