"""The coordinator's terms and the price of shortfall, as part of a linear programme.

The squares are interpolated between breakpoints that double away from the target: fine where
agreement is decided, and at most an eighth too high beyond the first. New terms change only costs
and right-hand sides, so the basis stays warm.
"""

import numpy as np
from numpy.typing import ArrayLike

from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.program import Program
from tieline.solvers.relaxation import Terms
from tieline.solvers.system import System

FIRST_BREAKPOINT_MW = 0.004  # ADMM cannot settle much finer than this
_MOST_STEPS = 10  # in terms that have steps


class Penalty:
    """Adds to a System all that Terms put a price on. Call `apply` before the first solve."""

    def __init__(self, builder: Builder, system: System) -> None:
        self.exports = exports = np.vstack([system.exports, system.market_flows])
        self._has_own_prices = typical_price(system.problem.units) is not None

        ranges_mw = [tie.maximum_mw.max() - tie.minimum_mw.min() for tie in system.problem.ties]
        net_mw = sum(ranges_mw)
        ranges_mw += [net_mw] * len(system.market_flows)
        self._ties = [
            _Deviation(builder, exports[[index]], range_mw)
            for index, range_mw in enumerate(ranges_mw)
        ]
        self._net = _Deviation(builder, system.exports, net_mw)
        self._real_ties = len(system.exports)

        missing, surplus = builder.variables((2, *system.balances.shape))
        missing_reserve = builder.variables(system.reserves.shape)
        builder.add(system.balances, missing)
        builder.add(system.balances, surplus, -1)
        builder.add(system.reserves, missing_reserve)
        self._shortfalls = np.vstack([missing, surplus, missing_reserve])

    def apply(self, program: Program, terms: Terms) -> None:
        """Replace the terms in `program`."""
        if not self._has_own_prices:
            program.set_money_unit(money_unit(terms.price_without_costs()))
        program.set_costs(self._shortfalls, terms.shortfall_price)
        program.set_costs(self.exports, terms.multipliers)
        for index, tie in enumerate(self._ties):
            tie.apply(
                program, terms.targets_mw[index], terms.tie_weights[index], terms.pin_prices[index]
            )
            if terms.step_edges_mw is not None and terms.step_slopes is not None:
                edges_mw = terms.step_edges_mw[index].T - terms.targets_mw[index]
                tie.apply_steps(program, edges_mw, terms.step_slopes[index].T)
        net_mw = terms.targets_mw[: self._real_ties].sum(axis=0)
        self._net.apply(program, net_mw, terms.net_weights, pin_price=0)

    def shortfall_mw(self, values: Floats) -> Floats:
        """Return all imbalance and missing reserve, [period]."""
        return np.asarray(np.maximum(values[self._shortfalls], 0).sum(axis=0))


class _Deviation:
    """How far a sum of exports is from its target in each period, in segments either way."""

    def __init__(self, builder: Builder, exports: Ints, range_mw: float) -> None:
        doublings = np.ceil(np.log2(max(range_mw / FIRST_BREAKPOINT_MW, 2**_MOST_STEPS)))
        breakpoints_mw = np.append(0, FIRST_BREAKPOINT_MW * 2 ** np.arange(doublings + 1))
        self._midpoints_mw = (breakpoints_mw[:-1] + breakpoints_mw[1:])[:, None] / 2
        widths_mw = np.diff(breakpoints_mw)[:, None]
        widths_mw[-1] = np.inf  # so that no target, however far, makes the programme infeasible

        periods = exports.shape[1]
        self._segments = builder.variables((2, len(widths_mw), periods), upper=widths_mw)
        above, below = self._segments
        self._rows = builder.rows(periods, 0, 0)
        builder.add(self._rows, exports)
        builder.add(self._rows, above, -1)
        builder.add(self._rows, below)

    def apply(
        self, program: Program, target_mw: ArrayLike, weights: Floats, pin_price: float | Floats
    ) -> None:
        program.set_row_bounds(self._rows, target_mw, target_mw)
        program.set_costs(self._segments, weights * self._midpoints_mw + pin_price)

    def apply_steps(self, program: Program, edges_mw: Floats, slopes: Floats) -> None:
        """Turn the segments into steps for good. Edges are [edge, period], from the target."""
        widths_mw = np.abs(np.diff([edges_mw.clip(min=0), edges_mw.clip(max=0)], axis=1))
        steps, unused = np.split(self._segments, [len(slopes)], axis=1)
        program.set_bounds(unused, 0, 0)
        program.set_bounds(steps, 0, widths_mw)
        program.set_costs(steps, [slopes, -slopes])
