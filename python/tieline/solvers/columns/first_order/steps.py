"""How far each variable and each dual moves in an iteration.

The method converges if the steps are small enough for the matrix. The units' rows get the diagonal
steps of Pock and Chambolle, Diagonal preconditioning for first order primal-dual algorithms, 2011,
doi:10.1109/ICCV.2011.6126441. The network's rows are nearly parallel, so their duals move together,
as in ADMM. All steps are in proportion to the sizes of the units.
"""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.first_order.blocks import InverseBlocks
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.unit_rows import Limits, UnitRows

_SHORT_ROW = 8  # a row with more entries takes less of its variables' steps
# A level's step, as a share of what the nodes move its row. One at a limit should hold its row
# there, and a slack one should not hold it back.
_BINDING_LEVEL, _SLACK_LEVEL = 0.15, 1
_SOURCE_IN_UNITS = 4  # a tie or a wind farm moves like so many average units, or its range
_LEAST_SHARE = 1e-3  # of a unit's step: keeps that of a variable or a row without entries finite
_TINY = 1e-9


class UnitSteps(NamedTuple):
    """They depend only on which variables are free."""

    variable: Floats
    row: Floats
    supply: Floats  # [place]: the weight of the units' supply in the network's metric

    @classmethod
    def of(cls, model: UnitRows, limits: Limits, sizes_mw: Floats, places: int) -> Self:
        size_mw, is_free = sizes_mw[model.unit], limits.lower < limits.upper
        mw = np.where(model.is_power, 1, size_mw)  # what a whole one of each variable stands for
        entries = abs(model.matrix).multiply(is_free / mw).tocsr()
        count = (entries > 0).sum(axis=1)
        share = limits.can_bind * _SHORT_ROW / np.maximum(count, _SHORT_ROW)
        share /= np.maximum(entries.max(axis=1).toarray(), _TINY)
        feed = is_free * model.feed_mw / mw
        return cls(
            variable=size_mw / mw**2 / np.maximum(share @ entries + feed, _LEAST_SHARE),
            row=(count > 0) * share / np.maximum(entries @ size_mw, _TINY),
            supply=sum_by_index(model.place, size_mw * feed, places),
        )


class NetworkSteps(NamedTuple):
    """Those of a coupling's variables, and of its rows."""

    variable: Floats
    node: Floats
    rows: InverseBlocks

    @classmethod
    def of(cls, coupling: DenseCoupling, supply: Floats, usual_mw: float) -> Self:
        curves = coupling.curves
        ranges_mw = (curves.end[curves.last] - curves.start[curves.first])[: coupling.sources]
        sources = np.clip(ranges_mw, _TINY, _SOURCE_IN_UNITS * usual_mw)
        node = np.append(supply, sources)
        levels = np.where(coupling.slack_rows(), _SLACK_LEVEL, _BINDING_LEVEL)
        levels *= coupling.row_weights(node) + _LEAST_SHARE**2 * usual_mw
        overloads, added = coupling.overload_weights(levels)
        metric = coupling.inverse_metric(node, levels + added)
        return cls(np.concatenate([sources, levels, overloads]), node, metric)
