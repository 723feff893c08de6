"""Whether a unit is on, when it starts and stops, and its minimum up and down times.

The rows are the convex hull of these rules: Rajan and Takriti, Minimum up/down polytopes of the
unit commitment problem with start-up costs, IBM Research Report RC23628, 2005.
"""

from dataclasses import dataclass

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.plain.headroom import ROUNDING_MW, headroom
from tieline.solvers.problem import Unit


@dataclass(frozen=True)
class Status:
    """Variables, one a period. Wherever `on` is 0 or 1 throughout, so are the other two."""

    on: Ints
    start: Ints  # the first period on
    stop: Ints  # the first period off, unless by a trip, to which no limit of a stop applies


def add_status(builder: Builder, unit: Unit, start_costs: Floats) -> Status:
    """Add a unit's status, which pays for running at the minimum and for each start."""
    periods = len(start_costs)
    can_start = unit.startup_limit_mw > unit.minimum_mw - ROUNDING_MW
    can_stop = unit.shutdown_limit_mw > unit.minimum_mw - ROUNDING_MW
    idle_cost = unit.curve_cost[0] * (1 if unit.cost_factor is None else unit.cost_factor)
    status = Status(
        on=builder.variables(periods, must_be_on(unit), ~unit.must_be_off, idle_cost),
        start=builder.variables(periods, 0, can_start, start_costs),
        stop=builder.variables(periods, 0, can_stop | (np.arange(periods) == 0)),
    )
    _add_transitions(builder, unit, status)
    _add_minimum_times(builder, unit, status)
    return status


def must_be_on(unit: Unit) -> Bools:
    """Add to `unit.must_be_on` the periods that it takes to ramp down from the initial output."""
    periods = np.arange(len(unit.must_be_on))
    lowest_mw = unit.initial_above_mw[0] - periods * unit.ramp_down_mw
    stoppable_mw = np.where(periods == 0, unit.ramp_down_mw, headroom(unit).last_output_mw)
    is_stuck = unit.must_be_on | (lowest_mw > stoppable_mw + ROUNDING_MW)
    return unit.must_be_on | np.logical_and.accumulate(is_stuck & ~trip(unit))


def trip(unit: Unit) -> Bools:
    """Mark the period in which the unit trips, if it does."""
    return np.asarray(np.arange(len(unit.must_be_on)) == unit.trips_at)


def _add_transitions(builder: Builder, unit: Unit, status: Status) -> None:
    """(6), (12): on[t] - on[t-1] = start[t] - stop[t] - trip[t]."""
    before = np.where(trip(unit), -1.0, 0.0)
    before[0] = unit.initially_on
    rows = builder.rows(len(before), before, before)
    builder.add(rows, status.on)
    builder.add_lagged(rows, status.on, 1, -1)
    builder.add(rows, status.start, -1)
    builder.add(rows, status.stop)


def _add_minimum_times(builder: Builder, unit: Unit, status: Status) -> None:
    """(13), (14): a recent start keeps the unit on, and a recent stop keeps it off."""
    periods = len(status.on)
    stays_on = builder.rows(periods, upper=0)
    builder.add_lagged(stays_on, status.start, np.arange(min(unit.min_up_periods, periods)))
    builder.add(stays_on, status.on, -1)

    stays_off = builder.rows(periods, upper=1)
    builder.add_lagged(stays_off, status.stop, np.arange(min(unit.min_down_periods, periods)))
    builder.add(stays_off, status.on)
