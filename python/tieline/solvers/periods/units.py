"""The units as the search sees them, with no ramps between two running periods."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.fleet import Fleet
from tieline.solvers.periods.schedules import Room, Rules, cheapest, starts_cost
from tieline.solvers.periods.simplex import Levels
from tieline.solvers.problem import NOISE_MW, Unit
from tieline.solvers.relaxation import Solution

_MOST_STEPS = 8  # of a ramp after a start or before a stop
_BEND_FACTOR = 1.2  # of a ramp's rent, so that the unit stays where it is held
_ROUGH_SHARE = 0.02  # of a unit, by which a relaxation's output may miss its bound


class Curve(NamedTuple):
    """A convex cost. Both are [edge, period], and a slope is that of the piece after its edge."""

    edges: Floats
    slopes: Floats


class Units:
    """Their levels, rules and curves. Ramps count as far as `price_ramps` has seen them."""

    def __init__(self, units: Sequence[Unit], periods: int, price: float) -> None:
        self._room, self._noise_price = Room.of(periods), 1e-4 * price
        caps_mw, rising, falling = zip(*map(_caps, units), strict=True)
        count, fleet = np.array([len(each) for each in caps_mw]), Fleet.of(units, periods)
        self._least_mw, self._ramps_up_mw = fleet.minimum_mw[:, None], fleet.ramp_up_mw[:, None]
        self._cold_costs = np.array([[unit.startups[-1].cost] for unit in units])
        self._reach_mw = np.full((len(units), periods), np.inf)
        self.rules = Rules(
            count - 1,
            np.array(rising),
            np.array(falling),
            np.array([unit.min_up_periods for unit in units]),
            np.array([unit.min_down_periods for unit in units]),
            np.array([unit.initially_on for unit in units], np.bool_),
            fleet.startup_cost,
            fleet.min_lag,
            fleet.max_lag,
            fleet.always_open,
            fleet.opened_by_stop,
        )
        low, high = np.zeros((2, len(units), periods, count.max()))
        self.may_be = np.empty((len(units), 2, periods), np.bool_)  # off, and on
        self._plain, self.fixed_cost = [], np.empty((len(units), periods))
        # Equal slopes would let the simplex go in circles.
        jitter = np.random.default_rng(0).uniform(0, 1e-6 * price, len(units))
        for g, unit in enumerate(units):
            least_mw, most_mw, may_be_off = _reach(unit, periods)
            self.may_be[g] = may_be_off, ~unit.must_be_off
            low[g, :, 1:] = least_mw[:, None]
            high[g, :, : count[g]] = np.minimum(caps_mw[g], most_mw[:, None])
            curve, self.fixed_cost[g] = _curve(unit, periods)
            self._plain.append(curve._replace(slopes=curve.slopes + jitter[g]))
        self._bounds = count, low, np.maximum(low, high)
        self._bends_mw, self._bend_prices = np.zeros((2, 2, len(units), periods))  # floor and roof
        self._bend()
        self._lean = np.zeros(self.fixed_cost.shape)

    def levels(self, on: Bools) -> Levels:
        now, costs = np.zeros(on.shape, np.int64), np.zeros(self._bounds[1].shape[1:])
        for g, may_be in enumerate(np.stack([~on, on], axis=1)):
            if self.cheapest(g, costs, may_be, now[g]) == np.inf:
                now[g] = on[g] * self.rules.top[g]
        fixed_cost = self.fixed_cost + self._charges + self._lean
        return Levels(*self._bounds, self._reach_mw.copy(), fixed_cost, now)

    def cheapest(self, unit: int, costs: Floats, may_be: Bools, schedule: Ints) -> float:
        return cheapest(self.rules, unit, costs, may_be, self._room, schedule)

    def start_costs(self, on: Bools) -> Floats:
        return np.array([starts_cost(self.rules, g, row) for g, row in enumerate(on)])

    def price_ramps(self, solution: Solution) -> None:
        """Learn from a solution that keeps the ramps. They limit each unit's reserve, and its curve
        is bent where they hold it back from what its price asks."""
        if not solution.unit_prices:
            return
        (energy, reserve), on = solution.unit_prices, solution.on > 0.5
        levels, price = self.levels(on), energy - reserve
        mw = solution.output_mw / np.maximum(solution.on, 0.5)
        wanted_mw = np.array(list(map(_output_at, self._plain, energy)))
        # A unit that is off would follow its price, if it were started.
        before_mw = np.where(on, mw, wanted_mw.clip(min=self._least_mw))[:, :-1]
        self._reach_mw[:, 1:] = before_mw + self._ramps_up_mw
        is_relaxed = (solution.on % 1).any()
        room_mw = _ROUGH_SHARE * levels.high.max(axis=2) if is_relaxed else NOISE_MW
        for side, (sign, bounds_mw) in enumerate(((-1, levels.low), (1, levels.high))):
            bound_mw = np.take_along_axis(bounds_mw, levels.now[..., None], 2)[..., 0]
            slopes = map(_slopes_at, self._plain, mw + sign * NOISE_MW)
            rent = sign * (price - np.array(list(slopes)))
            is_held = on & (sign * (bound_mw - mw) > room_mw) & (rent > self._noise_price)
            self._bends_mw[side][is_held] = mw[is_held]
            self._bend_prices[side] = is_held * _BEND_FACTOR * rent
        self._bend()

    def lean_toward(self, guide: Floats, times: float) -> None:
        """In a search, a unit pays so many times its fixed costs for leaving a guide."""
        stakes = np.abs(self.fixed_cost) + self._cold_costs / guide.shape[1]
        self._lean = times * stakes * (1 - 2 * guide)

    def _bend(self) -> None:
        bends_mw, prices = self._bends_mw, self._bend_prices
        self.curves, self._charges = [], bends_mw[0] * prices[0]
        for g, plain in enumerate(self._plain):
            floor_mw, roof_mw = bends_mw[:, g].clip(0, plain.edges[-1])
            edges = np.sort(np.vstack([plain.edges, floor_mw, roof_mw]), axis=0)
            bends = prices[1, g] * (edges >= roof_mw) - prices[0, g] * (edges < floor_mw)
            self.curves.append(Curve(edges, _slopes_at(plain, edges) + bends))


def _slopes_at(curve: Curve, mw: Floats) -> Floats:
    pieces = np.searchsorted(curve.edges[1:-1, 0], mw, side="right")
    return np.asarray(curve.slopes[pieces, np.arange(curve.edges.shape[1])])


def _output_at(curve: Curve, prices: Floats) -> Floats:
    return np.asarray(curve.edges[(curve.slopes[:-1] < prices).sum(axis=0), 0])


def _caps(unit: Unit) -> tuple[Floats, Ints, Ints]:
    """The cap at each level, and the levels of the periods after a start and before a stop."""
    steps = np.arange(_MOST_STEPS)
    ramps_mw = [
        np.append(min(limit_mw, unit.minimum_mw + ramp_mw) + steps * ramp_mw, np.inf)
        for limit_mw, ramp_mw in (
            (unit.startup_limit_mw, unit.ramp_up_mw),
            (unit.shutdown_limit_mw, unit.ramp_down_mw),
        )
    ]
    caps_mw, levels = np.unique(np.minimum(ramps_mw, unit.maximum_mw), return_inverse=True)
    rising, falling = levels.reshape(2, -1) + 1
    return np.append(0.0, caps_mw), rising, falling


def _reach(unit: Unit, periods: int) -> tuple[Floats, Floats, Bools]:
    """The least and most output from its initial one, and the periods in which it may be off."""
    most_mw = np.full(periods, unit.maximum_mw) if unit.available_mw is None else unit.available_mw
    if not unit.initially_on:
        return np.full(periods, unit.minimum_mw), most_mw, ~unit.must_be_on
    steps, (low_mw, high_mw) = np.arange(1, periods + 1), unit.initial_above_mw
    least_mw = unit.minimum_mw + (low_mw - steps * unit.ramp_down_mw).clip(min=0)
    most_mw = np.minimum(most_mw, unit.minimum_mw + high_mw + steps * unit.ramp_up_mw)
    last_mw = min(unit.shutdown_limit_mw, unit.minimum_mw + unit.ramp_down_mw)
    can_stop = np.append(unit.initial_mw, least_mw[:-1]) <= last_mw + NOISE_MW
    return np.minimum(least_mw, most_mw), most_mw, ~unit.must_be_on & can_stop | unit.must_be_off


def _curve(unit: Unit, periods: int) -> tuple[Curve, Floats]:
    """Its first piece goes on down to no output. What is left there is the cost of being on."""
    factor = np.ones(periods) if unit.cost_factor is None else unit.cost_factor
    edges = np.append(0, unit.minimum_mw + unit.curve_mw[min(len(unit.curve_mw) - 1, 1) :])
    slopes = np.zeros(len(edges))
    slopes[: len(unit.curve_mw) - 1] = np.diff(unit.curve_cost) / np.diff(unit.curve_mw)
    slopes[:-1] = np.maximum.accumulate(slopes[:-1])
    fixed = factor * (unit.curve_cost[0] - slopes[0] * unit.minimum_mw)
    return Curve(np.repeat(edges[:, None], periods, 1), slopes[:, None] * factor), fixed
