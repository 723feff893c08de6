"""An outage of a unit, a line or a tie."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from tieline.operations.daily.outages import Listed


@dataclass(frozen=True)
class Outage:
    """It has periods' numbers in a study without times, or if the area's file states it so."""

    name: str
    area: str | None  # None for a tie
    since: datetime | int
    until: datetime | int | None  # None for further notice
    counted_from: datetime | None = None  # when its period 0 begins, if the file says so
    daily: bool = False


def outages_in(listed: Listed) -> list[Outage]:
    by_area: dict[str | None, Any] = {area: held.outages for area, held in listed.areas.items()}
    return [
        Outage(
            name,
            area,
            _moment(outage["from"]),
            _moment(outage.get("until")),
            _moment(outage.get("counted_from")),
            bool(outage.get("x-daily")),
        )
        for area, by_name in (by_area | {None: listed.ties or {}}).items()
        for name, own in by_name.items()
        for outage in own
    ]


def _moment(stated: str | int | None) -> Any:
    return datetime.fromisoformat(stated).astimezone(UTC) if isinstance(stated, str) else stated
