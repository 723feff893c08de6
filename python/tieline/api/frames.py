"""pandas tables, written as CSV that leaves nothing in doubt, so that one reader has all the rules.

Only what would be lost in the writing is checked here: the cells' types, and NaN.
"""

import csv
import io
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from decimal import Decimal
from numbers import Integral
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from tieline.api import arguments
from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.documents import Source
from tieline.study.errors import InputError
from tieline.study.forecast.sheet import Notation

_PERIOD, _UNIT = "period", "unit"
_NAN = "is NaN: give a number, or add skip_nan=True to leave the one in force"


class Frame(NamedTuple):
    source: Source
    notation: Notation
    rows: list[str]  # the labels of the lines below the header


class _CellError(Exception):
    pass


def of_series(name: str, given: object, notation: Notation, *, skip_nan: bool) -> Frame:
    """A column for each series, and a row for each time or period."""
    table = _table(name, given.to_frame(given.name) if isinstance(given, pd.Series) else given)
    index = table.index
    is_numbered = index.name == _PERIOD and pd.api.types.is_integer_dtype(index)
    if not (is_numbered or index.inferred_type in ("datetime64", "datetime")):
        reason = f"must have times, or be named {_PERIOD!r} and have periods' numbers"
        raise InputError(name, "index", reason)
    if index.hasnans:
        raise InputError(name, "index", f"{index[index.isna()][0]} is not a time")
    rows = [*map(str, index)]
    # As a header, the index's name may state a zone, or that the times are the rows' ends.
    title = "time" if index.name is None else _header(name, index.name)
    columns = [[title, *(rows if is_numbered else (t.isoformat() for t in index))]]
    for label, column in table.items():
        header = _header(name, label)
        columns.append(_column(name, rows, header, column, _number, "" if skip_nan else _NAN))
    if not notation.zone and isinstance(index, pd.DatetimeIndex) and index.tz:
        notation = notation._replace(zone=arguments.zone(index.tz))  # A row may last its day.
    return _frame(name, columns, notation, rows)


def of_units(name: str, given: object, notation: Notation) -> Frame:
    """A row for each unit or store. NaN stands for a field that does not apply to it."""
    table = _table(name, given)
    labels = [_header(name, label) for label in table.columns]
    fields = [label.lower() for label in labels]
    if "at" not in fields:
        raise InputError(name, "column at", "is missing")
    if _UNIT not in fields and isinstance(table.index, pd.RangeIndex):
        raise InputError(name, f"column {_UNIT}", "is missing, and the index has no names")
    units = table.iloc[:, fields.index(_UNIT)] if _UNIT in fields else table.index
    rows = [*map(str, units)]
    columns = [] if _UNIT in fields else [_column(name, rows, _UNIT, units, _name, "is missing")]
    writers = {_UNIT: _name, "at": _moment, "since": _moment, "on": _flag}
    for label, field, (_, column) in zip(labels, fields, table.items(), strict=True):
        if_missing = "is missing" if field in (_UNIT, "at") else ""
        columns.append(_column(name, rows, label, column, writers.get(field, _number), if_missing))
    return _frame(name, columns, notation, rows)


def _table(name: str, given: object) -> pd.DataFrame:
    if not isinstance(given, pd.DataFrame):
        raise InputError(name, "", f"must be a pandas DataFrame, not a {type(given).__name__}")
    if given.empty:
        raise InputError(name, "", "has no columns" if len(given) else "has no rows")
    return given


def _header(name: str, label: object) -> str:
    """The levels of a MultiIndex make a dotted path."""
    parts = label if isinstance(label, tuple) else (label,)
    try:
        return ".".join(_name(part) for part in parts if part != "") or _name("")
    except _CellError:
        raise InputError(name, f"column {label!r}", "needs a name that is a line of text") from None


def _column(
    name: str,
    rows: Sequence[str],
    header: str,
    column: "pd.Series[Any] | pd.Index[Any]",
    write: Callable[[Any], str],
    if_missing: str,
) -> list[str]:
    """`if_missing` is the error for NaN. Without one, that is an empty cell."""
    cells = [header]
    for row, value, is_missing in zip(rows, column.array, column.isna(), strict=True):
        try:
            if is_missing and if_missing:
                raise _CellError(if_missing)
            cells.append("" if is_missing else write(value))
        except _CellError as error:
            if not header.lower().startswith(COMMENT_PREFIX):
                raise InputError(name, f"row {row}, {header}", str(error)) from None
            cells.append("?")  # The reader skips the column, unless a series has that name.
    return cells


def _number(value: Any) -> str:
    if isinstance(value, Integral) and not isinstance(value, bool | np.timedelta64):
        return str(value)
    if isinstance(value, Decimal):  # as a database gives them
        value = float(value)
    if isinstance(value, float | np.floating) and np.isfinite(value):
        return np.format_float_positional(value, trim="-")
    raise _CellError(f"{_shown(value)} is not a finite number")


def _flag(value: Any) -> str:
    return str(int(value)) if isinstance(value, bool | np.bool_) else _number(value)


def _moment(value: Any) -> str:
    """The reader knows no fractions of a second, which a meter's clock may have."""
    if isinstance(value, datetime):
        return value.isoformat(timespec="seconds")
    try:
        return _number(value)
    except _CellError:
        raise _CellError(f"{_shown(value)} is neither a time nor a period's number") from None


def _name(value: Any) -> str:
    """pandas reads a name such as 101 as a number."""
    is_name = isinstance(value, str | Integral) and not isinstance(value, bool)
    if not (is_name and str(value).splitlines() == [str(value)]):
        raise _CellError(f"{_shown(value)} is not a name")
    return str(value)


def _shown(value: Any) -> str:
    return f"{value.item() if isinstance(value, np.generic) else value!r:.60}"


def _frame(name: str, columns: Iterable[list[str]], notation: Notation, rows: list[str]) -> Frame:
    text = io.StringIO()
    csv.writer(text, delimiter=";", lineterminator="\n").writerows(zip(*columns, strict=True))
    content = text.getvalue().encode(errors="replace")
    return Frame(Source(name, content), notation._replace(decimal="point"), rows)
