"""A sparse matrix for each unit, as pieces of its diagonals.

A unit's rules are the same in every period, so its entries lie in long diagonal pieces of one
value. A product then needs no indices, and the processor takes many periods at once.
"""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.sparse import Indices

Singles = NDArray[np.float32]


class Diagonals(NamedTuple):
    """Each piece begins at a row and a column, which are counted from its unit's first."""

    first: Ints  # [unit + 1]: its first piece
    row: Indices
    column: Indices
    length: Indices
    value: Singles

    @classmethod
    def of(cls, units: int, unit: Ints, row: Ints, column: Ints, value: Floats) -> Self:
        height, width = int(row.max(initial=0)) + 2, int(column.max(initial=0)) + 1
        place = (unit * (height + width) + column - row + height) * height + row
        order = np.argsort(place)
        goes_on = (np.diff(place[order]) == 1) & (np.diff(value[order]) == 0)
        begins = np.flatnonzero(np.append(len(row) > 0, ~goes_on))
        length, at = np.diff(np.append(begins, len(row))), order[begins]
        pieces = np.array([row[at], column[at], length], np.uint32)
        first = np.searchsorted(unit[at], np.arange(units + 1))
        return cls(first, pieces[0], pieces[1], pieces[2], value[at].astype(np.float32))
