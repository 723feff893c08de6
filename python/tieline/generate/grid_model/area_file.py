"""An area's file, from its part of the grid model, its units' table and its earlier file."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from tieline.generate.grid_model.areas import Area
from tieline.generate.grid_model.model import BASE_MVA, Document, Remarks
from tieline.generate.grid_model.refresh import Descent, merged, recorded
from tieline.generate.grid_model.tables import Table, fill
from tieline.generate.grid_model.units import (
    RENEWABLE,
    STORE_FIELDS,
    TABLES,
    THERMAL,
    UnitRow,
    unit_document,
)
from tieline.study.usual_values import Note, at, notes_of

LEFT_OUT = "x-left_out"  # keeps the data of units that the latest model lacks, until they return

Units = dict[str, tuple[str, Document]]  # by name: a unit's table in the file, and its entry


def own_units(last: Document, edited: Document) -> Units:
    """Those for which the operator has given data, in a table or in the file."""
    held = last.get(RENEWABLE, {})
    return {
        name: (table, unit)
        for part in (edited.get(LEFT_OUT, {}), edited)
        for table in TABLES.values()
        for name, unit in part.get(table, {}).items()
        if unit != held.get(name)
    }


def of_rows(areas: Iterable[Area], rows: Mapping[str, UnitRow], hours: float) -> Units:
    return {
        unit.name: (TABLES[row.kind], unit_document(row, unit, hours))
        for area in areas
        for unit in area.generators
        if (row := rows.get(unit.name)) and row.is_filled
    }


def with_rows(units: Units, rows: Units, remarks: Remarks) -> Units:
    """A row replaces what the table can say of its unit, and leaves its other fields.

    A renewable's or a store's series is a forecast, which stays. A thermal unit's numbers
    depend on each other, so they are replaced together.
    """
    units = dict(units)
    for name, (table, stated) in rows.items():
        earlier_table, entry = units.get(name, ("", {}))
        entry = entry if earlier_table == table else {}
        lists = {field: value for field, value in entry.items() if isinstance(value, list)}
        series = [f"{name}: {f}" for f in lists if not isinstance(stated.get(f, []), list)]
        if table == THERMAL:
            remarks["Series that a row's number has replaced"] += series
            lists = {}
        else:
            remarks["Forecasts that stay, in place of a row's number"] += series
        entry = {field: value for field, value in entry.items() if field not in STORE_FIELDS}
        units[name] = table, entry | stated | lists
    return units


def follow_rows(file: Document, rows: Units) -> None:
    """A row's number holds in the periods that no forecast has set."""
    for path, note in notes_of(file).items():
        table, stated = rows.get(path[1], ("", {})) if len(path) == 3 else ("", {})
        if table == path[0] and path[2] in stated:
            fill(file, path, Table(at(file, path), Note(stated[path[2]], note.unset)))


def from_model(area: Area, units: Units, remarks: Remarks) -> Document:
    """What the model alone says. Whatever has no data of the operator's keeps the model's power."""
    load_mw, held, bus = (
        defaultdict[str, float](float),
        {},
        {unit.name: unit.bus for unit in area.generators},
    )
    fixed = [(load.name, load.bus, -load.mw) for load in area.loads]
    fixed += [(unit.name, unit.bus, unit.mw) for unit in area.generators if unit.name not in units]
    for name, place, mw in fixed:
        if mw < 0:
            load_mw[place] -= mw
        else:
            mw = round(mw, 3)
            held[name], bus[name] = {"power_output_minimum": mw, "power_output_maximum": mw}, place
    remarks["Negative loads, which are fixed generators"] += [
        x.name for x in area.loads if x.mw < 0
    ]
    for unit in (unit for unit in area.generators if unit.name not in units):
        what = "counted in the demand" if unit.mw < 0 else "held at the file's output"
        remarks[f"Units without data, {what}"].append(unit.name)
    demand_mw = sum(load_mw.values())
    shares = {b: load_mw[b] / demand_mw if demand_mw else 1 / len(area.buses) for b in area.buses}
    return {
        "demand": round(demand_mw, 3),
        "reserves": 0,
        "thermal_generators": {},
        RENEWABLE: held,
        "network": {
            "base_mva": BASE_MVA,
            "load_share": shares,
            "lines": area.lines,
            "generator_bus": bus,
            "tie_bus": area.tie_bus,
        },
    }


def refreshed(descent: Descent, new: Document, kept: list[str]) -> tuple[Document, Document]:
    """The file and its record. The file lacks its units, which may have moved to another area."""
    last, edited = descent.last, descent.edited

    def bare(file: Document) -> Document:
        return {
            key: value for key, value in file.items() if key not in (*TABLES.values(), LEFT_OUT)
        }

    def shares(file: Document) -> Document:
        return dict(file.get("network", {}).get("load_share", {}))

    if not last and "network" in edited:  # A file of other origin gets the model's network.
        last = {"network": {k: v for k, v in edited["network"].items() if k in new["network"]}}
    file = merged(bare(last), bare(edited), bare(new), kept)
    if shares(edited) != shares(last):  # They sum to 1, so they are kept all together.
        own = {bus: share for bus, share in shares(edited).items() if share}
        file["network"]["load_share"] = dict.fromkeys(shares(new), 0) | own
    record = recorded(last, bare(edited), new, descent)
    return file | {"thermal_generators": {}, RENEWABLE: dict(new[RENEWABLE])}, record


def place_units(files: Mapping[str, Document], units: Units, home: str, remarks: Remarks) -> None:
    """Put each unit in the file that has a bus for it, or else aside in the file `home`."""
    where = {
        name: file
        for file in files.values()
        for name, bus in file["network"]["generator_bus"].items()
        if bus in file["network"]["load_share"]
    }
    for name, (table, entry) in units.items():
        if name in where:
            where[name][RENEWABLE].pop(name, None)
        else:
            remarks[f"Units that the model no longer has, whose data is in {LEFT_OUT}"].append(name)
        part = where[name] if name in where else files[home].setdefault(LEFT_OUT, {})
        part.setdefault(table, {})[name] = entry
