"""The answers of a slow area between two calls to its solver.

A plan leaves each running unit a band of outputs, within its limits and its ramps. Tieline moves
them there, at the costs in the area's file. It switches no unit, and proves no bound.

An engine that proves none either has only an estimate of it. In a large fleet, the band's best
dispatch at the prices gives that about as well as another call would.
"""

from functools import cached_property

import numpy as np

from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.answers import Tasks, moved, round_up, solved
from tieline.area.tasks.state import State
from tieline.common.engine_error import EngineError
from tieline.solvers.backed import BackedDispatcher
from tieline.solvers.relaxation import Solver, prices_only
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job


def has_band(inputs: AreaInputs) -> bool:
    """An operator's own model may cost or limit its units in ways that we cannot see."""
    return not inputs.own


def band_estimates(inputs: AreaInputs, settings: SearchSettings) -> bool:
    """Among few units, one that the plan has left off can be worth much at the prices alone."""
    return has_band(inputs) and len(inputs.file.thermal_generators) >= settings.large_fleet_units


class _Dispatch(BuiltinEngine):
    """It shares nothing with the area's solver, whichever that is."""

    @cached_property
    def _searcher(self) -> Solver:
        return BackedDispatcher(self._problem)


class BandTasks(Tasks):
    """Answers the tasks that are `in_band`."""

    def __init__(self, inputs: AreaInputs, kind: type[State], settings: SearchSettings) -> None:
        """The states are of the kind that the area's solver leaves."""
        super().__init__(inputs, _Dispatch(inputs, "default", settings), b"")
        self._kind, self._answered = kind, ["price", "fix", "settle", "confirm"]
        if band_estimates(inputs, settings):
            self._answered.append("bound")

    def do(self, job: Job) -> FinishJobRequest:
        task, kind = job.task, job.task.WhichOneof("kind") or ""
        if kind not in self._answered or not job.state:
            raise EngineError("the coordinator sent a task that no plan's band can answer")
        state = self._kind.blank(self._engine.decisions, *self._terms.shape).or_from(job.state)
        self._terms = self._engine.terms.for_task(task, state.bound_multipliers)
        reply = self._estimate(task, state) if kind == "bound" else self._follow(task, kind, state)
        reply.answer.no_solver_call, reply.answer.plans_only = True, self._kind is not State
        return reply

    def _follow(self, task: Task, kind: str, state: State) -> FinishJobRequest:
        on = state.on.astype(np.int8)
        if kind == "confirm":  # An engine is asked for its prices by way of its plan.
            found = self._engine.solve(self._terms.exact(task), on)
            return self._validated(task, state, found, remember=self._kind is not State)
        terms = self._terms.quadratic(task, getattr(task, kind).terms)
        return moved(state, self._engine.solve(terms, on))

    def _estimate(self, task: Task, state: State) -> FinishJobRequest:
        multipliers = self._terms.table(task.bound.multipliers)
        prices = prices_only(multipliers, self._terms.shortfall_price(task))
        best = self._engine.solve(prices, state.on.astype(np.int8))
        value = best.cost + float(np.vdot(multipliers, best.exports_mw))
        state = state.with_estimate(multipliers, value)
        answer = Answer(residual=round_up(state.residual()), unproven=True, estimated=True)
        return solved(state, answer)
