"""A solver as an operator might have it: a MILP that only ever returns whole plans."""

import numpy as np
from tieline.area.problem import AreaProblem
from tieline.arrays import Floats
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import Fixings, Solution, Terms


class BlackBox:
    def __init__(self, problem: AreaProblem) -> None:
        self._model = PlainRelaxation(problem)

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        on = self._model.commit(terms, fixings, time_limit_s=60, gap=1e-4).on
        assert on is not None
        return self._model.solve(terms, on.astype(np.int8))

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        return self._model.bound(multipliers, shortfall_price)
