"""A horizon that begins after the latest version has ended.

Nothing was committed in between, so stores have stayed as that version left them. Units have come
as near to what their file states as the time allowed. A file that begins after that version ended
knows better, and so does a later measurement.
"""

from copy import deepcopy

from tieline.area.model.plan import Initial, Plan, UnitState
from tieline.area.model.rolling import roll
from tieline.area.model.store_account import accounts_after_a_gap
from tieline.common.pypsa_plans import PERIODS_ON
from tieline.common.solver_interface import GAP
from tieline.study import AreaFile, OwnFile
from tieline.study.area_file import ThermalGenerator
from tieline.study.fields import LARGEST_COUNT
from tieline.study.times import unix_ms
from tieline.v1.border_pb2 import Brief


def is_gap_after(plan: Plan, file: AreaFile | OwnFile, brief: Brief) -> bool:
    """Whether there is one, at whose end the file does not say how the area stands."""
    ended_ms = unix_ms(plan.start) + brief.periods * brief.period_ms
    is_between = unix_ms(file.start) <= ended_ms < brief.start_unix_ms
    return bool(plan.start and plan.initial and is_between and not brief.rolled)


def after_a_gap(plan: Plan, file: AreaFile | OwnFile, brief: Brief) -> Initial:
    """The record with which the horizon begins. No tie's ramp reaches across."""
    ended = deepcopy(brief)
    ended.start_unix_ms = unix_ms(plan.start) + brief.periods * brief.period_ms
    gap, left = (brief.start_unix_ms - ended.start_unix_ms) // brief.period_ms, roll(plan, ended)
    assert left and left.initial
    known = min(gap, brief.periods)

    def held(name: str, row: list[float]) -> list[float]:
        sign = (row[-1] > 0) - (row[-1] < 0)
        last = row[-1] + sign * gap * name.startswith(PERIODS_ON)
        return [*row, *[last] * known][-brief.periods :]

    generators, accounts = {}, {}
    if isinstance(file, AreaFile):
        generators, accounts = (
            file.thermal_generators,
            accounts_after_a_gap(plan, file, brief, known),
        )
    return Initial(
        carried=True,
        flows={},
        thermal={n: _after(s, generators.get(n), gap) for n, s in left.initial.thermal.items()},
        storage=left.initial.storage,
        accounts=accounts if left.initial.storage else {},
        series={name: held(name, row) for name, row in left.initial.series.items()}
        | ({GAP: [0.0] * (brief.periods - 1) + [float(gap)]} if left.initial.series else {}),
    )


def _after(state: UnitState, unit: ThermalGenerator | None, gap: int) -> UnitState:
    """It is as its file states if it has had the time to switch, and otherwise on its way there."""
    mw, periods = state.mw, min(state.periods + gap, LARGEST_COUNT)
    if unit and unit.unit_on_t0 != state.on:
        held = unit.time_up_t0 if unit.unit_on_t0 else unit.time_down_t0
        if periods > (unit.time_up_minimum if state.on else unit.time_down_minimum):
            return UnitState(
                on=unit.unit_on_t0, periods=held, mw=unit.power_output_t0, reserve_mw=0
            )
    if unit and state.on:
        lowest, highest = mw - gap * unit.ramp_down_limit, mw + gap * unit.ramp_up_limit
        mw = min(max(unit.power_output_t0, unit.power_output_minimum, lowest), highest)
    return UnitState(on=state.on, periods=periods, mw=mw, reserve_mw=0)
