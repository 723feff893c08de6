"""Several days of weather, and the forecasts that operators would make of it."""

import json
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
from tieline.study.documents import write_json
from tieline.study.times import time_text

Document = dict[str, Any]

DAY, HORIZON = 24, 48  # in periods
WHAT_IF = "dear-fuel"
# A forecast's error reaches these shares a day ahead, and is none for the period at hand.
DEMAND_ERROR, WIND_ERROR = 0.02, 0.15
# An outage is announced this many periods ahead, and lasts as many.
OUTAGE_PERIODS = 6


def cut(document: Any, first: int, periods: int) -> Any:
    """Every series of a document, over some of its periods."""
    if isinstance(document, dict):
        kept = {key: cut(value, first, periods) for key, value in document.items()}
        return kept | {key: periods for key in ("periods", "time_periods") if key in kept}
    return document[first : first + periods] if is_series(document) else document


def is_series(value: Any) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], int | float)


@dataclass(frozen=True)
class World:
    """One long study without times, whose period 0 is taken to begin at `dawn`."""

    grid: Document
    areas: dict[str, Document]
    dawn: datetime
    period: timedelta

    def period_at(self, time: datetime) -> int:
        return (time - self.dawn) // self.period

    def time_of(self, period: int) -> str:
        return time_text(self.dawn + period * self.period)

    def grid_from(self, day: int) -> Document:
        compressed = {"start": self.time_of(day * DAY), "period_minutes": self.period / _MINUTE}
        return dict(cut(self.grid, day * DAY, HORIZON), **compressed)

    def forecast(self, area: str, now: int, random: np.random.Generator) -> Document:
        """The area's file for three days from midnight, as seen in period `now`."""
        first, periods = now - now % DAY, 3 * DAY
        file: Document = cut(self.areas[area], first, periods) | {"start": self.time_of(first)}
        lead = np.clip((first + np.arange(periods) - now - 1) / DAY, 0, 1)

        def wrong(series: list[float], share: float) -> list[float]:
            wave = np.sin(np.arange(periods) / random.uniform(3, 12) + random.uniform(0, 7))
            return list((np.array(series) * (1 + share * np.sqrt(lead) * wave)).round(3))

        file["demand"] = wrong(file["demand"], DEMAND_ERROR)
        for name, farm in file["renewable_generators"].items():
            if name.startswith("wind"):
                farm["power_output_maximum"] = wrong(farm["power_output_maximum"], WIND_ERROR)
        return file

    def outage(self, area: str, now: int, random: np.random.Generator) -> Document:
        """A patch that takes out one of the smaller units that can shut down in time."""
        units = self.areas[area]["thermal_generators"]
        by_size = sorted(units, key=lambda name: units[name]["power_output_maximum"])
        nimble = [name for name in by_size[: len(units) // 2] if _is_nimble(units[name])]
        begins = now + OUTAGE_PERIODS
        when = {"from": self.time_of(begins), "until": self.time_of(begins + OUTAGE_PERIODS)}
        return {"outages": {str(random.choice(nimble)): when} if nimble else {}}

    def dear_fuel(self, area: str) -> Document:
        """The what-if: every other unit's fuel costs a third more."""
        dearer = {
            name: {"piecewise_production": [p | {"cost": p["cost"] * 4 / 3} for p in curve]}
            for name, unit in list(self.areas[area]["thermal_generators"].items())[::2]
            if (curve := unit["piecewise_production"])
        }
        return {"thermal_generators": dearer}

    def write_study(self, folder: Path, random: np.random.Generator) -> None:
        """What the cluster is founded with."""
        write_json(folder / "grid.json", self.grid_from(0))
        for area in self.areas:
            write_json(folder / f"areas/{area}.json", self.forecast(area, 0, random))
        busiest = next(iter(self.areas))
        write_json(folder / f"scenarios/{WHAT_IF}/areas/{busiest}.json", self.dear_fuel(busiest))


_MINUTE = timedelta(minutes=1)


def _is_nimble(unit: Document) -> bool:
    span_mw = unit["power_output_maximum"] - unit["power_output_minimum"]
    stops = unit["ramp_shutdown_limit"] >= unit["power_output_minimum"] and not unit["must_run"]
    return bool(stops and unit["time_up_minimum"] <= 2 and 2 * unit["ramp_down_limit"] >= span_mw)


def encoded(document: Document) -> bytes:
    return json.dumps(document).encode()
