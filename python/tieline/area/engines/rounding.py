"""Rounding many units' commitments at once. See journal/rounding.md."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from tieline.area.model.stretch import NOISE, fractional, stretches
from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.problem import AreaProblem, Unit
from tieline.solvers.relaxation import Solution

_OVERRIDING_MW = 1e6  # as a minimum output, it makes any choice of output count for nothing
_PROHIBITIVE = 1e100
_SWEEPS = 4
# The guess weighs each unit's own error by these multiples of the price and of its congestion rent.
_OWN_WEIGHT, _RENT_WEIGHT = 0.3, 10


class Commitments:
    """Finds and dispatches lawful commitments. Tables have a row for each unit named."""

    def __init__(self, units: Sequence[Unit], periods: int, masks: Masks | None = None) -> None:
        self.fleet, self._masks = Fleet.of(units, periods), masks or Masks.of(units, periods)
        self.is_open = self._masks.may_be_on & self._masks.may_be_off

    def nearest(self, units: Ints, leaning: Floats, otherwise: Bools) -> Bools:
        """Each unit's price pays it for being on where it leans that way."""
        fleet = self._apart(units)
        fleet = fleet._replace(
            minimum_mw=np.full(len(units), _OVERRIDING_MW),
            curve=np.where(np.isinf(fleet.curve) | [True, False, False], fleet.curve, 0),
            startup_cost=np.where(np.isinf(fleet.startup_cost), np.inf, 0),
        )
        masks = Masks._make(mask[units] for mask in self._masks)
        prices, states = Prices(leaning, np.zeros(leaning.shape[1])), otherwise.copy()
        found, _ = cheapest_schedules(fleet, prices, masks, np.full(len(units), np.inf))
        states[found.unit] = found.on
        return states

    def dispatch(self, units: Ints, on: Bools, energy: Floats, reserve: Floats) -> Schedules:
        """A commitment that breaks a rule gives nothing, at a prohibitive cost."""
        prices, cutoffs = Prices(energy, reserve), np.full(len(units), np.inf)
        found, _ = cheapest_schedules(self._apart(units), prices, Masks(on, ~on), cutoffs)
        nothing_mw, costs = np.zeros(on.shape), np.full(len(units), _PROHIBITIVE)
        return Schedules(units, on, nothing_mw, nothing_mw, costs).updated(found)

    def _apart(self, units: Ints) -> Fleet:
        """Return these units, each on a bus of its own."""
        return Fleet._make(field[units] for field in self.fleet)._replace(bus=np.arange(len(units)))


class Rounder:
    """Seeks the rounding of some units that loses least against a fractional solution.

    A rounding loses what its schedules forgo at that solution's prices, and what it costs the rest
    of the area to make up the difference. The latter is a guess at first. Each rounding that has
    been tried adds a cut under it in each period, as in Benders' method.
    """

    def __init__(self, problem: AreaProblem, solution: Solution, chosen: Ints) -> None:
        units, self._chosen = [problem.units[u] for u in chosen], chosen
        self._solution, self._on = solution, solution.on[chosen]
        masks = Masks(self._on > NOISE, self._on < 1 - NOISE)
        self._units = Commitments(units, problem.periods, masks)
        self._goes_up = np.array([idles_free(unit) for unit in units])[:, None]
        shares = np.maximum(self._on, NOISE)
        self._output_mw = solution.output_mw[chosen] / shares  # of the whole unit
        self._reserve_mw = solution.reserve_mw[chosen] / shares
        self._size_mw = max(np.abs(problem.demand_mw).mean(), self._output_mw.max(), 1)
        # In each period, a cut is its level plus the slopes of the units that are on.
        self._slopes, self._levels = np.zeros((1, *shares.shape)), np.zeros((1, problem.periods))

    def at(self, threshold: float) -> Bools:
        """Round the fractions above it up and the others down, as far as the rules allow."""
        return self._lawful(np.arange(len(self._on)), self._on - threshold)

    def learn(self, states: Bools, tried: Solution) -> None:
        """Take in the solution under a rounding."""
        assert tried.unit_prices and self._solution.unit_prices
        energy, reserve = map(np.subtract, tried.unit_prices, self._solution.unit_prices)
        slopes = -energy[self._chosen] * self._output_mw - reserve * self._reserve_mw
        most = (slopes * (states - self._on)).sum(axis=0).clip(min=0)
        lost = max(tried.objective - self._solution.objective, 0)
        levels = most * min(lost / max(most.sum(), NOISE), 1) - (slopes * states).sum(axis=0)
        self._slopes = np.append(self._slopes, [slopes], axis=0)
        self._levels = np.append(self._levels, [levels], axis=0)

    def improved(self, states: Bools) -> Bools:
        """Reverse one stretch after another, while that promises a gain."""
        states, everyone = states.copy(), np.arange(len(states))
        doubts = list(stretches(self._on, fractional(self._on) & ~self._goes_up))
        values = self._values(everyone, states)
        units = np.array([stretch.unit for stretch in doubts], np.int64)
        for _ in range(_SWEEPS):
            leaning = np.where(states[units], 0.5, -0.5)
            for row, stretch in zip(leaning, doubts, strict=True):
                row[stretch.periods] *= -len(row)
            others = self._lawful(units, leaning)
            other_values, before = self._values(units, others), states.copy()
            for unit in np.unique(units):
                own = np.flatnonzero(units == unit)
                options = np.vstack([states[unit], others[own]])
                worth = np.append(values[unit], other_values[own])
                best = np.argmin(worth + self._making_up(states, unit, options))
                states[unit], values[unit] = options[best], worth[best]
            if np.array_equal(states, before):
                break
        return states

    def _making_up(self, states: Bools, unit: int, options: Bools) -> Floats:
        """Estimate the cost to the rest of the area, for each option of one unit."""
        changes, (on_all, on_own) = 1.0 * options - states[unit], self._weights
        cuts = self._levels + (self._slopes * states).sum(axis=1)
        cuts = cuts + self._slopes[:, unit] * changes[:, None]
        off_mw, moved_mw = (states - self._on) * self._output_mw, changes * self._output_mw[unit]
        guess = on_all * (off_mw.sum(axis=0) + moved_mw) ** 2
        guess += on_own[unit] * (off_mw[unit] + moved_mw) ** 2
        return np.asarray(np.maximum(cuts.max(axis=1), guess / (2 * self._size_mw)).sum(axis=1))

    @cached_property
    def _weights(self) -> tuple[Floats, Floats]:
        assert self._solution.unit_prices
        prices = self._solution.unit_prices[0]
        level = np.median(prices, axis=0)
        on_all = np.abs(level) + np.abs(level).mean()
        return on_all, _OWN_WEIGHT * on_all + _RENT_WEIGHT * np.abs(prices[self._chosen] - level)

    def _values(self, units: Ints, states: Bools) -> Floats:
        """Return the cost of each commitment, less what it earns at the solution's prices."""
        assert self._solution.unit_prices
        energy, reserve = self._solution.unit_prices
        energy = energy[self._chosen[units]]
        found = self._units.dispatch(units, states, energy, reserve)
        return np.asarray(
            found.cost - (energy * found.output_mw).sum(axis=1) - found.reserve_mw @ reserve
        )

    def _lawful(self, units: Ints, leaning: Floats) -> Bools:
        leaning = np.where(self._goes_up[units], 1, leaning)
        return self._units.nearest(units, leaning, self._on[units] > 0.5)


def idles_free(unit: Unit) -> bool:
    """Such a unit is on by no more than its load, so a small fraction is no reason to stop it. If
    it is the marginal one, that would push the flows past a step in another area's costs."""
    starts_free = not any(startup.cost > 0 for startup in unit.startups)
    return bool(unit.minimum_mw == 0 and unit.curve_cost[0] <= 0 and starts_free)
