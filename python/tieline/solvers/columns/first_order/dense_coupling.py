"""The coupling rows as one dense matrix that serves every period.

    nodes  [node, period]: the units' supply at each site, their reserve, and then the sources
    kinds  balance; reserve; net export; the market flows; each line that is watched in any period

A row is of one kind and one period, so one product of matrices gives the levels of all rows. Only
the sources' own rows, such as ramps and the levels of stores, are of no kind. Where the load shares
vary, a line's row adds a multiple of all that is injected, which is therefore a kind too.
"""

from collections.abc import Iterator
from typing import Any, TypeVar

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

    _own: "csr_array[np.float64, tuple[int, int]]"
    _overloads: "csr_array[np.float64, tuple[int, int]]"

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
        return self.with_level_prices(self.node_prices(duals)[self._places :], duals)

    def with_level_prices(
        self, of_sources: NDArray[_Real], duals: NDArray[_Real]
    ) -> NDArray[_Real]:
        """Append the prices of the levels and of the overloads."""
        of_overloads: list[Any] = [self._overloads.T @ duals] if self._lines.overloads else []
        return np.concatenate([of_sources, -duals, *of_overloads], dtype=duals.dtype)

    def node_prices(self, duals: NDArray[_Real]) -> NDArray[_Real]:
        """Return what one more MW at each node is worth, in the precision of the duals."""
        factors = self._single_factors if duals.dtype == np.float32 else self._factors
        by_kind = np.zeros(len(factors) * self._periods, duals.dtype)
        by_kind[self._cell] = duals[self._dense_rows]
        if self._has_offsets:
            by_kind[-self._periods :] = self._lines.by_period(
                self._offsets * duals[self._first_line :]
            )
        prices = (factors.T @ by_kind.reshape(-1, self._periods)).ravel()
        if self._own.shape[0]:
            prices[self._places :] += duals[self._own_rows] @ self._own
        return np.asarray(prices)

    def excess_mw(self, nodes_mw: Singles, values: Floats) -> Floats:
        """Return by how much the nodes give each row more than its level."""
        by_kind = self._single_factors @ nodes_mw.reshape(-1, self._periods)
        end = self._line_levels.stop
        excess_mw = -values[self.sources : end]
        excess_mw[self._dense_rows] += by_kind.take(self._cell)
        if self._own.shape[0]:
            excess_mw[self._own_rows] += np.asarray(self._own @ nodes_mw[self._places :])
        if self._has_offsets:
            excess_mw[self._first_line :] += self._offsets * by_kind[-1, self._lines.limits.period]
        if self._lines.overloads:
            excess_mw += np.asarray(self._overloads @ values[end:])
        return excess_mw

    def overload_weights(self, level_weights: Floats) -> tuple[Floats, Floats]:
        """Return weights for the priced overloads, and the most that they add to each row's."""
        pattern = abs(self._overloads)
        rows = np.bincount(pattern.indices, minlength=pattern.shape[1])
        weights = np.asarray(level_weights @ pattern) / rows**3
        return weights, np.asarray(pattern @ (rows * weights))

    def row_weights(self, node_weights: Floats) -> Floats:
        """Return the diagonal of F diag(node_weights) F', where F gives the levels."""
        weights = np.empty(len(self.vertex.duals))
        by_kind = self._factors**2 @ node_weights.reshape(-1, self._periods)
        weights[self._dense_rows] = by_kind.take(self._cell)
        weights[self._own_rows] = np.asarray(abs(self._own) @ node_weights[self._places :])
        return weights

    def inverse_metric(self, node_weights: Floats, level_weights: Floats) -> InverseBlocks:
        """Invert F diag(node_weights) F' + diag(level_weights), or a matrix just above it."""
        return InverseBlocks(self._blocks(node_weights, level_weights))

    def slack_rows(self) -> Bools:
        """Mark the reserves and the lines that have no price."""
        is_slack = self.vertex.basic[self.sources : self._line_levels.stop].copy()
        is_slack[: self._periods] = is_slack[2 * self._periods : self._first_line] = False
        return is_slack

    def move_near(self, values: Floats, duals: Floats, typical_price: float) -> None:
        """Adopt an approximate solution. All levels but own rows' have ample ranges, so the least
        error in a dual beyond the slopes of its curve would spoil a bound."""
        curves, levels = self._curves, slice(self.sources, self._line_levels.stop)
        slopes = curves.slope[curves.first[levels]], curves.slope[curves.last[levels]]
        duals, of_own = -np.clip(-duals, *slopes), duals[self._own_rows]
        duals[self._own_rows] = of_own
        is_slack = np.abs(duals) < _ROUNDING_PRICE * typical_price
        self.move_to(Vertex(values, np.pad(is_slack, (self.sources, self._lines.overloads)), duals))

    def watch_at_limits(self, supply_mw: Floats, at_once: int) -> float:
        """Watch the worst overloads, as if they already bound. Return their sum."""
        known, rows = self._line_levels.stop, len(self._lines)
        if not self.watch_overloads(supply_mw, at_once):
            return 0
        values, basic = self.vertex.values.copy(), self.vertex.basic.copy()
        new, most_mw = slice(known, self._line_levels.stop), self._lines.free_mw[rows:]
        excess_mw = float((values[new] - most_mw).sum())
        values[new], basic[new] = most_mw, False
        self.vertex = Vertex(values, basic, self.vertex.duals)
        return excess_mw

    def regret(self) -> float:
        """Return what the variables could still gain at the present prices."""
        vertex = self.vertex
        value = self.cost() - self.variable_prices(vertex.duals) @ vertex.values
        return float(value - self.least_value(vertex.duals))

    def _blocks(self, node_weights: Floats, level_weights: Floats) -> Iterator[tuple[Ints, Floats]]:
        # An own row has a block to itself, so it takes its variables' weights at its own expense.
        shared = np.bincount(self._own.indices, minlength=self.sources)
        node_weights = node_weights * (1 + np.pad(shared > 0, (self._places, 0)))
        own_weights = np.asarray(self._own**2 @ (shared * node_weights[self._places :]))
        for row, weight in enumerate(own_weights):
            rows = np.array([self._own_rows.start + row])
            yield rows, weight + level_weights[rows, None]
        offsets = np.pad(self._offsets, (self._first_line, 0))
        kind, period = np.divmod(self._cell, self._periods)
        for now, roots in enumerate(np.sqrt(node_weights).reshape(-1, self._periods).T):
            rows, factors = self._dense_rows[period == now], self._factors[kind[period == now]]
            factors = (factors + offsets[rows, None] * self._factors[-1]) * roots
            yield rows, factors @ factors.T + np.diag(level_weights[rows])

    def _assemble_matrices(self) -> None:
        periods, lines = self._periods, self._lines
        if not hasattr(self, "_own"):
            self._assemble_constants()
        example, kind = lines.kinds()
        by_site = np.pad(lines.factors[example], ((0, 1), (0, 0)), constant_values=1)
        self._factors = np.vstack([self._fixed_factors, by_site @ self._injected])
        self._offsets = lines.factors[:, 0] - by_site[kind, 0]
        self._has_offsets = self._offsets.any()
        row, column, value = lines.overload_columns().moved(down=self._first_line)
        shape = self._first_line + len(lines), lines.overloads
        self._overloads = csr_array((value, (row, column)), shape=shape)
        self._single_factors = self._factors.astype(np.float32)
        fixed = self._fixed_factors.shape[0] * periods
        self._cell = np.append(self._fixed_cells, fixed + kind * periods + lines.limits.period)
        self._dense_rows = np.delete(np.arange(self._first_line + len(lines)), self._own_rows)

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
        for need, variable, value in sources.need_rows:
            factors[need // periods, sites + 1 + variable // periods] = value
        kinds = np.arange(_FIRST_MARKET_FLOW).repeat(periods)
        if flows:
            by_period = np.moveaxis(np.atleast_3d(flows.by_bus), 1, 2) @ self._injected
            by_period[..., exports] += np.moveaxis(np.atleast_3d(flows.by_tie), 1, 2)
            distinct, kind = np.unique(np.concatenate(by_period), axis=0, return_inverse=True)
            kinds = np.append(kinds, len(factors) + kind.repeat(periods // by_period.shape[1]))
            factors = np.vstack([factors, distinct])
        self._fixed_cells = kinds * periods + np.arange(len(kinds)) % periods
        self._fixed_factors = factors

        self._own_rows = slice(_FIRST_MARKET_FLOW * periods, self._first_market)
        row, column, value = map(np.concatenate, zip(*sources.own_rows, strict=True))
        shape = sources.own_row_count, len(sources)
        self._own = csr_array((value, (row, column)), shape=shape)[periods:]
