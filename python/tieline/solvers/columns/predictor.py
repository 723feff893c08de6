"""Finds roughly the right prices without a master, whose duals swing wildly until it is well fed.

This is proximal ascent on the Lagrangian dual. The units answer the present prices. The coupling
rows then clear against that answer plus a virtual supply curve through the present prices, which
stands in for how the units would react, and its duals are the next prices. A row's curve gets
flatter when its price turns round, and steeper when it does not.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.fleet import Fleet, Masks, Schedules, sum_by_group
from tieline.solvers.columns.separable import Simplex
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.money import money_unit

# The steps of the virtual supply curve, either side of the present price, in typical prices.
_STEPS = 1e-3 * 2.5 ** np.arange(9)
_FLATTER, _STEEPER = 1.6, 0.9
_FIRST_ELASTICITY = 0.5


def predict(
    fleet: Fleet, masks: Masks, coupling: Coupling, simplex: Simplex, typical_price: float
) -> Iterator[Schedules]:
    """Move the coupling's duals towards the optimum, and yield the units' answer to each."""
    buses = len(coupling.problem.load_share)
    steps = typical_price * np.concatenate([-_STEPS[::-1], [0], _STEPS])
    offsets, widths = (steps[1:] + steps[:-1]) / 2, np.diff(steps)
    size_mw = max(float(np.abs(coupling.problem.demand_mw).mean()), fleet.range_mw.max(), 1)
    first_mw_per_price = _FIRST_ELASTICITY * size_mw / typical_price
    mw_per_price = last_move = np.zeros(0)
    cutoffs = np.full(len(fleet.bus), np.inf)
    while True:
        prices = coupling.prices(coupling.vertex.duals)
        answer, _ = cheapest_schedules(fleet, prices, masks, cutoffs)
        yield answer

        output_mw = sum_by_group(answer.output_mw, fleet.bus, buses)
        coupling.watch_overloads(output_mw)
        rows, start = coupling.unit_rows, coupling.vertex
        new = (0, len(rows) - len(last_move))
        mw_per_price = np.pad(mw_per_price, new, constant_values=first_mw_per_price)
        programme = coupling.programme(output_mw, answer.reserve_mw.sum(axis=0))
        # Levels enter their rows negatively, so a level's slope is minus the row's dual.
        curves = programme.curves.widened(
            programme.slacks[rows],
            np.outer(mw_per_price, widths),
            offsets - start.duals[rows, None],
            below=mw_per_price * steps[-1],
        )
        optimum = simplex.solve(
            replace(programme, curves=curves), start.basic, start.duals, money_unit(typical_price)
        )
        coupling.vertex = replace(optimum, duals=coupling.admissible(optimum.duals))
        move = (coupling.vertex.duals - start.duals)[rows]
        mw_per_price *= np.where(move * np.pad(last_move, new) < 0, _FLATTER, _STEEPER)
        last_move = move
