"""Cholesky's factorisation of a matrix whose rows each begin a little left of the diagonal.

It is kept in tiles of eight by eight, and one tile stays in registers while it is updated. LAPACK's
banded routine is five times slower at this width, and needs the widest row's width everywhere.
"""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.lanes import WIDTH, aligned, load, padded, store, total, zeros

_LEAST_PIVOT = 1e-10
_ROUNDING = 1e-13  # of a diagonal entry: a pivot below that share of it is noise


class Skyline(NamedTuple):
    """The lower triangle. Entry (i, j) is value[origin[i] + 8 * j]. Eight rows are a *strip*."""

    first: Ints  # [strip]: its first column, a multiple of eight
    origin: Ints  # [row]
    value: Floats
    scale: Floats  # [row]: the inverse of the factor's diagonal, which is zero in `value`

    @classmethod
    def sized(cls, first_columns: Ints) -> Self:
        """Rows are added to fill the last strip."""
        rows = np.arange(padded(len(first_columns)))
        first = np.append(first_columns, rows[len(first_columns) :])
        first = first.reshape(-1, WIDTH).min(axis=1) // WIDTH * WIDTH
        sizes = WIDTH * (rows[::WIDTH] + WIDTH - first)
        origin = (np.cumsum(sizes) - sizes - WIDTH * first).repeat(WIDTH) + rows % WIDTH
        return cls(first, origin, aligned(1, sizes.sum())[0], np.empty(len(rows)))

    def corner(self, stop: int) -> Floats:
        """Return the values from this row and column on, as a full triangle has them."""
        tops = range(stop, len(self.origin), WIDTH)
        ranges = ((self.origin[top] + WIDTH * stop, WIDTH * (top + WIDTH - stop)) for top in tops)
        return np.concatenate([[], *(self.value[first:][:size] for first, size in ranges)])

    def flops(self) -> float:
        widths = WIDTH * np.arange(1.0, len(self.first) + 1) - self.first
        return float(WIDTH * widths @ widths)


@compiled
def factorise(matrix: Skyline, stop: int) -> None:
    """Replace the columns before `stop` by their factor, and the others by what is then left."""
    value, scale = matrix.value, matrix.scale
    for strip, first in enumerate(matrix.first):
        top = WIDTH * strip
        own = matrix.origin[top]
        for i in range(top, top + WIDTH):
            scale[i] = _LEAST_PIVOT + _ROUNDING * value[matrix.origin[i] + WIDTH * i]
        for left in range(first, top + WIDTH, WIDTH):
            other, tile = matrix.origin[left], own + WIDTH * left
            begin = max(first, matrix.first[left // WIDTH])
            _update(value, tile, own, other, begin, min(left, stop))
            if left < min(top, stop):
                _divide(value, tile, other + WIDTH * left, scale[left:])
            elif left < stop:
                _factorise_tile(value, tile, scale[left:])
        for i in range(max(top, stop), top + WIDTH):
            value[matrix.origin[i] + WIDTH * i] += scale[i]


@helper
def _update(value: Floats, tile: int, own: int, other: int, first: int, stop: int) -> None:
    """Take from a tile the products of two strips' earlier columns."""
    a, b, c, d = (
        load(value, tile),
        load(value, tile + 8),
        load(value, tile + 16),
        load(value, tile + 24),
    )
    e, f, g, h = (
        load(value, tile + 32),
        load(value, tile + 40),
        load(value, tile + 48),
        load(value, tile + 56),
    )
    for j in range(first, stop):
        column, factors = load(value, own + WIDTH * j), value[np.uint64(other + WIDTH * j) :]
        a, b = a - column * factors[0], b - column * factors[1]
        c, d = c - column * factors[2], d - column * factors[3]
        e, f = e - column * factors[4], f - column * factors[5]
        g, h = g - column * factors[6], h - column * factors[7]
    for k, column in enumerate((a, b, c, d, e, f, g, h)):
        store(value, tile + WIDTH * k, column)


@helper
def _divide(value: Floats, tile: int, diagonal: int, scale: Floats) -> None:
    for k in range(WIDTH):
        column = load(value, tile + WIDTH * k)
        for j in range(k):
            factor = value[np.uint64(diagonal + WIDTH * j + k)]
            column = column - load(value, tile + WIDTH * j) * factor
        store(value, tile + WIDTH * k, column * scale[k])


@helper
def _factorise_tile(value: Floats, tile: int, scale: Floats) -> None:
    """`scale` comes with each pivot's noise."""
    for k in range(WIDTH):
        at = tile + WIDTH * k
        column = load(value, at)
        for j in range(k):
            column = column - load(value, tile + WIDTH * j) * value[np.uint64(tile + WIDTH * j + k)]
        store(value, at, column)
        scale[k] = 1 / np.sqrt(abs(value[np.uint64(at + k)]) + scale[k])
        store(value, at, column * scale[k])
        for i in range(k + 1):
            value[np.uint64(at + i)] = 0.0


@compiled
def forward(factor: Skyline, vector: Floats, stop: int) -> None:
    """Begin to multiply in place by the inverse of the matrix. The vector has the added rows too.
    From `stop` on, it is left with the right side for what is left of the matrix."""
    value, scale = factor.value, factor.scale
    for strip, first in enumerate(factor.first):
        top = WIDTH * strip
        own, part, rest = factor.origin[top], load(vector, top), zeros()
        for j in range(np.uint64(first), np.uint64(min(top, stop)), np.uint64(2)):
            part = part - load(value, own + WIDTH * np.int64(j)) * vector[j]
            rest = rest - load(value, own + WIDTH * np.int64(j) + WIDTH) * vector[j + np.uint64(1)]
        part = part + rest
        store(vector, top, part)
        if top >= stop:
            continue
        for j in range(top, top + WIDTH):
            part = part - load(value, own + WIDTH * j) * (vector[j] * scale[j])
            store(vector, top, part)
        store(vector, top, part * load(scale, top))


@compiled
def backward(factor: Skyline, vector: Floats, stop: int) -> None:
    """Finish that, once the vector has the solution from `stop` on."""
    value, scale = factor.value, factor.scale
    for strip in range(len(factor.first) - 1, -1, -1):
        top = WIDTH * strip
        own = factor.origin[top]
        for j in range(top + WIDTH - 1 if top < stop else -1, top - 1, -1):
            rest = vector[j]
            for i in range(j + 1, top + WIDTH):
                rest -= value[np.uint64(own + WIDTH * j + i - top)] * vector[np.uint64(i)]
            vector[j] = rest * scale[j]
        part = load(vector, top)
        for j in range(min(top, stop) - 1, factor.first[strip] - 1, -1):
            vector[np.uint64(j)] -= total(load(value, own + WIDTH * j) * part)


def solve(factor: Skyline, vector: Floats) -> None:
    """Do both, with a whole factor."""
    forward(factor, vector, len(vector))
    backward(factor, vector, len(vector))
