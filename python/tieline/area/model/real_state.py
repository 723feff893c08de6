"""Bringing a run's record up to what has really happened, for the built-in format and for PyPSA.

Each unit and store is replayed, and the results are gathered in the plan's `initial`.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cache

from tieline.area.model import budgets
from tieline.area.model.as_recorded import with_first_openings
from tieline.area.model.built_in_plant import BuiltInPlant
from tieline.area.model.openings import store_track, unit_track
from tieline.area.model.plan import Initial, Plan, StoreAccount, UnitAccount, UnitState
from tieline.area.model.plant import Plant
from tieline.area.model.replay import (
    Missed,
    missed_by,
)
from tieline.area.model.starting_state import Before, Kind, Replayed, Run
from tieline.area.model.track import Past, S, State, Track, Tracks
from tieline.common.pypsa_plans import units_with_a_state
from tieline.study import AreaFile, OwnFile
from tieline.v1.border_pb2 import Brief

_BUDGET = "global_constraints/"  # begins the name of a budget's checkpoint, among the stores'


def replayed(
    file: AreaFile | OwnFile,
    own_solver: Callable[[], object],
    brief: Brief,
    record: Initial,
    base: Plan | None,
    before: Before,
) -> Initial:
    """Corrects a record that follows from the plans alone. The file has not been placed in time."""
    events, first, is_own = file.events, brief.from_period, isinstance(file, OwnFile)
    if isinstance(file, OwnFile) and file.solver != "pypsa":
        return record.model_copy(update={"units": {}, "accounts": {}, "past": None, "unspent": {}})
    if not (brief.start_unix_ms or record.past or events.tell_the_past):
        return record
    if events.tell_the_past and not (brief.start_unix_ms or first):  # Another day begins.
        record = record.model_copy(update={"day_began_after": brief.base_version})
    past, kept = record.past or Past(), record.with_openings(range(first))

    @cache
    def plant() -> Plant:
        found = own_solver() if isinstance(file, OwnFile) else BuiltInPlant(file, brief, kept, base)
        assert isinstance(found, Plant)
        return found

    if isinstance(file, OwnFile):
        named = {*events.units, *events.outages, *events.ended, *past.units.by_name}
        units, stores = units_with_a_state(file.document, named), file.level_series()
    else:
        units, stores = [*file.thermal_generators], {name: name for name in file.storage}
    run = Run(file, brief, kept, base, before)
    of_units = Kind(
        run, events.units, record.unit_openings, lambda n: plant().unit(n, first), unit_track
    )
    of_stores = Kind(
        run, events.stores, record.store_openings, lambda n: plant().store(n, first), store_track
    )
    unit_pasts = {name: of_units.replayed(name, name, past.units) for name in units}
    links = file.document.get("links", {}) if isinstance(file, OwnFile) else {}
    links_out = {name: out for name in links if (out := of_units.when_out(name, past.units))}
    store_pasts = {}
    for name, key in stores.items():
        own = plant().store(name, first).links if links_out else {}
        missed = [each for n in own.keys() & links_out for each in missed_by(*links_out[n], own[n])]
        store_pasts[key] = of_stores.replayed(name, key, past.stores, missed)
    # An own solver may have used the stores that the area had before it, and the other way round.
    waiting = {n: c for n, c in past.stores.by_name.items() if (n in record.storage) != is_own}
    unspent, settled = (
        _budgets(file, run, of_units, past) if isinstance(file, OwnFile) else ({}, {})
    )
    waiting = {n: each for n, each in waiting.items() if not n.startswith(_BUDGET)} | settled
    past = Past(
        _tracks(past.units, unit_pasts),
        _tracks(replace(past.stores, by_name=waiting), store_pasts),
    )
    # The state before period 0 includes its opening, so a built-in part that is left out keeps it.
    left = record.with_openings(range(first or not is_own))
    entries = {
        "past": past,
        "unspent": unspent,
        "units": _unit_accounts(left, kept, unit_pasts, first),
        "accounts": _store_accounts(left, kept, store_pasts, first),
    }
    return with_first_openings(record.model_copy(update=entries), first)


def _budgets(
    file: OwnFile, run: Run, units: Kind[State], past: Past
) -> tuple[dict[str, float], dict[str, Track[float]]]:
    """What each has left beyond its counters, and the checkpoints of those that have any."""
    missed: dict[str, list[Missed]] = {name: [] for name in file.budgets()}
    for unit in file.document.get("generators", {}) if missed else ():
        if out := units.when_out(unit, past.units):
            for name, per_mw in units.part(unit).budgets.items():
                missed[name] += missed_by(*out, per_mw)
    amounts, tracks = {}, dict[str, Track[float]]()
    for name, own in missed.items():
        if (earlier := past.stores.by_name.get(_BUDGET + name)) or own:
            begins = run.brief.from_period - file.first_period(run.brief)
            amounts[name], track = budgets.unspent(earlier, own, begins, run.before.bound)
            tracks |= {_BUDGET + name: track} if track.state else {}
    return amounts, tracks


def _tracks(before: Tracks[S], replayed: Mapping[str, Replayed[S]]) -> Tracks[S]:
    """A part that the file lacks waits, since its limits are not known."""
    by_name = {**before.by_name, **{name: each.track for name, each in replayed.items()}}
    inherited = {**before.inherited, **{name: each.inherited for name, each in replayed.items()}}
    return Tracks(
        {name: each for name, each in by_name.items() if each},
        {name: each for name, each in inherited.items() if each},
    )


def _unit_accounts(
    left: Initial, kept: Initial, replayed: Mapping[str, Replayed[State]], first: int
) -> dict[str, UnitAccount]:
    accounts = {name: UnitAccount(openings=each.openings) for name, each in left.units.items()}
    for name, (_, _, opening, measured_at, moot) in replayed.items():
        earlier = kept.units[name].openings if name in kept.units else {}
        openings = {t: state for t, state in earlier.items() if not (t and t in moot)}
        if opening is not None:
            openings = openings | {first: UnitState.of(opening)}
        accounts[name] = UnitAccount.model_construct(openings=openings, measured_at=measured_at)
    return {
        n: each for n, each in accounts.items() if each.openings or each.measured_at is not None
    }


def _store_accounts(
    left: Initial, kept: Initial, replayed: Mapping[str, Replayed[float]], first: int
) -> dict[str, StoreAccount]:
    """Every built-in store has one, by which a plan shows that its release kept accounts."""
    accounts = {
        name: StoreAccount(openings_mwh=left.store_openings(name)) for name in left.accounts
    }
    for name, (_, _, opening, measured_at, _) in replayed.items():
        openings = kept.store_openings(name) | ({} if opening is None else {first: opening})
        accounts[name] = StoreAccount(openings_mwh=openings, measured_at=measured_at)
    return {n: each for n, each in accounts.items() if n in left.storage or each != StoreAccount()}
