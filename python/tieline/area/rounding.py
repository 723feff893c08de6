"""From fractional commitments to whole ones in a few solves, where there is little to lose."""

import numpy as np

from tieline.area.dive import Diver, Node
from tieline.area.stretch import fractional, stretches
from tieline.solvers.relaxation import OFF, ON

# A step that costs more than this share of the area's cost is taken again in smaller ones.
TOLERATED_SHARE = 1e-4


def round_off(diver: Diver, node: Node, share: float) -> Node:
    """Round the given share of the fractional units, the largest first, many in each solve."""
    units = _fractional_units(diver, node)
    if share < 1:
        return _round_some(diver, node, units[: int(np.ceil(share * len(units)))])
    while not node.whole:
        node = _round_some(diver, node, _fractional_units(diver, node))
    return node


def _fractional_units(diver: Diver, node: Node) -> list[int]:
    units = np.flatnonzero(fractional(node.solution.on).any(axis=1))
    return sorted(units.tolist(), key=lambda unit: -diver.sizes_mw[unit])


def _round_some(diver: Diver, node: Node, units: list[int]) -> Node:
    """Round the units together or, if that is dear, the first half of them, and so on."""
    on = node.solution.on
    cutoff = node.objective + TOLERATED_SHARE * abs(node.solution.cost)
    while units:
        chosen = fractional(on) & np.isin(np.arange(len(on)), units)[:, None]
        choices = [(s, ON if s.fraction >= 0.5 else OFF) for s in stretches(on, chosen)]
        rounded = diver.fix(node.fixings, choices)
        if rounded and rounded.objective <= cutoff:
            return rounded
        units = units[: len(units) // 2]
    return diver.advance(node, 0)
