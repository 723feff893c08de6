"""Dantzig-Wolfe decomposition by unit: the master sets prices, and each unit answers them."""

from dataclasses import replace
from itertools import islice

import numpy as np

from tieline.area.problem import AreaProblem
from tieline.arrays import Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.fleet import Fleet, Masks
from tieline.solvers.columns.master import Master
from tieline.solvers.columns.predictor import predict
from tieline.solvers.columns.separable import Simplex
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.penalty import prices_only
from tieline.solvers.relaxation import OFF, ON, Fixings, ImpossibleFixingsError, Solution, Terms

_MOST_PASSES = 400
_PREDICTOR_PASSES, _PREDICTOR_PASSES_KEPT = 30, 10
_LEAST_GAIN_MW = 1e-6  # valued at the typical price: what a new schedule must save
_ROUNDING_MW = 1e-6
_SPARE_SCHEDULES = 1500


class ColumnRelaxation:
    """The Relaxation in which a unit may mix its feasible schedules: their convex hull.

    A solve ends when its objective is proven to be within `tolerance` of the optimum, relative to
    the money at stake. The attribute may be changed between calls.

    Shortfall differs from the plain model's in one way: imbalance is shared among the loads, and
    a line may be overloaded instead, each MW of which counts as two of shortfall.
    """

    def __init__(self, problem: AreaProblem, tolerance: float = 1e-7) -> None:
        self.tolerance = tolerance
        self.passes = 0
        self._fleet = Fleet.of(problem.units, problem.periods)
        shape = (len(problem.units), problem.periods)
        self._own_masks = Masks(
            ~np.array([unit.must_be_off for unit in problem.units], np.bool_).reshape(shape),
            ~np.array([unit.must_be_on for unit in problem.units], np.bool_).reshape(shape),
        )
        self._own_price = typical_price(problem.units)
        self._coupling, self._simplex = Coupling(problem), Simplex()
        self._master = Master(self._fleet, self._coupling, self._simplex)
        self._terms: Terms | None = None

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Minimise cost plus terms."""
        own = self._own_masks
        masks = Masks(own.may_be_on & (fixings != OFF), own.may_be_off & (fixings != ON))
        self._converge(terms, masks)
        return self._solution()

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        """Return the Lagrangian bound at the best duals found, which needs no trust in HiGHS."""
        duals = self._converge(prices_only(multipliers, shortfall_price), self._own_masks)
        prices = self._coupling.prices(duals)
        known, _ = self._master.recall(prices)
        _, values = cheapest_schedules(self._fleet.optimistic(), prices, self._own_masks, known)
        return self._coupling.least_value(duals) + float(values.sum())

    def _converge(self, terms: Terms, masks: Masks) -> Floats:
        """Leave an optimum in the master and the coupling. Return the duals of the best bound."""
        coupling, master = self._coupling, self._master
        price = self._own_price or terms.shortfall_price / 100 or 1.0
        self._prepare(terms, masks, price)
        best_duals = coupling.vertex.duals
        bound, _ = self._generate(best_duals, masks, price)
        for _ in range(_MOST_PASSES):
            self.passes += 1
            master.solve(money_unit(price))
            overloaded = coupling.watch_overloads(master.bus_output_mw())
            duals = coupling.vertex.duals
            best_duals = np.append(best_duals, duals[len(best_duals) :])
            if not overloaded and self._is_close(bound, terms, price):
                break
            latest, has_news = self._generate(duals, masks, price)
            if latest > bound:
                bound, best_duals = latest, duals
            if not overloaded and (not has_news or self._is_close(bound, terms, price)):
                break
        else:
            # Out of passes: the answer may be short of optimal, but must not hide an overload.
            master.solve(money_unit(price))
            while coupling.watch_overloads(master.bus_output_mw()):
                master.solve(money_unit(price))
        return np.append(best_duals, coupling.vertex.duals[len(best_duals) :])

    def _prepare(self, terms: Terms, masks: Masks, price: float) -> None:
        coupling, master = self._coupling, self._master
        is_cold = self._terms is None
        self._terms = terms
        coupling.set_terms(terms)
        master.trim(_SPARE_SCHEDULES)
        master.restrict(masks)
        if is_cold and len(self._fleet.bus):
            duals = np.zeros_like(coupling.vertex.duals)
            duals[: coupling.periods] = self._own_price or 0
            coupling.vertex = replace(coupling.vertex, duals=duals)
            self._generate(duals, masks, price)
            steps = predict(self._fleet, masks, coupling, self._simplex, price)
            for _ in islice(steps, _PREDICTOR_PASSES - _PREDICTOR_PASSES_KEPT, _PREDICTOR_PASSES):
                self._generate(coupling.vertex.duals, masks, price)
        else:
            coupling.forget_slack_lines()

    def _generate(self, duals: Floats, masks: Masks, price: float) -> tuple[float, bool]:
        """Offer the master each unit's best answer. Return the bound, and whether any was news."""
        prices = self._coupling.prices(duals)
        known, recalled = self._master.recall(prices)
        cutoffs = known - _LEAST_GAIN_MW * price
        found, values = cheapest_schedules(self._fleet, prices, masks, cutoffs)
        if np.isinf(values).any():
            unit = self._coupling.problem.units[np.argmax(values)]
            raise ImpossibleFixingsError(f"no schedule of {unit.name} obeys its fixings")
        self._master.add(found)
        known[found.unit] = values[found.unit]
        bound = self._coupling.least_value(duals) + float(known.sum())
        return bound, recalled or len(found.unit) > 0

    def _is_close(self, bound: float, terms: Terms, price: float) -> bool:
        coupling = self._coupling
        cost, exports_mw = self._master.cost(), coupling.exports_mw()
        gap = cost + coupling.curves.cost(coupling.vertex.values) - bound
        at_stake = abs(cost) + np.abs(terms.multipliers * exports_mw).sum() + price
        allowed = self.tolerance * at_stake
        # However loose the tolerance, a shortfall or a missed pin must be proven unavoidable.
        for miss_mw, miss_price in (
            (coupling.shortfall_mw().sum(), terms.shortfall_price),
            (np.abs(exports_mw - terms.targets_mw).sum(), terms.pin_price),
        ):
            if miss_mw > _ROUNDING_MW and miss_price > 0:
                allowed = min(allowed, miss_mw * miss_price / 10)
        return bool(gap <= allowed)

    def _solution(self) -> Solution:
        coupling, master = self._coupling, self._master
        pool, units = master.pool, len(self._fleet.bus)
        prices = coupling.prices(coupling.vertex.duals)
        cost = master.cost()
        return Solution(
            objective=cost + coupling.curves.cost(coupling.vertex.values),
            cost=cost,
            exports_mw=coupling.exports_mw(),
            marginal_cost=coupling.marginal_cost(),
            limit_rent=coupling.limit_rent(),
            on=master.mixed(pool.on, pool.unit, units).round(12),
            output_mw=master.mixed(pool.output_mw, pool.unit, units),
            reserve_mw=master.mixed(pool.reserve_mw, pool.unit, units),
            renewable_mw=coupling.renewable_mw(),
            shortfall_mw=coupling.shortfall_mw(),
            bus_prices=prices.energy,
            reserve_prices=prices.reserve,
        )
