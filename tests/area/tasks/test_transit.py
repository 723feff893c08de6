"""A slow area passes power between its two ties, and its unit's plan stays as it is."""

import json
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import (
    Answer,
    Brief,
    ConfirmTask,
    PlanTask,
    PriceTask,
    Task,
    Terms,
    Tie,
    TransitTask,
)
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from tests.catalogue.handmade import unit_document

PERIODS = 3
# The plan exports 30 MW on each tie.
TERMS = Terms(
    targets_mw=[30] * 2 * PERIODS,
    multipliers=[-10] * 2 * PERIODS,
    tie_weights=[1] * 2 * PERIODS,
    net_weights=[0] * PERIODS,
)
PLAN = Task(plan=PlanTask(terms=TERMS, premiums=[0] * 2 * PERIODS))


class Area:
    """Each call goes to a new Responder, as it would to another worker."""

    def __init__(self, line_mw: Any = None, network: Any = None, **east: Any) -> None:
        limits: dict[str, Any] = dict.fromkeys(("limit_mw", "reverse_limit_mw"), [200] * PERIODS)
        ties = [
            Tie(name="east", from_area="a", to_area="b", **limits, **east),
            Tie(name="west", from_area="c", to_area="a", **limits),
        ]
        document = {
            "time_periods": PERIODS,
            "demand": 0,
            "reserves": 0,
            "thermal_generators": {"g": unit_document(20, 100, 10)},
        }
        if line_mw:  # The line carries all that the eastern tie exports.
            document["network"] = {
                "load_share": {"x": 1, "y": 0},
                "lines": {"xy": {"from": "x", "to": "y", "reactance": 1, "limit_mw": line_mw}},
                "generator_bus": {"g": "x"},
                "tie_bus": {"east": "y", "west": "x"},
            } | (network or {})
        brief, area_json = Brief(periods=PERIODS, ties=ties), json.dumps(document).encode()
        self._inputs = GetInputsResponse(area="a", brief=brief, area_json=area_json)
        self.latest = FinishJobRequest()
        self.ask(PLAN)

    def ask(self, task: Task) -> FinishJobRequest:
        self.latest = Responder(self._inputs).answer(Job(task=task, state=self.latest.state))
        return self.latest

    def transit(self, east_mw: Any, west_mw: Any) -> Any:
        """Return the exports that it then has, by tie and period."""
        targets_mw = np.add([east_mw, west_mw], np.zeros((2, PERIODS)))
        answer = self.ask(Task(transit=TransitTask(targets_mw=targets_mw.flat))).answer
        assert answer.no_solver_call
        return pytest.approx(np.reshape(answer.exports_mw, (2, PERIODS)), abs=0.01)


def test_a_transit_stops_at_an_emergency_limit() -> None:
    line = {"from": "x", "to": "y", "reactance": 1, "limit_mw": 99, "emergency_limit_mw": 45}
    area = Area(99, {"lines": {"one": line, "other": line}, "contingencies": "all"})
    assert area.transit([80], [-20]) == np.array([[45] * PERIODS, [15] * PERIODS])


def test_a_transit_changes_only_the_flows_and_calls_no_solver(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    area = Area()
    before = json.loads(area.latest.plan_json)
    monkeypatch.delattr(BuiltinEngine, "_solver")
    assert area.transit([150] * 3, [-90] * 3) == np.array([[150] * 3, [-90] * 3])
    assert area.latest.answer.status == Answer.STATUS_SOLVED
    after = json.loads(area.latest.plan_json)
    assert after["flows"] == {"east": pytest.approx([150] * 3), "west": pytest.approx([90] * 3)}
    assert after["thermal"] == before["thermal"]


def test_the_net_export_stays_whatever_the_targets_add_up_to() -> None:
    wanted_mw = np.array([[80, 60, 200], [-20, 0, -140]])
    assert Area().transit([100, 50, 200], [0, -10, -200]) == wanted_mw


def test_a_transit_ends_where_a_line_is_full() -> None:
    area = Area(line_mw=[200, 100, 30])
    assert area.transit([150] * 3, [-90] * 3) == np.array([[150, 100, 30], [-90, -40, 30]])
    assert area.transit([0] * 3, [60] * 3) == np.array([[0] * 3, [60] * 3])


def test_a_tie_at_its_ramp_follows_its_targets_and_the_other_makes_up_the_net() -> None:
    area = Area(ramp_mw=[20] * PERIODS, flow_t0_mw=30)
    assert area.transit([50, 70, 90], [40, -50, 0]) == np.array([[50, 70, 90], [10, -10, -30]])


def test_a_full_line_in_one_period_shortens_the_transit_within_a_ramp_of_it() -> None:
    area = Area(line_mw=[200, 200, 30], ramp_mw=[40] * PERIODS)
    assert area.transit([110] * 3, [-50] * 3) == np.array([[110, 70, 30], [-50, -10, 30]])
    assert area.latest.answer.status == Answer.STATUS_SOLVED


def test_a_transit_starts_from_the_plan_that_was_confirmed_last() -> None:
    area, size = Area(), 2 * PERIODS
    confirm = ConfirmTask(targets_mw=[40] * size, multipliers=[-10] * size, premiums=[99] * size)
    area.ask(Task(confirm=confirm))
    assert area.transit([100] * 3, [-20] * 3) == np.array([[100] * 3, [-20] * 3])


def test_an_area_whose_latest_answer_is_no_plan_passes_no_transit() -> None:
    area = Area()
    area.ask(Task(price=PriceTask(terms=TERMS)))
    area.transit([100] * 3, [-40] * 3)
    assert (area.latest.answer.status, area.latest.plan_json) == (Answer.STATUS_NOT_CONFIRMED, b"")


def test_a_transit_says_nothing_of_a_line_that_the_ties_cannot_fill() -> None:
    """The ties carry 200 MW. A ramp halves a transit until it fits, which once gave a sixteenth of
    the way to the line's limit."""
    for line_mw in (300, 350):
        area = Area(line_mw=line_mw, ramp_mw=[20] * PERIODS, flow_t0_mw=30)
        east_mw = 30 + (200 - 30) / np.array([16, 16, 8])
        assert area.transit([500] * 3, [-440] * 3) == np.array([east_mw, 60 - east_mw])
