"""One DC power flow over all areas, joined by the ties that have a reactance."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from tieline.area.validator.contingencies import Contingencies
from tieline.area.validator.findings import Findings
from tieline.area.validator.lines import check_contingencies
from tieline.area.validator.physical import PHYSICAL_MW, tolerated_mw, tolerating
from tieline.common.arrays import Floats
from tieline.common.power_flow import SwitchedPowerFlow
from tieline.study.joined import Branch, JoinedNetwork
from tieline.study.meshed import emergency_limits_mw
from tieline.study.network import Network
from tieline.v1.border_pb2 import Tie


class Loaded(NamedTuple):
    """An area's network under its plan. One without a network is a single bus."""

    network: Network | None
    injections_mw: Floats  # [bus, period]: generation less demand, and nothing from the ties


def check_physics(
    findings: Findings,
    areas: Mapping[str, Loaded],
    ties: Sequence[Tie],
    schedule: Mapping[str, Floats],
) -> float:
    """Compare the schedule with the flows that the dispatch causes, and try the contingencies of
    each area that has a tie with a reactance. Return the widest error."""
    joined = JoinedNetwork({name: area.network for name, area in areas.items()}, ties)
    injections_mw = np.vstack([area.injections_mw for area in areas.values()])
    as_scheduled_mw = injections_mw.copy()
    for tie in ties:
        mw, ends = schedule[tie.name], list(joined.ends_of(tie))
        delivered_mw = np.outer([-1, 1], mw) - tie.loss_factor * np.abs(mw) / 2
        as_scheduled_mw[ends] += delivered_mw
        injections_mw[ends] += 0 if tie.HasField("reactance") else delivered_mw

    ties = [tie for tie in ties if tie.HasField("reactance")]
    planned_mw = [schedule[tie.name] for tie in ties]
    limits_mw = [(tie.reverse_limit_mw, tie.limit_mw) for tie in ties]
    emergency_mw = [emergency_limits_mw(tie) for tie in ties]
    for area, (network, _) in areas.items():
        if network is not None:
            own_mw = as_scheduled_mw[[joined.bus[area, name] for name in network.load_share]]
            planned_mw.extend(on_lines_mw := network.power_flow().flows_mw(own_mw))
            paid_mw = 0 if network.overload_price is None else np.abs(on_lines_mw)
            limits_mw += [(mw, mw) for mw in np.maximum(network.limits_mw(), paid_mw)]
            emergency_mw += [np.array([-mw, mw]) for mw in network.emergency_limits_mw()]

    power_flow, names = joined.power_flow(), [_item(branch) for branch in joined.branches]
    flows_mw = power_flow.flows_mw(injections_mw)
    reverse_mw, forward_mw = tolerated_mw(np.stack(limits_mw, axis=1))
    message = "its physical flow exceeds the tolerated overload"
    excess_mw = np.maximum(flows_mw - forward_mw, -flows_mw - reverse_mw)
    findings.limit("overload", names, excess_mw, message)
    errors_mw = np.abs(flows_mw - planned_mw)[: len(ties)]
    message = f"its physical flow is beyond {PHYSICAL_MW} MW from the schedule"
    findings.limit("physics", names, errors_mw - PHYSICAL_MW, message)

    ranges_mw = np.stack(emergency_mw, axis=1)
    for area in sorted({end for tie in ties for end in (tie.from_area, tie.to_area)}):
        if (network := areas[area].network) and network.contingencies:
            listed = _contingencies(area, network, joined.branches, power_flow, ranges_mw)
            own = listed.watched
            items = [_item(joined.branches[branch], area) for branch in own]
            listed = tolerating(listed, network, np.array(planned_mw)[own])
            message = "its physical flow exceeds the tolerated emergency overload"
            check_contingencies(findings, listed, items, flows_mw[own], message)
    return float(errors_mw[:, findings.from_period :].max())


def _contingencies(
    area: str,
    network: Network,
    branches: Sequence[Branch],
    power_flow: SwitchedPowerFlow,
    emergency_mw: Floats,
) -> Contingencies:
    own = np.flatnonzero([area in branch.areas for branch in branches])
    names = [branch.name for branch in branches if area in branch.areas]
    is_listed = network.are_contingencies(names)
    return Contingencies(power_flow, own, names, is_listed, emergency_mw[:, own])


def _item(branch: Branch, watcher: str = "") -> str:
    if len(branch.areas) == 1:
        return f"{branch.areas[0]}/lines/{branch.name}"
    return f"{watcher}/flows/{branch.name}".removeprefix("/")
