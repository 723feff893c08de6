"""The limits of an area's network, as a source of the rows that a dispatch is found to break.

There is a limit for each line, period and contingency, and very few of them ever bind. So solvers
ask for the broken ones, add them, and solve again. After the loss of one line, another's flow is
its own plus a share of the lost one's: its line outage distribution factor. The ties of a
border count as further lines, whose flows are the exports.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.border import Border
from tieline.common.power_flow import topologies
from tieline.solvers.network import in_service, shifts_mw
from tieline.solvers.problem import AreaProblem, Line
from tieline.solvers.topology import OutageFactors, Topology

ROUNDING_MW = 1e-6


class LineRows(NamedTuple):
    """Each says that sign * (flows[line] + share * flows[lost]) <= limit_mw in its period.

    A row of the intact network has its own line as `lost`, and no share. The numbers after those of
    the lines stand for the ties of the border.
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

    def then(self, *more: "LineRows") -> "LineRows":
        return LineRows._make(map(np.concatenate, zip(self, *more, strict=True)))

    def levels_mw(self, flows_mw: Floats) -> Floats:
        own_mw, lost_mw = flows_mw[self.line, self.period], flows_mw[self.lost, self.period]
        return np.asarray(self.sign * (own_mw + self.share * lost_mw))


def intact_limits_mw(problem: AreaProblem) -> Floats:
    """Return [branch, period]. A tie's own limits are bounds on its export, and are not here."""
    ties = len(problem.border.ties) if problem.border else 0
    unlimited_mw = np.full((ties, problem.periods), np.inf)
    return np.vstack([*(line.limit_mw for line in problem.lines), unlimited_mw])


class LineLimits:
    """For a problem that has branches: its lines, and then the ties of its border."""

    def __init__(self, problem: AreaProblem) -> None:
        lines, buses, border = problem.lines, len(problem.load_share), problem.border
        self.limits_mw = intact_limits_mw(problem)
        self.topologies = self._topologies(lines, buses)
        self.loop_flows_mw = np.zeros(self.limits_mw.shape)  # that the phase shifts drive
        if (shifted_mw := shifts_mw(lines, problem.periods)).any():
            for each in self.topologies:
                self.loop_flows_mw[:, each.periods] = each.loop_flows_mw(
                    shifted_mw[:, each.periods]
                )

        # The networks in which a lost flow finds its detours, and which of them each period has.
        self._detours = self.topologies if problem.has_contingencies else []
        emergency_mw = np.reshape([each.limit_after_loss_mw for each in lines], shifted_mw.shape)
        # The middle of the flows that are allowed after a loss, and how far from it they may be.
        self._emergency_mw = np.array([0 * emergency_mw, emergency_mw])
        if border:
            self._detours = self._topologies([*lines, *_as_lines(border)], buses + len(border.ties))
            low_mw, high_mw = border.emergency_mw / 2
            of_ties_mw = high_mw + low_mw, high_mw - low_mw
            self._emergency_mw = np.concatenate([self._emergency_mw, of_ties_mw], axis=1)
        self.cases = np.zeros(problem.periods, np.int64)
        for case, each in enumerate(self._detours or self.topologies):
            self.cases[each.periods] = case

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [branch, period], from [bus, period]. It leaves the ties' rows at zero."""
        if len(self.topologies) == 1:
            return self.topologies[0].flows_mw(injections_mw) + self.loop_flows_mw
        flows_mw = self.loop_flows_mw.copy()
        for each in self.topologies:
            flows_mw[:, each.periods] += each.flows_mw(injections_mw[:, each.periods])
        return flows_mw

    def broken(
        self, flows_mw: Floats, known: LineRows, at_once: int, margins_mw: Floats | float = 0
    ) -> LineRows:
        """Return the worst case of each period's worst few branches, unless that is known.

        `margins_mw`, [branch, period], is how far the flows should stay below their limits.
        """
        is_over = np.abs(flows_mw) - self.limits_mw > ROUNDING_MW - margins_mw
        line, period = np.divmod(np.flatnonzero(is_over), is_over.shape[1])
        sign = np.where(flows_mw[line, period] < 0, -1, 1)
        rows = LineRows(line, line, period, sign, 0.0 * sign, self.limits_mw[line, period])
        for case in range(len(self._detours)):
            rows = rows.then(*self._after_worst_losses(case, flows_mw, margins_mw))
        if not len(rows.line):
            return rows
        rows = rows.take(np.lexsort((rows.limit_mw - rows.levels_mw(flows_mw), rows.period)))
        if self._detours:
            rows = rows.take(np.sort(np.unique(self.cells(rows), return_index=True)[1]))
        rows = rows.take(~np.isin(self._names(rows), self._names(known), assume_unique=True))
        rank = np.arange(len(rows.line)) - np.searchsorted(rows.period, rows.period)
        return rows.take(rank < at_once)

    def cells(self, rows: LineRows) -> Ints:
        """Return their places in a flat [branch, period]."""
        return np.asarray(rows.line * self.limits_mw.shape[1] + rows.period)

    def _after_worst_losses(
        self, case: int, flows_mw: Floats, margins_mw: Floats | float
    ) -> Iterator[LineRows]:
        """Yield at most one row for each branch and period, however many losses overload it."""
        outages, periods = self._outages, self._detours[case].periods
        now = periods if len(self._detours) > 1 else slice(None)
        flows_mw, centre_mw, range_mw = flows_mw[:, now], *self._emergency_mw[..., now]
        allowed_mw = (
            range_mw - np.broadcast_to(margins_mw - ROUNDING_MW, self.limits_mw.shape)[:, now]
        )
        off_mw, losses = flows_mw - centre_mw, outages.losses[case]
        spare_mw = (allowed_mw - np.abs(off_mw)).min(axis=1)
        for lines, reach in outages.suspects(case, flows_mw, spare_mw):
            factors = outages.of(case, lines)
            cause = _worst(factors, reach, flows_mw[losses], off_mw[lines], allowed_mw[lines])
            row, t = np.nonzero(cause >= 0)
            line, lost, share = lines[row], losses[cause[row, t]], factors[row, cause[row, t]]
            sign = np.where(off_mw[line, t] + share * flows_mw[lost, t] < 0, -1, 1)
            limit_mw = range_mw[line, t] + sign * centre_mw[line, t]
            yield LineRows(line, lost, periods[t], sign, share, limit_mw)

    @cached_property
    def _outages(self) -> OutageFactors:
        return OutageFactors(self._detours, len(self.limits_mw))

    def _names(self, rows: LineRows) -> Ints:
        return np.asarray((self.cells(rows) * len(self.limits_mw) + rows.lost + 1) * rows.sign)

    def _topologies(self, lines: Sequence[Line], buses: int) -> list[Topology]:
        branches, periods = self.limits_mw.shape
        cases = topologies(in_service(lines, periods))
        return [Topology(lines, buses, branches, *each) for each in cases]


def _as_lines(border: Border) -> Iterator[Line]:
    """Only their ends, reactances and service count."""
    is_listed = np.pad(border.is_contingency, (0, len(border.ends) - len(border.ties)))
    for (start, end), reactance, closed, listed in zip(
        border.ends.tolist(), border.reactances, border.in_service, is_listed, strict=True
    ):
        yield Line(start, end, reactance, np.zeros(0), closed, is_contingency=listed)


def _worst(
    factors: Floats, reach: Floats, lost_mw: Floats, before_mw: Floats, allowed_mw: Floats
) -> Ints:
    """Return [line, period]: the loss that takes it furthest beyond what is allowed, or -1.
    `reach` is as `OutageFactors.suspects` gives it."""
    rows, first = np.arange(len(factors)), reach.argmax(axis=1)  # It rules out most of the others.
    worst_mw = np.abs(before_mw + factors[rows, first, None] * lost_mw[first])
    cause = np.where(worst_mw > allowed_mw, first[:, None], -1)
    worst_mw = np.maximum(worst_mw, allowed_mw, order="C")
    needed = (worst_mw - np.abs(before_mw)).min(axis=1, keepdims=True).clip(0, None) ** 4
    line, loss = np.divmod(np.flatnonzero(reach > needed.astype(np.float32)), reach.shape[1])
    after_mw = np.abs(before_mw[line] + factors[line, loss, None] * lost_mw[loss])
    pair, now = np.divmod(np.flatnonzero(after_mw > worst_mw[line]), after_mw.shape[1])
    cell, after_mw = line[pair] * worst_mw.shape[1] + now, after_mw[pair, now]
    np.maximum.at(worst_mw.ravel(), cell, after_mw)
    is_worst = after_mw == worst_mw.ravel()[cell]
    np.put(cause, cell[is_worst], loss[pair[is_worst]])
    return cause
