"""One local day of the schedule.

Horizons begin at midnight UTC, so a local day's first hours may be only in earlier versions.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from typing import Any

from tieline.api.day_versions import beginning_after, in_force, revision
from tieline.api.schedule import Schedule
from tieline.client import BadRequestError, ControlRoom
from tieline.v1.border_pb2 import Tie
from tieline.v1.coordinator_pb2 import Run

_Parts = list[tuple[Schedule, range]]


def delivery_day(room: ControlRoom, day: date, zone: tzinfo, as_of: Schedule) -> Schedule:
    """The day as it stood with a version or a what-if, which may be given by a part of it."""
    area, as_of = as_of.only_area, as_of.as_of or as_of
    if not 2000 <= day.year < 2200:
        raise BadRequestError("--day: must be in the years 2000 to 2199")
    begin, end = (_midnight(day + timedelta(days), zone) for days in (0, 1))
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
    whole = _joined(_with_the_same_ends(parts, area))
    whole = whole.of_area(area) if area else whole
    # Whichever run first plans all of a day is that day's day-ahead run.
    intraday = whole.intraday and (number != 1 or whole.from_period > 0)
    touching = [run for run in versions.values() if run and begin - horizon < start_of(run) < end]
    whole = replace(whole, former_ties=_former_ties(room, touching, whole))
    return replace(whole, start=begin, day=day, revision=number, intraday=intraday, as_of=as_of)


def _former_ties(room: ControlRoom, runs: list[Run], day: Schedule) -> list[Tie]:
    """Those that some versions, newest first, have and the day lacks. One grid is read once."""

    def grid_of(run: Run) -> tuple[int, int]:
        is_plain = run.grid_revision and not run.request.scenario
        return run.grid_revision, 0 if is_plain else run.version

    def identity(tie: Tie) -> tuple[str, ...]:
        return tie.name, *sorted((tie.from_area, tie.to_area))

    ties: dict[tuple[str, ...], Tie] = {}
    for version in {grid_of(run): run.version for run in runs}.values():
        with suppress(BadRequestError):  # A gateway has none from before its area joined.
            ties |= {identity(tie): tie for tie in room.detail(version).grid.ties}
    return [ties[key] for key in sorted(ties.keys() - map(identity, day.ties.values()))]


def _midnight(day: date, zone: tzinfo) -> datetime:
    """The day's first moment, in UTC. Only a conversion from UTC is right for every kind of zone:
    one of pytz that is attached to a time stands for local mean time."""
    moment = datetime.combine(day - timedelta(days=1), time(), UTC)
    while moment.astimezone(zone).date() < day:
        moment += timedelta(minutes=1)
    return moment


def _with_the_same_ends(parts: _Parts, area: str | None) -> _Parts:
    """Each tie runs as in the last version that has it. A reversed tie is still the same tie."""
    latest = {name: tie for schedule, _ in parts for name, tie in schedule.ties.items()}

    def turned(schedule: Schedule) -> Schedule:
        flows_mw, prices = dict(schedule.flows_mw), dict(schedule.end_prices_per_mwh)
        for name, tie in schedule.ties.items():
            was, now = ((each.from_area, each.to_area) for each in (tie, latest[name]))
            if was == now[::-1]:
                flows_mw[name] = [0.0 - mw for mw in flows_mw[name]]
                if ends := prices.get(name):
                    prices[name] = {"from": ends["to"], "to": ends["from"]}
            elif was != now and area in (None, *was, *now):
                raise BadRequestError(f"--day: tie {name} changed its ends during that day")
        return replace(schedule, flows_mw=flows_mw, end_prices_per_mwh=prices)

    return [(turned(schedule), periods) for schedule, periods in parts]


def _areas_in_sight(parts: _Parts) -> list[str]:
    """Those of any version, unless one hides a tie of theirs. The last version's come first."""
    unknown = {area for schedule, _ in parts for area in schedule.unknown_areas}
    areas = dict.fromkeys(area for schedule, _ in parts[::-1] for area in schedule.areas)
    return [area for area in areas if area not in unknown]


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
    lapsed = [k in schedule.unscheduled for schedule, ks in parts for k in ks]
    return replace(
        last,
        periods=periods,
        unscheduled=tuple(period for period in range(periods) if lapsed[period]),
        from_period=periods - sum(k >= last.from_period for k in own),
        areas=_areas_in_sight(parts),
        ties=dict(sorted(ties.items())),
        flows_mw=join(lambda s: s.flows_mw, 0.0),
        prices_per_mwh=join(lambda s: s.prices_per_mwh, math.nan),
        end_prices_per_mwh={tie: {end: ends[end][tie] for end in ends} for tie in ends["to"]},
        agreed=join(lambda s: s.agreed, idle=False),
        shadow_prices_per_mwh=join(lambda s: s.shadow_prices_per_mwh, math.nan),
    )
