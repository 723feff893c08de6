"""Days on which demand swells until, in one period, it needs nearly every unit, or more."""

from dataclasses import replace
from functools import partial

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.generate.draft import BASE, AreaDraft, Draft, area_of, draft_study, peaks_mw
from tieline.generate.settings import Settings
from tieline.generate.weather import RESERVE_SHARE, Weather, draw_weather
from tieline.generate.witness import Units, capacity_mw, commit, operate, running_longer
from tieline.study.area_file import ThermalGenerator

SPARE_SHARE = 0.002, 0.05  # of all capacity, left after demand and reserve at the peak
SHORT_SHARE = 0.005, 0.02  # of all capacity, missing at the peak of a shortage
PEAK_HOUR = 18.5
SWELL_HOURS = 10  # on each side of the peak
IMPORT_SHARE = 0.4  # of a tie's limit, which an importing area needs at the peak
SHEDDING_PRICE_PER_MWH = 3000, 20_000  # about the range of the European markets' figures
RESERVE_PRICE_SHARE = 0.1, 0.5  # of the shedding price


def scarce(settings: Settings) -> Draft:
    """Half of the areas must import at the peak. Each order of magnitude of spare is as likely."""
    return _with_spare(settings, np.exp(settings.random("spare").uniform(*np.log(SPARE_SHARE))))


def shortage(settings: Settings) -> Draft:
    """Demand and reserve exceed all capacity at the peak, so that no schedule exists."""
    draft, peak = _with_spare(settings, SPARE_SHARE[0]), _peak(settings)
    short = settings.random("spare").uniform(*SHORT_SHARE)
    for area in draft.areas.values():
        base = area.operations[BASE]
        wanted_mw = (1 + short) * _available_mw(area.units, base.weather)[peak]
        # The file asks for less reserve than the weather does if the witness cannot hold it all.
        held_mw = min(base.weather.reserve_mw[peak], 0.95 * base.reserve_mw[peak])
        area.unserved_mw = (wanted_mw - base.supply_mw[peak] - held_mw) * _swell(settings) ** 8
    return draft


def priced_shortage(settings: Settings) -> Draft:
    """The same day, with each area's own prices for shedding load and for holding less reserve.

    Giving up reserve is cheaper, and mostly enough. So that load is shed too, about half of the
    studies put no price on reserve.
    """
    draft, random = shortage(settings), settings.random("shortage prices")
    reserve_is_priced = random.random() < 0.5
    for area in draft.areas.values():
        price = np.round(random.uniform(*SHEDDING_PRICE_PER_MWH), -2).item()
        price *= settings.period_hours * settings.money_scale
        area.shortage_prices["shedding_price"] = price
        share = round(random.uniform(*RESERVE_PRICE_SHARE), 2)
        if reserve_is_priced:
            area.shortage_prices["reserve_shortfall_price"] = share * price
    return draft


def _with_spare(settings: Settings, spare: float) -> Draft:
    draft, swell = draft_study(settings, partial(_area, spare=spare)), _swell(settings)
    by_size = sorted(draft.areas, key=peaks_mw(draft.areas).__getitem__)
    importers = by_size[::2]
    steepest = max(np.abs(np.diff(swell, prepend=0)).max(), 1e-9)
    for tie in draft.ties.values():
        mw = IMPORT_SHARE * np.min([tie.limit_mw, tie.reverse_limit_mw])
        if tie.ramp_mw is not None:
            mw, tie.flow_t0_mw = min(mw, 0.9 * tie.ramp_mw / steepest), 0
        direction = (tie.to_area in importers) - (tie.from_area in importers)
        tie.flow_mw = (direction * mw * swell).round(2)
    draft.tight_periods = np.flatnonzero(swell > 0.5).tolist()
    draft.store_use = swell**8  # so that stores make the peak no less tight
    return draft


def _area(settings: Settings, random: np.random.Generator, units: Units, spare: float) -> AreaDraft:
    usual, peak = draw_weather(settings, random, capacity_mw(units)), _peak(settings)
    highest_mw = _available_mw(units, usual) * (1 - spare) / (1 + RESERVE_SHARE)
    demand_mw = usual.demand_mw + _swell(settings) * (highest_mw - usual.demand_mw)
    weather = replace(usual, demand_mw=demand_mw, reserve_mw=(RESERVE_SHARE * demand_mw).round(2))

    def in_time_for_the_peak(unit: ThermalGenerator, wanted: Bools) -> Bools:
        span_mw = unit.power_output_maximum - unit.power_output_minimum
        ramp_mw = max(min(unit.ramp_up_limit, unit.ramp_down_limit), 1e-9)
        near = np.abs(np.arange(settings.periods) - peak) <= span_mw / ramp_mw + 1
        return running_longer(unit, wanted | near)

    commitment = commit(units, weather.thermal_need_mw, in_time_for_the_peak)
    return area_of(units, operate(units, commitment, weather, peak), random)


def _available_mw(units: Units, weather: Weather) -> Floats:
    farms_mw = (farm.maximum_mw for farm in weather.farms.values())
    return sum(farms_mw, np.full_like(weather.demand_mw, capacity_mw(units)))


def _peak(settings: Settings) -> int:
    """One of the horizon's evenings or, if it has none, three quarters of the way in."""
    evenings = np.arange(PEAK_HOUR, settings.periods * settings.period_hours, 24)
    if not len(evenings):
        return 3 * settings.periods // 4
    return int(settings.random("peak").choice(evenings) / settings.period_hours)


def _swell(settings: Settings) -> Floats:
    """Rises smoothly from 0 to exactly 1 at the peak, and falls again."""
    away = np.abs(settings.hours - settings.hours[_peak(settings)]) / SWELL_HOURS
    swell: Floats = (1 + np.cos(np.pi * np.minimum(away, 1))) / 2
    return swell
