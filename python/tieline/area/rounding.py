"""From fractional commitments to whole ones in a few solves, where there is little to lose."""

import os

import numpy as np

from tieline.area.dive import Diver, Node
from tieline.area.stretch import fractional
from tieline.arrays import Bools, Floats, Ints
from tieline.solvers.relaxation import ImpossibleFixingsError

def knob(name: str, value: float) -> float:
    return float(os.environ.get('K_' + name, value))


# A step that costs more than this share of the area's cost is taken again in smaller ones.
TOLERATED_SHARE = knob("tolr", 2e-4)
# How far a fraction is moved toward the base version's commitment before it is rounded.
LEANING = knob("lean", 0)


class Rounder:
    """Rounds many units in each solve, leaning toward what they were to do in the base version."""

    def __init__(self, diver: Diver, base_on: Floats) -> None:
        self._diver, self._base_on = diver, base_on
        self._tolerated = TOLERATED_SHARE
        self._leaning = LEANING * (2 * base_on - 1)

    def advance(self, node: Node, share: float) -> Node:
        """Round the given share of the fractional units, the largest first."""
        if knob("rins", 0):
            sizes = self._diver.sizes_mw
            agreed = np.abs(node.solution.on - self._base_on) < 1e-6
            agreed &= (sizes >= np.quantile(sizes, 1 - knob("rins", 0)))[:, None]
            node = Node(node.objective, np.where(agreed, self._base_on, node.fixings).astype(np.int8), node.solution)
        if share < 1:
            units = self._fractional_units(node)
            return self._step(node, units[: int(np.ceil(share * len(units)))])
        while not node.whole:
            node = self._step(node, self._fractional_units(node))
            # Left free, small units would go on taking over each other's fractions for ever.
            node = self._try(node, np.ones(node.fixings.shape, bool), knob("tolend", 0.2)) or node
        return node

    def _fractional_units(self, node: Node) -> Ints:
        units = np.flatnonzero(fractional(node.solution.on).any(axis=1))
        return units[np.argsort(-self._diver.sizes_mw[units], kind="stable")]

    def _step(self, node: Node, units: Ints) -> Node:
        """Round the units together or, if that is dear, dive for half of what is undecided."""
        chosen = fractional(node.solution.on)
        chosen &= np.isin(np.arange(len(chosen)), units)[:, None]
        if rounded := self._try(node, chosen, 1):
            return rounded
        self._tolerated *= knob("esc", 1.3)
        return self._diver.step(node)

    def _try(self, node: Node, chosen: Bools, tolerance: float) -> Node | None:
        if node.whole:
            return node
        on = node.solution.on + self._leaning > 0.5
        try:
            rounded = self._diver.solve(np.where(chosen, on, node.fixings).astype(np.int8))
        except ImpossibleFixingsError:
            knob("dbg", 0) and print("impossible", len(on), tolerance)
            return None
        knob("dbg",0)==len(on) and print(tolerance, (chosen&fractional(node.solution.on)).any(1).sum(), f'{(rounded.objective-node.objective)/node.solution.cost:.1e}', rounded.solution.shortfall_mw.sum().round(1), round(__import__('time').process_time(),2), self._diver.solves, flush=True)
        rise = rounded.objective - node.objective
        return rounded if rise <= tolerance * self._tolerated * abs(node.solution.cost) else None
