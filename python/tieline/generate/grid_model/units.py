"""The table of what a grid model lacks about its units: costs, ramps and minimum times."""

import csv
import io
import math
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from tieline.generate.grid_model.model import Document, Generator
from tieline.study.documents import Source, not_utf8
from tieline.study.errors import FieldError, InputError
from tieline.study.forecast.numbers import Decimal, read_numbers
from tieline.study.forecast.table import Table, read_table
from tieline.study.unit_table import named_cells

THERMAL, RENEWABLE, STORAGE = "thermal_generators", "renewable_generators", "storage"
TABLES = {"thermal": THERMAL, "renewable": RENEWABLE, "store": STORAGE}

_FROM_THE_FILE = "min_mw", "max_mw", "charge_mw"  # which the template has filled in
# For each kind: the columns that it needs, and those that it may have.
_COLUMNS = {
    "thermal": (
        ["cost_per_mwh"],
        [
            "no_load_cost_per_hour",
            "startup_cost",
            "ramp_mw_per_hour",
            "min_up_hours",
            "min_down_hours",
            "must_run",
            "initial_mw",
            "initial_hours",
        ],
    ),
    "renewable": (["available_mw"], []),
    "store": (
        ["capacity_mwh", "initial_mwh"],
        ["charge_efficiency", "discharge_efficiency", "cost_per_mwh"],
    ),
}
_DATA = [*dict.fromkeys(c for needed, more in _COLUMNS.values() for c in needed + more)]
_HEADER = "unit", "kind", *_FROM_THE_FILE, *_DATA
STORE_FIELDS = "charge_mw", *_COLUMNS["store"][1]  # that an empty cell takes from a store's entry
_FLAGS = {"true": "1", "yes": "1", "false": "0", "no": "0"}
_FORMULA = "=", "+", "-", "@", "'"  # A spreadsheet takes text that begins so for something else.


class UnitRow(NamedTuple):
    file: str
    line: int
    kind: str
    numbers: dict[str, float]

    @property
    def is_filled(self) -> bool:
        return bool(self.numbers.keys() - _FROM_THE_FILE)

    def fault(self, column: str, reason: str) -> InputError:
        return InputError(self.file, f"line {self.line}, {column}", reason)


def template(generators: Iterable[tuple[str, Generator]]) -> bytes:
    """For these generators, each after its area."""
    writer = csv.writer(text := io.StringIO(), lineterminator="\n")
    writer.writerow([*_HEADER, "x-area", "x-name", "x-file_mw"])
    for area, unit in generators:
        name, area, label = (
            "'" * t.startswith(_FORMULA) + t for t in (unit.name, area, unit.label)
        )
        *stated, mw = ("" if mw is None else _text(mw) for mw in (*_stated(unit).values(), unit.mw))
        writer.writerow([name, unit.kind, *stated, *[""] * len(_DATA), area, label, mw])
    return text.getvalue().encode("utf-8-sig")


def _text(mw: float) -> str:
    """Never with three decimals, which could be read as thousands."""
    return f"{mw:.2f}".rstrip("0").rstrip(".")


def _stated(unit: Generator) -> dict[str, float | None]:
    """A negative minimum is what the unit can pump or charge."""
    low = unit.min_mw
    values = low and max(low, 0), unit.max_mw, -low if low and low < 0 else None
    return dict(zip(_FROM_THE_FILE, values, strict=True))


def prefilled(unit: Generator) -> dict[str, float]:
    """The numbers in its row of a template."""
    return {column: float(_text(mw)) for column, mw in _stated(unit).items() if mw is not None}


def check_unfilled(row: UnitRow, unit: Generator, earlier: dict[str, float]) -> None:
    """A row is skipped only if it says no more than the model, or an `earlier` template, does."""
    for column, number in () if row.is_filled else row.numbers.items():
        if number not in (prefilled(unit).get(column), earlier.get(column)):
            needed = " and ".join(_COLUMNS[row.kind][0])
            reason = f"differs from the model's, so the row of {unit.name!r} needs {needed} too"
            raise row.fault(column, reason)


def read_units(paths: Iterable[Path], decimal: Decimal | None) -> dict[str, UnitRow]:
    rows: dict[str, UnitRow] = {}
    for source in map(Source.read, paths):
        try:
            for name, row in _rows(source, decimal):
                if (first := rows.setdefault(name, row)) is not row:
                    where = f"line {first.line} of {first.file}"
                    raise row.fault("unit", f"{name!r} has a row already, in {where}")
        except UnicodeDecodeError as error:
            raise InputError(source.name, "", not_utf8(error)) from None
        except FieldError as error:
            raise InputError(source.name, "".join(map(str, error.path)), str(error)) from None
    return rows


def _column(name: str) -> str:
    return name.lower().replace(" ", "_")


def _rank(table: Table) -> tuple[int, ...]:
    return (len({*map(_column, table.header)} & {*_HEADER}),)


def _rows(source: Source, decimal: Decimal | None) -> Iterable[tuple[str, UnitRow]]:
    table = read_table(source.content.decode(), _rank)
    if not {"unit", "kind"} <= {*map(_column, table.header)}:
        raise FieldError("needs a header with the columns unit and kind, as the template has")
    cells = named_cells(table, _HEADER, _column)
    words = {(at.line, _column(at.column)): cell for at, cell in cells.items()}
    for at in (at for at in cells if _column(at.column) == "must_run"):
        cells[at] = _FLAGS.get(cells[at].lower(), cells[at])
    texts = {at: cell for at, cell in cells.items() if _column(at.column) not in ("unit", "kind")}
    numbers: dict[int, dict[str, float]] = {at.line: {} for at in cells}
    for at, number in read_numbers(texts, decimal).items():
        numbers[at.line][_column(at.column)] = number
    for line, values in numbers.items():
        row = UnitRow(source.name, line, words.get((line, "kind"), "").lower(), values)
        if (line, "unit") not in words:
            raise row.fault("unit", "is empty")
        _check(row)
        yield words[line, "unit"].removeprefix("'"), row


def _check(row: UnitRow) -> None:
    if row.kind not in _COLUMNS:
        raise row.fault("kind", f"must be one of {', '.join(_COLUMNS)}")
    needed, optional = _COLUMNS[row.kind]
    for column, number in row.numbers.items():
        if column not in (*_FROM_THE_FILE, *needed, *optional):
            raise row.fault(column, f"must be empty for the kind {row.kind}")
        if number < 0 and column not in ("cost_per_mwh", "no_load_cost_per_hour"):
            raise row.fault(column, "is negative")
        if column.endswith("efficiency") and not 0 < number <= 1:
            raise row.fault(column, "must be above 0 and at most 1")
        if column == "must_run" and number not in (0, 1):
            raise row.fault(column, "is neither 0 nor 1")
        if column == "ramp_mw_per_hour" and not number:
            raise row.fault(column, "is 0: leave it empty for a unit without a ramp limit")
    for column in (column for column in needed if row.is_filled and column not in row.numbers):
        raise row.fault(column, f"is needed for the kind {row.kind}")


def unit_document(row: UnitRow, unit: Generator, hours: float) -> Document:
    """Its entry in the area's file, for periods of so many hours."""
    values = {column: mw for column, mw in _stated(unit).items() if mw is not None} | row.numbers
    if row.kind == "renewable":
        return {"power_output_minimum": 0, "power_output_maximum": values["available_mw"]}
    for column in ("max_mw", "min_mw")[: 1 + (row.kind == "thermal")]:
        if column not in values:
            raise row.fault(column, "is needed, since the grid model does not state it")
    if row.kind == "thermal":
        return _thermal(row, values, unit.mw, hours)
    if values["initial_mwh"] > values["capacity_mwh"]:
        raise row.fault("initial_mwh", "is above capacity_mwh")
    given = {c: values[c] for c in sorted(values) if c not in ("min_mw", "max_mw")}
    return {"discharge_mw": values["max_mw"]} | given


def _thermal(row: UnitRow, values: dict[str, float], file_mw: float, hours: float) -> Document:
    """An empty cell means no such cost or limit."""
    low, high = values["min_mw"], values["max_mw"]
    if low > high:
        raise row.fault("min_mw", f"is above max_mw, which is {high:g}")
    mw = values.get("initial_mw", min(max(file_mw, low), high) if file_mw > 0 else 0)
    if mw and not low <= mw <= high:
        raise row.fault("initial_mw", f"must be 0, or from {low:g} to {high:g}")
    up, down = (
        max(1, math.ceil(values.get(column, 0) / hours - 1e-9))
        for column in ("min_up_hours", "min_down_hours")
    )
    spell = max(1, int(values.get("initial_hours", max(up, down) * hours) / hours + 1e-9))
    ramp_mw = min(values.get("ramp_mw_per_hour", math.inf) * hours, high)
    is_on, idle = mw > 0, values.get("no_load_cost_per_hour", 0)
    return {
        "must_run": int(values.get("must_run", 0)),
        "power_output_minimum": low,
        "power_output_maximum": high,
        "ramp_up_limit": ramp_mw,
        "ramp_down_limit": ramp_mw,
        "ramp_startup_limit": max(low, ramp_mw),
        "ramp_shutdown_limit": max(low, ramp_mw),
        "time_up_minimum": up,
        "time_down_minimum": down,
        "unit_on_t0": int(is_on),
        "power_output_t0": mw,
        "time_up_t0": spell * is_on,
        "time_down_t0": spell * (not is_on),
        "startup": [{"lag": down, "cost": values.get("startup_cost", 0)}],
        "piecewise_production": [
            {"mw": point, "cost": hours * (idle + values["cost_per_mwh"] * point)}
            for point in sorted({low, high})
        ],
    }
