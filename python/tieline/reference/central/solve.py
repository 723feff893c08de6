"""The cheapest schedule for a study, with a proof of how much cheaper any could be."""

import time
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import study_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.common.arrays import Bools, Floats
from tieline.reference.central.by_area import Relaxed, relax_by_area
from tieline.solvers.plain.joint import JointLimit, JointModel, JointSolution
from tieline.solvers.plain.search import Commitment, Effort
from tieline.solvers.problem import AreaProblem, InfeasibleAreaError
from tieline.solvers.program import InfeasibleError, TimeLimitError
from tieline.solvers.relaxation import FREE, Fixings
from tieline.study import InputError, Result, Study

# The largest study whose relaxation is solved as one linear programme: 300 units for 48 periods.
MOST_UNIT_PERIODS_IN_ONE = 15_000


class Outcome(StrEnum):
    """Why a central solve ended."""

    SOLVED = "solved"  # proven within the gap that was asked for
    TIME_LIMIT = "time_limit"  # with the best schedule so far, if there is one
    RELAXED = "relaxed"  # only the bound was asked for
    INFEASIBLE_RELAXATION = "infeasible_relaxation"  # even if units could be partly on
    INFEASIBLE_INTEGERS = "infeasible_integers"  # the relaxation was not shown to be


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
        problems, limits = _problems(study), joint_limits(study)
        suggestion = _commitment_of(start, problems) if start else None
        relaxed = _relax(problems, limits, deadline - time.monotonic())
    except (InfeasibleAreaError, InfeasibleError):
        return CentralSolution(Outcome.INFEASIBLE_RELAXATION)
    except TimeLimitError:
        return CentralSolution(Outcome.TIME_LIMIT)

    model = JointModel(problems, limits)
    try:
        effort = Effort(deadline - time.monotonic(), gap, threads)
        found = _search_outwards(model, relaxed, effort, suggestion)
    except InfeasibleError:
        return CentralSolution(_why_infeasible(model, deadline - time.monotonic()))
    if found.on is None:
        return CentralSolution(Outcome.TIME_LIMIT, found.bound)
    best = model.dispatch(found)
    return CentralSolution(
        Outcome.SOLVED if _is_within(gap, best.cost, found.bound) else Outcome.TIME_LIMIT,
        bound=min(found.bound, best.cost),
        cost=best.cost,
        result=_result(study, problems, best),
    )


def relax_central(study: Study, time_limit_s: float = 600) -> CentralSolution:
    """Solve only the relaxation, in which units may be partly on, for its bound."""
    try:
        relaxed = _relax(_problems(study), joint_limits(study), time_limit_s)
        return CentralSolution(Outcome.RELAXED, relaxed.bound)
    except (InfeasibleAreaError, InfeasibleError):
        return CentralSolution(Outcome.INFEASIBLE_RELAXATION)
    except TimeLimitError:
        return CentralSolution(Outcome.TIME_LIMIT)


def joint_limits(study: Study, from_period: int = 0) -> list[JointLimit]:
    """A tie's flow is the export of the area that it is from."""
    grid = study.grid
    return [
        JointLimit(
            {
                (grid.ties[tie].from_area, tie): w[from_period:]
                for tie, w in grid.limit_weights(name).items()
            },
            np.broadcast_to(limit.limit_mw, grid.periods)[from_period:],
        )
        for name, limit in grid.limits.items()
    ]


def _relax(
    problems: dict[str, AreaProblem], limits: list[JointLimit], time_limit_s: float
) -> Relaxed:
    unit_periods = sum(len(problem.units) * problem.periods for problem in problems.values())
    if unit_periods > MOST_UNIT_PERIODS_IN_ONE:
        return relax_by_area(problems, time_limit_s / 2, limits)  # leave time for a search
    model = JointModel(problems, limits)
    solution = model.solve(model.nothing_fixed(), time_limit_s)
    return Relaxed(solution.cost, solution.on)


def _search_outwards(
    model: JointModel, relaxed: Relaxed, effort: Effort, start: Bools | None
) -> Commitment:
    """Search near the relaxation first, where good commitments are, and then everywhere."""
    deadline = time.monotonic() + effort.time_limit_s
    best = Commitment(None, np.inf, relaxed.bound)
    for fixings in _neighbourhoods(relaxed.on):
        if start is not None:
            fixings = np.where(fixings == start, fixings, FREE)
        with suppress(InfeasibleError):
            share = Effort((deadline - time.monotonic()) / 2, effort.gap / 2, effort.threads)
            found = model.commit(fixings, share, start)
            if found.objective < best.objective:
                # Its own bound holds only under these fixings.
                best, start = replace(found, bound=relaxed.bound), found.on
        if best.on is not None and _is_within(effort.gap, best.objective, best.bound):
            return best

    rest = replace(effort, time_limit_s=deadline - time.monotonic())
    found = model.commit(model.nothing_fixed(), rest, start)
    best = min(best, found, key=lambda commitment: commitment.objective)
    return replace(best, bound=max(found.bound, relaxed.bound))


def _neighbourhoods(on: Floats) -> list[Fixings]:
    """Leave free only the periods in which a unit is partly on; then the whole of such units."""
    is_integral = np.abs(on - on.round()) < 1e-6
    return [
        np.where(is_fixed, on.round(), FREE).astype(np.int8)
        for is_fixed in (is_integral, is_integral.all(axis=1, keepdims=True))
    ]


def _is_within(gap: float, cost: float, bound: float) -> bool:
    return cost - bound <= (gap + 1e-9) * abs(cost)


def _why_infeasible(model: JointModel, time_limit_s: float) -> Outcome:
    try:
        with suppress(TimeLimitError):
            model.solve(model.nothing_fixed(), time_limit_s)
    except InfeasibleError:
        return Outcome.INFEASIBLE_RELAXATION
    return Outcome.INFEASIBLE_INTEGERS


def _problems(study: Study) -> dict[str, AreaProblem]:
    return {area: study_problem(study, area) for area in study.areas}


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
    plan_json = {area: plan.to_json() for area, plan in plans.items()}
    return Result(None, flows_mw, plan_json, study.grid.start)
