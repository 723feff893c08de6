"""The one account of a store's energy, from version to version.

Published periods are never rewritten, so a measurement shows as a step between the last kept level
and the opening level of the first open period. So does an outage in kept periods. Each plan records
those steps, and the facts behind them. One that is on record is not counted again, and stays
counted whatever later files say. One that is not is followed forward by the published changes of
level, which include the spill.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace

import numpy as np

from tieline.area.model.plan import IDLE_MW, Idled, Initial, Plan, Reading, StoreAccount
from tieline.common.arrays import Floats
from tieline.study.events import Placed
from tieline.study.measurements import LevelMeasurement


class Ledger:
    """One store's levels over a plan's horizon. While the plan lacks it, it keeps its level.

    A PyPSA store has the name of its level's series.
    """

    def __init__(self, name: str, record: Initial, plan: Plan | None, periods: int) -> None:
        done = plan.storage.get(name) if plan else None
        has_rested = record.carried and not (done or record.series)
        new = StoreAccount(earlier_changes_mwh=[0.0] * periods * has_rested)
        self.account = account = record.accounts.get(name, new)
        self.busy = [*account.earlier_busy]  # the periods in which it was to charge or discharge
        origin_mwh = record.storage.get(name)
        if origin_mwh is None and account.planned:
            origin_mwh = record.series.get(name, [account.planned.level_mwh])[-1]
        if done:
            self.ends_mwh = done.level_mwh
            self.busy += np.flatnonzero(done.charge_mw + done.discharge_mw > IDLE_MW).tolist()
        elif plan and name in plan.series:
            self.ends_mwh = plan.series[name]
        else:
            self.ends_mwh = np.full(periods, float(origin_mwh or 0))
            for period, level_mwh in sorted(account.openings_mwh.items()):
                self.ends_mwh[period:] = level_mwh
        # As each period begins, and as the horizon ends.
        origin_mwh = self.ends_mwh[0] if origin_mwh is None else origin_mwh
        self.openings_mwh = np.append(origin_mwh, self.ends_mwh)
        self._origin_mwh = float(origin_mwh)
        for period, level_mwh in account.openings_mwh.items():
            self.openings_mwh[period] = level_mwh

    @property
    def known_from(self) -> int:
        """The first period whose change of level is known."""
        return -len(self.account.earlier_changes_mwh)

    def rolled(self, shift: int) -> StoreAccount:
        """The account as seen from a horizon that begins so many periods later."""
        account, periods = self.account, len(self.ends_mwh)
        changes_mwh = self.changes_mwh(shift)[-periods:]
        begins = shift - len(changes_mwh)
        dropped = sum(reading.period < shift for reading in account.readings)
        planned = None
        if account.planned:
            before = [r for r in account.readings if r.period < begins]
            capacity_mwh = np.inf if account.capacity_mwh is None else account.capacity_mwh
            level_mwh = self._followed(account.planned, before, account.idled, begins, capacity_mwh)
            planned = Reading(period=begins - shift, level_mwh=level_mwh)
        return StoreAccount(
            readings=[_earlier(r, shift) for r in account.readings[max(dropped - 1, 0) :]],
            openings_mwh={
                p - shift: x
                for p, x in account.openings_mwh.items()
                if p > shift or (p == shift and planned)
            },
            earlier_changes_mwh=changes_mwh.round(7).tolist(),
            earlier_levels_mwh=self._published_mwh(shift)[-periods:].tolist(),
            earlier_busy=[period - shift for period in self.busy if begins <= period < shift],
            idled={
                period - shift: Idled(change_mwh=x.change_mwh, counted_from=x.counted_from - shift)
                for period, x in account.idled.items()
                if period >= begins
            },
            planned=planned,
            capacity_mwh=account.capacity_mwh,
        )

    def continued(
        self,
        first: int,
        measured: Iterable[Placed],
        idle: Mapping[int, float],
        capacity_mwh: Floats,
    ) -> StoreAccount:
        """The account of a run that plans from period `first`. `idle` has the true change of level
        in each kept period in which an outage kept the store from its plan."""
        account = self.account
        openings_mwh = {p: mwh for p, mwh in account.openings_mwh.items() if p <= first}
        readings, is_withdrawn = self._readings(first, measured)
        idled = {t: Idled(change_mwh=mwh, counted_from=first) for t, mwh in idle.items()}
        idled |= {t: each for t, each in account.idled.items() if each.counted_from <= first}
        # The latest reading makes all earlier ones moot, in whatever order they came.
        due = max((period for period in readings if period <= first), default=None)
        is_new = due is not None and readings[due].counted_from is None
        planned = account.planned
        is_replanned = planned and openings_mwh != account.openings_mwh
        if is_new or is_withdrawn or is_replanned or idled != account.idled:
            earlier_mwh = sum(account.earlier_changes_mwh)
            planned = planned or Reading(
                period=self.known_from, level_mwh=self._origin_mwh - earlier_mwh
            )
            known = [] if due is None else [readings[due]]
            openings_mwh[first] = self._followed(planned, known, idled, first, capacity_mwh)
            if np.isfinite(most_mwh := float(capacity_mwh.max())):
                account = account.model_copy(update={"capacity_mwh": most_mwh})
            if is_new:
                assert due is not None
                readings[due] = readings[due].model_copy(update={"counted_from": first})
        entries = {"readings": [readings[p] for p in sorted(readings)], "idled": idled}
        return account.model_copy(
            update=entries | {"openings_mwh": openings_mwh, "planned": planned}
        )

    def changes_mwh(self, until: int) -> Floats:
        """What was planned in each known period before this one."""
        changes_mwh = self.ends_mwh[:until] - self.openings_mwh[:until]
        return np.append(self.account.earlier_changes_mwh, changes_mwh)

    def _published_mwh(self, until: int) -> Floats:
        """The level after each known period before this one, or 0 if none was published."""
        earlier_mwh = self.account.earlier_levels_mwh
        unpublished = np.zeros(-self.known_from - len(earlier_mwh))
        return np.concatenate([unpublished, earlier_mwh, self.ends_mwh[:until]])

    def _readings(self, first: int, measured: Iterable[Placed]) -> tuple[dict[int, Reading], bool]:
        """By period. Also says whether one that had been counted is withdrawn."""
        readings = {reading.period: _replanned(reading, first) for reading in self.account.readings}
        # A scenario's holds only for the periods that are kept of its run.
        undone = [
            p for p, r in readings.items() if r.of_scenario and r.counted_from in (None, first)
        ]
        readings = {period: each for period, each in readings.items() if period not in undone}
        is_withdrawn = bool(undone)
        for period, measurement, withdrawn, _, of_scenario in measured:
            assert isinstance(measurement, LevelMeasurement)
            is_known = period in readings and readings[period].level_mwh == measurement.level_mwh
            if withdrawn and is_known:
                is_withdrawn |= readings.pop(period).counted_from is not None
            elif not (withdrawn or is_known) and self.known_from <= period <= first:
                readings[period] = Reading(
                    period=period, level_mwh=measurement.level_mwh, of_scenario=of_scenario
                )
        return readings, is_withdrawn

    def _followed(
        self,
        planned: Reading,
        readings: list[Reading],
        idled: Mapping[int, Idled],
        until: int,
        capacity_mwh: Floats | float,
    ) -> float:
        """From the last of the readings, or else from the plans alone. The store stops at empty and
        at full. A level that was published for it does fit."""
        known = readings[-1] if readings and readings[-1].period >= planned.period else planned
        departs = known.period if known is not planned else min(idled, default=until)
        level_mwh, most_mwh = known.level_mwh, np.broadcast_to(capacity_mwh, self.ends_mwh.shape)
        changes_mwh = self.changes_mwh(len(self.ends_mwh))
        published_mwh = self._published_mwh(len(self.ends_mwh))
        for period in range(known.period, until):
            change_mwh = changes_mwh[period - self.known_from]
            change_mwh = idled[period].change_mwh if period in idled else change_mwh
            full_mwh = most_mwh[period] if period >= 0 else most_mwh.max()
            full_mwh = max(full_mwh, published_mwh[period - self.known_from])
            limits_mwh = min(level_mwh, 0), max(full_mwh, level_mwh)
            level_mwh += change_mwh
            level_mwh = np.clip(level_mwh, *limits_mwh) if period >= departs else level_mwh
        return float(level_mwh)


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
    """Those of the built-in stores."""
    names = dict.fromkeys([*record.storage, *(plan.storage if plan else ())])
    return {name: Ledger(name, record, plan, periods) for name in names}


def without_waiting_readings(plan: Plan) -> Plan:
    """Leave out those that the plan's levels and outputs do not follow from."""
    if not plan.initial:
        return plan
    accounts = {
        name: account.model_copy(
            update={"readings": [r for r in account.readings if r.counted_from is not None]}
        )
        for name, account in plan.initial.accounts.items()
    }
    units = {
        name: account.model_copy(update={"replaced": []})
        for name, account in plan.initial.units.items()
    }
    entries = {"accounts": accounts, "units": units}
    return replace(plan, initial=plan.initial.model_copy(update=entries))
