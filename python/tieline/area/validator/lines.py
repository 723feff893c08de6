"""The limits of an area's lines, in the network as it stands and after each contingency."""

from collections.abc import Iterator

import numpy as np

from tieline.area.model.plan import OVERLOAD, Plan
from tieline.area.validator.findings import TOLERANCE_MW, Findings
from tieline.common.arrays import Floats, Ints
from tieline.study.network import Network

_LOSSES_AT_ONCE = 128  # bounds the memory that a large network takes


def check_lines(findings: Findings, network: Network, plan: Plan, at_buses_mw: Floats) -> None:
    """A DC power flow, in which the first bus has angle zero and takes up any imbalance."""
    flows_mw, names = network.power_flow().flows_mw(at_buses_mw), list(network.lines)
    if network.overload_price is not None:
        error_mw = overloads_mw(network, flows_mw).sum(axis=0) - plan.shortage(OVERLOAD)
        findings.limit("line_limit", [OVERLOAD], error_mw, "understates the lines' overloads")
        return
    items = [f"lines/{name}" for name in names]
    findings.limit("line_limit", items, np.abs(flows_mw) - network.limits_mw(), "is overloaded")
    excess_mw, cause = _after_worst_loss(network, flows_mw)
    is_faulty = excess_mw > TOLERANCE_MW
    is_faulty[:, : findings.from_period] = False
    for line in np.flatnonzero(is_faulty.any(axis=1)):
        lost = names[cause[line, is_faulty[line].argmax()]]
        message = f"after the loss of {lost}, exceeds its emergency limit"
        findings.limit("contingency", [items[line]], excess_mw[line], message)


def overloads_mw(network: Network, flows_mw: Floats) -> Floats:
    """[line, period]: its worst excess over its limit, or over its emergency limit."""
    after_mw, _ = _after_worst_loss(network, flows_mw)
    return np.asarray(np.maximum(np.abs(flows_mw) - network.limits_mw(), after_mw))


def flows_after_losses(
    network: Network, flows_mw: Floats
) -> Iterator[tuple[Ints, Ints, Ints, Floats]]:
    """From flows [plan, line, period], find the cases in which any plan passes an emergency limit.

    Yield their lines, lost lines and periods, and the flows [plan, case].
    """
    if not (listed := network.is_contingency()).any():
        return
    emergency_mw = network.emergency_limits_mw()
    for closed, periods, power_flow in network.power_flow().topologies:
        before_mw, limits_mw = flows_mw[:, closed][..., periods], emergency_mw[closed][:, periods]
        sizes_mw = np.abs(before_mw).max(axis=0)
        spare_mw = (limits_mw - sizes_mw).min(axis=1, keepdims=True)
        losses = np.flatnonzero(listed[closed] & power_flow.is_on_loop())
        for first in range(0, len(losses), _LOSSES_AT_ONCE):
            lost, factors = power_flow.outage_factors(losses[first : first + _LOSSES_AT_ONCE])
            line, loss = np.nonzero(np.abs(factors) * sizes_mw[lost].max(axis=1) > spare_mw)
            after_mw = before_mw[:, line] + factors[line, loss, None] * before_mw[:, lost[loss]]
            pair, now = np.nonzero((np.abs(after_mw) > limits_mw[line]).any(axis=0))
            yield closed[line[pair]], closed[lost[loss[pair]]], periods[now], after_mw[:, pair, now]


def _after_worst_loss(network: Network, flows_mw: Floats) -> tuple[Floats, Ints]:
    """[line, period]: the excess over its emergency limit, or zero, and the line that is lost."""
    worst_mw, cause = np.zeros(flows_mw.shape), np.zeros(flows_mw.shape, np.int64)
    limits_mw = network.emergency_limits_mw()
    for line, lost, period, (after_mw,) in flows_after_losses(network, flows_mw[None]):
        excess_mw = np.abs(after_mw) - limits_mw[line, period]
        np.maximum.at(worst_mw, (line, period), excess_mw)
        is_worst = excess_mw == worst_mw[line, period]
        cause[line[is_worst], period[is_worst]] = lost[is_worst]
    return worst_mw, cause
