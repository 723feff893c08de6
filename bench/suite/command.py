"""Plays the suite's cases, checks every result, and prints the table."""

import argparse
import json
import subprocess
import sys
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from tieline.area.audit import audit
from tieline.study import Result, Study, load_study, write_result

from bench.main_job import add_checker_option, objections
from bench.rehearsal import REPOSITORY, Rehearsal, Setting, build_negotiator, rehearse
from bench.suite import report
from bench.suite.cases import (
    Case,
    Run,
    Step,
    add_case_options,
    chosen_cases,
    in_parallel,
    study_key,
)

# A quicker call counts as this long, so that the order of answers does not depend on the machine.
LEAST_CALL_S = 0.25
PROCESSOR_LIMITS_S = {"quick": 60, "full": 600}


def add_options(parser: argparse.ArgumentParser) -> None:
    add_case_options(parser)
    add_checker_option(parser)
    use = "switch this part of the method off; may be repeated"
    parser.add_argument("--without", action="append", default=[], metavar="NAME", help=use)
    use = f"give a run up after this much processor time; by default {PROCESSOR_LIMITS_S}"
    parser.add_argument("--processor-limit", type=float, metavar="SECONDS", help=use)
    parser.add_argument("--out", type=Path, metavar="JSON", help="save every run's figures")


def main(arguments: argparse.Namespace) -> int:
    runs, started = [], time.monotonic()
    describe = "git", "describe", "--always", "--dirty"
    commit = subprocess.run(describe, cwd=REPOSITORY, capture_output=True, text=True).stdout.strip()
    with TemporaryDirectory(prefix="tieline-suite-") as scratch:
        limit_s = arguments.processor_limit or PROCESSOR_LIMITS_S[arguments.size]
        negotiator, without = build_negotiator(Path(scratch)), tuple(arguments.without)
        setting = Setting(negotiator, without=without, processor_limit_s=limit_s)
        work = partial(play, setting=setting, checker=arguments.checker)
        for run in in_parallel(work, chosen_cases(arguments), arguments.jobs):
            runs.append(run)
            print(report.describe(run), file=sys.stderr)
            if arguments.out:  # after each run, so that an interrupted suite leaves its figures
                saved = {"commit": commit, "command": sys.argv[1:], "runs": runs}
                arguments.out.write_text(json.dumps(saved, indent=1))
    print(f"{len(runs)} runs in {time.monotonic() - started:.0f} s", file=sys.stderr)
    return report.show({commit: runs})


def play(case: Case, setting: Setting, checker: str | None) -> list[Run]:
    """Make the case's runs in turn, until one is refused."""
    folder, runs = case.folder(), []
    floors_s = case.floors_s(load_study(folder))
    setting = replace(
        setting,
        deadline_s=case.kind.deadline_s,
        floor=lambda area, _: max(floors_s.get(area, floors_s[""]), LEAST_CALL_S),
    )
    for step in case.steps:
        study = load_study(folder, step.scenario)
        setting = replace(setting, from_period=step.from_period)
        played = rehearse(study, setting)
        runs.append(run := _figures(case, step, played, floors_s))
        if not played.result:
            break
        base = setting.base.result if setting.base else None
        verdict = audit(study, played.result, step.from_period, base)
        run["cost"], run["faults"] = verdict.cost, [str(v) for v in verdict.violations[:3]]
        if checker and not study.own_solvers:
            with TemporaryDirectory(prefix="tieline-suite-") as result:
                write_result(Path(result), played.result)
                run["faults"] += objections(checker, folder, Path(result), step.scenario)
        if base:
            run["moved_mwh"] = _moved_mwh(study, base, played.result)
            run["fresh"] = _fresh_solve(study, setting)
        setting = replace(setting, base=played)
    return runs


def _figures(case: Case, step: Step, played: Rehearsal, floors_s: dict[str, float]) -> Run:
    slow_calls = [played.solves.get(area, 0) for area in floors_s if area]
    return {
        "row": step.row,
        "size": case.size,
        "seed": case.seed,
        "scenario": step.scenario,
        "study": study_key(case.folder()),
        "fewest_units": case.settings.generators[0],
        "reason": played.reason,
        "seconds": played.seconds,
        "processor_seconds": played.processor_seconds,
        "rounds": played.rounds,
        "slow_calls": slow_calls[0] if slow_calls else None,
        "gap_bound": played.gap_bound,
        "cost": None,  # of the periods that the run could change
        "faults": [],
    }


def _moved_mwh(study: Study, before: Result, after: Result) -> float:
    moves_mw = (np.subtract(mw, before.flows_mw[tie]) for tie, mw in after.flows_mw.items())
    return float(sum(np.abs(mw).sum() for mw in moves_mw)) * study.grid.period_minutes / 60


def _fresh_solve(study: Study, setting: Setting) -> dict[str, float]:
    """An intraday run's reference: the whole method on the same past, cold and with nobody slow."""
    assert setting.base
    fresh = rehearse(
        study,
        Setting(
            setting.negotiator,
            floor=lambda _area, _seconds: LEAST_CALL_S,
            base=replace(setting.base, warm_start=None),
            from_period=setting.from_period,
            processor_limit_s=setting.processor_limit_s,
        ),
    )
    verdict = fresh.result and audit(study, fresh.result, setting.from_period, setting.base.result)
    if not (verdict and verdict.valid and verdict.cost is not None):
        return {}
    proven = {} if fresh.gap_bound is None else {"bound": verdict.cost - fresh.gap_bound}
    return {"cost": verdict.cost} | proven
