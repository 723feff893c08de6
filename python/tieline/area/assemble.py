"""From a solver's arrays over the open periods to a plan for the whole horizon."""

from collections.abc import Iterable, Mapping
from typing import Protocol

import numpy as np

from tieline.area.inputs import AreaInputs
from tieline.area.paperwork import paperwork
from tieline.area.plan import Plan, UnitPlan
from tieline.arrays import Floats
from tieline.solvers.problem import AreaProblem
from tieline.study.times import start_of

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


@paperwork
def assemble_plan(inputs: AreaInputs, problem: AreaProblem, dispatch: Dispatch) -> Plan:
    """Join the base plan's past, bit for bit, to a solver's answer for the open periods.

    A generator or tie that today's data lack stays in the plan only if it did something in the
    past, so that a plan names nothing beyond its own study unless it has to.
    """
    start, periods, past = inputs.brief.from_period, inputs.brief.periods, inputs.past

    def join(
        names: Iterable[str], before: Mapping[str, Floats], after: Iterable[tuple[str, Floats]]
    ) -> dict[str, Floats]:
        retired = [name for name, series in before.items() if series[:start].any()]
        joined = {name: np.zeros(periods) for name in (*names, *retired)}
        for name in joined.keys() & before.keys():
            joined[name][:start] = before[name][:start]
        for name, series in after:
            joined[name][start:] = series.round(DECIMALS) + 0.0  # the sum turns -0.0 into 0.0
        return joined

    flows = (
        (tie.name, exports if tie.from_area == inputs.name else -exports)
        for tie, exports in zip(inputs.brief.ties, dispatch.exports_mw, strict=True)
    )
    renewables = zip([farm.name for farm in problem.renewables], dispatch.renewable_mw, strict=True)
    return Plan(
        area=inputs.name,
        flows_mw=join([tie.name for tie in inputs.brief.ties], past.flows_mw, flows),
        thermal=_join_units(inputs, problem, dispatch),
        renewable_mw=join(inputs.file.renewable_generators, past.renewable_mw, renewables),
        start=start_of(inputs.brief),
        initial=inputs.initial,
    )


def _join_units(
    inputs: AreaInputs, problem: AreaProblem, dispatch: Dispatch
) -> dict[str, UnitPlan]:
    start, before = inputs.brief.from_period, inputs.past.thermal
    retired = [name for name, unit in before.items() if unit.on[:start].any()]
    names = (*inputs.file.thermal_generators, *retired)
    joined = {name: UnitPlan.off(inputs.brief.periods) for name in names}
    for name in joined.keys() & before.keys():
        joined[name].on[:start] = before[name].on[:start]
        joined[name].output_mw[:start] = before[name].output_mw[:start]
        joined[name].reserve_mw[:start] = before[name].reserve_mw[:start]
    on = dispatch.on > 0.5
    output_mw, reserve_mw = (
        np.where(on, table.round(DECIMALS), 0) + 0.0
        for table in (dispatch.output_mw, dispatch.reserve_mw)
    )
    for row, unit in enumerate(problem.units):
        joined[unit.name].on[start:] = on[row]
        joined[unit.name].output_mw[start:] = output_mw[row]
        joined[unit.name].reserve_mw[start:] = reserve_mw[row]
    return joined
