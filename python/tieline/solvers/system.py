"""Everything in an area's model but its thermal units: balances, reserve, sources and reliefs."""

from collections.abc import Sequence

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.components import add_components, quantities
from tieline.solvers.lossy_ends import LossyEnds
from tieline.solvers.network import add_network
from tieline.solvers.problem import AreaProblem, Need, Relief, Renewable, TieEnd
from tieline.solvers.program import Optimum
from tieline.solvers.relaxation import Terms
from tieline.solvers.security import Contingencies, add_overloads


class System:
    """The rows that units feed: their output goes into `balances`, their reserve into `reserves`.

    balances  [bus, period]   supply - exports = the bus's demand  (2)
    reserves  [period]        reserve >= problem.reserve_mw        (3)
    exports   [tie, period]   variables, within the ties' limits and ramps
    """

    def __init__(self, builder: Builder, problem: AreaProblem) -> None:
        self.problem = problem
        demand_mw = problem.load_shares * problem.demand_mw
        self.balances = builder.rows(demand_mw.shape, demand_mw, demand_mw)
        self.reserves = builder.rows(problem.periods, lower=problem.reserve_mw)
        self.line_flows = add_network(
            builder, problem.lines, self.balances, limited=problem.overload_price is None
        )
        self._overloads: Ints | None = None

        self._renewables = self._add_injections(builder, problem.renewables, sign=1)
        self.exports = self._add_injections(builder, problem.ties, sign=-1)
        self._watched_ties = problem.border.ties if problem.border else np.zeros(0, np.int64)
        self._border_rows, on_border = self._add_border(builder)
        self._branch_flows = np.vstack([self.line_flows, on_border])
        self.losses = LossyEnds(builder, problem.ties, self.exports, self.balances)
        self.quantities = add_components(builder, problem.components, problem.periods)
        for variables, each in zip(self.quantities, quantities(problem.components), strict=True):
            builder.add(self.balances[each.bus], variables, each.supply_mw)
            builder.add(self.reserves, variables, each.reserve_mw)
        self._reliefs = [self._add_relief(builder, relief) for relief in problem.reliefs]
        for exports, tie in zip(self.exports, problem.ties, strict=True):
            if tie.ramp_mw is not None:
                _add_ramp(builder, exports, tie.ramp_mw, tie.initial_mw)
        if problem.has_contingencies:
            builder.lazy_sources.append(Contingencies(problem, self._branch_flows, self._overloads))
        self._market_rows, self.market_flows = self._add_market_flows(builder)

    def renewable_mw(self, values: Floats) -> Floats:
        """Return the output of the renewables, [renewable, period]."""
        return values[self._renewables]

    def relief_mw(self, values: Floats) -> Floats:
        """Return how much of each relief is used, [relief, period]."""
        return np.reshape([values[each] for each in self._reliefs], (-1, self.problem.periods))

    def marginal_cost(self, optimum: Optimum, terms: Terms) -> Floats:
        """Return what one more MW of export would cost, [tie, period]."""
        cost = optimum.duals[self.balances[[tie.bus for tie in self.problem.ties]]]
        cost = self.losses.marginal_cost(cost, optimum, terms)
        cost[self._watched_ties] -= optimum.duals[self._border_rows]
        if flows := self.problem.market_flows:
            duals = optimum.duals[self._market_rows]
            by_flows = (np.atleast_3d(flows.by_tie) * duals[:, None]).sum(axis=0)
            return np.vstack([cost - by_flows, duals])
        return cost

    def _add_border(self, builder: Builder) -> tuple[Ints, Ints]:
        """Return the rows and variables of copies of the exports that contingencies concern. The
        duals are what those limits add to the cost of an export."""
        exports = self.exports[self._watched_ties]
        rows, copies = builder.rows(exports.shape, 0, 0), builder.variables(exports.shape, -np.inf)
        builder.add(rows, exports)
        builder.add(rows, copies, -1)
        return rows, copies

    def _add_market_flows(self, builder: Builder) -> tuple[Ints, Ints]:
        """Return their rows and variables. What enters at a bus is what its lines take away."""
        flows, lines = self.problem.market_flows, self.problem.lines
        shape = (len(flows.by_bus) if flows else 0, self.problem.periods)
        rows, variables = builder.rows(shape, 0, 0), builder.variables(shape, lower=-np.inf)
        if flows:
            ends = np.array([(line.from_bus, line.to_bus) for line in lines])
            by_line = flows.by_bus[:, ends[:, 0]] - flows.by_bus[:, ends[:, 1]]
            builder.add(rows[:, None], self.line_flows, np.atleast_3d(by_line).round(10))
            builder.add(rows[:, None], self.exports, np.atleast_3d(flows.by_tie))
            builder.add(rows, variables, -1)
        return rows, variables

    def _add_injections(
        self, builder: Builder, items: Sequence[Renewable | TieEnd], sign: int
    ) -> Ints:
        shape = (len(items), self.problem.periods)
        injections = builder.variables(
            shape,
            lower=np.reshape([item.minimum_mw for item in items], shape),
            upper=np.reshape([item.maximum_mw for item in items], shape),
        )
        builder.add(self.balances[[item.bus for item in items]], injections, sign)
        return injections

    def _add_relief(self, builder: Builder, relief: Relief) -> Ints:
        used = builder.variables(self.problem.periods, upper=relief.maximum_mw, cost=relief.price)
        if relief.need == Need.DEMAND:
            builder.add(self.balances, used, self.problem.load_shares)
        elif relief.need == Need.RESERVE:
            builder.add(self.reserves, used)
        else:
            self._overloads = add_overloads(builder, self.problem, self._branch_flows, used)
        return used


def _add_ramp(builder: Builder, exports: Ints, ramp_mw: Floats, initial_mw: float | None) -> None:
    """Bound the change into each period. The first is unbounded if nothing is known before it."""
    lower, upper = -1.0 * ramp_mw, 1.0 * ramp_mw
    if initial_mw is None:
        lower[0], upper[0] = -np.inf, np.inf
    else:
        lower[0] += initial_mw
        upper[0] += initial_mw
    rows = builder.rows(len(exports), lower, upper)
    builder.add(rows, exports)
    builder.add(rows[1:], exports[:-1], -1)
