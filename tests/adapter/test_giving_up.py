"""A solver that returns None proves nothing once it has shown the opposite."""

from pathlib import Path

import pytest
from tieline.area.tasks.responder import Responder
from tieline.study import load_study
from tieline.v1.border_pb2 import Answer, BoundTask, QuoteTask, Task
from tieline.v1.worker_pb2 import GetInputsResponse, Job
from valley import Valley

from tests.adapter.example import example_study

QUOTE = Task(quote=QuoteTask(targets_mw=[0] * 16))
BOUND = Task(bound=BoundTask(multipliers=[-60] * 16))


def responder(folder: Path) -> Responder:
    study = load_study(example_study(folder))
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
