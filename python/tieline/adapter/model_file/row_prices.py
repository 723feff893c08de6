"""The duals of a model's rows at a published plan."""

from dataclasses import replace

import numpy as np

from tieline.adapter.matrix import ABSENT, Matrix
from tieline.area.engines.appraisal import REACH_MW
from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.money import money_unit
from tieline.solvers.program import Program

_NOISE_IN_PRICES = 1e-7


def as_planned(matrix: Matrix, values: Floats, tolerances: Floats) -> Matrix:
    """A stored file may not say what its plan took over from the day before. The plan shows it."""
    is_moved = (values < matrix.lower - tolerances) | (values > matrix.upper + tolerances)
    lower, upper = (np.where(is_moved, values, x) for x in (matrix.lower, matrix.upper))
    sums = matrix.rows @ values
    off = sums - sums.clip(matrix.row_lower, matrix.row_upper)
    off *= abs(off) > abs(matrix.rows) @ tolerances
    limits = {"row_lower": matrix.row_lower + off, "row_upper": matrix.row_upper + off}
    return replace(matrix, lower=lower, upper=upper, **limits)


def row_duals(
    matrix: Matrix, values: Floats, exports: Ints, end_prices: Floats, typical_price: float
) -> Floats:
    """The whole numbers stay, and each export may move a little at its price, if that is known."""
    exports, end_prices = exports[exports != ABSENT], end_prices[exports != ABSENT]
    lower, upper, costs = matrix.lower.copy(), matrix.upper.copy(), matrix.costs.copy()
    reaches_mw = 2 * REACH_MW * np.isfinite(end_prices)
    ends_mw = values[exports] + [-reaches_mw, reaches_mw]
    lower[exports], upper[exports] = ends_mw.clip(lower[exports], upper[exports])
    lower[matrix.integers] = upper[matrix.integers] = values[matrix.integers].round()
    costs[exports] -= np.nan_to_num(end_prices)
    builder, entries = Builder(), matrix.rows.tocoo()
    variables = builder.variables(len(costs), lower, upper, costs)
    rows = builder.rows(len(matrix.row_lower), matrix.row_lower, matrix.row_upper)
    builder.add(rows[entries.row], variables[entries.col], entries.data)
    duals = Program(builder, money_unit(typical_price), presolve=True).solve().duals
    return np.where(np.abs(duals) > _NOISE_IN_PRICES * typical_price, duals, 0)
