"""An area's private file: a pglib-uc instance, with an optional network."""

from dataclasses import replace
from datetime import UTC, datetime
from typing import Any, Self

import numpy as np
from pydantic import (
    Field,
    PrivateAttr,
    ValidationInfo,
    field_validator,
    model_validator,
)

from tieline.common.arrays import Bools
from tieline.common.pypsa_outages import CANNOT_HONOUR, without_outages
from tieline.study.documents import Source, check_removals, parse, validated
from tieline.study.errors import FieldError, InputError
from tieline.study.events import (
    Events,
    may_have_events,
    read_events,
    without_events,
    without_statements,
)
from tieline.study.fields import (
    MOST_PERIODS,
    Amount,
    AmountSeries,
    Count,
    Flag,
    Model,
    Name,
    Number,
    Series,
    Time,
    forbid,
    with_default,
)
from tieline.study.measurements import InitialState
from tieline.study.meshed import check_consent, check_single_bus, meshed_ties
from tieline.study.network import Network
from tieline.study.outages import AllOutages, Outage, Outages
from tieline.study.own_file import ChecksPlannable, OwnFile, Start, closed_ties
from tieline.study.own_network import own_network
from tieline.study.patch_start import check_same_start
from tieline.study.plannable import check_curve, check_zero_limits
from tieline.study.series import all_series
from tieline.study.statements import check_stated
from tieline.study.store import Store
from tieline.study.times import start_of
from tieline.study.twin_file import RELAXATION, twins_document
from tieline.study.usual_values import lengthened
from tieline.v1 import border_pb2


class StartupCategory(Model):
    """The cost of a start after at least `lag` periods off."""

    lag: Count
    cost: Number


class CurvePoint(Model):
    """The cost of one period at this output."""

    mw: Number
    cost: Number


class ThermalGenerator(Model):
    """A thermal unit, in pglib-uc's words. A maximum of 0 marks it as unavailable."""

    must_run: Flag
    power_output_minimum: Amount
    power_output_maximum: Amount
    ramp_up_limit: Amount
    ramp_down_limit: Amount
    ramp_startup_limit: Amount
    ramp_shutdown_limit: Amount
    time_up_minimum: Count
    time_down_minimum: Count
    power_output_t0: Amount
    unit_on_t0: Flag
    time_up_t0: Count
    time_down_t0: Count
    reserve_t0: Amount = Field(default=0.0, exclude=True)  # ours: it counts against a shut-down
    startup: list[StartupCategory] = Field(min_length=1)
    piecewise_production: list[CurvePoint] = Field(min_length=1)
    available_mw: AmountSeries | None = Field(default=None, exclude=True)  # output plus reserve
    cost_factor: AmountSeries | None = Field(default=None, exclude=True)  # on the curve alone

    @field_validator("available_mw", mode="before")
    @classmethod
    def _default_to_the_maximum(cls, value: object, info: ValidationInfo) -> object:
        return with_default(value, info.data.get("power_output_maximum", 0))

    @model_validator(mode="after")
    def _check(self) -> Self:
        if 0 < self.power_output_maximum < self.power_output_minimum:
            raise FieldError("is above power_output_maximum", "power_output_minimum")
        return self


class RenewableGenerator(Model):
    """A generator that costs nothing. A negative minimum counts as zero."""

    power_output_minimum: Series
    power_output_maximum: Series

    @model_validator(mode="after")
    def _check(self) -> Self:
        low, high = self.power_output_minimum, self.power_output_maximum
        forbid(high < 0, "is negative", "power_output_maximum")
        forbid(low > high, "is above power_output_maximum", "power_output_minimum")
        return self


class AreaFile(Model):
    """Everything that one operator keeps to itself."""

    start: Time | None = None  # when its series begin; they may then have any length
    time_periods: Count
    demand: Series
    reserves: Series
    thermal_generators: dict[Name, ThermalGenerator]
    renewable_generators: dict[Name, RenewableGenerator] = Field(default_factory=dict)
    storage: dict[Name, Store] = Field(default_factory=dict)
    network: Network | None = None
    # Lets the area have ties that obey Kirchhoff's laws. `Tie.reactance` in grid_file.py has the
    # recorded gain. It is off because an area with two or more such ties reveals the reactances
    # between their buses, and its market flows. Turn it on if one of the area's ties is to have a
    # reactance, and the operator accepts that. See journal/loop-law.md.
    share_market_flows: bool = False  # its consent to ties that have a reactance
    # Lets the other areas of its joined network have contingencies. It is off because they learn
    # the reactances of all the rest of that network between their own ties, and in which periods
    # those change. Turn it on if the operator accepts that. See journal/border-security.md.
    share_equivalent: bool = False
    # Small areas find cheaper schedules with offers. With them, 47 of 48 small studies were within
    # 0.5% of the best known cost, and the worst was 0.52% above it (at 461d2fe). Without them, 43
    # of 47 were, and the worst was 2.8% above (the method of 5489f1a). It is off because the
    # coordinator and other areas learn steps of the area's supply curve. Turn it on for an area of
    # under 100 units with the built-in solver, if its operator accepts that. See
    # journal/bugs/s2-offers-need-consent.md, journal/offers.md and docs/performance.md.
    share_offers: bool = False  # its consent to sending its supply curve
    # Lets runs with `--allow-hold` go on while the area is out of reach, which otherwise stops all
    # areas. It is off because the area can then no longer name the latest version while it is cut
    # off. Turn it on if the operator accepts that. See journal/standing-plans.md.
    standing_vote: bool = False
    # For a program that does not report `timed_out`: whether each of its searches runs to its end.
    always_finishes: bool | None = None
    # For each MW and period. Without its price, neither kind of shortage is allowed.
    # With a price, an area that is short no longer has the run refused for all: none of 20
    # rehearsals of a full-size day with priced shortages was refused (with an earlier form of the
    # method). Both are off because the area then falls short whenever that is cheapest, even in
    # order to export. Set them if the operator would rather shed load or hold less reserve, at that
    # price, than have no new schedule. See journal/shortages.md.
    shedding_price: Amount | None = None
    reserve_shortfall_price: Amount | None = None
    initial_state: InitialState | None = None
    outages: dict[Name, Outages] = Field(default_factory=dict)
    # Those of `tieline outage`. They are kept apart so that no later `outages` can replace
    # them, and may name a unit that this revision or scenario lacks.
    recorded_outages: dict[Name, Outages] = Field(default_factory=dict)
    _removed_start: datetime | None = PrivateAttr(default=None)
    _twin: "AreaFile | str | None" = PrivateAttr(default=None)
    _events: Events = PrivateAttr(default=Events())

    @model_validator(mode="after")
    def _check(self) -> Self:
        for name in sorted(
            {*self.thermal_generators, *self.renewable_generators} & {*self.storage}
        ):
            raise FieldError("has the name of a generator", "storage", name)
        for name in sorted(self.outages.keys() - self.equipment().keys()):
            raise FieldError("is not a generator, a store or a line", "outages", name)
        return self

    @property
    def twin(self) -> "AreaFile | str | None":
        """RELAXATION, or the twin's own file. That is placed in time by itself."""
        return self._twin

    @property
    def events(self) -> Events:
        """Its measurements, and what its outages say of the past."""
        return self._events

    def with_events(self, events: Events) -> Self:
        area = self.model_copy()
        area._events = events
        return area

    def equipment(self) -> dict[str, Model]:
        """All that can have an outage. A shared name means a unit, and a line last of all."""
        lines = self.network.lines if self.network else {}
        return {**lines, **self.storage, **self.renewable_generators, **self.thermal_generators}

    @classmethod
    def over(cls, document: dict[str, Any], periods: int) -> Self:
        """Its series must have so many periods, unless it has a start."""
        if document.get("start") is not None:
            periods = _Length.model_validate(document).time_periods
            document = lengthened(document, periods)
        return cls.model_validate(document, context={"periods": periods})

    def check_plannable(self, brief: border_pb2.Brief) -> None:
        for name, unit in self.thermal_generators.items():
            if unit.power_output_maximum > 0:
                first_mw = min(point.mw for point in unit.piecewise_production)
                check_curve(name, first_mw, unit.power_output_minimum)
        if self.network:
            check_zero_limits(self.network, [brief.ties[tie].name for tie in meshed_ties(brief)])

    def first_varying_series(self) -> str:
        """The field of a series that is not the same in every period, if there is one."""
        return next((field for field, series in all_series(self) if np.ptp(series)), "")

    def own_start(self) -> datetime | None:
        """The file's start, even if a scenario has removed it."""
        return self.start or self._removed_start

    def without_start(self, start: datetime | None, outages: dict[str, Any]) -> Self:
        area = self.model_copy(update=outages)
        area._removed_start = start
        return area

    def outages_of(self, unit: str) -> list[Outage]:
        return [*self.outages.get(unit, ()), *self.recorded_outages.get(unit, ())]

    def out(self, unit: str) -> Bools:
        """The periods of a unit's outages, in a file that has been placed in time."""
        out = np.zeros(self.time_periods, dtype=bool)
        for outage in self.outages_of(unit):
            assert isinstance(outage.since, int)
            assert isinstance(outage.until, int | None)
            out[outage.since : outage.until] = True
        return out

    @field_validator("time_periods")
    @classmethod
    def _match_the_grid(cls, periods: int, info: ValidationInfo) -> int:
        if info.context and periods != info.context["periods"]:
            raise FieldError(f"is {periods}, but the grid has {info.context['periods']} periods")
        return periods

    @field_validator("network", mode="before")
    @classmethod
    def _take_empty_as_absent(cls, network: object) -> object:
        return None if network == {} else network


class _Recorded(Model):
    recorded_outages: dict[Name, Outages] = Field(default_factory=dict)


class _Length(Model):
    time_periods: Count = Field(ge=1, le=MOST_PERIODS)


def parse_area(
    name: str,
    brief: border_pb2.Brief,
    area_json: bytes,
    patch_json: bytes = b"",
    only_solver: str | None = None,
    *,
    stored: bool = False,
) -> AreaFile | OwnFile:
    """Read an area's file, and its patch for the brief's scenario unless that is empty."""
    file = f"areas/{name}.json"
    patch = Source(f"scenarios/{brief.scenario}/{file}", patch_json) if patch_json else None
    return parse_area_sources(brief, Source(file, area_json), patch, only_solver, stored=stored)


def parse_area_sources(
    brief: border_pb2.Brief,
    source: Source,
    patch: Source | None,
    only_solver: str | None = None,
    *,
    stored: bool = False,
    unpatched: AreaFile | OwnFile | None = None,
) -> AreaFile | OwnFile:
    """Read an area's file and patch, and check them against the horizon and the area's ties.

    `stored` says that they were accepted before, and that nothing new is to be planned with them.
    With `unpatched`, which this same source gave, only the units that the patch names are read.
    """
    tie_names, closed = [tie.name for tie in brief.ties], closed_ties(brief)
    has_events = may_have_events(source, patch)

    def validate(document: dict[str, Any]) -> AreaFile | OwnFile:
        check_consent(brief, document)
        changes = patch.decode() if patch and has_events else {}
        document = dict(without_events(document, changes) if has_events else document)
        twin = document.pop("twin", None)
        if "solver" in document:
            own = OwnFile(document)
            if only_solver is not None:
                own.check_solver(only_solver)
            if own_network(engine := own.check(brief), brief) is None:
                check_single_bus(brief, document)
            if not stored:
                _check_outages_honoured(document, brief)
                check_stated(document, engine, has_times=bool(brief.start_unix_ms))
            if not stored and isinstance(engine, ChecksPlannable):
                engine.check_plannable()
            if twin == RELAXATION and not own.has_relaxation(engine):
                raise FieldError(f"must name a file, since {own.solver} cannot be relaxed", "twin")
            return OwnFile(document, read_twin(document, twin))
        read = document
        if isinstance(unpatched, AreaFile):
            read = _with_read_units(document, unpatched, patch.decode() if patch else {})
        area = built_in(read)
        area._twin = read_twin(document, twin)
        return area

    def read_twin(document: dict[str, Any], twin: object) -> AreaFile | str | None:
        if twin is None or twin == RELAXATION:
            return None if twin is None else RELAXATION
        try:
            fields = AreaFile.model_fields
            return validated(
                lambda own: built_in(without_events(twins_document(own, twin, fields), {})),
                document,
                "",
            )
        except InputError as error:
            raise FieldError(error.reason, "twin", *filter(None, [error.field])) from None

    def built_in(document: dict[str, Any]) -> AreaFile:
        AreaFile.check_known(document)
        area = AreaFile.over(document, brief.periods)
        if not stored:
            area.check_plannable(brief)
        if area.network is not None:
            area.network.check_placed("generator_bus", area.thermal_generators)
            area.network.check_placed("generator_bus", area.renewable_generators)
            area.network.check_placed("generator_bus", area.storage)
            network = area.network.with_closed_ties(closed)
            network.check_placed("tie_bus", tie_names)
            area = area.model_copy(update={"network": network})
        return area

    if patch:
        check_same_start(source, patch)
    area = parse(validate, source, patch)
    if has_events:
        area = area.with_events(read_events(source, patch, stored=stored))
    if patch is None:
        return area
    removals = without_statements(patch, area.solver if isinstance(area, OwnFile) else None)
    check_removals(AreaFile if isinstance(area, AreaFile) else None, source, removals)
    if not isinstance(area, AreaFile):  # Here too, no scenario puts a unit back in service.
        recorded = "recorded_outages" in patch.decode() and source.decode().get("recorded_outages")
        document = area.document | {"recorded_outages": recorded}
        return replace(area, document=document) if recorded else area
    return _with_dates(_with_recorded_outages(area, source, patch), source, patch)


def _check_outages_honoured(document: dict[str, Any], brief: border_pb2.Brief) -> None:
    """An outage that an earlier file has left behind must not be ignored."""
    if not (branches := without_outages(document)):
        return
    recorded = _Recorded.model_validate(document).recorded_outages
    begins = max(filter(None, [start_of(brief), datetime.now(UTC)]))
    for name in sorted(branches & recorded.keys()):
        if not all(isinstance(o.until, datetime) and o.until <= begins for o in recorded[name]):
            raise FieldError(CANNOT_HONOUR, "recorded_outages", name)


def _with_read_units(
    document: dict[str, Any], unpatched: AreaFile, patch: dict[str, Any]
) -> dict[str, Any]:
    """Pydantic takes a model as it is, in the place of its document."""
    changed = patch.get("thermal_generators", {})
    if not isinstance(changed, dict) or document.get("time_periods") != unpatched.time_periods:
        return document
    same = {n: unit for n, unit in unpatched.thermal_generators.items() if n not in changed}
    return document | {"thermal_generators": document["thermal_generators"] | same}


def _with_dates(area: AreaFile, source: Source, patch: Source) -> AreaFile:
    """A scenario that removes the file's start leaves the file's outages at their hours."""
    if area.start or not (area.outages or area.recorded_outages) or "start" not in patch.decode():
        return area
    start, dated = parse(Start.model_validate, source).start, {}
    own = parse(AllOutages.model_validate, source)
    for field in ("outages", "recorded_outages"):
        before = getattr(own, field)
        dated[field] = {
            unit: [_dated(outage, before.get(unit, []), start) for outage in outages]
            for unit, outages in getattr(area, field).items()
        }
    return area.without_start(start, dated)


def _dated(outage: Outage, before: list[Outage], start: datetime | None) -> Outage:
    if isinstance(outage.since, int) and any(old.since == outage.since for old in before):
        return outage.model_copy(update={"counted_from": outage.counted_from or start})
    return outage


def _with_recorded_outages(area: AreaFile, source: Source, patch: Source) -> AreaFile:
    """A scenario cannot put a unit back in service, even if its patch has a copy of the field."""
    if "recorded_outages" not in patch.decode():
        return area
    outages = dict(area.recorded_outages)
    for unit, own in parse(_Recorded.model_validate, source).recorded_outages.items():
        outages[unit] = own + [outage for outage in outages.get(unit, []) if outage not in own]
    return area.model_copy(update={"recorded_outages": outages})
