"""The relaxation of a congested network, to a few digits.

Fractional commitments tie the periods together and each full line is a dense row, so a pivot of
the simplex then costs as much as a whole iteration of a first-order method. A call needs some ten
thousand pivots, but only a few hundred iterations. See journal/first-order.md.
"""

from copy import copy
from dataclasses import replace

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.master import FirstOrderMaster
from tieline.solvers.columns.fleet import Masks
from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import FREE, Fixings, Solution, Terms

# The errors that are allowed, as shares of the demand's value at the typical price. Each bound is
# more accurate than the last, so that this solver is never what holds up the stopping test.
_TOLERANCE, _FIRST_BOUND_TOLERANCE, _BOUND_TIGHTENING = 1e-3, 3e-4, 0.5
# A solve that is like the last gets fewer, since the next will go on from it.
_MOST_ITERATIONS, _MOST_WARM_ITERATIONS = 3000, 800
_STRAINED_PRICES = 50


class FirstOrderRelaxation(ColumnRelaxation):
    """Its bounds are proven as in the base class. Its solutions may break any row a little, so
    they are never plans. But where a unit's commitment is integral, it obeys that unit's rules."""

    _coupling: DenseCoupling
    _master: FirstOrderMaster  # type: ignore[assignment]

    def __init__(self, problem: AreaProblem) -> None:
        super().__init__(problem, _TOLERANCE)
        self._bound_tolerance = _FIRST_BOUND_TOLERANCE

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        self._tolerance = _TOLERANCE
        starts = (copy(self._snapshots), self._terms) if self._snapshots else None
        solution = super().solve(terms, fixings)
        if starts and (fixings != FREE).any() and self._is_strained(terms):
            self._snapshots, self._terms = starts
        return replace(
            solution,
            objective=solution.objective + self._master.unpaid,
            cost=solution.cost + self._master.unpaid,
            on=self._lawful(solution.on, fixings),
            work=self._master.work,
            price_noise=_TOLERANCE * self._price,
        )

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        self._tolerance = self._bound_tolerance
        self._bound_tolerance *= _BOUND_TIGHTENING
        return super().bound(multipliers, shortfall_price)

    def _is_strained(self, terms: Terms) -> bool:
        """Fixings that leave the area short drive its prices up ten-thousandfold. They would take
        thousands of iterations to come down, so no later solve starts from there."""
        usual = max(self._price, np.abs(terms.multipliers).max(initial=0))
        prices = self._coupling.prices(self._coupling.vertex.duals)
        return bool(max(np.abs(each).max() for each in prices) > _STRAINED_PRICES * usual)

    def _lawful(self, on: Floats, fixings: Fixings) -> Floats:
        """Replace an integral commitment that is impossible by the unit's best response."""
        is_whole = (on % 1 == 0).all(axis=1)
        prices, cutoffs = (
            self._coupling.prices(self._coupling.vertex.duals),
            np.where(is_whole, np.inf, -np.inf),
        )
        _, values = cheapest_schedules(
            self._fleet, prices, self._masks(on.astype(np.int8)), cutoffs
        )
        found = self._any_schedules(values == np.inf, self._masks(fixings))
        on[found.unit] = found.on
        return on

    def _start_cold(self, terms: Terms, masks: Masks) -> None:
        prices = self._first_prices(terms)
        self._coupling = DenseCoupling(self._problem, self._network, terms, prices)
        self._master = FirstOrderMaster(self._problem, self._fleet, self._price)
        self._any_schedules(
            np.ones(len(self._units), np.bool_), masks
        )  # or the fixings are impossible

    def _converge(self, terms: Terms, masks: Masks) -> DenseCoupling:
        allowed = self._tolerance * self._price * np.abs(self._problem.demand_mw).sum()
        is_like_the_last = self._snapshots and self._tolerance == _TOLERANCE
        most = _MOST_WARM_ITERATIONS if is_like_the_last else _MOST_ITERATIONS
        self._master.approach(self._coupling, masks, allowed, most)
        return copy(self._coupling)
