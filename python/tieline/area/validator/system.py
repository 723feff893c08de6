"""The rules of an area as a whole: renewables, ties, shortages, balance, reserve and lines."""

from collections.abc import Mapping

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import OVERLOAD, RESERVE_SHORT, SHED, Plan
from tieline.area.validator.findings import TOLERANCE_MW, Findings
from tieline.area.validator.lines import check_lines
from tieline.common.arrays import Floats
from tieline.study.network import Network
from tieline.v1 import border_pb2


def check_system(findings: Findings, inputs: AreaInputs, plan: Plan) -> None:
    file = inputs.file
    for name, farm in file.renewable_generators.items():
        item, mw = [f"renewable/{name}"], plan.renewable_mw[name]
        under = farm.power_output_minimum.clip(min=0) - mw
        findings.limit("renewable", item, under, "runs under its minimum")
        findings.limit("renewable", item, mw - farm.power_output_maximum, "exceeds its forecast")
    check_flows(findings, inputs, plan)
    _check_shortage(findings, plan, SHED, file.demand, file.shedding_price)
    _check_shortage(findings, plan, RESERVE_SHORT, file.reserves, file.reserve_shortfall_price)
    overload_price = file.network.overload_price if file.network else None
    _check_shortage(findings, plan, OVERLOAD, np.array(np.inf), overload_price)

    imbalance = np.abs(surplus_mw(inputs, plan))
    by_units = sum(plan.thermal[name].reserve_mw for name in file.thermal_generators)
    held = by_units + sum(plan.storage[name].reserve_mw for name in file.storage)
    missing = file.reserves - plan.shortage(RESERVE_SHORT) - held
    findings.limit("balance", [""], imbalance, "supply misses demand")
    findings.limit("reserve", [""], missing, "reserve is short")
    if (network := inputs.network) and (inputs.border or network.lines):
        check_lines(findings, inputs, network, plan, injections_mw(inputs, network, plan))


def _check_shortage(
    findings: Findings, plan: Plan, name: str, needed_mw: Floats, price: float | None
) -> None:
    if (mw := plan.shortage_mw.get(name)) is None:
        return
    findings.limit("shortage", [name], -mw, "is negative")
    if price is None:
        findings.limit("shortage", [name], mw, "has no price in the file, but exceeds zero")
    else:
        findings.limit("shortage", [name], mw - needed_mw.clip(min=0), "exceeds all that is needed")


def check_flows(findings: Findings, inputs: AreaInputs, plan: Plan) -> None:
    for tie in inputs.brief.ties:
        start = inputs.ramp_starts.get(tie.name)
        check_flow(findings, tie, plan.flows_mw[tie.name], start.allowance_mw if start else 0)


def check_flow(
    findings: Findings, tie: border_pb2.Tie, flow_mw: Floats, allowance_mw: float = 0
) -> None:
    """Check one party's figures for a tie against the tie's limits and ramp.

    The step into the first open period may be longer by the allowance.
    """
    item, start = [f"flows/{tie.name}"], findings.from_period
    lowest, highest = -np.array(tie.reverse_limit_mw), np.array(tie.limit_mw)
    beyond = np.maximum(flow_mw - highest, lowest - flow_mw)
    findings.limit("tie_limit", item, beyond, "exceeds its limit")
    if not tie.ramp_mw:
        return
    initial = tie.flow_t0_mw if tie.HasField("flow_t0_mw") else flow_mw[0]
    change, ramp = np.abs(np.diff(flow_mw, prepend=initial)), np.array(tie.ramp_mw)
    ramp[start] += allowance_mw
    if start > 0 and beyond[start - 1] > TOLERANCE_MW:
        # Today's limits exclude the past: the tie has tripped, and moves as far as it must.
        last = flow_mw[start - 1]
        ramp[start] = max(ramp[start], last - highest[start], lowest[start] - last)
    findings.limit("tie_ramp", item, change - ramp, "exceeds its ramp")


def surplus_mw(inputs: AreaInputs, plan: Plan) -> Floats:
    """Generation and imports, less the demand that is served."""
    feeds = [*_generation_mw(inputs, plan), *imports_mw(inputs, plan.flows_mw)]
    return sum((mw for _, mw in feeds), -_served_mw(inputs, plan))


def _served_mw(inputs: AreaInputs, plan: Plan) -> Floats:
    return inputs.file.demand - plan.shortage(SHED)


def _generation_mw(inputs: AreaInputs, plan: Plan) -> list[tuple[str, Floats]]:
    return [
        *((name, plan.thermal[name].output_mw) for name in inputs.file.thermal_generators),
        *((name, plan.renewable_mw[name]) for name in inputs.file.renewable_generators),
        *((name, plan.storage[name].output_mw) for name in inputs.file.storage),
    ]


def imports_mw(inputs: AreaInputs, flows_mw: Mapping[str, Floats]) -> list[tuple[str, Floats]]:
    """What reaches the area's end of each tie, after its half of the loss."""
    imports = []
    for tie in inputs.brief.ties:
        mw = flows_mw[tie.name] * (1.0 if tie.to_area == inputs.name else -1.0)
        imports.append((tie.name, mw - tie.loss_factor * np.abs(mw) / 2))
    return imports


def injections_mw(inputs: AreaInputs, network: Network, plan: Plan) -> Floats:
    """[bus, period]."""
    at = dict(
        zip(network.load_share, -network.exact_shares() * _served_mw(inputs, plan), strict=True)
    )
    for name, mw in _generation_mw(inputs, plan):
        at[network.generator_bus[name]] += mw
    for name, mw in imports_mw(inputs, plan.flows_mw):
        at[network.tie_bus[name]] += mw
    return np.array(list(at.values()))
