"""A network's generators and stores, as area/model/real_state.py needs to know them."""

from functools import cache

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import NetworkFile, StorageUnit, Store
from tieline.adapter.pypsa.forced_inflow import forced_inflows_mw
from tieline.adapter.pypsa.gap import limits_of
from tieline.adapter.pypsa.history import History
from tieline.area.model.plan import IDLE_MW
from tieline.area.model.real_state import OwnStore, OwnUnit
from tieline.area.model.unit_account import State


def own_unit(file: NetworkFile, area: Area, history: History, name: str) -> OwnUnit | None:
    """The first open period's ramps stand for those of the past."""
    if (generator := file.generators.get(name)) is None:
        return _own_link(file, area, name)
    low_mw = float(generator.p_nom * generator.p_min_pu.min())
    high_mw = float(generator.p_nom * max(generator.p_max_pu.max(), 1))
    limits = limits_of(generator)._replace(minimum_mw=low_mw, maximum_mw=high_mw)
    if not generator.committable:  # It returns from an outage by its ramp.
        limits = limits._replace(start_mw=max(limits.up_mw, low_mw))
    is_new = f"generators/{name}/p" not in history.latest
    return OwnUnit(limits, history.states(name, generator), is_new)


def _own_link(file: NetworkFile, area: Area, name: str) -> OwnUnit | None:
    """It has no status, and no measurements, but it too returns from an outage by its ramps."""
    flows_mw = area.past.get(f"links/{name}/p", np.zeros(0)).tolist()
    if name not in file.links or not flows_mw:
        return None
    limits = limits_of(file.links[name])
    limits = limits._replace(start_mw=max(limits.up_mw, limits.minimum_mw))
    states = [State(True, held, mw) for held, mw in enumerate([flows_mw[0], *flows_mw])]
    return OwnUnit(limits, states, is_new=False)


def own_store(file: NetworkFile, area: Area, history: History, name: str) -> OwnStore | None:
    store: StorageUnit | Store | None = file.storage_units.get(name)
    item, level, powers = f"storage_units/{name}", "state_of_charge", ["p_dispatch", "p_store"]
    if store is None:
        name = name if name in file.stores else name.removeprefix("stores/")
        store, item, level, powers = file.stores.get(name), f"stores/{name}", "e", ["p"]
    if store is None:
        return None
    levels_mwh, hours = history.levels_mwh(f"{item}/{level}", store), file.snapshot_hours

    @cache
    def most_forced_mw() -> float:
        forced_mw = forced_inflows_mw(file, history, {name: np.ones(area.periods, bool)})
        return float(forced_mw[name].max(initial=0))

    def idle_mwh(ago: int) -> float | None:
        rows = (area.past.get(f"{item}/{power}", np.zeros(0)) for power in powers)
        mw = [float(row[-ago]) for row in rows if len(row) >= ago]
        if ago >= len(levels_mwh) or max(map(abs, mw), default=0) <= IDLE_MW:
            return None
        lost_mwh = levels_mwh[-ago - 1] * (1 - (1 - store.standing_loss[0]) ** hours)
        if isinstance(store, Store):  # It takes only the inflow that its links cannot.
            taken_mw = np.clip(-mw[0], 0, most_forced_mw())
            return None if taken_mw == -mw[0] else float(hours * taken_mw - lost_mwh)
        inflow_mw = np.array(area.file["storage_units"][name].get("inflow", 0), float, ndmin=1)
        period = np.clip(area.from_period - ago, 0, len(inflow_mw) - 1)
        return float(hours * inflow_mw[period] - lost_mwh)

    return OwnStore(f"{item}/{level}", levels_mwh, float(store.range_mwh[1].max()), idle_mwh)
