"""What a person's command makes of one unit's or tie's outages. It asks nobody."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from tieline.client import unit_outages
from tieline.client.errors import BadRequestError
from tieline.client.unit_outages import ACTUAL_FROM, BOOKED, Outage, unmarked
from tieline.study.times import read_time, time_text
from tieline.v1.gateway_pb2 import Present

Moment = int | datetime


@dataclass(frozen=True)
class Periods:
    """The times of the periods that a person names. In a study without times, `start` is None."""

    start: datetime | None
    minutes: float
    count: int = 0  # in the horizon, or 0 if that is not known
    present: datetime | None = None  # if a gateway has told it
    is_live: bool = False
    first_start: datetime | None = None

    @classmethod
    def of(cls, told: Present) -> Self:
        start, at, first_start = (
            getattr(told, field).ToDatetime(UTC) if told.HasField(field) else None
            for field in ("start", "at", "first_start")
        )
        return cls(start, told.period_minutes, told.periods, at, told.live, first_start)

    def presents(self) -> list[datetime]:
        """Without a gateway's word, a horizon that has ended may be a lapse's or a past day's."""
        if self.present:
            return [self.present]
        now = datetime.now(UTC)
        return [now, self.start] if self.start and self.ends_by(now) else [now]

    def clock(self) -> datetime:
        return self.present if self.present and self.is_live else datetime.now(UTC)

    def moment(self, given: Moment) -> int | str:
        """A period becomes a time if it has one, since a roll of the horizon renumbers periods."""
        if isinstance(given, datetime):
            return time_text(given)
        return (
            time_text(self.start + given * timedelta(minutes=self.minutes)) if self.start else given
        )

    def trip_begins(self, outages: list[Outage]) -> int | str:
        """When an outage begins that is given no beginning: with the horizon, or else now.

        A horizon that lies ahead may be a mistake, and a run that goes back must not miss it.
        One of the `outages` that is under way lends its beginning, so a command can be repeated.
        """
        if not self.start or self.start <= (now := self.clock()):
            return self.moment(0)
        now = now.replace(second=0, microsecond=0)
        dated = (o for o in outages if isinstance(o["from"], str) and not unit_outages.is_over(o))
        return time_text(min([now, *(read_time(outage["from"]) for outage in dated)]))

    def is_past(self, outage: Outage) -> bool:
        """Whether it is over, and was so before the horizon began."""
        return bool(self.start and unit_outages.is_over(outage, min(self.start, datetime.now(UTC))))

    def without_past(self, by_name: dict[str, list[Outage]]) -> dict[str, list[Outage]]:
        kept = {name: [o for o in own if not self.is_past(o)] for name, own in by_name.items()}
        return {name: own for name, own in kept.items() if own}

    def ends_by(self, time: datetime) -> bool:
        """Whether the horizon is known to be over by then."""
        length = self.count * timedelta(minutes=self.minutes)
        return bool(self.start and length and self.start + length <= time)

    def is_well_ahead(self, time: datetime, now: datetime) -> bool:
        """A trip may be dated by the first period that a run can change."""
        return time > now + 2 * timedelta(minutes=self.minutes)


@dataclass(frozen=True)
class Change:
    """What a person asks for: a new outage, or with `over` the end of some.

    An outage without `since` is under way. With `over`, `since` names the outage and
    `until` says when it ends.
    """

    since: Moment | None = None
    until: Moment | None = None
    over: bool = False

    def needs_periods(self) -> bool:
        return self.over or not isinstance(self.since, datetime) or isinstance(self.until, int)

    def applied(self, name: str, outages: list[Outage], periods: Periods) -> list[Outage]:
        """Returns the outages that a unit or a tie has afterwards."""
        if not self.over:
            new = self.recorded(outages, periods)
            return outages if unmarked(new) in map(unmarked, outages) else [*outages, new]
        since, until = self.moments(periods)
        ends_then = until is not None and any(o.get("until") == until for o in outages)
        if (
            ends_then
            and since is None
            and not any(_is_open_or_under_way(o, periods) for o in outages)
        ):
            return outages  # The command is being repeated.
        ended = _to_end(name, outages, since, periods)
        shortened = [
            _shortened(outage, until, periods)
            for outage in ended
            if until is not None and not self.withdraws(outage, periods)
        ]
        return [outage for outage in outages if outage not in ended] + shortened

    def moments(self, periods: Periods) -> tuple[int | str | None, int | str | None]:
        since, until = (None if m is None else periods.moment(m) for m in (self.since, self.until))
        return since, until

    def recorded(self, outages: list[Outage], periods: Periods) -> Outage:
        """The new outage, beside those that there are."""
        since, until = self.moments(periods)
        new = _until({"from": periods.trip_begins(outages) if since is None else since}, until)
        if until is not None and not _is_before(new["from"], until):
            raise BadRequestError("--until: must be after --from")
        return self._marked(new, periods)

    def withdraws(self, outage: Outage, periods: Periods) -> bool:
        """Whether it ends an outage before that has begun."""
        until = self.moments(periods)[1]
        return until is not None and not _is_before(begins(outage), until)

    def _marked(self, new: Outage, periods: Periods) -> Outage:
        """Says whether an outage is booked ahead, where its times alone would later mislead."""
        if not isinstance(new["from"], str):
            # While the periods are unknown, period 0 may yet turn out to lie ahead of the clock.
            return new if periods.minutes else new | {BOOKED: False}
        now, since = periods.clock(), read_time(new["from"])
        if since <= now:
            return new
        if "until" in new:
            return new | {BOOKED: False} if self.since in (None, 0) else new
        by_date = isinstance(self.since, datetime)
        is_booked = periods.ends_by(since) or (by_date and periods.is_well_ahead(since, now))
        return new | {BOOKED: is_booked}


def begins(outage: Outage) -> int | str:
    """A trip closes all open periods, but the unit may have been out for only some of them."""
    since: int | str = outage[ACTUAL_FROM if ACTUAL_FROM in outage else "from"]
    return since


def named(outages: list[Outage], since: int | str | None) -> list[Outage]:
    """Those that really began then, or else the trips that close the periods from then on."""
    began = [outage for outage in outages if begins(outage) == since]
    return began or [outage for outage in outages if outage["from"] == since]


def _to_end(
    name: str, outages: list[Outage], since: int | str | None, periods: Periods
) -> list[Outage]:
    """A repair ends what is wrong now. Booked maintenance is cancelled only if it is named."""
    chosen = named(outages, since)
    # All the trips of one horizon begin with it.
    chosen = [o for o in chosen if not unit_outages.is_over(o, min(periods.presents()))] or chosen
    if not chosen and since == periods.moment(0):
        chosen = [outage for outage in outages if outage["from"] == periods.trip_begins(outages)]
    if since is None:
        chosen = [outage for outage in outages if _is_open_or_under_way(outage, periods)]
    if chosen:
        return chosen
    outages = [outage for outage in outages if not periods.is_past(outage)]
    if not outages:
        raise BadRequestError(f"{name}: has no outage")
    others = "".join(f"; it is out {unit_outages.describe(outage)}" for outage in outages)
    if since is not None:
        raise BadRequestError(f"{name}: has no such outage{others}")
    raise BadRequestError(f"{name}: has no outage under way{others}. To end one, give its --from")


def _is_open_or_under_way(outage: Outage, periods: Periods) -> bool:
    """What lies ahead of the present is a trip only if it is marked as one. Without a mark, a file
    or a program may have booked it. In a study without times, the present is period 0."""
    since, until, booked = outage["from"], outage.get("until"), outage.get(BOOKED)
    if not isinstance(since, str):
        return since == 0 or not (until is not None if booked is None else booked)
    first, clock = read_time(since), periods.clock()
    if until is None:
        return first <= clock or first < max(periods.presents()) or booked is False
    return any(
        (first <= min(at, clock) or first < at or booked is False) and at < read_time(until)
        for at in periods.presents()
    )


def _shortened(outage: Outage, until: int | str, periods: Periods) -> Outage:
    """A trip whose repair has a date does not become maintenance."""
    dated = _until(outage, until)
    trip = dated | {BOOKED: False}
    was, would_be, as_trip = (_is_open_or_under_way(o, periods) for o in (outage, dated, trip))
    return trip if was and as_trip and not would_be else dated


def _is_before(one: int | str, other: int | str) -> bool:
    if isinstance(one, str) and isinstance(other, str):
        return read_time(one) < read_time(other)
    if isinstance(one, str) or isinstance(other, str):
        raise BadRequestError(
            "--until: must be a period if the outage begins at one, or else a time"
        )
    return one < other


def _until(outage: Outage, until: int | str | None) -> Outage:
    return outage if until is None else outage | {"until": until}
