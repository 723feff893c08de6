"""Kept periods for which an area has no plan, as after the latest version has run out.

No run plans them. An adopted tail fills them as far as it reaches. In the rest, a plan only holds
its last state, and notes them as a gap. The rules of gap_rules.py then apply at the first open
period. journal/the-record.md has the reasons.
"""

from collections.abc import Iterable, Mapping
from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.model.gap import held, outages_in_gap
from tieline.area.model.gap_rules import SKIPPED_DAY, Standing, across_gap
from tieline.area.model.plan import IDLE_MW, Initial, Plan, StorePlan, UnitPlan, UnitState
from tieline.area.model.real_state import limits_of, real_states
from tieline.area.model.rolling import Row, roll, series_before, state_after
from tieline.area.model.splicing import spliced
from tieline.area.model.unit_account import State
from tieline.common.arrays import Floats
from tieline.common.solver_interface import GAP
from tieline.study import AreaFile, OwnFile
from tieline.study.outages import periods_out
from tieline.study.times import start_of, unix_ms
from tieline.v1.border_pb2 import Brief, Flow

# The last parts of the names of PyPSA's series that are zero while a component is out.
_OWN_POWERS = "p", "p_dispatch", "p_store"


def planned_periods(base: Plan | None, brief: Brief) -> int:
    """How many of a horizon's first periods a plan has."""
    if not (base and base.start and brief.start_unix_ms):
        return brief.periods * bool(base)
    return max(brief.periods - (brief.start_unix_ms - unix_ms(base.start)) // brief.period_ms, 0)


def with_tail(base: Plan, tail: Plan, file: AreaFile | OwnFile, brief: Brief) -> Plan:
    """A plan that goes on from the base's end as the tail does, until that meets an outage."""
    horizon = _starting(brief, min(brief.start_unix_ms, unix_ms(tail.start)))
    lead = (unix_ms(tail.start) - horizon.start_unix_ms) // brief.period_ms
    planned = planned_periods(base, horizon)
    first = brief.from_period + (brief.start_unix_ms - horizon.start_unix_ms) // brief.period_ms
    if first <= planned or not (rolled := roll(base, horizon)):
        return base
    joined = spliced(rolled, tail, brief.periods, planned, lead) if lead else tail
    followed = range(planned, min(first, brief.periods))
    if (broken := _contradicted(joined, file, horizon, followed)) and joined.initial:
        joined = _held(joined, joined.initial, file, range(broken[0], brief.periods), brief.periods)
    if not brief.rolled:  # No version has those flows, so no tie ramps from them.
        return replace(joined, flows_mw={})
    return joined


def _starting(brief: Brief, start_unix_ms: int) -> Brief:
    moved = deepcopy(brief)
    moved.start_unix_ms = start_unix_ms
    return moved


def _contradicted(plan: Plan, file: AreaFile | OwnFile, brief: Brief, periods: range) -> list[int]:
    """Those in which a plan uses something that was out. All its other figures rest on that."""
    events = file.events
    return sorted(
        period
        for name, outages in events.outages.items()
        for period in periods_out(outages, events.file_start, brief, periods)
        if any(abs(row[period]) > IDLE_MW for row in _powers_of(name, plan))
    )


def _powers_of(name: str, plan: Plan) -> list[Floats]:
    rows = [unit.output_mw for unit in [plan.thermal.get(name)] if unit]
    rows += [mw for mw in [plan.renewable_mw.get(name)] if mw is not None]
    rows += [mw for store in [plan.storage.get(name)] if store for mw in store[:2]]
    for series, row in plan.series.items():
        item, _, attribute = series.rpartition("/")
        if attribute in _OWN_POWERS and name in (item, item.partition("/")[2]):
            rows.append(row)
    return rows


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
        state = state_after(record.thermal.get(name), rows, gap.start) if gap.start else None
        state = state or record.thermal.get(name)
        on, mw = (state.on, state.mw * state.on) if state else (False, 0)
        return UnitPlan(then(rows.on, on), then(rows.output_mw, mw), then(rows.reserve_mw, 0))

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
    first, states = brief.from_period, record.thermal
    if not first and record.reach_mw:  # gap.py has allowed for all that the file says.
        return {
            name: _standing(states[name])._replace(reach_mw=(least_mw, most_mw))
            for name, (least_mw, most_mw) in record.reach_mw.items()
        }
    begins = next((begins for begins, stop in record.gaps if stop == first), None)
    if begins is None or isinstance(file, OwnFile):
        return {}
    real, found = real_states(record, base, brief), {}
    opens = _starting(brief, brief.start_unix_ms + first * brief.period_ms)
    for name in states.keys() & file.thermal_generators.keys():
        state = _standing(real.get(name) or states[name])
        if first and base and name in base.thermal and name not in real:
            state = _standing(state_after(states[name], base.thermal[name], first))
        reading = record.units[name].reading if name in record.units else None
        if (gap := first - max(begins, reading.period if reading else begins)) > 0:
            limits = limits_of(file.thermal_generators[name])
            after = across_gap(
                state, limits, gap, outages_in_gap(area, name, file, opens, gap), None
            )
            found[name] = after if after.on == state.on else state
    return found


def _standing(state: State | UnitState) -> Standing:
    return Standing(state.on, state.periods, state.mw)
