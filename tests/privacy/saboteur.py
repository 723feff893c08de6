"""An operator's own solver, which goes wrong in the way that a unit's name asks for."""

import os
import signal
from dataclasses import replace
from pathlib import Path

from tieline.common.arrays import Floats
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import Fixings, Solution, Terms


class Saboteur:
    def __init__(self, problem: AreaProblem) -> None:
        self._problem = problem
        self._honest = PlainRelaxation(problem)
        self._wishes = {unit.name for unit in problem.units}

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        if "raise" in self._wishes:
            costs = {unit.name: unit.curve_cost.tolist() for unit in self._problem.units}
            raise ArithmeticError(f"numerical trouble with {costs}")
        solution = self._honest.solve(terms, fixings)
        if "lie" in self._wishes:
            return replace(solution, output_mw=solution.output_mw + 5)
        return solution

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        # By now the prices are known, and the wait for a new worker outlasts a checkpoint.
        if "die" in self._wishes and not (died := Path("died")).exists():
            died.touch()
            os.kill(os.getppid(), signal.SIGKILL)  # The worker, with which this process dies.
            signal.pause()
        return self._honest.bound(multipliers, shortfall_price)
