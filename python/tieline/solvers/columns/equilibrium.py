"""The relaxation of a large area, to as many digits as the negotiation can use."""

from copy import copy
from typing import Self

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.descent import Descent
from tieline.solvers.columns.fleet import Fleet, Masks
from tieline.solvers.columns.flows import Flows
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.pockets import Pockets
from tieline.solvers.columns.predictor import first_prices
from tieline.solvers.columns.start_cost import last_stop_decides
from tieline.solvers.columns.unit_dp import any_schedules, cheapest_schedules
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import OFF, ON, Fixings, Solution, Tangent, Terms, prices_only

_PRICE_NOISE = 1e-3  # in typical prices
_NO_SHORTFALL = 100  # times its price: no later flows could cure one in a pocket


class Equilibrium:
    """The convex hull. A solution may miss its rows a little, so even an integral one is no plan.
    Bounds hold regardless, since they rest on the duals and the units' exact answers alone."""

    def __init__(self, problem: AreaProblem, typical_price: float) -> None:
        self._network, self._price = Network(problem), typical_price
        self._problem = problem = self._network.on_sites(problem)
        self._fleet = Fleet.of(problem.units, problem.periods)
        self._masks = self._own_masks = Masks.of(problem.units, problem.periods)
        self._is_charged_exactly = all(map(last_stop_decides, problem.units))  # for its starts
        self.last_coupling: Coupling | None = None  # cleared against the units' last supply
        self._coupling: Coupling  # where the descent goes on
        self._flows: Flows
        self._terms: Terms
        self._descent: Descent  # the last
        self._shares_flows = False  # with a twin

    def twin(self) -> Self:
        """Return a solver in the same state. Neither is changed by the other's later solves."""
        self._shares_flows = True
        return copy(self)

    def solve(self, terms: Terms, fixings: Fixings, strictness: float = 1) -> Solution:
        """Minimise cost plus terms. What the rows still lack is charged at their duals."""
        own = self._own_masks
        masks = Masks(own.may_be_on & (fixings != OFF), own.may_be_off & (fixings != ON))
        coupling, descent = self._converge(terms, masks, strictness)
        programme = coupling.programme(descent.supply_mw)
        lack_mw = programme.rhs - programme.matrix.times(coupling.vertex.values)
        on, output_mw, reserve_mw, costs = self._flows.mixture
        cost = float(costs.sum() + lack_mw @ coupling.vertex.duals)
        prices = coupling.prices(coupling.vertex.duals)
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
            unit_prices=(prices.energy[self._fleet.bus], prices.reserve),
            is_rough=True,
            work=descent.work,
            price_noise=_PRICE_NOISE * self._price,
        )

    def bound(self, multipliers: Floats, shortfall_price: float, strictness: float = 1) -> float:
        """Return the Lagrangian bound. Without weights the ties go far from where the next solve
        will want them, so a twin finds it."""
        solver = self.twin() if self.last_coupling else self
        terms = prices_only(multipliers, shortfall_price)
        coupling, descent = solver._converge(terms, self._own_masks, strictness)
        if self._is_charged_exactly:
            return descent.bound
        return solver._proven(coupling, coupling.vertex.duals)

    def tangent(self) -> Tangent:
        """Return what the duals of the last solve prove."""
        coupling = self._descent.cleared(for_bound=True)
        multipliers = -coupling.marginal_cost(coupling.vertex.duals)
        coupling.set_terms(prices_only(multipliers, self._terms.shortfall_price))
        duals = coupling.without_tie_duals(coupling.vertex.duals)
        return Tangent(multipliers, self._proven(coupling, duals))

    def pocket_bound(
        self, prices: Terms, least_stake: float, search_s: float
    ) -> tuple[float, float]:
        """Return a bound at these prices, and how much more whole units cost in pockets."""
        coupling, _ = self._converge(prices, self._own_masks, strictness=1)
        values = self._least_values(coupling, coupling.vertex.duals)
        bound = coupling.least_value(coupling.vertex.duals) + float(values.sum())
        pockets = Pockets(coupling, self._flows.mixture.on, prices.shortfall_price)
        return bound, pockets.gain(values, least_stake, search_s)

    def pocket_fixings(self, least_stake: float, search_s: float) -> Fixings:
        """Decide the pockets at the prices of the last solve, which had nothing fixed."""
        coupling, price = copy(self.last_coupling or self._coupling), self._terms.shortfall_price
        coupling.set_terms(prices_only(-coupling.marginal_cost(coupling.vertex.duals), price))
        pockets = Pockets(coupling, self._flows.mixture.on, _NO_SHORTFALL * price)
        return pockets.fixings(least_stake, search_s)

    def _proven(self, coupling: Coupling, duals: Floats) -> float:
        return coupling.least_value(duals) + float(self._least_values(coupling, duals).sum())

    def _least_values(self, coupling: Coupling, duals: Floats) -> Floats:
        fleet, prices = self._fleet.optimistic(), coupling.prices(duals)
        known = self._flows.mixture.values(fleet.bus, prices)
        return cheapest_schedules(fleet, prices, self._own_masks, known)[1]

    def _begin(self, terms: Terms, masks: Masks) -> None:
        """Give each unit a flow that obeys the masks. If that is impossible, nothing changes."""
        if self.last_coupling:
            coupling, breaks = copy(self._coupling), self._flows.mixture.breaks(masks)
            if terms is not self._terms:
                coupling.set_terms(terms)
                coupling.forget_slack_lines()
            flows = self._flows.copy() if self._shares_flows else self._flows
            if not np.array_equal(masks, self._masks):
                flows.follow(idle_passes=0)  # the masks may forbid an arc that has no flow yet
        else:
            guess = first_prices(self._problem, terms, self._price)
            coupling = Coupling(self._problem, self._network, terms, guess)
            flows, breaks = Flows(*masks.may_be_on.shape), np.ones(len(self._fleet.bus), bool)
        if breaks.any():
            prices = coupling.prices(coupling.vertex.duals)
            flows.replace(self._fleet, any_schedules(self._fleet, prices, masks, breaks))
        self._coupling, self._flows, self._shares_flows = coupling, flows, False
        self._terms, self._masks = terms, masks

    def _converge(self, terms: Terms, masks: Masks, strictness: float) -> tuple[Coupling, Descent]:
        self._begin(terms, masks)
        descent = Descent(self._coupling, self._fleet, self._flows, terms, self._price)
        self.last_coupling = descent.run(masks, strictness, is_warm=bool(self.last_coupling))
        self._descent = descent
        return self.last_coupling, descent
