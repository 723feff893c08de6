"""The plain model of the units, and what is left of it when most commitments are known."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csc_array

from tieline.common.arrays import Bools, Floats
from tieline.solvers.builder import Builder
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.fleet import Masks
from tieline.solvers.columns.sparse import Sparse
from tieline.solvers.plain.fleet import add_unit
from tieline.solvers.problem import AreaProblem

_ROUNDING = 1e-9
_SWEEPS = 3  # a status bounds its start and stop, which bound the output, which bounds the next


class Limits(NamedTuple):
    """Bounds on the variables, and what they leave of the rows."""

    lower: Floats
    upper: Floats
    can_bind: Bools  # [row]


class UnitRows:
    """Variables and rows are numbered unit by unit. Tables of variables are [unit, period].

    A variable adds `feed_mw` times its value to the output or the reserve in its `cell`.
    """

    def __init__(self, problem: AreaProblem) -> None:
        builder, periods, parts, ends = Builder(), problem.periods, [], [(0, 0)]
        for unit in problem.units:
            parts.append(add_unit(builder, unit))
            ends.append(builder.shape)
        self.first_row, self.first_variable = np.array(ends).T.copy()
        self.matrix = builder.matrix().tocsr()
        self.row_limits, self._own_limits = builder.limits()
        self.cost = builder.costs()
        self.unit = np.repeat(np.arange(len(parts)), np.diff(self.first_variable))
        self.on = np.array([status.on for status, _ in parts])
        self.reserve = np.array([output.reserve for _, output in parts])

        self.period, self.feed_mw = np.zeros(len(self.cost), np.int64), np.zeros(len(self.cost))
        self.is_power = np.zeros(len(self.cost), np.bool_)
        for unit, (status, output) in zip(problem.units, parts, strict=True):
            self.period[np.vstack([status.on, output.segments, output.reserve])] = range(periods)
            self.feed_mw[status.on], self.is_power[output.segments] = unit.minimum_mw, True
        self.is_power[self.reserve] = True
        self.feed_mw[self.is_power] = 1
        self.cell = self.unit * periods + self.period
        self.by_row = _sparse(self.matrix.T)

    def limits(self, masks: Masks) -> Limits:
        lower, upper = self._own_limits.copy()
        upper[self.on] *= masks.may_be_on
        lower[self.on] = np.minimum(np.maximum(lower[self.on], ~masks.may_be_off), upper[self.on])
        limits = Limits(lower, upper, np.zeros(self.matrix.shape[0], np.bool_))
        _propagate(self.by_row, self.row_limits, limits)
        return limits


def _sparse(matrix: csc_array) -> Sparse:
    start, row = matrix.indptr.astype(np.uint32), matrix.indices.astype(np.uint32)
    return Sparse(matrix.shape[0], start, row, matrix.data)


@compiled
def _propagate(by_row: Sparse, row_limits: Floats, out: Limits) -> None:
    """Tighten each bound to what the other variables of a row leave room for, and mark the rows."""
    lower, upper = out.lower, out.upper
    for sweep in range(_SWEEPS + 1):
        for i in range(len(out.can_bind)):
            least, most = _range(by_row, i, lower, upper)
            rise, fall = max(row_limits[1, i] - least, 0.0), max(most - row_limits[0, i], 0.0)
            out.can_bind[i] = min(rise, fall) < most - least - _ROUNDING
            if sweep == _SWEEPS or not out.can_bind[i]:
                continue
            for e in range(by_row.start[i], by_row.start[i + 1]):
                j, value = by_row.row[e], by_row.value[e]
                low, high = lower[j], upper[j]
                up, down = (rise, fall) if value > 0 else (fall, rise)
                if up / abs(value) < high - low - _ROUNDING:
                    upper[j] = low + up / abs(value)
                if down / abs(value) < high - low - _ROUNDING:
                    lower[j] = min(high - down / abs(value), upper[j])


@helper
def _range(by_row: Sparse, i: int, lower: Floats, upper: Floats) -> tuple[float, float]:
    least = most = 0.0
    for e in range(by_row.start[i], by_row.start[i + 1]):
        low, high = by_row.value[e] * lower[by_row.row[e]], by_row.value[e] * upper[by_row.row[e]]
        least, most = least + min(low, high), most + max(low, high)
    return least, most
