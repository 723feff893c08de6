"""Pumped stores, batteries and reservoirs, and what the witness does with them."""

from typing import Any, NamedTuple

import numpy as np

from tieline.area.model.plan import StorePlan
from tieline.common.arrays import Floats
from tieline.generate.settings import Settings
from tieline.generate.weather import drift

POWER_SHARE = 0.05, 0.15  # of an area's peak, for all its stores together
STORES_AN_AREA = 3, 8
INFLOW_MEMORY_HOURS = 24


class Technology(NamedTuple):
    name: str
    hours: tuple[float, float]  # of full power, in a full store
    efficiency: float  # each way
    charge_share: float  # of its power
    inflow_share: float
    cost_per_mwh: float


TECHNOLOGIES = (
    Technology("pumped", (6, 12), 0.88, 0.9, 0, 0.5),
    Technology("battery", (1, 4), 0.94, 1, 0, 4),
    Technology("reservoir", (50, 500), 0.92, 0, 0.3, 0),
)


class StoreDraft(NamedTuple):
    """A store of an area's file, and its part of the witness."""

    document: dict[str, Any]
    plan: StorePlan


def draw_stores(
    settings: Settings, area: str, peak_mw: float, use: Floats | float
) -> dict[str, StoreDraft]:
    """In the witness each store gives the share `use` of its power, and spills its inflow."""
    random = settings.random(f"stores {area}")
    count = random.integers(*STORES_AN_AREA, endpoint=True)
    powers_mw = random.uniform(*POWER_SHARE) * peak_mw * random.dirichlet(np.full(count, 3))
    stores = {}
    for number, power_mw in enumerate(np.ceil(powers_mw).tolist()):
        kind = TECHNOLOGIES[number % len(TECHNOLOGIES)]
        name = f"store-{kind.name}-{number // len(TECHNOLOGIES) + 1}"
        stores[name] = _draw_store(settings, random, kind, power_mw, use)
    return stores


def _draw_store(
    settings: Settings,
    random: np.random.Generator,
    kind: Technology,
    power_mw: float,
    use: Floats | float,
) -> StoreDraft:
    nothing = np.zeros(settings.periods)
    discharge_mw = nothing + use * power_mw
    spent_mwh = settings.period_hours * np.cumsum(discharge_mw) / kind.efficiency
    final_mwh = round(random.uniform(*kind.hours) * power_mw / 2)
    initial_mwh = final_mwh + int(np.ceil(spent_mwh[-1]))
    document: dict[str, Any] = {
        "discharge_mw": power_mw,
        "discharge_efficiency": kind.efficiency,
        "capacity_mwh": initial_mwh + final_mwh,
        "initial_mwh": initial_mwh,
        "final_mwh": final_mwh,
        "cost_per_mwh": kind.cost_per_mwh * settings.money_scale,
        "holds_reserve": random.random() < 0.5,
    }
    if kind.charge_share:
        document["charge_mw"] = round(kind.charge_share * power_mw, 2)
        document["charge_efficiency"] = kind.efficiency
    if kind.inflow_share:
        wetness = np.exp(0.2 * drift(settings, random, INFLOW_MEMORY_HOURS))
        document["inflow_mw"] = (kind.inflow_share * power_mw * wetness).round(2).tolist()
    return StoreDraft(document, StorePlan(nothing, discharge_mw, nothing, initial_mwh - spent_mwh))
