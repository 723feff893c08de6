"""Times the main job on a fresh cluster, and checks the answer. See README.md.

It uses only the command line, so it can time any commit since the baseline.
"""

import argparse
import json
import signal
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

GENERATE_OPTIONS = ("areas", "generators", "ties", "periods", "seed", "fleet", "networks")
UP_OPTIONS = ("replicas", "workers", "solver")
REFUSED, INVALID = 3, 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--study", type=Path, help="time this study instead of generating one")
    for name in GENERATE_OPTIONS:
        parser.add_argument(f"--{name}", help="as for `tieline generate`")
    for name in UP_OPTIONS:
        parser.add_argument(f"--{name}", help="as for `tieline up`")
    parser.add_argument("--solve-floor", action="append", default=[], metavar="[AREA=]SECONDS")
    parser.add_argument("--deadline", default="900s")
    parser.add_argument(
        "--keep", type=Path, help="keep study/, cluster/ and result/ in a new folder"
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    arguments = parser.parse_args()
    if arguments.keep and arguments.keep.exists():
        parser.error(f"--keep: {arguments.keep} exists, and the cluster must be fresh")
    if arguments.study and given(arguments, GENERATE_OPTIONS):
        parser.error("--study cannot be combined with the options for generating one")
    return arguments


def given(arguments: argparse.Namespace, names: tuple[str, ...]) -> list[str]:
    return [f"--{name}={value}" for name in names if (value := getattr(arguments, name))]


def tieline(*words: object, may_end_with: int = 0) -> str:
    """Runs the command that is installed beside this interpreter, and returns what it printed."""
    command = [str(word) for word in (Path(sys.executable).with_name("tieline"), *words)]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if done.returncode not in (0, may_end_with):
        sys.exit(done.returncode)
    return done.stdout


def measure(arguments: argparse.Namespace, folder: Path) -> dict[str, Any]:
    study, cluster, result = arguments.study, folder / "cluster", folder / "result"
    if study is None:
        study = folder / "study"
        tieline("generate", study, *given(arguments, GENERATE_OPTIONS))
    floors = [f"--solve-floor={floor}" for floor in arguments.solve_floor]
    try:
        tieline("up", study, "--dir", cluster, *given(arguments, UP_OPTIONS), *floors)
        options = "--dir", cluster, "--deadline", arguments.deadline, "--out", result, "--json"
        run = json.loads(tieline("run", *options, may_end_with=REFUSED))
    finally:
        if cluster.exists():
            tieline("down", "--dir", cluster)
    verdict = {"valid": None, "cost": None}
    if run["outcome"] == "committed":
        verdict = json.loads(tieline("check", study, result, "--json", may_end_with=INVALID))
    return {
        "outcome": run["outcome"],
        "reason": run["reason"],
        "valid": verdict["valid"],
        "seconds": run["seconds"],
        "rounds": run["rounds"],
        "solves": sum(run["solves"].values()),
        "cost": verdict["cost"],
        "gap_bound": run["gap_bound"],
        "solves_by_area": run["solves"],
    }


def main() -> int:
    arguments = parse_arguments()
    # Being told to stop must stop the cluster too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with TemporaryDirectory(prefix="tieline-bench-") as scratch:
        figures = measure(arguments, arguments.keep or Path(scratch))
    if arguments.json:
        print(json.dumps(figures))
    else:
        for name, value in figures.items():
            if value is not None and not isinstance(value, dict):
                print(f"{name:<10}", f"{value:.2f}" if isinstance(value, float) else value)
    if figures["outcome"] != "committed":
        return REFUSED
    return 0 if figures["valid"] else INVALID


if __name__ == "__main__":
    sys.exit(main())
