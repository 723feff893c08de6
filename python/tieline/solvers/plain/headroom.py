"""How far above its minimum a unit can be as it starts and as it stops."""

from dataclasses import dataclass

import numpy as np

from tieline.solvers.problem import Unit

# A limit missed by less than this is taken as met: it is the rounding of a figure in a file.
ROUNDING_MW = 1e-3


@dataclass(frozen=True)
class Headroom:
    """Limits in MW above the minimum, each between 0 and `full_mw`."""

    full_mw: float
    first_mw: float  # on output plus reserve in the first period on
    last_mw: float  # on output plus reserve in the last period on
    last_output_mw: float  # on output alone then, which must also ramp down to nothing


def headroom(unit: Unit) -> Headroom:
    """Combine a unit's range, its ramps and its start-up and shut-down limits."""
    full_mw = unit.maximum_mw - unit.minimum_mw
    first_mw = float(np.clip(unit.startup_limit_mw - unit.minimum_mw, 0, full_mw))
    last_mw = float(np.clip(unit.shutdown_limit_mw - unit.minimum_mw, 0, full_mw))
    return Headroom(
        full_mw=full_mw,
        first_mw=min(first_mw, unit.ramp_up_mw),
        last_mw=last_mw,
        last_output_mw=min(last_mw, unit.ramp_down_mw),
    )


def initial_above_mw(unit: Unit) -> float:
    """Return the output above the minimum in the period before 0."""
    return unit.initial_mw - unit.minimum_mw if unit.initially_on else 0
