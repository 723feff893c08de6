"""The answers of an integer-only area, whose engine takes bids and returns whole plans."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from tieline.area.engines.alternative_plans import AlternativePlans
from tieline.area.engines.bidding import Bidding, limits_mw, without_ramps
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.patience import Attempt, gap_of, until_good
from tieline.area.engines.planner import Bids, Planner, WholePlan
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.answers import (
    alternative,
    confirmed,
    kept,
    plan_to_keep,
    round_up,
    solved,
    with_change,
    with_end_prices,
    with_typical_price,
)
from tieline.area.tasks.band import band_estimates, has_band
from tieline.area.tasks.engine_prices import EnginePrices
from tieline.area.tasks.joint_dispatch import EngineRedispatcher
from tieline.area.tasks.state import NO_PRICES, State
from tieline.area.validator import Verdict, validate
from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.common.solver_interface import OutOfTimeError
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import Terms
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job


@dataclass(frozen=True)
class PlanState(State):
    """Every call decides all units afresh. Only a band needs `on`, which is otherwise empty."""

    lacks_prices: bool = False  # it came without prices
    # What its latest valid plan showed of them, even where that was too little to state one
    rough_prices: Floats = field(default_factory=lambda: NO_PRICES)
    unproven: bool = False  # an earlier plan's value has taken the place of the bound

    def guesses_bound(self) -> bool:
        return self.unproven

    def with_estimate(self, multipliers: Floats, value: float) -> Self:
        state = replace(self, bound_multipliers=multipliers, unproven=True)
        return replace(state, bound=min(value, state.value()))

    def shown_prices(self) -> Floats | None:
        """What its exports last showed of its prices, unless it reports them."""
        if not self.lacks_prices:
            return None
        rough = self.rough_prices if self.rough_prices.size else self.end_prices
        return rough if rough.size else np.full_like(self.planned_mw, np.nan)


class PlansOnlyTasks:
    """Answers the tasks of one run. Those that need a relaxation are declined."""

    def __init__(
        self,
        inputs: AreaInputs,
        planner: Planner,
        base_plan_json: bytes,
        settings: SearchSettings,
        planner_for: Callable[[AreaInputs], Planner | None],
    ) -> None:
        """`planner_for` links the same engine to other inputs."""
        published = inputs.as_published()
        prover = planner_for(published) if published else None
        self._alternatives = AlternativePlans(published or inputs, prover or planner, planner_for)
        self._inputs, self._planner, self._base_plan_json = inputs, planner, base_plan_json
        self._reader, self._settings = planner.terms, settings
        self._prover, self._prices = prover or planner, EnginePrices(inputs, planner)
        self._redispatcher = EngineRedispatcher(inputs, planner, settings)

    def do(self, job: Job) -> FinishJobRequest:
        answer = {
            "plan": self._plan,
            "confirm": self._confirm,
            "bound": self._bound,
            "certify": self._certify,
            "keep": self._keep,
            "appraise": self._appraise,
            "dispatch": self._dispatch,
            "alternative": self._alternative,
        }.get(job.task.WhichOneof("kind") or "")
        blank = PlanState.blank(0, *self._reader.shape)
        if answer is None or (job.task.HasField("keep") and not job.state):
            reply = self._declined(blank)
        else:
            reply = answer(job.task, blank.or_from(job.state))
        reply.answer.plans_only = True
        return reply

    def alternatives(self, task: Task) -> Answer.Alternatives.ValueType:
        return self._planner.alternatives

    def beside_twin(self, job: Job, twin: State) -> FinishJobRequest:
        """Probe, keep or confirm, with a residual against the twin's bound."""
        task, state = job.task, PlanState.blank(0, *self._reader.shape)
        state = state.or_from(job.state)
        state = replace(state, bound=twin.bound, bound_multipliers=twin.bound_multipliers)
        if task.HasField("plan"):
            return self._plan(task, state)
        if task.HasField("keep"):
            return self._keep(task, state)
        start = None
        if twin.plan.size:  # The twin has chosen the units.
            state = replace(state, plan=twin.plan, planned_mw=twin.planned_mw)
        if state.plan.size and not (task.confirm.exact or task.confirm.afresh):
            start = self._prices.as_start(self._remembered(state), state.planned_mw)
        return self._planned(task, self._reader.exact(task), state, start)

    def _declined(self, state: PlanState) -> FinishJobRequest:
        price = float(f"{self._reader.own_price or 0:.1g}")
        reply = solved(state, Answer(typical_price=price, no_solver_call=True))
        reply.answer.status = Answer.STATUS_PLANS_ONLY
        return reply

    def _plan(self, task: Task, state: PlanState) -> FinishJobRequest:
        terms = self._reader.quadratic(task, task.plan.terms)
        terms = replace(terms, pin_price=self._reader.table(task.plan.premiums))
        reply = self._planned(task, terms, state)
        reply.answer.relaxed_exports_mw[:] = reply.answer.exports_mw
        return reply

    def _confirm(self, task: Task, state: PlanState) -> FinishJobRequest:
        return self._planned(task, self._reader.exact(task), state)

    def _alternative(self, task: Task, state: PlanState) -> FinishJobRequest:
        return alternative(task, state, self._alternatives.find(task, state.exports_mw))

    def _planned(
        self, task: Task, terms: Terms, state: PlanState, kept: WholePlan | None = None
    ) -> FinishJobRequest:
        ties = [without_ramps(tie) if task.plan.exploring else tie for tie in self._planner.ties]
        bidding = Bidding(ties, terms, task.typical_price, self._settings)
        bids = self._prices.bids(task, bidding.bids, state.shown_prices())
        found, verdict = self._good_plan(task, bids, state, kept)
        prices = bidding.prices(found, has_network=self._planner.has_network)
        answer = Answer(exports_mw=found.exports_mw.flat, multipliers=(-prices).flat)
        if task.HasField("plan") and not task.plan.probe and found.bound is None:
            answer.estimated = band_estimates(self._inputs, self._settings)
        if found.redispatched:
            answer.source = Answer.SOURCE_REDISPATCH
        state = replace(state, exports_mw=found.exports_mw, lacks_prices=found.prices is None)
        if verdict.cost is not None:
            state = replace(state, cost=verdict.cost)
        if has_band(self._inputs):
            state = replace(state, on=self._prices.commitment(found.plan))
        if verdict.valid:
            shown = self._prices.of_new_plan(task, bids, found)
            state = with_end_prices(state, shown.exact if shown else None)
            rough = shown.rough if shown and found.prices is None else NO_PRICES
            state = replace(state, planned_mw=found.exports_mw, rough_prices=rough)
            plan = with_typical_price(self._inputs, found.plan, verdict, task)
            reply = confirmed(state, answer, plan, remember=not task.plan.exploring)
            return with_change(reply, task, state)
        if task.HasField("confirm"):  # Its unit commitment may yet be redispatched.
            state = replace(state, plan=np.frombuffer(found.plan.to_json(), np.uint8))
        reply = solved(state, answer)
        # Other targets may cure a broken ramp or a shortfall. Anything else is the engine's fault.
        reply.answer.status = Answer.STATUS_NOT_CONFIRMED
        if found.shortfall is not None and found.shortfall.any():
            reply.answer.shortfall[:] = found.shortfall.tolist()
        elif any(violation.rule != "tie_ramp" for violation in verdict.violations):
            reply.answer.status = Answer.STATUS_SOLVER_FAILED
        elif verdict.cost is not None:  # The coordinator keeps the ramps of any mixture.
            reply = with_change(reply, task, state)
        reply.failure = "\n".join(map(str, verdict.violations))
        return reply

    def _good_plan(
        self, task: Task, bids: Bids, state: PlanState, kept: WholePlan | None
    ) -> tuple[WholePlan, Verdict]:
        def search(
            limit_s: float, start: tuple[WholePlan, Verdict] | None
        ) -> Attempt[tuple[WholePlan, Verdict]]:
            found = None
            if kept and not start:
                with suppress(NoSolutionError):
                    found = self._planner.redispatch(bids, limit_s, kept)
            found = found or _call(self._planner, bids, limit_s, state, start[0] if start else None)
            verdict = validate(self._inputs, found.plan)
            gap = gap_of(found, bids, verdict.cost, self._reader.own_price or 1)
            return Attempt((found, verdict), found.timed_out, gap)

        return until_good(search, _limit_s(self._planner, task))

    def _bound(self, task: Task, state: PlanState) -> FinishJobRequest:
        """Only a call at prices alone proves anything. If the engine cannot, the better of that
        call's plan and its latest takes the place of the bound."""
        multipliers = self._reader.table(task.bound.multipliers)
        state = replace(state, bound_multipliers=multipliers)
        bound, value = self._lowest(task, multipliers, state)
        if bound is None:
            state = state.with_estimate(multipliers, value)
        else:
            state = replace(state, bound=bound, unproven=False)
        answer = Answer(residual=round_up(state.residual()), unproven=state.unproven)
        answer.estimated = value < np.inf
        return solved(state, answer)

    def _remembered(self, state: State) -> Plan:
        return Plan.from_json(self._inputs.name, self._inputs.brief.periods, state.plan.tobytes())

    def _appraise(self, task: Task, state: PlanState) -> FinishJobRequest:
        plan = self._remembered(state)
        limit_s, earlier = _limit_s(self._planner, task), state.shown_prices()
        prices = self._prices.in_another_call(task, plan, state.planned_mw, limit_s, earlier)
        return solved(state, Answer(end_prices=[] if prices is None else prices.flat))

    def _dispatch(self, task: Task, state: PlanState) -> FinishJobRequest:
        start = self._prices.as_start(self._remembered(state), state.planned_mw)
        return self._redispatcher.answer(task, start, _limit_s(self._planner, task))

    def _certify(self, task: Task, state: PlanState) -> FinishJobRequest:
        """The engine proves nothing of what it can export. The relaxation of a pglib-uc file does,
        since every valid plan lies within it. For any other file there are only the ties' limits.
        """
        direction, answer = self._reader.table(task.certify.direction), Answer(no_solver_call=True)
        if self._inputs.own:
            least = float((direction[..., None] * self._limits_mw()).min(axis=-1).sum())
        else:
            inputs = self._inputs.as_published() or self._inputs
            relaxed = BuiltinEngine(inputs, "default", self._settings)
            least = relaxed.least_exports(direction, relaxed.terms.shortfall_price(task))
            # The bound counts such a shortfall, and the engine's plans do not show where it is.
            if (short := relaxed.short_at_any_flows()).any():
                answer.shortfall[:] = short.tolist()
        targets_mw = self._reader.table(task.certify.targets_mw)
        answer.excess_mw = least - float(np.vdot(direction, targets_mw))
        return solved(state, answer)

    def _keep(self, task: Task, state: PlanState) -> FinishJobRequest:
        if state.bound == -np.inf:
            return self._declined(state)
        standing = plan_to_keep(self._inputs, task.keep, self._reader.table(task.keep.targets_mw))
        if standing and (base := self._inputs.base):
            state = with_end_prices(state, self._prices.of_kept_plan(task, base, standing[1]))
            plan = np.frombuffer(base.to_json(), np.uint8)
            state = replace(state, planned_mw=standing[1], plan=plan)
        reply = kept(self._inputs, standing, self._base_plan_json, task.keep, state)
        reply.answer.no_solver_call = True
        return reply

    def _lowest(
        self, task: Task, multipliers: Floats, state: PlanState
    ) -> tuple[float | None, float]:
        """A proven lower bound on cost + multipliers * exports, if the engine gives one. Otherwise
        that sum for its best plan, which is infinite unless its search ended on a valid one."""
        limits_mw = self._limits_mw()
        base_mw = state.exports_mw.clip(limits_mw[..., 0], limits_mw[..., 1])
        bids = Bids(limits_mw, -multipliers[..., None], base_mw)
        try:
            found = _call(self._prover, bids, _limit_s(self._prover, task), state)
        except OutOfTimeError:
            return None, np.inf
        if found.bound is not None:
            return found.bound + float(np.vdot(multipliers, base_mw)), np.inf
        verdict = validate(self._inputs, found.plan)
        is_valid = all(violation.rule == "tie_ramp" for violation in verdict.violations)
        if found.timed_out or verdict.cost is None or not is_valid:
            return None, np.inf
        return None, verdict.cost + float(np.vdot(multipliers, found.exports_mw))

    def _limits_mw(self) -> Floats:
        """[tie, period, (least, most)]"""
        return np.moveaxis(limits_mw(self._prover.ties, self._reader.shape[1]), 0, -1)


def _limit_s(planner: Planner, task: Task) -> float:
    return min(task.search_seconds or np.inf, planner.first_limit_s)


def _call(
    planner: Planner, bids: Bids, limit_s: float, state: PlanState, start: WholePlan | None = None
) -> WholePlan:
    try:
        return planner.plan(bids, limit_s, start)
    except NoSolutionError:  # Every bid spans all the flows that its tie allows.
        if state.cost < np.inf:  # A heuristic may give up, but there is a plan.
            raise EngineError("the engine finds no plan, though it has found one") from None
    try:  # Nothing contradicts it yet, but one lapse must not have the run refused.
        return planner.plan(bids, limit_s, start)
    except NoSolutionError:
        raise InfeasibleAreaError("its engine finds no plan at any flows") from None
