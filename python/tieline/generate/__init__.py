"""Seeded synthetic studies, each built around a schedule that proves it feasible.

Each of these scenarios is feasible from period 0, and leaves the horizon's first quarter unchanged:

- `cold-snap`: demand rises by 6% over four hours.
- `wind-forecast`: the wind falls 35% short of its forecast.
- `tie-outage`: the largest tie trips.
- `unit-loss`: a large, cheap unit does not return from overhaul. It needs an area with eight units
  that are not must-run.

`--updates` adds a chain of scenarios, each of which changes demand by about 0.1% and wind by about
1%. Run `update-002-from-24` with `--from-period 24`. They are not guaranteed to be feasible.

`--day` gives a study one difficulty. The first four kinds have only the scenario `tie-outage`,
because the others might make them infeasible.

- `scarce`: in one period only 0.2 to 5% of all capacity is left after demand and reserve.
- `shortage`: capacity is 0.5 to 2% too low, so a run must be refused.
- `priced-shortage`: the same, but every area has a `shedding_price` of 3,000 to 20,000 a MWh.
- `solar`: solar that cannot be curtailed meets 60 to 90% of every area's load at noon.
- `negative-prices`: in a third of the areas, the cheaper units are paid to run.
- `price-steps`: all costs are a hundred times higher in up to half of the areas.
- `open-borders`: one tie, a third of the ties or all of them have a limit of 1e9 MW.
- `small-areas`: each area has 5 to 40 units, whatever `--generators` says.
- `large-units`: each area has two to four inflexible units, each with 8 to 15% of the capacity of
  its others.
- `rival-stations`: three stations, which run flat out or not at all, share a corridor that carries
  only one or two. It needs five areas. Its scenario `rota` fixes the choice among them.

Other options draw from these ranges:

- `--storage`: three to eight stores in each area, with 5 to 15% of its peak.
- `--hydro-areas`: 40 units and 80 lakes, ponds and pumped plants, with 115% of the area's peak.
- `--losses`: 0.5 to 2% on AC ties without a reactance, and 2 to 4% on HVDC links.
- `--contingencies`: emergency limits of 125%, or what the known schedule needs.
- `--reactances`: ties and lines large enough for that schedule's loop flows.
- `--fleet pglib`: real units, with new initial conditions and each area's own fuel price.
"""

from pathlib import Path

from tieline.generate.days import draft_day
from tieline.generate.files import GeneratedStudy, finish
from tieline.generate.settings import Day, Fleet, Networks, Settings

__all__ = ["Day", "Fleet", "GeneratedStudy", "Networks", "Settings", "generate"]


def generate(out: Path | str, settings: Settings) -> GeneratedStudy:
    """Write a study to `out`. The same settings always give the same files."""
    study = finish(draft_day(settings))
    study.write(Path(out))
    return study
