"""The answer to each of the coordinator's tasks, for any engine. border.proto defines the tasks."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from decimal import ROUND_CEILING, ROUND_FLOOR, Context
from typing import TypeVar

import numpy as np

from tieline.area.engines.appraisal import unless_it_fails
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.engine import NOISE_MW, Alternative, Engine, Optimum
from tieline.area.engines.own.engine import NoPlanError
from tieline.area.engines.patience import Attempt, relative_gap, until_good
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.joint_dispatch import dispatched
from tieline.area.tasks.standing import standing_json, standing_plan
from tieline.area.tasks.state import NO_PLAN, NO_PRICES, State
from tieline.area.validator import Verdict, validate
from tieline.common.arrays import Bools, Floats
from tieline.solvers.relaxation import FREE, Fixings, ImpossibleFixingsError, Terms, prices_only
from tieline.study.times import hours
from tieline.v1.border_pb2 import Answer, FixTask, KeepTask, Task
from tieline.v1.worker_pb2 import FinishJobRequest, Job

_GRAIN_PRICES = 1e-3  # typical ones: what a kW is worth
_FIRMER_SHORTFALL = 30
_HOPELESS_MISS_MW = 1  # The area will be asked again, so its plan is not worth validating.
AnyState = TypeVar("AnyState", bound=State)


class Tasks:
    """Answers the tasks of one run."""

    def __init__(
        self,
        inputs: AreaInputs,
        engine: Engine,
        base_plan_json: bytes,
        prover: Engine | None = None,
    ) -> None:
        """The prover is an engine for `inputs.as_published()`, if there are such inputs."""
        self._inputs, self._engine, self._base_plan_json = inputs, engine, base_plan_json
        self._prover = prover or engine
        self._terms = engine.terms

    def do(self, job: Job) -> FinishJobRequest:
        state = State.blank(self._engine.decisions, *self._terms.shape).or_from(job.state)
        self._terms = self._engine.terms.for_task(job.task, state.bound_multipliers)
        answer: Callable[[Task, State], FinishJobRequest] = {
            "quote": self._quote,
            "price": self._price,
            "bound": self._bound,
            "certify": self._certify,
            "fix": self._fix,
            "offer": self._offer,
            "settle": self._settle,
            "confirm": self._confirm,
            "keep": self._keep,
            "plan": self._plan,
            "appraise": self._appraise,
            "dispatch": self._dispatch,
            "alternative": self._alternative,
        }[job.task.WhichOneof("kind") or ""]
        try:
            return answer(job.task, state)
        except NoPlanError as error:  # Another worker may have. A bound takes a whole solution.
            whole = state.bound > -np.inf or state.on.any() or (state.fixings != FREE).any()
            error.doubt(relaxed=state.cost < np.inf, whole=bool(whole))
            raise

    def alternatives(self, task: Task) -> Answer.Alternatives.ValueType:
        return self._engine.alternatives

    def beside_twin(self, job: Job, twin: State) -> FinishJobRequest:
        """Probe, keep or confirm, with a residual against the twin's bound."""
        task, state = job.task, State.blank(self._engine.decisions, *self._terms.shape)
        state = state.or_from(job.state)
        state = replace(state, bound=twin.bound, bound_multipliers=twin.bound_multipliers)
        if twin.plan.size:  # The twin has chosen the units.
            state = replace(state, on=twin.on)
        self._terms = reader = self._engine.terms.for_task(task, state.bound_multipliers)
        source = Answer.SOURCE_REDISPATCH
        if task.HasField("keep"):
            reply = self._keep(task, state)
        else:
            probes = task.HasField("plan")
            terms = reader.quadratic(task, task.plan.terms) if probes else reader.exact(task)
            if probes or task.confirm.exact or task.confirm.afresh or not state.on.any():
                source, optimum = Answer.SOURCE_ENGINE, self._afresh(task, state, terms)
            else:
                optimum = self._engine.solve(terms, state.on.astype(np.int8))
            reply = self._validated(task, state, optimum)
        reply.answer.source = source
        return reply

    def _afresh(self, task: Task, state: State, terms: Terms) -> Optimum:
        whole = FixTask(share=1, polish=True, seed=task.confirm.seed)
        on = self._fixed(task, state, terms, _nothing_fixed(state), whole)[1].on > 0.5
        optimum = self._engine.solve(terms, on.astype(np.int8))
        if task.confirm.afresh or (optimum.shortfall.any() and task.HasField("confirm")):
            return self._engine.nearest_plan(terms, on, task.confirm, task.search_seconds or np.inf)
        return optimum

    def _quote(self, task: Task, state: State) -> FinishJobRequest:
        state = replace(state, fixings=_nothing_fixed(state))
        optimum = self._engine.solve(self._terms.of_quote(task), state.fixings)
        if not self._terms.has_own_price:  # Its multipliers would be in no particular currency.
            optimum = replace(optimum, multipliers=np.zeros_like(optimum.multipliers))
        # The quotes set the money scale, and on that of the noise no stopping test could pass.
        is_price = np.abs(optimum.multipliers) >= optimum.price_noise
        optimum = replace(optimum, multipliers=np.where(is_price, optimum.multipliers, 0.0))
        return solved(_after(state, optimum), _answer(optimum))

    def _price(self, task: Task, state: State) -> FinishJobRequest:
        state = replace(state, fixings=_nothing_fixed(state))
        terms = self._terms.quadratic(task, task.price.terms)
        optimum = _without_degenerate_prices(self._engine.solve(terms, state.fixings), terms)
        answer = _answer(optimum)
        if optimum.sheds:  # shedding_steps.py decides whether that leaves.
            answer.wanted_step = Task.STEP_FREE_LEVELS
        return solved(_after(state, optimum), answer)

    def _bound(self, task: Task, state: State) -> FinishJobRequest:
        """The stopping test compares a relaxed answer with the relaxation's own bound. Plans are
        later compared with the higher one that integrality may give."""
        if task.bound.attained_residual:
            return solved(state, Answer(residual=self._least_residual(task, state)))
        multipliers = self._terms.table(task.bound.multipliers)
        bounds = self._engine.bounds(multipliers, self._terms.shortfall_price(task))
        state = self._with_bound(task, multipliers, state, bounds.integral)
        return solved(state, Answer(residual=round_up(state.value() - bounds.relaxed)))

    def _least_residual(self, task: Task, state: State) -> float:
        if not isinstance(self._prover, BuiltinEngine) or state.bound == -np.inf:
            return 0
        prices = prices_only(state.bound_multipliers, self._terms.shortfall_price(task))
        residual = task.bound.attained_residual
        bound = self._prover.whole_unit_bound(prices, residual, task.search_seconds or np.inf)
        return _round_down(max(bound - state.bound, 0.0))

    def _with_bound(
        self, task: Task, multipliers: Floats, state: State, found: float | None = None
    ) -> State:
        """Prove the bound for the gap, unless the engine has `found` one that will do."""
        if found is None or self._prover is not self._engine:
            found = self._prover.bounds(multipliers, self._terms.shortfall_price(task)).integral
        return replace(state, bound=found, bound_multipliers=multipliers)

    def _certify(self, task: Task, state: State) -> FinishJobRequest:
        direction = self._terms.table(task.certify.direction)
        least = self._prover.least_exports(direction, self._terms.shortfall_price(task))
        targets_mw = self._terms.table(task.certify.targets_mw)
        excess_mw = least - float(np.vdot(direction, targets_mw))
        unproven = bool(direction.any()) and not self._prover.can_ignore_costs
        return solved(state, Answer(excess_mw=excess_mw, unproven=unproven))

    def _fix(self, task: Task, state: State) -> FinishJobRequest:
        terms = self._terms.quadratic(task, task.fix.terms)
        if task.fix.HasField("descent") and isinstance(self._engine, BuiltinEngine):
            optimum = self._engine.descend(terms, state.on, task.fix)
            return _descended(task, state, optimum)
        terms = replace(terms, may_be_rough=True)
        fixings = _released(state, task.fix) if task.fix.release else state.fixings
        if task.fix.reverse:
            fixings = self._engine.reverse(terms, fixings, state.on, task.fix.seed)
        fixings, optimum = self._fixed(task, state, terms, fixings, task.fix)
        priced = not task.HasField("expected_residual")
        return moved(replace(state, fixings=fixings), optimum, priced=priced)

    def _fixed(
        self, task: Task, state: State, terms: Terms, fixings: Fixings, fix: FixTask
    ) -> tuple[Fixings, Optimum]:
        def search(
            limit_s: float, start: tuple[Fixings, Optimum] | None
        ) -> Attempt[tuple[Fixings, Optimum]]:
            more, found = self._engine.fix(terms, start[0] if start else fixings, fix, limit_s)
            timed_out = found.timed_out and found.integral
            return Attempt((more, found), timed_out, _gap(task, state, found))

        return until_good(search, task.search_seconds or np.inf)

    def _offer(self, task: Task, state: State) -> FinishJobRequest:
        offer = self._engine.offer(task, state.on)
        answer = Answer(offered_mw=offer.net_exports_mw.flat)
        answer.no_solver_call = not answer.offered_mw
        return solved(replace(state, on=offer.on), answer)

    def _alternative(self, task: Task, state: State) -> FinishJobRequest:
        found = self._prover.alternative(task, state.bound + task.expected_residual)
        return alternative(task, replace(state, on=found.on) if found else state, found)

    def _settle(self, task: Task, state: State) -> FinishJobRequest:
        terms = replace(self._terms.quadratic(task, task.settle.terms), may_be_rough=True)
        converged = state.bound_multipliers if task.settle.stalled else None
        optimum = self._engine.settle(terms, state.on, converged)
        return solved(_after(state, optimum), _answer(optimum))

    def _confirm(self, task: Task, state: State) -> FinishJobRequest:
        if task.confirm.from_base:
            state = self._with_base_units(self.bounded(task, task.confirm.bound_multipliers, state))
        terms = self._terms.exact(task)
        if task.confirm.keep_units:
            # No plan may have a shortfall, though its last kW can take a dear switch or a far miss.
            firmer = _FIRMER_SHORTFALL ** (1 + min(task.confirm.seed, 1))
            terms = replace(terms, shortfall_price=firmer * terms.shortfall_price)
            on = self._after_free_switches(task, state, terms)
            found = self._engine.solve(terms, on.astype(np.int8))
            if np.abs(found.exports_mw - terms.targets_mw).max(initial=0) <= _HOPELESS_MISS_MW:
                return self._validated(task, state, found)
            reply = moved(state, found)
            reply.answer.status = Answer.STATUS_NOT_CONFIRMED
            return reply
        if task.confirm.bid:
            search_s = task.search_seconds or np.inf
            found = self._engine.nearest_plan(terms, state.on, task.confirm, search_s)
            reply = moved(state, found, priced=False)
            reply.answer.residual_change = _change(
                task, _after(state, found).value() - state.value()
            )
            return reply

        def search(limit_s: float, start: Optimum | None) -> Attempt[Optimum]:
            on = start.on > 0.5 if start else state.on
            found = self._engine.nearest_plan(terms, on, task.confirm, limit_s)
            return Attempt(found, found.timed_out, _gap(task, state, found))

        optimum = until_good(search, task.search_seconds or np.inf)
        return self._validated(task, state, optimum)

    def _after_free_switches(self, task: Task, state: State, terms: Terms) -> Bools:
        asked = task.confirm
        if not asked.trial_premiums:
            return state.on
        lenient = replace(terms, pin_price=self._terms.table(asked.trial_premiums))
        return (
            self._engine.nearest_plan(lenient, state.on, asked, task.search_seconds or np.inf).on
            > 0.5
        )

    def _plan(self, task: Task, state: State) -> FinishJobRequest:
        terms = self._terms.quadratic(task, task.plan.terms)
        terms = replace(terms, pin_price=self._terms.table(task.plan.premiums))
        relaxed = self._engine.solve(terms, _nothing_fixed(state))
        multipliers, bound = self._engine.tangent() or (relaxed.multipliers, -np.inf)
        if bound > -np.inf:
            bound = self._with_bound(task, multipliers, state, bound).bound
        state = replace(state, bound=bound, bound_multipliers=multipliers)
        # The area gets no other turn to polish, so it takes one now.
        whole = FixTask(share=1, polish=True)
        fixings, optimum = self._fixed(task, state, terms, _nothing_fixed(state), whole)
        state = replace(state, fixings=fixings)
        reply = self._validated(task, state, replace(optimum, multipliers=multipliers))
        reply.answer.relaxed_exports_mw[:] = _flat(relaxed.exports_mw)
        reply.answer.bounded = bound > -np.inf
        return reply

    def _appraise(self, task: Task, state: State) -> FinishJobRequest:
        return solved(state, Answer(end_prices=_flat(self._end_prices(task, state))))

    def _dispatch(self, task: Task, state: State) -> FinishJobRequest:
        terms = self._terms.quadratic(task, task.dispatch.terms)
        return dispatched(self._engine.redispatch(terms, state.on, state.planned_mw))

    def _end_prices(self, task: Task, state: State) -> Floats:
        """Any rows for market flows are zero."""
        proposed, ties = self._terms.table(task.proposed_prices), len(self._inputs.brief.ties)
        prices, shortfall_price = np.zeros_like(proposed), self._terms.shortfall_price(task)
        prices[:ties] = self._engine.end_prices(
            state.on, state.planned_mw[:ties], proposed[:ties], shortfall_price
        )
        return prices

    def _appraised(
        self, task: Task, state: State, otherwise: Callable[[], Floats | None] = lambda: None
    ) -> State:
        """Appraise a valid plan in the same call, if the task has a proposal for that."""
        prices = None
        if task.proposed_prices and self._engine.appraises_quickly:
            prices = unless_it_fails(lambda: self._end_prices(task, state))
        return with_end_prices(state, unless_it_fails(otherwise) if prices is None else prices)

    def _validated(
        self, task: Task, state: State, optimum: Optimum, *, remember: bool = False
    ) -> FinishJobRequest:
        state, plan = _after(state, optimum), optimum.plan()
        verdict = validate(self._inputs, plan)
        if verdict.violations or verdict.cost is None:
            reply = solved(state, _answer(optimum))
            reply.answer.status = self._engine.status_if_rejected
            if {violation.rule for violation in verdict.violations} == {"tie_ramp"}:
                reply.answer.status = Answer.STATUS_NOT_CONFIRMED  # Losses blur an engine's ramps.
            reply.failure = "\n".join(map(str, verdict.violations))
            return reply
        # The validator's cost, not the solver's: the bound must hold for the plan as published.
        state = replace(state, cost=verdict.cost, planned_mw=optimum.exports_mw)
        state = self._appraised(task, state, otherwise=optimum.end_prices)
        after = replace(state, confirmed_residual=state.residual())
        plan = with_typical_price(self._inputs, plan, verdict, task)
        reply = confirmed(after, _answer(optimum), plan, remember=remember)
        change = state.residual() - state.confirmed_residual
        if self._engine.makes_offers and np.isfinite(change):  # Its offers reveal far more anyway.
            reply.answer.residual_change = float(f"{change:.2g}")
        return with_change(reply, task, state)

    def _keep(self, task: Task, state: State) -> FinishJobRequest:
        relaxed = None
        if task.keep.HasField("terms"):
            terms = self._terms.quadratic(task, task.keep.terms)
            relaxed = self._engine.solve(terms, _nothing_fixed(state))
            state = _after(state, relaxed)
        state = self._with_base_units(state)
        standing = plan_to_keep(self._inputs, task.keep, self._terms.table(task.keep.targets_mw))
        if relaxed and standing and self._is_outdated(task, state, *standing):
            standing = None
        if standing:  # Otherwise the bound waits for a new plan, since the prices may yet move.
            state = self.bounded(task, task.keep.multipliers, state)
            state = self._appraised(task, replace(state, planned_mw=standing[1]))
        reply = kept(self._inputs, standing, self._base_plan_json, task.keep, state)
        if relaxed:
            reply.answer.relaxed_exports_mw[:] = _flat(relaxed.exports_mw)
            reply.answer.multipliers[:] = _flat(relaxed.multipliers)
        return reply

    def _is_outdated(self, task: Task, state: State, cost: float, exports_mw: Floats) -> bool:
        """Whether the same units could now give a valid plan's exports for clearly less, as after a
        better wind forecast. In a small area the gap is too wide for the coordinator to see that.
        An operator's own solver is spared the call."""
        if self._inputs.own:
            return False
        try:
            best = self._engine.solve(
                self._terms.pinned(task, exports_mw), state.on.astype(np.int8)
            )
        except ImpossibleFixingsError:  # The validator has a tolerance, and the solver has none.
            return False
        is_pinned = bool(np.abs(best.exports_mw - exports_mw).max(initial=0) <= NOISE_MW)
        return is_pinned and cost - best.cost > DEFAULT_SETTINGS.outdated_share * abs(cost)

    def bounded(self, task: Task, multipliers: Sequence[float], state: State) -> State:
        """Prove a bound, unless there is one."""
        if state.bound > -np.inf:
            return state
        self._terms = self._engine.terms.for_task(task, state.bound_multipliers)
        return self._with_bound(task, self._terms.table(multipliers), state)

    def _with_base_units(self, state: State) -> State:
        on = self._engine.base_commitment()
        return state if on is None else replace(state, on=on)


def with_typical_price(inputs: AreaInputs, plan: Plan, verdict: Verdict, task: Task) -> Plan:
    """Note the run's scale of money, unless a missed level's own price may have raised it."""
    if not task.typical_price or not (plan.storage or plan.series) or verdict.misses_a_level:
        return plan
    return replace(plan, typical_per_mwh=task.typical_price / hours(inputs.brief))


def moved(state: State, optimum: Optimum, *, priced: bool = True) -> FinishJobRequest:
    """Answer with an optimum that is not yet a validated plan, and with its residual."""
    state, answer = _after(state, optimum), _answer(optimum)
    answer.residual = _plans_residual(state)
    if not priced:
        answer.ClearField("multipliers")
    return solved(state, answer)


def _descended(task: Task, state: State, optimum: Optimum) -> FinishJobRequest:
    after = _after(replace(state, fixings=optimum.on.astype(np.int8)), optimum)
    reply = moved(after, optimum, priced=not task.HasField("expected_residual"))
    return with_change(reply, task, after)


def confirmed(state: State, answer: Answer, plan: Plan, *, remember: bool) -> FinishJobRequest:
    """Answer with a valid plan. Few areas remember it, since that makes a state large."""
    answer.residual = _plans_residual(state) if state.bound > -np.inf else 0
    answer.end_prices[:] = _flat(state.end_prices)
    plan_json = plan.to_json()
    if remember:
        state = replace(state, plan=np.frombuffer(plan_json, np.uint8))
    reply = solved(state, answer)
    reply.plan_json = plan_json
    return reply


def alternative(task: Task, state: State, found: Alternative | None) -> FinishJobRequest:
    """Answer an AlternativeTask. Values count from the state's bound, so no cost leaves."""
    if found is None or state.bound == -np.inf:
        return FinishJobRequest(answer=Answer(status=Answer.STATUS_NO_ALTERNATIVE))
    answer = Answer(exports_mw=_flat(found.exports_mw))
    answer.residual_change = _change(task, found.value - state.bound)
    if found.bound is not None:
        answer.least_change = _round_down(
            _to_grain(task, found.bound - state.bound, math.floor) - task.expected_residual
        )
    return solved(state, answer)


def with_change(reply: FinishJobRequest, task: Task, state: State) -> FinishJobRequest:
    """Complete the answer with a plan, if that was asked for as an alternative."""
    if task.HasField("expected_residual") and state.bound > -np.inf:
        reply.answer.residual_change = _change(task, state.residual())
    return reply


def _change(task: Task, residual: float) -> float:
    return round_up(_to_grain(task, residual, math.ceil) - task.expected_residual, -np.inf)


def _to_grain(task: Task, residual: float, rounded: Callable[[float], int]) -> float:
    """Or each repetition of a question, with a better expectation, would show two more digits."""
    grain = _GRAIN_PRICES * (task.typical_price or 1)
    return grain * rounded(residual / grain)


def plan_to_keep(
    inputs: AreaInputs, task: KeepTask, targets_mw: Floats
) -> tuple[float, Floats] | None:
    """The responder has lifted the task's condition if the files are unchanged."""
    return None if task.unchanged_only else standing_plan(inputs, targets_mw)


def kept(
    inputs: AreaInputs,
    standing: tuple[float, Floats] | None,
    base_plan_json: bytes,
    task: KeepTask,
    state: State,
) -> FinishJobRequest:
    """Answer with the base version's plan if it stands, and with that plan's residual."""
    reply = solved(state, Answer(exports_mw=task.targets_mw, multipliers=task.multipliers))
    if standing:
        cost, exports_mw = standing
        reply.answer.exports_mw[:] = _flat(exports_mw)
        reply.answer.end_prices[:] = _flat(state.end_prices)
        reply.answer.residual = _plans_residual(replace(state, cost=cost, exports_mw=exports_mw))
        reply.plan_json = standing_json(inputs, base_plan_json)
    else:
        reply.answer.status = Answer.STATUS_NOT_CONFIRMED
    return reply


def with_end_prices(state: AnyState, prices: Floats | None) -> AnyState:
    return replace(state, end_prices=NO_PRICES if prices is None else prices)


def _plans_residual(state: State) -> float:
    """A plan that beats a guessed bound must say so, or it would seem no better than that guess."""
    return round_up(state.residual(), -np.inf if state.guesses_bound() else 0.0)


def round_up(residual: float, least: float = 0.0) -> float:
    """Round up to two digits, which keeps the gap bound valid and blurs the exact costs."""
    return float(Context(2, ROUND_CEILING).create_decimal(max(residual, least)))


def _round_down(bound: float) -> float:
    return float(Context(2, ROUND_FLOOR).create_decimal(bound))


def _gap(task: Task, state: State, found: Optimum) -> float | None:
    """Against the area's proven bound, since another relaxation can take minutes. In a congested
    network that can be 30% too low, so a plan that is as good as the last answer is near enough."""
    if state.bound == -np.inf:
        return None
    after = _after(state, found)
    gap = min(after.residual(), abs(after.value() - state.value()))
    return relative_gap(gap, found.cost, after.value(), task.typical_price or 1)


def _nothing_fixed(state: State) -> Fixings:
    return np.full_like(state.fixings, FREE)


def _released(state: State, task: FixTask) -> Fixings:
    fixings, kept = _nothing_fixed(state), list(task.kept_periods)
    if state.on.any():  # An operator's solver may not know the commitment of a plan that it kept.
        fixings[:, kept] = state.on[:, kept]
    return fixings


def _without_degenerate_prices(optimum: Optimum, terms: Terms) -> Optimum:
    """An area that is exactly at the edge of what it can do, such as one with no units whose
    ties are closed, may quote the price of a shortfall that it does not have. That price follows
    the multipliers, so the two would raise each other without end. The area accepts the offered
    price instead."""
    degenerate = (np.abs(optimum.multipliers) >= 0.99 * terms.shortfall_price) & ~optimum.shortfall
    multipliers = np.where(degenerate, terms.multipliers, optimum.multipliers)
    return replace(optimum, multipliers=multipliers)


def _after(state: State, optimum: Optimum) -> State:
    """Remember an optimum, and its unit commitment too if that is integral."""
    on = optimum.on > 0.5 if optimum.integral else state.on
    return replace(state, cost=optimum.cost, exports_mw=optimum.exports_mw, on=on, plan=NO_PLAN)


def _answer(optimum: Optimum) -> Answer:
    """All of an optimum that may leave the area."""
    return Answer(
        exports_mw=_flat(optimum.exports_mw),
        multipliers=_flat(optimum.multipliers),
        shortfall=optimum.shortfall.tolist() if optimum.shortfall.any() else [],
    )


def solved(state: State, answer: Answer) -> FinishJobRequest:
    answer.status = Answer.STATUS_SOLVED
    return FinishJobRequest(answer=answer, state=state.to_bytes())


def _flat(table: Floats) -> list[float]:
    return table.ravel().tolist()
