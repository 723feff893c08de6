"""All of an area's model that couples its units: balance, reserve, lines, renewables and ties.

Every row has a variable of its own, its *level*, and every limit and price is a curve on some
variable. A balance, for example, is a level that costs the shortfall price either side of demand.

    rows       balance, reserve, net export: [period] each; tie ramps; watched lines
    variables  exports [tie, period]; renewables [bus that has some, period]; the rows' levels
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy import sparse

from tieline.area.problem import AreaProblem, Renewable, TieEnd
from tieline.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.fleet import Prices
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.shift_factors import shift_factors
from tieline.solvers.columns.sums import sum_rows_by_index
from tieline.solvers.penalty import FIRST_BREAKPOINT_MW
from tieline.solvers.relaxation import Terms

OVERLOAD_IN_SHORTFALLS = 2  # as if the excess were spilt at one end and missing at the other
_ROUNDING_MW = 1e-6
_LINES_AT_ONCE = 3  # in each period; relieving the worst often relieves the others
_WATCHED_LOADING = 0.9


class Coupling:
    """The rows and their variables, with the `vertex` at which the last programme left them."""

    def __init__(self, problem: AreaProblem) -> None:
        self.problem = problem
        self.periods = periods = problem.periods
        self._factors = shift_factors(problem)
        self._limit_mw = np.reshape([line.limit_mw for line in problem.lines], (-1, periods))
        self._lines = self._line_periods = np.zeros(0, np.int64)

        self._export_limits_mw = _limits(problem.ties, periods)
        self._renewable_limits_mw = _limits(problem.renewables, periods)
        sites, self._site = np.unique([r.bus for r in problem.renewables], return_inverse=True)
        self._site_limits_mw = np.array(
            [
                sum_rows_by_index(self._site, limit, len(sites))
                for limit in self._renewable_limits_mw
            ]
        )
        # Ties and renewable sites are the sources, with a variable for each period.
        self._source_bus = np.append([tie.bus for tie in problem.ties], sites).astype(np.int64)
        self._source_sign = np.repeat([-1.0, 1.0], [len(problem.ties), len(sites)])
        self._sources = len(self._source_bus) * periods
        self._exports = len(problem.ties) * periods
        self._tie_rows, self._ramp_limits_mw = _tie_rows(problem.ties, periods, self._sources)
        self._first_line = 2 * periods + self._tie_rows.shape[0]
        # More than any level can reach. With all variables bounded, any duals prove a bound.
        self._ample_mw = (
            sum(unit.maximum_mw for unit in problem.units)
            + np.abs(self._export_limits_mw).sum(axis=1).max()
            + np.abs(self._site_limits_mw).sum(axis=1).max()
            + np.abs(problem.demand_mw).max()
            + np.abs(problem.reserve_mw).max()
        ) * 2 + 1

        variables = np.arange(self._sources + self._first_line)
        self.vertex = Vertex(
            np.zeros(len(variables)), variables >= self._sources, np.zeros(self._first_line)
        )
        self._assemble_matrix()

    def set_terms(self, terms: Terms) -> None:
        """Price the variables. Call this before anything that needs curves."""
        problem, ample_mw = self.problem, self._ample_mw
        self._shortfall_price = price = terms.shortfall_price
        demand_mw, reserve_mw = problem.demand_mw, problem.reserve_mw
        targets_mw, limits_mw = terms.targets_mw, self._export_limits_mw
        self._fixed_curves = Curves.stack(
            _penalty(targets_mw, limits_mw, terms.tie_weights, terms.pin_price, terms.multipliers),
            Curves.linear(*self._site_limits_mw),
            Curves.table(demand_mw[:, None], [-price, price], -ample_mw, ample_mw, demand_mw),
            Curves.table(reserve_mw[:, None], [-price, 0], -1, ample_mw, reserve_mw),
            _penalty(targets_mw.sum(0), limits_mw.sum(1), terms.net_weights, 0, 0 * demand_mw),
            Curves.linear(*self._ramp_limits_mw),
        )
        self._assemble_curves()

    def programme(self, supply_mw: Floats) -> Separable:
        """Return the programme that is left when the units give this much."""
        rhs = -np.asarray(self.feed @ supply_mw)
        return Separable(self.curves, self.matrix, rhs, self._sources + np.arange(len(rhs)))

    @property
    def unit_rows(self) -> Ints:
        """The rows that units feed."""
        return np.delete(
            np.arange(self.matrix.shape[0]), np.s_[2 * self.periods : self._first_line]
        )

    def prices(self, duals: Floats) -> Prices:
        """Return what units earn at these duals."""
        prices = np.asarray(self._feed_transposed @ duals).reshape(-1, self.periods)
        return Prices(prices[:-1], prices[-1])

    def variable_prices(self, duals: Floats) -> Floats:
        """Return what one more of each variable is worth at these duals."""
        return np.asarray(self._transposed @ duals)

    def move_to(self, vertex: Vertex) -> None:
        """Adopt a solution, without the negative reserve prices that rounding can leave."""
        duals = vertex.duals.copy()
        reserve = duals[self.periods : 2 * self.periods]
        np.maximum(reserve, 0, out=reserve)
        self.vertex = replace(vertex, duals=duals)

    def cost(self) -> float:
        """Return what the terms and the shortfall add at `vertex`."""
        return self.curves.cost(self.vertex.values)

    def least_value(self, duals: Floats) -> float:
        """Return these variables' share of the Lagrangian bound."""
        prices = self.variable_prices(duals)
        values = self.curves.best_response(prices)
        return self.curves.cost(values) - float((prices * values).sum())

    def watch_overloads(self, supply_mw: Floats) -> bool:
        """Add rows for the lines that `vertex` overloads most. Return whether there were any."""
        if not self.problem.lines:
            return False
        injections_mw = supply_mw.reshape(-1, self.periods)[:-1].copy()
        sources_mw = self.vertex.values[: self._sources].reshape(-1, self.periods)
        np.add.at(injections_mw, self._source_bus, self._source_sign[:, None] * sources_mw)
        flows_mw = self._factors @ injections_mw
        excess_mw = np.abs(flows_mw) - self._limit_mw
        excess_mw[self._lines, self._line_periods] = 0
        worst = np.argsort(-excess_mw, axis=0)[:_LINES_AT_ONCE]
        rank, periods = np.nonzero(np.take_along_axis(excess_mw, worst, 0) > _ROUNDING_MW)
        if len(periods) == 0:
            return False
        lines = worst[rank, periods]
        self.vertex = Vertex(
            np.append(self.vertex.values, flows_mw[lines, periods]),
            np.append(self.vertex.basic, np.ones(len(lines), np.bool_)),
            np.append(self.vertex.duals, np.zeros(len(lines))),
        )
        self._watch(np.append(self._lines, lines), np.append(self._line_periods, periods))
        return True

    def forget_slack_lines(self) -> None:
        """Drop the rows of lines that are well within their limits."""
        vertex, first = self.vertex, self._sources + self._first_line
        loaded = np.abs(vertex.values[first:]) >= _WATCHED_LOADING * self._watched_limit_mw
        kept: Bools = loaded | ~vertex.basic[first:]
        if not kept.all():
            variables = np.append(np.ones(first, np.bool_), kept)
            rows = variables[self._sources :]
            self.vertex = Vertex(
                vertex.values[variables], vertex.basic[variables], vertex.duals[rows]
            )
            self._watch(self._lines[kept], self._line_periods[kept])

    def exports_mw(self) -> Floats:
        return np.clip(self._by_tie(self.vertex.values), *self._export_limits_mw)

    def marginal_cost(self) -> Floats:
        net_duals = self.vertex.duals[2 * self.periods : 3 * self.periods]
        return net_duals - self._by_tie(self.variable_prices(self.vertex.duals))

    def limit_rent(self) -> Floats:
        return self._by_tie(self.curves.limit_rent(self.variable_prices(self.vertex.duals)))

    def renewable_mw(self) -> Floats:
        """Share each site's output among its renewables, in proportion to their ranges."""
        site_mw = self.vertex.values[self._exports : self._sources].reshape(-1, self.periods)
        low, high = self._site_limits_mw
        used = np.divide(site_mw - low, high - low, out=np.zeros_like(low), where=high > low)
        low, high = self._renewable_limits_mw
        return np.asarray(low + np.clip(used, 0, 1)[self._site] * (high - low))

    def shortfall_mw(self) -> Floats:
        """Return imbalance, missing reserve and overloads, [period]."""
        levels, periods = self.vertex.values[self._sources :], self.periods
        overload_mw = np.maximum(np.abs(levels[self._first_line :]) - self._watched_limit_mw, 0)
        return np.asarray(
            np.abs(levels[:periods] - self.problem.demand_mw)
            + np.maximum(self.problem.reserve_mw - levels[periods : 2 * periods], 0)
            + OVERLOAD_IN_SHORTFALLS * np.bincount(self._line_periods, overload_mw, periods)
        )

    @property
    def _watched_limit_mw(self) -> Floats:
        return np.asarray(self._limit_mw[self._lines, self._line_periods])

    def _by_tie(self, by_variable: Floats) -> Floats:
        return by_variable[: self._exports].reshape(-1, self.periods)

    def _watch(self, lines: Ints, periods: Ints) -> None:
        self._lines, self._line_periods = lines, periods
        self._assemble_matrix()
        self._assemble_curves()

    def _assemble_matrix(self) -> None:
        periods, buses = self.periods, len(self.problem.load_share)
        places = np.arange((buses + 1) * periods)
        factors = self._factors[self._lines]
        line, bus = np.nonzero(factors)
        rows = self._first_line + len(factors)
        self.feed = sparse.csc_array(
            (
                np.append(np.ones(len(places)), factors[line, bus]),
                (
                    np.append(
                        places % periods + periods * (places >= buses * periods),
                        self._first_line + line,
                    ),
                    np.append(places, bus * periods + self._line_periods[line]),
                ),
            ),
            shape=(rows, len(places)),
        )
        fed = self.feed[:, places.reshape(-1, periods)[self._source_bus].ravel()].tocoo()
        ties, levels = self._tie_rows, np.arange(rows)
        self.matrix = sparse.csc_array(
            (
                np.concatenate(
                    [fed.data * self._source_sign[fed.col // periods], ties.data, -np.ones(rows)]
                ),
                (
                    np.concatenate([fed.row, 2 * periods + ties.row, levels]),
                    np.concatenate([fed.col, ties.col, self._sources + levels]),
                ),
            ),
            shape=(rows, self._sources + rows),
        )
        self._transposed, self._feed_transposed = self.matrix.T, self.feed.T

    def _assemble_curves(self) -> None:
        price, ample_mw = OVERLOAD_IN_SHORTFALLS * self._shortfall_price, self._ample_mw
        kinks_mw = np.outer(self._watched_limit_mw, [-1, 1])
        lines = Curves.table(kinks_mw, [-price, 0, price], -ample_mw, ample_mw, 0)
        self.curves = Curves.stack(self._fixed_curves, lines)


def _limits(items: Sequence[Renewable | TieEnd], periods: int) -> Floats:
    """Return [(minimum, maximum), item, period]."""
    limits = [[item.minimum_mw for item in items], [item.maximum_mw for item in items]]
    return np.array(limits, dtype=np.float64).reshape(2, len(items), periods)


def _tie_rows(
    ties: Sequence[TieEnd], periods: int, variables: int
) -> tuple[sparse.coo_array, Floats]:
    """Return the rows of net export and of the ramps, and the limits of the ramps."""
    exports = sparse.eye_array(len(ties) * periods, variables, format="csr")
    net = sparse.csr_array((periods, variables))
    change = sparse.eye_array(periods, format="csr") - sparse.eye_array(periods, k=-1)
    ramps, limits_mw = [], [np.zeros((2, 0))]
    for index, tie in enumerate(ties):
        own = exports[index * periods : (index + 1) * periods]
        net = net + own
        if tie.ramp_mw is not None:
            first = 1 if tie.initial_mw is None else 0
            limit_mw = np.outer([-1.0, 1.0], tie.ramp_mw)
            limit_mw[:, 0] += tie.initial_mw or 0
            ramps.append((change @ own)[first:])
            limits_mw.append(limit_mw[:, first:])
    return sparse.vstack([net, *ramps], format="coo"), np.hstack(limits_mw)


def _penalty(
    targets_mw: Floats, limits_mw: Floats, weights: Floats, pin_price: float, multipliers: Floats
) -> Curves:
    """Return the terms on a table of flows, on the same breakpoints as the plain model has."""
    reach_mw = np.abs(limits_mw - targets_mw).max(initial=FIRST_BREAKPOINT_MW)
    doublings = np.ceil(np.log2(reach_mw / FIRST_BREAKPOINT_MW))
    knots_mw = FIRST_BREAKPOINT_MW * 2 ** np.arange(doublings + 1)
    knots_mw = np.concatenate([-knots_mw[::-1], [0], knots_mw])
    middles_mw = (knots_mw[:-1] + knots_mw[1:]) / 2
    weight = weights.reshape(-1, 1)
    slopes = multipliers.reshape(-1, 1) + weight * middles_mw + pin_price * np.sign(middles_mw)
    # Without a weight, the only kink is at the target.
    kinks_mw = targets_mw.reshape(-1, 1) + knots_mw[1:-1] * (weight > 0)
    curves = Curves.table(kinks_mw, slopes, limits_mw[0], limits_mw[1], targets_mw)
    return replace(curves, constant=curves.constant + float((multipliers * targets_mw).sum()))
