"""The measurements and outages that tell a run what has really happened.

A gateway records each measurement as it is loaded, and adds its record to a run's copy of the file.
That takes the place of what the file itself states. A scenario's patch comes on top.
"""

import json
import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any, NamedTuple

from pydantic import Field, ValidationError

from tieline.study import measurements
from tieline.study.documents import Source, merge_patch, validated
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import LARGEST_COUNT, Count, Flag, Model, Moment, Number, Time
from tieline.study.measurements import (
    MEASURED,
    Document,
    LevelMeasurement,
    Place,
    UnitMeasurement,
)
from tieline.study.outages import STATED, AllOutages, Outage, Span, dated, spans
from tieline.study.times import MS, start_of
from tieline.v1.border_pb2 import Brief

RECORD = "x-events"


class InitialConditions(Model):
    """A unit's, from a file whose `initial_state` is "measured"."""

    at: Moment
    on: Flag
    mw: Number | None  # A PyPSA network need not say.
    periods: Count


Measurement = UnitMeasurement | InitialConditions | LevelMeasurement


class _Entry(Model):
    """The gateway's measurements.go describes these fields."""

    measured: dict[str, Any]
    counted_from: Time | None = None
    after_version: Count = 0
    stated: bool = False
    withdrawn: bool = False


class Ended(Model):
    """An outage that is over, in a study without times. It is of the day on which it was ended."""

    since: Count = Field(alias="from")
    until: Count
    after_version: Count = 0
    stamped: bool = False


class UnstatedLevels(Model):
    """The stores that a plan without accounts may have had a measurement for, up to a period."""

    stores: list[str] = Field(default_factory=list)
    from_period: Count = 0


class _Record(Model):
    units: dict[str, list[_Entry]] = Field(default_factory=dict)
    stores: dict[str, list[_Entry]] = Field(default_factory=dict)
    ended: dict[str, list[Ended]] = Field(default_factory=dict)
    taken_back: dict[str, list[Outage]] = Field(default_factory=dict)
    daily_from: dict[str, Time] = Field(default_factory=dict)
    first_start: Time | None = None
    unstated: UnstatedLevels = Field(default_factory=UnstatedLevels)


class Placed(NamedTuple):
    """A measurement in a horizon's periods. It may lie outside the horizon."""

    at: float
    period: int  # It counts at the nearest beginning of one, and at the earlier of two.
    measured: Measurement
    withdrawn: bool
    held_periods: int  # of a unit: for how many whole periods it had then been on, or off

    def may_be_at(self, period: int) -> bool:
        """By an earlier release, which took either of two."""
        return self.period == period or abs(self.at - period) <= 0.5


_Entries = Sequence[tuple[_Entry, Measurement]]


@dataclass(frozen=True)
class Gauge:
    """One unit's or store's measurements, in the order in which they were stated."""

    field: str
    entries: _Entries = ()  # as the run's scenario leaves them
    real: _Entries = ()


@dataclass(frozen=True)
class Events:
    """Those of one area."""

    units: Mapping[str, Gauge] = field(default_factory=dict)
    stores: Mapping[str, Gauge] = field(default_factory=dict)
    outages: Mapping[str, Sequence[Outage]] = field(default_factory=dict)  # none of a scenario's
    ended: Mapping[str, Sequence[Ended]] = field(default_factory=dict)
    daily_from: Mapping[str, datetime] = field(default_factory=dict)  # when those were stated
    # The last ones that were withdrawn or restated. An older plan may have counted them.
    taken_back: Mapping[str, Sequence[Outage]] = field(default_factory=dict)
    midnight: datetime | None = None  # before the study's first start
    unstated: UnstatedLevels = field(default_factory=UnstatedLevels)
    file_start: datetime | None = None
    source: str = ""

    @property
    def tell_the_past(self) -> bool:
        return bool(self.units or self.stores or self.outages or self.ended)

    def spans(self, name: str, brief: Brief, day_began_after: int, since: int) -> list[Span]:
        """When a component was out, between a period and the run's first open one."""
        if not (name in self.outages or name in self.ended):
            return []
        start, length = start_of(brief), brief.period_ms * MS
        daily_from = since
        if start and name in self.daily_from:
            daily_from = max((self.daily_from[name] - start) // length, since)
        found = [*spans(self.outages.get(name, ()), self.file_start, brief, daily_from)]
        found += [
            Span(each.since, each.until, each.stamped)
            for each in self.ended.get(name, ())
            if not start and _is_of_the_day(each.after_version, brief, day_began_after)
        ]
        return [
            each for each in found if max(each.begins, since) < min(each.ends, brief.from_period)
        ]

    def spans_taken_back(self, name: str, brief: Brief) -> list[Span]:
        return [*spans(self.taken_back.get(name, ()), self.file_start, brief, 0)]

    def placed(
        self, gauge: Gauge | None, brief: Brief, day_began_after: int, *, in_scenario: bool = True
    ) -> list[Placed]:
        """In the order of statement.

        Without times, a day begins with a run from period 0, which followed that version, and a
        measurement is for the day of its load.
        """
        start, length = start_of(brief) or self.file_start, brief.period_ms * MS
        found = []
        for entry, measured in (gauge.entries if in_scenario else gauge.real) if gauge else ():
            assert gauge
            at, origin = measured.at, entry.counted_from
            if isinstance(at, datetime) and start is None:
                if entry.stated:
                    raise InputError(
                        self.source, f"{gauge.field}.at", "is a time, but the run has none"
                    )
                continue
            if isinstance(at, int) and not origin:
                if not (
                    entry.stated or _is_of_the_day(entry.after_version, brief, day_began_after)
                ):
                    continue
                if brief.start_unix_ms and not (origin := self.midnight):
                    reason = "must be a time, since the run has a start"
                    raise InputError(self.source, f"{gauge.field}.at", reason)

            def place(moment: int | datetime, origin: datetime | None = origin) -> float:
                if isinstance(moment, datetime):
                    assert start
                    return (moment - start) / length
                return moment + ((origin - start) / length if origin and start else 0)

            period, held = math.ceil(place(at) - 0.5), 0
            if isinstance(measured, UnitMeasurement):
                # A minimum time must not run from before the switch.
                period = max(period, math.ceil(place(measured.since) - 1e-9))
                held = min(max(int(period - place(measured.since) + 1e-9), 0), LARGEST_COUNT)
            elif isinstance(measured, InitialConditions):
                held = measured.periods
            found.append(Placed(place(at), period, measured, entry.withdrawn, held))
        return found


def _is_of_the_day(after_version: int, brief: Brief, day_began_after: int) -> bool:
    if brief.start_unix_ms:
        return after_version == 0
    if brief.from_period == 0:
        return after_version == brief.base_version
    return after_version > day_began_after or day_began_after == 0


def without_events(document: Document, patch: Document) -> Document:
    """A file as its model reads it: with no measurements, and a date for each outage that awaited
    one. The patch has been applied."""
    if not measurements.takes_measurements(document):
        return document
    said = measurements.statements(document, document.get("solver"))
    record = document.get(RECORD)
    document = measurements.restated(document, said, {})
    document.pop(RECORD, None)
    if isinstance(record, dict) and "first_start" in record and not document.get("start"):
        first = _Record.model_validate({"first_start": record["first_start"]})
        document |= dated(document, _midnight(first), patch.get(STATED))
    return document


def without_statements(patch: Source, solver: str | None) -> Source:
    """A patch's nulls may withdraw what its file no longer states."""
    if solver not in (None, "pypsa") or not may_have_events(patch):
        return patch
    changes = patch.decode()
    changes = measurements.restated(changes, measurements.statements(changes, solver), {})
    return Source(patch.name, json.dumps(changes).encode())


def may_have_events(*sources: Source | None) -> bool:
    """Spares most files a second decoding."""
    words = (b'"measured"', b'outages"', RECORD.encode())
    return any(source and word in source.content for source in sources for word in words)


def read_events(source: Source, patch: Source | None, *, stored: bool) -> Events:
    """For a file and a patch that are otherwise valid. What was `stored` was possible then."""
    file, changes = source.decode(), patch.decode() if patch else {}
    whole = merge_patch(file, changes)
    if not measurements.takes_measurements(whole):
        return Events()
    if file.get("solver") != whole.get("solver"):
        file, source, changes = whole, patch or source, {}
    record = validated(_Record.model_validate, file.get(RECORD) or {}, source.name)
    start = validated(_Start.model_validate, file, source.name).start
    gauges = {
        is_store: {name: _recorded(name, own, is_store=is_store) for name, own in table.items()}
        for is_store, table in ((False, record.units), (True, record.stores))
    }
    own = measurements.statements(file, file.get("solver"))
    patched = measurements.patched_statements(file, changes)
    for by_place, origin in ((own, source), (patched, patch or source)):
        is_patch = by_place is patched
        for place, said in by_place.items():
            name, table = _name(place, whole), gauges[place.is_store]
            field = f"{place.table}.{place.name}.{MEASURED}"
            gauge = table.get(name, Gauge(field))
            entries = [*gauge.entries]
            if said is None and is_patch and entries:
                entry, measured = entries[-1]
                entries[-1] = entry.model_copy(update={"withdrawn": True}), measured
            elif said is not None:
                is_new = is_patch or not (RECORD in file or changes)
                item = (whole if is_patch else file)[place.table][place.name]
                limits = item if is_new and not stored else None
                measured = _read(place, said, limits, origin.name, field)
                if is_patch or RECORD not in file:
                    entry = _Entry.model_construct(measured=said, counted_from=start, stated=True)
                    entries.append((entry, measured))
            table[name] = Gauge(field, entries, gauge.real if is_patch else entries)
    for name, conditions in _patched_conditions(whole, changes).items():
        entry = _Entry.model_construct(counted_from=start, stated=True)
        earlier = gauges[False].get(name, Gauge(f"{name}.{MEASURED}"))
        gauges[False][name] = replace(earlier, entries=[*earlier.entries, (entry, conditions)])
    outages = validated(AllOutages.model_validate, without_events(file, {}), source.name)
    return Events(
        gauges[False],
        gauges[True],
        outages.actual(),
        record.ended,
        record.daily_from,
        record.taken_back,
        midnight=_midnight(record) if record.first_start else None,
        unstated=record.unstated,
        file_start=start,
        source=source.name,
    )


def _patched_conditions(whole: Document, patch: Document) -> dict[str, InitialConditions]:
    """Those that a scenario makes a measurement. A gateway reads a file's own."""
    if whole.get("initial_state") != "measured":
        return {}
    table, found = "generators" if "solver" in whole else "thermal_generators", {}
    for name, unit in (whole.get(table) or {}).items():
        fields = (patch.get(table) or {}).get(name) or {}
        if "initial_state" in patch or any(
            f.endswith(("_t0", "_before", "p_init")) for f in fields
        ):
            if "unit_on_t0" in unit:
                on, mw = bool(unit["unit_on_t0"]), unit["power_output_t0"]
                periods = unit["time_up_t0" if on else "time_down_t0"]
            else:
                down, up = unit.get("down_time_before", 0), unit.get("up_time_before", 1)
                on, mw = not unit.get("committable") or (up > 0 and not down), unit.get("p_init")
                periods = up if on else down or LARGEST_COUNT
            found[name] = InitialConditions(at=0, on=on, mw=mw, periods=periods)
    return found


class _Start(Model):
    start: Time | None = None


def _midnight(record: _Record) -> datetime:
    assert record.first_start
    return record.first_start.replace(hour=0, minute=0, second=0, microsecond=0)


def _name(place: Place, file: Document) -> str:
    """PyPSA lets a store have a storage unit's name."""
    is_shared = place.table == "stores" and place.name in (file.get("storage_units") or ())
    return f"stores/{place.name}" if is_shared else place.name


def _read(place: Place, said: Any, item: Document | None, file: str, field: str) -> Measurement:
    def read(_: object) -> Measurement:
        measured = measurements.read_measurement(place, said)
        if item is not None:
            measurements.check_possible(measured, item)
        return measured

    try:
        return validated(read, {}, file)
    except InputError as error:
        raise InputError(file, ".".join(filter(None, [field, error.field])), error.reason) from None


def _recorded(name: str, entries: list[_Entry], *, is_store: bool) -> Gauge:
    """One that cannot be read had its runs refused while the file stated it."""
    read: list[tuple[_Entry, Measurement]] = []
    for entry in entries:
        of_unit = InitialConditions if "periods" in entry.measured else UnitMeasurement
        with suppress(FieldError, ValidationError):
            read.append(
                (entry, (LevelMeasurement if is_store else of_unit).model_validate(entry.measured))
            )
    return Gauge(f"{name}.{MEASURED}", read, read)
