"""Dantzig-Wolfe decomposition by unit: the master sets prices, and each unit answers them."""

from collections import deque
from copy import copy, deepcopy
from dataclasses import fields
from functools import partial
from itertools import count
from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.master import Master
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.predictor import Predictor, first_prices
from tieline.solvers.columns.start_cost import last_stop_decides, start_cost
from tieline.solvers.columns.unit_dp import any_schedules, cheapest_schedules
from tieline.solvers.losses import without_burning
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import (
    FREE,
    OFF,
    ON,
    Fixings,
    Solution,
    Tangent,
    Terms,
    prices_only,
)

_MOST_PASSES = 200
_PREDICTOR_PASSES, _PREDICTOR_PASSES_KEPT = 30, 10
# A network of so many buses counts as congested if the predictor comes to watch so many lines
# in a period, or the second number and so many for each unit. See journal/large-networks.md.
_LARGE_NETWORK_BUSES = 150
_MANY_LINES, _SOME_LINES, _LINES_A_UNIT = 20, 10, 0.3
_REMEMBERED_SOLVES = 4
_LEAST_GAIN_MW = 1e-6  # valued at the typical price: what a new schedule must save
_ROUNDING_MW = 1e-6


class _Snapshot(NamedTuple):
    """Where a solve ended."""

    fixings: Fixings
    master: Master
    coupling: Coupling

    def distance(self, fixings: Fixings) -> int:
        """Count the fixings to release, and then those to make."""
        changed = self.fixings != fixings
        return int((self.fixings[changed] != FREE).sum() + (fixings[changed] != FREE).sum())


class ColumnRelaxation:
    """The Relaxation in which a unit may mix its feasible schedules: their convex hull.

    A solve ends when its objective is proven to be within `tolerance` of the optimum, relative to
    the money at stake. Of the last few solves with the same terms, each starts from the one with
    the nearest fixings, so undoing a probe is free.

    Shortfall differs from the plain model's in one way: imbalance is shared among the loads, and
    a line may be overloaded instead, each MW of which counts as two of shortfall.
    """

    def __init__(self, problem: AreaProblem, tolerance: float = 1e-7) -> None:
        self._tolerance = tolerance
        self._network, self._has_lines = Network(problem), problem.has_branches
        self._congested_from = np.inf  # watched lines in a period
        if len(problem.load_share) >= _LARGE_NETWORK_BUSES:
            by_fleet = _LINES_A_UNIT * len(problem.units)
            self._congested_from = min(max(by_fleet, _SOME_LINES), _MANY_LINES)
        problem = self._network.on_sites(problem)
        self._units, self._fleet = problem.units, Fleet.of(problem.units, problem.periods)
        self._own_masks = Masks.of(problem.units, problem.periods)
        self._own_price = typical_price(problem.units)
        self._odd_units = [u for u, unit in enumerate(self._units) if not last_stop_decides(unit)]
        self._problem = problem
        self._coupling: Coupling
        self._master: Master
        self._best: Coupling  # as it was when the last solve had its best bound
        self._terms: Terms  # those of the snapshots
        self._snapshots: deque[_Snapshot] = deque(maxlen=_REMEMBERED_SOLVES)

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Minimise cost plus terms."""
        solution = self._relaxed(terms, fixings)
        return without_burning(solution, terms, self.twin()._relaxed)

    def _relaxed(self, terms: Terms, fixings: Fixings) -> Solution:
        self._best = self._optimise(terms, fixings)
        coupling, mixture = self._coupling, self._master.mixture
        cost = float(mixture.cost.sum()) - self._overcharge(mixture.on)
        on, prices = mixture.on.copy(), coupling.prices(coupling.vertex.duals)
        return Solution(
            objective=cost + coupling.cost(),
            cost=cost + coupling.own_cost(),
            exports_mw=coupling.exports_mw(),
            marginal_cost=coupling.marginal_cost(coupling.vertex.duals),
            on=on,
            output_mw=mixture.output_mw.copy(),
            reserve_mw=mixture.reserve_mw.copy(),
            renewable_mw=coupling.renewable_mw(),
            shortfall_mw=coupling.shortfall_mw(),
            relief_mw=coupling.relief_mw(),
            quantities=coupling.quantities(),
            burnt_mw=coupling.burnt_mw(),
            unit_prices=(prices.energy[self._fleet.bus], prices.reserve),
            best_responses=partial(self._best_responses, on, prices, self._mixture_values(prices)),
        )

    def _best_responses(self, on: Floats, prices: Prices, known: Floats) -> tuple[Bools, Floats]:
        cutoffs, wanted = known - _LEAST_GAIN_MW * self._price, on > 0.5
        found, values = cheapest_schedules(self._fleet, prices, self._own_masks, cutoffs)
        wanted[found.unit] = found.on
        return wanted, cutoffs - values

    def _masks(self, fixings: Fixings) -> Masks:
        own = self._own_masks
        return Masks(own.may_be_on & (fixings != OFF), own.may_be_off & (fixings != ON))

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        """Return the Lagrangian bound at the best duals found, which trusts no simplex."""
        nothing_fixed = np.full(self._own_masks.may_be_on.shape, FREE, np.int8)
        # Without weights, market flows and the ties of a large network go far from where the next
        # solve will want them.
        goes_far = self._problem.market_flows or self._congested_from < np.inf
        solver = self.twin() if goes_far and self._snapshots else self
        best = solver._optimise(prices_only(multipliers, shortfall_price), nothing_fixed)
        return solver._dual_value(best, best.vertex.duals)

    def tangent(self) -> Tangent:
        """Return what the duals of the last solve prove, which must have had nothing fixed."""
        coupling = copy(self._best)
        multipliers = -coupling.marginal_cost(coupling.vertex.duals)
        coupling.set_terms(prices_only(multipliers, self._terms.shortfall_price))
        duals = coupling.without_tie_duals(coupling.vertex.duals)
        return Tangent(multipliers, self._dual_value(coupling, duals))

    def is_congested(self, terms: Terms) -> bool:
        """Predict whether many lines will bind. The next solve goes on from that prediction."""
        if self._congested_from == np.inf:
            return False
        if not self._snapshots:
            self._set_price(terms)
            self._start_cold(terms, self._own_masks)
            nothing_fixed = np.full(self._own_masks.may_be_on.shape, FREE, np.int8)
            self._snapshots.append(_Snapshot(nothing_fixed, self._master, self._coupling))
            self._terms = deepcopy(terms)
        # Without costs nothing has been predicted, and a large network is taken to be congested.
        return not self._own_price or self._coupling.watched_lines() >= self._congested_from

    @property
    def last_coupling(self) -> Coupling | None:
        """Another solver may start from its prices and its watched lines."""
        return self._snapshots[-1].coupling if self._snapshots else None

    def twin(self) -> Self:
        """Return a solver with the same snapshots, which every solve copies before it starts."""
        twin = copy(self)
        twin._snapshots = copy(self._snapshots)
        return twin

    def _dual_value(self, coupling: Coupling, duals: Floats) -> float:
        prices = coupling.prices(duals)
        known = self._mixture_values(prices)
        if not isinstance(self._master, Master):  # its mixture may beat every true schedule
            known = np.full_like(known, np.inf)
        _, values = cheapest_schedules(self._fleet.optimistic(), prices, self._own_masks, known)
        return coupling.least_value(duals) + float(values.sum())

    def _optimise(self, terms: Terms, fixings: Fixings) -> Coupling:
        """Leave an optimum in the master and the coupling. Return the latter at its best bound."""
        masks = self._masks(fixings)
        self._set_price(terms)
        if self._snapshots:
            is_same = _are_equal(terms, self._terms)
            self._start_warm(terms, fixings, masks, is_same)
        else:
            is_same = False
            self._start_cold(terms, masks)
        best = self._converge(terms, masks)
        if not is_same:
            self._snapshots.clear()
            self._terms = deepcopy(terms)
        self._snapshots.append(_Snapshot(fixings.copy(), self._master, self._coupling))
        return best

    def _set_price(self, terms: Terms) -> None:
        """An area without costs of its own takes its scale of money from the terms."""
        self._price = self._own_price or terms.price_without_costs() or 1.0

    def _start_cold(self, terms: Terms, masks: Masks) -> None:
        """Feed a new master with the units' answers to predicted prices."""
        coupling = self._coupling = Coupling(
            self._problem, self._network, terms, self._first_prices(terms)
        )
        answers = [self._any_schedules(np.ones(len(self._units), np.bool_), masks)]
        predictor = Predictor(coupling, self._price)
        # Units without costs jump from nothing to everything at a price of zero: no curve fits.
        for _ in range(_PREDICTOR_PASSES if self._own_price else 0):
            if coupling.watched_lines() > self._congested_from:
                break
            last = answers[-1]
            supply_mw = self._supply_mw(last.output_mw, last.reserve_mw)
            coupling.watch_overloads(supply_mw, Master.lines_at_once)
            predictor.step(supply_mw)
            prices = coupling.prices(coupling.vertex.duals)
            known = prices.values(self._fleet.bus, last.cost, last.output_mw, last.reserve_mw)
            better, _ = cheapest_schedules(self._fleet, prices, masks, known)
            answers = [*answers[1 - _PREDICTOR_PASSES_KEPT :], last.updated(better)]
        self._master = Master(self._fleet, answers.pop())
        for answer in answers:
            self._master.add(answer)

    def _first_prices(self, terms: Terms) -> Floats:
        return first_prices(self._problem, terms, self._own_price)

    def _start_warm(self, terms: Terms, fixings: Fixings, masks: Masks, is_same: bool) -> None:
        """Take up a snapshot, and give every unit a schedule that obeys the masks."""
        nearest = min(reversed(self._snapshots), key=lambda old: old.distance(fixings))
        self._master, self._coupling = nearest.master.copy(), copy(nearest.coupling)
        if not is_same:
            self._coupling.set_terms(terms)
        self._coupling.forget_slack_lines()
        self._master.add(self._any_schedules(self._master.mixture.breaks(masks), masks))

    def _any_schedules(self, wanted: Bools, masks: Masks) -> Schedules:
        prices = self._coupling.prices(self._coupling.vertex.duals)
        return any_schedules(self._fleet, prices, masks, wanted)

    def _converge(self, terms: Terms, masks: Masks) -> Coupling:
        """Alternate between master and units. Return a copy of the coupling at the best bound."""
        coupling, master = self._coupling, self._master
        bound, best = -np.inf, coupling
        for passes in count(1):
            master.solve(coupling, masks, money_unit(self._price))
            mixture = master.mixture
            is_valid = not self._has_lines or not coupling.watch_overloads(
                self._supply_mw(mixture.output_mw, mixture.reserve_mw), master.lines_at_once
            )
            enough = self._sufficient_bound(terms) if is_valid else np.inf
            if is_valid and (passes > _MOST_PASSES or bound >= enough):
                break
            if passes > _MOST_PASSES:
                continue  # only until no line is overloaded unseen
            latest, found = self._answer(coupling.vertex.duals, masks)
            if latest > bound:
                bound, best = latest, copy(coupling)
            if bound >= enough:
                break
            if not master.add(found) and is_valid:
                break
        return best

    def _answer(self, duals: Floats, masks: Masks) -> tuple[float, Schedules]:
        """Return the bound that the duals give, and the schedules that most beat the mixture."""
        prices = self._coupling.prices(duals)
        known = self._mixture_values(prices)
        cutoffs = known - _LEAST_GAIN_MW * self._price
        found, values = cheapest_schedules(self._fleet, prices, masks, cutoffs)
        gains = known[found.unit] - values[found.unit]
        bound = self._coupling.least_value(duals) + float(known.sum() - gains.sum())
        return bound, found.take(np.sort(np.argsort(-gains)[: self._master.most_answers]))

    def _sufficient_bound(self, terms: Terms) -> float:
        """Return the lower bound that would prove the master's optimum good enough."""
        if terms.exact_prices:  # It goes on until no unit can gain at the master's own duals.
            return np.inf
        coupling = self._coupling
        cost, exports_mw = self._master.mixture.cost.sum(), coupling.exports_mw()
        at_stake = abs(cost) + np.abs(terms.multipliers * exports_mw).sum() + self._price
        allowed = self._tolerance * at_stake
        # However loose the tolerance, a shortfall or a missed pin must be proven unavoidable.
        for miss_mw, miss_price in (
            (coupling.shortfall_mw().sum(), terms.shortfall_price),
            (
                np.abs(exports_mw - terms.targets_mw).sum(),
                float(np.max(terms.pin_price, initial=0)),
            ),
        ):
            if miss_mw > _ROUNDING_MW and miss_price > 0:
                allowed = min(allowed, miss_mw * miss_price / 10)
        return float(cost + coupling.cost() - allowed)

    def _mixture_values(self, prices: Prices) -> Floats:
        return self._master.mixture.values(self._fleet.bus, prices)

    def _supply_mw(self, output_mw: Floats, reserve_mw: Floats) -> Floats:
        return self._fleet.supply_mw(output_mw, reserve_mw, len(self._problem.load_share))

    def _overcharge(self, on: Floats) -> float:
        """Return what whole schedules were charged too much, by counting only their last stops."""
        if not isinstance(self._master, Master):
            return 0
        return sum(
            start_cost(self._units[u], on[u] > 0, stops_counted=1)
            - start_cost(self._units[u], on[u] > 0)
            for u in self._odd_units
            if (on[u] == on[u].round()).all()
        )


def _are_equal(one: Terms, other: Terms) -> bool:
    return all(np.array_equal(getattr(one, f.name), getattr(other, f.name)) for f in fields(Terms))
