"""The limits of an area's network, as it stands and after each contingency."""

from collections.abc import Mapping
from functools import cached_property

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import OVERLOAD, Plan
from tieline.area.validator.contingencies import Contingencies
from tieline.area.validator.findings import TOLERANCE_MW, Findings
from tieline.common.arrays import Floats
from tieline.common.power_flow import SwitchedPowerFlow
from tieline.study.network import Network

CONTINGENCY = "contingency"


class Branches:
    """An area's lines, and then any ties that its contingencies can overload, signed as exports."""

    def __init__(self, inputs: AreaInputs, network: Network) -> None:
        self._area, self._network, self._border = inputs.name, network, inputs.border
        self._ties = [inputs.brief.ties[tie] for tie in self._border.ties] if self._border else []
        self.items = [f"lines/{name}" for name in network.lines]
        self.items += [f"flows/{tie.name}" for tie in self._ties]
        unlimited_mw = np.full((len(self._ties), inputs.brief.periods), np.inf)
        self.limits_mw = np.vstack([network.limits_mw(), unlimited_mw])  # Ties have their own rule.

    def flows_mw(self, at_buses_mw: Floats, on_ties_mw: Mapping[str, Floats]) -> Floats:
        """A DC power flow, in which the first bus has angle zero and takes up any imbalance."""
        exports_mw = (
            on_ties_mw[tie.name] * (1 if tie.from_area == self._area else -1) for tie in self._ties
        )
        return np.vstack([self._power_flow.flows_mw(at_buses_mw), *exports_mw])

    def overloads_mw(self, flows_mw: Floats) -> Floats:
        """[branch, period]: its worst excess over its limit, or over its emergency limit."""
        after_mw, _ = self.contingencies.worst(flows_mw)
        return np.asarray(np.maximum(np.abs(flows_mw) - self.limits_mw, after_mw))

    @cached_property
    def contingencies(self) -> Contingencies:
        network, border = self._network, self._border
        names = [*network.lines, *(tie.name for tie in self._ties)]
        emergency_mw = np.multiply.outer([-1, 1], network.emergency_limits_mw())
        if border:
            emergency_mw = np.concatenate([emergency_mw, border.emergency_mw], axis=1)
        power_flow = network.power_flow(border) if border else self._power_flow
        is_listed = network.are_contingencies(names)
        return Contingencies(power_flow, np.arange(len(names)), names, is_listed, emergency_mw)

    @cached_property
    def _power_flow(self) -> SwitchedPowerFlow:
        return self._network.power_flow()


def check_lines(
    findings: Findings, inputs: AreaInputs, network: Network, plan: Plan, at_buses_mw: Floats
) -> None:
    branches = Branches(inputs, network)
    flows_mw = branches.flows_mw(at_buses_mw, plan.flows_mw)
    if network.overload_price is not None:
        error_mw = branches.overloads_mw(flows_mw).sum(axis=0) - plan.shortage(OVERLOAD)
        findings.limit("line_limit", [OVERLOAD], error_mw, "understates the lines' overloads")
        return
    excess_mw = np.abs(flows_mw) - branches.limits_mw
    findings.limit("line_limit", branches.items, excess_mw, "is overloaded")
    message = "exceeds its emergency limit"
    check_contingencies(findings, branches.contingencies, branches.items, flows_mw, message)


def check_contingencies(
    findings: Findings,
    contingencies: Contingencies,
    items: list[str],
    flows_mw: Floats,
    message: str,
) -> None:
    excess_mw, cause = contingencies.worst(flows_mw)
    is_faulty = excess_mw > TOLERANCE_MW
    is_faulty[:, : findings.from_period] = False
    for line in np.flatnonzero(is_faulty.any(axis=1)):
        lost = contingencies.names[cause[line, is_faulty[line].argmax()]]
        text = f"after the loss of {lost}, {message}"
        findings.limit(CONTINGENCY, [items[line]], excess_mw[line], text)
