"""An area's model as a matrix, kept in HiGHS from one request to the next.

A modelling language takes seconds to build a model, and HiGHS a fraction of that to solve it again
from its last basis.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import chain
from typing import Self

import numpy as np
from scipy import sparse

from tieline.adapter.big_m import BigMs, Rows
from tieline.adapter.search import Found, Search
from tieline.adapter.switched import implied_rows
from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.solver_interface import Charge, Request, Solution
from tieline.solvers.builder import Builder
from tieline.solvers.conflict import conflict
from tieline.solvers.money import money_unit
from tieline.solvers.program import InfeasibleError, Program

ABSENT = -1  # in a series, a variable that the model leaves out, and which counts as zero
# The most by which a row gives way to the past's rounding: for each unit of its coefficients, and
# in all. The checks allow 0.005.
_GIVE, _MOST_GIVE = 2e-5, 0.002


@dataclass(frozen=True)
class Matrix(Rows):
    """Minimise costs @ x within the rows."""

    costs: Floats

    def conditioned(self) -> Self:
        """The same model, in which a solver's tolerances are worth next to no MW."""
        big_ms = BigMs(self)
        rows, row_lower, row_upper = big_ms.tightened()
        up = 1 / self.scales()[big_ms.origins].clip(max=1)
        rows = sparse.csr_array(sparse.diags_array(up) @ rows)
        tight = replace(self, rows=rows, row_lower=up * row_lower, row_upper=up * row_upper)
        implied, most = implied_rows(tight)
        return tight.with_rows(implied, np.full(len(most), -np.inf), most)

    def shifted(self, shifts: Floats) -> Self:
        return replace(self, row_lower=self.row_lower + shifts, row_upper=self.row_upper + shifts)

    def without(self, rows: Bools) -> Self:
        """They keep their places, with no limits."""
        lower, upper = (
            np.where(rows, -np.inf, self.row_lower),
            np.where(rows, np.inf, self.row_upper),
        )
        return replace(self, row_lower=lower, row_upper=upper)

    def with_rows(self, sums: sparse.csr_array, low: Floats, high: Floats) -> Self:
        """Add ranges for sums, which may leave out the last variables."""
        shape = len(low), len(self.costs)
        rows = sparse.csr_array((sums.data, sums.indices, sums.indptr), shape)
        return replace(
            self,
            rows=sparse.csr_array(sparse.vstack([self.rows, rows])),
            row_lower=np.append(self.row_lower, low),
            row_upper=np.append(self.row_upper, high),
        )

    def with_aims(
        self, sums: sparse.csr_array, low: Floats, high: Floats, prices: Floats | float
    ) -> Self:
        """Add the price of each unit by which one of these sums is outside its range."""
        count, kept = len(low), len(self.row_lower)
        hard, misses = (
            self.with_rows(sums, low, high),
            sparse.eye_array(kept + count, count, k=-kept),
        )
        return replace(
            hard,
            costs=np.append(self.costs, np.broadcast_to(prices, (2, count))),
            lower=np.append(self.lower, np.zeros(2 * count)),
            upper=np.append(self.upper, np.full(2 * count, np.inf)),
            rows=sparse.csr_array(sparse.hstack([hard.rows, misses, -misses])),
        )

    def with_fewer_rows(self) -> Self:
        """Turn rows of one variable into its bounds. They are five sixths of PyPSA's rows."""
        rows = self.rows.copy()
        rows.eliminate_zeros()
        single = np.diff(rows.indptr) == 1
        singles, lower, upper = rows[single], self.lower.copy(), self.upper.copy()
        ends = np.sort([self.row_lower[single], self.row_upper[single]] / singles.data, axis=0)
        np.maximum.at(lower, singles.indices, ends[0])
        np.minimum.at(upper, singles.indices, ends[1])
        kept = {"row_lower": self.row_lower[~single], "row_upper": self.row_upper[~single]}
        return replace(self, lower=lower, upper=upper, rows=rows[~single], **kept)


@dataclass(frozen=True)
class MatrixArea:
    """A matrix, and what its variables mean. Each series has one variable for each open period."""

    matrix: Matrix
    exports: Mapping[str, Ints]
    series: Mapping[str, Ints]
    typical_price: float
    mip_gap: float  # a search for whole numbers ends at this proven relative gap
    has_past: bool = False  # whether some of its numbers come from a published plan


class MatrixModel:
    """Answers the requests of one run."""

    def __init__(self, area: MatrixArea) -> None:
        self._area = replace(area, matrix=area.matrix.conditioned())
        self._matrix = self._area.matrix.with_fewer_rows()
        self._programs: dict[bool, _ChargedProgram] = {}

    def solve(self, request: Request) -> Solution | None:
        if request.ignore_costs:
            costless = replace(self._area.matrix, costs=np.zeros_like(self._matrix.costs))
            model = MatrixModel(replace(self._area, matrix=costless))
            return model.solve(replace(request, ignore_costs=False))
        solution = self._solve(request)
        if solution is None and self._area.has_past and (eased := self._eased(request)):
            self._area, self._matrix = replace(self._area, matrix=eased), eased.with_fewer_rows()
            self._programs.clear()
            solution = self._solve(request)
        return solution

    def conflict(self, first_period: int) -> str:
        matrix = self._matrix
        row_limits = np.array([matrix.row_lower, matrix.row_upper])
        limits, series = np.array([matrix.lower, matrix.upper]), self._area.series
        return conflict(matrix.rows, row_limits, limits, series, first_period, matrix.integers)

    def _eased(self, request: Request) -> Matrix | None:
        """Move the rows' limits as little as lets the request be met, if rounding explains it.

        A published plan is rounded, so its past may overdraw a budget by a millionth. A standing
        allowance would not do: the optimum would spend it, and leave none for the next run.
        """
        area, matrix = self._area, self._area.matrix
        count, size = len(matrix.row_lower), len(matrix.costs)
        most = np.minimum(_GIVE * (1 + abs(matrix.rows).sum(axis=1)), _MOST_GIVE)
        identity = sparse.eye_array(count)
        elastic = replace(
            matrix,
            costs=np.append(np.zeros(size), np.full(2 * count, area.typical_price / _GIVE)),
            lower=np.append(matrix.lower, np.zeros(2 * count)),
            upper=np.concatenate([matrix.upper, most, most]),
            rows=sparse.csr_array(sparse.hstack([matrix.rows, identity, -identity])),
        )
        free = [
            charge._replace(blocks=[(low, high, 0.0) for low, high, _ in charge.blocks])
            for charge in request.charges
        ]
        found = MatrixModel(replace(area, matrix=elastic))._optimum(replace(request, charges=free))
        if found is None:
            return None
        below, above = found.values[size : size + 2 * count].reshape(2, count).clip(min=0)
        return replace(
            matrix, row_lower=matrix.row_lower - below, row_upper=matrix.row_upper + above
        )

    def _solve(self, request: Request) -> Solution | None:
        if (found := self._optimum(request)) is None:
            return None
        values = np.append(found.values[: len(self._matrix.costs)], 0)  # the last is for ABSENT
        return Solution(
            exports_mw={tie: values[row] for tie, row in self._area.exports.items()},
            plan={name: values[row] for name, row in self._area.series.items()},
            cost=float(self._matrix.costs @ values[:-1]),
            gap=found.gap,
            timed_out=found.timed_out,
        )

    def _optimum(self, request: Request) -> Found | None:
        # The optimum at plain prices is far from that near the targets, so each keeps its basis.
        plain = all(len({price for *_, price in charge.blocks}) <= 1 for charge in request.charges)
        if plain not in self._programs or not self._programs[plain].fits(request.charges):
            self._programs[plain] = _ChargedProgram(self._area, self._matrix, request)
        program = self._programs[plain].with_numbers(request.charges)
        try:
            self._fix(program, request)
            if not (request.whole and self._matrix.integers.size):
                return Found(program.solve().values, 0, timed_out=False)
            search = Search(program, self._matrix.integers, self._area.mip_gap)
            return search.run(request.time_limit_s, self._start(request))
        except InfeasibleError:
            return None

    def _fix(self, program: Program, request: Request) -> None:
        integers = self._matrix.integers
        lower, upper = np.append(self._matrix.lower, 0), np.append(self._matrix.upper, 0)
        for name, period, state in request.fixed:
            variable = self._area.series[name][period]
            if not lower[variable] <= state <= upper[variable]:
                raise InfeasibleError
            lower[variable] = upper[variable] = state
        program.set_bounds(integers, lower[integers], upper[integers])

    def _start(self, request: Request) -> Floats | None:
        """The whole numbers of the request's warm start."""
        if request.warm_start is None:
            return None
        values = np.zeros(len(self._matrix.costs) + 1)
        for name, row in self._area.series.items():
            values[row] = request.warm_start.plan[name]
        return values[self._matrix.integers].round()


class _ChargedProgram:
    """The matrix, with a row for each charge and a variable for each of its blocks."""

    def __init__(self, area: MatrixArea, matrix: Matrix, request: Request) -> None:
        builder, entries, charges = Builder(), matrix.rows.tocoo(), request.charges
        variables = builder.variables(len(matrix.costs), matrix.lower, matrix.upper, matrix.costs)
        rows = builder.rows(len(matrix.row_lower), matrix.row_lower, matrix.row_upper)
        builder.add(rows[entries.row], variables[entries.col], entries.data)
        exports = dict(area.exports)
        for name, weights in request.market_flows.items():
            terms = [(area.exports[tie], weight) for tie, weight in weights.exports.items()]
            terms += [(area.series[line], weight) for line, weight in weights.series.items()]
            periods = len(next(iter(area.exports.values())))
            exports[name], sums = builder.variables(periods, -np.inf), builder.rows(periods, 0, 0)
            for summed, weight in [*terms, (exports[name], -1)]:
                builder.add(sums, summed, weight)

        self._form = _form(charges)
        counts = [len(charge.blocks) for charge in charges]
        self._rows, self._blocks = builder.rows(len(charges)), builder.variables(sum(counts))
        builder.add(np.repeat(self._rows, counts), self._blocks, -1)
        for row, charge in zip(self._rows, charges, strict=True):
            for tie, period, sign in charge.exports:
                if (variable := exports[tie][period]) != ABSENT:
                    builder.add(row, variable, sign)
        self._program = Program(builder, money_unit(area.typical_price), presolve=True)
        # Devex pricing, which saves a quarter of the time on a large network.
        self._program.highs.setOptionValue("simplex_dual_edge_weight_strategy", 1)

    def fits(self, charges: Sequence[Charge]) -> bool:
        """The relaxed requests of a run all have one form, but bids may differ in their steps."""
        return _form(charges) == self._form

    def with_numbers(self, charges: Sequence[Charge]) -> Program:
        program, targets_mw = self._program, [charge.target_mw for charge in charges]
        numbers = chain.from_iterable(chain.from_iterable(charge.blocks for charge in charges))
        low_mw, high_mw, prices = np.fromiter(numbers, float).reshape(-1, 3).T
        program.set_row_bounds(self._rows, targets_mw, targets_mw)
        program.set_bounds(self._blocks, low_mw, high_mw)
        program.set_costs(self._blocks, prices)
        return program


def _form(charges: Sequence[Charge]) -> list[object]:
    return [(charge.exports, len(charge.blocks)) for charge in charges]
