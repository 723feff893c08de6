"""Thermal fleets: synthetic ones, and real units from pglib-uc."""

import math
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np

from tieline.generate.pglib import pglib_day
from tieline.generate.settings import Fleet, Settings
from tieline.study.area_file import CurvePoint, StartupCategory, ThermalGenerator

Range = tuple[float, float]


@dataclass(frozen=True)
class Technology:
    """Typical figures of one kind of plant. Shares are of the unit's maximum."""

    name: str
    frequency: float
    maximum_mw: Range
    minimum_share: Range
    hourly_ramp_share: Range
    minimum_hours: tuple[int, int]
    cost_per_mwh: Range
    hot_start_cost_per_mw: Range
    startup_categories: int


TECHNOLOGIES = (
    Technology("nuclear", 0.02, (500, 1100), (0.7, 0.9), (0.1, 0.2), (24, 48), (8, 12), (0, 0), 1),
    Technology("coal", 0.18, (150, 600), (0.3, 0.45), (0.25, 0.5), (6, 12), (20, 34), (40, 80), 3),
    Technology("ccgt", 0.3, (120, 450), (0.3, 0.5), (0.5, 0.9), (3, 6), (30, 48), (25, 55), 3),
    Technology("steam", 0.1, (60, 250), (0.2, 0.35), (0.4, 0.7), (4, 8), (45, 65), (30, 60), 2),
    Technology("turbine", 0.28, (25, 120), (0.25, 0.5), (1, 1), (1, 2), (60, 100), (10, 30), 2),
    Technology("engine", 0.12, (8, 40), (0.15, 0.3), (1, 1), (1, 1), (95, 170), (2, 8), 1),
)
FEWEST_UNITS_FOR_NUCLEAR = 20  # in a smaller fleet its minimum would be most of the load

# The CA files give their costs in thousands.
LIBRARY_MONEY = {Fleet.FERC: 1.0, Fleet.CA: 1000.0, Fleet.RTS_GMLC: 1.0}


def draw_fleet(
    settings: Settings, random: np.random.Generator, count: int, fuel_price: float
) -> dict[str, ThermalGenerator]:
    """Draw an area's units. Their initial conditions are placeholders."""
    source = settings.fleet
    if source is Fleet.PGLIB:
        source = list(LIBRARY_MONEY)[random.integers(len(LIBRARY_MONEY))]
    if source is Fleet.SYNTHETIC:
        hourly = _synthetic_fleet(random, count)
    else:
        hourly = _library_fleet(random, count, source)
    price = fuel_price * LIBRARY_MONEY.get(source, 1.0)
    return {name: localised(unit, settings, price) for name, unit in hourly.items()}


def _synthetic_fleet(random: np.random.Generator, count: int) -> dict[str, ThermalGenerator]:
    choices = TECHNOLOGIES if count >= FEWEST_UNITS_FOR_NUCLEAR else TECHNOLOGIES[1:]
    mix = random.dirichlet([25 * technology.frequency for technology in choices])
    drawn = [choices[index] for index in np.sort(random.choice(len(choices), count, p=mix))]
    return {f"{kind.name}-{n}": _synthetic_unit(random, kind) for n, kind in enumerate(drawn, 1)}


def _synthetic_unit(random: np.random.Generator, kind: Technology) -> ThermalGenerator:
    high = round(random.uniform(*kind.maximum_mw))
    low = round(high * random.uniform(*kind.minimum_share), 1)
    ramp = high * random.uniform(*kind.hourly_ramp_share)
    up, down = random.integers(*kind.minimum_hours, size=2, endpoint=True).tolist()
    start_limit = round(min(low + ramp / 2, high), 1)

    # A no-load cost, then a marginal cost that rises by up to a third over the range.
    mw = np.linspace(low, high, random.integers(2, 5, endpoint=True)).round(1)
    no_load, rise = random.uniform(0.04, 0.12), random.uniform(0.1, 0.35)
    cost = random.uniform(*kind.cost_per_mwh) * (no_load * high + mw + rise * mw**2 / high / 2)
    hot = high * random.uniform(*kind.hot_start_cost_per_mw)
    lags = down + np.cumsum([0, *random.integers(2, 9, size=kind.startup_categories - 1)])
    return ThermalGenerator(
        must_run=kind.name == "nuclear",
        power_output_minimum=low,
        power_output_maximum=high,
        ramp_up_limit=ramp,
        ramp_down_limit=ramp * random.uniform(1, 1.2),
        ramp_startup_limit=start_limit,
        ramp_shutdown_limit=start_limit,
        time_up_minimum=up,
        time_down_minimum=down,
        power_output_t0=0,
        unit_on_t0=False,
        time_up_t0=0,
        time_down_t0=down,
        startup=[StartupCategory(lag=int(lag), cost=hot * 1.5**n) for n, lag in enumerate(lags)],
        piecewise_production=[CurvePoint(mw=x, cost=y) for x, y in zip(mw, cost, strict=True)],
    )


def _library_fleet(
    random: np.random.Generator, count: int, source: Fleet
) -> dict[str, ThermalGenerator]:
    """Draw without replacement, going through the library again if it has too few units."""
    library = _library(source)
    names = list(library)
    fleet: dict[str, ThermalGenerator] = {}
    for copy in range(math.ceil(count / len(names))):
        for index in np.sort(random.permutation(len(names))[: count - len(fleet)]):
            name = names[index]
            fleet[f"{name}-{copy + 1}" if copy else name] = ThermalGenerator(**library[name])
    return fleet


@cache
def _library(source: Fleet) -> dict[str, Any]:
    """The units of one instance. Its siblings differ mainly in demand, reserves and wind."""
    units: dict[str, Any] = pglib_day(source, None, "--fleet")["thermal_generators"]
    return units


def localised(unit: ThermalGenerator, settings: Settings, price: float) -> ThermalGenerator:
    """Restate an hourly unit for the study's periods, the area's fuel price and the money scale."""
    hours = settings.period_hours

    def periods(duration_hours: int) -> int:
        return math.ceil(round(duration_hours / hours, 9))

    def money(cost: float) -> float:
        return float(f"{float(f'{cost * price:.7g}') * settings.money_scale:.12g}")

    startups = {periods(category.lag): money(category.cost) for category in unit.startup}
    changes = {
        "ramp_up_limit": round(unit.ramp_up_limit * hours, 3),
        "ramp_down_limit": round(unit.ramp_down_limit * hours, 3),
        "time_up_minimum": periods(unit.time_up_minimum),
        "time_down_minimum": periods(unit.time_down_minimum),
        "startup": [StartupCategory(lag=lag, cost=cost) for lag, cost in startups.items()],
        "piecewise_production": [
            CurvePoint(mw=point.mw, cost=money(point.cost * hours))
            for point in unit.piecewise_production
        ],
    }
    return unit.model_copy(update=changes)


def rescaled(unit: ThermalGenerator, size: float = 1, money: float = 1) -> ThermalGenerator:
    """The same unit with every power multiplied by `size`, and every cost by `money`."""
    powers = (key for key in ThermalGenerator.model_fields if key.startswith(("power_", "ramp_")))
    changes = {key: getattr(unit, key) * size for key in powers}
    changes["startup"] = [StartupCategory(lag=s.lag, cost=s.cost * money) for s in unit.startup]
    changes["piecewise_production"] = [
        CurvePoint(mw=point.mw * size, cost=point.cost * money)
        for point in unit.piecewise_production
    ]
    return unit.model_copy(update=changes)
