"""DC networks whose limits admit the witness, and little more on a few busy lines."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats
from tieline.common.power_flow import PowerFlow, incidence
from tieline.generate.ties import TieDraft

MESH_SHARE = 0.5  # lines beyond a tree, for each bus
TIGHT_MARGIN = 1.05  # a tight line's limit, for each MW of its highest flow in the witness
EMERGENCY = 1.25  # a line's usual emergency limit, for each MW of its limit
MOST_DENSE_BUSES = 500


@dataclass(frozen=True)
class Layout:
    """An area's network without its limits. It may be a single bus."""

    ends: list[tuple[int, int]]
    reactances: list[float]
    shares: Floats
    generator_bus: dict[str, int]
    tie_bus: dict[str, int]
    ties: Mapping[str, TieDraft]

    def supply_mw(self, plan: Plan) -> Floats:
        """[bus, period]: generation and imports."""
        feeds = [(self.generator_bus[name], unit.output_mw) for name, unit in plan.thermal.items()]
        feeds += [(self.generator_bus[name], mw) for name, mw in plan.renewable_mw.items()]
        feeds += [(self.generator_bus[name], s.output_mw) for name, s in plan.storage.items()]
        feeds += [
            (self.tie_bus[name], self.ties[name].import_mw(plan.area, mw))
            for name, mw in plan.flows_mw.items()
        ]
        supply = np.zeros((len(self.shares), max((len(mw) for _, mw in feeds), default=1)))
        for bus, mw in feeds:
            supply[bus] += mw
        return supply

    def net_mw(self, supply_mw: Floats) -> Floats:
        """Take off the load that a supply serves. Both are [bus, case]."""
        return np.asarray(supply_mw - np.outer(self.shares, supply_mw.sum(axis=0)))

    def flows_mw(self, supply_mw: Floats) -> Floats:
        """[line, case], when a supply [bus, case] serves the load."""
        # Rounding decides the order of equally busy lines, and so which are tight. Networks of the
        # sizes that recorded benchmarks use therefore keep the arithmetic that they were made with.
        if len(self.shares) <= MOST_DENSE_BUSES:
            return _shift_factors(self.ends, self.reactances, self.shares) @ supply_mw
        power_flow = PowerFlow(len(self.shares), self.ends, self.reactances)
        return power_flow.flows_mw(self.net_mw(supply_mw))


def draw_layout(
    random: np.random.Generator, buses: int, plan: Plan, ties: Mapping[str, TieDraft]
) -> Layout:
    ends, reactances = _draw_lines(random, buses)
    shares = random.multinomial(10_000, random.dirichlet(np.full(buses, 1.5))) / 10_000
    generator_bus = {
        name: int(random.integers(buses)) for name in (*plan.thermal, *plan.renewable_mw)
    }
    tie_bus = {name: int(random.integers(buses)) for name in ties}
    [own] = random.spawn(1)  # so that stores leave the rest of the network as it is
    generator_bus |= {name: int(own.integers(buses)) for name in plan.storage}
    return Layout(ends, reactances, shares, generator_bus, tie_bus, ties)


def draw_network(
    random: np.random.Generator, layout: Layout, tight_share: float, witnesses: Sequence[Plan]
) -> dict[str, Any]:
    """Return the `network` of an area's file. `witnesses` has its plan in every scenario."""
    ends, buses = layout.ends, len(layout.shares)
    supplies = [layout.supply_mw(plan) for plan in witnesses]
    highest = np.abs(layout.flows_mw(np.hstack(supplies))).max(axis=1)
    # Other lines have room for every tie at its limit, and for a different dispatch.
    factors = np.abs(layout.flows_mw(np.eye(buses)[:, list(layout.tie_bus.values())]))
    trade = sum(factors[:, n] * np.max(tie.limit_mw) for n, tie in enumerate(layout.ties.values()))
    limits = 1.5 * highest + trade + highest.mean()
    busy = np.argsort(-highest, kind="stable")[: (len(ends) + 1) // 2]
    tight = random.permutation(busy)[: max(round(tight_share * len(ends)), 1)]
    limits[tight] = TIGHT_MARGIN * highest[tight]

    label = [f"b{bus + 1}" for bus in range(buses)]
    lines = zip(ends, layout.reactances, limits, strict=True)
    return {
        "load_share": dict(zip(label, layout.shares.tolist(), strict=True)),
        "lines": {
            f"l{n}": {"from": label[a], "to": label[b], "reactance": x, "limit_mw": int(limit) + 1}
            for n, ((a, b), x, limit) in enumerate(lines, 1)
        },
        "generator_bus": {name: label[bus] for name, bus in layout.generator_bus.items()},
        "tie_bus": {name: label[bus] for name, bus in layout.tie_bus.items()},
    }


def secure(network: dict[str, Any], highest_mw: Floats) -> None:
    """Ask for N-1 security, given the most that each line carries after a loss in the witness."""
    for line, mw in zip(network["lines"].values(), highest_mw, strict=True):
        line["emergency_limit_mw"] = emergency_limit_mw(line["limit_mw"], mw)
    network["contingencies"] = "all"


def emergency_limit_mw(limit_mw: float, highest_mw: float) -> int:
    """It is raised where the witness needs that."""
    return int(max(EMERGENCY * limit_mw, TIGHT_MARGIN * highest_mw)) + 1


def _draw_lines(
    random: np.random.Generator, buses: int
) -> tuple[list[tuple[int, int]], list[float]]:
    """Join each new bus on a random map to the nearest older one, and often to the next too."""
    places = random.random((buses, 2))
    ends, reactances = [], []
    for bus in range(1, buses):
        distances = np.linalg.norm(places[:bus] - places[bus], axis=1)
        meshed = bus == 2 or random.random() < MESH_SHARE
        for other in np.argsort(distances)[: 1 + meshed]:
            ends.append((int(other), bus))
            reactances.append(round(0.01 + 0.2 * float(distances[other]), 4))
    return ends, reactances


def _shift_factors(ends: list[tuple[int, int]], reactances: list[float], shares: Floats) -> Floats:
    """[line, bus]: the flow caused by one MW that enters at the bus and serves the load."""
    branches = incidence(len(shares), ends).toarray()
    admittance = branches / np.array(reactances)[:, None]
    factors: Floats = admittance @ np.linalg.pinv(branches.T @ admittance, rcond=1e-10)
    return factors - (factors @ shares)[:, None]
