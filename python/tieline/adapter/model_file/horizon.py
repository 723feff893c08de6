"""A model as one run sees it: the periods that are past, open and beyond its horizon."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import cached_property

import numpy as np

from tieline.adapter import Area
from tieline.adapter.matrix import ABSENT, Matrix
from tieline.adapter.model_file.continuation import Continuation
from tieline.adapter.model_file.file import ModelFile
from tieline.adapter.model_file.past import LACKED, NOTED, OPENING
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
        # A plan has the levels by the numbers in their names.
        shifts = {name: level.shift for name, level in stores.items()}
        tables = {name: self._table(name, shifts.get(name, 0)) for name in shape.named.numbered}
        self.whole = {name: row for name, row in tables.items() if (row != ABSENT).any()}
        # A variable of none of these periods is a series of its own, and is in all of them.
        placed = {variable for row in self.whole.values() for variable in row.tolist()}
        placed |= {level.added for level in stores.values() if level.stated.last_inflow is None}
        for name, variable in shape.index.items():
            if variable not in placed:
                self.whole[name] = np.full(len(self._numbers), variable)
        self.open = {name: row[self._start :] for name, row in self.whole.items()}
        # A tie that the file does not name is closed, and a variable that it lacks counts as zero.
        closed = np.full(area.periods, ABSENT)
        self.exports = {tie: self.open.get(file.exports.get(tie, ""), closed) for tie in area.ties}
        self.whole_exports = np.array([self.whole[n] for n in file.exports.values()], np.int64)
        numbered_before = shape.among(shape.number_of) & ~shape.has_period
        self._is_opening = numbered_before | shape.among(continuation.openings)
        # Each variable's period. One without is put in the last, so that it is never past.
        numbers = np.array([shape.number_of.get(v, self.last_number) for v in shape.index.values()])
        periods = numbers.clip(max=self.last_number) - self._numbers[0]
        self.periods: Ints = np.where(self._is_opening, 0, periods)
        self._is_past = (self.periods < self._start) & ~self._is_opening
        # How many of the model's past periods the published plans cover.
        self._known = min(self._start, max(map(len, area.past.values()), default=0))
        # The same name in a model that starts at another time is another variable.
        self._folder = f"{HISTORY}{time_text(file.start) if file.start else ''}/"

    def _table(self, name: str, shift: int = 0) -> Ints:
        variables = self._shape.named.numbered[name]
        return np.array([variables.get(number - shift, ABSENT) for number in self._numbers])

    @cached_property
    def series(self) -> dict[str, Ints]:
        """All of a plan's."""
        carried, last = {**self._binding_past}, self._shape.numbers[-1]
        carried |= {OPENING + name: s.ends[last] for name, s in self._stores.items() if s.cycle}
        for variable, (name, lag, _) in self._continuation.openings.items():
            carried |= {OPENING + name: variable} if name in self._stores and lag == 1 else {}
        tables = {name: np.full(self._area.periods, v) for name, v in carried.items()}
        return self.open | self.further | tables

    @cached_property
    def further(self) -> dict[str, Ints]:
        """The series of the variables that no open one has, which earlier builds' plans may lack.

        A later run is given only the periods that are over, and needs their closing levels.
        """
        names, earlier = self._shape.named.variables, self._continuation.earlier.items()
        is_loose = self._is_opening & ~self._is_pinned & (self._start > 0)
        is_loose |= self._shape.among(v for v, (low, high) in earlier if low < high)
        is_loose |= self._shape.among(s.added for s in self._stores.values() if s.added is not None)
        loose = np.setdiff1d(np.flatnonzero(is_loose), [*self.open.values()]).tolist()
        found = {f"{HISTORY}reached/{names[v]}": np.full(self._area.periods, v) for v in loose}
        shifted = (name for name, level in self._stores.items() if level.shift)
        return found | {CLOSING + name: self._table(name)[self._start :] for name in shifted}

    @cached_property
    def is_settled(self) -> Bools:
        return np.asarray(self._shape.among(self._continuation.earlier) | self._is_past)

    @cached_property
    def _is_pinned(self) -> Bools:
        """An opening is past once a period is. The rows decide one whose value nobody has kept."""
        is_known = self._shape.is_fixed | ~np.isnan(self._published)
        return np.asarray(self.is_settled | (self._is_opening & is_known & (self._start > 0)))

    def matrix(self, costs: Floats) -> Matrix:
        """The past is pinned and costs nothing. A row goes only if it has nothing else."""
        shape, area, start = self._shape, self._area, self._start
        matrix = self._continuation.applied_to(shape.matrix)
        is_stated = self._is_opening & shape.is_fixed
        values = np.where(is_stated, shape.bounds.lower, np.nan_to_num(self._published))
        unknown = EngineError(f"no published plan covers the model's first {start} periods")
        if start and not self._known:
            raise unknown
        for name, variable in self._binding_past.items():
            if self.periods[variable] < start - self._known:
                if name not in area.past:
                    raise unknown
                values[variable] = max(area.past[name], key=abs)  # It is 0 before it was carried.
        fixed = np.append(self._is_pinned & ~shape.among(self._continuation.earlier), False)
        for tie in self._file.exports.keys() - {*area.ties}:  # the grid has lost this tie
            fixed[self.open[self._file.exports[tie]]] = True
        fixed = fixed[:-1]
        # Later periods cost nothing and trade freely, so they only show that their rows can be met.
        later = shape.numbers[len(self._numbers) :]
        is_later = shape.among(v for v, number in shape.number_of.items() if number in later)
        lower, upper = (np.where(fixed, values, x) for x in (matrix.lower, matrix.upper))
        matrix = replace(
            matrix,
            costs=np.where((fixed & ~is_stated) | self.is_settled | is_later, 0, costs),
            lower=lower,
            upper=upper,
            integers=matrix.integers[~(self._is_pinned & (lower == upper))[matrix.integers]],
        )
        is_over = shape.rows_of_only(self._is_pinned)
        for name, level in self._stores.items() if start else ():
            if level.cycle:  # Its last variable is its opening too.
                is_known = shape.is_fixed[level.ends[shape.numbers[-1]]]
                is_over[level.cycle] = is_known or name in self._continuation.cycles
        return self._with_sums_restarted(matrix, is_over).without(is_over)

    def _with_sums_restarted(self, matrix: Matrix, is_over: Bools) -> Matrix:
        """A level that adds up all flows since the opening goes on from the last published one."""
        shifts, numbers, past = np.zeros(len(is_over)), self._numbers, self._continuation.past
        for level in self._stores.values() if self._start else ():
            if level.chain or not (past.level(level, 1) or past.value(NOTED + level.name, 1)):
                continue
            for row in level.lone_balances(numbers[self._start - 1], numbers[0])[:1]:
                limit = min(matrix.row_lower[row], matrix.row_upper[row], key=abs)
                if is_over[row] and np.isfinite(limit):
                    off = (matrix.rows[[row]] @ matrix.lower)[0] - limit
                    for later, share in level.sums_after(row, numbers[self._start - 1]).items():
                        shifts[later] += off * share
        return matrix.shifted(shifts)

    def carried_on(self, plan: Mapping[str, Floats]) -> Iterator[tuple[int, float]]:
        """Later runs rely on what a plan carries, and its end may come from an older plan."""
        is_known = self._is_opening | (self.periods >= self._start - self._known)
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
        marks |= {NOTED + name: np.ones(area.periods) for name in self._stores}
        for name, left in self._continuation.cycles.items():  # Its end may have given way.
            marks[OPENING + name] = np.full(area.periods, left)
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
        is_open = shape.rows_with(~self._is_past & ~self._is_opening)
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
            if name in self._stores:
                found[self._table(name)[start - known : start]] = np.isnan(self._levels[name])
            else:
                marks = past.get(LACKED + name, np.empty(0))[-known:]
                found[row[start - len(marks) : start]] = marks > 0
                found[row[:start]] |= name not in past
            if name in self._spilling and name in past and LACKED + name not in past:
                levels = self._table(name)[start - known : start]
                found[levels[self._vanished(levels) :]] = True
        return np.asarray(found[:-1] & self._is_past)

    def _vanished(self, levels: Ints) -> int:
        """In a plan that was stored without marks, the level from which on all of a store's energy
        was gone, although its flows had not taken it."""
        shape, values = self._shape, np.nan_to_num(self._published)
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
        """Each variable's value in the known periods, and NaN for all others."""
        start, values = self._start, np.full(len(self.periods) + 1, np.nan)
        for name, row in self.whole.items():
            if self._known and name in self._area.past:
                past = self._area.past[name][-self._known :]  # A series that is new has less.
                values[row[start - len(past) : start]] = past
        for name, levels in self._levels.items():
            values[self._table(name)[start - self._known : start]] = levels
        return values[:-1]

    @cached_property
    def _levels(self) -> dict[str, Floats]:
        """As the known periods ended, with NaN where a plan lacked the store."""
        level, backs = self._continuation.past.level, range(self._known, 0, -1)
        return {n: np.array([level(s, b) for b in backs], float) for n, s in self._stores.items()}

    @cached_property
    def _binding_past(self) -> dict[str, int]:
        """The past variables in rows that still bind, by the names under which plans carry them.

        A run is given one horizon of its past, and a budget in a longer model reaches further back.
        Any model with a `start` may be replaced by a longer one.
        """
        shape, is_past = self._shape, self._is_past
        is_longer = len(shape.numbers) > len(self._numbers) or self._known < self._start
        if not (self._start and (self._file.start or is_longer)):
            return {}
        binding = np.flatnonzero(is_past & shape.variables_in(shape.rows_with(~is_past)))
        return {self._folder + shape.named.variables[v]: v for v in binding.tolist()}
