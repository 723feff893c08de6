"""What an area answers besides, if loops of ties with reactances pass through it."""

import zlib
from collections.abc import Callable

import numpy as np
from google.protobuf.message import Message

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator.physical import market_flows_mw, overloads
from tieline.study import InputError
from tieline.study.meshed import meshed_ties
from tieline.v1.border_pb2 import Answer, CheckTask
from tieline.v1.worker_pb2 import FinishJobRequest, Job

_LENGTH_BYTES = 8


class MeshedTasks:
    """Stands between the coordinator and the tasks that any area answers.

    If the ties meet at one bus, the market flows are zero, and the engine never hears of them.
    Otherwise a state also holds the plan that was validated with it, for a later CheckTask.
    """

    def __init__(self, inputs: AreaInputs, do: Callable[[Job], FinishJobRequest]) -> None:
        self._inputs, self._do = inputs, do
        self._periods = inputs.brief.periods - inputs.brief.from_period
        self._on_ties = len(inputs.brief.ties) * self._periods
        self._size = self._on_ties + len(meshed_ties(inputs.brief)) * self._periods

    def do(self, job: Job) -> FinishJobRequest:
        mesh = self._inputs.mesh
        if job.task.HasField("survey"):
            return _without_solver(Answer(thevenin=mesh.shared_thevenin().flat if mesh else []))
        if mesh is None:
            _resize(job.task, self._size, self._on_ties)
            reply = self._do(job)
            _resize(reply.answer, self._on_ties, self._size)
            return reply
        end = _LENGTH_BYTES + int.from_bytes(job.state[:_LENGTH_BYTES])
        if job.task.HasField("check"):
            return self._check(job.task.check, zlib.decompress(job.state[end:]))
        reply = self._do(Job(task=job.task, state=job.state[_LENGTH_BYTES:end]))
        if reply.plan_json:  # The physics rest on the plan as published, and not on the solver.
            flows_mw = market_flows_mw(self._inputs, self._plan(reply.plan_json))
            reply.answer.exports_mw[self._on_ties :] = flows_mw.ravel().tolist()
        length = len(reply.state).to_bytes(_LENGTH_BYTES)
        reply.state = length + reply.state + zlib.compress(reply.plan_json, level=1)
        return reply

    def _check(self, task: CheckTask, plan_json: bytes) -> FinishJobRequest:
        exports_mw = np.reshape(task.exports_mw, (-1, self._periods))
        found = overloads(
            self._inputs, self._plan(plan_json), exports_mw, np.array(task.margins_mw)
        )
        return _without_solver(Answer(shortfall=found.tolist() if found.any() else []))

    def _plan(self, plan_json: bytes) -> Plan:
        return Plan.from_json(self._inputs.name, self._inputs.brief.periods, plan_json)


def check_bids_suffice(inputs: AreaInputs) -> None:
    """Bids on ties cannot steer market flows, so an integer-only area must have none."""
    if inputs.mesh is not None:
        reason = "has ties with a reactance at several buses, which an engine that only takes bids"
        raise InputError(f"areas/{inputs.name}.json", "network", f"{reason} cannot schedule")


def _without_solver(answer: Answer) -> FinishJobRequest:
    answer.status, answer.no_solver_call = Answer.STATUS_SOLVED, True
    return FinishJobRequest(answer=answer)


def _resize(message: Message, old: int, new: int) -> None:
    """Cut every table short, or fill it up with zeros."""
    for field, value in message.ListFields():
        if field.message_type:
            _resize(value, old, new)
        elif field.is_repeated and field.type == field.TYPE_DOUBLE and len(value) == old:
            value[:] = [*value[:new], *[0.0] * (new - old)]
