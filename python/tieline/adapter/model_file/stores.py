"""A stated store, and the variables and rows in which the model has its levels."""

from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property

import numpy as np
from scipy import sparse

from tieline.adapter.model_file.file import ModelFile, Store
from tieline.adapter.model_file.reading import NamedMatrix
from tieline.adapter.model_file.shape import Shape, Terms
from tieline.common.name_pattern import PERIOD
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


class Level:
    """The series of a store's levels."""

    def __init__(self, shape: Shape, name: str, stated: Store) -> None:
        self.name, self.stated = name, stated
        self._shape, self._first, self._last = shape, shape.numbers[0], shape.numbers[-1]
        # Only a stored file can lack an `at` that is not the default.
        self.shift = int((stated.at or self._by_flows()) == "beginning")
        # By period, the variable of the level at its end.
        self.ends = ends = {n - self.shift: v for n, v in shape.named.numbered[name].items()}
        self.opening = ends.get(self._first - 1)
        if self.opening is not None and shape.balances(ends.get(self._last - 1), self.opening):
            ends.setdefault(self._last, self.opening)  # A cycle ends at its first level.

    @property
    def mwh(self) -> float:
        return self.stated.mwh or self._plain_mwh or 1.0

    def balances(self, number: int) -> list[int]:
        return self._shape.balances(self.ends.get(number - 1), self.ends.get(number))

    @cached_property
    def chain(self) -> dict[int, int]:
        """By period after the first, a row that leads from the level before to its own."""
        return {n: rows[0] for n in self._shape.numbers[1:] if (rows := self.balances(n))}

    @cached_property
    def cycle(self) -> list[int]:
        """The first period's balances, if they begin from the last level."""
        first, last = self.ends.get(self._first), self.ends.get(self._last)
        is_possible = self.opening is None and len(self._shape.numbers) > 2
        return self._shape.balances(last, first) if is_possible else []

    def lone_balances(self, number: int, flows_of: int) -> list[int]:
        """The rows that have one period's level as their only one, beside flows of some period."""
        shape, level, found = self._shape, self.ends.get(number), []
        usual = {shape.names[v] for row in self.chain.values() for v in shape.terms(row)}
        for row in shape.rows(level):
            others = shape.terms(row).keys() - {level}
            flows = {shape.names[v] for v in others if shape.number_of.get(v) == flows_of}
            is_alone = all(shape.names[v] != self.name for v in others)
            if is_alone and (flows & usual if usual else flows) and not shape.recurs(row):
                found.append(row)
        return found

    def first_balances(self) -> list[int]:
        return self.lone_balances(self._first, self._first)

    def shifts(self, opens_at: float) -> Terms:
        """By row, what to add to the limits that have a number for the opening level."""
        shape, matrix, rows = self._shape, self._shape.matrix, self.first_balances()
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
        else:  # Each level is the opening and all flows since, which fade as the opening does.
            terms = shape.terms(rows[0])
            flow = next(v for v in terms if shape.has_period[v] and shape.names[v] != self.name)
            for number in shape.numbers[1:]:
                for row in self.lone_balances(number, self._first):
                    shares[row] = shape.terms(row).get(flow, 0) / terms[flow] * weights[rows[0]]
                    if number == self._first + 1:
                        kept = shares[row] / shape.terms(row)[self.ends[number]]
        change = kept * opens_at + (self.stated.first_inflow or 0) - stated
        return {row: change * share for row, share in shares.items()}

    def kept(self, number: int) -> float:
        """The share of a level that lasts through a period."""
        terms = self._shape.terms(self.chain[number])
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
        if self.shift and self._by_flows() == "end":
            raise FieldError("is contradicted by the balances, which show the end", *path, "at")

    def doubts(self) -> Iterator[tuple[str, str]]:
        """Each field whose default is not shown to fit, with a value or what it stands for."""
        if self.shift and not self.stated.at:
            yield "at", '"beginning"'
        if not (self.stated.mwh or self._plain_mwh):
            yield "mwh", "MWH_THAT_A_UNIT_GIVES_AT_ITS_BEST_OUTLET"

    def _by_flows(self) -> str | None:
        """A period's flows lead from the level at its beginning to that at its end."""
        shape, levels = self._shape, self._shape.named.numbered[self.name]
        if self._first - 1 in levels:
            return "end"
        number = shape.numbers[(len(shape.numbers) - 1) // 2]
        rows = shape.balances(levels.get(number), levels.get(number + 1))
        flows = (v for row in rows for v in shape.terms(row) if shape.names[v] != self.name)
        numbers = {shape.number_of.get(v) for v in flows} & {number, number + 1}
        return None if len(numbers) != 1 else "beginning" if number in numbers else "end"

    @cached_property
    def outlets(self) -> Terms:
        """For each drain that is itself a power, the MWh that a unit of the level gives by it."""
        shape, number, found = self._shape, self._shape.numbers[len(self._shape.numbers) // 2], {}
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
        shape, best = self._shape, max(self.outlets.values(), default=0)
        is_last = all(sum(map(shape.is_equation, shape.rows(flow))) <= 2 for flow in self.outlets)
        return best if is_last and _LEAST_EFFICIENCY <= best <= 1.01 else None

    def with_last_level(self, named: NamedMatrix) -> NamedMatrix:
        """The model with a variable in place of the number that it has for the last level."""
        shape, last, path = self._shape, self._last, ("stores", self.name, "last_inflow")
        if last in self.ends:
            raise FieldError("is for a last level that is a number, but this is a variable", *path)
        before = self.ends.get(last - 1)
        rows = self.lone_balances(last - 1, last)
        if before is None or len(rows) != 1 or not self.chain:
            raise FieldError("needs one balance in the model's last period", *path)
        row, matrix = rows[0], named.matrix
        # Periods may differ in what leaks away or in the scale of their rows, but not in both.
        own = shape.terms(row)[before]
        kept = [*map(self.kept, self.chain)]
        weights = [shape.terms(each)[self.ends[n]] for n, each in self.chain.items()]
        if np.allclose(kept, kept[0]):
            weight = -own / kept[0]
        elif np.allclose(weights, weights[0]):
            weight = -np.sign(own) * abs(weights[0])
        else:
            raise FieldError("cannot tell the last level: give that a variable", *path)
        constant = min(matrix.row_lower[row], matrix.row_upper[row], key=abs)
        level = (self.stated.last_inflow or 0) - constant / weight
        column = sparse.csr_array(([weight], ([row], [0])), (len(matrix.row_lower), 1))
        shift = weight * level * (np.arange(len(matrix.row_lower)) == row)
        matrix = replace(
            matrix,
            costs=np.append(matrix.costs, 0),
            lower=np.append(matrix.lower, level),
            upper=np.append(matrix.upper, level),
            rows=sparse.csr_array(sparse.hstack([matrix.rows, column])),
            row_lower=matrix.row_lower + shift,
            row_upper=matrix.row_upper + shift,
        )
        number = last + self.shift
        numbered = {**named.numbered[self.name], number: len(named.variables)}
        variables = [*named.variables, self.name.replace(PERIOD, str(number))]
        return replace(
            named,
            matrix=matrix,
            variables=variables,
            numbered=named.numbered | {self.name: numbered},
        )
