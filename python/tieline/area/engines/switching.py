"""Closes a plan's last misses by switching single units. See journal/rounding.md.

A dive ends on its smallest units, which nothing can make up for, so it leaves new misses wherever
its relaxation was tight. This search solves only dispatches, each at a tenth of the cost.
"""

from typing import NamedTuple

import numpy as np

from tieline.area.engines.dive import Diver, Node
from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.rounding import Commitments
from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.money import typical_price

_PERIODS, _UNITS = 16, 16  # a step weighs so many units in each of the dearest periods
_CALM_PRICES = 2  # in typical prices: the most that a MW is taken to be worth once nothing lacks
_STEEPNESS = 3  # the price is taken to rise by so many typical ones over the whole demand


class _Trial(NamedTuple):
    """A commitment that has been dispatched, which gives a cut in each period."""

    on: Bools
    prices: tuple[Floats, Floats]
    penalties: Floats


def switch_units(diver: Diver, best: Node) -> Node:
    """Each step goes on from the last, even if that was worse, and knows the cuts of all."""
    search, node, trials = _Search(diver), best, []
    for _ in range(diver.settings.switching_steps):
        if not (node.solution.unit_prices and diver.may_dispatch):
            break
        penalties = search.penalties(node) + diver.shedding_costs(node)
        trials.append(_Trial(node.solution.on > 0.5, node.solution.unit_prices, penalties))
        on = search.step(trials, best.solution.on > 0.5, diver.negligible(best))
        if any(np.array_equal(on, trial.on) for trial in trials):
            break
        node = diver.solve(on.astype(np.int8))
        best = min(best, node)
    return best


class _Search:
    def __init__(self, diver: Diver) -> None:
        problem, self._terms, self._luck = diver.problem, diver.terms, diver.luck
        self._ties, self._units = len(problem.ties), Commitments(problem.units, problem.periods)
        self._price = price = typical_price(problem.units) or 1
        at_border = -self._terms.multipliers[: self._ties]
        self._calm = at_border.mean(axis=0) if self._ties else np.full(problem.periods, price)
        self._calm = self._calm.clip(0, _CALM_PRICES * price)
        self._slope = _STEEPNESS * price / max(np.abs(problem.demand_mw).mean(), 1)

    def penalties(self, node: Node) -> Floats:
        terms, off_mw = self._terms, node.solution.exports_mw - self._terms.targets_mw
        off_mw[np.abs(off_mw) < NOISE_MW] = 0
        paid = terms.pin_prices * np.abs(off_mw) + (terms.multipliers + self._calm) * off_mw
        paid = (paid * (terms.pin_prices > 0))[: self._ties].sum(axis=0).clip(min=0)
        return np.asarray(paid + terms.shortfall_price * node.solution.shortfall_mw)

    def step(self, trials: list[_Trial], best: Bools, negligible: float) -> Bools:
        """Make the switches that promise the most, one for each unit."""
        on = trials[-1].on.copy()
        units, states = self._switches(trials[-1], best, negligible)
        if not len(units):
            return on
        calm = np.broadcast_to(self._calm, on.shape), np.zeros(on.shape[1])
        costs, moved_mw, _ = self._changes(on, units, states, calm)
        costs += self._slope * (moved_mw**2).sum(axis=1) / 2 - moved_mw @ self._calm
        reliefs = np.array([self._reliefs(on, units, states, trial) for trial in trials])
        cuts = np.array([self._cut_at(on, trial) for trial in trials])[:, None]
        starts = _first_periods(trials[-1].penalties > negligible)
        reliefs, cuts = (np.add.reduceat(each, starts, axis=2) for each in (reliefs, cuts))
        while True:
            gains = cuts.max(axis=0, initial=0).sum() - costs
            gains -= (cuts - reliefs).max(axis=0, initial=0).sum(axis=1)
            if not gains[chosen := gains.argmax()] > negligible:  # A NaN ends it too.
                return on
            on[units[chosen]], costs[units == units[chosen]] = states[chosen], np.inf
            cuts -= reliefs[:, [chosen]]
            costs += self._slope * moved_mw @ moved_mw[chosen]

    def _switches(self, trial: _Trial, best: Bools, negligible: float) -> tuple[Ints, Bools]:
        """List some that help in a dear period or in all, and those back to the best plan."""
        on, helps = trial.on, np.zeros_like(trial.on)
        for t in np.argsort(-trial.penalties)[:_PERIODS]:
            if trial.penalties[t] > negligible:
                helps[self._likeliest(trial, t), t] = True
        (units, periods), often = np.nonzero(helps), np.flatnonzero(helps.sum(axis=1) > 1)
        reverses = np.vstack([periods[:, None] == np.arange(on.shape[1]), helps[often]])
        units, changed = np.append(units, often), np.flatnonzero((on != best).any(axis=1))
        leaning = (on[units] - 0.5) * np.where(reverses, -on.shape[1], 1)
        states = self._units.nearest(units, leaning, on[units])
        return np.append(units, changed), np.vstack([states, best[changed]])

    def _likeliest(self, trial: _Trial, t: int) -> Ints:
        """Guess which units relieve a period the most for what their switch costs."""
        on, fleet, (energy, reserve) = trial.on, self._units.fleet, trial.prices
        strain, periods = energy[:, t] - self._calm[t], np.arange(on.shape[1])
        worth = strain * fleet.minimum_mw + np.maximum(strain, reserve[t]) * fleet.range_mw
        relief = np.where(on[:, t], -worth, worth).clip(max=trial.penalties[t])
        to_edge = np.where(on != on[:, [t]], np.abs(periods - t), len(periods)).min(axis=1)
        alone = np.where(on[:, t], fleet.min_down_periods, fleet.min_up_periods)
        idling = self._price * (1 + fleet.minimum_mw) / 2
        lost = np.minimum(to_edge * idling, alone * idling + fleet.startup_cost.min(axis=1))
        merit = relief * self._luck * self._units.is_open[:, t] / lost
        return np.argsort(-merit)[: min(_UNITS, np.count_nonzero(merit > 0))]

    def _cut_at(self, on: Bools, trial: _Trial) -> Floats:
        changed = np.flatnonzero((on != trial.on).any(axis=1))
        reliefs = self._reliefs(trial.on, changed, on[changed], trial)
        return np.asarray(trial.penalties - reliefs.sum(axis=0))

    def _reliefs(self, on: Bools, units: Ints, states: Bools, trial: _Trial) -> Floats:
        _, output_mw, reserve_mw = self._changes(on, units, states, trial.prices)
        energy, reserve = trial.prices
        return np.asarray((energy[units] - self._calm) * output_mw + reserve * reserve_mw)

    def _changes(
        self, on: Bools, units: Ints, states: Bools, prices: tuple[Floats, Floats]
    ) -> tuple[Floats, Floats, Floats]:
        """Return those in cost, output and reserve, if each unit follows the prices."""
        (energy, reserve), (each, back) = prices, np.unique(units, return_inverse=True)
        new = self._units.dispatch(units, states, energy[units], reserve)
        old = self._units.dispatch(each, on[each], energy[each], reserve).take(back)
        return new.cost - old.cost, new.output_mw - old.output_mw, new.reserve_mw - old.reserve_mw


def _first_periods(missed: Bools) -> Ints:
    """Group each missed period with its neighbours. If a ramp is to blame, their prices are as far
    off the other way, and a switch helps by the sum."""
    joins_last = missed[:-1] & ~missed[1:]
    joins_last[1:] |= missed[2:] & ~missed[1:-1] & ~missed[:-2]
    return np.flatnonzero(np.append(True, ~joins_last))
