"""Recording, ending and listing outages: a unit's at its gateway, a tie's at the coordinator."""

from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from functools import cache
from typing import Self

from tieline.client import revising, unit_outages
from tieline.client.coordinator import Coordinator
from tieline.client.endpoint import Endpoint
from tieline.client.errors import BadRequestError, UnavailableError
from tieline.client.gateway import Gateway
from tieline.client.results import start_of
from tieline.client.unit_outages import (
    ACTUAL_FROM,
    BOOKED,
    RECORDED,
    STATED,
    Document,
    Outage,
    unmarked,
)
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.common.known_fields import suggestion
from tieline.study.documents import Source
from tieline.study.times import read_time, time_text
from tieline.v1.coordinator_pb2 import Schedule, StandingVote, TieOutage

Moment = int | datetime

_GRID_PATIENCE_S = 10.0
_GLANCE_PATIENCE_S = 5.0
# How many outages stay in a file once they are past. Their age does not say that they are of no
# more use: a queued what-if stays on its own horizon, and a run may go back to any earlier one.
_PAST_KEPT = 1000


@dataclass(frozen=True)
class Periods:
    """The times of the periods that a person names. In a study without times, `start` is None."""

    start: datetime | None
    minutes: float
    count: int = 0  # in the horizon, or 0 if that is not known

    def moment(self, given: Moment) -> int | str:
        """A period becomes a time if it has one, since a roll of the horizon renumbers periods."""
        if isinstance(given, datetime):
            return time_text(given)
        return (
            time_text(self.start + given * timedelta(minutes=self.minutes)) if self.start else given
        )

    def present(self, outages: list[Outage]) -> int | str:
        """When an outage begins that is given no beginning: with the horizon, or else now.

        A horizon that lies ahead may be a mistake, and a run that goes back must not miss it.
        One of the `outages` that is under way lends its beginning, so a command can be repeated.
        """
        if not self.start or self.start <= (now := datetime.now(UTC)):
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
        since = None if self.since is None else periods.moment(self.since)
        until = None if self.until is None else periods.moment(self.until)
        if not self.over:
            new = _until({"from": periods.present(outages) if since is None else since}, until)
            if until is not None and not _is_before(new["from"], until):
                raise BadRequestError("--until: must be after --from")
            is_known = new in map(unmarked, outages)
            return outages if is_known else [*outages, self._marked(new, periods)]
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
            if until is not None and _is_before(outage["from"], until)
        ]
        return [outage for outage in outages if outage not in ended] + shortened

    def _marked(self, new: Outage, periods: Periods) -> Outage:
        """Says whether an outage is booked ahead, where its times alone would later mislead."""
        if not isinstance(new["from"], str):
            # While the periods are unknown, period 0 may yet turn out to lie ahead of the clock.
            return new if periods.minutes else new | {BOOKED: False}
        now, begins = datetime.now(UTC), read_time(new["from"])
        if begins <= now:
            return new
        if "until" in new:
            return new | {BOOKED: False} if self.since in (None, 0) else new
        by_date = isinstance(self.since, datetime)
        is_booked = periods.ends_by(begins) or (by_date and periods.is_well_ahead(begins, now))
        return new | {BOOKED: is_booked}


def _to_end(
    name: str, outages: list[Outage], since: int | str | None, periods: Periods
) -> list[Outage]:
    """A repair ends what is wrong now. Booked maintenance is cancelled only if it is named."""
    chosen = [outage for outage in outages if outage["from"] == since]
    if not chosen and since == periods.moment(0):
        chosen = [outage for outage in outages if outage["from"] == periods.present(outages)]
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
    """In a study without times, the present is period 0. Otherwise it is the clock's, because a
    roll would make tomorrow's maintenance look like today's trip.

    What lies ahead of the clock is a trip only if it is marked as one. Without a mark, a file or a
    program may have booked it.
    """
    since, until, booked = outage["from"], outage.get("until"), outage.get(BOOKED)
    if not isinstance(since, str):
        return since == 0 or not (until is not None if booked is None else booked)
    now, begins = datetime.now(UTC), read_time(since)
    if until is None:
        return begins <= now or booked is False
    # A study of past days is at its period 0.
    presents = [now, periods.start] if periods.start and periods.ends_by(now) else [now]
    return any((begins <= at or booked is False) and at < read_time(until) for at in presents)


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


@dataclass(frozen=True)
class UnitOutages:
    """The outages and the units' names in an area's file."""

    revision: int
    names: list[str]
    outages: dict[str, list[Outage]]

    @classmethod
    def read(cls, gateway: Gateway) -> Self:
        held = gateway.area()
        file = Source("the area's file", held.json or b"{}").decode()
        outages = unit_outages.without_marks(unit_outages.in_force(file))
        return cls(held.revision, [*unit_outages.equipment(file), *outages], outages)

    @classmethod
    def read_current(cls, gateway: Gateway) -> Self:
        """Leaves out the past ones, unless the gateway does not know the latest version."""
        held = cls.read(gateway)
        if any(unit_outages.is_over(o) for own in held.outages.values() for o in own):
            with suppress(UnavailableError):
                latest = gateway.schedule(patience_s=_GLANCE_PATIENCE_S)
                periods = Periods(start_of(latest), latest.period_minutes)
                return replace(held, outages=periods.without_past(held.outages))
        return held


def change_unit(gateway: Gateway, unit: str, change: Change, coordinator: Endpoint | None) -> None:
    """Changes a unit's outages, or fails if somebody else revises the file meanwhile.

    The coordinator is asked only before the first version, when it alone knows the periods' times.
    """
    latest = _latest(gateway, change)
    is_open = not change.over and change.until is None
    count = _count_periods(gateway, latest) if change.over or is_open or change.since is None else 0
    periods = Periods(start_of(latest), latest.period_minutes, count)
    if not latest.version and change.needs_periods():
        periods = _first_periods(coordinator, change)

    @cache
    def best_known() -> Periods:
        """Only the grid may know them, but an outage by time must not depend on the coordinator."""
        if not periods.minutes:
            with suppress(UnavailableError):
                return _grid_periods(coordinator, _GLANCE_PATIENCE_S) or periods
        return periods

    def lacks_times() -> bool:
        return bool(best_known().minutes and not best_known().start)

    def edit(file: Document) -> None:
        if not unit_outages.takes_outages(file):
            raise BadRequestError(
                f"{unit}: the area has its own solver, so revise its file instead"
            )
        units = unit_outages.equipment(file)
        if unit not in units and not change.over:
            raise BadRequestError(
                f"{unit}: is not a generator, a store or a line{suggestion(unit, units)}"
            )
        if not change.over:
            if units.count(unit) > 1:
                raise BadRequestError(
                    f"{unit}: is the name of {units.count(unit)} components: rename all but one"
                )
            _check_not_radial(file, unit)
        has_time = isinstance(change.since, datetime) or isinstance(change.until, datetime)
        # A date that was taken while nobody could check it must be named to be ended.
        is_checked = not change.over or (latest.version and change.until is not None)
        if has_time and is_checked and not file.get("start") and lacks_times():
            raise BadRequestError("--from, --until: must be periods: the study has no start time")
        is_ahead = isinstance(change.since, datetime) and change.since > datetime.now(UTC)
        _change_in_file(file, unit, change, best_known() if is_open and is_ahead else periods)

    revising.change_file(gateway, "the outage", edit)


def _check_not_radial(file: Document, name: str) -> None:
    """Such an outage would have every area's runs refused."""
    if name in unit_outages.lines(file):
        from tieline.study.network import Network  # It brings SciPy, which is slow to import.

        network = Network.model_validate(file["network"], context={"periods": file["time_periods"]})
        for bus in network.cut_off_without(name, network.in_service().max(axis=1)):
            raise BadRequestError(f"{name}: is the only path to bus {bus}: revise the file instead")


def _change_in_file(file: Document, unit: str, change: Change, periods: Periods) -> None:
    """A new outage is recorded apart from the file's own, but `over` ends those of either kind."""
    stated, recorded = (unit_outages.listed(file, key) for key in (STATED, RECORDED))
    outages = [_by_time(outage, file, periods) for outage in recorded.get(unit, [])]
    own = [_by_time(outage, file, periods) for outage in stated.get(unit, []) if change.over]
    after = change.applied(unit, [*map(_as_stated, own), *outages], periods)
    were_stated = stated.get(unit, [])
    if change.over:
        stated[unit] = []
    for outage in own:  # Each takes back one, since a recorded outage may have the same times.
        if _as_stated(outage) in after:
            after.remove(_as_stated(outage))
            stated[unit].append(outage)
    others = recorded.get(unit, [])
    if change.over:
        stated[unit] = _undated_again(stated[unit], were_stated, file, periods)
    else:  # One that is recorded again keeps the date that it is given.
        new = unmarked(change.applied(unit, [], periods)[0])
        others = [o for o in others if unmarked(_by_time(o, file, periods)) != new]
        after = [_with_actual_from(o, change, periods) if unmarked(o) == new else o for o in after]
    recorded[unit] = _undated_again(after, others, file, periods)
    _forget_oldest(recorded, periods)
    if len(stated.get(unit, [])) < len(were_stated):  # To reword them would count as a revision.
        unit_outages.store(file, STATED, stated)
    unit_outages.store(file, RECORDED, recorded)


def _with_actual_from(outage: Outage, change: Change, periods: Periods) -> Outage:
    """One that is given no beginning is under way by now, and says nothing of earlier hours."""
    now = datetime.now(UTC).replace(microsecond=0)
    if change.since is not None:
        return outage | {ACTUAL_FROM: outage["from"]}
    if periods.start and not periods.ends_by(now) and periods.start <= now:
        return {ACTUAL_FROM: time_text(now)} | outage
    return outage


def _undated_again(
    kept: list[Outage], held: list[Outage], file: Document, periods: Periods
) -> list[Outage]:
    """An outage without a date repeats in every horizon, so it gets one only to be compared."""
    restored = [*kept]
    for outage in held:
        is_undated = not (outage.get("counted_from") or file.get("start"))
        dated = _by_time(outage, file, periods)
        if is_undated and isinstance(outage["from"], int) and dated in restored:
            restored[restored.index(dated)] = outage
    return restored


def _as_stated(outage: Outage) -> Outage:
    """Without times, a recorded outage that has no end is a trip, but a stated one is booked."""
    return outage if isinstance(outage["from"], str) else {BOOKED: True} | outage


def _forget_oldest(recorded: dict[str, list[Outage]], periods: Periods) -> None:
    """Leaves a record of when they were, so that no run plans those hours without them."""
    gone = recorded.pop(FORGOTTEN, [])
    past = [(unit, o) for unit, own in recorded.items() for o in own if periods.is_past(o)]
    past.sort(key=lambda each: read_time(each[1]["until"]))
    for unit, outage in past[:-_PAST_KEPT]:
        recorded[unit].remove(outage)
        gone.append(outage)
    if gone:
        begins, ends = ([outage[key] for outage in gone] for key in ("from", "until"))
        span = {"from": min(begins, key=read_time), "until": max(ends, key=read_time)}
        recorded[FORGOTTEN] = [span]


def horizon_start(gateway: Gateway, coordinator: Endpoint | None) -> datetime | None:
    """When the period begins that a person calls 0, unless the study has no times."""
    if (latest := _latest(gateway, Change())).version:
        return start_of(latest)
    if periods := _grid_periods(coordinator, _GRID_PATIENCE_S):
        return periods.start
    raise BadRequestError("period: has no meaning until the coordinator has loaded grid.json")


def _latest(gateway: Gateway, change: Change) -> Schedule:
    """A gateway that is cut off may not know the latest version. An outage by time needs none."""
    try:
        for vote in gateway.status().standing_votes:
            with suppress(UnavailableError):
                return gateway.schedule(patience_s=_GLANCE_PATIENCE_S)
            return _horizon_of(gateway, vote)
        return gateway.schedule()
    except UnavailableError:
        if change.needs_periods():
            raise
        return Schedule()


def _horizon_of(gateway: Gateway, vote: StandingVote) -> Schedule:
    """An area that is cut off counts periods as the plan that it follows does."""
    voted = gateway.schedule(vote.version)
    if vote.HasField("until") and not vote.HasField("rolled_start"):  # It may have crossed a roll.
        length = _count_periods(gateway, voted) * timedelta(minutes=voted.period_minutes)
        voted.start.FromDatetime(vote.until.ToDatetime(UTC) - length)
    return voted


def _count_periods(gateway: Gateway, latest: Schedule) -> int:
    """The schedule of an area without ties does not show them."""
    if latest.flows:
        return len(latest.flows[0].mw)
    return max((f.periods for f in gateway.acceptance().files if not f.scenario), default=0)


def _grid_periods(coordinator: Endpoint | None, patience_s: float) -> Periods | None:
    if not coordinator:
        return None
    with Coordinator(coordinator, patience_s) as client:
        periods = TieOutages.read(client).periods
    return periods if periods.minutes else None


def _first_periods(coordinator: Endpoint | None, change: Change) -> Periods:
    """The grid's. A period that was stored without its time would move with the horizon."""
    try:
        if periods := _grid_periods(coordinator, _GRID_PATIENCE_S):
            return periods
        unknown: Exception = BadRequestError(
            "--from, --until: must be times until grid.json has been loaded at the coordinator"
        )
    except UnavailableError as error:
        unknown = UnavailableError(
            f"until there is a version, only the coordinator knows when a period begins: {error}"
        )
    if not change.over and (change.since or change.until):
        raise unknown
    return Periods(None, 0)  # An outage with neither a beginning nor an end cannot move.


def _by_time(outage: Outage, file: Document, latest: Periods) -> Outage:
    """Writes an outage as `Change` would, so that the two can be compared."""
    counted_from = outage.get("counted_from") or file.get("start")
    if not latest.start:
        return outage
    midnight = latest.start.astimezone(UTC).replace(hour=0, minute=0, second=0, microsecond=0)
    periods = replace(latest, start=read_time(counted_from) if counted_from else midnight)
    return {
        key: periods.moment(read_time(moment) if isinstance(moment, str) else moment)
        for key in ("from", "until", ACTUAL_FROM)
        if (moment := outage.get(key)) is not None
    } | ({BOOKED: outage[BOOKED]} if BOOKED in outage else {})


@dataclass(frozen=True)
class TieOutages:
    """The outages and the ties' names in the grid."""

    periods: Periods
    names: list[str]
    outages: dict[str, list[Outage]]
    mark: str

    @classmethod
    def read(cls, coordinator: Coordinator) -> Self:
        listed = coordinator.tie_outages()
        outages: dict[str, list[Outage]] = {}
        for message in listed.outages:
            outages.setdefault(message.tie, []).append(_from_message(message))
        start = listed.start.ToDatetime(UTC) if listed.HasField("start") else None
        periods = Periods(start, listed.period_minutes, listed.periods)
        return cls(periods, [*listed.ties, *outages], outages, listed.mark)


def change_tie(coordinator: Coordinator, tie: str, change: Change) -> None:
    held = TieOutages.read(coordinator)
    before = held.outages.get(tie, [])
    after = change.applied(tie, before, held.periods)
    added = [outage for outage in after if outage not in before]
    removed = [outage for outage in before if outage not in after]
    if not added and not removed:  # It must still name the tie, to stop an earlier request for it.
        added = after[-1:]
    coordinator.change_tie_outages(
        add=[_to_message(tie, outage) for outage in added],
        remove=[_to_message(tie, outage) for outage in removed],
        mark=held.mark,
    )


def _from_message(message: TieOutage) -> Outage:
    mark = {BOOKED: message.booked} if message.HasField("booked") else {}
    if not message.HasField("from"):
        return _until({"from": message.from_period}, message.until_period or None) | mark
    keys = [key for key in ("from", "until") if message.HasField(key)]
    return {key: time_text(getattr(message, key).ToDatetime(UTC)) for key in keys} | mark


def _to_message(tie: str, outage: Outage) -> TieOutage:
    message = TieOutage(tie=tie, booked=outage.get(BOOKED))
    for key, moment in unmarked(outage).items():
        if isinstance(moment, str):
            getattr(message, key).FromDatetime(read_time(moment))
        else:
            setattr(message, f"{key}_period", moment)
    return message
