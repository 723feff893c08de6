"""What others must know of a PyPSA area's plans, without importing the adapter."""

from collections.abc import Mapping
from typing import Protocol, runtime_checkable

from tieline.common.arrays import Floats

# Counts the periods that were planned as a network. Plans of earlier builds have no counters.
PLANNED = "history/periods/planned"
# Begins the names of those that count for how long a unit has been on, or off if they are negative.
PERIODS_ON = "history/periods_on/"
# In a run's working copy of the file: where units and stores really stand, if not as planned.
REAL_STATE = "x-real_state"


@runtime_checkable
class Recounts(Protocol):
    """An engine that corrects the counters which an earlier release has stored."""

    def is_miscounted(self, plan: Mapping[str, Floats]) -> bool:
        """Whether these open periods were planned by the wrong ones."""
        ...
