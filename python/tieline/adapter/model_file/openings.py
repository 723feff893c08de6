"""What a model says of the time before its first period, and how a new day takes that over.

A model without a start begins again at each midnight. Its opening levels are those of the first day
only, and to use them again would refill its stores.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from math import copysign, isclose, isnan, nan

import numpy as np

from tieline.adapter import Area
from tieline.adapter.matrix import ABSENT, Matrix
from tieline.adapter.model_file.named_openings import NamedOpenings
from tieline.adapter.model_file.shape import Shape, Terms
from tieline.adapter.model_file.stores import LACKED
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats
from tieline.common.solver_interface import CLOSING, GAP
from tieline.study.errors import FieldError
from tieline.study.own_file import repeats_daily


@dataclass(frozen=True)
class Carried:
    """What makes a new day follow from the past."""

    values: dict[int, float] = field(default_factory=dict)  # by variable
    shifts: dict[int, float] = field(default_factory=dict)  # of the limits, by row
    # By row and variable, where one that has other uses too stands for an opening.
    terms: dict[tuple[int, int], float] = field(default_factory=dict)
    # What was left in each store that opens at a constant which is not known to fit that.
    refilled: dict[str, float] = field(default_factory=dict)
    faults: list[str] = field(default_factory=list)  # of what else it cannot take over

    def applied_to(self, matrix: Matrix) -> Matrix:
        """The `shifts` and the `terms`."""
        rows, shifts = matrix.rows.copy(), np.zeros(len(matrix.row_lower))
        shifts[[*self.shifts]] = [*self.shifts.values()]
        for (row, variable), value in self.terms.items():
            shifts[row] -= rows[row, variable] * value
            rows[row, variable] = 0
        lower, upper = matrix.row_lower + shifts, matrix.row_upper + shifts
        return replace(matrix, rows=rows, row_lower=lower, row_upper=upper)

    def check(self) -> None:
        for fault in self.faults:
            raise FieldError(fault, "model_file")
        for name, left in self.refilled.items():
            raise FieldError(
                f"is missing, so the model would begin again at its stated level of {name}, and "
                f"the latest plan leaves {left:g}. To go on from that, say how much of its first "
                f'balance\'s constant is inflow, as in "first_inflows": {{"{name}": 0}}. Or give '
                "the file a start, and a model that covers the run. If that is no level, list "
                "those that are in `stores`",
                "start",
            )


class Openings:
    """Those of one model."""

    def __init__(self, shape: Shape) -> None:
        self._shape, self._matrix, self._numbers = shape, shape.matrix, shape.numbers

    def variables(self) -> Bools:
        """Those that lead into a series, such as `lake_0` before periods 1 to 24."""
        is_opening = np.zeros(len(self._matrix.costs), bool)
        for variables in self._shape.series.values():
            is_opening[[v for number, v in variables.items() if number < self._numbers[0]]] = True
        return is_opening

    def before_first(self, carried: Collection[int]) -> list[int]:
        """Those of these variables that belong to no period."""
        return [v for v in carried if self._shape.number_of.get(v) not in self._numbers]

    def constants(self) -> Bools:
        """The variables of no series that a bound or a row of their own fixes."""
        is_constant = self._bounds.lower == self._bounds.upper
        is_constant[[*self._shape.number_of]] = False
        return np.asarray(is_constant)

    def closings(self) -> dict[str, list[int]]:
        """For each series that is numbered by the periods' beginnings, the variables at their ends.

        Plans carry these too, since a run is given only the periods that are over.
        """
        shape = self._shape
        ends = {name: self._ends(name) for name in filter(shape.opens_periods, shape.series)}
        return {
            CLOSING + name: [variables.get(number, ABSENT) for number in self._numbers]
            for name, variables in ends.items()
        }

    def _ends(self, name: str) -> Mapping[int, int]:
        """As `Shape.closing`, except that a cycle ends at its first level."""
        closing, last = self._shape.closing(name), self._numbers[-1]
        first = closing.get(self._numbers[0] - 1)
        if first is not None and self._shape.balances(closing.get(last - 1), first):
            return {last: first, **closing}
        return closing

    def final_number(self, name: str, plan: Mapping[str, Floats]) -> float | None:
        """A store's last level in a plan that ends with the model, if that is only a number."""
        shape, levels, last = self._shape, self._ends(name), self._numbers[-1]

        def value(variable: int) -> float:
            values = plan.get(shape.names[variable], ())
            back = 1 + last - shape.number_of.get(variable, last)
            return float(values[-back]) if 0 < back <= len(values) else nan

        return None if last in levels else self._by_last_balance(levels, last, value)

    def _by_last_balance(
        self, levels: Mapping[int, int], last: int, value: Callable[[int], float]
    ) -> float | None:
        """The level for which a period's balance has a number, or None if the store has gone.

        That number has the inflow too, so the level is NaN if the inflows vary.
        """
        shape, before = self._shape, levels.get(last - 1)
        if before is None or not (models := shape.balances(levels.get(last - 2), before)):
            return None
        model, series = models[0], {shape.names[v] for v in shape.terms(models[0])}
        rows = [
            row
            for row in sorted(shape.rows(before).keys() - shape.rows(levels[last - 2]))
            if {shape.names[v] for v in shape.terms(row)} == series
        ]
        if not rows:
            return None
        if any(np.ptp(inflows) > TOLERANCE_MW for inflows in self._inflows(levels)):
            return nan
        weight, earlier = shape.rows(before)[model], shape.rows(levels[last - 2])[model]

        def unlike_model(row: int) -> tuple[bool, float]:
            """A limit by the head has the same series."""
            apart = abs(abs(shape.terms(row)[before]) - abs(earlier))
            return shape.is_equation(row) != shape.is_equation(model), apart

        terms = shape.terms(row := min(rows, key=unlike_model))
        inflow, kept = shape.constant(model) / weight, -earlier / weight
        # Periods differ either in what leaks away, or in the scale of their rows.
        if isclose(kept, self._kept(levels)):
            weight = -terms[before] / kept
        weight = copysign(weight, -terms[before])
        level = inflow - sum(x * value(v) for v, x in terms.items()) / weight
        if shape.is_equation(model):
            return level
        stated = inflow - shape.constant(row) / weight
        return min(level, max(stated, self._capacity(before)))  # The rest is spilt.

    def _capacity(self, level: int) -> float:
        """By its bound, and by rows with only fixed sizes beside it, as `lake_t - size <= 0`."""
        shape, matrix, bounds = self._shape, self._matrix, self._bounds
        most = float(matrix.upper[level])
        for row, weight in shape.rows(level).items():
            others = {v: x for v, x in shape.terms(row).items() if v != level}
            if all(
                bounds.lower[v] == bounds.upper[v] and shape.names[v] != shape.names[level]
                for v in others
            ):
                limit = (matrix.row_upper if weight > 0 else matrix.row_lower)[row]
                rest = sum(x * bounds.lower[v] for v, x in others.items())
                most = min(most, float(limit - rest) / weight)
        return most

    def carried(
        self, area: Area, levels: Collection[str], first_inflows: Mapping[str, float]
    ) -> Carried:
        """Take over how the area stood as the model's first period began, if plans came before it.

        A model with a start takes over only the levels that it leaves free.
        """
        carried, repeats = Carried(), repeats_daily(area)
        follows_gap = area.past.get(GAP, np.zeros(0))[: -area.from_period or None][-1:].any()
        for name, variables in self._shape.series.items():
            if (left := self._left(name, area)) is None:
                continue
            is_level = name in levels or name in first_inflows
            if follows_gap and not is_level:  # Its units have had time to come to what it states.
                continue
            if repeats:
                self._carry_earlier(carried, name, area)
            if (opening := self._opening(name, is_level=is_level)) is None:
                is_needed = repeats and is_level and self._opening_binds(name, area.from_period)
            else:  # Once periods are past, they say where the first level or a cycle began.
                is_known = area.from_period and self._shape.number_of.get(opening) in self._numbers
                is_needed = not is_known and (
                    repeats or (is_level and not self._is_stated(opening))
                )
            if not is_needed:
                continue
            if isnan(left):
                carried.faults.append(
                    f"has no variable for {name} after its last period, so no plan says what is "
                    "left. Add one, and state any final level in a constraint on it"
                )
            elif opening is not None:
                self._carry(carried, opening, name, left)
                if not is_level:
                    carried.terms.update({(r, opening): 0 for r in self._tripped(opening, name)})
            elif name in first_inflows:
                carried.shifts.update(self._shifts(name, left, first_inflows[name]))
            elif not self._opens_at(variables, left):
                carried.refilled[name] = left
        if repeats:
            carried.faults.extend(self._late_levels(area, levels))
        if repeats and not follows_gap:
            carried.faults.extend(self._unexplained(area, levels))
        return carried

    def _opening_binds(self, name: str, kept: int) -> bool:
        """Whether the number that opens a store reaches the open periods, or a kept level does."""
        levels = self._shape.named.numbered[name]
        return self._numbers[0] + kept <= max(min(levels), self._numbers[0]) or self._is_sum(levels)

    def _late_levels(self, area: Area, levels: Collection[str]) -> Iterator[str]:
        """The stores that would be refilled, since their first period's level is a number."""
        for name, variables in self._shape.late.items():
            left = self._left(name, area) if name in levels else None
            binds = self._opening_binds(name, area.from_period)
            if left is not None and binds and not self._opens_at(variables, left):
                yield (
                    f"has no variable for the first period's {name}, so it cannot go on from the "
                    f"{left:g} that the latest plan leaves. Give that level a variable and a "
                    "balance in every period. If it is no level, list those that are in `stores`"
                )

    def _unexplained(self, area: Area, levels: Collection[str]) -> Iterator[str]:
        for variable, name in () if area.from_period else self._named.unexplained(levels):
            if self._left(name, area) is not None:
                yield (
                    f"may mean {self._shape.names[variable]} as the state before a day's first "
                    f"period, as of {name}, but no row shows that. Name it as its series, with the "
                    "number before the first period's. If it is the same every day, write a number "
                    "in its place"
                )

    def _carry_earlier(self, carried: Carried, name: str, area: Area) -> None:
        """Those from before the opening, as for a minimum time or a river's delay."""
        shape, first, kept = self._shape, self._numbers[0], slice(-area.from_period or None)
        numbers = {v: n for v, (series, n) in self._named.places.items() if series == name}
        numbers |= {v: n for n, v in shape.series[name].items()}
        past = area.past[name][kept]
        for variable, number in numbers.items():
            if (back := first - number) < 2:
                continue
            if back <= len(past):
                self._carry(carried, variable, name, float(past[-back]))
            elif back > len(self._numbers):
                carried.faults.append(
                    f"reaches back {back} periods with {shape.named.variables[variable]}, but a "
                    "new day is given only one horizon of its past: give the file a `start`"
                )

    def _carry(self, carried: Carried, variable: int, name: str, value: float) -> None:
        """One without a number may have other uses, as if a full lake opens at its capacity."""
        shape = self._shape
        if variable in shape.number_of:
            carried.values[variable] = value
            return
        opens = self._rows_opened_by(variable, name)
        others = {row: shape.terms(row).keys() - {variable} for row in shape.rows(variable)}
        final = {shape.closing(name).get(self._numbers[-1])}
        is_cycle = final in others.values() and not self._is_stated(variable)
        if is_cycle or all(
            row in opens or rest <= final or self._only_limits(row, variable)
            for row, rest in others.items()
        ):
            carried.values[variable] = value
            return
        carried.terms.update({(row, variable): value for row in opens})
        if self._is_fixed_at(variable, value) or self._is_capacity(variable, name):
            return
        for row in sorted(others.keys() - opens):
            if any(shape.number_of.get(v) in self._numbers for v in others[row] - final):
                carried.faults.append(
                    f"opens {name} with {shape.names[variable]}, and row {shape.named.rows[row]} "
                    f"may mean its stated value or the {value:g} that the latest plan leaves. "
                    "Where it means the opening, name it as its series, with the number before "
                    "the first period's. Elsewhere write a number in its place"
                )

    def _is_fixed_at(self, variable: int, value: float) -> bool:
        ends = self._bounds.lower[variable], self._bounds.upper[variable]
        return all(abs(end - value) <= TOLERANCE_MW for end in ends)

    def _is_capacity(self, variable: int, name: str) -> bool:
        """Whether period after period has a row like `lake_t - size <= 0`."""
        shape, matrix = self._shape, self._matrix
        return any(
            [(shape.names[v], x) for v, x in shape.terms(row).items() if v != variable]
            == [(name, -weight)]
            and (matrix.row_lower if weight > 0 else matrix.row_upper)[row] == 0
            and shape.recurs(row)
            for row, weight in shape.rows(variable).items()
        )

    def _tripped(self, opening: int, name: str) -> list[int]:
        """The ramps and shut-down limits of a unit that the model opens at 0 and holds there.

        Only one that is out in every period cannot have given the published output by this model.
        Any other may be off in the same hours every day.
        """
        shape, outputs = self._shape, self._shape.series[name]
        first = outputs[self._numbers[0]]
        if not self._is_fixed_at(opening, 0) or first in self._integers:
            return []
        if not all(self._is_out(outputs[n]) for n in self._numbers if n in outputs):
            return []
        return [
            row
            for row, weight in shape.rows(opening).items()
            if shape.terms(row).get(first) == -weight
            or shape.terms(row).keys() - {opening} <= self._integers
        ]

    def _is_out(self, output: int) -> bool:
        """Whether its maximum is 0, by a bound or by a status that is fixed."""
        shape, matrix = self._shape, self._matrix
        return self._is_fixed_at(output, 0) or any(
            (matrix.row_upper if weight > 0 else matrix.row_lower)[row] == 0
            and self._bounds.lower[output] == 0
            and all(
                shape.number_of.get(v) == shape.number_of[output]
                and (self._bounds.lower if x * weight > 0 else self._bounds.upper)[v] == 0
                for v, x in shape.terms(row).items()
            )
            for row, weight in shape.rows(output).items()
        )

    def _rows_opened_by(self, named: int, name: str) -> set[int]:
        shape, levels = self._shape, self._shape.series[name]
        rows = {*self._named.opened_by(named), *self.rows(name), *self._sums(name)}
        if self._is_sum(levels):  # With losses, its rows differ in their coefficients.
            rows |= {
                row for v in levels.values() for row in shape.rows(v) if shape.is_equation(row)
            }
        return rows & shape.rows(named).keys()

    def _sums(self, name: str) -> Terms:
        """Each row of a running sum that has the opening in it, and its level's coefficient."""
        shape, levels = self._shape, self._shape.series[name]
        if (last := shape.running_sum(levels)) is None:
            return {}
        total = shape.terms(last)
        flows = {v: x / total[levels[max(levels)]] for v, x in total.items()}
        return {
            row: weight
            for level in levels.values()
            for row, weight in shape.rows(level).items()
            if shape.is_equation(row) == shape.is_equation(last)
            if len(terms := shape.terms(row)) > 1 or shape.is_equation(row)
            if all(v == level or isclose(x / weight, flows.get(v, 0)) for v, x in terms.items())
        }

    def _only_limits(self, row: int, opening: int) -> bool:
        """Whether the row has no period, and does not set anything else by the opening."""
        shape, others = self._shape, self._shape.terms(row).keys() - {opening}
        others -= self._named.places.keys()
        if any(shape.number_of.get(v, -np.inf) >= self._numbers[0] for v in others):
            return False
        is_fixed = self._bounds.lower[[*others]] == self._bounds.upper[[*others]]
        return bool(is_fixed.all()) or not shape.is_equation(row)

    def _left(self, name: str, area: Area) -> float | None:
        """A series' published value as the model's first period began."""
        past, then = area.past, -area.from_period - 1

        def value(series: str) -> float | None:
            return float(past[series][then]) if len(past.get(series, ())) >= -then else None

        if value(name) is None or value(LACKED + name):
            return None
        if closing := value(CLOSING + name):
            return closing
        if not self._shape.opens_periods(name):
            return value(name)
        return self._closing_by_balance(name, area, value)

    def _closing_by_balance(
        self, name: str, area: Area, value: Callable[[str], float | None]
    ) -> float | None:
        """For a plan that was stored without `closings`, where zeros may stand in for them."""
        shape, closing = self._shape, self._ends(name)
        number = self._numbers[: max(round(24 / area.period_hours), 1)][-1]
        before, level = closing.get(number - 1), closing.get(number)
        is_noted = area.past.get(CLOSING + name, np.zeros(0))[: -area.from_period or None].any()
        if is_noted and self._numbers[-1] in closing:
            return 0
        if level is None:
            final = self._by_last_balance(closing, number, lambda v: value(shape.names[v]) or 0)
            if final is not None:
                return final
            # The model has no balance for that period, so use another's.
            if any(np.ptp(inflows) > TOLERANCE_MW for inflows in self._inflows(closing)):
                return nan
            before, level = closing.get(max(closing) - 1), closing[max(closing)]
        for row in shape.balances(before, level):
            terms = shape.terms(row)
            weight = terms.pop(level)
            rest = sum(x * (value(shape.names[v]) or 0) for v, x in terms.items())
            return (shape.constant(row) - rest) / weight
        return value(shape.named.variables[closing[max(closing)]])

    def _opening(self, name: str, *, is_level: bool) -> int | None:
        """The variable that has a series' value before the first period, if there is one."""
        shape, variables, first = self._shape, self._shape.series[name], self._numbers[0]
        if first - 1 in variables:
            return variables[first - 1]
        if not is_level:
            places = self._named.places
            return next((v for v in places if places[v] == (name, first - 1)), None)
        if shape.opens_periods(name) and first in shape.named.numbered[name]:
            return variables[first]
        if self._is_cyclic(variables):
            return variables[self._numbers[-1]]
        return self._named_opening(variables)

    def _named_opening(self, variables: Mapping[int, int]) -> int | None:
        """One without a period, as `lake_init`, that stands where later rows have the level before.

        Beside a larger constant it may as well be a part of the inflow.
        """
        shape = self._shape
        first, second = (variables.get(self._numbers[0] + period) for period in range(2))
        later = {v for row in shape.balances(first, second) for v in shape.terms(row)}
        name = shape.names[variables[self._numbers[0]]]
        of_others = {v for v, place in self._named.places.items() if place.series != name}
        for row, weight in shape.rows(first).items():
            terms, is_sum = shape.terms(row), shape.is_equation(row) and self._is_sum(variables)
            named = [v for v in terms.keys() - later - of_others if v not in shape.number_of]
            if (
                (is_sum or row in self.rows(name))
                and len(named) == 1
                and (is_sum or len(terms) == len(later))
                and np.isclose(-terms[named[0]] / weight, [1, self._kept(variables)]).any()
                and abs(terms[named[0]] * self._bounds.upper[named[0]]) >= abs(shape.constant(row))
            ):
                return named[0]
        return None

    def _is_stated(self, variable: int) -> bool:
        """Whether the model leaves it no choice."""
        shape, is_fixed = self._shape, self._bounds.lower == self._bounds.upper
        return bool(is_fixed[variable]) or any(
            shape.is_equation(row) and is_fixed[[*shape.terms(row).keys() - {variable}]].all()
            for row in shape.rows(variable)
        )

    def _is_sum(self, variables: Mapping[int, int]) -> bool:
        """Whether each level follows from the opening and all flows since, and not the last one."""
        return self._shape.running_sum(variables) is not None

    def setting(self, carried: Collection[int]) -> Bools:
        """The rows that have only these variables."""
        sizes = abs(self._matrix.rows)
        is_carried = np.isin(np.arange(len(self._matrix.costs)), list(carried))
        return np.asarray((sizes @ is_carried > 0) & (sizes @ ~is_carried == 0))

    def outdated(self, carried: Collection[int]) -> Bools:
        """The rows that only state or limit what these variables were on the first day."""
        shape, outdated = self._shape, self.setting(carried)
        for variable in self.before_first(carried):
            outdated[[r for r in shape.rows(variable) if self._only_limits(r, variable)]] = True
        return outdated

    def rows(self, name: str) -> list[int]:
        """Those whose constant has a store's opening level and its first inflow."""
        variables, first = self._shape.series.get(name, {}), self._numbers[0]
        if first + 1 not in variables:
            return []
        if len(sums := self._sums(name)) >= len(variables):
            return sorted(sums.keys() & self._shape.rows(variables[first]))
        return self._shape.first_balances(variables[first], variables[first + 1])

    def _shifts(self, name: str, left: float, inflow: float) -> dict[int, float]:
        shape, matrix, rows = self._shape, self._matrix, self.rows(name)
        weights = shape.rows(shape.series[name][self._numbers[0]])
        stated = max(
            (limit - self._fixed_terms[row]) / weights[row]
            for row in rows
            for limit in (matrix.row_lower[row], matrix.row_upper[row])
            if np.isfinite(limit)
        )
        change = self._kept(shape.series[name]) * left + inflow - stated
        weights = self._sums(name) or {row: weights[row] for row in rows}
        return {row: change * weight for row, weight in weights.items()}

    def _is_cyclic(self, variables: Mapping[int, int]) -> bool:
        """Whether the first period's balance of energy begins from the last level."""
        first, last = variables[self._numbers[0]], variables.get(self._numbers[-1])
        return len(self._numbers) > 2 and bool(self._shape.balances(last, first))

    def _opens_at(self, variables: Mapping[int, int], level: float) -> bool:
        """Whether its constant is just this level, or that and the inflow of every other period."""
        fitting = [level]
        for inflows in self._inflows(variables):
            if np.ptp(inflows) <= TOLERANCE_MW:
                fitting += [share * level + inflows[0] for share in (1, self._kept(variables))]
        return any(abs(a - b) <= TOLERANCE_MW for a in self._stated(variables) for b in fitting)

    def _stated(self, variables: Mapping[int, int]) -> list[float]:
        """The numbers that may hold the opening level. A limit that recurs is none of them."""
        shape, variable = self._shape, variables[self._numbers[0]]
        first, second = shape.rows(variable), shape.rows(variables.get(self._numbers[0] + 1))
        recurring, stated = {shape.kind(row) for row in second.keys() - first}, []
        for row in first.keys() - second:
            is_limit = len(shape.terms(row)) == 1 and not shape.is_equation(row)
            if shape.kind(row) not in recurring and not is_limit:
                fixed = -self._fixed_terms[row] / first[row]
                stated += [fixed + shape.constant(row) / first[row], *filter(None, [fixed])]
        lower, upper = self._matrix.lower[variable], self._matrix.upper[variable]
        return stated or ([float(lower)] if lower == upper else [])

    def _kept(self, variables: Mapping[int, int]) -> float:
        """The share of a level that lasts a period."""
        shape = self._shape
        first, second = (variables.get(self._numbers[0] + period) for period in range(2))
        rows = shape.balances(first, second)
        return -shape.rows(first)[rows[0]] / shape.rows(second)[rows[0]] if rows else 1

    def _inflows(self, variables: Mapping[int, int]) -> list[list[float]]:
        """Those after the first period, for each kind of row that limits the level from above."""
        shape, matrix = self._shape, self._matrix
        inflows: dict[object, list[float]] = {}
        for number in self._numbers[1:]:
            weights = shape.rows(variables.get(number))
            for row in shape.balances(variables.get(number - 1), variables.get(number)):
                limit = (matrix.row_upper if weights[row] > 0 else matrix.row_lower)[row]
                if np.isfinite(limit) and (
                    number == self._numbers[1] or shape.kind(row) in inflows
                ):
                    inflows.setdefault(shape.kind(row), []).append(limit / weights[row])
        return list(inflows.values())

    @cached_property
    def _named(self) -> NamedOpenings:
        return NamedOpenings(self._shape)

    @cached_property
    def _integers(self) -> set[int]:
        return {*self._matrix.integers.tolist()}

    @cached_property
    def _bounds(self) -> Matrix:
        return self._matrix.with_fewer_rows()

    @cached_property
    def _fixed_terms(self) -> Floats:
        """By row, the sum over fixed variables of no series, such as `initial_level`."""
        bounds = self._bounds
        values = np.where(bounds.lower == bounds.upper, bounds.lower, 0)
        values[[v for each in self._shape.series.values() for v in each.values()]] = 0
        return np.asarray(self._matrix.rows @ values)
