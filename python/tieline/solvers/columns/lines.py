"""A DC network as shift factors, so that a line needs a row only when it is found overloaded."""

from dataclasses import dataclass, replace

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.sparse import Block

_OVERLOAD_IN_SHORTFALLS = 2  # as if the excess were spilt at one end and missing at the other
_MOST_MARGIN = 0.02  # of the limit
_WORTH_WATCHING = 0.9  # of the limit
_ROUNDING_FACTOR = 1e-10
_ROUNDING_MW = 1e-6


@dataclass(frozen=True)
class WatchedLines:
    """A network, and the pairs of a line and a period that have a row."""

    network: Network
    line: Ints
    period: Ints
    factors: Floats  # [row, site]
    margin_mw: float = 0  # as in Terms
    margin_price: float = 0

    @staticmethod
    def none_of(network: Network) -> "WatchedLines":
        none = np.zeros(0, np.int64)
        return WatchedLines(network, none, none, network.shift_factors(none))

    def __len__(self) -> int:
        return len(self.line)

    @property
    def limit_mw(self) -> Floats:
        return self.network.limits_mw[self.line, self.period]

    @property
    def free_mw(self) -> Floats:
        """The flows that cost nothing."""
        return self._less_margin(self.limit_mw)

    def _less_margin(self, limits_mw: Floats) -> Floats:
        if not self.margin_mw:
            return limits_mw
        return np.maximum(limits_mw - self.margin_mw, (1 - _MOST_MARGIN) * limits_mw)

    def rows(self) -> Block:
        """Return the watched flows in terms of a flat [site, period] of injections."""
        row, site = np.nonzero(self.factors)
        place = site * self.network.limits_mw.shape[1] + self.period[row]
        return Block(row, place, self.factors[row, site])

    def mean_square_factors(self) -> Floats:
        return np.asarray((self.factors**2).mean(axis=1))

    def curves(self, shortfall_price: float, ample_mw: float) -> Curves:
        kinks_mw, slopes = [self.limit_mw], [_OVERLOAD_IN_SHORTFALLS * shortfall_price]
        if self.margin_mw:
            kinks_mw.insert(0, self.free_mw)
            slopes.insert(0, min(self.margin_price, slopes[0]))
        kinks = np.column_stack([*np.negative(kinks_mw[::-1]), *kinks_mw])
        # Round a loop with a negative reactance, a MW can drive a flow of many.
        most_mw = ample_mw * np.abs(self.factors).max(axis=1, initial=1)
        return Curves.table(kinks, [*np.negative(slopes[::-1]), 0, *slopes], -most_mw, most_mw, 0)

    def shortfall_mw(self, flows_mw: Floats) -> Floats:
        """Return what the overloads of the watched flows count as, [period]."""
        excess_mw = _OVERLOAD_IN_SHORTFALLS * np.maximum(np.abs(flows_mw) - self.limit_mw, 0)
        return sum_by_index(self.period, excess_mw, self.network.limits_mw.shape[1])

    def with_overloads(self, injections_mw: Floats, at_once: int) -> tuple["WatchedLines", Floats]:
        """Also watch the worst overloads of injections [site, period]. Return their flows."""
        flows_mw = self.network.flows_mw(injections_mw)
        excess_mw = np.abs(flows_mw) - self._less_margin(self.network.limits_mw)
        excess_mw[self.line, self.period] = 0
        lines = np.flatnonzero((excess_mw > _ROUNDING_MW).any(axis=1))
        worst = lines[np.argsort(-excess_mw[lines], axis=0)[:at_once]]
        rank, period = np.nonzero(np.take_along_axis(excess_mw, worst, 0) > _ROUNDING_MW)
        line = worst[rank, period]
        if len(line) == 0:
            return self, np.zeros(0)
        more = replace(
            self,
            line=np.append(self.line, line),
            period=np.append(self.period, period),
            factors=np.vstack([self.factors, self.network.shift_factors(line)]),
        )
        return more, flows_mw[line, period]

    def any_undercharged(self, flows_mw: Floats, shortfall_price: float) -> bool:
        """Whether curves with this price, which is lower than the true one, understate a cost."""
        is_margin_cheap = _OVERLOAD_IN_SHORTFALLS * shortfall_price < self.margin_price
        most_mw = self.free_mw if is_margin_cheap else self.limit_mw
        return bool((np.abs(flows_mw) > most_mw + _ROUNDING_MW).any())

    def are_loaded(self, flows_mw: Floats) -> Bools:
        return np.abs(flows_mw) >= _WORTH_WATCHING * self.limit_mw

    def only(self, kept: Bools) -> "WatchedLines":
        return replace(
            self, line=self.line[kept], period=self.period[kept], factors=self.factors[kept]
        )
