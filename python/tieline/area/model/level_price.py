"""When a store's final level gives way. journal/final-levels.md has the reasons.

Whether a level can still be reached depends on the neighbours, which no area can see. So in a run
that continues a version, missing it has a price: above what generation costs, and below shedding.
Nobody pays that price. Solvers and the gap count it, and reports of cost leave it out. It holds at
a store's best outlet, and engines/shedding_first.py sees to poorer ones and to cheaper shedding.
"""

import math
from collections.abc import Iterable, Mapping
from statistics import median
from typing import NamedTuple, Protocol, runtime_checkable

import numpy as np

from tieline.common.arrays import Floats
from tieline.common.solver_interface import Dispatch
from tieline.study import AreaFile
from tieline.study.times import hours
from tieline.v1.border_pb2 import Brief

# A neighbour's peaking units are to run first, and shedding is dearer. In euros or dollars this
# price lies between the two. For smaller units of money it is so many typical prices. It is never
# lowered, since a low typical price may only mean that the last day was windy.
_USUAL_PER_MWH, _IN_TYPICAL_PRICES = 900, 10
_IN_DEAREST_COSTS = 4  # so that the area's own units run, despite starts and the store's losses
_IN_SHEDDING_PRICES = 0.9
# A source of last resort refills no store, whether or not it stands for shed load. It costs this
# much a MWh at least, and over so many times as much as anything below it.
_LEAST_SHEDDING_PER_MWH, _SHEDDING_STEP = 1000, 10


def level_price(
    costs: Iterable[float], typical: float | None, shedding: float = math.inf
) -> float | None:
    """The price of a missing MWh at the grid, or None if nothing tells the scale of money.

    All are for a MWh: the generators' `costs`, the run's `typical` price, and that of `shedding`.
    """
    ordinary, shedding = _apart_from_shedding(costs, typical, shedding)
    if scale := typical or median(ordinary or [0]):
        dearest = _IN_DEAREST_COSTS * max(ordinary, default=0)
        price = max(_USUAL_PER_MWH, _IN_TYPICAL_PRICES * scale, dearest)
    else:
        price = math.inf
    price = min(price, _IN_SHEDDING_PRICES * shedding)
    return price if 0 < price < math.inf else None


def unit_costs(file: AreaFile, brief: Brief) -> dict[str, float]:
    """For a MWh at each unit's full output."""
    costs = {}
    for name, unit in file.thermal_generators.items():
        full = max(unit.piecewise_production, key=lambda point: point.mw)
        factor = 1.0 if unit.cost_factor is None else float(unit.cost_factor.max())
        costs[name] = factor * full.cost / (hours(brief) * full.mw) if full.mw > 0 else 0
    return costs


def slack_units(costs: Mapping[str, float], typical: float | None) -> list[str]:
    """The sources of last resort, which count as shedding."""
    _, least = _apart_from_shedding(costs.values(), typical, math.inf)
    return [name for name, cost in costs.items() if cost >= least]


def _apart_from_shedding(
    costs: Iterable[float], typical: float | None, shedding: float
) -> tuple[list[float], float]:
    """The costs of ordinary generation, and the lowest price of shedding."""
    ordinary: list[float] = []
    for cost in sorted(abs(cost) for cost in costs if cost):
        below = max([typical or 0, *ordinary[-1:]])
        if cost >= _LEAST_SHEDDING_PER_MWH and 0 < _SHEDDING_STEP * below < cost:
            shedding = min(shedding, cost)
        if cost < shedding:
            ordinary.append(cost)
    return ordinary, shedding


def without_peaks(least: Floats) -> Floats:
    """A store's floor, given its least levels. One that is above both neighbours is a final one."""
    if least.size < 2:
        return least
    padded = np.pad(least, 1, mode="reflect")
    return np.asarray(np.minimum(least, np.maximum(padded[:-2], padded[2:])))


class Miss(NamedTuple):
    """How far a plan leaves a store from a level that may give way, and the price of all that.

    The price includes that of any energy that it writes off.
    """

    mwh: float
    penalty: float


class Caps(NamedTuple):
    """The most load that a plan may shed. `series` cover the open periods."""

    mw: Floats  # in every period of the horizon
    series: Mapping[str, Floats]  # an own solver's in their own units, or a slack unit's MW


@runtime_checkable
class HasLevels(Protocol):
    """What an own solver offers if its stores' levels can give way."""

    def let_levels_give_way(self, typical_per_mwh: float | None) -> None:
        """Called before anything is solved or checked. `cost` then includes the penalties."""
        ...

    def missed_levels(self, dispatch: Dispatch) -> Mapping[str, Miss]: ...


@runtime_checkable
class PutsSheddingFirst(Protocol):
    """What engines/shedding_first.py needs. Each call follows `let_levels_give_way`."""

    def has_levels(self) -> bool:
        """Whether any may give way."""
        ...

    def ignore_levels(self) -> None:
        """Those that give way cost nothing to miss."""
        ...

    def cap_series(self, most: Mapping[str, Floats]) -> None:
        """Bound the series that are shed load, over the open periods."""
        ...
