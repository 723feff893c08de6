"""The limits of an area's network, as a source of the rows that a dispatch is found to break.

There is a limit for each line, period and contingency, and very few of them ever bind. So solvers
ask for the broken ones, add them, and solve again. After the loss of one line, another's flow is
its own plus a share of the lost one's: its line outage distribution factor.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.sparse import diags_array
from scipy.sparse.linalg import splu

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.power_flow import SPLITTING_SHARE, incidence, topologies
from tieline.solvers.network import cycles, in_service
from tieline.solvers.problem import AreaProblem, Line

ROUNDING_MW = 1e-6


class LineRows(NamedTuple):
    """Each says that sign * (flows[line] + share * flows[lost]) <= limit_mw in its period.

    A row of the intact network has its own line as `lost`, and no share.
    """

    line: Ints
    lost: Ints
    period: Ints
    sign: Ints
    share: Floats
    limit_mw: Floats

    @staticmethod
    def none() -> "LineRows":
        return LineRows(*np.zeros((4, 0), np.int64), *np.zeros((2, 0)))

    def take(self, rows: Ints | Bools) -> "LineRows":
        return LineRows._make(field[rows] for field in self)

    def then(self, more: "LineRows") -> "LineRows":
        return LineRows._make(map(np.concatenate, zip(self, more, strict=True)))

    def levels_mw(self, flows_mw: Floats) -> Floats:
        own_mw, lost_mw = flows_mw[self.line, self.period], flows_mw[self.lost, self.period]
        return np.asarray(self.sign * (own_mw + self.share * lost_mw))


class Topology:
    """The network of the periods in which the same lines are in service. Bus 0 has angle zero."""

    def __init__(self, lines: Sequence[Line], buses: int, closed: Bools, periods: Ints) -> None:
        self.periods, self._lines, self._closed = periods, lines, closed
        self._incidence = incidence(buses, [(each.from_bus, each.to_bus) for each in lines])[:, 1:]
        susceptances = diags_array(closed / np.array([line.reactance for line in lines]))
        self._flow_per_angle = (susceptances @ self._incidence).tocsr()
        self._lu = splu((self._incidence.T @ self._flow_per_angle).tocsc(), "MMD_AT_PLUS_A")

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [line, case], from [bus, case]."""
        return np.asarray(self._flow_per_angle @ self._lu.solve(injections_mw[1:]))

    def shift_factors(self, lines: Sequence[int]) -> Floats:
        """Return [line, bus]: the flow of a MW that enters there, and leaves at bus 0."""
        return np.pad(self._lu.solve(self._flow_per_angle[lines].toarray().T).T, ((0, 0), (1, 0)))

    @cached_property
    def outage_factors(self) -> tuple[Ints, Floats]:
        """The contingencies that leave the network whole, and their factors [line, lost]."""
        on_loops = {line for cycle in cycles(self._lines, self._closed) for line in cycle}
        lost = np.array([n for n in sorted(on_loops) if self._lines[n].is_contingency], np.int64)
        shares = self._flow_per_angle @ self._lu.solve(self._incidence[lost].T.toarray())
        own = lost, np.arange(len(lost))
        detour = 1 - shares[own]
        shares[own] = -detour
        survives = np.abs(detour) > SPLITTING_SHARE
        return lost[survives], np.ascontiguousarray(shares[:, survives] / detour[survives])

    @cached_property
    def outage_sizes(self) -> Floats:
        return np.abs(self.outage_factors[1]).astype(np.float32)


class LineLimits:
    """For a problem that has lines."""

    def __init__(self, problem: AreaProblem) -> None:
        lines, buses = problem.lines, len(problem.load_share)
        self.limits_mw = np.array([line.limit_mw for line in lines])
        self.topologies = [
            Topology(lines, buses, *each) for each in topologies(in_service(lines, problem.periods))
        ]
        self._emergency_mw = None
        if any(line.is_contingency for line in lines):
            self._emergency_mw = np.array([line.limit_after_loss_mw for line in lines])

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [line, period], from [bus, period]."""
        if len(self.topologies) == 1:
            return self.topologies[0].flows_mw(injections_mw)
        flows_mw = np.empty(self.limits_mw.shape)
        for each in self.topologies:
            flows_mw[:, each.periods] = each.flows_mw(injections_mw[:, each.periods])
        return flows_mw

    def broken(
        self, flows_mw: Floats, known: LineRows, at_once: int, margins_mw: Floats | float = 0
    ) -> LineRows:
        """Return the worst case of each period's worst few lines, unless that is known.

        `margins_mw`, [line, period], is how far the flows should stay below their limits.
        """
        line, period = np.nonzero(np.abs(flows_mw) - self.limits_mw > ROUNDING_MW - margins_mw)
        sign = np.where(flows_mw[line, period] < 0, -1, 1)
        rows = LineRows(line, line, period, sign, 0.0 * sign, self.limits_mw[line, period])
        if self._emergency_mw is not None:
            for each in self.topologies:
                rows = rows.then(_after_losses(each, flows_mw, self._emergency_mw, margins_mw))
        if not len(rows.line):
            return rows
        rows = rows.take(np.lexsort((rows.limit_mw - rows.levels_mw(flows_mw), rows.period)))
        if self._emergency_mw is not None:
            rows = rows.take(np.sort(np.unique(self.cells(rows), return_index=True)[1]))
        rows = rows.take(~np.isin(self._names(rows), self._names(known), assume_unique=True))
        rank = np.arange(len(rows.line)) - np.searchsorted(rows.period, rows.period)
        return rows.take(rank < at_once)

    def cells(self, rows: LineRows) -> Ints:
        """Return their places in a flat [line, period]."""
        return np.asarray(rows.line * self.limits_mw.shape[1] + rows.period)

    def _names(self, rows: LineRows) -> Ints:
        return np.asarray((self.cells(rows) * len(self.limits_mw) + rows.lost + 1) * rows.sign)


def _after_losses(
    topology: Topology, flows_mw: Floats, limits_mw: Floats, margins_mw: Floats | float
) -> LineRows:
    """Pairs of lines are first screened by their largest flows in any period."""
    (losses, factors), periods = topology.outage_factors, topology.periods
    flows_mw, allowed_mw = flows_mw[:, periods], (limits_mw - margins_mw)[:, periods]
    sizes_mw = np.abs(flows_mw)
    # Single precision halves the memory to read, and the factor covers its rounding.
    most_mw = (sizes_mw.max(axis=1)[losses] * 1.00001).astype(np.float32)
    spare_mw = (allowed_mw - sizes_mw + ROUNDING_MW).min(axis=1, keepdims=True).astype(np.float32)
    suspects = np.flatnonzero(topology.outage_sizes * most_mw > spare_mw)
    line, loss = np.divmod(suspects, max(len(losses), 1))
    lost, share = losses[loss], factors[line, loss]
    after_mw = flows_mw[line] + share[:, None] * flows_mw[lost]
    pair, now = np.nonzero(np.abs(after_mw) > allowed_mw[line] + ROUNDING_MW)
    line, period, sign = line[pair], periods[now], np.where(after_mw[pair, now] < 0, -1, 1)
    return LineRows(line, lost[pair], period, sign, share[pair], limits_mw[line, period])
