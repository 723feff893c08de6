"""An area's answers, on one unit of 20 to 100 MW at 10 a MW and one tie."""

import json
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.tasks.answers import round_up
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import (
    Answer,
    BoundTask,
    Brief,
    CertifyTask,
    ConfirmTask,
    FixTask,
    NetBids,
    OfferTask,
    PlanTask,
    PriceTask,
    QuoteTask,
    SettleTask,
    Task,
    Terms,
    Tie,
)
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from tests.catalogue.handmade import unit_document

PERIODS = 2


def responder(
    solver: str = "default", demand_mw: Any = 0, *, consents: bool = True, **settings: Any
) -> Responder:
    limits = {"limit_mw": [80.0] * PERIODS, "reverse_limit_mw": [80.0] * PERIODS}
    tie = Tie(name="ab", from_area="a", to_area="b", **limits)  # type: ignore[arg-type]
    document = {
        "time_periods": PERIODS,
        "demand": demand_mw,
        "reserves": 0,
        "thermal_generators": {"g": unit_document(20, 100, 10)},
    } | ({"share_offers": True} if consents else {})
    brief = Brief(periods=PERIODS, ties=[tie])
    area_json = json.dumps(document).encode()
    inputs = GetInputsResponse(area="a", brief=brief, area_json=area_json)
    return Responder(inputs, solver, SearchSettings(**settings))


def terms(export_mw: float) -> Terms:
    return Terms(
        targets_mw=[export_mw] * PERIODS,
        multipliers=[-10] * PERIODS,
        tie_weights=[1] * PERIODS,
        net_weights=[0] * PERIODS,
    )


def ask(after: FinishJobRequest | None = None, **kind: Any) -> FinishJobRequest:
    """Each call goes to a new Responder, as it would to another worker after a crash."""
    task = Task(typical_price=10, **kind)
    return responder().answer(Job(task=task, state=after.state if after else b""))


def fix(export_mw: float, after: FinishJobRequest | None = None) -> FinishJobRequest:
    return ask(after, fix=FixTask(terms=terms(export_mw), share=1))


def confirming(export_mw: float, price: float, premiums: list[float]) -> ConfirmTask:
    targets_mw, multipliers = [export_mw] * PERIODS, [-price] * PERIODS
    return ConfirmTask(
        targets_mw=targets_mw, multipliers=multipliers, premiums=premiums, margin_periods=2
    )


def test_the_relaxation_may_run_below_the_minimum_but_a_commitment_may_not() -> None:
    relaxed = ask(price=PriceTask(terms=terms(15))).answer
    assert list(relaxed.exports_mw) == pytest.approx([15, 15])
    fixed = fix(15).answer
    assert list(fixed.exports_mw) == pytest.approx([20, 20])


def test_settling_keeps_the_commitment() -> None:
    settled = ask(fix(5), settle=SettleTask(terms=terms(50))).answer
    assert list(settled.exports_mw) == pytest.approx([0, 0])


def test_confirming_starts_a_unit_only_where_the_premium_pays_for_it() -> None:
    reply = ask(fix(5), confirm=confirming(50, price=6, premiums=[3, 5]))
    assert list(reply.answer.exports_mw) == pytest.approx([0, 50])
    assert json.loads(reply.plan_json)["thermal"]["g"]["on"] == [0, 1]


def offering(**fields: Any) -> OfferTask:
    """At prices of 7 and 12."""
    return OfferTask(multipliers=[-10, -10], shifts=[-3, -3, 2, 2], **fields)


def test_an_offer_keeps_the_commitment_except_in_the_free_periods() -> None:
    answer = ask(fix(50), offer=offering(free_periods=[1])).answer
    assert list(answer.offered_mw) == pytest.approx([20, 0, 80, 80])


@pytest.mark.parametrize(("rest", "starts"), [(-3, True), (-5, False)])
def test_a_unit_starts_if_the_bids_pay_for_all_of_its_minimum(rest: float, starts: bool) -> None:
    bids = NetBids(edges_mw=[0, 0, 10, 10, 80, 80], shifts=[4, 4, rest, rest])
    reply = ask(fix(5), offer=offering(free_periods=[1], bids=bids))
    settled = ask(reply, settle=SettleTask(terms=terms(50))).answer
    assert list(settled.exports_mw) == pytest.approx([0, 50 * starts])


def test_a_large_area_makes_no_offer() -> None:
    job = Job(task=Task(offer=offering()), state=fix(50).state)
    large = responder(offering_units=1)
    assert large.answer(job).answer == Answer(status=Answer.STATUS_SOLVED, no_solver_call=True)


def test_an_area_that_has_not_consented_makes_no_offer() -> None:
    job = Job(task=Task(offer=offering()), state=fix(50).state)
    answer = responder(consents=False).answer(job).answer
    assert answer == Answer(status=Answer.STATUS_SOLVED, no_solver_call=True)


def residual_at_no_price(export_mw: float) -> float:
    exporting = ask(price=PriceTask(terms=terms(export_mw)))
    return ask(exporting, bound=BoundTask(multipliers=[0] * PERIODS)).answer.residual


def test_a_residual_at_no_price_is_most_of_the_cost() -> None:
    """The guarantees say so. To withhold it would hide nothing, as the next two tests show."""
    assert residual_at_no_price(50) >= 0.4 * PERIODS * 50 * 10


def test_multipliers_alone_give_away_as_much_as_such_a_residual() -> None:
    """They are the slope of the cost, so they add up to it along a path of exports."""
    answers = [ask(price=PriceTask(terms=terms(mw))).answer for mw in range(0, 51, 10)]
    prices, exports_mw = [-sum(a.multipliers) for a in answers], [a.exports_mw[0] for a in answers]
    assert np.trapezoid(prices, exports_mw) == pytest.approx(residual_at_no_price(50), rel=0.11)


def test_exports_alone_give_away_as_much_as_such_a_residual() -> None:
    """They are the slope of the bound in the prices, even for whole plans."""

    def plan_at(price: float) -> FinishJobRequest:
        at_price = terms(0)
        at_price.multipliers[:], at_price.tie_weights[:] = [-price] * PERIODS, [0] * PERIODS
        return ask(plan=PlanTask(terms=at_price, premiums=[0] * PERIODS))

    prices = np.arange(0.5, 12)
    replies = [plan_at(price) for price in prices]
    exports_mw = np.array([sum(reply.answer.exports_mw) for reply in replies])
    residual = ask(replies[-1], bound=BoundTask(multipliers=[0] * PERIODS)).answer.residual
    cost = np.diff(exports_mw) @ (prices[1:] + prices[:-1]) / 2
    assert cost == pytest.approx(residual, rel=0.11)
    assert cost > 0


def test_two_plans_with_the_same_rounded_residual_can_still_be_ranked() -> None:
    bounded = ask(ask(price=PriceTask(terms=terms(50))), bound=BoundTask(multipliers=[-12, -12]))
    first = ask(fix(50, bounded), confirm=confirming(47, price=10, premiums=[10, 10]))
    second = ask(first, confirm=confirming(47.123, price=10, premiums=[10, 10]))
    assert first.answer.residual == second.answer.residual
    assert not first.answer.HasField("residual_change")
    assert second.answer.residual_change == -0.49
    job = Job(task=Task(confirm=confirming(47.123, price=10, premiums=[10, 10])), state=first.state)
    assert not responder(offering_units=1).answer(job).answer.HasField("residual_change")
    assert not responder(consents=False).answer(job).answer.HasField("residual_change")


def test_the_residual_is_the_distance_from_the_best_answer_to_the_prices() -> None:
    bounded = ask(ask(price=PriceTask(terms=terms(50))), bound=BoundTask(multipliers=[-12, -12]))
    confirmed = ask(fix(50, bounded), confirm=confirming(47, price=10, premiums=[10, 10]))
    # At 12 it would fill the tie and earn 2 on each MW: 33 MW more, twice, is 132.
    assert confirmed.answer.residual == 140
    assert json.loads(confirmed.plan_json)["flows"] == {"ab": [47, 47]}


def test_the_residual_is_at_the_validators_cost_even_if_the_solver_claims_less(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    bounded = ask(ask(price=PriceTask(terms=terms(50))), bound=BoundTask(multipliers=[-12, -12]))
    honest = BuiltinEngine.nearest_plan
    monkeypatch.setattr(BuiltinEngine, "nearest_plan", lambda *a: replace(honest(*a), cost=0))
    confirmed = ask(fix(50, bounded), confirm=confirming(47, price=10, premiums=[10, 10]))
    assert confirmed.answer.residual == 140


def test_a_certificate_says_how_far_the_area_falls_short_of_a_target() -> None:
    task = Task(certify=CertifyTask(targets_mw=[70, 0], direction=[-1, 0]))
    answer = responder(demand_mw=40).answer(Job(task=task)).answer
    assert answer.excess_mw == pytest.approx(10, abs=1e-3)


def test_a_plan_that_leaves_the_area_short_is_not_confirmed() -> None:
    task = Task(typical_price=10, confirm=confirming(-80, price=0, premiums=[10, 10]))
    reply = responder(demand_mw=[80, 190]).answer(Job(task=task))
    assert reply.answer.status == Answer.STATUS_NOT_CONFIRMED
    assert (list(reply.answer.shortfall), reply.plan_json) == ([False, True], b"")


def test_a_plan_comes_with_the_relaxation_and_a_bound_that_holds_at_any_exports() -> None:
    reply = ask(plan=PlanTask(terms=terms(15), premiums=[0, 0]))
    assert list(reply.answer.relaxed_exports_mw) == pytest.approx([15, 15])
    assert json.loads(reply.plan_json)["flows"] == {"ab": pytest.approx([20, 20])}
    # The tangent is the unit's own price, at which no output gains or loses anything.
    assert list(reply.answer.multipliers) == pytest.approx([-10, -10])
    assert reply.answer.bounded
    assert reply.answer.residual < 1e-3


def test_a_rung_leaves_smaller_units_free_and_a_rounding_can_be_forced() -> None:
    def exports_mw(**fields: Any) -> float:
        return ask(fix=FixTask(terms=terms(15), share=0.5, **fields)).answer.exports_mw[0]

    assert exports_mw(least_unit_mw=101) == pytest.approx(15)
    assert exports_mw(least_unit_mw=100) == pytest.approx(20)
    assert exports_mw(least_unit_mw=100, rounding=FixTask.ROUNDING_DOWN) == pytest.approx(0)


def broken_solver(_problem: object) -> None:
    raise RuntimeError("a private name")


def test_the_text_of_an_error_stays_out_of_the_answer() -> None:
    job = Job(task=Task(quote=QuoteTask(targets_mw=[0, 0])))
    reply = responder("tests.area.tasks.test_responder:broken_solver").answer(job)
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
    reply = Responder(inputs).answer(Job(task=Task(quote=QuoteTask())))
    assert not (tmp_path / "ran").exists()
    assert reply.answer.status == Answer.STATUS_BAD_INPUT
    assert "node.json" in reply.failure


@pytest.mark.parametrize("offered", [-1e6, 1e6])
def test_an_area_that_can_do_nothing_does_not_raise_the_offered_price(offered: float) -> None:
    closed = Tie(name="ab", from_area="a", to_area="b", limit_mw=[0, 0], reverse_limit_mw=[0, 0])
    document = {"time_periods": PERIODS, "demand": 0, "reserves": 0, "thermal_generators": {}}
    brief, area_json = Brief(periods=PERIODS, ties=[closed]), json.dumps(document).encode()
    area = Responder(GetInputsResponse(area="a", brief=brief, area_json=area_json), "default")
    task = Task(typical_price=10, price=PriceTask(terms=terms(0)))
    task.price.terms.multipliers[:] = [offered] * PERIODS
    assert max(map(abs, area.answer(Job(task=task)).answer.multipliers)) <= abs(offered)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("tie_weights", float("nan")),
        ("tie_weights", -1),
        ("net_weights", float("nan")),
        ("net_weights", float("inf")),
        ("multipliers", float("inf")),
        ("targets_mw", float("nan")),
    ],
)
def test_terms_that_no_solver_could_finish_are_not_tried(field: str, value: float) -> None:
    bad = terms(50)
    getattr(bad, field)[0] = value
    reply = ask(price=PriceTask(terms=bad))
    assert reply.answer.status == Answer.STATUS_SOLVER_FAILED
    assert f"the coordinator sent a task whose price.terms.{field} has" in reply.failure
