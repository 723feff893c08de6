"""Judges the suite's runs, and prints them by kind of day."""

import argparse
import json
import statistics
from collections import Counter
from itertools import chain
from pathlib import Path

from tieline.generate import Day

from bench.rehearsal import OUT_OF_PROCESSOR_TIME
from bench.suite import best_known
from bench.suite.best_known import Known, best_of, claims, findings_of, refuted
from bench.suite.cases import KINDS, Run

LATE_S = 810
DEAR_PERCENT, DEAR_PERCENT_IF_SMALL = 0.1, 0.5
SMALL_AREA_UNITS = 100
BROKEN = "invalid", "false bound"  # worse than a miss: these void the measurement

# Each column has the median and the worst of one figure.
COLUMNS = {
    "seconds": ("Wait, s", ".0f"),
    "rounds": ("Rounds", ".0f"),
    "slow_calls": ("Slow calls", ".0f"),
    "over_best": ("Over best, %", ".3f"),
    "over_bound": ("Over bound, %", ".3f"),
    "moved_mwh": ("Moved, MWh", ".0f"),
    "circulating_percent": ("Circulating, %", ".2f"),
    "processor_seconds": ("Processor, s", ".0f"),
}


def add_options(parser: argparse.ArgumentParser) -> None:
    use = "several are compared, on the runs that all of them have"
    parser.add_argument("results", nargs="+", type=Path, metavar="JSON", help=use)
    parser.add_argument("--record", action="store_true", help="improve best_known.json with them")


def main(arguments: argparse.Namespace) -> int:
    results = {str(path): json.loads(path.read_text())["runs"] for path in arguments.results}
    if arguments.record:
        best_known.record(findings_of(chain(*results.values())))
        return 0
    by_stem = {Path(path).stem: runs for path, runs in results.items()}
    return show(by_stem if len(by_stem) == len(results) else results)


def show(results: dict[str, list[Run]]) -> int:
    """Print every miss and then the table. Return 1 if any run was wrong, and not just a miss."""
    table = best_known.improved(best_known.read(), findings_of(chain(*results.values())))
    shared = set.intersection(*({_case(run) for run in runs} for runs in results.values()))
    judged = {
        label: [judge(run, table) for run in sorted(runs, key=_order) if _case(run) in shared]
        for label, runs in results.items()
    }
    every = sorted(chain(*judged.values()), key=_order)
    for label, runs in judged.items():
        for run in (run for run in runs if run["miss"]):
            dearer = f" {run['over_best']:+.3f}%" if run["miss"] == "dear" else ""
            print(f"{label}: {run['miss']}{dearer}: {describe(run)}")

    lines = [["Kind", "Result", "Runs", "Misses", *(title for title, _ in COLUMNS.values())]]
    for row in (*dict.fromkeys(run["row"] for run in every), "all"):
        for label, runs in judged.items():
            lines.append([row, label, *_cells([r for r in runs if row in (r["row"], "all")])])
    if len(results) == 1:
        lines = [[row, *cells] for row, _, *cells in lines]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    print("\nEach pair is the median and the worst.\n")
    for line in lines:
        print("|", " | ".join(map(str.ljust, line, widths)), "|")
    return int(any(run["miss"] in BROKEN for run in every))


def judge(run: Run, table: dict[str, Known]) -> Run:
    """Add the run's excess over the best known cost and bound, and the way in which it missed."""
    known = run.get("fresh", {}) if run["scenario"] else table.get(run["study"], {})
    best = best_of([known, claims(run)])
    run = run | {
        f"over_{name}": 100 * (run["cost"] - best[figure]) / abs(best[figure])
        for name, figure in (("best", "cost"), ("bound", "bound"))
        if run["cost"] is not None and best.get(figure)
    }
    return run | {"miss": _miss(run, best)}


def _miss(run: Run, best: Known) -> str | None:
    if run["faults"]:
        return "invalid"
    if run["reason"] == OUT_OF_PROCESSOR_TIME:
        return "given up"
    if run["cost"] is None:
        return None if run["row"] == Day.SHORTAGE else "refused"
    if refuted(claims(run), best):
        return "false bound"
    small = run["fewest_units"] < SMALL_AREA_UNITS
    if run["over_best"] > (DEAR_PERCENT_IF_SMALL if small else DEAR_PERCENT):
        return "dear"
    return "late" if run["seconds"] > LATE_S else None


def describe(run: Run) -> str:
    text = f"{run['row']}, seed {run['seed']} {run['scenario']}".rstrip()
    text += f": {run['seconds']:.0f} s, {run['rounds']} rounds"
    return "; ".join([text, *filter(None, [run["reason"], *run["faults"]])])[:200]


def _cells(runs: list[Run]) -> list[str]:
    misses = Counter(run["miss"] for run in runs if run["miss"])
    cells = [str(len(runs)), ", ".join(f"{n} {miss}" for miss, n in sorted(misses.items())) or "0"]
    for figure, (_, form) in COLUMNS.items():
        values = [run[figure] for run in runs if run.get(figure) is not None]
        cells.append(f"{statistics.median(values):{form}}, {max(values):{form}}" if values else "")
    return cells


def _case(run: Run) -> tuple[str, str]:
    return run["row"].partition(":")[0], run["study"]


def _order(run: Run) -> tuple[int, str, int, str]:
    return list(KINDS).index(_case(run)[0]), run["row"], run["seed"], run["scenario"]
