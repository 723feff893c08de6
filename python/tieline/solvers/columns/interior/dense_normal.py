"""The normal equations A diag(theta) A' y = r, of a programme with dense rows.

Their rows are in order of period. Each period's begin with its *links*, such as ramps, which also
have variables of the period before. So the matrix is a band of about one period's rows. The
variables of a *place*, which is a node in a period, add alike to the dense rows. So their thetas
are summed first.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.first_order.dense_coupling import DenseRows
from tieline.solvers.columns.interior import skyline
from tieline.solvers.columns.interior.skyline import Skyline
from tieline.solvers.columns.lanes import WIDTH, aligned, load, store, zeros
from tieline.solvers.columns.sparse import Block, Indices, Sparse

_ROW_GIVE = 1e-9  # on the diagonal, which keeps it definite


class Matrix(NamedTuple):
    """A variable has `direct` entries. It may also add to one place, in a flat [node, period], and
    so to all dense rows of that period."""

    direct: Sparse
    place: Ints  # [variable], or -1
    factors: Floats  # [kind, node]
    dense: DenseRows
    periods: int


class _Entries(NamedTuple):
    """A sparse matrix whose columns are too short to loop over."""

    row: Indices
    column: Indices
    value: Floats

    @staticmethod
    def of(block: Block) -> "_Entries":
        return _Entries(block.row.astype(np.uint32), block.column.astype(np.uint32), block.value)

    def times(self, vector: Floats, product: Floats) -> Floats:
        _add_product(self.row, self.column, self.value, vector, product)
        return product

    def transposed_times(self, vector: Floats, product: Floats) -> Floats:
        _add_product(self.column, self.row, self.value, vector, product)
        return product


class _Panels(NamedTuple):
    """The dense rows of each period, from a strip's edge to a strip's edge. Others there are 0."""

    top: Ints  # [period]
    height: Ints
    first_place: Ints  # [period + 1]
    origin: Ints  # [place]: its entry in row i is value[origin + i]
    value: Floats


class _Crossings(NamedTuple):
    """Runs of direct entries, each of one row and of variables that feed one period."""

    first_run: Ints  # [period + 1]
    row: Ints  # [run]
    first: Ints  # [run + 1], among the next three
    variable: Indices
    place: Indices
    value: Floats


class DenseEquations:
    """They have the methods of `path.Equations`."""

    def __init__(self, matrix: Matrix, columns: Ints) -> None:
        (direct, places, factors, dense, periods), height = matrix, matrix.direct.height
        self.columns, self._factors = columns, factors
        is_chosen = np.bincount(columns, minlength=direct.width) > 0
        direct, places = direct.only(np.ones(height, np.bool_), is_chosen), places[columns]
        row, column = (
            np.int64(1) * direct.row,
            np.arange(len(columns)).repeat(np.diff(direct.start)),
        )
        feeding, period = np.flatnonzero(places >= 0), np.where(places < 0, -1, places % periods)

        of_row, is_link = np.zeros(height, np.int64), np.ones(height, np.bool_)
        np.maximum.at(of_row, row, period[column])
        of_row[dense.row], is_link[dense.row] = dense.period, False
        # A link that comes first in its period then meets the first of the period before.
        leader = np.full(height, len(columns))
        np.minimum.at(leader, row, column)
        self.rows = np.lexsort((leader, ~is_link, of_row))
        position = np.empty(height, np.int64)
        position[self.rows] = np.arange(height)
        row, dense_at = position[row], position[dense.row]
        tops = np.searchsorted((2 * of_row - is_link)[self.rows], 2 * np.arange(periods))
        ends = tops + np.bincount(dense.period, minlength=periods)

        least = np.where(period < 0, height, tops[period])  # of each variable's rows
        np.minimum.at(least, column, row)
        begins, by_period = np.arange(height), tops.copy()
        np.minimum.at(begins, row, least[column])
        np.minimum.at(by_period, period[feeding], least[feeding])
        begins[dense_at] = np.minimum(begins[dense_at], by_period[dense.period])
        self._factor = factor = Skyline.sized(begins)

        self._direct = _Entries.of(Block(row, column, direct.value))
        self._feeds = _Entries.of(Block.filled(places[feeding], feeding, 1))
        by_kind = dense.entries(len(factors), periods)
        self._kinds = _Entries.of(by_kind._replace(row=position[by_kind.row]))
        self._by_column = direct._replace(row=row.astype(np.uint32))

        nodes = factors.shape[1]
        used, own = np.unique((period * nodes + places // periods)[feeding], return_inverse=True)
        self._places = _Entries.of(Block.filled(own, feeding, 1))
        kind, offset = np.zeros(height, np.int64), np.zeros(height)
        kind[dense_at], offset[dense_at] = dense.kind, dense.offset
        self._panels = _panels(tops, ends, *np.divmod(used, nodes), factors, kind, offset)

        places[feeding], at = own, np.flatnonzero(period[column] >= 0)
        runs = period[column[at]] * height + row[at]
        at = at[np.argsort(runs, kind="stable")]
        runs, counts = np.unique(runs, return_counts=True)
        first = np.append(0, counts.cumsum())
        by_run = np.searchsorted(runs, height * np.arange(periods + 1)), runs % height, first
        crossing = _Entries.of(Block(column[at], places[column[at]], direct.value[at]))
        self._crossings = _Crossings(*by_run, *crossing)
        self._vector = np.zeros(len(factor.scale))
        self._shape = len(factors), nodes, periods

    def flops(self) -> float:
        return self._factor.flops()

    def times(self, values: Floats) -> Floats:
        _, nodes, periods = self._shape
        nodes_mw = self._feeds.times(values, np.zeros(nodes * periods))
        by_kind_mw = self._factors @ nodes_mw.reshape(nodes, periods)
        rows_mw = self._direct.times(values, np.zeros(len(self.rows)))
        return self._kinds.times(by_kind_mw.ravel(), rows_mw)

    def transposed_times(self, duals: Floats) -> Floats:
        kinds, _, periods = self._shape
        by_kind = self._kinds.transposed_times(duals, np.zeros(kinds * periods))
        by_node = self._factors.T @ by_kind.reshape(kinds, periods)
        prices = self._direct.transposed_times(duals, np.zeros(len(self.columns)))
        return self._feeds.transposed_times(by_node.ravel(), prices)

    def factorise(self, theta: Floats) -> None:
        factor, panels = self._factor, self._panels
        factor.value.fill(0)
        factor.value[factor.origin + WIDTH * np.arange(len(factor.origin))] = _ROW_GIVE
        _add_direct(self._by_column, theta, factor)
        weights = self._places.times(theta, np.zeros(len(panels.origin)))
        _add_periods(panels, weights, self._crossings, theta, self._vector, factor)
        skyline.factorise(factor)

    def solve(self, lack: Floats, moves: Floats, prices: Floats) -> Floats:
        duals = np.zeros(len(self._vector))
        duals[: len(lack)] = lack - self.times(moves)
        skyline.solve(self._factor, duals)
        prices[:] = self.transposed_times(duals[: len(lack)])
        return duals[: len(lack)]


def _panels(
    tops: Ints, ends: Ints, period: Ints, node: Ints, factors: Floats, kind: Ints, offset: Floats
) -> _Panels:
    """The dense rows of a period lie from its top to its end, and have a kind and an offset."""
    top = tops // WIDTH * WIDTH
    height = -(-ends // WIDTH) * WIDTH - top
    stops = height[period].cumsum()
    first_place = np.searchsorted(period, np.arange(len(tops) + 1))
    origin, value = stops - (height + top)[period], aligned(1, height[period].sum())[0]
    panels = _Panels(top, height, first_place, origin, value)
    _fill(panels, tops, ends, node, np.ascontiguousarray(factors.T), kind, offset)
    return panels


@compiled
def _fill(
    panels: _Panels, tops: Ints, ends: Ints, node: Ints, by_node: Floats, kind: Ints, offset: Floats
) -> None:
    for t, top in enumerate(panels.top):
        for place in range(panels.first_place[t], panels.first_place[t + 1]):
            factors, origin = by_node[node[place]], panels.origin[place]
            store(panels.value, origin + top, zeros())
            store(panels.value, origin + top + panels.height[t] - WIDTH, zeros())
            for i in range(np.uint64(tops[t]), np.uint64(ends[t])):
                entry = factors[np.uint64(kind[i])] + offset[i] * factors[-1]
                panels.value[np.uint64(origin) + i] = entry


@compiled
def _add_product(row: Indices, column: Indices, value: Floats, vector: Floats, to: Floats) -> None:
    for e in range(len(row)):
        to[row[e]] += value[e] * vector[column[e]]


@compiled
def _add_direct(direct: Sparse, theta: Floats, to: Skyline) -> None:
    for j, weight in enumerate(theta):
        for e in range(direct.start[j], direct.start[j + 1] if weight else direct.start[j]):
            for f in range(direct.start[j], e + np.uint32(1)):
                one, other = direct.row[e], direct.row[f]
                at = np.uint64(to.origin[max(one, other)] + WIDTH * min(one, other))
                to.value[at] += weight * direct.value[e] * direct.value[f]


@compiled
def _add_periods(
    panels: _Panels,
    weights: Floats,
    crossings: _Crossings,
    theta: Floats,
    column: Floats,
    to: Skyline,
) -> None:
    """Each panel serves both, while it is in the cache. `column` is working space."""
    for t, top in enumerate(panels.top):
        _add_crossings(crossings, panels, t, theta, column, to)
        places = panels.first_place[t], panels.first_place[t + 1]
        for strip in range(top, top + panels.height[t], WIDTH):
            for left in range(top, strip + WIDTH, WIDTH):
                tile = to.value[to.origin[strip] + WIDTH * left :]
                _add_tile(panels, weights, places, strip, left, tile)


@helper
def _add_crossings(
    crossings: _Crossings, panels: _Panels, t: int, theta: Floats, column: Floats, to: Skyline
) -> None:
    """Add the products of the direct entries with a period's dense rows."""
    top, stop = panels.top[t], panels.top[t] + panels.height[t]
    for run in range(crossings.first_run[t], crossings.first_run[t + 1]):
        row, entries = crossings.row[run], (crossings.first[run], crossings.first[run + 1])
        for i in range(top, stop, WIDTH):
            part = zeros()
            for e in range(np.uint64(entries[0]), np.uint64(entries[1])):
                weight = theta[crossings.variable[e]] * crossings.value[e]
                part = part + load(panels.value, panels.origin[crossings.place[e]] + i) * weight
            if i > row:
                at = to.origin[i] + WIDTH * row
                store(to.value, at, load(to.value, at) + part)
                continue
            store(column, 0, part)
            if i + WIDTH <= row:
                for k in range(WIDTH):
                    to.value[np.uint64(to.origin[row] + WIDTH * (i + k))] += column[k]
                continue
            for k in range(i, i + WIDTH):
                at = to.origin[max(k, row)] + WIDTH * min(k, row)
                to.value[at] += column[k - i] * (1 + (k == row))


@helper
def _add_tile(
    panels: _Panels, weights: Floats, places: tuple[int, int], top: int, left: int, tile: Floats
) -> None:
    a = b = c = d = e = f = g = h = zeros()
    for place in range(np.uint64(places[0]), np.uint64(places[1])):
        origin = panels.origin[place]
        column = load(panels.value, origin + top) * weights[place]
        factors = panels.value[np.uint64(origin + left) :]
        a, b = a + column * factors[0], b + column * factors[1]
        c, d = c + column * factors[2], d + column * factors[3]
        e, f = e + column * factors[4], f + column * factors[5]
        g, h = g + column * factors[6], h + column * factors[7]
    for k, column in enumerate((a, b, c, d, e, f, g, h)):
        store(tile, WIDTH * k, load(tile, WIDTH * k) + column)
