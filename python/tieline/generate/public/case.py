"""What a DC model needs of a MATPOWER case: the parts that are in service."""

import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.generate.pglib import pglib_folder
from tieline.generate.public.tables import read_tables
from tieline.study import InputError

ISOLATED, PIECEWISE, POLYNOMIAL = 4, 1, 2  # MATPOWER's codes for a kind of bus, and of cost
LEAST_REACTANCE = 1e-5  # per unit; a switch has none at all, which a power flow cannot take
COST_POINTS = 4  # on a polynomial
# The columns that must be finite. A branch's limit may be infinite.
_FINITE = {
    "bus": ("BUS_I", "PD", "GS", "BUS_AREA", "ZONE"),
    "gen": ("PMAX",),
    "branch": ("BR_X", "TAP"),
}


@dataclass(frozen=True)
class Generator:
    """A generator, with the cost of an hour at outputs from its minimum to its maximum."""

    name: str
    bus: int
    output_mw: Floats
    cost: Floats
    startup_cost: float


@dataclass(frozen=True)
class Branch:
    """A line or a transformer or, without a reactance, an HVDC link."""

    name: str
    start: int
    end: int
    reactance: float | None
    limit_mw: float
    reverse_limit_mw: float


@dataclass(frozen=True)
class Case:
    """Buses are counted from 0, and `numbers` has the file's number for each."""

    numbers: Ints
    labels: dict[str, Ints]  # each bus's "area" and "zone"
    load_mw: Floats
    branches: list[Branch]
    generators: list[Generator]
    phase_shifters: int
    dispatchable_loads: int


def read_case(name: str) -> Case:
    """Read a file, or the case of pglib-opf that has this name, such as case793_goc."""
    try:
        from matpowercaseframes import CaseFrames
    except ModuleNotFoundError:
        raise InputError("", "CASE", "needs a reader: install tieline[pglib]") from None
    path = Path(name)
    if not path.is_file() and name.isidentifier():
        stem = name.removeprefix("pglib_opf_")
        path = next(pglib_folder("opf", "CASE").rglob(f"pglib_opf_{stem}.m"), path)
    if not path.is_file():
        raise InputError(name, "", "is neither a file nor a case of pglib-opf")
    try:
        tables = read_tables(name, path.read_text(encoding="utf-8", errors="replace"))
        # It warns of mixed cost models, which matter only to its names for their columns.
        with warnings.catch_warnings(action="ignore"):
            return _case(name, CaseFrames(tables))
    except InputError:
        raise
    except (OSError, ValueError, AttributeError, LookupError, TypeError) as error:
        raise InputError(name, "", f"is not a MATPOWER case of version 2: {error}") from None


def _case(file: str, frames: Any) -> Case:
    _check(file, frames)
    buses = frames.bus[frames.bus.BUS_TYPE != ISOLATED]
    index = {int(number): bus for bus, number in enumerate(buses.BUS_I)}

    def in_service(table: str, status: str, *ends: str) -> list[tuple[int, Any]]:
        rows = getattr(frames, table).to_dict("records") if table in frames.attributes else []
        for number, row in enumerate(rows, 1):
            for end in ends:
                if row[end] not in index and row[end] not in frames.bus.BUS_I.to_numpy():
                    raise InputError(file, f"mpc.{table}", f"row {number} has an unknown {end}")
        is_used = (row[status] > 0 and all(row[end] in index for end in ends) for row in rows)
        return [each for each, used in zip(enumerate(rows, 1), is_used, strict=True) if used]

    costs, units = frames.gencost.to_numpy(float), in_service("gen", "GEN_STATUS", "GEN_BUS")
    for n, row in units:
        if row["PMAX"] > 0 and not (n <= len(costs) and _is_cost_curve(costs[n - 1])):
            raise InputError(file, "mpc.gencost", f"row {n} is not a cost curve")
    generators = [
        _generator(f"g{n}", index[row["GEN_BUS"]], row, costs[n - 1])
        for n, row in units
        if row["PMAX"] > 0
    ]
    load_mw = (buses.PD + buses.GS).to_numpy(float)
    ample_mw = float(np.ceil(np.abs(load_mw).sum()))  # stands for "no limit"
    branches, lines = [], in_service("branch", "BR_STATUS", "F_BUS", "T_BUS")
    for n, row in lines:
        ends, limit_mw = (index[row["F_BUS"]], index[row["T_BUS"]]), row["RATE_A"] or ample_mw
        reactance = row["BR_X"] * (row["TAP"] or 1) or LEAST_REACTANCE
        branches.append(Branch(f"l{n}", *ends, reactance, *[min(limit_mw, ample_mw)] * 2))
    for n, row in in_service("dcline", "BR_STATUS", "F_BUS", "T_BUS"):
        ends = index[row["F_BUS"]], index[row["T_BUS"]]
        limits_mw = min(row["PMAX"], ample_mw), min(-row["PMIN"], ample_mw)
        branches.append(Branch(f"dc{n}", *ends, None, *limits_mw))
    return Case(
        numbers=np.array(list(index)),
        labels={"area": buses.BUS_AREA.to_numpy(int), "zone": buses.ZONE.to_numpy(int)},
        load_mw=load_mw,
        branches=[branch for branch in branches if branch.start != branch.end],
        generators=generators,
        phase_shifters=sum(row["SHIFT"] != 0 for _, row in lines),
        dispatchable_loads=sum(row["PMIN"] < 0 and row["PMAX"] <= 0 for _, row in units),
    )


def _check(file: str, frames: Any) -> None:
    for table in ("bus", "gen", "gencost", "branch"):
        if table not in frames.attributes:
            raise InputError(file, f"mpc.{table}", "is missing")
        for column in _FINITE.get(table, ()):
            for row in np.flatnonzero(~np.isfinite(getattr(frames, table)[column])):
                raise InputError(file, f"mpc.{table}", f"row {row + 1} has no finite {column}")
    if not frames.bus.BUS_I.is_unique:
        raise InputError(file, "mpc.bus", "has a bus number twice")


def _is_cost_curve(gencost: Floats) -> bool:
    model, count, numbers = gencost[0], gencost[3], gencost[4:]
    if not np.isfinite(gencost).all():
        return False
    if model == POLYNOMIAL:
        return bool(0 <= count <= len(numbers))
    rises = (np.diff(numbers[: 2 * int(count) : 2]) > 0).all()
    return bool(model == PIECEWISE and 2 <= count <= len(numbers) // 2 and rises)


def _generator(name: str, bus: int, row: Any, gencost: Floats) -> Generator:
    """A negative minimum, as of a pump, becomes 0."""
    low, high = min(max(row["PMIN"], 0), row["PMAX"]), row["PMAX"]
    model, startup_cost, _, count = gencost[:4]
    if model == POLYNOMIAL:
        terms = gencost[4 : 4 + int(count)]
        output_mw = np.unique(np.linspace(low, high, COST_POINTS if terms[:-2].any() else 2))
        return Generator(name, bus, output_mw, np.polyval(terms, output_mw), startup_cost)
    mw, cost = gencost[4 : 4 + 2 * int(count)].reshape(-1, 2).T
    output_mw = np.unique(np.clip([low, *mw, high], low, high))
    slopes = np.diff(cost) / np.diff(mw)
    # MATPOWER's cost is the highest of its segments' lines, which also extends the outer ones.
    along = cost[:-1] + slopes * (output_mw[:, None] - mw[:-1])
    return Generator(name, bus, output_mw, along.max(axis=1), startup_cost)
