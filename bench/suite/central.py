"""Reference figures from solves that see every area, which go into best_known.json."""

import argparse
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from tieline.area.model.inputs import AreaInputs
from tieline.generate import Day
from tieline.generate.files import ROTA
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.study import Result, Study, load_study

from bench.rehearsal import Setting, build_negotiator, rehearse
from bench.suite import best_known
from bench.suite.best_known import Finding
from bench.suite.cases import Case, add_case_options, chosen_cases, in_parallel, study_key
from bench.suite.command import PROCESSOR_LIMIT_S

GAP = 2e-4


def add_options(parser: argparse.ArgumentParser) -> None:
    add_case_options(parser)
    parser.add_argument("--time-limit", type=float, default=60, help="0 for no central search")


def main(arguments: argparse.Namespace) -> int:
    # Kinds that differ only in their floors and deadlines share their studies.
    solvable = (case for case in chosen_cases(arguments) if case.kind.day is not Day.SHORTAGE)
    cases = {
        (case.kind.day, case.kind.units, case.kind.loops, case.seed): case for case in solvable
    }
    with TemporaryDirectory(prefix="tieline-suite-") as scratch:
        setting = Setting(build_negotiator(Path(scratch)), processor_limit_s=PROCESSOR_LIMIT_S)
        work = partial(solve, setting=setting, search_s=arguments.time_limit)
        for finding in in_parallel(work, [*cases.values()], arguments.jobs):
            best_known.record([finding])
    return 0


def solve(case: Case, setting: Setting, search_s: float) -> list[Finding]:
    """Search from the method's own schedule, since a large study may yield none in the time."""
    study = load_study(folder := case.folder())
    if study.own_solvers:
        from tests.catalogue.mixed_study import MixedStudy

        with TemporaryDirectory(prefix="tieline-suite-") as scratch:
            solved = MixedStudy(Path(scratch), case.settings, 1).central(time_limit_s=search_s)
        costs = [solved.cost]
        bound: float | None = solved.bound
    else:
        start = rehearse(_made_easier(folder, case.settings.day), setting).result
        central = solve_central(study, search_s, GAP, start=start)
        costs, bound = _valid_costs(study, start, central.result), central.bound
    known = ({"cost": min(costs)} if costs else {}) | ({} if bound is None else {"bound": bound})
    print(case.settings.day, case.settings.generators, case.seed, known, flush=True)
    return [(study_key(folder), known)]


def _made_easier(folder: Path, day: Day) -> Study:
    """The study with some choices made by hand. Its schedules still fit the study itself."""
    study = load_study(folder, ROTA if day is Day.RIVAL_STATIONS else "")
    if day is not Day.OPEN_BORDERS:
        return study
    files = (AreaInputs.from_study(study, area).file for area in study.areas)
    most_mw, ties = max(file.demand.max() for file in files) / 2, {}
    for name, tie in study.grid.ties.items():
        limits = {
            key: getattr(tie, key).clip(max=most_mw) for key in ("limit_mw", "reverse_limit_mw")
        }
        ties[name] = tie.model_copy(update=limits)
    return replace(study, grid=study.grid.model_copy(update={"ties": ties}))


def _valid_costs(study: Study, *results: Result | None) -> list[float]:
    verdicts = (audit(study, result) for result in results if result)
    return [verdict.cost for verdict in verdicts if verdict.valid and verdict.cost is not None]
