"""The rows around a table are skipped, so they must not be data, or change what it means."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import datetime, tzinfo

from tieline.study.errors import FieldError
from tieline.study.forecast.columns import Names, check_unit
from tieline.study.forecast.time_header import TimeHeader, is_time_name, seasons, zones_mentioned
from tieline.study.forecast.written_times import parts_of
from tieline.study.usual_values import Path

Titles = Mapping[int, list[str]]  # by their lines

_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?[.,]?\d[\d.,' ]*(?:e[-+]?\d+)?", re.I)
_UNIT = re.compile(r"\W*(?:in )?([kmg]wh?)\W*", re.I)
_ENDING = re.compile(r"\W*(?:(?:hour|period|interval).)?end(?:ing)?\W*", re.I)
# Unlike the units in `a farm of 100 MW` and `EUR/MWh`, and the week in `KW 5`
_UNIT_IN_PROSE = re.compile(r"(?<![\w/])(?<![\d/] )(?<!per )(?!KW\W?\d)(?i:[kmg]wh?)\b(?!/)")
_ENDING_IN_PROSE = re.compile(
    r"\b(?:(?:hour|period|interval)s?\W(?:ending|ended)\b(?! *\d)"
    r"|end of (?:the |each )?(?:hour|period|interval))",
    re.I,
)
# Its zone is that of the issuer's clock, and says nothing of the rows.
_TIME_OF_ISSUE = re.compile(
    r"\b(?:[a-z]{3,12}ed|sent|as of|run|stand|erstellt)\b(?:[\W\d]|\b(?:on|at|am|um)\b|T(?=\d)"
    r"|\b(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\b){0,40}?"
    r"\d:\d\d(?::\d\d)?(?: ?[ap]m)? ?(?!time|zeit|zone|tz)[(a-z](?:[^\s=:(\[]|:\d)*",
    re.I,
)
# A name of one word, since a second could make the time that of the rows
_ISSUER = re.compile(
    r"(?i:\b(?:issued|created|prepared|produced|published|generated|exported|downloaded|updated"
    r"|sent|erstellt))\b(?:[\W\d]|on|am){0,20}? (?P<by>(?i:by|von|vom)(?: the)?"
    r"(?: (?!(?i:hour|time)\b)\d*[^\W\da-z_](?:[\w&'-]|\.\w)*))"
    r"(?= (?i:on|at|am|um) )"
)


def check_titles(titles: Titles, when: list[int], series: Mapping[int, Path], names: Names) -> None:
    """`when` and `series` go by the numbers of the table's columns."""
    is_below_header = is_numbered = False
    for line, row in titles.items():
        times = {k for k, cell in enumerate(row) if parts_of(cell)}
        numbers = {k for k, cell in enumerate(row) if _NUMBER.fullmatch(cell)} - times
        fits_table = times >= {*when} and numbers & series.keys()
        if fits_table or (is_below_header and numbers and (times or is_numbered)):
            reason = "has a time and a number above the header: give the file one header, on top"
            raise FieldError(reason, f"line {line}")
        if not times and not numbers:
            is_below_header |= any(names.has(cell) or is_time_name(cell) for cell in row)
            is_numbered |= "period" in map(str.lower, row)
        for k, cell in enumerate(row):
            if k in series and (unit := _UNIT.fullmatch(cell)):
                check_unit(unit[1], series[k], f"line {line}, {'.'.join(series[k])}")
            if k in when and _ENDING.fullmatch(cell):
                reason = "give the time at which each row begins"
                raise FieldError(f"{cell!r} is not understood: {reason}", f"line {line}")


def check_notes(notes: Titles, series: Sequence[Path]) -> None:
    """Titles and footers, against the series whose own columns name no unit."""
    for line, row in notes.items():
        if ending := _ENDING_IN_PROSE.search(text := " ".join(row)):
            reason = "give the time at which each row begins"
            raise FieldError(f"{ending[0]!r} is not understood: {reason}", f"line {line}")
        for unit in _UNIT_IN_PROSE.findall(text):
            if series and not any(_fits(unit, path) for path in series):
                check_unit(unit, series[0], f"line {line}, {'.'.join(series[0])}")


def _fits(unit: str, path: Path) -> bool:
    with suppress(FieldError):
        check_unit(unit, path, "")
        return True
    return False


def _without_times_of_issue(text: str) -> str:
    def unsigned(match: re.Match[str]) -> str:
        return match[0] if zones_mentioned(match["by"]) else match[0].removesuffix(match["by"])

    return _TIME_OF_ISSUE.sub("", _ISSUER.sub(unsigned, text))


def check_zones(
    notes: Titles, header: TimeHeader, zone: tzinfo | None, local: Sequence[datetime]
) -> None:
    """`local` has the times that were read in `zone`. A header's zone overrides a sentence's."""
    for line, row in notes.items():
        cells = filter(is_time_name, row) if header.zone else row
        named = zones_mentioned(_without_times_of_issue(" ".join(cells)))
        named += (z for cell in row if is_time_name(cell) and (z := TimeHeader.read([cell])).zone)
        # It may name both summer's and winter's.
        others = [
            z for z in named for t in local[:1] if not any(z.fits(s, zone) for s in seasons(t))
        ]
        if others or (named and not all(any(z.fits(t, zone) for z in named) for t in local)):
            reason = f"says {(others or named)[0].name!r}, but the times would be read in {zone}"
            raise FieldError(f"{reason}: name their zone as in `time (UTC)`", f"line {line}")
