"""Bringing a run's record up to what has really happened, for the built-in format and for PyPSA.

unit_account.py and store_account.py have the rules. This gives them each format's data, and hands
their results to its model.
"""

from collections.abc import Callable, Collection, Mapping
from copy import deepcopy
from dataclasses import dataclass, replace
from typing import Protocol, runtime_checkable

import numpy as np

from tieline.area.model import unit_account
from tieline.area.model.gap_rules import Limits
from tieline.area.model.plan import Initial, Plan, Reading, StoreAccount, UnitAccount, UnitPlan
from tieline.area.model.store_account import Ledger, ledgers
from tieline.area.model.unit_account import Planned, State
from tieline.common.arrays import Floats
from tieline.common.pypsa_plans import REAL_STATE
from tieline.common.solver_interface import GAP
from tieline.study import AreaFile, InputError, OwnFile
from tieline.study.area_file import ThermalGenerator
from tieline.study.events import Events
from tieline.study.outages import periods_out
from tieline.study.timeline import Timeline
from tieline.study.times import hours, unix_ms
from tieline.v1.border_pb2 import Brief

_ROUNDING_MWH = 0.01


@dataclass(frozen=True)
class OwnUnit:
    limits: Limits
    states: list[State]  # as planned, at the ends of the last periods before the open ones
    is_new: bool  # No plan has had it, so its one state is its file's.


@dataclass(frozen=True)
class OwnStore:
    series: str
    levels_mwh: Floats  # likewise
    capacity_mwh: float
    # The change of level had it been out, so many periods before the open ones, unless it was idle.
    idle_mwh: Callable[[int], float | None]


@runtime_checkable
class HasPlant(Protocol):
    """An own solver whose units and stores can be measured."""

    def unit(self, name: str) -> OwnUnit | None: ...
    def states_of_absent(self, name: str) -> list[State]: ...
    def store(self, name: str) -> OwnStore | None: ...


def with_open_accounts(base: Plan, events: Events) -> Plan:
    """A roll keeps the periods that it drops only for the units that have an account."""
    names = {*events.units, *events.outages}
    if not (base.initial and (names := names & base.initial.thermal.keys())):
        return base
    units = dict.fromkeys(sorted(names), UnitAccount()) | base.initial.units
    return replace(base, initial=base.initial.model_copy(update={"units": units}))


def with_day(record: Initial, events: Events, brief: Brief) -> Initial:
    """Without times, a run from period 0 begins another day."""
    if brief.start_unix_ms or brief.from_period or not (events.units or events.stores):
        return record
    return record.model_copy(update={"day_began_after": brief.base_version})


def with_units(
    file: AreaFile, brief: Brief, record: Initial, base: Plan | None, planned: Collection[str]
) -> Initial:
    """`planned` names the units whose state in the record is not just their file's."""
    events, first = file.events, brief.from_period
    names = {*events.units, *events.outages, *record.units} & file.thermal_generators.keys()
    accounts = {
        name: unit_account.left_out(account, first)
        for name, account in record.units.items()
        if name not in names
    }
    states, off = dict(record.thermal), UnitPlan.off(brief.periods)
    for name in sorted(names):
        account, unit = record.units.get(name, UnitAccount()), file.thermal_generators[name]
        rows = base.thermal.get(name, off) if base else off
        if name not in planned:  # Its file may have changed.
            account = account.model_copy(update={"earlier": []})
        past = Planned.of(record.thermal[name], account, rows, first)
        known = _unit(name, events, brief, record, limits_of(unit), past)
        if name not in planned and not account.reading:
            account = unit_account.opened(known, is_first_run=not brief.base_version)
        states[name] = past.after(-1, 0).recorded()
        if continued := unit_account.continued(account, known, first):
            accounts[name] = continued
    return _with_openings(record.model_copy(update={"thermal": states}), accounts, first)


def _unit(
    name: str, events: Events, brief: Brief, record: Initial, limits: Limits, past: Planned
) -> unit_account.Unit:
    measured = events.placed(events.units.get(name), brief, record.day_began_after)
    # Facts count a horizon back, and as much further as the account has kept the unit's plans.
    reach = max(brief.periods, -past.first - 1)
    kept = range(-reach * record.carried, brief.from_period)
    out = periods_out(events.outages.get(name, ()), events.file_start, brief, kept)
    recent = [each for each in measured if each.period >= -reach]
    gaps = {period for period in kept for begins, stop in record.gaps if begins <= period < stop}
    if record.reach_mw or record.series.get(GAP, [0])[-1]:  # That of a whole day is not in `gaps`.
        gaps.add(-1)
    return unit_account.Unit(limits, past, recent, out, gaps)


def _with_openings(record: Initial, accounts: dict[str, UnitAccount], first: int) -> Initial:
    """The state before period 0 is the true one. A unit whose state is known has no reach."""
    states = {name: each.openings[0] for name, each in accounts.items() if 0 in each.openings}
    states = {name: state for name, state in states.items() if name in record.thermal}
    is_known = {name for name, each in accounts.items() if first in each.openings}
    reach_mw = {name: mw for name, mw in record.reach_mw.items() if name not in is_known}
    entries = {"units": accounts, "thermal": record.thermal | states, "reach_mw": reach_mw}
    return record.model_copy(update=entries)


def limits_of(unit: ThermalGenerator) -> Limits:
    low, up, down = unit.power_output_minimum, unit.ramp_up_limit, unit.ramp_down_limit
    start, stop = min(unit.ramp_startup_limit, low + up), min(unit.ramp_shutdown_limit, low + down)
    times = unit.time_up_minimum, unit.time_down_minimum
    return Limits(low, unit.power_output_maximum, up, down, start, stop, *times)


def real_states(record: Initial, base: Plan | None, brief: Brief) -> dict[str, State]:
    """As the first open period begins, for the built-in units whose plans do not lead there."""
    states, first, off = {}, brief.from_period, UnitPlan.off(brief.periods)
    for name, account in record.units.items():
        if first in account.openings:
            states[name] = State.of(account.openings[first])
        elif name in record.thermal and any(0 <= period < first for period in account.openings):
            rows = base.thermal.get(name, off) if base else off
            states[name] = Planned.of(record.thermal[name], account, rows, first).ends[-1]
    return states


def in_real_state(
    file: AreaFile | OwnFile, record: Initial, base: Plan | None, brief: Brief
) -> AreaFile | OwnFile:
    """A working copy of a placed file, whose model begins where the record says."""
    if isinstance(file, OwnFile):
        return _told_real_state(file, record, brief.from_period)
    return _in_real_states(file, real_states(record, base, brief), brief.from_period)


def _in_real_states(file: AreaFile, states: Mapping[str, State], first: int) -> AreaFile:
    """A working copy in which each of these units has had its status since before period 0.

    Its time on or off before that is negative if it really switched in a kept period.
    """
    units = dict(file.thermal_generators)
    for name in states.keys() & units.keys():
        unit, (on, held, mw, reserve_mw) = units[name], states[name]
        if first == 0 and on and unit.power_output_maximum == 0:  # It trips, as in rolling.py.
            on, held = False, 0
        lowest = unit.power_output_minimum - unit.ramp_up_limit
        highest = unit.power_output_maximum + unit.ramp_down_limit
        conditions = {
            "unit_on_t0": on,
            "time_up_t0": (held - first) * on,
            "time_down_t0": (held - first) * (not on),
            "power_output_t0": min(max(mw, lowest), highest) * on,
            "reserve_t0": reserve_mw * on,
            "must_run": unit.must_run and (first > 0 or unit.power_output_maximum > 0),
        }
        units[name] = unit.model_copy(update=conditions)
    return file.model_copy(update={"thermal_generators": units}) if states else file


def with_readings(file: AreaFile, brief: Brief, record: Initial, base: Plan | None) -> Initial:
    """Bring the stores up to the first open period. The file has not been placed in time."""
    events, first = file.events, brief.from_period
    accounts, levels_mwh = {}, dict(record.storage)
    for name, ledger in ledgers(record, base, brief.periods).items():
        measured, idle, capacity_mwh = [], {}, np.full(brief.periods, np.inf)
        if store := file.storage.get(name):
            measured = events.placed(events.stores.get(name), brief, record.day_began_after)
            capacity_mwh = _in_time(store.capacity_mwh, file, brief, 0, store.capacity_mwh.max())
            if out := _out(name, events, brief, ledger) & {*ledger.busy}:
                inflow_mw = [
                    _in_time(store.inflow_mw, file, brief, -n, 0) for n in (0, brief.periods)
                ]
                idle = {t: hours(brief) * float(inflow_mw[t < 0][t]) for t in out}
        accounts[name] = ledger.continued(first, measured, idle, capacity_mwh)
        if record.carried and 0 in accounts[name].openings_mwh:
            levels_mwh[name] = accounts[name].openings_mwh[0]
    return record.model_copy(update={"accounts": accounts, "storage": levels_mwh})


def _out(name: str, events: Events, brief: Brief, ledger: Ledger) -> set[int]:
    kept = range(ledger.known_from, brief.from_period)
    return periods_out(events.outages.get(name, ()), events.file_start, brief, kept)


def _in_time(series: Floats, file: AreaFile, brief: Brief, shift: int, unknown: float) -> Floats:
    """Over a horizon that begins so many periods later. The file may lack some past periods."""
    if not brief.start_unix_ms:
        return series
    horizon = deepcopy(brief)
    horizon.start_unix_ms += shift * brief.period_ms
    index, found = Timeline.of(file.start, file.time_periods, horizon).locate()
    return np.where(found, series[index], unknown if np.ptp(series) else series[0])


def check_levels_stated(area: str, events: Events, brief: Brief, base: Plan) -> None:
    """A plan without accounts does not say where it has counted a measurement, nor how its levels
    changed before its horizon. Only a measurement that needs neither can tell a level then."""
    has_past = bool(brief.from_period or (brief.start_unix_ms and base.start))
    if not has_past or (base.initial and base.initial.accounts):
        return
    shift = (brief.start_unix_ms - unix_ms(base.start)) // brief.period_ms if base.start else 0
    if not (shift or brief.from_period or (base.initial and base.initial.carried)):
        return
    for name in sorted(base.storage):
        measured = events.placed(events.stores.get(name), brief, 0)
        due = [m.period for m in measured if m.period <= brief.from_period and not m.withdrawn]
        counted = events.unstated.from_period if name in events.unstated.stores else -1
        is_told = due and (due[-1] == brief.from_period or due[-1] + shift > counted)
        if (due or counted >= 0) and not is_told:
            reason = (
                "must give a recent level, since the plan in force is from an earlier release, "
                "which kept no account of it: measure it as the run's first open period begins"
            )
            raise InputError(f"areas/{area}.json", f"storage.{name}.measured", reason)


def accounts_after_a_gap(
    plan: Plan, file: AreaFile, brief: Brief, gap: int
) -> dict[str, StoreAccount]:
    """Each store's last level counts as a reading, which a later one overrules."""
    assert plan.initial
    horizon = deepcopy(brief)
    horizon.start_unix_ms, horizon.from_period = unix_ms(plan.start), brief.periods
    record = with_readings(file, horizon, plan.initial, plan)
    return {
        name: StoreAccount(
            readings=[Reading(period=-gap, level_mwh=float(ledger.openings_mwh[-1]))],
            earlier_changes_mwh=[0.0] * gap,
        )
        for name, ledger in ledgers(record, plan, brief.periods).items()
    }


def with_own_plant(
    events: Events, plant: object, brief: Brief, record: Initial, base: Plan | None
) -> Initial:
    """The same as `with_units` and `with_readings`, for an own solver."""
    assert isinstance(plant, HasPlant)
    first, units, stores = brief.from_period, {}, {}
    for name in sorted({*events.units, *events.outages, *record.units}):
        account = record.units.get(name, UnitAccount())
        if own := plant.unit(name):
            past = Planned.of_own(account, own.states, first)
            unit = _unit(name, events, brief, record, own.limits, past)
            was_left_out = bool(account.remembered)
            if own.is_new and name not in record.units:
                account = unit_account.opened(unit, is_first_run=not brief.base_version)
            if continued := unit_account.continued(account, unit, first):
                units[name] = continued.model_copy(update={"earlier": []})
                if was_left_out:  # Another run may have to count its facts again.
                    units[name] = unit_account.remembering(units[name], past)
        elif states := plant.states_of_absent(name):
            # Its series go on from its kept plan, so even this run's opening is not counted.
            pending = unit_account.left_out(account, first - 1)
            units[name] = unit_account.remembering(pending, Planned.of_own(account, states, first))
    for name in sorted({*events.stores, *events.outages, *map(_store_of, record.accounts)}):
        if store := plant.store(name):
            known = record.accounts.get(store.series) or _opened(store.levels_mwh, first)
            alone = record.model_copy(update={"accounts": {store.series: known}})
            ledger = Ledger(store.series, alone, base, brief.periods)
            changes = {t: store.idle_mwh(first - t) for t in _out(name, events, brief, ledger)}
            idle = {period: mwh for period, mwh in changes.items() if mwh is not None}
            measured = events.placed(events.stores.get(name), brief, record.day_began_after)
            after = ledger.continued(first, measured, idle, np.full(1, store.capacity_mwh))
            if after.openings_mwh or after.readings or after.idled:
                stores[store.series] = after
    return _with_openings(record.model_copy(update={"accounts": stores}), units, first)


def _store_of(series: str) -> str:
    """The name by which a PyPSA level's store is always found."""
    return series.rpartition("/")[0].removeprefix("storage_units/")


def _opened(levels_mwh: Floats, first: int) -> StoreAccount:
    """The account of a store that has followed its plans, whose levels lead up to `first`."""
    begins = first + 1 - len(levels_mwh)
    earlier_mwh = levels_mwh[: max(-begins, 0) + 1]
    return StoreAccount(
        earlier_changes_mwh=np.diff(earlier_mwh).tolist(),
        earlier_levels_mwh=earlier_mwh[1:].tolist(),
        planned=Reading(period=begins, level_mwh=float(levels_mwh[0])),
    )


def _told_real_state(file: OwnFile, record: Initial, first: int) -> OwnFile:
    """A working copy, in which the solver finds what differs from its plans."""
    if not (record.units or record.accounts) or file.solver != "pypsa":
        return file
    openings = {name: each.openings.get(first) for name, each in record.units.items()}
    state = {
        "units": {name: each and each.model_dump() for name, each in openings.items()},
        "levels": {
            series: account.openings_mwh[first]
            for series, account in record.accounts.items()
            if first in account.openings_mwh
        },
    }
    return replace(file, document=file.document | {REAL_STATE: state})


def as_it_began(
    record: Initial, made: Plan, file: AreaFile | OwnFile, brief: Brief, *, stored: bool
) -> Initial:
    """With the states from which a finished plan says that it began, in place of the record's."""
    began, first = made.initial, brief.from_period
    if stored and isinstance(file, AreaFile) and not (began and began.accounts):
        record = _with_steps(record, made, file, brief)
    if not began:
        return record
    units = {name: each for name, each in began.units.items() if each.openings}
    stores = {name: each for name, each in began.accounts.items() if first in each.openings_mwh}
    levels_mwh = {
        name: mwh for name, mwh in began.storage.items() if name in stores and record.carried
    }
    entries = {"accounts": record.accounts | stores, "storage": record.storage | levels_mwh}
    return _with_openings(record.model_copy(update=entries), record.units | units, first)


def _with_steps(record: Initial, plan: Plan, file: AreaFile, brief: Brief) -> Initial:
    """To read a stored plan without accounts, on the placed file that it was made from: a store
    whose first open period does not follow from the one before had been measured."""
    first, accounts, h = brief.from_period, dict(record.accounts), hours(brief)
    for name in plan.storage.keys() & file.storage.keys():
        store, (charge_mw, discharge_mw, _, level_mwh) = file.storage[name], plan.storage[name]
        added_mw = charge_mw * store.charge_efficiency - discharge_mw / store.discharge_efficiency
        most_mwh = float(level_mwh[first] - h * added_mw[first])
        least_mwh = max(most_mwh - h * float(store.inflow_mw[first]), 0)
        before_mwh = level_mwh[first - 1] if first else record.storage[name]
        if not least_mwh - _ROUNDING_MWH <= before_mwh <= most_mwh + _ROUNDING_MWH:
            reading = Reading(period=first, level_mwh=least_mwh, counted_from=first)
            accounts[name] = StoreAccount(readings=[reading], openings_mwh={first: least_mwh})
    return record.model_copy(update={"accounts": accounts})


def with_rolled_accounts(rolled: Initial, base: Plan, shift: int, periods: int) -> Initial:
    """Completes the record of a roll with the units' accounts and the states that those lead to,
    and with the accounts of an own solver's stores."""
    record = base.initial
    assert record
    units, states = {}, {}
    for name, account in record.units.items():
        ends: list[State] = []
        if name in record.thermal and not base.series:
            rows = base.thermal.get(name, UnitPlan.off(periods))
            ends = Planned.of(record.thermal[name], account, rows, shift).ends
            states[name] = account.openings.get(shift) or ends[-1].recorded()
        units[name] = unit_account.later(account, shift, ends, periods)
    own = (name for name in record.accounts if name in base.series)
    stores = {name: Ledger(name, record, base, periods).rolled(shift) for name in own}
    entries = {"thermal": rolled.thermal | states, "accounts": rolled.accounts | stores}
    return rolled.model_copy(update=entries | {"units": units})


def with_accounts_across_a_gap(after: Initial, left: Initial, gap: int, periods: int) -> Initial:
    """The same for the record after a gap. `left` is that with which the gap began."""
    units = {name: unit_account.later(each, gap, [], periods) for name, each in left.units.items()}
    stores = {}
    for name in (name for name in left.accounts if name in left.series and gap <= periods):
        stores[name] = Ledger(name, left, None, periods).rolled(gap)
    return after.model_copy(update={"units": units, "accounts": after.accounts | stores})
