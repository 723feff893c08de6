"""The costs of a model whose objective is only a total, as GAMS writes every one."""

import numpy as np

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Floats


def direct_costs(named: NamedMatrix) -> Floats:
    """Move each total's cost to the variables that it adds up, so that every cost has a period.

    A total has no period, and is in just one equation besides those that lead to it.
    """
    matrix, costs = named.matrix, named.matrix.costs.copy()
    has_period = np.zeros(len(costs), bool)
    has_period[[v for series in named.numbered.values() for v in series.values()]] = True
    if costs[has_period].any():
        return costs
    columns, is_unused = matrix.rows.tocsc(), matrix.row_lower == matrix.row_upper
    totals = np.flatnonzero(costs).tolist()
    while totals:
        rows, _ = columns[:, [total := totals.pop(0)]].nonzero()
        if len(rows := rows[is_unused[rows]]) == 1:
            terms, is_unused[rows] = matrix.rows[rows].toarray()[0], False
            costs -= costs[total] * (terms / terms[total])
            totals += np.flatnonzero(terms * costs * ~has_period).tolist()
    return costs
