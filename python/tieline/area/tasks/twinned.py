"""The answers of an area with a twin. The twin takes the rounds, and the engine makes the plans."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from copy import deepcopy
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np

from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.twin import Correction, Twin, is_approximate
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.answers import Tasks, round_up, solved
from tieline.area.tasks.plans_only import PlansOnlyTasks, PlanState
from tieline.area.tasks.state import State
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job

log = logging.getLogger(__name__)

_NOISE = 1e-6  # of an area's cost: by so much a plan may beat a true bound, within its tolerances
_LENGTH_BYTES = 8


class Memory(NamedTuple):
    """The state of such an area: the twin's own, the engine's, and the twin's correction."""

    twin: bytes
    engine: bytes
    correction: bytes

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        parts = []
        for _ in cls._fields:
            end = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES])
            parts.append(data[_LENGTH_BYTES:end])
            data = data[end:]
        return cls(*parts)

    def to_bytes(self) -> bytes:
        return b"".join(len(part).to_bytes(_LENGTH_BYTES) + part for part in self)


class _TwinError(Exception):
    """An approximate twin has no answer. That says nothing of the area."""


class TwinnedTasks:
    """Gives each task to the twin or to the engine."""

    def __init__(
        self,
        inputs: AreaInputs,
        engine: Tasks | PlansOnlyTasks,
        base_plan_json: bytes,
        settings: SearchSettings,
    ) -> None:
        self._inputs, self._engine, self._approximate = inputs, engine, is_approximate(inputs)
        self._base_plan_json, self._settings = base_plan_json, settings

    def do(self, job: Job) -> FinishJobRequest:
        task, kind, memory = job.task, job.task.WhichOneof("kind"), Memory.from_bytes(job.state)
        if task.without_twin and kind == "bound" and self._proves_for_engine(task):
            return self._bound_for_engine(task, memory)
        # An approximate twin cannot prove that there is no agreement.
        is_priced = kind in ("appraise", "dispatch")
        if task.without_twin or is_priced or (kind == "certify" and self._approximate):
            reply = self._engine.do(Job(task=task, state=memory.engine))
            reply.answer.plans_only &= task.without_twin
            return _remembering(reply, memory._replace(engine=reply.state))
        try:
            if task.plan.probe:
                return self._probe(task, memory)
            if kind == "plan" or (kind == "confirm" and not memory.twin):
                return _declined(Answer.STATUS_HAS_TWIN)
            if kind == "keep":
                return self._keep(task, memory)
            return (self._by_engine if kind == "confirm" else self._by_twin)(task, memory)
        except _TwinError as error:
            log.exception("the run goes on without the area's twin")
            return _declined(Answer.STATUS_TWIN_FAILED, f"the twin failed: {error.__cause__}")

    def alternatives(self, task: Task) -> Answer.Alternatives.ValueType:
        if task.without_twin:
            return self._engine.alternatives(task)
        return Answer.ALTERNATIVES_UNSPECIFIED if self._approximate else self._twin.alternatives

    def _proves_for_engine(self, task: Task) -> bool:
        takes_bids = isinstance(self._engine, PlansOnlyTasks)
        return takes_bids and not (self._approximate or task.bound.attained_residual)

    def _bound_for_engine(self, task: Task, memory: Memory) -> FinishJobRequest:
        """A relaxation still proves the gap of a run that has had the engine take the rounds."""
        twin = State.from_bytes(self._twins_tasks.do(Job(task=task)).state)
        state = PlanState.from_bytes(memory.engine)
        state = replace(state, bound=twin.bound, bound_multipliers=twin.bound_multipliers)
        reply = solved(state, Answer(residual=round_up(state.residual()), no_solver_call=True))
        reply.answer.plans_only, reply.answer.unproven = True, _beats_bound(state)
        return _remembering(reply, memory._replace(engine=reply.state))

    def _by_twin(self, task: Task, memory: Memory) -> FinishJobRequest:
        with self._corrected(memory):
            reply = self._twins_tasks.do(Job(task=task, state=memory.twin))
        reply.answer.source = Answer.SOURCE_TWIN
        reply.answer.unproven |= self._approximate
        if reply.answer.exports_mw:  # The flows are on the move, so the next plan is a new one.
            memory = memory._replace(engine=b"")
        return _remembering(reply, memory._replace(twin=reply.state))

    def _by_engine(self, task: Task, memory: Memory) -> FinishJobRequest:
        job, twin = Job(task=task, state=memory.engine), State.from_bytes(memory.twin)
        if task.confirm.from_base:
            with self._corrected(memory):
                twin = self._twins_tasks.bounded(task, task.confirm.bound_multipliers, twin)
            memory = memory._replace(twin=twin.to_bytes())
        if task.HasField("expected_residual") and not task.confirm.afresh:
            twin = self._with_plan(task, twin)
        reply = self._engine.beside_twin(job, twin)
        answer, state = reply.answer, State.from_bytes(reply.state)
        answer.source = answer.source or Answer.SOURCE_ENGINE
        answer.unproven = self._approximate or (bool(reply.plan_json) and _beats_bound(state))
        correction = Correction.from_bytes(memory.correction, state.exports_mw.shape)
        if (
            self._approximate and not correction.constant
        ):  # It would show any cost that the twin lacks.
            answer.residual = 0
        return _remembering(reply, memory._replace(engine=reply.state))

    def _with_plan(self, task: Task, twin: State) -> State:
        """The engine is to start from the unit commitment of the twin's alternative."""
        terms = self._twin.terms.for_task(task, twin.bound_multipliers).exact(task)
        found = self._twin.solve(terms, twin.on.astype(np.int8))
        plan = np.frombuffer(found.plan().to_json(), np.uint8)
        return replace(twin, plan=plan, planned_mw=found.exports_mw)

    def _probe(self, task: Task, memory: Memory) -> FinishJobRequest:
        reply = self._by_engine(task, memory)
        reply.answer.relaxed_exports_mw[:] = reply.answer.exports_mw
        found = State.from_bytes(Memory.from_bytes(reply.state).engine)
        with self._corrected(memory) as twin:
            terms = twin.terms.for_task(task, found.bound_multipliers).quadratic(
                task, task.plan.terms
            )
            multipliers = twin.terms.table(reply.answer.multipliers)
            cost = None if reply.answer.shortfall or found.cost == np.inf else found.cost
            twin.learn(terms, found.exports_mw, multipliers, cost)
        return _remembering(reply, memory._replace(correction=twin.correction.to_bytes()))

    def _keep(self, task: Task, memory: Memory) -> FinishJobRequest:
        """An approximate twin cannot judge the old plan until the engine has corrected it."""
        if not task.keep.HasField("terms") and memory.twin:
            return self._by_engine(task, memory)
        twins, engines = deepcopy(task), deepcopy(task)
        twins.ClearField("proposed_prices")
        engines.keep.ClearField("terms")
        priced = self._by_twin(twins, memory)
        if self._approximate or not priced.plan_json:
            priced.answer.status, priced.plan_json = Answer.STATUS_NOT_CONFIRMED, b""
            return priced
        reply = self._by_engine(engines, Memory.from_bytes(priced.state))
        reply.answer.relaxed_exports_mw[:] = priced.answer.relaxed_exports_mw
        reply.answer.multipliers[:] = priced.answer.multipliers
        return reply

    @contextmanager
    def _corrected(self, memory: Memory) -> Iterator[Twin]:
        try:
            twin = self._twin
            twin.correction = Correction.from_bytes(memory.correction, twin.terms.shape)
            yield twin
        except Exception as error:
            if self._approximate:
                raise _TwinError from error
            raise

    @cached_property
    def _twin(self) -> Twin:
        return Twin(self._inputs, self._settings)

    @cached_property
    def _twins_tasks(self) -> Tasks:
        published = None if self._approximate else self._inputs.as_published()
        prover = Twin(published, self._settings) if published else None
        return Tasks(self._inputs, self._twin, self._base_plan_json, prover)


def _beats_bound(state: State) -> bool:
    """A plan may lean on the validator's tolerance, even in an area that has no costs."""
    leeway = TOLERANCE_MW * np.abs(state.bound_multipliers).sum()
    return bool(state.residual() < -_NOISE * abs(state.cost) - leeway)


def _remembering(reply: FinishJobRequest, memory: Memory) -> FinishJobRequest:
    reply.state = memory.to_bytes()
    return reply


def _declined(status: Answer.Status.ValueType, failure: str = "") -> FinishJobRequest:
    return FinishJobRequest(
        answer=Answer(status=status, source=Answer.SOURCE_TWIN), failure=failure
    )
