"""HiGHS solves the file's model. The check multiplies out its rows, and uses no solver."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import cached_property, lru_cache

import numpy as np

from tieline.adapter import Area, Dispatch, Request, Solution, Solver
from tieline.adapter.big_m import BigMs
from tieline.adapter.matrix import ABSENT, Matrix, MatrixArea, MatrixModel
from tieline.adapter.model_file.carried import Carried
from tieline.adapter.model_file.continuation import Continuation
from tieline.adapter.model_file.file import ModelFile
from tieline.adapter.model_file.horizon import Horizon
from tieline.adapter.model_file.levels import Levels, level_prices
from tieline.adapter.model_file.misnumbered import by_longer_periods
from tieline.adapter.model_file.numbering import check_periods, period_numbers
from tieline.adapter.model_file.objective import (
    direct_costs,
    possible_totals,
    stated_totals,
    unbounded,
)
from tieline.adapter.model_file.ordinary_form import in_ordinary_form
from tieline.adapter.model_file.questions import questions
from tieline.adapter.model_file.reading import read_model
from tieline.adapter.model_file.row_prices import as_planned, row_duals
from tieline.adapter.model_file.scaling import (
    check_small_coefficients,
    row_tolerances,
    scaled,
    tolerances_for,
    units_of,
)
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import stated_stores
from tieline.area.engines.own.model import INTEGER_TOLERANCE
from tieline.area.explain.rows import PricedRow
from tieline.area.model.assemble import DECIMALS
from tieline.area.model.level_price import Miss
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.engine_error import EngineError
from tieline.common.solver_interface import CLOSING, HISTORY
from tieline.study.errors import FieldError
from tieline.study.statements import Question, shedding_among

_shape_of = lru_cache(maxsize=4)(Shape)  # Every check of a plan opens the model again.


class ModelFileSolver(Solver):
    """In an intraday run the variables of past periods keep their published values."""

    can_ignore_costs = True

    def __init__(self, area: Area) -> None:
        self._area, self._file = area, ModelFile.from_document(area.file)
        file, self.typical_price = self._file, self._file.typical_price
        self.has_network = not file.single_bus
        self.time_limit_s = max(self.time_limit_s, file.time_limit_s)
        self.search_limit_s = file.time_limit_s
        named = read_model(file.model_file, file.packed_model, file.period_pattern)
        numbers, exports = period_numbers(file, named, area), (*file.exports.values(),)
        self._written = _shape_of(named, numbers, exports, area.period_hours)
        shape, stores = in_ordinary_form(self._written, *stated_stores(file, self._written).items())
        self._shape, self._stores = shape, stores
        self._carried = Carried(shape, file.carried or {}, stores)
        self._shedding = shedding_among(area.file, shape.named.numbered) or {}
        self._costs, self._constant = direct_costs(shape, self._totals())
        continuation = Continuation(shape, self._carried, stores, area)
        self._horizon = horizon = Horizon(shape, file, area, stores, continuation)
        periods = horizon.periods[: len(named.variables)]
        check_periods(file, named, numbers, periods, horizon.whole_exports, shape.exports)
        self._check_big_ms()
        self._typical_per_mwh: float | None = None  # set if final levels give way
        self._ignores_levels, self._most = False, dict[str, Floats]()

        matrix = shape.matrix
        binaries = {v for v in shape.integers if matrix.lower[v] >= 0 and matrix.upper[v] <= 1}
        variables = {name: {*row.tolist()} - {ABSENT} for name, row in horizon.whole.items()}
        self.decisions = [name for name in variables if variables[name] <= binaries]
        self.can_relax = shape.integers <= set().union(*map(variables.__getitem__, self.decisions))

    def solve(self, request: Request) -> Solution | None:
        if (solution := self._model.solve(request)) is None:
            return None
        units, series = np.append(self._units, 1), self._horizon.series
        plan = {name: units[series[name]] * row for name, row in solution.plan.items()}
        for level in self._stores.values():
            if level.stated.last_inflow is not None:
                last = level.unspilled(self._values(Dispatch({}, plan)))
                plan = {n: np.where(series[n] == level.added, last, x) for n, x in plan.items()}
        return replace(solution, plan=plan | self._horizon.marks)

    def conflict(self, first_period: int) -> str:
        return self._model.conflict(first_period)

    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        matrix, values, named = self._hard, self._values(dispatch), self._shape.named
        horizon, tolerances = self._horizon, tolerances_for(self._units)
        # Each was a series of its own while it lay beyond the horizon, as before a roll.
        now_placed = {*named.variables} - horizon.open.keys()
        for name, series in dispatch.plan.items():  # It may have been made for an earlier model.
            absent = (horizon.open.get(name, ABSENT) == ABSENT) & (name not in now_placed)
            if not name.startswith(HISTORY) and np.any(absent & (abs(series) > TOLERANCE_MW)):
                yield f"{name} is not zero where the model has no such variable"
        for variable, last in horizon.carried_on(dispatch.plan):
            if abs(last - values[variable]) > tolerances[variable]:
                yield f"{self._placed(variable)} is carried on as {last:g}, which is out of date"
        off_bounds = np.maximum(matrix.lower - values, values - matrix.upper)
        for variable in np.flatnonzero(off_bounds > tolerances).tolist():
            yield f"{self._placed(variable)} is beyond its bound by {off_bounds[variable]:.4g}"
        for variable in matrix.integers:
            if abs(values[variable] - round(values[variable])) > INTEGER_TOLERANCE:
                yield f"{self._placed(variable)} is {values[variable]:.4f}, and must be whole"
        # What those tolerances let pass must not be multiplied by a large coefficient.
        values = values.clip(matrix.lower, matrix.upper)
        values[matrix.integers] = values[matrix.integers].round()
        sums = matrix.rows @ values
        off_rows = np.maximum(matrix.row_lower - sums, sums - matrix.row_upper)
        for row in np.flatnonzero(off_rows > row_tolerances(matrix, self._units)):
            period = horizon.periods[matrix.rows[[row]].indices].max(initial=0)
            yield f"row {named.rows[row]} is broken by {off_rows[row]:.4g} in period {period}"

    def cost(self, dispatch: Dispatch) -> float:
        penalty = sum(miss.penalty for miss in self.missed_levels(dispatch).values())
        return float((self._hard.costs * ~self._is_constant) @ self._values(dispatch)) + penalty

    def constant_cost(self) -> float:
        bounds, is_constant = self._hard.with_fewer_rows(), self._is_constant
        return self._constant + float(bounds.costs[is_constant] @ bounds.lower[is_constant])

    def let_levels_give_way(self, typical_per_mwh: float | None) -> None:
        self._typical_per_mwh = typical_per_mwh or self.typical_price / self._area.period_hours

    def has_levels(self) -> bool:
        return bool(self._levels and self._levels.aims)

    def ignore_levels(self) -> None:
        self._ignores_levels = True

    def cap_series(self, most: Mapping[str, Floats]) -> None:
        self._most = {**most}

    def missed_levels(self, dispatch: Dispatch) -> dict[str, Miss]:
        return self._levels.missed(self._values(dispatch)) if self._levels else {}

    def priced_rows(self, dispatch: Dispatch, end_prices: Mapping[str, Floats]) -> list[PricedRow]:
        horizon, values, units = self._horizon, self._values(dispatch), self._units
        exports = np.array([*horizon.exports.values()], np.int64)
        prices = np.array([end_prices[tie] for tie in horizon.exports])
        # Only a final level that has given way leaves its row without a price.
        misses = any(miss.mwh > TOLERANCE_MW for miss in self.missed_levels(dispatch).values())
        matrix = self._hard if misses else self._matrix
        solved, divisors = scaled(as_planned(matrix, values, tolerances_for(units)), units)
        solved = self._levels.priced(solved, units) if misses and self._levels else solved
        duals = row_duals(solved, values / units, exports, prices, self.typical_price)
        duals = duals[: len(divisors)] / divisors
        limits = np.where(duals > 0, matrix.row_lower, matrix.row_upper)
        members = np.split(matrix.rows.indices, matrix.rows.indptr[1:-1])
        return [
            PricedRow(
                self._shape.named.rows[row],
                int(horizon.periods[members[row]].max(initial=0)) - self._area.from_period,
                bool(matrix.row_lower[row] == matrix.row_upper[row]),
                limits[row],
                duals[row],
            )
            for row in np.flatnonzero(duals).tolist()
        ]

    @property
    def stores(self) -> list[str]:
        return [*self._stores]

    def levels(self, plan: Mapping[str, Floats]) -> dict[str, Floats]:
        """As each period of a whole plan ends. One that the model has as a number is NaN."""
        levels = {}
        for name in self._stores.keys() & plan.keys():
            row = plan.get(CLOSING + name, plan[name]).copy()
            if not (row[-1] or self._horizon.last_number in self._stores[name].ends):
                row[-1] = np.nan
            levels[name] = row
        return dict(sorted(levels.items()))

    def questions(self, *, has_times: bool) -> Iterator[Question]:
        return questions(self._file, self._shape, self._stores, self._carried, has_times=has_times)

    def take_over_as(self, dispatch: Dispatch) -> None:
        values = self._values(dispatch)
        self._matrix = as_planned(self._matrix, values, tolerances_for(self._units))

    def check_follows_past(self) -> None:
        self._horizon.check_followed()

    def check_plannable(self) -> None:
        shape = self._shape
        if found := by_longer_periods(self._written.named, shape.numbers, shape.exports):
            raise FieldError("does not find the period of {}, {}".format(*found), "period_pattern")
        for level in self._stores.values():
            level.check()
        self._carried.check()
        check_small_coefficients(shape, self._units)
        if reason := self._unbounded(replace(shape.matrix, costs=self._costs), shape.exports):
            raise FieldError(reason, "model_file")

    def _totals(self) -> dict[str, str]:
        """Only a stored file can lack the key. Its plan was costed with all possible totals, if
        nothing else had a cost."""
        shape = self._shape
        if self._file.totals is not None:
            return stated_totals(self._file.totals, shape)
        return {} if shape.matrix.costs[[*shape.number_of]].any() else possible_totals(shape)

    def _check_big_ms(self) -> None:
        named = self._shape.named
        if found := BigMs(named.matrix).too_large(self._shape.exports):
            row, switch = named.rows[found[0]], named.variables[found[1]]
            raise FieldError(
                f"row {row} gives {switch} so large a coefficient that a solver cannot tell on "
                "from off. Make it smaller, or give the row's other variables bounds",
                "model_file",
            )

    def _unbounded(self, matrix: Matrix, exports: Ints) -> str:
        """The ties' limits bound the exports."""
        is_export = np.isin(np.arange(len(matrix.costs)), exports)
        lower, upper = (np.where(is_export, 0, x) for x in (matrix.lower, matrix.upper))
        variable = unbounded(scaled(replace(matrix, lower=lower, upper=upper), self._units)[0])
        if variable is None:
            return ""
        name = self._shape.named.variables[variable]
        return f"is unbounded: its cost falls without end as {name} moves. Give that a limit"

    @cached_property
    def _units(self) -> Floats:
        return units_of(self._shape, *self._stores)

    @cached_property
    def _matrix(self) -> Matrix:
        return self._horizon.matrix(self._costs)

    @cached_property
    def _levels(self) -> Levels | None:
        """None if nothing gives way."""
        if not (self._typical_per_mwh and self._stores):
            return None
        shape, stores, typical = self._shape, self._stores.values(), self._typical_per_mwh
        prices = level_prices(shape, self._costs, self._shedding, stores, typical)
        settled = {*np.flatnonzero(self._horizon.is_settled).tolist()}
        if self._ignores_levels:
            prices = dict.fromkeys(prices, 0.0)
        return Levels(shape, self._matrix, settled, prices)

    @cached_property
    def _hard(self) -> Matrix:
        return self._levels.hard if self._levels else self._matrix

    @cached_property
    def _is_constant(self) -> Bools:
        """What no plan can change is left out of `cost`, or it would widen every relative gap."""
        bounds = self._hard.with_fewer_rows()
        return np.asarray(bounds.lower == bounds.upper)

    @cached_property
    def _model(self) -> MatrixModel:
        horizon, hard = self._horizon, self._hard
        if reason := self._unbounded(hard, horizon.whole_exports):
            raise EngineError(f"the model {reason}")
        costs, upper = hard.costs * ~self._is_constant, np.append(hard.upper, 0)
        for name, most in self._most.items():
            upper[horizon.open[name]] = np.minimum(upper[horizon.open[name]], most)
        matrix = scaled(replace(hard, costs=costs, upper=upper[:-1]), self._units)[0]
        if self._levels:
            matrix = self._levels.priced(matrix, self._units)
        prices = self.typical_price, self._file.mip_gap
        has_past = self._area.from_period > 0
        return MatrixModel(MatrixArea(matrix, horizon.exports, horizon.series, *prices, has_past))

    def _values(self, dispatch: Dispatch) -> Floats:
        """Every variable, with the exports as the neighbours will see them."""
        values, horizon = np.append(self._matrix.lower, 0), self._horizon
        for name in horizon.further.keys() & dispatch.plan.keys():
            values[horizon.further[name]] = dispatch.plan[name]
        for name, row in horizon.open.items():
            values[row] = dispatch.plan[name]
        for tie, mw in dispatch.exports_mw.items():  # It has fewer decimals than its own series.
            row = horizon.exports[tie]
            values[row] = np.where(np.abs(values[row] - mw) < 10.0**-DECIMALS, values[row], mw)
        return values[:-1]

    def _placed(self, variable: int) -> str:
        period = self._horizon.periods[variable]
        return f"{self._shape.named.variables[variable]}, in period {period},"
