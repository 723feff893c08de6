"""The default solver: the fast one, with the plain one behind it."""

import logging
from copy import copy
from functools import cached_property
from typing import Self

from tieline.common.arrays import Floats
from tieline.solvers.columns.hybrid import HybridRelaxation
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import Fixings, ImpossibleFixingsError, Solution, Tangent, Terms

log = logging.getLogger(__name__)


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

    @cached_property
    def _plain(self) -> PlainRelaxation:
        return PlainRelaxation(self._problem)

    def _start_afresh(self) -> None:
        log.exception("the column solver failed, and the plain model takes this call")
        self._fast = HybridRelaxation(self._problem)
