"""Plays many chains side by side: python -m tests.chains FOLDER --seeds 0:200."""

import argparse
import os
import shutil
import sys
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.chains.events import play


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where each chain that fails is kept")
    parser.add_argument("--seeds", default="0:200", help="FIRST:END, or a list with commas")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--deadline", type=int, default=60, help="of a feasible run, in seconds")
    parser.add_argument("--faults", action="store_true", help="kill and pause leaders in every run")
    options = parser.parse_args()
    first, _, end = options.seeds.partition(":")
    seeds = range(int(first), int(end)) if end else [int(seed) for seed in first.split(",") if seed]

    def one(seed: int) -> Counter[str]:
        folder = options.folder.absolute() / f"seed-{seed}"
        folder.mkdir(parents=True)
        try:
            counts = play(seed, folder, options.deadline, faults=options.faults)
        except Exception as error:  # A crash of the judge fails this chain, and the others go on.
            why = error if isinstance(error, AssertionError) else traceback.format_exc()
            print(f"seed {seed} FAILED: {why}", flush=True)
            return Counter(["chains that failed"])
        print(f"seed {seed} passed", flush=True)
        shutil.rmtree(folder)
        return counts + Counter(["chains that passed"])

    with ThreadPoolExecutor(options.jobs) as pool:
        total = sum(pool.map(one, seeds), Counter[str]())
    print(", ".join(f"{name}: {count}" for name, count in sorted(total.items())))
    return int("chains that failed" in total)


sys.exit(main())
