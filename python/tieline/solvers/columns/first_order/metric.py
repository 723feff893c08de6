"""The inverse of the matrix by which the duals of a coupling's rows move together."""

from collections.abc import Iterable

import numpy as np
from scipy.linalg.lapack import dpotrf, dpotri

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, summing_helper
from tieline.solvers.columns.first_order.diagonals import Singles


class InverseMetric:
    """That of a positive diagonal plus some blocks, each with its rows, which may lie anywhere."""

    def __init__(self, diagonal: Floats, blocks: Iterable[tuple[Ints, Floats]]) -> None:
        self._diagonal = (1 / diagonal).astype(np.float32)
        rows, inverses = zip(*((r, _inverse(b, diagonal[r])) for r, b in blocks), strict=True)
        self._rows, self._first = np.concatenate(rows), np.cumsum([0, *map(len, rows)])
        self._entries = np.concatenate(inverses, axis=None, dtype=np.float32)

    def times(self, vector: Singles) -> Singles:
        product = vector * self._diagonal
        _multiply(self._entries, self._first, self._rows, vector.take(self._rows), product)
        return product


def _inverse(block: Floats, diagonal: Floats) -> Floats:
    upper = dpotri(dpotrf((block + np.diag(diagonal)).T, overwrite_a=True)[0], overwrite_c=True)[0]
    upper.flat[:: len(upper) + 1] /= 2
    return np.asarray(upper + upper.T)


@compiled
def _multiply(entries: Singles, first: Ints, rows: Ints, vector: Singles, product: Singles) -> None:
    entry = 0
    for block in range(len(first) - 1):
        part = vector[first[block] : first[block + 1]]
        for row in rows[first[block] : first[block + 1]]:
            product[row] = _dot(entries[entry : entry + len(part)], part)
            entry += len(part)


@summing_helper
def _dot(row: Singles, vector: Singles) -> np.float32:
    total = np.float32(0)
    for i in range(len(vector)):
        total += row[i] * vector[i]
    return total
