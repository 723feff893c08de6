"""The costs of a model whose objective has totals, as GAMS writes every one."""

import numpy as np

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Floats


def direct_costs(named: NamedMatrix) -> Floats:
    """Move each total's cost to the variables that it adds up, so that every cost has a period.

    A total has no period, and is in just one equation besides those that lead to it. So is a priced
    slack, but its terms cancel, which they no longer do once some periods' costs are left out.
    """
    matrix, costs = named.matrix, named.matrix.costs.copy()
    has_period = np.zeros(len(costs), bool)
    has_period[[v for series in named.numbered.values() for v in series.values()]] = True
    if not (totals := np.flatnonzero(costs * ~has_period).tolist()):
        return costs
    columns, is_unused = matrix.rows.tocsc(), matrix.row_lower == matrix.row_upper
    bounds, has_only_totals = matrix.with_fewer_rows(), not costs[has_period].any()
    is_constant = ~has_period & (bounds.lower == bounds.upper)
    while totals:
        rows, _ = columns[:, [total := totals.pop(0)]].nonzero()
        if len(rows := rows[is_unused[rows]]) != 1:
            continue
        terms = matrix.rows[rows].toarray()[0]
        weights, constant = -terms / terms[total], matrix.row_lower[rows[0]] / terms[total]
        weights[total] = 0
        is_free = bounds.lower[total] == -np.inf and not (constant or weights[is_constant].any())
        # Where nothing else has the costs, it is the whole objective or a sum with prices.
        is_money = np.count_nonzero(costs) == 1 or (abs(weights[weights != 0]) != 1).any()
        if is_free or _only_adds(weights, constant, bounds) or (has_only_totals and is_money):
            is_unused[rows] = False
            costs -= costs[total] * (terms / terms[total])
            totals += np.flatnonzero(terms * costs * ~has_period).tolist()
    return costs


def _only_adds(weights: Floats, constant: float, bounds: Matrix) -> bool:
    """Whether no part of a sum can be negative."""
    least = np.where(weights > 0, bounds.lower, -bounds.upper)[weights != 0]
    return bool(least.size and constant >= 0 and (least >= 0).all())
