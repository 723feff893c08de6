"""Switch off each heuristic in turn, and list the tests that then fail.

The Go tests of internal/method come first. If they all pass, the Python tests that are marked
`heuristic` follow. The exit status is 1 if no test notices some switch.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.ablations import ABLATIONS, settings_without

WITHOUT_VARIABLE = "TIELINE_TESTS_WITHOUT"
REPOSITORY = Path(__file__).parents[1]
METHOD = REPOSITORY / "internal" / "method"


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
        if broken := _failing_tests(program):
            sys.exit(f"these tests fail with nothing switched off: {', '.join(broken)}")
        results = pool.map(partial(_failing_tests, program), names)
        for name, failing in zip(names, results, strict=True):
            print(f"{name:24}{', '.join(failing) or 'NO TEST FAILS'}", flush=True)
            unnoticed += [] if failing else [name]
    print(f"\nTests notice {len(names) - len(unnoticed)} of {len(names)} switches.")
    return 1 if unnoticed else 0


def _failing_tests(go_program: Path, *names: str) -> list[str]:
    method, _ = settings_without(names)
    if method or not names:
        command = [str(go_program), f"-settings={json.dumps(method)}"]
        if failing := _failures(command, METHOD, names, r"^--- FAIL: (\S+)"):
            return failing
    files = [str(f) for f in REPOSITORY.glob("tests/**/*.py") if "mark.heuristic" in f.read_text()]
    command = [sys.executable, "-m", "pytest", "-m", "heuristic", "-rf", "--tb=line", *files]
    return _failures(command, REPOSITORY, names, r"^FAILED \S+::(\S+)")


def _failures(command: list[str], folder: Path, names: tuple[str, ...], pattern: str) -> list[str]:
    """A run that breaks down without naming a test is an error, and does not count as noticing."""
    environment = os.environ | {WITHOUT_VARIABLE: " ".join(names)}
    done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
    failing = re.findall(pattern, done.stdout, re.MULTILINE)
    if "panic: " in done.stderr or (done.returncode and not failing):
        sys.exit(f"without {names}, the tests broke down:\n{done.stdout}{done.stderr}")
    return failing
