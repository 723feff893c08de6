"""Where a model's stores give way, as area/model/level_price.py describes.

Each limit that may give way is taken out of the matrix, and becomes an aim with a price.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import Level
from tieline.area.model.level_price import Miss, level_price, without_peaks
from tieline.common.arrays import Floats


class _Aim(NamedTuple):
    """A range for one of a store's levels."""

    store: Level
    variable: int
    low: float
    high: float


def level_prices(
    shape: Shape,
    costs: Floats,
    shedding: Mapping[str, float],
    stores: Iterable[Level],
    typical_per_mwh: float,
) -> dict[Level, float]:
    """For a unit of each store's level that is missed."""
    per_mwh = {
        name: abs(costs[[*shape.named.numbered[name].values()]]).max() / (mw * shape.period_hours)
        for name, mw in {**shape.powers, **shedding}.items()
        if mw > 0
    }
    sources = [cost for name, cost in per_mwh.items() if name not in shedding]
    # A piecewise curve may have the cost of shedding on another variable.
    lowest = min(filter(None, map(per_mwh.__getitem__, shedding)), default=math.inf)
    price = level_price(sources, typical_per_mwh, lowest)
    assert price, "levels give way only where the scale of money is known"
    return {store: price * store.mwh for store in stores}


class Levels:
    """Eases the matrix of one run. `hard` has all that a plan must still keep."""

    def __init__(
        self, shape: Shape, matrix: Matrix, settled: Collection[int], prices: Mapping[Level, float]
    ) -> None:
        """The `settled` variables have their values from the past."""
        self._shape, self._stated, self._settled = shape, matrix, settled
        self._prices, self.aims = prices, list[_Aim]()
        limits = "lower", "upper", "row_lower", "row_upper"
        self.hard = replace(matrix, **{name: getattr(matrix, name).copy() for name in limits})
        for store in prices:
            self._let_give_way(store)

    def priced(self, hard: Matrix, units: Floats) -> Matrix:
        """Add the aims to a form of `hard` whose variables are in these units."""
        variables = np.array([aim.variable for aim in self.aims], np.int64)
        table = sparse.eye_array(len(hard.costs), format="csr")[variables]
        low, high = np.reshape([aim[2:] for aim in self.aims], (-1, 2)).T / units[variables]
        prices = np.array([self._prices[aim.store] for aim in self.aims]) * units[variables]
        return hard.with_aims(table, low, high, prices)

    def missed(self, values: Floats) -> dict[str, Miss]:
        missed: dict[str, Miss] = {}
        for store, variable, low, high in self.aims:
            off = float(max(low - values[variable], values[variable] - high, 0))
            mwh, penalty = missed.get(store.name, Miss(0, 0))
            missed[store.name] = Miss(
                max(mwh, off * store.mwh), penalty + off * self._prices[store]
            )
        return missed

    def _let_give_way(self, store: Level) -> None:
        """A final level is a limit that is tighter than those of the periods on either side."""
        hard, numbered = self.hard, self._shape.named.numbered[store.name]
        variables = [numbered[number] for number in sorted(numbered)]
        limits = [self._limits(variable) for variable in variables]
        for place, variable in enumerate(variables[1:], 1):
            if variable in self._settled:
                continue
            rows = limits[place][0]
            lows, highs = np.array([each[1:] for each in limits[place - 1 : place + 2]]).T
            floor, ceiling = without_peaks(lows)[1], -without_peaks(-highs)[1]
            if floor < lows[1] or ceiling > highs[1]:
                hard.row_lower[rows], hard.row_upper[rows] = -np.inf, np.inf
                hard.lower[self._names(variable)], hard.upper[self._names(variable)] = (
                    floor,
                    ceiling,
                )
                self.aims.append(_Aim(store, variable, lows[1], highs[1]))

    def _names(self, level: int) -> list[int]:
        """A level's variable, and those without a period that equal it, as `lake_final`."""
        shape, run, found = self._shape, self._stated, [level]
        for row in filter(shape.is_equation, shape.rows(level)):
            if len(terms := shape.terms(row)) == 2 and not (
                sum(terms.values()) or shape.constant(row)
            ):
                found += [
                    v for v in terms if v not in shape.number_of and run.lower[v] < run.upper[v]
                ]
        return found

    def _limits(self, level: int) -> tuple[list[int], float, float]:
        """The rows that do nothing but limit a level in this run, and its range.

        A row that every period has with other periods' variables, as on a drawdown, is no such.
        """
        shape, run, rows, names = self._shape, self._stated, [], self._names(level)
        matrix = shape.matrix if level in self._settled else run
        low, high = matrix.lower[names].max(), matrix.upper[names].min()
        number = shape.number_of[level]
        near = {shape.named.numbered[shape.names[level]].get(number + step) for step in (-1, 1)}
        for name, row, weight in ((v, *entry) for v in names for entry in shape.rows(v).items()):
            others = {v: x for v, x in shape.terms(row).items() if v != name}
            numbers = {shape.number_of[v] for v in others if v in shape.number_of}
            if any(run.lower[v] < run.upper[v] or v in near for v in others):
                continue
            if number in numbers or (numbers & {*shape.numbers} and shape.recurs(row)):
                continue
            if matrix.rows[row, name]:  # A new day's cycle has left its first balance.
                rest = sum(x * run.lower[v] for v, x in others.items())
                limits = matrix.row_lower[row], matrix.row_upper[row]
                ends = sorted((limit - rest) / weight for limit in limits)
                low, high = max(low, ends[0]), min(high, ends[1])
                rows.append(row)
        return rows, low, max(low, high)
