"""An area's plain model under the coordinator's terms."""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.builder import Builder
from tieline.solvers.losses import without_burning
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.penalty import Penalty
from tieline.solvers.plain.fleet import Fleet
from tieline.solvers.plain.search import Commitment, Effort, search
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import InfeasibleError, Optimum, Program
from tieline.solvers.relaxation import (
    Fixings,
    ImpossibleFixingsError,
    Solution,
    Terms,
    prices_only,
)
from tieline.solvers.system import System


class PlainRelaxation:
    """The linear relaxation, kept warm between calls, and a search for integral commitments."""

    def __init__(self, problem: AreaProblem) -> None:
        builder = Builder()
        self._system = System(builder, problem)
        self._fleet = Fleet(builder, self._system)
        self._penalty = Penalty(builder, self._system)
        self._own_costs = builder.costs()  # the terms are priced only later
        self._program = Program(builder, money_unit(typical_price(problem.units)), presolve=True)

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Minimise cost plus terms, with `on` anywhere between 0 and 1."""
        return without_burning(self._relaxed(terms, fixings), terms, self._relaxed)

    def _relaxed(self, terms: Terms, fixings: Fixings) -> Solution:
        with self._posed(terms, fixings):
            return self._read(self._program.solve(), terms)

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        """Return a proven lower bound on cost + sum(multipliers * x), with nothing fixed."""
        nothing_fixed = self._fleet.switching.nothing_fixed()
        return self._relaxed(prices_only(multipliers, shortfall_price), nothing_fixed).objective

    def commit(
        self,
        terms: Terms,
        fixings: Fixings,
        time_limit_s: float,
        gap: float,
        start: Bools | None = None,
    ) -> Commitment:
        """Minimise cost plus terms, with every `on` 0 or 1, beginning from `start` if it fits.

        For the plan that goes with the commitment, pass it to `solve` as fixings.
        """
        return self.search(terms, fixings, Effort(time_limit_s, gap), start)

    def search(
        self, terms: Terms, fixings: Fixings, effort: Effort, start: Bools | None = None
    ) -> Commitment:
        with self._posed(terms, fixings):
            directions = self._system.losses.is_outward
            return search(self._program, self._fleet.switching, effort, start, directions)

    @contextmanager
    def _posed(self, terms: Terms, fixings: Fixings) -> Iterator[None]:
        """Shortfall makes up for anything else, so only the fixings can be infeasible."""
        self._penalty.apply(self._program, terms)
        self._system.losses.direct(self._program, terms.directions)
        try:
            self._fleet.switching.fix(self._program, fixings)
            yield
        except InfeasibleError:
            raise ImpossibleFixingsError from None

    def _read(self, optimum: Optimum, terms: Terms) -> Solution:
        system, values = self._system, optimum.values
        return Solution(
            objective=optimum.objective,
            cost=float(np.sum(self._own_costs * values)),
            exports_mw=values[self._penalty.exports],
            marginal_cost=system.marginal_cost(optimum, terms),
            on=self._fleet.on_fractions(values),
            output_mw=self._fleet.output_mw(values),
            reserve_mw=self._fleet.reserve_mw(values),
            renewable_mw=system.renewable_mw(values),
            shortfall_mw=self._penalty.shortfall_mw(values),
            relief_mw=system.relief_mw(values),
            quantities=values[system.quantities],
            burnt_mw=system.losses.burnt_mw(values),
        )
