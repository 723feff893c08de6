"""All of an area's model that couples its units: balance, reserve, lines, renewables and ties.

Every row has a variable of its own, its *level*, and every limit and price is a curve on some
variable. A balance, for example, is a level that costs the shortfall price either side of demand.

    supply     the units' output, [site, period], then their reserve, [period], in one flat array
    rows       balance [period]; reserve [period]; the sources' own; market flows; the watched lines
    variables  the sources'; then the levels of the rows; then the lines' priced overloads
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.fleet import Prices
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.lines import WatchedLines
from tieline.solvers.columns.market_flows import MarketFlowRows
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sources import Sources
from tieline.solvers.columns.sparse import Block, Sparse
from tieline.solvers.columns.water_values import fit_rules
from tieline.solvers.line_limits import LineRows
from tieline.solvers.problem import AreaProblem, Quantity
from tieline.solvers.relaxation import Terms


class Coupling:
    """The rows and variables, with the `vertex` at which the last programme left them.

    Its arrays are replaced, never changed, so a shallow copy is a snapshot.
    """

    def __init__(
        self, problem: AreaProblem, network: Network, terms: Terms, energy_prices: Floats
    ) -> None:
        """Start with every level basic, and `energy_prices` as the duals of the balances."""
        self.problem, self._periods = problem, problem.periods
        self._sources, self._lines = Sources(problem), WatchedLines.none_of(network)
        self.chains, flows = self._sources.chains, problem.market_flows
        self._market = flows and MarketFlowRows(flows, self._sources, self._periods)
        self._first_market = 2 * self._periods + self._sources.own_row_count
        self._first_line = self._first_market + len(self._market or ())
        # More than any level can reach. With all variables bounded, any duals prove a bound.
        most_mw = self._sources.most_mw() + sum(unit.maximum_mw for unit in problem.units)
        self._ample_mw = 1 + 2 * most_mw + np.abs([problem.demand_mw, problem.reserve_mw]).max()

        is_level = np.arange(len(self._sources) + self._first_line) >= len(self._sources)
        duals = np.pad(energy_prices, (0, self._first_line - self._periods))
        self.vertex = Vertex(np.zeros(len(is_level)), is_level, duals)
        self._curves: Curves
        self._free_curves: Curves  # the same, with no component held
        self._matrix: Sparse
        self.feed: Sparse
        self.metric: Floats
        self._assemble_matrices()
        self.set_terms(terms)

    def resume(self, other: "Coupling") -> None:
        """Take over the vertex and the watched lines of a coupling of the same area. This one's
        ties may have other limits, and it may lack all their ramps, and the market flows."""
        kept, first_own = np.ones(len(other.vertex.duals), np.bool_), 2 * self._periods
        kept[first_own:][self._sources.tie_row_count : other._sources.tie_row_count] = False
        kept[other._first_market + len(self._market or ()) : other._first_line] = False
        old, others = other.vertex, (len(self._sources), other._lines.overloads)
        variables = np.pad(kept, others, constant_values=True)
        self.vertex = Vertex(old.values[variables], old.basic[variables], old.duals[kept])
        self._watch(other._lines)

    def set_terms(self, terms: Terms) -> None:
        self._shortfall_price = price = terms.shortfall_price
        demand_mw, reserve_mw = self.problem.demand_mw, self.problem.reserve_mw
        ample_mw = self._ample_mw
        self._lines = replace(
            self._lines, margin_mw=terms.line_margin_mw, margin_price=terms.line_margin_price
        )
        on_market = []
        if self._market:
            terms, rest = terms.split(len(self.problem.ties))
            on_market.append(self._market.curves(rest, ample_mw))
        self._tie_terms = terms
        self._cost_of_rules = 0.0  # what held components lack, at their duals
        self._curves_but_lines = Curves.stack(
            self._sources.curves(terms),
            Curves.table(demand_mw[:, None], [-price, price], -ample_mw, ample_mw, demand_mw),
            Curves.table(reserve_mw[:, None], [-price, 0], -1, ample_mw, reserve_mw),
            self._sources.row_curves(terms),
            *on_market,
        )
        self._assemble_curves()

    def hold_components(self) -> None:
        """Until new terms, keep their quantities and their rules' duals where they are. Little else
        ties the periods together, so a simplex is then several times quicker."""
        curves, values, own = self._curves, self.vertex.values, self._sources.quantity_places
        rules = self.rules
        levels = slice(len(self._sources) + rules.start, len(self._sources) + rules.stop)
        sums = self._matrix.times(values)[rules] + values[levels]
        held = curves.with_lines(
            np.r_[own, levels],
            np.append(values[own], sums - 1),
            np.append(values[own], sums + 1),
            np.append(curves.slope[curves.first[own]], -self.vertex.duals[rules]),
        )
        constant = held.constant + float(self.vertex.duals[rules] @ values[levels])
        self._cost_of_rules = float(self.vertex.duals[rules] @ (values[levels] - sums))
        basic, values = self.vertex.basic.copy(), values.copy()
        basic[own], basic[levels], values[levels] = False, True, sums
        self._curves, self.holds_components = replace(held, constant=constant), True
        self.vertex = replace(self.vertex, values=values, basic=basic)

    def unheld(self) -> tuple[Bools, Bools]:
        """Mark the rows and the variables that are left to solve for."""
        rows, variables = (
            np.ones(len(each), np.bool_) for each in (self.metric, self.vertex.values)
        )
        if self.holds_components:
            rows[self.rules] = variables[self._sources.quantity_places] = False
            variables[len(self._sources) :][self.rules] = False
        return rows, variables

    def rest_components(self) -> None:
        """Start them within their rules. An empty lake would drive the prices to a shortfall's."""
        values = self.vertex.values.copy()
        values[self._sources.quantity_places] = self._sources.quantities_at_rest
        self.vertex = replace(self.vertex, values=values)
        self.release_components()

    def release_components(self) -> None:
        """Undo the holding, and fit the rules' duals to the prices that it led to."""
        self._curves, self.holds_components = self._free_curves, False
        self._cost_of_rules, vertex = 0.0, self.vertex
        duals = fit_rules(self._matrix, self._curves, vertex.duals, self.rules, self._periods)
        self.vertex = replace(vertex, duals=duals)

    @property
    def rules(self) -> slice:
        """The rows of the components' rules."""
        return slice(self._first_market - self._sources.rule_count, self._first_market)

    def links(self) -> Ints:
        """Return the rules' rows that join two periods."""
        return np.flatnonzero(self._sources.links) + int(self.rules.start)

    def programme(self, supply_mw: Floats) -> Separable:
        """Return the programme that is left when the units give this much."""
        rhs = -self.feed.times(supply_mw)
        slacks = len(self._sources) + np.arange(len(rhs))
        return Separable(self._curves, self._matrix, rhs, slacks, self.metric)

    def move_to(self, vertex: Vertex) -> None:
        """Adopt a solution, without the negative reserve prices that rounding can leave."""
        duals = vertex.duals.copy()
        reserve = duals[self._periods : 2 * self._periods]
        np.maximum(reserve, 0, out=reserve)
        self.vertex = replace(vertex, duals=duals)

    @property
    def lines(self) -> WatchedLines:
        return self._lines

    def line_duals(self) -> Floats:
        return self.vertex.duals[self._first_line :]

    def reduced_sources(self) -> Iterator[tuple[Quantity, int, float]]:
        """Yield each source's limits and reduced costs under terms of prices alone, its site, and
        what one of it injects there. Site -1 is the loads together."""
        curves, periods = self._curves, self._periods
        costs = curves.slope[curves.first] - self.variable_prices(self.vertex.duals)
        for index, (site, mw) in enumerate(self._sources.placement):
            at = slice(index * periods, (index + 1) * periods)
            yield (
                Quantity(curves.start[curves.first[at]], curves.end[curves.last[at]], costs[at]),
                site,
                mw,
            )

    def watched_lines(self) -> float:
        """Count those of an average period."""
        return len(self._lines) / self.problem.periods

    def unit_rows(self) -> Ints:
        """Return the rows that units feed."""
        rows = np.arange(len(self.vertex.duals))
        return np.delete(rows, np.s_[2 * self._periods : self._first_market])

    def row_periods(self) -> Ints:
        each, ramps = np.arange(self._periods), self._sources.ramp_periods
        others = np.resize(each, self._first_line - 3 * self._periods - len(ramps))
        return np.concatenate([each, each, each, ramps, others, self._lines.limits.period])

    def prices(self, duals: Floats) -> Prices:
        """Return what units earn at these duals."""
        prices = self.feed.transposed_times(duals).reshape(-1, self._periods)
        return Prices(prices[:-1], prices[-1])

    def line_prices(self) -> tuple[LineRows, Floats]:
        """Return the watched limits, and what one more MW of each would save."""
        return self._lines.limits, -self.vertex.duals[self._first_line :]

    def variable_prices(self, duals: Floats) -> Floats:
        """Return what one more of each variable is worth at these duals."""
        return self._matrix.transposed_times(duals)

    def least_value(self, duals: Floats) -> float:
        """Return these variables' share of the Lagrangian bound."""
        prices = self.variable_prices(duals)
        values = self._curves.best_response(prices)
        return self._curves.cost(values) - float((prices * values).sum())

    def watch_overloads(self, supply_mw: Floats, at_once: int, *, or_nearly: bool = False) -> bool:
        """Add rows for the most overloaded lines of each period. Return whether there were any."""
        if not self._lines.network.limits:
            return False
        sources, vertex = self._sources, self.vertex
        sources_mw = sources.sign * vertex.values[: len(sources.place)]
        injections_mw = supply_mw + sum_by_index(sources.place, sources_mw, len(supply_mw))
        by_site_mw = injections_mw.reshape(-1, self._periods)[:-1]
        lines, flows_mw = self._lines.with_overloads(by_site_mw, at_once, or_nearly=or_nearly)
        if len(flows_mw) == 0:
            return False
        end, more = self._line_levels.stop, np.zeros(lines.overloads - self._lines.overloads, bool)
        is_basic = np.ones(len(flows_mw), np.bool_)
        self.vertex = Vertex(
            np.concatenate([vertex.values[:end], flows_mw, vertex.values[end:], more]),
            np.concatenate([vertex.basic[:end], is_basic, vertex.basic[end:], more]),
            np.append(vertex.duals, np.zeros(len(flows_mw))),
        )
        if lines.overloads:  # whose columns reach back into the older rows
            self._watch(lines)
        else:
            self._watch_more(lines)
        return True

    def forget_slack_lines(self) -> None:
        """Drop the rows of lines that are well within their limits."""
        vertex, levels = self.vertex, self._line_levels
        kept = self._lines.are_loaded(vertex.values[levels]) | ~vertex.basic[levels]
        if priced := self._lines.overloads:
            kept |= vertex.basic[levels.stop :] | (vertex.values[levels.stop :] > 0)
        if not kept.all():
            variables = np.concatenate([np.ones(levels.start, np.bool_), kept, kept[:priced]])
            rows = variables[len(self._sources) : levels.stop]
            self.vertex = Vertex(
                vertex.values[variables], vertex.basic[variables], vertex.duals[rows]
            )
            self._watch_fewer(self._lines.only(kept), rows, variables)

    def cost(self) -> float:
        """Return what the terms, the sources and the shortfall add."""
        return self._curves.cost(self.vertex.values)

    def exports_mw(self) -> Floats:
        values, sources = self.vertex.values, self._sources
        exports_mw = sources.exports_mw(values)
        return np.vstack([exports_mw, self._of_market_flows(values[len(sources) :])])

    def marginal_cost(self, duals: Floats) -> Floats:
        prices = self.variable_prices(self.without_tie_duals(duals))
        at_ties = self.prices(duals).energy[[tie.bus for tie in self.problem.ties]]
        cost = self._sources.marginal_cost(self.vertex.values, prices, at_ties, self._tie_terms)
        return np.vstack([cost, self._of_market_flows(duals)])

    def _of_market_flows(self, by_row: Floats) -> Floats:
        return by_row[self._first_market : self._first_line].reshape(-1, self._periods)

    def without_tie_duals(self, duals: Floats) -> Floats:
        """The rows of net export only carry a penalty, and the coordinator prices the ties' ramps.
        So their duals are no cost of the area's."""
        duals = duals.copy()
        duals[2 * self._periods :][: self._sources.tie_row_count] = 0
        return duals

    def renewable_mw(self) -> Floats:
        return self._sources.renewable_mw(self.vertex.values)

    def relief_mw(self) -> Floats:
        relief_mw = self._sources.relief_mw(self.vertex.values)
        if self._lines.network.overload_price is None:
            return relief_mw
        return np.vstack([relief_mw, self._lines.by_period(self._overloads_mw())])

    def _overloads_mw(self) -> Floats:
        return self.vertex.values[self._line_levels.stop :].clip(min=0)

    @property
    def _line_levels(self) -> slice:
        first = len(self._sources) + self._first_line
        return slice(first, first + len(self._lines))

    def quantities(self) -> Floats:
        return self._sources.quantities(self.vertex.values)

    def burnt_mw(self) -> Floats | None:
        return self._sources.burnt_mw(self.vertex.values)

    def own_cost(self) -> float:
        of_overloads = (self._lines.network.overload_price or 0) * float(self._overloads_mw().sum())
        return self._sources.own_cost(self.vertex.values) + of_overloads + self._cost_of_rules

    def shortfall_mw(self) -> Floats:
        """Return imbalance, missing reserve and what overloads count as, [period]."""
        levels, periods = self.vertex.values[len(self._sources) :], self._periods
        return np.asarray(
            np.abs(levels[:periods] - self.problem.demand_mw)
            + np.maximum(self.problem.reserve_mw - levels[periods : 2 * periods], 0)
            + self._lines.shortfall_mw(self.vertex.values[self._line_levels])
        )

    def _watch(self, lines: WatchedLines) -> None:
        self._lines = lines
        self._assemble_matrices()
        self._assemble_curves()

    def _watch_more(self, lines: WatchedLines) -> None:
        """The same, for lines that begin with the present ones. It spares building their rows."""
        new, old = lines.only(np.arange(len(lines)) >= len(self._lines)), self.feed.height
        rows, sources = old + np.arange(len(new)), self._sources
        feed = Sparse.of(old + len(new), self.feed.width, new.rows().moved(down=old))
        blocks = feed.times_block(sources.injections), Block.filled(rows, len(sources) + rows, -1)
        self._matrix = self._matrix.above(
            Sparse.of(feed.height, len(sources) + feed.height, *blocks)
        )
        self.feed, self._lines = self.feed.above(feed), lines
        self.metric = np.append(self.metric, new.mean_square_factors())
        self._assemble_curves()

    def _watch_fewer(self, lines: WatchedLines, rows: Bools, variables: Bools) -> None:
        """The same, for some of the present lines, which keep these rows and variables."""
        self.feed = self.feed.only(rows, np.ones(self.feed.width, np.bool_))
        self._matrix, self.metric = self._matrix.only(rows, variables), self.metric[rows]
        self._lines = lines
        self._assemble_curves()

    def _assemble_matrices(self) -> None:
        """`feed` is what each MW of supply adds to each row."""
        periods, sources = self._periods, self._sources
        rows = np.arange(self._first_line + len(self._lines))
        places = np.arange((len(self.problem.load_share) + 1) * periods)
        is_reserve = places >= len(places) - periods
        fed = (
            Block.filled(places % periods + is_reserve * periods, places, 1),
            self._lines.rows().moved(down=self._first_line),
        )
        self.feed, market = Sparse.of(len(rows), len(places), *fed), self._market
        self._matrix = Sparse.of(
            len(rows),
            len(sources) + len(rows) + self._lines.overloads,
            self.feed.times_block(sources.injections),
            *sources.need_rows,
            *(block.moved(down=2 * periods) for block in sources.own_rows),
            *([market.by_sources.moved(down=self._first_market)] if market else []),
            Block.filled(rows, len(sources) + rows, -1),
            self._lines.overload_columns().moved(self._first_line, self._line_levels.stop),
        )
        self.metric = np.append(np.ones(self._first_line), self._lines.mean_square_factors())
        if market:
            by_supply = market.by_supply.moved(down=self._first_market)
            self.feed = Sparse.of(len(rows), len(places), *fed, by_supply)
            self.metric[self._first_market : self._first_line] = market.mean_square_factors

    def _assemble_curves(self) -> None:
        lines = self._lines.curves(self._shortfall_price, self._ample_mw)
        self._curves = self._free_curves = Curves.stack(self._curves_but_lines, lines)
        self.holds_components = False
