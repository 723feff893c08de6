"""The normal equations A diag(theta) A' y = r, of a programme whose rows each have a period.

Most rows are *local*: they bind a few variables of one period, as a store's headroom does.
A *group* of variables that such rows join is eliminated by itself. The other rows, in order of
period, form a band that is about as wide as the number of stores.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csc_array, csr_array
from scipy.sparse.csgraph import connected_components

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.interior import skyline
from tieline.solvers.columns.interior.skyline import Skyline
from tieline.solvers.columns.lanes import WIDTH, padded
from tieline.solvers.columns.sparse import Sparse

_MOST_ENTRIES, _MOST_ROWS = 5, 4  # of a local row, and of a group
_DENSE_ENTRIES = 8  # such a row comes last in its period, since it would fill in all after it
_LEAST_PIVOT, _ROUNDING = 1e-10, 1e-15


class _Groups(NamedTuple):
    """Their variables and local rows, and the factors L D L' of those rows' own equations."""

    first_variable: Ints  # [group], and one more
    first_row: Ints
    lower: Floats  # [row, how many rows earlier - 1]
    inverse: Floats  # [row]: of D
    pull: Floats  # [row, variable]: what one group's variables do for a rise in a row's dual


def halves(whole: Sparse, columns: Ints, periods: Ints) -> list["NormalEquations"]:
    """Return the equations of the earlier columns and of the later ones. Each half is eliminated
    towards the middle, which is no more work than the whole in order.

    Each of the `columns` needs an entry, and none may span more than two periods.
    """
    places = whole.row.view(np.int32), whole.start.view(np.int32)
    matrix = csc_array((whole.value, *places), (whole.height, whole.width))[:, columns]
    begins = np.minimum.reduceat(periods[matrix.indices], matrix.indptr[:-1])
    is_late = begins > periods.max() / 2
    parts = [np.flatnonzero(each) for each in (~is_late, is_late) if each.any()]
    in_early, in_late = (
        np.bincount(matrix.indices, each.repeat(np.diff(matrix.indptr)), whole.height) > 0
        for each in (~is_late, is_late)
    )

    def half(number: int) -> NormalEquations:
        rows = np.flatnonzero(in_late if number else in_early | ~in_late)
        own, is_shared = matrix[:, parts[number]][rows], (in_early & in_late)[rows]
        order = periods.max() - periods[rows] if number else periods[rows]
        equations = NormalEquations(own, begins[parts[number]], periods[rows], order, is_shared)
        equations.rows = rows[equations.rows]
        equations.columns = columns[parts[number]][equations.columns]
        return equations

    return [half(number) for number in range(len(parts))]


class NormalEquations:
    """They have the methods of `path.Equations`."""

    def __init__(
        self, matrix: csc_array, begins: Ints, periods: Ints, order: Ints, is_shared: Bools
    ) -> None:
        """`begins` has each column's first period. The others are by row, and `order` counts the
        periods in the order of their elimination."""
        height, width = matrix.shape
        entries = np.bincount(matrix.indices, minlength=height)
        is_local, row_group, group = _find_groups(matrix, periods, begins, entries * ~is_shared)
        # A group is known by its first variable.
        self.columns = np.argsort(begins[group] * width + group, kind="stable")
        rank = np.empty(width, np.int64)
        rank[self.columns] = np.arange(width)
        in_band = np.where(is_shared, 2 * order.max() + 2, 2 * order + (entries > _DENSE_ENTRIES))
        keys = np.where(is_local, rank[row_group], width + in_band)
        self.rows, self._locals = np.argsort(keys, kind="stable"), int(is_local.sum())
        self.shared = int(is_shared.sum())

        ordered = csr_array(matrix[:, self.columns])[self.rows]
        self._local = _sparse(csc_array(ordered[: self._locals].T))  # by row
        # Empty rows come first, so that the shared ones begin a strip.
        band, own = _sparse(csc_array(ordered[self._locals :])), height - self._locals - self.shared
        self._stop, self._empty = padded(own), padded(own) - own
        row = band.row + np.uint32(self._empty)
        self._band = band = Sparse(band.height + self._empty, band.start, row, band.value)
        first = np.append(np.flatnonzero(group[self.columns] == self.columns), width)
        most = np.diff(first).max()
        self._groups = _Groups(
            first,
            np.searchsorted(keys[self.rows[: self._locals]], first),
            np.zeros((self._locals, _MOST_ROWS - 1)),
            np.empty(self._locals),
            np.empty((_MOST_ROWS, most)),
        )
        first_columns = np.arange(band.height).clip(max=self._stop)
        _find_skyline(band, first, first_columns)
        self._factor = Skyline.sized(first_columns)
        self._of_band, self._of_local = np.zeros(len(self._factor.scale)), np.zeros(self._locals)
        self._theta: Floats

    def flops(self) -> float:
        return self._factor.flops()

    def times(self, values: Floats) -> Floats:
        of_band = self._band.times(values)[self._empty :]
        return np.append(self._local.transposed_times(values), of_band)

    def transposed_times(self, duals: Floats) -> Floats:
        local, band = np.split(duals, [self._locals])
        return self._local.times(local) + self._band.transposed_times(self._after_empty(band))

    def factorise(self, theta: Floats) -> Floats:
        self._theta = theta
        _form(self._local, self._band, self._groups, theta, self._factor)
        skyline.factorise(self._factor, self._stop)
        return self._factor.corner(self._stop)

    def forward(self, lack: Floats, moves: Floats) -> Floats:
        local, band = lack[: self._locals].copy(), self._after_empty(lack[self._locals :])
        _eliminate(self._local, self._band, self._groups, self._theta, moves, local, band)
        skyline.forward(self._factor, band, self._stop)
        self._of_local, self._of_band = local, band
        return band[self._stop :]

    def backward(self, shared: Floats, prices: Floats) -> Floats:
        local, band, change = self._of_local, self._of_band, np.empty(self._locals)
        band[self._stop :] = shared
        skyline.backward(self._factor, band, self._stop)
        _substitute(self._local, self._band, self._groups, self._theta, band, change, local, prices)
        return np.append(local, band[self._empty : self._band.height])

    def _after_empty(self, of_band: Floats) -> Floats:
        vector = np.zeros(len(self._factor.scale))
        vector[self._empty : self._band.height] = of_band
        return vector


def _sparse(matrix: csc_array) -> Sparse:
    start, row = matrix.indptr.astype(np.uint32), matrix.indices.astype(np.uint32)
    return Sparse(matrix.shape[0], start, row, matrix.data)


def _find_groups(
    matrix: csc_array, periods: Ints, begins: Ints, entries: Ints
) -> tuple[Bools, Ints, Ints]:
    """Mark the local rows. Return their groups too, and the variables'."""
    height, width = matrix.shape
    row, column = matrix.indices, np.arange(width).repeat(np.diff(matrix.indptr))
    is_local = (entries > 0) & (entries <= _MOST_ENTRIES)
    is_local[row[periods[row] != begins[column]]] = False
    while True:
        member, at = np.zeros(height, np.int64), np.flatnonzero(is_local[row])
        member[row[at]] = column[at]
        links = csr_array((np.ones(len(at)), (member[row[at]], column[at])), shape=(width, width))
        count, label = connected_components(links, directed=False)
        is_large = np.bincount(label[member[is_local]], minlength=count) > _MOST_ROWS
        if not is_large.any():
            first = np.full(count, width)
            np.minimum.at(first, label, np.arange(width))
            return is_local, first[label[member]], first[label]
        is_local &= ~is_large[label[member]]


@compiled
def _find_skyline(band: Sparse, first_variable: Ints, first_columns: Ints) -> None:
    for group in range(len(first_variable) - 1):
        rows = band.row[band.start[first_variable[group]] : band.start[first_variable[group + 1]]]
        least = band.height
        for i in rows:
            least = min(least, int(i))
        for i in rows:
            first_columns[i] = min(first_columns[i], least)


@compiled
def _form(local: Sparse, band: Sparse, groups: _Groups, theta: Floats, normal: Skyline) -> None:
    for at in range(len(normal.value)):
        normal.value[at] = 0.0
    for group in range(len(groups.first_row) - 1):
        first, stop = groups.first_variable[group], groups.first_variable[group + 1]
        if groups.first_row[group] == groups.first_row[group + 1]:
            _add_square(band, first, theta[first], normal)
            continue
        _reduce(local, groups, theta, group)
        for j in range(first, stop):
            if band.start[j] < band.start[j + 1]:
                _add_square(band, j, _reduced(groups, theta, group, j, j), normal)
                for k in range(first, j):
                    if band.start[k] < band.start[k + 1]:
                        _add_pair(band, j, k, _reduced(groups, theta, group, j, k), normal)


@helper
def _reduce(local: Sparse, groups: _Groups, theta: Floats, group: int) -> None:
    """Factorise a group's rows, and leave its pulls."""
    first, top, pull = groups.first_variable[group], groups.first_row[group], groups.pull
    size = np.uint64(groups.first_variable[group + 1] - first)
    for i in range(top, groups.first_row[group + 1]):
        own, diagonal, pivot = np.uint64(i - top), 0.0, 0.0
        for k in range(size):
            pull[own, k] = 0.0
        for e in range(local.start[i], local.start[i + 1]):
            pull[own, np.uint64(local.row[e] - first)] = moved = (
                theta[local.row[e]] * local.value[e]
            )
            diagonal += moved * local.value[e]
        for earlier in range(top, i):
            other, overlap = np.uint64(earlier - top), 0.0
            for e in range(local.start[i], local.start[i + 1]):
                overlap += local.value[e] * pull[other, np.uint64(local.row[e] - first)]
            groups.lower[i, i - earlier - 1] = share = overlap * groups.inverse[earlier]
            pivot -= share * overlap
            for k in range(size):
                pull[own, k] -= share * pull[other, k]
        groups.inverse[i] = 1 / (abs(diagonal + pivot) + _ROUNDING * diagonal + _LEAST_PIVOT)


@helper
def _reduced(groups: _Groups, theta: Floats, group: int, j: int, k: int) -> float:
    """Return how far one variable follows another's price, while the group keeps its rows."""
    first, top = groups.first_variable[group], groups.first_row[group]
    total: float = theta[j] * (j == k)
    for i in range(top, groups.first_row[group + 1]):
        pull = groups.pull[np.uint64(i - top)]
        total -= pull[np.uint64(j - first)] * pull[np.uint64(k - first)] * groups.inverse[i]
    return total


@helper
def _add_square(band: Sparse, j: int, theta: float, normal: Skyline) -> None:
    for e in range(band.start[j], band.start[j + 1]):
        origin, weight = normal.origin[band.row[e]], theta * band.value[e]
        for f in range(band.start[j], e + np.uint32(1)):
            normal.value[np.uint64(origin + WIDTH * band.row[f])] += weight * band.value[f]


@helper
def _add_pair(band: Sparse, j: int, k: int, theta: float, normal: Skyline) -> None:
    for e in range(band.start[j], band.start[j + 1]):
        one, weight = band.row[e], theta * band.value[e]
        for f in range(band.start[k], band.start[k + 1]):
            other = band.row[f]
            at = np.uint64(normal.origin[max(one, other)] + WIDTH * min(one, other))
            normal.value[at] += weight * band.value[f] * (1 + (one == other))


@compiled
def _eliminate(
    local: Sparse,
    band: Sparse,
    groups: _Groups,
    theta: Floats,
    moves: Floats,
    of_local: Floats,
    of_band: Floats,
) -> None:
    """Turn what the local rows lack into their duals, and leave what the others then lack."""
    for i in range(len(of_local)):
        rest = of_local[i]
        for e in range(local.start[i], local.start[i + 1]):
            rest -= local.value[e] * moves[local.row[e]]
        of_local[i] = rest
    _solve_groups(groups, of_local)
    for i, dual in enumerate(of_local):
        for e in range(local.start[i], local.start[i + 1]):
            moves[local.row[e]] += theta[local.row[e]] * local.value[e] * dual
    for j, move in enumerate(moves):
        for e in range(band.start[j], band.start[j + 1]):
            of_band[band.row[e]] -= band.value[e] * move


@compiled
def _substitute(
    local: Sparse,
    band: Sparse,
    groups: _Groups,
    theta: Floats,
    of_band: Floats,
    change: Floats,
    of_local: Floats,
    prices: Floats,
) -> None:
    """Correct the local rows' duals for the others', and price the variables."""
    for j in range(len(prices)):
        price = 0.0
        for e in range(band.start[j], band.start[j + 1]):
            price += band.value[e] * of_band[band.row[e]]
        prices[j] = price
    for i in range(len(change)):
        moved = 0.0
        for e in range(local.start[i], local.start[i + 1]):
            moved += local.value[e] * theta[local.row[e]] * prices[local.row[e]]
        change[i] = moved
    _solve_groups(groups, change)
    for i in range(len(change)):
        of_local[i] = dual = of_local[i] - change[i]
        for e in range(local.start[i], local.start[i + 1]):
            prices[local.row[e]] += local.value[e] * dual


@helper
def _solve_groups(groups: _Groups, vector: Floats) -> None:
    """`lower` is zero between groups, so they need no loops of their own."""
    lower, one, two, three = groups.lower, 0.0, 0.0, 0.0
    for i in range(len(vector)):
        rest = vector[i] - lower[i, 2] * three - lower[i, 1] * two - lower[i, 0] * one
        vector[i], one, two, three = rest * groups.inverse[i], rest, one, two
    one = two = three = 0.0
    for i in range(len(vector) - 1, -1, -1):
        vector[i] = dual = vector[i] - one
        one, two, three = two + lower[i, 0] * dual, three + lower[i, 1] * dual, lower[i, 2] * dual
