"""The cells in which a unit has several arcs, as a graph.

Only there can flow move, and they are a few in a hundred. They stay in the processor's cache
through all the sweeps of a pass, and each arc knows its states by number.
"""

from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.flows import Flows, Packed
from tieline.solvers.columns.sparse import Indices

# The first states: where a run ends, where it ends off the unit's only way, and a dead end in it.
END, WRONG_END, DEAD_END, _FIRST_STATE = range(4)
_STATE = np.dtype(
    [("least", np.float64), ("most", np.float64), ("cheapest", np.uint32), ("dearest", np.uint32)]
)
_FIRST_STATES = np.array([(0, 0, 0, 0), (np.inf, 0, 0, 0), (np.inf, -np.inf, 0, 0)], _STATE)
_ONE = np.uint64(1)


class Forks(NamedTuple):
    """A *run* is one unit's consecutive forks, up to a state that all its ways pass through. Each
    list of firsts has one more at its end."""

    first_fork: Ints  # [run]
    first_state: Indices  # [fork]: of those from which its arcs leave
    place: Indices  # in a flat [site, period]
    period: Indices
    first_arc: Indices
    arcs: NDArray[Any]  # those of the `Flows` themselves
    is_relieved: Bools  # [arc]: whether it has lost flow in this sweep
    states: NDArray[Any]  # the values of the paths to the run's end, and their first arcs
    names: Ints  # [state]: its number in `Flows`

    @classmethod
    def of(cls, flows: Flows, bus: Ints) -> Self:
        packed = flows.forks
        states = np.empty(_FIRST_STATE + len(packed.arcs), _STATE)
        states[:_FIRST_STATE] = _FIRST_STATES
        size = len(packed.cell) + 1
        by_fork = np.empty(size, np.int64), *np.empty((3, size), np.uint32)
        room = np.empty(len(packed.arcs), np.bool_), states, np.empty(len(states), np.int64)
        forks = cls._make([*by_fork, packed.first_arc, packed.arcs, *room])
        runs = _connect(packed, flows.states, bus, forks)
        return forks._replace(first_fork=forks.first_fork[: runs + 1])


@compiled
def _connect(packed: Packed, ways: Ints, bus: Ints, forks: Forks) -> int:
    """Return the number of runs. `ways` are the states beside the cells that are no forks."""
    runs, u, periods, count = 0, 0, ways.shape[1] - 1, len(packed.cell)
    forks.first_state[0] = _FIRST_STATE
    for fork in range(count):
        _number_tails(packed, forks, np.uint64(fork))
    goes_on = False
    for fork, cell in enumerate(packed.cell):
        while cell >= (u + 1) * periods:
            u += 1
        t, after = cell - u * periods, np.uint64(fork + 1)
        forks.place[fork], forks.period[fork] = bus[u] * periods + t, t
        forks.first_fork[runs], runs = fork, runs + (not goes_on)
        is_inner, goes_on, way = t + 1 < periods, False, ways[u, t + 1]
        if is_inner and fork + 1 < count and packed.cell[after] == cell + 1:
            way = forks.names[forks.first_state[after]]
            goes_on = forks.first_state[after + _ONE] - forks.first_state[after] > 1
        for k in range(packed.first_arc[fork], packed.first_arc[fork + 1]):
            name = packed.labels[k].head
            if goes_on:
                forks.arcs[k].head = _state_named(forks, after, name)
            else:
                forks.arcs[k].head = WRONG_END if is_inner and name != way else END
    forks.first_fork[runs] = count
    return runs


@helper
def _number_tails(packed: Packed, forks: Forks, fork: np.uint64) -> None:
    first = stop = np.uint64(forks.first_state[fork])
    for k in range(packed.first_arc[fork], packed.first_arc[fork + _ONE]):
        name, state = packed.labels[k].tail, first
        forks.names[stop] = name
        while forks.names[state] != name:
            state += _ONE
        forks.arcs[k].tail, stop = state, stop + np.uint64(state == stop)
    forks.first_state[fork + _ONE] = stop


@helper
def _state_named(forks: Forks, fork: np.uint64, name: int) -> np.uint32:
    found = np.uint32(DEAD_END)
    for state in range(forks.first_state[fork], forks.first_state[fork + _ONE]):
        found = np.uint32(state) if forks.names[state] == name else found
    return found
