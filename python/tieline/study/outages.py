"""An outage in an area's file."""

import math
from collections.abc import Iterable, Iterator
from datetime import datetime
from typing import Annotated, Any, NamedTuple, Self

from pydantic import BeforeValidator, Field, model_validator

from tieline.study.errors import FieldError
from tieline.study.fields import Flag, Model, Moment, Name, Time
from tieline.study.timeline import day_of, since_midnight_ms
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
    # Its end is only the time at which somebody said that it was over.
    is_stamped: Flag = Field(default=False, alias="x-stamped")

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


class Span(NamedTuple):
    """When something was out, in periods of a horizon."""

    begins: float
    ends: float
    is_stamped: bool = False

    def touches(self, period: int) -> bool:
        return self.begins < period + 1 and period < self.ends


def midnights(outage: Outage, brief: Brief, first: int = 0) -> list[datetime | None]:
    """From when a daily outage counts, on each day on which it can touch a horizon's periods from
    `first` on. That may be negative."""
    if not (start := start_of(brief)):
        return [None]
    day_ms, last = day_of(brief), start - since_midnight_ms(brief) * MS
    if not isinstance(outage.until, int):
        return [last]
    lead_ms = since_midnight_ms(brief)
    begins = (lead_ms + (first - outage.until) * brief.period_ms) // day_ms + 1
    days = range(begins, -(-(lead_ms + brief.periods * brief.period_ms) // day_ms))
    return [last + day * day_ms * MS for day in days]


def spans(
    outages: Iterable[Outage], file_start: datetime | None, brief: Brief, daily_from: int
) -> Iterator[Span]:
    """Daily ones count from a period on."""
    start, length = start_of(brief) or file_start, brief.period_ms * MS

    def place(moment: int | datetime | None, origin: datetime | None) -> float:
        if isinstance(moment, int):
            return moment + ((origin - start) / length if origin and start else 0)
        return (moment - start) / length if moment and start else math.inf

    for outage in outages:
        origin = outage.counted_from or (None if outage.daily else file_start)
        if origin or isinstance(outage.since, datetime):
            yield Span(place(outage.since, origin), place(outage.until, origin), outage.is_stamped)
            continue
        for each in midnights(outage, brief, daily_from):
            yield Span(max(place(outage.since, each), daily_from), place(outage.until, each))
