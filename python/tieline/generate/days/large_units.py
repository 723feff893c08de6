"""Days on which a few decisions to run or not to run are each worth a large share of the cost."""

import math
from dataclasses import replace

import numpy as np

from tieline.area.model.plan import UnitPlan
from tieline.generate.draft import BASE, AreaDraft, Draft, draft_area, draft_study, peaks_mw
from tieline.generate.files import ROTA
from tieline.generate.fleet import rescaled
from tieline.generate.settings import Settings
from tieline.generate.ties import TieDraft, draw_ties
from tieline.generate.witness import Units, capacity_mw, merit
from tieline.study import InputError
from tieline.study.area_file import CurvePoint, StartupCategory, ThermalGenerator

LARGE_UNITS = 2, 4  # in each area
LARGE_SHARE = 0.08, 0.15  # of the small units' capacity, for each large one
SMALL_UNIT_MW = 10  # on average
MINIMUM_HOURS = 12  # up and down, for a large unit or a station

STATIONS = 3
STATION_MW = 1600
STATION_PRICE = 0.2  # as a share of the price at the far end of the corridor
POCKET_MW = 300  # the capacity of the other units of an area behind the corridor


def large_units(settings: Settings) -> Draft:
    """Each area has a few large, inflexible units, whose costs are near its usual price."""
    return draft_study(settings, _with_large_units)


def rival_stations(settings: Settings) -> Draft:
    """Three areas each have a cheap station that runs flat out or not at all. A fourth joins them
    to the rest, by a corridor that is too narrow for all three.

    The scenario `rota` decides by hand which stations run. Its schedules fit the study itself.
    """
    if settings.areas < STATIONS + 2:
        raise InputError("", "--areas", f"must be at least {STATIONS + 2} for rival stations")
    draft, random = draft_study(settings), settings.random("stations")
    *others, hub = list(draft.areas)[:-STATIONS]
    owners = list(draft.areas)[-STATIONS:]
    peaks = peaks_mw({name: draft.areas[name] for name in others})
    ties = settings.ties and max(settings.ties - STATIONS - 1, 0)
    draft.ties = draw_ties(replace(settings, ties=ties), peaks)
    for name in (hub, *owners):
        units = _shrunk(draft.areas[name].units, POCKET_MW)
        draft.areas[name] = draft_area(settings, settings.random(f"pocket {name}"), units)

    market, fitting = max(peaks, key=peaks.__getitem__), int(random.integers(1, STATIONS))
    _join(draft, hub, market, (fitting + 0.25) * STATION_MW)
    price = STATION_PRICE * _usual_price(draft.areas[market].units)
    draft.scenarios[ROTA] = {}
    for rank, name in enumerate(random.permutation(owners).tolist()):
        size_mw = STATION_MW - 20 * rank
        station = _station(settings, size_mw, size_mw, price * (1 + 0.01 * rank))
        _add_idle(draft.areas[name], "station", station)
        _join(draft, name, hub, 1.25 * STATION_MW)
        off = {"power_output_minimum": 0, "power_output_maximum": 0}
        patch = {"thermal_generators": {"station": {"must_run": 1} if rank < fitting else off}}
        draft.scenarios[ROTA][f"areas/{name}.json"] = patch
    return draft


def _with_large_units(settings: Settings, random: np.random.Generator, units: Units) -> AreaDraft:
    fleet = _shrunk(units, SMALL_UNIT_MW * len(units))
    small_mw, price = capacity_mw(fleet), _usual_price(fleet)
    for number in range(random.integers(*LARGE_UNITS, endpoint=True)):
        high = round(small_mw * random.uniform(*LARGE_SHARE), 1)
        low, own_price = round(high * random.uniform(0.6, 0.9), 1), price * random.uniform(0.9, 1.2)
        fleet[f"large-{number + 1}"] = _station(settings, low, high, own_price)
    return draft_area(settings, random, fleet)


def _shrunk(units: Units, total_mw: float) -> dict[str, ThermalGenerator]:
    factor = total_mw / capacity_mw(units)
    return {name: rescaled(unit, size=factor, money=factor) for name, unit in units.items()}


def _usual_price(units: Units) -> float:
    """The cost of a MW for a period, at the middle of the merit order."""
    ordered = sorted(units.values(), key=merit)
    reached_mw = np.cumsum([unit.power_output_maximum for unit in ordered])
    return merit(ordered[np.searchsorted(reached_mw, reached_mw[-1] / 2)])


def _station(settings: Settings, low: float, high: float, price: float) -> ThermalGenerator:
    """A unit that is off and free to start, with long minimum times and one price for a MW."""
    periods = math.ceil(MINIMUM_HOURS / settings.period_hours)
    return ThermalGenerator(
        must_run=False,
        power_output_minimum=low,
        power_output_maximum=high,
        time_up_minimum=periods,
        time_down_minimum=periods,
        power_output_t0=0,
        unit_on_t0=False,
        time_up_t0=0,
        time_down_t0=periods,
        startup=[StartupCategory(lag=periods, cost=high * price / settings.period_hours)],
        piecewise_production=[CurvePoint(mw=mw, cost=mw * price) for mw in sorted({low, high})],
        ramp_up_limit=high,
        ramp_down_limit=high,
        ramp_startup_limit=high,
        ramp_shutdown_limit=high,
    )


def _add_idle(area: AreaDraft, name: str, unit: ThermalGenerator) -> None:
    """Add a unit that the witness leaves off."""
    area.units[name] = unit
    for operation in area.operations.values():
        operation.thermal[name] = UnitPlan.off(len(area.operations[BASE].supply_mw))


def _join(draft: Draft, start: str, end: str, limit_mw: float) -> None:
    idle = np.zeros(draft.settings.periods)
    draft.ties[f"{start}-{end}-1"] = TieDraft(start, end, limit_mw, limit_mw, idle)
