"""A gap between horizons in PyPSA's terms. area/model/gap_rules.py has the rules."""

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import Generator, Link
from tieline.area.model.gap_rules import Limits, in_gap


def limits_of(item: Generator | Link) -> Limits:
    """Those of the first open period stand for the gap's."""
    low, high = (float(item.p_nom * pu[0]) for pu in (item.p_min_pu, item.p_max_pu))
    up, down = (np.inf if np.isnan(pu[0]) else float(item.p_nom * pu[0]) for pu in item.ramps_pu())
    if not (isinstance(item, Generator) and item.committable):
        return Limits(low, max(high, low), up, down)
    start, stop = (item.p_nom * pu for pu in item.switching_limits_pu())
    return Limits(low, max(high, low), up, down, start, stop, item.min_up_time, item.min_down_time)


def unavailable(area: Area, name: str, generator: Generator, gap: int) -> list[range]:
    """The gap's periods in which its file leaves a committable generator less than its minimum."""
    most_pu = np.asarray(area.file["generators"][name].get("p_max_pu", 1), float)
    return in_gap(most_pu[: area.from_period] < generator.p_min_pu[0], gap) if most_pu.ndim else []
