"""The set levels of a network's stores, which events may put out of reach.

A cycle's closing level is one of them. area/model/level_price.py says when they give way.
"""

import math
import re
from collections.abc import Iterator

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import Generator, NetworkFile, StorageUnit
from tieline.adapter.pypsa.history import History
from tieline.adapter.pypsa.outages import out_periods
from tieline.area.model.level_price import level_price
from tieline.common.arrays import Floats

# How PyPSA, PyPSA-Eur and their users name a generator that stands for load shedding.
_SHEDDING = re.compile(r"shedding|unserved|load[\W_]*shed", re.I)
# Real units have these words too, as in "peak load", so they count only where they stand alone.
_SHEDDING_ALONE = {"load", "lost", "shed", "voll"}


def set_levels(file: NetworkFile) -> Iterator[tuple[str, Floats]]:
    """The series of each level that has set points, and those."""
    levels = {f"stores/{name}/e": store.e_set for name, store in file.stores.items()}
    for name, unit in file.storage_units.items():
        levels[f"storage_units/{name}/state_of_charge"] = unit.state_of_charge_set
    return ((series, mwh) for series, mwh in levels.items() if not np.isnan(mwh).all())


def level_prices(file: NetworkFile, typical_per_mwh: float | None) -> dict[str, float]:
    """By series, for each MWh by which a level misses a set point."""
    costs = {name: float(np.abs(g.marginal_cost).max()) for name, g in file.generators.items()}
    named = {name for name, g in file.generators.items() if _named_as_shedding(name, g)}
    dearest = max((costs[name] for name in costs.keys() - named), default=0)
    shedding = min((costs[name] for name in named if costs[name] > dearest), default=math.inf)
    if (price := level_price(costs.values(), typical_per_mwh, shedding)) is None:
        return {}
    return {series: price * _efficiency(file, series) for series, _ in set_levels(file)}


def _named_as_shedding(name: str, generator: Generator) -> bool:
    own = _words(name) - _words(generator.bus)
    is_alone = bool(own) and own <= _SHEDDING_ALONE
    return is_alone or generator.carrier == "load" or bool(_SHEDDING.search(name))


def _words(name: str) -> set[str]:
    return set(re.findall(r"[^\W\d_]+", name.lower()))


def _efficiency(file: NetworkFile, series: str) -> float:
    """The least share of a stored MWh that reaches the load. A store discharges through links."""
    kind, _, name = series.rpartition("/")[0].partition("/")
    if kind == "storage_units":
        return float(file.storage_units[name].efficiency_dispatch.min())
    outlets = (link for link in file.links.values() if link.bus0 == file.stores[name].bus)
    return min([1, *(float(x) for link in outlets for x in link.efficiency if x > 0)])


def within_reach(file: NetworkFile, area: Area, history: History) -> NetworkFile:
    """Even where levels do not give way, a storage unit's own outage excuses what it prevents."""
    units = dict(file.storage_units)
    for name, unit in units.items():
        if out_periods(file, area, name).any():
            reachable = _reachable_set_points(name, unit, history, file.snapshot_hours)
            units[name] = unit.model_copy(update={"state_of_charge_set": reachable})
    return file.model_copy(update={"storage_units": units})


def _reachable_set_points(name: str, unit: StorageUnit, history: History, hours: float) -> Floats:
    """It comes as near to them as it can. One that is still cyclic chooses its first level."""
    set_mwh = unit.state_of_charge_set.copy()
    low = high = history.level_before(f"storage_units/{name}/state_of_charge", unit)
    rises_mwh = hours * (unit.inflow - unit.p_nom * unit.p_min_pu * unit.efficiency_store)
    falls_mwh = hours * unit.p_nom * unit.p_max_pu / unit.efficiency_dispatch
    kept = (1 - unit.standing_loss) ** hours
    kept[0] = kept[0] if f"storage_units/{name}/state_of_charge" in history.latest else 1
    for period in range(0 if unit.is_cyclic else len(set_mwh)):
        low = max(kept[period] * low - falls_mwh[period], 0)
        high = min(kept[period] * high + rises_mwh[period], unit.p_nom * unit.max_hours)
        if not np.isnan(set_mwh[period]):
            low = high = set_mwh[period] = np.clip(set_mwh[period], low, high)
    return set_mwh
