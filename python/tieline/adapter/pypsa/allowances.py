"""Where a run departs from PyPSA's rules in ways that no attribute can say."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from tieline.area.model.outage_rules import Course
from tieline.common.arrays import Floats


class Range(NamedTuple):
    """Of a level in each period. As in PyPSA, NaN is no limit."""

    low_mwh: Floats
    high_mwh: Floats


class Aim(NamedTuple):
    """A range that takes the place of a level's set points, and may be missed at a price a MWh."""

    low_mwh: Floats
    high_mwh: Floats
    price: float


@dataclass(frozen=True)
class Allowances:
    """The translation, PyPSA's own model and the check each apply these."""

    courses: Mapping[str, Course]  # by committable generator
    limits: Mapping[str, Range]  # by the series of every level, in place of its attributes
    aims: Mapping[str, Aim]  # by the series of each level that may give way
