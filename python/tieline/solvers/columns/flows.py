"""Each unit's mixture of schedules, as a flow of 1 through a few arcs in every period.

Nearly every cell has one arc, which is then the mixture itself. The others are *forks*. Their arcs
are packed side by side, so that all work on them goes through memory in order.
"""

from copy import copy
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.arcs import Arcs, cut_into_arcs
from tieline.solvers.columns.compiled import compiled, helper, vectorised
from tieline.solvers.columns.fleet import Fleet, Prices, Schedules
from tieline.solvers.columns.mixture import Mixture
from tieline.solvers.columns.sparse import Indices

MOST_ARCS = 32  # in one cell
_SAME_MW = 1e-7
# The fields are those of `Arcs`. A sweep needs no labels, and numbers the states in its own way.
_ARC = np.dtype(
    [(name, np.float64) for name in ("output_mw", "reserve_mw", "cost", "flow")]
    + [("tail", np.uint32), ("head", np.uint32)]
)
_LABEL = np.dtype([("tail", np.int64), ("head", np.int64), ("on", np.int32), ("idle", np.int32)])
_ZERO, _ONE = np.uint64(0), np.uint64(1)


class Packed(NamedTuple):
    """The forks, in order of their cells."""

    cell: Ints  # unit * periods + period
    first_arc: Indices  # [fork], and one more
    arcs: NDArray[Any]
    labels: NDArray[Any]  # [arc]

    @classmethod
    def sized(cls, forks: int, arcs: int) -> Self:
        first_arc = np.empty(forks + 1, np.uint32)
        first_arc[0] = 0
        return cls(
            np.empty(forks, np.int64), first_arc, np.empty(arcs, _ARC), np.empty(arcs, _LABEL)
        )

    def first(self, forks: int) -> "Packed":
        arcs = self.first_arc[forks]
        return Packed(
            self.cell[:forks], self.first_arc[: forks + 1], self.arcs[:arcs], self.labels[:arcs]
        )

    def only(self, forks: Bools) -> "Packed":
        part = Packed.sized(len(self.cell), len(self.arcs))
        _select(self, forks, part)
        return part.first(int(np.count_nonzero(forks)))


class Flows:
    """It changes in place. At first, every unit has yet to be given a schedule."""

    def __init__(self, units: int, periods: int) -> None:
        self.mixture = Mixture._make(np.empty((4, units, periods)))  # as of the last `follow`
        # [unit, period and one more]: the states before and after each cell that is no fork
        self.states = np.empty((units, periods + 1), np.int64)
        self.forks, self._periods = Packed.sized(0, 0), periods
        self._may_run = np.zeros(units, np.bool_)  # Most of a fleet never does, and adds nothing.

    @property
    def size(self) -> int:
        """The number of all arcs."""
        return self.mixture.on.size - len(self.forks.cell) + len(self.forks.arcs)

    def replace(self, fleet: Fleet, schedules: Schedules) -> None:
        """Send all of some units' flow along these schedules."""
        given, units, shape = cut_into_arcs(fleet, schedules), schedules.unit, schedules.on.shape
        for name, table in self.mixture._asdict().items():
            table[units] = getattr(given, name).reshape(shape)
        self.states[units, 0] = given.tail[:: self._periods]
        self.states[units, 1:] = given.head.reshape(shape)
        self._may_run[units] = schedules.on.any(axis=1)
        stays = np.ones(len(self.states), np.bool_)
        stays[units] = False
        self.forks = self.forks.only(stays[self.forks.cell // self._periods])

    def copy(self) -> Self:
        twin = copy(self)
        twin.mixture, twin.states = Mixture._make(map(np.copy, self.mixture)), self.states.copy()
        twin.forks = self.forks.only(np.ones(len(self.forks.cell), np.bool_))
        twin._may_run = self._may_run.copy()
        return twin

    def add(self, fleet: Fleet, schedules: Schedules) -> None:
        """Open the way for at most one schedule of each unit. They must be in the units' order."""
        old, cells = self.forks, schedules.on.size
        new = Packed.sized(len(old.cell) + cells, len(old.arcs) + 2 * cells)
        offered, self._may_run[schedules.unit] = cut_into_arcs(fleet, schedules), True
        self.forks = new.first(_add(old, self.mixture, self.states, schedules.unit, offered, new))

    def totals(self, bus: Ints, sites: int) -> tuple[Floats, Floats]:
        """Return the mixture's supply to a Coupling, and each unit's cost."""
        supply_mw, costs = np.zeros((sites + 1, self._periods)), np.zeros(len(bus))
        _add_up(self.mixture, np.flatnonzero(self._may_run), bus, supply_mw, costs)
        return supply_mw.ravel(), costs

    def earnings(self, bus: Ints, prices: Prices, wanted: Bools) -> Floats:
        """Return those of the wanted units, and zero for the others."""
        earnings = np.zeros(len(bus))
        _earn(self.mixture, np.flatnonzero(self._may_run & wanted), bus, prices, earnings)
        return earnings

    def crowded(self) -> Bools:
        """Mark the units that have no room for another schedule."""
        is_crowded, first_arc = np.zeros(len(self.states), np.bool_), self.forks.first_arc
        is_full = first_arc[1:] - first_arc[:-1] == MOST_ARCS
        is_crowded[self.forks.cell[is_full] // self._periods] = True
        return is_crowded

    def follow(self, idle_passes: int) -> None:
        """Bring the mixture up to date, and drop arcs that have had no flow for longer."""
        self.forks = self.forks.first(_follow(self.forks, self.mixture, self.states, idle_passes))


@vectorised
def _add_up(mixture: Mixture, units: Ints, bus: Ints, supply_mw: Floats, costs: Floats) -> None:
    for u in units:
        at_site_mw, reserve_mw, cost = supply_mw[bus[u]], supply_mw[-1], 0.0
        for t in range(len(reserve_mw)):
            at_site_mw[t] += mixture.output_mw[u, t]
            reserve_mw[t] += mixture.reserve_mw[u, t]
            cost += mixture.cost[u, t]
        costs[u] = cost


@vectorised
def _earn(mixture: Mixture, units: Ints, bus: Ints, prices: Prices, earnings: Floats) -> None:
    for u in units:
        energy, total = prices.energy[bus[u]], 0.0
        for t in range(len(energy)):
            total += energy[t] * mixture.output_mw[u, t]
            total += prices.reserve[t] * mixture.reserve_mw[u, t]
        earnings[u] = total


@compiled
def _select(forks: Packed, chosen: Bools, part: Packed) -> None:
    count = _ZERO
    for fork in range(len(chosen)):
        if chosen[fork]:
            _copy_fork(forks, np.uint64(fork), part, count)
            count += _ONE


@helper
def _copy_fork(old: Packed, fork: np.uint64, new: Packed, place: np.uint64) -> None:
    end = np.uint64(new.first_arc[place])
    for k in range(old.first_arc[fork], old.first_arc[fork + _ONE]):
        new.arcs[end], new.labels[end] = old.arcs[k], old.labels[k]
        end += _ONE
    new.cell[place], new.first_arc[place + _ONE] = old.cell[fork], end


@compiled
def _add(
    old: Packed, mixture: Mixture, states: Ints, units: Ints, offered: Arcs, new: Packed
) -> int:
    """Count the forks. Where a cell is full, the new way has a gap, and so gets no flow."""
    fork, count, forks, periods = _ZERO, _ZERO, np.uint64(len(old.cell)), mixture.on.shape[1]
    for row, u in enumerate(units):
        while fork < forks and old.cell[fork] < u * periods:
            _copy_fork(old, fork, new, count)
            fork, count = fork + _ONE, count + _ONE
        on, output_mw, state = mixture.on[u], mixture.output_mw[u], states[u]
        for t in range(periods):
            offer, first = np.uint64(row * periods + t), np.uint64(new.first_arc[count])
            if fork < forks and old.cell[fork] == u * periods + t:
                _copy_fork(old, fork, new, count)
                fork += _ONE
            elif _is_offered(state[t], state[t + 1], on[t], output_mw[t], offered, offer):
                continue
            else:
                arc, label = new.arcs[first], new.labels[first]
                arc.output_mw, arc.reserve_mw = output_mw[t], mixture.reserve_mw[u, t]
                arc.cost, arc.flow, label.on, label.idle = mixture.cost[u, t], 1.0, on[t], 0
                label.tail, label.head = state[t], state[t + 1]
                new.cell[count], new.first_arc[count + _ONE] = u * periods + t, first + _ONE
            count += _ONE
            new.first_arc[count] += _offer(new, first, new.first_arc[count], offered, offer)
    while fork < forks:
        _copy_fork(old, fork, new, count)
        fork, count = fork + _ONE, count + _ONE
    return int(count)


@helper
def _offer(forks: Packed, first: np.uint64, end: int, offered: Arcs, offer: np.uint64) -> bool:
    """Renew one of the last fork's arcs, or write a new one after them. Return whether it did."""
    if end - first == MOST_ARCS:
        return False
    for k in range(first, np.uint64(end)):
        label = forks.labels[k]
        if _is_offered(label.tail, label.head, label.on, forks.arcs[k].output_mw, offered, offer):
            label.idle = 0
            return False
    arc, label = forks.arcs[end], forks.labels[end]
    arc.output_mw, arc.reserve_mw = offered.output_mw[offer], offered.reserve_mw[offer]
    arc.cost, arc.flow, label.on, label.idle = offered.cost[offer], 0.0, offered.on[offer], 0
    label.tail, label.head = offered.tail[offer], offered.head[offer]
    return True


@helper
def _is_offered(
    tail: int, head: int, on: float, output_mw: float, offered: Arcs, offer: np.uint64
) -> bool:
    is_parallel = (tail == offered.tail[offer]) & (head == offered.head[offer])
    is_alike = (abs(output_mw - offered.output_mw[offer]) < _SAME_MW) & (on == offered.on[offer])
    return bool(is_parallel & is_alike)


@compiled
def _follow(forks: Packed, mixture: Mixture, states: Ints, idle_passes: int) -> int:
    """Count the forks that are left."""
    count, kept, stop, u, periods = _ZERO, _ZERO, _ZERO, _ZERO, np.uint64(mixture.on.shape[1])
    for fork, cell in enumerate(forks.cell):
        first, stop, first_kept = stop, np.uint64(forks.first_arc[fork + 1]), kept
        on = output_mw = reserve_mw = cost = 0.0
        for k in range(first, stop):
            arc, label = forks.arcs[k], forks.labels[k]
            on, cost = on + arc.flow * label.on, cost + arc.flow * arc.cost
            output_mw += arc.flow * arc.output_mw
            reserve_mw += arc.flow * arc.reserve_mw
            idle = (label.idle + 1) * (arc.flow <= 0)
            forks.arcs[kept], forks.labels[kept] = arc, label
            forks.labels[kept].idle = idle
            kept += np.uint64(idle <= idle_passes)
        while np.uint64(cell) >= (u + _ONE) * periods:
            u += _ONE
        t = np.uint64(cell) - u * periods
        mixture.on[u, t], mixture.cost[u, t] = on, cost
        mixture.output_mw[u, t], mixture.reserve_mw[u, t] = output_mw, reserve_mw
        if kept - first_kept > _ONE:
            forks.cell[count], forks.first_arc[count + _ONE] = cell, kept
            count += _ONE
        else:
            label, kept = forks.labels[first_kept], first_kept
            states[u, t], states[u, t + _ONE] = label.tail, label.head
    return int(count)
