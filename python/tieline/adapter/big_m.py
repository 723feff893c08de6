"""Rows that a switch turns off, such as `gas - 1e9 on <= 0`.

A solver takes a millionth for zero, and that row would let a millionth of `on` make 1,000 MW. A
switch is an integer, or a variable between 0 and 1. See journal/big-m.md.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy import sparse

from tieline.common.arrays import Bools, Floats, Ints

# Both are multiples of the row's scale. From the first an M is tightened. Beyond the second a
# solver's tolerance is worth over 1 MW.
BIG, LARGEST_M = 1e4, 1e6
# A row whose limit is this share of a coefficient, with all switches off, counts in large units.
_LARGE_LIMIT = 0.01
PROPAGATIONS = 4


@dataclass(frozen=True)
class Rows:
    """row_lower <= rows @ x <= row_upper, with x within its bounds and some of x whole numbers."""

    lower: Floats
    upper: Floats
    rows: sparse.csr_array
    row_lower: Floats
    row_upper: Floats
    integers: Ints

    def is_switch(self) -> Bools:
        found = (self.lower >= 0) & (self.upper <= 1) & (self.lower < self.upper)
        found[self.integers] = True
        return np.asarray(found)

    def scales(self) -> Floats:
        """What a MW counts in each row: its largest coefficient on anything but a switch."""
        sizes, count = abs(self.rows).tocoo(), len(self.row_lower)
        largest, least = np.zeros(count), np.full(count, np.inf)
        is_amount = ~self.is_switch()[sizes.col] & (self.lower < self.upper)[sizes.col]
        np.maximum.at(largest, sizes.row[is_amount], sizes.data[is_amount])
        np.minimum.at(least, sizes.row, np.where(sizes.data > 0, sizes.data, np.inf))
        return np.where(largest > 0, largest, np.where(least < np.inf, least, 1))


def _without_ranges(model: Rows) -> tuple[Rows, Ints]:
    """A ranged row with a big M becomes two rows, as each limit needs its own M.

    Also returns the row of `model` that each row came from.
    """
    entries, count = model.rows.tocoo(), len(model.row_lower)
    is_big = np.abs(entries.data) > BIG * model.scales()[entries.row]
    rows = np.unique(entries.row[is_big & model.is_switch()[entries.col]])
    width = model.row_upper[rows] - model.row_lower[rows]
    ranged = rows[(width > 0) & (width < np.inf)]
    origins = np.append(np.arange(count), ranged)
    if not ranged.size:
        return model, origins
    lower, upper = model.row_lower[origins], model.row_upper[origins]
    lower[ranged], upper[count:] = -np.inf, np.inf
    return replace(model, rows=model.rows[origins], row_lower=lower, row_upper=upper), origins


class BigMs:
    """A model's big Ms, and the least that each needs to be. Arrays are by entry of the rows."""

    def __init__(self, model: Rows) -> None:
        model, self.origins = _without_ranges(model)
        self._model, self._entries = model, model.rows.tocoo()
        self._row, self._column = self._entries.row, self._entries.col
        # Each row with one limit is turned so that this is an upper one.
        self._sign = np.where(model.row_lower == -np.inf, 1.0, -1.0)
        limit = np.where(self._sign > 0, model.row_upper, -model.row_lower)
        has_one_limit = np.isinf(model.row_lower) != np.isinf(model.row_upper)
        self._values = values = self._entries.data * self._sign[self._row]
        self._scale = model.scales()[self._row]
        self._off = np.where(values > 0, model.upper[self._column], model.lower[self._column])
        big = model.is_switch()[self._column] & (np.abs(values) > BIG * self._scale)
        big &= has_one_limit[self._row] & np.isfinite(self._off)
        self._limit_when_off = limit - self._sums(values * np.where(big, self._off, 0))
        is_switched = np.abs(self._limit_when_off[self._row]) < _LARGE_LIMIT * np.abs(values)
        self._big, self._switched = big, big & is_switched

    def tightened(self) -> tuple[sparse.csr_array, Floats, Floats]:
        """The rows and their limits, which allow the same whole solutions as before."""
        model, sign = self._model, self._sign
        if not self._switched.any():
            return model.rows, model.row_lower, model.row_upper
        change = self._needed - self._values
        shift = sign * self._sums(change * np.where(self._big, self._off, 0))
        entries = self._needed * sign[self._row], (self._row, self._column)
        rows = sparse.csr_array(entries, model.rows.shape)
        return rows, model.row_lower + shift, model.row_upper + shift

    def too_large(self, exports: Ints) -> tuple[int, int] | None:
        """The row and the switch of an M that the bounds cannot tighten enough."""
        sizes, model = np.abs(self._values[self._values != 0]), self._model
        if sizes.max(initial=0) <= LARGEST_M * sizes.min(initial=np.inf):
            return None
        # A row such as `share - on <= 0` makes a switch of `share`, as a bound of 1 would.
        upper = np.where(np.isclose(self.implied_bounds()[1], 1), 1, model.upper)
        found = BigMs(replace(model, upper=upper))._too_large(exports)
        return found and (int(self.origins[found[0]]), found[1])

    def _too_large(self, exports: Ints) -> tuple[int, int] | None:
        if self._switched.any():
            largest = LARGEST_M * self._scale * self._units_per_mw(exports)
            for entry in np.flatnonzero(self._switched & (np.abs(self._needed) > largest)):
                return int(self.origins[self._row[entry]]), int(self._column[entry])
        return None

    def _units_per_mw(self, exports: Ints) -> float:
        """1e6 for a model in watts. Exports are in MW, so the rows that hold them show it."""
        is_export, sizes = np.isin(self._column, exports), np.abs(self._values)
        is_amount = ~is_export & ~self._model.is_switch()[self._column]
        of_others = np.zeros(len(self._sign))
        np.maximum.at(of_others, self._row[is_amount], sizes[is_amount])
        shown = is_export & (of_others[self._row] > 0)
        ratios = sizes[shown] / of_others[self._row[shown]]
        return max(float(ratios.min()), 1) if ratios.size else 1

    @cached_property
    def _needed(self) -> Floats:
        """A whole switch need only lift its row's limit to the most that the rest can reach."""
        values, (lower, upper) = self._values, self.implied_bounds()
        ends = np.where(values > 0, upper[self._column], lower[self._column])
        most = self._sums(values * np.where(self._big | (values == 0), 0, ends))
        with np.errstate(invalid="ignore"):  # A row without limits has no big M.
            relief = (most - self._limit_when_off).clip(min=0)[self._row]
        can_shrink = self._switched & np.isin(self._column, self._model.integers)
        return np.asarray(np.where(can_shrink, values.clip(-relief, relief), values))

    def implied_bounds(self) -> tuple[Floats, Floats]:
        """Bound propagation, since a variable's maximum is as often a row as a bound."""
        model, row, column = self._model, self._row, self._column
        lower, upper = model.lower.copy(), model.upper.copy()
        for _ in range(PROPAGATIONS):
            for sign, limit in (1, model.row_upper), (-1, -model.row_lower):
                values = sign * self._entries.data
                ends = np.where(values > 0, lower[column], upper[column])
                unbounded = np.isinf(ends) & (values != 0)
                least = values * np.where(np.isinf(ends), 0, ends)
                usable = (self._sums(unbounded * 1.0)[row] == unbounded) & (values != 0)
                room = (limit - self._sums(least))[row] + least
                for bounds, keep, side in (upper, np.minimum, 1), (lower, np.maximum, -1):
                    chosen = usable & (side * values > 0)
                    keep.at(bounds, column[chosen], room[chosen] / values[chosen])
        return lower, upper

    def _sums(self, by_entry: Floats) -> Floats:
        return np.bincount(self._row, by_entry, len(self._sign)).astype(float)
