"""A local search over the units' schedules, one unit at a time, with its effect on the prices."""

import heapq
from itertools import pairwise

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.periods import simplex
from tieline.solvers.periods.dispatch import Dispatch
from tieline.solvers.periods.schedules import starts_cost
from tieline.solvers.periods.simplex import OFF, Changes

_GOLDEN = 0.618034
_MOST_SWEEPS = 20
# A kick is answered by so many changes at most. Each must win back this share of the loss.
_MOST_ANSWERS, _LEAST_ANSWER = 12, 0.08
_KICKS_AT_ONCE = 12


class Search:
    """While it kicks, it remembers roughly what each change cost in its last sweep, and tries
    only those that may have become worth it."""

    def __init__(self, dispatch: Dispatch) -> None:
        self._dispatch, self._units = dispatch, dispatch.grid.units
        shape = self._units.levels(np.zeros(self._units.fixed_cost.shape, bool)).low.shape
        (units, periods, levels), reals = shape, np.zeros((5, *shape))
        self._changes = Changes(
            cost=reals[0],
            is_exact=np.zeros(shape, np.bool_),
            at_prices=reals[1],
            tried=reals[2],
            tried_in=np.full(shape, -1),
            hint=reals[3],
            hinted_at=reals[4],
            version=np.zeros(periods, np.int64),
            spare=np.zeros(levels),
        )
        self._all, self._best = np.arange(units), np.zeros((units, periods), np.int64)
        # Each unit tries its periods in an order that spreads them over the horizon.
        self._orders = np.argsort((np.arange(periods) * _GOLDEN + self._all[:, None] * 0.37) % 1)
        self._kicked, self._start_costs = np.zeros(units), np.zeros(units)

    def improve(self, least_gain: float, kicks: int, random: np.random.Generator) -> None:
        """A search that has overloaded unwatched lines begins again, unless it can mend that."""
        dispatch = self._dispatch
        while True:
            on, was = dispatch.on, dispatch.total()
            self._changes.version[:] += 1
            self._start_costs = self._units.start_costs(on)
            self._descend(least_gain, random)
            self._kick_some(kicks, least_gain, random)
            hoped, kicks = dispatch.total(), 0
            if not dispatch.secure():
                return
            if dispatch.total() > (was + hoped) / 2:
                dispatch.commit(on)

    def _descend(self, least_gain: float, random: np.random.Generator) -> None:
        for _ in range(_MOST_SWEEPS):
            self._changes.hint[:] = 0
            if not sum(self._respond(g, least_gain) for g in random.permutation(self._all)):
                return

    def _respond(self, unit: int, least_gain: float) -> bool:
        """Give a unit its best schedule, if that gains so much."""
        c = self._changes
        self._estimate(self._all[unit : unit + 1])
        while (gain := self._gain(unit, c.cost[unit])) > least_gain:
            if self._refine(unit, gain - least_gain):
                self._take(unit, self._best[unit])
                c.hint[unit] = 0
                return True
            c.hint[unit], c.hinted_at[unit] = c.cost[unit] - c.at_prices[unit], c.at_prices[unit]
        return False

    def _kick_some(self, kicks: int, least_gain: float, random: np.random.Generator) -> None:
        """A kick forces one unit to change, and lets the others answer."""
        while kicks > 0 and (queue := self._kicks(least_gain, random)[:kicks]):
            kicks -= len(queue)
            for unit, periods in queue:
                self._kicked[unit] += 1
                self._estimate(self._all[unit : unit + 1])
                if self._force(unit, periods, least_gain):
                    self._kick(unit, least_gain)

    def _kick(self, kicked: int, least_gain: float) -> None:
        dispatch = self._dispatch
        was, before = dispatch.total(), dispatch.levels.now.copy()
        self._take(kicked, self._best[kicked])
        for step in range(_MOST_ANSWERS):
            needed = max(least_gain, _LEAST_ANSWER * (dispatch.total() - was))
            if not self._take_steepest(self._all[(self._all != kicked) | (step > 1)], needed):
                break
            if np.array_equal(dispatch.levels.now[kicked], before[kicked]):
                break
        has_gained = dispatch.total() < was - least_gain / 2
        for unit in np.flatnonzero((dispatch.levels.now != before).any(axis=1)).tolist():
            if has_gained:
                self._changes.hint[unit] = 0
                self._respond(unit, least_gain)
            else:
                self._take(unit, before[unit])

    def _take_steepest(self, units: Ints, least_gain: float) -> bool:
        self._estimate(units)
        costs, chosen = self._changes.cost, None
        heap = sorted((-self._gain(g, costs[g]), g) for g in units.tolist())
        while heap and -heap[0][0] > least_gain * (1 if chosen is None else 1.5):
            loss, unit = heapq.heappop(heap)
            if self._refine(unit, -loss - least_gain):
                chosen, least_gain = unit, -loss
            else:
                heapq.heappush(heap, (-self._gain(unit, costs[unit]), unit))
        if chosen is not None:
            self._take(chosen, self._best[chosen])
        return chosen is not None

    def _kicks(self, least_gain: float, random: np.random.Generator) -> list[tuple[int, slice]]:
        """Those that put most at stake for the least loss, one for each unit."""
        self._estimate(self._all)
        levels, c, found = self._dispatch.levels, self._changes, []
        periods = np.arange(levels.now.shape[1])
        for unit in self._all[np.any(self._units.may_be.all(axis=1), axis=1)].tolist():
            on, options = levels.now[unit] != OFF, []
            ends = [0, *(np.flatnonzero(np.diff(on)) + 1), len(on)]
            for first, end in pairwise(ends):
                t = random.integers(first, end)
                part = slice(first, t + 1) if random.random() < 0.5 else slice(t, end)
                for forced in (slice(first, end), slice(t, t + 1), part):
                    if not self._force(unit, forced, least_gain):
                        continue
                    loss = self._loss(unit, c.cost[unit])
                    is_switched = (self._best[unit] != OFF) != on
                    stake = np.abs(levels.fixed_cost[unit, is_switched]).sum() + least_gain
                    stake += 0.1 * np.abs(c.at_prices[unit, periods, self._best[unit]]).sum()
                    score = np.sqrt(stake) * np.exp(
                        random.normal(0, 0.5) - 2 * max(loss, 0) / stake
                    )
                    options.append((score / (1 + self._kicked[unit]) ** 1.5, unit, forced))
            found += sorted(options, key=lambda each: -each[0])[:1]
        found.sort(key=lambda each: -each[0])
        return [(unit, forced) for _, unit, forced in found[:_KICKS_AT_ONCE]]

    def _force(self, unit: int, periods: slice, least_gain: float) -> bool:
        """Find the least change that switches a unit in these periods, and say if it may gain.

        Some part of any compound change that gains must gain at the present prices.
        """
        now, bounds = self._dispatch.levels.now[unit], self._changes.at_prices[unit]
        may_be, costs = self._units.may_be[unit].copy(), bounds.clip(min=0) + 1e-3 * least_gain
        costs[np.arange(len(now)), now], costs[periods] = 0, bounds[periods]
        may_be[int(now[periods.start] != OFF), periods] = False
        is_lawful = self._units.cheapest(unit, costs, may_be, self._best[unit]) < np.inf
        return is_lawful and self._loss(unit, bounds) < -least_gain

    def _loss(self, unit: int, costs: Floats) -> float:
        schedule = self._best[unit]
        starts = self._starts_cost(unit, schedule) - self._start_costs[unit]
        return float(costs[np.arange(len(schedule)), schedule].sum() + starts)

    def _starts_cost(self, unit: int, schedule: Ints) -> float:
        return starts_cost(self._units.rules, unit, schedule != OFF)

    def _gain(self, unit: int, costs: Floats) -> float:
        """Of the unit's best schedule, which it leaves in `_best`."""
        cost = self._units.cheapest(unit, costs, self._units.may_be[unit], self._best[unit])
        return float(self._start_costs[unit] - cost)

    def _estimate(self, units: Ints) -> None:
        simplex.estimate(self._dispatch.programmes, self._dispatch.levels, self._changes, units)

    def _refine(self, unit: int, gain: float) -> bool:
        p, levels, order = self._dispatch.programmes, self._dispatch.levels, self._orders[unit]
        return simplex.refine(p, levels, self._changes, unit, self._best[unit], order, gain)

    def _take(self, unit: int, schedule: Ints) -> None:
        dispatch = self._dispatch
        if not simplex.take(dispatch.programmes, dispatch.levels, self._changes, unit, schedule):
            dispatch.commit(dispatch.on, afresh=True)
        self._start_costs[unit] = self._starts_cost(unit, schedule)
