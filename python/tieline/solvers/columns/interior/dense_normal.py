"""The normal equations A diag(theta) A' y = r, of a programme with dense rows.

Their rows are in order of period. Each period's begin with its *links*, such as ramps, which also
have variables of the period before. So the matrix is a band of about one period's rows. The
variables of a *place*, which is a node in a period, add alike to the dense rows. So their thetas
are summed first.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.first_order.dense_coupling import DenseRows
from tieline.solvers.columns.groups import begins_group
from tieline.solvers.columns.interior import skyline
from tieline.solvers.columns.interior.skyline import Skyline
from tieline.solvers.columns.lanes import WIDTH, aligned, load, padded, store, zeros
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


def halves(matrix: Matrix, columns: Ints) -> list["DenseEquations"]:
    """Return the equations of the earlier columns and of the later ones, whose time runs back."""
    (direct, place, factors, dense, periods), height = matrix, matrix.direct.height
    column = np.arange(direct.width).repeat(np.diff(direct.start))
    of_row, (node, period) = _periods_of_rows(matrix), np.divmod(place, periods)
    unplaced, middle = np.flatnonzero(place[column] < 0), (periods + 1) // 2
    period[column[unplaced]] = of_row[direct.row[unplaced]]
    can_move = np.bincount(columns, minlength=direct.width) > 0
    parts = [can_move & (period < middle), can_move & (period >= middle)]
    in_early, in_late = (np.bincount(direct.row, each[column], height) > 0 for each in parts)
    in_early[dense.row], in_late[dense.row] = dense.period < middle, dense.period >= middle

    def half(is_late: int) -> DenseEquations:
        rows, own = in_late if is_late else in_early | ~in_late, np.flatnonzero(parts[is_late])
        times = np.arange(periods)[::-1] if is_late else np.arange(periods)
        length = periods - middle if is_late else middle
        row, kind, when, offset = DenseRows._make(field[rows[dense.row]] for field in dense)
        part = Matrix(
            direct.only(rows, parts[is_late]),
            np.where(place[own] < 0, -1, node[own] * length + times[period[own]]),
            factors,
            DenseRows(rows.cumsum()[row] - 1, kind, times[when], offset),
            length,
        )
        equations = DenseEquations(part, (in_early & in_late)[rows])
        equations.rows, equations.columns = np.flatnonzero(rows)[equations.rows], own
        return equations

    return [half(is_late) for is_late in range(min(periods, 2))]


def _periods_of_rows(matrix: Matrix) -> Ints:
    """Return the last period of each one's variables."""
    direct, place, _, dense, periods = matrix
    of_row, period = np.zeros(direct.height, np.int64), np.where(place < 0, 0, place % periods)
    np.maximum.at(of_row, direct.row, period.repeat(np.diff(direct.start)))
    of_row[dense.row] = dense.period
    return of_row


class DenseEquations:
    """They have the methods of `path.Equations`."""

    def __init__(self, matrix: Matrix, is_shared: Bools) -> None:
        direct, places, self._factors, dense, periods = matrix
        self.columns, self.shared = np.arange(direct.width), int(is_shared.sum())
        column = self.columns.repeat(np.diff(direct.start))
        feeding, period = np.flatnonzero(places >= 0), np.where(places < 0, -1, places % periods)

        turn = 2 * np.where(is_shared, periods, _periods_of_rows(matrix))
        turn[dense.row] += 1
        # A link that comes first in its period then meets the first of the period before.
        leader = np.full(direct.height, direct.width)
        np.minimum.at(leader, direct.row, column)
        self.rows, own = np.lexsort((leader * ~is_shared, turn)), direct.height - self.shared
        # Empty rows come first, so that the shared ones begin a strip.
        self._stop, height = padded(own), padded(own) + self.shared
        self._real, position = slice(self._stop - own, height), np.empty(direct.height, np.int64)
        position[self.rows] = np.arange(height)[self._real]
        row, dense_at = position[direct.row], position[dense.row]
        tops = self._real.start + np.searchsorted(turn[self.rows], 2 * np.arange(periods) + 1)
        ends = tops + np.bincount(dense.period, minlength=periods)

        least = np.where(period < 0, height, tops[period])  # of each variable's rows
        np.minimum.at(least, column, row)
        begins, by_period = np.arange(height).clip(max=self._stop), tops.copy()
        np.minimum.at(begins, row, least[column])
        np.minimum.at(by_period, period[feeding], least[feeding])
        begins[dense_at] = np.minimum(begins[dense_at], by_period[dense.period])
        self._factor = Skyline.sized(begins)
        self._diagonal = self._factor.origin + WIDTH * np.arange(len(self._factor.origin))

        self._by_column = direct._replace(row=row.astype(np.uint32))
        self._direct = _Entries.of(Block(row, column, direct.value))
        self._feeds = _Entries.of(Block.filled(places[feeding], feeding, 1))
        by_kind, nodes = dense.entries(len(self._factors), periods), self._factors.shape[1]
        self._kinds = _Entries.of(by_kind._replace(row=position[by_kind.row]))

        cells = period * nodes + places // periods
        is_used = np.bincount(cells[feeding], minlength=periods * nodes) > 0
        places = np.append(0, is_used.cumsum())[cells.clip(0)]
        self._places = _Entries.of(Block.filled(places[feeding], feeding, 1))
        kind, offset = np.zeros(height, np.int64), np.zeros(height)
        kind[dense_at], offset[dense_at] = dense.kind, dense.offset
        used = np.divmod(np.flatnonzero(is_used), nodes)
        self._panels = _panels(tops, ends, *used, self._factors, kind, offset)
        self._crossings = _crossings(self._direct, period, places, periods)
        self._duals, self._shape = np.zeros(0), (len(self._factors), nodes, periods)

    def flops(self) -> float:
        return self._factor.flops()

    def times(self, values: Floats) -> Floats:
        return self._times(values)[self._real]

    def transposed_times(self, duals: Floats) -> Floats:
        return self._transposed_times(np.append(np.zeros(self._real.start), duals))

    def factorise(self, theta: Floats) -> Floats:
        factor, panels = self._factor, self._panels
        _add_direct(self._by_column, theta, self._diagonal, factor)
        weights = self._places.times(theta, np.zeros(len(panels.origin)))
        _add_periods(panels, weights, self._crossings, theta, np.empty(WIDTH), factor)
        skyline.factorise(factor, self._stop)
        return factor.corner(self._stop)

    def forward(self, lack: Floats, moves: Floats) -> Floats:
        self._duals = -self._times(moves)
        self._duals[self._real] += lack
        skyline.forward(self._factor, self._duals, self._stop)
        return self._duals[self._stop :]

    def backward(self, shared: Floats, prices: Floats) -> Floats:
        self._duals[self._stop :] = shared
        skyline.backward(self._factor, self._duals, self._stop)
        prices[:] = self._transposed_times(self._duals)
        return self._duals[self._real]

    def _times(self, values: Floats) -> Floats:
        _, nodes, periods = self._shape
        nodes_mw = self._feeds.times(values, np.zeros(nodes * periods))
        by_kind_mw = self._factors @ nodes_mw.reshape(nodes, periods)
        rows_mw = self._direct.times(values, np.zeros(len(self._diagonal)))
        return self._kinds.times(by_kind_mw.ravel(), rows_mw)

    def _transposed_times(self, duals: Floats) -> Floats:
        kinds, _, periods = self._shape
        by_kind = self._kinds.transposed_times(duals, np.zeros(kinds * periods))
        by_node = self._factors.T @ by_kind.reshape(kinds, periods)
        prices = self._direct.transposed_times(duals, np.zeros(len(self.columns)))
        return self._feeds.transposed_times(by_node.ravel(), prices)


def _crossings(direct: _Entries, period: Ints, place: Ints, periods: int) -> _Crossings:
    """The period and the place are by variable."""
    at, height = np.flatnonzero(period[direct.column] >= 0), int(direct.row.max(initial=0)) + 1
    runs = period[direct.column[at]] * height + direct.row[at]
    order = np.argsort(runs, kind="stable")
    first, at = np.flatnonzero(begins_group(runs[order])), at[order]
    runs, variable = runs[order[first]], direct.column[at]
    first_run = np.searchsorted(runs, height * np.arange(periods + 1))
    entries = variable, place[variable].astype(np.uint32), direct.value[at]
    return _Crossings(first_run, runs % height, np.append(first, len(at)), *entries)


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
def _add_direct(direct: Sparse, theta: Floats, diagonal: Ints, to: Skyline) -> None:
    """Begin the matrix afresh."""
    for place in range(0, len(to.value), WIDTH):
        store(to.value, place, zeros())
    for place in diagonal:
        to.value[place] = _ROW_GIVE
    for j, weight in enumerate(theta):
        for e in range(direct.start[j], direct.start[j + 1]):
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
