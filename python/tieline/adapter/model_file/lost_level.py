"""Guessing, from a model's own past equations, that a level which counts as zero is not."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array

from tieline.adapter.matrix import Matrix
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints


@dataclass(frozen=True)
class Past:
    """A model's periods before `start`. The arrays are by variable."""

    matrix: Matrix
    start: int
    series: Ints
    periods: Ints
    values: Floats  # NaN where the past is not known
    unplanned: Bools  # No plan has the variable's series.
    is_export: Bools

    def lost_level(self) -> int | None:
        """A level that counts as zero, although the model's own past says that it is not.

        A level is a continuous variable that an equation carries into the open periods.
        """
        matrix, judged = self.matrix, set[int]()
        is_level = self.is_past & (self.values == 0)
        is_level &= self.sizes.T @ (self.is_equation & self.is_open) > 0
        is_level[matrix.integers] = False
        for level in np.flatnonzero(is_level).tolist():
            if (number := int(self.series[level])) not in judged:
                judged.add(number)
                own = self.is_past & (self.series == number)
                if self._began_filled(own) if self.unplanned[level] else self._vanished(own):
                    return int(level)
        return None

    def _began_filled(self, own: Bools) -> bool:
        """For a store that is new, or has a new name."""
        only_new = self.is_equation & ~self.is_open & (self.sizes @ ~self.unplanned == 0)
        store, size = own, 0
        while size < (size := int(store.sum())):  # It may have an opening and a closing level.
            linked = self.sizes.T @ (only_new & (self.sizes @ store > 0)) > 0
            store = store | self.is_past & np.isin(self.series, self.series[linked])
        lower, upper = self.matrix.lower, self.matrix.upper
        excluded = (lower > TOLERANCE_MW) | (upper < -TOLERANCE_MW)
        # Any other bound on a linked series may be the minimum of a unit, which was simply off.
        if (excluded & (own | store & (lower == upper))).any():
            return True
        # A balance of power may only have had its demand revised, unless it has the initial level.
        return any(
            own[row].sum() == 1 or not self.is_export[row].any() for row in self._broken(store)
        )

    def _vanished(self, own: Bools) -> bool:
        """For a store that was planned, and may since have been left out."""
        filled = own & (np.nan_to_num(self.values) != 0)
        last = self.periods[filled].max(initial=-1)
        for row in self._broken(own & (self.periods >= last)):
            latest = row[self.periods[row] == self.periods[row].max()]
            # If anything else is broken, the store ran dry and its past has only been revised.
            if self.periods[latest[0]] > last and (
                not self.values[latest].any()
                or (
                    filled[row].any()
                    and (self.is_export[row].any() or self._holds_without(own, last))
                )
            ):
                return True
        return False

    def _holds_without(self, own: Bools, last: int) -> bool:
        """Whether the equation in which a store emptied holds if the store is left out of it."""
        others = self.matrix.rows @ np.where(self.is_past & ~own, self.values, 0)
        holds = self.is_equation & (np.abs(others - self.matrix.row_lower) <= TOLERANCE_MW)
        before, after = own & (self.periods == last), own & (self.periods > last)
        spans = (self.sizes @ before > 0) & (self.sizes @ after > 0) & ~self.is_open
        return bool((holds & spans).any())

    def _broken(self, variables: Bools) -> list[Ints]:
        """The variables of each broken equation of the past that has any of these."""
        return [row for row in self._broken_rows if variables[row].any()]

    @cached_property
    def sizes(self) -> csr_array:
        return abs(self.matrix.rows)

    @cached_property
    def is_past(self) -> Bools:
        return self.periods < self.start

    @cached_property
    def is_equation(self) -> Bools:
        return np.asarray(self.matrix.row_lower == self.matrix.row_upper)

    @cached_property
    def is_open(self) -> Bools:
        return np.asarray(self.sizes @ ~self.is_past > 0)

    @cached_property
    def _broken_rows(self) -> list[Ints]:
        rows = self.matrix.rows
        off = rows @ np.where(self.is_past, self.values, 0) - self.matrix.row_lower
        broken = self.is_equation & ~self.is_open & (np.abs(off) > TOLERANCE_MW)
        ends = zip(rows.indptr[:-1][broken], rows.indptr[1:][broken], strict=True)
        return [np.asarray(rows.indices[first:end], np.int64) for first, end in ends]
