"""What the name of a column of times says about them. Every word of it must be understood."""

import re
from collections.abc import Set
from contextlib import suppress
from datetime import UTC, datetime, timezone, tzinfo
from typing import NamedTuple, Self
from zoneinfo import ZoneInfo

from tieline.study.errors import FieldError
from tieline.study.forecast.written_times import read_offset

# These say only that the column has the times at which the rows begin.
_PLAIN = re.compile(
    "t|dt|ds|ts|index|(date|time|day|hour|period|interval|snapshot|stamp|step|slot|start)+s?"
    "|starting|begin|begins|beginning|from|at|of|in|and|delivery|valid|trading|settlement|quarter"
    "|mtu|local|datum|uhrzeit|zeit|zeitpunkt|zeitraum|zeitstempel|ortszeit|tag|stunde|von|beginn"
    "|heure|heures|jour|horodatage|début|fecha|hora|data|ora|tijd|uur|tid|dato|czas|godzina|čas"
    "|year|month"
)
ZONE = re.compile(r"(?i:(?:utc|gmt) ?([-+])(\d\d?)(?::?(\d\d))?)|[A-Z][A-Za-z]+(?:/[A-Z][\w+-]*)+")
_ABBREVIATION = re.compile(r"[CEW]ES?T|MES?Z|[A-Z]{1,2}[SD]T")


class TimeHeader(NamedTuple):
    name: str
    zones: frozenset[tzinfo]
    abbreviations: frozenset[str]

    @classmethod
    def read(cls, name: str) -> Self:
        """Raises FieldError if the name says anything else."""
        zones, abbreviations = set[tzinfo](), set[str]()

        def take(found: re.Match[str]) -> str:
            with suppress(ValueError, KeyError, OSError):
                offset = found[1] and f"{found[1]}{found[2]:0>2}:{found[3] or '00'}"
                zones.add(read_offset(offset) if offset else ZoneInfo(found[0]))
                return " "
            return found[0]

        rest = re.sub("(?<=[a-z])(?=[A-Z])", " ", ZONE.sub(take, name))
        for word in re.findall(r"[^\W_]+", rest):
            if word.upper() in ("UTC", "GMT", "Z"):
                zones.add(UTC)
            elif _ABBREVIATION.fullmatch(word.upper()):
                abbreviations.add(re.sub("ME(S?)Z", r"CE\1T", word.upper()))  # in English
            elif not _PLAIN.fullmatch(word.casefold()[:50]):
                advice = "give the time at which each row begins, as `time` or `time (UTC)`"
                raise FieldError(f"{word!r} is not understood: {advice}", f"column {name}")
        return cls(name, frozenset(zones), frozenset(abbreviations))

    def zone(self, usual: tzinfo | None) -> tzinfo | None:
        """One zone or offset overrides --zone. People write CET both for an offset and for a zone
        with summer time, so an abbreviation, or a name for each season, only checks it."""
        is_one = len(self.zones) == 1 and len(self.abbreviations) < 2
        return next(iter(self.zones)) if is_one else usual

    def objection(self, instant: datetime, own: tzinfo | None, usual: tzinfo | None) -> str:
        """Why a row, which may have its own offset, cannot be in the zone that is named."""
        year = [instant, *(instant.replace(month=month, day=1) for month in (1, 7))]
        offsets = {instant.astimezone(named).utcoffset() for named in self.zones}
        if own:
            fits = not offsets or instant.astimezone(own).utcoffset() in offsets
            return "" if fits else "has another offset from UTC than its column's name says"
        zone, names = self.zone(usual), self.abbreviations
        if isinstance(self.zone(None), timezone):  # CET (UTC+1)
            known = (t.astimezone(usual or UTC) for t in year)
            fits = all(t.utcoffset() in offsets for t in known if t.tzname() in names)
        else:
            fits = _are_true(offsets, [t.astimezone(zone).utcoffset() for t in year])
            fits &= _are_true(names, [t.astimezone(zone).tzname() for t in year])
        actual = f"is {instant.astimezone(zone).tzname()} in {zone}, unlike its column's name"
        return "" if fits else f"{actual}: give the right --zone, or just `time (UTC+1)`"


def _are_true(named: Set[object], seasons: list[object]) -> bool:
    """All must be true in some season, and one in the row's own, which is the first."""
    return not named or {seasons[0]} <= named <= {*seasons}


def is_time_name(name: str) -> bool:
    with suppress(FieldError):
        return bool(TimeHeader.read(name).name)
    return False
