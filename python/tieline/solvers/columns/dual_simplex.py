"""The dual simplex method on curves, where a general solver needs a column for every segment.

A nonbasic variable rests at the kink that its price calls for, and a basic one is priced at the
slope of one segment. Since all are bounded, every basis is dual feasible. A pivot takes a basic
variable that lies outside its segment, and moves the duals as far as the dual objective rises,
across any number of kinks. It touches few periods, so its vectors mark where they are not zero.

See Fourer, A simplex algorithm for piecewise-linear programming I, 1985, doi:10.1007/BF01582246,
and Koberstein, The dual simplex method, PhD thesis, Paderborn, 2005, for the steepest edge.
"""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper, summing_helper
from tieline.solvers.columns.factors import Etas, Factoriser, Factors
from tieline.solvers.columns.jit import leading_zeros, trailing_zeros
from tieline.solvers.columns.last_resort import solve_with_highs
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sparse import Indices, Sparse

_MOST_PIVOTS_A_ROW = 20
# The factors are renewed between these counts, once the updates have so many entries for each row.
_LEAST_UPDATES, _MOST_UPDATES, _UPDATES_A_ROW = 100, 512, 3
_BLOCK = np.uint64(16)
_ROUNDING = 1e-13
_FEASIBLE = 1e-9  # a variable may leave its segment by this much of its range, counted as 1 to 100
_MOST_RESIDUAL = 1e-4
_PERTURBATION = 1e-5  # in units of money, over a variable's whole range
_LEAST_NOISE, _MOST_NOISE = 1e-14, 1e-8  # in a price, relative to its terms and the mean dual
_LEAST_PIVOT, _PIVOT_THRESHOLD = 1e-9, 1e-5
_LEAST_WEIGHT = 1e-10
_WEIGHT_ERROR = 4  # a weight that is too low by less than this factor may decide a pivot

_Marks = NDArray[np.uint64]  # a set of small numbers, as bits
_BIT = np.uint64(1)


class _Vector(NamedTuple):
    value: Floats  # [row]
    marks: _Marks  # the ranks of the rows that have been written

    @classmethod
    def sized(cls, size: int) -> Self:
        return cls(np.zeros(size), np.zeros(size // 64 + 1, np.uint64))


class _Segments(NamedTuple):
    """Curves, and where on them each variable is."""

    first: Ints  # [variable], and one more
    start: Floats
    end: Floats
    true_slope: Floats
    slope: Floats  # perturbed away from where the variable began, against stalling
    at: Ints  # [variable]: a basic one's segment; the segment above a nonbasic one's kink


class _Variables(NamedTuple):
    basic: Bools
    value: Floats
    price: Floats
    least_price: Floats  # the prices between which it stays where it is
    most_price: Floats
    slack: Floats  # how far it may leave its segment
    weight: Floats  # the squared norm of its row of the inverse, or less


class _Rows(NamedTuple):
    """The basic variables, side by side, and working space."""

    metric: Floats
    steepest: Floats  # [block of rows]: its steepest edge, squared
    steepest_row: Ints
    stale: _Marks  # the blocks for which that must be found again
    updated_by: _Marks  # [row, word]: the updates that have an entry in it
    due: _Marks  # the updates that have yet to act on `inverse`
    listed: Indices  # where a vector is not zero; the last element counts them
    value: Floats
    lower: Floats
    upper: Floats
    weight: Floats
    dual: Floats
    inverse: _Vector  # the leaving variable's row of the inverse
    column: _Vector

    @classmethod
    def sized(cls, metric: Floats) -> Self:
        size, blocks, words = len(metric), len(metric) // int(_BLOCK) + 1, _MOST_UPDATES // 64
        lists = (
            np.zeros(blocks),
            np.empty(blocks, np.int64),
            np.zeros(blocks // 64 + 1, np.uint64),
            np.zeros((size, words), np.uint64),
            np.zeros(words, np.uint64),
            np.empty(size + 2, np.uint32),
        )
        return cls._make([metric, *lists, *np.empty((5, size)), *map(_Vector.sized, (size, size))])


class _Search(NamedTuple):
    """A line search: how fast each price moves, and a heap of the steps to their next kinks."""

    rate: Floats
    marks: _Marks  # the variables whose rates have been written
    moving: Indices
    heap: Indices
    heap_step: Floats
    passed: Ints  # the variable of each segment that was reached, in order

    @classmethod
    def sized(cls, variables: int, segments: int) -> Self:
        moving, heap = np.empty((2, variables + 1), np.uint32)
        passed = np.empty(segments, np.int64)
        return cls(*_Vector.sized(variables), moving, heap, np.empty(variables + 1), passed)


def minimise(
    programme: Separable, basic: Bools, values: Floats, prices: Floats, money_unit: float
) -> Vertex:
    """Return an optimum. Start from `basic`, at about these values and prices of the variables."""
    curves, columns, size = programme.curves, programme.matrix, len(programme.rhs)
    first, at = np.append(curves.first, len(curves.slope)), np.empty(len(basic), np.int64)
    segments = _Segments(first, curves.start, curves.end, curves.slope, curves.slope.copy(), at)
    variables = _Variables(basic.copy(), values.copy(), prices.copy(), *np.empty((4, len(basic))))
    by_row = _Rows.sized(programme.metric)
    search = _Search.sized(len(basic), len(curves.slope))
    updates = Etas.sized(_MOST_UPDATES, len(columns.value) + 2 * size)
    rows = columns.transposed()
    factoriser = Factoriser(columns, rows, programme.slacks)

    factors = factoriser.factorise(variables.basic)
    _place(segments, variables, money_unit)
    _guess_weights(columns, programme.metric, variables.weight)
    pivots_left, noise, work = _MOST_PIVOTS_A_ROW * size, _LEAST_NOISE, 0
    while pivots_left > 0 and noise <= _MOST_NOISE:
        _find_prices(columns, factors, segments, variables, by_row.dual, noise)
        _find_values(columns, factors, segments, variables, by_row, programme.rhs)
        is_feasible, pivots = _iterate(
            columns, rows, factors, updates, segments, variables, by_row, search
        )
        if pivots == 0:
            vertex = Vertex(variables.value, variables.basic, by_row.dual, work)
            if is_feasible and _is_sound(vertex, programme):
                return vertex
            break
        work += 2 * int(updates.start[updates.size[0]]) + int(factors.forward.start[-1]) // 2
        # Fresh factors must confirm an optimum. If they keep undoing it, rounding is to blame.
        pivots_left, noise = pivots_left - pivots, noise * (10 if is_feasible else 1)
        factors = factoriser.factorise(variables.basic)
    return solve_with_highs(programme, money_unit)


def _is_sound(vertex: Vertex, programme: Separable) -> bool:
    """A nearly singular basis could give anything, and compiled code raises no error."""
    residual = np.abs(programme.matrix.times(vertex.values) - programme.rhs).max()
    return bool(residual <= _MOST_RESIDUAL and np.isfinite(vertex.duals).all())


@compiled
def _place(segments: _Segments, variables: _Variables, money_unit: float) -> None:
    """Put basic variables on the segments nearest their prices, and others near their values."""
    slope = segments.slope
    for j in range(len(variables.basic)):
        first, stop, is_basic = segments.first[j], segments.first[j + 1], variables.basic[j]
        at = first
        if is_basic:
            while at + 1 < stop and slope[at] + slope[at + 1] < 2 * variables.price[j]:
                at += 1
        else:
            while at < stop and segments.start[at] + segments.end[at] < 2 * variables.value[j]:
                at += 1
        extent = max(segments.end[stop - 1] - segments.start[first], 1.0)
        nudge = _PERTURBATION * money_unit * (1 + j * 0.6180339887 % 1) / extent
        for segment in range(first, at):
            slope[segment] -= nudge
        for segment in range(at + is_basic, stop):
            slope[segment] += nudge
        segments.at[j] = at
        variables.slack[j] = _FEASIBLE * min(extent, 100.0)


@compiled
def _guess_weights(columns: Sparse, metric: Floats, weight: Floats) -> None:
    """A column times its row of the inverse is 1, so their norms multiply to 1 at least."""
    for j in range(len(weight)):
        norm = 0.0
        for e in range(columns.start[j], columns.start[j + 1]):
            norm += columns.value[e] ** 2 / metric[columns.row[e]]
        weight[j] = max(_WEIGHT_ERROR / max(norm, 1.0), _LEAST_WEIGHT)


@compiled
def _iterate(
    columns: Sparse,
    rows: Sparse,
    factors: Factors,
    updates: Etas,
    segments: _Segments,
    variables: _Variables,
    by_row: _Rows,
    search: _Search,
) -> tuple[bool, int]:
    """Pivot while the factors are fresh enough. Say if that reached an optimum, and count."""
    updates.size[0] = updates.start[0] = 0
    row, pivots, size = 0, 0, len(by_row.value)
    while pivots < 4 * max(_LEAST_UPDATES, updates.size[0]):
        row = _choose_row(factors, updates, by_row)
        if row < 0:
            break
        leaving, is_above = factors.variable[row], by_row.value[row] > by_row.upper[row]
        miss = max(by_row.value[row] - by_row.upper[row], by_row.lower[row] - by_row.value[row])
        moving = _find_rates(rows, by_row, 1.0 if is_above else -1.0, search)
        _rest(segments, variables, leaving, segments.at[leaving] + is_above)
        passed = _search_line(segments, variables, search, moving, miss)
        if passed == 0:
            _enter(segments, variables, by_row, leaving, row, segments.at[leaving] - is_above)
            for j in search.moving[:moving]:
                search.rate[j] = 0.0
            break
        pivots += 1
        is_sound = _pivot(
            columns, factors, updates, segments, variables, by_row, search, row, moving, passed
        )
        used = updates.size[0]
        is_full = used == _MOST_UPDATES or updates.start[used] + size > len(updates.value)
        is_slow = used >= _LEAST_UPDATES and updates.start[used] > _UPDATES_A_ROW * size
        if is_full or is_slow or not is_sound:
            break
    _forget(updates, by_row.updated_by)
    _clear(factors, by_row.inverse)  # while the marks still fit the factors
    _clear(factors, by_row.column)
    for i in range(size):
        j = factors.variable[i]
        at = segments.at[j]
        variables.value[j] = min(max(by_row.value[i], segments.start[at]), segments.end[at])
        variables.weight[j], by_row.dual[i] = by_row.weight[i], segments.true_slope[at]
    _apply(factors.transposed, by_row.dual)
    return row < 0, pivots


@compiled
def _find_prices(
    columns: Sparse,
    factors: Factors,
    segments: _Segments,
    variables: _Variables,
    duals: Floats,
    noise: float,
) -> None:
    """Price every variable from scratch, and move the nonbasic ones to where they belong."""
    slope = segments.slope
    for i, j in enumerate(factors.variable):
        segments.at[j] = min(segments.at[j], segments.first[j + 1] - 1)
        duals[i] = slope[segments.at[j]]
    _apply(factors.transposed, duals)
    typical = 0.0
    for dual in duals:
        typical += abs(dual) / len(duals)
    for j in range(len(variables.basic)):
        price, size = 0.0, typical
        for e in range(columns.start[j], columns.start[j + 1]):
            term = columns.value[e] * duals[columns.row[e]]
            price, size = price + term, size + abs(term)
        variables.price[j] = price
        if not variables.basic[j]:
            at = segments.at[j]
            while at < segments.first[j + 1] and slope[at] < price - noise * size:
                at += 1
            while at > segments.first[j] and slope[at - 1] > price + noise * size:
                at -= 1
            _rest(segments, variables, j, at)


@compiled
def _find_values(
    columns: Sparse,
    factors: Factors,
    segments: _Segments,
    variables: _Variables,
    by_row: _Rows,
    rhs: Floats,
) -> None:
    for i, j in enumerate(factors.variable):
        _enter(segments, variables, by_row, j, i, segments.at[j])
        by_row.value[i], by_row.weight[i] = rhs[i], variables.weight[j]
        _mark(by_row.stale, np.uint64(i) // _BLOCK)
    for j in range(len(variables.basic)):
        if not variables.basic[j] and variables.value[j] != 0:
            for e in range(columns.start[j], columns.start[j + 1]):
                by_row.value[columns.row[e]] -= variables.value[j] * columns.value[e]
    _apply(factors.forward, by_row.value)


@helper
def _rest(segments: _Segments, variables: _Variables, j: int, at: int) -> None:
    """Make a variable nonbasic, at the kink below a segment."""
    has_below, has_above = at > segments.first[j], at < segments.first[j + 1]
    segments.at[j], variables.basic[j] = at, False
    variables.value[j] = segments.start[at] if has_above else segments.end[at - 1]
    variables.least_price[j] = segments.slope[at - 1] if has_below else -np.inf
    variables.most_price[j] = segments.slope[at] if has_above else np.inf


@helper
def _enter(
    segments: _Segments, variables: _Variables, by_row: _Rows, j: int, row: int, at: int
) -> None:
    """Make a variable basic, on a segment."""
    segments.at[j], variables.basic[j] = at, True
    variables.least_price[j], variables.most_price[j] = -np.inf, np.inf
    by_row.lower[row] = segments.start[at] - variables.slack[j]
    by_row.upper[row] = segments.end[at] + variables.slack[j]


@helper
def _choose_row(factors: Factors, updates: Etas, by_row: _Rows) -> int:
    """Return the row with the steepest edge, or -1, and leave its row of the inverse.

    Weights start too low, and are corrected only when they would decide the choice.
    """
    weight = by_row.weight
    while True:
        row = _steepest(by_row)
        if row < 0:
            return row
        inverse = by_row.inverse
        _mark(by_row.stale, np.uint64(row) // _BLOCK)
        _clear(factors, inverse)
        _solve_transposed(factors, updates, by_row, row)
        assumed, norm = weight[row], 0.0
        for i in by_row.listed[: _list_nonzeros(factors, inverse, by_row.listed)]:
            norm += by_row.metric[i] * inverse.value[i] ** 2
        weight[row] = max(norm, _LEAST_WEIGHT)
        if not weight[row] > _WEIGHT_ERROR * assumed:
            return row


@helper
def _steepest(by_row: _Rows) -> int:
    """Return the row that lies furthest outside its segment for its weight, or -1."""
    best, steepest = -1, 0.0
    for word in range(len(by_row.stale)):
        while by_row.stale[word]:
            block = _lowest_mark(word, by_row.stale[word])
            by_row.stale[word] &= by_row.stale[word] - _BIT
            by_row.steepest[block], by_row.steepest_row[block] = _steepest_in(by_row, block)
    for place, slope in enumerate(by_row.steepest):
        if slope > steepest:
            best, steepest = by_row.steepest_row[place], slope
    return best


@helper
def _steepest_in(by_row: _Rows, block: np.uint64) -> tuple[float, np.uint64]:
    row, steepest = block * _BLOCK, 0.0
    for i in range(row, min(row + _BLOCK, np.uint64(len(by_row.value)))):
        miss = max(by_row.value[i] - by_row.upper[i], by_row.lower[i] - by_row.value[i], 0.0)
        if miss * miss > steepest * by_row.weight[i]:
            row, steepest = np.uint64(i), miss * miss / by_row.weight[i]
    return steepest, row


@helper
def _move_values(factors: Factors, by_row: _Rows, multiple: float) -> int:
    """Take a multiple of the column from the basic values. Count the rows, which are listed."""
    moved = _list_nonzeros(factors, by_row.column, by_row.listed)
    for i in by_row.listed[:moved]:
        by_row.value[i] -= multiple * by_row.column.value[i]
        _mark(by_row.stale, i // _BLOCK)
    return moved


@helper
def _find_rates(rows: Sparse, by_row: _Rows, direction: float, search: _Search) -> int:
    """Find how the prices move with the leaving variable's. Return how many do."""
    for i in by_row.listed[: by_row.listed[-1]]:
        pull = direction * by_row.inverse.value[i]
        for e in range(rows.start[i], rows.start[i + 1]):
            search.rate[rows.row[e]] += pull * rows.value[e]
            _mark(search.marks, rows.row[e])
    moving = 0
    for word in range(len(search.marks)):
        while search.marks[word]:
            search.moving[moving] = j = _lowest_mark(word, search.marks[word])
            search.marks[word] &= search.marks[word] - _BIT
            moving += search.rate[j] != 0
    return moving


@helper
def _search_line(
    segments: _Segments, variables: _Variables, search: _Search, moving: int, miss: float
) -> int:
    """List the segments that fill or empty until the miss is made up. Count them, or return 0."""
    heap, steps, size = search.heap, search.heap_step, 0
    for j in search.moving[:moving]:
        rate = search.rate[j]
        limit = variables.most_price[j] if rate > 0 else variables.least_price[j]
        heap[size], steps[size] = j, (limit - variables.price[j]) / rate
        size += (steps[size] < np.inf) & (abs(rate) > _LEAST_PIVOT)
    for place in range(size // 2 - 1, -1, -1):
        _sift(heap, steps, size, place)

    passed, largest = 0, 0.0
    while size > 0 and miss > 0:
        j = heap[0]
        rate = search.rate[j]
        way = 1 if rate > 0 else -1
        segment = segments.at[j] - (rate < 0)
        miss -= abs(rate) * (segments.end[segment] - segments.start[segment])
        search.passed[passed], largest = j, max(largest, abs(rate))
        passed += 1
        segments.at[j] += way
        if segments.first[j] <= segment + way < segments.first[j + 1]:
            steps[0] = (segments.slope[segment + way] - variables.price[j]) / rate
        else:
            size -= 1
            heap[0], steps[0] = heap[size], steps[size]
        _sift(heap, steps, size, 0)
    # Stop short rather than pivot on next to nothing.
    while passed > 0:
        j = search.passed[passed - 1]
        if miss <= 0 and abs(search.rate[j]) >= _PIVOT_THRESHOLD * largest:
            break
        segments.at[j] -= 1 if search.rate[j] > 0 else -1
        passed -= 1
    return passed


@helper
def _pivot(
    columns: Sparse,
    factors: Factors,
    updates: Etas,
    segments: _Segments,
    variables: _Variables,
    by_row: _Rows,
    search: _Search,
    row: int,
    moving: int,
    passed: int,
) -> bool:
    """Take the step to the last segment passed, whose variable enters. Say if it was accurate."""
    entering, leaving = search.passed[passed - 1], factors.variable[row]
    rate, column = search.rate[entering], by_row.column
    segment = segments.at[entering] - (rate > 0)
    step = max((segments.slope[segment] - variables.price[entering]) / rate, 0.0)
    for j in search.moving[:moving]:
        variables.price[j] += step * search.rate[j]
        search.rate[j] = 0.0

    _clear(factors, column)
    has_moved = False
    for j in search.passed[: passed - 1]:
        if j != entering:
            before = variables.value[j]
            _rest(segments, variables, j, segments.at[j])
            if j != leaving and variables.value[j] != before:
                _add_column(factors, columns, j, variables.value[j] - before, column)
                has_moved = True
    if has_moved:
        _solve(factors, updates, column)
        _move_values(factors, by_row, 1.0)
        _clear(factors, column)
    _enter(segments, variables, by_row, entering, row, segment)
    if entering == leaving:
        return True

    _add_column(factors, columns, entering, 1.0, column)
    _solve(factors, updates, column)
    factors.variable[row] = entering
    if abs(abs(column.value[row]) - abs(rate)) > 1e-6 * abs(rate):
        return False
    change = (by_row.value[row] - variables.value[leaving]) / column.value[row]
    _exchange(factors, updates, by_row, row, change)
    by_row.value[row] = variables.value[entering] + change
    return True


@helper
def _exchange(factors: Factors, updates: Etas, by_row: _Rows, row: int, change: float) -> None:
    """Bring the entering column into the inverse, the weights and the values."""
    column, overlap, weight = by_row.column.value, by_row.inverse.value, by_row.weight
    for i in by_row.listed[: _list_nonzeros(factors, by_row.inverse, by_row.listed)]:
        overlap[i] *= by_row.metric[i]
    _solve(factors, updates, by_row.inverse)
    step, scale = updates.size[0], 1 / column[row]
    end, column[row] = np.int64(updates.start[step]), 0.0
    for i in by_row.listed[: _move_values(factors, by_row, change)]:
        ratio = column[i] * scale
        weight[i] = max(weight[i] + ratio * (ratio * weight[row] - 2 * overlap[i]), _LEAST_WEIGHT)
        updates.target[end], updates.value[end] = i, column[i]
        _mark(by_row.updated_by[i], step)
        end += 1
    weight[row] = max(weight[row] * scale**2, _LEAST_WEIGHT)
    updates.row[step], updates.scale[step] = row, scale
    _mark(by_row.updated_by[row], step)
    updates.start[step + 1], updates.size[0] = end, step + 1


@helper
def _apply(etas: Etas, vector: Floats) -> None:
    for step in range(etas.size[0]):
        row = etas.row[step]
        if abs(vector[row]) > _ROUNDING:
            vector[row] = multiple = vector[row] * etas.scale[step]
            for e in range(etas.start[step], etas.start[step + 1]):
                vector[etas.target[e]] -= multiple * etas.value[e]


@helper
def _solve(factors: Factors, updates: Etas, vector: _Vector) -> None:
    _apply_marked(factors, factors.forward, vector)
    for step in range(updates.size[0]):
        _apply_step(factors, updates, np.uint64(step), vector)


@summing_helper
def _solve_transposed(factors: Factors, updates: Etas, by_row: _Rows, unit_row: int) -> None:
    """Find a row of the inverse. Most updates are of other periods, and leave it alone."""
    vector, due = by_row.inverse, by_row.due
    _add(factors, vector, unit_row, 1.0)
    for word in range(len(due)):
        due[word] = by_row.updated_by[unit_row, word]
    for word in range(len(due) - 1, -1, -1):
        while due[word]:
            step = _highest_mark(word, due[word])
            row = updates.row[step]
            total = vector.value[row]
            for e in range(updates.start[step], updates.start[step + _BIT]):
                total -= updates.value[e] * vector.value[updates.target[e]]
            vector.value[row] = 0.0
            if total != 0:
                _add(factors, vector, row, total * updates.scale[step])
                for earlier in range(word + 1):
                    due[earlier] |= by_row.updated_by[row, earlier]
            due[word] &= _bit(step) - _BIT
    _apply_marked(factors, factors.transposed, vector)


@helper
def _forget(updates: Etas, updated_by: _Marks) -> None:
    for step in range(updates.size[0]):
        updated_by[updates.row[step], step // 64] = 0
        for e in range(updates.start[step], updates.start[step + 1]):
            updated_by[updates.target[e], step // 64] = 0


@helper
def _apply_marked(factors: Factors, etas: Etas, vector: _Vector) -> None:
    """Take the steps of the marked rows alone. Each marks only rows whose turn is still to come."""
    marks, last = vector.marks, np.uint64(etas.size[0] - 1)
    for word in range(len(marks)):
        done = np.uint64(0)
        while marks[word] != done:
            rank = _lowest_mark(word, marks[word] ^ done)
            _apply_step(factors, etas, rank, vector)
            done |= _bit(rank)
    for word in range(len(marks) - 1, -1, -1):
        done = np.uint64(0)
        while marks[word] != done:
            rank = _highest_mark(word, marks[word] ^ done)
            _apply_step(factors, etas, last - rank, vector)
            done |= _bit(rank)


@helper
def _apply_step(factors: Factors, etas: Etas, step: np.uint64, vector: _Vector) -> None:
    row = etas.row[step]
    if abs(vector.value[row]) > _ROUNDING:
        vector.value[row] = multiple = vector.value[row] * etas.scale[step]
        for e in range(etas.start[step], etas.start[step + _BIT]):
            _add(factors, vector, etas.target[e], -multiple * etas.value[e])


@helper
def _add_column(factors: Factors, matrix: Sparse, j: int, multiple: float, vector: _Vector) -> None:
    for e in range(matrix.start[j], matrix.start[j + 1]):
        _add(factors, vector, matrix.row[e], multiple * matrix.value[e])


@helper
def _add(factors: Factors, vector: _Vector, row: int, value: float) -> None:
    vector.value[row] += value
    _mark(vector.marks, factors.rank[row])


@helper
def _list_nonzeros(factors: Factors, vector: _Vector, listed: Indices) -> int:
    count = 0
    for word in range(len(vector.marks)):
        bits = vector.marks[word]
        while bits:
            listed[count] = row = factors.forward.row[_lowest_mark(word, bits)]
            count += abs(vector.value[row]) > _ROUNDING
            bits &= bits - _BIT
    listed[-1] = count
    return count


@helper
def _clear(factors: Factors, vector: _Vector) -> None:
    for word in range(len(vector.marks)):
        bits, vector.marks[word] = vector.marks[word], 0
        while bits:
            vector.value[factors.forward.row[_lowest_mark(word, bits)]] = 0.0
            bits &= bits - _BIT


@helper
def _mark(marks: _Marks, number: int | np.uint64) -> None:
    marks[np.uint64(number) // np.uint64(64)] |= _bit(np.uint64(number))


@helper
def _bit(number: np.uint64) -> np.uint64:
    return _BIT << number % np.uint64(64)


@helper
def _lowest_mark(word: int, bits: np.uint64) -> np.uint64:
    return np.uint64(64 * word) + np.uint64(trailing_zeros(bits))


@helper
def _highest_mark(word: int, bits: np.uint64) -> np.uint64:
    return np.uint64(64 * word + 63 - np.int64(leading_zeros(bits)))


@helper
def _sift(heap: Indices, keys: Floats, size: int, place: int) -> None:
    """Move an element down a binary heap until no child has a lesser key."""
    element, key = heap[place], keys[place]
    while 2 * place + 1 < size:
        child = 2 * place + 1
        child += child + 1 < size and keys[child + 1] < keys[child]
        if key <= keys[child]:
            break
        heap[place], keys[place], place = heap[child], keys[child], child
    heap[place], keys[place] = element, key
