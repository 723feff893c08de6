"""The engine for an area whose file is in the pglib-uc format."""

from functools import cached_property

import numpy as np

from tieline.area.assemble import assemble_plan
from tieline.area.build import build_problem
from tieline.area.dive import Diver
from tieline.area.engine import NOISE_MW, Bounds, Optimum
from tieline.area.inputs import AreaInputs
from tieline.area.recommit import polish, recommit, recommit_exactly, to_release
from tieline.area.search_settings import SearchSettings
from tieline.area.solver_choice import choose_solver
from tieline.area.terms import TermsReader
from tieline.arrays import Bools, Floats
from tieline.solvers.problem import without_costs
from tieline.solvers.relaxation import Fixings, Relaxation, Solution, Terms
from tieline.v1.border_pb2 import Answer, ConfirmTask, FixTask

# When costs are ignored, a MW of shortfall must count for more than any MW of export.
_SHORTFALL_WITHOUT_COSTS = 100


class BuiltinEngine:
    """Tieline's own dive decides the unit commitment, so the solver solves only relaxations."""

    # Its model allows a shortfall, which the validator does not. Other targets may cure that.
    status_if_rejected = Answer.STATUS_NOT_CONFIRMED

    def __init__(self, inputs: AreaInputs, solver: str, settings: SearchSettings) -> None:
        self._inputs, self._solver_name, self._settings = inputs, solver, settings
        self._problem = build_problem(inputs)
        self.terms = TermsReader.of(self._problem, settings)
        self.decisions = len(self._problem.units)

    def solve(self, terms: Terms, fixings: Fixings) -> Optimum:
        return self._optimum(terms, self._solver.solve(terms, fixings))

    def bounds(self, multipliers: Floats, shortfall_price: float) -> Bounds:
        bound = self._solver.bound(multipliers, shortfall_price)
        return Bounds(bound, bound)

    def least_exports(self, direction: Floats, shortfall_price: float) -> float:
        solver = choose_solver(self._solver_name)(without_costs(self._problem))
        return solver.bound(direction, _SHORTFALL_WITHOUT_COSTS)

    def fix(
        self, terms: Terms, fixings: Fixings, task: FixTask, earlier_turns: int, search_s: float
    ) -> tuple[Fixings, Optimum]:
        guide = self._base_on if task.follow_base else None
        diver = self._diver(terms, task.seed, search_s, guide)
        node = diver.advance(diver.solve(fixings), task.share)
        for turn in range(0 if diver.large else task.polish_turns):
            node = polish(diver, node, earlier_turns + turn)
        return node.fixings, self._optimum(terms, node.solution)

    def nearest_plan(self, terms: Terms, on: Bools, task: ConfirmTask, search_s: float) -> Optimum:
        diver = self._diver(terms, task.seed, search_s)
        node = diver.solve(on.astype(np.int8))
        if (missed := diver.misses(node)).any():
            released = to_release(missed, task.margin_periods)
            thorough = task.thorough or not diver.large
            node = recommit(diver, node, released, thorough=thorough)
            if diver.left_s and (node.short or (task.exact and thorough)):
                on = recommit_exactly(diver, node.solution, released, task.seed)
                node = diver.solve(on.astype(np.int8))
        return self._optimum(terms, node.solution)

    @cached_property
    def _solver(self) -> Relaxation:
        return choose_solver(self._solver_name)(self._problem)

    @cached_property
    def _base_on(self) -> Bools | None:
        """The base version's unit commitment over the open periods. A unit that it lacks is off."""
        if self._inputs.base is None:
            return None
        plans = self._inputs.base.thermal
        on = np.zeros((self.decisions, self._problem.periods), bool)
        for row, unit in enumerate(self._problem.units):
            if unit.name in plans:
                on[row] = plans[unit.name].on[self._inputs.brief.from_period :]
        return on

    def _diver(self, terms: Terms, seed: int, search_s: float, guide: Bools | None = None) -> Diver:
        return Diver(self._solver, self._problem, terms, seed, guide, search_s, self._settings)

    def _optimum(self, terms: Terms, solution: Solution) -> Optimum:
        return Optimum(
            exports_mw=solution.exports_mw,
            multipliers=-solution.marginal_cost,
            on=solution.on,
            cost=solution.cost + terms.shortfall_price * float(solution.shortfall_mw.sum()),
            shortfall=solution.shortfall_mw > NOISE_MW,
            plan=lambda: assemble_plan(self._inputs, self._problem, solution),
        )
