"""Branch and bound on a copy of a programme, which keeps its own basis for later solves."""

import time
from dataclasses import dataclass, replace

import highspy
import numpy as np
from highspy import HighsModelStatus as Status

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.plain.switching import Switching
from tieline.solvers.program import (
    INFEASIBLE,
    InfeasibleError,
    Program,
    SolverError,
    as_highs_indices,
    load_highs,
    run_highs,
)


@dataclass(frozen=True)
class Effort:
    """A search ends at the time limit, or once it is proven within `gap` of the optimum."""

    time_limit_s: float
    gap: float  # a fraction of the objective
    threads: int = 1
    enough: float = 0  # a gap in money at which it ends too
    # The relaxation is nearly whole. Presolving and a first heuristic would take most of the time.
    is_tight: bool = False


@dataclass(frozen=True)
class Commitment:
    """The best that a search found, and how much better any could be."""

    on: Bools | None  # [unit, period]; None if it found none
    objective: float  # infinite if it found none
    bound: float  # proven; minus infinity if it had no time to prove any
    timed_out: bool = False
    values: Floats | None = None  # of all variables


def search(
    program: Program,
    switching: Switching,
    effort: Effort,
    start: Bools | None = None,
    other_integers: Ints | None = None,
) -> Commitment:
    """Minimise over integral commitments, beginning from `start`, or raise InfeasibleError."""
    on = switching.on
    integers = np.array([on, switching.starts, switching.stops]).ravel()
    if other_integers is not None:
        integers = np.append(integers, other_integers)
    if integers.size == 0:  # HiGHS would report no bound
        best = program.solve()
        nobody = np.zeros(on.shape, bool)
        return Commitment(nobody, best.objective, best.objective, values=best.values)

    deadline = time.monotonic() + effort.time_limit_s
    suggestion = None if start is None else _dispatch(program, on, start)
    while True:
        highs = _load_milp(program, integers, effort)
        if suggestion is not None:
            highs.setSolution(suggestion)
        run_highs(highs)
        found = _read(highs, on, program.money_unit)
        if found.on is None or found.values is None or not program.add_broken_rows(found.values):
            return found
        suggestion = _dispatch(program, on, found.on) or suggestion
        effort = replace(effort, time_limit_s=deadline - time.monotonic())


def _load_milp(program: Program, integers: Ints, effort: Effort) -> highspy.Highs:
    """Return a HiGHS that holds a copy of `program` in which these variables are integral."""
    highs = load_highs(program.highs.getLp(), effort.threads)
    highs.setOptionValue("time_limit", max(float(effort.time_limit_s), 0.0))
    highs.setOptionValue("mip_rel_gap", float(effort.gap))
    if effort.enough:
        highs.setOptionValue("mip_abs_gap", float(effort.enough / program.money_unit))
    if effort.is_tight:
        highs.setOptionValue("presolve", "off")
        highs.setOptionValue("mip_heuristic_run_feasibility_jump", False)
    kinds = np.full(len(integers), highspy.HighsVarType.kInteger.value, np.uint8)
    highs.changeColsIntegrality(len(integers), as_highs_indices(integers), kinds)
    return highs


def _dispatch(program: Program, on: Ints, start: Bools) -> highspy.HighsSolution | None:
    """Dispatch a start. HiGHS would do so itself, but drops it if time runs short."""
    values = start.ravel().astype(np.float64)
    while True:
        dispatcher = load_highs(program.highs.getLp())
        dispatcher.changeColsBounds(on.size, as_highs_indices(on), values, values)
        run_highs(dispatcher)
        if dispatcher.getModelStatus() != Status.kOptimal:
            return None
        solution = highspy.HighsSolution()  # without rows, of which there may come more
        solution.col_value = dispatcher.getSolution().col_value
        if not program.add_broken_rows(np.array(solution.col_value)):
            return solution


def _read(highs: highspy.Highs, on: Ints, money_unit: float) -> Commitment:
    status, info = highs.getModelStatus(), highs.getInfo()
    if status in INFEASIBLE:
        raise InfeasibleError
    if status not in (Status.kOptimal, Status.kTimeLimit):
        raise SolverError(f"HiGHS ended its search with {status.name}")
    bound, timed_out = info.mip_dual_bound * money_unit, status == Status.kTimeLimit
    if info.primal_solution_status != highspy.SolutionStatus.kSolutionStatusFeasible:
        return Commitment(None, np.inf, bound, timed_out)
    values = np.array(highs.getSolution().col_value)
    return Commitment(
        values[on] > 0.5, info.objective_function_value * money_unit, bound, timed_out, values
    )
