"""Minimises a sum of curves subject to linear equations, with HiGHS's dual simplex.

HiGHS gets a new programme every time. It would factorise afresh after any change of shape anyway,
and the basis carries over all the same. It is kept by variable, not by segment, so that it
survives a change of the curves with its duals nearly intact.
"""

from dataclasses import dataclass

import highspy
import numpy as np
from highspy import HighsBasisStatus, HighsModelStatus
from scipy.sparse import csc_array

from tieline.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.program import INFEASIBLE, InfeasibleError, SolverError, load_highs

_STATUS = np.array([HighsBasisStatus.kLower, HighsBasisStatus.kBasic], dtype=object)
_WARM = {"presolve": "off", "solver": "simplex", "simplex_scale_strategy": "0"}
# What to try in turn, from scratch, when that ends without an optimum. Changes accumulate.
_RETRIES = ({"simplex_scale_strategy": "2"}, {"presolve": "on"}, {"solver": "ipm"})
_MOST_PIVOTS_A_ROW = 20


@dataclass(frozen=True)
class Separable:
    """Minimise `curves` subject to matrix @ values = rhs."""

    curves: Curves
    matrix: csc_array
    rhs: Floats
    slacks: Ints  # for each row, a variable that is in no other


@dataclass(frozen=True)
class Vertex:
    """A basic solution."""

    values: Floats
    basic: Bools
    duals: Floats


class Simplex:
    """One HiGHS, used again and again."""

    def __init__(self) -> None:
        self._highs = load_highs(highspy.HighsLp())

    def solve(
        self, programme: Separable, basic: Bools, prices: Floats, money_unit: float
    ) -> Vertex:
        """Return an optimum. Start from the basis `basic`, whose duals give about `prices`."""
        curves = programme.curves
        # Each segment is measured away from the best response, so all start at their lower bounds.
        origin = curves.best_response(prices)
        sign = np.where(curves.slope < prices[curves.variable], -1.0, 1.0)
        self._load(programme, origin, sign, money_unit)
        is_basic = np.zeros(len(sign), np.int64)
        is_basic[_nearest_segments(curves, prices)[basic]] = 1
        self._set_basis(is_basic, len(programme.rhs))
        self._run()

        solution = self._highs.getSolution()
        moves = np.add.reduceat(sign * np.array(solution.col_value), curves.first)
        _, members = self._highs.getBasicVariables()  # type: ignore[attr-defined]
        basic = np.zeros_like(basic)
        basic[curves.variable[members[members >= 0]]] = True
        basic[programme.slacks[-1 - members[members < 0]]] = True
        return Vertex(origin + moves, basic, np.array(solution.row_dual) * money_unit)

    def _load(self, programme: Separable, origin: Floats, sign: Floats, money_unit: float) -> None:
        curves = programme.curves
        matrix = programme.matrix[:, curves.variable]
        rhs = programme.rhs - programme.matrix @ origin
        status = self._highs.passModel(
            len(sign),
            len(rhs),
            matrix.nnz,
            int(highspy.MatrixFormat.kColwise),
            int(highspy.ObjSense.kMinimize),
            0.0,
            sign * curves.slope / money_unit,
            np.zeros(len(sign)),
            curves.end - curves.start,
            rhs,
            rhs,
            matrix.indptr,
            matrix.indices,
            matrix.data * sign.repeat(np.diff(matrix.indptr)),
            np.zeros(len(sign), np.int32),
        )
        if status == highspy.HighsStatus.kError:
            raise SolverError("HiGHS rejected the master programme")

    def _set_basis(self, is_basic: Ints, rows: int) -> None:
        basis = highspy.HighsBasis()
        basis.col_status = _STATUS[is_basic].tolist()
        basis.row_status = [HighsBasisStatus.kLower] * rows
        basis.alien = bool(is_basic.sum() != rows)
        self._highs.setBasis(basis)

    def _run(self) -> None:
        most_pivots = _MOST_PIVOTS_A_ROW * self._highs.getNumRow()
        self._highs.setOptionValue("simplex_iteration_limit", most_pivots)
        verdicts = []
        for options in (_WARM, *_RETRIES):
            for name, value in options.items():
                self._highs.setOptionValue(name, value)
            self._highs.run()
            verdicts.append(self._highs.getModelStatus())
            if verdicts[-1] == HighsModelStatus.kOptimal:
                return
            self._highs.clearSolver()
        if sum(verdict in INFEASIBLE for verdict in verdicts) > 1:
            raise InfeasibleError
        raise SolverError(f"HiGHS ended with {', '.join(verdict.name for verdict in verdicts)}")


def _nearest_segments(curves: Curves, prices: Floats) -> Ints:
    """Return each variable's segment whose slope is nearest its price."""
    stop = curves.first_unprofitable(prices)
    below, above = np.maximum(stop - 1, curves.first), np.minimum(stop, curves.last)
    return np.where(2 * prices < curves.slope[below] + curves.slope[above], below, above)
