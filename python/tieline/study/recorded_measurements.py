"""The measurements that a gateway has on record, and that the area's file no longer states.

The gateway's measurements.go adds them to a run's copy of the file.
"""

from datetime import datetime, timedelta
from typing import Any, NamedTuple

from pydantic import ValidationError

from tieline.study.fields import Time
from tieline.study.store import Measurement, Store
from tieline.study.times import MS, passed_periods, start_of
from tieline.v1.border_pb2 import Brief

RECORDED_MEASUREMENTS = "x-recorded_measurements"


class _Recorded(Measurement):
    counted_from: Time | None = None  # the start of the file that stated it


def with_recorded(store: Store, record: Any, file_start: datetime | None, brief: Brief) -> Store:
    """The store with the latest measurement, of its own and the recorded ones, that is not ahead.

    No file can take a record back, so one that does not fit this store or run is passed over.
    """
    if not isinstance(record, dict):
        return store
    start, length = start_of(brief) or file_start, brief.period_ms * MS
    now, stated = brief.from_period + passed_periods(brief), None
    if store.measured:
        stated = _period(_dated(store.measured.at, file_start, length), start, length)
        if stated is None:
            return store
    latest, before = (_placed(each, start, brief) for each in (record, record.get("before")))
    known = [period for period in (stated, latest.period if latest else None) if period is not None]
    if known and round(min(known)) > now:
        latest = before
    if not latest or round(latest.period) > now or not store.could_hold(latest.measured.level_mwh):
        return store
    if stated is not None and latest.period <= stated and round(stated) <= now:
        return store
    return store.model_copy(update={"measured": latest.measured})


class _Placed(NamedTuple):
    period: float
    measured: Measurement


def _placed(record: Any, start: datetime | None, brief: Brief) -> _Placed | None:
    """None unless it is a measurement that has a place in this run's time."""
    try:
        recorded = _Recorded.model_validate(record)
    except ValidationError:
        return None
    at = _dated(recorded.at, recorded.counted_from, length := brief.period_ms * MS)
    period = _period(at, start, length)
    if period is None:
        return None
    return _Placed(period, Measurement.model_construct(at=at, level_mwh=recorded.level_mwh))


def _dated(at: int | datetime, counted_from: datetime | None, length: timedelta) -> int | datetime:
    return counted_from + at * length if isinstance(at, int) and counted_from else at


def _period(at: int | datetime, start: datetime | None, length: timedelta) -> float | None:
    """None if only one of the measurement and the run has a date."""
    if isinstance(at, int):
        return None if start else at
    return (at - start) / length if start else None
