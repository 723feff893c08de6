"""The master for a large network: outputs are variables, and only commitments are generated.

Each binding line makes one more unit marginal. To put dozens of units an hour at exactly the right
outputs by mixing their schedules takes very many schedules, each of which ties many periods
together. Here a unit's output in a period is a variable, as in the plain model, and the programme
holds only the part of that model that matters:

- A commitment is a constant, unless some schedule that was added differs from it.
- An output stays at its bound, unless its price is near its cost.
- A ramp gets a row when it is found exceeded, and reserve when a period is found short of it.

The optimum lies between that of the plain model and that of the convex hull.
"""

from copy import copy

import numpy as np
from scipy.sparse import csr_array

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dual_simplex import minimise
from tieline.solvers.columns.fleet import Masks, Schedules
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.mixture import Mixture
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sparse import Block, Sparse
from tieline.solvers.columns.unit_rows import Limits, UnitRows
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import SolverError

# Prices are in units of money, each a hundredth of the typical price.
_NEAR_PRICE = 5  # an output may move if its price is this near its cost
_ROUNDING_PRICE = 1e-4
# Overloads are cheap at first, or prices would be wild and every unit would change its commitment.
# They get dearer with each pass: slowly while commitments are changing, and fast once they are not.
_FIRST_OVERLOAD_PRICE, _HARDEN, _HARDEN_FAST = 10, 1.3, 5
# What is not needed is dropped once the rows have grown by so much, within a solve and between two.
_GROWTH_IN_SOLVE, _GROWTH_BETWEEN_SOLVES = 1.15, 1.3
_FORGETFUL_PASSES = 30  # after these a solve only adds, so that it cannot cycle
_MOST_PASSES = 600
_NEAR_SHARE = 0.1  # of a row's largest level: one that is this near its limit is kept
_AMPLE_RESERVE = 1.1  # of the requirement
_ROW_METRIC = 1e-3  # the dual of a unit's row moves the price of that unit alone
_STATUS_METRIC = 1e-7  # and that of a row of commitments is a sum of money, which moves no price
_ROUNDING_MW = 1e-6
_FRACTION_DIGITS = 9


class CompactMaster:
    """It has the methods of `Master`. Arrays are replaced, never changed."""

    lines_at_once = 12
    most_answers = 15  # each can bring hundreds of rows

    def __init__(self, problem: AreaProblem, schedules: Schedules) -> None:
        """Start with one schedule for each unit."""
        self._model = model = UnitRows(problem)
        self._reserve_mw = problem.reserve_mw
        self._open = self._masks = Masks(schedules.on, ~schedules.on)  # allowed so far; in force
        self._has_reserve = self._had_reserve = np.zeros(problem.periods, np.bool_)
        everyone = np.ones(len(problem.units), np.bool_)
        self._limits: Limits = model.limits(self._masks, self._has_reserve, everyone, None)
        self._values, self._basic = self._limits.lower, np.zeros(len(model.cost), np.bool_)
        self._levels = model.matrix @ self._values
        self._rows = np.zeros(0, np.int64)  # those in the programme
        self._duals, self._is_slack = np.zeros(0), np.zeros(0, np.bool_)
        self.mixture = Mixture(*np.zeros((4, *schedules.on.shape)))
        self.is_exact = False  # whether the mixture breaks no row that was left out
        self._could_gain = False  # by moving an output that was left out
        self._was_fed = True  # by the last schedules
        self._passes = self._kept_size = 0

    def copy(self) -> "CompactMaster":
        return copy(self)

    def add(self, schedules: Schedules) -> bool:
        """Allow the commitments of these schedules. Return whether another pass may gain."""
        was, (may_be_on, may_be_off) = self._open, (each.copy() for each in self._open)
        may_be_on[schedules.unit] |= schedules.on
        may_be_off[schedules.unit] |= ~schedules.on
        self._open = Masks(may_be_on, may_be_off)
        self._was_fed = not np.array_equal(was, self._open)
        return self._was_fed or self._could_gain

    def begin(self, coupling: Coupling, money_unit: float) -> None:
        """Prepare for a solve with other terms or fixings."""
        self._passes = 0
        if self._kept_size and self._size(coupling) > _GROWTH_BETWEEN_SOLVES * self._kept_size:
            self._forget(coupling, money_unit)
        coupling.soften_lines(_FIRST_OVERLOAD_PRICE * money_unit)

    def _forget(self, coupling: Coupling, money_unit: float) -> None:
        """Drop what the last optimum did not need. That leaves its prices as they are."""
        mixture, model = self.mixture, self._model
        coupling.forget_slack_lines()
        self._open = Masks(mixture.on > 0, mixture.on < 1)
        is_ample = mixture.reserve_mw.sum(axis=0) > _AMPLE_RESERVE * self._reserve_mw
        self._has_reserve = self._has_reserve & ~is_ample
        limits = self._set_limits(self._open)
        rows, upper = self._rows, model.row_limits[1, self._rows]
        is_near = upper - self._levels[rows] <= _NEAR_SHARE * model.largest_level[rows]
        kept = limits.can_bind[rows] & (limits.is_essential[rows] | ~self._is_slack | is_near)
        self._keep(kept)
        is_marginal = np.abs(model.cost - self._prices(coupling)) < _ROUNDING_PRICE * money_unit
        self._basic = self._basic & is_marginal
        self._kept_size = self._size(coupling)

    def _size(self, coupling: Coupling) -> int:
        return len(coupling.vertex.duals) + len(self._rows)

    def solve(self, coupling: Coupling, masks: Masks, money_unit: float) -> None:
        """Solve one programme. Leave the rest of the answer in the coupling's vertex."""
        if self._passes > _MOST_PASSES:
            raise SolverError("the compact master did not converge")
        start = coupling.vertex
        limits = self._set_limits(Masks(*np.logical_and(self._open, masks)))
        values = np.clip(self._values, limits.lower, limits.upper)
        self._hold_reserve(coupling, values)
        prices, broken = self._prices(coupling), self._broken(self._levels)
        self._watch(np.flatnonzero(limits.is_essential | broken))
        is_near = self._gain(prices, values) > -_NEAR_PRICE * money_unit
        chosen, matrix = self._choose(self._basic | is_near, broken | limits.is_essential)

        optimum = minimise(
            self._programme(coupling, matrix, chosen, values),
            np.concatenate([start.basic, self._basic[chosen], self._is_slack]),
            np.concatenate([start.values, values[chosen], self._levels[self._rows]]),
            np.concatenate([coupling.variable_prices(start.duals), prices[chosen], -self._duals]),
            money_unit,
        )
        ends = len(start.values), len(start.values) + len(chosen)
        shared, values[chosen], _ = np.split(optimum.values, ends)
        self._values, self._basic = values, np.zeros(len(values), np.bool_)
        basic, self._basic[chosen], self._is_slack = np.split(optimum.basic, ends)
        duals, self._duals = np.split(optimum.duals, [len(start.duals)])
        coupling.move_to(Vertex(shared, basic, duals))
        self._review(coupling, chosen, money_unit)
        is_settled = self.is_exact and not self._was_fed
        self.is_exact &= not coupling.harden_lines(_HARDEN_FAST if is_settled else _HARDEN)
        self._passes += 1
        has_grown = self._size(coupling) > _GROWTH_IN_SOLVE * self._kept_size
        if has_grown and self._passes <= _FORGETFUL_PASSES:
            self._forget(coupling, money_unit)

    def _hold_reserve(self, coupling: Coupling, values: Floats) -> None:
        """Where no row watches a reserve, raise it in `values` until one binds, and watch that row
        at the dual which it would have. Most reserves then need no place in the programme."""
        model, self._levels = self._model, self._model.matrix @ values
        is_watched = np.zeros(len(values), np.bool_)
        is_watched[model.matrix[self._rows].indices] = True
        is_loose = ~is_watched[model.reserve] & (self._limits.upper[model.reserve] > 0)
        if not is_loose.any():
            return
        room_mw, row = (each[is_loose] for each in model.reserve_room(self._levels))
        reserve = model.reserve[is_loose]
        wanted_mw = values[reserve] + room_mw
        values[reserve] = np.clip(wanted_mw, 0, self._limits.upper[reserve])
        self._levels = model.matrix @ values
        binds = (np.abs(wanted_mw - values[reserve]) < _ROUNDING_MW) & self._limits.can_bind[row]
        price = coupling.prices(coupling.vertex.duals).reserve[model.period[reserve[binds]]]
        self._watch(row[binds], -price)
        self._basic = self._basic.copy()
        self._basic[reserve] = binds

    def _choose(self, wanted: Bools, pressing: Bools) -> tuple[Ints, csr_array]:
        """Return the variables of the programme, and its rows. A reserve is left out, with its
        rows, unless they have some other variable that may move."""
        model, matrix = self._model, self._model.matrix[self._rows]
        is_free = self._limits.lower < self._limits.upper
        chosen = wanted | _linked(matrix, is_free, pressing[self._rows])
        chosen[model.reserve], pattern = False, abs(matrix)
        is_live = (pattern @ chosen > 0) | pressing[self._rows]
        chosen[model.reserve] = ((is_live @ pattern > 0) & (is_free | self._basic))[model.reserve]
        self._keep(kept := pattern @ chosen > 0)
        return np.flatnonzero(chosen), matrix[np.flatnonzero(kept)]

    def _keep(self, kept: Bools) -> None:
        self._rows, self._duals = self._rows[kept], self._duals[kept]
        self._is_slack = self._is_slack[kept]

    def _set_limits(self, masks: Masks) -> Limits:
        changed = np.not_equal(masks, self._masks).any(axis=(0, 2))
        changed |= (self._has_reserve != self._had_reserve).any()
        self._limits = self._model.limits(masks, self._has_reserve, changed, self._limits)
        self._masks, self._had_reserve = masks, self._has_reserve
        return self._limits

    def _broken(self, levels: Floats) -> Bools:
        lower, upper = self._model.row_limits
        is_outside = (levels > upper + _ROUNDING_MW) | (levels < lower - _ROUNDING_MW)
        return np.asarray(self._limits.can_bind & is_outside)

    def _watch(self, rows: Ints, duals: Floats | None = None) -> None:
        """Add rows, which bind if they come with duals."""
        is_new = ~np.isin(rows, self._rows, kind="table")
        self._rows = np.append(self._rows, rows[is_new])
        self._duals = np.append(self._duals, 0 * rows[is_new] if duals is None else duals[is_new])
        self._is_slack = np.append(self._is_slack, np.full(is_new.sum(), duals is None))

    def _prices(self, coupling: Coupling) -> Floats:
        """Return what one more of each variable is worth."""
        model = self._model
        earnings = coupling.feed.transposed_times(coupling.vertex.duals)[model.place]
        return np.asarray(earnings * model.feed_mw + self._duals @ model.matrix[self._rows])

    def _gain(self, prices: Floats, values: Floats) -> Floats:
        """Return what it would save to move each variable off its bound, for each unit of it."""
        limits, margin = self._limits, prices - self._model.cost
        rise = np.where(values < limits.upper, margin, -np.inf)
        return np.maximum(rise, np.where(values > limits.lower, -margin, -np.inf))

    def _programme(
        self, coupling: Coupling, matrix: csr_array, chosen: Ints, values: Floats
    ) -> Separable:
        """Return the programme in the chosen variables, with the others at these values."""
        model, limits, rest = self._model, self._limits, values.copy()
        rest[chosen] = 0
        supply_mw = sum_by_index(model.place, model.feed_mw * rest, coupling.feed.width)
        supply_mw[-len(self._reserve_mw) :] += ~self._has_reserve * (self._reserve_mw + 1)
        base = coupling.programme(supply_mw)
        height, width = base.matrix.height, base.matrix.width
        feeding, rows = np.flatnonzero(model.feed_mw[chosen]), np.arange(len(self._rows))
        feeds = Block(model.place[chosen[feeding]], feeding, model.feed_mw[chosen[feeding]])
        own = matrix[:, chosen].tocoo()
        columns = Sparse.of(
            height + len(rows),
            len(chosen) + len(rows),
            coupling.feed.times_block(feeds),
            Block(height + own.row.astype(np.int64), own.col.astype(np.int64), own.data),
            Block.filled(height + rows, len(chosen) + rows, -1),
        )
        largest = model.largest_level[self._rows]
        curves = Curves.stack(
            base.curves,
            Curves.linear(limits.lower[chosen], limits.upper[chosen], model.cost[chosen]),
            Curves.linear(*np.clip(model.row_limits[:, self._rows], -largest, largest)),
        )
        return Separable(
            curves,
            base.matrix.beside(columns),
            np.append(base.rhs, -(matrix @ rest)),
            np.append(base.slacks, width + len(chosen) + rows),
            np.append(
                base.metric, np.where(model.is_in_mw[self._rows], _ROW_METRIC, _STATUS_METRIC)
            ),
        )

    def _review(self, coupling: Coupling, chosen: Ints, money_unit: float) -> None:
        """Read the mixture, and check it against all that the programme left out."""
        model, values = self._model, self._values
        held_mw = values[model.reserve]
        self._hold_reserve(coupling, values)
        cell, shape = model.unit * len(self._reserve_mw) + model.period, model.on.shape
        reserve_mw = (values[model.reserve] + model.reserve_room(self._levels)[0]).clip(min=0)
        supply_mw = sum_by_index(cell, model.feed_mw * values, model.on.size).reshape(shape)
        self.mixture = Mixture(
            on=values[model.on].round(_FRACTION_DIGITS),
            output_mw=supply_mw - values[model.reserve],
            reserve_mw=reserve_mw,
            cost=sum_by_index(cell, model.cost * values, model.on.size).reshape(shape),
        )
        gain, broken = self._gain(self._prices(coupling), values), self._broken(self._levels)
        gain[chosen], broken[self._rows] = 0, False
        is_short = ~self._has_reserve & (reserve_mw.sum(axis=0) < self._reserve_mw - _ROUNDING_MW)
        self._has_reserve = self._has_reserve | is_short
        has_moved = np.abs(values[model.reserve] - held_mw).max() > _ROUNDING_MW
        self.is_exact = not (broken.any() or is_short.any() or has_moved)
        self._could_gain = bool(gain.max() > _ROUNDING_PRICE * money_unit)


def _linked(matrix: csr_array, is_free: Bools, rows: Bools) -> Bools:
    """Mark the free variables that may have to move for these rows to be met."""
    pattern, linked = abs(matrix), np.zeros_like(is_free)
    free = np.flatnonzero(is_free & (np.bincount(matrix.indices, minlength=len(is_free)) > 0))
    pattern = pattern[:, free]
    by_variable = pattern.T
    while True:
        reached = by_variable @ rows > 0
        more = rows | (pattern @ reached > 0)
        if np.array_equal(more, rows):
            linked[free] = reached
            return linked
        rows = more
