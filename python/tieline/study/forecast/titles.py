"""The lines around a table are skipped, so they must not be data, or change what it means.

Prose cannot be understood. So each word of such a line is known to be harmless, or repeats how the
table is read, or else needs a header that states whatever that word could bear on.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from datetime import datetime, tzinfo
from typing import NamedTuple
from zoneinfo import available_timezones

from tieline.study.errors import FieldError
from tieline.study.forecast.columns import Names, unit_of
from tieline.study.forecast.table import Rows
from tieline.study.forecast.time_header import ZONE, TimeHeader, is_time_name
from tieline.study.forecast.title_words import Fact, facts_of
from tieline.study.forecast.written_times import parts_of
from tieline.study.usual_values import Path

_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?[.,]?\d[\d.,' ]*(?:e[-+]?\d+)?", re.I)
_DATED = r"(?:[\W\d]|\b(?:on|at|am|um|(?:jan|feb|ma|apr|ju|aug|sep|oct|nov|dec)\w*)\b|T(?=\d))"
# Its zone is that of the issuer's clock, and says nothing of the rows.
_TIME_OF_ISSUE = re.compile(
    r"\b(?:issued|exported|downloaded|prepared|generated|created|updated|published|made|sent"
    rf"|as of|run|stand|erstellt)\b{_DATED}{{0,40}}?"
    rf"(?:(?:by|von)(?: the)? (?!hour|time)[\w&'-]+ {_DATED}{{1,40}}?)?"
    r"\d:\d\d(?::\d\d)?(?: ?[ap]m)?(?: ?(?:utc|gmt|z|[a-z]{1,3}t)\b)?(?:[-+]\d[\d:]*)?",
    re.I,
)
_NAMED_ZONE = re.compile(
    rf"\b(?:{ZONE.pattern}|(?!NET)[A-Z]{{2}}T|(?:[CE]E|A[ECKW]|NZ)[SD]T|MES?Z|(?i:utc|gmt|[ce]es?t))\b"
)
_KEYS = filter(re.compile("(US|Canada|Europe|Etc)/[A-Z][a-z]+$").match, available_timezones())
_ZONE_OF = {key.split("/")[1].lower(): key for key in sorted(_KEYS)}  # as people say `Eastern`
_OWN_UNIT = {"MW": r"MW|megawatts?(?!\W?h)", "MWh": r"MWh|megawatt\W?hours?", "": "(?!)"}


class Unstated(NamedTuple):
    """What the table itself leaves to its reader."""

    columns: Mapping[str, Path]  # those whose own names have no unit
    zone: tzinfo | None
    local: Sequence[datetime]  # the times for which only --zone has said that they are in `zone`
    start: bool  # that a row's time is its beginning
    day: bool = False  # that the rows count from the horizon's start

    def advice(self, facts: Collection[Fact]) -> list[str]:
        """How the header can state those of some facts that are open."""
        steps = []
        if "zone" in facts and self.local:
            steps.append(f"name the zone, which is taken to be {self.zone}, as in `time (UTC)`")
        if "start" in facts and self.start:
            steps.append("give the time at which each row begins, in a column `start`")
        if "day" in facts and self.day:
            steps.append("give each row's time, in place of its period")
        if "unit" in facts and self.columns:
            column, path = max(self.columns.items(), key=lambda item: unit_of(item[1]))
            unit = unit_of(path)
            steps.append(
                f"name each unit, as in `{column} [{unit}]`" if unit else "remove the line"
            )
        return steps


def check_are_no_data(titles: Rows, when: list[int], series: Sequence[int], names: Names) -> None:
    """`when` and `series` are the numbers of the table's columns."""
    is_below_header = is_numbered = False
    for line, row in titles.items():
        times = {k for k, cell in enumerate(row) if parts_of(cell)}
        numbers = {k for k, cell in enumerate(row) if _NUMBER.fullmatch(cell)} - times
        fits_table = times >= {*when} and numbers & {*series}
        if fits_table or (is_below_header and numbers and (times or is_numbered)):
            reason = "has a time and a number above the header: give the file one header, on top"
            raise FieldError(reason, f"line {line}")
        if not times and not numbers:
            is_below_header |= any(names.has(cell) or is_time_name(cell) for cell in row)
            is_numbered |= "period" in map(str.lower, row)


def check_are_harmless(around: Rows, unstated: Unstated, names: Names) -> None:
    for line, row in around.items():
        text = " ".join(" ".join(row).split())
        if steps := unstated.advice(_facts_in(text, unstated, names)):
            reason = f"{text!r} may change what the table means: {'; '.join(steps)}"
            raise FieldError(f"{reason}. If it does not, give --ignore-titles", f"line {line}")


def _facts_in(text: str, unstated: Unstated, names: Names) -> set[Fact]:
    """Those on which a line may say something else than the reader takes."""
    text = _TIME_OF_ISSUE.sub(" ", re.sub("_(?=(?i:utc|gmt|cet))", " ", text))
    text = re.sub(r"[\w/]+", lambda word: _ZONE_OF.get(word[0].lower(), word[0]), text)
    zones = [found[0] for found in _NAMED_ZONE.finditer(text) if is_time_name(found[0])]
    said, zone = TimeHeader.read(" ".join(zones)), unstated.zone
    text = _NAMED_ZONE.sub(lambda found: " " if found[0] in zones else found[0], text)
    own = "|".join(_OWN_UNIT[unit_of(path)] for path in unstated.columns.values()) or "(?!)"
    facts = facts_of(re.sub(rf"(?i)(?<!of )\b(?:{own})\b", " ", text), names.has)
    if any(said.objection(t, own, zone) for t in unstated.local for own in (zone, None)):
        facts.add("zone")
    return facts
