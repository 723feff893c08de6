"""A plan with given flows on every tie, on which an area's standing vote rests.

It is the plan for the next roll, or a new one after the area's files have changed.
journal/standing-plans.md has the measurements.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.engines.engine import NOISE_MW, Engine
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.planner import Planner
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.area.engines.shedding_first import by_bids, with_least_shedding
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import SHED, Plan
from tieline.area.model.ramp_start import TOLERATED_MW
from tieline.area.model.rolling import roll
from tieline.area.model.splicing import spliced
from tieline.area.tasks.frozen_prices import Prices, appraised, rolled_prices, with_prices
from tieline.area.tasks.standing import may_be_bettered, verdict_on_old_plan
from tieline.area.tasks.unfit_openings import with_unfit_openings
from tieline.area.validator import Violation, validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.client.unit_outages import BOOKED, RECORDED, STATED, in_force
from tieline.common.arrays import Floats
from tieline.external.program import ExternalProgram
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE
from tieline.study import InputError, OwnFile, parse_area
from tieline.study.documents import Source
from tieline.study.statements import shedding_among
from tieline.study.times import DAY_MS, read_time, start_of, unix_ms
from tieline.v1.border_pb2 import Answer, Brief, ConfirmTask, FixTask, Flow, Task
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
        try:
            return self._with_tail() if self._is_tail else self._with_new_plan()
        except (NoSolutionError, InfeasibleAreaError) as error:
            answer = Answer(status=Answer.STATUS_NOT_CONFIRMED)
            return FinishJobRequest(answer=answer, failure=f"no plan was found: {error}")

    def _with_new_plan(self) -> FinishJobRequest:
        judged, plan = self._first_valid(self._replans())
        prices = appraised(judged, plan, self._task.flows, self._planner_of, self._engine_of)
        reply = self._reply(judged, plan, prices, self._task.eve_of_plan_json)
        reply.confirmed_from_period = judged.brief.from_period
        return reply

    def _with_tail(self) -> FinishJobRequest:
        prepared = b""
        try:
            judged, plan = self._first_valid(self._tails(self._base, self._hint))
        except (NoSolutionError, InfeasibleAreaError):
            if (found := self._after_preparing()) is None:
                raise
            prepared, (judged, plan) = found
        before = prepared or self._task.base_plan_json
        prices = rolled_prices(before, self._brief.periods - self._brief.from_period)
        reply = self._reply(judged, plan, prices, self._task.eve_of_plan_json and before)
        reply.prepared_plan_json = prepared
        return reply

    def _reply(
        self, judged: AreaInputs, plan: Plan, prices: Prices, eve_of: bytes
    ) -> FinishJobRequest:
        answer = Answer(status=Answer.STATUS_SOLVED)
        reply = FinishJobRequest(answer=answer, plan_json=self._noted(judged, plan, prices))
        if eve_of and (eve := self._eve(self._read(eve_of), plan, judged.brief.from_period)):
            earlier = {tie: [None, *row[:-1]] for tie, row in prices.items()}
            reply.eve_plan_json = self._noted(*eve, earlier)
        return reply

    def _noted(self, judged: AreaInputs, plan: Plan, prices: Prices) -> bytes:
        return with_unfit_openings(with_prices(plan.to_json(), prices), judged, lambda: self._file)

    def _eve(self, before: Plan, plan: Plan, first: int) -> _Candidate | None:
        """Not every file can be laid on a horizon that begins off midnight."""
        periods = self._brief.periods
        flows_mw = {t: np.append(before.flows_mw[t][-1], mw) for t, mw in plan.flows_mw.items()}
        brief = _moved(self._brief, -1, flows_mw)
        with suppress(InputError):
            eve = spliced(self._inputs(1, before, brief).past, plan, periods, 1, 1)
            judged = self._inputs(min(first + 1, periods - 1), eve, brief)
            eve = replace(eve, initial=judged.initial)
            if (verdict := verdict_on_old_plan(judged, eve)) and verdict.valid:
                return judged, eve
        return None

    def _after_preparing(self) -> tuple[bytes, _Candidate] | None:
        """A run sees nothing beyond its horizon, so its plan may end where no tail can follow.

        Then its last periods are planned again together with the first of the tail.
        """
        day = (self._brief.day_ms or DAY_MS) // self._brief.period_ms
        margins = (min(max(day // part, 2), self._task.periods_to_prepare) for part in (6, 2))
        for margin in sorted({*margins} - {0}):
            with suppress(NoSolutionError, InfeasibleAreaError, InputError):
                judged, prepared, ahead = self._prepared(margin)
                tail = self._first_valid(self._tails(prepared, ahead or self._hint))
                flows = [Flow(tie=flow.tie) for flow in self._task.flows]
                prices = appraised(judged, prepared, flows, self._planner_of, self._engine_of)
                return self._noted(judged, prepared, prices), tail
        return None

    def _prepared(self, margin: int) -> tuple[AreaInputs, Plan, Plan | None]:
        """The base plan with other last periods, and a tail if that was found on the way."""
        base, periods = self._base, self._brief.periods
        shift, first = periods - self._brief.from_period, max(periods - margin, 1)
        lead = min(shift, first)
        flows_mw = {
            tie.name: np.append(base.flows_mw[tie.name], tie.limit_mw[-shift:])[lead:]
            for tie in self._brief.ties
        }
        brief = _moved(self._brief, lead - shift, flows_mw)
        inputs = self._inputs(first - lead, base, brief, as_planned=True)
        inputs = _reaching_levels(inputs, periods - lead - 1)
        own, opens = _moved(self._run, 0, base.flows_mw), periods - self._task.periods_to_prepare
        judged = self._inputs(opens, base, own)
        for ahead in self._plans(inputs, guided=False):
            plan = replace(spliced(base, ahead, periods, first, lead), initial=judged.initial)
            if validate(judged, plan).valid and not self._shedding(judged, plan):
                return judged, plan, ahead if lead == shift else None
        raise InfeasibleAreaError("its last periods cannot lead into the tail")

    def _first_valid(self, candidates: Iterator[_Candidate]) -> _Candidate:
        faults: list[Violation] = []
        for judged, found in candidates:
            plan = replace(found, initial=judged.initial)
            faults = [*validate(judged, plan).violations]
            if not (faults := faults or self._shedding(judged, plan, self._hint)):
                return judged, plan
        raise InfeasibleAreaError("; ".join(map(str, faults[:2])))

    def _tails(self, base: Plan, hint: Plan | None) -> Iterator[_Candidate]:
        """A run's first open period has allowances, as for a unit that trips. The roll that uses
        this plan begins earlier, so the tail must follow from the rest without any."""
        shift = self._brief.periods - self._brief.from_period
        tripped = (period for period in self._trips if period < self._brief.from_period)
        judged = self._inputs(max(self._run.from_period - shift, 0, *tripped), base)
        # It starts from the plan, which already follows from any measurement.
        inputs = self._inputs(self._brief.from_period, base, as_planned=True)
        if (
            hint
        ):  # The area cannot know when the roll comes, so its plans must agree until the tail.
            hinted = spliced(inputs.past, hint, self._brief.periods, self._brief.from_period)
            inputs = replace(inputs, base=hinted)
            yield from _if_checkable(judged, inputs.past)
        for plan in self._plans(inputs, guided=hint is not None):
            yield judged, plan
        events = self._file.events
        if events.units or events.stores:  # The roll counts one that lay ahead of that plan.
            for plan in self._plans(self._inputs(self._brief.from_period, base), guided=False):
                yield judged, plan

    def _replans(self) -> Iterator[_Candidate]:
        """The old plan, or else as much of it as comes before the change, or else a new one."""
        inputs = self._inputs(self._brief.from_period)
        yield from _if_checkable(inputs, self._base)
        if (first := _first_broken(inputs, self._base)) > self._brief.from_period:
            later = self._inputs(first)
            with suppress(NoSolutionError, InfeasibleAreaError):
                for plan in self._plans(later, guided=True):
                    yield inputs, plan
                    if first in self._trips:  # Then it is no plan for the periods before.
                        yield later, plan
        yield from ((inputs, plan) for plan in self._plans(inputs, guided=True))

    def _plans(self, inputs: AreaInputs, *, guided: bool) -> Iterator[Plan]:
        settings, search_s = _FOR_TAILS if self._is_tail else _FOR_NEW_PLANS
        if planner := self._planner_of(inputs, settings):
            plans: Iterable[Plan] = [by_bids(inputs, planner, _exports_mw(inputs))]
        else:
            plans = _by_search(inputs, self._engine_of(inputs, settings), search_s, guided=guided)
        yield from (with_least_shedding(inputs, plan) for plan in plans)

    def _shedding(
        self, judged: AreaInputs, plan: Plan, hint: Plan | None = None
    ) -> list[Violation]:
        """Neighbours might have served that load, so no vote may rest on shedding more of it."""
        earlier = [each for each in (judged.base, hint) if each]
        *known, shed_mw = (self._with_shedding(each).shortage(SHED) for each in (*earlier, plan))
        excess_mw = shed_mw - np.maximum(known[0], known[-1])
        periods = np.flatnonzero(excess_mw > TOLERANCE_MW).tolist()
        return [Violation("shortage", self._name, t, "it would shed load") for t in periods]

    def _with_shedding(self, plan: Plan) -> Plan:
        """An older plan may not say which of its series shed load, or may have had others."""
        if not isinstance(self._file, OwnFile):
            return plan
        stated = shedding_among(self._file.document, plan.series, must_fit=False)
        return replace(plan, shedding={**(plan.shedding or {}), **(stated or {})})

    def _inputs(
        self,
        from_period: int,
        base: Plan | None = None,
        brief: Brief | None = None,
        *,
        as_planned: bool = False,
    ) -> AreaInputs:
        brief = deepcopy(brief or self._brief)
        brief.from_period = from_period
        inputs = AreaInputs.over_horizon(
            self._name, self._file, brief, base or self._base, as_planned=as_planned
        )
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


def _moved(brief: Brief, shift: int, flows_mw: Mapping[str, Floats]) -> Brief:
    """A brief for the horizon that begins so many periods later, whose ties must carry these."""
    brief = deepcopy(brief)
    brief.start_unix_ms += shift * brief.period_ms
    brief.ClearField("starting_flows")
    for tie in brief.ties:
        mw = flows_mw[tie.name][: brief.periods]
        tie.limit_mw[:], tie.reverse_limit_mw[:], tie.ramp_mw[:] = mw.tolist(), (-mw).tolist(), []
    return brief


def _reaching_levels(inputs: AreaInputs, period: int) -> AreaInputs:
    """The built-in stores must end a period with as much as was planned."""
    if inputs.own:
        return inputs
    stores = dict(inputs.file.storage)
    for name in stores.keys() & inputs.past.storage.keys():
        least_mwh = stores[name].minimum_mwh.copy()
        planned_mwh = inputs.past.storage[name].level_mwh[period] - NOISE_MW
        least_mwh[period] = max(least_mwh[period], planned_mwh)
        stores[name] = stores[name].model_copy(update={"minimum_mwh": least_mwh})
    return replace(inputs, content=inputs.file.model_copy(update={"storage": stores}))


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
