"""An area's side of the steps that keep load from being shed for the sake of a final level.

engines/shedding_first.py has the rule, and internal/method/steps.go the coordinator's side. What
the area sheds with free levels never leaves it. That goes from state to state, so any worker can
take the next call.
"""

import json
from collections.abc import Callable
from dataclasses import replace
from functools import cached_property

import numpy as np

from tieline.area.engines.shedding_first import can_shed, caps_of, has_levels, sheds
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Caps
from tieline.area.model.plan import Plan
from tieline.common.engine_error import EngineError
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job

Do = Callable[[Job], FinishJobRequest]

# A tie's two ends agree only to a tolerance, so the caps themselves may leave no common flow.
_ROOM_MW = 0.1
# The published prices are marginal costs under the area's own files, which have no caps.
_PRICING_KINDS = "appraise", "dispatch", "note"


class SheddingSteps:
    """Gives each job to a solver that has the problem of its step."""

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs = inputs
        self._later: tuple[tuple[int, bytes], Do] | None = None  # by its step and caps

    def do(self, job: Job, usual: Do, doer_for: Callable[[AreaInputs], Do]) -> FinishJobRequest:
        if job.task.step in (Task.STEP_FREE_LEVELS, Task.STEP_CAPPED_SHEDDING):
            reply, wanted = self._do_later(job, usual, doer_for), Task.STEP_UNSPECIFIED
        else:
            reply = usual(job)
            wanted = self._wanted_step(job.task, reply)
        reply.answer.wanted_step = wanted
        return reply

    @cached_property
    def has_levels(self) -> bool:
        return self._inputs.levels_give_way and has_levels(self._inputs)

    def _wanted_step(self, task: Task, reply: FinishJobRequest) -> Task.Step.ValueType:
        """Unless some area has levels, nothing shows whether this one sheds."""
        has_failed = reply.answer.status == Answer.STATUS_SOLVER_FAILED
        is_asked = task.step == Task.STEP_PRICED_LEVELS
        if has_failed or not (is_asked or self.has_levels):
            return Task.STEP_UNSPECIFIED
        if reply.plan_json and self._can_shed and sheds(self._inputs, self._plan(reply.plan_json)):
            return Task.STEP_FREE_LEVELS
        # A relaxed answer that sheds has asked already.
        return reply.answer.wanted_step or (
            Task.STEP_UNSPECIFIED if is_asked else Task.STEP_PRICED_LEVELS
        )

    def _do_later(
        self, job: Job, usual: Do, doer_for: Callable[[AreaInputs], Do]
    ) -> FinishJobRequest:
        if not self._inputs.levels_give_way:
            return usual(job)
        made_in, caps, state = job.state.split(b"\n", 2) if job.state else (b"", b"", b"")
        own_step = b"%d" % (step := job.task.step)
        job = Job(task=job.task, state=state if made_in == own_step else b"")
        if step == Task.STEP_FREE_LEVELS:
            reply = (self._doer(step, b"", doer_for) if self.has_levels else usual)(job)
            caps = self._caps_in(reply.plan_json) if reply.plan_json else b""
        elif not self._can_shed or job.task.WhichOneof("kind") in _PRICING_KINDS:
            reply = usual(job)
        elif caps:
            job.task.ClearField("proposed_prices")
            reply = self._doer(step, caps, doer_for)(job)
            reply.answer.ClearField("end_prices")
        else:
            raise EngineError("the coordinator sent a task that leads back to no plan to cap by")
        reply.state = b"\n".join((own_step, caps, reply.state))
        return reply

    def _doer(self, step: int, caps: bytes, doer_for: Callable[[AreaInputs], Do]) -> Do:
        if self._later is None or self._later[0] != (step, caps):
            is_free = step == Task.STEP_FREE_LEVELS
            inputs = replace(self._inputs, ignores_levels=is_free, caps=_read(caps))
            self._later = (step, caps), doer_for(inputs)
        return self._later[1]

    def _caps_in(self, plan_json: bytes) -> bytes:
        caps = caps_of(self._inputs, self._plan(plan_json), _ROOM_MW)
        return json.dumps(caps, default=np.ndarray.tolist).encode()

    def _plan(self, plan_json: bytes) -> Plan:
        return Plan.from_json(self._inputs.name, self._inputs.brief.periods, plan_json)

    @cached_property
    def _can_shed(self) -> bool:
        return can_shed(self._inputs)


def _read(caps: bytes) -> Caps | None:
    if not caps:
        return None
    mw, series = json.loads(caps)
    return Caps(np.array(mw), {name: np.array(row) for name, row in series.items()})
