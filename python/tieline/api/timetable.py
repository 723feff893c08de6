"""The timetable of automatic runs."""

from dataclasses import dataclass
from datetime import datetime, time, timedelta
from typing import Any, Self

from tieline.operations.daily.timetable import facts
from tieline.v1.coordinator_pb2 import GetTimetableResponse


@dataclass(frozen=True)
class Slot:
    """One run of the timetable, with the fields that `tieline timetable --json` has."""

    kind: str
    opens: datetime
    closes: datetime
    state: str | None
    run: str | None
    version: int | None
    reason: str | None

    @classmethod
    def from_facts(cls, said: dict[str, Any]) -> Self:
        times: dict[str, Any] = {k: datetime.fromisoformat(said[k]) for k in ("opens", "closes")}
        return cls(**said | times)


@dataclass(frozen=True)
class Timetable:
    """The arguments of `Client.set_timetable` that are in force, and some slots."""

    day_ahead: time | None
    zone: str | None
    takes: timedelta | None
    every: timedelta | None
    allow_hold: bool
    good_enough_gap: float | str | None
    improve_for: timedelta | None
    next: Slot | None
    slots: list[Slot]

    @property
    def is_set(self) -> bool:
        return bool(self.takes or self.every)

    @classmethod
    def from_message(cls, message: GetTimetableResponse) -> Self:
        said: dict[str, Any] = facts(message)
        rules = said["timetable"] or {}

        def length(name: str) -> timedelta | None:
            return timedelta(seconds=rules[f"{name}_s"]) if f"{name}_s" in rules else None

        takes, closes = length("day_ahead_takes"), length("day_ahead_closes") or timedelta()
        return cls(
            day_ahead=(datetime.min + closes).time() if takes else None,
            zone=rules.get("day_ahead_zone"),
            takes=takes,
            every=length("intraday_every"),
            allow_hold=rules.get("allow_hold", False),
            good_enough_gap=rules.get("good_enough_gap"),
            improve_for=length("improve_for"),
            next=said["next"] and Slot.from_facts(said["next"]),
            slots=[*map(Slot.from_facts, said["slots"])],
        )
