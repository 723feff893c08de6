"""Starting a model from the openings that a record has, whoever worked them out."""

from collections.abc import Mapping
from dataclasses import replace

from tieline.area.model.openings import unit_state
from tieline.area.model.plan import Initial, Plan, StoreAccount
from tieline.area.model.track import State, Tracks
from tieline.common.pypsa_plans import LAPSE, REAL_STATE
from tieline.study import AreaFile, OwnFile
from tieline.study.times import hours
from tieline.v1.border_pb2 import Brief

_ROUNDING_MWH = 0.01


def real_states(record: Initial, base: Plan | None, brief: Brief) -> dict[str, State]:
    """As the first open period begins, for the built-in units whose plans do not lead there."""
    names = (name for name, each in record.units.items() if each.openings)
    return {name: unit_state(name, record, base, brief.from_period) for name in names}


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


def told_lapse(file: AreaFile | OwnFile, record: Initial, first: int) -> AreaFile | OwnFile:
    """A first plan has no series for its kept periods, from which PyPSA's solver could count."""
    begins = next((begins for begins, stop in record.gaps if stop == first), first)
    if not (isinstance(file, OwnFile) and file.solver == "pypsa") or record.carried:
        return file
    return replace(file, document=file.document | {LAPSE: first - begins})


def _told_real_state(file: OwnFile, record: Initial, first: int) -> OwnFile:
    """A working copy, in which the solver finds what differs from its plans."""
    if file.solver != "pypsa":
        return file
    tracks = record.past.units if record.past else Tracks()
    # The solver must not take a step in a unit's counters for an earlier release's miscount.
    units: dict[str, object] = dict.fromkeys(
        [*record.units, *tracks.inherited, *(n for n, t in tracks.by_name.items() if t.has_steps)]
    )
    for name, account in record.units.items():
        if state := account.openings.get(first):
            units[name] = state.model_dump() | {"gap": record.unmeasured_periods(name, first)}
    levels = {
        series: account.openings_mwh[first]
        for series, account in record.accounts.items()
        if first in account.openings_mwh
    }
    told = {"units": units, "levels": levels, "unspent": record.unspent}
    return (
        replace(file, document=file.document | {REAL_STATE: told}) if any(told.values()) else file
    )


def as_it_began(
    record: Initial, made: Plan, file: AreaFile | OwnFile, brief: Brief, *, stored: bool
) -> Initial:
    """With the states from which a finished plan says that it began, in place of the record's."""
    if began := made.initial:
        began = began.with_openings(range(brief.from_period + 1))
        accounts = dict.fromkeys(record.storage, StoreAccount()) | began.accounts
        # The base plan's own opening of period 0 may have been withdrawn since.
        units = {n: each for n, each in began.thermal.items() if 0 in record.unit_openings(n)}
        levels = {n: mwh for n, mwh in began.storage.items() if 0 in record.store_openings(n)}
        entries = {
            "units": began.units,
            "accounts": accounts,
            "past": began.past,
            "unspent": began.unspent,
            "unplanned_until_unix_ms": began.unplanned_until_unix_ms,
        }
        states = {"thermal": record.thermal | units, "storage": record.storage | levels}
        record = with_first_openings(record.model_copy(update=entries | states), brief.from_period)
    if stored and isinstance(file, AreaFile) and not (made.initial and made.initial.accounts):
        record = _with_steps(record, made, file, brief)
    return record


def with_first_openings(record: Initial, first: int) -> Initial:
    """The state before period 0 is the true one. A gap's rules no longer lead from the plans'."""
    units = {n: each.openings[0] for n, each in record.units.items() if 0 in each.openings}
    levels = {
        n: each.openings_mwh[0] for n, each in record.accounts.items() if 0 in each.openings_mwh
    }
    entries = {
        "thermal": {name: units.get(name, state) for name, state in record.thermal.items()},
        "storage": {
            name: levels.get(name, mwh) if record.carried else mwh
            for name, mwh in record.storage.items()
        },
        "reach_mw": {
            n: mw for n, mw in record.reach_mw.items() if first not in record.unit_openings(n)
        },
    }
    return record.model_copy(update=entries)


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
            accounts[name] = StoreAccount(openings_mwh={first: least_mwh}, measured_at=first)
    return record.model_copy(update={"accounts": accounts})
