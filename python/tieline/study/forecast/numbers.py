"""Numbers as spreadsheets write them, with a decimal point or a decimal comma."""

import re
from collections.abc import Mapping
from typing import Literal, TypeVar

from tieline.study.errors import FieldError

Decimal = Literal["point", "comma"]
Place = TypeVar("Place")

_MARKS: dict[Decimal, tuple[str, str]] = {"point": (".", ","), "comma": (",", ".")}
_SPACERS = " '\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}\N{RIGHT SINGLE QUOTATION MARK}"
_PATTERNS = {
    decimal: re.compile(
        rf"[-+]?(\d+|[1-9]\d?\d?([{thousands}{_SPACERS}]\d{{3}})+|(?=[{mark}]\d))"
        rf"([{mark}]\d*)?([eE][-+]?\d\d?)?"
    )
    for decimal, (mark, thousands) in _MARKS.items()
}


def read_numbers(cells: Mapping[Place, str], decimal: Decimal | None) -> dict[Place, float]:
    """A file has one decimal mark. Unless that is given, its numbers must leave no doubt of it."""
    marks, readings = [d for d in _MARKS if decimal in (None, d)], {}
    for place, text in cells.items():
        found = {d: value for d in _MARKS if (value := _number(text, d)) is not None}
        if not found.keys() & marks:
            kind = f" with a decimal {marks[0]}, like the others" if found else ""
            raise FieldError(f"{text!r} is not a number{kind}", str(place))
        marks, readings[place] = [d for d in marks if d in found], found
    for place in (at for at in cells if len({readings[at][d] for d in marks}) > 1):
        reason = "could be thousands or a fraction: give --decimal point or --decimal comma"
        raise FieldError(f"{cells[place]!r} {reason}", str(place))
    return {place: found[marks[0]] for place, found in readings.items()}


def _number(text: str, decimal: Decimal) -> float | None:
    text, (mark, thousands) = text.replace("\N{MINUS SIGN}", "-"), _MARKS[decimal]
    if not _PATTERNS[decimal].fullmatch(text):
        return None
    return float(text.translate(str.maketrans(mark, ".", thousands + _SPACERS)))
