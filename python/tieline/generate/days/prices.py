"""Ordinary days with extraordinary costs. Costs do not bear on the witness."""

import numpy as np

from tieline.generate.draft import BASE, Draft, draft_study
from tieline.generate.fleet import rescaled
from tieline.generate.settings import Settings
from tieline.generate.witness import merit
from tieline.study.area_file import CurvePoint, ThermalGenerator

PRICE_STEP = 100
SUBSIDY_MARGIN = 0.2  # a subsidised unit's dearest MW earns this share of its usual average cost


def price_steps(settings: Settings) -> Draft:
    """Every cost is a hundred times higher in up to half of the areas."""
    draft, random = draft_study(settings), settings.random("price steps")
    count = random.integers(1, max(settings.areas // 2, 1), endpoint=True)
    for name in random.permutation(list(draft.areas))[:count]:
        area = draft.areas[name]
        area.units = {key: rescaled(unit, money=PRICE_STEP) for key, unit in area.units.items()}
    return draft


def negative_prices(settings: Settings) -> Draft:
    """In a third of the areas the cheaper units are paid to run. They can meet the area's peak
    load and fill its ties, so its price is negative except near the peak."""
    draft, random = draft_study(settings), settings.random("subsidies")
    for name in random.permutation(list(draft.areas))[: max(settings.areas // 3, 1)]:
        area = draft.areas[name]
        ties = (tie for tie in draft.ties.values() if name in (tie.from_area, tie.to_area))
        room_mw = area.operations[BASE].supply_mw.max() + sum(np.max(t.limit_mw) for t in ties)
        for key, unit in sorted(area.units.items(), key=lambda item: merit(item[1])):
            if room_mw > 0:
                area.units[key] = _subsidised(unit)
                room_mw -= unit.power_output_maximum
    return draft


def _subsidised(unit: ThermalGenerator) -> ThermalGenerator:
    """Take the same amount off the cost of every MW, which keeps the curve convex."""
    mw, cost = np.array([(point.mw, point.cost) for point in unit.piecewise_production]).T
    dearest = np.max(np.diff(cost) / np.maximum(np.diff(mw), 1e-9), initial=merit(unit))
    cost -= (dearest + SUBSIDY_MARGIN * merit(unit)) * mw
    curve = [CurvePoint(mw=x, cost=y) for x, y in zip(mw, cost, strict=True)]
    return unit.model_copy(update={"piecewise_production": curve})
