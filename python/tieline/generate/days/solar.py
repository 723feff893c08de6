"""Days on which solar that cannot be curtailed meets most of the noon load."""

from dataclasses import replace
from functools import partial

import numpy as np

from tieline.generate.draft import AreaDraft, Draft, area_of, draft_study
from tieline.generate.settings import Settings
from tieline.generate.weather import Farm, draw_weather, sunshine
from tieline.generate.witness import Units, capacity_mw, commit, operate, pausing_longer

NOON_SHARE = 0.6, 0.9  # of each area's load


def solar(settings: Settings) -> Draft:
    """The sun is the only renewable source, and it shines on all areas at once."""
    draft = draft_study(settings, partial(_area, share=settings.random("sun").uniform(*NOON_SHARE)))
    draft.tight_periods = np.flatnonzero(sunshine(settings.hours) > 0.3).tolist()
    return draft


def _area(settings: Settings, random: np.random.Generator, units: Units, share: float) -> AreaDraft:
    usual = draw_weather(settings, random, capacity_mw(units))
    sun = sunshine(settings.hours + settings.period_hours / 2)
    noon = sun.argmax()
    sun /= max(sun[noon], 1e-9)
    solar_mw = (share * usual.demand_mw[noon] * sun).round(2)
    weather = replace(usual, farms={"solar": Farm(solar_mw, solar_mw)})
    operation = operate(units, commit(units, weather.thermal_need_mw, pausing_longer), weather)

    # The units may not have got out of the way, or may have left too little. Demand becomes what
    # the witness supplies, so the sun can be scaled to keep its share within the range.
    thermal_mw = operation.supply_mw - solar_mw
    fewest_mw, most_mw = (s / (1 - s) * thermal_mw[noon] for s in NOON_SHARE)
    solar_mw = (np.clip(solar_mw[noon], fewest_mw, most_mw) * sun).round(2)
    operation = replace(
        operation,
        weather=replace(weather, farms={"solar": Farm(solar_mw, solar_mw)}),
        renewable_mw={"solar": solar_mw},
        supply_mw=thermal_mw + solar_mw,
    )
    return area_of(units, operation, random)
