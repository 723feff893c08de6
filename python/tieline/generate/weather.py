"""Demand and renewable output over time, and how the scenarios change them."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tieline.common.arrays import Floats
from tieline.generate.settings import Settings

RESERVE_SHARE = 0.04  # of demand
COLD_SNAP_RISE = 0.06  # of demand
WIND_FORECAST_FALL = 0.35  # of the wind that was expected
ONSET_HOURS = 4  # how long a change in the weather takes to arrive in full


@dataclass(frozen=True)
class Farm:
    """The range of a renewable generator's output."""

    minimum_mw: Floats
    maximum_mw: Floats


@dataclass(frozen=True)
class Weather:
    """What an area's thermal units have to work around."""

    demand_mw: Floats
    reserve_mw: Floats
    farms: Mapping[str, Farm]

    @property
    def thermal_need_mw(self) -> Floats:
        available = sum(farm.maximum_mw for farm in self.farms.values())
        return self.demand_mw + self.reserve_mw - available

    def colder(self, settings: Settings) -> Self:
        return replace(self, demand_mw=self.demand_mw * (1 + COLD_SNAP_RISE * _onset(settings)))

    def calmer(self, settings: Settings) -> Self:
        left = 1 - WIND_FORECAST_FALL * _onset(settings)
        winds = {
            name: replace(farm, maximum_mw=(farm.maximum_mw * left).round(2))
            for name, farm in self.farms.items()
            if name.startswith("wind")
        }
        return replace(self, farms={**self.farms, **winds})


def draw_weather(settings: Settings, random: np.random.Generator, thermal_mw: float) -> Weather:
    """Draw the weather of an area with this much thermal capacity."""
    clock = settings.hours + random.uniform(-2, 2)  # areas peak at different times
    peak_mw = thermal_mw * random.uniform(0.55, 0.72)
    demand = peak_mw * _load_shape(random, clock) * (1 + 0.015 * drift(settings, random, 6))
    farms = _draw_farms(settings, random, clock, peak_mw) if thermal_mw else {}
    return Weather(demand, (RESERVE_SHARE * demand).round(2), farms)


def _load_shape(random: np.random.Generator, clock: Floats) -> Floats:
    """A night valley, a working day and an evening peak of about 1."""

    def bump(hour: float, width_hours: float) -> Floats:
        return np.exp(-((((clock - hour + 12) % 24 - 12) / width_hours) ** 2))

    valley = random.uniform(0.58, 0.7)
    return valley + (1 - valley) * (random.uniform(0.6, 0.9) * bump(11, 4.5) + bump(18.5, 3.5))


def _draw_farms(
    settings: Settings, random: np.random.Generator, clock: Floats, peak_mw: float
) -> dict[str, Farm]:
    nothing = np.zeros(settings.periods)
    front = drift(settings, random, 14)
    sites = random.dirichlet(np.full(random.integers(1, 5), 3.0)) * random.uniform(0.05, 0.5)
    farms = {}
    for number, share in enumerate(sites, 1):
        strength = 1 / (1 + np.exp(0.5 - 1.2 * front - 0.5 * drift(settings, random, 4)))
        farms[f"wind-{number}"] = Farm(nothing, (peak_mw * share * strength).round(2))
    if random.random() < 0.7:
        sun = sunshine(clock)
        sky = np.clip(0.75 + 0.2 * drift(settings, random, 8), 0.2, 1)
        farms["solar"] = Farm(nothing, (peak_mw * random.uniform(0.03, 0.25) * sun * sky).round(2))
    if random.random() < 0.4:
        inflow = np.full(settings.periods, peak_mw * random.uniform(0.01, 0.05))
        farms["run-of-river"] = Farm((inflow / 2).round(2), inflow.round(2))
    return farms


def sunshine(clock: Floats) -> Floats:
    """A clear sky's share of its noon output, at these hours."""
    height: Floats = np.maximum(np.cos((clock - 12.5) * np.pi / 12), 0)
    return height**1.5


def drift(settings: Settings, random: np.random.Generator, memory_hours: float) -> Floats:
    """Smooth noise of about unit variance that forgets over `memory_hours`."""
    frequencies = random.normal(0, 1.5 / memory_hours, size=(8, 1))
    phases = random.uniform(0, 2 * np.pi, size=(8, 1))
    waves: Floats = np.cos(frequencies * settings.hours + phases).sum(axis=0) / 2
    return waves


def _onset(settings: Settings) -> Floats:
    """0 before the event period, then rising to 1."""
    elapsed = np.arange(settings.periods, dtype=float) - settings.event_period + 1
    onset: Floats = np.clip(elapsed * settings.period_hours / ONSET_HOURS, 0, 1)
    return onset
