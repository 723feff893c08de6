"""Where a run departs from PyPSA's rules in ways that no attribute can say."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tieline.area.model.outage_rules import Course


@dataclass(frozen=True)
class Allowances:
    """The translation, PyPSA's own model and the check each apply these."""

    courses: Mapping[str, Course]  # by committable generator
    # By the series of each level that may miss its set points, the price of a MWh.
    level_prices: Mapping[str, float] = field(default_factory=dict)
