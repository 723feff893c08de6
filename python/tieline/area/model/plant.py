"""What a format must tell real_state.py of its units and stores."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Generic, Protocol, runtime_checkable

from tieline.area.model.replay import Rules
from tieline.area.model.track import S, State, Track


@dataclass(frozen=True)
class Part(Generic[S]):
    """A unit or a store of a run's file."""

    rules: Rules[S]
    opening: S  # from which its model begins, unless it is told another
    stated: S | None  # at the file's own start
    known: Track[S]  # as far as the format's own record goes, in case the plan has no track
    # The links by which a store is charged or drawn on: the MWh that it gains by a MW of each.
    links: Mapping[str, float] = field(default_factory=dict)
    # What a MW of a unit's output uses of each budget, in a period.
    budgets: Mapping[str, float] = field(default_factory=dict)
    # Its model chooses where it begins, as for a cyclic store. Only the plan will tell.
    is_free: bool = False


@runtime_checkable
class Plant(Protocol):
    """A format, for a run whose first open period is `first`."""

    def unit(self, name: str, first: int) -> Part[State]: ...
    def store(self, name: str, first: int) -> Part[float]: ...
