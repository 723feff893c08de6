"""Finding a store whose level the published plans do not give.

A plan has zeros for whatever its model lacked. That is the truth for a unit's output or commitment,
but a store that is added, comes back or is renamed would be taken for empty.
"""

import numpy as np

from tieline.adapter.matrix import Matrix
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints


def lost_level(
    matrix: Matrix, series: Ints, periods: Ints, start: int, values: Floats, unplanned: Bools
) -> int | None:
    """A past variable that counts as zero, although its own balances say that it is not.

    A level is a continuous variable that an equation carries into the open periods. Its balances
    are the equations of the past that have no other series than that one has. The arrays are by
    variable: `values` is NaN where the past is not known, and `unplanned` marks what no plan has.
    """
    rows, is_past = matrix.rows, periods < start
    is_equation, is_open = matrix.row_lower == matrix.row_upper, abs(rows) @ ~is_past > 0
    is_zero = is_past & (values == 0)
    is_zero[matrix.integers] = False
    is_broken = np.abs(rows @ np.where(is_past, values, 0) - matrix.row_lower) > TOLERANCE_MW

    def variables(row: int) -> Ints:
        return np.asarray(rows.indices[rows.indptr[row] : rows.indptr[row + 1]], np.int64)

    balances: dict[int, list[Ints]] = {}
    for row in np.flatnonzero(is_equation & ~is_open & is_broken).tolist():
        own = variables(row)
        latest = own[periods[own] == periods[own].max(initial=0)]
        for variable in latest[is_zero[latest]]:
            # Otherwise it was planned, and only the model's past has been revised since.
            if unplanned[variable] or not values[latest].any():
                balances.setdefault(series[variable], []).append(own)
    for row in np.flatnonzero(is_equation & is_open).tolist() if balances else ():
        own = variables(row)
        for level in own[is_zero[own]]:
            for balance in balances.get(series[level], ()):
                since = (series == series[level]) & is_past & (periods >= periods[balance].max())
                if {*series[balance]} <= {*series[own]} and not np.nan_to_num(values[since]).any():
                    return int(level)
    return None
