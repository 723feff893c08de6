"""Sparse matrices put together from blocks, at a fraction of the overhead of scipy's own."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csc_array

from tieline.arrays import Floats, Ints


class Block(NamedTuple):
    """Some entries of a matrix."""

    row: Ints
    column: Ints
    value: Floats

    @staticmethod
    def of(matrix: csc_array) -> "Block":
        columns = np.arange(matrix.shape[1]).repeat(np.diff(matrix.indptr))
        return Block(matrix.indices.astype(np.int64), columns, matrix.data)

    @staticmethod
    def filled(row: Ints, column: Ints, value: float) -> "Block":
        return Block(row, column, np.full(len(row), value, np.float64))

    def moved(self, down: int = 0, right: int = 0) -> "Block":
        return Block(self.row + down, self.column + right, self.value)


def assemble(shape: tuple[int, int], *blocks: Block) -> csc_array:
    row, column, value = (np.concatenate(field) for field in zip(*blocks, strict=True))
    return csc_array((value, (row, column)), shape=shape)
