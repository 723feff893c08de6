"""Checks a whole result against a study, for tests and benchmarks: no operator holds both."""

import json
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, replace
from itertools import combinations
from typing import Any

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.lapse import planned_periods
from tieline.area.model.outage_note import OutageNote
from tieline.area.model.plan import FOLLOWED, OVERLOAD, RESERVE_SHORT, SHED, Plan
from tieline.area.model.rolling import roll
from tieline.area.validator import Violation, validate
from tieline.area.validator.findings import Findings
from tieline.area.validator.lines import CONTINGENCY
from tieline.area.validator.physical import injections_at_mw
from tieline.area.validator.shape import check_past
from tieline.area.validator.system import check_flow, surplus_mw
from tieline.common.arrays import Floats
from tieline.reference.outages import under_outages
from tieline.reference.physics import Loaded, check_physics
from tieline.study import InputError, OwnFile, Result, Study
from tieline.study.fields import LARGEST_NUMBER
from tieline.study.meshed import reactance_ties
from tieline.study.times import DAY_MS, unix_ms
from tieline.v1.border_pb2 import Flow

AGREEMENT_MW = 0.5  # between any two parties' figures for a tie
SHARED_LIMIT_MW = 0.5

PlanCheck = Callable[[Study, Mapping[str, tuple[AreaInputs, Plan]], Result], Iterable[Violation]]


@dataclass(frozen=True)
class Audit:
    """What is wrong with a result. The figures cover the periods from `from_period` on."""

    violations: tuple[Violation, ...]
    area_costs: dict[str, float | None]  # None where a plan is missing or malformed
    mismatch_mw: float  # the widest disagreement on a tie
    phantom_mwh: float  # energy that is used but that nobody makes, within the tolerances or not
    shed_mwh: float
    reserve_short_mwh: float
    overload_mwh: float
    # The widest difference between a schedule and a physical flow, if a tie has a reactance.
    physical_error_mw: float | None = None
    unchecked: tuple[str, ...] = ()  # the absent areas whose plans the result lacks
    outages: tuple[str, ...] = ()  # what was taken to be out, beyond what the study says
    corrected: tuple[str, ...] = ()  # what began in another state than the plans before led to

    @property
    def valid(self) -> bool:
        return not self.violations

    @property
    def cost(self) -> float | None:
        known = [cost for cost in self.area_costs.values() if cost is not None]
        return sum(known) if len(known) == len(self.area_costs) else None


def audit(
    study: Study,
    result: Result,
    from_period: int = 0,
    base: Result | None = None,
    *,
    also: PlanCheck | None = None,
    outages: Mapping[str, OutageNote] | None = None,
    day_ms: int = 0,
) -> Audit:
    """Validate every plan, and compare them with each other and with the schedule.

    An intraday result needs `base`, the version that it continues. Without one, a rolled plan is
    judged from the state that it records, as a measured unit or store always is. The valid plans
    are `also` given to a check that needs a solver, such as that of their end prices.
    A result does not record a rehearsal's shortened day, so that needs `day_ms`. Judging begins
    after the last unscheduled period.
    """
    from_period = max([from_period, *(period + 1 for period in result.unscheduled)])
    day_ms, periods = day_ms or _day_ms(study, result), study.grid.periods
    study = _without_stale_flows(study, result)
    study = replace(study, grid=study.grid.at(result.start, from_period, day_ms))
    study, out = under_outages(study, outages or {}, from_period)
    study = _after_a_lapse(study, result, base, from_period)
    for tie, mw in base.flows_mw.items() if base else ():
        if len(mw) != periods:
            reason = f"has {len(mw)} periods in the base version, but the grid has {periods}"
            raise InputError("schedule.json", f"flows.{tie}", reason)
    findings = Findings("schedule", from_period)
    costs: dict[str, float | None] = dict.fromkeys(study.areas)
    plans, valid, loaded, phantom_mw = {}, {}, {}, 0.0
    unjoined: list[Violation] = []  # the joined network has the last word on these
    has_reactances = any(tie.reactance for tie in study.grid.ties.values())
    unchecked = tuple(a for a in study.areas if a in result.absent and a not in result.plan_json)
    for area in sorted((result.plan_json.keys() ^ study.areas.keys()) - {*unchecked}):
        rule = "missing" if area in study.areas else "unknown"
        findings.violations.append(Violation(rule, area, None, f"its plan is {rule}"))
    for area in (area for area in study.areas if area in result.plan_json):
        try:
            plan = Plan.from_json(area, periods, result.plan_json[area])
        except InputError as error:
            findings.violations.append(Violation("format", area, None, str(error)))
            continue
        inputs = _inputs(study, area, from_period, result, base, day_ms, plan)
        if plan.published or inputs.past.published or _has_a_tail(inputs, plan):
            inputs = _after_an_absence(findings, study, inputs, plan, result, base)
        verdict = validate(inputs, plan)
        for each in verdict.violations:
            is_joined = each.rule == CONTINGENCY and reactance_ties(inputs.brief)
            (unjoined if is_joined else findings.violations).append(each)
        if verdict.valid:
            valid[area] = inputs, plan
        costs[area] = verdict.paid_cost
        if verdict.cost is not None:
            plans[area] = plan
            phantom_mw += 0 if inputs.own else _unmade_mw(inputs, plan)
            if has_reactances:
                loaded[area] = _loaded(inputs, plan)

    if also:
        findings.violations += also(study, valid, result)
    is_rolled = any(plan.initial and plan.initial.carried for plan in plans.values())
    schedule = _check_schedule(findings, study, result, base, is_rolled=is_rolled)
    _check_limits(findings, study, schedule)
    if base:
        _check_frozen(findings, study, schedule, {*result.held, *result.absent}, base)
    mismatch_mw, unsent_mw = _check_agreement(findings, study, schedule, plans)
    error_mw = None
    if loaded.keys() == study.areas.keys() and schedule.keys() == study.grid.ties.keys():
        ties = [tie.message(name, study.grid.base_mva) for name, tie in study.grid.ties.items()]
        error_mw = check_physics(findings, loaded, ties, schedule)
    else:
        findings.violations += unjoined
    hours = study.grid.period_minutes / 60
    phantom_mwh = (phantom_mw + unsent_mw) * hours
    shed_mwh, reserve_short_mwh, overload_mwh = (
        hours * sum(plan.total_shortage_mw(name, from_period) for plan in plans.values())
        for name in (SHED, RESERVE_SHORT, OVERLOAD)
    )
    corrected = tuple(
        f"{area}/{name}"
        for area, plan in plans.items()
        for name, periods in _openings(plan).items()
        if from_period in periods
    )
    figures = mismatch_mw, phantom_mwh, shed_mwh, reserve_short_mwh, overload_mwh, error_mw
    return Audit(tuple(findings.violations), costs, *figures, unchecked, tuple(out), corrected)


def _without_stale_flows(study: Study, result: Result) -> Study:
    """After a gap no tie ramps from `flow_t0_mw`, unless the grid begins with the horizon. Only
    the plans' records show that there was one."""
    ties = dict(study.grid.ties)
    if result.start in (None, study.grid.start) or all(t.flow_t0_mw is None for t in ties.values()):
        return study
    for area, text in result.plan_json.items():
        with suppress(InputError):  # The audit reports that plan.
            plan = Plan.from_json(area, study.grid.periods, text)
            for name in plan.flows_mw.keys() & ties.keys():
                if plan.initial and name not in plan.initial.flows:
                    ties[name] = ties[name].model_copy(update={"flow_t0_mw": None})
    return replace(study, grid=study.grid.model_copy(update={"ties": ties}))


def _after_a_lapse(study: Study, result: Result, base: Result | None, from_period: int) -> Study:
    """No tie ramps from an unscheduled period."""
    earlier = [period - _shift(study, base) for period in base.unscheduled] if base else []
    if from_period - 1 not in (*result.unscheduled, *earlier):
        return study
    ties = dict(study.grid.ties)
    for name, tie in ties.items():
        if tie.ramp_mw is not None:
            ramp_mw = tie.ramp_mw.copy()
            ramp_mw[from_period] = LARGEST_NUMBER
            ties[name] = tie.model_copy(update={"ramp_mw": ramp_mw})
    return replace(study, grid=study.grid.model_copy(update={"ties": ties}))


def _inputs(
    study: Study,
    area: str,
    from_period: int,
    result: Result,
    base: Result | None,
    day_ms: int,
    plan: Plan,
) -> AreaInputs:
    began = plan.initial
    enters = bool(began and began.gaps) and not (base and area in base.plan_json)
    if enters or (not base and (result.unscheduled or (began and began.carried))):
        before: Plan | None = plan  # Its record has the state that it began with.
    else:
        before = _base_plan(base, area, study.grid.periods, from_period) if base else None
    starting = starting_flows(study, area, from_period, base) if base else []
    return AreaInputs.from_study(
        study,
        area,
        from_period,
        before,
        starting,
        day_ms=day_ms,
        unscheduled=result.unscheduled,
        made=plan,
    )


def _has_a_tail(inputs: AreaInputs, plan: Plan) -> bool:
    """Whether a plan goes on where the base version's has ended, as a frozen area's does."""
    if not (inputs.initial and inputs.initial.gaps):
        return False
    return not (plan.initial and plan.initial.gaps[-1:] == inputs.initial.gaps[-1:])


def _openings(plan: Plan) -> dict[str, Collection[int]]:
    units, stores = (plan.initial.units, plan.initial.accounts) if plan.initial else ({}, {})
    of_units: dict[str, Collection[int]] = {name: each.openings for name, each in units.items()}
    return of_units | {name: each.openings_mwh for name, each in stores.items()}


def last_corrected_period(study: Study, result: Result) -> int:
    """The last in which a plan begins from a measurement, or from an outage that was recorded late.

    It does not follow from the period before, so nothing earlier can be judged together with it.
    """
    periods = [0]
    for area, text in result.plan_json.items():
        with suppress(InputError):  # The audit reports that plan.
            openings = _openings(Plan.from_json(area, study.grid.periods, text))
            periods += [period for own in openings.values() for period in own]
    return max(periods)


def _after_an_absence(
    findings: Findings,
    study: Study,
    inputs: AreaInputs,
    plan: Plan,
    result: Result,
    base: Result | None,
) -> AreaInputs:
    """Check the published past of an area that has followed another, and return the inputs by
    which its open periods are judged."""
    area, start, brief = inputs.name, findings.from_period, inputs.brief
    own, published = Findings(area, start, findings.violations), plan.published or plan
    before = base and _base_plan(base, area, brief.periods, start)
    if before and (kept := roll(before.published or before, brief)):
        planned = deepcopy(brief)
        planned.from_period = min(start, planned_periods(before, brief))
        check_past(own, replace(inputs, base=kept, brief=planned), published)
    if not (plan.published or _has_a_tail(inputs, plan)):
        return inputs
    # An absence in which no version was committed leaves no trace in a schedule.
    was_absent = area in result.absent or inputs.past.published or (base and area in base.absent)
    if not (was_absent or _gives_votes(inputs)):
        own.add("past", FOLLOWED, "is only for an area that was cut off with a standing vote")
    if base and _longest(json.loads(result.plan_json[area]).get(FOLLOWED, {})) > start:
        own.add("format", FOLLOWED, "goes beyond the periods that the run keeps")
    return AreaInputs.from_study(
        study, area, start, plan, brief.starting_flows, day_ms=brief.day_ms, made=plan
    )


def _longest(series: Any) -> int:
    is_group = isinstance(series, dict)
    return max(map(_longest, series.values()), default=0) if is_group else len(series)


def _gives_votes(inputs: AreaInputs) -> bool:
    file = inputs.content
    return (
        bool(file.document.get("standing_vote"))
        if isinstance(file, OwnFile)
        else file.standing_vote
    )


def _day_ms(study: Study, result: Result) -> int:
    """The day of a result's run, or 0 if its files without a start began with its horizon."""
    if result.start is None:
        return 0
    grid = study.grid
    try:
        plans = (Plan.from_json(a, grid.periods, text) for a, text in result.plan_json.items())
        is_aligned = any(plan.initial and plan.initial.aligned_to_day for plan in plans)
    except InputError:
        return 0  # The audit reports that plan.
    return DAY_MS if is_aligned else 0


def starting_flows(study: Study, area: str, from_period: int, base: Result) -> list[Flow]:
    """What the coordinator would tell an area of the flows before a run's first open period."""
    if (study.grid.start is None) != (base.start is None):
        return []
    shift, periods = _shift(study, base), study.grid.periods
    if shift >= 0 and 0 < shift + from_period <= periods:
        flows_mw = {name: mw[shift + from_period - 1] for name, mw in base.flows_mw.items()}
    elif shift == 0 and (plan := _base_plan(base, area, periods, 0)) and plan.initial:
        if not plan.initial.carried:
            return []
        flows_mw = plan.initial.flows  # A schedule does not say what came before it.
    else:
        return []
    return [Flow(tie=tie.name, mw=[flows_mw.get(tie.name, 0)]) for tie in study.grid.ties_of(area)]


def _shift(study: Study, base: Result) -> int:
    later_ms = unix_ms(study.grid.start) - unix_ms(base.start)
    return later_ms and later_ms // study.grid.period_ms


def _loaded(inputs: AreaInputs, plan: Plan) -> Loaded:
    """An area without a network is one bus, which supplies its plan's exports and losses."""
    if network := inputs.network:
        no_flows_mw = {tie: 0 * mw for tie, mw in plan.flows_mw.items()}
        return Loaded(network, injections_at_mw(inputs, network, plan, no_flows_mw))
    exports_mw = np.zeros((1, inputs.brief.periods))
    for tie in inputs.brief.ties:
        exports_mw += plan.flows_mw[tie.name] * (1 if tie.from_area == inputs.name else -1)
        exports_mw += np.abs(plan.flows_mw[tie.name]) * tie.loss_factor / 2
    return Loaded(None, exports_mw)


def _base_plan(base: Result, area: str, periods: int, from_period: int) -> Plan | None:
    """A new area has none. It joins with a run from period 0, which keeps no past."""
    if area in base.plan_json:
        return Plan.from_json(area, periods, base.plan_json[area])
    if from_period > 0:
        raise InputError(f"dispatch/{area}.json", "", "is missing from the base version")
    return None


def _check_schedule(
    findings: Findings, study: Study, result: Result, base: Result | None, *, is_rolled: bool
) -> dict[str, Floats]:
    """Check the public flows, and return those that are well formed."""
    start, periods = findings.from_period, study.grid.periods
    before = _rolled_flows(study, base) if base and start > 0 else {}
    schedule, is_scheduled = {}, ~np.isin(np.arange(periods), result.unscheduled)
    for name in sorted({*study.grid.ties, *result.flows_mw, *before}):
        item, tie = f"flows/{name}", study.grid.ties.get(name)
        flow = np.array(result.flows_mw.get(name, np.zeros(periods)), dtype=float)
        if tie and name not in result.flows_mw:
            findings.add("missing", item, "is missing")
        elif flow.shape != (periods,) or not np.isfinite(flow).all():
            findings.add("format", item, f"must have a finite number for each of {periods} periods")
        elif base and ((flow != np.array(before.get(name, 0))) & is_scheduled)[:start].any():
            findings.add("past", item, "differs from the base version")
        elif tie:
            # What a rolled horizon ramps from is checked in the areas' plans, which carry it.
            carried = {"flow_t0_mw": None} if is_rolled or (base and result.start) else {}
            check_flow(findings, tie.model_copy(update=carried).message(name), flow)
            schedule[name] = flow
        elif name not in before or flow[start:].any():
            findings.add("unknown", item, "is not a tie of the grid")
    return schedule


def _check_limits(findings: Findings, study: Study, schedule: dict[str, Floats]) -> None:
    for name, limit in study.grid.limits.items():
        if (weights := study.grid.limit_weights(name)).keys() <= schedule.keys():
            sum_mw = sum(
                (w * schedule[tie] for tie, w in weights.items()), np.zeros(study.grid.periods)
            )
            message = f"the flows pass it by more than {SHARED_LIMIT_MW} MW"
            passed = sum_mw > limit.limit_mw + SHARED_LIMIT_MW
            findings.forbid("shared_limit", [f"limits/{name}"], passed, message)


def _check_frozen(
    findings: Findings, study: Study, schedule: dict[str, Floats], areas: set[str], base: Result
) -> None:
    """The ties of held and absent areas keep their flows, as far as the base version reaches."""
    before = _rolled_flows(study, base) if areas else {}
    is_known = np.arange(study.grid.periods) < study.grid.periods - _shift(study, base)
    for name in sorted(schedule.keys() & before.keys()):
        if areas & {study.grid.ties[name].from_area, study.grid.ties[name].to_area}:
            moved = (schedule[name] != before[name]) & is_known
            findings.forbid("frozen", [f"flows/{name}"], moved, "differs from the base version")


def _rolled_flows(study: Study, base: Result) -> dict[str, Floats]:
    """The base's flows from the start of the study's horizon, and none where they end."""
    shift = _shift(study, base)
    flows = {name: np.array(mw[shift:], dtype=float) for name, mw in base.flows_mw.items()}
    return {name: np.pad(mw, (0, study.grid.periods - len(mw))) for name, mw in flows.items()}


def _check_agreement(
    findings: Findings, study: Study, schedule: dict[str, Floats], plans: dict[str, Plan]
) -> tuple[float, float]:
    """Return the widest mismatch, and the sum of all that is imported but never exported."""
    start, widest_mw, unsent_mw = findings.from_period, 0.0, 0.0
    for name, tie in study.grid.ties.items():
        ends = [area for area in (tie.from_area, tie.to_area) if area in plans]
        figures = [(area, plans[area].flows_mw[name]) for area in ends]
        if len(figures) == 2:
            unsent_mw += _positive_sum(figures[1][1] - figures[0][1], start)
        if name in schedule:
            figures.append(("the schedule", schedule[name]))
        for (one, ours), (other, theirs) in combinations(figures, 2):
            apart = np.abs(ours - theirs)
            widest_mw = max(widest_mw, float(apart[start:].max()))
            message = f"{one} and {other} are more than {AGREEMENT_MW} MW apart"
            findings.forbid("agreement", [f"flows/{name}"], apart > AGREEMENT_MW, message)
    return widest_mw, unsent_mw


def _unmade_mw(inputs: AreaInputs, plan: Plan) -> float:
    """The sum of demand that is not met, and of output beyond a generator's capacity."""
    file = inputs.file
    excesses = [-surplus_mw(inputs, plan)]
    for name, generator in file.thermal_generators.items():
        unit = plan.thermal[name]
        excesses.append(unit.output_mw - unit.on * generator.power_output_maximum)
    for name, farm in file.renewable_generators.items():
        excesses.append(plan.renewable_mw[name] - farm.power_output_maximum)
    return _positive_sum(np.array(excesses), inputs.brief.from_period)


def _positive_sum(table_mw: Floats, start: int) -> float:
    return float(table_mw[..., start:].clip(min=0).sum())
