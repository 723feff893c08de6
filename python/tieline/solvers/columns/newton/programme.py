"""A dense coupling and the units' outputs as one programme, whose matrix is never written out."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csc_array

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dispatch.programme import Section
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Block, Sparse


class Matrix(NamedTuple):
    """A variable has `direct` entries. It may also add to one place, in a flat [node, period], and
    so to all dense rows of that period."""

    direct: Sparse
    feeding: Ints  # those variables
    place: Ints  # of each of those
    factors: Floats  # [kind, node]
    kinds: csc_array  # [row, flat [kind, period]]


class Programme:
    """Minimise the curves and the squares, subject to matrix @ values = rhs.

    The coupling's variables and rows come first, and then the section's.
    """

    def __init__(self, coupling: DenseCoupling, supply_mw: Floats, section: Section) -> None:
        """The supply is that at the section's start."""
        self.periods = periods = coupling.problem.periods
        rows, first = len(coupling.vertex.duals), len(coupling.vertex.values)
        height, width = rows + len(section.rhs), first + len(section.start.values)
        reserves, sources = len(supply_mw) - periods, np.arange(coupling.sources)
        # An output also holds reserve in the next period, so reserve is entered directly.
        feeds = section.feeds.moved(right=first)
        outputs, held = (Block(*(f[(feeds.row >= reserves) == r] for f in feeds)) for r in (0, 1))
        by_kind, by_variable = coupling.matrices()
        direct = Sparse.of(
            height,
            width,
            by_variable,
            held.moved(down=periods - reserves),
            *(block.moved(rows, first) for block in section.rows),
        )
        used, node = np.unique(
            np.append(len(supply_mw) + sources, outputs.row) // periods, return_inverse=True
        )
        self.matrix = Matrix(
            direct,
            feeding=np.append(sources, outputs.column),
            place=node * periods + np.append(sources, outputs.row) % periods,
            factors=coupling.factors[:, used],
            kinds=csc_array(
                (by_kind.value, by_kind[:2]), (height, len(coupling.factors) * periods)
            ),
        )
        self._rows_of_kinds = self.matrix.kinds.T
        self.dense = coupling.dense_rows
        self.curves = Curves.stack(coupling.curves, section.curves)
        self.weights, self.targets = coupling.squares.spread(width)
        self.levels = np.append(
            len(sources) + np.arange(rows), np.arange(rows, height) + width - height
        )

        self.start = Vertex(
            np.append(coupling.vertex.values, section.start.values),
            np.append(coupling.vertex.basic, section.start.basic),
            np.append(coupling.vertex.duals, section.start.duals),
        )
        self.rhs = self.times(self.start.values)
        self.rhs[:rows] -= coupling.excess_mw(supply_mw)
        self.rhs[rows:] = section.rhs

    def times(self, values: Floats) -> Floats:
        direct, feeding, place, factors, kinds = self.matrix
        nodes_mw = np.bincount(place, values[feeding], factors.shape[1] * self.periods)
        by_kind_mw = factors @ nodes_mw.reshape(-1, self.periods)
        return np.asarray(direct.times(values) + kinds @ by_kind_mw.ravel())

    def prices(self, duals: Floats) -> Floats:
        direct, feeding, place, factors, _ = self.matrix
        by_kind = np.reshape(self._rows_of_kinds @ duals, (-1, self.periods))
        prices = direct.transposed_times(duals)
        prices[feeding] += (factors.T @ by_kind).take(place)
        return prices
