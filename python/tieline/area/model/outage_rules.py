"""What outages mean for a unit, in whatever format its data are written.

It is off during each. If it is running as the open periods begin, it shuts down in good order
before the first. If its minimum up time and its ramps leave no way to, it runs until the outage and
trips. Either way it returns after its minimum down time, and within its ramps.

Formats differ in how ramps limit a stop, so that is all that each has to say for itself.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from tieline.common.arrays import Bools


@dataclass(frozen=True)
class Course:
    """What its outages ask of a unit in the open periods."""

    must_be_on: Bools
    must_be_off: Bools
    trips_at: int | None = None  # It stops then, whatever its ramps and its minimum up time.


def course(
    out: Bools,
    *,
    running: bool,
    can_shut_down: Callable[[range], bool],
    periods_to_run: int = 0,
    min_down_periods: int = 0,
) -> Course:
    """`periods_to_run` is what is left of its minimum up time. `can_shut_down` says whether its
    ramps let one of the given periods be its first off."""
    period, begins = np.arange(len(out)), int(out.argmax())
    stops = range(max(periods_to_run, 0), begins + 1)
    if not (running and out.any()) or (begins > 0 and stops and can_shut_down(stops)):
        return Course(np.zeros_like(out), out)
    resting = (period >= begins) & (period < begins + min_down_periods)
    return Course(period < begins, out | resting, begins)
