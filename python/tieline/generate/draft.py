"""An unfinished study: fleets, ties, and a witness, which is a schedule that proves it feasible."""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count, islice
from typing import Any

import numpy as np

from tieline.common.arrays import Floats
from tieline.generate import hydro
from tieline.generate.fleet import draw_fleet
from tieline.generate.settings import Settings
from tieline.generate.stores import StoreDraft
from tieline.generate.ties import TieDraft, draw_ties
from tieline.generate.weather import draw_weather
from tieline.generate.witness import (
    Operation,
    Units,
    capacity_mw,
    commit,
    merit,
    operate,
    with_history,
)
from tieline.study.area_file import ThermalGenerator

BASE, COLD_SNAP, WIND_FORECAST = "", "cold-snap", "wind-forecast"

AREA_NAMES = (
    "northmarch",
    "velden-basin",
    "corran-coast",
    "ashgrove",
    "brennick-fells",
    "dunmere",
    "eastholm",
    "farrow-plains",
    "glenmorrow",
    "harlan-sound",
    "isenvale",
    "kestrel-ridge",
)
FUEL_PRICES = (0.7, 1.45)  # of the cheapest and the dearest area, against the usual price
FEWEST_UNITS_FOR_OVERHAUL = 8


@dataclass
class AreaDraft:
    """An area. Its demand will be what the witness supplies and imports."""

    units: dict[str, ThermalGenerator]
    operations: dict[str, Operation]  # by scenario
    overhauled_unit: str | None  # due back at the event period; the witness does without it
    buses: int | None = None  # None for no network
    tight_line_share: float = 0.1
    unserved_mw: Floats | float = 0  # demand beyond what the witness serves
    shortage_prices: dict[str, float] = field(default_factory=dict)  # by their keys in the file
    stores: dict[str, StoreDraft] = field(default_factory=dict)
    is_hydro: bool = False


@dataclass
class Draft:
    """Everything but the networks, which come last so that they admit any change made here."""

    settings: Settings
    areas: dict[str, AreaDraft]
    ties: dict[str, TieDraft]
    tight_periods: list[int] = field(default_factory=list)  # which no update may change
    scenarios: dict[str, dict[str, Any]] = field(default_factory=dict)  # more, with no witness
    store_use: Floats | float = 0  # the share of their power that any stores give in the witness


AreaDrafter = Callable[[Settings, np.random.Generator, Units], AreaDraft]
"""Makes an area of a fleet, with the area's own stream of random numbers."""


def draft_study(settings: Settings, drafter: AreaDrafter | None = None) -> Draft:
    """Draw a study in whose witness every area goes alone."""
    random = settings.random("areas")
    sizes = random.integers(*settings.generators, size=settings.areas, endpoint=True)
    # Spread evenly, so that even two areas have a reason to trade.
    fuel_prices = random.permutation(np.geomspace(*FUEL_PRICES, settings.areas))
    ranks = random.permutation(settings.areas)
    wet = settings.random("hydro areas").permutation(settings.areas)[: settings.hydro_areas]
    sizes[wet] = hydro.THERMAL_UNITS

    areas = {}
    for name, size, price, rank in zip(_names(settings), sizes, fuel_prices, ranks, strict=True):
        own = settings.random(f"area {name}")
        units = draw_fleet(settings, own, int(size), float(price))
        areas[name] = (drafter or draft_area)(settings, own, units)
        areas[name].is_hydro = len(areas) - 1 in wet
        if rank < settings.networked_areas:
            areas[name].buses = settings.buses or min(max(int(size) // 15, 4), 40)
    return Draft(settings, areas, draw_ties(settings, peaks_mw(areas)))


def peaks_mw(areas: dict[str, AreaDraft]) -> dict[str, float]:
    """The most that each area supplies in the witness."""
    return {name: area.operations[BASE].supply_mw.max() for name, area in areas.items()}


def draft_area(settings: Settings, random: np.random.Generator, units: Units) -> AreaDraft:
    """Draw an area's ordinary day, with one commitment that serves every scenario."""
    overhauled = _choose_overhaul(units)
    working = {name: unit for name, unit in units.items() if name != overhauled}
    usual = draw_weather(settings, random, capacity_mw(working))
    weathers = {
        BASE: usual,
        COLD_SNAP: usual.colder(settings),
        WIND_FORECAST: usual.calmer(settings),
    }
    commitment = commit(working, np.max([w.thermal_need_mw for w in weathers.values()], axis=0))
    if overhauled:
        commitment[overhauled] = np.zeros(settings.periods, dtype=bool)
    operations = {key: operate(units, commitment, weather) for key, weather in weathers.items()}

    plans = operations[BASE].thermal
    units = {name: with_history(unit, plans[name], random) for name, unit in units.items()}
    if overhauled:
        rest = units[overhauled].time_down_minimum
        wait = {"time_down_t0": max(rest - settings.event_period, 1)}
        wait["time_down_minimum"] = wait["time_down_t0"] + settings.event_period
        units[overhauled] = units[overhauled].model_copy(update=wait)
    return AreaDraft(units, operations, overhauled)


def area_of(units: Units, operation: Operation, random: np.random.Generator) -> AreaDraft:
    """An area that runs in this one way, and so has no scenarios of its own."""
    started = {n: with_history(unit, operation.thermal[n], random) for n, unit in units.items()}
    return AreaDraft(started, {BASE: operation}, None)


def _choose_overhaul(units: Units) -> str | None:
    """The largest of the cheaper units, so that losing it matters.

    pglib-uc cannot say that a unit fails at noon. It can say that a unit is held off until noon,
    and a scenario can then take it away without touching the morning.
    """
    free = sorted((n for n in units if not units[n].must_run), key=lambda n: merit(units[n]))
    if len(free) < FEWEST_UNITS_FOR_OVERHAUL:
        return None
    return max(free[: len(free) // 3], key=lambda name: units[name].power_output_maximum)


def _names(settings: Settings) -> list[str]:
    names = (name if n == 1 else f"{name}-{n}" for n in count(1) for name in AREA_NAMES)
    return list(islice(names, settings.areas))
