"""The cells in which a unit has several arcs, packed side by side.

Only there can flow move, and they are a few in a hundred. Packed, they stay in the processor's
cache through all the sweeps of a pass, and each arc knows its states by number.
"""

from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.flows import Flows
from tieline.solvers.columns.sparse import Indices

# The first states: where a run ends, where it ends off the unit's only way, and a dead end in it.
END, WRONG_END, DEAD_END, _FIRST_STATE = range(4)
_ARC = np.dtype(
    [(name, np.float64) for name in ("output_mw", "reserve_mw", "cost", "flow")]
    + [("tail", np.uint32), ("head", np.uint32)]
)
_STATE = np.dtype(
    [("least", np.float64), ("most", np.float64), ("cheapest", np.uint32), ("dearest", np.uint32)]
)


class Forks(NamedTuple):
    """A *run* is one unit's consecutive forks. Each list of firsts has one more at its end."""

    first_fork: Ints  # [run]
    first_state: Ints  # [fork]: of those from which its arcs leave
    first_arc: Indices
    place: Indices  # in a flat [site, period]
    period: Indices
    arcs: NDArray[Any]
    is_relieved: Bools  # [arc]: whether it has lost flow in this sweep
    states: NDArray[Any]  # the values of the paths to the run's end, and their first arcs
    names: Ints  # [state]: its number in `Flows`

    @classmethod
    def of(cls, flows: Flows, bus: Ints) -> Self:
        count, arcs = _count(flows.counts.ravel())
        by_fork = *np.empty((2, count + 1), np.int64), *np.empty((3, count + 1), np.uint32)
        states = np.empty(_FIRST_STATE + arcs, _STATE)
        states[:_FIRST_STATE] = [(0, 0, 0, 0), (np.inf, 0, 0, 0), (np.inf, -np.inf, 0, 0)]
        by_arc = np.empty(arcs, _ARC), np.empty(arcs, np.bool_)
        forks = cls._make([*by_fork, *by_arc, states, np.empty(len(states), np.int64)])
        return forks._replace(first_fork=forks.first_fork[: _pack(flows, bus, forks) + 1])

    def give_back(self, flows: Flows) -> None:
        """Put the arcs' flows where they came from."""
        _unpack(self, flows)


@compiled
def _count(counts: NDArray[np.int8]) -> tuple[int, int]:
    forks = arcs = 0
    for cell in range(len(counts)):
        forks, arcs = forks + (counts[cell] > 1), arcs + (counts[cell] > 1) * counts[cell]
    return forks, arcs


@compiled
def _pack(flows: Flows, bus: Ints, forks: Forks) -> int:
    """Return the number of runs."""
    runs, fork, periods = 0, 0, flows.counts.shape[1]
    forks.first_arc[0], forks.first_state[0] = 0, _FIRST_STATE
    for u, count in enumerate(flows.counts):
        for t in range(periods if _has_forks(count) else 0):
            if count[t] > 1:
                forks.place[fork], forks.period[fork] = bus[u] * periods + t, t
                _pack_arcs(flows.arcs[u], count, t, forks, fork)
                if t > 0 and count[t - 1] > 1:
                    _join(flows.arcs[u], t - 1, forks, fork - 1)
                else:
                    forks.first_fork[runs], runs = fork, runs + 1
                fork += 1
    forks.first_fork[runs] = fork
    return runs


@helper
def _has_forks(count: NDArray[np.int8]) -> bool:
    most = np.int8(0)
    for t in range(len(count)):
        most = max(most, count[t])
    return bool(most > 1)


@helper
def _pack_arcs(
    arcs: NDArray[Any], count: NDArray[np.int8], t: int, forks: Forks, fork: int
) -> None:
    """Their heads are right if the run ends here."""
    first = states = forks.first_state[fork]
    is_last = t + 1 < len(count) and count[t + 1] == 1
    for k in range(count[t]):
        arc, packed, state = arcs[k, t], forks.arcs[forks.first_arc[fork] + k], first
        packed.output_mw, packed.reserve_mw = arc.output_mw, arc.reserve_mw
        packed.cost, packed.flow, forks.names[states] = arc.cost, arc.flow, arc.tail
        while forks.names[state] != arc.tail:
            state += 1
        packed.tail, states = state, states + (state == states)
        packed.head = WRONG_END if is_last and arc.head != arcs[0, t + 1].tail else END
    forks.first_arc[fork + 1], forks.first_state[fork + 1] = (
        forks.first_arc[fork] + count[t],
        states,
    )


@helper
def _join(arcs: NDArray[Any], t: int, forks: Forks, fork: int) -> None:
    """Lead a fork's arcs to the states of the next."""
    first = np.int64(forks.first_arc[fork])
    for k in range(forks.first_arc[fork + 1] - first):
        head = DEAD_END
        for state in range(forks.first_state[fork + 1], forks.first_state[fork + 2]):
            head = state if forks.names[state] == arcs[k, t].head else head
        forks.arcs[first + k].head = head


@compiled
def _unpack(forks: Forks, flows: Flows) -> None:
    packed = 0
    for u, count in enumerate(flows.counts):
        for t in range(len(count) if _has_forks(count) else 0):
            for k in range(count[t] if count[t] > 1 else 0):
                flows.arcs[u, k, t].flow, packed = forks.arcs[packed].flow, packed + 1
