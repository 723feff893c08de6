"""Branch and bound on a copy of a linear programme, which keeps its own basis for later solves."""

from typing import NamedTuple

import highspy
import numpy as np
from highspy import HighsModelStatus as Status

from tieline.common.arrays import Floats, Ints
from tieline.solvers.program import (
    INFEASIBLE,
    InfeasibleError,
    Program,
    SolverError,
    as_highs_indices,
    load_highs,
    run_highs,
)

# HiGHS closes most areas' searches ten times sooner without these, so they get the second try.
_THOROUGH = (
    "mip_allow_restart",
    "mip_heuristic_run_feasibility_jump",
    "mip_heuristic_run_rens",
    "mip_heuristic_run_rins",
    "mip_heuristic_run_root_reduced_cost",
)
_WHOLE, _EXACT = 1e-6, 1e-10


class Found(NamedTuple):
    """Every variable's value, and by how much money that may miss the optimum."""

    values: Floats
    gap: float
    timed_out: bool


class Search:
    """Minimises a programme with some variables whole, to a proven relative gap."""

    def __init__(self, program: Program, integers: Ints, gap: float) -> None:
        self._program, self._integers, self._gap = program, as_highs_indices(integers), gap

    def run(self, limit_s: float, start: Floats | None) -> Found:
        """Begin from these whole numbers, if any. Raise InfeasibleError if there is no solution."""
        highs = self._copy(limit_s / 2)
        if start is not None:
            _adopt(highs, self._within(start, start, np.inf), np.inf)
        run_highs(highs)
        if highs.getModelStatus() == Status.kTimeLimit:
            # In a large model HiGHS may still be at the relaxation, whose basis we have.
            relaxed = self._program.solve().values[self._integers]
            near = self._within(np.floor(relaxed + _WHOLE), np.ceil(relaxed - _WHOLE), limit_s / 2)
            _adopt(highs, near, _objective(highs))
            for option in _THOROUGH:
                highs.setOptionValue(option, True)
            run_highs(highs)
        if highs.getModelStatus() in INFEASIBLE:
            raise InfeasibleError
        if not highs.getSolution().value_valid:  # To start again would lose the tree.
            highs.setOptionValue("time_limit", np.inf)
            highs.setOptionValue("mip_max_improving_sols", 1)
            run_highs(highs)
        return self._read(highs)

    def _read(self, highs: highspy.Highs) -> Found:
        status, unit = highs.getModelStatus(), self._program.money_unit
        if status in INFEASIBLE:
            raise InfeasibleError
        if not highs.getSolution().value_valid:
            raise SolverError(f"HiGHS ended with {status.name}")
        bound, timed_out = highs.getInfo().mip_dual_bound * unit, status != Status.kOptimal
        if timed_out:  # It may not even have proved what the relaxation does.
            bound = max(bound, self._program.solve().objective)
        found = np.array(highs.getSolution().col_value)[self._integers]
        # A unit that is on by a millionth may have an output, which rounding would leave behind.
        if np.abs(found - (whole := found.round())).max() > _EXACT:
            exact = self._within(whole, whole, np.inf)
            highs = exact if exact.getSolution().value_valid else highs
        gap = max(_objective(highs) * unit - bound, 0)
        return Found(np.array(highs.getSolution().col_value), gap, timed_out)

    def _within(self, lower: Floats, upper: Floats, limit_s: float) -> highspy.Highs:
        """Search between these whole numbers. Around a relaxation that is RENS (Berthold 2014)."""
        highs = self._copy(limit_s)
        highs.changeColsBounds(len(self._integers), self._integers, lower, upper)
        run_highs(highs)
        return highs

    def _copy(self, limit_s: float) -> highspy.Highs:
        highs = load_highs(self._program.highs.getLp())
        kinds = np.full(len(self._integers), highspy.HighsVarType.kInteger)
        highs.changeColsIntegrality(len(kinds), self._integers, kinds)
        highs.setOptionValue("mip_rel_gap", self._gap)
        highs.setOptionValue("time_limit", limit_s)
        for option in _THOROUGH:
            highs.setOptionValue(option, False)
        return highs


def _objective(highs: highspy.Highs) -> float:
    return highs.getInfo().objective_function_value if highs.getSolution().value_valid else np.inf


def _adopt(highs: highspy.Highs, other: highspy.Highs, incumbent: float) -> None:
    if _objective(other) < incumbent:
        highs.setSolution(other.getSolution())
