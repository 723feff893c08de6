"""The answers of a slow area between two calls to its solver.

A plan leaves each running unit a band of outputs, within its limits and its ramps. Tieline moves
them there, at the costs in the area's file. It switches no unit, and proves no bound.
"""

from functools import cached_property

import numpy as np

from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.answers import Tasks, moved
from tieline.area.tasks.state import State
from tieline.common.engine_error import EngineError
from tieline.solvers.backed import BackedDispatcher
from tieline.solvers.relaxation import Solver
from tieline.v1.worker_pb2 import FinishJobRequest, Job


def has_band(inputs: AreaInputs) -> bool:
    """An operator's own model may cost or limit its units in ways that we cannot see."""
    return not inputs.own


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
        self._kind = kind

    def do(self, job: Job) -> FinishJobRequest:
        task, kind = job.task, job.task.WhichOneof("kind")
        if kind not in ("price", "fix", "settle", "confirm") or not job.state:
            raise EngineError("the coordinator sent a task that no plan's band can answer")
        state = self._kind.blank(self._engine.decisions, *self._terms.shape).or_from(job.state)
        self._terms = reader = self._engine.terms.for_task(task, state.bound_multipliers)
        confirms = kind == "confirm"
        terms = (
            reader.exact(task) if confirms else reader.quadratic(task, getattr(task, kind).terms)
        )
        found = self._engine.solve(terms, state.on.astype(np.int8))
        if confirms:  # An engine is asked for its prices by way of its plan.
            reply = self._validated(task, state, found, remember=self._kind is not State)
        else:
            reply = moved(state, found)
        reply.answer.no_solver_call, reply.answer.plans_only = True, self._kind is not State
        return reply
