"""A price of its own for what a poor outlet takes from a final level, as rows of a matrix.

area/model/level_price.py has the rule, and calculates the same for a finished plan.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tieline.adapter.matrix import ABSENT, Matrix
from tieline.common.arrays import Floats, Ints


class Outlet(NamedTuple):
    """In each open period it takes `weight` times what its flow has above the least."""

    flows: Ints
    least: Floats
    weight: float
    price: float


def with_relief(
    matrix: Matrix, levels: Ints, most: Floats, misses: Ints, outlets: Sequence[Outlet]
) -> Matrix:
    """`misses` has the variable of what each period's level lacks, or ABSENT if it has no aim."""
    periods, has_aim, first = len(levels), misses != ABSENT, len(matrix.costs)
    drawn, relieved = first + np.arange(2 * len(outlets) * periods).reshape(2, -1, periods)
    savings = [has_aim * (outlet.price - matrix.costs[misses]) for outlet in outlets]
    costs = np.concatenate([matrix.costs, np.zeros(drawn.size), *savings])
    added = (0, len(costs) - first)
    upper = np.pad(matrix.upper, added, constant_values=np.inf)
    wider = matrix.rows @ sparse.eye_array(first, len(costs), format="csr")
    matrix = replace(
        matrix, costs=costs, lower=np.pad(matrix.lower, added), upper=upper, rows=wider
    )
    of = sparse.eye_array(len(costs) + 1, len(costs), format="csr")  # The row of ABSENT is empty.
    none = np.zeros(periods)
    rows = [(sum((of[each] for each in relieved), -of[misses]), none)]
    for (flows, least, weight, _), so_far, part in zip(outlets, drawn, relieved, strict=True):
        before = np.append(ABSENT, so_far[:-1])
        rows.append((of[so_far] - of[before] - weight * of[flows], -weight * least))
        rows += [(of[so_far] + of[levels], most), (of[part] - of[so_far], none)]
    for sums, limits in rows:
        matrix = matrix.with_rows(sums, np.full(periods, -np.inf), limits)
    return matrix
