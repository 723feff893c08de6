"""A network's generators and stores, as area/model/real_state.py needs to know them."""

from functools import cache, partial

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import GlobalConstraint, NetworkFile, StorageUnit, Store
from tieline.adapter.pypsa.forced_inflow import forced_inflows_mw
from tieline.adapter.pypsa.gap import limits_of
from tieline.adapter.pypsa.history import History, stated_level, stated_state
from tieline.area.model.eras import Eras, StoreData, UnitData, Weights
from tieline.area.model.plant import Part
from tieline.area.model.replay import Step, StoreRules, UnitRules
from tieline.area.model.track import Leg, State, Track
from tieline.common.pypsa_plans import PLANNED, budget_key, counter_name, power_series


def own_unit(file: NetworkFile, area: Area, history: History, name: str, first: int) -> Part[State]:
    """For a run from period `first` of its horizon."""
    if (generator := file.generators.get(name)) is None:
        return _own_link(file, area, name, first)
    states = history.states(name, generator)
    return Part(UnitRules, states[-1], stated_state(generator), _track(states, first))


def _own_link(file: NetworkFile, area: Area, name: str, first: int) -> Part[State]:
    """It has no status, and no measurements, but it too returns from an outage by its ramps."""
    link = file.links[name]
    flows_mw = area.past.get(f"links/{name}/p", np.zeros(0)).tolist()
    stated = None if link.p_init is None else State(True, 1, link.p_init)
    states = [State(True, 1, mw) for mw in [*flows_mw[:1], *flows_mw]]
    states = states or [stated or State(True, 1)]
    return Part(UnitRules, states[-1], stated, _track(states, first))


def unit_data(file: NetworkFile, name: str, first: int) -> Eras[UnitData]:
    """The ramps of the first open period stand for all."""
    if (generator := file.generators.get(name)) is None:
        limits = limits_of(file.links[name])
        limits = limits._replace(start_mw=max(limits.up_mw, limits.minimum_mw))
        return Eras([first], [UnitData((), limits, has_status=False)])
    low_mw = float(generator.p_nom * generator.p_min_pu.min())
    high_mw = float(generator.p_nom * max(generator.p_max_pu.max(), 1))
    limits = limits_of(generator)._replace(minimum_mw=low_mw, maximum_mw=high_mw)
    if not generator.committable:  # It returns from an outage by its ramp.
        limits = limits._replace(start_mw=max(limits.up_mw, low_mw))
    uses = {
        key: (file.snapshot_hours * each.per_mwh(weight, generator.efficiency)).tolist()
        if (weight := file.weight(each, generator))
        else [0.0] * len(generator.efficiency)
        for key, each in _budgets(file).items()
    }
    budgets = [tuple(zip(uses, use, strict=True)) for use in zip(*uses.values(), strict=True)]
    data = (UnitData(each, limits, generator.committable) for each in budgets or [()])
    return Eras.of(enumerate(data, first))


def _budgets(file: NetworkFile) -> dict[str, GlobalConstraint]:
    return {budget_key(name, dict(each)): each for name, each in file.global_constraints.items()}


def _track(ends: list[State], first: int) -> Track[State]:
    """From its states as the last periods before `first` ended."""
    begins = first + 1 - len(ends)
    legs: list[Leg[State]] = [Leg(1, end.output_mw) for end in ends[1 : max(1 - begins, 0)]]
    return Track(begins, begins, ends[0], ends[0]).followed_by(legs)


def _store(file: NetworkFile, name: str) -> tuple[StorageUnit | Store, str, str]:
    """Also its name in plans, and that of its level."""
    if name in file.storage_units:
        return file.storage_units[name], f"storage_units/{name}", "state_of_charge"
    name = name if name in file.stores else name.removeprefix("stores/")
    return file.stores[name], f"stores/{name}", "e"


def store_data(file: NetworkFile, area: Area, name: str, first: int, since: int) -> Eras[StoreData]:
    store, hours = _store(file, name)[0], file.snapshot_hours
    weights = ((key, file.weight(each, store)) for key, each in _budgets(file).items())
    data = StoreData(
        None,
        float(store.range_mwh[1].max()),
        float(1 - (1 - store.standing_loss[0]) ** hours),
        _links(file, store),
        tuple((key, 0.0 if store.is_cyclic else weight) for key, weight in weights),
    )
    if isinstance(store, Store):
        return Eras([since], [data])
    stated_mw = np.array(area.file["storage_units"][name].get("inflow", 0), float, ndmin=1)
    places = np.arange(since - first, area.periods) + area.from_period
    inflows_mwh = (hours * stated_mw.take(places, mode="clip")).tolist()
    by_period = (
        data._replace(inflow_mwh=mwh) if place >= 0 or len(stated_mw) == 1 else data
        for place, mwh in zip(places.tolist(), inflows_mwh, strict=True)
    )
    return Eras.of(enumerate(by_period, since))


def own_store(
    file: NetworkFile, area: Area, history: History, name: str, first: int
) -> Part[float]:
    (store, item, level), hours = _store(file, name), file.snapshot_hours

    @cache
    def most_forced_mw() -> float:
        own = item.removeprefix("stores/")
        forced_mw = forced_inflows_mw(file, history, {own: np.ones(area.periods, bool)})
        return float(forced_mw[own].max(initial=0))

    def inflow_mwh(step: Step) -> float:
        if isinstance(store, Store):  # It takes only the inflow that its links cannot.
            return float(hours * np.clip(-step.mw, 0, most_forced_mw()))
        efficiencies = float(store.efficiency_store[0]), float(store.efficiency_dispatch[0])
        return step.inflow_mwh(hours, *efficiencies)

    levels_mwh = history.levels_mwh(f"{item}/{level}", store).tolist()
    is_free = store.is_cyclic and f"{item}/{level}" not in history.latest
    planned, cycle = (area.past.get(n, np.zeros(0)) for n in (PLANNED, counter_name("cycle", item)))
    if (
        store.is_cyclic
        and len(cycle) >= len(levels_mwh)
        and len(planned)
        and planned[-1] == len(levels_mwh)
    ):
        levels_mwh.insert(0, float(cycle[-len(levels_mwh)]))  # Its first plan began where it ended.
    begins, powers_mw = first + 1 - len(levels_mwh), np.zeros(len(levels_mwh))
    for series, sign in power_series(item).items():
        mw = area.past.get(series, np.zeros(0))[::-1][: len(powers_mw)]
        powers_mw[::-1][: len(mw)] += sign * mw
    legs = (Leg(1, levels_mwh[t], float(powers_mw[t])) for t in range(1, 1 - begins))
    known = Track(begins, begins, levels_mwh[0], levels_mwh[0]).followed_by(legs)
    stated = None if store.is_cyclic else stated_level(store)
    rules = partial(StoreRules, inflow_mwh=inflow_mwh)
    return Part(rules, levels_mwh[-1], stated, known, is_free=is_free)


def _links(file: NetworkFile, store: StorageUnit | Store) -> Weights:
    """On the grid, others make up for a link. Off it, the stores of its bus do, by their sizes."""
    if isinstance(store, StorageUnit) or store.bus in file.grid_buses():
        return ()
    all_mwh = sum(each.e_nom for each in file.stores.values() if each.bus == store.bus)
    mwh = file.snapshot_hours * store.e_nom / (all_mwh or 1)
    return tuple(
        (name, mwh * float(link.efficiency[0]) if link.bus1 == store.bus else -mwh)
        for name, link in file.links.items()
        if store.bus in (link.bus0, link.bus1)
    )
