"""An area's side of the steps that keep load from being shed for the sake of a final level.

engines/shedding_first.py has the rule, and internal/method/steps.go the coordinator's side. What
the area sheds with free levels never leaves it. That goes from state to state, so any worker can
take the next call.
"""

import json
import math
from collections.abc import Callable
from dataclasses import replace
from functools import cached_property

import numpy as np

from tieline.area.engines.shedding_first import caps_of, has_levels, with_least_shedding
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Caps, PutsSheddingFirst
from tieline.area.model.plan import Plan
from tieline.area.tasks.answers import round_up
from tieline.area.validator import validate
from tieline.common.engine_error import EngineError
from tieline.study.times import hours
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job

Do = Callable[[Job], FinishJobRequest]

_SCARCITY_PER_MWH = 900  # as border.proto has it
# A tie's two ends agree only to a tolerance, so the caps themselves may leave no common flow.
_ROOM_MW = 0.1
# The published prices are marginal costs under the area's own files, which have no caps.
_PRICING_KINDS = "appraise", "dispatch", "note"


class SheddingSteps:
    """Gives each job to a solver that has the problem of its step."""

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs = inputs
        self._later: tuple[bytes, Do] | None = None  # by its caps, which free levels have none of

    def do(self, job: Job, usual: Do, doer_for: Callable[[AreaInputs], Do]) -> FinishJobRequest:
        if not self._inputs.levels_give_way:
            return usual(job)
        if job.task.step == Task.STEP_UNSPECIFIED:
            return self._completed(job.task, usual(job))
        step, caps, state = job.state.split(b"\n", 2) if job.state else (b"", b"", b"")
        own_step = b"%d" % job.task.step
        job = Job(task=job.task, state=state if step == own_step else b"")
        if job.task.step == Task.STEP_FREE_LEVELS:
            reply = (self._doer(b"", doer_for) if self._has_levels else usual)(job)
            caps = self._caps_in(reply.plan_json) if reply.plan_json else b""
        elif not self._steps or job.task.WhichOneof("kind") in _PRICING_KINDS:
            reply = usual(job)
        elif caps:
            job.task.ClearField("proposed_prices")
            reply = self._doer(caps, doer_for)(job)
            reply.answer.ClearField("end_prices")
        else:
            raise EngineError("the coordinator sent a task that leads back to no plan to cap by")
        reply.state = b"\n".join((own_step, caps, reply.state))
        return reply

    def _completed(self, task: Task, reply: FinishJobRequest) -> FinishJobRequest:
        """Shedding behind a congested line shows in no end price, so it may start no later step.
        The area does what it can about that alone."""
        if not reply.plan_json:
            return reply
        reply.answer.steps, reply.answer.has_levels = self._steps, self._has_levels
        # An own format's later steps may be too slow to count on.
        is_alone = self._inputs.own or not self._starts_steps(reply.answer)
        if self._steps and self._has_levels and is_alone and not task.plan.exploring:
            inputs, plan = self._inputs, self._plan(reply.plan_json)
            if (better := with_least_shedding(inputs, plan)) is not plan:
                # It may have run a unit that is dearer than shedding, which the gap must count.
                paid, first = validate(inputs, better).paid_cost, validate(inputs, plan).cost
                if (dearer := (paid or 0) - (first or 0)) > 0:
                    reply.answer.residual = round_up(reply.answer.residual + dearer)
                reply.plan_json = better.to_json()
        return reply

    def _starts_steps(self, answer: Answer) -> bool:
        least = _SCARCITY_PER_MWH * hours(self._inputs.brief)
        return answer.steps == Answer.STEPS_ALWAYS or any(p >= least for p in answer.end_prices)

    def _doer(self, caps: bytes, doer_for: Callable[[AreaInputs], Do]) -> Do:
        if self._later is None or self._later[0] != caps:
            inputs = replace(self._inputs, ignores_levels=not caps, caps=_read(caps))
            self._later = caps, doer_for(inputs)
        return self._later[1]

    def _caps_in(self, plan_json: bytes) -> bytes:
        caps = caps_of(self._inputs, self._plan(plan_json), _ROOM_MW)
        return json.dumps(caps, default=np.ndarray.tolist).encode()

    def _plan(self, plan_json: bytes) -> Plan:
        return Plan.from_json(self._inputs.name, self._inputs.brief.periods, plan_json)

    @cached_property
    def _has_levels(self) -> bool:
        return has_levels(self._inputs)

    @cached_property
    def _steps(self) -> Answer.Steps.ValueType:
        inputs, price = self._inputs, math.inf
        if inputs.own and isinstance(solver := inputs.own_solver(), PutsSheddingFirst):
            price = solver.least_shedding_price()
        elif not inputs.own and inputs.file.shedding_price is not None:
            price = inputs.file.shedding_price / hours(inputs.brief)
        if price == math.inf:
            return Answer.STEPS_UNSPECIFIED
        is_cheap = round(price) < _SCARCITY_PER_MWH
        return Answer.STEPS_ALWAYS if is_cheap else Answer.STEPS_AT_SCARCITY


def _read(caps: bytes) -> Caps | None:
    if not caps:
        return None
    mw, series = json.loads(caps)
    return Caps(np.array(mw), {name: np.array(row) for name, row in series.items()})
