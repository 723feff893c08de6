"""A feasible, roughly economic way to run a fleet, found without a solver.

The units follow the weather as closely as their limits allow. Whatever they supply then *becomes*
the study's demand, so the study is feasible even where they could not follow.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from itertools import groupby

import numpy as np

from tieline.area.model.plan import UnitPlan
from tieline.common.arrays import Bools, Floats
from tieline.generate.weather import Weather
from tieline.study.area_file import ThermalGenerator

SPARE_COMMITMENT = 1.08  # capacity committed for each MW needed
ROOM_SHARE = 0.05  # of the fleet's range stays unused at each end, so no study is tight by chance

Units = Mapping[str, ThermalGenerator]
Timing = Callable[[ThermalGenerator, Bools], Bools]
"""Turns the periods in which a unit is wanted into some that respect its minimum times."""


@dataclass(frozen=True)
class Operation:
    """How an area's generators run in some weather."""

    weather: Weather
    thermal: dict[str, UnitPlan]
    renewable_mw: dict[str, Floats]
    supply_mw: Floats
    reserve_mw: Floats


def running_longer(unit: ThermalGenerator, wanted: Bools) -> Bools:
    """Run for longer, and through short pauses. `with_history` answers for the first spell."""
    on = wanted.copy()
    for t in range(1, len(on)):
        if on[t] and not on[t - 1]:
            on[t : t + unit.time_up_minimum] = True
        elif on[t - 1] and not on[t]:
            on[t] = on[t : t + unit.time_down_minimum].any()
    return on


def pausing_longer(unit: ThermalGenerator, wanted: Bools) -> Bools:
    """Pause for longer, and leave out short runs, so that a unit never runs unwanted."""
    on = wanted.copy()
    for t in range(1, len(on)):
        if on[t] and not on[t - 1]:
            on[t] = on[t : t + unit.time_up_minimum].all()
        elif on[t - 1] and not on[t]:
            on[t : t + unit.time_down_minimum] = False
    return on


def commit(units: Units, need_mw: Floats, timing: Timing = running_longer) -> dict[str, Bools]:
    """Commit units from a priority list until their capacity covers the need."""
    missing_mw = need_mw * SPARE_COMMITMENT
    commitment = {}
    for name in sorted(units, key=lambda name: (not units[name].must_run, merit(units[name]))):
        unit = units[name]
        commitment[name] = timing(unit, (missing_mw > 0) | unit.must_run)
        missing_mw = missing_mw - _ceiling_mw(unit, commitment[name])
    return {name: commitment[name] for name in units}


def capacity_mw(units: Units) -> float:
    return sum(unit.power_output_maximum for unit in units.values())


def merit(unit: ThermalGenerator) -> float:
    """The unit's average cost at full output."""
    return unit.piecewise_production[-1].cost / unit.power_output_maximum


def operate(
    units: Units, commitment: Mapping[str, Bools], weather: Weather, peak: int | None = None
) -> Operation:
    """Dispatch period by period. A change in later weather leaves earlier periods alone.

    If there is a `peak` period, the units ramp up in time to offer all that they have in it.
    """
    periods = len(weather.demand_mw)
    on = np.array([commitment[name] for name in units], dtype=bool).reshape(-1, periods)
    ceiling = np.array([_ceiling_mw(units[name], commitment[name]) for name in units])
    floor = on * np.array([unit.power_output_minimum for unit in units.values()])[:, None]
    span = ceiling.reshape(-1, periods) - floor
    ramp_up = np.array([unit.ramp_up_limit for unit in units.values()])
    ramp_down = np.array([unit.ramp_down_limit for unit in units.values()])
    farm_low = sum((farm.minimum_mw for farm in weather.farms.values()), np.zeros(periods))
    farm_high = sum((farm.maximum_mw for farm in weather.farms.values()), np.zeros(periods))

    above, reserve = np.zeros_like(span), np.zeros_like(span)
    low, high = np.zeros(len(units)), span[:, 0]
    for t in range(periods):
        if t > 0:
            low = np.maximum(above[:, t - 1] - ramp_down, 0)
            high = np.minimum(above[:, t - 1] + ramp_up, span[:, t])
        if peak is not None and t < peak:
            low = np.clip(span[:, peak] - ramp_up * (peak - t), low, high)
        width, room = max((high - low).sum(), 1e-9), 0 if t == peak else ROOM_SHARE
        wanted = (weather.demand_mw[t] - farm_high[t] - (floor[:, t] + low).sum()) / width
        share = max(min(wanted, 1 - room - weather.reserve_mw[t] / width), ROOM_SHARE)
        above[:, t] = low + share * (high - low)
        reserve[:, t] = high - above[:, t]
    reserve[:, 0] = np.minimum(reserve[:, 0], ramp_up)  # they start from their period-0 output

    output = floor + above
    green = np.clip(weather.demand_mw - output.sum(axis=0), farm_low, farm_high)
    used = (green - farm_low) / np.maximum(farm_high - farm_low, 1e-9)
    return Operation(
        weather,
        {name: UnitPlan(on[i], output[i], reserve[i]) for i, name in enumerate(units)},
        {
            name: farm.minimum_mw + used * (farm.maximum_mw - farm.minimum_mw)
            for name, farm in weather.farms.items()
        },
        supply_mw=output.sum(axis=0) + green,
        reserve_mw=reserve.sum(axis=0),
    )


def with_history(
    unit: ThermalGenerator, plan: UnitPlan, random: np.random.Generator
) -> ThermalGenerator:
    """Give a unit initial conditions from which its plan follows."""
    on = bool(plan.on[0])
    minimum = unit.time_up_minimum if on else unit.time_down_minimum
    unchanged = len(list(next(groupby(plan.on))[1]))
    held = int(random.integers(max(minimum - unchanged, 1), 3 * minimum + 8))
    history = {
        "unit_on_t0": on,
        "power_output_t0": round(float(plan.output_mw[0]), 3),
        "time_up_t0": held if on else 0,
        "time_down_t0": 0 if on else held,
    }
    return unit.model_copy(update=history)


def _ceiling_mw(unit: ThermalGenerator, on: Bools) -> Floats:
    """The most that a unit can hold in each period, given when it starts and stops."""
    low, high = unit.power_output_minimum, unit.power_output_maximum

    def after_starts(on: Bools, first_mw: float, ramp_mw: float) -> Floats:
        ceiling = np.where(on, high, 0.0)
        for start in np.flatnonzero(on[1:] & ~on[:-1]) + 1:
            t, mw = start, min(first_mw, low + ramp_mw)
            while t < len(on) and mw < ceiling[t]:
                ceiling[t], t, mw = mw, t + 1, mw + ramp_mw
        return ceiling

    rising = after_starts(on, unit.ramp_startup_limit, unit.ramp_up_limit)
    falling = after_starts(on[::-1], unit.ramp_shutdown_limit, unit.ramp_down_limit)[::-1]
    return np.minimum(rising, falling)
