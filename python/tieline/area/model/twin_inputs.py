"""The inputs of a twin that has a file of its own."""

from dataclasses import replace

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import UnitPlan
from tieline.study.area_file import AreaFile, ThermalGenerator

_SETTLED_PERIODS = 10_000  # longer than any minimum time


def twin_inputs(inputs: AreaInputs, file: AreaFile) -> AreaInputs:
    """Bring the twin's file to the area's run. Its units have the past of their namesakes."""
    made = replace(inputs.past, initial=inputs.initial)
    twin = AreaInputs.over_horizon(inputs.name, file, inputs.brief, inputs.base, made=made)
    twin = replace(twin, ignores_levels=inputs.ignores_levels, caps=inputs.caps)
    return _with_guessed_past(twin) if inputs.follows_on else twin


def _with_guessed_past(twin: AreaInputs) -> AreaInputs:
    """No published plan has the other units, so the cheapest of them are taken to be running."""
    file, past, first = twin.file, twin.past, twin.brief.from_period
    units, plans = dict(file.thermal_generators), dict(past.thermal)
    unknown = [name for name in units if name not in plans]
    farms = file.renewable_generators.values()
    needed_mw = file.demand[first] - sum(farm.power_output_maximum[first] for farm in farms)
    for tie in twin.brief.ties:
        needed_mw += (twin.flow_before_mw(tie) or 0) * (1 if tie.from_area == twin.name else -1)
    for name in (name for name in units if name in plans):
        needed_mw -= plans[name].output_mw[first - 1] if first else units[name].power_output_t0
    loading = needed_mw / (needed_mw + max(file.reserves[first], 0)) if needed_mw > 0 else 0
    always = np.ones(twin.brief.periods)
    for name in sorted(unknown, key=lambda name: _merit(units[name])):
        unit = units[name]
        on = bool(unit.power_output_maximum > 0 and (unit.must_run or needed_mw > 0))
        mw = on * max(loading * unit.power_output_maximum, unit.power_output_minimum)
        needed_mw -= mw
        held = {"time_up_t0": on * _SETTLED_PERIODS, "time_down_t0": (not on) * _SETTLED_PERIODS}
        units[name] = unit.model_copy(update={"unit_on_t0": on, "power_output_t0": mw, **held})
        plans[name] = UnitPlan(on * always > 0, mw * always, 0 * always)
    content = file.model_copy(update={"thermal_generators": units})
    return replace(twin, content=content, base=twin.base and replace(past, thermal=plans))


def _merit(unit: ThermalGenerator) -> tuple[bool, float]:
    last = unit.piecewise_production[-1]
    return not unit.must_run, last.cost / last.mw if last.mw else np.inf
