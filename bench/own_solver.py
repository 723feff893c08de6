"""A day's runs with PyPSA areas on a real cluster, each against one central solve by PyPSA."""

import argparse
import json
import logging
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from tieline.cli.options import generator_range
from tieline.generate import Settings
from tieline.reference.audit import audit
from tieline.study import Result, load_study, read_result

from bench.main_job import running, tieline, workspace
from tests.catalogue.mixed_study import Central, MixedStudy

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
    with running(study.folder, folder, f"--replicas={replicas}"):
        for kind, (scenario, start) in runs.items():
            words = ["run", "--dir", folder, "--deadline", 900, "--json", "--out", scratch / kind]
            words += ["--scenario", scenario, "--from-period", start]
            run = json.loads(tieline(*words, *["--what-if"] * (kind == "what-if")))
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


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pypsa", type=int, default=1, help="how many areas are PyPSA networks")
    for name, default in {"areas": 3, "periods": 24, "seed": 1, "replicas": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--generators", type=generator_range, default="10:20")
    parser.add_argument("--money-scale", type=float, default=1)


def main(arguments: argparse.Namespace) -> int:
    logging.disable(logging.WARNING)
    names = "areas", "generators", "periods", "seed", "money_scale"
    settings, sound = Settings(**{name: getattr(arguments, name) for name in names}), True
    with workspace() as scratch:
        study = MixedStudy(scratch, settings, arguments.pypsa)
        for run in compare(study, scratch, arguments.replicas):
            best, sound = run.central.cost, sound and run.valid and run.honest
            print(
                f"{run.kind:<10}{run.seconds:6.1f} s{run.rounds:5} rounds  valid {run.valid}  "
                f"cost {run.cost / best - 1:+.3%}  gap_bound {run.gap_bound / best:.3%}  "
                f"honest {run.honest}  central {best:.2f} (gap {1 - run.central.bound / best:.3%})"
            )
    return 0 if sound else 1
