"""The plain model of all units, solved approximately. It takes the place of a master programme."""

from copy import copy
from typing import Self

import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csr_array

from tieline.common.arrays import Floats
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.diagonals import Diagonals, Singles
from tieline.solvers.columns.first_order.halpern import Halpern, Point, Units
from tieline.solvers.columns.first_order.steps import NetworkSteps, UnitSteps
from tieline.solvers.columns.fleet import Masks, Schedules
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.mixture import Mixture
from tieline.solvers.columns.unit_rows import UnitRows
from tieline.solvers.problem import AreaProblem

# A step moves a unit by about so many times its size for a change of one typical price.
_ELASTICITY = 2
# The iteration restarts after the first number of iterations, or this share of those so far.
_ITERATIONS, _RESTART_SHARE = 200, 0.3
_LINES_AT_ONCE = 40
_IDLE_ROW_PRICE = 0.3  # in typical prices: a broken row counts at least this much as an error
_FRACTIONS = 16  # a commitment is rounded to so many parts, since the rest is noise
_LEAST_SIZE_MW, _ENDLESS = 1e-3, 1e20


class FirstOrderMaster:
    """Arrays are replaced, never changed."""

    def __init__(self, problem: AreaProblem, typical_price: float) -> None:
        self._model = model = UnitRows(problem)
        self._price, self._places = typical_price, (len(problem.load_share) + 1) * problem.periods
        self._sizes_mw = np.array([max(unit.maximum_mw, _LEAST_SIZE_MW) for unit in problem.units])
        feeding, (rows, variables) = np.flatnonzero(model.feed_mw), model.matrix.shape
        entries = model.feed_mw[feeding], (model.place[feeding], feeding)
        self._feed = csr_array(entries, (self._places, variables))
        self._units = Units(
            matrix=Diagonals.of(model.matrix),
            feed=Diagonals.of(self._feed),
            cost=_singles(model.cost),
            limits=_singles([]),
            row_limits=_singles(model.row_limits.clip(-_ENDLESS, _ENDLESS)),
        )
        self._values, self._duals = np.zeros(variables, np.float32), np.zeros(rows, np.float32)
        self._masks: Masks | None = None
        self._steps: UnitSteps
        self.mixture = Mixture(*np.zeros((4, *model.on.shape)))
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
        self._set_masks(masks)
        steps, done, error = None, 0, np.inf
        while error > allowed and done < most_iterations:
            steps = steps or NetworkSteps.of(coupling, self._steps.supply, self._sizes_mw.mean())
            iterations = max(_ITERATIONS, int(_RESTART_SHARE * done))
            self._iterate(coupling, steps, iterations)
            done += iterations
            supply_mw = self._feed @ self._values.astype(float)
            error = self._assess(coupling, supply_mw)
            if unseen_mw := coupling.watch_at_limits(supply_mw, _LINES_AT_ONCE):
                steps, error = None, error + unseen_mw * self._price
        self._read_mixture()

    def _set_masks(self, masks: Masks) -> None:
        if self._masks and np.array_equal(masks, self._masks):
            return
        limits = self._model.limits(masks)
        self._masks, self._units = masks, self._units._replace(limits=_singles(limits[:2]))
        self._steps = UnitSteps.of(self._model, limits, self._sizes_mw, self._places)
        self._duals = self._duals * (self._steps.row > 0)

    def _iterate(self, coupling: DenseCoupling, steps: NetworkSteps, iterations: int) -> None:
        halpern = Halpern(self._units, coupling, self._steps, steps, _ELASTICITY / self._price)
        vertex = coupling.vertex
        start = Point(self._values, self._duals, vertex.values, _singles(vertex.duals))
        self._values, self._duals, shared, duals = halpern.run(start, iterations)
        coupling.move_near(shared, duals.astype(float), self._price)

    def _assess(self, coupling: DenseCoupling, supply_mw: Floats) -> float:
        """Note what is unpaid. Return what the broken rows are worth, and what the variables could
        still gain at the present prices."""
        model, vertex = self._model, coupling.vertex
        values, duals = self._values.astype(float), self._duals.astype(float)
        nodes_mw = _singles(np.append(supply_mw, vertex.values[: coupling.sources]))
        excess_mw = coupling.excess_mw(nodes_mw, vertex.values)
        beyond = model.matrix @ values - np.where(duals > 0, *model.row_limits)
        self.unpaid = -float(
            vertex.duals @ excess_mw + duals @ np.nan_to_num(beyond, posinf=0, neginf=0)
        )

        earnings = coupling.node_prices(vertex.duals)[: self._places] @ self._feed
        margin = earnings + duals @ model.matrix - model.cost
        regret = margin @ (np.where(margin < 0, *self._units.limits) - values) + coupling.regret()
        broken = np.abs(excess_mw) @ (np.abs(vertex.duals) + _IDLE_ROW_PRICE * self._price)
        return float(broken + regret)

    def _read_mixture(self) -> None:
        model, values = self._model, self._values.astype(float)
        cell, shape = model.unit * model.on.shape[1] + model.period, model.on.shape
        supply_mw = sum_by_index(cell, model.feed_mw * values, model.on.size).reshape(shape)
        self.mixture = Mixture(
            on=np.rint(values[model.on] * _FRACTIONS) / _FRACTIONS,
            output_mw=supply_mw - values[model.reserve],
            reserve_mw=values[model.reserve],
            cost=sum_by_index(cell, model.cost * values, model.on.size).reshape(shape),
        )


def _singles(values: ArrayLike) -> Singles:
    return np.ascontiguousarray(values, np.float32)
