"""The stores of a hydro area: seasonal lakes, daily ponds and pumped plants."""

from typing import Any, NamedTuple

import numpy as np

from tieline.area.model.plan import StorePlan
from tieline.generate.settings import Settings
from tieline.generate.stores import StoreDraft
from tieline.generate.witness import Units, merit

THERMAL_UNITS = 40
STORES = 80
POWER_OVER_PEAK = 1.15  # of all stores together
INFLOW_SHARE = 0.25, 0.85  # of a store's power
WATER_VALUE = 0.5, 1.2  # of a lake, against the median unit's cost
DRAWDOWN_HOURS = 15  # of full power: the most by which a lake may end lower than it began


class Kind(NamedTuple):
    name: str
    share: float  # of the stores
    hours: tuple[float, float]  # of full power, in a full store


LAKE, POND, PUMPED = KINDS = (
    Kind("lake", 0.4, (200, 2000)),
    Kind("pond", 0.5, (2, 24)),
    Kind("pumped", 0.1, (5, 12)),
)


def draw_hydro(
    settings: Settings, area: str, peak_mw: float, units: Units
) -> dict[str, StoreDraft]:
    """In the witness each store stands idle, and spills its inflow. So the area's lines are not
    built for its water, and many of them congest."""
    random = settings.random(f"hydro {area}")
    powers_mw = random.lognormal(0, 0.9, STORES)
    powers_mw *= POWER_OVER_PEAK * peak_mw / powers_mw.sum()
    price_per_mwh = float(np.median([merit(u) for u in units.values()])) / settings.period_hours
    nothing = np.zeros(settings.periods)
    stores = {}
    for number, power_mw in enumerate(np.ceil(powers_mw).tolist(), 1):
        kind = KINDS[random.choice(len(KINDS), p=[kind.share for kind in KINDS])]
        document = _draw_store(settings, random, kind, power_mw, price_per_mwh)
        idle = StorePlan(nothing, nothing, nothing, nothing + document["initial_mwh"])
        stores[f"store-{kind.name}-{number}"] = StoreDraft(document, idle)
    return stores


def _draw_store(
    settings: Settings,
    random: np.random.Generator,
    kind: Kind,
    power_mw: float,
    price_per_mwh: float,
) -> dict[str, Any]:
    capacity_mwh = round(power_mw * float(np.exp(random.uniform(*np.log(kind.hours)))), 2)
    initial_mwh = round(capacity_mwh * random.uniform(0.4, 0.9), 2)
    document: dict[str, Any] = {
        "discharge_mw": power_mw,
        "discharge_efficiency": 0.9,
        "capacity_mwh": capacity_mwh,
        "initial_mwh": initial_mwh,
        "holds_reserve": True,
    }
    if kind is PUMPED:
        document |= {"charge_mw": round(0.9 * power_mw, 2), "charge_efficiency": 0.87}
    else:
        melt = 1 + 0.2 * np.sin(2 * np.pi * (settings.hours - random.uniform(8, 14)) / 24)
        document["inflow_mw"] = (power_mw * random.uniform(*INFLOW_SHARE) * melt).round(2).tolist()
    if kind is LAKE:
        drawdown_mwh = power_mw * random.uniform(0, DRAWDOWN_HOURS)
        document["final_mwh"] = round(max(initial_mwh - drawdown_mwh, 0), 2)
        document["cost_per_mwh"] = float(f"{price_per_mwh * random.uniform(*WATER_VALUE):.4g}")
    return document
