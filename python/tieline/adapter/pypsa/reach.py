"""The levels that a network's stores can reach by their own powers."""

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.allowances import Range
from tieline.adapter.pypsa.file import Generator, Link, NetworkFile, StorageUnit, Store
from tieline.adapter.pypsa.history import History
from tieline.adapter.pypsa.outage_periods import out_periods
from tieline.area.model.level_reach import Powers, within_reach
from tieline.common.arrays import Floats


def level_limits(file: NetworkFile, area: Area, history: History) -> dict[str, Range]:
    """By series. After an event, a store comes as near to its stated limits as it can."""
    limits = {}
    for series, store in file.levels().items():
        least, most = store.range_mwh
        links = (name for name, link in file.links.items() if store.bus in (link.bus0, link.bus1))
        is_out = any(out_periods(file, area, name).any() for name in (_name(series), *links))
        if not store.is_cyclic and (series in history.latest or is_out):
            before_mwh = history.level_before(series, store)
            powers = _powers(series, store, file, history)
            least, most, _ = within_reach(before_mwh, least, most, powers)
        limits[series] = Range(least, most)
    return limits


def with_reachable_set_points(file: NetworkFile, area: Area, history: History) -> NetworkFile:
    """Even where levels do not give way, a storage unit's own outage excuses what it prevents."""
    units = dict(file.storage_units)
    for name, unit in units.items():
        # One that is still cyclic chooses its first level.
        if out_periods(file, area, name).any() and not unit.is_cyclic:
            series, set_mwh = f"storage_units/{name}/state_of_charge", unit.set_mwh.copy()
            low = high = history.level_before(series, unit)
            powers = np.broadcast(*_powers(series, unit, file, history))
            for period, (rise, fall, kept) in enumerate(powers):
                low = max(kept * low - fall, 0)
                high = min(kept * high + rise, unit.p_nom * unit.max_hours)
                if not np.isnan(set_mwh[period]):
                    low = high = set_mwh[period] = np.clip(set_mwh[period], low, high)
            units[name] = unit.model_copy(update={"state_of_charge_set": set_mwh})
    return file.model_copy(update={"storage_units": units})


def _name(series: str) -> str:
    return series.rpartition("/")[0].partition("/")[2]


def _powers(series: str, store: StorageUnit | Store, file: NetworkFile, history: History) -> Powers:
    hours = file.snapshot_hours
    kept = (1 - store.standing_loss) ** hours
    kept[0] = kept[0] if series in history.latest else 1
    if isinstance(store, StorageUnit):
        in_mw = store.inflow - store.p_nom * store.p_min_pu * store.efficiency_store
        out_mw = store.p_nom * store.p_max_pu / store.efficiency_dispatch
    else:
        least_mw, most_mw = np.where(np.isnan(store.p_set), _fed_mw(store, file), -store.p_set)
        in_mw, out_mw = most_mw, -least_mw
    # A load that would drain it, or a supply that would overfill it, excuses nothing.
    return Powers(hours * in_mw.clip(min=0), hours * out_mw.clip(min=0), kept)


def _fed_mw(store: Store, file: NetworkFile) -> Floats:
    """The least and the most that the rest of its bus can give a store, which has no own limit."""
    bus = store.bus
    if bus in file.grid_buses() or sum(other.bus == bus for other in file.levels().values()) > 1:
        return np.full((2, len(store.p_set)), [[-np.inf], [np.inf]])
    fed_mw = np.zeros((2, len(store.p_set)))
    for generator in (each for each in file.generators.values() if each.bus == bus):
        fed_mw += _stated_mw(generator)
    for link in file.links.values():
        rate = (link.bus1 == bus) * link.efficiency - (link.bus0 == bus)
        fed_mw += np.sort(rate * _stated_mw(link), axis=0)
    fed_mw -= sum(load.p_set for load in file.loads.values() if load.bus == bus)
    return fed_mw


def _stated_mw(item: Generator | Link) -> Floats:
    """Its least and its most power. A set point replaces both."""
    range_mw = item.p_nom * np.array([item.p_min_pu, item.p_max_pu])
    return np.sort(np.where(np.isnan(item.p_set), range_mw, item.p_set), axis=0)
