"""Plays the suite's cases, checks every result, and prints the table."""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from tieline.reference.audit import audit
from tieline.study import Result, Study, load_study, read_result, write_result

from bench.main_job import (
    REFUSED,
    add_checker_option,
    logged_jobs,
    objections,
    running,
    tieline,
    workspace,
)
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
from bench.suite.circulation import circulating_percent

# A quicker call counts as this long, so that the order of answers does not depend on the machine.
LEAST_CALL_S = 0.25
PROCESSOR_LIMIT_S = 900


def add_options(parser: argparse.ArgumentParser) -> None:
    add_case_options(parser)
    add_checker_option(parser)
    use = "switch this part of the method off; may be repeated"
    parser.add_argument("--without", action="append", default=[], metavar="NAME", help=use)
    use = f"give a run up after this much processor time; by default {PROCESSOR_LIMIT_S}"
    parser.add_argument("--processor-limit", type=float, metavar="SECONDS", help=use)
    parser.add_argument("--cluster", action="store_true", help="on real clusters, one at a time")
    parser.add_argument("--workers", type=int, default=6, help="in each area of such a cluster")
    parser.add_argument("--out", type=Path, metavar="JSON", help="save every run's figures")


def main(arguments: argparse.Namespace) -> int:
    if arguments.cluster and arguments.without:
        sys.exit("--without works only in rehearsal")
    runs, started = [], time.monotonic()
    describe = "git", "describe", "--always", "--dirty"
    commit = subprocess.run(describe, cwd=REPOSITORY, capture_output=True, text=True).stdout.strip()
    with workspace() as scratch:
        limit_s = arguments.processor_limit or PROCESSOR_LIMIT_S
        setting = Setting(build_negotiator(scratch), processor_limit_s=limit_s)
        work, cases = partial(play, setting=setting, arguments=arguments), chosen_cases(arguments)
        # A cluster's times are real, so it has the machine to itself.
        one_by_one = (run for case in cases for run in work(case))
        for run in one_by_one if arguments.cluster else in_parallel(work, cases, arguments.jobs):
            runs.append(run)
            print(report.describe(run), file=sys.stderr)
            if arguments.out:  # after each run, so that an interrupted suite leaves its figures
                saved = {"commit": commit, "command": sys.argv[1:], "runs": runs}
                arguments.out.write_text(json.dumps(saved, indent=1))
    print(f"{len(runs)} runs in {time.monotonic() - started:.0f} s", file=sys.stderr)
    return report.show({commit: runs})


def play(case: Case, setting: Setting, arguments: argparse.Namespace) -> list[Run]:
    """Make the case's runs in turn, until one is refused."""
    folder, runs = case.folder(), []
    floors_s = case.floors_s(study := load_study(folder))
    setting = replace(
        setting,
        deadline_s=case.kind.deadline_s,
        floor=lambda area, _: max(floors_s.get(area, floors_s[""]), LEAST_CALL_S),
        bids_only=case.bids_only(study),
        without=tuple(arguments.without),
    )
    cluster = _on_cluster(folder, floors_s, setting.bids_only, arguments.workers)
    with cluster if arguments.cluster else nullcontext(rehearse) as run_once:
        for step in case.steps:
            study = load_study(folder, step.scenario)
            setting = replace(setting, from_period=step.from_period)
            played = run_once(study, setting)
            runs.append(_figures(case, step, played, floors_s))
            if not played.result:
                break
            runs[-1] |= _checked(folder, study, setting, played.result, arguments.checker)
            setting = replace(setting, base=played)
    return runs


@contextmanager
def _on_cluster(
    folder: Path, floors_s: dict[str, float], bids_only: tuple[str, ...], workers: int
) -> Iterator[Callable[[Study, Setting], Rehearsal]]:
    """A fresh replicated cluster, whose runs are reported in the form that a rehearsal's are."""

    def run_once(study: Study, setting: Setting) -> Rehearsal:
        words = "run", "--dir", cluster, "--deadline", setting.deadline_s, "--out", out, "--json"
        when = "--scenario", study.scenario, "--from-period", setting.from_period
        run = json.loads(tieline(*words, *when, may_end_with=REFUSED))
        return Rehearsal(
            result=None if run["reason"] else read_result(out),
            warm_start=None,
            processor_seconds=sum(j.solving_s for j in logged_jobs(cluster) if j.run == run["run"]),
            history=[],
            **{name: run[name] for name in ("reason", "gap_bound", "seconds", "rounds", "solves")},
        )

    floors = (f"--solve-floor={area}{'=' * bool(area)}{s}" for area, s in floors_s.items())
    engines = (f"--bids-only={area}" for area in bids_only)
    with workspace() as scratch:
        cluster, out = scratch / "cluster", scratch / "result"
        with running(folder, cluster, f"--workers={workers}", *floors, *engines):
            yield run_once


def _checked(
    folder: Path, study: Study, setting: Setting, result: Result, checker: str | None
) -> Run:
    base = setting.base.result if setting.base else None
    verdict = audit(study, result, setting.from_period, base)
    faults = [str(violation) for violation in verdict.violations[:3]]
    if checker and not study.own_solvers:
        with TemporaryDirectory(prefix="tieline-suite-") as out:
            write_result(Path(out), result)
            faults += objections(checker, folder, Path(out), study.scenario)
    circulating = circulating_percent(study, result, setting.from_period)
    figures = {"cost": verdict.cost, "faults": faults, "circulating_percent": circulating}
    if not base:
        return figures
    moved_mw = sum(
        np.abs(np.subtract(mw, base.flows_mw[t])).sum() for t, mw in result.flows_mw.items()
    )
    moved_mwh = moved_mw * study.grid.period_minutes / 60
    return figures | {"moved_mwh": moved_mwh, "fresh": _fresh_solve(study, setting)}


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
        "slow_calls": max(slow_calls, default=None),
        "gap_bound": played.gap_bound,
        "cost": None,  # of the periods that the run could change
        "faults": [],
    }


def _fresh_solve(study: Study, setting: Setting) -> dict[str, float]:
    """An intraday run's reference: the whole method on the same past, cold and with nobody slow."""
    assert setting.base
    fresh = rehearse(
        study,
        Setting(
            setting.negotiator,
            floor=lambda _area, _seconds: LEAST_CALL_S,
            base=replace(setting.base, warm_start=None),
            without=("keeping",),
            from_period=setting.from_period,
            processor_limit_s=setting.processor_limit_s,
        ),
    )
    verdict = fresh.result and audit(study, fresh.result, setting.from_period, setting.base.result)
    if not (verdict and verdict.valid and verdict.cost is not None):
        return {}
    proven = {} if fresh.gap_bound is None else {"bound": verdict.cost - fresh.gap_bound}
    return {"cost": verdict.cost} | proven
