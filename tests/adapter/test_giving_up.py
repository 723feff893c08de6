"""A solver that returns None proves nothing once it has shown the opposite."""

from pathlib import Path

import pytest
from tieline.adapter import Request, Solution
from tieline.area.tasks.responder import Responder
from tieline.study import load_study
from tieline.v1.border_pb2 import Answer, BoundTask, PlanTask, QuoteTask, Task, Terms
from tieline.v1.worker_pb2 import GetInputsResponse, Job
from valley import Valley

from tests.adapter.example import example_study

TERMS = Terms(
    targets_mw=[0] * 16, multipliers=[-60] * 16, tie_weights=[1] * 16, net_weights=[0] * 8
)
QUOTE = Task(quote=QuoteTask(targets_mw=[0] * 16))
BOUND = Task(bound=BoundTask(multipliers=[-60] * 16))
PLAN = Task(typical_price=55, plan=PlanTask(terms=TERMS, premiums=[0] * 16))
LOW_BOUND = Task(bound=BoundTask(multipliers=[0] * 16))


def responder(folder: Path, **changes: float) -> Responder:
    study = load_study(example_study(folder, **changes))
    files = {"brief": study.brief("valley"), "area_json": study.area_json["valley"]}
    return Responder(GetInputsResponse(area="valley", **files), "valley:Valley")  # type: ignore[arg-type]


@pytest.mark.parametrize("same_worker", [True, False])
@pytest.mark.parametrize(
    ("before", "task", "status"),
    [
        ([], QUOTE, Answer.STATUS_INFEASIBLE),
        ([QUOTE], QUOTE, Answer.STATUS_SOLVER_FAILED),
        ([QUOTE, BOUND], BOUND, Answer.STATUS_SOLVER_FAILED),
    ],
)
def test_giving_up_after_a_solution_is_only_a_failure(
    before: list[Task],
    task: Task,
    status: int,
    same_worker: bool,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    worker, state, solve = responder(tmp_path), b"", Valley.solve
    for earlier in before:
        state = worker.answer(Job(task=earlier, state=state)).state
    monkeypatch.setattr(
        Valley, "solve", lambda self, r: solve(self, r) if task is BOUND and not r.whole else None
    )
    worker = worker if same_worker else responder(tmp_path)
    assert worker.answer(Job(task=task, state=state)).answer.status == status


@pytest.mark.parametrize(
    ("can_relax", "task", "whole"),
    [(True, QUOTE, False), (True, LOW_BOUND, True), (False, PLAN, True)],
    ids=["the first solve", "the first whole solve", "the first bids"],
)
def test_giving_up_once_before_any_such_solution_proves_nothing_either(
    can_relax: bool, task: Task, whole: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    solve, given_up = Valley.solve, list[Request]()

    def give_up_once(self: Valley, request: Request) -> Solution | None:
        if request.whole == whole and not given_up:
            given_up.append(request)
            return None
        return solve(self, request)

    monkeypatch.setattr(Valley, "can_relax", can_relax)
    monkeypatch.setattr(Valley, "solve", give_up_once)
    worker = responder(tmp_path, demand_mw=300)  # It needs a fraction of the gas plant.
    assert worker.answer(Job(task=task)).answer.status == Answer.STATUS_SOLVED
    assert given_up
