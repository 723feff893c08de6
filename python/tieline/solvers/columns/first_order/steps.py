"""How far each variable and each dual moves in an iteration.

The method converges if the steps are small enough for the matrix. The units' rows get the diagonal
steps of Pock and Chambolle, Diagonal preconditioning for first order primal-dual algorithms, 2011,
doi:10.1109/ICCV.2011.6126441. The network's rows are nearly parallel, so their duals move together,
as in ADMM. All steps are in proportion to the sizes of the units.
"""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.diagonals import Singles
from tieline.solvers.columns.first_order.metric import InverseMetric
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.sparse import Sparse
from tieline.solvers.columns.unit_rows import Limits, UnitRows

_SHORT_ROW = 8  # a row with more entries takes less of its variables' steps
# A level's step, as a share of what the nodes move its row. One at a limit should hold its row
# there, and a slack one should not hold it back.
_BINDING_LEVEL, _SLACK_LEVEL = 0.07, 1
_SOURCE_IN_UNITS = 4  # a tie or a wind farm moves like so many average units, or its range
# A variable with a square moves between these shares of the way to where its price puts it. With a
# unit's step, a tie took thousands of iterations to follow a small difference in price.
_LEAST_OF_SQUARE, _MOST_OF_SQUARE, _MOST_EAGERNESS = 0.008, 0.05, 1000
# A level with only a price steps so many times as far. In a bound, the market flows would otherwise
# creep towards their optimum for thousands of iterations.
_FREE_LEVEL = 200
_LEAST_SHARE = 1e-3  # of a unit's step: keeps that of a variable or a row without entries finite
_TINY = 1e-9


class UnitSteps(NamedTuple):
    """They depend only on which variables are free. `mw_per_price` scales the primal steps against
    the dual ones."""

    variable: Singles
    row: Singles
    supply: Floats  # [unit, (output, reserve), period]: its weight in the network's metric
    per_size: Singles  # [variable]: what share of its unit a whole one stands for

    @classmethod
    def of(cls, model: UnitRows, limits: Limits, sizes_mw: Floats, mw_per_price: float) -> Self:
        size_mw, is_free = sizes_mw[model.unit], limits.lower < limits.upper
        mw = np.where(model.is_power, 1, size_mw)  # what a whole one of each variable stands for
        row, taken = np.zeros(len(limits.can_bind)), np.zeros(len(mw))
        _share_steps(model.by_row, limits.can_bind, is_free / mw, size_mw, row, taken)
        feed = is_free * model.feed_mw / mw
        variable = mw_per_price * size_mw / mw**2 / np.maximum(taken + feed, _LEAST_SHARE)
        both = sum_by_index(model.cell, size_mw * feed, model.on.size).reshape(model.on.shape)
        of_reserve = (size_mw * feed)[model.reserve]
        return cls(
            variable.astype(np.float32),
            (row / mw_per_price).astype(np.float32),
            np.stack([both - of_reserve, of_reserve], axis=1),
            (mw / size_mw).astype(np.float32),
        )


@compiled
def _share_steps(
    by_row: Sparse, can_bind: Bools, scale: Floats, size_mw: Floats, row: Floats, taken: Floats
) -> None:
    """Find each row's step, and how much of each variable's the rows take."""
    for i in range(len(row)):
        entries = range(by_row.start[i], by_row.start[i + 1] if can_bind[i] else by_row.start[i])
        count, largest, total_mw = 0, 0.0, 0.0
        for e in entries:
            entry = abs(by_row.value[e]) * scale[by_row.row[e]]
            count, largest = count + (entry > 0), max(largest, entry)
            total_mw += entry * size_mw[by_row.row[e]]
        if count:
            share = _SHORT_ROW / max(count, _SHORT_ROW) / max(largest, _TINY)
            row[i] = share / max(total_mw, _TINY)
            for e in entries:
                taken[by_row.row[e]] += share * abs(by_row.value[e]) * scale[by_row.row[e]]


class NetworkSteps(NamedTuple):
    """Those of a coupling's variables, and of its rows."""

    variable: Floats
    rows: InverseMetric

    @classmethod
    def of(
        cls, coupling: DenseCoupling, supply: Floats, usual_mw: float, mw_per_price: float
    ) -> Self:
        curves, count = coupling.curves, coupling.sources
        weights = coupling.squares.spread(len(curves))[0]
        ranges_mw = (curves.end[curves.last] - curves.start[curves.first])[:count]
        sources = mw_per_price * np.clip(ranges_mw, _TINY, _SOURCE_IN_UNITS * usual_mw)
        sources = _fitted(sources, weights[:count], _MOST_EAGERNESS * sources)

        blocks, own = coupling.products(np.append(mw_per_price * supply, sources))
        levels = own + _LEAST_SHARE**2 * usual_mw * mw_per_price
        for rows, block in blocks:
            levels[rows] += block.diagonal()
        levels *= np.where(coupling.slack_rows(), _SLACK_LEVEL, _BINDING_LEVEL)
        levels *= np.where(coupling.free_rows(), _FREE_LEVEL, 1)
        levels = _fitted(levels, weights[count:][: len(levels)], np.inf)
        overloads, added = coupling.overload_weights(levels)
        metric = InverseMetric.of(own + levels + added, blocks)
        return cls(np.concatenate([sources, levels, overloads]), metric)


def _fitted(steps: Floats, weights: Floats, highest: Floats | float) -> Floats:
    """Fit the steps of the variables that have squares to their weights."""
    give = 1 / np.maximum(weights, _TINY)
    fitted = steps.clip(np.minimum(_LEAST_OF_SQUARE * give, highest), _MOST_OF_SQUARE * give)
    return np.where(weights > 0, fitted, steps)
