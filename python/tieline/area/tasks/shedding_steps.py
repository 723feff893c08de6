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
from tieline.area.model.level_price import Caps, PutsSheddingFirst, level_price
from tieline.area.model.plan import Plan
from tieline.area.tasks.answers import round_up
from tieline.area.validator import validate
from tieline.common.engine_error import EngineError
from tieline.study import OwnFile
from tieline.study.statements import stated_shedding_price
from tieline.study.times import hours
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job

Do = Callable[[Job], FinishJobRequest]

_SCARCITY_PER_MWH = 900  # as border.proto has it
# In the step with dear shedding, a MWh of it costs so much more than a level's usual price.
# Behind a line, it may take many MWh from a store to serve one.
_PREMIUM_IN_LEVEL_PRICES, _PREMIUM_BEHIND_LINES = 10, 100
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
        if not self._inputs.levels_give_way:
            return usual(job)
        if (step := job.task.step) == Task.STEP_UNSPECIFIED:
            reply = usual(job)
            if reply.answer.status != Answer.STATUS_SOLVER_FAILED:
                reply.answer.steps, reply.answer.has_levels = self._steps, self.has_levels
            return self._completed(job.task, reply)
        made_in, caps, state = job.state.split(b"\n", 2) if job.state else (b"", b"", b"")
        own_step = b"%d" % step
        job = Job(task=job.task, state=state if made_in == own_step else b"")
        caps = caps if step == Task.STEP_CAPPED_SHEDDING else b""
        if step == Task.STEP_FREE_LEVELS:
            reply = (self._doer(step, b"", doer_for) if self.has_levels else usual)(job)
            caps = self._caps_in(reply.plan_json) if reply.plan_json else b""
        elif not self._steps or job.task.WhichOneof("kind") in _PRICING_KINDS:
            reply = usual(job)
        elif caps or step == Task.STEP_DEAR_SHEDDING:
            job.task.ClearField("proposed_prices")
            reply = self._doer(step, caps, doer_for)(job)
            reply.answer.ClearField("end_prices")
            reply = reply if caps else self._completed(job.task, reply)
        else:
            raise EngineError("the coordinator sent a task that leads back to no plan to cap by")
        reply.state = b"\n".join((own_step, caps, reply.state))
        return reply

    def _completed(self, task: Task, reply: FinishJobRequest) -> FinishJobRequest:
        """No step may follow, so the area does what it can alone."""
        if reply.plan_json and self._steps and self.has_levels and not task.plan.exploring:
            inputs, plan = self._inputs, self._plan(reply.plan_json)
            if (better := with_least_shedding(inputs, plan)) is not plan:
                # It may have run a unit that is dearer than shedding, which the gap must count.
                paid, first = validate(inputs, better).paid_cost, validate(inputs, plan).cost
                if (dearer := (paid or 0) - (first or 0)) > 0:
                    reply.answer.residual = round_up(reply.answer.residual + dearer)
                reply.plan_json = better.to_json()
        return reply

    def _doer(self, step: int, caps: bytes, doer_for: Callable[[AreaInputs], Do]) -> Do:
        if self._later is None or self._later[0] != (step, caps):
            is_free = step == Task.STEP_FREE_LEVELS
            inputs = replace(self._inputs, ignores_levels=is_free, caps=_read(caps))
            if step == Task.STEP_DEAR_SHEDDING:
                usual = level_price((), inputs.past.typical_per_mwh) or _SCARCITY_PER_MWH
                _, has_lines = _shedding_price_and_lines(self._inputs)
                factor = _PREMIUM_BEHIND_LINES if has_lines else _PREMIUM_IN_LEVEL_PRICES
                inputs = inputs.with_dearer_shedding(factor * usual)
            self._later = (step, caps), doer_for(inputs)
        return self._later[1]

    def _caps_in(self, plan_json: bytes) -> bytes:
        caps = caps_of(self._inputs, self._plan(plan_json), _ROOM_MW)
        return json.dumps(caps, default=np.ndarray.tolist).encode()

    def _plan(self, plan_json: bytes) -> Plan:
        return Plan.from_json(self._inputs.name, self._inputs.brief.periods, plan_json)

    @cached_property
    def has_levels(self) -> bool:
        return has_levels(self._inputs)

    @cached_property
    def _steps(self) -> Answer.Steps.ValueType:
        """Behind a line, shedding may barely move the end prices. With a reactance they come from
        the joint dispatch, which may leave them unknown."""
        per_mwh, has_lines = _shedding_price_and_lines(self._inputs)
        if per_mwh == math.inf:
            return Answer.STEPS_UNSPECIFIED
        is_joined = any(tie.reactance for tie in self._inputs.brief.ties)
        shows = round(per_mwh) >= _SCARCITY_PER_MWH and not (has_lines or is_joined)
        return Answer.STEPS_AT_SCARCITY if shows else Answer.STEPS_ALWAYS


def _shedding_price_and_lines(inputs: AreaInputs) -> tuple[float, bool]:
    """The least for a MWh, and whether the area has more than one bus."""
    if not isinstance(content := inputs.content, OwnFile):
        price = content.shedding_price
        return math.inf if price is None else price / hours(inputs.brief), bool(content.network)
    if isinstance(solver := inputs.own_solver(), PutsSheddingFirst):
        return solver.least_shedding_price(), solver.has_network
    return stated_shedding_price(content.document), solver.has_network


def _read(caps: bytes) -> Caps | None:
    if not caps:
        return None
    mw, series = json.loads(caps)
    return Caps(np.array(mw), {name: np.array(row) for name, row in series.items()})
