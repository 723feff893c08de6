"""What an area answers besides, if loops of ties with reactances pass through it."""

import zlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
from google.protobuf.message import Message

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.joint_dispatch import noted
from tieline.area.validator.physical import market_flows_mw, overloads
from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.study import AreaFile, InputError
from tieline.study.joined import shares_equivalent
from tieline.study.meshed import meshed_ties, needs_outside
from tieline.v1.border_pb2 import Answer, CheckTask
from tieline.v1.worker_pb2 import FinishJobRequest, Job

_LENGTH_BYTES = 8


def survey(inputs: AreaInputs) -> FinishJobRequest:
    """The gateway has the last word on the consent."""
    mesh, content = inputs.mesh, inputs.content
    answer = Answer(
        thevenin=mesh.shared_thevenin().flat if mesh else [],
        needs_outside=needs_outside(inputs.network, inputs.brief),
        shares_equivalent=shares_equivalent(content),
    )
    if isinstance(content, AreaFile) and content.network and content.network.lines:
        answer.base_mva = content.network.base_mva or 0
    return _without_solver(answer)


class MeshedTasks:
    """Stands between the coordinator and the tasks that any area answers.

    The engine never hears of the phase shifters' part of the market flows, nor of the rest if the
    ties meet at one bus, where that is zero. A state also holds the plan that was validated with
    it, for a later CheckTask or NoteTask.
    """

    def __init__(self, inputs: AreaInputs, do: Callable[[Job], FinishJobRequest]) -> None:
        brief = inputs.brief
        if needs_outside(inputs.network, brief) and not brief.HasField("outside"):
            raise EngineError("the coordinator sent no outside equivalent for the contingencies")
        self._inputs, self._do = inputs, do
        self._periods = brief.periods - brief.from_period
        self._on_ties = len(brief.ties) * self._periods
        self._shifted_mw = np.pad(inputs.shifters_flows_mw.ravel(), (self._on_ties, 0))
        self._engines_size = len(self._shifted_mw) if inputs.mesh else self._on_ties

    def do(self, job: Job) -> FinishJobRequest:
        end = _LENGTH_BYTES + int.from_bytes(job.state[:_LENGTH_BYTES])
        if job.task.HasField("check"):
            return self._check(job.task.check, zlib.decompress(job.state[end:]))
        do = self._do
        if job.task.HasField("note"):
            do = partial(noted, self._inputs, zlib.decompress(job.state[end:]))
        job, size = Job(task=job.task, state=job.state[_LENGTH_BYTES:end]), len(self._shifted_mw)
        if (asked := job.task.alternative).multipliers:  # Its residual counts their part too.
            change = np.subtract(asked.multipliers, asked.bound_multipliers)
            job.task.expected_residual -= float(change @ self._shifted_mw)
        _shift(job.task, -self._shifted_mw)
        certify, unseen = job.task.certify, slice(self._engines_size, None)
        unseen_excess_mw = -float(np.dot(certify.direction[unseen], certify.targets_mw[unseen]))
        _resize(job.task, size, self._engines_size)
        if response := job.task.fix.descent.response:  # Each triangle begins with the ties' rows.
            rows = self._engines_size // self._periods
            triangles = np.reshape(response, (self._periods, -1))
            response[:] = triangles[:, : rows * (rows + 1) // 2].ravel().tolist()
        reply = do(job)
        reply.answer.excess_mw += unseen_excess_mw
        _resize(reply.answer, self._engines_size, size)
        if reply.plan_json and self._inputs.mesh:  # The physics rest on the plan as published.
            flows_mw = market_flows_mw(self._inputs, self._plan(reply.plan_json))
            reply.answer.exports_mw[self._on_ties :] = flows_mw.ravel().tolist()
        _shift(reply.answer, self._shifted_mw)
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
    if meshed_ties(inputs.brief) and inputs.mesh is not None:
        reason = "has ties with a reactance at several buses, which an engine that only takes bids"
        raise InputError(f"areas/{inputs.name}.json", "network", f"{reason} cannot schedule")


def _without_solver(answer: Answer) -> FinishJobRequest:
    answer.status, answer.no_solver_call = Answer.STATUS_SOLVED, True
    return FinishJobRequest(answer=answer)


def _resize(message: Message, old: int, new: int) -> None:
    """Cut every table short, or fill it up with zeros."""
    for _, table in _tables(message, old) if old != new else ():
        table[:] = [*table[:new], *[0.0] * (new - old)]


def _shift(message: Message, by_mw: Floats) -> None:
    """Add to every table of exports."""
    for name, table in _tables(message, len(by_mw)) if by_mw.any() else ():
        if name.endswith("_mw"):
            table[:] = (by_mw + table).tolist()


def _tables(message: Message, size: int) -> Iterator[tuple[str, Any]]:
    """Yield the lists of so many numbers at any depth, each after its field's name."""
    for field, value in message.ListFields():
        if field.message_type:
            for part in value if field.is_repeated else [value]:
                yield from _tables(part, size)
        elif field.is_repeated and field.type == field.TYPE_DOUBLE and len(value) == size:
            yield field.name, value
