"""The one account of a store's energy, from version to version.

Published periods are never rewritten, so a measurement shows as a step between the last kept level
and the opening level of the first open period. Each plan records those steps, and the measurements
behind them. One that is on record is not counted again, and stays counted whatever later files say.
One that is not is followed forward by the published changes of level, which include the spill.
"""

from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.model.plan import Initial, Plan, Reading, StoreAccount
from tieline.common.arrays import Floats
from tieline.study import AreaFile
from tieline.study.placing import measured_period
from tieline.study.timeline import Timeline
from tieline.study.times import hours, unix_ms
from tieline.v1.border_pb2 import Brief

_ROUNDING_MWH = 0.01


class Ledger:
    """One store's levels over a plan's horizon. While the plan lacks it, it keeps its level."""

    def __init__(self, name: str, record: Initial, plan: Plan | None, periods: int) -> None:
        done = plan.storage.get(name) if plan else None
        new = StoreAccount(earlier_changes_mwh=[0.0] * periods * (record.carried and not done))
        self.account = account = record.accounts.get(name, new)
        if done:
            self.ends_mwh = done.level_mwh
        else:
            self.ends_mwh = np.full(periods, float(record.storage[name]))
            for period, level_mwh in sorted(account.openings_mwh.items()):
                self.ends_mwh[period:] = level_mwh
        # As each period begins, and as the horizon ends.
        self.openings_mwh = np.append(record.storage.get(name, self.ends_mwh[0]), self.ends_mwh)
        for period, level_mwh in account.openings_mwh.items():
            self.openings_mwh[period] = level_mwh

    def rolled(self, shift: int) -> StoreAccount:
        """The account as seen from a horizon that begins so many periods later."""
        changes_mwh = self._changes_mwh(shift)[-len(self.ends_mwh) :]
        dropped = sum(reading.period < shift for reading in self.account.readings)
        return StoreAccount(
            readings=[_earlier(r, shift) for r in self.account.readings[max(dropped - 1, 0) :]],
            openings_mwh={p - shift: x for p, x in self.account.openings_mwh.items() if p > shift},
            earlier_changes_mwh=changes_mwh.round(7).tolist(),
        )

    def continued(self, first: int, stated: Reading | None, capacity_mwh: Floats) -> StoreAccount:
        """The account of a run that plans from period `first`, whose file states this reading."""
        openings_mwh = {p: mwh for p, mwh in self.account.openings_mwh.items() if p <= first}
        readings = {reading.period: _replanned(reading, first) for reading in self.account.readings}
        if stated and stated.period >= -len(self.account.earlier_changes_mwh):
            known = readings.get(stated.period)
            if not known or known.level_mwh != stated.level_mwh:
                readings[stated.period] = stated
        # The latest reading makes all earlier ones moot, in whatever order they came.
        due = max((period for period in readings if period <= first), default=None)
        if due is not None and readings[due].counted_from is None:
            openings_mwh[first] = self._followed(readings[due], first, capacity_mwh)
            readings[due] = readings[due].model_copy(update={"counted_from": first})
        entries = {
            "readings": [readings[p] for p in sorted(readings)],
            "openings_mwh": openings_mwh,
        }
        return self.account.model_copy(update=entries)

    def _changes_mwh(self, until: int) -> Floats:
        """What was planned in each known period before this one."""
        changes_mwh = self.ends_mwh[:until] - self.openings_mwh[:until]
        return np.append(self.account.earlier_changes_mwh, changes_mwh)

    def _followed(self, reading: Reading, until: int, capacity_mwh: Floats) -> float:
        """The store stops at empty and at full. A level that was published for it does fit."""
        level_mwh, changes_mwh = reading.level_mwh, self._changes_mwh(until)
        most_mwh = np.maximum(capacity_mwh, self.ends_mwh)
        for period, change_mwh in enumerate(changes_mwh, until - len(changes_mwh)):
            if period >= reading.period:
                full_mwh = most_mwh[period] if period >= 0 else most_mwh.max()
                level_mwh = float(np.clip(level_mwh + change_mwh, 0, max(full_mwh, level_mwh)))
        return level_mwh


def _earlier(reading: Reading, shift: int) -> Reading:
    counted_from = None if reading.counted_from is None else reading.counted_from - shift
    return reading.model_copy(
        update={"period": reading.period - shift, "counted_from": counted_from}
    )


def _replanned(reading: Reading, first: int) -> Reading:
    """A run that replaces the periods in which a reading was counted has to count it anew."""
    is_replaced = reading.counted_from is not None and reading.counted_from > first
    return reading.model_copy(update={"counted_from": None}) if is_replaced else reading


def ledgers(record: Initial, plan: Plan | None, periods: int) -> dict[str, Ledger]:
    names = dict.fromkeys([*record.storage, *(plan.storage if plan else ())])
    return {name: Ledger(name, record, plan, periods) for name in names}


def with_readings(
    area: str, file: AreaFile, brief: Brief, record: Initial, base: Plan | None
) -> Initial:
    """Bring a run's record up to its first open period. The file has not been placed in time."""
    accounts, levels_mwh = {}, dict(record.storage)
    for name, ledger in ledgers(record, base, brief.periods).items():
        store, capacity_mwh = file.storage.get(name), np.full(brief.periods, np.inf)
        if store:
            capacity_mwh = _or_highest(store.capacity_mwh, file, brief)
        stated = _stated_reading(area, name, file, brief)
        accounts[name] = ledger.continued(brief.from_period, stated, capacity_mwh)
        if record.carried and 0 in accounts[name].openings_mwh:
            levels_mwh[name] = accounts[name].openings_mwh[0]
    return record.model_copy(update={"accounts": accounts, "storage": levels_mwh})


def without_waiting_readings(plan: Plan) -> Plan:
    """Leave out those that the plan's levels do not follow from."""
    if not plan.initial:
        return plan
    accounts = {
        name: account.model_copy(
            update={"readings": [r for r in account.readings if r.counted_from is not None]}
        )
        for name, account in plan.initial.accounts.items()
    }
    return replace(plan, initial=plan.initial.model_copy(update={"accounts": accounts}))


def accounts_after_a_gap(
    plan: Plan, file: AreaFile, brief: Brief, gap: int
) -> dict[str, StoreAccount]:
    """Each store's last level counts as a reading, which a later one overrules."""
    assert plan.initial
    horizon = _horizon_of(plan, brief)
    record = with_readings(plan.area, file, horizon, plan.initial, plan)
    return {
        name: StoreAccount(
            readings=[Reading(period=-gap, level_mwh=float(ledger.openings_mwh[-1]))],
            earlier_changes_mwh=[0.0] * gap,
        )
        for name, ledger in ledgers(record, plan, brief.periods).items()
    }


def _horizon_of(plan: Plan, brief: Brief) -> Brief:
    """With all of its periods past."""
    horizon = deepcopy(brief)
    horizon.start_unix_ms, horizon.from_period = unix_ms(plan.start), brief.periods
    return horizon


def with_accounts(plan: Plan, file: AreaFile, brief: Brief) -> Plan:
    """Give accounts to a plan that was stored without them."""
    if not (record := plan.initial) or record.accounts or not plan.storage:
        return plan
    horizon, h, accounts = _horizon_of(plan, brief), hours(brief), {}
    for name, done in plan.storage.items():
        if reading := _stated_reading(plan.area, name, file, horizon):
            store = file.storage[name]
            inflow_mwh = h * _or_highest(store.inflow_mw, file, horizon)
            added_mwh = h * done.charge_mw * store.charge_efficiency
            added_mwh -= h * done.discharge_mw / store.discharge_efficiency
            kept_mwh = np.diff(done.level_mwh, prepend=record.storage[name]) - added_mwh
            capacity_mwh = _or_highest(store.capacity_mwh, file, horizon)
            accounts[name] = _counted(
                reading, done.level_mwh, added_mwh + inflow_mwh, capacity_mwh
            ) or _by_steps(reading, done.level_mwh - added_mwh, kept_mwh, inflow_mwh)
    return replace(plan, initial=record.model_copy(update={"accounts": accounts}))


def _counted(
    reading: Reading, levels_mwh: Floats, changes_mwh: Floats, capacity_mwh: Floats
) -> StoreAccount | None:
    """Earlier builds followed a measurement by the powers and the whole inflow. A plan has counted
    it from the period that ends at just that level."""
    level_mwh = reading.level_mwh
    for period in range(reading.period, len(levels_mwh)) if reading.period >= 0 else ():
        after_mwh = level_mwh + changes_mwh[period]
        if abs(after_mwh - levels_mwh[period]) <= _ROUNDING_MWH:
            counted = reading.model_copy(update={"counted_from": period})
            return StoreAccount(readings=[counted], openings_mwh={period: level_mwh})
        level_mwh = float(np.clip(after_mwh, 0, max(capacity_mwh[period], level_mwh)))
    return None


def _by_steps(
    reading: Reading, idle_mwh: Floats, kept_mwh: Floats, inflow_mwh: Floats
) -> StoreAccount:
    """Failing that, it has a step wherever no inflow explains what a period has kept."""
    steps = np.flatnonzero(abs(kept_mwh - kept_mwh.clip(0, inflow_mwh)) > _ROUNDING_MWH)
    began_mwh = (idle_mwh - inflow_mwh).clip(min=0).tolist()
    return StoreAccount(
        openings_mwh={p: began_mwh[p] for p in steps.tolist() if p >= reading.period}
    )


def _stated_reading(area: str, name: str, file: AreaFile, brief: Brief) -> Reading | None:
    if name not in file.storage or not (measured := file.storage[name].measured):
        return None
    period = measured_period(f"areas/{area}.json", name, file, brief)
    return (
        Reading(period=period, level_mwh=measured.level_mwh)
        if period <= brief.from_period
        else None
    )


def _or_highest(series: Floats, file: AreaFile, brief: Brief) -> Floats:
    """A limit over the horizon. For past periods that the file lacks, its highest stands in."""
    if not brief.start_unix_ms:
        return series
    index, found = Timeline.of(file.start, file.time_periods, brief).locate()
    return np.where(found, series[index], series.max())
