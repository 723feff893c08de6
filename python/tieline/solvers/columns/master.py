"""The restricted master: the cheapest flow through the graph of known schedules.

Mixing whole schedules would take a column for every combination of a unit's choices in the morning
and in the evening. A flow makes those choices separately, and so needs far fewer passes. This is
the recombination of Sadykov and Vanderbeck, Column generation for extended formulations, 2013,
doi:10.1007/s13675-013-0009-9.
"""

from copy import copy

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.arcs import Arcs, cut_into_arcs
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dual_simplex import minimise
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.graph import Graph, find_known, merge
from tieline.solvers.columns.mixture import Mixture
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sparse import Block, Sparse

_IDLE_PASSES = 8  # without flow, after which an arc is dropped
_ROUNDING_MW = 1e-9
_ROUNDING_FLOW = 1e-11
_FLOW_METRIC = 1e-7  # the dual of a row of the graph moves no price, so it counts for little
_INERTIA = 1e-7  # in units of money: among equal paths, the one with the flow is best


class Master:
    """The known arcs, and the `mixture` of the last solve.

    Every cell has a *key*, its arc with the most flow. In most cells no other is known, and those
    stay out of the graph and the programme. Keys go to the right-hand side, and a column is its
    chain's difference from them.
    """

    lines_at_once = 3  # to watch in each period; relieving the worst often relieves the others
    most_answers = 64  # a pass; far from the optimum, the rest would only swell the master

    def __init__(self, fleet: Fleet, schedules: Schedules) -> None:
        """Start with one schedule for each unit."""
        self._fleet, self._periods = fleet, schedules.on.shape[1]
        keys = cut_into_arcs(fleet, schedules)
        self._keys = keys._replace(flow=keys.flow + 1)
        self._arcs = keys.take(keys.cell[:0])
        self._place = fleet.bus[keys.cell // self._periods] * self._periods
        self._place += keys.cell % self._periods  # each cell's in a flat [bus, period]
        self.mixture = Mixture.of(keys, self._periods)

    def copy(self) -> "Master":
        """Take a snapshot. Only the keys and the mixture are ever changed in place."""
        twin = copy(self)
        twin._keys = Arcs._make(field.copy() for field in self._keys)
        twin.mixture = Mixture._make(table.copy() for table in self.mixture)
        return twin

    def add(self, schedules: Schedules) -> bool:
        """Add at most one schedule for each unit. Return whether any arc was new."""
        if len(schedules.unit) == 0:
            return False
        offered = cut_into_arcs(self._fleet, schedules)
        is_key = find_known(self._keys, offered, offered.cell, offered.cell + 1)
        offered = offered.take(np.flatnonzero(~is_key))
        is_open = np.zeros(len(self._place), np.bool_)
        is_open[self._arcs.cell] = True
        arcs = merge(self._arcs, self._keys.take(offered.cell[~is_open[offered.cell]]))
        self._arcs = merge(arcs, offered)
        return self._arcs is not arcs

    def solve(self, coupling: Coupling, masks: Masks, money_unit: float) -> None:
        """Find the best flow, and leave the rest of the answer in the coupling's vertex."""
        graph, arcs, start = Graph(self._arcs), self._arcs, coupling.vertex
        values = self._values(coupling.prices(start.duals), masks)
        is_allowed = values < np.inf
        is_best = graph.best_exits(values - _INERTIA * money_unit * arcs.flow)
        # Where it changes no dual, start from the tree of best paths, which saves pivots.
        is_mixed = graph.in_mixed_block()
        is_basic = graph.sum_along(~np.where(is_mixed, arcs.basic, is_best)) == 0
        is_full = (is_mixed & (arcs.flow > 0.5))[graph.first_arcs]
        optimum = minimise(
            self._programme(coupling, graph, is_allowed),
            np.append(start.basic, is_basic),
            np.append(start.values, is_full),
            np.append(coupling.variable_prices(start.duals), np.zeros(len(is_full))),
            money_unit,
        )

        variables, rows = len(start.values), len(start.duals)
        coupling.move_to(
            Vertex(optimum.values[:variables], optimum.basic[:variables], optimum.duals[:rows])
        )
        flow = optimum.values[variables:][graph.chain]
        flow *= is_allowed & (flow > _ROUNDING_FLOW)
        basic = np.ones(len(flow), np.bool_)
        basic[graph.first_arcs] = optimum.basic[variables:]
        idle = np.where(flow > 0, 0, arcs.idle + 1)
        kept = graph.survivors((idle > _IDLE_PASSES) & ~basic & ~is_best, basic)
        arcs = arcs._replace(flow=flow, basic=basic, idle=idle)
        self.mixture.follow(arcs)
        _choose_keys(arcs, self._keys)
        self._arcs = arcs.take(np.flatnonzero(kept & ~graph.is_only_way()))

    def _values(self, prices: Prices, masks: Masks) -> Floats:
        """Return each arc's cost less its earnings, or infinity if the masks forbid it."""
        arcs, cell = self._arcs, self._arcs.cell
        energy = prices.energy.ravel()[self._place[cell]] * arcs.output_mw
        reserve = prices.reserve[cell % self._periods] * arcs.reserve_mw
        allowed = np.where(arcs.on, masks.may_be_on.ravel()[cell], masks.may_be_off.ravel()[cell])
        return np.where(allowed, arcs.cost - energy - reserve, np.inf)

    def _programme(self, coupling: Coupling, graph: Graph, is_allowed: Bools) -> Separable:
        keys, arcs = self._keys, self._arcs
        places = coupling.feed.width - self._periods
        output_mw, reserve_mw = (
            each.reshape(-1, self._periods) for each in (keys.output_mw, keys.reserve_mw)
        )
        base = coupling.programme(
            self._fleet.supply_mw(output_mw, reserve_mw, places // self._periods)
        )
        rows, variables = base.matrix.height, base.matrix.width
        junctions, inflow, first_exits = graph.conservation()
        chains = Sparse.of(
            rows + len(inflow),
            len(graph.first_arcs),
            coupling.feed.times_block(self._changes(graph, places)),
            junctions.moved(down=rows),
        )
        upper = (graph.sum_along(~is_allowed) == 0).astype(np.float64)
        flows = Curves.linear(0 * upper, upper, graph.sum_along(arcs.cost - keys.cost[arcs.cell]))
        return Separable(
            Curves.stack(base.curves, flows),
            base.matrix.beside(chains),
            np.append(base.rhs, inflow),
            np.append(base.slacks, variables + first_exits),
            np.append(base.metric, np.full(len(inflow), _FLOW_METRIC)),
        )

    def _changes(self, graph: Graph, places: int) -> Block:
        """Return what each chain supplies beyond the keys, in the order of a Coupling's supply."""
        keys, arcs, cell = self._keys, self._arcs, self._arcs.cell
        change_mw = np.append(
            arcs.output_mw - keys.output_mw[cell], arcs.reserve_mw - keys.reserve_mw[cell]
        )
        place = np.append(self._place[cell], places + cell % self._periods)
        real = np.abs(change_mw) > _ROUNDING_MW
        return Block(place[real], np.tile(graph.chain, 2)[real], change_mw[real])


@compiled
def _choose_keys(arcs: Arcs, keys: Arcs) -> None:
    for arc, cell in enumerate(arcs.cell):
        if arc == 0 or arcs.cell[arc - 1] != cell or arcs.flow[arc] >= keys.flow[cell]:
            keys.tail[cell], keys.head[cell] = arcs.tail[arc], arcs.head[arc]
            keys.on[cell], keys.output_mw[cell] = arcs.on[arc], arcs.output_mw[arc]
            keys.reserve_mw[cell], keys.cost[cell] = arcs.reserve_mw[arc], arcs.cost[arc]
            keys.flow[cell] = arcs.flow[arc]
