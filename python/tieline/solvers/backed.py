"""The default solver: the fast one, with the plain one behind it."""

import logging
from contextlib import suppress
from copy import copy
from dataclasses import replace
from functools import cached_property
from typing import Self

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.columns.hybrid import HybridRelaxation
from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import SolverError
from tieline.solvers.relaxation import (
    FREE,
    Fixings,
    ImpossibleFixingsError,
    Solution,
    Tangent,
    Terms,
)

log = logging.getLogger(__name__)

_REMEMBERED_SOLVES = 3
_EXACT_PERIODS, _EXACT_BUSES = 48, 60  # up to here a wholly exact dive is as quick, and cheaper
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
    def last_coupling(self) -> Coupling | None:
        return self._fast.last_coupling

    @property
    def is_congested(self) -> bool:
        """If so, it dives better than its searcher."""
        return self._fast.is_congested

    def pocket_bound(
        self, prices: Terms, least_stake: float, search_s: float
    ) -> tuple[float, float]:
        """Return a bound at these prices, and how much more whole units cost in pockets."""
        price = typical_price(self._problem.units)
        if not (price and self._problem.lines):
            return -np.inf, 0.0
        solver = self._fast.rough.twin() if self._fast.rough else Equilibrium(self._problem, price)
        return solver.pocket_bound(prices, least_stake, search_s)

    def searcher(self) -> "BackedDispatcher":
        """Return a solver for dives and plans, which starts at this one's prices."""
        problem, fast = self._problem, self._fast
        is_big = problem.periods > _EXACT_PERIODS or len(problem.load_share) > _EXACT_BUSES
        is_big |= problem.has_many_stores
        return BackedDispatcher(problem, fast.last_coupling, fast.rough if is_big else None)

    @cached_property
    def _plain(self) -> PlainRelaxation:
        return PlainRelaxation(self._problem)

    def _start_afresh(self) -> None:
        log.exception("the column solver failed, and the plain model takes this call")
        self._fast = HybridRelaxation(self._problem)


class BackedDispatcher:
    """The same for the solver of dives and plans, behind which stands column generation."""

    def __init__(
        self, problem: AreaProblem, origin: Coupling | None = None, rough: Equilibrium | None = None
    ) -> None:
        self._problem, self._fast = problem, Dispatcher(problem, origin)
        self._rough = rough and rough.twin()
        self._terms: Terms | None = None  # of the last exact solve
        self._ends: list[tuple[Fixings, Dispatcher]] = []  # of the last ones under those

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Moves are slow to find the optimum of free units from afar. But they do well near
        a plan, as when it is to meet its targets. With many stores a dispatch takes several times
        as long as a rough solve, and so is left for plans."""
        is_open = (fixings == FREE).any()
        is_large = len(self._problem.load_share) >= _LARGE_NETWORK_BUSES
        strictness = _STRICTNESS_THERE if is_large else _STRICTNESS
        try:
            by_moves = terms.pin_prices.any() or terms.exact_prices
            is_rough = is_open and not by_moves
            if self._problem.has_many_stores:
                is_rough = is_open or terms.may_be_rough
            if self._rough and is_rough:
                solution = self._rough.solve(terms, fixings, strictness)
                self._fast.origin = self._rough.last_coupling
                return solution
            return self._exactly(terms, fixings)
        except ImpossibleFixingsError:
            raise
        except Exception:
            log.exception("the dispatch failed, and the column solver takes this call")
            self._fast, self._rough, self._terms = Dispatcher(self._problem), None, None
            return ColumnRelaxation(self._problem).solve(replace(terms, exact_prices=True), fixings)

    def twin(self) -> Self:
        twin = copy(self)
        twin._fast, twin._ends = self._fast.twin(), []
        twin._rough = self._rough and self._rough.twin()
        return twin

    def pocket_fixings(self, least_stake: float, search_s: float) -> Fixings | None:
        """The last solve must have had nothing fixed. A dive can do without them."""
        with suppress(ImpossibleFixingsError, SolverError):
            return self._rough.pocket_fixings(least_stake, search_s) if self._rough else None
        return None

    def with_ties(self, problem: AreaProblem) -> Self:
        twin = copy(self)
        twin._problem, twin._fast = problem, self._fast.with_ties(problem)
        twin._rough, twin._ends = None, []
        return twin

    def _exactly(self, terms: Terms, fixings: Fixings) -> Solution:
        """Start from the recent solve with the nearest fixings, so that undoing a probe is free."""
        ends = self._ends if terms is self._terms else []
        ends = sorted(ends, key=lambda end: _distance(end[0], fixings))[: _REMEMBERED_SOLVES - 1]
        solver = ends[0][1].twin() if ends else self._fast
        solution = solver.solve(terms, fixings)
        self._fast, self._terms, self._ends = solver, terms, [(fixings.copy(), solver), *ends]
        return solution


def _distance(old: Fixings, new: Fixings) -> int:
    """Count the fixings to undo. To add one costs next to nothing."""
    return int(np.count_nonzero((old != new) & (old != FREE)))
