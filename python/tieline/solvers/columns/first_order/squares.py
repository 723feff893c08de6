"""The coordinator's weights, as the true squares that a first-order method can take.

A simplex needs each as some fifty straight segments, which take longer to build and to walk than
all the rest of a call.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.curves import Curves
from tieline.solvers.relaxation import Terms


class Squares(NamedTuple):
    """Each of some variables costs weight * (value - target)**2 / 2, beyond its curve."""

    variable: Ints
    weight: Floats  # positive
    target: Floats

    @staticmethod
    def of(*parts: tuple[int, Floats, Floats]) -> "Squares":
        """Each part has its first variable, and then tables of weights and of targets."""
        variable = np.concatenate([first + np.arange(table.size) for first, table, _ in parts])
        weight, target = np.hstack([[weights.ravel(), mw.ravel()] for _, weights, mw in parts])
        return Squares(variable[weight > 0], weight[weight > 0], target[weight > 0])

    def spread(self, variables: int) -> Floats:
        """Return [(weight, target), variable], for all variables."""
        table = np.zeros((2, variables))
        table[:, self.variable] = self.weight, self.target
        return table

    def cost(self, values: Floats) -> float:
        return float(self.weight @ (values[self.variable] - self.target) ** 2) / 2

    def best_response(self, curves: Curves, prices: Floats) -> Floats:
        """Return the values that minimise both costs, less price times value."""
        values, (weight, target) = curves.best_response(prices), self.spread(len(prices))
        segment = np.flatnonzero(weight[curves.variable])
        owner, start = curves.variable[segment], curves.start[segment]
        wanted = target[owner] + (prices[owner] - curves.slope[segment]) / weight[owner]
        filled = np.bincount(owner, wanted.clip(start, curves.end[segment]) - start, len(prices))
        values[self.variable] = (curves.start[curves.first] + filled)[self.variable]
        return values


def without_weights(terms: Terms) -> Terms:
    return replace(terms, tie_weights=0 * terms.tie_weights, net_weights=0 * terms.net_weights)
