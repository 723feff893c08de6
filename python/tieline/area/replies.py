"""What a worker hands in."""

from dataclasses import replace
from decimal import ROUND_CEILING, Context

import numpy as np

from tieline.area.inputs import AreaInputs
from tieline.area.plan import Plan
from tieline.area.standing import standing_plan
from tieline.area.state import State
from tieline.area.validator import validate
from tieline.arrays import Floats
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest


def solved(state: State, answer: Answer) -> FinishJobRequest:
    answer.status = Answer.STATUS_SOLVED
    return FinishJobRequest(answer=answer, state=state.to_bytes())


def confirmed(
    inputs: AreaInputs,
    plan: Plan,
    state: State,
    offer: FinishJobRequest,
    otherwise: Answer.Status.ValueType,
) -> FinishJobRequest:
    """Add the plan to the offer of its exports, if the validator accepts it."""
    verdict = validate(inputs, plan)
    if verdict.violations or verdict.cost is None:
        offer.answer.status = otherwise
        offer.failure = "\n".join(map(str, verdict.violations))
        return offer
    # The validator's cost, not the solver's: the bound must hold for the plan as published.
    exports_mw = np.reshape(offer.answer.exports_mw, state.exports_mw.shape)
    state = replace(state, cost=verdict.cost, exports_mw=exports_mw)
    offer.answer.residual = round_up(state.residual())
    offer.plan_json = plan.to_json()
    return offer


def kept(
    inputs: AreaInputs, task: Task, state: State, targets_mw: Floats, base_plan_json: bytes
) -> FinishJobRequest:
    """Confirm the base version's plan if it still stands. The state must have a bound."""
    reply = solved(state, Answer(exports_mw=task.targets_mw, multipliers=task.multipliers))
    if standing := standing_plan(inputs, targets_mw):
        cost, exports_mw = standing
        reply.answer.exports_mw[:] = exports_mw.ravel().tolist()
        reply.answer.residual = round_up(
            replace(state, cost=cost, exports_mw=targets_mw).residual()
        )
        reply.plan_json = base_plan_json
    else:
        reply.answer.status = Answer.STATUS_NOT_CONFIRMED
    return reply


def round_up(residual: float) -> float:
    """Round up to two digits, which keeps the gap bound valid and hides the exact costs."""
    return float(Context(2, ROUND_CEILING).create_decimal(max(residual, 0.0)))
