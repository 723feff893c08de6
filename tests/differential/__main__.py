"""Judges many tiny random studies: python -m tests.differential FOLDER --seeds 0:1000."""

import argparse
import os
import shutil
import sys
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tieline.area.engines.solver_choice import load_solver

from bench.main_job import add_checker_option
from bench.rehearsal import build_negotiator
from tests.differential.costs import cost_trial, linear_trial, price_trial
from tests.differential.trial import Finding, trial
from tests.differential.updates import update_trial
from tests.differential.verdict import HARMLESS, faults_among

Trial = Callable[[int, Path, Path], Iterator[Finding]]


# A run of twelve seeds has every kind of area and day. The longer studies lie outside the exact
# search, so they try the heuristics that real studies use.
SEEDS_A_LENGTH, LENGTHS = 12, (None, None, None, 12, None, None, None, 24)


def cost_trial_of_any_length(
    seed: int, folder: Path, negotiator: Path, periods: int | None
) -> Iterator[Finding]:
    periods = periods or LENGTHS[seed // SEEDS_A_LENGTH % len(LENGTHS)]
    return cost_trial(seed, folder, negotiator, periods)


def play(folder: Path, negotiator: Path, trials: list[Trial], seed: int) -> Counter[str]:
    folder /= f"seed-{seed}"
    try:
        found = [finding for one in trials for finding in one(seed, folder, negotiator)]
    except Exception:
        found = [("failure", traceback.format_exc())]
    notable = [(kind, text) for kind, text in found if kind not in HARMLESS]
    for kind, text in notable:
        print(f"seed {seed}: {kind}: {text}", flush=True)
    if not notable:
        shutil.rmtree(folder)
    return Counter(kind for kind, _ in found)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where each study with a finding is kept")
    parser.add_argument("--seeds", default="0:1000", help="FIRST:END, or a list with commas")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    kinds = "features", "costs", "linear", "updates", "prices"
    parser.add_argument("--trials", nargs="+", choices=kinds, default=kinds)
    parser.add_argument(
        "--periods", type=int, help="in the trial of costs; by default mostly 1 to 6"
    )
    add_checker_option(parser)
    options = parser.parse_args()
    first, _, end = options.seeds.partition(":")
    seeds = range(int(first), int(end)) if end else [int(seed) for seed in first.split(",")]
    (folder := options.folder.absolute()).mkdir(parents=True, exist_ok=True)
    trials: dict[str, Trial] = {
        "features": partial(trial, checker=options.checker),
        "costs": partial(cost_trial_of_any_length, periods=options.periods),
        "linear": linear_trial,
        "updates": update_trial,
        "prices": price_trial,
    }
    one = partial(play, folder, build_negotiator(folder), [trials[name] for name in options.trials])
    load_solver("default")  # once, for all the processes that are forked from this one
    with ProcessPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(one, seeds), Counter[str]())
    print(
        f"studies: {len(seeds)},",
        ", ".join(f"{name}: {count}" for name, count in sorted(total.items())),
    )
    if faults := faults_among(total, named=not end):
        print(f"failed for: {', '.join(sorted(faults))}")
    return int(bool(faults))


sys.exit(main())
