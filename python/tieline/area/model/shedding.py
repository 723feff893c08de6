"""Which series of an own solver's plan are load that is shed."""

from collections.abc import Mapping
from typing import Protocol, runtime_checkable

# A source named as load shedding counts from this cost of a MWh on, even beside dearer ones.
SURELY_PER_MWH = 1000


@runtime_checkable
class KnowsShedding(Protocol):
    """What an own solver offers if it can tell."""

    def shedding_series(self) -> Mapping[str, float] | None:
        """The MW that one unit of each stands for, or 0 if that is not known.

        None means that it cannot tell for this file.
        """
        ...


def shedding_of(solver: object) -> Mapping[str, float] | None:
    return solver.shedding_series() if isinstance(solver, KnowsShedding) else None
