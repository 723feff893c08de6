"""Reactances for the AC ties, and the flows that the witness then causes on them."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats
from tieline.common.power_flow import PowerFlow
from tieline.generate.network import Layout
from tieline.generate.settings import Settings
from tieline.generate.ties import TieDraft

TYPICAL_REACTANCE = 0.1  # about that of two lines of a generated network
TIE_MARGIN = 1.2  # the least limit of a tie, for each MW of its highest flow in the witness


def draw_reactances(settings: Settings, ties: Mapping[str, TieDraft]) -> None:
    """A stronger tie has less reactance, so that parallel paths fill at similar rates."""
    random = settings.random("reactances")
    alternating = [tie for tie in ties.values() if tie.kind == "ac"]
    limits_mw = [np.max(tie.limit_mw) for tie in alternating]
    for tie, limit_mw in zip(alternating, limits_mw, strict=True):
        weakness = np.clip(np.median(limits_mw) / limit_mw, 1 / 3, 3)
        tie.reactance = round(float(TYPICAL_REACTANCE * weakness * random.uniform(0.6, 1.6)), 4)


def with_physical_flows(
    plans: Mapping[str, Plan], layouts: Mapping[str, Layout], ties: Mapping[str, TieDraft]
) -> dict[str, Plan]:
    """Return the same dispatch and net exports, with the flows of one DC power flow on `ties`."""
    if not ties:
        return dict(plans)
    _, flows_mw = _joined(plans, layouts, ties)
    physical = dict(zip(ties, flows_mw, strict=False))
    return {
        area: replace(plan, flows_mw={n: physical.get(n, mw) for n, mw in plan.flows_mw.items()})
        for area, plan in plans.items()
    }


def highest_after_losses(
    plans: Mapping[str, Plan],
    layouts: Mapping[str, Layout],
    ties: Mapping[str, TieDraft],
    area: str,
) -> tuple[dict[str, float], Floats]:
    """The most that each of an area's `ties` and lines carries after the loss of one of them."""
    power_flow, flows_mw = _joined(plans, layouts, ties)
    owners = [(tie.from_area, tie.to_area) for tie in ties.values()]
    owners += [(name, name) for name, layout in layouts.items() for _ in layout.ends]
    own = np.flatnonzero([area in pair for pair in owners])
    lost, factors = power_flow.outage_factors(own[power_flow.is_on_loop()[own]])
    highest_mw = np.zeros(len(own))
    for branch, shares in zip(lost, factors[own].T, strict=True):
        after_mw = flows_mw[own] + np.outer(shares, flows_mw[branch])
        highest_mw = np.maximum(highest_mw, np.abs(after_mw).max(axis=1))
    names = [name for name, pair in zip(ties, owners, strict=False) if area in pair]
    return dict(zip(names, highest_mw.tolist(), strict=False)), highest_mw[len(names) :]


def _joined(
    plans: Mapping[str, Plan], layouts: Mapping[str, Layout], ties: Mapping[str, TieDraft]
) -> tuple[PowerFlow, Floats]:
    """The network of `ties` and then of each area's lines, and its flows [branch, period]."""
    sizes = [len(layout.shares) for layout in layouts.values()]
    first = dict(zip(layouts, np.cumsum([0, *sizes[:-1]]).tolist(), strict=True))
    ends = [
        [first[area] + layouts[area].tie_bus[name] for area in (tie.from_area, tie.to_area)]
        for name, tie in ties.items()
    ]
    reactances = [tie.reactance or 0 for tie in ties.values()]
    for area, layout in layouts.items():
        ends += [[first[area] + start, first[area] + end] for start, end in layout.ends]
        reactances += layout.reactances
    injections_mw = np.vstack(
        [each.net_mw(each.supply_mw(plans[a])) for a, each in layouts.items()]
    )
    for (name, tie), (start, end) in zip(ties.items(), ends, strict=False):
        injections_mw[start] += plans[tie.from_area].flows_mw[name]
        injections_mw[end] -= plans[tie.from_area].flows_mw[name]
    power_flow = PowerFlow(sum(sizes), ends, reactances)
    return power_flow, power_flow.flows_mw(injections_mw)


def spliced(before: Plan, after: Plan, period: int) -> Plan:
    """Of two plans that differ in their flows alone, follow the second from this period on."""
    flows_mw = {
        name: np.append(mw[:period], after.flows_mw[name][period:])
        for name, mw in before.flows_mw.items()
    }
    return replace(before, flows_mw=flows_mw)


def admit(tie: TieDraft, flows_mw: Floats) -> None:
    """Widen the tie's limits, if these flows need that."""
    tie.limit_mw = np.maximum(tie.limit_mw, np.ceil(TIE_MARGIN * flows_mw.max()))
    tie.reverse_limit_mw = np.maximum(tie.reverse_limit_mw, np.ceil(-TIE_MARGIN * flows_mw.min()))
