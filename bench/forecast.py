"""A new forecast for a public grid, or for a day whose generated updates are only small."""

import json
from pathlib import Path

import numpy as np
from tieline.generate.weather import ONSET_HOURS, WIND_FORECAST_FALL

NEW_FORECAST = "new-forecast"
SUN_FALL = 0.1  # at noon that is 6 to 9% of the load
DEMAND_RISE = 0.02  # of a public grid, which may have no wind to lose
TIGHT_HOURS = 5  # on each side of a scarce day's peak, where less wind might leave no schedule


def add_new_forecast(study: Path, day: str, from_period: int) -> None:
    """Writes a scenario in which every area loses sun on a solar day, and wind on any other."""
    grid = json.loads((study / "grid.json").read_bytes())
    areas = {a: json.loads((study / f"areas/{a}.json").read_bytes()) for a in grid["areas"]}
    hours = (np.arange(grid["periods"]) - from_period + 1) * grid["period_minutes"] / 60
    source, fall = ("solar", SUN_FALL) if day == "solar" else ("wind", WIND_FORECAST_FALL)
    if day == "scarce":
        peak = np.sum([area["demand"] for area in areas.values()], axis=0).argmax()
        hours = np.minimum(hours, np.abs(hours - hours[peak]) - TIGHT_HOURS)
    onset = np.clip(hours / ONSET_HOURS, 0, 1)
    left = 1 - fall * onset
    (patches := study / "scenarios" / NEW_FORECAST / "areas").mkdir(parents=True)
    limits = "power_output_minimum", "power_output_maximum"
    for name, area in areas.items():
        farms = {
            farm: {limit: (left * series[limit]).round(2).tolist() for limit in limits}
            for farm, series in area["renewable_generators"].items()
            if farm.startswith(source)
        }
        patch: dict[str, object] = {"renewable_generators": farms}
        if day == "public":  # The case's own load is the peak that its lines were rated for.
            demand_mw = area["demand"] * (1 + DEMAND_RISE * onset)
            patch["demand"] = np.minimum(demand_mw, max(area["demand"])).round(3).tolist()
        (patches / f"{name}.json").write_text(json.dumps(patch))
