"""DC networks whose limits admit the witness, and little more on a few busy lines."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats
from tieline.generate.ties import TieDraft

MESH_SHARE = 0.5  # lines beyond a tree, for each bus
TIGHT_MARGIN = 1.05  # a tight line's limit, for each MW of its highest flow in the witness


def draw_network(
    random: np.random.Generator,
    buses: int,
    tight_share: float,
    ties: Mapping[str, TieDraft],
    witnesses: Sequence[Plan],
) -> dict[str, Any]:
    """Return the `network` of an area's file. `witnesses` has its plan in every scenario."""
    ends, reactances = _draw_lines(random, buses)
    shares = random.multinomial(10_000, random.dirichlet(np.full(buses, 1.5))) / 10_000
    generators = [*witnesses[0].thermal, *witnesses[0].renewable_mw]
    generator_bus = {name: int(random.integers(buses)) for name in generators}
    tie_bus = {name: int(random.integers(buses)) for name in ties}

    factors = _shift_factors(ends, reactances, shares)
    supplies = [_bus_supply(plan, buses, generator_bus, tie_bus, ties) for plan in witnesses]
    highest = np.abs(factors @ np.hstack(supplies)).max(axis=1)
    # Other lines have room for every tie at its limit, and for a different dispatch.
    trade = sum(np.abs(factors[:, tie_bus[n]]) * np.max(tie.limit_mw) for n, tie in ties.items())
    limits = 1.5 * highest + trade + highest.mean()
    busy = np.argsort(-highest, kind="stable")[: (len(ends) + 1) // 2]
    tight = random.permutation(busy)[: max(round(tight_share * len(ends)), 1)]
    limits[tight] = TIGHT_MARGIN * highest[tight]

    label = [f"b{bus + 1}" for bus in range(buses)]
    return {
        "load_share": dict(zip(label, shares.tolist(), strict=True)),
        "lines": {
            f"l{n}": {"from": label[a], "to": label[b], "reactance": x, "limit_mw": int(limit) + 1}
            for n, ((a, b), x, limit) in enumerate(zip(ends, reactances, limits, strict=True), 1)
        },
        "generator_bus": {name: label[bus] for name, bus in generator_bus.items()},
        "tie_bus": {name: label[bus] for name, bus in tie_bus.items()},
    }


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
    identity = np.eye(len(shares))
    incidence = np.array([identity[a] - identity[b] for a, b in ends])
    admittance = incidence / np.array(reactances)[:, None]
    factors: Floats = admittance @ np.linalg.pinv(incidence.T @ admittance, rcond=1e-10)
    return factors - (factors @ shares)[:, None]


def _bus_supply(
    plan: Plan,
    buses: int,
    generator_bus: Mapping[str, int],
    tie_bus: Mapping[str, int],
    ties: Mapping[str, TieDraft],
) -> Floats:
    """[bus, period]: generation and imports."""
    feeds = [(generator_bus[name], unit.output_mw) for name, unit in plan.thermal.items()]
    feeds += [(generator_bus[name], mw) for name, mw in plan.renewable_mw.items()]
    feeds += [
        (tie_bus[name], mw if ties[name].to_area == plan.area else -mw)
        for name, mw in plan.flows_mw.items()
    ]
    supply = np.zeros((buses, max((len(mw) for _, mw in feeds), default=1)))
    for bus, mw in feeds:
        supply[bus] += mw
    return supply
