"""From afar to near the optimum, by an interior-point method, in some 25 steps from anywhere.

Each segment is a variable between two limits. See Mehrotra, SIAM Journal on Optimization 2(4),
1992, doi:10.1137/0802028.
"""

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.newton.hessian import Hessian
from tieline.solvers.columns.newton.programme import Programme
from tieline.solvers.columns.separable import Vertex

# Products of a segment's distance from a limit and that limit's dual, in MW times typical prices.
_FIRST_PRODUCT, _LAST_PRODUCT = 3, 1e-9
_MARGIN_MW = 100.0  # the furthest that a start is moved inside its limits
_NEAR_MW = 1e-2
_MOST_STEPS, _STEP_SHARE = 50, 0.99
_TRUST = 3  # the predictor's products count in full once it goes a third of the way
_ROW_GIVE, _MOST_GIVE = 1e-6, 1e8  # in MW for a typical price
_NO_WIDTH = 1e-7
_SIDES = np.array([[1.0], [-1.0]])  # how the distances from a segment's two limits follow it


def approach(programme: Programme, typical_price: float) -> Vertex:
    path = _Path(programme, programme.start, typical_price)
    for _ in range(_MOST_STEPS):
        if not path.step():
            break
    return Vertex(path.values(), programme.start.basic, path.duals)


class _Path:
    """Tables are [(lower, upper), segment]."""

    def __init__(self, programme: Programme, start: Vertex, typical_price: float) -> None:
        self._programme, self._price, curves = programme, typical_price, programme.curves
        wide = np.flatnonzero(curves.end - curves.start > _NO_WIDTH)
        self._owner, self._slope, self.duals = (
            curves.variable[wide],
            curves.slope[wide],
            start.duals,
        )
        self._lowest, width = curves.start[curves.first], (curves.end - curves.start)[wide]
        # A square's target is a kink, so each segment can bear its own part of the square.
        self._weight = programme.weights[self._owner]
        self._above_target = curves.start[wide] - programme.targets[self._owner]
        filled = (start.values[self._owner] - curves.start[wide]).clip(0, width)
        self._distances = np.array([filled, width - filled])

        product, costs = _FIRST_PRODUCT * typical_price, self._reduced_costs()
        least = np.minimum(product / ((_SIDES * costs).clip(0) + product / _MARGIN_MW), width / 4)
        self._distances = self._distances.clip(least, width - least[::-1])
        rents = product / self._distances
        self._rents = np.maximum(rents, _SIDES * costs + rents[::-1])
        self._hessian = Hessian(programme, _ROW_GIVE / typical_price)

    def values(self) -> Floats:
        return self._lowest + self._by_variable(self._distances[0])

    def step(self) -> bool:
        """Return whether another one is needed."""
        programme, distances, rents = self._programme, self._distances, self._rents
        lack_mw, product = (
            programme.rhs - programme.times(self.values()),
            (distances * rents).mean(),
        )
        if product < _LAST_PRODUCT * self._price and np.abs(lack_mw).max() < _NEAR_MW:
            return False
        costs = self._reduced_costs()
        give = 1 / ((rents / distances).sum(axis=0) + self._weight + self._price / _MOST_GIVE)
        total = self._by_variable(give)

        def direction(goals: Floats) -> tuple[Floats, Floats, Floats, float]:
            moves = give * ((_SIDES * goals / distances).sum(axis=0) - costs)
            rises = self._hessian.solve(total, lack_mw - programme.times(self._by_variable(moves)))
            moves = _SIDES * (moves + give * programme.prices(rises)[self._owner])
            changes = (goals - rents * moves) / distances - rents
            fastest = max((-moves / distances).max(), (-changes / rents).max(), _STEP_SHARE)
            return moves, changes, rises, _STEP_SHARE / fastest

        moves, changes, _, share = direction(0 * rents)
        foreseen = ((distances + share * moves) * (rents + share * changes)).mean()
        goal = product * np.clip((foreseen / product) ** 3, 1e-3, 1)
        moves, changes, rises, share = direction(
            goal - min(_TRUST * share, 1) ** 2 * moves * changes
        )
        if not np.isfinite(rises).all():
            return False
        self._distances, self._rents = distances + share * moves, rents + share * changes
        self.duals = self.duals + share * rises
        return True

    def _reduced_costs(self) -> Floats:
        slope = self._slope + self._weight * (self._above_target + self._distances[0])
        return np.asarray(slope - self._programme.prices(self.duals)[self._owner])

    def _by_variable(self, by_segment: Floats) -> Floats:
        return np.bincount(self._owner, by_segment, len(self._lowest)).astype(float)
