"""An area's dispatch under the coordinator's terms, as a dense programme for each period.

The columns are the units, their capacity, the ties, and the other sources. The rows are the
balance, the reserve, the directions in which the terms charge, and the watched lines.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.periods import simplex
from tieline.solvers.periods.grid import FAR_MW, Grid
from tieline.solvers.periods.units import Curve
from tieline.solvers.program import SolverError
from tieline.solvers.relaxation import Terms

_REACH_MW = 1500
_SOLVES_A_FACTORING = 20  # after which a tableau's rounding errors are removed


class Charges(NamedTuple):
    """The terms as one square along each of some directions of the exports and market flows."""

    directions: Floats  # [period, direction, row of the terms]
    weights: Floats  # [direction, period]
    multipliers: Floats
    steps_mw: Floats  # from the target, between which each square is taken to be straight

    @staticmethod
    def full(terms: Terms, matrices: Floats, steps_mw: Floats) -> "Charges":
        """With a matrix of weights for each period, in place of those in the terms."""
        weights, vectors = np.linalg.eigh(matrices)
        multipliers = np.einsum("trd,rt->dt", vectors, terms.multipliers)
        least = terms.net_weights / 100
        return Charges(vectors.swapaxes(1, 2), np.maximum(weights.T, least), multipliers, steps_mw)

    def along(self, table: Floats) -> Floats:
        return np.asarray((self.directions @ table.T[..., None])[..., 0].T)


def steps_mw(first_mw: float, ratio: float) -> Floats:
    far_mw = first_mw * ratio ** np.arange(np.ceil(np.log(_REACH_MW / first_mw) / np.log(ratio)))
    return np.concatenate([[-FAR_MW], -far_mw[::-1], [0], far_mw, [FAR_MW]])


class Dispatch:
    """The programmes, with their bases. Its charges must keep their shape from call to call."""

    def __init__(self, grid: Grid) -> None:
        self.grid, self._watched, self._solves = grid, -1, 0
        self.programmes: simplex.Programmes
        self.levels: simplex.Levels
        self._charges: Charges
        self._terms: Terms

    @property
    def on(self) -> Bools:
        return np.asarray(self.levels.now != simplex.OFF)

    def total(self) -> float:
        """The objective, but for a constant."""
        on = self.on
        fixed = self.levels.fixed_cost[on].sum() + self.grid.units.start_costs(on).sum()
        return float(self.programmes.bases.cost[:-1].sum() + fixed)

    def solve(self, terms: Terms, charges: Charges, on: Bools) -> None:
        is_first = self._watched < 0
        has_turned = is_first or not np.array_equal(charges.directions, self._charges.directions)
        self._terms, self._charges, self._solves = terms, charges, self._solves + 1
        self.commit(on, afresh=has_turned or self._solves % _SOLVES_A_FACTORING == 0)
        self.secure()

    def commit(self, on: Bools, *, afresh: bool = False) -> None:
        """Solve with these units on, and the lines that are watched."""
        self.levels, curves = self.grid.units.levels(on), self._curves()
        counts, sizes, periods = np.array([each.shape for each in curves[0]]).T
        first = np.append(0, np.cumsum(np.repeat(sizes, counts)))
        edges, slopes = (
            np.concatenate([each.reshape(-1, periods[0]) for each in part]).T.copy()
            for part in curves
        )
        is_new = self._watched < 0
        if afresh := afresh or self._watched != len(self.grid.watched.line):
            self._lay_out(first, edges, slopes)
        self.programmes = p = self.programmes._replace(edges=edges, slopes=slopes)
        units, now = len(on), self.levels.now[..., None]
        for bounds, by_level in ((p.bases.low, self.levels.low), (p.bases.high, self.levels.high)):
            bounds[:-1, :units] = np.take_along_axis(by_level, now, 2)[..., 0].T
        capacity_mw = np.minimum(p.bases.high[:-1, :units], self.levels.reach.T).sum(axis=1)
        p.bases.low[:-1, units] = p.bases.high[:-1, units] = capacity_mw
        for t in range(len(p.tableau)):
            if is_new and t:  # The period before is a good start.
                p.bases.place[t], p.bases.piece[t] = p.bases.place[t - 1], p.bases.piece[t - 1]
            if afresh:
                self._refactor(t)
            if not simplex.solve_afresh(p, t):
                p.bases.place[t] = np.arange(len(first) - 1) - self.grid.columns
                self._refactor(t)
                if not simplex.solve_afresh(p, t):
                    raise SolverError("a period's programme could not be solved")

    def secure(self) -> bool:
        """Watch every line that is overloaded. Return whether there were any."""
        grown = False
        while self.grid.watch_overloads(self.values_mw(), self._terms.line_margin_mw):
            self.commit(self.on)
            grown = True
        return grown

    def values_mw(self) -> Floats:
        """[column, period]. They may break ramps, and so are no plan."""
        values = np.empty((self.grid.columns, self.grid.problem.periods))
        simplex.read(self.programmes, values)
        return values

    def _curves(self) -> tuple[list[Floats], list[Floats]]:
        """The edges and the slopes, each [variable, edge, period] for a run of like variables."""
        grid, terms, charges = self.grid, self._terms, self._charges
        price, zero = terms.shortfall_price, np.zeros(grid.problem.periods)
        needs = [
            Curve(
                np.array([zero - FAR_MW, mw, zero + FAR_MW]), np.outer([-price, above, 0], zero + 1)
            )
            for mw, above in ((grid.demand_mw, price), (grid.problem.reserve_mw, 0))
        ]
        edges, slopes = (
            [each[None] for each in part]
            for part in zip(*grid.units.curves, *grid.sources, *needs, strict=True)
        )
        steps = charges.steps_mw[:, None]
        edges.append(charges.along(terms.targets_mw - grid.border_mw)[:, None] + steps)
        middles_mw = ((steps + np.roll(steps, -1)) / 2).clip(-_REACH_MW, _REACH_MW)
        slopes.append(charges.multipliers[:, None] + charges.weights[:, None] * middles_mw)
        limit_mw, far_mw = grid.limits_mw, np.full(grid.limits_mw.shape, FAR_MW)
        edges.append(np.stack([-far_mw, limit_mw - terms.line_margin_mw, limit_mw, far_mw], axis=1))
        over = grid.overload_price or 2 * price
        of_lines = np.array([0, min(terms.line_margin_price, over), over, 0])
        slopes.append(np.broadcast_to(of_lines[:, None], edges[-1].shape))
        return edges, slopes

    def _lay_out(self, first: Ints, edges: Floats, slopes: Floats) -> None:
        """Make room for the lines that are watched. A new one's row is basic."""
        periods, columns, variables = len(edges), self.grid.columns, len(first) - 1
        rows, slots = variables - columns, periods + 1
        place = np.tile(np.arange(variables) - columns, (slots, 1))
        piece = np.zeros((slots, variables), np.int64)
        piece[:, columns:] = (np.diff(first)[columns:] - 1) // 2 * (np.diff(first)[columns:] > 4)
        if self._watched >= 0:
            old = self.programmes.bases
            place[:, : old.place.shape[1]], piece[:, : old.piece.shape[1]] = old.place, old.piece
        bases = simplex.Bases(
            basic=np.empty((slots, rows), np.int64),
            value=np.zeros((slots, rows)),
            norm=np.ones((slots, rows)),
            nonbasic=np.empty((slots, columns), np.int64),
            price=np.zeros((slots, columns)),
            place=place,
            piece=piece,
            low=np.full((slots, columns), -simplex.NEVER),
            high=np.full((slots, columns), simplex.NEVER),
            cost=np.zeros(slots),
        )
        tableau, work = np.empty((periods, columns, rows)), simplex.Work.of(columns, rows)
        self.programmes = simplex.Programmes(tableau, first, edges, slopes, bases, work)
        self._watched = len(self.grid.watched.line)

    def _refactor(self, t: int) -> None:
        grid, p = self.grid, self.programmes
        charged = self._charges.directions[t] @ grid.border[t]
        p.tableau[t] = np.vstack([grid.needs, charged, grid.lines[t]]).T
        simplex.refactor(p, t)
        basic = p.bases.basic[t]
        p.bases.piece[t, basic] = np.minimum(p.bases.piece[t], np.diff(p.first) - 2)[basic]
        p.bases.norm[t] = 1
