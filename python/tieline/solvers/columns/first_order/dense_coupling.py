"""The coupling rows as one dense matrix that serves every period.

    nodes  [node, period]: the units' supply at each site, their reserve, and then the sources
    kinds  balance; reserve; net export; the market flows; each line that is watched in any period

A row is of one kind and one period, so one product of matrices gives the levels of all rows. Only
the ties' ramps are of no kind.
"""

from collections.abc import Iterator
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.first_order.blocks import InverseBlocks
from tieline.solvers.columns.first_order.diagonals import Singles
from tieline.solvers.columns.fleet import Prices
from tieline.solvers.columns.separable import Vertex

_Real = TypeVar("_Real", np.float32, np.float64)
_BALANCE, _RESERVE, _NET_EXPORT, _FIRST_MARKET_FLOW = range(4)
_ROUNDING_PRICE = 1e-4  # in typical prices


class DenseCoupling(Coupling):
    """It has no sparse matrices, and so gives no programme for the simplex."""

    @property
    def curves(self) -> Curves:
        return self._curves

    @property
    def sources(self) -> int:
        return len(self._sources)

    def prices(self, duals: Floats) -> Prices:
        sites = len(self.problem.load_share)
        prices = self.node_prices(duals).reshape(-1, self._periods)
        return Prices(prices[:sites], prices[sites])

    def variable_prices(self, duals: Floats) -> Floats:
        return np.append(self.node_prices(duals)[self._places :], -duals)

    def node_prices(self, duals: NDArray[_Real]) -> NDArray[_Real]:
        """Return what one more MW at each node is worth, in the precision of the duals."""
        factors = self._single_factors if duals.dtype == np.float32 else self._factors
        by_kind = np.zeros(len(factors) * self._periods, duals.dtype)
        by_kind[self._cell] = duals[self._dense_rows]
        prices = (factors.T @ by_kind.reshape(-1, self._periods)).ravel()
        if self._ramps.shape[0]:
            prices[self._places :] += duals[self._ramp_rows] @ self._ramps
        return np.asarray(prices)

    def levels_mw(self, nodes_mw: Singles) -> Singles:
        levels_mw = (self._single_factors @ nodes_mw.reshape(-1, self._periods)).take(self._cell)
        if not self._ramps.shape[0]:
            return np.asarray(levels_mw)
        before, after = np.split(levels_mw, [self._ramp_rows.start])
        return np.concatenate([before, self._ramps @ nodes_mw[self._places :], after], dtype="f4")

    def row_weights(self, node_weights: Floats) -> Floats:
        """Return the diagonal of F diag(node_weights) F', where F gives the levels."""
        weights = np.empty(len(self.vertex.duals))
        by_kind = self._factors**2 @ node_weights.reshape(-1, self._periods)
        weights[self._dense_rows] = by_kind.take(self._cell)
        weights[self._ramp_rows] = abs(self._ramps) @ node_weights[self._places :]
        return weights

    def inverse_metric(self, node_weights: Floats, level_weights: Floats) -> InverseBlocks:
        """Invert F diag(node_weights) F' + diag(level_weights), or with ramps a matrix above it."""
        return InverseBlocks(self._blocks(node_weights, level_weights))

    def slack_rows(self) -> Bools:
        """Mark the reserves and the lines that have no price."""
        is_slack = self.vertex.basic[self.sources :].copy()
        is_slack[: self._periods] = is_slack[2 * self._periods : self._first_line] = False
        return is_slack

    def move_near(self, values: Floats, duals: Floats, typical_price: float) -> None:
        """Adopt an approximate solution. Any level but a ramp's has an ample range, so the least
        error in a dual beyond the slopes of its curve would spoil a bound."""
        curves, levels = self._curves, slice(self.sources, None)
        slopes = curves.slope[curves.first[levels]], curves.slope[curves.last[levels]]
        duals, of_ramps = -np.clip(-duals, *slopes), duals[self._ramp_rows]
        duals[self._ramp_rows] = of_ramps
        is_slack = np.abs(duals) < _ROUNDING_PRICE * typical_price
        self.move_to(Vertex(values, np.pad(is_slack, (self.sources, 0)), duals))

    def watch_at_limits(self, supply_mw: Floats, at_once: int) -> float:
        """Watch the worst overloads, as if they already bound. Return their sum."""
        known = len(self.vertex.values)
        if not self.watch_overloads(supply_mw, at_once):
            return 0
        values, basic = self.vertex.values.copy(), self.vertex.basic.copy()
        most_mw = self._lines.free_mw[known - len(values) :]
        excess_mw = float((np.abs(values[known:]) - most_mw).sum())
        values[known:], basic[known:] = np.clip(values[known:], -most_mw, most_mw), False
        self.vertex = Vertex(values, basic, self.vertex.duals)
        return excess_mw

    def regret(self) -> float:
        """Return what the variables could still gain at the present prices."""
        vertex = self.vertex
        value = self.cost() - self.variable_prices(vertex.duals) @ vertex.values
        return float(value - self.least_value(vertex.duals))

    def _blocks(self, node_weights: Floats, level_weights: Floats) -> Iterator[tuple[Ints, Floats]]:
        # A ramp's row has a block to itself, so it takes the exports' weights at its own expense.
        has_ramp = np.pad(abs(self._ramps).sum(axis=0) > 0, (self._places, 0))
        node_weights = node_weights * (1 + has_ramp)
        for row, weight in enumerate(2 * abs(self._ramps) @ node_weights[self._places :]):
            rows = np.array([self._ramp_rows.start + row])
            yield rows, weight + level_weights[rows, None]
        kind, period = np.divmod(self._cell, self._periods)
        for now, roots in enumerate(np.sqrt(node_weights).reshape(-1, self._periods).T):
            rows, factors = (
                self._dense_rows[period == now],
                self._factors[kind[period == now]] * roots,
            )
            yield rows, factors @ factors.T + np.diag(level_weights[rows])

    def _assemble_matrices(self) -> None:
        periods, lines = self._periods, self._lines
        if not hasattr(self, "_ramps"):
            self._assemble_constants()
        limits = lines.limits
        names = (limits.line * (limits.lost.max(initial=0) + 1) + limits.lost + 1) * limits.sign
        _, example, kind = np.unique(names, return_index=True, return_inverse=True)
        self._factors = np.vstack([self._fixed_factors, lines.factors[example] @ self._injected])
        self._single_factors = self._factors.astype(np.float32)
        fixed = self._fixed_factors.shape[0] * periods
        self._cell = np.append(np.arange(fixed), fixed + kind * periods + limits.period)
        self._dense_rows = np.delete(np.arange(self._first_line + len(lines)), self._ramp_rows)

    def _assemble_constants(self) -> None:
        problem, periods, sources = self.problem, self._periods, self._sources
        sites, ties, flows = len(problem.load_share), len(problem.ties), problem.market_flows
        self._places = (sites + 1) * periods
        nodes = sites + 1 + len(sources) // periods
        at_sites = np.append(np.arange(sites), sites + 1 + np.arange(len(sources.place) // periods))
        site = np.append(np.arange(sites), sources.place[::periods] // periods)
        sign = np.append(np.ones(sites), sources.sign[::periods])
        self._injected = np.zeros((sites, nodes))
        self._injected[site, at_sites] = sign

        factors = np.zeros((_FIRST_MARKET_FLOW, nodes))
        factors[_BALANCE], factors[_RESERVE, sites] = self._injected.sum(axis=0), 1
        exports = slice(sites + 1, sites + 1 + ties)
        factors[_NET_EXPORT, sites + 1 :][: sources.lanes] = 1
        for node, relief in enumerate(problem.reliefs, nodes - len(problem.reliefs)):
            factors[relief.need, node] = 1
        if flows:
            factors = np.vstack([factors, flows.by_bus @ self._injected])
            factors[_FIRST_MARKET_FLOW:, exports] += flows.by_tie
        self._fixed_factors = factors

        self._ramp_rows = slice(_FIRST_MARKET_FLOW * periods, self._first_market)
        row, column, value = map(np.concatenate, zip(*sources.own_rows, strict=True))
        shape = sources.own_row_count, len(sources)
        self._ramps = csr_array((value, (row, column)), shape=shape)[periods:]
