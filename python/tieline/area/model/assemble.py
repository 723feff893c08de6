"""From a solver's arrays over the open periods to a plan for the whole horizon."""

from collections.abc import Mapping
from typing import Protocol

import numpy as np

from tieline.area.model.build_store import RESERVE, join_stores, with_reserve
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.overhead import overhead
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.model.spare_reserve import without_spare_reserve
from tieline.common.arrays import Floats
from tieline.solvers.problem import AreaProblem
from tieline.study.times import start_of
from tieline.v1.border_pb2 import Brief

DECIMALS = 7  # drops a solver's noise, and moves the sum of 10,000 units by under 0.001 MW


class Dispatch(Protocol):
    """A solver's answer, such as a Solution: tables [item, open period] in the problem's order."""

    @property
    def exports_mw(self) -> Floats: ...
    @property
    def on(self) -> Floats: ...
    @property
    def output_mw(self) -> Floats: ...
    @property
    def reserve_mw(self) -> Floats: ...
    @property
    def renewable_mw(self) -> Floats: ...
    @property
    def relief_mw(self) -> Floats: ...
    @property
    def quantities(self) -> Floats: ...


@overhead
def assemble_plan(inputs: AreaInputs, problem: AreaProblem, dispatch: Dispatch) -> Plan:
    """Join the base plan's past, bit for bit, to a solver's answer for the open periods.

    A generator or tie that today's data lack stays in the plan only if it did something in the
    past, so that a plan names nothing beyond its own study unless it has to.
    """

    farms = [farm.name for farm in problem.renewables]
    renewables = dict(zip(farms, dispatch.renewable_mw, strict=True))
    reliefs = {r.name: mw for r, mw in zip(problem.reliefs, dispatch.relief_mw, strict=True)}
    rows, components = iter(dispatch.quantities if problem.components else ()), {}
    for each in problem.components:
        found = with_reserve({key: next(rows) for key in each.quantities})
        components[each.name] = {key: row.round(DECIMALS) + 0.0 for key, row in found.items()}
    stored_mw = sum(each.get(RESERVE, 0) for each in components.values())
    spare_mw = (dispatch.reserve_mw * (dispatch.on > 0.5)).sum(axis=0) + stored_mw
    return Plan(
        area=inputs.name,
        flows_mw=join_flows(inputs, dispatch.exports_mw[: len(problem.ties)]),
        thermal=_join_units(inputs, problem, dispatch, spare_mw - problem.reserve_mw),
        renewable_mw=join_series(inputs.brief, inputs.past.renewable_mw, renewables),
        start=start_of(inputs.brief),
        initial=inputs.initial,
        shortage_mw=join_series(inputs.brief, inputs.past.shortage_mw, reliefs),
        storage=join_stores(inputs, components),
        typical_per_mwh=inputs.past.typical_per_mwh,
    )


def join_flows(inputs: AreaInputs, exports_mw: Floats) -> dict[str, Floats]:
    """The flows over the whole horizon, given the exports [tie, open period]."""
    flows_mw = {
        tie.name: mw if tie.from_area == inputs.name else -mw
        for tie, mw in zip(inputs.brief.ties, exports_mw, strict=True)
    }
    return join_series(inputs.brief, inputs.past.flows_mw, flows_mw)


def join_series(
    brief: Brief, past: Mapping[str, Floats], ahead: Mapping[str, Floats], decimals: int = DECIMALS
) -> dict[str, Floats]:
    """`ahead` covers the open periods. What only one of the two has is zero in the other."""
    start = brief.from_period
    retired = [name for name, series in past.items() if series[:start].any()]
    joined = {name: np.zeros(brief.periods) for name in (*ahead, *retired)}
    for name in joined.keys() & past.keys():
        joined[name][:start] = past[name][:start]
    for name, series in ahead.items():
        joined[name][start:] = series.round(decimals) + 0.0  # the sum turns -0.0 into 0.0
    return joined


def _join_units(
    inputs: AreaInputs, problem: AreaProblem, dispatch: Dispatch, spare_mw: Floats
) -> dict[str, UnitPlan]:
    start, before = inputs.brief.from_period, inputs.past.thermal
    retired = [name for name, unit in before.items() if start and unit.on[:start].any()]
    names = (*inputs.file.thermal_generators, *retired)
    row_of = {name: row for row, name in enumerate(dict.fromkeys(names))}
    shape = len(row_of), inputs.brief.periods
    on, output_mw, reserve_mw = np.zeros(shape, bool), np.zeros(shape), np.zeros(shape)
    for name in row_of.keys() & before.keys() if start else ():
        on[row_of[name], :start] = before[name].on[:start]
        output_mw[row_of[name], :start] = before[name].output_mw[:start]
        reserve_mw[row_of[name], :start] = before[name].reserve_mw[:start]
    rows, is_on = [row_of[unit.name] for unit in problem.units], dispatch.on > 0.5
    on[rows, start:] = is_on
    output_mw[rows, start:] = np.where(is_on, dispatch.output_mw.round(DECIMALS), 0) + 0.0
    held_mw = np.where(is_on, dispatch.reserve_mw, 0)
    if not inputs.program:  # Where an operator's engine holds reserve is its own affair.
        limits_mw = np.array([unit.shutdown_limit_mw for unit in problem.units])
        held_mw = without_spare_reserve(held_mw, output_mw[rows, start:], limits_mw, spare_mw)
    reserve_mw[rows, start:] = held_mw.round(DECIMALS) + 0.0
    return dict(zip(row_of, map(UnitPlan, on, output_mw, reserve_mw), strict=True))
