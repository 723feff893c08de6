"""HiGHS solves the file's model. The check multiplies out its rows, and uses no solver."""

import logging
from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import cached_property

import numpy as np
from pydantic import Field

from tieline.adapter import Area, Dispatch, Request, Solution, Solver
from tieline.adapter.big_m import BigMs
from tieline.adapter.matrix import ABSENT, Matrix, MatrixArea, MatrixModel
from tieline.adapter.model_file.levels import Levels, costs_of
from tieline.adapter.model_file.lost_level import Past
from tieline.adapter.model_file.misnumbered import by_longer_periods, misnumbered
from tieline.adapter.model_file.negative_numbers import with_signs
from tieline.adapter.model_file.objective import direct_costs
from tieline.adapter.model_file.openings import Carried, Openings
from tieline.adapter.model_file.reading import NamedMatrix, read_model
from tieline.adapter.model_file.row_prices import row_duals
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import LACKED, Unfollowed, vanished
from tieline.area.engines.own.model import INTEGER_TOLERANCE
from tieline.area.explain.rows import PricedRow
from tieline.area.model.assemble import DECIMALS
from tieline.area.model.level_price import Miss
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.engine_error import EngineError
from tieline.common.known_fields import suggestion
from tieline.common.name_pattern import PERIOD
from tieline.common.solver_interface import CLOSING, HISTORY
from tieline.study.errors import FieldError
from tieline.study.fields import Amount, Model, Number, Positive, Time
from tieline.study.statements import shedding_among
from tieline.study.times import time_text

log = logging.getLogger(__name__)


class ModelFile(Model):
    """The area's file, once `read_area_source` has packed the model into it."""

    solver: str
    start: Time | None = None
    # Both consents are off as in study/area_file.py, which has the gains, reasons and journal
    # entries. Only the built-in solver makes offers, so `share_offers` gains nothing here.
    share_market_flows: bool = False
    share_equivalent: bool = False
    share_offers: bool = False
    standing_vote: bool = False  # as in study/area_file.py
    # Lets an engine that states no network have several ties with a reactance. The gain was not
    # measured. It is off because Tieline cannot see the model's buses, and a false claim would give
    # wrong physical flows. Turn it on if all the ties meet at one bus. journal/loop-law.md gives
    # the reason under "What is left", and docs/solvers.md describes the field.
    single_bus: bool = False
    shedding: dict[str, Positive] | None = None  # see study/statements.py
    model_file: str
    packed_model: str
    exports: dict[str, str]  # by tie, the name of its series
    typical_price: Positive
    stores: list[str] | None = None  # the series that are levels; the others start from zero
    # By store, the part of its first period's constant that is not its opening level.
    first_inflows: dict[str, Number] = Field(default_factory=dict)
    # By default the last number that stands alone in a name, as in x_3, x(a1_3), x[3,a1] or x_a_3_.
    period_pattern: str = r"^.*[_(\[,.](\d+)(?=[_)\],]|$)"
    # Each search for whole numbers ends at this proven relative gap, or after this time.
    mip_gap: Amount = 1e-4
    time_limit_s: Positive = 10


class ModelFileSolver(Solver):
    """In an intraday run the variables of past periods keep their published values."""

    can_ignore_costs = True

    def __init__(self, area: Area) -> None:
        self._area, self._file = area, ModelFile.from_document(area.file)
        file, self.typical_price = self._file, self._file.typical_price
        self.has_network = not file.single_bus
        self.time_limit_s = max(self.time_limit_s, file.time_limit_s)
        self.search_limit_s = file.time_limit_s
        self._named = read_model(file.model_file, file.packed_model, file.period_pattern)
        numbers, horizon = self._numbers(), area.from_period + area.periods
        self._whole, self._later_numbers = self._series(numbers[:horizon]), numbers[horizon:]
        self._open = {name: row[area.from_period :] for name, row in self._whole.items()}
        # A tie that the file does not name is closed, and a variable that it lacks counts as zero.
        closed = np.full(area.periods, ABSENT)
        self._exports = {
            tie: self._open.get(file.exports.get(tie, ""), closed) for tie in area.ties
        }
        self._check_periods(numbers)
        self._check_big_ms()
        self._shape = Shape(self._named, numbers, [*file.exports.values()])
        self._openings, self._carried = Openings(self._shape), Carried()
        self._check_stores()
        self._shedding = shedding_among(area.file, self._named.numbered) or {}
        if any(len(row) > area.from_period for row in area.past.values()):
            self._carried = self._carried_over()
        self._typical_per_mwh: float | None = None  # set if final levels give way
        self._ignores_levels = False
        self._most: Mapping[str, Floats] = {}

        matrix = self._named.matrix
        integers = {*matrix.integers.tolist()}
        binaries = {v for v in integers if matrix.lower[v] >= 0 and matrix.upper[v] <= 1}
        variables = {name: {*row.tolist()} - {ABSENT} for name, row in self._whole.items()}
        self.decisions = [name for name in variables if variables[name] <= binaries]
        self.can_relax = integers <= set().union(*map(variables.__getitem__, self.decisions))

    def solve(self, request: Request) -> Solution | None:
        if (solution := self._model.solve(request)) is None:
            return None
        return replace(solution, plan={**solution.plan, **self._lacking})

    def conflict(self, first_period: int) -> str:
        return self._model.conflict(first_period)

    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        matrix, values, named = self._hard, self._values(dispatch), self._named
        # Each was a series of its own while it lay beyond the horizon, as before a roll.
        now_placed = {*named.variables} - self._open.keys()
        for name, series in dispatch.plan.items():  # It may have been made for an earlier model.
            absent = (self._open.get(name, ABSENT) == ABSENT) & (name not in now_placed)
            if not name.startswith(HISTORY) and np.any(absent & (abs(series) > TOLERANCE_MW)):
                yield f"{name} is not zero where the model has no such variable"
        yield from self._outdated_past(dispatch, values)
        off_bounds = np.maximum(matrix.lower - values, values - matrix.upper)
        for variable in np.flatnonzero(off_bounds > TOLERANCE_MW).tolist():
            yield f"{self._placed(variable)} is beyond its bound by {off_bounds[variable]:.4f}"
        for variable in matrix.integers:
            if abs(values[variable] - round(values[variable])) > INTEGER_TOLERANCE:
                yield f"{self._placed(variable)} is {values[variable]:.4f}, and must be whole"
        # What those tolerances let pass must not be multiplied by a large coefficient.
        values = values.clip(matrix.lower, matrix.upper)
        values[matrix.integers] = values[matrix.integers].round()
        sums = matrix.rows @ values
        off_rows = np.maximum(matrix.row_lower - sums, sums - matrix.row_upper)
        for row in np.flatnonzero(off_rows > TOLERANCE_MW * matrix.scales().clip(max=1)):
            if row < len(named.rows):
                period = self._periods[matrix.rows[[row]].indices].max(initial=0)
                yield f"row {named.rows[row]} is broken by {off_rows[row]:.4g} in period {period}"
            elif self._levels:
                store = self._levels.capped[row - len(named.rows)]
                yield f"{store} gains {off_rows[row]:.4g} by charging in periods that have passed"

    def _outdated_past(self, dispatch: Dispatch, values: Floats) -> Iterator[str]:
        """Later runs rely on what a plan carries, and its end may come from an older plan."""
        is_known = self._periods >= self._area.from_period - self._known
        for variable in np.flatnonzero(is_known).tolist() if self._file.start else ():
            series = dispatch.plan.get(self._past_folder + self._named.variables[variable])
            last = 0 if series is None else series[-1]
            if last and abs(last - values[variable]) > TOLERANCE_MW:
                yield f"{self._placed(variable)} is carried on as {last:g}, which is out of date"

    def cost(self, dispatch: Dispatch) -> float:
        penalty = sum(miss.penalty for miss in self.missed_levels(dispatch).values())
        return float(self._matrix.costs @ self._values(dispatch)) + penalty

    def let_levels_give_way(self, typical_per_mwh: float | None) -> None:
        self._typical_per_mwh = typical_per_mwh or self.typical_price / self._area.period_hours

    def ignore_levels(self) -> None:
        self._ignores_levels = True

    def cap_series(self, most: Mapping[str, Floats]) -> None:
        self._most = most

    def missed_levels(self, dispatch: Dispatch) -> dict[str, Miss]:
        if not self._levels:
            return {}
        return self._levels.missed(self._values(dispatch), self._area.period_hours)

    def priced_rows(self, dispatch: Dispatch, end_prices: Mapping[str, Floats]) -> list[PricedRow]:
        matrix, exports = self._matrix, np.array([*self._exports.values()], np.int64)
        prices = np.array([end_prices[tie] for tie in self._exports])
        # Only a final level that has given way leaves its row without a price.
        misses = any(miss.mwh > TOLERANCE_MW for miss in self.missed_levels(dispatch).values())
        gave_way = self._levels if misses else None
        solved, values = gave_way.priced() if gave_way else matrix, self._values(dispatch)
        duals = row_duals(solved, values, exports, prices, self.typical_price)
        duals = duals[: len(matrix.row_lower)]
        limits = np.where(duals > 0, matrix.row_lower, matrix.row_upper)
        members = np.split(matrix.rows.indices, matrix.rows.indptr[1:-1])
        return [
            PricedRow(
                self._named.rows[row],
                int(self._periods[members[row]].max(initial=0)) - self._area.from_period,
                bool(matrix.row_lower[row] == matrix.row_upper[row]),
                limits[row],
                duals[row],
            )
            for row in np.flatnonzero(duals).tolist()
        ]

    def final_number(self, store: str, plan: Mapping[str, Floats]) -> float | None:
        return None if self._later_numbers else self._openings.final_number(store, plan)

    def check_follows_past(self) -> None:
        self._carried.check()

    def check_plannable(self) -> None:
        if found := by_longer_periods(self._named, self._numbers(), self._every_export):
            raise FieldError("does not find the period of {}, {}".format(*found), "period_pattern")

    def _carried_over(self) -> Carried:
        """A series that has a period -1 goes on from its last period, whatever it has beyond."""
        signed = {CLOSING + name for name, each in self._signed.numbered.items() if -1 in each}
        past = {name: row for name, row in self._area.past.items() if name not in signed}
        area = replace(self._area, past=past)
        return self._signed_openings.carried(area, self.stores, self._file.first_inflows)

    @cached_property
    def _signed(self) -> NamedMatrix:
        file = self._file
        declared = {*file.exports.values(), *(file.stores or ()), *file.first_inflows}
        return with_signs(self._shape, declared, {*self.stores, *file.first_inflows})

    @cached_property
    def _signed_openings(self) -> Openings:
        named, exports = self._signed, [*self._file.exports.values()]
        if named.numbered.keys() == self._named.numbered.keys():
            return self._openings
        return Openings(Shape(named, self._shape.numbers, exports))

    @cached_property
    def _every_export(self) -> Ints:
        series = (self._named.numbered[name] for name in self._file.exports.values())
        return np.array([variable for each in series for variable in each.values()], np.int64)

    def _series(self, periods: range) -> dict[str, Ints]:
        """Each series over these periods. A variable of none of them is in all of them."""
        named = self._named
        series = {
            name: np.array([variables.get(number, ABSENT) for number in periods])
            for name, variables in named.numbered.items()
            if any(number in periods for number in variables)
        }
        placed = {variable for row in series.values() for variable in row.tolist()}
        others = (pair for pair in enumerate(named.variables) if pair[0] not in placed)
        return series | {name: np.full(len(periods), variable) for variable, name in others}

    def _numbers(self) -> range:
        """The numbers by which the model calls its periods, as its exports show them."""
        area, numbered = self._area, self._named.numbered
        for tie in sorted({*area.ties} - {*area.closed_ties, *self._file.exports}):
            raise FieldError("is missing", "exports", tie)
        count, first = area.from_period + area.periods, None
        tie_of: dict[str, str] = {}
        for tie, name in self._file.exports.items():
            if name not in numbered:
                reason = (
                    f"{name!r} is no series of the model, with {PERIOD} for the period's number"
                )
                raise FieldError(reason + suggestion(name, numbered), "exports", tie)
            if (other := tie_of.setdefault(name, tie)) != tie:
                raise FieldError(f"{name!r} is already the export on {other!r}", "exports", tie)
            if first is None:
                first = min(numbered[name])
                if self._file.start:  # It may go on beyond the horizon.
                    count = max(len(numbered[name]), count if area.start else 0)
            if sorted(numbered[name]) != list(range(first, first + count)):
                reason = f"must have a variable for each of {count} periods, numbered from {first}"
                raise FieldError(f"{name!r} {reason}", "exports", tie)
        if first is None:
            first = min((min(variables) for variables in numbered.values()), default=0)
        return range(first, first + count)

    def _check_periods(self, numbers: range) -> None:
        """If other numbers were taken for the periods, an intraday run would fix the wrong past.

        That shows in the rows that have the exports of one period, which are that period's balance.
        """
        rows, periods = self._named.matrix.rows, self._periods
        exports = [self._whole[name] for name in self._file.exports.values()]
        is_export = np.isin(np.arange(len(periods)), exports)
        others, strays = 0, []
        for row in np.flatnonzero(abs(rows) @ is_export):
            variables = rows.indices[rows.indptr[row] : rows.indptr[row + 1]]
            own, rest = (
                {*periods[variables[is_export[variables]]]},
                variables[~is_export[variables]],
            )
            if len(own) == 1:
                others += len(rest)
                strays += [(row, variable) for variable in rest if periods[variable] not in own]
        if len(strays) > others / 2:
            row, variable = strays[0]
            raise FieldError(
                f"does not find the period of {self._named.variables[variable]}, which should be "
                f"that of the exports in row {self._named.rows[row]}",
                "period_pattern",
            )
        # A few strays are usual, such as a store's level in the period before.
        # The names are judged over the whole model, since a horizon's end cuts rows off.
        if found := misnumbered(
            self._named, numbers, self._every_export, self._file.period_pattern
        ):
            reason = "does not find the period of {}, {}".format(*found)
            raise FieldError(reason, "period_pattern")

    def _check_big_ms(self) -> None:
        named = self._named
        if found := BigMs(named.matrix).too_large(self._every_export):
            row, switch = named.rows[found[0]], named.variables[found[1]]
            raise FieldError(
                f"row {row} gives {switch} so large a coefficient that a solver cannot tell on "
                "from off. Make it smaller, or give the row's other variables bounds",
                "model_file",
            )

    def _check_stores(self) -> None:
        named, stores = self._named, self._file.stores
        is_level = np.zeros(len(named.variables), bool)
        for name in stores or ():
            if name not in named.numbered:
                reason = (
                    f"{name!r} is no series of the model, with {PERIOD} for the period's number"
                )
                raise FieldError(reason + suggestion(name, named.numbered), "stores")
            is_level[list(named.numbered[name].values())] = True
        for name in self._file.first_inflows:
            if not self._openings.rows(name):
                reason = "is no level with a balance in the model's first period"
                raise FieldError(reason + suggestion(name, named.numbered), "first_inflows", name)
        if not self._known:
            return
        level = self._unfollowed.suspect() if stores is None else self._unfollowed.carried(is_level)
        if level is not None:
            other = ". If it is no store's level, list those that are in `stores`, even if none is"
            raise FieldError(
                f"carries {named.variables[level]} into the open periods, but no published plan "
                "has followed that level. Give it as a number in the first open period's constraint"
                + other
                * (stores is None),
                "model_file",
            )

    @cached_property
    def stores(self) -> list[str]:
        return self._shape.levels(self._file.stores)

    @cached_property
    def _levels(self) -> Levels | None:
        """None if nothing gives way."""
        area, shape, typical = self._area, self._shape, self._typical_per_mwh
        if not (typical and self._file.stores):
            return None
        hours, past = area.period_hours, np.flatnonzero(self._periods < area.from_period).tolist()
        levels = Levels(shape, self._matrix, {*past, *self._carried.values})
        direct = direct_costs(self._named)
        costs = costs_of(shape, direct, self._shedding, typical, hours) if typical else None
        for store in self.stores:
            if costs and shape.worth_mw(store):
                levels.let_give_way(store, costs, hours)
        return levels

    @cached_property
    def _hard(self) -> Matrix:
        return self._levels.hard() if self._levels else self._matrix

    @cached_property
    def _unfollowed(self) -> Unfollowed:
        named, past, start = self._named, self._area.past, self._area.from_period
        count = len(named.variables) + 1
        series = np.zeros(count, np.int64)
        unplanned, lacked = np.zeros((2, count), bool)
        for number, (name, row) in enumerate(self._whole.items()):
            series[row], unplanned[row] = number, name not in past
            marks = past.get(LACKED + name, np.empty(0))[-self._known :]
            lacked[row[start - len(marks) : start]] = marks > 0
        for name in self._spilling:
            if name in past and LACKED + name not in past:
                known = self._whole[name][start - self._known : start]
                lacked[known] = vanished(self._shape, known, self._published)
        series, unplanned = series[:-1], unplanned[:-1]
        is_known = unplanned | (self._periods >= start - self._known)
        values = np.where(is_known, self._published, np.nan)
        exports = [self._whole[name] for name in self._file.exports.values()]
        is_export = np.isin(np.arange(len(series)), exports)
        before = Past(named.matrix, start, series, self._periods, values, unplanned, is_export)
        return Unfollowed(before, lacked[:-1])

    @cached_property
    def _spilling(self) -> list[str]:
        """The stores that an inequality carries on."""
        shape, first = self._shape, self._shape.numbers[0]
        return [
            name
            for name in self.stores
            if (each := shape.series.get(name))
            and not all(map(shape.is_equation, shape.balances(each[first], each.get(first + 1))))
        ]

    @cached_property
    def _lacking(self) -> dict[str, Floats]:
        """Marks the zeros that a plan has for a series which has ended, or has been left out.

        A store that may spill always has its marks, which then tell a true zero from an old plan's.
        """
        none = np.full(self._area.periods, ABSENT)
        marks = {LACKED + name: np.zeros(self._area.periods) for name in self._spilling}
        for name in dict.fromkeys([*self._open, *self._area.past]):
            absent = self._open.get(name, none) == ABSENT
            ended = absent & ((name in self._area.past) | np.logical_or.accumulate(~absent))
            if PERIOD in name and not name.startswith(HISTORY) and ended.any():
                marks[LACKED + name] = ended.astype(float)
        return marks

    @cached_property
    def _periods(self) -> Ints:
        """Each variable's period. One without is put in the last, so that it is never past."""
        periods = np.zeros(len(self._named.variables) + 1, np.int64)
        for row in self._whole.values():
            np.maximum.at(periods, row, np.arange(len(row)))
        return periods[:-1]

    @cached_property
    def _known(self) -> int:
        """How many of the model's past periods the published plans cover."""
        return min(self._area.from_period, max(map(len, self._area.past.values()), default=0))

    @cached_property
    def _published(self) -> Floats:
        """Each variable's value in those periods, and zero for all others."""
        start, values = self._area.from_period, np.zeros(len(self._named.variables) + 1)
        for name, row in self._whole.items():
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
        start, rows = self._area.from_period, abs(self._named.matrix.rows)
        if not (start and (self._file.start or self._later_numbers or self._known < start)):
            return {}
        is_past = self._periods < start
        binding = is_past & (rows.T @ (rows @ ~is_past > 0) > 0)
        names = self._named.variables
        return {self._past_folder + names[v]: v for v in np.flatnonzero(binding).tolist()}

    @cached_property
    def _past_folder(self) -> str:
        """The same name in a model that starts at another time is another variable."""
        return f"{HISTORY}{time_text(self._file.start) if self._file.start else ''}/"

    @cached_property
    def _matrix(self) -> Matrix:
        """The past is fixed and costs nothing, and rows of the past alone no longer bind."""
        area, start = self._area, self._area.from_period
        matrix = self._carried.applied_to(self._named.matrix)
        fixed, values = np.append(self._periods < start, False), self._published.copy()
        unknown = EngineError(f"no published plan covers the model's first {start} periods")
        if start and not self._known:
            raise unknown
        for name, variable in self._binding_past.items():
            if self._periods[variable] < start - self._known:
                if name not in area.past:
                    raise unknown
                values[variable] = max(area.past[name], key=abs)  # It is 0 before it was carried.
        for tie in self._file.exports.keys() - {*area.ties}:  # the grid has lost this tie
            fixed[self._open[self._file.exports[tie]]] = True
        fixed, is_opening = fixed[:-1], self._openings.variables()
        for variable, value in (self._chosen_openings(is_opening) | self._carried.values).items():
            fixed[variable], values[variable] = True, value
        # Later periods cost nothing and trade freely, so they only show that their rows can be met.
        costs = np.where(fixed, 0, direct_costs(self._named))
        for variables in self._named.numbered.values():
            costs[[variables[n] for n in self._later_numbers if n in variables]] = 0
        is_opening[self._signed_openings.before_first(self._carried.values)] = True
        is_open = (self._periods >= start) & ~is_opening
        binds = ~self._signed_openings.outdated(self._carried.values)
        if start:  # A constant keeps no row open but its own.
            is_constant = self._openings.constants()
            own = self._openings.setting(np.flatnonzero(is_constant).tolist())
            binds &= own | (abs(matrix.rows) @ (is_open & ~is_constant) > 0)
        return replace(
            matrix,
            costs=costs,
            lower=np.where(fixed, values, matrix.lower),
            upper=np.where(fixed, values, matrix.upper),
            row_lower=np.where(binds, matrix.row_lower, -np.inf),
            row_upper=np.where(binds, matrix.row_upper, np.inf),
            integers=matrix.integers[~fixed[matrix.integers]],
        )

    def _chosen_openings(self, is_opening: Bools) -> dict[int, float]:
        """An opening that the model leaves free, as in a cycle, is past once a period is."""
        matrix, names, past = self._named.matrix, self._named.variables, self._area.past
        free = is_opening & (matrix.lower < matrix.upper) & (self._area.from_period > 0)
        return {v: past[names[v]][-1] for v in np.flatnonzero(free).tolist() if names[v] in past}

    @cached_property
    def _model(self) -> MatrixModel:
        if self._known and (level := self._unfollowed.past.lost_level()) is not None:
            name = self._named.variables[level]
            log.warning("%s looks like a store's level, but counts as zero: check `stores`", name)
        carried = {name: np.full(self._area.periods, v) for name, v in self._binding_past.items()}
        now = slice(self._area.from_period, self._area.from_period + self._area.periods)
        carried |= {name: np.array(row[now]) for name, row in self._openings.closings().items()}
        series = self._open | carried
        matrix = self._levels.priced(is_free=self._ignores_levels) if self._levels else self._matrix
        upper = np.append(matrix.upper, 0)
        for name, most in self._most.items():
            upper[self._open[name]] = np.minimum(upper[self._open[name]], most)
        matrix = replace(matrix, upper=upper[:-1])
        area = MatrixArea(matrix, self._exports, series, self.typical_price, self._file.mip_gap)
        return MatrixModel(replace(area, has_past=self._area.from_period > 0))

    def _values(self, dispatch: Dispatch) -> Floats:
        """Every variable, with the exports as the neighbours will see them."""
        values = np.append(self._matrix.lower, 0)
        for name, row in self._open.items():
            values[row] = dispatch.plan[name]
        for tie, row in self._exports.items():
            mw = dispatch.exports_mw[tie]  # It has fewer decimals than its own series.
            values[row] = np.where(np.abs(values[row] - mw) < 10.0**-DECIMALS, values[row], mw)
        return values[:-1]

    def _placed(self, variable: int) -> str:
        return f"{self._named.variables[variable]}, in period {self._periods[variable]},"
