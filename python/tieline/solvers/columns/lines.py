"""A DC network as shift factors, so that a line needs a row only when it is found overloaded."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.sparse import Block
from tieline.solvers.line_limits import LineRows

_OVERLOAD_IN_SHORTFALLS = 2  # as if the excess were spilt at one end and missing at the other
_MOST_MARGIN = 0.02  # of the limit
_WORTH_WATCHING = 0.9  # of the limit
_NO_LIMIT_MW = 1e5


@dataclass(frozen=True)
class WatchedLines:
    """A network, and those of its limits that have a row.

    If overloads have a price, each row also brings a variable, which relieves all rows of its line
    and period. So a line pays once, for its worst case.

    A row's level is what the injections add to its flow, and leaves out what phase shifts drive.
    """

    network: Network
    limits: LineRows
    factors: Floats  # [row, site]
    largest: Floats  # [row]: the size of its largest factor, or 1 if that is more
    margin_mw: float = 0  # as in Terms
    margin_price: float = 0

    @staticmethod
    def none_of(network: Network) -> "WatchedLines":
        factors = np.zeros((0, len(network.sites)))
        return WatchedLines(network, LineRows.none(), factors, np.zeros(0))

    def __len__(self) -> int:
        return len(self.factors)

    @cached_property
    def most_mw(self) -> Floats:
        """The levels at which the limits are reached."""
        return self.limits.limit_mw - self._looping_mw(self.limits)

    @property
    def free_mw(self) -> Floats:
        """The levels that cost nothing."""
        return self.most_mw - self._margins_mw(self.limits.limit_mw)

    def _looping_mw(self, rows: LineRows) -> Floats | float:
        return rows.levels_mw(self.network.limits.loop_flows_mw) if self.network.limits else 0

    @property
    def overloads(self) -> int:
        """How many variables the rows bring."""
        return 0 if self.network.overload_price is None else len(self)

    def _margins_mw(self, limits_mw: Floats) -> Floats | float:
        if not self.margin_mw or self.network.overload_price is not None:
            return 0
        return np.minimum(self.margin_mw, _MOST_MARGIN * np.abs(limits_mw))

    def rows(self) -> Block:
        """Return the watched flows in terms of a flat [site, period] of injections."""
        row, site = np.nonzero(self.factors)
        place = site * self.network.periods + self.limits.period[row]
        return Block(row, place, self.factors[row, site])

    def overload_columns(self) -> Block:
        """Return the rows in terms of the variables that they bring."""
        rows = np.arange(self.overloads)
        if not self.overloads or not self.network.limits:
            return Block.filled(rows, rows, -1)
        cells = csr_array((np.ones(len(rows)), (rows, self.network.limits.cells(self.limits))))
        row, column = np.array((cells @ cells.T).nonzero(), np.int64)
        return Block.filled(row, column, -1)

    def kinds(self) -> tuple[Ints, Ints]:
        """Group the rows whose factors differ only by a constant, which is due to the load shares.
        Return a row of each kind, and each row's kind."""
        limits = self.limits
        cases = self.network.limits.cases if self.network.limits else self.network.topology
        keys = limits.line, limits.lost, limits.sign + 1, cases[limits.period]
        names = np.ravel_multi_index(keys, [key.max(initial=0) + 1 for key in keys])
        return np.unique(names, return_index=True, return_inverse=True)[1:]

    def mean_square_factors(self) -> Floats:
        return np.asarray(np.einsum("rs,rs->r", self.factors, self.factors) / self.factors.shape[1])

    def curves(self, shortfall_price: float, ample_mw: float) -> Curves:
        """Return those of the levels, and then those of the priced overloads."""
        kinks_mw, slopes = [self.most_mw], [_OVERLOAD_IN_SHORTFALLS * shortfall_price]
        if self.margin_mw:
            kinks_mw.insert(0, self.free_mw)
            slopes.insert(0, min(self.margin_price, slopes[0]))
        # Round a loop with a negative reactance, a MW can drive a flow of many.
        free_mw = kinks_mw[0].clip(max=0)
        most_mw = ample_mw * self.largest - free_mw
        levels = Curves.table(np.column_stack(kinks_mw), [0, *slopes], -most_mw, most_mw, free_mw)
        if (price := self.network.overload_price) is None:
            return levels
        return Curves.stack(levels, Curves.linear(0 * most_mw, most_mw, price + 0 * most_mw))

    def by_period(self, by_row: Floats) -> Floats:
        return sum_by_index(self.limits.period, by_row, self.network.periods)

    def shortfall_mw(self, levels_mw: Floats) -> Floats:
        """Return what the overloads without a price count as, [period]."""
        excess_mw = np.maximum(levels_mw - self.most_mw, 0)
        return _OVERLOAD_IN_SHORTFALLS * self.by_period(excess_mw)

    def with_overloads(
        self, injections_mw: Floats, at_once: int, *, or_nearly: bool = False
    ) -> tuple["WatchedLines", Floats]:
        """Also watch the worst overloads of injections [site, period]. Return their levels."""
        if not (limits := self.network.limits):
            return self, np.zeros(0)
        flows_mw = self.network.flows_mw(injections_mw)
        margins_mw = self._margins_mw(limits.limits_mw)
        if or_nearly:
            margins_mw = (1 - _WORTH_WATCHING) * np.abs(limits.limits_mw).clip(max=_NO_LIMIT_MW)
        new = limits.broken(flows_mw, self.limits, at_once, margins_mw)
        if len(new.line) == 0:
            return self, np.zeros(0)
        added = self.network.shift_factors(new)
        largest = np.append(self.largest, np.abs(added).max(axis=1, initial=1))
        rows, factors = self.limits.then(new), np.vstack([self.factors, added])
        levels_mw = new.levels_mw(flows_mw) - self._looping_mw(new)
        return replace(self, limits=rows, factors=factors, largest=largest), levels_mw

    def are_loaded(self, levels_mw: Floats) -> Bools:
        return levels_mw >= self.most_mw - (1 - _WORTH_WATCHING) * np.abs(self.limits.limit_mw)

    def only(self, kept: Bools) -> "WatchedLines":
        rows = self.limits.take(kept)
        return replace(self, limits=rows, factors=self.factors[kept], largest=self.largest[kept])
