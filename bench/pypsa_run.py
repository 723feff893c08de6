"""A day's runs with PyPSA areas on a real cluster, each against one central solve by PyPSA."""

import argparse
import json
import logging
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from tieline import cluster
from tieline.area.audit import audit
from tieline.cli.options import generator_range
from tieline.cluster import lifecycle, processes
from tieline.generate import Settings
from tieline.study import Result, load_study, read_result

from bench.pypsa_study import Central, MixedStudy

INTRADAY, WHAT_IF = "wind-forecast", "cold-snap"


@dataclass(frozen=True)
class Comparison:
    """One run. The costs are those of the periods that it could change."""

    kind: str
    result: Result
    seconds: float
    rounds: int
    valid: bool
    cost: float
    gap_bound: float
    central: Central

    @property
    def honest(self) -> bool:
        """Whether the cost and its bound leave room for the central solve's."""
        noise = 1e-6 * abs(self.cost)
        return self.central.bound - noise <= self.cost <= self.central.cost + self.gap_bound + noise


def compare(study: MixedStudy, scratch: Path, replicas: int) -> Iterator[Comparison]:
    """A day-ahead run, a what-if with a private patch, and an intraday run on a new forecast."""
    folder, base = scratch / "cluster", None
    runs = {
        "day-ahead": ("", 0),
        "what-if": (WHAT_IF, 0),
        "intraday": (INTRADAY, study.settings.event_period),
    }
    with lifecycle.running(folder, cluster.Settings(str(study.folder), replicas)):
        for kind, (scenario, start) in runs.items():
            words = ["run", "--dir", folder, "--deadline", 900, "--json", "--out", scratch / kind]
            words += ["--scenario", scenario, "--from-period", start]
            command = [processes.program("tieline"), *words, *["--what-if"] * (kind == "what-if")]
            run = json.loads(subprocess.check_output(list(map(str, command))))
            result = read_result(scratch / kind)
            verdict = audit(
                load_study(study.folder, scenario), result, start, base if start else None
            )
            yield Comparison(
                kind,
                result,
                run["seconds"],
                run["rounds"],
                verdict.valid,
                verdict.cost or 0,
                run["gap_bound"],
                study.central(scenario, start, base),
            )
            base = base or result


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m bench.pypsa_run", description=__doc__)
    parser.add_argument("--areas", type=int, default=3)
    parser.add_argument("--pypsa", type=int, default=1, help="how many of them are PyPSA networks")
    parser.add_argument("--generators", type=generator_range, default="10:20")
    parser.add_argument("--periods", type=int, default=24)
    parser.add_argument("--money-scale", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replicas", type=int, default=3)
    given = parser.parse_args()
    logging.disable(logging.WARNING)
    settings = Settings(
        given.areas,
        given.generators,
        periods=given.periods,
        seed=given.seed,
        money_scale=given.money_scale,
    )
    sound = True
    with TemporaryDirectory(prefix="tieline-pypsa-") as scratch:
        study = MixedStudy(Path(scratch), settings, given.pypsa)
        for run in compare(study, Path(scratch), given.replicas):
            best, sound = run.central.cost, sound and run.valid and run.honest
            print(
                f"{run.kind:<10}{run.seconds:6.1f} s{run.rounds:5} rounds  valid {run.valid}  "
                f"cost {run.cost / best - 1:+.3%}  gap_bound {run.gap_bound / best:.3%}  "
                f"honest {run.honest}  central {best:.2f} (gap {1 - run.central.bound / best:.3%})",
                flush=True,
            )
    return 0 if sound else 1


if __name__ == "__main__":
    sys.exit(main())
