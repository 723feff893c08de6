"""No plan is confirmed that a solver returned at its time limit with a wide or unknown gap."""

import json
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harbour import Harbour
from tieline.adapter import Call, OutOfTimeError, Request, Result, Solution
from tieline.adapter.search import Search
from tieline.area.engines import patience
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.own.conformance import examine
from tieline.area.engines.patience import Attempt
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.responder import Responder
from tieline.area.tasks.state import State
from tieline.study import load_study
from tieline.v1.border_pb2 import Answer, ConfirmTask, FixTask, PlanTask, Task, Terms
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job
from valley import Valley

from tests.adapter.example import ENGINES, EXAMPLE, engines_study, example_study
from tests.adapter.test_program import IDLE, answer_of, shell, writes
from tests.cluster.rig import Rig, tieline


class NeverCloses(Valley):
    """Uses all its time on every search, in vain."""

    time_limit_s = 1

    def solve(self, request: Request) -> Solution | None:
        found = super().solve(request)
        time.sleep(request.time_limit_s * request.whole)
        return replace(found, gap=9e3, timed_out=True) if found and request.whole else found


def task_of(kind: str, size: int) -> Task:
    targets: Any = {"targets_mw": [0] * size, "multipliers": [-60] * size}
    terms = Terms(**targets, tie_weights=[1] * size, net_weights=[0] * 8)
    return {
        "plan": Task(plan=PlanTask(terms=terms, premiums=[0] * size)),
        "confirm": Task(confirm=ConfirmTask(**targets, premiums=[1e4] * size)),
        "fix": Task(fix=FixTask(terms=terms, share=1, polish=True)),
    }[kind]


def answer(folder: Path, area: str, solver: str, kind: str, **fields: Any) -> FinishJobRequest:
    study = load_study(folder, only=[area])
    inputs = GetInputsResponse(area=area, brief=study.brief(area), area_json=study.area_json[area])
    task = Task(typical_price=55, **fields)
    task.MergeFrom(task_of(kind, 8 * len(inputs.brief.ties)))
    return Responder(inputs, solver).answer(Job(task=task))


@pytest.mark.parametrize(
    ("timed_out", "gap", "gave_up"),
    [
        (True, 0.021, True),
        (True, 0.019, False),
        (True, None, True),
        (True, np.nan, True),
        (False, 9, False),
        (False, None, False),
        (None, 0.019, False),
    ],
)
def test_who_has_given_up(timed_out: bool | None, gap: float | None, gave_up: bool) -> None:
    assert Attempt(None, timed_out, gap).gave_up() == gave_up


@pytest.mark.parametrize("kind", ["plan", "confirm"])
@pytest.mark.parametrize("says", ["limit and gap", "limit", "share", "no plan"])
def test_an_engine_gets_more_time_and_its_last_plan(
    kind: str, says: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    plan, calls = Harbour.plan, list[Call]()

    def slow(self: Harbour, call: Call) -> Result | None:
        calls.append(call)
        found = plan(self, call)
        assert found
        if call.time_limit_s >= 200:
            return found
        if says == "no plan":
            raise OutOfTimeError
        found = replace(found, relative_gap=0.5 if says == "share" else None)
        bound, timed_out = (0 if "gap" in says else None), True
        return replace(
            found, plan={**found.plan, "poor": [1] * 8}, bound=bound, timed_out=timed_out
        )

    monkeypatch.setattr(Harbour, "plan", slow)
    reply = answer(ENGINES, "harbour", "harbour:Harbour", kind)
    assert set(json.loads(reply.plan_json)["series"]) == {"on", "mw"}
    assert [call.time_limit_s for call in calls] == [60, 120, 240]
    starts = [bool(call.warm_start and "poor" in call.warm_start.plan) for call in calls]
    assert starts == [False, says != "no plan", says != "no plan"]


@pytest.mark.parametrize("can_relax", [True, False])
@pytest.mark.parametrize("kind", ["plan", "confirm", "fix"])
@pytest.mark.parametrize(("timed_out", "gap"), [(True, 3e3), (True, np.inf)])
def test_a_solver_that_always_gives_up_has_no_plan(
    can_relax: bool, kind: str, timed_out: bool | None, gap: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    solve = Valley.solve

    def give_up(self: Valley, request: Request) -> Solution | None:
        found = solve(self, request)
        return replace(found, gap=gap, timed_out=timed_out) if found and request.whole else found

    monkeypatch.setattr(Valley, "can_relax", can_relax)
    monkeypatch.setattr(Valley, "solve", give_up)
    reply = answer(EXAMPLE, "valley", "valley:Valley", kind)
    assert not reply.plan_json
    if can_relax or kind != "fix":
        assert reply.answer.status == Answer.STATUS_SOLVER_FAILED
        assert "however long it is given" in reply.failure


def silent_harbour(monkeypatch, tmp_path, bound, timed_out=None, **keys):
    """An engine that stopped early and one whose bound is weak can give this same answer."""
    plan, calls = Harbour.plan, list[Call]()

    def silent(self: Harbour, call: Call) -> Result | None:
        calls.append(call)
        found = plan(self, call)
        return found and replace(
            found, bound=found.bound if bound == "tight" else bound, timed_out=timed_out
        )

    monkeypatch.setattr(Harbour, "plan", silent)
    return engines_study(tmp_path, "harbour", **keys), calls


@pytest.mark.parametrize("bound", [0, None])
@pytest.mark.parametrize("keys", [{}, {"always_finishes": False}])
def test_an_engine_that_does_not_say_how_it_ended_is_not_believed(
    bound, keys, monkeypatch, tmp_path
):
    study, calls = silent_harbour(monkeypatch, tmp_path, bound, **keys)
    reply = answer(study, "harbour", "harbour:Harbour", "plan")
    assert (reply.plan_json, len(calls)) == (b"", 1)
    assert '"always_finishes": true' in reply.failure
    assert "always_finishes" in ending_of(study).fault


@pytest.mark.parametrize(
    ("bound", "timed_out", "keys"),
    [
        (0, False, {}),
        (0, None, {"always_finishes": True}),
        (None, None, {"always_finishes": True}),
        ("tight", None, {}),
    ],
)
def test_one_that_has_finished_is_believed_at_once(bound, timed_out, keys, monkeypatch, tmp_path):
    study, calls = silent_harbour(monkeypatch, tmp_path, bound, timed_out, **keys)
    assert answer(study, "harbour", "harbour:Harbour", "plan").plan_json
    assert len(calls) == 1
    assert ending_of(study).passed


def test_the_file_does_not_overrule_an_engine_that_says_it_ran_out_of_time(monkeypatch, tmp_path):
    study, _ = silent_harbour(monkeypatch, tmp_path, None, timed_out=True, always_finishes=True)
    assert not answer(study, "harbour", "harbour:Harbour", "plan").plan_json


def test_a_solver_with_a_wide_gap_must_say_how_it_ended_too(monkeypatch, tmp_path):
    solve = Valley.solve

    def wide(self: Valley, request: Request) -> Solution | None:
        found = solve(self, request)
        return replace(found, gap=8e3) if found and request.whole else found

    monkeypatch.setattr(Valley, "solve", wide)
    silent = example_study(tmp_path / "silent", always_finishes=False)
    assert "always_finishes" in answer(silent, "valley", "valley:Valley", "fix").failure
    assert not ending_of(silent, "valley").passed
    study = example_study(tmp_path / "stated", always_finishes=True)
    assert answer(study, "valley", "valley:Valley", "plan").plan_json


def ending_of(study, area="harbour"):
    inputs = AreaInputs.from_study(load_study(study, only=[area]), area)
    return next(each for each in examine(inputs).findings() if each.check == "ending")


@pytest.mark.parametrize("first", [{"timed_out": True}, IDLE | {"timed_out": True}])
def test_a_program_is_run_again(first: dict[str, Any], tmp_path: Path) -> None:
    check, last = writes({"violations": [], "cost": 1}), IDLE | {"plan": {"good": [0] * 8}}
    script = (
        f"if [ $1 = check ]; then {check}; elif [ -e tried ]; then cp $2 again; {writes(last)}; "
        f"else touch tried; {writes(first)}; fi"
    )
    reply = answer_of(shell(script, tmp_path).as_solver())
    assert list(json.loads(reply.plan_json)["series"]) == ["good"]
    again = json.loads((tmp_path / "again").read_text())
    assert again["time_limit_s"] == 120
    start = {key: IDLE[key] for key in ("exports_mw", "plan")}
    assert again.get("warm_start") == (start if "plan" in first else None)


def test_a_model_file_is_searched_beyond_its_time_limit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run, searches = Search.run, list[tuple[float, bool]]()

    def slow(self: Search, limit_s: float, start: Any) -> Any:
        searches.append((limit_s, start is not None))
        found = run(self, limit_s, start)
        return found if limit_s > 10 else found._replace(gap=1e6, timed_out=True)

    monkeypatch.setattr(Search, "run", slow)
    assert answer(ENGINES, "valley", "default", "plan").plan_json
    assert searches == [(10, False), (20, True)]


def test_a_model_file_without_any_time_still_gets_its_optimum(tmp_path: Path) -> None:
    def cost(folder: Path) -> float:
        series = json.loads(answer(folder, "valley", "default", "plan").plan_json)["series"]
        return float(55 * sum(series["gas_{t}"]) + 900 * sum(series["on_{t}"]))

    hurried = engines_study(tmp_path, "valley", time_limit_s=1e-9)
    assert cost(hurried) == pytest.approx(cost(ENGINES), rel=0.1)


@pytest.mark.parametrize("solver", ["default", "plain", "bids-only", "bids-only-milp"])
@pytest.mark.parametrize("kind", ["plan", "confirm"])
def test_a_built_in_search_goes_on_while_it_is_cut_short_and_far_from_its_bound(
    solver: str, kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    gave_up, verdicts = Attempt.gave_up, list[bool]()

    def noted(self: Attempt[Any]) -> bool:
        verdicts.append(gave_up(self))
        return verdicts[-1]

    monkeypatch.setattr(patience, "WIDEST_GAP", -np.inf)
    monkeypatch.setattr(Attempt, "gave_up", noted)
    assert answer(ENGINES, "town", solver, kind, search_seconds=1e-6).plan_json
    assert verdicts[0]
    assert not verdicts[-1]


def test_a_weak_bound_does_not_repeat_a_search_that_is_as_good_as_the_last(monkeypatch) -> None:
    study, searches = load_study(ENGINES, only=["town"]), []
    brief, search = study.brief("town"), BuiltinEngine.nearest_plan
    responder = Responder(
        GetInputsResponse(area="town", brief=brief, area_json=study.area_json["town"])
    )
    task = Task(typical_price=55, search_seconds=1)
    task.MergeFrom(task_of("confirm", 8 * len(brief.ties)))
    last = State.from_bytes(responder.answer(Job(task=task)).state)
    weak = replace(last, bound=0.7 * last.cost)

    def cut_short(*arguments):
        searches.append(search(*arguments))
        return replace(searches[-1], timed_out=len(searches) < 3)

    monkeypatch.setattr(BuiltinEngine, "nearest_plan", cut_short)
    assert responder.answer(Job(task=task, state=weak.to_bytes())).plan_json
    assert len(searches) == 1
    cheaper = replace(weak, cost=0.9 * last.cost)
    assert responder.answer(Job(task=task, state=cheaper.to_bytes())).plan_json
    assert len(searches) == 3


def test_validate_names_the_files_whose_solvers_can_run_out_of_time() -> None:
    named = tieline("validate", ENGINES, "--json").json()["solvers_with_time_limits"]
    assert named == [f"areas/{name}.json" for name in ("harbour", "quarry", "valley")]


def test_the_run_is_refused_at_its_deadline_and_names_the_area(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study = example_study(
        tmp_path / "example", solver="tests.adapter.test_out_of_time:NeverCloses"
    )
    with rig.running():
        report = rig.run("--deadline", "12s").json(3)
    assert (report["latest_version"], report["refusal"]) == (0, "deadline")
    assert report["reason"].endswith("waiting for valley")
