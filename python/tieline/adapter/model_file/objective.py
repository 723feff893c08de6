"""The costs of a model whose objective has a total, as GAMS writes every one."""

import numpy as np

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Floats


def direct_costs(named: NamedMatrix) -> Floats:
    """Move each total's cost to the variables that it adds up, so that every cost has a period.

    A total has no period, and is in just one equation besides those that lead to it. Beside other
    costs, that equation must add up several periods with no constant, unlike a budget or a level.
    """
    matrix, costs = named.matrix, named.matrix.costs.copy()
    periods = np.full(len(costs), np.nan)
    for series in named.numbered.values():
        periods[[*series.values()]] = [*series]
    has_period = ~np.isnan(periods)
    is_mixed = costs[has_period].any()
    columns, is_unused = matrix.rows.tocsc(), matrix.row_lower == matrix.row_upper
    totals = np.flatnonzero(costs * ~has_period).tolist()
    while totals:
        rows, _ = columns[:, [total := totals.pop(0)]].nonzero()
        if len(rows := rows[is_unused[rows]]) == 1:
            terms, is_unused[rows] = matrix.rows[rows].toarray()[0], False
            if is_mixed and (
                matrix.row_lower[rows].any() or len({*periods[has_period & (terms != 0)]}) == 1
            ):
                continue
            costs -= costs[total] * (terms / terms[total])
            totals += np.flatnonzero(terms * costs * ~has_period).tolist()
    return costs
