"""What it costs that the units behind a full line are whole. See journal/pockets.md.

A *pocket* is a few sites whose lines are full, and which no other site can relieve. The relaxation
runs just the fraction of a dear unit that it lacks. Any plan exceeds the Lagrangian bound by its
reduced costs, none of which is negative. Those of a pocket depend on nothing outside it, so branch
and bound can find their least sum.
"""

import time
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.plain.search import Commitment, Effort
from tieline.solvers.problem import AreaProblem, Component, Quantity, Rule
from tieline.solvers.relaxation import FREE, Fixings, prices_only

_ROUNDING_FACTOR = 1e-9
_MOST_UNITS = 16  # that a row may concern
_LEAST_FRACTION = 0.01
_PERIODS_A_START = 10
# All other areas wait for a search, so its time follows what it may gain: this for the least stake.
_SEARCH_S_A_STAKE = 0.4
_GAP = 1e-5  # of an objective that is mostly rents
_GAP_IN_STAKES = 0.1  # of the least


class _Pocket(NamedTuple):
    stake: float  # roughly what it costs to round its units up
    sites: Ints
    units: Ints
    rows: Ints  # among the watched lines
    is_full: Bools  # [period]


class Pockets:
    """Those of an optimum at prices alone, whose units are on by these fractions."""

    def __init__(self, coupling: Coupling, on: Floats, shortfall_price: float) -> None:
        self._coupling, self._on, self._shortfall_price = coupling, on, shortfall_price
        self._problem, lines = coupling.problem, coupling.lines
        self._sites = np.array([unit.bus for unit in self._problem.units])
        self._period, self._rents = lines.limits.period, -coupling.line_duals()
        # Less a multiple of the balance, a pocket's rows are zero at all other sites.
        usual = np.median(lines.factors, axis=1)
        self._factors = np.column_stack([lines.factors, 0 * usual]) - usual[:, None]
        self._limits_mw = lines.most_mw - usual * self._problem.demand_mw[self._period]

    def gain(self, least_values: Floats, least_stake: float, search_s: float) -> float:
        """Return by how much the bound may be raised, to which the units added these values."""
        return sum(
            max(found.bound - least - float(least_values[pocket.units].sum()), 0.0)
            for pocket, found, least in self._searched(least_stake, search_s)
        )

    def fixings(self, least_stake: float, search_s: float) -> Fixings:
        """Decide each pocket's units in the periods in which its lines are full."""
        fixings = np.full(self._on.shape, FREE, np.int8)
        for pocket, found, _ in self._searched(least_stake, search_s):
            if found.on is not None and found.objective - found.bound < least_stake:
                fixings[pocket.units] = np.where(pocket.is_full, found.on, FREE)
        return fixings

    def _searched(
        self, least_stake: float, search_s: float
    ) -> Iterator[tuple[_Pocket, Commitment, float]]:
        if self._coupling.lines.overloads or not len(self._period):
            return
        found = [each for each in self._pockets() if each.stake > least_stake]
        until_s = time.monotonic() + search_s
        for pocket in sorted(found, key=lambda each: -each.stake):
            if (left_s := until_s - time.monotonic()) <= 0:
                return
            if least_stake:
                left_s = min(left_s, _SEARCH_S_A_STAKE * pocket.stake / least_stake)
            problem, least = self._alone(pocket, len(found))
            terms = prices_only(np.zeros((0, problem.periods)), self._shortfall_price)
            free = np.full((len(problem.units), problem.periods), FREE, np.int8)
            effort = Effort(left_s, _GAP, enough=_GAP_IN_STAKES * least_stake, is_tight=True)
            yield pocket, PlainRelaxation(problem).search(terms, free, effort), least

    def _pockets(self) -> Iterator[_Pocket]:
        concerns: Bools = np.abs(self._factors[:, :-1]) > _ROUNDING_FACTOR
        is_local = concerns[:, self._sites].sum(axis=1) <= _MOST_UNITS
        binding = 1.0 * concerns[is_local & (self._rents > 0)]
        _, group = connected_components(binding.T @ binding, directed=False)
        costs = [
            u.curve_cost[0] + u.startups[-1].cost / _PERIODS_A_START for u in self._problem.units
        ]
        sizes_mw = np.array([unit.maximum_mw for unit in self._problem.units])
        for each in np.unique(group[binding.any(axis=0)]):
            inside, units = group == each, np.flatnonzero(group[self._sites] == each)
            rows = np.flatnonzero(concerns.any(axis=1) & ~concerns[:, ~inside].any(axis=1))
            rent, on = self._by_period(rows, self._rents.clip(min=0)), self._on[units]
            whole = np.minimum(np.abs(costs)[units, None], np.outer(sizes_mw[units], rent))
            stake = float(((on > _LEAST_FRACTION) * (1 - on) * whole).sum())
            yield _Pocket(stake, np.flatnonzero(inside), units, rows, rent > 0)

    def _alone(self, pocket: _Pocket, pockets: int) -> tuple[AreaProblem, float]:
        """Return the pocket as an area that trades at the duals, and its sources' least value."""
        problem, coupling, sites = self._problem, self._coupling, pocket.sites.tolist()
        prices, least = coupling.prices(coupling.vertex.duals), 0.0
        units = [replace(u, bus=sites.index(u.bus)) for u in problem.units if u.bus in sites]
        none = np.zeros(problem.periods)
        ample_mw = none + sum(unit.maximum_mw for unit in units)
        # Each is a quantity, its site, and what one of it injects there.
        placed = [
            (Quantity(none, ample_mw, -prices.energy[site], supply_mw=-1, bus=bus), site, 1.0)
            for bus, site in enumerate(sites)
        ]
        for source, site, mw in coupling.reduced_sources():
            if site in (*sites, -1) and mw:
                price = source.price / (1 if site in sites else pockets)  # All share the loads.
                placed.append((replace(source, price=price), site, mw))
                least += np.minimum(*price * np.array([source.minimum, source.maximum])).sum()
        quantities = {str(n): each for n, (each, _, _) in enumerate(placed)}
        quantities["reserve"] = Quantity(none, ample_mw, -prices.reserve, reserve_mw=-1)
        rules = []
        for rank, rows in enumerate(self._layers(pocket.rows)):
            weights = {
                str(n): self._by_period(rows, mw * self._factors[:, site])
                for n, (_, site, mw) in enumerate(placed)
            }
            limit_mw, rent = (self._by_period(rows, x) for x in (self._limits_mw, self._rents))
            most_mw = 1 + np.abs(limit_mw)
            for weight, (each, _, _) in zip(weights.values(), placed, strict=True):
                most_mw += np.abs(weight) * np.maximum(each.maximum, -each.minimum)
            quantities[f"slack {rank}"] = Quantity(none, most_mw, rent.clip(min=0))
            rules.append(Rule(weights | {f"slack {rank}": none + 1}, {}, limit_mw, limit_mw))
        shares, rest = np.ones(len(sites)) / len(sites), Component("rest", quantities, (*rules,))
        alone = AreaProblem(len(none), none, none, shares, (), (*units,), (), ())
        return replace(alone, components=(rest,)), float(least)

    def _layers(self, rows: Ints) -> Iterator[Ints]:
        """Deal rows into sets that have at most one in each period."""
        while len(rows):
            _, first = np.unique(self._period[rows], return_index=True)
            yield rows[first]
            rows = np.delete(rows, first)

    def _by_period(self, rows: Ints, by_row: Floats) -> Floats:
        return np.bincount(self._period[rows], by_row[rows], self._problem.periods).astype(float)
