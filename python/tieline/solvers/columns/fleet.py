"""An area's units and their schedules, as the flat arrays that compiled code needs."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.groups import sum_rows_by_index
from tieline.solvers.problem import NOISE_MW, Unit


class Fleet(NamedTuple):
    """The fields of `Unit`, indexed by unit first. Every cap is on output above the minimum."""

    bus: Ints
    minimum_mw: Floats
    range_mw: Floats
    cap_mw: Floats  # [unit, period]: the part of the range that is available
    cost_factor: Floats  # [unit, period]
    ramp_up_mw: Floats
    ramp_down_mw: Floats
    startup_cap_mw: Floats  # negative if the unit can never start
    shutdown_cap_mw: Floats
    min_up_periods: Ints
    min_down_periods: Ints
    trips_at: Ints  # 0 if it does not
    initially_on: Bools
    has_head_start: Bools  # A start in period 0 has no start-up limit.
    initial_mw: Floats  # above the minimum
    initial_low_mw: Floats  # the same, unless it is only known to lie between these two
    curve: Floats  # [unit, knot, (MW, cost, slope to the right)], padded with knots at infinity
    startup_cost: Floats  # [unit, category], padded with categories that never open
    min_lag: Ints
    max_lag: Ints
    always_open: Bools  # [unit, category, period]
    opened_by_stop: Bools

    @classmethod
    def of(cls, units: Sequence[Unit], periods: int) -> Self:
        """Pack `units`. A start is charged by the unit's last stop alone."""

        def floats(field: str) -> Floats:
            return np.array([getattr(unit, field) for unit in units], dtype=np.float64)

        def cap(field: str) -> Floats:
            cap_mw = np.minimum(floats(field), maximum_mw) - minimum_mw
            return np.where(cap_mw < -NOISE_MW, cap_mw, np.maximum(cap_mw, 0))

        def series(field: str, defaults: Floats) -> Floats:
            table = np.repeat(defaults[:, None], periods, axis=1)
            for row, unit in zip(table, units, strict=True):
                if (given := getattr(unit, field)) is not None:
                    row[:] = given
            return table

        categories = (len(units), max((len(unit.startups) for unit in units), default=1))
        minimum_mw, maximum_mw = floats("minimum_mw"), floats("maximum_mw")
        initial_mw = np.reshape([unit.initial_above_mw for unit in units], (-1, 2)).astype(float)
        fleet = cls(
            bus=floats("bus").astype(np.int64),
            minimum_mw=minimum_mw,
            range_mw=maximum_mw - minimum_mw,
            cap_mw=series("available_mw", maximum_mw) - minimum_mw[:, None],
            cost_factor=series("cost_factor", np.ones(len(units))),
            ramp_up_mw=floats("ramp_up_mw"),
            ramp_down_mw=floats("ramp_down_mw"),
            startup_cap_mw=cap("startup_limit_mw"),
            shutdown_cap_mw=cap("shutdown_limit_mw"),
            min_up_periods=floats("min_up_periods").astype(np.int64),
            min_down_periods=floats("min_down_periods").astype(np.int64),
            trips_at=np.array([unit.trips_at or 0 for unit in units], np.int64),
            initially_on=floats("initially_on").astype(np.bool_),
            has_head_start=np.array([unit.initial_most_mw is not None for unit in units], np.bool_),
            initial_mw=initial_mw[:, 1].copy(),
            initial_low_mw=initial_mw[:, 0].copy(),
            curve=_pack_curves(units),
            startup_cost=np.full(categories, np.inf),
            min_lag=np.zeros(categories, np.int64),
            max_lag=np.zeros(categories, np.int64),
            always_open=np.zeros((*categories, periods), np.bool_),
            opened_by_stop=np.zeros((*categories, periods), np.bool_),
        )
        for index, unit in enumerate(units):
            for category, startup in enumerate(unit.startups):
                fleet.startup_cost[index, category] = startup.cost
                fleet.min_lag[index, category] = min(startup.min_lag, periods)
                fleet.max_lag[index, category] = min(startup.max_lag, periods)
                fleet.always_open[index, category] = startup.always_open
                fleet.opened_by_stop[index, category] = startup.opened_by_stop
        return fleet

    def optimistic(self) -> Self:
        """Return a fleet that never overcharges a start, for lower bounds.

        Any stop may open a category, not just the last. If an earlier one does, the last is also
        less than `max_lag` ago, so dropping `min_lag` covers it. That changes nothing for a unit
        whose costs rise with the lag and whose first lag is within its minimum down time.
        """
        return self._replace(min_lag=np.zeros_like(self.min_lag))

    def supply_mw(self, output_mw: Floats, reserve_mw: Floats, buses: int) -> Floats:
        """Turn tables [unit, period] into a Coupling's supply."""
        return np.append(sum_rows_by_index(self.bus, output_mw, buses), reserve_mw.sum(axis=0))


def _pack_curves(units: Sequence[Unit]) -> Floats:
    knots = np.array([len(unit.curve_mw) for unit in units], np.int64)[:, None]
    knot = np.arange(knots.max(initial=1) + 1)
    curves = np.zeros((len(units), len(knot), 3))
    mw, cost, slope = curves.transpose(2, 0, 1)
    mw[knot < knots] = np.concatenate([[], *(unit.curve_mw for unit in units)])
    cost[knot < knots] = np.concatenate([[], *(unit.curve_cost for unit in units)])
    np.divide(np.diff(cost), np.diff(mw), out=slope[:, :-1], where=knot[1:] < knots)
    curves[knot >= np.maximum(knots - 1, 1)] = np.inf
    return curves


class Masks(NamedTuple):
    """The states open to each unit: [unit, period]."""

    may_be_on: Bools
    may_be_off: Bools

    @classmethod
    def of(cls, units: Sequence[Unit], periods: int) -> Self:
        """Return what the units' own obligations leave open."""
        return cls(
            ~np.array([unit.must_be_off for unit in units], np.bool_).reshape(-1, periods),
            ~np.array([unit.must_be_on for unit in units], np.bool_).reshape(-1, periods),
        )


class Prices(NamedTuple):
    """What a MW earns."""

    energy: Floats  # [bus, period]
    reserve: Floats  # [period], never negative

    def values(self, bus: Ints, cost: Floats, output_mw: Floats, reserve_mw: Floats) -> Floats:
        """Return the cost less the earnings of some schedules."""
        values = cost.copy()
        _deduct_earnings(self, bus, output_mw, reserve_mw, values)
        return values


@compiled
def _deduct_earnings(
    prices: Prices, bus: Ints, output_mw: Floats, reserve_mw: Floats, values: Floats
) -> None:
    for s in range(len(values)):
        energy, earnings = prices.energy[bus[s]], 0.0
        for t in range(len(energy)):
            earnings += energy[t] * output_mw[s, t] + prices.reserve[t] * reserve_mw[s, t]
        values[s] -= earnings


class Schedules(NamedTuple):
    """Whole schedules, each feasible for its unit. Tables are [schedule, period]."""

    unit: Ints
    on: Bools
    output_mw: Floats  # minimum included
    reserve_mw: Floats  # all that the unit can hold
    cost: Floats

    def take(self, which: Ints) -> "Schedules":
        return Schedules._make(field[which] for field in self)

    def updated(self, better: "Schedules") -> "Schedules":
        """Replace some units' schedules, where there is one for every unit."""
        result = Schedules._make(field.copy() for field in self)
        for field, new in zip(result, better, strict=True):
            field[better.unit] = new
        return result
