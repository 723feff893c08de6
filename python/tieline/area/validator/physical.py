"""A valid plan on the interconnected network, where ties with a reactance carry what they must."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator.contingencies import Contingencies
from tieline.area.validator.lines import Branches
from tieline.area.validator.system import imports_mw, injections_mw
from tieline.common.arrays import Bools, Floats
from tieline.study.network import Network

PHYSICAL_MW = 5  # between a tie's scheduled flow and its physical flow
OVERLOAD_MW, OVERLOAD_SHARE = 1, 0.01  # a physical flow may pass its limit by the larger of these


def tolerated_mw(limit_mw: Floats) -> Floats:
    """The highest physical flow that a limit tolerates."""
    return np.asarray(limit_mw + np.maximum(OVERLOAD_MW, OVERLOAD_SHARE * np.abs(limit_mw)))


def tolerating(
    contingencies: Contingencies,
    network: Network,
    planned_mw: Floats,
    margins_mw: Floats | float = 0,
) -> Contingencies:
    """The same for physical flows. Where a plan pays for an overload, that raises the limit."""
    paid_mw = 0 if network.overload_price is None else contingencies.worst(planned_mw)[0]
    outwards = np.reshape([-1, 1], (2, 1, 1))
    limits_mw = tolerated_mw(outwards * contingencies.emergency_mw + paid_mw) - margins_mw
    return replace(contingencies, emergency_mw=outwards * limits_mw)


def market_flows_mw(inputs: AreaInputs, plan: Plan) -> Floats:
    """[tie that has one, open period]. It has no rows if they are all zero."""
    start, periods = inputs.brief.from_period, inputs.brief.periods
    if inputs.mesh is None or inputs.network is None:
        return np.zeros((0, periods - start))
    exports_mw = np.array([sign * plan.flows_mw[tie] for tie, sign in _signs(inputs).items()])
    at_buses_mw = injections_at_mw(inputs, inputs.network, plan, plan.flows_mw)
    return inputs.mesh.market_flows_mw(at_buses_mw[:, start:], exports_mw[:, start:])


def overloads(inputs: AreaInputs, plan: Plan, exports_mw: Floats, margins_mw: Floats) -> Bools:
    """The open periods in which these exports take a branch too near to what is tolerated."""
    network, start = inputs.network, inputs.brief.from_period
    assert network is not None
    flows_mw = {
        tie: np.append(plan.flows_mw[tie][:start], sign * mw)
        for (tie, sign), mw in zip(_signs(inputs).items(), exports_mw, strict=True)
    }
    branches, margins_mw = Branches(inputs, network), np.pad(margins_mw, (start, 0))
    planned_mw, physical_mw = (
        branches.flows_mw(injections_at_mw(inputs, network, plan, mw), mw)
        for mw in (plan.flows_mw, flows_mw)
    )
    paid_mw = 0 if network.overload_price is None else np.abs(planned_mw)
    spare_mw = tolerated_mw(np.maximum(branches.limits_mw, paid_mw)) - np.abs(physical_mw)
    contingencies = tolerating(branches.contingencies, network, planned_mw, margins_mw)
    is_safe = (spare_mw >= margins_mw) & (contingencies.worst(physical_mw)[0] == 0)
    return np.asarray(~is_safe.all(axis=0)[start:])


def injections_at_mw(
    inputs: AreaInputs, network: Network, plan: Plan, flows_mw: Mapping[str, Floats]
) -> Floats:
    """[bus, period]: what the plan's dispatch injects, if the ties carry these flows instead."""
    if not inputs.own:
        return injections_mw(inputs, network, replace(plan, flows_mw=flows_mw))
    at = {bus: np.zeros(inputs.brief.periods) for bus in network.load_share}
    for name, line in network.lines.items():
        at[line.from_bus] += plan.series[name]
        at[line.to_bus] -= plan.series[name]
    for sign, each_mw in (-1, plan.flows_mw), (1, flows_mw):
        for tie, mw in imports_mw(inputs, each_mw):
            at[network.tie_bus[tie]] += sign * mw
    return np.array(list(at.values()))


def _signs(inputs: AreaInputs) -> dict[str, int]:
    """What turns each tie's flow into the area's export."""
    return {tie.name: 1 if tie.from_area == inputs.name else -1 for tie in inputs.brief.ties}
