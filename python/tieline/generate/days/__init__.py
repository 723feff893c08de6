"""The kinds of day. All but the ordinary one are hard for the method in one way each."""

from collections.abc import Callable
from dataclasses import replace

from tieline.generate.days import large_units, prices, scarce, solar
from tieline.generate.draft import Draft, draft_study
from tieline.generate.settings import Day, Settings

SMALL_AREA_UNITS = 5, 40
OPEN_LIMIT_MW = 1e9


def draft_day(settings: Settings) -> Draft:
    """Draw a study of the kind that the settings name."""
    kinds: dict[Day, Callable[[Settings], Draft]] = {
        Day.ORDINARY: draft_study,
        Day.SCARCE: scarce.scarce,
        Day.SHORTAGE: scarce.shortage,
        Day.PRICED_SHORTAGE: scarce.priced_shortage,
        Day.SOLAR: solar.solar,
        Day.NEGATIVE_PRICES: prices.negative_prices,
        Day.PRICE_STEPS: prices.price_steps,
        Day.OPEN_BORDERS: _open_borders,
        Day.SMALL_AREAS: _small_areas,
        Day.LARGE_UNITS: large_units.large_units,
        Day.RIVAL_STATIONS: large_units.rival_stations,
    }
    return kinds[settings.day](settings)


def _open_borders(settings: Settings) -> Draft:
    """One tie, a third of the ties or all of them have no practical limit, and no ramp."""
    draft, random = draft_study(settings), settings.random("open borders")
    count = random.choice([1, max(len(draft.ties) // 3, 1), len(draft.ties)])
    for name in random.permutation(list(draft.ties))[:count]:
        tie = draft.ties[name]
        tie.limit_mw = tie.reverse_limit_mw = OPEN_LIMIT_MW
        tie.ramp_mw = tie.flow_t0_mw = None
    return draft


def _small_areas(settings: Settings) -> Draft:
    return draft_study(replace(settings, generators=SMALL_AREA_UNITS))
