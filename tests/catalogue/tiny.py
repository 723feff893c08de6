"""Studies small enough to solve by hand, with their optimal costs."""

from dataclasses import dataclass, replace

import numpy as np
from tieline.generate import GeneratedStudy, Settings
from tieline.generate.draft import AreaDraft, Draft
from tieline.generate.files import finish

from tests.catalogue.handmade import add_tie, area, unit_document

PERIODS = 4


@dataclass(frozen=True)
class Tiny:
    study: GeneratedStudy
    optimal_cost: float


def _alone() -> Tiny:
    """One area. The cheap unit takes the first 100 MW."""
    draft = _draft(
        north=area(
            PERIODS,
            (unit_document(10, 100, 10), [50, 100, 100, 80]),
            (unit_document(10, 100, 30), [0, 20, 60, 0]),
        )
    )
    return _tiny(draft, 330 * 10 + 80 * 30)


def _pair() -> Tiny:
    """The cheap north sends what the south needs, up to the tie's 60 MW."""
    draft = _draft(
        north=area(PERIODS, (unit_document(0, 200, 10), [50, 50, 50, 50])),
        south=area(PERIODS, (unit_document(0, 200, 30), [40, 100, 120, 60])),
    )
    add_tie(draft, "north", "south", 60, np.zeros(PERIODS))
    return _tiny(draft, (200 + 220) * 10 + 100 * 30)


def _chain() -> Tiny:
    """Through an empty middle, a ramp of 20 MW lets 20, 40, 60 and 80 MW reach the south."""
    draft = _draft(
        north=area(PERIODS, (unit_document(0, 300, 10), [50] * PERIODS)),
        middle=area(PERIODS),
        south=area(PERIODS, (unit_document(0, 200, 40), [100] * PERIODS)),
    )
    add_tie(draft, "north", "middle", 100, np.zeros(PERIODS))
    tie = add_tie(draft, "south", "middle", 100, np.zeros(PERIODS))
    tie.kind, tie.ramp_mw, tie.flow_t0_mw = "hvdc", 20, 0
    return _tiny(draft, (200 + 200) * 10 + 200 * 40)


def _start() -> Tiny:
    """The north's big unit pays for its start only by serving both areas, in periods 1 and 2."""
    big = unit_document(100, 200, 10, startup=[{"lag": 1, "cost": 3000}])
    draft = _draft(
        north=area(PERIODS, (big, [0] * PERIODS), (unit_document(0, 80, 30), [30, 60, 60, 30])),
        south=area(PERIODS, (unit_document(0, 100, 35), [40, 90, 90, 40])),
    )
    add_tie(draft, "north", "south", 100, np.zeros(PERIODS))
    return _tiny(draft, 3000 + 300 * 10 + 140 * 30)


def _shedding() -> Tiny:
    """The south lacks 100 MW in one period, and the north, which may not shed, can spare 50."""
    draft = _draft(
        north=area(PERIODS, (unit_document(0, 130, 10), [80] * PERIODS)),
        south=area(PERIODS, (unit_document(0, 100, 30), [50, 100, 50, 50])),
    )
    add_tie(draft, "north", "south", 200, np.zeros(PERIODS))
    draft.areas["south"].unserved_mw = np.array([0.0, 100, 0, 0])
    draft.areas["south"].shortage_prices["shedding_price"] = 1e6
    return _tiny(draft, 520 * 10 + 100 * 30 + 50 * 1e6)


def _draft(**areas: AreaDraft) -> Draft:
    return Draft(Settings(periods=PERIODS), areas, {})


def _tiny(draft: Draft, optimal_cost: float) -> Tiny:
    return Tiny(replace(finish(draft), scenarios={}), optimal_cost)


TINY = {
    "alone": _alone(),
    "pair": _pair(),
    "chain": _chain(),
    "start": _start(),
    "shedding": _shedding(),
}
