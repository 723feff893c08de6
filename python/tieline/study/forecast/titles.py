"""The lines around a table are skipped, so they must not be data, or change what it means.

Prose cannot be understood. So if a line speaks of times, of ends or of units at all, and does not
just repeat how the table is read, the header has to settle the matter.
"""

import re
from collections.abc import Mapping, Sequence
from datetime import datetime, tzinfo
from zoneinfo import available_timezones

from tieline.study.errors import FieldError
from tieline.study.forecast.columns import Names, unit_of
from tieline.study.forecast.table import Rows
from tieline.study.forecast.time_header import ZONE, TimeHeader, is_time_name
from tieline.study.forecast.written_times import parts_of
from tieline.study.usual_values import Path

_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?[.,]?\d[\d.,' ]*(?:e[-+]?\d+)?", re.I)
_DATED = r"(?:[\W\d]|\b(?:on|at|am|um|(?:jan|feb|ma|apr|ju|aug|sep|oct|nov|dec)\w*)\b|T(?=\d))"
# Its zone is that of the issuer's clock, and says nothing of the rows.
_TIME_OF_ISSUE = re.compile(
    rf"\b(?:[a-z]{{3,12}}ed|sent|as of|run|stand|erstellt)\b{_DATED}{{0,40}}?"
    rf"(?:(?:by|von)(?: the)? (?!hour|time)[\w&'-]+ {_DATED}{{1,40}}?)?"
    r"\d:\d\d(?::\d\d)?(?: ?[ap]m)? ?(?!time|zeit|zone|tz)(?:[-+(a-z](?:[^\s=:(\[]|:\d)*)?",
    re.I,
)
_NAMED_ZONE = re.compile(
    r"(?i:(?:time ?zone|times?|zeit\w*)(?:\W|are|is|in)*)?\b"
    rf"({ZONE.pattern}|(?!NET)[A-Z]{{2}}T|(?:[CE]E|A[ECKW]|NZ)[SD]T|MES?Z|(?i:utc|gmt|[ce]es?t|local))\b"
    r"(?i: times?\b)?"
)
_KEYS = filter(re.compile("(US|Canada|Europe|Etc)/[A-Z][a-z]+$").match, available_timezones())
_ZONE_OF = {key.split("/")[1].lower(): key for key in sorted(_KEYS)}  # as people say `Eastern`
_TIMES = re.compile(
    r"(?<!real.)\btime(?!.?series|:? \d\d)|zeit(?:en|zone)?\b|daylight"
    r"|\b(?:heure|hora|ora|tijd|tid|czas|tz)\b|(?<!\d )(?<!\d)[-+]\d\d:\d\d",
    re.I,
)
_ENDS = re.compile(
    r"^(?=.*(?:hour|period|interval|time)).*\bend(?:s|ing|ed)?\b(?! *\d)|^\W*end(?:ing)?\b(?! of)"
    r"|\b(?-i:HE)\b|(?:stunden|perioden|intervall)ende",
    re.I,
)
# Unlike the units in `a farm of 100 MW` and `EUR/MWh`, and the week in `KW 5`
_UNITS = re.compile(
    r"(?<![\d/] )(?<![\d/])(?<!per )(?:\b(?!(?-i:KW)\W?\d)[kmgt][wvj][ahr]*\b(?!/)|\b\w*watt|%)"
    r"|\bp\.?u\b|per.?(?:unit|cent)|thousand|tausend|(?:\b(?:in|x|units of)|[*\u00d7(\[]) ?"
    r"1[0,.]*0\b|\b(?:units?|einheit|scale|factor) ?[:=]|energy per",
    re.I,
)
_OWN_UNIT = {"MW": r"MW|megawatts?(?!\W?h)", "MWh": r"MWh|megawatt\W?hours?", "": "(?!)"}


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


def check_units(notes: Mapping[int, str], columns: Mapping[str, Path]) -> None:
    """`columns` are those whose own names have no unit."""
    own = "|".join(_OWN_UNIT[unit_of(path)] for path in columns.values())
    for line, text in notes.items() if columns else ():
        if _UNITS.search(re.sub(rf"(?i)(\bunits?\W*|(?<!of ))\b(?:{own})\b", " ", text)):
            column, path = max(columns.items(), key=lambda item: unit_of(item[1]))
            header = f"name the unit in the header, as in `{column} [{unit_of(path)}]`"
            advice = header if unit_of(path) else "remove this line"
            raise FieldError(f"{text!r} may mean another unit: {advice}", f"line {line}, {column}")


def check_ends(notes: Mapping[int, str]) -> None:
    for line in (line for line, text in notes.items() if _ENDS.search(text)):
        advice = "give the time at which each row begins, in a column `start`"
        raise FieldError(f"{notes[line]!r} may mean the rows' ends: {advice}", f"line {line}")


def check_zone(notes: Mapping[int, str], zone: tzinfo | None, local: Sequence[datetime]) -> None:
    """`local` has the times for which only --zone has said that they are in `zone`."""
    for line, text in notes.items() if local else ():
        rest = _TIME_OF_ISSUE.sub("", re.sub("_(?=(?i:utc|gmt|cet))", " ", text))
        rest = re.sub(r"[\w/]+", lambda word: _ZONE_OF.get(word[0].lower(), word[0]), rest)
        named = [found[1] for found in _NAMED_ZONE.finditer(rest)]
        is_other = any("/" not in name and not is_time_name(name) for name in named)
        said = TimeHeader.read(" ".join(filter(is_time_name, named)))
        is_other |= any(said.objection(t, own, zone) for t in local for own in (zone, None))
        if is_other or _TIMES.search(_NAMED_ZONE.sub(" ", rest)):
            reason = f"{text!r} may mean another zone than {zone}"
            raise FieldError(f"{reason}: name one in the header, as `time (UTC)`", f"line {line}")
