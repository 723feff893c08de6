"""A slow area follows the others with the units of its plan, and its solver is not called."""

import json
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.builtin_planner import DivingPlanner
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.solver_choice import BIDS_ONLY
from tieline.area.tasks.responder import Responder
from tieline.solvers.backed import BackedRelaxation
from tieline.v1.border_pb2 import (
    Answer,
    BoundTask,
    Brief,
    ConfirmTask,
    FixTask,
    PlanTask,
    PriceTask,
    Task,
    Terms,
    Tie,
)
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from tests.catalogue.handmade import unit_document

PERIODS = 3
CELLS = 2 * PERIODS
# The plan exports 30 MW on each tie, from the cheap unit alone.
TERMS = Terms(
    targets_mw=[30] * CELLS,
    multipliers=[-10] * CELLS,
    tie_weights=[1] * CELLS,
    net_weights=[0] * PERIODS,
)


class Area:
    """Each call goes to a new Responder, as it would to another worker."""

    def __init__(self, solver, line_mw=None, large_units=200):
        self._settings = SearchSettings(large_fleet_units=large_units)
        limits: dict[str, Any] = dict.fromkeys(("limit_mw", "reverse_limit_mw"), [200] * PERIODS)
        ties = [
            Tie(name="east", from_area="a", to_area="b", **limits),
            Tie(name="west", from_area="c", to_area="a", **limits),
        ]
        units = {"cheap": unit_document(20, 100, 10), "dear": unit_document(20, 100, 50)}
        document: dict[str, Any] = {"time_periods": PERIODS, "demand": 0, "reserves": 0}
        if line_mw:  # The line carries all that the eastern tie exports.
            document["network"] = {
                "load_share": {"x": 1, "y": 0},
                "lines": {"xy": {"from": "x", "to": "y", "reactance": 1, "limit_mw": line_mw}},
                "generator_bus": dict.fromkeys(units, "x"),
                "tie_bus": {"east": "y", "west": "x"},
            }
        area_json = json.dumps(document | {"thermal_generators": units}).encode()
        brief = Brief(periods=PERIODS, ties=ties)
        self._inputs = GetInputsResponse(area="a", brief=brief, area_json=area_json)
        self._solver, self.latest = solver, FinishJobRequest()
        self.planned = self.ask(Task(plan=PlanTask(terms=TERMS, premiums=[0] * CELLS))).answer
        self.ask(Task(bound=BoundTask(multipliers=TERMS.multipliers)))

    def ask(self, task):
        job = Job(task=task, state=self.latest.state)
        self.latest = Responder(self._inputs, self._solver, self._settings).answer(job)
        return self.latest

    def confirm(self, east_mw, west_mw, *, in_band=True):
        """Return the exports that it then has in the first period."""
        targets_mw = [east_mw] * PERIODS + [west_mw] * PERIODS
        task = ConfirmTask(
            targets_mw=targets_mw, multipliers=TERMS.multipliers, premiums=[1000] * CELLS
        )
        answer = self.ask(Task(confirm=task, in_band=in_band)).answer
        assert (answer.status, answer.no_solver_call) == (Answer.STATUS_SOLVED, in_band)
        return np.array(answer.exports_mw[::PERIODS])


@pytest.fixture(params=["default", BIDS_ONLY])
def solver(request):
    return request.param


def test_a_band_moves_outputs_and_calls_no_solver(solver, monkeypatch):
    area = Area(solver)
    monkeypatch.setattr(BackedRelaxation, "solve", pytest.fail)
    monkeypatch.setattr(BackedRelaxation, "bound", pytest.fail)
    monkeypatch.setattr(DivingPlanner, "plan", pytest.fail)
    assert area.planned.has_band
    assert area.confirm(120, -30) == pytest.approx([120, -30], abs=0.01)
    assert area.latest.answer.plans_only == (solver == BIDS_ONLY)
    assert area.latest.plan_json


@pytest.mark.parametrize(("asked_mw", "net_mw"), [(75, 100), (0, 20)])
def test_a_band_switches_no_unit_whatever_the_premium(solver, asked_mw, net_mw):
    area = Area(solver)
    assert area.confirm(asked_mw, asked_mw).sum() == pytest.approx(net_mw, abs=0.01)
    assert area.confirm(asked_mw, asked_mw, in_band=False) == pytest.approx(asked_mw, abs=0.01)


def test_a_band_is_that_of_the_latest_plan(solver):
    area = Area(solver)
    area.confirm(75, 75, in_band=False)
    assert area.confirm(90, 90) == pytest.approx([90, 90], abs=0.01)


def test_a_band_keeps_its_units_when_they_are_released(solver):
    terms = Terms()
    terms.CopyFrom(TERMS)
    terms.multipliers[:] = [-500] * CELLS
    task = Task(fix=FixTask(terms=terms, release=True, share=1), in_band=True)
    assert sum(Area(solver).ask(task).answer.exports_mw) == pytest.approx(100 * PERIODS, abs=0.01)


def test_a_band_quotes_its_own_marginal_cost(solver):
    answer = Area(solver).ask(Task(price=PriceTask(terms=TERMS), in_band=True)).answer
    assert answer.no_solver_call
    assert answer.multipliers == pytest.approx([-10] * CELLS, abs=0.01)


def test_a_band_ends_where_a_line_is_full(solver):
    assert Area(solver, line_mw=40).confirm(60, 10) == pytest.approx([40, 10], abs=0.01)


def test_a_band_proves_no_bound(solver):
    task = Task(bound=BoundTask(multipliers=TERMS.multipliers), in_band=True)
    assert Area(solver).ask(task).answer.status == Answer.STATUS_SOLVER_FAILED


def test_a_large_engines_band_estimates_the_bound_that_it_cannot_prove(monkeypatch):
    assert not Area(BIDS_ONLY).planned.estimated
    assert not Area("default", large_units=2).planned.estimated
    area = Area(BIDS_ONLY, large_units=2)
    assert area.planned.estimated
    monkeypatch.setattr(DivingPlanner, "plan", pytest.fail)
    answer = area.ask(Task(bound=BoundTask(multipliers=[-60] * CELLS), in_band=True)).answer
    assert (answer.unproven, answer.estimated, answer.no_solver_call) == (True, True, True)
    # The cheap unit has 40 MW more to give, for 50 less than the price. The dear one stays off.
    assert answer.residual == pytest.approx(PERIODS * 40 * 50, rel=0.02)
