"""The primal-dual hybrid gradient method, reflected and anchored at its last restart.

See Lu and Yang, Restarted Halpern PDHG for linear programming, 2024, arXiv:2407.16144. It works in
single precision, which is twice as fast and more accurate than the method itself.
"""

from typing import Any, NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.diagonals import Diagonals, Singles
from tieline.solvers.columns.first_order.steps import NetworkSteps, UnitSteps


class Point(NamedTuple):
    """The units' variables and the duals of their rows, and the same of the coupling."""

    units: Singles
    unit_duals: Singles
    shared: Floats  # in double precision, so that one at a kink is exactly there
    duals: Singles


class Units(NamedTuple):
    """Their part of the programme."""

    matrix: Diagonals
    feed: Diagonals  # [place, variable]
    cost: Singles
    limits: Singles  # [(lower, upper), variable]
    row_limits: Singles


class _Walk(NamedTuple):
    """One part of the point: where it is, its reflection in the last step, and where it began."""

    now: Any
    reflected: Any
    anchor: Any


class _Segments(NamedTuple):
    """The fields of `Curves`, and the segment on which each variable last was."""

    first: Ints
    last: Ints
    start: Floats
    end: Floats
    slope: Floats
    at: Ints


class Halpern:
    """The iteration on one programme. `mw_per_price` scales the primal steps against the dual."""

    def __init__(
        self,
        units: Units,
        coupling: DenseCoupling,
        unit_steps: UnitSteps,
        steps: NetworkSteps,
        mw_per_price: float,
    ) -> None:
        self._units, self._coupling, self._metric = units, coupling, steps.rows
        self._unit_step = (unit_steps.variable * mw_per_price).astype(np.float32)
        self._unit_dual_step = (unit_steps.row / mw_per_price).astype(np.float32)
        self._shared_step, self._dual_step = steps.variable * mw_per_price, 1 / mw_per_price
        self._unit_prices = np.zeros_like(self._unit_step)
        self._unit_levels = np.zeros_like(self._unit_dual_step)
        c = coupling.curves
        self._segments = _Segments(c.first, c.last, c.start, c.end, c.slope, c.first.copy())

    def run(self, anchor: Point, iterations: int) -> Point:
        """Return where so many iterations from a restart lead."""
        walks = [_Walk(part.copy(), part.copy(), part) for part in anchor]
        for k in range(1, iterations):
            self._step(walks, pull=np.float32(1 / (k + 1)))
        # The last step is not reflected, so it ends within the variables' limits.
        before = [walk.now.copy() for walk in walks]
        self._step(walks, pull=np.float32(0))
        return Point._make((old + walk.now) / 2 for old, walk in zip(before, walks, strict=True))

    def _step(self, walks: list[_Walk], pull: np.float32) -> None:
        own, own_duals, shared, duals = walks
        units, coupling, sources = self._units, self._coupling, self._coupling.sources
        nodes = coupling.node_prices(duals.now)
        places = len(nodes) - sources
        units.matrix.add_transposed_product(own_duals.now, self._unit_prices)
        units.feed.add_transposed_product(nodes, self._unit_prices)
        _move_units(own, self._unit_prices, units.cost, self._unit_step, units.limits, pull)
        prices = coupling.with_level_prices(nodes[places:], duals.now)
        _move_on_curves(shared, prices, self._shared_step, self._segments, pull)

        units.matrix.add_product(own.reflected, self._unit_levels)
        _move_duals(own_duals, self._unit_levels, self._unit_dual_step, units.row_limits, pull)
        nodes[:places], nodes[places:] = 0, shared.reflected[:sources]
        units.feed.add_product(own.reflected, nodes)
        excess_mw = coupling.excess_mw(nodes, shared.reflected).astype(np.float32)
        reflected = duals.now - 2 * self._dual_step * self._metric.times(excess_mw)
        duals.now[:] = reflected + pull * (duals.anchor - reflected)


@compiled
def _move_units(
    walk: _Walk, price: Singles, cost: Singles, step: Singles, limits: Singles, pull: np.float32
) -> None:
    """Step, and clear the prices for the next sum."""
    lower, upper = limits[0], limits[1]
    for j in range(len(step)):
        aim, price[j] = walk.now[j] + step[j] * (price[j] - cost[j]), 0
        _reflect(walk, j, min(max(aim, lower[j]), upper[j]), pull)


@compiled
def _move_duals(
    walk: _Walk, level: Singles, step: Singles, limits: Singles, pull: np.float32
) -> None:
    """Step, and clear the levels for the next sum."""
    lower, upper = limits[0], limits[1]
    for i in range(len(step)):
        aim, level[i] = walk.now[i] - step[i] * level[i], 0
        _reflect(walk, i, aim + min(max(-aim, step[i] * lower[i]), step[i] * upper[i]), pull)


@compiled
def _move_on_curves(
    walk: _Walk, price: Singles, step: Floats, curves: _Segments, pull: np.float32
) -> None:
    start, end, slope = curves.start, curves.end, curves.slope
    for j in range(len(step)):
        aim, at = walk.now[j] + step[j] * price[j], curves.at[j]
        while at < curves.last[j] and aim - step[j] * slope[at + 1] > end[at]:
            at += 1
        while at > curves.first[j] and aim - step[j] * slope[at - 1] < start[at]:
            at -= 1
        curves.at[j] = at
        _reflect(walk, j, min(max(aim - step[j] * slope[at], start[at]), end[at]), pull)


@helper
def _reflect(walk: _Walk, j: int, moved: float, pull: np.float32) -> None:
    """Go twice as far as the step did, and then some of the way back to the anchor."""
    walk.reflected[j] = far = moved + moved - walk.now[j]
    walk.now[j] = far + pull * (walk.anchor[j] - far)
