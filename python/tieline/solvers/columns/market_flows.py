"""An area's market flows as rows, whose levels bear the coordinator's terms."""

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.sources import Sources, penalty_curves
from tieline.solvers.columns.sparse import Block
from tieline.solvers.problem import MarketFlows
from tieline.solvers.relaxation import Terms

_ROUNDING_FACTOR = 1e-10


class MarketFlowRows:
    """One for each market flow and period.

    by_supply   the rows in terms of a flat [bus, period] of the units' output
    by_sources  the rows in terms of the variables of the sources
    """

    def __init__(self, flows: MarketFlows, sources: Sources, periods: int) -> None:
        self._periods = periods
        by_bus, by_tie = (
            np.broadcast_to(np.atleast_3d(each), (*each.shape[:2], periods))
            for each in (flows.by_bus, flows.by_tie)
        )
        by_source = by_bus[:, sources.place[::periods] // periods] * sources.sign[::periods, None]
        by_source[:, : by_tie.shape[1]] += by_tie
        self.by_supply = self._in_each_period(by_bus)
        self.by_sources = self._in_each_period(by_source)
        self.mean_square_factors = (by_bus**2).mean(axis=1).ravel() + 1e-6
        self._largest_factor = max(np.abs(flows.by_bus).max(), np.abs(by_source).max())

    def __len__(self) -> int:
        return len(self.mean_square_factors)

    def curves(self, terms: Terms, ample_mw: float) -> Curves:
        """Return the curves of the levels, from the terms on market flows alone."""
        most_mw = np.full(terms.targets_mw.shape, 1 + self._largest_factor * ample_mw)
        return penalty_curves(
            terms.targets_mw,
            np.array([-most_mw, most_mw]),
            terms.tie_weights,
            terms.pin_price,
            terms.multipliers,
            terms.fineness,
        )

    def _in_each_period(self, factors: Floats) -> Block:
        row, column, now = places = np.nonzero(np.abs(factors) > _ROUNDING_FACTOR)
        return Block(row * self._periods + now, column * self._periods + now, factors[places])
