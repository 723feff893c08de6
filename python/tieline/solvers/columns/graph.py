"""The graph of the arcs found so far, whose paths include every splice of known schedules.

A *bottleneck* is a state that all of a unit's known schedules pass through. Between two of them
lies a *block*, within which the master chooses independently of the other blocks. A *chain* is a
run of arcs with no way in or out, and needs only one column.

Arcs are marked basic as if each had a column and each state a row. A chain is then basic if all
its arcs are, and otherwise has just one that is not.
"""

from functools import cached_property

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.arcs import Arcs
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.groups import begins_group, sum_by_index
from tieline.solvers.columns.sparse import Block

_SAME_MW = 1e-7


class Graph:
    """Arcs, with their states renumbered from 0 as nodes. Every node but the last has an exit.

    Cells may be left out between bottlenecks: a block then ends where the next one begins.
    """

    def __init__(self, arcs: Arcs) -> None:
        self.arcs = arcs
        is_first_exit = begins_group(arcs.tail)
        self._first_exit = np.flatnonzero(is_first_exit)
        self.nodes = len(self._first_exit)
        self.tail = np.cumsum(is_first_exit) - 1
        self.head = np.searchsorted(arcs.tail[self._first_exit], arcs.head)
        changes_cell = np.append(begins_group(arcs.cell[self._first_exit]), True)
        self.is_bottleneck = np.append(changes_cell[:-1] & changes_cell[1:], True)
        self._exits = np.bincount(self.tail, minlength=self.nodes + 1)

    @cached_property
    def chain(self) -> Ints:
        """Each arc's chain, numbered in order of their first arcs."""
        entries = np.bincount(self.head, minlength=self.nodes + 1)
        is_junction = (entries != 1) | (self._exits != 1) | self.is_bottleneck
        chain = np.empty_like(self.tail)
        _follow_chains(self.tail, self.head, is_junction, np.empty_like(entries), chain)
        return chain

    @cached_property
    def first_arcs(self) -> Ints:
        """Each chain's first arc."""
        return np.flatnonzero(begins_group(np.maximum.accumulate(self.chain)))

    def sum_along(self, of_arcs: Floats | Bools) -> Floats:
        """Return each chain's total."""
        return sum_by_index(self.chain, of_arcs, len(self.first_arcs))

    def conservation(self) -> tuple[Block, Floats, Ints]:
        """Return a row for each node at which chains begin, its right-hand side and first chain.

        What leaves a node is what enters it, or simply 1 at a bottleneck.
        """
        chains = np.arange(len(self.first_arcs))
        tail, head = self.tail[self.first_arcs], np.zeros_like(chains)
        np.maximum.at(head, self.chain, self.head)
        is_first = begins_group(tail)
        nodes, inner = tail[is_first], chains[~self.is_bottleneck[head]]
        rows = Block(
            np.append(np.cumsum(is_first) - 1, np.searchsorted(nodes, head[inner])),
            np.append(chains, inner),
            np.repeat([1.0, -1.0], [len(chains), len(inner)]),
        )
        return rows, self.is_bottleneck[nodes].astype(np.float64), chains[is_first]

    def best_exits(self, values: Floats) -> Bools:
        """Mark, for each node, the arc that begins the least valued path to the next bottleneck."""
        best, rest = self._first_exit.copy(), np.full(self.nodes, np.inf)
        _find_best_exits(self.tail, self.head, self.is_bottleneck, values, rest, best)
        is_best = np.zeros(len(values), np.bool_)
        is_best[best] = True
        return is_best

    def in_mixed_block(self) -> Bools:
        """Mark the arcs of blocks with more basic arcs than a tree has. Only those affect duals."""
        block = np.cumsum(self.is_bottleneck[:-1]) - 1
        nodes, of_arc = np.bincount(block), block[self.tail]
        is_mixed = sum_by_index(of_arc, self.arcs.basic, len(nodes)) > nodes
        return np.asarray(is_mixed[of_arc])

    def is_only_way(self) -> Bools:
        """Mark the arcs that are a block by themselves."""
        is_alone = self.is_bottleneck & (self._exits == 1)
        return np.asarray(is_alone[self.tail] & self.is_bottleneck[self.head])

    def survivors(self, stale: Bools, basic: Bools) -> Bools:
        """Mark all but the stale arcs, none basic or a node's only exit, and those they cut off."""
        kept = ~stale
        # To drop a node with a second basic exit would leave the basis one short.
        reached = self.is_bottleneck | (sum_by_index(self.tail, basic, self.nodes + 1) > 1)
        _keep_reachable(self.tail, self.head, reached, kept)
        return kept


def merge(arcs: Arcs, offered: Arcs) -> Arcs:
    """Add the offered arcs that are new. One from a new state is basic, which changes no dual."""
    first, stop = (np.searchsorted(arcs.tail, offered.tail, side) for side in ("left", "right"))
    is_new = ~find_known(arcs, offered, first, stop)
    if not is_new.any():
        return arcs
    new = offered._replace(basic=first == stop).take(np.flatnonzero(is_new))
    known = len(arcs.tail)
    order = np.insert(np.arange(known), stop[is_new], known + np.arange(len(new.tail)))
    return arcs.join(new).take(order)


def find_known(arcs: Arcs, offered: Arcs, first: Ints, stop: Ints) -> Bools:
    """Mark each offered arc that equals one of `arcs` from its `first` up to its `stop`."""
    is_known = np.zeros(len(first), np.bool_)
    _find_known(arcs, offered, first, stop, is_known)
    return is_known


@compiled
def _find_known(arcs: Arcs, offered: Arcs, first: Ints, stop: Ints, is_known: Bools) -> None:
    for offer in range(len(is_known)):
        for arc in range(first[offer], stop[offer]):
            is_known[offer] |= (
                arcs.tail[arc] == offered.tail[offer]
                and arcs.head[arc] == offered.head[offer]
                and arcs.on[arc] == offered.on[offer]
                and abs(arcs.output_mw[arc] - offered.output_mw[offer]) < _SAME_MW
            )


@compiled
def _follow_chains(tail: Ints, head: Ints, is_junction: Bools, entering: Ints, chain: Ints) -> None:
    chains = 0
    for arc in range(len(tail)):
        if is_junction[tail[arc]]:
            chain[arc] = chains
            chains += 1
        else:
            chain[arc] = entering[tail[arc]]
        entering[head[arc]] = chain[arc]


@compiled
def _find_best_exits(
    tail: Ints, head: Ints, is_bottleneck: Bools, values: Floats, rest: Floats, best: Ints
) -> None:
    for arc in range(len(tail) - 1, -1, -1):
        value = values[arc] + (0.0 if is_bottleneck[head[arc]] else rest[head[arc]])
        if value < rest[tail[arc]]:
            rest[tail[arc]], best[tail[arc]] = value, arc


@compiled
def _keep_reachable(tail: Ints, head: Ints, reached: Bools, kept: Bools) -> None:
    for arc in range(len(tail)):
        kept[arc] &= reached[tail[arc]]
        reached[head[arc]] |= kept[arc]
