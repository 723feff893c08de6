"""A DC network as shift factors, so that a line needs a row only when it is found overloaded."""

from dataclasses import dataclass, replace

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.sparse import Block
from tieline.solvers.problem import AreaProblem

_OVERLOAD_IN_SHORTFALLS = 2  # as if the excess were spilt at one end and missing at the other
_AT_ONCE = 3  # lines in each period; relieving the worst often relieves the others
_WORTH_WATCHING = 0.9  # of the limit
_ROUNDING_FACTOR = 1e-10
_ROUNDING_MW = 1e-6


@dataclass(frozen=True)
class WatchedLines:
    """A network, and the pairs of a line and a period that have a row."""

    factors: Floats  # [line, bus]: the flow of a MW that enters there and goes to all the loads
    all_limits_mw: Floats  # [line, period]
    line: Ints
    period: Ints

    @staticmethod
    def none_of(problem: AreaProblem) -> "WatchedLines":
        limits_mw = np.reshape([line.limit_mw for line in problem.lines], (-1, problem.periods))
        none = np.zeros(0, np.int64)
        return WatchedLines(_shift_factors(problem), limits_mw, none, none)

    def __len__(self) -> int:
        return len(self.line)

    @property
    def limit_mw(self) -> Floats:
        return self.all_limits_mw[self.line, self.period]

    def rows(self) -> Block:
        """Return the watched flows in terms of a flat [bus, period] of injections."""
        row, bus = np.nonzero(self.factors[self.line])
        place = bus * self.all_limits_mw.shape[1] + self.period[row]
        return Block(row, place, self.factors[self.line[row], bus])

    def mean_square_factors(self) -> Floats:
        return np.asarray((self.factors[self.line] ** 2).mean(axis=1))

    def curves(self, shortfall_price: float, ample_mw: float) -> Curves:
        slopes = _OVERLOAD_IN_SHORTFALLS * shortfall_price * np.array([-1, 0, 1])
        return Curves.table(np.outer(self.limit_mw, [-1, 1]), slopes, -ample_mw, ample_mw, 0)

    def shortfall_mw(self, flows_mw: Floats) -> Floats:
        """Return what the overloads of the watched flows count as, [period]."""
        excess_mw = _OVERLOAD_IN_SHORTFALLS * np.maximum(np.abs(flows_mw) - self.limit_mw, 0)
        return sum_by_index(self.period, excess_mw, self.all_limits_mw.shape[1])

    def with_overloads(self, injections_mw: Floats) -> tuple["WatchedLines", Floats]:
        """Also watch the worst overloads of these injections, [bus, period]. Return their flows."""
        flows_mw = self.factors @ injections_mw
        excess_mw = np.abs(flows_mw) - self.all_limits_mw
        excess_mw[self.line, self.period] = 0
        periods = np.flatnonzero((excess_mw > _ROUNDING_MW).any(axis=0))
        worst = np.argsort(-excess_mw[:, periods], axis=0)[:_AT_ONCE]
        rank, place = np.nonzero(excess_mw[worst, periods] > _ROUNDING_MW)
        line, period = worst[rank, place], periods[place]
        more = replace(self, line=np.append(self.line, line), period=np.append(self.period, period))
        return more, flows_mw[line, period]

    def are_loaded(self, flows_mw: Floats) -> Bools:
        return np.abs(flows_mw) >= _WORTH_WATCHING * self.limit_mw

    def only(self, kept: Bools) -> "WatchedLines":
        return replace(self, line=self.line[kept], period=self.period[kept])


def _shift_factors(problem: AreaProblem) -> Floats:
    incidence = np.zeros((len(problem.lines), len(problem.load_share)))
    for row, line in zip(incidence, problem.lines, strict=True):
        row[line.from_bus] += 1
        row[line.to_bus] -= 1
    flow_per_angle = incidence / np.reshape([line.reactance for line in problem.lines], (-1, 1))
    susceptance = incidence.T @ flow_per_angle
    factors = np.zeros_like(incidence)
    factors[:, 1:] = np.linalg.solve(susceptance[1:, 1:], flow_per_angle[:, 1:].T).T
    factors -= (factors @ problem.load_share)[:, None]
    return np.where(np.abs(factors) < _ROUNDING_FACTOR, 0, factors)
