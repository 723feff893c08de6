"""The default solver: the fast one, with the plain one behind it."""

import logging
from copy import copy
from dataclasses import replace
from functools import cached_property
from typing import Self

from tieline.common.arrays import Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.columns.hybrid import HybridRelaxation
from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.probing import Probing
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import (
    FREE,
    Fixings,
    ImpossibleFixingsError,
    Solution,
    Tangent,
    Terms,
)

log = logging.getLogger(__name__)

_EXACT_PERIODS, _EXACT_BUSES = 48, 60  # up to here a wholly exact dive is as quick, and cheaper
_FEW_UNITS = 24  # with no more that are free, exact solves are quick
_STRICTNESS = 10  # against pricing, whose errors the next round mends. A fixed unit stays fixed.
# In a network of so many buses roundings differ by far more, and many loose solves do better.
_LARGE_NETWORK_BUSES, _STRICTNESS_THERE = 150, 2


class BackedRelaxation:
    """A numerical failure would recur at every retry, and cost the run. So a call that fails goes
    to the plain model, which is far slower but shares none of that code. The next starts afresh."""

    def __init__(self, problem: AreaProblem) -> None:
        self._problem, self._fast = problem, HybridRelaxation(problem)
        self._failed = False  # in the last solve

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        try:
            self._failed = False
            return self._fast.solve(terms, fixings)
        except ImpossibleFixingsError:
            raise
        except Exception:
            self._failed = True
            self._start_afresh()
            return self._plain.solve(terms, fixings)

    def tangent(self) -> Tangent | None:
        return None if self._failed else self._fast.tangent()

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        try:
            return self._fast.bound(multipliers, shortfall_price)
        except Exception:
            self._start_afresh()
            return self._plain.bound(multipliers, shortfall_price)

    def twin(self) -> Self:
        twin = copy(self)
        twin._fast = self._fast.twin()
        vars(twin).pop("_plain", None)
        return twin

    @property
    def is_congested(self) -> bool:
        """If so, it dives better than its searcher."""
        return self._fast.is_congested

    def searcher(self) -> "BackedDispatcher":
        """Return a solver for dives and plans, which starts at this one's prices."""
        problem, fast = self._problem, self._fast
        is_big = problem.periods > _EXACT_PERIODS or len(problem.load_share) > _EXACT_BUSES
        return BackedDispatcher(problem, fast.last_coupling, fast.rough if is_big else None)

    @cached_property
    def _plain(self) -> PlainRelaxation:
        return PlainRelaxation(self._problem)

    def _start_afresh(self) -> None:
        log.exception("the column solver failed, and the plain model takes this call")
        self._fast = HybridRelaxation(self._problem)


class BackedDispatcher:
    """The same for the solvers of dives and plans, behind which stands column generation."""

    def __init__(
        self, problem: AreaProblem, origin: Coupling | None = None, rough: Equilibrium | None = None
    ) -> None:
        self._problem, self._exact = problem, Probing(Dispatcher(problem, origin))
        self._rough = Probing(rough.twin()) if rough else None

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Moves are slow to find the optimum of many free units from afar. But they do well near
        a plan, as when it is to meet its targets."""
        has_many = (fixings == FREE).any(axis=1).sum() > _FEW_UNITS
        is_large = len(self._problem.load_share) >= _LARGE_NETWORK_BUSES
        strictness = _STRICTNESS_THERE if is_large else _STRICTNESS
        try:
            if self._rough and has_many and not (terms.pin_prices.any() or terms.exact_prices):
                with self._rough.nearest(terms, fixings) as rough:
                    solution = rough.solve(terms, fixings, strictness)
                self._exact.latest.origin = rough.last_coupling
                return solution
            with self._exact.nearest(terms, fixings) as exact:
                return exact.solve(terms, fixings)
        except ImpossibleFixingsError:
            raise
        except Exception:
            log.exception("the dispatch failed, and the column solver takes this call")
            self._exact, self._rough = Probing(Dispatcher(self._problem)), None
            return ColumnRelaxation(self._problem).solve(replace(terms, exact_prices=True), fixings)

    def twin(self) -> Self:
        twin = copy(self)
        twin._exact = Probing(self._exact.latest.twin())
        twin._rough = self._rough and Probing(self._rough.latest.twin())
        return twin

    def with_ties(self, problem: AreaProblem) -> Self:
        twin = copy(self)
        twin._problem, twin._rough = problem, None
        twin._exact = Probing(self._exact.latest.with_ties(problem))
        return twin
