"""The coupling rows as one dense matrix that serves every period.

    nodes  [node, period]: the units' supply at each site, their reserve, and then the sources
    kinds  balance; reserve; net export; the market flows; each line that is watched in any period

A row is of one kind and one period, so one product of matrices gives the levels of all rows. Only
the sources' own rows, such as ramps and the levels of stores, are of no kind. Where the load shares
vary, a line's row adds a multiple of all that is injected, which is therefore a kind too.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array, eye_array, hstack

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.first_order.diagonals import Singles
from tieline.solvers.columns.first_order.squares import Squares, without_weights
from tieline.solvers.columns.fleet import Prices
from tieline.solvers.columns.lines import WatchedLines
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Block
from tieline.solvers.losses import loss_shares
from tieline.solvers.relaxation import Terms

_BALANCE, _RESERVE, _NET_EXPORT, _FIRST_MARKET_FLOW = range(4)
_ROUNDING_PRICE = 1e-4  # in typical prices
_FACTOR_DIGITS = 9


class DenseRows(NamedTuple):
    """Each row is its kind's in its period, plus a multiple of the last kind's."""

    row: Ints
    kind: Ints
    period: Ints
    offset: Floats

    def entries(self, kinds: int, periods: int) -> Block:
        """Return the rows in terms of a flat [kind, period]."""
        moved = np.flatnonzero(self.offset)
        cells = self.kind * periods + self.period, (kinds - 1) * periods + self.period[moved]
        values = np.append(np.ones(len(self.row)), self.offset[moved])
        return Block(np.append(self.row, self.row[moved]), np.concatenate(cells), values)


class DenseCoupling(Coupling):
    """It gives no programme for the simplex.

    factors  [kind, node]
    rows     each row's excess over its level, in terms of a flat [kind, period] and the variables
    """

    _own: "csr_array[np.float64, tuple[int, int]]"
    _overloads: "csr_array[np.float64, tuple[int, int]]"

    @property
    def curves(self) -> Curves:
        return self._curves

    @property
    def sources(self) -> int:
        return len(self._sources)

    def set_terms(self, terms: Terms) -> None:
        super().set_terms(without_weights(terms))
        ties, first_level = len(self.problem.ties), self.sources
        on_ties, on_flows = terms.split(ties)
        self._tie_terms = replace(self._tie_terms, tie_weights=on_ties.tie_weights)
        weights, targets_mw = on_ties.tie_weights * (terms.step_slopes is None), on_ties.targets_mw
        # Both lanes of a tie with losses bear its square, which the idle one must give back.
        lossy = np.flatnonzero(loss_shares(self.problem.ties))
        lanes = np.append(np.arange(ties), lossy)
        self._counted_twice = float((weights * targets_mw**2)[lossy].sum()) / 2
        self.squares = Squares.of(
            (0, weights[lanes], targets_mw[lanes]),
            (first_level + _NET_EXPORT * self._periods, terms.net_weights, targets_mw.sum(axis=0)),
            (first_level + self._first_market, on_flows.tie_weights, on_flows.targets_mw),
        )

    def cost(self) -> float:
        return self._cost(self.vertex.values)

    def least_value(self, duals: Floats) -> float:
        prices = self.variable_prices(duals)
        values = self.squares.best_response(self._curves, prices)
        return self._cost(values) - float(prices @ values)

    def _cost(self, values: Floats) -> float:
        return self._curves.cost(values) + self.squares.cost(values) - self._counted_twice

    def prices(self, duals: Floats) -> Prices:
        sites = len(self.problem.load_share)
        prices = self.factors[:, : sites + 1].T @ self._worth(duals)[0]
        return Prices(prices[:sites], prices[sites])

    def variable_prices(self, duals: Floats) -> Floats:
        by_kind, prices = self._worth(duals)
        of_sources = self.factors[:, len(self.problem.load_share) + 1 :].T @ by_kind
        prices[: self.sources] += of_sources.ravel()
        return prices

    def _worth(self, duals: Floats) -> tuple[Floats, Floats]:
        """Return that of [kind, period], and that of the variables outside the kinds."""
        worth, cells = np.asarray(duals @ self.rows), len(self.factors) * self._periods
        return worth[:cells].reshape(-1, self._periods), worth[cells:]

    def excess_mw(self, supply_mw: Floats) -> Floats:
        """Return by how much this supply and the sources give each row more than its level."""
        values = self.vertex.values
        nodes_mw = np.append(supply_mw, values[: self.sources]).reshape(-1, self._periods)
        return np.asarray(self.rows @ np.append(self.factors @ nodes_mw, values))

    def direct_entries(self) -> Block:
        """Return the part of `rows` that is in terms of the variables."""
        entries = self.rows[:, len(self.factors) * self._periods :].tocoo()
        return Block(np.int64(1) * entries.row, np.int64(1) * entries.col, entries.data)

    def sources_reserve(self) -> Block:
        """Return what they add to the rows of the reserve."""
        periods, first = self._periods, len(self.problem.load_share) + 1
        mw = self.factors[_RESERVE, first:].repeat(periods)
        holding = np.flatnonzero(mw)
        return Block(periods + holding % periods, holding, mw[holding])

    def overload_weights(self, level_weights: Floats) -> tuple[Floats, Floats]:
        """Return weights for the priced overloads, and the most that they add to each row's."""
        pattern = abs(self._overloads)
        rows = np.bincount(pattern.indices, minlength=pattern.shape[1])
        weights = np.asarray(level_weights @ pattern) / rows**3
        return weights, np.asarray(pattern @ (rows * weights))

    def products(self, node_weights: Floats) -> tuple[list[tuple[Ints, Singles]], Floats]:
        """Return each period's dense rows with their products under these weights, and the diagonal
        of the own rows. One of those stands alone, so it bears its variables' weights in full."""
        first = len(node_weights) - self.sources
        sharers = np.bincount(self._own.indices, minlength=self.sources)
        own = np.zeros(len(self.vertex.duals))
        own[self._own_rows] = np.asarray(self._own**2 @ (2 * sharers * node_weights[first:]))
        roots = np.sqrt(node_weights * (1 + np.pad(sharers > 0, (first, 0))))
        roots, dense = roots.reshape(-1, self._periods), self.dense_rows
        moving, order = np.flatnonzero(roots.any(axis=1)), np.argsort(dense.period, kind="stable")
        factors, roots = (
            each.astype("f4", "C") for each in (self.factors[:, moving], roots[moving].T)
        )
        blocks, ends = [], np.bincount(dense.period).cumsum()
        for now, root in zip(np.split(order, ends[:-1]), roots, strict=True):
            rows = factors[dense.kind[now]]
            if dense.offset[now].any():
                rows += np.outer(dense.offset[now].astype(np.float32), factors[-1])
            rows *= root
            blocks.append((dense.row[now], rows @ rows.T))
        return blocks, own

    def free_rows(self) -> Bools:
        """Mark the net exports and the market flows that have a price and nothing else."""
        curves, periods = self._curves, self._periods
        is_free = np.zeros(len(self.vertex.duals), np.bool_)
        is_free[_NET_EXPORT * periods :][:periods] = True
        is_free[self._first_market : self._first_line] = True
        is_linear = curves.slope[curves.first] == curves.slope[curves.last]
        is_linear[self.squares.variable] = False
        return np.asarray(is_free & is_linear[self.sources : self._line_levels.stop])

    def slack_rows(self) -> Bools:
        """Mark the reserves and the lines that have no price."""
        is_slack = self.vertex.basic[self.sources : self._line_levels.stop].copy()
        is_slack[: self._periods] = is_slack[2 * self._periods : self._first_line] = False
        return is_slack

    def move_near(self, values: Floats, duals: Floats, typical_price: float) -> None:
        """Adopt an approximate solution. All levels but own rows' have ample ranges, so the least
        error in a dual beyond the slopes of its curve would spoil a bound."""
        curves, levels = self._curves, slice(self.sources, self._line_levels.stop)
        first, last = curves.first[levels], curves.last[levels]
        weight, target = self.squares.spread(len(values))[:, levels]
        slopes = curves.slope[[first, last]]
        slopes += weight * ([curves.start[first], curves.end[last]] - target)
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

    def _watch_more(self, lines: WatchedLines) -> None:
        self._watch(lines)

    def _watch_fewer(self, lines: WatchedLines, rows: Bools, variables: Bools) -> None:
        self._watch(lines)

    def _assemble_matrices(self) -> None:
        periods, lines = self._periods, self._lines
        if not hasattr(self, "_own"):
            self._assemble_constants()
        example, kind = lines.kinds()
        by_site = np.pad(lines.factors[example], ((0, 1), (0, 0)), constant_values=1)
        self.factors = np.vstack([self._fixed_factors, by_site @ self._injected])
        rows, offsets = self._first_line + len(lines), lines.factors[:, 0] - by_site[kind, 0]
        kind = len(self._fixed_factors) + kind
        watched = np.arange(self._first_line, rows), kind, lines.limits.period, offsets
        self.dense_rows = DenseRows._make(map(np.append, self._fixed_rows, watched))
        row, column, value = lines.overload_columns().moved(down=self._first_line)
        self._overloads = csr_array((value, (row, column)), shape=(rows, lines.overloads))
        own = self._own.tocoo()
        by_source = csr_array(
            (own.data, (self._own_rows.start + own.row, own.col)), (rows, self.sources)
        )
        row, cell, value = self.dense_rows.entries(len(self.factors), periods)
        by_kind = csr_array((value, (row, cell)), (rows, len(self.factors) * periods))
        by_level = -eye_array(rows)
        self.rows = csr_array(hstack([by_kind, by_source, by_level, self._overloads]))

    def _assemble_constants(self) -> None:
        problem, periods, sources = self.problem, self._periods, self._sources
        sites, ties, flows = len(problem.load_share), len(problem.ties), problem.market_flows
        nodes = sites + 1 + len(sources) // periods
        at_sites = np.append(np.arange(sites), sites + 1 + np.arange(len(sources.place) // periods))
        site = np.append(np.arange(sites), sources.place[::periods] // periods)
        sign = np.append(np.ones(sites), sources.sign[::periods])
        self._injected = csr_array((sign, (site, at_sites)), (sites, nodes))

        factors = np.zeros((_FIRST_MARKET_FLOW, nodes))
        factors[_BALANCE], factors[_RESERVE, sites] = self._injected.sum(axis=0), 1
        exports = slice(sites + 1, sites + 1 + ties)
        factors[_NET_EXPORT, sites + 1 :][: sources.lanes] = 1
        for need, variable, value in sources.need_rows:
            factors[need // periods, sites + 1 + variable // periods] = value
        kinds = np.arange(_FIRST_MARKET_FLOW).repeat(periods)
        offsets = np.zeros(len(kinds))
        if flows:
            by_site = np.moveaxis(np.atleast_3d(flows.by_bus), 1, 2)
            moved = by_site[..., :1] - by_site[:, :1, :1]
            offsets = np.append(offsets, moved.repeat(periods // moved.shape[1]))
            by_period = np.concatenate(by_site - moved) @ self._injected
            by_period = by_period.reshape(*by_site.shape[:2], nodes)
            by_period[..., exports] += np.moveaxis(np.atleast_3d(flows.by_tie), 1, 2)
            alike = np.concatenate(by_period).round(_FACTOR_DIGITS)
            _, example, kind = np.unique(alike, axis=0, return_index=True, return_inverse=True)
            kinds = np.append(kinds, len(factors) + kind.repeat(periods // by_period.shape[1]))
            factors = np.vstack([factors, np.concatenate(by_period)[example]])
        self._own_rows = slice(_FIRST_MARKET_FLOW * periods, self._first_market)
        rows, places = np.delete(np.arange(self._first_line), self._own_rows), np.arange(len(kinds))
        self._fixed_rows = DenseRows(rows, kinds, places % periods, offsets)
        self._fixed_factors = factors

        row, column, value = map(np.concatenate, zip(*sources.own_rows, strict=True))
        shape = sources.own_row_count, len(sources)
        self._own = csr_array((value, (row, column)), shape=shape)[periods:]
