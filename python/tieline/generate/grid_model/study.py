"""Bringing a grid model into a study's folder, which may have other operators and earlier data."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass
from datetime import datetime
from itertools import count
from pathlib import Path
from typing import Literal

from tieline.common.known_fields import dotted, suggestion
from tieline.generate.grid_model import accounts, area_file, dead_ends, outages, tables
from tieline.generate.grid_model.areas import Area, cut, operators
from tieline.generate.grid_model.borders import Border, joined, open_ties, outside_area
from tieline.generate.grid_model.folder import LAST, Folder, stamp
from tieline.generate.grid_model.library import WARNINGS
from tieline.generate.grid_model.model import OUTSIDE, Document, GridModel, Remarks
from tieline.generate.grid_model.powsybl import read_model
from tieline.generate.grid_model.refresh import (
    differences,
    merged,
    merged_grid,
)
from tieline.generate.grid_model.units import (
    UnitRow,
    check_unfilled,
    prefilled,
    read_units,
    template,
)
from tieline.study import InputError
from tieline.study.documents import Source, parse, validated
from tieline.study.errors import FieldError
from tieline.study.fields import check_file_name
from tieline.study.forecast.numbers import Decimal
from tieline.study.grid_file import Frame
from tieline.study.times import time_text

REMARKS = "import-remarks.json"
LOG = "import.log"
_TEMPLATES = f"{LAST}/templates.json"  # the numbers that a template gave each unit
_CONSENT = "share_market_flows"
_KEPT = "Your changes that were kept, although the model has changed there too"
_DIFFERENT = f"Other data that differ from the model, and stay unless you delete {LAST}"


@dataclass(frozen=True)
class Choices:
    units: Sequence[Path] = ()
    decimal: Decimal | None = None
    by: Literal["area", "country"] | None = None
    area: str | None = None  # the name of the operator whose network the whole file is
    only: str | None = None  # the one operator to take from a file of several
    reactances: bool | None = None  # by default as in the operator's last import, or else with
    periods: int | None = None
    period_minutes: float | None = None
    start: datetime | None = None


@dataclass(frozen=True)
class Imported:
    buses: dict[str, int]  # by area, of those in this file
    ties: int  # in the study
    periods: int
    remarks: dict[str, list[str]]
    warnings: int  # pypowsybl's, which are in LOG
    template: Path | None  # if one was written
    consents: list[str]  # the areas that were given `share_market_flows`


def import_network(file: Path, out: Path, choices: Choices) -> Imported:
    """Write or refresh the file's areas in the study, or raise InputError and change nothing."""
    remarks: Remarks = defaultdict(list)
    folder, rows = Folder(out), read_units(choices.units, choices.decimal)
    frame = _frame(folder, choices)
    ties = folder.read("grid.json").get("ties", {})
    try:
        model = read_model(file, remarks, {n for n, t in ties.items() if t.get("to") != OUTSIDE})
        areas = cut(model, owners := _operators(model, file, choices), remarks)
        accounts.check(model, owners, areas, remarks)
    except FieldError as error:
        raise InputError(str(file), "".join(map(str, error.path)), str(error)) from None
    _check_names(rows, model, folder)
    for unit in (unit for area in areas for unit in area.generators if unit.name in rows):
        check_unfilled(rows[unit.name], unit, folder.read(_TEMPLATES).get(unit.name, {}))

    paths = sorted(out.glob("borders/[!.]*.json"))
    borders = {str(path): parse(Border.from_document, Source.read(path)) for path in paths}
    _check_operators(folder, areas, borders)
    given = set[str]()
    for operator in dict.fromkeys(area.operator for area in areas):
        own, path = [a for a in areas if a.operator == operator], f"borders/{operator}.json"
        earlier = borders.get(str(out / path), Border(areas=[], halves=[]))
        dead_ends.keep_open_ties(own, earlier, borders.values(), model, owners)
        if not (earlier.has_reactances if choices.reactances is None else choices.reactances):
            for area in own:
                area.halves = [half.without_reactance() for half in area.halves]
        given |= _add_areas(folder, model, own, earlier.areas, rows, frame, remarks)
        border = Border(areas=[a.name for a in own], halves=[h for a in own for h in a.halves])
        borders[str(out / path)] = border
        folder.put(path, border.model_dump(exclude_defaults=True))
    grid = _add_grid(folder, borders, frame, remarks)

    folder.check()
    table = _add_template(folder, areas, given | rows.keys())
    warnings = remarks.pop(WARNINGS, [])
    folder.contents[LOG] = "\n".join(warnings).encode()
    found = {heading: names for heading, names in remarks.items() if names}
    folder.put(REMARKS, found)
    folder.write()
    consents = [area.name for area in areas if folder.gains(f"areas/{area.name}.json", _CONSENT)]
    buses = {area.name: len(area.buses) for area in areas}
    return Imported(buses, len(grid["ties"]), frame.periods, found, len(warnings), table, consents)


def _frame(folder: Folder, choices: Choices) -> Frame:
    """The units' data is per period, so the periods of a study that exists cannot change."""
    start, grid = choices.start and time_text(choices.start), folder.read("grid.json")
    given = {"periods": choices.periods, "period_minutes": choices.period_minutes, "start": start}
    given = {field: value for field, value in given.items() if value is not None}
    try:
        frame = validated(Frame.model_validate, {"periods": 24, "areas": ["a"]} | given, "")
    except InputError as error:
        raise InputError("", f"--{error.field.replace('_', '-')}", error.reason) from None
    if not grid:
        return frame
    own = validated(Frame.model_validate, grid, file := str(folder.path / "grid.json"))
    for field in (field for field in given if getattr(own, field) != getattr(frame, field)):
        option = f"--{field.replace('_', '-')}"
        raise InputError(file, field, f"differs from {option}, which is only for a new study")
    return own


def _operators(model: GridModel, file: Path, choices: Choices) -> dict[str, str]:
    if choices.area is None:
        found = operators(model, choices.by, str(file))
        names = sorted({*found.values()})
        if choices.only not in (None, *names):
            raise InputError("", "--only", f"must be one of {', '.join(names)}")
        return {bus: name for bus, name in found.items() if choices.only in (None, name)}
    if choices.by or choices.only:
        raise InputError("", "--area", "takes the whole file, so it excludes --by and --only")
    if choices.area == OUTSIDE:
        raise InputError("", "--area", f"{OUTSIDE!r} is reserved for all that is not scheduled")
    try:
        return dict.fromkeys(model.buses, check_file_name(choices.area))
    except FieldError as error:
        raise InputError("", "--area", str(error)) from None


def _check_names(rows: dict[str, UnitRow], model: GridModel, folder: Folder) -> None:
    """One table may serve several operators, and outlast a unit."""
    known = {unit.name for unit in model.generators}
    for path in folder.path.glob("areas/[!.]*.json") if rows.keys() - known else ():
        file = folder.read(f"areas/{path.name}")
        known |= {*area_file.own_units({}, file), *file.get("network", {}).get("generator_bus", ())}
    for name, row in rows.items():
        if row.is_filled and name not in known:
            reason = f"{name!r} is no generator of the model or the study{suggestion(name, known)}"
            raise row.fault("unit", reason)


def _start(frame: Frame) -> Document:
    return {"start": time_text(frame.start)} if frame.start else {}


def _add_areas(
    folder: Folder,
    model: GridModel,
    areas: list[Area],
    earlier: list[str],
    rows: dict[str, UnitRow],
    frame: Frame,
    remarks: Remarks,
) -> set[str]:
    """One operator's. Returns the names of its units that have data."""
    names, units = [area.name for area in areas], area_file.Units()
    for path in (f"areas/{name}.json" for name in [*names, *earlier]):
        units |= area_file.own_units(folder.last(path), folder.read(path))
    remarks["Areas that the model no longer has, whose files are now unused"] += sorted(
        {*earlier} - {*names}
    )
    stated = area_file.of_rows(areas, rows, frame.period_minutes / 60)
    units = area_file.with_rows(units, stated, remarks)
    descents = {name: folder.descent(f"areas/{name}.json") for name in {*names, *earlier}}
    lines_aside = dead_ends.move_lines(descents, earlier, areas, model, remarks)
    records, files = {}, {}
    for area in areas:
        path, descent, kept = f"areas/{area.name}.json", descents[area.name], list[str]()
        made = area_file.from_model(area, units, remarks)
        if any(half.reactance is not None for half in area.halves):
            made[_CONSENT] = True
        file, record = area_file.refreshed(descent, made, kept)
        file, out = deepcopy(file), outages.of_lines(made)
        record |= outages.impose(out, file, descent, remarks, f"{area.name}: ")
        stamp(file, record := record | (lines_aside if area is areas[0] else {}))
        kept = [*_but(kept, out), *map(dotted, tables.lay_over(file, descent.tables))]
        horizon = {"time_periods": frame.periods} | _start(frame)
        files[path], records[path] = file if folder.read(path) else horizon | file, record
        remarks[_KEPT] += [f"{area.name}: {field}" for field in kept]
        others = differences(file["network"], made["network"], "network.")
        remarks[_DIFFERENT] += [f"{area.name}: {field}" for field in others if field not in kept]
    area_file.place_units(files, units, next(iter(files)), remarks)
    for path, file in files.items():
        area_file.follow_rows(file, stated)
        folder.put(path, file, records[path])
    return {*units}


def _check_operators(folder: Folder, areas: list[Area], borders: dict[str, Border]) -> None:
    """Two operators of one country must not replace each other, nor one appear under two names."""
    buses = {bus for area in areas for bus in area.buses}
    own = {str(folder.path / f"borders/{area.operator}.json") for area in areas}
    for name in (name for file in borders.keys() - own for name in borders[file].areas):
        known = folder.last(path := f"areas/{name}.json").get("network", {}).get("load_share", {})
        if len(buses & {*known}) > len(known) / 2:
            reason = "has these buses already: repeat the --area or --by of its import"
            raise InputError(str(folder.path / path), "network", reason)
    lines = {line for area in areas for line in area.lines}
    for path in (f"areas/{area.name}.json" for area in areas):
        if "solver" in folder.read(path):
            reason = "has its own format, whose network cannot be refreshed"
            raise InputError(str(folder.path / path), "solver", reason)
        network = folder.last(path).get("network")
        if network and not (buses & {*network["load_share"]} or lines & {*network["lines"]}):
            reason = "has no bus or line in common with this model: name the new one with --area"
            raise InputError(str(folder.path / path), "network", reason)


def _add_grid(
    folder: Folder, borders: dict[str, Border], frame: Frame, remarks: Remarks
) -> Document:
    descent, kept = folder.descent("grid.json"), list[str]()
    edited, out = descent.edited, outages.of_ties(open_ties(borders))
    borders = _without_ties_to_others(borders, descent.last, edited, remarks)
    made = joined(borders, remarks)
    if edited.get("base_mva", made["base_mva"]) != made["base_mva"]:
        reason = f"must be {made['base_mva']}, on which imported reactances are per unit"
        raise InputError(str(folder.path / "grid.json"), "base_mva", reason)
    fresh = {"periods": frame.periods, "period_minutes": frame.period_minutes} | _start(frame)
    main_areas = {area: border.areas[0] for border in borders.values() for area in border.areas}
    grid, record = merged_grid(descent._replace(edited=edited or fresh), made, main_areas, kept)
    grid = deepcopy(grid)
    stamp(grid, record := record | outages.impose(out, grid, descent, remarks))
    remarks[_KEPT] += [*_but(kept, out), *map(dotted, tables.lay_over(grid, descent.tables))]
    others = differences(grid["ties"], made["ties"], "ties.")
    remarks[_DIFFERENT] += [field for field in others if field not in remarks[_KEPT]]
    folder.put("grid.json", grid, record)
    if OUTSIDE in made["areas"]:
        path, outside = f"areas/{OUTSIDE}.json", outside_area(borders, made["ties"])
        file = merged(folder.last(path), folder.read(path), outside, [])
        # Without a start it serves for every day, and needs no forecasts.
        folder.put(path, file | {"time_periods": frame.periods}, outside)
    return grid


def _but(fields: list[str], paths: list[tuple[str, ...]]) -> list[str]:
    left_out = {".".join(path) for path in paths}
    return [field for field in fields if field not in left_out]


def _without_ties_to_others(
    borders: dict[str, Border], last: Document, grid: Document, remarks: Remarks
) -> dict[str, Border]:
    """An area that no import has made, as in a folder from `tieline files`, has no halves here.
    It takes part all the same, so its ties must not become fixed flows to the outside."""
    imported = {area for border in borders.values() for area in border.areas}
    others = {*grid.get("areas", ())} - {*imported, *last.get("areas", ()), OUTSIDE}
    ends = {name: {tie.get("from"), tie.get("to")} for name, tie in grid.get("ties", {}).items()}
    left = {}
    for file, border in borders.items():
        kept = {half.tie for half in border.halves if ends.get(half.tie, set()) & others}
        remarks["Ties that stay as they are, since their other ends were not imported"] += sorted(
            kept
        )
        halves = [half for half in border.halves if half.tie not in kept]
        left[file] = border.model_copy(update={"halves": halves})
    return left


def _add_template(folder: Folder, areas: list[Area], listed: set[str]) -> Path | None:
    """For the units that are in no table yet. A table may have been filled in, so it stays."""
    for path in folder.path.glob("units*.csv"):
        for decimal in ("point", "comma"):
            with suppress(InputError):
                listed |= read_units([path], decimal).keys()
    units = [(a.name, unit) for a in areas for unit in a.generators if unit.name not in listed]
    if not units:
        return None
    names = ("units.csv" if n == 1 else f"units-{n}.csv" for n in count(1))
    name = next(name for name in names if not (folder.path / name).exists())
    folder.contents[name] = template(units)
    folder.put(_TEMPLATES, folder.read(_TEMPLATES) | {u.name: prefilled(u) for _, u in units})
    return folder.path / name
