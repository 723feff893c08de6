"""A sparse matrix as pieces of its diagonals.

A unit's rules are the same in every period, so its entries lie in long diagonal pieces of one
value. A product then needs no indices, and the processor takes many periods at once.
"""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array

from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.sparse import Indices

Singles = NDArray[np.float32]


class Diagonals(NamedTuple):
    """Each piece begins at a row and a column."""

    row: Indices
    column: Indices
    length: Indices
    value: Singles

    @classmethod
    def of(cls, matrix: csr_array) -> Self:
        entries = matrix.tocoo()
        order = np.lexsort((entries.row, entries.col - entries.row))
        row, column, value = entries.row[order], entries.col[order], entries.data[order]
        goes_on = (np.diff(row) == 1) & (np.diff(column) == 1) & (np.diff(value) == 0)
        first = np.flatnonzero(np.append(len(row) > 0, ~goes_on))
        length = np.diff(np.append(first, len(row)))
        by_row = np.argsort(row[first], kind="stable")
        pieces = np.array([row[first], column[first], length], np.uint32).take(by_row, axis=1)
        return cls(pieces[0], pieces[1], pieces[2], value[first][by_row].astype(np.float32))

    def add_product(self, vector: Singles, to: Singles) -> None:
        _add_product(self.row, self.column, self.length, self.value, vector, to)

    def add_transposed_product(self, vector: Singles, to: Singles) -> None:
        _add_product(self.column, self.row, self.length, self.value, vector, to)


@compiled
def _add_product(
    row: Indices, column: Indices, length: Indices, value: Singles, vector: Singles, to: Singles
) -> None:
    for piece in range(len(value)):
        i, j, factor = np.uint64(row[piece]), np.uint64(column[piece]), value[piece]
        for k in range(np.uint64(length[piece])):
            to[i + k] += factor * vector[j + k]
