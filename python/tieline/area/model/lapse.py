"""Kept periods for which an area has no plan, as after the latest version has run out.

No run plans them. An adopted tail fills them as far as it reaches. In the rest, a plan only holds
its last state, and notes them as a gap. The rules of gap_rules.py then apply at the first open
period. journal/the-record.md has the reasons.
"""

from collections.abc import Iterable, Mapping
from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.model.built_in_plant import limits_of
from tieline.area.model.gap import held, outages_in_gap
from tieline.area.model.gap_rules import SKIPPED_DAY, Standing, across_gap
from tieline.area.model.openings import unit_state
from tieline.area.model.plan import (
    Initial,
    Plan,
    StoreAccount,
    StorePlan,
    UnitAccount,
    UnitPlan,
    UnitState,
)
from tieline.area.model.rolling import Row, roll, series_before
from tieline.area.model.splicing import spliced
from tieline.area.model.track import Past
from tieline.common.arrays import Floats
from tieline.common.solver_interface import GAP
from tieline.study import AreaFile, OwnFile
from tieline.study.times import start_of, unix_ms
from tieline.v1.border_pb2 import Brief, Flow


def planned_periods(base: Plan | None, brief: Brief) -> int:
    """How many of a horizon's first periods a plan has."""
    if not (base and base.start and brief.start_unix_ms):
        return brief.periods * bool(base)
    return max(brief.periods - (brief.start_unix_ms - unix_ms(base.start)) // brief.period_ms, 0)


def with_tail(base: Plan, tail: Plan, brief: Brief) -> Plan:
    """A plan that goes on from the base's end as the tail does."""
    horizon = _starting(brief, min(brief.start_unix_ms, unix_ms(tail.start)))
    lead = (unix_ms(tail.start) - horizon.start_unix_ms) // brief.period_ms
    planned = planned_periods(base, horizon)
    first = brief.from_period + (brief.start_unix_ms - horizon.start_unix_ms) // brief.period_ms
    if first <= planned or not (rolled := roll(base, horizon)):
        return base
    joined = spliced(rolled, tail, brief.periods, planned, lead) if lead else tail
    if lead and rolled.initial and tail.initial:
        own = tail.initial.with_openings(range(planned - lead, brief.periods - lead), -lead)
        record = _with_openings_of(own, rolled.initial)
        if (past := record.past) and (later := own.past):
            units = past.units.with_eras_of(later.units.seen_later(-lead), planned)
            stores = past.stores.with_eras_of(later.stores.seen_later(-lead), planned)
            record = record.model_copy(update={"past": Past(units, stores)})
        joined = replace(joined, initial=record)
    if not brief.rolled:  # No version has those flows, so no tie ramps from them.
        return replace(joined, flows_mw={})
    return joined


def _with_openings_of(later: Initial, record: Initial) -> Initial:
    units = {
        name: UnitAccount(openings=record.units.get(name, each).openings | each.openings)
        for name, each in later.units.items()
    }
    stores = {
        name: StoreAccount(openings_mwh=record.store_openings(name) | each.openings_mwh)
        for name, each in later.accounts.items()
    }
    accounts = {"units": record.units | units, "accounts": record.accounts | stores}
    return record.model_copy(update=accounts)


def _starting(brief: Brief, start_unix_ms: int) -> Brief:
    moved = deepcopy(brief)
    moved.start_unix_ms = start_unix_ms
    return moved


def through_a_lapse(
    name: str,
    file: AreaFile | OwnFile,
    brief: Brief,
    base: Plan | None,
    record: Initial,
    planned: int,
) -> Plan:
    """The base plan, on the run's horizon, with its last state held from `planned` periods on.

    An area that has neither a plan nor a record from one starts as its stated `file` says.
    """
    plan = base or Plan(name, {}, {}, {}, start=start_of(brief))
    if not (base or record.carried) and file.start:
        begins = (unix_ms(file.start) - brief.start_unix_ms) // brief.period_ms
        planned = min(max(begins, 0), brief.from_period)
        plan, record = _leading_to(plan, record, planned, brief.periods)
    return _held(plan, record, file, range(planned, brief.from_period), brief.periods)


def _leading_to(plan: Plan, stated: Initial, begins: int, periods: int) -> tuple[Plan, Initial]:
    """Rows and a record after which each unit stands as stated, when a later period begins."""
    rows, states, period = {}, {}, np.arange(periods)
    for name, state in stated.thermal.items():
        on = ((period >= begins - state.periods) == state.on) & (period < begins)
        rows[name] = UnitPlan(on, on * state.mw, np.zeros(periods))
        earlier = state.periods - begins
        is_on = state.on if earlier >= 0 else not state.on
        states[name] = UnitState(on=is_on, periods=abs(earlier), mw=state.mw * is_on, reserve_mw=0)
    return replace(plan, thermal=rows), stated.model_copy(update={"thermal": states})


def _held(plan: Plan, record: Initial, file: AreaFile | OwnFile, gap: range, periods: int) -> Plan:
    """Nothing is held of a plan in another format."""
    last, zeros = gap.start - 1, np.zeros(periods)

    def then(row: Row, values: float | Floats) -> Row:
        kept = row.copy()
        kept[gap.start :] = 0
        kept[gap.start : gap.stop] = values
        return kept

    def unit(name: str) -> UnitPlan:
        rows = plan.thermal.get(name) or UnitPlan.off(periods)
        on, _, mw, _ = unit_state(name, record, plan, gap.start)
        return UnitPlan(then(rows.on, on), then(rows.output_mw, mw * on), then(rows.reserve_mw, 0))

    def store(name: str, rows: StorePlan) -> StorePlan:
        level_mwh = rows.level_mwh[last] if gap.start else record.storage[name]
        return StorePlan._make(map(then, rows, (0, 0, 0, level_mwh)))

    def idle(rows: Mapping[str, Floats]) -> dict[str, Floats]:
        return {name: then(mw, 0) for name, mw in rows.items()}

    begins = next((first for first, stop in record.gaps if first <= gap.start <= stop), gap.start)
    gaps = [*(each for each in record.gaps if each[0] < begins), [begins, gap.stop]]
    plan = replace(
        plan,
        initial=record.model_copy(update={"gaps": gaps}),
        flows_mw=idle(plan.flows_mw),
        renewable_mw=idle(plan.renewable_mw),
        shortage_mw=idle(plan.shortage_mw),
    )
    if isinstance(file, AreaFile):
        units = {name: unit(name) for name in {**plan.thermal, **record.thermal}}
        return replace(
            plan, thermal=units, storage={n: store(n, s) for n, s in plan.storage.items()}
        )
    past = series_before(plan, gap.start)
    lasts = {name: row[-1] for name, row in past.items() if len(row) and name != SKIPPED_DAY}
    series = {
        name: then(plan.series.get(name, zeros), held(name, value, np.arange(len(gap)) + 1))
        for name, value in (({GAP: 0.0} if lasts else {}) | lasts).items()
        if value or name == GAP or name in plan.series
    }
    return replace(plan, series=series)


def with_flows(plan: Plan, kept: Iterable[Flow], periods: int) -> Plan:
    """For an area that has lost its own figures for them."""
    flows_mw = {flow.tie: np.pad(flow.mw, (0, periods - len(flow.mw))) for flow in kept}
    return replace(plan, flows_mw=flows_mw | dict(plan.flows_mw))


def reaches(
    area: str, file: AreaFile | OwnFile, brief: Brief, record: Initial, base: Plan | None
) -> dict[str, Standing]:
    """For each unit that a gap leaves any room, as the first open period begins.

    The file has not been placed in time. A unit that was measured has had only the time since.
    """
    first, found = brief.from_period, {}
    names = {*record.thermal}
    if not first and record.reach_mw:  # gap.py has allowed for all that the file says.
        names = {name for name in names if 0 in record.unit_openings(name)}
        for name, (least_mw, most_mw) in record.reach_mw.items():
            found[name] = Standing(*record.thermal[name].state[:3], (least_mw, most_mw))
    if isinstance(file, OwnFile) or all(stop != first for _, stop in record.gaps):
        return found
    opens = _starting(brief, brief.start_unix_ms + first * brief.period_ms)
    for name in names & file.thermal_generators.keys():
        state = Standing(*unit_state(name, record, base, first)[:3])
        if gap := record.unmeasured_periods(name, first):
            limits = limits_of(file.thermal_generators[name])
            after = across_gap(
                state, limits, gap, outages_in_gap(area, name, file, opens, gap), None
            )
            found[name] = after if after.on == state.on else state
    return found
