"""What the name of a column of times says about them. Every word of it must be understood."""

import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, tzinfo
from typing import Self
from zoneinfo import ZoneInfo

from tieline.study.errors import FieldError
from tieline.study.forecast.written_times import read_offset

# These say only that the column has the times at which the rows begin.
_PLAIN = re.compile(
    "t|dt|ds|ts|index|(date|time|day|hour|period|interval|snapshot|stamp|step|slot|start)+s?"
    "|starting|begin|begins|beginning|from|at|of|in|and|delivery|valid|trading|settlement|quarter"
    "|mtu|local|datum|uhrzeit|zeit|zeitpunkt|zeitraum|zeitstempel|ortszeit|tag|stunde|von|beginn"
    "|heure|heures|jour|horodatage|début|fecha|hora|data|ora|tijd|uur|tid|dato|czas|godzina|čas"
)
_OFFSET = re.compile(r"(?:utc|gmt) ?([-+])(\d\d?)(?::?(\d\d))?", re.I)
_ZONE = re.compile(r"[A-Z][a-z]+(?:/[A-Z][\w+-]*)+")
# The abbreviation does not say whether its zone has summer time, so it only checks --zone.
_ABBREVIATION = re.compile(r"[CEW]ES?T|MES?Z|[A-Z]{1,2}[SD]T")
# In prose, only those count that are no words, as WEST and COST are.
_MENTION = re.compile(
    rf"(?<![^\W_])(?:(?i:{_OFFSET.pattern}|utc|gmt)|{_ZONE.pattern}"
    r"|[CE]ES?T|WET/WEST|MES?Z|[BIJ]ST|(?:[AECMP]|A[ECW]|NZ)[SD]T)(?![^\W_])"
)
_IN_ENGLISH = {"MEZ": "CET", "MESZ": "CEST"}


@dataclass(frozen=True)
class TimeHeader:
    name: str
    zone: tzinfo | None
    abbreviations: frozenset[str]

    @classmethod
    def read(cls, names: Iterable[str]) -> Self:
        """Raises FieldError if the date's or the hour's column says anything else."""
        name, zones, abbreviations = " ".join(names).strip(), set[tzinfo](), set[str]()

        def take(found: re.Match[str]) -> str:
            with suppress(ValueError, KeyError, OSError):
                if found.re is _ZONE:
                    zones.add(ZoneInfo(found[0]))
                else:
                    zones.add(read_offset(f"{found[1]}{found[2]:0>2}:{found[3] or '00'}"))
                return " "
            return found[0]

        rest = _OFFSET.sub(take, _ZONE.sub(take, name))
        for word in re.findall(r"[^\W_]+", re.sub("(?<=[a-z])(?=[A-Z])", " ", rest)):
            if word.upper() in ("UTC", "GMT", "Z"):
                zones.add(UTC)
            elif _PLAIN.fullmatch(word.casefold()[:50]):
                continue
            elif _ABBREVIATION.fullmatch(word.upper()):
                abbreviations.add(_IN_ENGLISH.get(word.upper(), word.upper()))
            else:
                raise FieldError(
                    f"{word!r} is not understood: give the time at which each row begins, and name "
                    "its column `time` or `time (UTC)`",
                    f"column {name}",
                )
        if len(zones) > 1:
            raise FieldError("names two zones", f"column {name}")
        return cls(name, next(iter(zones), None), frozenset(abbreviations))

    def fits(self, instant: datetime, zone: tzinfo | None) -> bool:
        """Prose says CET all year round."""
        local = instant.astimezone(zone)
        if self.zone:
            return instant.astimezone(self.zone).utcoffset() == local.utcoffset()
        return any(t.astimezone(zone).tzname() in self.abbreviations for t in seasons(instant))

    def objection(self, shown: datetime, instant: datetime, zone: tzinfo | None) -> str:
        """Why a row's time cannot be in the zone that the header names, or else ""."""
        if self.zone and shown.utcoffset() not in (None, instant.astimezone(self.zone).utcoffset()):
            return "has another offset from UTC than its column's name says"
        actual = instant.astimezone(zone).tzname()
        if self.abbreviations and not shown.tzinfo and actual not in self.abbreviations:
            return (
                f"is {actual} in {zone}, but its column's name says otherwise: give the right "
                "--zone, or name the offset, as in `time (UTC+1)`"
            )
        return ""


def seasons(instant: datetime) -> list[datetime]:
    return [instant.replace(month=month, day=1) for month in (1, 7)]


def zones_mentioned(text: str) -> list[TimeHeader]:
    names = (found[0] for found in _MENTION.finditer(text))
    read = (TimeHeader.read([name]) for name in names if is_time_name(name))
    return [each for each in read if each.zone or each.abbreviations]


def is_time_name(name: str) -> bool:
    try:
        return bool(TimeHeader.read([name]).name)
    except FieldError:
        return False
