"""A chain of small forecast updates, each a scenario that builds on the one before."""

from collections.abc import Mapping
from copy import deepcopy
from typing import Any

import numpy as np

from tieline.generate.settings import Settings
from tieline.generate.weather import drift

ONE_MORE_MW = "one-more-mw"
DEMAND_STEP, WIND_STEP = 0.001, 0.01  # an update's typical change, as a share of the forecast
MEMORY_HOURS = 6  # over which the errors of a forecast are alike

Document = dict[str, Any]


def update_periods(settings: Settings) -> dict[str, int]:
    """The chain's scenarios in order, each with the first period that it changes.

    They are spread evenly from the event period to the end of the horizon.
    """
    first, count = settings.event_period, settings.updates
    periods = (first + n * (settings.periods - first) // count for n in range(count))
    return {f"update-{n:03}-from-{period}": period for n, period in enumerate(periods, 1)}


def draw_updates(
    settings: Settings, areas: Mapping[str, Document], tight_periods: list[int]
) -> dict[str, dict[str, Document]]:
    """Return each scenario's patches. One scenario only adds 1 MW to the last period's demand."""
    if not settings.updates:
        return {}
    name, first = next(iter(areas.items()))
    demand = [*first["demand"][:-1], first["demand"][-1] + 1]
    scenarios = {ONE_MORE_MW: {f"areas/{name}.json": {"demand": demand}}}
    forecasts = {name: _forecast(area) for name, area in areas.items()}
    for scenario, period in update_periods(settings).items():
        changing = np.arange(settings.periods) >= period
        changing[tight_periods] = False
        for name, forecast in forecasts.items():
            random = settings.random(f"{scenario} {name}")
            load, wind = (changing * drift(settings, random, MEMORY_HOURS) for _ in range(2))
            _scale(forecast, "demand", 1 + DEMAND_STEP * load)
            for farm in forecast["renewable_generators"].values():
                _scale(farm, "power_output_maximum", 1 + WIND_STEP * wind)
        scenarios[scenario] = {f"areas/{n}.json": deepcopy(f) for n, f in forecasts.items()}
    return scenarios


def _forecast(area: Document) -> Document:
    winds = {
        name: {"power_output_maximum": farm["power_output_maximum"]}
        for name, farm in area["renewable_generators"].items()
        if name.startswith("wind")
    }
    return {"demand": area["demand"], "renewable_generators": winds}


def _scale(document: Document, key: str, factors: Any) -> None:
    document[key] = (factors * document[key]).round(3).tolist()
