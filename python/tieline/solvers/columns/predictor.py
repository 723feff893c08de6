"""Finds roughly the right prices without a master, whose duals swing wildly until it is well fed.

This is proximal ascent on the Lagrangian dual. The units answer the present prices. The coupling
rows then clear against that answer plus a virtual supply curve through the present prices, which
stands in for how the units would react, and its duals are the next prices. A row's curve gets
flatter when its price turns round, and steeper when it does not.
"""

from dataclasses import replace

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dual_simplex import minimise
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.money import money_unit
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import Terms

# The steps of the virtual supply curve, either side of the present price, in typical prices.
_STEPS = 1e-3 * 2.5 ** np.arange(9)
_FLATTER, _STEEPER = 1.6, 0.9
_FIRST_ELASTICITY = 1.0
_AMPLE = 10  # times the area's size


class Predictor:
    """Moves the duals of a coupling towards the optimum."""

    def __init__(self, coupling: Coupling, typical_price: float) -> None:
        self._coupling, self._price = coupling, typical_price
        problem = coupling.problem
        size_mw = max(1, np.abs(problem.demand_mw).mean(), *(u.maximum_mw for u in problem.units))
        self._ample_mw = _AMPLE * size_mw
        self._first_mw_per_price = _FIRST_ELASTICITY * size_mw / typical_price
        self._mw_per_price = self._last_move = np.zeros(0)

    def step(self, supply_mw: Floats) -> None:
        """Move the duals, given what the units supply at the present ones."""
        coupling, duals = self._coupling, self._coupling.vertex.duals
        new = (0, len(duals) - len(self._last_move))
        mw_per_price = np.pad(self._mw_per_price, new, constant_values=self._first_mw_per_price)
        clear(coupling, supply_mw, mw_per_price, self._price, _STEPS, self._ample_mw)
        move = coupling.vertex.duals - duals
        turned = move * np.pad(self._last_move, new) < 0
        self._mw_per_price = mw_per_price * np.where(turned, _FLATTER, _STEEPER)
        self._last_move = move


def first_prices(problem: AreaProblem, terms: Terms, own_price: float | None) -> Floats:
    """Guess the price in each period. In an intraday run, the ties' are nearly right."""
    if own_price and terms.multipliers.any():
        return np.asarray(-np.median(terms.multipliers[: len(problem.ties)], axis=0))
    return np.full(problem.periods, own_price or 0.0)


def clear(
    coupling: Coupling,
    supply_mw: Floats,
    mw_per_price: Floats,
    typical_price: float,
    steps: Floats,
    ample_mw: float = 0,
) -> Separable:
    """Move the coupling to its optimum, given the units' supply and a virtual supply curve in each
    row that they feed. Return the programme without those curves."""
    rows, start, programme = coupling.unit_rows(), coupling.vertex, coupling.programme(supply_mw)
    open_rows, free = coupling.unheld()
    rest = programme if free.all() else programme.only(open_rows, free, start.values)
    steps = typical_price * np.concatenate([-steps[::-1], [0], steps])
    width_mw = np.outer(mw_per_price[rows], np.diff(steps))
    # Were the curve to run out, the price would leap to that of shortfall, and crawl back.
    width_mw[:, [0, -1]] += ample_mw
    # Levels enter their rows negatively, so a level's slope is minus the row's dual.
    curves = rest.curves.widened(
        rest.slacks[open_rows.cumsum()[rows] - 1],
        width=width_mw,
        slope=(steps[1:] + steps[:-1]) / 2 - start.duals[rows, None],
        below=mw_per_price[rows] * steps[-1] + ample_mw,
    )
    values, basic, duals = start.values.copy(), start.basic.copy(), start.duals.copy()
    prices, money = coupling.variable_prices(duals), money_unit(typical_price)
    end = minimise(replace(rest, curves=curves), basic[free], values[free], prices[free], money)
    values[free], basic[free], duals[open_rows] = end.values, end.basic, end.duals
    coupling.move_to(Vertex(values, basic, duals, end.work))
    return programme
