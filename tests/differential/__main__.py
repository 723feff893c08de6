"""Judges many tiny random studies: python -m tests.differential FOLDER --seeds 0:1000."""

import argparse
import os
import shutil
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tieline.area.engines.solver_choice import load_solver

from bench.main_job import add_checker_option
from bench.rehearsal import build_negotiator
from tests.differential.trial import FAULTS, trial


def play(folder: Path, negotiator: Path, checker: str | None, seed: int) -> Counter[str]:
    folder /= f"seed-{seed}"
    try:
        findings = dict(found := list(trial(seed, folder, negotiator, checker)))
    except Exception:
        findings = dict(found := [("failure", traceback.format_exc())])
    notable = findings.keys() - {"published", "proved"}
    for kind in notable:
        print(f"seed {seed}: {kind}: {findings[kind]}", flush=True)
    if not notable:
        shutil.rmtree(folder)
    return Counter(["studies", *(kind for kind, _ in found)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where each study with a finding is kept")
    parser.add_argument("--seeds", default="0:1000", help="FIRST:END, or a list with commas")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    add_checker_option(parser)
    options = parser.parse_args()
    first, _, end = options.seeds.partition(":")
    seeds = range(int(first), int(end)) if end else [int(seed) for seed in first.split(",")]
    (folder := options.folder.absolute()).mkdir(parents=True, exist_ok=True)
    one = partial(play, folder, build_negotiator(folder), options.checker)
    load_solver("default")  # once, for all the processes that are forked from this one
    with ProcessPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(one, seeds), Counter[str]())
    print(", ".join(f"{name}: {count}" for name, count in sorted(total.items())))
    return int(not FAULTS.isdisjoint(total))


sys.exit(main())
