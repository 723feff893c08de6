"""The programmes that the master solves: a sum of curves, subject to linear equations."""

from dataclasses import dataclass

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.sparse import Sparse


@dataclass(frozen=True)
class Separable:
    """Minimise `curves` subject to matrix @ values = rhs."""

    curves: Curves
    matrix: Sparse
    rhs: Floats
    slacks: Ints  # a variable for each row; together they are a basis
    # [row]: the mean square of what its dual does to the price of a MW. Measuring the simplex's
    # steps in prices, not in duals, halves their number.
    metric: Floats

    def only(self, rows: Bools, variables: Bools, values: Floats) -> "Separable":
        """Leave out the other rows, and hold the other variables at these values."""
        rhs = self.rhs - self.matrix.times(values * ~variables)
        slacks = variables.cumsum()[self.slacks[rows]] - 1
        matrix = self.matrix.only(rows, variables)
        return Separable(self.curves.only(variables), matrix, rhs[rows], slacks, self.metric[rows])


@dataclass(frozen=True)
class Vertex:
    """A basic solution."""

    values: Floats
    basic: Bools
    duals: Floats
    work: int = 0  # of the pivots that led to it, as a Solution counts it
