"""The levels at which a network's stores are to be, and which events may put out of reach.

Those are set points, a cycle's closing level, and an `e_min_pu` or `e_max_pu` that is tighter in
one period than on either side. area/model/level_price.py says when they give way.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.allowances import Aim
from tieline.adapter.pypsa.file import Generator, NetworkFile, StorageUnit
from tieline.area.model.level_price import level_price, without_peaks
from tieline.common.arrays import Floats


def set_levels(file: NetworkFile) -> Iterator[tuple[str, Floats]]:
    """The series of each level that has set points, and those."""
    levels = ((series, store.set_mwh) for series, store in file.levels().items())
    return ((series, mwh) for series, mwh in levels if not np.isnan(mwh).all())


def giving_way(
    file: NetworkFile, area: Area, typical_per_mwh: float | None
) -> tuple[NetworkFile, dict[str, Aim]]:
    """Return the network with its stores' physical limits alone, and the aims, by series."""
    costs, shedding = _costs(file)
    if (price := level_price(costs, typical_per_mwh, shedding)) is None:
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
            aims[series] = Aim(low, high, price * _best_share(file, series))
    return eased, aims


def _costs(file: NetworkFile) -> tuple[list[float], float]:
    """Those of all generators but load shedding, and the lowest of that."""
    shedding = file.shedding_mw()
    costs = {f"generators/{name}/p": _cost(g) for name, g in file.generators.items()}
    lowest = min((costs[name] / mw for name, mw in shedding.items()), default=math.inf)
    return [cost for name, cost in costs.items() if name not in shedding], lowest


def _cost(generator: Generator) -> float:
    return float(np.abs(generator.marginal_cost).max())


def _best_share(file: NetworkFile, series: str) -> float:
    """The most of a stored MWh that can reach the grid."""
    store = file.levels()[series]
    if isinstance(store, StorageUnit):
        return float(store.efficiency_dispatch.min())
    ways = _best_ways({store.bus}, _steps(file))
    return max((ways[bus].share for bus in ways.keys() & file.grid_buses()), default=1)


def _steps(file: NetworkFile) -> list[tuple[str, str, float]]:
    grid = file.grid_buses()
    return [
        (link.bus0, link.bus1, float(link.efficiency.max()))
        for link in file.links.values()
        if link.bus0 not in grid and link.efficiency.max() > 0
    ]


class _Way(NamedTuple):
    share: float
    buses: set[str]


def _best_ways(starts: set[str], steps: list[tuple[str, str, float]]) -> dict[str, _Way]:
    """To each bus that the steps reach. No way visits a bus twice, since a loop may gain."""
    ways = {bus: _Way(1, {bus}) for bus in starts}
    for _ in steps:
        before = dict(ways)
        for origin, to, share in steps:
            way = before.get(origin)
            if way and to not in way.buses:
                further = _Way(way.share * share, way.buses | {to})
                ways[to] = max(ways.get(to, further), further, key=lambda each: each.share)
        if ways == before:
            break
    return ways
