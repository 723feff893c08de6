"""A horizon that begins after the latest version has ended.

Nothing was committed in between, so stores have stayed as that version left them. gap_rules.py has
the rules for units. A file that begins after that version ended knows better, and so does a later
measurement.
"""

from copy import deepcopy

import numpy as np

from tieline.area.model.built_in_plant import limits_of
from tieline.area.model.gap_rules import SKIPPED_DAY, Standing, across_gap, in_gap
from tieline.area.model.plan import Initial, Plan, StoreAccount, UnitState
from tieline.area.model.rolling import roll, stated_state
from tieline.area.model.track import Past
from tieline.common.arrays import Floats, Ints
from tieline.common.pypsa_plans import PERIODS_ON
from tieline.common.solver_interface import GAP
from tieline.study import AreaFile, OwnFile
from tieline.study.area_file import ThermalGenerator
from tieline.study.fields import LARGEST_COUNT
from tieline.study.placing import outages_before
from tieline.study.timeline import since_midnight_ms
from tieline.study.times import DAY_MS, unix_ms
from tieline.v1.border_pb2 import Brief


def is_gap_after(plan: Plan, file: AreaFile | OwnFile, brief: Brief) -> bool:
    """Whether there is one, at whose end the file does not say how the area stands."""
    ended_ms = unix_ms(plan.start) + brief.periods * brief.period_ms
    says_how = unix_ms(file.start) > ended_ms and file.initial_state != "planned"
    # A model file leaves to the plan whatever it does not fix.
    says_how &= not (isinstance(file, OwnFile) and file.solver == "model-file")
    is_between = ended_ms < brief.start_unix_ms and not says_how
    return bool(plan.start and plan.initial and is_between and not brief.rolled)


def after_a_gap(plan: Plan, file: AreaFile | OwnFile, brief: Brief) -> Initial:
    """The record with which the horizon begins. No tie's ramp reaches across."""
    ended = deepcopy(brief)
    ended.start_unix_ms = unix_ms(plan.start) + brief.periods * brief.period_ms
    gap, left = (brief.start_unix_ms - ended.start_unix_ms) // brief.period_ms, roll(plan, ended)
    assert left and left.initial
    known = min(gap, brief.periods)

    def extended(name: str, row: list[float]) -> list[float]:
        return [*row, *[float(held(name, row[-1], gap))] * known][-brief.periods :]

    skips_a_day = gap * brief.period_ms >= (brief.day_ms or DAY_MS)
    restates = skips_a_day and not (file.start or since_midnight_ms(brief))
    series = {name: extended(name, row) for name, row in left.initial.series.items()}
    for name, value in ((GAP, gap), (SKIPPED_DAY, restates)) if series else ():
        if value:
            series[name] = [0.0] * (brief.periods - 1) + [float(value)]
    units = {
        name: Standing(state.on, min(state.periods + gap, LARGEST_COUNT), state.mw)
        for name, state in left.initial.thermal.items()
    }
    if isinstance(file, AreaFile):
        for name in units.keys() & file.thermal_generators.keys():
            unit = file.thermal_generators[name]
            outages = outages_in_gap(plan.area, name, file, brief, gap)
            stated = Standing(*stated_state(unit)[:3]) if restates else None
            units[name] = across_gap(units[name], limits_of(unit), gap, outages, stated)
    past = left.initial.past or Past()
    return Initial(
        carried=True,
        flows={},
        thermal={
            name: UnitState(on=on, periods=min(periods, LARGEST_COUNT), mw=mw, reserve_mw=0)
            for name, (on, periods, mw, _) in units.items()
        },
        reach_mw={name: [*unit.reach_mw] for name, unit in units.items() if unit.reach_mw},
        storage=left.initial.storage,
        accounts=dict.fromkeys(left.initial.storage, StoreAccount()),
        past=Past(past.units.after_a_gap(gap), past.stores.after_a_gap(gap)),
        series=series,
        gaps=[] if restates else [[-gap, 0]],
    )


def held(name: str, value: float, periods: int | Ints) -> Floats:
    """An own solver's series, so many periods into a gap. Only the counters of time move on."""
    step = 1 if name == GAP else np.sign(value) * name.startswith(PERIODS_ON)
    return np.asarray(value + step * periods, float)


def outages_in_gap(area: str, unit: str, file: AreaFile, brief: Brief, gap: int) -> list[range]:
    """For the gap that ends with the brief's start, counted from the gap's beginning."""
    unavailable = _unavailable(file.thermal_generators[unit], file, brief, gap)
    return outages_before(area, unit, file, brief, gap) + unavailable


def _unavailable(unit: ThermalGenerator, file: AreaFile, brief: Brief, gap: int) -> list[range]:
    """The gap's periods in which its file leaves it less than its minimum."""
    if unit.available_mw is None:
        return []
    before_ms = (
        brief.start_unix_ms - unix_ms(file.start) if file.start else since_midnight_ms(brief)
    )
    first = before_ms // brief.period_ms
    return in_gap(unit.available_mw[:first] < unit.power_output_minimum, gap)
