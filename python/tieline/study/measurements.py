"""What a file says of its units' and stores' real state, in the built-in format or in PyPSA's."""

from collections.abc import Iterator
from datetime import datetime
from typing import Annotated, Any, Literal, NamedTuple, Self

import numpy as np
from pydantic import PlainValidator, model_validator

from tieline.study.documents import merge_patch
from tieline.study.errors import FieldError
from tieline.study.fields import LARGEST_COUNT, Flag, Model, Moment, Number
from tieline.study.times import read_time

MEASURED = "measured"
# A meter may be wrong by this share of a unit's maximum, and a gauge by that of a store's capacity.
METER_ERROR, GAUGE_ERROR = 0.02, 0.05
_UNITS = {None: ("thermal_generators",), "pypsa": ("generators",)}
_STORES = {None: ("storage",), "pypsa": ("storage_units", "stores")}

Document = dict[str, Any]
# What a file's initial conditions are. Its gateway records them if they are a measurement.
InitialState = Literal["measured", "planned"]


def _earlier_moment(value: object) -> int | datetime:
    """A unit may have started or stopped before period 0."""
    if isinstance(value, str):
        return read_time(value)
    if isinstance(value, int | float) and not isinstance(value, bool):
        period = int(min(max(value, -LARGEST_COUNT), LARGEST_COUNT))
        if period == value:
            return period
    raise FieldError("must be a period's number, or a time")


class UnitMeasurement(Model):
    """How a thermal unit stood. area/model/replay.py says how it counts."""

    at: Moment
    on: Flag
    mw: Number = 0.0
    since: Annotated[int | datetime, PlainValidator(_earlier_moment)]  # its last start or stop

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.on and "mw" not in self.model_fields_set:
            raise FieldError("is missing, and a unit that is on needs it", "mw")
        if type(self.since) is not type(self.at):
            raise FieldError("must be a period if `at` is, and a time if that is", "since")
        if self.since > self.at:  # type: ignore[operator]
            raise FieldError("must not be after `at`", "since")
        return self


class LevelMeasurement(Model):
    """A store's level. area/model/replay.py says how it counts."""

    at: Moment
    level_mwh: Number


class Place(NamedTuple):
    """Where a file has a unit or a store."""

    table: str
    name: str
    is_store: bool


def takes_measurements(file: Document) -> bool:
    return file.get("solver") in (None, "pypsa")


def places(file: Document, solver: str | None) -> Iterator[Place]:
    """Those of a file or a patch, for a format that takes measurements."""
    for is_store, tables in enumerate((_UNITS[solver], _STORES[solver])):
        for table in (table for table in tables if isinstance(file.get(table), dict)):
            for name, item in file[table].items():
                if isinstance(item, dict):
                    yield Place(table, name, bool(is_store))


def statements(file: Document, solver: str | None) -> dict[Place, Any]:
    """Each `measured` as it is written. None withdraws one."""
    items = ((place, file[place.table][place.name]) for place in places(file, solver))
    return {place: item[MEASURED] for place, item in items if MEASURED in item}


def restated(file: Document, old: dict[Place, Any], new: dict[Place, Any]) -> Document:
    """A copy of the file without some statements, and with others."""
    file = file | {table: dict(file[table]) for table in {place.table for place in (*old, *new)}}
    for place in old | new:
        item = {
            key: value for key, value in file[place.table][place.name].items() if key != MEASURED
        }
        file[place.table][place.name] = item | ({MEASURED: new[place]} if place in new else {})
    return file


def patched_statements(file: Document, patch: Document) -> dict[Place, Any]:
    """What a patch states. A measurement for a time of its own takes nothing from the last one."""
    solver = file.get("solver")
    before = statements(file, solver)
    return {
        place: merge_patch(None if "at" in said else before.get(place), said)
        if isinstance(said, dict)
        else said
        for place, said in statements(patch, solver).items()
    }


def after_patch(patched: Document, file: Document, patch: Document) -> Document:
    """Mends the result of a merge, for a gateway that has recorded the file's own measurements.

    A null stays, since it withdraws one. A measurement with a date goes if the patch changes its
    unit or removes the start, since it need not fit them.
    """
    solver = file.get("solver")
    if not takes_measurements(file) or patched.get("solver") != solver:
        return patched
    touched, left = {*places(patch, solver)}, statements(patched, solver)
    is_undated = not file.get("start")
    outdated = {
        place: said
        for place, said in left.items()
        if (place in touched or patched.get("start") != file.get("start"))
        and not (is_undated and isinstance(said, dict) and not isinstance(said.get("at"), str))
    }
    return restated(patched, outdated, patched_statements(file, patch))


def read_measurement(place: Place, said: Any) -> UnitMeasurement | LevelMeasurement:
    if not isinstance(said, dict):
        raise FieldError("must be an object, or null")
    return (LevelMeasurement if place.is_store else UnitMeasurement).from_document(said)


def check_possible(measured: UnitMeasurement | LevelMeasurement, item: Document) -> None:
    """`item` is the unit or the store in a valid file. One that is starting or stopping may well be
    on and under its minimum."""

    def extreme(field: str, usual: float, sign: int = 1) -> float:
        values = np.array(item.get(field, usual), float, ndmin=1)
        return float(sign * np.nanmax([sign * usual, *(sign * values)]))

    if isinstance(measured, LevelMeasurement):
        nominal = extreme("p_nom", 0) * item.get("max_hours", 1) + extreme("e_nom", 0)
        most = extreme("capacity_mwh", 0) + nominal * extreme("e_max_pu", 1)
        if measured.level_mwh < nominal * extreme("e_min_pu", 0, -1):
            raise FieldError("is negative", "level_mwh")
        if measured.level_mwh > (1 + GAUGE_ERROR) * most:
            reason = f"is over {GAUGE_ERROR:.0%} above its capacity of {most:g} MWh"
            if "capacity_mwh" in item:
                reason = (
                    f"is over {GAUGE_ERROR:.0%} above the highest capacity_mwh. If that has been "
                    "cut, and the level is right, give it as a series whose first period has room "
                    "for the level"
                )
            raise FieldError(reason, "level_mwh")
        return
    most = extreme("power_output_maximum", 0) + extreme("p_nom", 0) * extreme("p_max_pu", 1)
    least, mw = extreme("p_nom", 0) * extreme("p_min_pu", 0, -1), measured.mw
    error_mw = (METER_ERROR + 1e-12) * most
    if mw > most + error_mw:
        reason = f"is {mw:g}, which is over {METER_ERROR:.0%} above the unit's maximum of {most:g}"
        raise FieldError(reason, "mw")
    if mw < least - error_mw:
        raise FieldError(f"is {mw:g}, but the unit cannot give less than {least:g}", "mw")
    if not measured.on and abs(mw) > error_mw:
        raise FieldError(f"is {mw:g}, but `on` says that the unit is off", "mw")
