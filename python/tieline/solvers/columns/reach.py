"""How far a large area's exports can go in some direction, whatever the cost."""

from dataclasses import replace

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.problem import AreaProblem, Renewable, without_costs

_TYPICAL_PRICE = 0.5  # a direction's largest element is 1
_STRICTNESS, _STRICTNESS_OF_SHORTFALLS = 0.1, 100


def least_exports(problem: AreaProblem, direction: Floats, shortfall_price: float) -> float:
    """Return a proven lower bound on sum(direction * exports).

    A direction mostly concerns a few periods. To drop the rows of the others can only lower the
    bound, hardly ever does, and saves three quarters of the work. See journal/equilibrium.md.
    """
    if direction.any():
        problem = _without_rows(problem, ~np.asarray(direction.any(axis=0)))
    solver = Equilibrium(without_costs(problem), _TYPICAL_PRICE)
    return solver.bound(direction, shortfall_price, _STRICTNESS)


def least_shortfall_mw(
    problem: AreaProblem, shape: tuple[int, ...], shortfall_price: float
) -> float:
    """Return a proven lower bound on what is short whatever the exports, over all periods."""
    solver = Equilibrium(without_costs(problem), _TYPICAL_PRICE)
    bound = solver.bound(np.zeros(shape), shortfall_price, _STRICTNESS_OF_SHORTFALLS)
    return bound / shortfall_price


def _without_rows(problem: AreaProblem, periods: Bools) -> AreaProblem:
    size_mw = sum(unit.maximum_mw for unit in problem.units) + np.abs(problem.demand_mw).max()
    ample_mw = periods * 2.0 * size_mw
    lines = tuple(
        replace(
            line,
            limit_mw=line.limit_mw + ample_mw,
            emergency_limit_mw=line.limit_after_loss_mw + ample_mw,
        )
        for line in problem.lines
    )
    slack = Renewable("slack", problem.units[0].bus, -ample_mw, ample_mw)
    renewables, reserve_mw = (*problem.renewables, slack), problem.reserve_mw * ~periods
    return replace(problem, lines=lines, renewables=renewables, reserve_mw=reserve_mw)
