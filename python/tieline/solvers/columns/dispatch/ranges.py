"""What a fixed commitment leaves open to each unit. Outputs are measured above the minimum."""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.fleet import Fleet

LOW, KNEE, HIGH = 0, 1, 2


class Ranges(NamedTuple):
    """Tables are [unit, period].

    A unit's reserve is min(cap, last output + ramp) - output. So an output adds to the next
    period's reserve up to a *knee*, and no further. With one variable below the knee and one above
    it, reserve is linear in the outputs, and needs neither variables nor rows of its own.
    """

    on: Bools
    edges_mw: Floats  # [unit, period, (LOW, KNEE, HIGH)], within reach of every start and stop
    cap_mw: Floats  # on output plus reserve

    @classmethod
    def all_off(cls, shape: tuple[int, int]) -> Self:
        return cls(np.zeros(shape, np.bool_), np.zeros((*shape, 3)), np.zeros(shape))

    def commit(self, fleet: Fleet, units: Ints, on: Bools) -> None:
        """Give these units other commitments, which must be possible."""
        self.on[units] = on
        self.edges_mw[units], self.cap_mw[units] = self._limits(fleet, units, on)

    def changed_by(self, fleet: Fleet, units: Ints, on: Bools) -> Bools:
        """Mark the periods in which these commitments would change the units' ranges."""
        old_edges, old_cap = self._limits(fleet, units, self.on[units])
        edges, cap = self._limits(fleet, units, on)
        is_other = (on != self.on[units]) | (cap != old_cap)
        return np.asarray(is_other | (edges[..., HIGH] != old_edges[..., HIGH]))

    def _limits(self, fleet: Fleet, units: Ints, on: Bools) -> tuple[Floats, Floats]:
        edges_mw, cap_mw = np.empty((*on.shape, 3)), fleet.cap_mw[units]
        _find_edges(fleet, units, on, edges_mw, cap_mw)
        return edges_mw, cap_mw


@compiled
def _find_edges(fleet: Fleet, units: Ints, is_on: Bools, edges_mw: Floats, cap_mw: Floats) -> None:
    """Fill in the edges, and lower the caps at starts and stops."""
    periods = is_on.shape[1]
    for row, u in enumerate(units):
        on, edges, cap = is_on[row], edges_mw[row], cap_mw[row]
        up, down = fleet.ramp_up_mw[u], fleet.ramp_down_mw[u]
        was_on = fleet.initially_on[u] or fleet.has_head_start[u]
        low, high = fleet.initial_low_mw[u], fleet.initial_mw[u]
        for t in range(periods):
            shuts_down = t + 1 < periods and not on[t + 1] and t + 1 != fleet.trips_at[u]
            cap[t] = min(
                cap[t],
                np.inf if was_on else fleet.startup_cap_mw[u],
                fleet.shutdown_cap_mw[u] if shuts_down else np.inf,
            )
            low, high = max(low - down, 0.0), min(high + up, cap[t], down if shuts_down else np.inf)
            if not on[t]:
                low = high = cap[t] = 0.0
            edges[t, LOW], edges[t, HIGH], was_on = low, high, on[t]
        for t in range(periods - 1, -1, -1):
            low, high, knee = edges[t, LOW], edges[t, HIGH], 0.0
            if t + 1 < periods and on[t + 1]:
                high, knee = min(high, edges[t + 1, HIGH] + down), cap[t + 1] - up
            edges[t, KNEE], edges[t, HIGH] = max(min(knee, high), low), max(high, low)
