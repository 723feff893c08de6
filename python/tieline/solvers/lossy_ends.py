"""The losses at an area's ends of its ties, as part of a linear programme."""

from collections.abc import Sequence

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.losses import HULL_SLACK_MW, loss_shares, on_planned_side
from tieline.solvers.problem import TieEnd
from tieline.solvers.program import Optimum, Program
from tieline.solvers.relaxation import Terms


class LossyEnds:
    """An export is what goes out less what comes in, and both are taxed.

    `is_outward`, [lossy tie, period], shares a tie between the two. Where it is 0 or 1 the loss is
    exact, and in between it gives the convex hull.
    """

    def __init__(
        self, builder: Builder, ties: Sequence[TieEnd], exports: Ints, balances: Ints
    ) -> None:
        self._exports, self._shares = exports, loss_shares(ties)
        self._lossy = lossy = np.flatnonzero(self._shares)
        shape = exports[lossy].shape
        ties = [tie for tie in ties if tie.loss_share]
        limits_mw = [[tie.maximum_mw for tie in ties], [-tie.minimum_mw for tie in ties]]
        self._most_mw = most_mw = np.reshape(limits_mw, (2, *shape)).clip(min=0) + HULL_SLACK_MW
        self._ways = ways = builder.variables(most_mw.shape, upper=most_mw)
        self.is_outward = builder.variables(shape, upper=1)
        builder.add(balances[[tie.bus for tie in ties]], ways, -self._shares[lossy])

        self._sums = builder.rows(shape, 0, 0)
        builder.add(self._sums, ways[0])
        builder.add(self._sums, np.array([ways[1], exports[lossy]]), -1)
        shared = builder.rows(most_mw.shape, upper=[0 * most_mw[0], most_mw[1]])
        builder.add(shared, ways)
        builder.add(shared, self.is_outward, [-most_mw[0], most_mw[1]])

    def add_to(self, builder: Builder, rows: Ints) -> None:
        """Add the losses at all these ends to one row for each period."""
        builder.add(rows, self._ways, self._shares[self._lossy])

    def direct(self, program: Program, directions: Floats | None) -> None:
        """Apply directions as in Terms, in place of any earlier ones."""
        signs = np.zeros(self._sums.shape) if directions is None else directions[self._lossy]
        program.set_bounds(self._ways, 0, self._most_mw * [signs >= 0, signs <= 0])

    def burnt_mw(self, values: Floats) -> Floats | None:
        if not len(self._lossy):
            return None
        both_ways_mw = np.zeros(self._exports.shape)
        both_ways_mw[self._lossy] = values[self._ways].min(axis=0)
        return 2 * self._shares * both_ways_mw

    def marginal_cost(self, bus_prices: Floats, optimum: Optimum, terms: Terms) -> Floats:
        """Both tables are [tie, period]."""
        of_loss, most = np.zeros_like(bus_prices), self._shares * np.abs(bus_prices)
        of_loss[self._lossy] = optimum.duals[self._sums]
        costs = bus_prices + of_loss.clip(-most, most)  # less any direction's rent
        exports_mw = optimum.values[self._exports]
        return on_planned_side(costs, bus_prices, self._shares, exports_mw, terms)
