"""The rules of thermal units. Numbers such as (17) are equations of pglib-uc's MODEL.pdf."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import IDLE_MW, Plan
from tieline.area.validator.findings import Findings
from tieline.common.arrays import Bools, Floats
from tieline.study.area_file import ThermalGenerator

# A unit cannot start, or stop, if its limit for that is so far below its minimum. The usual
# tolerance would oblige a must-run unit to make a start that no solver makes.
_SWITCHING_MW = 1e-3


@dataclass(frozen=True)
class _Fleet:
    """The units' plans as tables [unit, period], each beside the same one period earlier."""

    items: list[str]
    generators: list[ThermalGenerator]
    on: Bools
    output_mw: Floats
    reserve_mw: Floats
    was_on: Bools
    was_output_mw: Floats
    was_reserve_mw: Floats
    out: Bools  # on outage, in the periods that the run may change

    def column(self, figure: Callable[[ThermalGenerator], float]) -> Floats:
        return np.array([figure(generator) for generator in self.generators], dtype=float)[:, None]


def check_units(findings: Findings, inputs: AreaInputs, plan: Plan) -> None:
    if not inputs.file.thermal_generators:
        return
    fleet, start = _tabulate(inputs, plan), inputs.brief.from_period
    if start > 0:
        _allow_for_events(fleet, start)
    reaches = [inputs.reach_mw(name) for name in inputs.file.thermal_generators]
    for row, reach_mw in enumerate(reaches):  # In a gap it may have come down so as to stop.
        if reach_mw and fleet.was_on[row, start]:
            fleet.was_output_mw[row, start] = reach_mw[0]
    tripped = _tripped_by_outage(fleet, start)
    follows_on = inputs.follows_on or bool(inputs.real_states)
    _check_commitment(findings, fleet, start, tripped, follows_on=follows_on)
    fleet.was_on[tripped], fleet.was_output_mw[tripped] = False, 0
    for row, reach_mw in enumerate(reaches):  # Or it has started, and gone where suits it.
        if reach_mw and fleet.on[row, start]:
            suits_mw = fleet.output_mw[row, start] + fleet.generators[row].ramp_down_limit
            fleet.was_on[row, start] = True
            fleet.was_output_mw[row, start] = np.clip(suits_mw, *reach_mw)
    _check_output(findings, fleet)
    _check_availability(findings, fleet)
    _check_ramps(findings, fleet)


def _tabulate(inputs: AreaInputs, plan: Plan) -> _Fleet:
    generators = inputs.file.thermal_generators
    plans = [inputs.as_it_was(name, plan.thermal[name]) for name in generators]
    on = np.array([unit.on for unit in plans], dtype=bool)
    output = np.array([unit.output_mw for unit in plans], dtype=float)
    reserve = np.array([unit.reserve_mw for unit in plans], dtype=float)
    out = np.array([inputs.file.out(name) for name in generators])
    out[:, : inputs.brief.from_period] = False

    def earlier(table: NDArray[Any], initial: list[Any]) -> NDArray[Any]:
        return np.column_stack([initial, table[:, :-1]])

    return _Fleet(
        [f"thermal/{name}" for name in generators],
        list(generators.values()),
        on,
        output,
        reserve,
        earlier(on, [unit.unit_on_t0 for unit in generators.values()]),
        earlier(output, [unit.power_output_t0 * unit.unit_on_t0 for unit in generators.values()]),
        earlier(reserve, [unit.reserve_t0 for unit in generators.values()]),
        out,
    )


def _allow_for_events(fleet: _Fleet, start: int) -> None:
    """Today's data may contradict the past: a unit may have tripped, or jumped to a new range."""
    for row, unit in enumerate(fleet.generators):
        idled = (
            fleet.was_on[row, start]
            and unit.power_output_minimum == 0
            and fleet.was_output_mw[row, start] <= IDLE_MW
        )
        if unit.power_output_maximum == 0 and not idled and not fleet.on[row, start]:
            fleet.generators[row] = unit.model_copy(update={"must_run": False})
            fleet.was_on[row, start] = False
            fleet.was_output_mw[row, start] = 0
        elif fleet.was_on[row, start]:
            fleet.was_output_mw[row, start] = np.clip(
                fleet.was_output_mw[row, start],
                unit.power_output_minimum - unit.ramp_up_limit,
                unit.power_output_maximum + unit.ramp_down_limit,
            )


def _earlier_began(fleet: _Fleet) -> Floats:
    """When the spell on or off began that each period's predecessor was in."""
    period = np.arange(fleet.on.shape[1])
    first = -fleet.column(lambda g: g.time_up_t0 if g.unit_on_t0 else g.time_down_t0)
    began = np.maximum.accumulate(np.where(fleet.on != fleet.was_on, period, first), axis=1)
    return np.hstack([first, began[:, :-1]])


def _tripped_by_outage(fleet: _Fleet, start: int) -> Bools:
    """Where a unit runs until its outage begins, and could not have shut down in good order."""
    tripped = np.zeros_like(fleet.out)
    began = _earlier_began(fleet)[:, start]
    for row in np.flatnonzero(fleet.out.any(axis=1)):
        unit, deadline = fleet.generators[row], int(fleet.out[row].argmax())
        if fleet.on[row, deadline] or not fleet.was_on[row, start : deadline + 1].all():
            continue
        fallen_mw = fleet.was_output_mw[row, start] - (deadline - start) * unit.ramp_down_limit
        last_mw = max(fallen_mw, unit.power_output_minimum)
        tripped[row, deadline] = (
            deadline == start
            or deadline - began[row] < unit.time_up_minimum
            or last_mw > unit.ramp_shutdown_limit
            or last_mw > unit.power_output_minimum + unit.ramp_down_limit
        )
    return tripped


def _check_commitment(
    findings: Findings, fleet: _Fleet, start: int, tripped: Bools, *, follows_on: bool
) -> None:
    on, was_on, items = fleet.on, fleet.was_on, fleet.items
    period, earlier_began = np.arange(on.shape[1]), _earlier_began(fleet)
    rest = fleet.column(lambda g: g.time_down_minimum)
    warming = was_on & (period - earlier_began < fleet.column(lambda g: g.time_up_minimum))
    warming[tripped] = False
    resting = ~was_on & (period - earlier_began < rest)
    findings.forbid("min_up", items, warming & ~on, "stops too soon after starting")  # (4), (13)
    findings.forbid("min_down", items, resting & on, "starts too soon after stopping")  # (5), (14)
    findings.forbid("outage", items, fleet.out & on, "runs during its outage")

    # The past left it no choice. An earlier build may have recorded a rest as 0 periods old.
    excused = resting & (earlier_began < start + ~was_on[:, [start]]) & follows_on
    lowest_mw = fleet.column(lambda g: g.power_output_minimum) - _SWITCHING_MW
    cannot_start = fleet.column(lambda g: g.ramp_startup_limit) < lowest_mw
    excused |= cannot_start & ~was_on[:, [start]] & follows_on
    for row in np.flatnonzero(fleet.out.any(axis=1)):
        # The first period in which its rest from before the run lets it start, or None if it runs.
        ready = None
        if tripped[row, start]:
            ready = start + int(rest[row, 0])
        elif not was_on[row, start]:
            ready = int(earlier_began[row, start] + rest[row, 0])
        excused[row] |= _excused_by_outages(fleet.generators[row], fleet.out[row], start, ready)
    obliged = fleet.column(lambda g: g.must_run) == 1
    findings.forbid("must_run", items, obliged & ~on & ~excused, "must run but is off")  # (11)


def _excused_by_outages(unit: ThermalGenerator, out: Bools, start: int, ready: int | None) -> Bools:
    """When a must-run unit may be off: in an outage, resting from one, or too near the next."""
    excused = out.copy()
    lowest_mw = unit.power_output_minimum - _SWITCHING_MW
    for period in range(start, len(out)):
        if out[period]:
            if period > start and not excused[period - 1]:  # Otherwise it is resting already.
                ready = period + unit.time_down_minimum
            ready = max(ready or 0, period + 1)
        elif ready is not None:
            excused[period] = period < ready or unit.ramp_startup_limit < lowest_mw
            if out[period:].any():
                too_short = (
                    period + out[period:].argmax() - max(ready, start) < unit.time_up_minimum
                )
                excused[period] |= too_short or unit.ramp_shutdown_limit < lowest_mw
    return excused


def _check_output(findings: Findings, fleet: _Fleet) -> None:
    """(10), (17), (18)."""
    on, items = fleet.on, fleet.items
    held = fleet.output_mw + fleet.reserve_mw
    was_held = fleet.was_output_mw + fleet.was_reserve_mw
    under = on * fleet.column(lambda g: g.power_output_minimum) - fleet.output_mw
    over = held - on * fleet.column(lambda g: g.power_output_maximum)
    starting = (on & ~fleet.was_on) * (held - fleet.column(lambda g: g.ramp_startup_limit))
    stopping = (fleet.was_on & ~on) * (was_held - fleet.column(lambda g: g.ramp_shutdown_limit))
    findings.limit("output", items, under, "runs under its minimum")
    findings.limit("output", items, over, "output and reserve exceed its capacity")
    findings.limit("reserve", items, -fleet.reserve_mw, "holds less than no reserve")
    findings.limit("startup_limit", items, starting, "exceeds its start-up limit")
    findings.limit("shutdown_limit", items, stopping, "exceeded its shut-down limit")


def _check_availability(findings: Findings, fleet: _Fleet) -> None:
    for row, unit in enumerate(fleet.generators):
        if unit.available_mw is not None:
            item, held = [fleet.items[row]], fleet.output_mw[row] + fleet.reserve_mw[row]
            runs = fleet.on[row] & (unit.available_mw < unit.power_output_minimum)
            findings.forbid("available", item, runs, "runs with less than its minimum available")
            over = held - unit.available_mw
            findings.limit("available", item, over, "output and reserve exceed what is available")


def _check_ramps(findings: Findings, fleet: _Fleet) -> None:
    """(8), (9), (19), (20). The jump between zero and the minimum takes no ramp."""
    jump = (fleet.on.astype(float) - fleet.was_on) * fleet.column(lambda g: g.power_output_minimum)
    rise = fleet.output_mw - fleet.was_output_mw - jump
    up = rise + fleet.reserve_mw - fleet.column(lambda g: g.ramp_up_limit)
    down = -rise - fleet.column(lambda g: g.ramp_down_limit)
    findings.limit("ramp_up", fleet.items, up, "rise and reserve exceed its ramp")
    findings.limit("ramp_down", fleet.items, down, "fall exceeds its ramp")
