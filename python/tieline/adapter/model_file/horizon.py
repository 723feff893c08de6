"""A model as one run sees it: the periods that are past, open and beyond its horizon."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import cached_property

import numpy as np

from tieline.adapter import Area
from tieline.adapter.matrix import ABSENT, Matrix
from tieline.adapter.model_file.continuation import Continuation
from tieline.adapter.model_file.file import ModelFile
from tieline.adapter.model_file.past import LACKED
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import Level
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.engine_error import EngineError
from tieline.common.name_pattern import PERIOD
from tieline.common.solver_interface import CLOSING, HISTORY
from tieline.study.errors import FieldError
from tieline.study.times import time_text


class Horizon:
    """Its series are tables of variables, by period. They are those of the stored plans."""

    def __init__(
        self,
        shape: Shape,
        file: ModelFile,
        area: Area,
        stores: Mapping[str, Level],
        continuation: Continuation,
    ) -> None:
        self._shape, self._file, self._area = shape, file, area
        self._stores, self._continuation, self._start = stores, continuation, area.from_period
        self._numbers = shape.numbers[: self._start + area.periods]
        self.last_number = self._numbers[-1]
        self.whole = {
            name: np.array([variables.get(number, ABSENT) for number in self._numbers])
            for name, variables in shape.named.numbered.items()
            if any(number in self._numbers for number in variables)
        }
        # A variable of none of these periods is a series of its own, and is in all of them.
        placed = {variable for row in self.whole.values() for variable in row.tolist()}
        for name, variable in shape.index.items():
            if variable not in placed:
                self.whole[name] = np.full(len(self._numbers), variable)
        self.open = {name: row[self._start :] for name, row in self.whole.items()}
        # A tie that the file does not name is closed, and a variable that it lacks counts as zero.
        closed = np.full(area.periods, ABSENT)
        self.exports = {tie: self.open.get(file.exports.get(tie, ""), closed) for tie in area.ties}
        self.whole_exports = np.array([self.whole[n] for n in file.exports.values()], np.int64)
        # Each variable's period. One without is put in the last, so that it is never past.
        periods = np.zeros(len(shape.names) + 1, np.int64)
        for row in self.whole.values():
            np.maximum.at(periods, row, np.arange(len(row)))
        self.periods: Ints = periods[:-1]
        # How many of the model's past periods the published plans cover.
        self._known = min(self._start, max(map(len, area.past.values()), default=0))
        # The same name in a model that starts at another time is another variable.
        self._folder = f"{HISTORY}{time_text(file.start) if file.start else ''}/"

    @cached_property
    def series(self) -> dict[str, Ints]:
        """All of a plan's. It carries a level at each period's end, since a later run is given
        only the periods that are over."""
        carried = self._binding_past | self.reached
        series = self.open | {n: np.full(self._area.periods, v) for n, v in carried.items()}
        for name, level in self._stores.items():
            if level.shift:
                ends = [level.ends.get(number, ABSENT) for number in self._numbers[self._start :]]
                series[CLOSING + name] = np.array(ends)
        return series

    @cached_property
    def reached(self) -> dict[str, int]:
        """The past variables that a gap has left open, by the names under which plans have them."""
        names, earlier = self._shape.named.variables, self._continuation.earlier
        return {
            f"{HISTORY}reached/{names[v]}": v
            for v, (low, high) in earlier.items()
            if low < high and self.periods[v] < self._start
        }

    @cached_property
    def is_settled(self) -> Bools:
        is_earlier = np.isin(np.arange(len(self.periods)), [*self._continuation.earlier])
        return np.asarray(is_earlier | (self.periods < self._start))

    def matrix(self, costs: Floats) -> Matrix:
        """The past is fixed and costs nothing, and rows of the past alone no longer bind."""
        shape, area, start = self._shape, self._area, self._start
        matrix = self._continuation.applied_to(shape.matrix)
        fixed, values = np.append(self.periods < start, False), self._published.copy()
        unknown = EngineError(f"no published plan covers the model's first {start} periods")
        if start and not self._known:
            raise unknown
        for name, variable in self._binding_past.items():
            if self.periods[variable] < start - self._known:
                if name not in area.past:
                    raise unknown
                values[variable] = max(area.past[name], key=abs)  # It is 0 before it was carried.
        for tie in self._file.exports.keys() - {*area.ties}:  # the grid has lost this tie
            fixed[self.open[self._file.exports[tie]]] = True
        is_opening = ~shape.has_period & np.isin(np.arange(len(values)), [*shape.number_of])
        is_opening[self._continuation.openings] = True
        # An opening that the model leaves free, as in a cycle, is past once a period is.
        for variable in np.flatnonzero(is_opening & ~shape.is_fixed).tolist() if start else ():
            if (row := area.past.get(shape.named.variables[variable])) is not None:
                fixed[variable], values[variable] = True, row[-1]
        fixed[[*self._continuation.earlier]] = False
        fixed, binds = fixed[:-1], np.full(len(matrix.row_lower), True)
        if start:  # A constant keeps no row open but its own.
            is_constant = shape.is_fixed & ~shape.has_period & ~is_opening & ~self.is_settled
            is_open = ~(self.is_settled | is_opening | is_constant)
            binds = (abs(matrix.rows) @ is_open > 0) | ~shape.rows_with(~is_constant)
        # Later periods cost nothing and trade freely, so they only show that their rows can be met.
        costs = np.where(fixed | self.is_settled, 0, costs)
        costs[
            [v for v, n in shape.number_of.items() if n in shape.numbers[len(self._numbers) :]]
        ] = 0
        lower, upper = (np.where(fixed, values, x) for x in (matrix.lower, matrix.upper))
        is_decided = (fixed | self.is_settled) & (lower == upper)
        return replace(
            matrix,
            costs=costs,
            lower=lower,
            upper=upper,
            row_lower=np.where(binds, matrix.row_lower, -np.inf),
            row_upper=np.where(binds, matrix.row_upper, np.inf),
            integers=matrix.integers[~is_decided[matrix.integers]],
        )

    def carried_on(self, plan: Mapping[str, Floats]) -> Iterator[tuple[int, float]]:
        """Later runs rely on what a plan carries, and its end may come from an older plan."""
        is_known = self.periods >= self._start - self._known
        for variable in np.flatnonzero(is_known).tolist() if self._file.start else ():
            series = plan.get(self._folder + self._shape.named.variables[variable])
            if series is not None and series[-1]:
                yield variable, series[-1]

    @cached_property
    def marks(self) -> dict[str, Floats]:
        """Marks the zeros that a plan has for a series which has ended, or has been left out.

        A store that may spill always has its marks, which then tell a true zero from an old plan's.
        """
        area, none = self._area, np.full(self._area.periods, ABSENT)
        marks = {LACKED + name: np.zeros(area.periods) for name in self._spilling}
        for name in dict.fromkeys([*self.open, *area.past]):
            absent = self.open.get(name, none) == ABSENT
            ended = absent & ((name in area.past) | np.logical_or.accumulate(~absent))
            if PERIOD in name and not name.startswith(HISTORY) and ended.any():
                marks[LACKED + name] = ended.astype(float)
        return marks

    def check_followed(self) -> None:
        """A plan has zeros for whatever its model lacked. That is the truth for a unit's output,
        but a store that is added, comes back or is renamed would be taken for empty."""
        shape, is_listed = self._shape, self._file.stores is not None
        is_open = shape.rows_with(self.periods >= self._start)
        for variable in np.flatnonzero(self._unfollowed).tolist():
            name = shape.names[variable]
            beside = {v for r in shape.rows(variable) if is_open[r] for v in shape.terms(r)}
            has_flows = any(shape.names[v] != name for v in beside - shape.integers)
            may_be_level = not is_listed and has_flows and variable not in shape.integers
            if beside and (name in self._stores or may_be_level):
                advice = (
                    ". If it is no store's level, list those that are in `stores`, even if none is"
                )
                raise FieldError(
                    f"carries {shape.named.variables[variable]} into the open periods, but no "
                    "published plan has followed that level. Give it as a number in the first open "
                    "period's constraint" + advice * (not is_listed),
                    "model_file",
                )

    @cached_property
    def _unfollowed(self) -> Bools:
        """The past variables that their own periods' plans lacked."""
        past, start, known = self._area.past, self._start, self._known
        found = np.zeros(len(self.periods) + 1, bool)
        for name, row in self.whole.items() if known else ():
            marks = past.get(LACKED + name, np.empty(0))[-known:]
            found[row[start - len(marks) : start]] = marks > 0
            found[row[:start]] |= name not in past
            if name in self._spilling and name in past and LACKED + name not in past:
                levels = row[start - known : start]
                found[levels[self._vanished(levels) :]] = True
        return np.asarray(found[:-1] & (self.periods < start))

    def _vanished(self, levels: Ints) -> int:
        """In a plan that was stored without marks, the level from which on all of a store's energy
        was gone, although its flows had not taken it."""
        shape, values = self._shape, self._published
        filled = np.flatnonzero(abs(values[levels]) > TOLERANCE_MW)
        if filled.size and (since := int(filled[-1]) + 1) < len(levels):
            for row in shape.balances(levels[since - 1], levels[since]):
                left = sum(x * values[v] for v, x in shape.terms(row).items())
                if left / shape.terms(row)[levels[since]] < -TOLERANCE_MW:
                    return since
        return len(levels)

    @cached_property
    def _spilling(self) -> list[str]:
        """The stores that an inequality carries on."""
        stores, is_equation = self._stores.items(), self._shape.is_equation
        return [name for name, each in stores if not all(map(is_equation, each.chain.values()))]

    @cached_property
    def _published(self) -> Floats:
        """Each variable's value in the known periods, and zero for all others."""
        start, values = self._start, np.zeros(len(self.periods) + 1)
        for name, row in self.whole.items():
            if self._known and name in self._area.past:
                past = self._area.past[name][-self._known :]  # A series that is new has less.
                values[row[start - len(past) : start]] = past
        return values[:-1]

    @cached_property
    def _binding_past(self) -> dict[str, int]:
        """The past variables in rows that still bind, by the names under which plans carry them.

        A run is given one horizon of its past, and a budget in a longer model reaches further back.
        Any model with a `start` may be replaced by a longer one.
        """
        shape, is_past = self._shape, self.periods < self._start
        is_longer = len(shape.numbers) > len(self._numbers) or self._known < self._start
        if not (self._start and (self._file.start or is_longer)):
            return {}
        binding = np.flatnonzero(is_past & shape.variables_in(shape.rows_with(~is_past)))
        return {self._folder + shape.named.variables[v]: v for v in binding.tolist()}
