"""One DC power flow over all areas, joined by the ties that have a reactance."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from tieline.area.validator.findings import Findings
from tieline.area.validator.physical import PHYSICAL_MW, planned_limits_mw, tolerated_mw
from tieline.common.arrays import Floats
from tieline.common.power_flow import SwitchedPowerFlow
from tieline.study.grid_file import Tie
from tieline.study.network import Network


class Loaded(NamedTuple):
    """An area's network under its plan. One without a network is a single bus."""

    network: Network | None
    injections_mw: Floats  # [bus, period]: generation less demand, and nothing from the ties


class _Branch(NamedTuple):
    name: str
    ends: tuple[int, int]
    reactance: float
    limit_mw: Floats
    reverse_limit_mw: Floats


def check_physics(
    findings: Findings,
    areas: Mapping[str, Loaded],
    ties: Mapping[str, Tie],
    schedule: Mapping[str, Floats],
) -> float:
    """Compare the schedule with the flows that the dispatch causes. Return the widest error."""
    bus, injections_mw = _number_buses(areas), np.vstack([a.injections_mw for a in areas.values()])
    branches, scheduled_mw = [], []
    for name, tie in ties.items():
        start, end = (bus[a, _tie_bus(areas[a], name)] for a in (tie.from_area, tie.to_area))
        if tie.reactance is None:
            injections_mw[[start, end]] += np.outer([-1, 1], schedule[name])
            injections_mw[[start, end]] -= (tie.loss_factor or 0) * np.abs(schedule[name]) / 2
        else:
            limits_mw = tie.limit_mw, tie.reverse_limit_mw
            branches.append(_Branch(f"flows/{name}", (start, end), tie.reactance, *limits_mw))
            scheduled_mw.append(schedule[name])
    in_service = [(b.limit_mw != 0) | (b.reverse_limit_mw != 0) for b in branches]
    as_scheduled_mw = injections_mw.copy()
    for branch, mw in zip(branches, scheduled_mw, strict=True):
        as_scheduled_mw[list(branch.ends)] += np.outer([-1, 1], mw)
    for area, (network, _) in areas.items():
        if network is None or not network.lines:
            continue
        in_service.extend(network.in_service())
        own_mw = as_scheduled_mw[[bus[area, name] for name in network.load_share]]
        for (name, line), mw in zip(
            network.lines.items(), planned_limits_mw(network, own_mw), strict=True
        ):
            ends = bus[area, line.from_bus], bus[area, line.to_bus]
            branches.append(_Branch(f"{area}/lines/{name}", ends, line.reactance, mw, mw))

    names, all_ends, reactances, *_ = zip(*branches, strict=True)
    power_flow = SwitchedPowerFlow(len(bus), all_ends, reactances, np.array(in_service))
    flows_mw = power_flow.flows_mw(injections_mw)
    forward_mw = flows_mw - tolerated_mw(np.array([b.limit_mw for b in branches]))
    reverse_mw = -flows_mw - tolerated_mw(np.array([b.reverse_limit_mw for b in branches]))
    message = "its physical flow exceeds the tolerated overload"
    findings.limit("overload", names, np.maximum(forward_mw, reverse_mw), message)
    errors_mw = np.abs(flows_mw[: len(scheduled_mw)] - scheduled_mw)
    message = f"its physical flow is beyond {PHYSICAL_MW} MW from the schedule"
    findings.limit("physics", names, errors_mw - PHYSICAL_MW, message)
    return float(errors_mw[:, findings.from_period :].max())


def _number_buses(areas: Mapping[str, Loaded]) -> dict[tuple[str, str], int]:
    buses = (
        (area, bus)
        for area, (network, _) in areas.items()
        for bus in (network.load_share if network else [""])
    )
    return {name: number for number, name in enumerate(buses)}


def _tie_bus(area: Loaded, tie: str) -> str:
    return area.network.tie_bus[tie] if area.network else ""
