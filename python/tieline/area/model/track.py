"""What the plans have asked of each unit and store since its checkpoint.

This is all of the past that a plan carries, as `initial.x-past`. It notes nothing of what operators
have stated: their gateway keeps that, and replay.py puts the two together. Periods count from the
plan's period 0.
"""

import math
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import accumulate
from typing import Any, Generic, NamedTuple, Self, TypeVar

from pydantic_core import to_json

from tieline.area.model.eras import Eras, StoreData, UnitData, read_eras
from tieline.study.errors import FieldError
from tieline.study.fields import LARGEST_COUNT


class State(NamedTuple):
    """How a unit stands as a period begins."""

    on: bool
    periods: int  # whole ones since it started or stopped
    mw: float = 0.0
    reserve_mw: float = 0.0

    def then(self, mw: float | None, periods: int = 1) -> "State":
        """After so many periods with this output. None is off."""
        on = mw is not None
        return State(on, min(self.periods * (on == self.on) + periods, LARGEST_COUNT), mw or 0.0)

    def held(self, periods: int) -> "State":
        return self.then(self.output_mw, periods)

    @property
    def output_mw(self) -> float | None:
        return self.mw if self.on else None


S = TypeVar("S", bound=State | float)  # A store's state is its level, in MWh.


class Leg(NamedTuple, Generic[S]):
    """Consecutive periods that were planned alike, or that no plan had."""

    periods: int
    end: float | None = None  # of each: a unit's output, which is None if it is off, or a level
    mw: float = 0.0  # what a store gives, or takes if that is negative
    opening: S | None = None  # from which a run began the first, if not where the plans had led
    is_planned: bool = True

    @classmethod
    def gap(cls, periods: int) -> "Leg[S]":
        return cls(periods, is_planned=False)


class Reading(NamedTuple, Generic[S]):
    """A measurement. A unit's output is NaN if it was not stated."""

    at: float
    period: int  # whose beginning it counts for
    state: S


@dataclass(frozen=True)
class Track(Generic[S]):
    """One unit's or store's. In a plan, its legs end at period 0, where the plan's rows go on."""

    period: int  # of the checkpoint
    heard_from: int  # Measurements for earlier periods are in the checkpoint, or overruled by it.
    state: S  # the real one then. A level is NaN if an earlier release has not kept it.
    planned: S  # and where the plans had it
    legs: Sequence[Leg[S]] = ()

    @property
    def end(self) -> int:
        return self.period + sum(leg.periods for leg in self.legs)

    @property
    def has_steps(self) -> bool:
        """Whether the real state can differ from the plans' without any statement."""
        return self.state != self.planned or any(leg.opening is not None for leg in self.legs)

    def followed_by(self, legs: Iterable[Leg[S]]) -> Self:
        joined = [*self.legs]
        for leg in (leg for leg in legs if leg.periods > 0):
            if joined and leg[1:] == (joined[-1].end, joined[-1].mw, None, joined[-1].is_planned):
                joined[-1] = joined[-1]._replace(periods=joined[-1].periods + leg.periods)
            else:
                joined.append(leg)
        return replace(self, legs=joined)

    def timed_legs(self) -> Iterator[tuple[int, Leg[S]]]:
        """Each with its first period."""
        periods = accumulate((leg.periods for leg in self.legs), initial=self.period)
        return zip(periods, self.legs, strict=False)

    def without_openings(self, periods: Container[int]) -> Self:
        legs = (leg._replace(opening=None) if t in periods else leg for t, leg in self.timed_legs())
        return replace(self, legs=()).followed_by(legs)

    def seen_later(self, shift: int) -> Self:
        return replace(self, period=self.period - shift, heard_from=self.heard_from - shift)


@dataclass(frozen=True)
class Inherited(Generic[S]):
    """What an earlier release had counted, and its gateway may have dropped since."""

    readings: Sequence[Reading[S]] = ()
    out: Sequence[int] = ()  # the periods of outages
    idle_mwh: Mapping[int, float] = field(default_factory=dict)  # a store's change in each of those

    def __bool__(self) -> bool:
        return bool(self.readings or self.out or self.idle_mwh)

    def seen_later(self, shift: int) -> "Inherited[S]":
        readings = [Reading(r.at - shift, r.period - shift, r.state) for r in self.readings]
        idle_mwh = {period - shift: mwh for period, mwh in self.idle_mwh.items()}
        return Inherited(readings, [period - shift for period in self.out], idle_mwh)

    def since(self, bound: int) -> "Inherited[S]":
        return Inherited(
            [each for each in self.readings if each.period >= bound],
            [period for period in self.out if period >= bound],
            {period: mwh for period, mwh in self.idle_mwh.items() if period >= bound},
        )


@dataclass(frozen=True)
class Tracks(Generic[S]):
    """Those of the units, or of the stores. A PyPSA store has the name of its level's series."""

    by_name: Mapping[str, Track[S]] = field(default_factory=dict)
    inherited: Mapping[str, Inherited[S]] = field(default_factory=dict)
    eras: Mapping[str, Eras[Any]] = field(default_factory=dict)  # up to the horizon's end

    def seen_later(self, shift: int) -> "Tracks[S]":
        return Tracks(
            {name: each.seen_later(shift) for name, each in self.by_name.items()},
            {name: each.seen_later(shift) for name, each in self.inherited.items()},
            {name: each.seen_later(shift) for name, each in self.eras.items()},
        )

    def after_a_gap(self, gap: int) -> "Tracks[S]":
        by_name = {name: each.followed_by([Leg.gap(gap)]) for name, each in self.by_name.items()}
        return replace(self, by_name=by_name).seen_later(gap)

    def with_eras_of(self, later: "Tracks[S]", period: int) -> "Tracks[S]":
        """From a period on."""
        eras = {n: self.eras.get(n, each).then(each, period) for n, each in later.eras.items()}
        return replace(self, eras={**self.eras, **eras})


@dataclass(frozen=True)
class Past:
    """An area's tracks. docs/real-state.md describes their document."""

    units: Tracks[State] = field(default_factory=Tracks)
    stores: Tracks[float] = field(default_factory=Tracks)

    @cached_property
    def json(self) -> bytes:
        """All the plans of a run have the same."""
        return to_json({"units": _written(self.units), "stores": _written(self.stores)})

    @classmethod
    def read(cls, document: Any) -> "Past":
        if isinstance(document, Past):
            return document
        try:
            return Past(_read(document["units"], UnitData), _read(document["stores"], StoreData))
        except (AttributeError, LookupError, OverflowError, TypeError, ValueError):
            raise FieldError("is not as Tieline wrote it") from None


def _written(tracks: Tracks[S]) -> dict[str, Any]:
    document: dict[str, Any] = {}
    for name, each in tracks.by_name.items():
        document[name] = {
            "checkpoint": [each.period, each.heard_from, _state_text(each.state)],
            "legs": [*map(_leg_text, each.legs)],
        } | ({} if each.planned == each.state else {"planned": _state_text(each.planned)})
    for name, old in tracks.inherited.items():
        readings = [[each.period, _state_text(each.state)] for each in old.readings]
        document.setdefault(name, {})["inherited"] = {
            "readings": readings,
            "out": [*old.out],
            "idle_mwh": [*old.idle_mwh.items()],
        }
    for name, eras in tracks.eras.items():
        document.setdefault(name, {})["data"] = eras.written()
    return document


def _leg_text(leg: Leg[S]) -> list[object]:
    if leg.opening is not None:
        return [leg.periods, leg.end, leg.mw, _state_text(leg.opening)]
    if not leg.is_planned:
        return [leg.periods]
    return [leg.periods, leg.end, leg.mw] if leg.mw else [leg.periods, leg.end]


def _state_text(state: State | float) -> object:
    if isinstance(state, State):
        return [state.periods, state.output_mw]
    return None if math.isnan(state) else state


def _read(document: dict[str, Any], kind: type[UnitData] | type[StoreData]) -> Tracks[Any]:
    by_name, inherited, eras = {}, {}, {}
    for name, each in document.items():
        if "checkpoint" in each:
            period, heard_from, state = each["checkpoint"]
            states = _state(state), _state(each.get("planned", state))
            by_name[name] = Track(int(period), int(heard_from), *states, [*map(_leg, each["legs"])])
        if old := each.get("inherited"):
            readings = [Reading(int(at), int(at), _state(state)) for at, state in old["readings"]]
            idle_mwh = {int(period): float(mwh) for period, mwh in old.get("idle_mwh", ())}
            inherited[name] = Inherited(readings, [*map(int, old["out"])], idle_mwh)
        if data := each.get("data"):
            eras[name] = read_eras(data, kind)
    return Tracks(by_name, inherited, eras)


def _leg(text: list[Any]) -> Leg[Any]:
    if len(text) == 1:
        return Leg.gap(int(text[0]))
    return Leg(int(text[0]), *text[1:3], *map(_state, text[3:]))


def _state(text: Any) -> Any:
    if isinstance(text, list):
        periods, mw = text
        return State(mw is not None, int(periods), float(mw or 0))
    return math.nan if text is None else float(text)
