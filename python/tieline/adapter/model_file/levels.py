"""Where a model's stores give way, as area/model/level_price.py and unplanned.py describe.

Each limit that may give way is taken out of the matrix, and becomes an aim with a price.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.shape import Shape, Terms
from tieline.area.model.level_price import (
    Miss,
    stored_price,
    without_peaks,
)
from tieline.common.arrays import Floats


class _Aim(NamedTuple):
    """A range for a sum of terms, in the unit of a store's level."""

    store: str
    terms: Terms
    low: float
    high: float
    price: float
    is_level: bool  # Otherwise a miss is energy that is written off.


class Costs(NamedTuple):
    """For a MWh: what the price of a missed level goes by."""

    sources: list[float]
    typical: float
    shedding: float


def costs_of(
    shape: Shape, costs: Floats, shedding: dict[str, float], typical_per_mwh: float, hours: float
) -> Costs:
    per_mwh = _source_costs(shape, costs, hours)
    sources = [cost for name, cost in per_mwh.items() if name not in shedding]
    prices = (
        abs(costs[[*shape.named.numbered[name].values()]]).max() / (mw * hours)
        for name, mw in shedding.items()
    )
    return Costs(sources, typical_per_mwh, min(prices, default=math.inf))


def _source_costs(shape: Shape, costs: Floats, hours: float) -> dict[str, float]:
    return {
        name: float(abs(costs[[*shape.named.numbered[name].values()]]).max()) / (mw * hours)
        for name, mw in shape.powers.items()
        if mw > 0
    }


class Levels:
    """Eases the matrix of one run, store by store."""

    def __init__(self, shape: Shape, matrix: Matrix, settled: Collection[int]) -> None:
        """The `settled` variables have their values from the past."""
        self._shape, self._settled, self._aims = shape, settled, list[_Aim]()
        limits = "lower", "upper", "rows", "row_lower", "row_upper"
        self._matrix = replace(matrix, **{name: getattr(matrix, name).copy() for name in limits})
        self._stated = shape.matrix.with_fewer_rows()
        self._caps: dict[str, tuple[Terms, float]] = {}

    def hard(self) -> Matrix:
        """All that a plan must keep. Its last rows are those of `capped`."""
        most = np.array([most for _, most in self._caps.values()])
        rows = self._table(terms for terms, _ in self._caps.values())
        return self._matrix.with_rows(rows, np.full(len(most), -np.inf), most)

    @property
    def capped(self) -> list[str]:
        return list(self._caps)

    def priced(self, *, is_free: bool = False) -> Matrix:
        low, high, prices = np.reshape([aim[2:5] for aim in self._aims], (-1, 3)).T
        prices = prices * [not (is_free and aim.is_level) for aim in self._aims]
        return self.hard().with_aims(self._table(a.terms for a in self._aims), low, high, prices)

    def missed(self, values: Floats, hours: float) -> dict[str, Miss]:
        missed: dict[str, Miss] = {}
        for aim in self._aims:
            total = float(sum(x * values[variable] for variable, x in aim.terms.items()))
            off, before = (
                max(aim.low - total, total - aim.high, 0),
                missed.get(aim.store, Miss(0, 0)),
            )
            off_mwh = off * self._shape.worth_mw(aim.store) * hours if aim.is_level else 0
            missed[aim.store] = Miss(max(before.mwh, off_mwh), before.penalty + off * aim.price)
        return missed

    def let_give_way(self, store: str, costs: Costs, hours: float) -> None:
        """A final level is a limit that is tighter than those of the periods on either side."""
        matrix, numbered = self._matrix, self._shape.named.numbered[store]
        variables = [numbered[number] for number in sorted(numbered)]
        price = stored_price([mw * hours for _, _, mw in self._shape.outlets(store)], *costs)
        is_cycle = self._open_cycle(variables)
        limits = [self._limits(variable) for variable in variables]
        if is_cycle:  # It is to end where it opened.
            limits[-1] = limits[-1][0], matrix.lower[variables[-1]], matrix.upper[variables[-1]]
        for place, variable in enumerate(variables[1:], 1):
            if variable in self._settled and not (is_cycle and variable == variables[-1]):
                continue
            rows = limits[place][0]
            lows, highs = np.array([each[1:] for each in limits[place - 1 : place + 2]]).T
            floor, ceiling = without_peaks(lows)[1], -without_peaks(-highs)[1]
            if floor < lows[1] or ceiling > highs[1]:
                matrix.row_lower[rows], matrix.row_upper[rows] = -np.inf, np.inf
                matrix.lower[variable], matrix.upper[variable] = floor, ceiling
                self._aims.append(_Aim(store, {variable: 1}, lows[1], highs[1], price, True))

    def _open_cycle(self, variables: list[int]) -> bool:
        """On a new day a cycle's last level stands for its opening too. That becomes a constant."""
        matrix, last = self._matrix, variables[-1]
        if last not in self._settled or variables[0] in self._settled:
            return False
        for row in self._shape.balances(last, variables[0]):
            for limits in matrix.row_lower, matrix.row_upper:
                limits[row] -= matrix.rows[row, last] * matrix.lower[last]
            matrix.rows[row, last] = 0
        return True

    def _limits(self, level: int) -> tuple[list[int], float, float]:
        """The rows that do nothing but limit a level in this run, and its range.

        A row that every period has with other periods' variables, as on a drawdown, is no such.
        """
        shape, matrix, stated, rows = self._shape, self._matrix, self._shape.matrix, []
        low, high, number = stated.lower[level], stated.upper[level], shape.number_of[level]
        near = {shape.named.numbered[shape.names[level]].get(number + step) for step in (-1, 1)}
        for row, weight in shape.rows(level).items():
            others = {v: x for v, x in shape.terms(row).items() if v != level}
            numbers = {shape.number_of[v] for v in others if v in shape.number_of}
            if any(matrix.lower[v] < matrix.upper[v] or v in near for v in others):
                continue
            if number in numbers or (numbers & {*shape.numbers} and shape.recurs(row)):
                continue
            rest = sum(x * matrix.lower[v] for v, x in others.items())
            limits = stated.row_lower[row], stated.row_upper[row]
            ends = sorted((limit - rest) / weight for limit in limits)
            low, high = max(low, ends[0]), min(high, ends[1])
            rows.append(row)
        return rows, low, max(low, high)

    def pass_unplanned(self, store: str, numbers: range, price: float, left: float | None) -> None:
        """It ends these periods with no more than its inflow gives, or than is known to be `left`,
        and may write off the rest.

        It may make up for its losses and any draw, since no rule here could ease its later floors.
        """
        shape, matrix, closing = self._shape, self._matrix, self._shape.closing(store)
        balances = {n: row for n in numbers if (row := self._balance(store, n)) is not None}
        is_known = left is not None and bool(numbers) and numbers[-1] in balances
        if not (is_known or any(self._can_charge(row, closing[n]) for n, row in balances.items())):
            return
        floor = float(self._stated.lower[[*closing.values()]].min())
        gains, most = defaultdict[int, float](float), 0.0
        for number, row in balances.items():
            weight = shape.terms(row)[closing[number]]
            terms = {v: matrix.rows[row, v] / weight for v in shape.terms(row)}
            low, high = sorted(x[row] / weight for x in (matrix.row_lower, matrix.row_upper))
            if shape.exports_in(row):  # It stands in the balance of power, and has no inflow.
                counted = [v for v in terms if shape.names[v] == store] * (number - 1 in closing)
            else:
                counted = [v for v in terms if shape.names[v] == store or self._flows_in(v, terms)]
                most += max(high, 0)
            for variable in counted:
                gains[variable] += -1 if variable == closing.get(number - 1) else terms[variable]
            self._lower_floor(closing[number], floor)
            if low > -np.inf:
                (matrix.row_lower if weight > 0 else matrix.row_upper)[row] = -weight * np.inf
                self._aims.append(_Aim(store, terms, low, np.inf, price, False))
        if is_known and left is not None:
            gains, most = defaultdict(float, {closing[numbers[-1]]: 1.0}), left
        self._caps[store] = gains, most

    def _lower_floor(self, level: int, floor: float) -> None:
        shape, matrix = self._shape, self._matrix
        rows = [row for row in shape.rows(level) if len(shape.terms(row)) == 1]
        for row in rows:
            weight = shape.rows(level)[row]
            (matrix.row_lower if weight > 0 else matrix.row_upper)[row] = -weight * np.inf
        matrix.lower[level] = floor

    def _balance(self, store: str, number: int) -> int | None:
        """The row that keeps a period's level within what has come in."""
        shape, matrix, closing = self._shape, self._matrix, self._shape.closing(store)
        if (level := closing.get(number)) is None:
            return None
        if number - 1 in closing:
            rows = shape.balances(closing[number - 1], level)
        else:
            rows = shape.first_balances(level, closing.get(number + 1))
        weights = shape.rows(level)
        limits = {r: (matrix.row_upper if weights[r] > 0 else matrix.row_lower)[r] for r in rows}
        return next((row for row in rows if np.isfinite(limits[row])), None)

    def _can_charge(self, row: int, level: int) -> bool:
        shape = self._shape
        terms = {v: x / shape.terms(row)[level] for v, x in shape.terms(row).items()}
        fills = (v for v in terms if terms[v] < 0 and shape.names[v] != shape.names[level])
        return bool(shape.exports_in(row)) or not all(self._flows_in(v, terms) for v in fills)

    def _flows_in(self, variable: int, balance: Terms) -> bool:
        """Whether it fills a store without drawing power, as a river or a plant upstream does."""
        shape, stated = self._shape, self._stated
        if balance[variable] >= 0 or shape.supply_mw(variable):
            return balance[variable] < 0 < shape.supply_mw(variable)
        others = (shape.terms(row) for row in shape.rows(variable) if shape.is_equation(row))
        is_converted = any(
            len(terms) > 1
            and terms.keys() != balance.keys()
            and len({*map(shape.number_of.get, terms)}) == 1
            for terms in others
        )
        return bool(stated.lower[variable] == stated.upper[variable]) or not is_converted

    def _table(self, sums: Iterable[Terms]) -> sparse.csr_array:
        rows = list(sums)
        table = sparse.dok_array((len(rows), len(self._matrix.costs)))
        for row, terms in enumerate(rows):
            for variable, x in terms.items():
                table[row, variable] = x
        return sparse.csr_array(table)
