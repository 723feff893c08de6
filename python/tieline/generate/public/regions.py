"""The weather of a public grid: a load shape for each area, and wind farms."""

from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.generate.public.case import Case
from tieline.generate.settings import Settings
from tieline.generate.weather import drift

MOST_LAG_HOURS = 1.5  # by which an area's load leads or follows the system's
LOAD_SPREAD = 0.03  # of an area's load about the system's shape
FARMS_AN_AREA = 8


class WindFarms(NamedTuple):
    bus: Ints
    available_mw: Floats  # [farm, period]


def regional_shape(shape: Floats, random: np.random.Generator) -> Floats:
    """The system's shape a little earlier or later, with local weather, and at most its peak."""
    hours = np.arange(len(shape))
    lagged = np.interp(hours + random.uniform(-MOST_LAG_HOURS, MOST_LAG_HOURS), hours, shape)
    weather = drift(Settings(periods=len(shape)), random, 10)
    return np.asarray(np.minimum(lagged * (1 + LOAD_SPREAD * (weather - 1)), 1))


def draw_wind(
    case: Case, area: Ints, labels: list[int], share: float, periods: int, seed: int
) -> WindFarms:
    """Each area gets that share of its peak load. Farms stand where its largest generators do,
    since the network there can carry their output away."""
    settings, random = Settings(periods=periods), np.random.default_rng([seed, 1])
    front, buses, available_mw = drift(settings, random, 18), [], []
    size_mw = np.zeros(len(area))
    np.add.at(size_mw, [g.bus for g in case.generators], [g.output_mw[-1] for g in case.generators])
    for label in labels if share else []:
        own = np.flatnonzero((area == label) & (size_mw > 0))
        sites = own[np.argsort(-size_mw[own], kind="stable")[:FARMS_AN_AREA]]
        capacity_mw = share * case.load_mw[area == label].clip(min=0).sum()
        regional = drift(settings, random, 12)
        for site in sites:
            strength = 0.8 * front + 0.9 * regional + 0.4 * drift(settings, random, 4) - 0.5
            farm_mw = capacity_mw * size_mw[site] / size_mw[sites].sum()
            buses.append(site)
            available_mw.append((farm_mw / (1 + np.exp(-strength))).round(3))
    return WindFarms(np.array(buses, np.int64), np.reshape(available_mw, (-1, periods)))
