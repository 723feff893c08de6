"""The primal-dual hybrid gradient method, reflected and anchored at its last restart.

See Lu and Yang, Restarted Halpern PDHG for linear programming, 2024, arXiv:2407.16144. It works in
single precision, which is twice as fast and more accurate than the method itself.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, summing_helper
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.first_order.diagonals import Singles
from tieline.solvers.columns.first_order.metric import VECTOR, InverseMetric
from tieline.solvers.columns.first_order.steps import NetworkSteps, UnitSteps
from tieline.solvers.columns.first_order.unit_moves import Units, Walk, move_units
from tieline.solvers.columns.sparse import Indices

_ONE = np.uint64(1)  # An unsigned index spares a test at every look-up.
_Places = NDArray[np.uint64]


class Point(NamedTuple):
    """The units' variables and the duals of their rows, and the same of the coupling."""

    units: Singles
    unit_duals: Singles
    shared: Floats  # in double precision, so that one at a kink is exactly there
    duals: Singles


class _Shared(NamedTuple):
    """The coupling's variables: the fields of `Curves`, and the segment on which each last was."""

    first: _Places
    last: _Places
    start: Floats
    end: Floats
    slope: Floats
    at: _Places
    kinked: _Places  # the variables that have several
    low: Floats  # these three are of that segment
    high: Floats
    cost: Floats
    moved: Floats  # working space
    # A variable with a square steps less far, from a point that is drawn towards its target.
    step: Floats
    kept: Floats
    drawn: Floats


class _SharedWalk(NamedTuple):
    """The sources, which come first, are nodes too."""

    now: Floats
    anchor: Floats
    price: Singles
    node_price: Singles
    reflected: Singles
    node_mw: Singles


class _DualWalk(NamedTuple):
    """The last two are working space."""

    now: Singles
    anchor: Singles
    change: Singles
    in_blocks_mw: Singles


class _Rows(NamedTuple):
    """A coupling's, compressed."""

    start: Indices
    column: Indices
    value: Singles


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
        rows, self._metric = coupling.rows, network.rows
        places = rows.indptr.astype(np.uint32), rows.indices.astype(np.uint32)
        self._rows, self._width = _Rows(*places, rows.data.astype(np.float32)), rows.shape[1]

        c, (weight, target) = (
            coupling.curves.merged(),
            coupling.squares.spread(len(network.variable)),
        )
        kept = 1 / (1 + network.variable * weight)
        moves = network.variable * kept, kept, (1 - kept) * target
        first, last = c.first.astype(np.uint64), c.last.astype(np.uint64)
        kinked = np.flatnonzero(first < last).astype(np.uint64)
        own = c.start[c.first], c.end[c.first], c.slope[c.first], np.empty(len(first))
        self._shared = _Shared(
            first, last, c.start, c.end, c.slope, first.copy(), kinked, *own, *moves
        )

    def run(self, anchor: Point, iterations: int) -> Point:
        """Return where so many iterations from a restart lead."""
        now, steps = Point._make(part.copy() for part in anchor), self._unit_steps
        walks = (
            Walk(now.units, anchor.units, steps.variable),
            Walk(now.unit_duals, anchor.unit_duals, steps.row),
        )
        factors, resting_mw, scratch = self._factors, self._resting_mw, self._units.scratch()
        cells = resting_mw.size
        supply_mw = np.zeros((factors.shape[1], resting_mw.shape[1]), np.float32)
        columns_mw = np.zeros(self._width, np.float32)  # the kinds, then the variables
        by_kind_mw = columns_mw[:cells].reshape(resting_mw.shape)
        worth, prices = np.zeros_like(columns_mw), np.zeros_like(supply_mw)
        by_kind, sources = worth[:cells].reshape(resting_mw.shape), slice(self._first_source, None)
        walk = _SharedWalk(
            now.shared,
            anchor.shared,
            worth[cells:],
            prices.ravel()[sources],
            columns_mw[cells:],
            supply_mw.ravel()[sources],
        )
        room = (np.zeros(len(now.duals) + more, np.float32) for more in (0, VECTOR))
        duals = _DualWalk._make([now.duals, anchor.duals, *room])
        own = self._units, self._awake, self._nodes, *walks, prices, supply_mw, scratch
        _find_worth(self._rows, now.duals, worth)
        for k in range(1, iterations + 1):
            # The last step is not reflected, so it ends within the variables' limits.
            reach, pull = map(np.float32, (2, 1 / (k + 1)) if k < iterations else (1, 0))
            np.matmul(factors.T, by_kind, out=prices)
            supply_mw[: self._nodes[-1] + 1] = 0
            move_units(*own, reach, pull)
            _move_shared(self._shared, walk, reach, pull)
            np.matmul(factors, supply_mw, out=by_kind_mw)
            by_kind_mw += resting_mw
            _move_duals(self._rows, self._metric, columns_mw, duals, reach, pull)
            _find_worth(self._rows, now.duals, worth)
        return now


@compiled
def _move_shared(shared: _Shared, walk: _SharedWalk, reach: np.float32, pull: np.float32) -> None:
    """The same as `move_units`, for variables on curves."""
    start, end, slope, now = shared.start, shared.end, shared.slope, walk.now
    for j in range(len(walk.node_price)):
        walk.price[j] += walk.node_price[j]
    for j in shared.kinked:
        step, at = shared.step[j], shared.at[j]
        aim = shared.kept[j] * now[j] + shared.drawn[j] + step * walk.price[j]
        while at < shared.last[j] and aim - step * slope[at + _ONE] > end[at]:
            at += _ONE
        while at > shared.first[j] and aim - step * slope[at - _ONE] < start[at]:
            at -= _ONE
        shared.at[j], shared.low[j], shared.high[j] = at, start[at], end[at]
        shared.cost[j] = slope[at]
    # One loop would have too many arrays for LLVM to run it on vectors.
    for j in range(len(now)):
        gain = walk.price[j] - shared.cost[j]
        shared.moved[j] = shared.kept[j] * now[j] + shared.drawn[j] + shared.step[j] * gain
    for j in range(len(now)):
        shared.moved[j] = min(max(shared.moved[j], shared.low[j]), shared.high[j])
    for j in range(len(now)):
        moved = shared.moved[j]
        walk.reflected[j], far = moved + moved - now[j], moved + (reach - 1) * (moved - now[j])
        now[j] = far + pull * (walk.anchor[j] - far)
    for j in range(len(walk.node_mw)):
        walk.node_mw[j] = walk.reflected[j]


@compiled
def _move_duals(
    rows: _Rows,
    metric: InverseMetric,
    columns_mw: Singles,
    walk: _DualWalk,
    reach: np.float32,
    pull: np.float32,
) -> None:
    """The same for the duals, which follow the rows' excess."""
    change, in_blocks_mw = walk.change, walk.in_blocks_mw
    for i in range(len(change)):
        excess_mw = np.float32(0)
        for e in range(rows.start[i], rows.start[i + 1]):
            excess_mw += rows.value[e] * columns_mw[rows.column[e]]
        change[i] = excess_mw
    for k, i in enumerate(metric.rows):
        in_blocks_mw[k] = change[i]
    for i in range(len(change)):
        change[i] *= metric.diagonal[i]
    entry = 0
    for block in range(len(metric.first) - 1):
        first, stop = metric.first[block], metric.first[block + 1]
        part = in_blocks_mw[first : stop + (first - stop) % VECTOR]
        for i in metric.rows[first:stop]:
            change[i] = _dot(metric.entries[entry : entry + len(part)], part)
            entry += len(part)
    for i in range(len(change)):
        far = walk.now[i] - reach * change[i]
        walk.now[i] = far + pull * (walk.anchor[i] - far)


@compiled
def _find_worth(rows: _Rows, duals: Singles, worth: Singles) -> None:
    for j in range(len(worth)):
        worth[j] = 0
    for i in range(len(duals)):
        for e in range(rows.start[i], rows.start[i + 1]):
            worth[rows.column[e]] += rows.value[e] * duals[i]


@summing_helper
def _dot(row: Singles, vector: Singles) -> np.float32:
    total = np.float32(0)
    for i in range(len(vector)):
        total += row[i] * vector[i]
    return total
