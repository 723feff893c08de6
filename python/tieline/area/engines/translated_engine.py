"""The built-in solver, for an area whose own format it can express."""

import logging
from dataclasses import replace

import numpy as np

from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.engine import Engine
from tieline.area.engines.own.engine import OwnEngine
from tieline.area.engines.own.model import plan_of_series
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.model.build import tie_end
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.model.translation import (
    Translates,
    Translation,
    UntranslatableError,
)
from tieline.common import solver_interface
from tieline.common.arrays import Bools
from tieline.solvers.components import can_keep_rules, conflict_in
from tieline.solvers.problem import AreaProblem, InfeasibleAreaError, MarketFlows
from tieline.solvers.relaxation import Solution
from tieline.study.own_file import OwnFile, find_solver

log = logging.getLogger(__name__)


def engine_for_own_file(inputs: AreaInputs, settings: SearchSettings) -> Engine:
    """Return the built-in engine if it can stand in, and otherwise the area's own."""
    assert isinstance(inputs.content, OwnFile)
    may_translate = issubclass(find_solver(inputs.content.solver), Translates)
    if may_translate and isinstance(own := inputs.own_solver(), Translates):
        try:
            return TranslatedEngine(inputs, own, own.translation(), settings)
        except UntranslatableError as error:
            log.info("the area's own solver takes this run, because %s", error)
    return OwnEngine(inputs)


def translated_problem(inputs: AreaInputs, translation: Translation) -> AreaProblem:
    """With the run's ties, and their market flows."""
    problem = translation.problem([tie_end(inputs, tie) for tie in inputs.brief.ties])
    if not (inputs.mesh and inputs.network):
        return problem
    order = [translation.buses[bus] for bus in inputs.network.load_share]
    by_bus, by_tie = inputs.mesh.factors(problem.load_share[order], len(problem.ties))
    return replace(problem, market_flows=MarketFlows(by_bus[:, np.argsort(order)], by_tie))


class TranslatedEngine(BuiltinEngine):
    """Its plans are in the area's own format, and the area's own rules check them."""

    def __init__(
        self,
        inputs: AreaInputs,
        own: solver_interface.Engine,
        translation: Translation,
        settings: SearchSettings,
    ) -> None:
        self._own, self._translation = own, translation
        super().__init__(inputs, "default", settings)
        if not self.terms.has_own_price:
            self.terms.own_price, self.terms.has_own_price = own.typical_price, True

    def base_commitment(self) -> Bools | None:
        if (base := self._inputs.base) is None:
            return None
        on = np.zeros((self.decisions, self._problem.periods), bool)
        for row, unit, status in zip(on, self._problem.units, self._own.decisions, strict=True):
            was_on = base.series.get(status, row)[-len(row) :] > 0.5
            row[:] = (was_on | unit.must_be_on) & ~unit.must_be_off
        return on

    def _build(self) -> AreaProblem:
        inputs, problem = self._inputs, translated_problem(self._inputs, self._translation)
        if not can_keep_rules(problem.components, problem.periods):
            raise InfeasibleAreaError(
                conflict_in(problem.components[0], problem.periods, inputs.brief.from_period)
                or "its stores, links, ramps or budgets cannot keep their limits"
            )
        return problem

    def _plan(self, solution: Solution) -> Plan:
        ties = self._problem.ties
        series = self._translation.series(ties, solution)
        return plan_of_series(self._inputs, solution.exports_mw[: len(ties)], series)
