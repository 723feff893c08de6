"""The rows around a table are skipped, so they must not be data, or change what it means."""

import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from datetime import datetime, tzinfo

from tieline.study.errors import FieldError
from tieline.study.forecast.columns import Names, check_unit
from tieline.study.forecast.time_header import TimeHeader, is_time_name, zones_mentioned
from tieline.study.forecast.written_times import parts_of
from tieline.study.usual_values import Path

Titles = Mapping[int, list[str]]  # by their lines

_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?[.,]?\d[\d.,' ]*(?:e[-+]?\d+)?", re.I)
_UNIT = re.compile(r"\W*(?:in )?([kmg]wh?)\W*", re.I)
_ENDING = re.compile(r"\W*(?:(?:hour|period|interval).)?end(?:ing)?\W*", re.I)
# Unlike the units in `a farm of 100 MW` and `EUR/MWh`
_UNIT_IN_PROSE = re.compile(r"(?<![\w/])(?<![\d/] )(?<!per )[kmg]wh?\b(?!/)", re.I)
_ENDING_IN_PROSE = re.compile(
    r"\b(?:(?:hour|period|interval)s?\W(?:ending|ended)\b(?! *\d)"
    r"|end of (?:the |each )?(?:hour|period|interval))",
    re.I,
)
# Its zone is that of the issuer's clock, and says nothing of the rows.
_TIME_OF_ISSUE = re.compile(
    r"\b(?:issued|created|generated|exported|updated|published|as of|run|stand|erstellt)\b"
    r".{0,40}?\d:\d\d(?::\d\d)?(?: ?[ap]m)? ?\S*",
    re.I,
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


def check_notes(notes: Titles, series: Collection[Path]) -> None:
    """Titles and footers, against the series whose own columns name no unit."""
    for line, row in notes.items():
        if ending := _ENDING_IN_PROSE.search(text := " ".join(row)):
            reason = "give the time at which each row begins"
            raise FieldError(f"{ending[0]!r} is not understood: {reason}", f"line {line}")
        pairs = [(unit, path) for unit in _UNIT_IN_PROSE.findall(text) for path in series]
        if pairs and not any(_fits(*pair) for pair in pairs):
            check_unit(*pairs[0], f"line {line}, {'.'.join(pairs[0][1])}")


def _fits(unit: str, path: Path) -> bool:
    with suppress(FieldError):
        check_unit(unit, path, "")
        return True
    return False


def check_zones(
    notes: Titles, header: TimeHeader, zone: tzinfo | None, local: Collection[datetime]
) -> None:
    """`local` has the times that were read in `zone`. A header's zone overrides a sentence's."""
    for line, row in notes.items():
        cells = filter(is_time_name, row) if header.zone else row
        named = zones_mentioned(_TIME_OF_ISSUE.sub("", " ".join(cells)))
        if named and not all(any(each.fits(t, zone) for each in named) for t in local):
            reason = f"says {named[0].name!r}, but the times would be read in {zone}"
            raise FieldError(f"{reason}: name their zone as in `time (UTC)`", f"line {line}")
