"""Small meshed studies with phase shifters and contingencies at the borders, each run cold and
then intraday: python -m tests.differential.meshed FOLDER --seeds 0:200."""

import argparse
import os
import shutil
import sys
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from tieline.area.engines.solver_choice import load_solver
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import Result, Study, load_study, write_result

from bench.main_job import add_checker_option
from bench.rehearsal import Setting, build_negotiator, rehearse
from tests.differential.studies import Document, Draw
from tests.differential.trial import Finding, central_cost, judge_levels_and_ask

MOST_EXCESS, MOST_UNKNOWN = 0.005, 0.05
HARMLESS = {"published", "no schedule", "price", "unknown price", "level gave way"}


class MeshedDraw(Draw):
    """Every feature of the ordinary draw but priced overloads, which other checkers do not know."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.grid["base_mva"] = 100
        self.grid["limits"] = dict(list(self.grid["limits"].items())[: self.pick(0, 0, 1)])

    def _ends(self, names: list[str]) -> list[tuple[str, ...]]:
        pairs = [tuple(self.random.permutation(names)[:2].tolist()) for _ in range(2)]
        return super()._ends(names) + pairs

    def _tie(self, start: str, end: str) -> Document:
        self._meshed = True
        tie = super()._tie(start, end)
        if "reactance" not in tie:
            return tie
        if self.chance(0.7):
            tie = {key: value for key, value in tie.items() if key not in ("ramp_mw", "flow_t0_mw")}
        emergency_mw = self.number(1, 1.6) * tie["limit_mw"]
        return tie | self.some(0.7, emergency_limit_mw=emergency_mw) | self._shifter()

    def _area(self, name: str) -> Document:
        area: Document = super()._area(name) | {"share_equivalent": True}
        if "network" not in area and self.chance(0.7):
            sources = [*area["thermal_generators"], *area["renewable_generators"], *area["storage"]]
            area["network"] = self._network(name, sources, 2 * max(area["demand"]))
        return area

    def _network(self, area: str, sources: list[str], mw: float) -> Document:
        network: Document = super()._network(area, sources, mw) | {"base_mva": 100}
        network.pop("overload_price", None)
        for line in network["lines"].values():
            line |= self._shifter()
        return network

    def _shifter(self) -> Document:
        return self.some(0.2, shift_degrees=self.series(-3, 3))


def meshed_trial(
    seed: int,
    folder: Path,
    negotiator: Path,
    checker: str | None = None,
    improve_for_s: float | None = None,
) -> Iterator[Finding]:
    """A call takes one simulated second, so a seed repeats."""
    draw = MeshedDraw(seed)
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, processor_limit_s=200)
    setting = replace(setting, improve_for_s=improve_for_s)
    for place in folder / "cold", folder / "intraday":
        draw.write(place / "study")
        study, base = load_study(place / "study"), setting.base.result if setting.base else None
        if (least := central_cost(study, setting.from_period, base)) is None:
            yield "no schedule", ""
            return
        run = rehearse(study, setting)
        if not run.result:
            yield "refused", f"{place.name}: {run.reason}, in round {run.rounds}"
            return
        write_result(place / "result", run.result)
        for kind, text in judge(study, run.result, least, setting.from_period, base):
            yield kind, f"{place.name}: {text}"
        for kind, text in judge_levels_and_ask(checker, draw, setting, place):
            yield kind, f"{place.name}: {text}"
        setting = replace(setting, base=run, from_period=draw.pick(*range(draw.periods)))
        draw.revise(setting.from_period)


def judge(
    study: Study, result: Result, least: float, first: int = 0, base: Result | None = None
) -> Iterator[Finding]:
    """The least cost is that of a central solve of the open periods."""
    yield "published", ""
    verdict = audit(study, result, first, base, also=wrong_prices)
    for violation in verdict.violations:
        yield "wrong price" if violation.rule == "price" else "invalid result", str(violation)
    if verdict.cost is not None and verdict.cost - least > MOST_EXCESS * abs(least):
        yield "dear", f"{verdict.cost:.8g}, but {least:.8g} would do"
    for tie, ends in (result.end_prices or {}).items():
        for price in np.array(list(ends.values()), float)[:, first:].flat:
            yield "unknown price" if np.isnan(price) else "price", tie


def faults_among(counts: Counter[str]) -> set[str]:
    unknown = counts["unknown price"]
    too_many = {"unknown price"} if unknown > MOST_UNKNOWN * (unknown + counts["price"]) else set()
    return counts.keys() - HARMLESS | too_many


def verdict(counts: Counter[str]) -> set[str]:
    """A check of studies that mostly have no schedule has shown next to nothing."""
    idle = counts["published"] <= counts["no schedule"]
    return faults_among(counts) | ({"too few schedules"} if idle else set())


def play(folder: Path, negotiator: Path, options: argparse.Namespace, seed: int) -> Counter[str]:
    folder /= f"seed-{seed}"
    try:
        found = list(meshed_trial(seed, folder, negotiator, options.checker, options.improve_for))
    except Exception:
        found = [("failure", traceback.format_exc())]
    counts = Counter(kind for kind, _ in found)
    for kind, text in found:
        if kind not in HARMLESS:
            print(f"seed {seed}: {kind}: {text}", flush=True)
    if counts["unknown price"]:
        print(f"seed {seed}: {counts['unknown price']} prices are unknown", flush=True)
    elif not faults_among(counts):
        shutil.rmtree(folder)
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where each study with a finding is kept")
    parser.add_argument("--seeds", default="0:200", help="FIRST:END, or a list with commas")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--improve-for", type=float, help="seconds, as in `tieline run`")
    add_checker_option(parser)
    options = parser.parse_args()
    first, _, end = options.seeds.partition(":")
    seeds = range(int(first), int(end)) if end else [int(seed) for seed in first.split(",")]
    (folder := options.folder.absolute()).mkdir(parents=True, exist_ok=True)
    one = partial(play, folder, build_negotiator(folder), options)
    load_solver("default")  # once, for all the processes that are forked from this one
    with ProcessPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(one, seeds), Counter[str]())
    print(", ".join(f"{name}: {count}" for name, count in sorted(total.items())))
    if faults := verdict(total):
        print(f"failed for: {', '.join(sorted(faults))}")
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())
