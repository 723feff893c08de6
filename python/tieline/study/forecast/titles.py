"""The rows around a table are skipped, so they must not be data, or more of its header."""

import re
from collections.abc import Iterator, Mapping

from tieline.study.errors import FieldError
from tieline.study.forecast.columns import Names, check_unit
from tieline.study.forecast.time_header import TimeHeader, is_time_name
from tieline.study.forecast.written_times import parts_of
from tieline.study.usual_values import Path

Titles = Mapping[int, list[str]]  # by their lines

_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?[.,]?\d[\d.,' ]*(?:e[-+]?\d+)?", re.I)
_UNIT = re.compile(r"\W*(?:in )?([kmg]wh?)\W*", re.I)
_ENDING = re.compile(r"\W*(?:(?:hour|period|interval).)?end(?:ing)?\W*", re.I)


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


def zones_in(titles: Titles) -> Iterator[tuple[int, TimeHeader]]:
    """The cells that name a zone as a header would, with their lines."""
    for line, row in titles.items():
        for header in (TimeHeader.read([cell]) for cell in row if is_time_name(cell)):
            if header.zone:
                yield line, header
