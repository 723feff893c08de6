"""A tiny area's cheapest plan under prices and ranges for its exports, solved to the end."""

from dataclasses import dataclass
from typing import NamedTuple

import highspy
import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.builder import Builder
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.plain.fleet import Fleet
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import Program, as_highs_indices
from tieline.solvers.system import System

# HiGHS's heuristics take many times as long as the whole search of so small a programme.
_OPTIONS: dict[str, bool | float] = {
    "mip_heuristic_run_feasibility_jump": False,
    "mip_heuristic_run_rins": False,
    "mip_heuristic_run_rens": False,
    "mip_heuristic_run_root_reduced_cost": False,
    "mip_allow_restart": False,
    "mip_rel_gap": 0.0,
    "mip_feasibility_tolerance": 1e-7,
}


@dataclass(frozen=True)
class Ranges:
    """Tables have a row for each export and market flow, and a last one for the area's draw.

    The draw is the net export, plus the area's share of its ties' losses.
    """

    multipliers: Floats
    low_mw: Floats
    high_mw: Floats
    premium: float  # for each MW outside a range


class Cheapest(NamedTuple):
    """The plan that minimises cost + sum(multipliers * rows) + the premiums."""

    exports_mw: Floats  # [export or market flow, period]
    on: Bools
    cost: float  # the area's own
    bound: float  # proven, on that whole sum


class WholeUnitModel:
    """The plain model with whole units and exact losses. It allows no shortfall."""

    def __init__(self, problem: AreaProblem) -> None:
        builder = Builder()
        system = System(builder, problem)
        switching = Fleet(builder, system).switching
        self._on, self._own_price = switching.on, typical_price(problem.units)

        draw, sums = (
            builder.variables(problem.periods, -np.inf),
            builder.rows(problem.periods, 0, 0),
        )
        builder.add(sums, draw, -1)
        builder.add(sums, system.exports)
        system.losses.add_to(builder, sums)
        self._rows = np.vstack([system.exports, system.market_flows, draw])
        self._outside = builder.variables((2, *self._rows.shape))
        self._ranges = builder.rows(self._rows.shape)
        builder.add(self._ranges, self._rows)
        builder.add(self._ranges, self._outside, [[[1]], [[-1]]])

        self._own_costs = builder.costs()
        self._program = Program(builder, money_unit(self._own_price), presolve=True)
        switching.fix(self._program, switching.nothing_fixed())
        whole = [switching.on, switching.starts, switching.stops, system.losses.is_outward]
        integers = as_highs_indices(np.vstack(whole))
        kinds = np.full(len(integers), highspy.HighsVarType.kInteger.value, np.uint8)
        self._program.highs.changeColsIntegrality(len(integers), integers, kinds)
        self._is_linear = not len(integers)
        for name, value in _OPTIONS.items():
            self._program.highs.setOptionValue(name, value)

    def solve(self, ranges: Ranges, price: float, time_limit_s: float) -> Cheapest:
        """Raise InfeasibleError, TimeLimitError or SolverError. The price is a typical one."""
        program = self._program
        if self._own_price is None:
            program.set_money_unit(money_unit(price))
        program.set_costs(self._rows, ranges.multipliers)
        program.set_costs(self._outside, ranges.premium)
        program.set_row_bounds(self._ranges, ranges.low_mw, ranges.high_mw)
        program.highs.clearSolver()  # or the last plan would decide between equal ones
        optimum = program.solve(time_limit_s)
        proven = program.highs.getInfo().mip_dual_bound * program.money_unit
        return Cheapest(
            exports_mw=optimum.values[self._rows[:-1]],
            on=optimum.values[self._on] > 0.5,
            cost=float(self._own_costs @ optimum.values),
            bound=optimum.objective if self._is_linear else proven,
        )
