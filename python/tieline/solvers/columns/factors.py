"""The inverse of a basis, as a product of elementary matrices from a sparse LU factorisation.

Singleton columns and rows come first, since they need no arithmetic. What remains, the nucleus, is
eliminated a column at a time. See Suhl and Suhl, Computing sparse LU factorizations for large-scale
linear programming bases, 1990, doi:10.1287/ijoc.2.4.325.

A basic variable is known by the row in which it was pivoted.
"""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.jit import trailing_zeros
from tieline.solvers.columns.sparse import Indices, Sparse

_NONE = -1
_ROUNDING = 1e-14
_LEAST_PIVOT = 1e-9
_PIVOT_THRESHOLD = 0.05  # of the column's largest entry, each relative to the largest in its row


class Etas(NamedTuple):
    """Steps that each scale one element of a vector, and take multiples of it from others."""

    size: Ints  # one element: the number of steps
    row: Indices
    scale: Floats
    start: Indices
    target: Indices
    value: Floats

    @classmethod
    def sized(cls, steps: int, entries: int) -> Self:
        row, start, target = (np.empty(size, np.uint32) for size in (steps, steps + 1, entries))
        return cls(np.zeros(1, np.int64), row, np.empty(steps), start, target, np.empty(entries))


class Factors(NamedTuple):
    """The steps that multiply by the inverse, and by its transpose.

    Either has a step for each row in order of rank, and then another in the opposite order.
    """

    variable: Ints  # [row]: the basic variable
    forward: Etas
    transposed: Etas
    rank: Ints  # [row]


class _Work(NamedTuple):
    """The columns of L and U together, in order of their pivots, and what is left to pivot."""

    lu: Etas
    rank: Ints  # [row]: its place in that order
    first_below: Indices  # [step]: its first entry of L; those of U come before
    is_due: Ints  # as bits: the steps that have yet to act on `column`
    is_waiting: Bools  # [variable]
    column_count: Ints  # [variable]: entries in the rows without a pivot
    row_count: Ints  # entries in the waiting columns
    row_scale: Floats
    queue: Ints
    column: Floats  # dense, and zero between uses
    is_listed: Bools
    listed: Ints  # the rows in which `column` has entries


class Factoriser:
    """Factorises bases of one matrix."""

    def __init__(self, columns: Sparse, rows: Sparse, slacks: Ints) -> None:
        self._matrix = columns, rows, slacks
        self._allocate(4 * len(columns.value) + 16 * len(slacks))

    def factorise(self, basic: Bools) -> Factors:
        """Make `basic` a basis, by putting slacks in place of dependent columns, and invert it."""
        while not _factorise(*self._matrix, basic, self._work, self._factors):
            self._allocate(4 * len(self._work.lu.value))
        return self._factors

    def _allocate(self, entries: int) -> None:
        rows, variables = len(self._matrix[2]), len(self._matrix[0].start) - 1
        self._work = _Work(
            lu=Etas.sized(rows, entries),
            rank=np.empty(rows, np.int64),
            first_below=np.empty(rows, np.uint32),
            is_due=np.zeros(rows // 64 + 1, np.int64),
            is_waiting=np.empty(variables, np.bool_),
            column_count=np.empty(variables, np.int64),
            row_count=np.empty(rows, np.int64),
            row_scale=np.empty(rows),
            queue=np.empty(2 * rows + variables + 1, np.int64),
            column=np.zeros(rows),
            is_listed=np.zeros(rows, np.bool_),
            listed=np.empty(rows, np.int64),
        )
        forward, transposed = (Etas.sized(2 * rows, entries) for _ in range(2))
        self._factors = Factors(np.empty(rows, np.int64), forward, transposed, self._work.rank)


@compiled
def _factorise(
    columns: Sparse, rows: Sparse, slacks: Ints, basic: Bools, work: _Work, factors: Factors
) -> bool:
    """Return false if the factors need more room."""
    lu, size = work.lu, len(slacks)
    _count_entries(columns, basic, work)
    _pivot_column_singletons(columns, rows, work, factors.variable)
    _pivot_row_singletons(columns, rows, work, factors.variable)
    first_of_nucleus, waiting = lu.size[0], 0
    for j in range(len(basic)):
        work.queue[waiting] = j
        waiting += work.is_waiting[j]
    tries = 0
    while lu.size[0] < size and tries < 2 * size:
        if lu.start[lu.size[0]] + size > len(lu.value):
            return False
        if waiting > 0:
            j = _take_sparsest(work.queue, waiting, work.column_count)
            waiting -= 1
            _eliminate(columns, rows, j, first_of_nucleus, work, factors.variable)
        else:
            # The slacks of the rows without a pivot nearly always do. All the slacks always do.
            if tries >= size or work.rank[tries] == _NONE:
                _eliminate(columns, rows, slacks[tries % size], 0, work, factors.variable)
            tries += 1
    if lu.size[0] < size:
        raise ArithmeticError("the slacks are no basis")
    for j in range(len(basic)):
        basic[j] = False
    for j in factors.variable:
        basic[j] = True
    _spread(lu, work.rank, False, work.queue, factors.forward)
    _spread(lu, work.rank, True, work.queue, factors.transposed)
    return True


@helper
def _count_entries(columns: Sparse, basic: Bools, work: _Work) -> None:
    work.lu.size[0] = work.lu.start[0] = 0
    for i in range(len(work.rank)):
        work.rank[i], work.row_count[i], work.row_scale[i] = _NONE, 0, 1.0
    for j in range(len(basic)):
        work.is_waiting[j] = basic[j]
        if basic[j]:
            work.column_count[j] = columns.start[j + 1] - columns.start[j]
            for e in range(columns.start[j], columns.start[j + 1]):
                i = columns.row[e]
                work.row_count[i] += 1
                work.row_scale[i] = max(work.row_scale[i], abs(columns.value[e]))


@helper
def _pivot_column_singletons(columns: Sparse, rows: Sparse, work: _Work, variable: Ints) -> None:
    queue, count, queued = work.queue, work.column_count, 0
    for j in range(len(count)):
        queue[queued] = j
        queued += work.is_waiting[j] and count[j] == 1
    while queued > 0:
        queued -= 1
        j = queue[queued]
        for e in range(columns.start[j], columns.start[j + 1]):
            i = columns.row[e]
            if work.rank[i] == _NONE and abs(columns.value[e]) > _LEAST_PIVOT:
                _pivot_singleton(columns, i, j, work, variable)
                for f in range(rows.start[i], rows.start[i + 1]):
                    other = rows.row[f]
                    count[other] -= 1
                    queue[queued] = other
                    queued += work.is_waiting[other] & (count[other] == 1)
                break


@helper
def _pivot_row_singletons(columns: Sparse, rows: Sparse, work: _Work, variable: Ints) -> None:
    queue, count, queued = work.queue, work.row_count, 0
    for i in range(len(count)):
        queue[queued] = i
        queued += work.rank[i] == _NONE and count[i] == 1
    while queued > 0:
        queued -= 1
        i = queue[queued]
        for e in range(rows.start[i], rows.start[i + 1]):
            j = rows.row[e]
            if work.is_waiting[j] and abs(rows.value[e]) > _LEAST_PIVOT:
                _pivot_singleton(columns, i, j, work, variable)
                for f in range(columns.start[j], columns.start[j + 1]):
                    other = columns.row[f]
                    count[other] -= 1
                    queue[queued] = other
                    queued += (work.rank[other] == _NONE) & (count[other] == 1)
                break


@helper
def _pivot_singleton(columns: Sparse, row: int, j: int, work: _Work, variable: Ints) -> None:
    lu, step = work.lu, work.lu.size[0]
    end = np.int64(lu.start[step])
    for e in range(columns.start[j], columns.start[j + 1]):
        if columns.row[e] == row:
            lu.scale[step] = 1 / columns.value[e]
        else:
            lu.target[end], lu.value[end] = columns.row[e], columns.value[e]
            end += 1
    _finish_step(work, row, end)
    work.is_waiting[j], variable[row] = False, j


@helper
def _take_sparsest(waiting: Ints, length: int, count: Ints) -> int:
    """Remove the column with the fewest entries from a list."""
    best, fewest = length - 1, count[waiting[length - 1]]
    for place in range(length - 2, -1, -1):
        if fewest <= 1:
            break
        if count[waiting[place]] < fewest:
            best, fewest = place, count[waiting[place]]
    j: int = waiting[best]
    waiting[best] = waiting[length - 1]
    return j


@helper
def _eliminate(
    columns: Sparse, rows: Sparse, j: int, first_step: int, work: _Work, variable: Ints
) -> None:
    """Give a column a pivot, unless it depends on those that have one."""
    lu, column, step = work.lu, work.column, work.lu.size[0]
    entries = _reduce(columns, j, first_step, work)
    row = _choose_pivot(entries, work)
    if row != _NONE:
        lu.scale[step], column[row] = 1 / column[row], 0.0
    end = np.int64(lu.start[step])
    for i in work.listed[:entries]:
        lu.target[end], lu.value[end] = i, column[i]
        end += abs(column[i]) > _ROUNDING
        column[i], work.is_listed[i] = 0.0, False
    if row != _NONE:
        _finish_step(work, row, end)
        variable[row] = j
        if work.first_below[step] == end:
            for e in range(rows.start[row], rows.start[row + 1]):
                work.column_count[rows.row[e]] -= 1


@helper
def _reduce(columns: Sparse, j: int, first_step: int, work: _Work) -> int:
    """Put a column through the eliminations so far. Return how many rows are listed."""
    lu, column, is_due, entries = work.lu, work.column, work.is_due, 0
    for e in range(columns.start[j], columns.start[j + 1]):
        i = columns.row[e]
        column[i], entries = columns.value[e], _list_row(work, i, first_step, entries)
        work.row_count[i] -= 1
    for word in range(first_step // 64, len(is_due)):
        while is_due[word]:
            step = 64 * word + trailing_zeros(is_due[word])
            is_due[word] ^= 1 << step % 64
            multiple = column[lu.row[step]] * lu.scale[step]
            for e in range(work.first_below[step], lu.start[step + 1]):
                i = lu.target[e]
                column[i] -= multiple * lu.value[e]
                if not work.is_listed[i]:
                    entries = _list_row(work, i, first_step, entries)
    return entries


@helper
def _list_row(work: _Work, row: int, first_step: int, entries: int) -> int:
    work.is_listed[row], work.listed[entries] = True, row
    if work.rank[row] >= first_step:
        work.is_due[work.rank[row] // 64] |= 1 << work.rank[row] % 64
    return entries + 1


@helper
def _finish_step(work: _Work, row: int, end: np.int64) -> None:
    """Give a row its pivot, and move the column's entries in rows without one to its end."""
    lu, step = work.lu, work.lu.size[0]
    below = np.int64(lu.start[step])
    for e in range(below, end):
        if work.rank[lu.target[e]] != _NONE:
            lu.target[e], lu.target[below] = lu.target[below], lu.target[e]
            lu.value[e], lu.value[below] = lu.value[below], lu.value[e]
            below += 1
    lu.row[step], lu.start[step + 1], lu.size[0] = row, end, step + 1
    work.rank[row], work.first_below[step] = step, below


@helper
def _choose_pivot(entries: int, work: _Work) -> int:
    """Return the sparsest row whose entry is large enough to be stable."""
    largest, row = 0.0, _NONE
    for i in work.listed[:entries]:
        if work.rank[i] == _NONE:
            largest = max(largest, abs(work.column[i]) / work.row_scale[i])
    for i in work.listed[:entries]:
        least = max(_LEAST_PIVOT, _PIVOT_THRESHOLD * largest * work.row_scale[i])
        is_stable = work.rank[i] == _NONE and abs(work.column[i]) >= least
        if is_stable and (row == _NONE or work.row_count[i] < work.row_count[row]):
            row = i
    return row


@helper
def _spread(lu: Etas, rank: Ints, is_transposed: bool, ends: Ints, etas: Etas) -> None:
    """Sort the entries into steps: one triangle in order of pivots, then the other backwards."""
    size = len(rank)
    last = 2 * size - 1
    for slot in range(2 * size):
        ends[slot] = 0
    for step in range(size):
        for e in range(lu.start[step], lu.start[step + 1]):
            ends[_slot(rank[lu.target[e]], step, is_transposed, last)] += 1
    total = 0
    for slot in range(2 * size):
        step, is_upper = min(slot, last - slot), (slot < size) == is_transposed
        etas.row[slot], etas.start[slot] = lu.row[step], total
        etas.scale[slot] = lu.scale[step] if is_upper else 1.0
        total, ends[slot] = total + ends[slot], total
    etas.size[0], etas.start[2 * size] = 2 * size, total
    for step in range(size):
        for e in range(lu.start[step], lu.start[step + 1]):
            i = lu.target[e]
            slot = _slot(rank[i], step, is_transposed, last)
            etas.target[ends[slot]] = lu.row[step] if is_transposed else i
            etas.value[ends[slot]] = lu.value[e] * (lu.scale[step] if rank[i] > step else 1.0)
            ends[slot] += 1


@helper
def _slot(row_rank: int, column_rank: int, is_transposed: bool, last: int) -> int:
    source, target = (row_rank, column_rank) if is_transposed else (column_rank, row_rank)
    return source if target > source else last - source
