"""Reference figures from solves that see every area, which go into best_known.json."""

import argparse
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from tieline.area.audit import audit
from tieline.central import solve_central
from tieline.generate import Day
from tieline.generate.files import ROTA
from tieline.study import Result, Study, load_study

from bench.rehearsal import Setting, build_negotiator, rehearse
from bench.suite import best_known
from bench.suite.best_known import Finding
from bench.suite.cases import Case, add_case_options, chosen_cases, in_parallel, study_key

GAP = 2e-4


def add_options(parser: argparse.ArgumentParser) -> None:
    add_case_options(parser)
    parser.add_argument("--time-limit", type=float, default=60, metavar="SECONDS")


def main(arguments: argparse.Namespace) -> int:
    # Kinds that differ only in their floors and deadlines share their studies.
    solvable = (case for case in chosen_cases(arguments) if case.kind.day is not Day.SHORTAGE)
    cases = {(case.kind.day, case.kind.units, case.seed): case for case in solvable}
    with TemporaryDirectory(prefix="tieline-suite-") as scratch:
        setting = Setting(build_negotiator(Path(scratch)), processor_limit_s=arguments.time_limit)
        work = partial(solve, setting=setting)
        for finding in in_parallel(work, [*cases.values()], arguments.jobs):
            best_known.record([finding])
    return 0


def solve(case: Case, setting: Setting) -> list[Finding]:
    """Search from the method's own schedule, since a large study may yield none in the time."""
    folder, limit_s = case.folder(), setting.processor_limit_s
    study = load_study(folder)
    if study.own_solvers:
        from tests.catalogue.mixed_study import MixedStudy

        with TemporaryDirectory(prefix="tieline-suite-") as scratch:
            solved = MixedStudy(Path(scratch), case.settings, 1).central(time_limit_s=limit_s)
        costs = [solved.cost]
        bound: float | None = solved.bound
    else:
        scenario = ROTA if case.kind.day is Day.RIVAL_STATIONS else ""
        start = rehearse(load_study(folder, scenario), setting).result
        central = solve_central(study, limit_s, GAP, start=start)
        costs, bound = _valid_costs(study, start, central.result), central.bound
    known = ({"cost": min(costs)} if costs else {}) | ({} if bound is None else {"bound": bound})
    print(case.kind.day, case.settings.generators, case.seed, known, flush=True)
    return [(study_key(folder), known)]


def _valid_costs(study: Study, *results: Result | None) -> list[float]:
    verdicts = (audit(study, result) for result in results if result)
    return [verdict.cost for verdict in verdicts if verdict.valid and verdict.cost is not None]
