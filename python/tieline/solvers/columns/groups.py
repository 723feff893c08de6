"""Operations on the groups into which an index divides an array."""

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled


def begins_group(index: Ints | Floats) -> Bools:
    """Mark the places at which a sorted index takes a new value."""
    begins = np.ones(len(index), np.bool_)
    np.not_equal(index[1:], index[:-1], out=begins[1:])
    return begins


def sum_by_index(index: Ints, values: Floats | Bools, count: int) -> Floats:
    """Return, for each of `count` indices, the sum of the values that have it."""
    return np.asarray(np.bincount(index, values, count), np.float64)


def sum_rows_by_index(index: Ints, table: Floats, count: int) -> Floats:
    """Return, for each of `count` indices, the sum of the rows that have it."""
    sums = np.zeros((count, table.shape[1]))
    _add_rows(index, table, sums)
    return sums


@compiled
def _add_rows(index: Ints, table: Floats, sums: Floats) -> None:
    for row in range(len(index)):
        for column in range(table.shape[1]):
            sums[index[row], column] += table[row, column]
