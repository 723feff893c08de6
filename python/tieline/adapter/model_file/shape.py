"""What a model's rows show of its series: which are powers, and which are carried on as levels."""

from collections.abc import Collection, Iterator, Mapping
from functools import cached_property

import numpy as np

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Bools

Terms = dict[int, float]  # coefficients, by variable or by row


class Shape:
    """A model whose periods have these `numbers`, and whose `exports` are these series."""

    def __init__(self, named: NamedMatrix, numbers: range, exports: Collection[str]) -> None:
        self.named, self.matrix, self.numbers = named, named.matrix, numbers
        self._columns, self._exports = named.matrix.rows.tocsc(), exports
        self.series: dict[str, Mapping[int, int]] = {}
        # Where a first value is fixed, Pyomo writes a number, and the series begins a period late.
        self.late: dict[str, Mapping[int, int]] = {}  # numbered as if they did not
        for name, each in named.numbered.items():
            if numbers[0] in each:
                self.series[name] = each
            elif min(each) == numbers[0] + 1:
                table = self.series if self.opens_periods(name) else self.late
                table[name] = {number - 1: variable for number, variable in each.items()}

    def levels(self, declared: Collection[str] | None) -> list[str]:
        """Unless the operator has listed them, whatever could be one."""
        if declared is None:
            return [*filter(self._could_be_level, self.series | self.late)]
        return [*declared]

    def opens_periods(self, name: str) -> bool:
        """Whether its values are those at the periods' beginnings.

        It then has one more at the end, or else a period's flows drain the next period's level.
        """
        variables, number = self.named.numbered[name], self.numbers[(len(self.numbers) - 1) // 2]
        if self.numbers[0] - 1 in variables:
            return False
        following = variables.get(number + 1)
        return self.numbers[-1] + 1 in variables or any(
            all(self.number_of.get(v, number) <= number for v in self.terms(row) if v != following)
            and self._is_drained(row, name)
            for row in self.balances(variables.get(number), following)
        )

    def closing(self, name: str) -> Mapping[int, int]:
        """A level's variable as each period ends."""
        shift = self.opens_periods(name)
        return {number - shift: variable for number, variable in self.named.numbered[name].items()}

    def balances(self, before: int | None, level: int | None) -> list[int]:
        """The rows that lead from one level to the next, by way of some flows."""
        earlier, now = self.rows(before), self.rows(level)
        both = sorted(earlier.keys() & now)
        return [row for row in both if earlier[row] * now[row] < 0 and len(self.terms(row)) > 2]

    def first_balances(self, level: int, following: int | None) -> list[int]:
        """The like of those that lead on from a first level. Its opening is in their constants."""
        later = self.rows(following)
        kinds = [{self.names[v] for v in self.terms(r)} for r in self.balances(level, following)]
        recurring = {self.kind(row) for row in later.keys() - self.rows(level)}
        return [
            row
            for row in self.rows(level)
            if row not in later
            and self.kind(row) not in recurring
            and any(len(kind & {self.names[v] for v in self.terms(row)}) > 1 for kind in kinds)
        ]

    def worth_mw(self, name: str, upstream: Collection[str] = ()) -> float:
        """For how many MW a unit of a level lasts one period, by its best outlet. It is 0 if no
        power shows that, and for a count that grows with output, as of fuel that has been burnt."""
        return max((mw for _, _, mw in self.outlets(name, upstream)), default=0)

    def outlets(
        self, name: str, upstream: Collection[str] = ()
    ) -> Iterator[tuple[int, float, float]]:
        """Each way out of a store in one period: a flow, how much of that a unit of the level
        gives, and the MW that those supply."""
        closing, number = self.closing(name), self.numbers[len(self.numbers) // 2]
        for row in self.balances(closing.get(number - 1), closing.get(number)):
            terms, exports = self.terms(row), self.exports_in(row)
            for flow in exports or [v for v in terms if self.names[v] != name]:
                if (share := terms[closing[number]] / terms[flow]) > 0:
                    yields_mw = [1.0] if exports else self._yields_mw(flow, {*upstream, name})
                    yield from ((flow, share, share * mw) for mw in yields_mw if mw > 0)

    def _yields_mw(self, flow: int, upstream: Collection[str]) -> list[float]:
        """What a unit that leaves a store supplies by each plant, with the lakes below."""
        plants_mw, below_mw = {self.supply_mw(flow)}, 0.0
        for row, weight in self.rows(flow).items():
            terms = {} if self.exports_in(row) else self.terms(row)
            names = [self.names[v] for v in terms]
            for variable in (v for v in terms if terms[v] * weight < 0 and v in self.number_of):
                name, share = self.names[variable], -weight / terms[variable]
                before = self.named.numbered[name].get(self.number_of[variable] - 1)
                if before in terms and name not in upstream and name not in self.powers:
                    below_mw = max(below_mw, share * self.worth_mw(name, upstream))
                elif self.is_equation(row) and len({*names}) == len(names):
                    plants_mw.add(share * self.supply_mw(variable))
        return [mw + below_mw for mw in plants_mw if mw > 0 or mw == max(plants_mw)]

    def supply_mw(self, variable: int) -> float:
        """What a unit of it lets the area export, or 0 if it is no power."""
        return self.powers.get(self.names[variable], 0)

    def exports_in(self, row: int) -> list[int]:
        return [variable for variable in self.terms(row) if self.names[variable] in self._exports]

    @cached_property
    def powers(self) -> dict[str, float]:
        """`supply_mw` by series. Exports are in MW. From their rows, one period's equations lead to
        the other powers: a bus's balance adds them up, and one of two variables converts a unit."""
        last = self.numbers[-1]
        found = dict.fromkeys(self._exports, 1.0)
        queue = [self.named.numbered[name][last] for name in self._exports]
        for known in queue:
            is_export = self.names[known] in self._exports
            for row, weight in self.rows(known).items():
                terms = self.terms(row)
                own = {v: x for v, x in terms.items() if self.number_of.get(v) == last}
                if not (is_export or (self.is_equation(row) and own == terms)):
                    continue
                converts = is_export or sum(not self._is_switch[v] for v in own) == 2
                for variable, x in own.items():
                    if self.names[variable] not in found and (converts or abs(x) == abs(weight)):
                        found[self.names[variable]] = -x / weight * found[self.names[known]]
                        queue += [] if self._is_switch[variable] else [variable]
        return found

    def _could_be_level(self, name: str) -> bool:
        """Whether a balance carries it on. One that lets it spill looks like an output's ramp."""
        series = self.series.get(name) or self.late[name]
        variables = [series.get(self.numbers[0] + period) for period in range(3)]
        first, second, third = map(self.rows, variables)
        is_used = any(len(self.terms(row)) > 1 for row in second.keys() - first - third.keys())
        is_status = self._is_switch[variables[0]]
        for row in (row for row in first.keys() & second if first[row] * second[row] < 0):
            is_drained = self._is_drained(row, name)
            is_power = name in self.powers or (name in self._joined and not is_drained)
            spills = not is_power and row in self.balances(*variables[:2])
            if not np.isin([*self.terms(row)], self.matrix.integers).any():
                if self.is_equation(row) or spills:
                    return True
            # With a whole number it is a pump of fixed speed, or else a status or a start's ramp.
            elif spills and not is_status and (self.is_equation(row) or is_drained or not is_used):
                return True
        total = None if is_status or name in self.powers else self.running_sum(series)
        return total is not None and self._is_drained(total, name)

    def running_sum(self, levels: Mapping[int, int]) -> int | None:
        """The last level's row, if each follows from the opening and all flows since.

        It then has all the flows of the row before it, and not that row's level.
        """
        before, last = (levels.get(max(levels) - back) for back in (1, 0))
        earlier = [
            flows
            for row in self.rows(before).keys() - self.rows(last)
            if len(flows := (self.terms(row).keys() - {before}) & self.number_of.keys()) > 1
        ]
        rows = sorted(self.rows(last).keys() - self.rows(before))
        return next(
            (r for r in rows if any(each <= self.terms(r).keys() for each in earlier)), None
        )

    def _is_drained(self, row: int, name: str) -> bool:
        """Whether a series falls in the row by something that leads to the exports.

        In a ramp that place has a reserve, which supplies nothing.
        """
        terms = self.terms(row)
        level = max((v for v in terms if self.names[v] == name), key=self.number_of.__getitem__)
        fills = {self.names[v] for v, x in terms.items() if x * terms[level] < 0}
        drains = {self.names[v] for v in terms if not self._is_switch[v]} - {name, *fills}
        return any(self.powers.get(flow, flow in self._joined) > 0 for flow in drains)

    @cached_property
    def _joined(self) -> set[str]:
        """The series that equations within one period join to the exports, as by way of angles."""
        last = self.numbers[-1]
        queue = [self.named.numbered[name][last] for name in self._exports]
        found = {*queue}
        for known in queue:
            for row in self.rows(known):
                members = self.terms(row).keys() & self.number_of.keys()
                is_balance = self.is_equation(row) or self.exports_in(row)
                if is_balance and all(self.number_of[v] == last for v in members):
                    queue += members - found
                    found |= members
        return {self.names[variable] for variable in found}

    def recurs(self, row: int) -> bool:
        """Whether the period before or the next has a row of the same variables, as far apart."""
        for shift in -1, 1:
            moved = {self._moved(variable, shift) for variable in self.terms(row)}
            for variable in moved - self.terms(row).keys():
                if any(self.terms(other).keys() == moved for other in self.rows(variable)):
                    return True
        return False

    def _moved(self, variable: int, shift: int) -> int | None:
        if variable not in self.number_of:
            return variable
        return self.named.numbered[self.names[variable]].get(self.number_of[variable] + shift)

    def rows(self, variable: int | None) -> Terms:
        if variable is None:
            return {}
        entries = slice(*self._columns.indptr[variable : variable + 2])
        rows, weights = self._columns.indices[entries], self._columns.data[entries]
        return {row: x for row, x in zip(rows.tolist(), weights.tolist(), strict=True) if x}

    def terms(self, row: int) -> Terms:
        rows = self.matrix.rows
        entries = slice(*rows.indptr[row : row + 2])
        pairs = zip(rows.indices[entries].tolist(), rows.data[entries].tolist(), strict=True)
        return {variable: x for variable, x in pairs if x}

    def kind(self, row: int) -> tuple[bool, frozenset[tuple[str, bool]]]:
        """What a row has in common with its like in other periods: its series and their signs."""
        signs = frozenset((self.names[v], x > 0) for v, x in self.terms(row).items())
        return self.is_equation(row), signs

    def is_equation(self, row: int) -> bool:
        return bool(self.matrix.row_lower[row] == self.matrix.row_upper[row])

    def constant(self, row: int) -> float:
        return float(min(self.matrix.row_lower[row], self.matrix.row_upper[row], key=abs))

    @cached_property
    def names(self) -> list[str]:
        """Each variable's series, or its own name if it has none."""
        series = {v: name for name, each in self.named.numbered.items() for v in each.values()}
        return [series.get(v, name) for v, name in enumerate(self.named.variables)]

    @cached_property
    def number_of(self) -> dict[int, int]:
        return {v: number for each in self.named.numbered.values() for number, v in each.items()}

    @cached_property
    def _is_switch(self) -> Bools:
        return self.matrix.is_switch()
