"""The dual's Hessian, A diag(give) A', which follows the variables as they come free or stick.

Its rows are in order of period. Each period's begin with its *links*, such as ramps, which also
have variables of the period before. So the matrix is a band of about one period's rows.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.interior import skyline
from tieline.solvers.columns.interior.skyline import Skyline
from tieline.solvers.columns.lanes import WIDTH, less, load, store
from tieline.solvers.columns.newton.programme import Programme
from tieline.solvers.columns.sparse import Sparse


class _Columns(NamedTuple):
    """The programme's matrix, with each row at its position in the band."""

    direct: Sparse
    node: Ints  # [variable], or -1
    period: Ints
    factors: Floats  # [node, kind]
    first_dense: Ints  # [period + 1], among the next three, which are by dense row
    position: Ints
    kind: Ints
    offset: Floats


class Hessian:
    """It has `least` on its diagonal, which keeps it definite."""

    def __init__(self, programme: Programme, least: float) -> None:
        (direct, feeding, place, factors, _), dense = programme.matrix, programme.dense
        periods, height = programme.periods, direct.height
        node, period = np.full((2, direct.width), -1)
        node[feeding], period[feeding] = np.divmod(place, periods)
        of_row, is_link = np.zeros(height, np.int64), np.ones(height, np.bool_)
        np.maximum.at(of_row, direct.row, period.repeat(np.diff(direct.start)))
        of_row[dense.row], is_link[dense.row] = dense.period, False
        is_link[periods : 2 * periods] = True  # the reserves

        self._order = order = np.argsort(2 * of_row - is_link, kind="stable")
        position = np.empty(height, np.int64)
        position[order] = np.arange(height)
        begins = np.searchsorted(of_row[order], (of_row - is_link)[order])
        self._sum, self._factor = Skyline.sized(begins), Skyline.sized(begins)
        rows = np.arange(len(self._sum.origin))
        self._sum.value[:] = 0
        self._sum.value[self._sum.origin + WIDTH * rows] = least

        by_period = np.argsort(dense.period, kind="stable")
        self._columns = _Columns(
            direct._replace(row=position[direct.row].astype(np.uint32)),
            node,
            period,
            np.ascontiguousarray(factors.T),
            np.searchsorted(dense.period[by_period], np.arange(periods + 1)),
            position[dense.row[by_period]],
            dense.kind[by_period],
            dense.offset[by_period],
        )
        self._give, self._is_factorised = np.zeros(direct.width), False
        self._vector, self._listed = np.zeros(len(rows)), np.zeros(len(rows), np.int64)

    def solve(self, give: Floats, rhs: Floats) -> Floats:
        """`give` is how far each variable follows its price."""
        changed, vector = np.flatnonzero(give != self._give), self._vector
        if len(changed) or not self._is_factorised:
            vector[:] = 0
            _add_products(
                self._columns, changed, give - self._give, vector, self._listed, self._sum
            )
            self._give, self._is_factorised, self._factor.value[:] = give, True, self._sum.value
            skyline.factorise(self._factor)
        vector[: len(rhs)] = rhs[self._order]
        skyline.solve(self._factor, vector)
        solution = np.empty_like(rhs)
        solution[self._order] = vector[: len(rhs)]
        return solution


@compiled
def _add_products(
    columns: _Columns, variables: Ints, weights: Floats, column: Floats, listed: Ints, to: Skyline
) -> None:
    """Add each variable's column times itself. `column` is zero, and is left so."""
    direct = columns.direct
    for j in variables:
        low, high = len(column), 0
        for e in range(direct.start[j], direct.start[j + 1]):
            i = int(direct.row[e])
            column[i], low, high = direct.value[e], min(low, i), max(high, i)
        if columns.node[j] >= 0:
            factors, t = columns.factors[columns.node[j]], columns.period[j]
            for r in range(columns.first_dense[t], columns.first_dense[t + 1]):
                i = columns.position[r]
                column[i] += factors[columns.kind[r]] + columns.offset[r] * factors[-1]
                low, high = min(low, i), max(high, i)
        count = 0
        for top in range(low // WIDTH * WIDTH, high + 1, WIDTH):
            before = count
            for i in range(top, top + WIDTH):
                listed[count] = i
                count += column[i] != 0
            if count > before:
                part, origin = load(column, top), to.origin[top]
                for i in listed[:count]:
                    at = origin + WIDTH * i
                    store(to.value, at, less(load(to.value, at), part, -weights[j] * column[i]))
        for i in listed[:count]:
            column[i] = 0.0
