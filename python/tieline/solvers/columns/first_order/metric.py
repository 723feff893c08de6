"""The inverse of the matrix by which the duals of a coupling's rows move together."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from scipy.linalg.lapack import spotrf, spotri

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.first_order.diagonals import Singles

_ROUNDING = 1e-6
VECTOR = 32  # LLVM takes so many at once, and any rest far more slowly


class InverseMetric(NamedTuple):
    """That of a positive diagonal plus some blocks, each with its rows, which may lie anywhere."""

    diagonal: Singles  # serves the rows of no block
    first: Ints  # [block + 1], among the rows
    rows: Ints
    entries: Singles  # one block after another, with each row padded to whole vectors

    @classmethod
    def of(cls, diagonal: Floats, blocks: Sequence[tuple[Ints, Singles]]) -> Self:
        inverses = [_inverse(block, diagonal[rows]) for rows, block in blocks]
        return cls(
            (1 / diagonal).astype(np.float32),
            np.cumsum([0, *map(len, inverses)]),
            np.concatenate([rows for rows, _ in blocks]),
            np.concatenate(inverses, axis=None, dtype=np.float32),
        )


def _inverse(block: Singles, diagonal: Floats) -> Singles:
    """A little more on the diagonal outweighs the rounding, and only shortens the steps."""
    block = block.copy()
    block.flat[:: len(block) + 1] += diagonal + _ROUNDING * len(block) * block.diagonal()
    upper = spotri(spotrf(block.T, overwrite_a=True)[0], overwrite_c=True)[0]
    upper.flat[:: len(upper) + 1] /= 2
    padded = np.zeros((len(upper), -(-len(upper) // VECTOR) * VECTOR), np.float32)
    np.add(upper, upper.T, out=padded[:, : len(upper)])
    return padded
