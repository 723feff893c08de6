"""The central solve: all of a study's areas in one model, which no real operator could build.

It is the reference that tests and benchmarks hold Tieline's schedules against.
"""

import time
from contextlib import suppress
from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from tieline.area.assemble import assemble_plan
from tieline.area.build import build_problem
from tieline.area.inputs import AreaInputs
from tieline.area.plan import Plan
from tieline.area.problem import AreaProblem, InfeasibleAreaError
from tieline.arrays import Bools, Floats
from tieline.solvers.plain.joint import JointModel, JointSolution
from tieline.solvers.plain.search import Effort
from tieline.solvers.program import InfeasibleError, TimeLimitError
from tieline.solvers.relaxation import FREE, Fixings
from tieline.study import InputError, Result, Study


class Outcome(StrEnum):
    """Why a central solve ended."""

    SOLVED = "solved"  # proven within the gap that was asked for
    TIME_LIMIT = "time_limit"  # with the best schedule so far, if there is one
    RELAXED = "relaxed"  # only the bound was asked for
    INFEASIBLE_RELAXATION = "infeasible_relaxation"  # even if units could be partly on
    INFEASIBLE_INTEGERS = "infeasible_integers"  # only because they cannot


@dataclass(frozen=True)
class CentralSolution:
    """What a central solve found and proved."""

    outcome: Outcome
    bound: float | None = None  # no schedule costs less; None if infeasible or too soon to say
    cost: float | None = None
    result: Result | None = None  # has no version, like a what-if

    @property
    def gap(self) -> float | None:
        """How far the cost can be above the optimum, as a fraction of the cost."""
        if self.cost is None or self.bound is None:
            return None
        return (self.cost - self.bound) / (abs(self.cost) or 1)


def solve_central(
    study: Study,
    time_limit_s: float = 600,
    gap: float = 1e-4,
    threads: int = 1,
    *,
    start: Result | None = None,
) -> CentralSolution:
    """Find the cheapest schedule for a study, with the scenario that it was loaded with.

    `start` is an earlier result whose commitment the search begins from. Dispatching the best
    commitment comes on top of the time limit.
    """
    deadline = time.monotonic() + time_limit_s
    try:
        problems = _problems(study)
        model = JointModel(problems)
        suggestion = _commitment_of(start, problems) if start else None
        relaxed = model.solve(model.nothing_fixed(), deadline - time.monotonic())
    except (InfeasibleAreaError, InfeasibleError):
        return CentralSolution(Outcome.INFEASIBLE_RELAXATION)
    except TimeLimitError:
        return CentralSolution(Outcome.TIME_LIMIT)

    if suggestion is None:
        with suppress(InfeasibleError):
            effort = Effort((deadline - time.monotonic()) / 2, gap / 2, threads)
            suggestion = model.commit(_fix_whole_units(relaxed.on), effort).on
    try:
        effort = Effort(deadline - time.monotonic(), gap, threads)
        found = model.commit(model.nothing_fixed(), effort, suggestion)
    except InfeasibleError:
        return CentralSolution(Outcome.INFEASIBLE_INTEGERS)
    bound = max(found.bound, relaxed.cost)
    if found.on is None:
        return CentralSolution(Outcome.TIME_LIMIT, bound)
    best = model.solve(found.on.astype(np.int8))
    outcome = (
        Outcome.SOLVED if best.cost - bound <= (gap + 1e-9) * abs(best.cost) else Outcome.TIME_LIMIT
    )
    return CentralSolution(
        outcome, min(bound, best.cost), best.cost, _result(study, problems, best)
    )


def relax_central(study: Study, time_limit_s: float = 600) -> CentralSolution:
    """Solve only the relaxation, in which units may be partly on, for its bound."""
    try:
        model = JointModel(_problems(study))
        return CentralSolution(
            Outcome.RELAXED, model.solve(model.nothing_fixed(), time_limit_s).cost
        )
    except (InfeasibleAreaError, InfeasibleError):
        return CentralSolution(Outcome.INFEASIBLE_RELAXATION)
    except TimeLimitError:
        return CentralSolution(Outcome.TIME_LIMIT)


def _fix_whole_units(on: Floats) -> Fixings:
    """Fix each unit that is wholly on or off in every period, and leave the others free."""
    is_whole = (np.abs(on - on.round()) < 1e-6).all(axis=1, keepdims=True)
    return np.where(is_whole, on.round(), FREE).astype(np.int8)


def _problems(study: Study) -> dict[str, AreaProblem]:
    return {area: build_problem(AreaInputs.from_study(study, area)) for area in study.areas}


def _commitment_of(result: Result, problems: dict[str, AreaProblem]) -> Bools:
    """Read which units are on. One that the result lacks, as after a scenario, is off."""
    tables = []
    for area, problem in problems.items():
        if area not in result.plan_json:
            raise InputError(f"dispatch/{area}.json", "", "is missing from the starting result")
        thermal = Plan.from_json(area, problem.periods, result.plan_json[area]).thermal
        on = np.zeros((len(problem.units), problem.periods), bool)
        for row, unit in enumerate(problem.units):
            on[row] = thermal[unit.name].on if unit.name in thermal else False
        tables.append(on)
    return np.vstack(tables)


def _result(study: Study, problems: dict[str, AreaProblem], solution: JointSolution) -> Result:
    plans = {
        area: assemble_plan(AreaInputs.from_study(study, area), problem, solution.areas[area])
        for area, problem in problems.items()
    }
    flows_mw = {name: plans[tie.from_area].flows_mw[name] for name, tie in study.grid.ties.items()}
    return Result(None, flows_mw, {area: plan.to_json() for area, plan in plans.items()})
