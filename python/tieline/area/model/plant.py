"""What a format must tell real_state.py of its units and stores."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, Protocol, runtime_checkable

from tieline.area.model.eras import Eras, StoreData, UnitData
from tieline.area.model.replay import Rules
from tieline.area.model.track import S, State, Track


@dataclass(frozen=True)
class Part(Generic[S]):
    """A unit or a store of a run's file."""

    rules: Callable[[Eras[Any]], Rules[S]]
    opening: S  # from which its model begins, unless it is told another
    stated: S | None  # at the file's own start
    known: Track[S]  # as far as the format's own record goes, in case the plan has no track
    # Its model chooses where it begins, as for a cyclic store. Only the plan will tell.
    is_free: bool = False


@runtime_checkable
class Plant(Protocol):
    """A format, for a run whose first open period is `first`. Data are those of the run's file,
    from a period that may lie before the horizon."""

    def unit(self, name: str, first: int) -> Part[State]: ...
    def store(self, name: str, first: int) -> Part[float]: ...
    def unit_data(self, name: str, first: int, since: int) -> Eras[UnitData]: ...
    def store_data(self, name: str, first: int, since: int) -> Eras[StoreData]: ...
