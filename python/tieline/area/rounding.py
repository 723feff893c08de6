"""From fractional commitments to whole ones in a few solves, where there is little to lose."""

import numpy as np

from tieline.area.dive import Diver, Node
from tieline.area.stretch import fractional
from tieline.arrays import Bools, Ints
from tieline.solvers.relaxation import ImpossibleFixingsError

# What rounding many units at once may cost, as a share of the area's cost. The share grows with
# each refusal, which bounds the number of solves.
TOLERATED_SHARE = 2e-4
GROWTH = 1.3
# Fixing every unit leaves none to make up for the rounding, so it must cost less.
FINAL_PART = 0.2


class Rounder:
    """Rounds many units in each solve. A Diver takes more care, and several times as long."""

    def __init__(self, diver: Diver) -> None:
        self._diver = diver
        self._tolerated = TOLERATED_SHARE

    def advance(self, node: Node, share: float) -> Node:
        """Round the given share of the fractional units, the largest first."""
        if share < 1:
            units = self._fractional_units(node)
            return self._step(node, units[: int(np.ceil(share * len(units)))])
        everything = np.ones(node.fixings.shape, bool)
        while not node.whole:
            node = self._step(node, self._fractional_units(node))
            # Left free, small units would take over each other's fractions for hundreds of solves.
            node = self._round(node, everything, FINAL_PART * self._tolerated) or node
        return node

    def _fractional_units(self, node: Node) -> Ints:
        units = np.flatnonzero(fractional(node.solution.on).any(axis=1))
        return units[np.argsort(-self._diver.sizes_mw[units], kind="stable")]

    def _step(self, node: Node, units: Ints) -> Node:
        """Round the units together or, if that is dear, try the largest both ways."""
        chosen = np.zeros(node.fixings.shape, bool)
        chosen[units] = fractional(node.solution.on[units])
        if rounded := self._round(node, chosen, self._tolerated):
            return rounded
        self._tolerated *= GROWTH
        return self._diver.step(node)

    def _round(self, node: Node, chosen: Bools, tolerated: float) -> Node | None:
        if node.whole:
            return node
        fixings = np.where(chosen, node.solution.on > 0.5, node.fixings).astype(np.int8)
        try:
            rounded = self._diver.solve(fixings)
        except ImpossibleFixingsError:
            return None
        rise = rounded.objective - node.objective
        return rounded if rise <= tolerated * abs(node.solution.cost) else None
