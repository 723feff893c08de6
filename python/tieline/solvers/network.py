"""DC power flow as line flows that obey Kirchhoff's two laws.

There are no voltage angles: a line's limit is a variable's bound, and the voltage law takes one
row for each independent cycle. This is the "Kirchhoff" form of Hörsch, Ronellenfitsch, Witthaut
and Brown, Linear optimal power flow using cycle flows, 2018, doi:10.1016/j.epsr.2017.12.034.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from tieline.common.arrays import Ints
from tieline.solvers.builder import Builder
from tieline.solvers.problem import Line

Path = dict[int, int]
"""Lines by index: 1 for one that is walked from `from_bus` to `to_bus`, -1 for the other way."""


def add_network(builder: Builder, lines: Sequence[Line], balances: Ints) -> Ints:
    """Let power move between the buses whose balance rows are `balances`, [bus, period].

    Return the variables of the flows, [line, period].
    """
    if not lines:
        return balances[:0]
    periods = balances.shape[1]
    limits_mw = np.array([line.limit_mw for line in lines])
    flows = builder.variables((len(lines), periods), -limits_mw, limits_mw)
    builder.add(balances[[line.from_bus for line in lines]], flows, -1)
    builder.add(balances[[line.to_bus for line in lines]], flows)

    for cycle in _cycles(lines):
        drops = np.array([sign * lines[index].reactance for index, sign in cycle.items()])
        drops /= np.abs(drops).max()
        builder.add(builder.rows(periods, 0, 0), flows[list(cycle)], drops[:, None])
    return flows


def _cycles(lines: Sequence[Line]) -> Iterator[Path]:
    """Yield the cycle that each line outside a spanning tree closes."""
    path_to = spanning_tree(lines)
    for index, line in enumerate(lines):
        walk = Counter(path_to[line.from_bus])
        walk[index] += 1
        walk.subtract(path_to[line.to_bus])
        if cycle := {member: sign for member, sign in walk.items() if sign}:
            yield cycle


def spanning_tree(lines: Sequence[Line]) -> dict[int, Path]:
    """Return a path from bus 0 to every bus. Searching breadth first keeps the cycles short."""
    exits = defaultdict(list)
    for index, line in enumerate(lines):
        exits[line.from_bus].append((line.to_bus, index, 1))
        exits[line.to_bus].append((line.from_bus, index, -1))

    path_to: dict[int, Path] = {0: {}}
    queue = [0]
    for bus in queue:
        for neighbour, index, sign in exits[bus]:
            if neighbour not in path_to:
                path_to[neighbour] = path_to[bus] | {index: sign}
                queue.append(neighbour)
    return path_to
