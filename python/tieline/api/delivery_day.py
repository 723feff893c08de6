"""One local day of the schedule.

Horizons begin at midnight UTC, so a local day's first hours may be only in earlier versions.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from typing import Any

from tieline.api.day_versions import beginning_after, in_force, revision
from tieline.api.schedule import Schedule
from tieline.client import BadRequestError, ControlRoom
from tieline.v1.coordinator_pb2 import Run

_Parts = list[tuple[Schedule, range]]


def delivery_day(room: ControlRoom, day: date, zone: tzinfo, as_of: Schedule) -> Schedule:
    """The day as it stood with a version or a what-if, which may be given by a part of it."""
    area, as_of = as_of.only_area, as_of.as_of or as_of
    if not 2000 <= day.year < 2200:
        raise BadRequestError("--day: must be in the years 2000 to 2199")
    begin, end = (
        datetime.combine(day + timedelta(days), time(), zone).astimezone(UTC) for days in (0, 1)
    )
    period = as_of.time_of(1) - as_of.time_of(0)
    if (begin - as_of.time_of(0)) % period or (end - begin) % period:
        raise BadRequestError(f"--day: {day} in {zone} begins or ends within a period")

    def start_of(run: Run) -> datetime:
        return run.start.ToDatetime(UTC) if run.HasField("start") else as_of.time_of(0)

    def read(run: Run) -> Schedule:
        return Schedule.from_message(room.detail(run.version)).starting(start_of(run))

    horizon = as_of.periods * period
    # A void number may have rolled a day further than the versions beside it.
    versions = beginning_after(room, as_of.version, begin - horizon - timedelta(days=1))
    parts: _Parts = []
    until = end
    sources: list[Run | None] = [*([] if as_of.version else [None]), *in_force(versions)]
    for run in sources:
        start = start_of(run) if run else as_of.time_of(0)
        if max(start, begin) < until <= start + horizon:
            periods = range((max(start, begin) - start) // period, (until - start) // period)
            parts.insert(0, (read(run) if run and run.version != as_of.version else as_of, periods))
            until = max(start, begin)
    if until > begin:
        lacking = f"{(until - period).astimezone(zone):%H:%M} on {day} in {zone}"
        raise BadRequestError(f"--day: neither {as_of.name} nor any before it has {lacking}")
    number = revision(versions, lambda run: start_of(run) < end <= start_of(run) + horizon)
    whole = _joined(parts).of_area(area) if area else _joined(parts)
    # Whichever run first plans all of a day is that day's day-ahead run.
    intraday = whole.intraday and (number != 1 or whole.from_period > 0)
    return replace(whole, start=begin, day=day, revision=number, intraday=intraday, as_of=as_of)


def _joined(parts: _Parts) -> Schedule:
    """A tie that a version lacks was idle in it, and had no price."""

    def join(of: Callable[[Schedule], Mapping[str, Sequence[Any]]], idle: object) -> dict[str, Any]:
        tables = [(of(schedule), periods) for schedule, periods in parts]
        return {
            name: [table[name][k] if table.get(name) else idle for table, ks in tables for k in ks]
            for name in sorted({name for table, _ in tables for name in table})
        }

    def at_end(end: str) -> dict[str, Any]:
        return join(lambda s: {n: p[end] for n, p in s.end_prices_per_mwh.items()}, math.nan)

    last, own = parts[-1]
    periods, ends = sum(len(ks) for _, ks in parts), {end: at_end(end) for end in ("from", "to")}
    ties = {name: tie for schedule, _ in parts for name, tie in schedule.ties.items()}
    for name, tie in (item for schedule, _ in parts for item in schedule.ties.items()):
        if (tie.from_area, tie.to_area) != (ties[name].from_area, ties[name].to_area):
            raise BadRequestError(f"--day: tie {name} changed its ends during that day")
    return replace(
        last,
        periods=periods,
        from_period=periods - sum(k >= last.from_period for k in own),
        ties=dict(sorted(ties.items())),
        flows_mw=join(lambda s: s.flows_mw, 0.0),
        prices_per_mwh=join(lambda s: s.prices_per_mwh, math.nan),
        end_prices_per_mwh={tie: {end: ends[end][tie] for end in ends} for tie in ends["to"]},
        agreed=join(lambda s: s.agreed, idle=False),
        shadow_prices_per_mwh=join(lambda s: s.shadow_prices_per_mwh, math.nan),
    )
