"""From a thermal generator's data and its past to the Unit that solvers take.

Numbers such as (15) are equations of pglib-uc's MODEL.pdf.
"""

from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.outage_rules import course
from tieline.area.model.plan import IDLE_MW, UnitPlan
from tieline.area.model.stretch import windows
from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.problem import NOISE_MW, InfeasibleAreaError, Startup, Unit
from tieline.study.area_file import CurvePoint, ThermalGenerator


@dataclass(frozen=True)
class _State:
    """Where a unit stands as the first open period begins."""

    on: bool
    held_periods: int  # how long it has been on, or off
    output_mw: float
    reserve_mw: float


def build_unit(inputs: AreaInputs, name: str, bus: int, past: UnitPlan) -> Unit | None:
    """Return the unit over the periods from `from_period` on, or None if it is unavailable.

    `past` spans the whole horizon, but only its periods before `from_period` count. Of the unit's
    outages, only the later ones do.
    """
    generator, from_period = inputs.file.thermal_generators[name], inputs.brief.from_period
    low, high = generator.power_output_minimum, generator.power_output_maximum
    periods = len(past.on) - from_period
    state = state_at(generator, past, from_period)
    if (reach_mw := inputs.reach_mw(name)) and state.on:
        state = replace(state, output_mw=_denoised(generator, reach_mw[0]))
    if from_period > 0:
        if high == 0 and _stays_off(generator, state):
            return None
        state = _within_reach(generator, state)
    out, past_on = inputs.file.out(name)[from_period:], past.on[:from_period]
    outage = course(
        out,
        running=state.on,
        can_shut_down=partial(_can_shut_down, generator, state),
        periods_to_run=generator.time_up_minimum - state.held_periods,
        min_down_periods=generator.time_down_minimum,
    )
    if (trips_at := outage.trips_at) == 0:
        state, reach_mw = _State(False, 0, 0.0, 0.0), None
    elif trips_at is None and out.any():  # Rounding must not keep it from stopping in time.
        highest_mw = _highest_to_stop_mw(generator, int(out.argmax()))
        state = replace(state, output_mw=min(state.output_mw, highest_mw))

    must_be_on, must_be_off = _obligations(generator, state, periods)
    must_be_off = must_be_off | outage.must_be_off
    if trips_at is not None:
        must_be_on = outage.must_be_on
        # A trip is a stop, after which starts are hot.
        past_on = np.append(past_on, must_be_on[: trips_at + 1])
    if generator.must_run and out.any():
        must_be_on = _between_outages(generator, state, out)
    elif generator.must_run:
        # (11). In mid-horizon a unit that has only just become must-run first rests out its time.
        must_be_on |= ~must_be_off if inputs.follows_on or name in inputs.real_states else True
    if generator.available_mw is not None:
        must_be_off = must_be_off | (generator.available_mw[from_period:] < low)
    for clash in np.flatnonzero(must_be_on & (must_be_off | (high < low))):
        raise InfeasibleAreaError(_clash(name, generator, from_period + int(clash)))
    jump_mw = _within_reach(generator, state).output_mw - state.output_mw
    # (8) holds for a unit that stops, too. One that is above its reach may still be able to stop.
    if jump_mw > 1e-7 or (must_be_on[0] and jump_mw < -1e-7):
        raise InfeasibleAreaError(f"unit {name} cannot ramp from power_output_t0 into its range")
    if high < low:
        return None

    curve_mw, curve_cost = _cost_curve(generator.piecewise_production, low, high)
    lowered_mw = 0 if reach_mw else _lowered_mw(generator, past, from_period, state)
    unit = Unit(
        name=name,
        bus=bus,
        minimum_mw=low,
        maximum_mw=high,
        ramp_up_mw=generator.ramp_up_limit + lowered_mw,
        ramp_down_mw=generator.ramp_down_limit,
        startup_limit_mw=generator.ramp_startup_limit,
        shutdown_limit_mw=generator.ramp_shutdown_limit,
        # Solvers make arrays of this length, and any time beyond the horizon binds alike.
        min_up_periods=min(max(generator.time_up_minimum, 1), len(past.on) + 1),
        min_down_periods=_rest_periods(generator),
        curve_mw=curve_mw,
        curve_cost=curve_cost,
        startups=_startups(
            generator,
            past_on,
            inputs.real_stops(name),
            from_period + np.arange(periods),
            inputs.rolled,
        ),
        initially_on=state.on,
        initial_mw=state.output_mw,
        must_be_on=must_be_on,
        must_be_off=must_be_off,
        trips_at=trips_at or None,
        initial_most_mw=max(reach_mw[1], state.output_mw) if reach_mw else None,
    )
    if (factor := generator.cost_factor) is not None:
        # The curve takes the mean, so that whatever judges a unit by its curve is about right.
        mean = factor[from_period:].mean()
        varying = factor[from_period:] / mean if np.ptp(factor[from_period:]) else None
        unit = replace(unit, curve_cost=mean * curve_cost, cost_factor=varying)
    if generator.available_mw is not None:
        unit = derated(unit, generator.available_mw[from_period:], from_period)
    return unit


def _clash(name: str, generator: ThermalGenerator, period: int) -> str:
    low, available_mw = generator.power_output_minimum, generator.available_mw
    duty = "must_run" if generator.must_run else "time_up_minimum or ramp_shutdown_limit"
    if generator.power_output_maximum < low:
        bar = "power_output_maximum"
    elif available_mw is not None and available_mw[period] < low:
        bar = "available_mw"
    else:
        bar = "time_down_minimum"
    return f"unit {name} is obliged to run in period {period} by its {duty}, but its {bar} bars it"


def derated(unit: Unit, available_mw: Floats, from_period: int) -> Unit:
    """Follow the unit's quickest way down, and raise if even that passes what is available."""
    low, lowest_mw = unit.minimum_mw, unit.initial_mw
    most_mw = available_mw.clip(low, unit.maximum_mw)
    stops_from_mw = min(unit.shutdown_limit_mw, low + unit.ramp_down_mw)
    for period in range((unit.trips_at or len(most_mw)) * unit.initially_on):
        if not unit.must_be_on[period] and lowest_mw <= stops_from_mw + 1e-6:
            break
        lowest_mw = max(lowest_mw - unit.ramp_down_mw, low)
        if available_mw[period] < max(low, lowest_mw - NOISE_MW):
            raise InfeasibleAreaError(
                f"unit {unit.name} cannot come down to its available_mw by period "
                f"{from_period + period}: if it has tripped, give it an outage"
            )
        most_mw[period] = np.clip(lowest_mw, most_mw[period], unit.maximum_mw)
    return replace(unit, available_mw=most_mw) if (most_mw < unit.maximum_mw).any() else unit


def state_at(generator: ThermalGenerator, past: UnitPlan, from_period: int) -> _State:
    on = generator.unit_on_t0
    held = generator.time_up_t0 if on else generator.time_down_t0
    for now in past.on[:from_period].tolist():
        on, held = now, held + 1 if now == on else 1
    if not on:
        return _State(False, held, 0.0, 0.0)
    if from_period == 0:
        return _State(
            True, held, _denoised(generator, generator.power_output_t0), generator.reserve_t0
        )
    output_mw = _denoised(generator, float(past.output_mw[from_period - 1]))
    return _State(True, held, output_mw, float(past.reserve_mw[from_period - 1]))


def _stays_off(generator: ThermalGenerator, state: _State) -> bool:
    """Whether a unit whose maximum is 0 is off for the rest of the horizon.

    It has tripped if its past contradicts its data, and no minimum time or ramp can prevent that.
    Otherwise it may be on at 0 MW, and no bound is true without it if that earns money.
    """
    if generator.power_output_minimum > 0:
        return True
    if state.on:
        return state.output_mw > IDLE_MW
    _, idle_cost = _cost_curve(generator.piecewise_production, 0, 0)
    earns = min(idle_cost[0], *(category.cost for category in generator.startup)) < 0
    return generator.must_run or not earns


def _denoised(generator: ThermalGenerator, output_mw: float) -> float:
    """Move an output that is just beyond a limit onto it, so that rounding forbids nothing."""
    low = generator.power_output_minimum
    ceilings = (
        generator.power_output_maximum,
        generator.ramp_shutdown_limit,
        low + generator.ramp_down_limit,
    )
    if low - NOISE_MW <= output_mw < low:
        return low
    return min([output_mw, *(limit for limit in ceilings if output_mw <= limit + NOISE_MW)])


def _lowered_mw(
    generator: ThermalGenerator, past: UnitPlan, from_period: int, state: _State
) -> float:
    """How far a unit's output has been moved down so that it may stop, beyond mere rounding.

    Its ramp up must make up for that: a model that lacks its quickest rise proves false bounds.
    """
    if not state.on or state.output_mw >= generator.power_output_maximum:
        return 0.0
    true_mw = float(past.output_mw[from_period - 1]) if from_period else generator.power_output_t0
    lowered_mw = min(true_mw - state.output_mw, NOISE_MW)
    return lowered_mw if lowered_mw > 1e-6 else 0.0


def _within_reach(generator: ThermalGenerator, state: _State) -> _State:
    """A running unit whose range has moved beyond its ramps jumps to the nearer end of it."""
    if not state.on:
        return state
    lowest = generator.power_output_minimum - generator.ramp_up_limit
    highest = generator.power_output_maximum + generator.ramp_down_limit
    return replace(state, output_mw=min(max(state.output_mw, lowest), highest))


def _rest_periods(generator: ThermalGenerator) -> int:
    """A unit that stops is off for a period at least, or it would not have stopped."""
    return max(generator.time_down_minimum, 1)


def _can_shut_down(generator: ThermalGenerator, state: _State, stops: range) -> bool:
    """The later it stops, the further it can ramp down."""
    return (
        generator.ramp_shutdown_limit >= generator.power_output_minimum
        and state.output_mw <= _highest_to_stop_mw(generator, stops[-1]) + NOISE_MW
    )


def _highest_to_stop_mw(generator: ThermalGenerator, periods_left: int) -> float:
    low, ramp = generator.power_output_minimum, generator.ramp_down_limit
    return min(generator.ramp_shutdown_limit, low + ramp) + periods_left * ramp


def _between_outages(generator: ThermalGenerator, state: _State, out: Bools) -> Bools:
    """When a must-run unit runs: whenever it has rested, unless it could not stop again in time."""
    runs = np.zeros(len(out), dtype=bool)
    can_start = generator.ramp_startup_limit >= generator.power_output_minimum - NOISE_MW
    can_stop = generator.ramp_shutdown_limit >= generator.power_output_minimum - NOISE_MW
    stopped = -state.held_periods
    for service in windows(~out):
        begins = max(service.start, stopped + generator.time_down_minimum)
        if state.on and service.start == 0:
            runs[service] = True
        elif service.stop == len(out):
            runs[begins:] = can_start
        elif service.stop - begins >= generator.time_up_minimum:
            runs[begins : service.stop] = can_start and can_stop
        if runs[service].any():
            stopped = service.stop
    return runs


def _obligations(generator: ThermalGenerator, state: _State, periods: int) -> tuple[Bools, Bools]:
    """The periods in which the past keeps a unit on, and those in which it keeps it off."""
    never = np.zeros(periods, dtype=bool)
    if not state.on:  # (5)
        if generator.ramp_startup_limit < generator.power_output_minimum - NOISE_MW:
            return never, ~never
        return never, np.arange(periods) < generator.time_down_minimum - state.held_periods
    kept_on = np.arange(periods) < generator.time_up_minimum - state.held_periods  # (4)
    kept_on[0] |= (  # (9), (10)
        state.output_mw + state.reserve_mw > generator.ramp_shutdown_limit + NOISE_MW
        or state.output_mw > generator.power_output_minimum + generator.ramp_down_limit
    )
    return kept_on, never


def _startups(
    generator: ThermalGenerator, past_on: Bools, stops: list[int], period: Ints, rolled: bool
) -> tuple[Startup, ...]:
    """(7) and (15) count time from the start of the horizon, whichever period a run starts at.

    (7) ignores the stops in a horizon's first periods. After a roll they count as before it.
    """
    coldest, never = generator.startup[-1], np.zeros(len(period), dtype=bool)
    cold = Startup(coldest.cost, coldest.lag, coldest.lag, ~never, never)
    if len(generator.startup) == 1:
        return (cold,)
    was_on = np.append(generator.unit_on_t0, past_on)
    stops = [*stops, *np.flatnonzero(was_on[:-1] & ~was_on[1:])]
    lags = period[:, None] - np.array(stops, int)  # since each past stop
    startups = []
    for category, colder in pairwise(generator.startup):
        early = period + 1 < colder.lag
        by_stop = ~early | rolled
        stopped = ((lags >= category.lag) & (lags < colder.lag)).any(axis=1)
        still_warm = period + 1 + generator.time_down_t0 <= colder.lag
        always = by_stop & stopped | early & still_warm
        startups.append(Startup(category.cost, category.lag, colder.lag, always, by_stop))
    return (*startups, cold)


def _cost_curve(points: list[CurvePoint], low_mw: float, high_mw: float) -> tuple[Floats, Floats]:
    """The points' lower convex hull, (21)-(23), over a unit's range, by MW above its minimum."""
    mw: list[float] = []
    cost: list[float] = []
    slopes: list[float] = []
    for point in sorted(points, key=lambda point: (point.mw, point.cost)):
        if mw and point.mw - mw[-1] < 1e-9:
            continue
        while slopes and (point.cost - cost[-1]) / (point.mw - mw[-1]) <= slopes[-1]:
            del mw[-1], cost[-1], slopes[-1]
        if mw:
            slopes.append((point.cost - cost[-1]) / (point.mw - mw[-1]))
        mw.append(point.mw)
        cost.append(point.cost)
    # A first point above the minimum, by rounding or in an unavailable unit, stands for it.
    above, span_mw = [each - max(mw[0], low_mw) for each in mw], high_mw - low_mw
    corners = np.array(sorted({0.0, *(x for x in above if 1e-9 < x < span_mw - 1e-9), span_mw}))
    costs = np.interp(corners, above, cost)
    if slopes and span_mw > above[-1]:
        costs += np.maximum(corners - above[-1], 0) * slopes[-1]
    return corners, costs
