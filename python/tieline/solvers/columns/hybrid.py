"""The simplex where it is fast or a plan is wanted, and a first-order method elsewhere."""

from copy import copy
from functools import cached_property
from typing import Self

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.dispatch.meshed import MeshedDispatcher
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.columns.first_order.relaxation import FirstOrderRelaxation
from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.problem import NOISE_MW, AreaProblem
from tieline.solvers.relaxation import FREE, Fixings, Solution, Tangent, Terms, prices_only

_LARGE_UNIT_PERIODS, _LARGE_NETWORK_BUSES = 9600, 150
_BUSES_A_UNIT = 4  # with more, nearly every unit may be held at the margin by a full line
_FEW_UNITS = 12  # with no more, the simplex is fast in any network


def is_large_mesh(problem: AreaProblem) -> bool:
    """Each market flow is a dense row in every period, as a full line is."""
    return bool(problem.market_flows) and len(problem.load_share) >= _LARGE_NETWORK_BUSES


def _is_short(solution: Solution) -> bool:
    return bool(solution.shortfall_mw.max() > NOISE_MW)


def dispatcher_for(problem: AreaProblem, origin: Coupling | None = None) -> Dispatcher:
    """Return the best solver for commitments that are wholly fixed."""
    return (MeshedDispatcher if is_large_mesh(problem) else Dispatcher)(problem, origin)


class HybridRelaxation:
    """In a congested network a fractional optimum may be approximate. An integral one never is."""

    def __init__(self, problem: AreaProblem) -> None:
        self._problem = problem
        self._rough: FirstOrderRelaxation | None = None
        self._dispatcher: Dispatcher | None = None  # of its integral commitments
        if is_large_mesh(problem) and len(problem.units) > _FEW_UNITS:
            self._rough = FirstOrderRelaxation(problem)
        self._has_chosen = self._rough is not None
        is_large = problem.size >= _LARGE_UNIT_PERIODS and not self._rough
        most_buses = max(_LARGE_NETWORK_BUSES, _BUSES_A_UNIT * len(problem.units))
        suits = is_large and (len(problem.load_share) < most_buses or problem.has_many_stores)
        price = typical_price(problem.units) if suits else None
        self.rough = Equilibrium(problem, price) if price else None

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        if self.rough and (fixings == FREE).all():
            return self.rough.solve(terms, fixings)
        self._choose(terms)
        if not self._rough:
            return self._exact.solve(terms, fixings)
        whole, seems_served = fixings, False
        if (fixings == FREE).any() or not self._dispatcher:
            solution = self._rough.solve(terms, fixings)
            if (solution.on % 1).any():
                return solution
            whole, seems_served = solution.on.astype(np.int8), not _is_short(solution)
        self._dispatcher = self._dispatcher or dispatcher_for(self._problem, self.last_coupling)
        solution = self._dispatcher.solve(terms, whole)
        if seems_served and _is_short(solution) and (fixings == FREE).any():
            # A line may need a sliver of a large unit, which the rough solution takes for noise.
            return self._dispatcher.twin().solve(terms, fixings)
        return solution

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        self._choose(prices_only(multipliers, shortfall_price))
        return (self.rough or self._rough or self._exact).bound(multipliers, shortfall_price)

    def tangent(self) -> Tangent:
        return (self.rough or self._rough or self._exact).tangent()

    @property
    def last_coupling(self) -> Coupling | None:
        return (self.rough or self._rough or self._exact).last_coupling

    @property
    def is_congested(self) -> bool:
        return self._rough is not None

    def twin(self) -> Self:
        twin = copy(self)
        twin.rough, twin._rough = (
            self.rough and self.rough.twin(),
            self._rough and self._rough.twin(),
        )
        twin._dispatcher = self._dispatcher and self._dispatcher.twin()
        if "_exact" in vars(self):
            twin._exact = self._exact.twin()
        return twin

    @cached_property
    def _exact(self) -> ColumnRelaxation:
        return ColumnRelaxation(self._problem)

    def _choose(self, terms: Terms) -> None:
        """The first terms decide for good."""
        if self.rough:
            return
        may_suit = len(self._problem.units) > _FEW_UNITS
        if not self._has_chosen and may_suit and self._exact.is_congested(terms):
            self._rough = FirstOrderRelaxation(self._problem)
        self._has_chosen = True
