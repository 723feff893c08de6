"""Sums by group, which numpy returns as integers when there is nothing to add."""

import numpy as np

from tieline.arrays import Bools, Floats, Ints


def sum_by_index(index: Ints, values: Floats | Bools, count: int) -> Floats:
    """Return, for each of `count` indices, the sum of the values that have it."""
    return np.asarray(np.bincount(index, values, count), np.float64)


def sum_rows_by_index(index: Ints, table: Floats, count: int) -> Floats:
    """Return, for each of `count` indices, the sum of the rows that have it."""
    width = table.shape[1]
    cells = (index[:, None] * width + np.arange(width)).ravel()
    return sum_by_index(cells, table.ravel(), count * width).reshape(count, width)
