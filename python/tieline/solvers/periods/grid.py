"""The columns and rows of an area's programmes, which are the same under any terms."""

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.network import Network
from tieline.solvers.line_limits import LineRows
from tieline.solvers.periods.units import Curve, Units
from tieline.solvers.problem import NOISE_MW, AreaProblem, Need

FAR_MW = 1e6
_LINES_AT_ONCE = 40


def fits(problem: AreaProblem) -> bool:
    """Whether only the units' commitments and ramps tie the periods together, and no loss bends."""
    return (
        not problem.components
        and not any(tie.loss_share or tie.ramp_mw is not None for tie in problem.ties)
        and all(unit.trips_at is None for unit in problem.units)
    )


class Grid:
    """What the programmes of one area share: its columns, and the lines that are watched."""

    def __init__(self, problem: AreaProblem, price: float) -> None:
        self._network, self._load_shares = Network(problem), problem.load_shares
        self._buses = [unit.bus for unit in problem.units]
        self.problem = problem = self._network.on_sites(problem)
        self.units, periods = Units(problem.units, problem.periods, price), problem.periods
        units, sites = len(problem.units), len(problem.load_share)
        self._fixed_mw, spare_mw = np.zeros((2, sites, periods))
        for farm in problem.renewables:
            self._fixed_mw[farm.bus] += farm.minimum_mw
            spare_mw[farm.bus] += farm.maximum_mw - farm.minimum_mw
        farms, zero = np.flatnonzero(spare_mw.any(axis=1)), np.zeros(periods)
        self.sources = [
            _line(zero - FAR_MW, zero + FAR_MW, 0),
            *(_line(tie.minimum_mw, tie.maximum_mw, 0) for tie in problem.ties),
            *(_line(zero, spare_mw[site], 0) for site in farms),
            *(_line(zero, each.maximum_mw, each.price) for each in problem.reliefs),
        ]
        self.columns, self.ties = (
            units + len(self.sources),
            units + 1 + np.arange(len(problem.ties)),
        )
        self._supply = np.zeros((sites, self.columns))
        self._supply[[unit.bus for unit in problem.units], np.arange(units)] = 1
        self._supply[[tie.bus for tie in problem.ties], self.ties] = -1
        self._supply[farms, units + 1 + len(self.ties) + np.arange(len(farms))] = 1
        self.needs = np.array([self._supply.sum(axis=0), np.zeros(self.columns)])
        self.needs[1, :units], self.needs[1, units] = -1, 1
        self.reliefs = np.arange(self.columns - len(problem.reliefs), self.columns)
        for column, relief in zip(self.reliefs, problem.reliefs, strict=True):
            self.needs[int(relief.need == Need.RESERVE), column] = 1
        self.demand_mw = problem.demand_mw - self._fixed_mw.sum(axis=0)
        self.border, self.border_mw = self._border()
        self.watched = LineRows.none()
        self.lines = np.zeros((periods, 0, self.columns))  # a period may leave some rows empty
        self.limits_mw = np.zeros((0, periods))

    def _border(self) -> tuple[Floats, Floats]:
        """The exports and market flows: [period, row, column], and the constant [row, period]."""
        periods, flows, ties = self.problem.periods, self.problem.market_flows, len(self.ties)
        rows = ties + (len(flows.by_bus) if flows else 0)
        border, fixed_mw = np.zeros((periods, rows, self.columns)), np.zeros((rows, periods))
        border[:, np.arange(ties), self.ties] = 1
        if flows:
            by_bus, by_tie = (
                np.atleast_3d(x).transpose(2, 0, 1) for x in (flows.by_bus, flows.by_tie)
            )
            border[:, ties:] = by_bus @ self._supply
            border[:, ties:, self.ties] += by_tie
            fixed_mw[ties:] = (by_bus @ self._fixed_mw.T[..., None])[..., 0].T
        return border, fixed_mw

    @property
    def overload_price(self) -> float | None:
        return self._network.overload_price

    def watch_overloads(self, values_mw: Floats, margin_mw: float) -> bool:
        """Return whether any line was beyond its margin, and not yet watched."""
        if not (limits := self._network.limits):
            return False
        flows_mw = self._network.flows_mw(self._supply @ values_mw + self._fixed_mw)
        rows = limits.broken(flows_mw, self.watched, _LINES_AT_ONCE, margin_mw - 10 * NOISE_MW)
        rows = rows.take(np.argsort(rows.limit_mw - rows.levels_mw(flows_mw)))
        if (is_intact := rows.line == rows.lost).any():  # Those would break after any loss too.
            signed = ((rows.line + 1) * rows.sign)[is_intact]
            self._watch_always(signed[np.sort(np.unique(signed, return_index=True)[1])])
        elif len(rows.line):
            self._watch(rows)
        return bool(len(rows.line))

    def watch_outlets(self, values_mw: Floats) -> None:
        """Watch the line that each unit would fill first, if it started or stopped alone."""
        if not (limits := self._network.limits):
            return
        units, found = len(self.problem.units), []
        flows_mw = self._network.flows_mw(self._supply @ values_mw + self._fixed_mw)
        most_mw = np.array([unit.maximum_mw for unit in self.problem.units])
        for t in (self.demand_mw.argmin(), self.demand_mw.argmax()):
            change_mw = np.where(values_mw[:units, t] > 0, -values_mw[:units, t], most_mw)
            moved_mw = -self._load_shares[:, t % self._load_shares.shape[1], None] * change_mw
            moved_mw[self._buses, np.arange(units)] += change_mw
            steps_mw = limits.topologies[self._network.topology[t]].flows_mw(moved_mw)
            room_mw = limits.limits_mw[:, t, None] - np.sign(steps_mw) * flows_mw[:, t, None]
            counts = (np.abs(steps_mw) > 0.1 * np.abs(change_mw) + NOISE_MW) & (room_mw > 1)
            reach = np.where(counts, room_mw / (np.abs(steps_mw) + 1e-9), np.inf)
            line = reach.argmin(axis=0)
            signed = (line + 1) * np.sign(steps_mw[line, np.arange(units)]).astype(np.int64)
            found.append(signed[reach.min(axis=0) < 0.5])
        known = ((self.watched.line + 1) * self.watched.sign)[
            self.watched.line == self.watched.lost
        ]
        for first in range(
            0, len(new := np.setdiff1d(np.concatenate(found), known)), _LINES_AT_ONCE
        ):
            self._watch_always(new[first:])

    def _watch_always(self, signed: Ints) -> None:
        """A trial must see a line that is full in any period. Each is its number plus 1, signed."""
        assert self._network.limits
        each, period = np.indices((min(len(signed), _LINES_AT_ONCE), self.problem.periods))
        line, sign, period = (
            np.abs(signed[each.ravel()]) - 1,
            np.sign(signed[each.ravel()]),
            period.ravel(),
        )
        limit_mw = self._network.limits.limits_mw[line, period]
        self._watch(LineRows(line, line, period, sign, 0.0 * sign, limit_mw))

    def _watch(self, rows: LineRows) -> None:
        assert self._network.limits
        rows, periods = rows.take(np.argsort(rows.period, kind="stable")), self.problem.periods
        slots = np.bincount(self.watched.period, minlength=periods)[rows.period]
        slots += np.arange(len(slots)) - np.searchsorted(rows.period, rows.period)
        more = max(slots.max() + 1 - len(self.limits_mw), 0)
        self.lines = np.pad(self.lines, ((0, 0), (0, more), (0, 0)))
        self.limits_mw = np.pad(self.limits_mw, ((0, more), (0, 0)), constant_values=FAR_MW / 2)
        factors = self._network.shift_factors(rows)
        self.lines[rows.period, slots] = factors @ self._supply
        rest_mw = (factors * self._fixed_mw[:, rows.period].T).sum(axis=1)
        rest_mw += rows.levels_mw(self._network.limits.loop_flows_mw)
        self.limits_mw[slots, rows.period] = np.minimum(rows.limit_mw - rest_mw, FAR_MW / 2)
        self.watched = self.watched.then(rows)


def _line(low_mw: Floats, high_mw: Floats, price: float) -> Curve:
    return Curve(
        np.array([low_mw, high_mw]).clip(-FAR_MW, FAR_MW), np.full((2, len(low_mw)), price, float)
    )
