"""What the units do under a flow: for each, a weighted mean of feasible schedules."""

from dataclasses import dataclass

import numpy as np

from tieline.arrays import Bools, Floats
from tieline.solvers.columns.arcs import Arcs
from tieline.solvers.columns.fleet import Masks
from tieline.solvers.columns.groups import begins_group, sum_by_index


@dataclass(frozen=True)
class Mixture:
    """Tables are [unit, period]."""

    on: Floats
    output_mw: Floats
    reserve_mw: Floats
    cost: Floats

    @staticmethod
    def of(keys: Arcs, arcs: Arcs, periods: int) -> "Mixture":
        """Follow the flow on `arcs` in their cells, and `keys`, one arc a cell, in the others."""
        is_first = begins_group(arcs.cell)
        cells, group = arcs.cell[is_first], np.cumsum(is_first) - 1

        def mix(of_keys: Floats | Bools, of_arcs: Floats | Bools) -> Floats:
            table = of_keys.astype(np.float64)
            table[cells] = sum_by_index(group, arcs.flow * of_arcs, len(cells))
            return table.reshape(-1, periods)

        return Mixture(
            mix(keys.on, arcs.on).round(12),
            mix(keys.output_mw, arcs.output_mw),
            mix(keys.reserve_mw, arcs.reserve_mw),
            mix(keys.cost, arcs.cost),
        )

    def breaks(self, masks: Masks) -> Bools:
        """Return, for each unit, whether some of its flow goes where the masks forbid."""
        broken = (self.on > 0) & ~masks.may_be_on | (self.on < 1) & ~masks.may_be_off
        return np.asarray(broken.any(axis=1))
