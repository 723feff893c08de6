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
    head_start_mw: float  # by how much that is higher for a start in period 0
    last_mw: float  # on output plus reserve in the last period on
    last_output_mw: float  # on output alone then, which must also ramp down to nothing


def headroom(unit: Unit) -> Headroom:
    """Combine a unit's range, its ramps and its start-up and shut-down limits."""
    full_mw = unit.maximum_mw - unit.minimum_mw
    first_mw = float(np.clip(unit.startup_limit_mw - unit.minimum_mw, 0, full_mw))
    last_mw = float(np.clip(unit.shutdown_limit_mw - unit.minimum_mw, 0, full_mw))
    first_mw, head_start_mw = min(first_mw, unit.ramp_up_mw), 0.0
    if unit.initial_most_mw is not None and not unit.initially_on:
        head_start_mw = min(unit.initial_above_mw[1] + unit.ramp_up_mw, full_mw) - first_mw
    return Headroom(
        full_mw=full_mw,
        first_mw=first_mw,
        head_start_mw=head_start_mw,
        last_mw=last_mw,
        last_output_mw=min(last_mw, unit.ramp_down_mw),
    )
