"""Bringing a run's record up to what has really happened, for the built-in format and for PyPSA.

Each unit and store is replayed, and the results are gathered in the plan's `initial`.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import replace
from functools import cache

from tieline.area.model import budgets
from tieline.area.model.as_recorded import with_first_openings
from tieline.area.model.budgets import Saving
from tieline.area.model.built_in_plant import BuiltInPlant
from tieline.area.model.eras import LEFT_OUT, Eras, StoreData, UnitData
from tieline.area.model.openings import store_track, unit_track
from tieline.area.model.plan import Initial, Plan, StoreAccount, UnitAccount, UnitState
from tieline.area.model.plant import Plant
from tieline.area.model.replay import Missed, missed_by, outages_of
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

    def unit_data(name: str, since: int) -> Eras[UnitData]:
        return plant().unit_data(name, first, since)

    def store_data(name: str, since: int) -> Eras[StoreData]:
        return plant().store_data(name, first, since)

    links: Iterable[str] = ()
    if isinstance(file, OwnFile):
        named = {*events.units, *events.outages, *events.ended, *past.units.by_name}
        if file.budgets():  # A later file must know which of them these counted for nothing.
            named |= {*file.document.get("generators", ())}
        units, stores = units_with_a_state(file.document, named), file.level_series()
        links = file.document.get("links", {}).keys() & {*events.outages, *events.ended}
    else:
        units, stores = [*file.thermal_generators], {name: name for name in file.storage}
    run = Run(file, brief, kept, base, before)
    of_units = Kind(
        run,
        events.units,
        record.unit_openings,
        lambda name: plant().unit(name, first),
        unit_data,
        unit_track,
    )
    of_stores = Kind(
        run,
        events.stores,
        record.store_openings,
        lambda name: plant().store(name, first),
        store_data,
        store_track,
    )
    unit_pasts = {name: of_units.replayed(name, name, past.units) for name in units}
    links_out = {name: of_units.so_far(name, name, past.units) for name in sorted(links)}
    store_pasts, missed = {}, {key: list[Missed]() for key in stores.values()}
    for name, key in stores.items():
        for link, (track, facts) in links_out.items():
            eras = of_stores.eras(name, key, past.stores)
            missed[key] += missed_by(link, track, facts.outages, eras)
        store_pasts[key] = of_stores.replayed(name, key, past.stores, missed[key])

    def savings(begins: int, *, in_scenario: bool) -> list[Saving]:
        return [
            *_saved_by_units(of_units, past.units, unit_pasts, in_scenario=in_scenario),
            *_saved_by_stores(
                of_stores, past.stores, stores, store_pasts, missed, begins, in_scenario=in_scenario
            ),
        ]

    unspent, settled = _budgets(run, past.stores, savings)
    # An own solver may have used the stores that the area had before it, and the other way round.
    waiting = {n: c for n, c in past.stores.by_name.items() if (n in record.storage) != is_own}
    waiting = {n: each for n, each in waiting.items() if not n.startswith(_BUDGET)} | settled
    left_out = {
        name: Eras([first], [LEFT_OUT]) for name in past.units.eras if name not in unit_pasts
    }
    past = Past(
        _tracks(past.units.with_eras_of(Tracks(eras=left_out), first), unit_pasts),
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
    run: Run, stores: Tracks[float], savings: Callable[..., list[Saving]]
) -> tuple[dict[str, float], dict[str, Track[float]]]:
    """What each has left beyond its counters, and the checkpoints of those that have any."""
    if not (isinstance(file := run.file, OwnFile) and (keys := file.budgets())):
        return {}, {}
    first = run.brief.from_period
    begins = first - file.first_period(run.brief)
    settled = {key: each for key in keys.values() if (each := stores.by_name.get(_BUDGET + key))}
    whole = budgets.unspent(settled, savings(begins, in_scenario=True), begins, first)
    if (bound := run.before.bound) is not None:
        settled = budgets.unspent(settled, savings(begins, in_scenario=False), begins, bound)
    return (
        {name: whole[key].state for name, key in keys.items() if key in whole and whole[key].state},
        {_BUDGET + key: each for key, each in settled.items()},
    )


def _saved_by_units(
    units: Kind[State], tracks: Tracks[State], present: Collection[str], *, in_scenario: bool
) -> Iterator[Saving]:
    for key in dict.fromkeys([*present, *tracks.by_name]):
        name = key if key in present else None
        eras = units.eras(name, key, tracks) if name else tracks.eras.get(key)
        if eras and budgets.is_counted(eras):
            track, facts = units.so_far(name, key, tracks, in_scenario=in_scenario)
            yield from budgets.saved_by_unit(track, replace(facts, outages=outages_of(facts)), eras)


def _saved_by_stores(
    stores: Kind[float],
    tracks: Tracks[float],
    keys: Mapping[str, str],
    replayed: Mapping[str, Replayed[float]],
    missed: Mapping[str, list[Missed]],
    begins: int,
    *,
    in_scenario: bool,
) -> Iterator[Saving]:
    for key, name in (dict.fromkeys(tracks.by_name) | {k: n for n, k in keys.items()}).items():
        eras = stores.eras(name, key, tracks) if name else tracks.eras.get(key)
        if eras and budgets.is_counted(eras):
            track, facts = stores.so_far(name, key, tracks, in_scenario=in_scenario)
            opening = began = None
            if name:
                facts, rules = replace(facts, missed=missed[key]), stores.part(name).rules(eras)
                opening = replayed[key].opening
                began = budgets.level_as_budgets_began(begins, track, facts, rules)
            yield from budgets.saved_by_store(track, opening, eras, began)


def _tracks(before: Tracks[S], replayed: Mapping[str, Replayed[S]]) -> Tracks[S]:
    """A part that the file lacks waits."""
    by_name = {**before.by_name, **{name: each.track for name, each in replayed.items()}}
    inherited = {**before.inherited, **{name: each.inherited for name, each in replayed.items()}}
    return Tracks(
        {name: each for name, each in by_name.items() if each},
        {name: each for name, each in inherited.items() if each},
        {**before.eras, **{name: each.eras for name, each in replayed.items()}},
    )


def _unit_accounts(
    left: Initial, kept: Initial, replayed: Mapping[str, Replayed[State]], first: int
) -> dict[str, UnitAccount]:
    accounts = {name: UnitAccount(openings=each.openings) for name, each in left.units.items()}
    for name, (*_, opening, measured_at, moot) in replayed.items():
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
    for name, (*_, opening, measured_at, _) in replayed.items():
        openings = kept.store_openings(name) | ({} if opening is None else {first: opening})
        accounts[name] = StoreAccount(openings_mwh=openings, measured_at=measured_at)
    return {n: each for n, each in accounts.items() if n in left.storage or each != StoreAccount()}
