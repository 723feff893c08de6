"""A plan with given flows on every tie, on which an area's standing vote rests.

It is the plan for the next roll, or a new one after the area's files have changed.
journal/standing-plans.md has the measurements.
"""

import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.engines.engine import Engine
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.patience import Attempt, until_good
from tieline.area.engines.planner import Bids, Planner, WholePlan
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import SHED, Plan, StorePlan, UnitPlan
from tieline.area.model.ramp_start import TOLERATED_MW
from tieline.area.model.rolling import Row, roll
from tieline.area.model.store_account import without_waiting_readings
from tieline.area.tasks.frozen_prices import appraised, rolled_prices, with_prices
from tieline.area.tasks.standing import may_be_bettered, verdict_on_old_plan
from tieline.area.validator import Violation, validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.client.unit_outages import BOOKED, RECORDED, STATED, in_force
from tieline.common.arrays import Floats
from tieline.external.program import ExternalProgram
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE
from tieline.study import AreaFile, InputError, OwnFile, parse_area
from tieline.study.documents import Source
from tieline.study.meshed import meshed_ties
from tieline.study.times import read_time, start_of, unix_ms
from tieline.v1.border_pb2 import Answer, Brief, ConfirmTask, FixTask, Task
from tieline.v1.worker_pb2 import FinishJobRequest, FrozenTask, GetInputsResponse

# Around a period that is short, the units may at first change within so many periods.
_MARGIN_PERIODS = 4
# Settings, and the seconds for each search. Every run waits for the tails, and few are ever
# followed, so they are rounded as briskly as a large area's plans.
_BRISK = replace(DEFAULT_SETTINGS, class_share=3e-3, large_fleet_units=0, dispatched_unit_periods=0)
_FOR_TAILS, _FOR_NEW_PLANS = (_BRISK, 2.0), (DEFAULT_SETTINGS, 20.0)

# A plan, and the inputs by which it is to be judged.
_Candidate = tuple[AreaInputs, Plan]


class FrozenJob:
    """One FrozenTask. Data that a file lacks raise InputError, and are never made up."""

    def __init__(
        self,
        message: GetInputsResponse,
        task: FrozenTask,
        solver: str,
        planner_of: Callable[[AreaInputs, SearchSettings], Planner | None],
        engine_of: Callable[[AreaInputs, SearchSettings], Engine],
    ) -> None:
        self._name, self._run, self._task = message.area, message.brief, task
        self._planner_of, self._engine_of = planner_of, engine_of
        self._program = ExternalProgram.from_solver(solver)
        self._base = self._read(task.base_plan_json)
        self._hint = self._read(task.hint_plan_json) if task.hint_plan_json else None
        self._is_tail = self._base.start != start_of(task.brief)
        self._brief = _at_own_flows(task, self._base)
        self._file = parse_area(
            self._name, task.brief, message.area_json, message.patch_json, solver
        )
        self._trips = _periods_of_trips(message.area_json, task.brief)

    def do(self) -> FinishJobRequest:
        """Answer with the first plan that the validator accepts."""
        if meshed_ties(self._brief):
            reason = "does not count while loops of ties with reactances pass through the area"
            raise InputError(f"areas/{self._name}.json", "standing_vote", reason)
        try:
            judged, plan = self._first_valid()
        except (NoSolutionError, InfeasibleAreaError) as error:
            answer = Answer(status=Answer.STATUS_NOT_CONFIRMED)
            return FinishJobRequest(answer=answer, failure=f"no plan was found: {error}")
        if self._is_tail:
            shift = self._brief.periods - self._brief.from_period
            prices = rolled_prices(self._task.base_plan_json, shift)
        else:
            prices = appraised(judged, plan, self._task.flows, self._planner_of, self._engine_of)
        return FinishJobRequest(
            answer=Answer(status=Answer.STATUS_SOLVED),
            plan_json=with_prices(plan.to_json(), prices),
            confirmed_from_period=0 if self._is_tail else judged.brief.from_period,
        )

    def _first_valid(self) -> _Candidate:
        faults: list[Violation] = []
        for judged, found in self._tails() if self._is_tail else self._replans():
            plan = replace(found, initial=judged.initial)
            if not (faults := [*validate(judged, plan).violations] or self._shedding(judged, plan)):
                return judged, plan
        raise InfeasibleAreaError("; ".join(map(str, faults[:2])))

    def _tails(self) -> Iterator[_Candidate]:
        """A run's first open period has allowances, as for a unit that trips. The roll that uses
        this plan begins earlier, so the tail must follow from the rest without any."""
        shift = self._brief.periods - self._brief.from_period
        tripped = (period for period in self._trips if period < self._brief.from_period)
        judged = self._inputs(self._file, max(self._run.from_period - shift, 0, *tripped))
        planned = without_waiting_readings(self._base)
        inputs = self._inputs(_unmeasured(self._file), self._brief.from_period, planned)
        if self._hint:
            inputs = replace(inputs, base=_spliced(inputs, self._hint))
            yield from _if_checkable(judged, inputs.past)
        for plan in self._plans(inputs, guided=self._hint is not None):
            yield judged, plan

    def _replans(self) -> Iterator[_Candidate]:
        """The old plan, or else as much of it as comes before the change, or else a new one."""
        inputs = self._inputs(self._file, self._brief.from_period)
        yield from _if_checkable(inputs, self._base)
        if (first := _first_broken(inputs, self._base)) > self._brief.from_period:
            later = self._inputs(self._file, first)
            may_trip = first in self._trips and not self._task.opens_exactly
            with suppress(NoSolutionError, InfeasibleAreaError):
                for plan in self._plans(later, guided=True):
                    yield inputs, plan
                    if may_trip:  # Then it is no plan for the periods before.
                        yield later, plan
        yield from ((inputs, plan) for plan in self._plans(inputs, guided=True))

    def _plans(self, inputs: AreaInputs, *, guided: bool) -> Iterator[Plan]:
        settings, search_s = _FOR_TAILS if self._is_tail else _FOR_NEW_PLANS
        if planner := self._planner_of(inputs, settings):
            yield _by_bids(inputs, planner)
        else:
            yield from _by_search(
                inputs, self._engine_of(inputs, settings), search_s, guided=guided
            )

    def _shedding(self, judged: AreaInputs, plan: Plan) -> list[Violation]:
        """Neighbours might have served that load, so no vote may rest on shedding more of it."""
        known = [each.shortage(SHED) for each in (judged.base, self._hint) if each]
        excess_mw = plan.shortage(SHED) - np.maximum(known[0], known[-1])
        periods = np.flatnonzero(excess_mw > TOLERANCE_MW).tolist()
        return [Violation("shortage", self._name, t, "it would shed load") for t in periods]

    def _inputs(
        self, file: AreaFile | OwnFile, from_period: int, base: Plan | None = None
    ) -> AreaInputs:
        brief = deepcopy(self._brief)
        brief.from_period = from_period
        inputs = AreaInputs.over_horizon(self._name, file, brief, base or self._base)
        return replace(inputs, program=self._program)

    def _read(self, plan_json: bytes) -> Plan:
        return Plan.from_json(self._name, self._task.brief.periods, plan_json)


def _at_own_flows(task: FrozenTask, base: Plan) -> Brief:
    """Where the area has its own figure for a flow, it keeps that, which it is known to reach."""
    brief, rolled = deepcopy(task.brief), roll(base, task.brief)
    brief.ClearField("starting_flows")  # No tie has a ramp, and the plan has the record.
    published = {flow.tie: np.array(flow.mw) for flow in task.flows}
    for tie in brief.ties:
        mw = published[tie.name]
        if rolled and (own_mw := rolled.flows_mw.get(tie.name)) is not None:
            is_own = (np.abs(own_mw - mw) <= TOLERATED_MW) & (rolled is base)
            is_own[: brief.from_period] = True
            mw = np.where(is_own, own_mw, mw)
        tie.limit_mw[:], tie.reverse_limit_mw[:] = mw.tolist(), (-mw).tolist()
    return brief


def _periods_of_trips(area_json: bytes, brief: Brief) -> set[int]:
    """Where an outage begins that lay ahead of the clock, and yet was recorded as a trip. Without
    times, that is any recorded one but a booking."""
    if RECORDED.encode() not in area_json and BOOKED.encode() not in area_json:
        return set()
    file = Source("the area's file", area_json).decode()
    if not brief.start_unix_ms:
        return {
            outage["from"]
            for outages in in_force(file | {STATED: {}}).values()
            for outage in outages
            if not outage.get(BOOKED, outage.get("until") is not None)
        }
    return {
        (unix_ms(read_time(outage["from"])) - brief.start_unix_ms) // brief.period_ms
        for outages in in_force(file).values()
        for outage in outages
        if outage.get(BOOKED) is False and isinstance(outage.get("from"), str)
    }


def _if_checkable(inputs: AreaInputs, old: Plan) -> Iterator[_Candidate]:
    if (verdict := verdict_on_old_plan(inputs, old)) and not may_be_bettered(inputs, old, verdict):
        yield inputs, old


def _first_broken(inputs: AreaInputs, old: Plan) -> int:
    """Of the checks that answer in text, only these two are known to name periods, by the file."""
    verdict, file, brief = verdict_on_old_plan(inputs, old), inputs.content, inputs.brief

    def period(fault: Violation) -> int:
        named = re.search(r" in period (\d+)", fault.message)
        if named and isinstance(file, OwnFile) and file.solver in ("pypsa", "model-file"):
            in_horizon = int(named[1]) - file.first_period(brief) + brief.from_period
            return min(in_horizon, brief.periods - 1)
        return fault.period or 0

    return min(map(period, verdict.violations if verdict else ()), default=0)


def _unmeasured(file: AreaFile | OwnFile) -> AreaFile | OwnFile:
    """A tail starts from the stores' planned levels, which already follow from any measurement."""
    if isinstance(file, OwnFile):
        return file
    stores = {n: store.model_copy(update={"measured": None}) for n, store in file.storage.items()}
    return file.model_copy(update={"storage": stores})


def _spliced(inputs: AreaInputs, hint: Plan) -> Plan:
    """The base plan, and then the hint in the open periods. The area cannot know when the roll
    comes, so both of its plans must agree until the tail."""
    past, start = inputs.past, inputs.brief.from_period

    def row(kept: Row, hinted: Row) -> Row:
        return np.concatenate([kept[:start], hinted[start:]])

    def rows(kept: Mapping[str, Floats], hinted: Mapping[str, Floats]) -> dict[str, Floats]:
        return {name: row(each, hinted.get(name, each)) for name, each in kept.items()}

    def unit(kept: UnitPlan, hinted: UnitPlan) -> UnitPlan:
        powers_mw = row(kept.output_mw, hinted.output_mw), row(kept.reserve_mw, hinted.reserve_mw)
        return UnitPlan(row(kept.on, hinted.on), *powers_mw)

    return replace(
        past,
        flows_mw=rows(past.flows_mw, hint.flows_mw),
        thermal={n: unit(each, hint.thermal.get(n, each)) for n, each in past.thermal.items()},
        renewable_mw=rows(past.renewable_mw, hint.renewable_mw),
        series=rows(past.series, hint.series),
        shortage_mw=rows(past.shortage_mw, hint.shortage_mw),
        storage={
            name: StorePlan._make(map(row, each, hint.storage.get(name, each)))
            for name, each in past.storage.items()
        },
    )


def _exports_mw(inputs: AreaInputs) -> Floats:
    brief = inputs.brief
    rows = [t.limit_mw if t.from_area == inputs.name else t.reverse_limit_mw for t in brief.ties]
    return np.reshape(rows, (-1, brief.periods))[:, brief.from_period :]


def _by_search(
    inputs: AreaInputs, engine: Engine, search_s: float, *, guided: bool
) -> Iterator[Plan]:
    """The known unit commitment, mended where it is short. Then a dive, and wider searches."""
    terms = replace(engine.terms.pinned(Task(), _exports_mw(inputs)), pin_price=0)
    if guided and (on := engine.base_commitment()) is not None:
        nearby = ConfirmTask(margin_periods=_MARGIN_PERIODS)
        plan = engine.nearest_plan(terms, on, nearby, search_s).plan()
        more_mw = (mw - inputs.past.shortage(name) for name, mw in plan.shortage_mw.items())
        if all(mw.max() <= TOLERANCE_MW for mw in more_mw):  # Other units might avoid a shortage.
            yield plan
    free = np.full((engine.decisions, engine.terms.shape[1]), FREE, np.int8)
    if (short := engine.solve(terms, free).shortfall).any():
        period = inputs.brief.from_period + short.argmax()
        raise InfeasibleAreaError(
            f"it misses its balance, reserve or line limits in period {period}"
        )
    _, found = engine.fix(terms, free, FixTask(share=1), search_s)
    yield found.plan()
    for seed, margin in enumerate((_MARGIN_PERIODS, inputs.brief.periods), 1):
        search = ConfirmTask(margin_periods=margin, seed=seed, thorough=True)
        found = engine.nearest_plan(terms, found.on > 0.5, search, search_s)
        yield found.plan()


def _by_bids(inputs: AreaInputs, planner: Planner) -> Plan:
    """One call, with bids that have no width."""
    mw = _exports_mw(inputs)
    bids = Bids(np.stack([mw, mw], axis=-1), np.zeros((*mw.shape, 1)), mw)

    def search(limit_s: float, start: WholePlan | None) -> Attempt[WholePlan]:
        found = planner.plan(bids, limit_s, start)
        return Attempt(found, found.timed_out, found.relative_gap)

    return until_good(search, planner.first_limit_s).plan
