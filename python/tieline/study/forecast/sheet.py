"""A forecast's table: a row for each time, and a column for each series."""

import re
from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime, timedelta, tzinfo
from itertools import islice, zip_longest
from typing import NamedTuple

from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.errors import FieldError
from tieline.study.forecast import titles
from tieline.study.forecast.clock import Span, read_spans
from tieline.study.forecast.columns import Names
from tieline.study.forecast.numbered import day_spans
from tieline.study.forecast.numbers import Decimal, read_numbers
from tieline.study.forecast.table import MOST_TITLES, Cell, Table, read_table
from tieline.study.forecast.time_header import TimeHeader, is_time_name
from tieline.study.forecast.written_times import MINUTE, DateOrder, fault, parts_of, read_written
from tieline.study.usual_values import Path

_PERIOD, _DATE = "period", ("year", "month", "day")
_HOURS = re.compile(r"hour|stunde|heure|\bh?ora\b|uur|godzina", re.I)
_ENDING = re.compile(r"(?<=hour)[ _-]?ending|\bHE\b", re.I)


class Notation(NamedTuple):
    """What a file may leave in doubt."""

    zone: tzinfo | None = None
    dates: DateOrder | None = None
    decimal: Decimal | None = None
    row_minutes: float | None = None
    count_from: int | None = None
    ignore_titles: bool = False  # No line around the table changes what it means.


Moments = Mapping[Cell, Span | int]  # each row's time, or its period's number


class Sheet(NamedTuple):
    paths: dict[str, Path]  # by column
    moments: Moments  # of the rows that have numbers
    every_row: Moments  # Blank rows too show how the table counts, and how long a row is.
    numbers: dict[Cell, float]  # without the empty cells


def read_sheet(text: str, notation: Notation, names: Names, period: timedelta) -> Sheet:
    """Raises FieldError, with a line or a column for its field."""
    table = read_table(text, lambda table: _rank(table, names))
    if not (when := _time_columns(table, names)):
        example = "rows whose dates are written out, such as `2030-01-31T14:00Z,2100`"
        raise FieldError(f"needs a header such as `time,demand`, above {example}")
    header = table.header + [""] * (max(when) + 1 - len(table.header))
    table, time_name = table._replace(header=header), " ".join(header[k] for k in when).strip()
    skipped = when + [k for k, name in enumerate(header) if _is_remark(name, names)]
    columns = [name for k, name in enumerate(header) if name and k not in skipped]
    for name in (name for name in columns if is_time_name(name) and not names.has(name)):
        reason = "give each row one time, in one column or in two for its date and its hour"
        raise FieldError(f"has times, and so has {time_name!r}: {reason}", f"column {name}")
    paths, cells, times = names.paths(columns), {}, {}
    _check_quotes(table, is_numbered=header[when[0]].lower() == _PERIOD)
    titles.check_are_no_data(table.titles, when, [*map(header.index, paths)], names)
    for line, row in table.records():
        for k, (name, cell) in enumerate(zip_longest(header, row)):
            if cell and k not in skipped:
                if not name:
                    raise FieldError(f"{cell!r} is in a column without a name", f"line {line}")
                cells[Cell(line, name)] = cell
        parts = [re.sub(r"^(\d+)[.,]0$", r"\1", row[k]) for k in when]
        parts[:3] = ["-".join(parts[:3])] if len(parts) > 2 and all(parts[:3]) else parts[:3]
        times[Cell(line, time_name)] = " ".join(" ".join(parts).split())
    if not cells:
        raise FieldError("has no numbers" if table.rows else "has no rows below its header")
    lines = {place.line for place in cells}
    moments, last = {at: cell for at, cell in times.items() if at.line in lines}, max(lines)
    for at, cell in times.items():  # Words there could say how to read the rows below them.
        has_words = any(map(str.isalpha, cell)) and not parts_of(cell)
        if has_words and at.line < last and at not in moments:
            raise fault(times, at, "is not a time: remove it, or put it in the header")
    numbers = read_numbers(cells, notation.decimal)
    bare = {name: paths[name] for name in paths if not names.unit_of(name)}
    given = [[at for at in moments if Cell(at.line, name) in cells] for name in columns]
    timed = {at: cell for at, cell in times.items() if at in moments or _is_time(cell)}
    blank = {str(at): at for at in timed.keys() - moments.keys()}
    while True:
        try:
            every_row, unstated = _moments(timed, given, notation, period)
            break
        except FieldError as error:
            # A blank row may be for no time at all, as the hour that the clocks skip is.
            if not (place := blank.get("".join(map(str, error.path)))):
                raise
            del timed[place]
    if not notation.ignore_titles:
        last = max(at.line for at in every_row)
        around = table.titles | {line: row for line, row in table.rows.items() if line > last}
        titles.check_are_harmless(around, unstated._replace(columns=bare), names)
    return Sheet(paths, {at: every_row[at] for at in moments}, every_row, numbers)


def _moments(
    cells: dict[Cell, str], series: list[list[Cell]], notation: Notation, period: timedelta
) -> tuple[Moments, titles.Unstated]:
    filled = (cells[at] for rows in series for at in rows)
    if next(iter(cells)).column.lower() != _PERIOD or any(map(parts_of, filled)):
        return _spans(cells, series, notation, period)
    for place, cell in cells.items():
        if not cell.isdecimal() or len(cell) > 9:
            raise fault(cells, place, "is not a period's number")
    unstated = titles.Unstated({}, None, [], start=False, day=True)
    return {place: int(cell) for place, cell in cells.items()}, unstated


def _spans(
    cells: dict[Cell, str], series: list[list[Cell]], notation: Notation, period: timedelta
) -> tuple[dict[Cell, Span], titles.Unstated]:
    found = {at: re.fullmatch(r"(.+) (\d{1,4})", cell) for at, cell in cells.items()}
    dated = {at: row for at, row in found.items() if row and parts_of(row[1]) == {"date"}}
    name, is_numbered = next(iter(cells)).column, bool(dated)
    for at in (at for at in cells if dated and at not in dated):
        raise fault(cells, at, "is not a date and a number, as the other rows have")
    header = TimeHeader.read(_ENDING.sub(" hour", name) if is_numbered else name)
    zone = header.zone(notation.zone)
    length = timedelta(minutes=notation.row_minutes) if notation.row_minutes else None
    texts = {at: f"{row[1]} 00:00" for at, row in dated.items()} if is_numbered else cells
    written = read_written(texts, series, notation.dates, zone)
    if is_numbered and zone:
        days: dict[datetime, dict[Cell, int]] = defaultdict(dict)
        for at, row in dated.items():
            days[written[at].begins.replace(tzinfo=zone)][at] = int(row[2])
        first = notation.count_from
        if header.name != name:
            first = _stated("--count-from", first, 1, name)
        if _HOURS.search(header.name) and "quarter" not in name.lower():
            length = _stated("--row-minutes", notation.row_minutes, 60, name) * MINUTE
        spans = day_spans(days, length, period, (0, 1) if first is None else [first])
    else:
        spans = read_spans(cells, written, zone, length, notation.zone)
    for at, span in spans.items():
        if objection := header.objection(span.begins, written[at].begins.tzinfo, notation.zone):
            raise fault(cells, at, objection)
    local = [span.begins for at, span in spans.items() if not written[at].begins.tzinfo]
    has_ends = all(row.ends for row in written.values())
    says_start = has_ends or header.name != name or re.search("start|begin", name, re.I)
    return spans, titles.Unstated({}, zone, [] if header.zone(None) else local, not says_start)


def _is_time(cell: str) -> bool:
    return bool(cell.isdecimal() or parts_of(cell) or parts_of(cell.rpartition(" ")[0]))


def _stated(option: str, given: float | None, header: int, column: str) -> int:
    if given not in (None, header):
        raise FieldError(f"means {option} {header}, but {given:g} was given", f"column {column}")
    return header


def _is_remark(column: str, names: Names) -> bool:
    return column.lower().startswith(COMMENT_PREFIX) and not names.has(column)


def _check_quotes(table: Table, *, is_numbered: bool) -> None:
    """A remark may have several lines, but a stray quotation mark must not make rows part of it."""
    for line, row in table.rows.items():
        inner = (text for cell in row if "\n" in cell for text in cell.split("\n"))
        for pieces in (text.split(table.delimiter) for text in inner if table.delimiter in text):
            cells = [piece.replace('"', "").strip() for piece in pieces]
            if any(parts_of(cell) or (is_numbered and cell.isdecimal()) for cell in cells):
                reason = "has a quotation mark that takes in the next row: remove it, or close it"
                raise FieldError(reason, f"line {line}")


def _rank(table: Table, names: Names) -> tuple[int, ...]:
    """Unlike a title, the header names series, and has a time right below it."""
    first = next(iter(table.rows.values()), [])
    rank = any(map(names.has, table.header)), any(map(parts_of, first)), len(table.rows)
    return rank if _time_columns(table, names) else ()


def _time_columns(table: Table, names: Names) -> list[int]:
    """The date's and the hour's, by their cells or else by their names."""
    header, lower = dict(enumerate(table.header)), [name.lower() for name in table.header]
    if len(header) < 2 or any("date" in parts_of(name) for name in table.header):
        return []
    named = [k for k, name in header.items() if is_time_name(name) and not names.has(name)]
    named += [k for k, name in header.items() if _ENDING.search(name)]
    if {*_DATE} <= {*lower}:
        return [*map(lower.index, _DATE), *(k for k in named if lower[k] not in _DATE)][:4]
    for row in islice(table.rows.values(), MOST_TITLES):
        usable = (k for k in range(len(row)) if not _is_remark(header.get(k, ""), names))
        found = {k: parts_of(row[k]) for k in sorted(usable, key=lambda k: k not in named)}
        for k in (k for k in found if "date" in found[k]):
            hours = [j for j in found if found[j] == {"clock"}] + [j for j in named if j != k]
            return [k] if "clock" in found[k] else [k, *hours][:2]
    return [lower.index(_PERIOD)] if _PERIOD in lower else named[:2]
