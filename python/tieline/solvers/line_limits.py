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
from scipy.sparse import diags_array
from scipy.sparse.linalg import splu

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.border import Border
from tieline.common.power_flow import SPLITTING_SHARE, incidence, topologies
from tieline.solvers.network import cycles, in_service, shifts_mw
from tieline.solvers.problem import AreaProblem, Line

ROUNDING_MW = 1e-6
_PAIRS_AT_ONCE = 100_000  # of a branch and a loss; this bounds the memory that a search takes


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

    def then(self, more: "LineRows") -> "LineRows":
        return LineRows._make(map(np.concatenate, zip(self, more, strict=True)))

    def levels_mw(self, flows_mw: Floats) -> Floats:
        own_mw, lost_mw = flows_mw[self.line, self.period], flows_mw[self.lost, self.period]
        return np.asarray(self.sign * (own_mw + self.share * lost_mw))


class Topology:
    """The network of the periods in which the same lines are in service. Bus 0 has angle zero.

    Its tables have so many `branches`. Those beyond its lines are ties, which no injection loads.
    """

    def __init__(
        self, lines: Sequence[Line], buses: int, branches: int, closed: Bools, periods: Ints
    ) -> None:
        self.periods, self._lines, self._closed = periods, lines, closed
        self._incidence = incidence(buses, [(each.from_bus, each.to_bus) for each in lines])[:, 1:]
        susceptances = diags_array(closed / np.array([line.reactance for line in lines]))
        self._flow_per_angle = (susceptances @ self._incidence).tocsr()
        self._lu = splu((self._incidence.T @ self._flow_per_angle).tocsc(), "MMD_AT_PLUS_A")
        self._flow_per_angle.resize(branches, buses - 1)

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [branch, case], from [bus, case]."""
        return np.asarray(self._flow_per_angle @ self._lu.solve(injections_mw[1:]))

    def loop_flows_mw(self, shifts_mw: Floats) -> Floats:
        """Return what phase shifts [line, case] drive while nothing is injected, [branch, case]."""
        shifts_mw = shifts_mw * self._closed[:, None]
        flows_mw = self._flow_per_angle @ self._lu.solve(self._incidence.T @ shifts_mw)
        flows_mw[: len(shifts_mw)] -= shifts_mw
        return np.asarray(flows_mw)

    def shift_factors(self, lines: Sequence[int]) -> Floats:
        """Return [branch, bus]: the flow of a MW that enters there, and leaves at bus 0."""
        return np.pad(self._lu.solve(self._flow_per_angle[lines].toarray().T).T, ((0, 0), (1, 0)))

    @cached_property
    def outage_factors(self) -> tuple[Ints, Floats]:
        """The contingencies that leave the network whole, and their factors [branch, lost]."""
        on_loops = {line for cycle in cycles(self._lines, self._closed) for line in cycle}
        lost = np.array([n for n in sorted(on_loops) if self._lines[n].is_contingency], np.int64)
        shares = self._flow_per_angle @ self._lu.solve(self._incidence[lost].T.toarray())
        detour = 1 - shares[lost, np.arange(len(lost))]
        survives = np.abs(detour) > SPLITTING_SHARE
        factors = np.ascontiguousarray(shares if survives.all() else shares[:, survives])
        factors /= detour[survives]
        return lost[survives], factors

    @cached_property
    def outage_sizes(self) -> Floats:
        """Single precision halves the memory to read. A lost branch has no limit to keep."""
        lost, factors = self.outage_factors
        sizes = np.abs(factors, dtype=np.float32)
        sizes[lost, np.arange(len(lost))] = -np.inf
        return sizes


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
        self._emergency_mw = np.array([-emergency_mw, emergency_mw])
        if border:
            self._detours = self._topologies([*lines, *_as_lines(border)], buses + len(border.ties))
            self._emergency_mw = np.concatenate([self._emergency_mw, border.emergency_mw], axis=1)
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
        line, period = np.nonzero(np.abs(flows_mw) - self.limits_mw > ROUNDING_MW - margins_mw)
        sign = np.where(flows_mw[line, period] < 0, -1, 1)
        rows = LineRows(line, line, period, sign, 0.0 * sign, self.limits_mw[line, period])
        for each in self._detours:
            rows = rows.then(_after_worst_losses(each, flows_mw, self._emergency_mw, margins_mw))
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


def _after_worst_losses(
    topology: Topology, flows_mw: Floats, emergency_mw: Floats, margins_mw: Floats | float
) -> LineRows:
    """Return at most one row for each branch and period, however many losses overload it."""
    (losses, factors), periods = topology.outage_factors, topology.periods
    low_mw, high_mw = emergency_mw[..., periods]
    allowed_mw = (high_mw - low_mw) / 2 - np.broadcast_to(margins_mw, flows_mw.shape)[:, periods]
    flows_mw = flows_mw[:, periods]
    off_centre_mw = flows_mw - (high_mw + low_mw) / 2
    worst_mw, cause = allowed_mw + ROUNDING_MW, np.full(flows_mw.shape, -1)

    def consider(line: Ints, loss: Ints) -> None:
        moved_mw = factors[line, loss, None] * flows_mw[losses[loss]]
        after_mw = np.abs(off_centre_mw[line] + moved_mw)
        pair, now = np.nonzero(after_mw > worst_mw[line])
        np.maximum.at(worst_mw, (line[pair], now), after_mw[pair, now])
        is_worst = after_mw[pair, now] == worst_mw[line[pair], now]
        cause[line[pair[is_worst]], now[is_worst]] = loss[pair[is_worst]]

    def spare_mw(lines: Ints) -> Floats:
        return np.asarray((worst_mw[lines] - np.abs(off_centre_mw[lines])).min(axis=1))

    # Pairs are screened by the most that they move in any period. The factor covers the rounding.
    most_mw = (np.abs(flows_mw).max(axis=1)[losses] * 1.00001 + ROUNDING_MW).astype(np.float32)
    at_once = max(_PAIRS_AT_ONCE // max(len(losses), 1), 1)
    for first in range(0, len(flows_mw) if len(losses) else 0, at_once):
        reach_mw = topology.outage_sizes[first : first + at_once] * most_mw
        lines = first + np.arange(len(reach_mw))
        if (is_suspect := reach_mw.max(axis=1) > spare_mw(lines)).any():
            lines, reach_mw = lines[is_suspect], reach_mw[is_suspect]
            consider(lines, reach_mw.argmax(axis=1))  # The likeliest rules out most of the others.
            row, loss = np.nonzero(reach_mw > spare_mw(lines)[:, None])
            consider(lines[row], loss)

    line, now = np.nonzero(cause >= 0)
    lost, share = losses[cause[line, now]], factors[line, cause[line, now]]
    sign = np.where(off_centre_mw[line, now] + share * flows_mw[lost, now] < 0, -1, 1)
    limit_mw = np.where(sign > 0, high_mw[line, now], -low_mw[line, now])
    return LineRows(line, lost, periods[now], sign, share, limit_mw)
