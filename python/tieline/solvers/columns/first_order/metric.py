"""The inverse of the matrix by which the duals of a coupling's rows move together.

Each period has a block. Most of its rows, the balance and the market flows, are the same in every
period. So they are eliminated once for all, and only the few watched lines remain for each period.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg.lapack import dpotrf, dpotri
from scipy.sparse import csr_array

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, summing_helper
from tieline.solvers.columns.first_order.diagonals import Singles


class DenseRows(NamedTuple):
    """Each row is its kind's in its period, plus a multiple of the last kind's."""

    row: Ints
    kind: Ints
    period: Ints
    offset: Floats

    def take(self, which: Ints) -> "DenseRows":
        return DenseRows._make(field[which] for field in self)

    def matrix(self, rows: int, kinds: int, periods: int) -> csr_array:
        """Return the rows in terms of a flat [kind, period]."""
        moved = np.flatnonzero(self.offset)
        cells = self.kind * periods + self.period, (kinds - 1) * periods + self.period[moved]
        places = np.append(self.row, self.row[moved]), np.concatenate(cells)
        values = np.append(np.ones(len(self.row)), self.offset[moved])
        return csr_array((values, places), (rows, kinds * periods))

    def products(self, gram: Floats) -> Floats:
        """Return [row, row], from [kind, kind], for rows of one period."""
        by_kind = gram[self.kind] + np.outer(self.offset, gram[-1])
        return np.asarray(by_kind[:, self.kind] + np.outer(by_kind[:, -1], self.offset))

    def squares(self, gram: Floats) -> Floats:
        """Return the diagonal of `products`."""
        crossed = 2 * gram[self.kind, -1] + self.offset * gram[-1, -1]
        return np.asarray(gram[self.kind, self.kind] + self.offset * crossed)


class InverseMetric:
    """That of the products of the dense rows in each period, plus a positive diagonal.

    `common`, [kind, period], lists those whose kind and diagonal are the same in all periods.
    """

    def __init__(self, gram: Floats, diagonal: Floats, rows: DenseRows, common: Ints) -> None:
        self._diagonal = (1 / diagonal).astype(np.float32)  # serves the rows that are not dense
        self._common, kinds = rows.row[common], rows.kind[common[:, 0]]
        inverse = _inverse(gram[np.ix_(kinds, kinds)] + np.diag(diagonal[self._common[:, 0]]))
        passed = gram[:, kinds] @ inverse
        left = gram - passed @ gram[kinds]  # the Schur complement
        self._inverse, self._passed = inverse.astype(np.float32), passed.astype(np.float32)

        others = np.delete(np.arange(len(rows.row)), common.ravel())
        rows = rows.take(others[np.argsort(rows.period[others], kind="stable")])
        periods, self._others = common.shape[1], rows.row
        self._first = np.searchsorted(rows.period, np.arange(periods + 1))
        blocks = map(rows.take, map(np.arange, self._first[:-1], self._first[1:]))
        inverses = (_inverse(b.products(left) + np.diag(diagonal[b.row])).ravel() for b in blocks)
        self._entries = np.concatenate(list(inverses), dtype=np.float32)
        in_order = rows._replace(row=np.arange(len(others)))
        self._of_kinds = in_order.matrix(len(others), len(gram), periods).astype(np.float32)
        self._to_kinds = self._of_kinds.T

    def times(self, vector: Singles) -> Singles:
        product, common = vector * self._diagonal, vector.take(self._common)
        left = vector.take(self._others) - self._of_kinds @ (self._passed @ common).ravel()
        others = np.empty_like(left)
        _multiply(self._entries, self._first, left, others)
        by_kind = (self._to_kinds @ others).reshape(len(self._passed), -1)
        product[self._others] = others
        product[self._common] = self._inverse @ common - self._passed.T @ by_kind
        return product


def _inverse(matrix: Floats) -> Floats:
    upper = dpotri(dpotrf(matrix.T)[0], overwrite_c=True)[0]
    upper.flat[:: len(upper) + 1] /= 2
    return np.asarray(upper + upper.T)


@compiled
def _multiply(entries: Singles, first: Ints, vector: Singles, product: Singles) -> None:
    entry = 0
    for block in range(len(first) - 1):
        part = vector[first[block] : first[block + 1]]
        for row in range(first[block], first[block + 1]):
            product[row] = _dot(entries[entry : entry + len(part)], part)
            entry += len(part)


@summing_helper
def _dot(row: Singles, vector: Singles) -> np.float32:
    total = np.float32(0)
    for i in range(len(vector)):
        total += row[i] * vector[i]
    return total
