"""Says where a model that has no solution contradicts itself.

It lets the rows give way as little as it can, and names the variables of the first that has to.
"""

from collections.abc import Mapping

import numpy as np
from scipy import sparse

from tieline.common.arrays import Bools, Floats, Ints

_NOISE = 1e-6
_MOST_NAMED = 4
_TIME_LIMIT_S = 5.0  # The run is refused only afterwards.


def conflict(
    rows: sparse.csr_array,
    row_limits: Floats,
    limits: Floats,
    series: Mapping[str, Ints],
    first_period: int,
    integers: Ints | None = None,
) -> str:
    """Names some series and their period, or else is empty. Limits are [(least, most), item]."""
    is_whole = np.isin(np.arange(rows.shape[1]), () if integers is None else integers)
    least = np.where(is_whole, np.ceil(limits[0] - _NOISE), limits[0])
    groups = [[int(variable)] for variable in np.flatnonzero(least > limits[1] + _NOISE)]
    if not groups:
        strained = _strained(
            rows, row_limits, np.array([least.clip(max=limits[1]), limits[1]]), is_whole
        )
        groups = [rows[[row]].nonzero()[1].tolist() for row in strained]
    places = {
        int(v): (period, name) for name, row in series.items() for period, v in enumerate(row)
    }
    found = [[places[v] for v in group if v in places] for group in groups]
    if not (first := min(filter(None, found), key=max, default=None)):
        return ""
    names = sorted({name for _, name in first})
    listed = ", ".join(names[:_MOST_NAMED]) + " and others" * (len(names) > _MOST_NAMED)
    return f"the limits on {listed} conflict in period {first_period + max(first)[0]}"


def _strained(rows: sparse.csr_array, row_limits: Floats, limits: Floats, is_whole: Bools) -> Ints:
    from scipy.optimize import Bounds, LinearConstraint, milp  # slow to import

    count, size = rows.shape
    identity, slacks = sparse.eye_array(count), np.zeros(2 * count)
    result = milp(
        np.append(np.zeros(size), slacks + 1),
        constraints=LinearConstraint(sparse.hstack([rows, identity, -identity]), *row_limits),
        integrality=np.append(is_whole, slacks),
        bounds=Bounds(np.append(limits[0], slacks), np.append(limits[1], slacks + np.inf)),
        options={"time_limit": _TIME_LIMIT_S},
    )
    if result.success and result.x is not None:
        slacks = result.x[size:]
    return np.flatnonzero(slacks.reshape(2, count).sum(axis=0) > _NOISE)
