"""A frozen plan beside a measurement that lay ahead of it, by the rules of docs/absence.md."""

from collections.abc import Sequence
from dataclasses import replace

from tests.chains.history import History, Period
from tests.chains.limits import violations
from tests.chains.problem import Problem, problem_of
from tests.chains.system import PERIODS


def cannot_follow(
    problem: Problem, base: History, area: str, planned: Sequence[Period]
) -> set[str]:
    """The limits that the area's plan breaks only once such measurements are counted."""
    return {*violations(_counted(problem, base, area), planned)} - {*violations(problem, planned)}


def as_begun(problem: Problem, base: History, planned: Sequence[Period]) -> Problem:
    """A tail starts from the plan before it. If it cannot, it starts from the real state."""
    periods = problem.periods
    real = problem_of(problem.system, base, periods.stop - PERIODS, PERIODS - len(periods))
    is_real = {*violations(real, planned)} < {*violations(problem, planned)}
    return real if is_real else problem


def may_be_unfit(problem: Problem, base: History, area: str) -> bool:
    """Nobody can read a tail before it is published, so any departure may rule out that."""
    if planned := base.periods[problem.periods.start :]:
        return bool(cannot_follow(problem, base, area, planned))
    return _counted(problem, base, area) != problem


def _counted(problem: Problem, base: History, area: str) -> Problem:
    system, periods = problem.system, problem.periods
    ahead = range(base.offset + base.first + 1, periods.start + 1)
    measured = {
        name
        for name, stated in system.measurements.items()
        if system.owner(name) == area and any(m.period in ahead and not m.withdrawn for m in stated)
    }
    real = problem_of(system, base, periods.stop - PERIODS, PERIODS - len(periods))
    return replace(
        problem,
        units=problem.units | {n: unit for n, unit in real.units.items() if n in measured},
        stores=problem.stores | {n: store for n, store in real.stores.items() if n in measured},
    )
