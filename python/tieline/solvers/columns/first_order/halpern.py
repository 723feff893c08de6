"""The primal-dual hybrid gradient method, reflected and anchored at its last restart.

See Lu and Yang, Restarted Halpern PDHG for linear programming, 2024, arXiv:2407.16144. It works in
single precision, which is twice as fast and more accurate than the method itself.
"""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.diagonals import Singles
from tieline.solvers.columns.first_order.steps import NetworkSteps, UnitSteps
from tieline.solvers.columns.first_order.unit_moves import Units, Walk, move_units


class Point(NamedTuple):
    """The units' variables and the duals of their rows, and the same of the coupling."""

    units: Singles
    unit_duals: Singles
    shared: Floats  # in double precision, so that one at a kink is exactly there
    duals: Singles


class _Shared(NamedTuple):
    """The coupling's variables: the fields of `Curves`, and the segment on which each last was."""

    first: Ints
    last: Ints
    start: Floats
    end: Floats
    slope: Floats
    at: Ints
    # A variable with a square steps less far, from a point that is drawn towards its target.
    step: Floats
    kept: Floats
    drawn: Floats


class Halpern:
    """The iteration on one programme, in which only the `awake` units move.

    The others give `resting_mw`, in the order of a coupling's supply. `sites` is [unit].
    """

    def __init__(
        self,
        units: Units,
        awake: Ints,
        sites: Ints,
        resting_mw: Floats,
        coupling: DenseCoupling,
        steps: tuple[UnitSteps, NetworkSteps],
    ) -> None:
        self._units, self._awake, (self._unit_steps, network) = units, awake, steps
        periods, factors = coupling.problem.periods, coupling.factors
        reserve = len(coupling.problem.load_share)
        moving, self._nodes = np.unique(np.append(sites[awake], reserve), return_inverse=True)
        self._first_source = len(moving) * periods
        moving = np.append(moving, np.arange(reserve + 1, factors.shape[1]))
        self._factors = np.ascontiguousarray(factors[:, moving], np.float32)
        resting_mw = factors[:, : reserve + 1] @ resting_mw.reshape(-1, periods)
        self._resting_mw = resting_mw.astype(np.float32)
        self._rows, self._columns, self._metric = coupling.rows, coupling.rows.T, network.rows

        c, (weight, target) = coupling.curves, coupling.squares.spread(len(network.variable))
        kept = 1 / (1 + network.variable * weight)
        moves = network.variable * kept, kept, (1 - kept) * target
        self._shared = _Shared(c.first, c.last, c.start, c.end, c.slope, c.first.copy(), *moves)

    def run(self, anchor: Point, iterations: int) -> Point:
        """Return where so many iterations from a restart lead."""
        now, steps = Point._make(part.copy() for part in anchor), self._unit_steps
        walks = (
            Walk(now.units, anchor.units, steps.variable),
            Walk(now.unit_duals, anchor.unit_duals, steps.row),
        )
        factors, resting_mw, scratch = self._factors, self._resting_mw, self._units.scratch()
        cells, duals = resting_mw.size, now.duals
        supply_mw = np.zeros((factors.shape[1], resting_mw.shape[1]), np.float32)
        of_sources_mw = supply_mw.ravel()[self._first_source :]
        columns_mw = np.zeros(self._rows.shape[1], np.float32)  # the kinds, then the variables
        by_kind_mw, reflected = columns_mw[:cells].reshape(resting_mw.shape), columns_mw[cells:]
        for k in range(1, iterations + 1):
            # The last step is not reflected, so it ends within the variables' limits.
            reach, pull = map(np.float32, (2, 1 / (k + 1)) if k < iterations else (1, 0))
            worth = self._columns @ duals
            prices = factors.T @ worth[:cells].reshape(resting_mw.shape)
            worth[cells:][: len(of_sources_mw)] += prices.ravel()[self._first_source :]
            supply_mw[:] = 0
            move_units(
                self._units,
                self._awake,
                self._nodes,
                *walks,
                prices,
                supply_mw,
                scratch,
                reach,
                pull,
            )
            _move_shared(
                self._shared, now.shared, anchor.shared, worth[cells:], reflected, reach, pull
            )
            of_sources_mw[:] = reflected[: len(of_sources_mw)]
            np.matmul(factors, supply_mw, out=by_kind_mw)
            by_kind_mw += resting_mw
            duals -= reach * self._metric.times(self._rows @ columns_mw)
            duals += pull * (anchor.duals - duals)
        return now


@compiled
def _move_shared(
    shared: _Shared,
    now: Floats,
    anchor: Floats,
    price: Singles,
    reflected: Singles,
    reach: np.float32,
    pull: np.float32,
) -> None:
    """The same as `move_units`, for variables on curves."""
    start, end, slope = shared.start, shared.end, shared.slope
    for j in range(np.uint64(len(now))):
        step, at = shared.step[j], shared.at[j]
        aim = shared.kept[j] * now[j] + shared.drawn[j] + step * price[j]
        while at < shared.last[j] and aim - step * slope[at + 1] > end[at]:
            at += 1
        while at > shared.first[j] and aim - step * slope[at - 1] < start[at]:
            at -= 1
        shared.at[j], moved = at, min(max(aim - step * slope[at], start[at]), end[at])
        reflected[j], far = moved + moved - now[j], moved + (reach - 1) * (moved - now[j])
        now[j] = far + pull * (anchor[j] - far)
