"""An area's network as seen from its *sites*: the buses with anything but load.

In a real network most buses have only load, so the solver keeps prices and supplies for the sites
alone. A MW that enters at a site is taken to serve all the loads, in proportion to their shares.
"""

from dataclasses import replace

import numpy as np
from scipy.sparse import csr_array, diags_array
from scipy.sparse.linalg import splu

from tieline.common.arrays import Floats, Ints
from tieline.solvers.problem import AreaProblem

_ROUNDING_FACTOR = 1e-10


class Network:
    """Line flows from a sparse LU factorisation, and shift factors for the lines that need them."""

    def __init__(self, problem: AreaProblem) -> None:
        buses = [unit.bus for unit in problem.units] + [farm.bus for farm in problem.renewables]
        buses += [each.bus for each in problem.components]
        self.sites = np.unique(buses + [tie.bus for tie in problem.ties] or [0])  # their buses
        self.limits_mw = np.reshape(
            [each.limit_mw for each in problem.lines], (-1, problem.periods)
        )
        self._load_share = problem.load_share
        self._known: dict[int, Floats] = {}
        if problem.lines:
            ends = np.ravel([(line.from_bus, line.to_bus) for line in problem.lines])
            places = np.arange(len(ends)) // 2, ends
            # The first bus has angle zero.
            incidence = csr_array((np.resize([1.0, -1.0], len(ends)), places))[:, 1:]
            susceptances = diags_array([1 / line.reactance for line in problem.lines])
            self._flow_per_angle = (susceptances @ incidence).tocsr()
            self._lu = splu((incidence.T @ self._flow_per_angle).tocsc(), "MMD_AT_PLUS_A")

    def on_sites(self, problem: AreaProblem) -> AreaProblem:
        """Return the problem with sites in place of buses. The lines and loads stay here."""
        site = {bus: index for index, bus in enumerate(self.sites.tolist())}
        flows = problem.market_flows
        return replace(
            problem,
            load_share=np.full(len(site), 1 / len(site)),
            lines=(),
            units=tuple(replace(each, bus=site[each.bus]) for each in problem.units),
            renewables=tuple(replace(each, bus=site[each.bus]) for each in problem.renewables),
            ties=tuple(replace(each, bus=site[each.bus]) for each in problem.ties),
            components=tuple(replace(each, bus=site[each.bus]) for each in problem.components),
            market_flows=flows and replace(flows, by_bus=flows.by_bus[:, self.sites]),
        )

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [line, period], from [site, period]."""
        net_mw = np.outer(self._load_share, -injections_mw.sum(axis=0))
        net_mw[self.sites] += injections_mw
        return np.asarray(self._flow_per_angle @ self._lu.solve(net_mw[1:]))

    def shift_factors(self, lines: Ints) -> Floats:
        """Return [line, site]: the flow of a MW that enters there."""
        if new := sorted(set(lines.tolist()) - self._known.keys()):
            factors = np.pad(
                self._lu.solve(self._flow_per_angle[new].toarray().T).T, ((0, 0), (1, 0))
            )
            factors = factors[:, self.sites] - (factors @ self._load_share)[:, None]
            factors[np.abs(factors) < _ROUNDING_FACTOR] = 0
            self._known |= zip(new, factors, strict=True)
        return np.reshape([self._known[line] for line in lines.tolist()], (-1, len(self.sites)))
