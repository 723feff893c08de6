"""The plain model of all units, solved approximately. It takes the place of a master programme.

Most units are far from the margin all day. Those *rest*: they are left out of the iteration for as
long as their own dynamic programmes find nothing better, at any price near the present one.
"""

from copy import copy
from typing import Self

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.diagonals import Singles
from tieline.solvers.columns.first_order.halpern import Halpern, Point
from tieline.solvers.columns.first_order.steps import NetworkSteps, UnitSteps
from tieline.solvers.columns.first_order.unit_moves import Units, assess_units
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.mixture import Mixture
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.columns.unit_rows import UnitRows
from tieline.solvers.problem import AreaProblem

# A step moves a unit by about so many times its size for a change of one typical price.
_ELASTICITY = 3
# The iteration restarts after the first number of iterations, or this share of those so far.
_ITERATIONS, _RESTART_SHARE = 100, 0.5
_LINES_AT_ONCE = 40
_IDLE_ROW_PRICE = 0.3  # in typical prices: a broken row counts at least this much as an error
_FRACTIONS = 16  # a commitment is rounded to so many parts, since the rest is noise
_LEAST_SIZE_MW = 1e-3
# A restart takes as long as so many iterations, and a shared row as so many of a unit's own.
_RESTART_ITERATIONS, _OWN_ROWS = 70, 15
# A unit rests if it has moved by less than the first share of its size, and if a change in price by
# the second share would gain it less than its size for one period at the third.
_STILL_SHARE, _PRICE_SHARE, _GAIN_SHARE = 2e-3, 0.02, 0.01
_RESTING_WEIGHT = 0.02  # in the network's metric: without any, a price could leap


class FirstOrderMaster:
    """Arrays are replaced, never changed."""

    def __init__(self, problem: AreaProblem, fleet: Fleet, typical_price: float) -> None:
        self._model = model = UnitRows(problem)
        self._fleet, self._price, self._sites = fleet, typical_price, len(problem.load_share)
        self._sizes_mw = np.array([max(unit.maximum_mw, _LEAST_SIZE_MW) for unit in problem.units])
        self._units, (rows, variables) = Units.of(model), model.matrix.shape
        self._values, self._duals = np.zeros(variables, np.float32), np.zeros(rows, np.float32)
        self._masks: Masks | None = None
        self._steps: UnitSteps
        self._rests, self._unpaid = np.zeros(len(fleet.bus), np.bool_), np.zeros(len(fleet.bus))
        self.mixture = Mixture(*np.zeros((4, *model.on.shape)))
        self.work = 0  # of the last approach, as a Solution counts it
        self.unpaid = 0.0  # what it would cost to mend the rows that the mixture breaks

    def copy(self) -> Self:
        return copy(self)

    def add(self, _schedules: Schedules) -> bool:
        """It allows every schedule already."""
        return False

    def approach(
        self, coupling: DenseCoupling, masks: Masks, allowed: float, most_iterations: int
    ) -> None:
        """Iterate until the errors are worth no more than is allowed, or for long enough."""
        self._set_masks(masks, coupling)
        done, error, self.work = 0, np.inf, 0
        while error > allowed and done < most_iterations:
            iterations, before = max(_ITERATIONS, int(_RESTART_SHARE * done)), self._values
            self._iterate(coupling, iterations)
            done += iterations
            self._read_mixture()
            error = self._let_rest(self._rests | self._are_still(before), coupling, masks)
            supply_mw = self._supply_mw(np.ones_like(self._rests))
            error += self._assess(coupling, supply_mw)
            error += self._price * coupling.watch_at_limits(supply_mw, _LINES_AT_ONCE)

    def _set_masks(self, masks: Masks, coupling: DenseCoupling) -> None:
        if self._masks and np.array_equal(masks, self._masks):
            return
        limits = self._model.limits(masks)
        self._masks, self._units = (
            masks,
            self._units._replace(limits=np.array(limits[:2], np.float32)),
        )
        self._steps = UnitSteps.of(self._model, limits, self._sizes_mw, _ELASTICITY / self._price)
        self._duals = self._duals * (self._steps.row > 0)
        self._let_rest(self._rests & ~self.mixture.breaks(masks), coupling, masks)

    def _iterate(self, coupling: DenseCoupling, iterations: int) -> None:
        weights = self._steps.supply * np.where(self._rests, _RESTING_WEIGHT, 1)[:, None, None]
        by_site = self._fleet.supply_mw(weights[:, 0], weights[:, 1], self._sites)
        network = NetworkSteps.of(
            coupling, by_site, self._sizes_mw.mean(), _ELASTICITY / self._price
        )
        awake, resting_mw = np.flatnonzero(~self._rests), self._supply_mw(self._rests)
        steps, vertex = (self._steps, network), coupling.vertex
        halpern = Halpern(self._units, awake, self._fleet.bus, resting_mw, coupling, steps)
        start = Point(self._values, self._duals, vertex.values, vertex.duals.astype(np.float32))
        self._values, self._duals, shared, duals = halpern.run(start, iterations)
        coupling.move_near(shared, duals.astype(float), self._price)
        own = int(np.diff(self._units.first_row)[awake].sum())
        self.work += (iterations + _RESTART_ITERATIONS) * (own // _OWN_ROWS + len(duals)) // 2

    def _assess(self, coupling: DenseCoupling, supply_mw: Floats) -> float:
        """Note what is unpaid. Return what the broken rows are worth, and what the variables could
        still gain at the present prices."""
        duals, excess_mw = coupling.vertex.duals, coupling.excess_mw(supply_mw)
        prices, awake = np.vstack(coupling.prices(duals), dtype="f4"), np.flatnonzero(~self._rests)
        state, self._unpaid = (self._values, self._duals, prices), self._unpaid.copy()
        regret = assess_units(
            self._units, awake, self._fleet.bus, *state, self._units.scratch(), self._unpaid
        )
        self.unpaid = float(self._unpaid.sum() - duals @ excess_mw)
        broken = np.abs(excess_mw) @ (np.abs(duals) + _IDLE_ROW_PRICE * self._price)
        return float(broken + regret + coupling.regret())

    def _are_still(self, before: Singles) -> Bools:
        model = self._model
        moved = np.abs(self._values - before) * self._steps.per_size
        is_still = np.maximum.reduceat(moved, model.first_variable[:-1]) < _STILL_SHARE
        on = self._values[model.on]
        return np.asarray(is_still & (np.abs(on - on.round()).max(axis=1) < _STILL_SHARE))

    def _let_rest(self, candidates: Bools, coupling: DenseCoupling, masks: Masks) -> float:
        """Return the most that those which were at rest could gain at the present prices. A unit's
        gain is convex in the prices, so that is the mean of its gains on either side."""
        energy, reserve = coupling.prices(coupling.vertex.duals)
        change, gains = _PRICE_SHARE * np.maximum(np.abs(energy), self._price), []
        for prices in Prices(energy - change, reserve), Prices(energy + change, reserve):
            known = self.mixture.values(self._fleet.bus, prices)
            cutoffs = np.where(candidates, known, -np.inf)
            best = cheapest_schedules(self._fleet, prices, masks, cutoffs)[1]
            gains.append(np.where(candidates, known - best, 0))
        forgone = float(np.mean(gains, axis=0) @ self._rests)
        is_small = np.max(gains, axis=0) < _GAIN_SHARE * self._price * self._sizes_mw
        self._rests = candidates & is_small
        self._switch_off_at_rest()
        return forgone

    def _switch_off_at_rest(self) -> None:
        """The iterations leave slivers of power on idle units, and none follow to take them off.
        On many large units they would add up to much of the reserve."""
        model = self._model
        is_off = (self._rests[:, None] & (self.mixture.on == 0)).ravel()[model.cell]
        if (slivers := is_off & (model.feed_mw != 0) & (self._values != 0)).any():
            self._values = np.where(slivers, np.float32(0), self._values)
            self._read_mixture()

    def _supply_mw(self, units: Bools) -> Floats:
        output_mw, reserve_mw = self.mixture.output_mw, self.mixture.reserve_mw
        counts = units[:, None]
        return self._fleet.supply_mw(output_mw * counts, reserve_mw * counts, self._sites)

    def _read_mixture(self) -> None:
        model, values, shape = self._model, self._values.astype(float), self._model.on.shape
        supply_mw = sum_by_index(model.cell, model.feed_mw * values, model.on.size).reshape(shape)
        self.mixture = Mixture(
            on=np.rint(values[model.on] * _FRACTIONS) / _FRACTIONS,
            output_mw=supply_mw - values[model.reserve],
            reserve_mw=values[model.reserve],
            cost=sum_by_index(model.cell, model.cost * values, model.on.size).reshape(shape),
        )
