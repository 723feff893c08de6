"""An area's plan for the whole horizon, and its dispatch document."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from datetime import datetime
from functools import lru_cache
from typing import Annotated, Any, NamedTuple, Self

import numpy as np
from pydantic import Field, PlainValidator, Strict
from pydantic_core import to_json

from tieline.area.model.earlier_notes import converted
from tieline.area.model.overhead import overhead
from tieline.area.model.track import Past, State
from tieline.common.arrays import Bools, Floats
from tieline.study.documents import Source, parse
from tieline.study.errors import FieldError
from tieline.study.fields import Count, FiniteSeries, Model, Number, Series, Time, forbid
from tieline.study.times import time_text

# A plan's series of demand that is not served, and of reserve that is not held.
SHED, RESERVE_SHORT = "shed_mw", "reserve_short_mw"
OVERLOAD = "overload_mw"  # and of the sum of its lines' priced overloads
# An own solver's plan notes which of its series are shed load, and for its readers their sum.
_SHEDDING, _OWN_SHED = "x-shedding", "x-shed_mw"
IDLE_MW = 1e-3  # a unit that produced no more than this does not contradict a maximum of 0


@dataclass(frozen=True)
class UnitPlan:
    """One thermal unit's part of a plan."""

    on: Bools
    output_mw: Floats  # minimum included
    reserve_mw: Floats

    @classmethod
    def off(cls, periods: int) -> Self:
        return cls(np.zeros(periods, dtype=bool), np.zeros(periods), np.zeros(periods))

    def to_json(self) -> bytes:
        return _unit_json(np.array([self.on, self.output_mw, self.reserve_mw], float).tobytes())


@lru_cache(maxsize=1024)  # Most units are off, or do just as in the run's last plan.
def _unit_json(rows: bytes) -> bytes:
    on, mw, reserve_mw = np.frombuffer(rows).reshape(3, -1)
    return to_json(
        {"on": on.astype(int).tolist(), "mw": mw.tolist(), "reserve_mw": reserve_mw.tolist()}
    )


def _json_object(members: Mapping[str, object]) -> bytes:
    """A value that is bytes is JSON already."""
    return b"{%b}" % b",".join(
        to_json(key) + b":" + (value if isinstance(value, bytes) else to_json(value))
        for key, value in members.items()
    )


class StorePlan(NamedTuple):
    """One store's part of a plan."""

    charge_mw: Floats
    discharge_mw: Floats
    reserve_mw: Floats
    level_mwh: Floats  # at the end of each period

    @classmethod
    def idle(cls, periods: int, level_mwh: float) -> Self:
        return cls._make([*np.zeros((3, periods)), np.full(periods, float(level_mwh))])

    @property
    def output_mw(self) -> Floats:
        return self.discharge_mw - self.charge_mw


class UnitState(Model):
    """How a thermal unit stands at the end of a period."""

    on: bool
    periods: Count  # for how long it has been on, or off
    mw: Number
    reserve_mw: Number

    @classmethod
    def of(cls, state: State) -> Self:
        return cls.model_construct(**state._asdict())

    @property
    def state(self) -> State:
        return State(self.on, self.periods, self.mw, self.reserve_mw)


Period = Annotated[int, Strict(False)]  # as a key


class StoreAccount(Model):
    """What a store's published levels do not say."""

    # Each period whose plan began at another level than the period before had ended at.
    openings_mwh: dict[Period, Number] = Field(default_factory=dict)
    # The period of the measurement from which the plan's run worked out its opening, if any.
    measured_at: int | None = None


class UnitAccount(Model):
    """The same for a unit."""

    openings: dict[Period, UnitState] = Field(default_factory=dict)
    measured_at: int | None = None


# A plan has these fields of `Initial` only if they are set, and as notes that readers may skip.
_NOTES = {
    name: f"x-{name}"
    for name in (
        "aligned_to_day",
        "accounts",
        "units",
        "past",
        "unspent",
        "unplanned_until_unix_ms",
        "day_began_after",
        "gaps",
        "reach_mw",
    )
}
# The kept periods of the series in which an area that was cut off did otherwise than published.
FOLLOWED = "followed"


class Initial(Model):
    """How the area stands before period 0."""

    carried: bool  # from an earlier horizon, and not just as the files stated it
    flows: dict[str, Number]
    thermal: dict[str, UnitState]
    # After a gap: the least and the most output that each unit can have reached. See gap_rules.py.
    reach_mw: dict[str, Annotated[list[Number], Field(min_length=2, max_length=2)]] = Field(
        default_factory=dict
    )
    storage: dict[str, Number] = Field(default_factory=dict)  # levels, in MWh
    accounts: dict[str, StoreAccount] = Field(default_factory=dict)  # by store
    units: dict[str, UnitAccount] = Field(default_factory=dict)
    # By PyPSA budget, how much less than planned the kept periods have used. See budgets.py.
    unspent: dict[str, Number] = Field(default_factory=dict)
    # What replay.py needs. Only a run reads it: others take the openings as they are recorded.
    past: Annotated[Past, PlainValidator(Past.read)] | None = None
    # Without times, the version before the last run from period 0, if anything has been measured.
    day_began_after: Count = 0
    # From an area's own solver: up to a horizon's length of each series, oldest first.
    series: dict[str, list[float]] = Field(default_factory=dict)
    # The horizon begins after midnight, and files without a start did not begin with it. A stored
    # plan of such a horizon may lack this, and is checked as it was made.
    aligned_to_day: bool = False
    # Only in a stored plan of a release whose runs planned a lapse's periods too: when those ended.
    unplanned_until_unix_ms: int = Field(default=0, ge=0, lt=2**63)
    # The first period, and the one after the last, of each stretch in which the area had no plan.
    # The first may lie before the horizon. See lapse.py.
    gaps: list[Annotated[list[int], Field(min_length=2, max_length=2)]] = Field(
        default_factory=list
    )

    def unit_openings(self, name: str) -> dict[int, State]:
        openings = self.units[name].openings if name in self.units else {}
        return {period: each.state for period, each in openings.items()}

    def store_openings(self, name: str) -> dict[int, float]:
        return self.accounts[name].openings_mwh if name in self.accounts else {}

    def unmeasured_periods(self, unit: str, first: int) -> int:
        """For how long a unit has had neither a plan nor a measurement, as a period begins."""
        begins = next((begins for begins, stop in self.gaps if stop == first), first)
        measured_at = self.units[unit].measured_at if unit in self.units else None
        return first - (begins if measured_at is None else max(begins, measured_at))

    def with_openings(self, periods: range, shift: int = 0) -> Self:
        """With only those of some periods, which then count from so many later."""

        def moved(period: int | None) -> int | None:
            return None if period is None else period - shift

        units = {
            name: UnitAccount.model_construct(
                openings={t - shift: x for t, x in each.openings.items() if t in periods},
                measured_at=moved(each.measured_at),
            )
            for name, each in self.units.items()
        }
        accounts = {
            name: StoreAccount.model_construct(
                openings_mwh={t - shift: x for t, x in each.openings_mwh.items() if t in periods},
                measured_at=moved(each.measured_at),
            )
            for name, each in self.accounts.items()
        }
        return self.model_copy(update={"units": units, "accounts": accounts})


@dataclass(frozen=True)
class Plan:
    """What an area will do in every period, by the name of each tie and generator."""

    area: str
    flows_mw: Mapping[str, Floats]  # with the sign of grid.json
    thermal: Mapping[str, UnitPlan]
    renewable_mw: Mapping[str, Floats]
    series: Mapping[str, Floats] = field(default_factory=dict)  # from an area's own solver
    start: datetime | None = None  # None in a study without times
    initial: Initial | None = None  # a stored plan without times may lack it
    shortage_mw: Mapping[str, Floats] = field(default_factory=dict)  # by those three names
    storage: Mapping[str, StorePlan] = field(default_factory=dict)
    # The scale of border prices, by which the next run prices a final level. See level_price.py.
    typical_per_mwh: float | None = None
    # A plan is read as the area follows it. This is as its version has it, if the two pasts differ.
    published: "Plan | None" = None
    # The MW of shed load in one unit of some of `series`: see study/statements.py.
    shedding: Mapping[str, float] | None = None

    def shortage(self, name: str) -> Floats | float:
        """A shortage that the plan does not list is zero."""
        return self.shortages_mw.get(name, 0.0)

    @property
    def shortages_mw(self) -> Mapping[str, Floats]:
        """Those that it lists, and the load that an own solver's series shed."""
        shed_mw = [
            mw * self.series[name].clip(min=0)
            for name, mw in (self.shedding or {}).items()
            if name in self.series
        ]
        return {**self.shortage_mw, SHED: np.sum(shed_mw, axis=0)} if shed_mw else self.shortage_mw

    @property
    def tells_shedding(self) -> bool:
        if self.shedding is None:
            return not self.series
        # A stored plan may have 0 for a series whose unit was not known.
        unmeasured = (name for name, mw in self.shedding.items() if not mw and name in self.series)
        return all(self.series[name].max() <= IDLE_MW for name in unmeasured)

    def total_shortage_mw(self, name: str, from_period: int) -> float:
        """Its sum over the periods from `from_period` on."""
        mw = self.shortages_mw.get(name)
        return 0.0 if mw is None else float(mw[from_period:].sum())

    @overhead
    def to_json(self) -> bytes:
        """The dispatch document, less its version. Every number survives the round trip."""
        document: dict[str, object] = {
            "area": self.area,
            "flows": {name: mw.tolist() for name, mw in self.flows_mw.items()},
            "thermal": _json_object({name: unit.to_json() for name, unit in self.thermal.items()}),
            "renewable": {name: mw.tolist() for name, mw in self.renewable_mw.items()},
            **{name: mw.tolist() for name, mw in self.shortage_mw.items()},
        }
        if self.storage:
            document["storage"] = {
                name: {key: row.tolist() for key, row in store._asdict().items()}
                for name, store in self.storage.items()
            }
        if self.series:
            document["series"] = {name: row.tolist() for name, row in self.series.items()}
        if self.shedding is not None:
            document[_SHEDDING] = dict(self.shedding)
            if (shed_mw := self.shortages_mw.get(SHED)) is not None:
                document[_OWN_SHED] = shed_mw.tolist()
        if self.start:
            document["start"] = time_text(self.start)
        if self.typical_per_mwh:
            document["x-typical_per_mwh"] = self.typical_per_mwh
        if self.initial:
            unused = {"past"} if self.initial.storage else {"past", "storage"}
            initial = self.initial.model_dump(exclude=unused, exclude_none=True)
            for name, note in _NOTES.items():
                if value := initial.pop(name, None):
                    initial[note] = value
            past = {_NOTES["past"]: self.initial.past.json} if self.initial.past else {}
            document["initial"] = _json_object(initial | past)
        return _json_object(document)

    @staticmethod
    def from_json(area: str, periods: int, plan_json: bytes) -> "Plan":
        """Read an area's dispatch document, or raise InputError."""

        def validate(document: dict[str, Any]) -> Plan:
            if FOLLOWED in document:
                rest = {key: part for key, part in document.items() if key != FOLLOWED}
                published = validate(rest)
                return replace(validate(_overlaid(rest, document[FOLLOWED])), published=published)
            if isinstance(initial := document.get("initial"), dict):
                noted = {name: initial[note] for name, note in _NOTES.items() if note in initial}
                if "past" not in noted:
                    noted |= converted(initial | noted, periods, has_times="start" in document)
                document = document | {"initial": initial | noted}
            read = _Dispatch.from_document(document, periods=periods)
            thermal = {}
            for name, unit in read.thermal.items():
                on = unit.on == 1
                forbid(~on & (unit.on != 0), "is neither 0 nor 1", "thermal", name, "on")
                thermal[name] = UnitPlan(on, unit.mw, unit.reserve_mw)
            shortage_mw = {
                SHED: read.shed_mw,
                RESERVE_SHORT: read.reserve_short_mw,
                OVERLOAD: read.overload_mw,
            }
            return Plan(
                read.area,
                read.flows,
                thermal,
                read.renewable,
                read.series,
                read.start,
                read.initial,
                {name: mw for name, mw in shortage_mw.items() if mw is not None},
                {name: StorePlan(**dict(store)) for name, store in read.storage.items()},
                read.typical_per_mwh,
                shedding=read.shedding,
            )

        return parse(validate, Source(f"dispatch/{area}.json", plan_json))


def _overlaid(whole: Any, followed: object, *path: str) -> Any:
    if isinstance(whole, dict) and isinstance(followed, dict):
        return whole | {k: _overlaid(whole.get(k), part, *path, k) for k, part in followed.items()}
    if isinstance(whole, list) and isinstance(followed, list):
        return followed + whole[len(followed) :]
    raise FieldError("must have the first periods of some of the plan's series", FOLLOWED, *path)


class _UnitDispatch(Model):
    on: Series
    mw: Series
    reserve_mw: Series


class _StoreDispatch(Model):
    charge_mw: Series
    discharge_mw: Series
    reserve_mw: Series
    level_mwh: Series


class _Dispatch(Model):
    version: Count | None = None
    area: str
    flows: dict[str, Series] = Field(default_factory=dict)
    thermal: dict[str, _UnitDispatch] = Field(default_factory=dict)
    renewable: dict[str, Series] = Field(default_factory=dict)
    storage: dict[str, _StoreDispatch] = Field(default_factory=dict)
    shed_mw: Series | None = None
    reserve_short_mw: Series | None = None
    overload_mw: Series | None = None
    # Earlier builds published larger numbers than a plan may have now.
    series: dict[str, FiniteSeries] = Field(default_factory=dict)
    start: Time | None = None
    typical_per_mwh: float | None = Field(default=None, gt=0, alias="x-typical_per_mwh")
    shedding: dict[str, Number] | None = Field(default=None, alias="x-shedding")
    initial: Initial | None = None
