"""Assembly of a sparse linear programme from whole tables of variables and rows at a time."""

from collections.abc import Callable
from dataclasses import dataclass, field

import highspy
import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse

from tieline.common.arrays import Floats, Ints

Shape = int | tuple[int, ...]
LazyRows = tuple[sparse.csr_array, Floats]
"""Rows in terms of all variables, and their upper limits."""


@dataclass
class _Ranges:
    """The bounds of all variables, or of all rows."""

    count: int = 0
    lower: list[Floats] = field(default_factory=list)
    upper: list[Floats] = field(default_factory=list)

    def extend(self, shape: Shape, lower: ArrayLike, upper: ArrayLike) -> Ints:
        self.lower.append(spread(lower, shape))
        self.upper.append(spread(upper, shape))
        first, self.count = self.count, self.count + len(self.lower[-1])
        return np.arange(first, self.count).reshape(shape)

    def table(self) -> Floats:
        return np.array([np.concatenate(self.lower), np.concatenate(self.upper)])


class Builder:
    """Hands out arrays of indices for variables and rows. Every argument broadcasts."""

    def __init__(self) -> None:
        # Each is shown the values of a solution, and gives the rows left out that those break.
        self.lazy_sources: list[Callable[[Floats], LazyRows]] = []
        self._variables = _Ranges()
        self._rows = _Ranges()
        self._costs: list[Floats] = []
        self._entries: list[tuple[Ints, Ints, Floats]] = []

    def variables(
        self, shape: Shape, lower: ArrayLike = 0, upper: ArrayLike = np.inf, cost: ArrayLike = 0
    ) -> Ints:
        """Add a table of variables."""
        self._costs.append(spread(cost, shape))
        return self._variables.extend(shape, lower, upper)

    def rows(self, shape: Shape, lower: ArrayLike = -np.inf, upper: ArrayLike = np.inf) -> Ints:
        """Add a table of rows, empty until `add` fills them."""
        return self._rows.extend(shape, lower, upper)

    def add(self, rows: Ints, variables: Ints, coefficient: ArrayLike = 1) -> None:
        """Add `coefficient * variables` to `rows`. Repeated entries are summed."""
        shape = np.broadcast(rows, variables, coefficient).shape
        places = np.empty((2, *shape), np.int64)
        places[0], places[1] = rows, variables
        self._entries.append((places[0].ravel(), places[1].ravel(), spread(coefficient, shape)))

    def add_lagged(
        self, rows: Ints, variables: Ints, lags: ArrayLike, coefficients: ArrayLike = 1
    ) -> None:
        """Add `coefficients[i] * variables[t - lags[i]]` to `rows[t]`, wherever that exists."""
        earlier = np.arange(len(rows)) - np.reshape(lags, (-1, 1))
        which, now = np.nonzero((earlier >= 0) & (earlier < len(variables)))
        self.add(
            rows[now], variables[earlier[which, now]], spread(coefficients, len(earlier))[which]
        )

    def costs(self) -> Floats:
        """Return the cost of every variable."""
        return np.concatenate(self._costs)

    @property
    def shape(self) -> tuple[int, int]:
        """The rows and the variables so far."""
        return self._rows.count, self._variables.count

    def limits(self) -> tuple[Floats, Floats]:
        """Return [(lower, upper), row] and [(lower, upper), variable]."""
        return self._rows.table(), self._variables.table()

    def matrix(self) -> sparse.csc_array:
        rows, variables, coefficients = map(np.concatenate, zip(*self._entries, strict=True))
        matrix = sparse.csc_array((coefficients, (rows, variables)), shape=self.shape)
        matrix.eliminate_zeros()
        return matrix

    def assemble(self, money_unit: float) -> highspy.HighsLp:
        """Return the programme as HiGHS takes it, with costs counted in `money_unit`."""
        lp, matrix = highspy.HighsLp(), self.matrix()
        lp.num_row_, lp.num_col_ = self.shape
        lp.col_cost_ = self.costs() / money_unit
        (lp.row_lower_, lp.row_upper_), (lp.col_lower_, lp.col_upper_) = self.limits()
        lp.a_matrix_.start_ = matrix.indptr
        lp.a_matrix_.index_ = matrix.indices
        lp.a_matrix_.value_ = matrix.data
        return lp


def spread(values: ArrayLike, shape: Shape) -> Floats:
    """Return a flat copy of `values`, broadcast to `shape`."""
    return np.full(shape, values, dtype=np.float64).ravel()
