"""Switch off each heuristic in turn, and list the tests that then fail.

A switch of the coordinator's is tried on the Go tests of internal/method, and one of an area's on
the Python tests that are marked `heuristic`. The exit status is 1 if no test notices some switch.
"""

import argparse
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from bench.ablations import ABLATIONS, settings_without

WITHOUT_VARIABLE = "TIELINE_TESTS_WITHOUT"
REPOSITORY = Path(__file__).parents[1]
METHOD = REPOSITORY / "internal" / "method"
_MOST_LISTED = 8
_GO_FAILURE, _PYTHON_FAILURE = r"^ *--- FAIL: (\S+)", r"^FAILED \S+::(\S+)"


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("names", nargs="*", metavar="NAME", help="from bench/ablations.py")
    parser.add_argument("--jobs", type=int, default=2, help="how many to try at once")


def main(arguments: argparse.Namespace) -> int:
    names = arguments.names or list(ABLATIONS)
    if unknown := set(names) - set(ABLATIONS):
        sys.exit(f"bench/ablations.py has no switch named {', '.join(sorted(unknown))}")
    unnoticed = []
    with TemporaryDirectory() as folder, ThreadPoolExecutor(arguments.jobs) as pool:
        program = Path(folder) / "method.test"
        subprocess.run(["go", "test", "-c", "-o", program], cwd=METHOD, check=True)
        if broken := _failing_in_go(program, {}) + _failing_in_python(""):
            sys.exit(f"these tests fail with nothing switched off: {', '.join(broken)}")
        results = pool.map(partial(_failing_tests, program), names)
        for name, failing in zip(names, results, strict=True):
            listed = ", ".join(
                failing[:_MOST_LISTED] + ["and more"] * (len(failing) > _MOST_LISTED)
            )
            print(f"{name:24}{listed or 'NO TEST FAILS'}", flush=True)
            unnoticed += [] if failing else [name]
    print(f"\nTests notice {len(names) - len(unnoticed)} of {len(names)} switches.")
    return 1 if unnoticed else 0


def _failing_tests(go_program: Path, name: str) -> list[str]:
    method, _ = settings_without([name])
    return _failing_in_go(go_program, method) if method else _failing_in_python(name)


def _failing_in_go(program: Path, settings: dict[str, Any]) -> list[str]:
    return _failures([str(program), f"-settings={json.dumps(settings)}"], METHOD, _GO_FAILURE)


def _failing_in_python(name: str) -> list[str]:
    command = [sys.executable, "-m", "pytest", "-m", "heuristic", "-rf", "tests/area"]
    return _failures(["env", f"{WITHOUT_VARIABLE}={name}", *command], REPOSITORY, _PYTHON_FAILURE)


def _failures(command: list[str], folder: Path, pattern: str) -> list[str]:
    """A run that breaks down is an error, and does not count as noticing."""
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    failing = re.findall(pattern, done.stdout, re.MULTILINE)
    if "panic: " in done.stderr or (done.returncode and not failing):
        sys.exit(f"{' '.join(command)} broke down:\n{done.stdout}{done.stderr}")
    return [test for test in failing if not any(other.startswith(f"{test}/") for other in failing)]
