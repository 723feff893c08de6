"""An area's answers, on one unit of 20 to 100 MW at 10 a MW and one tie."""

import json
from pathlib import Path
from typing import Any

import pytest
from tieline.area.replies import round_up
from tieline.area.responder import Responder
from tieline.v1.border_pb2 import Answer, Brief, Task, Tie
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from tests.catalogue.handmade import unit_document

PERIODS = 2


def responder(solver: str = "default", demand_mw: Any = 0) -> Responder:
    limits = {"limit_mw": [80.0] * PERIODS, "reverse_limit_mw": [80.0] * PERIODS}
    tie = Tie(name="ab", from_area="a", to_area="b", **limits)  # type: ignore[arg-type]
    document = {
        "time_periods": PERIODS,
        "demand": demand_mw,
        "reserves": 0,
        "thermal_generators": {"g": unit_document(20, 100, 10)},
    }
    brief = Brief(periods=PERIODS, ties=[tie])
    area_json = json.dumps(document).encode()
    return Responder(GetInputsResponse(area="a", brief=brief, area_json=area_json), solver)


def ask(
    kind: Task.Kind.ValueType,
    export_mw: float,
    price: float = 10,
    after: FinishJobRequest | None = None,
    **fields: Any,
) -> FinishJobRequest:
    """Each call goes to a new Responder, as it would to another worker after a crash."""
    task = Task(
        kind=kind,
        typical_price=10,
        targets_mw=[export_mw] * PERIODS,
        multipliers=[-price] * PERIODS,
        tie_weights=[1] * PERIODS,
        net_weights=[0] * PERIODS,
        **fields,
    )
    return responder().answer(Job(task=task, state=after.state if after else b""))


def test_the_relaxation_may_run_below_the_minimum_but_a_commitment_may_not() -> None:
    relaxed = ask(Task.KIND_PRICE, 15).answer
    assert list(relaxed.exports_mw) == pytest.approx([15, 15])
    assert not relaxed.whole
    committed = ask(Task.KIND_COMMIT, 15, commit_share=1).answer
    assert list(committed.exports_mw) == pytest.approx([20, 20])
    assert committed.whole


def test_settling_keeps_the_commitment() -> None:
    off = ask(Task.KIND_COMMIT, 5, commit_share=1)
    assert list(ask(Task.KIND_SETTLE, 50, after=off).answer.exports_mw) == pytest.approx([0, 0])


def test_confirming_starts_a_unit_only_where_the_premium_pays_for_it() -> None:
    off = ask(Task.KIND_COMMIT, 5, commit_share=1)
    reply = ask(Task.KIND_CONFIRM, 50, price=6, after=off, premiums=[3, 5])
    assert list(reply.answer.exports_mw) == pytest.approx([0, 50])
    assert json.loads(reply.plan_json)["thermal"]["g"]["on"] == [0, 1]


def test_the_residual_is_the_distance_from_the_best_answer_to_the_prices() -> None:
    bounded = ask(Task.KIND_BOUND, 0, price=12, after=ask(Task.KIND_PRICE, 50))
    committed = ask(Task.KIND_COMMIT, 50, after=bounded, commit_share=1)
    confirmed = ask(Task.KIND_CONFIRM, 47, after=committed, premiums=[10, 10])
    # At 12 it would fill the tie and earn 2 on each MW: 33 MW more, twice, is 132.
    assert confirmed.answer.residual == 140
    assert json.loads(confirmed.plan_json)["flows"] == {"ab": [47, 47]}


def test_reach_is_how_far_the_area_falls_short_of_a_target() -> None:
    task = Task(kind=Task.KIND_REACH, targets_mw=[70, 0], multipliers=[-1, 0])
    answer = responder(demand_mw=40).answer(Job(task=task)).answer
    assert answer.excess_mw == pytest.approx(10, abs=1e-3)


def test_a_plan_that_leaves_the_area_short_is_not_confirmed() -> None:
    terms: dict[str, Any] = {"multipliers": [0, 0], "premiums": [10, 10]}
    task = Task(kind=Task.KIND_CONFIRM, typical_price=10, targets_mw=[-80, -80], **terms)
    reply = responder(demand_mw=[80, 190]).answer(Job(task=task))
    assert reply.answer.status == Answer.STATUS_NOT_CONFIRMED
    assert (list(reply.answer.short), reply.plan_json) == ([False, True], b"")


def broken_solver(_problem: object) -> None:
    raise RuntimeError("a private name")


def test_the_text_of_an_error_stays_out_of_the_answer() -> None:
    job = Job(task=Task(kind=Task.KIND_PRICE, targets_mw=[0, 0]))
    reply = responder("tests.area.test_responder:broken_solver").answer(job)
    assert reply.answer == Answer(status=Answer.STATUS_SOLVER_FAILED)
    assert "a private name" in reply.failure


@pytest.mark.parametrize(
    ("residual", "sent"), [(1234.5, 1300), (0.01201, 0.013), (4200, 4200), (-1e-9, 0)]
)
def test_a_residual_is_rounded_up_to_two_digits(residual: float, sent: float) -> None:
    assert round_up(residual) == sent


@pytest.mark.parametrize("part", ["area_json", "patch_json"])
def test_no_loaded_file_makes_a_worker_import_a_module(
    part: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / f"planted_{part}.py").write_text(f"open({str(tmp_path / 'ran')!r}, 'w').close()")
    monkeypatch.syspath_prepend(tmp_path)
    inputs = GetInputsResponse(area="a", brief=Brief(periods=PERIODS), area_json=b"{}")
    setattr(inputs, part, json.dumps({"solver": f"planted_{part}:Solver"}).encode())
    reply = Responder(inputs).answer(Job(task=Task(kind=Task.KIND_PRICE)))
    assert not (tmp_path / "ran").exists()
    assert reply.answer.status == Answer.STATUS_BAD_INPUT
    assert "node.json" in reply.failure
