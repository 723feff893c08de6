"""An outage in an area's file."""

import math
from collections.abc import Iterable
from datetime import datetime
from typing import Annotated, Any, Self

from pydantic import BeforeValidator, Field, model_validator

from tieline.study.errors import FieldError
from tieline.study.fields import Flag, Model, Moment, Name, Time
from tieline.study.timeline import Timeline
from tieline.study.times import MS, start_of, time_text
from tieline.v1.border_pb2 import Brief

STATED, RECORDED = "outages", "recorded_outages"


class Outage(Model):
    """When something is out of service: by the numbers of the file's periods, or by time.

    `"x-booked": true` marks it as booked ahead, so that `tieline outage --over` spares it until it
    begins. Without a mark it is booked too, unless it has begun or, in a study without times,
    includes period 0.
    """

    since: Moment = Field(alias="from")
    until: Moment | None = None  # when it is back
    counted_from: Time | None = None  # when period 0 began, unless that is the file's `start`
    # It has come from a file without a start, and goes on recurring every day.
    daily: Flag = Field(default=False, alias="x-daily")
    # Of a recorded one: since when the unit has really been out, if that is known.
    actual_from: Moment | None = Field(default=None, alias="x-actual_from")

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.until is not None and type(self.until) is not type(self.since):
            raise FieldError("must be a period if `from` is, and a time if that is", "until")
        if self.until is not None and self.until <= self.since:  # type: ignore[operator]
            raise FieldError("must be after `from`", "until")
        return self


def _as_list(outages: object) -> object:
    return [outages] if isinstance(outages, dict) else outages


Outages = Annotated[list[Outage], BeforeValidator(_as_list)]


class AllOutages(Model):
    """Both kinds, by unit."""

    outages: dict[Name, Outages] = Field(default_factory=dict)
    recorded_outages: dict[Name, Outages] = Field(default_factory=dict)

    def actual(self) -> dict[str, list[Outage]]:
        """What they say of the past. `tieline outage` does not always know when one began."""
        known = {unit: [*own] for unit, own in self.outages.items()}
        for unit, own in self.recorded_outages.items():
            for outage in own:
                if outage.actual_from is not None:
                    since = {"since": outage.actual_from}
                    known.setdefault(unit, []).append(outage.model_copy(update=since))
        return known


def dated(document: dict[str, Any], midnight: datetime, others: Any = None) -> dict[str, Any]:
    """The outages of a file without a start, with a date for those that were loaded before the
    study had times. A stated one with an end recurs instead. `others` has a scenario's own."""

    def with_date(outage: Any, key: str) -> Any:
        awaits = isinstance(outage, dict) and isinstance(outage.get("from"), int | float)
        if (
            awaits
            and not outage.get("counted_from")
            and (key == RECORDED or not outage.get("until"))
        ):
            return outage | {"counted_from": time_text(midnight)}
        return outage

    def of_unit(key: str, unit: str, own: Any) -> Any:
        if key == STATED and isinstance(others, dict) and unit in others:
            return own
        return [with_date(o, key) for o in own] if isinstance(own, list) else with_date(own, key)

    return {
        key: {unit: of_unit(key, unit, own) for unit, own in document[key].items()}
        for key in (STATED, RECORDED)
        if isinstance(document.get(key), dict)
    }


def midnights(brief: Brief) -> list[datetime | None]:
    """When a daily profile begins, for each of its repetitions that a horizon can touch."""
    if not brief.start_unix_ms:
        return [None]
    timeline = Timeline.of(None, brief.periods, brief)
    return [timeline.start, timeline.start + timeline.repeats_ms * MS]


def periods_out(
    outages: Iterable[Outage], file_start: datetime | None, brief: Brief, periods: range
) -> set[int]:
    """Those of a horizon's periods that the outages touch. They may be negative."""
    start, length = start_of(brief) or file_start, brief.period_ms * MS

    def place(moment: int | datetime | None, origin: datetime | None) -> float:
        if isinstance(moment, int):
            return moment + ((origin - start) / length if origin and start else 0)
        return (moment - start) / length if moment and start else math.inf

    out: set[int] = set()
    for outage in outages:
        origin = outage.counted_from or (None if outage.daily else file_start)
        for each in [origin] if origin else midnights(brief):
            since, until = place(outage.since, each), place(outage.until, each)
            if since < min(until, periods.stop) and until > periods.start:
                out.update(period for period in periods if period + 1 > since and period < until)
    return out
