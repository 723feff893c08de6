"""The levels at which a network's stores are to be, and which events may put out of reach.

Those are set points, a cycle's closing level, and an `e_min_pu` or `e_max_pu` that is tighter in
one period than on either side. area/model/level_price.py says when they give way.
"""

import math
import re
from collections.abc import Iterator

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.allowances import Aim
from tieline.adapter.pypsa.file import Generator, NetworkFile, StorageUnit
from tieline.area.model.level_price import level_price, without_peaks
from tieline.common.arrays import Floats

# How PyPSA, PyPSA-Eur and their users name a generator that stands for load shedding.
_SHEDDING = re.compile(r"shedding|unserved|load[\W_]*shed", re.I)
# Real units have these words too, as in "peak load", so they count only where they stand alone.
_SHEDDING_ALONE = {"load", "lost", "shed", "voll"}


def set_levels(file: NetworkFile) -> Iterator[tuple[str, Floats]]:
    """The series of each level that has set points, and those."""
    levels = ((series, store.set_mwh) for series, store in file.levels().items())
    return ((series, mwh) for series, mwh in levels if not np.isnan(mwh).all())


def giving_way(
    file: NetworkFile, area: Area, typical_per_mwh: float | None
) -> tuple[NetworkFile, dict[str, Aim]]:
    """Return the network with its stores' physical limits alone, and the aims, by series."""
    if (price := _price(file, typical_per_mwh)) is None:
        return file, {}
    stores = {}
    for name, stated in file.stores.items():
        whole = area.file["stores"][name]  # The periods on either side may not be open.
        floor = without_peaks(np.asarray(whole.get("e_min_pu", 0), float))
        ceiling = -without_peaks(-np.asarray(whole.get("e_max_pu", 1), float))
        limits = {
            "e_min_pu": np.fmin(area.series(floor), stated.e_min_pu),
            "e_max_pu": np.fmax(area.series(ceiling), stated.e_max_pu),
        }
        stores[name] = stated.model_copy(update=limits)
    eased, aims = file.model_copy(update={"stores": stores}), {}
    for (series, store), wide in zip(file.levels().items(), eased.levels().values(), strict=True):
        low, high = np.where(np.equal(store.range_mwh, wide.range_mwh), np.nan, store.range_mwh)
        low, high = (np.where(np.isnan(store.set_mwh), mwh, store.set_mwh) for mwh in (low, high))
        if not np.isnan([low, high]).all():
            aims[series] = Aim(low, high, price * _efficiency(file, series))
    return eased, aims


def _price(file: NetworkFile, typical_per_mwh: float | None) -> float | None:
    costs = {name: float(np.abs(g.marginal_cost).max()) for name, g in file.generators.items()}
    named = {name for name, g in file.generators.items() if _named_as_shedding(name, g)}
    dearest = max((costs[name] for name in costs.keys() - named), default=0)
    shedding = min((costs[name] for name in named if costs[name] > dearest), default=math.inf)
    return level_price(costs.values(), typical_per_mwh, shedding)


def _named_as_shedding(name: str, generator: Generator) -> bool:
    own = _words(name) - _words(generator.bus)
    is_alone = bool(own) and own <= _SHEDDING_ALONE
    return is_alone or generator.carrier == "load" or bool(_SHEDDING.search(name))


def _words(name: str) -> set[str]:
    return set(re.findall(r"[^\W\d_]+", name.lower()))


def _efficiency(file: NetworkFile, series: str) -> float:
    """The share of a stored MWh that reaches the grid. A store discharges by its best links."""
    store = file.levels()[series]
    if isinstance(store, StorageUnit):
        return float(store.efficiency_dispatch.min())
    shares = dict.fromkeys(file.grid_buses(), 1.0)
    while store.bus not in shares:
        nearer: dict[str, float] = {}
        for link in file.links.values():
            if link.bus1 in shares and link.bus0 not in shares and link.efficiency.max() > 0:
                share = float(link.efficiency.max()) * shares[link.bus1]
                nearer[link.bus0] = max(share, nearer.get(link.bus0, 0))
        shares |= nearer or {store.bus: 1}
    return shares[store.bus]
