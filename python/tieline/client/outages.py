"""Recording, ending and listing outages: a unit's at its gateway, a tie's at the coordinator."""

from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import cache
from typing import Self

from tieline.client import revising, unit_outages
from tieline.client.coordinator import Coordinator
from tieline.client.endpoint import Endpoint
from tieline.client.errors import BadRequestError, UnavailableError
from tieline.client.gateway import Gateway
from tieline.client.outage_change import Change, Periods
from tieline.client.outages_in_file import change_in_file
from tieline.client.unit_outages import ACTUAL_FROM, BOOKED, ENDED, Document, Outage, unmarked
from tieline.common.known_fields import suggestion
from tieline.study.documents import Source
from tieline.study.times import read_time, time_text
from tieline.v1.coordinator_pb2 import TieOutage
from tieline.v1.gateway_pb2 import Present

_GRID_PATIENCE_S = 10.0
_GLANCE_PATIENCE_S = 5.0


@dataclass(frozen=True)
class UnitOutages:
    """The outages and the units' names in an area's file."""

    revision: int
    names: list[str]
    outages: dict[str, list[Outage]]  # without the past ones
    ended: dict[str, list[Outage]]  # the times that they had lasted

    @classmethod
    def read(cls, gateway: Gateway) -> Self:
        held = gateway.area()
        file, periods = (
            Source("the area's file", held.json or b"{}").decode(),
            Periods.of(held.present),
        )
        outages = unit_outages.without_marks(unit_outages.in_force(file))
        ended = unit_outages.ended(file) | _ended_apart(held.present)
        names = [*unit_outages.equipment(file), *outages, *ended]
        return cls(held.revision, names, periods.without_past(outages), ended)


def change_unit(gateway: Gateway, unit: str, change: Change, coordinator: Endpoint | None) -> None:
    """Changes a unit's outages, or fails if somebody else revises the file meanwhile.

    The coordinator is asked only before the first version, when it alone knows the periods' times.
    """
    if change.needs_periods():
        _catch_up(
            gateway, is_by_number=any(isinstance(m, int) for m in (change.since, change.until))
        )

    def edit(file: Document, present: Present) -> None:
        _check_name(file, unit, change)
        periods, has_version = Periods.of(present), bool(present.period_minutes)
        if not has_version and change.needs_periods():
            periods = _first_periods(coordinator, change)

        @cache
        def best_known() -> Periods:
            """Only the grid may know them, but an outage by time must not depend on that."""
            if not periods.minutes:
                with suppress(UnavailableError):
                    return _grid_periods(coordinator, _GLANCE_PATIENCE_S) or periods
            return periods

        has_time = isinstance(change.since, datetime) or isinstance(change.until, datetime)
        # A date that was taken while nobody could check it must be named to be ended.
        is_checked = not change.over or (has_version and change.until is not None)
        is_in_doubt = has_time and is_checked and not file.get("start")
        if is_in_doubt and best_known().minutes and not best_known().start:
            raise BadRequestError("--from, --until: must be periods: the study has no start time")
        is_open = not change.over and change.until is None
        is_ahead = isinstance(change.since, datetime) and change.since > datetime.now(UTC)
        apart = _ended_apart(present)
        unit_outages.add_recorded(file, apart)
        change_in_file(file, unit, change, best_known() if is_open and is_ahead else periods)
        unit_outages.remove_recorded(file, apart)
        if unit in unit_outages.lines(file) and not (change.over and change.until is None):
            revising.check_lines(unit_outages.without_withdrawals(file), best_known(), [unit])

    revising.change_file(gateway, "the outage", edit)


def _ended_apart(present: Present) -> dict[str, list[Outage]]:
    """In a study without times the gateway keeps them outside the file."""
    by_unit: dict[str, list[Outage]] = {}
    for each in present.ended:
        outage = {"from": each.from_period, "until": each.until_period, ENDED: True}
        by_unit.setdefault(each.unit, []).append(outage | {ACTUAL_FROM: each.from_period})
    return by_unit


def _check_name(file: Document, unit: str, change: Change) -> None:
    if not unit_outages.takes_outages(file):
        raise BadRequestError(f"{unit}: the area has its own solver, so revise its file instead")
    if change.over:
        return
    units = unit_outages.equipment(file)
    if unit not in units:
        raise BadRequestError(
            f"{unit}: is not a generator, a store or a line{suggestion(unit, units)}"
        )
    if units.count(unit) > 1:
        raise BadRequestError(
            f"{unit}: is the name of {units.count(unit)} components: rename all but one"
        )


def horizon_start(gateway: Gateway, coordinator: Endpoint | None) -> datetime | None:
    """When the period begins that a person calls 0, unless the study has no times."""
    _catch_up(gateway, is_by_number=True)
    if (present := gateway.area().present).period_minutes:
        return Periods.of(present).start
    if periods := _grid_periods(coordinator, _GRID_PATIENCE_S):
        return periods.start
    raise BadRequestError("period: has no meaning until the coordinator has loaded grid.json")


def _catch_up(gateway: Gateway, *, is_by_number: bool) -> None:
    """Has the gateway learn of the latest version, if it can.

    Only a period's number needs that, unless the area has a standing vote. It then counts periods
    as the plan that it follows does.
    """
    if is_by_number and not gateway.status().standing_votes:
        gateway.schedule()
    else:
        with suppress(UnavailableError):
            gateway.schedule(patience_s=_GLANCE_PATIENCE_S)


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
        until = {"until": message.until_period} if message.until_period else {}
        return {"from": message.from_period} | until | mark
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
