"""The answers in the joint dispatch, which gives the prices where ties have reactances."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from tieline.area.engines.appraisal import commitment_of
from tieline.area.engines.bidding import Bidding
from tieline.area.engines.engine import Redispatch
from tieline.area.engines.planner import Planner, WholePlan
from tieline.area.engines.redispatch import Redispatcher, with_room
from tieline.area.engines.rungs import same_commitment
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.joint_multipliers import with_multipliers
from tieline.area.model.plan import Plan
from tieline.solvers.problem import AreaProblem
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job


def dispatched(found: Redispatch) -> FinishJobRequest:
    """Every round continues from the plan's own state, so this leaves none."""
    end_prices = np.zeros_like(found.multipliers)
    end_prices[: len(found.end_prices)] = found.end_prices
    answer = Answer(
        status=Answer.STATUS_SOLVED,
        exports_mw=found.exports_mw.flat,
        multipliers=found.multipliers.flat,
        end_prices=end_prices.flat,
        shortfall=found.shortfall.tolist() if found.shortfall.any() else [],
        no_solver_call=not found.by_own_solver,
    )
    return FinishJobRequest(answer=answer)


def noted(inputs: AreaInputs, plan_json: bytes, job: Job) -> FinishJobRequest:
    """Answer a NoteTask with the same plan and its exports, on which the gateway will vote."""
    brief, multipliers = inputs.brief, job.task.note.multipliers
    table = np.reshape(multipliers, (-1, brief.periods - brief.from_period))
    flows_mw = Plan.from_json(inputs.name, brief.periods, plan_json).flows_mw
    exports_mw = np.zeros_like(table)
    for row, tie in zip(exports_mw, brief.ties, strict=False):
        row[:] = flows_mw[tie.name][brief.from_period :] * (
            1 if tie.from_area == inputs.name else -1
        )
    answer = Answer(exports_mw=exports_mw.flat, multipliers=multipliers, no_solver_call=True)
    answer.status, plan_json = Answer.STATUS_SOLVED, with_multipliers(plan_json, brief, table)
    return FinishJobRequest(answer=answer, state=job.state, plan_json=plan_json)


class EngineRedispatcher:
    """For an integer-only area. A pglib-uc file says what its plan's units cost, so only an engine
    with a format of its own has to be called."""

    def __init__(self, inputs: AreaInputs, planner: Planner, settings: SearchSettings) -> None:
        self._inputs, self._planner, self._settings = inputs, planner, settings

    def answer(self, task: Task, start: WholePlan, limit_s: float) -> FinishJobRequest:
        terms = self._planner.terms.quadratic(task, task.dispatch.terms)
        if not self._inputs.own:
            on = commitment_of(start.plan, self._problem)
            return dispatched(self._by_file.redispatch(terms, on, start.exports_mw))
        ties = [replace(tie, ramp_mw=None) for tie in with_room(self._planner.ties)]
        bidding = Bidding(ties, terms, task.typical_price, self._settings)
        found = self._planner.redispatch(bidding.bids, limit_s, start)
        prices = bidding.prices(found, has_network=self._planner.has_network)
        # With other units these are not the plan's prices, but they may still lead toward them.
        is_unknown = np.full(len(terms.net_weights), not same_commitment(start.plan, found.plan))
        return dispatched(
            Redispatch(found.exports_mw, -prices, prices, is_unknown, by_own_solver=True)
        )

    @cached_property
    def _problem(self) -> AreaProblem:
        return build_problem(self._inputs)

    @cached_property
    def _by_file(self) -> Redispatcher:
        return Redispatcher(self._problem)
