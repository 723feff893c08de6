"""Carrying each store's level into a run.

The level comes from the base version, or from a measurement and what was planned since. The final
level always comes from the file, so it cannot drift down as the horizon rolls.
"""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from tieline.area.model.plan import Initial, Plan, StorePlan
from tieline.study import AreaFile, InputError
from tieline.study.placing import measured_period
from tieline.study.series import at_periods
from tieline.study.store import Store
from tieline.study.timeline import Timeline
from tieline.study.times import hours, unix_ms
from tieline.v1.border_pb2 import Brief

_SLACK_MWH = 1e-6  # so that a level that can only just be reached survives rounding


def measured_levels(name: str, file: AreaFile, brief: Brief, plan: Plan | None) -> dict[str, float]:
    """The levels before the first open period, of the stores measured in the horizon until then.

    The file has not been placed in time.
    """
    levels = {}
    for label, store in file.storage.items():
        if not store.measured:
            continue
        period = measured_period(f"areas/{name}.json", label, file, brief)
        if not 0 <= period <= brief.from_period:
            continue
        since = np.arange(period, brief.from_period)
        in_file = since
        if brief.start_unix_ms:
            in_file = Timeline.of(file.start, file.time_periods, brief).locate()[0][since]
        done = (plan and plan.storage.get(label)) or StorePlan.idle(brief.periods, 0)
        then, level_mwh = at_periods(store, in_file), store.measured.level_mwh
        added_mw = then.inflow_mw + done.charge_mw[since] * store.charge_efficiency
        added_mw -= done.discharge_mw[since] / store.discharge_efficiency
        for mwh, capacity_mwh in zip(hours(brief) * added_mw, then.capacity_mwh, strict=True):
            level_mwh = float(np.clip(level_mwh + mwh, 0, max(capacity_mwh, level_mwh)))
        levels[label] = level_mwh
    return levels


def with_dropped_measurements(file: AreaFile, brief: Brief, earlier: Plan, rolled: Plan) -> Plan:
    """Put into a rolled plan's record what was measured in the periods that the roll drops."""
    assert rolled.initial
    horizon = Brief()
    horizon.CopyFrom(brief)
    horizon.start_unix_ms = unix_ms(earlier.start)
    horizon.from_period = (brief.start_unix_ms - horizon.start_unix_ms) // brief.period_ms
    levels = rolled.initial.storage | measured_levels(earlier.area, file, horizon, earlier)
    return replace(rolled, initial=rolled.initial.model_copy(update={"storage": levels}))


def planned_levels(base: Plan | None, record: Initial, from_period: int) -> dict[str, float]:
    """The levels before the first open period."""
    kept = base.storage if base and from_period else {}
    return record.storage | {n: float(each.level_mwh[from_period - 1]) for n, each in kept.items()}


def check_levels_known(name: str, file: AreaFile, brief: Brief, measured: Collection[str]) -> None:
    """For an area without a plan to roll from. `initial_mwh` is the level at the file's own start,
    and to take it for a later one would sell energy that has been used since."""
    if unix_ms(file.start) == brief.start_unix_ms:
        return
    for store in sorted(file.storage.keys() - {*measured}):
        reason = (
            "must give the level at the start of the run's horizon, since the area has no plan "
            "that leads there, as after a restore or when it joins"
        )
        raise InputError(f"areas/{name}.json", f"storage.{store}.measured", reason)


def carry_stores(
    file: AreaFile,
    brief: Brief,
    levels_mwh: dict[str, float],
    known: Collection[str],
    *,
    follows_on: bool,
) -> AreaFile:
    """Return a working copy, in which `initial_mwh` is the level before the first open period.

    The `known` stores' levels were planned or measured. Where another's does not fit into it, the
    file is wrong, and to ease its capacity would sell energy that does not exist.
    """
    stores = {}
    for name, store in file.storage.items():
        levels = {"initial_mwh": levels_mwh[name], "final_mwh": store.least_final_mwh}
        stores[name] = store.model_copy(update=levels)
        is_credible = name in known or store.could_hold(levels_mwh[name])
        if is_credible and (follows_on or store.measured or file.out(name).any()):
            stores[name] = _within_reach(stores[name], brief)
    return file.model_copy(update={"storage": stores})


def _within_reach(store: Store, brief: Brief) -> Store:
    """Where events have put a level's limit out of reach, the store comes as near as it can."""
    rises_mwh = hours(brief) * (store.charge_efficiency * store.charge_mw + store.inflow_mw)
    falls_mwh = hours(brief) * store.discharge_mw / store.discharge_efficiency
    least, most = store.minimum_mwh.copy(), store.capacity_mwh.copy()
    low = high = store.initial_mwh
    for period in range(brief.from_period, brief.periods):
        low, high = low - falls_mwh[period], high + rises_mwh[period]
        least[period] = min(least[period], max(high - _SLACK_MWH, 0))
        most[period] = max(most[period], low + _SLACK_MWH)
        low, high = max(low, least[period]), min(high, most[period])
    final_mwh = min(store.least_final_mwh, high - _SLACK_MWH)
    limits = {"minimum_mwh": least, "capacity_mwh": most, "final_mwh": final_mwh}
    return store.model_copy(update=limits)
