"""Carrying an area's units and ties from the base version into a run's horizon.

Every plan records how everything stood before its period 0. When the horizon rolls, that
and the periods that drop out give the new initial conditions, which take the place of the files'.
The record is of what was committed. Whatever today's data call for is allowed on a working copy.
"""

from copy import deepcopy
from dataclasses import replace
from datetime import timedelta
from typing import TypeVar

import numpy as np

from tieline.area.model.openings import ledgers, rolled_past, unit_state
from tieline.area.model.plan import (
    IDLE_MW,
    Initial,
    Plan,
    StoreAccount,
    StorePlan,
    UnitPlan,
    UnitState,
)
from tieline.area.model.ramp_start import TOLERATED_MW
from tieline.area.model.track import Past, State
from tieline.common.arrays import Bools, Floats
from tieline.study import AreaFile, OwnFile
from tieline.study.area_file import ThermalGenerator
from tieline.study.timeline import since_midnight_ms
from tieline.study.times import start_of, unix_ms
from tieline.v1 import border_pb2

Row = TypeVar("Row", Bools, Floats)


def roll(base: Plan, brief: border_pb2.Brief) -> Plan | None:
    """Return a plan as seen from a run's horizon, or None if it does not lead into that."""
    start = start_of(brief)
    if base.start == start:
        return base
    if start is None or base.start is None or base.initial is None:
        return None
    shift = (start - base.start) // timedelta(milliseconds=brief.period_ms)
    if not 0 < shift <= brief.periods:
        return None

    def later(row: Row) -> Row:
        return np.concatenate([row[shift:], np.zeros_like(row[:shift])])

    record, kept = base.initial, base.initial.with_openings(range(shift, brief.periods), shift)
    units = {
        name: unit_state(name, record, base, shift) for name in {**record.thermal, **base.thermal}
    }
    # An own solver may have used the stores that the area had before it.
    stores = {} if base.series else ledgers(record, base, brief.periods)
    initial = Initial(
        carried=True,
        gaps=[[begins - shift, stop - shift] for begins, stop in record.gaps if stop >= shift],
        flows={name: float(mw[shift - 1]) for name, mw in base.flows_mw.items()},
        thermal={name: UnitState.of(state) for name, state in units.items()},
        storage={name: float(ledger.openings_mwh[shift]) for name, ledger in stores.items()},
        accounts=dict.fromkeys(stores, StoreAccount()) | kept.accounts,
        units=kept.units,
        past=rolled_past(base, shift, brief.periods),
        series={
            name: row[-brief.periods :].tolist()
            for name, row in series_before(base, shift).items()
            if name in base.series or row[-brief.periods :].any()
        },
    )
    thermal = {
        name: UnitPlan(later(unit.on), later(unit.output_mw), later(unit.reserve_mw))
        for name, unit in base.thermal.items()
    }
    return replace(
        base,
        start=start,
        initial=initial,
        thermal=thermal,
        flows_mw={name: later(mw) for name, mw in base.flows_mw.items()},
        renewable_mw={name: later(mw) for name, mw in base.renewable_mw.items()},
        series={name: later(row) for name, row in base.series.items()},
        shortage_mw={name: later(mw) for name, mw in base.shortage_mw.items()},
        storage={name: StorePlan._make(map(later, rows)) for name, rows in base.storage.items()},
    )


def series_before(plan: Plan, period: int) -> dict[str, Floats]:
    """An own solver's series up to a period. One that the plan lacks is zero in its horizon."""
    earlier = plan.initial.series if plan.initial else {}
    names = dict.fromkeys((*plan.series, *earlier) if period else earlier)
    return {
        name: np.append(earlier.get(name, []), plan.series.get(name, np.zeros(period))[:period])
        for name in names
    }


def corrected(base: Plan, earlier: Plan, brief: border_pb2.Brief) -> Plan:
    """Return a plan with its units' initial state taken again from the plan before the roll.

    Builds of protocol 3 recorded that state after bending it to their own run's data.
    """
    horizon = border_pb2.Brief(
        periods=brief.periods, period_ms=brief.period_ms, start_unix_ms=unix_ms(base.start)
    )
    true = roll(earlier, horizon)
    if not (true and true.initial and base.initial and base.initial.carried):
        return base
    units = base.initial.thermal | true.initial.thermal
    past = true.initial.past and replace(base.initial.past or Past(), units=true.initial.past.units)
    return replace(base, initial=base.initial.model_copy(update={"thermal": units, "past": past}))


def initial_of(file: AreaFile | OwnFile, brief: border_pb2.Brief, base: Initial | None) -> Initial:
    """The record of how the area stands before the run's period 0.

    The files count for what the base version's record lacks. They overrule it only while it is no
    more than what earlier files stated, and the run keeps none of the periods that followed.
    """
    base = base or Initial(carried=False, flows={}, thermal={})
    generators = file.thermal_generators if isinstance(file, AreaFile) else {}
    units = {name: UnitState.of(stated_state(unit)) for name, unit in generators.items()}
    flows = {tie.name: tie.flow_t0_mw for tie in brief.ties if tie.HasField("flow_t0_mw")}
    stores = file.storage if isinstance(file, AreaFile) else {}
    levels = {name: store.initial_mwh for name, store in stores.items()}
    if base.carried or brief.from_period > 0:
        levels |= base.storage
        units, flows = units | base.thermal, flows | base.flows
    else:  # A unit that this version lacks is off in it, and a roll must not take it for a new one.
        units = base.thermal | units
    if brief.from_period == 0:
        for flow in brief.starting_flows:
            flows[flow.tie] = _own_mw(base.flows.get(flow.tie), flow.mw[0])
    record = {"thermal": units, "flows": flows, "aligned_to_day": bool(since_midnight_ms(brief))}
    record["unplanned_until_unix_ms"] = 0
    first = brief.from_period
    record["gaps"] = [[begins, min(stop, first)] for begins, stop in base.gaps if begins < first]
    record["accounts"] = dict.fromkeys(levels, StoreAccount()) | base.accounts
    return base.model_copy(update=record | {"storage": levels}).with_openings(range(first + 1))


def stated_state(unit: ThermalGenerator) -> State:
    periods = unit.time_up_t0 if unit.unit_on_t0 else unit.time_down_t0
    return State(unit.unit_on_t0, periods, unit.power_output_t0, unit.reserve_t0)


def _own_mw(recorded_mw: float | None, published_mw: float) -> float:
    """The area's own figure for a published flow. Its sign changes if the tie's ends were swapped.

    There is none if the plan was lost in a restore, or if an earlier build recorded another flow.
    """
    figures = () if recorded_mw is None else (recorded_mw, 0 - recorded_mw)
    near = (mw for mw in figures if abs(mw - published_mw) <= TOLERATED_MW + 1e-9)
    return next(near, published_mw)


def carry_units(file: AreaFile, initial: Initial, from_period: int) -> AreaFile:
    """Return the file with these initial conditions. A new unit keeps its own."""
    units = {
        name: _carried(unit, initial, name, from_period) if name in initial.thermal else unit
        for name, unit in file.thermal_generators.items()
    }
    return file.model_copy(update={"thermal_generators": units})


def _carried(
    unit: ThermalGenerator, initial: Initial, name: str, from_period: int
) -> ThermalGenerator:
    """Today's data may contradict the past, with the allowances that build.py lists."""
    state = initial.thermal[name]
    idles = state.on and unit.power_output_minimum == 0 and state.mw <= IDLE_MW
    # Where periods are kept, a unit trips after them and not before.
    lost = unit.power_output_maximum == 0 and not idles and from_period == 0
    on = state.on and not lost
    # pglib-uc's (7) reads this of a running unit too, and the record does not have it.
    stated_rest = unit.time_down_t0 if on and unit.unit_on_t0 and not initial.carried else 0
    lowest = unit.power_output_minimum - unit.ramp_up_limit
    highest = unit.power_output_maximum + unit.ramp_down_limit
    conditions = {
        "must_run": unit.must_run and not lost,
        "unit_on_t0": on,
        "time_up_t0": state.periods if on else 0,
        "time_down_t0": stated_rest if state.on else state.periods,
        "power_output_t0": min(max(state.mw, lowest), highest) if on else 0.0,
        "reserve_t0": state.reserve_mw if on else 0.0,
    }
    return unit.model_copy(update=conditions)


def carry_ties(brief: border_pb2.Brief, initial: Initial) -> border_pb2.Brief:
    """Return the brief with these initial flows."""
    brief = deepcopy(brief)
    for tie in brief.ties:
        if tie.name in initial.flows:
            tie.flow_t0_mw = initial.flows[tie.name]
    return brief
