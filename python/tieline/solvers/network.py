"""DC power flow as line flows that obey Kirchhoff's two laws.

There are no voltage angles: a line's limit is a variable's bound, and the voltage law takes one
row for each independent cycle. This is the "Kirchhoff" form of Hörsch, Ronellenfitsch, Witthaut
and Brown, Linear optimal power flow using cycle flows, 2018, doi:10.1016/j.epsr.2017.12.034.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import compress

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.power_flow import topologies
from tieline.solvers.builder import Builder
from tieline.solvers.problem import Line

Path = dict[int, int]
"""Lines by index: 1 for one that is walked from `from_bus` to `to_bus`, -1 for the other way."""


def in_service(lines: Sequence[Line], periods: int) -> Bools:
    """Return [line, period]."""
    closed = np.ones((len(lines), periods), np.bool_)
    for index, line in enumerate(lines):
        if line.in_service is not None:
            closed[index] = line.in_service
    return closed


def shifts_mw(lines: Sequence[Line], periods: int) -> Floats:
    """Return [line, period]."""
    shifted_mw = np.zeros((len(lines), periods))
    for index, line in enumerate(lines):
        if line.shift_mw is not None:
            shifted_mw[index] = line.shift_mw
    return shifted_mw


def add_network(
    builder: Builder, lines: Sequence[Line], balances: Ints, *, limited: bool = True
) -> Ints:
    """Let power move between the buses whose balance rows are `balances`, [bus, period].

    Return the variables of the flows, [line, period].
    """
    if not lines:
        return balances[:0]
    closed = in_service(lines, balances.shape[1])
    limits_mw = np.where(closed, [line.limit_mw for line in lines] if limited else np.inf, 0)
    flows = builder.variables(closed.shape, -limits_mw, limits_mw)
    builder.add(balances[[line.from_bus for line in lines]], flows, -1)
    builder.add(balances[[line.to_bus for line in lines]], flows)

    shifted_mw = shifts_mw(lines, balances.shape[1])
    for topology, periods in topologies(closed):
        for cycle in cycles(lines, topology):
            drops = np.array([sign * lines[index].reactance for index, sign in cycle.items()])
            drops /= np.abs(drops).max()
            level = -drops @ shifted_mw[list(cycle)][:, periods]
            rows = builder.rows(len(periods), level, level)
            builder.add(rows, flows[list(cycle)][:, periods], drops[:, None])
    return flows


def cycles(lines: Sequence[Line], closed: Bools) -> Iterator[Path]:
    """Yield the cycle that each line in service, outside a spanning tree, closes."""
    path_to = spanning_tree(lines, closed)
    for index, line in compress(enumerate(lines), closed):
        walk = Counter(path_to[line.from_bus])
        walk[index] += 1
        walk.subtract(path_to[line.to_bus])
        if cycle := {member: sign for member, sign in walk.items() if sign}:
            yield cycle


def spanning_tree(lines: Sequence[Line], closed: Bools) -> dict[int, Path]:
    """Return a path from bus 0 to every bus. Searching breadth first keeps the cycles short."""
    exits = defaultdict(list)
    for index, line in compress(enumerate(lines), closed):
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
