"""What kind of study to generate."""

from dataclasses import dataclass
from datetime import datetime
from enum import StrEnum

import numpy as np

from tieline.common.arrays import Floats
from tieline.study import InputError
from tieline.study.fields import MOST_PERIODS
from tieline.study.times import DAY_MS, unix_ms

MOST_UPDATES = 999


class Networks(StrEnum):
    """Which areas get a DC network."""

    NONE = "none"
    SOME = "some"
    ALL = "all"


class Fleet(StrEnum):
    """Where thermal units come from: our own technologies, or a part of pglib-uc."""

    SYNTHETIC = "synthetic"
    FERC = "ferc"
    CA = "ca"
    RTS_GMLC = "rts_gmlc"
    PGLIB = "pglib"  # each area from one of the three


class Day(StrEnum):
    """What makes the study hard. The package's docstring describes each kind."""

    ORDINARY = "ordinary"
    SCARCE = "scarce"
    SHORTAGE = "shortage"
    PRICED_SHORTAGE = "priced-shortage"
    SOLAR = "solar"
    NEGATIVE_PRICES = "negative-prices"
    PRICE_STEPS = "price-steps"
    OPEN_BORDERS = "open-borders"
    SMALL_AREAS = "small-areas"
    LARGE_UNITS = "large-units"
    RIVAL_STATIONS = "rival-stations"


@dataclass(frozen=True)
class Settings:
    """The options of `tieline generate`. A bad one raises InputError."""

    areas: int = 12
    generators: tuple[int, int] = (300, 800)  # the fewest and the most thermal units in an area
    ties: int | None = None  # by default about five an area, so 30 for twelve areas
    periods: int = 48
    seed: int = 1
    period_minutes: float = 60
    networks: Networks = Networks.SOME
    buses: int | None = None  # in each network; by default 4 to 40, by the area's size
    money_scale: float = 1.0  # multiplies every cost
    fleet: Fleet = Fleet.SYNTHETIC
    day: Day = Day.ORDINARY
    updates: int = 0  # the length of a chain of small forecast updates, written as scenarios
    # These two are off as in a study's files. For their gains, the reasons and the journal entries,
    # see `Tie.reactance` in study/grid_file.py and `share_offers` in study/area_file.py.
    reactances: bool = False  # whether the AC ties obey Kirchhoff's laws
    share_offers: bool = False  # whether the areas consent to sending their supply curves
    start: datetime | None = None  # when period 0 begins, for the grid and every area
    storage: bool = False
    hydro_areas: int = 0  # how many areas have few units, and stores that could meet their peak
    contingencies: bool = False  # whether each network must survive the loss of any line
    losses: bool = False  # on the ties that have no reactance
    flow_based: bool = False
    standing_votes: bool = False  # see `standing_vote` in study/area_file.py

    def __post_init__(self) -> None:
        fewest, most = self.generators
        period_ms = round(self.period_minutes * 60_000) if 1e-3 <= self.period_minutes <= 1e5 else 1
        for option, sound, reason in (
            ("--areas", self.areas >= 1, "must be at least 1"),
            ("--generators", 0 <= fewest <= most, "must be LOW:HIGH with 0 <= LOW <= HIGH"),
            ("--ties", self.ties is None or self.ties >= 0, "must not be negative"),
            ("--periods", 1 <= self.periods <= MOST_PERIODS, f"must be 1 to {MOST_PERIODS}"),
            ("--seed", self.seed >= 0, "must not be negative"),
            ("--period-minutes", 1e-3 <= self.period_minutes <= 1e5, "must be 0.001 to 100,000"),
            (
                "--start",
                not unix_ms(self.start) % DAY_MS,
                "must be a midnight UTC, as the days are",
            ),
            (
                "--start",
                not self.start or not DAY_MS % period_ms,
                "needs periods that divide a day",
            ),
            (
                "--contingencies",
                not self.contingencies or self.networked_areas > 0,
                "needs an area with a network: give --networks all",
            ),
            ("--hydro-areas", 0 <= self.hydro_areas <= self.areas, "must be 0 to --areas"),
            (
                "--hydro-areas",
                not self.hydro_areas or self.day not in (Day.SHORTAGE, Day.PRICED_SHORTAGE),
                f"must be 0 with --day {self.day}, as their stores would end the shortage",
            ),
            ("--buses", self.buses is None or self.buses >= 2, "must be at least 2"),
            ("--money-scale", 0 < self.money_scale <= 1e6, "must be above 0 and at most 1e6"),
            ("--generators", fewest > 0 or self.day is Day.ORDINARY, "must be above 0 with --day"),
            ("--updates", 0 <= self.updates <= MOST_UPDATES, f"must be 0 to {MOST_UPDATES}"),
            ("--updates", self.periods > 1 or not self.updates, "needs at least 2 periods"),
        ):
            if not sound:
                raise InputError("", option, reason)

    @property
    def networked_areas(self) -> int:
        some = (self.areas + 1) // 3
        return {Networks.NONE: 0, Networks.SOME: some, Networks.ALL: self.areas}[self.networks]

    @property
    def period_hours(self) -> float:
        return self.period_minutes / 60

    @property
    def hours(self) -> Floats:
        """The time at which each period starts, from midnight of the first day."""
        return np.arange(self.periods, dtype=float) * self.period_hours

    @property
    def event_period(self) -> int:
        """The first period that the scenarios change: a quarter of the way in."""
        return max(self.periods // 4, 1)

    def random(self, purpose: str) -> np.random.Generator:
        """A stream for each purpose, so that changing one option leaves the other draws alone."""
        return np.random.default_rng([self.seed, *purpose.encode()])
