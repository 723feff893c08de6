"""Central linear programmes for the rules that journal/shedding-across-borders.md compares.

python -m bench.shedding_across_borders FIRST_SEED COUNT
"""

import sys
from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.optimize import linprog
from tieline.area.model.level_price import level_price
from tieline.common.arrays import Floats

PERIODS, BEST_SHARE, TYPICAL, NOISE_MWH = 4, 0.92, 50, 0.01
SCARCITY = 900
GAS, SHED_A, GOOD, POOR, PUMP, BASE, PEAKER, SHED_B, FLOW, MISS = range(10)
SHED = [SHED_A, SHED_B]


class Schedule(NamedTuple):
    mw: Floats  # [variable, period]
    prices: Floats  # [area, period]


@dataclass(frozen=True)
class Study:
    """Area a has gas and a lake that is to end as it began. Area b has two units."""

    demand_mw: Floats  # [area, period]
    most_mw: Floats  # [variable, period]
    costs: Floats  # [variable]
    poor_share: float

    @classmethod
    def random(cls, seed: int) -> "Study":
        draw, most, costs = np.random.default_rng(seed), np.zeros((10, PERIODS)), np.zeros(10)
        most[[GAS, BASE, PEAKER]] = draw.uniform([150, 100, 50], [350, 250, 150])[:, None]
        most[[GOOD, POOR, PUMP, FLOW]], most[SHED], most[MISS, -1] = 100, np.inf, np.inf
        costs[[GAS, BASE, PEAKER]] = 80, 30, draw.choice([100, 250, 700])
        costs[SHED] = draw.choice([500, 1000, 3000, 10000], 2)
        demand = draw.uniform(50, 400, (2, PERIODS))
        return cls(demand, most, costs, draw.choice([0, 0.5, 0.2, 0.05]))

    def level_price(self, shedding: float) -> float:
        return BEST_SHARE * (level_price([self.costs[GAS]], TYPICAL, shedding) or 0)

    def solve(
        self, level: float, cap: Floats | None = None, flow: Floats | None = None, least: float = 0
    ) -> Schedule:
        """At this price of the level, and with shedding at no less than `least`."""
        costs, low, high = self.costs.copy(), np.zeros_like(self.most_mw), self.most_mw.copy()
        costs[MISS], costs[SHED], low[FLOW] = level, np.maximum(costs[SHED], least), -high[FLOW]
        if cap is not None:
            high[SHED] = cap + 1e-5
        if flow is not None:
            low[FLOW] = high[FLOW] = flow
        balances, water = np.zeros((2, 10)), np.zeros(10)
        balances[0, : PUMP + 1], balances[0, FLOW] = (1, 1, BEST_SHARE, self.poor_share, -1), -1
        balances[1, BASE:MISS], water[[GOOD, POOR, PUMP, MISS]] = 1, (1, 1, -0.8, -1)
        found = linprog(
            np.repeat(costs, PERIODS),
            np.repeat(water, PERIODS)[None],
            [0],
            np.kron(balances, np.eye(PERIODS)),
            self.demand_mw.ravel(),
            list(zip(low.flat, high.flat, strict=True)),
        )
        assert found.x is not None, found.message
        return Schedule(found.x.reshape(10, -1), found.eqlin.marginals.reshape(2, -1))

    def in_two_steps(self, level: float, flow: Floats | None = None) -> Schedule:
        return self.solve(level, self.solve(0, flow=flow).mw[SHED], flow)

    def in_one_area(self, level: float) -> Schedule:
        """One negotiation, and then the two steps at its flows."""
        first = self.solve(level)
        return first._replace(mw=self.in_two_steps(level, first.mw[FLOW]).mw)


def compare(study: Study) -> Counter[str]:
    level, lowest = study.level_price(study.costs[SHED_A]), study.costs[SHED].min()
    alone, twice = study.in_one_area(level), study.in_two_steps(level)
    has_missed, is_dear = alone.mw[MISS, -1] > NOISE_MWH, alone.prices.max() > 0.99 * lowest
    is_scarce = lowest < SCARCITY or alone.prices.max() >= 0.95 * SCARCITY
    rules = {
        "as built": twice if is_scarce else alone,
        "one area alone": alone,
        "stated ceiling": study.in_one_area(study.level_price(lowest)),
        "dearer shedding": study.solve(level, least=1.1 * level / (study.poor_share or BEST_SHARE)),
        "always twice": twice,
        "twice after a miss": twice if has_missed else alone,
        "twice after a dear price": twice if is_dear else alone,
    }
    free, counts = study.solve(0), Counter[str]()
    counts["repeated after a miss"] += int(has_missed)
    counts["repeated after a dear price"] += int(is_dear)
    counts["repeated as built"] += int(is_scarce)
    for name, rule in rules.items():
        more_mwh = rule.mw[SHED].sum() - free.mw[SHED].sum()
        counts[f"{name}: sheds for a level"] += int(more_mwh > NOISE_MWH)
        counts[f"{name}: MWh so shed"] += round(max(more_mwh, 0))
        counts[f"{name}: sheds less than its price asks"] += int(more_mwh < -NOISE_MWH)
        is_drained = rule.mw[MISS, -1] > twice.mw[MISS, -1] + NOISE_MWH
        counts[f"{name}: lake is lower than need be"] += int(is_drained)
    priced = np.append(study.costs[:MISS], level)
    first, last = (priced @ each.mw.sum(axis=1) for each in (study.solve(level), twice))
    counts["always twice: over 0.5% above the first negotiation's bound"] += int(
        last > 1.005 * first
    )
    counts["always twice: an end price moves over 5%"] += int(
        not np.allclose(twice.prices, alone.prices, rtol=0.05)
    )
    return counts


if __name__ == "__main__":
    start, count = map(int, sys.argv[1:])
    totals = Counter[str]()
    for each_seed in range(start, start + count):
        totals.update(compare(Study.random(each_seed)))
    print("\n".join(f"{number:7} {what}" for what, number in totals.items()))
