"""What-ifs on the same inputs share a model and its first answer, and nothing else."""

import json
from collections.abc import Iterator
from unittest.mock import Mock, patch

import pytest
from tieline.area.model.build import build_problem
from tieline.area.tasks.answers import Tasks
from tieline.area.tasks.recent_models import RecentModels
from tieline.v1.border_pb2 import Answer, Brief, PriceTask, Task, Tie
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.area.tasks.test_responder import PERIODS, terms
from tests.catalogue.handmade import unit_document


@pytest.fixture
def builds() -> Iterator[Mock]:
    with patch("tieline.area.engines.builtin_engine.build_problem", wraps=build_problem) as spy:
        yield spy


def exports_mw(
    models: RecentModels,
    run: str,
    *,
    target_mw: float = 80,
    demand_mw: float = 0,
    limit_mw: float = 80,
    what_if: bool = True,
    base_version: int = 0,
) -> float:
    """The first answer of a new run, in an area with one unit of 100 MW."""
    limits = [limit_mw] * PERIODS
    tie = Tie(name="ab", from_area="a", to_area="b", limit_mw=limits, reverse_limit_mw=limits)
    document = {
        "time_periods": PERIODS,
        "demand": demand_mw,
        "reserves": 0,
        "thermal_generators": {"g": unit_document(20, 100, 10)},
    }
    brief = Brief(run=run, scenario=run, periods=PERIODS, ties=[tie], what_if=what_if)
    brief.base_version = base_version
    inputs = GetInputsResponse(area="a", brief=brief, area_json=json.dumps(document).encode())
    responder = models.responder(inputs)
    reply = responder.answer(
        Job(task=Task(typical_price=10, price=PriceTask(terms=terms(target_mw))))
    )
    models.keep(inputs, responder)
    assert reply.answer.status == Answer.STATUS_SOLVED
    return round(reply.answer.exports_mw[0])


@pytest.mark.parametrize("solver", ["default", "plain"])
def test_a_what_if_on_the_same_inputs_builds_no_model(solver: str, builds: Mock) -> None:
    models = RecentModels(solver)
    assert exports_mw(models, "first") == 80
    assert exports_mw(models, "second", target_mw=30) == 30
    assert builds.call_count == 1


def test_only_the_same_first_task_is_not_solved_again() -> None:
    models = RecentModels("default")
    with patch.object(Tasks, "do", autospec=True, side_effect=Tasks.do) as solves:
        answers = [
            exports_mw(models, f"run {n}", target_mw=mw) for n, mw in enumerate((80, 30, 80))
        ]
    assert answers == [80, 30, 80]
    assert solves.call_count == 2


def test_another_file_or_tie_limit_has_a_model_of_its_own() -> None:
    models = RecentModels("default")
    assert exports_mw(models, "first") == 80
    assert exports_mw(models, "cold", demand_mw=50) == 50
    assert exports_mw(models, "derated", limit_mw=40) == 40


def test_publishing_runs_share_nothing(builds: Mock) -> None:
    models = RecentModels("default")
    for run in "first", "second":
        exports_mw(models, run, what_if=False)
    assert builds.call_count == 2


def test_the_models_of_a_superseded_version_are_let_go(builds: Mock) -> None:
    models = RecentModels("default")
    for run, version in enumerate((1, 2, 1, 2)):
        exports_mw(models, str(run), base_version=version)
    assert builds.call_count == 3  # The late one builds again, and costs the newer one nothing.
