"""Stores in the periods that passed with no schedule, after the latest version had run out.

A version has a plan for every period, so a run fills those in too. But nobody can act on that part,
so it must leave no store with more than it really has. Those hours must balance all the same, so a
store may charge in them, and write off at a price whatever it cannot give back before they end.
"""

import numpy as np

from tieline.area.model.plan import Initial, Plan, Reading
from tieline.area.model.store_account import Ledger
from tieline.study import AreaFile
from tieline.study.measurements import LevelMeasurement
from tieline.study.store import Store
from tieline.study.times import hours, passed_periods
from tieline.v1.border_pb2 import Brief


def through_unplanned_periods(
    area: str, stated: AreaFile, file: AreaFile, brief: Brief, record: Initial, base: Plan | None
) -> tuple[AreaFile, Initial]:
    """No store gains by charging in those periods, and a level that was measured in them holds.

    `file` is a working copy of `stated`, placed on the run's horizon.
    """
    first = brief.from_period
    passed = first + passed_periods(brief)
    if passed == first:
        return file, record
    stores, accounts = {}, dict(record.accounts)
    for name in file.storage:
        store, ledger = file.storage[name], Ledger(name, record, base, brief.periods)
        known = Reading(period=first, level_mwh=ledger.openings_mwh[first], counted_from=first)
        placed = stated.events.placed(stated.events.stores.get(name), brief, 0)
        due = [each for each in placed if first < each.period <= passed and not each.withdrawn]
        if due and isinstance(measured := due[-1].measured, LevelMeasurement):
            at = due[-1].period
            reading = Reading(period=at, level_mwh=measured.level_mwh, counted_from=first)
            store, known = _led_to(reading, store, known.level_mwh, brief), reading
            entries = {
                "readings": [*(r for r in ledger.account.readings if r.period < at), reading],
                "openings_mwh": ledger.account.openings_mwh | {first: reading.level_mwh},
            }
            accounts[name] = ledger.account.model_copy(update=entries)
        if name in record.left_by_tail:
            known = Reading(period=passed, level_mwh=record.left_by_tail[name])
        stores[name] = _no_fuller_than(known, store, passed, brief)
    record = record.model_copy(update={"accounts": accounts})
    return file.model_copy(update={"storage": stores}), record


def _no_fuller_than(known: Reading, store: Store, passed: int, brief: Brief) -> Store:
    """It may still charge and discharge meanwhile, since those hours' balance may need that."""
    inflow_mwh = store.inflow_mw[known.period : passed].sum() * hours(brief)
    least, most, last = store.minimum_mwh.copy(), store.capacity_mwh.copy(), passed - 1
    most[last] = min(known.level_mwh + inflow_mwh, most[last])
    least[:passed] = np.minimum(least[:passed], most[last])
    return store.model_copy(update={"minimum_mwh": least, "capacity_mwh": most})


def _led_to(reading: Reading, store: Store, planned_mwh: float, brief: Brief) -> Store:
    """The store opens with the measured level, and has it again when it was measured.

    What it has lost since the last plan may have served the load meanwhile, so that flows in.
    """
    before, level_mwh = slice(brief.from_period, reading.period), reading.level_mwh
    least, most = store.minimum_mwh.copy(), store.capacity_mwh.copy()
    least[before] = np.minimum(least[before], level_mwh)
    most[before] = np.maximum(most[before], level_mwh)
    least[reading.period - 1] = most[reading.period - 1] = level_mwh
    inflow_mw = store.inflow_mw.copy()
    inflow_mw[brief.from_period] += max(planned_mwh - level_mwh, 0) / hours(brief)
    return store.model_copy(
        update={"minimum_mwh": least, "capacity_mwh": most, "inflow_mw": inflow_mw}
    )
