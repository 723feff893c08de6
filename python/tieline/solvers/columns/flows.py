"""Each unit's mixture of schedules, as a flow of 1 through a few arcs in every period."""

import mmap
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Ints
from tieline.solvers.columns.arcs import Arcs, cut_into_arcs
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.fleet import Fleet, Schedules
from tieline.solvers.columns.mixture import Mixture

MOST_ARCS = 32  # in one cell
_SAME_MW = 1e-7
_ARC = np.dtype(
    [("tail", np.int64), ("head", np.int64), ("on", np.int32), ("idle", np.int32)]
    + [(name, np.float64) for name in ("output_mw", "reserve_mw", "cost", "flow")]
)


class Flows(NamedTuple):
    """It changes in place. Arcs have the fields of `Arcs`."""

    arcs: NDArray[Any]  # [unit, arc, period]
    counts: NDArray[np.int8]  # [unit, period]: the arcs that exist
    mixture: Mixture  # as of the last `follow`

    @classmethod
    def sized(cls, units: int, periods: int) -> Self:
        """Every unit has yet to be given a schedule."""
        counts, tables = np.zeros((units, periods), np.int8), np.empty((4, units, periods))
        return cls(_room(units, periods), counts, Mixture._make(tables))

    def replace(self, fleet: Fleet, schedules: Schedules) -> None:
        """Send all of some units' flow along these schedules."""
        given, units = cut_into_arcs(fleet, schedules), schedules.unit
        given.flow[:] = self.counts[units] = 1
        for name in _ARC.names or ():
            self.arcs[name][units, 0] = table = getattr(given, name).reshape(schedules.on.shape)
            if name in Mixture._fields:
                getattr(self.mixture, name)[units] = table

    def copy(self) -> "Flows":
        arcs = _room(*self.counts.shape)
        _copy(self, arcs)
        return Flows(arcs, self.counts.copy(), Mixture._make(map(np.copy, self.mixture)))

    def add(self, fleet: Fleet, schedules: Schedules) -> None:
        """Open the way for at most one schedule of each unit."""
        _add(self, schedules.unit, cut_into_arcs(fleet, schedules))

    def crowded(self) -> Bools:
        """Mark the units that have no room for another schedule."""
        return np.asarray(self.counts.max(axis=1) == MOST_ARCS)

    def follow(self, idle_passes: int) -> None:
        """Bring the mixture up to date, and drop arcs that have had no flow for longer."""
        _follow(self, idle_passes)


def _room(units: int, periods: int) -> NDArray[Any]:
    """Most of it is never touched. NumPy would ask for huge pages, and so take memory for all."""
    size = units * MOST_ARCS * periods
    pages = mmap.mmap(-1, size * _ARC.itemsize + 1, mmap.MAP_PRIVATE)
    return np.frombuffer(pages, _ARC, size).reshape(units, MOST_ARCS, periods)


@compiled
def _copy(flows: Flows, arcs: NDArray[Any]) -> None:
    for u, count in enumerate(flows.counts):
        for t in range(len(count)):
            for k in range(count[t]):
                arcs[u, k, t] = flows.arcs[u, k, t]


@compiled
def _add(flows: Flows, units: Ints, offered: Arcs) -> None:
    """Where a cell is full, the new way has a gap, and so gets no flow."""
    for row, u in enumerate(units):
        arcs, count = flows.arcs[u], flows.counts[u]
        for t in range(len(count)):
            offer = row * len(count) + t
            if count[t] < MOST_ARCS and not _renew(arcs, count[t], t, offered, offer):
                arc = arcs[count[t], t]
                arc.tail, arc.head = offered.tail[offer], offered.head[offer]
                arc.output_mw, arc.reserve_mw = offered.output_mw[offer], offered.reserve_mw[offer]
                arc.on, arc.cost, arc.flow = offered.on[offer], offered.cost[offer], 0.0
                arc.idle, count[t] = 0, count[t] + 1


@helper
def _renew(arcs: NDArray[Any], count: int, t: int, offered: Arcs, offer: int) -> bool:
    """Return whether the arc was there already."""
    for k in range(count):
        arc = arcs[k, t]
        is_parallel = arc.tail == offered.tail[offer] and arc.head == offered.head[offer]
        is_alike = abs(arc.output_mw - offered.output_mw[offer]) < _SAME_MW
        if is_parallel and is_alike and arc.on == offered.on[offer]:
            arc.idle = 0
            return True
    return False


@compiled
def _follow(flows: Flows, idle_passes: int) -> None:
    mixture = flows.mixture
    for u, count in enumerate(flows.counts):
        others = 0
        for t in range(len(count)):
            others |= count[t] ^ 1
        for t in range(len(count) if others else 0):
            if count[t] == 1:
                continue
            kept, on, output_mw, reserve_mw, cost = 0, 0.0, 0.0, 0.0, 0.0
            for k in range(count[t]):
                arc = flows.arcs[u, k, t]
                arc.idle = 0 if arc.flow > 0 else arc.idle + 1
                if arc.idle <= idle_passes:
                    on, cost = on + arc.flow * arc.on, cost + arc.flow * arc.cost
                    output_mw += arc.flow * arc.output_mw
                    reserve_mw += arc.flow * arc.reserve_mw
                    if kept < k:
                        flows.arcs[u, kept, t] = arc
                    kept += 1
            count[t], mixture.on[u, t], mixture.cost[u, t] = kept, on, cost
            mixture.output_mw[u, t], mixture.reserve_mw[u, t] = output_mw, reserve_mw
