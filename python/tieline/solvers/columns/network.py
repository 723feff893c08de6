"""An area's network as seen from its *sites*: the buses with anything but load.

In a real network most buses have only load, so the solver keeps prices and supplies for the sites
alone. A MW that enters at a site is taken to serve all the loads, in proportion to their shares.
Each tie of a border has a further site to itself, since a limit may weigh on its flow.
"""

from dataclasses import replace
from itertools import groupby
from operator import itemgetter

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.components import quantities
from tieline.solvers.line_limits import LineLimits, LineRows
from tieline.solvers.problem import AreaProblem, Component, Need

_ROUNDING_FACTOR = 1e-10


class Network:
    """Line flows from a sparse LU factorisation, and shift factors for the lines that need them."""

    def __init__(self, problem: AreaProblem) -> None:
        buses = [unit.bus for unit in problem.units] + [farm.bus for farm in problem.renewables]
        buses += [each.bus for each in quantities(problem.components) if each.supply_mw]
        self._shared = np.unique(buses + [tie.bus for tie in problem.ties] or [0])
        border, self._first_tie = problem.border, len(problem.lines)  # among the branches
        # The bus of each site.
        self.sites = np.append(self._shared, border.buses) if border else self._shared
        self.periods, self.overload_price = problem.periods, problem.overload_price
        self.limits = LineLimits(problem) if problem.has_branches else None
        self._load_shares = problem.load_shares
        self.topology = np.zeros(problem.periods, np.int64)  # of each period
        for index, each in enumerate(self.limits.topologies if self.limits else ()):
            self.topology[each.periods] = index
        # By topology and line: the flow of a MW to bus 0 from each site, and then from the loads.
        self._known: dict[tuple[int, int], Floats] = {}

    def on_sites(self, problem: AreaProblem) -> AreaProblem:
        """Return the problem with sites in place of buses. The lines and loads stay here."""
        site = {bus: index for index, bus in enumerate(self._shared.tolist())}
        watched = problem.border.ties.tolist() if problem.border else []
        own = {tie: len(site) + index for index, tie in enumerate(watched)}
        ties = (replace(t, bus=own.get(n, site[t.bus])) for n, t in enumerate(problem.ties))
        flows = problem.market_flows
        units = (u if site[u.bus] == u.bus else replace(u, bus=site[u.bus]) for u in problem.units)
        return replace(
            problem,
            load_share=np.full(len(self.sites), 1 / len(self.sites)),
            lines=(),
            border=None,
            reliefs=tuple(each for each in problem.reliefs if each.need != Need.LINE_CAPACITY),
            units=tuple(units),
            renewables=tuple(replace(each, bus=site[each.bus]) for each in problem.renewables),
            ties=tuple(ties),
            components=tuple(_moved(each, site) for each in problem.components),
            market_flows=flows and replace(flows, by_bus=flows.by_bus[:, self.sites]),
        )

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [branch, period], from [site, period]."""
        assert self.limits
        net_mw = self._load_shares * -injections_mw.sum(axis=0)
        shared = len(self._shared)
        net_mw[self._shared] += injections_mw[:shared]
        np.add.at(net_mw, self.sites[shared:], injections_mw[shared:])
        flows_mw = self.limits.flows_mw(net_mw)
        flows_mw[self._first_tie :] = -injections_mw[shared:]
        return flows_mw

    def shift_factors(self, rows: LineRows) -> Floats:
        """Return [row, site]: what a MW that enters there adds to the row."""
        factors = self._of_lines(rows.line, rows.period)
        if rows.share.any():
            factors += rows.share[:, None] * self._of_lines(rows.lost, rows.period)
        factors[np.abs(factors) < _ROUNDING_FACTOR] = 0
        return np.asarray(rows.sign[:, None] * factors)

    def _of_lines(self, lines: Ints, periods: Ints) -> Floats:
        assert self.limits
        keys = list(zip(self.topology[periods].tolist(), lines.tolist(), strict=True))
        for topology, group in groupby(sorted(set(keys) - self._known.keys()), itemgetter(0)):
            new = list(group)
            by_bus = self.limits.topologies[topology].shift_factors([line for _, line in new])
            both = np.hstack([by_bus[:, self.sites], by_bus @ self._load_shares])
            self._known |= zip(new, both, strict=True)
        by_site, by_loads = np.hsplit(
            np.array([self._known[key] for key in keys]), [len(self.sites)]
        )
        ties = np.flatnonzero(lines >= self._first_tie)
        by_site[ties, len(self._shared) + lines[ties] - self._first_tie] = -1
        return np.asarray(
            by_site - by_loads[np.arange(len(keys)), periods % by_loads.shape[1], None]
        )


def _moved(component: Component, site: dict[int, int]) -> Component:
    """A quantity that supplies nothing may be anywhere."""
    moved = {name: replace(q, bus=site.get(q.bus, 0)) for name, q in component.quantities.items()}
    return replace(component, quantities=moved)
