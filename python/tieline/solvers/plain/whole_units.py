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
# Of the largest unit, by which a plan may leave the best one, and of the gain that it may lose.
_REACH_SHARE, _LOST_SHARES = 0.1, (0.1, 0.3)
_LEAST_STEP_MW = 0.03  # A smaller one hides nothing, and the limit itself may be all that fits.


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
        self._reach_mw = _REACH_SHARE * max((unit.maximum_mw for unit in problem.units), default=0)
        self._program = Program(builder, money_unit(self._own_price), presolve=True)
        switching.fix(self._program, switching.nothing_fixed())
        whole = [switching.on, switching.starts, switching.stops, system.losses.is_outward]
        integers = as_highs_indices(np.vstack(whole))
        kinds = np.full(len(integers), highspy.HighsVarType.kInteger.value, np.uint8)
        self._program.highs.changeColsIntegrality(len(integers), integers, kinds)
        self._integers, model = np.vstack(whole).ravel(), self._program.highs.getLp()
        self._bounds = np.array([model.col_lower_, model.col_upper_])
        for name, value in _OPTIONS.items():
            self._program.highs.setOptionValue(name, value)

    def solve(
        self, ranges: Ranges, price: float, time_limit_s: float, to_beat: float | None
    ) -> Cheapest:
        """Raise InfeasibleError, TimeLimitError or SolverError. The price is a typical one.
        Given the value of a plan to beat, it may return one that is only nearly the cheapest."""
        program = self._program
        if self._own_price is None:
            program.set_money_unit(money_unit(price))
        program.set_costs(self._rows, ranges.multipliers)
        program.set_costs(self._outside, ranges.premium)
        program.set_row_bounds(self._ranges, ranges.low_mw, ranges.high_mw)
        program.highs.clearSolver()  # or the last plan would decide between equal ones
        optimum = program.solve(time_limit_s)
        proven = program.highs.getInfo().mip_dual_bound * program.money_unit
        values = optimum.values
        if to_beat is not None and (ranges.low_mw < ranges.high_mw)[:-1].any():
            values = self._off_the_limits(ranges, price, values, to_beat - optimum.objective)
        return Cheapest(
            exports_mw=values[self._rows[:-1]],
            on=values[self._on] > 0.5,
            cost=float(self._own_costs @ values),
            bound=proven if len(self._integers) else optimum.objective,
        )

    def _off_the_limits(self, ranges: Ranges, price: float, best: Floats, gain: float) -> Floats:
        """At given prices most units are at a limit, so two best plans differ by a unit's size.
        This plan has the same units on, a secret way inside their limits. It gives up only a part
        of the best plan's gain, so a search that asks again still comes as near as it needs."""
        program, draw = self._program, self._rows[-1]
        random = np.random.default_rng(np.abs(self._own_costs @ best).view(np.uint64))
        reach_mw = self._reach_mw * random.uniform(0.5, 1, len(draw))
        reward = np.minimum(5 * price + 2 * np.abs(ranges.multipliers).max(0), ranges.premium / 2)
        program.set_bounds(self._integers, *[best[self._integers].round()] * 2)
        program.set_bounds(draw, best[draw] - reach_mw, best[draw] + reach_mw)
        try:
            ends = []
            for side in (-1, 1):
                program.set_costs(draw, ranges.multipliers[-1] + side * reward)
                ends.append(program.solve().values)
        finally:
            program.set_bounds(np.arange(len(best)), *self._bounds)
        inside = ends[0] + random.uniform(0.2, 0.8) * (ends[1] - ends[0])
        step = inside - best
        loss = self._own_costs @ step + np.vdot(ranges.multipliers, step[self._rows])
        loss += ranges.premium * step[self._outside].sum()
        allowed = random.uniform(*_LOST_SHARES) * gain
        step *= allowed / loss if 0 < allowed < loss else 1
        return np.asarray(best + step if np.abs(step[draw]).max() > _LEAST_STEP_MW else best)
