"""Big Ms that no single inequality shows: in an equation, or spread over several rows.

Such rows cannot be tightened in place. But if a switch forces a variable to zero by way of them,
then `variable <= its maximum * switch` holds in every whole solution, and can be added.
"""

import numpy as np
from scipy import sparse

from tieline.adapter.big_m import BIG, PROPAGATIONS, BigMs, Rows
from tieline.common.arrays import Floats, Ints


def implied_rows(model: Rows) -> tuple[sparse.csr_array, Floats]:
    """Those rows and their upper limits, where they are far tighter than the model's own."""
    switches, gains = _switches(model)
    found = np.flatnonzero(np.abs(gains) > BIG)
    most = BigMs(model).implied_bounds()[1] if found.size else model.upper
    found = found[2 * most[found] < np.abs(gains[found])]
    weights = np.append(np.ones(found.size), -np.sign(gains[found]) * most[found])
    places = np.tile(np.arange(found.size), 2), np.append(found, switches[found])
    rows = sparse.csr_array((weights, places), (found.size, len(gains)))
    return rows, np.where(gains[found] < 0, most[found], 0)


def _switches(model: Rows) -> tuple[Ints, Floats]:
    """By variable, a binary and a gain such that `variable <= gain * binary`.

    A negative gain stands for `variable <= -gain * (1 - binary)`, and zero for no such binary.
    """
    count = len(model.lower)
    is_binary = np.isin(np.arange(count), model.integers) & (model.lower == 0) & (model.upper == 1)
    switches, gains = np.arange(count), is_binary.astype(float)
    limits = np.append(model.row_upper, -model.row_lower)
    sides = sparse.vstack([model.rows, -model.rows], format="csr")[np.isfinite(limits)].tocoo()
    row, column, weight = sides.row, sides.col, sides.data
    limit = limits[np.isfinite(limits)][row]

    def total(by_entry: object) -> Floats:
        return np.bincount(row, np.asarray(by_entry, float), sides.shape[0]).astype(float)[row]

    # A row counts if one term alone gives the others room, which cannot be negative.
    is_falling = (weight < 0) & (total(weight < 0) == 1) & (limit <= 0)
    is_whole_limit = is_binary[column] & (weight == limit) & (total(weight < 0) == 0) & (limit > 0)
    drives = is_falling | (is_whole_limit & (total(is_whole_limit) == 1))
    drives &= total((weight > 0) & (model.lower[column] < 0)) == 0
    for _ in range(PROPAGATIONS if is_binary.any() else 0):
        room = total(drives * -weight * gains[column])
        new = (room != 0) & (weight > 0) & ~drives & (gains[column] == 0)
        chosen = np.flatnonzero(new)[np.unique(column[new], return_index=True)[1]]
        switches[column[chosen]] = total(drives * switches[column])[chosen]
        gains[column[chosen]] = room[chosen] / weight[chosen]
    return switches, gains
