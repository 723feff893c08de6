"""A stated store, and the variables and rows in which the model has its levels."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from tieline.adapter.model_file.file import ModelFile, Store
from tieline.adapter.model_file.shape import Shape, Terms
from tieline.common.arrays import Floats
from tieline.study.errors import FieldError
from tieline.study.statements import check_fits, expanded

_LEAST_EFFICIENCY = 0.75  # of an outlet by which a level still counts as being in MWh


def stated_stores(file: ModelFile, shape: Shape) -> dict[str, Store]:
    series, listed = shape.named.numbered, file.stores or {}
    check_fits(listed, series, "stores")
    check_fits(file.first_inflows, series, "first_inflows")
    stores = {name: store for name, (store, _) in expanded(listed, series, "stores").items()}
    for name, (inflow, _) in expanded(file.first_inflows, series, "first_inflows").items():
        stores[name] = stores.get(name, Store()).model_copy(update={"first_inflow": inflow})
    return stores


@dataclass(frozen=True, eq=False)
class Level:
    """The series of a store's levels."""

    shape: Shape
    name: str
    stated: Store
    written_at: str | None  # as its balances show
    added: int | None = None  # the last level's variable, if the file has none

    @property
    def shift(self) -> int:
        """How far the numbers in its names run ahead. Only a stored file can lack such an `at`."""
        return int((self.stated.at or self.written_at) == "beginning")

    @property
    def ends(self) -> dict[int, int]:
        """By period, the variable of the level at its end."""
        return self.shape.named.numbered[self.name]

    @property
    def opening(self) -> int | None:
        return self.ends.get(self._first - 1)

    @property
    def _first(self) -> int:
        return self.shape.numbers[0]

    @property
    def mwh(self) -> float:
        return self.stated.mwh or self._plain_mwh or 1.0

    def balances(self, number: int) -> list[int]:
        return self.shape.balances(self.ends.get(number - 1), self.ends.get(number))

    @cached_property
    def chain(self) -> dict[int, int]:
        """By period after the first, a row that leads from the level before to its own."""
        return {n: rows[0] for n in self.shape.numbers[1:] if (rows := self.balances(n))}

    @cached_property
    def cycle(self) -> list[int]:
        """The first period's balances, if they begin from the last level."""
        first, last = self.ends.get(self._first), self.ends.get(self.shape.numbers[-1])
        is_possible = self.opening is None and len(self.shape.numbers) > 2
        return self.shape.balances(last, first) if is_possible else []

    def lone_balances(self, number: int, flows_of: int) -> list[int]:
        """The rows that have one period's level as their only one, beside flows of some period."""
        shape, level, found = self.shape, self.ends.get(number), []
        usual = {shape.names[v] for row in self.chain.values() for v in shape.terms(row)}
        for row in shape.rows(level):
            others = shape.terms(row).keys() - {level, self.opening}
            flows = {shape.names[v] for v in others if shape.number_of.get(v) == flows_of}
            is_alone = all(shape.names[v] != self.name for v in others)
            if is_alone and (flows & usual if usual else flows) and not shape.recurs(row):
                found.append(row)
        return found

    def first_balances(self) -> list[int]:
        return self.lone_balances(self._first, self._first)

    def shifts(self, opens_at: float) -> Terms:
        """By row, what to add to the limits that have a number for the opening level."""
        shape, matrix, rows = self.shape, self.shape.matrix, self.first_balances()
        weights = shape.rows(self.ends[self._first])
        parameters = matrix.rows @ np.where(
            shape.is_fixed & ~shape.has_period, shape.bounds.lower, 0
        )
        stated = max(
            (limit - parameters[row]) / weights[row]
            for row in rows
            for limit in (matrix.row_lower[row], matrix.row_upper[row])
            if np.isfinite(limit)
        )
        shares, kept = {row: weights[row] for row in rows}, 1.0
        if self.chain:
            kept = self.kept(min(self.chain))
        else:
            shares |= {
                r: x * weights[rows[0]] for r, x in self.sums_after(rows[0], self._first).items()
            }
            for row in self.lone_balances(self._first + 1, self._first):
                kept = shares[row] / shape.terms(row)[self.ends[self._first + 1]]
        change = kept * opens_at + (self.stated.first_inflow or 0) - stated
        return {row: change * share for row, share in shares.items()}

    def sums_after(self, row: int, number: int) -> Terms:
        """Where each level is the opening and all flows since: how much of one such row is in each
        later one. It fades as the first flow does."""
        shape, terms = self.shape, self.shape.terms(row)
        flows = (v for v in terms if shape.names[v] != self.name)
        flow = next(v for v in flows if shape.number_of.get(v) == self._first)
        later = range(number + 1, shape.numbers.stop)
        rows = (each for n in later for each in self.lone_balances(n, self._first))
        return {each: shape.terms(each).get(flow, 0) / terms[flow] for each in rows}

    def kept(self, number: int) -> float:
        """The share of a level that lasts through a period."""
        terms = self.shape.terms(self.chain[number])
        return -terms[self.ends[number - 1]] / terms[self.ends[number]]

    def check(self) -> None:
        """Raise FieldError if the rows contradict the statement."""
        stated, path = self.stated, ("stores", self.name)
        if stated.first_inflow is not None and (self.opening is not None or self.cycle):
            reason = "is for an opening level that is a number, but the model has a variable"
            raise FieldError(reason, *path, "first_inflow")
        if stated.first_inflow is not None and not self.first_balances():
            raise FieldError("has no balance in the model's first period", *path, "first_inflow")
        # A level at the end may have flows that lag, and an opening that only `carried` shows.
        if self.shift and self.written_at == "end":
            raise FieldError("is contradicted by the balances, which show the end", *path, "at")

    def doubts(self) -> Iterator[tuple[str, str]]:
        """Each field whose default is not shown to fit, with a value or what it stands for."""
        if self.shift and not self.stated.at:
            yield "at", '"beginning"'
        if not (self.stated.mwh or self._plain_mwh):
            yield "mwh", "MWH_THAT_A_UNIT_GIVES_AT_ITS_BEST_OUTLET"

    @cached_property
    def outlets(self) -> Terms:
        """For each drain that is itself a power, the MWh that a unit of the level gives by it."""
        shape, number, found = self.shape, self.shape.numbers[len(self.shape.numbers) // 2], {}
        for row in self.balances(number) or self.lone_balances(number, number):
            terms = shape.terms(row)
            for flow in [*filter(shape.is_export, terms)] or terms:
                share, mw = (
                    terms[self.ends[number]] / terms[flow],
                    shape.powers.get(shape.names[flow], 0),
                )
                if shape.names[flow] != self.name and min(share, mw) > 0:
                    found[flow] = share * mw * shape.period_hours
        return found

    @cached_property
    def _plain_mwh(self) -> float | None:
        """The efficiency of a store in MWh, whose water goes to no further plant."""
        shape, best = self.shape, max(self.outlets.values(), default=0)
        is_last = all(sum(map(shape.is_equation, shape.rows(flow))) <= 2 for flow in self.outlets)
        return best if is_last and _LEAST_EFFICIENCY <= best <= 1.01 else None

    def unspilled(self, values: Floats) -> float:
        """A last level that was a number, in a plan that spills only what the store cannot hold."""
        shape, last = self.shape, self.shape.numbers[-1]

        def most(variable: int, row: int) -> float:
            terms, matrix = shape.terms(row), shape.matrix
            limit = (matrix.row_upper if terms[variable] > 0 else matrix.row_lower)[row]
            room = limit - sum(x * values[v] for v, x in terms.items())
            return float(values[variable] + room / terms[variable])

        before, is_size = self.ends[last - 1], shape.is_fixed | ~shape.has_period
        sizes = (r for r in shape.rows(before) if is_size[[*{*shape.terms(r)} - {before}]].all())
        full = min([shape.matrix.upper[before], *(most(before, row) for row in sizes)])
        level = self.ends[last]
        return min(most(level, self.chain[last]), max(full, shape.matrix.lower[level]))
