"""Sparse matrices that compiled code can take. scipy's spend longer on checks than on sums."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled

Indices = NDArray[np.uint32]  # unsigned, which spares compiled code a test at every look-up


class Block(NamedTuple):
    """Some entries of a matrix."""

    row: Ints
    column: Ints
    value: Floats

    @staticmethod
    def filled(row: Ints, column: Ints, value: float) -> "Block":
        return Block(row, column, np.full(len(row), value, np.float64))

    def moved(self, down: int = 0, right: int = 0) -> "Block":
        return Block(self.row + down, self.column + right, self.value)


class Sparse(NamedTuple):
    """Compressed columns. No place has two entries."""

    height: int
    start: Indices
    row: Indices
    value: Floats

    @staticmethod
    def of(height: int, width: int, *blocks: Block) -> "Sparse":
        entries = Block(*(np.concatenate(field) for field in zip(*blocks, strict=True)))
        matrix = _room(height, width, len(entries.value))
        _compress(*entries, *matrix[1:])
        return Sparse(height, matrix.start[:-1], matrix.row, matrix.value)

    @property
    def width(self) -> int:
        return len(self.start) - 1

    def beside(self, other: "Sparse") -> "Sparse":
        """Add columns on the right."""
        return Sparse(
            max(self.height, other.height),
            np.concatenate([self.start[:-1], self.start[-1] + other.start]),
            np.concatenate([self.row, other.row]),
            np.concatenate([self.value, other.value]),
        )

    def above(self, other: "Sparse") -> "Sparse":
        """Add the entries of a matrix that is at least as large, and has none in these rows."""
        matrix = _room(other.height, other.width - 1, len(self.value) + len(other.value))
        _interleave(self, other, matrix)
        return matrix

    def only(self, rows: Bools, columns: Bools) -> "Sparse":
        matrix = _room(int(rows.sum()), int(columns.sum()) - 1, len(self.value) + 1)
        size = _select(self, np.where(rows, rows.cumsum() - 1, -1), columns, matrix)
        return matrix._replace(row=matrix.row[:size], value=matrix.value[:size])

    def transposed(self) -> "Sparse":
        matrix = _room(self.width, self.height, len(self.value))
        _transpose(*self[1:], *matrix[1:])
        return Sparse(self.width, matrix.start[:-1], matrix.row, matrix.value)

    def times(self, vector: Floats) -> Floats:
        product = np.zeros(self.height)
        _multiply(*self[1:], vector, product)
        return product

    def transposed_times(self, vector: Floats) -> Floats:
        product = np.zeros(self.width)
        _multiply_transposed(*self[1:], vector, product)
        return product

    def times_block(self, block: Block) -> Block:
        """Multiply by a matrix, no column of which picks two of ours that share a row."""
        size = int((self.start[block.row + 1] - self.start[block.row]).sum())
        product = Block(np.empty(size, np.int64), np.empty(size, np.int64), np.empty(size))
        _multiply_block(*self[1:], block, product)
        return product


def _room(height: int, width: int, size: int) -> Sparse:
    """Return space for a counting sort, which needs one `start` too many."""
    return Sparse(height, np.zeros(width + 2, np.uint32), np.empty(size, np.uint32), np.empty(size))


@compiled
def _compress(
    rows: Ints, columns: Ints, values: Floats, start: Indices, row: Indices, value: Floats
) -> None:
    for j in columns:
        start[j + 2] += 1
    for j in range(2, len(start)):
        start[j] += start[j - 1]
    for e, j in enumerate(columns):
        row[start[j + 1]], value[start[j + 1]] = rows[e], values[e]
        start[j + 1] += 1


@compiled
def _interleave(upper: Sparse, lower: Sparse, both: Sparse) -> None:
    size = np.uint64(0)
    for j in range(len(lower.start) - 1):
        if j + 1 < len(upper.start):
            for e in range(upper.start[j], upper.start[j + 1]):
                both.row[size], both.value[size] = upper.row[e], upper.value[e]
                size += np.uint64(1)
        for e in range(lower.start[j], lower.start[j + 1]):
            both.row[size], both.value[size] = lower.row[e], lower.value[e]
            size += np.uint64(1)
        both.start[j + 1] = size


@compiled
def _select(matrix: Sparse, new_row: Ints, columns: Bools, part: Sparse) -> int:
    size, width = np.uint64(0), 0
    for j in range(len(columns)):
        if columns[j]:
            for e in range(matrix.start[j], matrix.start[j + 1]):
                part.row[size], part.value[size] = new_row[matrix.row[e]], matrix.value[e]
                size += np.uint64(new_row[matrix.row[e]] >= 0)
            width += 1
            part.start[width] = size
    return int(size)


@compiled
def _transpose(
    starts: Indices, rows: Indices, values: Floats, start: Indices, row: Indices, value: Floats
) -> None:
    for i in rows:
        start[i + 2] += 1
    for i in range(2, len(start)):
        start[i] += start[i - 1]
    for j in range(len(starts) - 1):
        for e in range(starts[j], starts[j + 1]):
            place = start[rows[e] + 1]
            row[place], value[place], start[rows[e] + 1] = j, values[e], place + 1


@compiled
def _multiply(start: Indices, row: Indices, value: Floats, vector: Floats, product: Floats) -> None:
    for j, multiple in enumerate(vector[: len(start) - 1]):
        if multiple != 0:
            for e in range(start[j], start[j + 1]):
                product[row[e]] += value[e] * multiple


@compiled
def _multiply_transposed(
    start: Indices, row: Indices, value: Floats, vector: Floats, product: Floats
) -> None:
    for j in range(len(start) - 1):
        total = 0.0
        for e in range(start[j], start[j + 1]):
            total += value[e] * vector[row[e]]
        product[j] = total


@compiled
def _multiply_block(
    start: Indices, row: Indices, value: Floats, block: Block, product: Block
) -> None:
    size = 0
    for entry, j in enumerate(block.row):
        for e in range(start[j], start[j + 1]):
            product.row[size], product.column[size] = row[e], block.column[entry]
            product.value[size] = value[e] * block.value[entry]
            size += 1
