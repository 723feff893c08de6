"""The relaxation of a large area, to as many digits as the negotiation can use.

Each pass lets the units and sources trade towards a balance, and then offers every unit its best
schedule at the new prices. Its work is linear in the horizon. See journal/equilibrium.md.
"""

from copy import copy
from dataclasses import replace
from typing import Self

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.balancing import balance
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.fleet import Fleet, Masks
from tieline.solvers.columns.flows import Flows
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.predictor import clear, first_prices
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import (
    FREE,
    Fixings,
    ImpossibleFixingsError,
    Solution,
    Tangent,
    Terms,
    prices_only,
)

# The error allowed, as a share of the money at stake plus a share of what the weights charge. The
# latter is large only while the targets are far off, when the next round will change them anyway.
_TOLERANCE, _PENALTY_TOLERANCE = 4e-5, 0.02
_MOST_PASSES = 60
# A dual moves by one typical price if its row lacks this share of the demand.
_ELASTICITY = 0.3
# A row gets stiffer while over this share of what it lacks stays, and softer when it overshoots.
_STUCK_SHARE, _STIFFER, _SOFTER, _STIFFEST = 0.5, 1.5, 0.7, 1e5
_LEAST_METRIC = 1e-4
_UNSEEN_PRICE = 0.01  # in typical prices: the error counted for a MW on a line that had no row
_STEPS = 1e-5 * 3.5 ** np.arange(14)  # of the virtual supply, in typical prices
_LEAST_GAIN_MW = 1e-6  # valued at the typical price: what a new schedule must save
_PRICE_NOISE = 1e-3  # in typical prices
_ROUNDING = 1e-6


class Equilibrium:
    """The convex hull, in which a fractional solution may miss its rows a little. Bounds hold
    regardless, since they rest on the duals and the units' exact answers alone."""

    def __init__(self, problem: AreaProblem, typical_price: float) -> None:
        self._network, self._price = Network(problem), typical_price
        self._whole_problem = problem
        self._problem = problem = self._network.on_sites(problem)
        self._fleet = Fleet.of(problem.units, problem.periods)
        self._masks = Masks.of(problem.units, problem.periods)
        self._size_mw = max(
            np.abs(problem.demand_mw).mean(), *(u.maximum_mw for u in problem.units)
        )
        self.last_coupling: Coupling | None = None  # cleared against the units' last supply
        self._coupling: Coupling  # where the descent goes on
        self._flows: Flows
        self._shares_flows = False  # with a twin

    def twin(self) -> Self:
        """Return a solver in the same state. Neither is changed by the other's later solves."""
        self._shares_flows = True
        return copy(self)

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Minimise cost plus terms. Whatever may become a plan is left to an exact solver."""
        if (fixings == FREE).all():
            solution = self._relaxed(terms)
            if (solution.on != solution.on.round()).any():
                return solution
            fixings = solution.on.astype(np.int8)
        return Dispatcher(self._whole_problem, self.last_coupling).solve(terms, fixings)

    def _relaxed(self, terms: Terms) -> Solution:
        """What the rows still lack is charged at their duals."""
        coupling = self._converge(terms)
        lack_mw = self._lack_mw(coupling)
        on, output_mw, reserve_mw, costs = self._flows.mixture
        cost = float(costs.sum() + lack_mw @ coupling.vertex.duals)
        return Solution(
            objective=cost + coupling.cost(),
            cost=cost + coupling.own_cost(),
            exports_mw=coupling.exports_mw(),
            marginal_cost=coupling.marginal_cost(coupling.vertex.duals),
            on=on.copy(),
            output_mw=output_mw.copy(),
            reserve_mw=reserve_mw.copy(),
            renewable_mw=coupling.renewable_mw(),
            shortfall_mw=coupling.shortfall_mw(),
            relief_mw=coupling.relief_mw(),
            quantities=coupling.quantities(),
            burnt_mw=coupling.burnt_mw(),
            price_noise=_PRICE_NOISE * self._price,
        )

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        """Return the Lagrangian bound. Without weights the ties go far from where the next solve
        will want them, so a twin finds it."""
        solver = self.twin() if self.last_coupling else self
        coupling = solver._converge(prices_only(multipliers, shortfall_price))
        return solver._proven(coupling, coupling.vertex.duals)

    def tangent(self) -> Tangent:
        """Return what the duals of the last solve prove."""
        coupling = copy(self.last_coupling or self._coupling)
        multipliers = -coupling.marginal_cost(coupling.vertex.duals)
        coupling.set_terms(prices_only(multipliers, self._shortfall_price))
        duals = coupling.without_tie_duals(coupling.vertex.duals)
        return Tangent(multipliers, self._proven(coupling, duals))

    def _proven(self, coupling: Coupling, duals: Floats) -> float:
        fleet, prices = self._fleet.optimistic(), coupling.prices(duals)
        known = self._flows.mixture.values(fleet.bus, prices)
        _, values = cheapest_schedules(fleet, prices, self._masks, known)
        return coupling.least_value(duals) + float(values.sum())

    def _begin(self, terms: Terms) -> None:
        self._shortfall_price = terms.shortfall_price
        if self.last_coupling:
            self._flows = self._flows.copy() if self._shares_flows else self._flows
            self._coupling = copy(self._coupling)
            self._coupling.set_terms(terms)
            self._coupling.forget_slack_lines()
        else:
            guess = first_prices(self._problem, terms, self._price)
            coupling = self._coupling = Coupling(self._problem, self._network, terms, guess)
            prices, cutoffs = coupling.prices(coupling.vertex.duals), self._fleet.range_mw + np.inf
            found, values = cheapest_schedules(self._fleet, prices, self._masks, cutoffs)
            if (values == np.inf).any():
                raise ImpossibleFixingsError
            self._flows = Flows.of(self._fleet, found)
        self._shares_flows = False

    def _converge(self, terms: Terms) -> Coupling:
        """Return the cleared coupling whose duals gave the best bound."""
        self._begin(terms)
        coupling, flows, supply_mw = self._coupling, self._flows, self._supply_mw()
        stiffness = _Stiffness(self._price / self._size_mw / _ELASTICITY)
        clear(coupling, supply_mw, 1 / stiffness.of(coupling), self._price, _STEPS)
        gain = 0.0
        for passes in range(1, _MOST_PASSES + 1):
            by_row = stiffness.of(coupling)
            lack_mw = balance(coupling, flows, self._fleet.bus, supply_mw, by_row)
            stiffness.adapt(lack_mw)
            flows.follow()
            supply_mw, cost, seen = self._supply_mw(), flows.mixture.cost.sum(), coupling.cost()
            objective = cost + seen + lack_mw @ coupling.vertex.duals
            error = by_row @ lack_mw**2
            if coupling.watch_overloads(supply_mw, 3):
                unseen_mw = (coupling.cost() - seen) / terms.shortfall_price
                error += _UNSEEN_PRICE * self._price * unseen_mw
            allowed = self._allowed(terms, cost)
            if gain / 2 + error > allowed and passes < _MOST_PASSES:
                _, gain = self._offer_schedules(coupling)
                continue
            cleared = self._cleared(supply_mw, stiffness.of(coupling))
            bound, gain = self._offer_schedules(cleared)
            if max(objective - bound, gain) + error <= allowed:
                break
        self.last_coupling = cleared
        return cleared

    def _offer_schedules(self, coupling: Coupling) -> tuple[float, float]:
        """Return the bound at the coupling's duals, and what the units could gain there."""
        fleet, prices = self._fleet, coupling.prices(coupling.vertex.duals)
        known = self._flows.mixture.values(fleet.bus, prices)
        cutoffs = known - _LEAST_GAIN_MW * self._price
        found, values = cheapest_schedules(fleet, prices, self._masks, cutoffs)
        self._flows.add(fleet, found)
        bound = coupling.least_value(coupling.vertex.duals) + values.sum()
        return float(bound), float((cutoffs - values).sum())

    def _cleared(self, supply_mw: Floats, stiffness: Floats) -> Coupling:
        """Return a copy in which the sources obey their own rows, and the duals fit them exactly.
        A bound would otherwise lose a tie's whole range times the error in its price."""
        coupling, rows = copy(self._coupling), self._coupling.unit_rows()
        programme = clear(coupling, supply_mw, 1 / stiffness, self._price, _STEPS)
        vertex, levels = coupling.vertex, programme.slacks[rows]
        self._coupling.vertex = replace(self._coupling.vertex, basic=vertex.basic)
        # The virtual supply is no shortfall, so the levels go back to where their prices put them.
        prices, noise = coupling.variable_prices(vertex.duals), _ROUNDING * self._price
        low, high = (
            programme.curves.best_response(prices + off)[levels] for off in (-noise, noise)
        )
        vertex.values[levels] = vertex.values[levels].clip(low, high)
        return coupling

    def _lack_mw(self, coupling: Coupling) -> Floats:
        programme = coupling.programme(self._supply_mw())
        return programme.rhs - programme.matrix.times(coupling.vertex.values)

    def _allowed(self, terms: Terms, cost: float) -> float:
        exports_mw = self._coupling.exports_mw()
        off_mw = exports_mw - terms.targets_mw
        net_mw = off_mw[: len(self._problem.ties)].sum(axis=0)
        penalty = (np.vdot(terms.tie_weights, off_mw**2) + terms.net_weights @ net_mw**2) / 2
        at_stake = max(abs(cost), abs(float(np.vdot(terms.multipliers, exports_mw))), self._price)
        return float(_TOLERANCE * at_stake + _PENALTY_TOLERANCE * penalty)

    def _supply_mw(self) -> Floats:
        mixture, sites = self._flows.mixture, len(self._problem.load_share)
        return self._fleet.supply_mw(mixture.output_mw, mixture.reserve_mw, sites)


class _Stiffness:
    """By how much each row's dual rises for a MW that it lacks. Rows may be added at the end."""

    def __init__(self, of_balance: float) -> None:
        self._of_balance = of_balance
        self._factor = self._lack_mw = np.zeros(0)

    def of(self, coupling: Coupling) -> Floats:
        metric = coupling.metric
        if new := len(metric) - len(self._factor):
            self._factor = np.append(self._factor, np.ones(new))
            self._lack_mw = np.append(self._lack_mw, np.zeros(new))
        return np.asarray(self._of_balance * self._factor / np.sqrt(metric.clip(min=_LEAST_METRIC)))

    def adapt(self, lack_mw: Floats) -> None:
        trend = lack_mw * self._lack_mw
        is_stuck = (trend > _STUCK_SHARE * self._lack_mw**2) & (np.abs(lack_mw) > _ROUNDING)
        change = np.where(is_stuck, _STIFFER, np.where(trend > 0, 1, _SOFTER))
        self._factor, self._lack_mw = np.clip(self._factor * change, 1, _STIFFEST), lack_mw
