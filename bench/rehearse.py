"""Rehearses a run on a simulated clock, and prints its figures."""

import argparse
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tieline.cli.options import programs, solve_floors
from tieline.client import BadRequestError
from tieline.reference.audit import audit
from tieline.study import InputError, Study, load_study, write_result

from bench.main_job import INVALID, REFUSED, add_checker_option, objections
from bench.rehearsal import Floor, Rehearsal, Setting, build_negotiator, rehearse


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("study", type=Path)
    parser.add_argument("--scenario", default="")
    parser.add_argument("--solver", default="default")
    parser.add_argument("--engine", action="append", metavar="AREA=COMMAND")
    parser.add_argument("--engine-time-limit", default="60s", metavar="TIME")
    parser.add_argument("--deadline", type=float, default=900, metavar="SECONDS")
    parser.add_argument("--solve-floor", action="append", default=[], metavar="[AREA=]SECONDS")
    use = "when the floors of the named areas begin to apply"
    parser.add_argument("--slow-from", type=float, default=0, metavar="SECONDS", help=use)
    parser.add_argument("--plot", type=Path, metavar="PNG")
    add_checker_option(parser)


def make_floor(floors_s: dict[str, float], slow_from_s: float) -> Floor:
    usual_s = floors_s.get("", 0)
    return lambda area, now_s: floors_s.get(area, usual_s) if now_s >= slow_from_s else usual_s


def report(study: Study, run: Rehearsal, objected: list[str]) -> int:
    """Print the figures, and return the exit status."""
    print(f"seconds    {run.seconds:.1f} ({run.processor_seconds:.1f} of processor time)")
    print(f"rounds     {run.rounds}")
    print("solves    ", ", ".join(f"{area} {count}" for area, count in run.solves.items()))
    if run.result is None:
        print(f"refused    {run.reason}")
        return REFUSED
    verdict = audit(study, run.result)
    valid = verdict.valid and not objected
    print(f"valid      {valid}", *objected, sep="\n")
    if verdict.cost and run.gap_bound is not None:
        print(f"cost       {verdict.cost:.2f}")
        print(f"gap_bound  {run.gap_bound:.2f} ({run.gap_bound / verdict.cost:.4%})")
    return 0 if valid else INVALID


def main(arguments: argparse.Namespace) -> int:
    if arguments.plot:
        from tieline.api.trace_plot import plot_rounds  # now, in case matplotlib is missing
    try:
        study = load_study(arguments.study, arguments.scenario)
        study = study.with_programs(programs(arguments.engine, arguments.engine_time_limit))
        floors_s = solve_floors(arguments.solve_floor)
    except (InputError, BadRequestError) as error:
        sys.exit(str(error))
    named = sorted(floors_s.keys() - {""})
    if unknown := [area for area in named if area not in study.areas]:
        sys.exit(f"--solve-floor: the study has no area {unknown[0]}")
    floor = make_floor(floors_s, arguments.slow_from)
    with TemporaryDirectory(prefix="tieline-rehearsal-") as scratch:
        negotiator = build_negotiator(Path(scratch))
        run = rehearse(study, Setting(negotiator, arguments.solver, arguments.deadline, floor))
        objected = []
        if run.result and arguments.checker:
            write_result(result := Path(scratch, "result"), run.result)
            objected = objections(arguments.checker, arguments.study, result, arguments.scenario)
    if arguments.plot:
        figure = plot_rounds(run.history, arguments.study.name, against_time=bool(named))
        figure.savefig(arguments.plot, dpi=110)
    return report(study, run, objected)
