"""Switch off each of an area's heuristics in turn, and list the tests that then fail.

Only the tests that are marked `heuristic` are run. The exit status is 1 if none notices some
switch. The coordinator's heuristics are measured by `python -m bench suite --without NAME`.
"""

import argparse
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.ablations import ABLATIONS, settings_without

WITHOUT_VARIABLE = "TIELINE_TESTS_WITHOUT"
REPOSITORY = Path(__file__).parents[1]
_MOST_LISTED = 8
_FAILURE = r"^FAILED \S+::(\S+)"


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("names", nargs="*", metavar="NAME", help="from bench/ablations.py")
    parser.add_argument("--jobs", type=int, default=2, help="how many to try at once")


def main(arguments: argparse.Namespace) -> int:
    names = arguments.names or [name for name in ABLATIONS if not settings_without([name])[0]]
    if unknown := set(names) - set(ABLATIONS):
        sys.exit(f"bench/ablations.py has no switch named {', '.join(sorted(unknown))}")
    unnoticed = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        if broken := _failing_tests(""):
            sys.exit(f"these tests fail with nothing switched off: {', '.join(broken)}")
        results = pool.map(_failing_tests, names)
        for name, failing in zip(names, results, strict=True):
            listed = ", ".join(
                failing[:_MOST_LISTED] + ["and more"] * (len(failing) > _MOST_LISTED)
            )
            print(f"{name:24}{listed or 'NO TEST FAILS'}", flush=True)
            unnoticed += [] if failing else [name]
    print(f"\nTests notice {len(names) - len(unnoticed)} of {len(names)} switches.")
    return 1 if unnoticed else 0


def _failing_tests(name: str) -> list[str]:
    """A run that breaks down is an error, and does not count as noticing."""
    pytest = [sys.executable, "-m", "pytest", "-m", "heuristic", "-rf", "tests/area"]
    command = ["env", f"{WITHOUT_VARIABLE}={name}", *pytest]
    done = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    failing = re.findall(_FAILURE, done.stdout, re.MULTILINE)
    if done.returncode and not failing:
        sys.exit(f"{' '.join(command)} broke down:\n{done.stdout}{done.stderr}")
    return failing
