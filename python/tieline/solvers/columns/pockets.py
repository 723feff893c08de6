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
from tieline.solvers.problem import AreaProblem, Component, Quantity, Rule
from tieline.solvers.relaxation import FREE, prices_only

_ROUNDING_FACTOR = 1e-9
_MOST_UNITS = 16  # that a row may concern
_PERIODS_A_START = 10
_GAP = 1e-5  # of an objective that is mostly rents


class _Pocket(NamedTuple):
    stake: float  # roughly what it costs to round its units
    sites: Ints
    rows: Ints  # among the watched lines


class Pockets:
    """Those of an optimum at prices alone, whose units are on by these fractions."""

    def __init__(self, coupling: Coupling, on: Floats, least_values: Floats) -> None:
        self._coupling, self._on, self._least_values = coupling, on, least_values
        self._problem, lines = coupling.problem, coupling.lines
        self._sites = np.array([unit.bus for unit in self._problem.units])
        self._period, self._rents = lines.limits.period, -coupling.line_duals()
        # Less a multiple of the balance, a pocket's rows are zero at all other sites.
        usual = np.median(lines.factors, axis=1)
        self._factors = np.column_stack([lines.factors, 0 * usual]) - usual[:, None]
        self._limits_mw = lines.limits.limit_mw - usual * self._problem.demand_mw[self._period]

    def gain(self, least_stake: float, shortfall_price: float, search_s: float) -> float:
        """Return by how much the bound may be raised."""
        if self._coupling.lines.overloads or not len(self._period):
            return 0.0
        found = [each for each in self._pockets() if each.stake > least_stake]
        until_s, total = time.monotonic() + search_s, 0.0
        for pocket in sorted(found, key=lambda each: -each.stake):
            if (left_s := until_s - time.monotonic()) <= 0:
                break
            problem, least = self._alone(pocket, len(found))
            terms = prices_only(np.zeros((0, problem.periods)), shortfall_price)
            free = np.full((len(problem.units), problem.periods), FREE, np.int8)
            total += max(
                PlainRelaxation(problem).commit(terms, free, left_s, _GAP).bound - least, 0
            )
        return float(total)

    def _pockets(self) -> Iterator[_Pocket]:
        concerns: Bools = np.abs(self._factors[:, :-1]) > _ROUNDING_FACTOR
        is_local = concerns[:, self._sites].sum(axis=1) <= _MOST_UNITS
        binding = 1.0 * concerns[is_local & (self._rents > 0)]
        _, group = connected_components(binding.T @ binding, directed=False)
        costs = [
            u.curve_cost[0] + u.startups[-1].cost / _PERIODS_A_START for u in self._problem.units
        ]
        stakes = np.minimum(self._on, 1 - self._on) * np.abs(costs)[:, None]
        for each in np.unique(group[binding.any(axis=0)]):
            inside = group == each
            rows = np.flatnonzero(concerns.any(axis=1) & ~concerns[:, ~inside].any(axis=1))
            dear = np.unique(self._period[rows][self._rents[rows] > 0])
            stake = float(stakes[inside[self._sites]][:, dear].sum())
            yield _Pocket(stake, np.flatnonzero(inside), rows)

    def _alone(self, pocket: _Pocket, pockets: int) -> tuple[AreaProblem, float]:
        """Return the pocket as an area that trades at the duals, and its share of their bound."""
        problem, coupling, sites = self._problem, self._coupling, pocket.sites.tolist()
        prices, own = coupling.prices(coupling.vertex.duals), np.isin(self._sites, sites)
        units = [replace(u, bus=sites.index(u.bus)) for u in problem.units if u.bus in sites]
        none = np.zeros(problem.periods)
        ample_mw = none + sum(unit.maximum_mw for unit in units)
        # Each is a quantity, its site, and what one of it injects there.
        placed = [
            (Quantity(none, ample_mw, -prices.energy[site], supply_mw=-1, bus=bus), site, 1.0)
            for bus, site in enumerate(sites)
        ]
        least = float(self._least_values[own].sum())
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
        return replace(alone, components=(rest,)), least

    def _layers(self, rows: Ints) -> Iterator[Ints]:
        """Deal rows into sets that have at most one in each period."""
        while len(rows):
            _, first = np.unique(self._period[rows], return_index=True)
            yield rows[first]
            rows = np.delete(rows, first)

    def _by_period(self, rows: Ints, by_row: Floats) -> Floats:
        return np.bincount(self._period[rows], by_row[rows], self._problem.periods).astype(float)
