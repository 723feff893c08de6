"""No task of the wrong size reaches a solver, whose compiled code checks no index."""

from copy import deepcopy

import pytest
from tieline.area.tasks.state import State
from tieline.v1.border_pb2 import Answer, FixTask, PriceTask, Task
from tieline.v1.worker_pb2 import Job

from tests.area.tasks.test_responder import PERIODS, responder, terms


def lists(message, path=()):
    for field in message.fields:
        if field.message_type:
            yield from lists(field.message_type, (*path, field.name))
        elif field.is_repeated:
            yield ".".join([*path, field.name])


def part(task, path):
    for name in path.split("."):
        task = getattr(task, name)
    return task


@pytest.mark.parametrize("path", [*lists(Task.DESCRIPTOR)])
def test_every_list_of_every_task_is_checked(path):
    whole, kind = Task(), path.partition(".")[0]
    for each in (each for each in lists(Task.DESCRIPTOR) if each.startswith(kind)):
        part(whole, each).extend([1] * PERIODS * (1 + each.endswith("edges_mw")))
    faulty = [[1], [1] * (PERIODS + 1), [float("inf")] * len(part(whole, path))]
    for numbers in [[PERIODS]] if path.endswith("_periods") else faulty:
        part(task := deepcopy(whole), path)[:] = numbers
        reply = responder().answer(Job(task=task))
        assert reply.answer.status == Answer.STATUS_SOLVER_FAILED
        assert f"the coordinator sent a task whose {path} has" in reply.failure


def test_a_task_without_its_terms_is_not_tried():
    assert "fix.terms" in responder().answer(Job(task=Task(fix=FixTask(share=1)))).failure


def test_a_task_cannot_continue_from_the_state_of_other_periods():
    job = Job(task=Task(price=PriceTask(terms=terms(50))), state=State.blank(1, 1, 1).to_bytes())
    assert "another brief" in responder().answer(job).failure
