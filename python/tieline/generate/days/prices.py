"""Ordinary days with extraordinary costs. Costs do not bear on the witness."""

import numpy as np

from tieline.generate.draft import BASE, Draft, draft_study, peaks_mw
from tieline.generate.fleet import rescaled
from tieline.generate.settings import Settings
from tieline.generate.witness import merit
from tieline.study.area_file import CurvePoint, ThermalGenerator

PRICE_STEP = 100
EARNINGS_SHARE = 0.1  # of the area's median price, which a subsidised unit earns at full output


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
    load and fill its ties, so its price is negative except near the peak.

    They are among the smaller areas. Otherwise the total cost could be near zero, and a percentage
    of it would mean nothing.
    """
    draft, random = draft_study(settings), settings.random("subsidies")
    smaller = sorted(draft.areas, key=peaks_mw(draft.areas).__getitem__)[: settings.areas // 2 + 1]
    for name in random.permutation(smaller)[: max(settings.areas // 3, 1)]:
        area = draft.areas[name]
        ties = (tie for tie in draft.ties.values() if name in (tie.from_area, tie.to_area))
        room_mw = area.operations[BASE].supply_mw.max() + sum(np.max(t.limit_mw) for t in ties)
        earnings = EARNINGS_SHARE * float(np.median([*map(merit, area.units.values())]))
        for key, unit in sorted(area.units.items(), key=lambda item: merit(item[1])):
            if room_mw > 0:
                area.units[key] = _subsidised(unit, earnings * random.uniform(0.5, 1.5))
                room_mw -= unit.power_output_maximum
    return draft


def _subsidised(unit: ThermalGenerator, earnings_per_mw: float) -> ThermalGenerator:
    """Take the same amount off the cost of every MW, and rescale. The curve stays convex."""
    mw, cost = np.array([(point.mw, point.cost) for point in unit.piecewise_production]).T
    dearest = np.max(np.diff(cost) / np.maximum(np.diff(mw), 1e-9), initial=merit(unit))
    subsidised = cost - 1.5 * dearest * mw
    cost = subsidised * earnings_per_mw * mw[-1] / max(-subsidised[-1], 1e-9)
    curve = [CurvePoint(mw=x, cost=y) for x, y in zip(mw, cost, strict=True)]
    return unit.model_copy(update={"piecewise_production": curve})
