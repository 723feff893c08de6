"""What the units do under a flow: for each, a weighted mean of feasible schedules."""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.arcs import Arcs
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.fleet import Masks, Prices

_FRACTIONS = 1e12  # `on` is rounded to this many, so that flows which add up to one give 1


class Mixture(NamedTuple):
    """Tables are [unit, period]."""

    on: Floats
    output_mw: Floats
    reserve_mw: Floats
    cost: Floats

    @staticmethod
    def of(keys: Arcs, periods: int) -> "Mixture":
        """Follow one arc in every cell."""
        tables = keys.on, keys.output_mw, keys.reserve_mw, keys.cost
        return Mixture._make(table.astype(np.float64).reshape(-1, periods) for table in tables)

    def follow(self, arcs: Arcs) -> None:
        """Change the cells of these arcs to their flow, and rid its sum over each of rounding."""
        _follow(arcs, *(table.ravel() for table in self))

    def values(self, bus: Ints, prices: Prices) -> Floats:
        """Return each unit's cost less its earnings."""
        return prices.values(bus, self.cost.sum(axis=1), self.output_mw, self.reserve_mw)

    def breaks(self, masks: Masks) -> Bools:
        """Return, for each unit, whether some of its flow goes where the masks forbid."""
        broken = (self.on > 0) & ~masks.may_be_on | (self.on < 1) & ~masks.may_be_off
        return np.asarray(broken.any(axis=1))


@compiled
def _follow(arcs: Arcs, on: Floats, output_mw: Floats, reserve_mw: Floats, cost: Floats) -> None:
    stop = 0
    while stop < len(arcs.cell):
        first, cell, total = stop, arcs.cell[stop], 0.0
        while stop < len(arcs.cell) and arcs.cell[stop] == cell:
            total, stop = total + arcs.flow[stop], stop + 1
        on[cell] = output_mw[cell] = reserve_mw[cell] = cost[cell] = 0.0
        for arc in range(first, stop):
            arcs.flow[arc] = flow = arcs.flow[arc] / total
            on[cell] += flow * arcs.on[arc]
            output_mw[cell] += flow * arcs.output_mw[arc]
            reserve_mw[cell] += flow * arcs.reserve_mw[arc]
            cost[cell] += flow * arcs.cost[arc]
        on[cell] = np.rint(on[cell] * _FRACTIONS) / _FRACTIONS
