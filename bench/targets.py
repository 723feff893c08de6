"""The main job at each size that has a target, over many seeds. See README.md."""

import argparse
import json
import math
from pathlib import Path
from statistics import median
from typing import Any

from bench import main_job
from bench.forecast import NEW_FORECAST, add_new_forecast
from bench.public_grids import PUBLIC_GRIDS, date_of, import_grid

_QUARTER_HOURS = {"periods": 192, "period_minutes": 15}
_CONTINENT = _QUARTER_HOURS | {"areas": 60, "ties": 150, "networks": "all", "buses": 100}
_FEATURES = dict.fromkeys(("storage", "contingencies", "losses", "flow_based"), True)
_SLOW_AREAS = "northmarch", "dunmere-2", "isenvale-4"
CASES: dict[str, dict[str, Any]] = {
    "hours": {"periods": 48},
    "quarter-hours": _QUARTER_HOURS,
    "large-networks": {"periods": 48, "networks": "all", "buses": 1000},
    "continent": _CONTINENT,
    "continent-real": _CONTINENT | _FEATURES,
    "continent-hydro": _CONTINENT | _FEATURES | {"hydro_areas": 6},
    "continent-slow": _CONTINENT | {"solve_floor": [f"{area}=40" for area in _SLOW_AREAS]},
    "continent-twins": _CONTINENT | {"solve_floor": ["40"], "bids_only": "all", "twin": "all"},
    **{name: {"periods": 48, "day": "public"} for name in PUBLIC_GRIDS},
}
DAYS = "ordinary", "scarce", "solar", "ordinary", "ordinary"
COLUMNS = "Cold s", "Core-s", "Rounds", "Gap %", "Update s", "Gap %"


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--count", type=int, default=3, help="the number of studies")
    parser.add_argument("--details", action="store_true", help="say where each run's time went")
    main_job.add_options(parser)
    parser.set_defaults(seed="30000", fleet="pglib")


def main(arguments: argparse.Namespace) -> int:
    rows, status = [], 0
    if not arguments.json:
        print(f"{'':<16}", *(f"{name:>9}" for name in COLUMNS))
    for seed in range(int(arguments.seed), int(arguments.seed) + arguments.count):
        job = job_for(arguments, seed)
        with main_job.workspace(arguments.keep and arguments.keep / str(seed)) as folder:
            figures = main_job.measure(job, folder, new_study(job, folder))
        day = date_of(seed) if job.case in PUBLIC_GRIDS else job.day
        label, failure = f"{seed} {day}", figures["reason"] or "; ".join(figures["faults"])
        status = status or main_job.exit_status(figures)
        if arguments.json:
            print(json.dumps({"seed": seed, "day": day} | figures), flush=True)
        elif failure:
            print(f"{label:<16} failed: {failure}", flush=True)
        else:
            rows.append(_row(figures))
            _print(label, rows[-1])
        if arguments.details:
            _print_details(figures)
    if rows:
        columns = list(zip(*rows, strict=True))
        _print(f"median of {len(rows)}", [median(column) for column in columns])
        _print("worst", [max(column) for column in columns])
    return status


def job_for(arguments: argparse.Namespace, seed: int) -> argparse.Namespace:
    """The options of one main job. Those that were given replace the case's."""
    case = {"day": DAYS[seed % len(DAYS)]} | CASES[arguments.case]
    chosen = {name: value for name, value in vars(arguments).items() if value or name not in case}
    job = argparse.Namespace(**case | chosen | {"seed": str(seed)})
    job.from_period = str(int(job.periods) // 4)
    if not job.updates and not job.intraday:
        job.intraday = ["wind-forecast" if job.day == "ordinary" else NEW_FORECAST]
    return job


def new_study(job: argparse.Namespace, folder: Path) -> Path:
    if job.case in PUBLIC_GRIDS and not job.study:
        study = import_grid(job.case, int(job.seed), folder / "study")
    else:
        study = main_job.study_of(job, folder)
    if job.intraday == [NEW_FORECAST] and not job.study:
        add_new_forecast(study, job.day, int(job.from_period))
    return study


def _updates(figures: dict[str, Any]) -> list[dict[str, Any]]:
    return [*figures["intraday"].values(), *figures["updates"].values()]


def _row(figures: dict[str, Any]) -> list[float]:
    updates = _updates(figures)
    return [
        *(figures[name] for name in ("seconds", "processor_seconds", "rounds")),
        _gap_percent(figures),
        max((update["seconds"] for update in updates), default=math.nan),
        max(map(_gap_percent, updates), default=math.nan),
    ]


def _gap_percent(run: dict[str, Any]) -> float:
    return float("inf") if run["gap_bound"] is None else 100 * run["gap_bound"] / abs(run["cost"])


def _print(label: str, row: list[float]) -> None:
    print(f"{label:<16}", *(f"{value:9.4g}" for value in row), flush=True)


def _print_details(figures: dict[str, Any]) -> None:
    """The commands' times, then those of the roles and calls, cold and in the slowest update."""

    def listed(values: dict[str, float]) -> str:
        return ", ".join(f"{name.removesuffix('_seconds')} {v:.4g}" for name, v in values.items())

    units = "_seconds", "_mb", "_cores"
    print(" ", listed({name: v for name, v in figures.items() if name.endswith(units) and v}))
    for run in figures, *sorted(_updates(figures), key=lambda run: run["seconds"])[-1:]:
        print(f"  {run['rounds']} rounds; core-s:", listed(run["processor_seconds_by_role"]))
        for kind, calls in run["calls"].items():
            line = "{calls} at {from_s:.1f}-{until_s:.1f}: sum {total_s:.1f}, max {longest_s:.2f}"
            print("   ", kind, line.format(**calls), flush=True)
