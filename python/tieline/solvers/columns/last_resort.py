"""HiGHS, from scratch, for a programme on which our own simplex finds no optimum."""

import highspy
import numpy as np
from highspy import HighsModelStatus
from scipy.sparse import csc_array

from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.program import INFEASIBLE, InfeasibleError, SolverError, load_highs, run_highs

# What to try in turn. Changes accumulate.
_ATTEMPTS = ({"presolve": "off", "solver": "simplex"}, {"presolve": "on"}, {"solver": "ipm"})
_MOST_PIVOTS_A_ROW = 20


def solve_with_highs(programme: Separable, money_unit: float) -> Vertex:
    """Return an optimum, with a column for each segment of the curves."""
    curves = programme.curves
    # Each segment is measured from the point nearest zero, so that no huge terms have to cancel.
    origin = np.clip(0, curves.start[curves.first], curves.end[curves.last])
    reached = np.clip(origin[curves.variable], curves.start, curves.end)
    height, start, index, value = programme.matrix
    matrix = csc_array((value, index, start), shape=(height, len(origin)))[:, curves.variable]

    model = highspy.HighsLp()
    model.num_row_, model.num_col_ = matrix.shape
    model.col_cost_ = curves.slope / money_unit
    model.col_lower_, model.col_upper_ = curves.start - reached, curves.end - reached
    model.row_lower_ = model.row_upper_ = programme.rhs - programme.matrix.times(origin)
    entries = model.a_matrix_
    entries.start_, entries.index_, entries.value_ = matrix.indptr, matrix.indices, matrix.data
    highs = load_highs(model)
    _run(highs)

    solution = highs.getSolution()
    moves = np.add.reduceat(np.array(solution.col_value), curves.first)
    _, members = highs.getBasicVariables()  # type: ignore[attr-defined]
    basic = np.zeros(len(origin), np.bool_)
    basic[curves.variable[members[members >= 0]]] = True
    basic[programme.slacks[-1 - members[members < 0]]] = True
    return Vertex(origin + moves, basic, np.array(solution.row_dual) * money_unit)


def _run(highs: highspy.Highs) -> None:
    highs.setOptionValue("simplex_iteration_limit", _MOST_PIVOTS_A_ROW * highs.getNumRow())
    verdicts = []
    for options in _ATTEMPTS:
        for name, value in options.items():
            highs.setOptionValue(name, value)
        run_highs(highs)
        verdicts.append(highs.getModelStatus())
        if verdicts[-1] == HighsModelStatus.kOptimal:
            return
        highs.clearSolver()
    if sum(verdict in INFEASIBLE for verdict in verdicts) > 1:
        raise InfeasibleError
    raise SolverError(f"HiGHS ended with {', '.join(verdict.name for verdict in verdicts)}")
