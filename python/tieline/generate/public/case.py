"""What a DC model needs of a MATPOWER case: the parts that are in service."""

import math
import warnings
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.generate.pglib import pglib_folder
from tieline.generate.public.costs import cost_curve
from tieline.generate.public.rows import Row, rows_of
from tieline.generate.public.tables import read_tables
from tieline.study import InputError

ISOLATED = 4  # MATPOWER's code for a kind of bus
LEAST_REACTANCE = 1e-5  # per unit; a switch has none at all, which a power flow cannot take
FULL_TURN = 360  # degrees; a limit on an angle that reaches it is none
UNLIMITED_MW = 1e6  # a PMAX that reaches it stands for none
HEADROOM = 1.1  # times the system's load: a generator without a limit can also hold the reserve
EMERGENCY_RATING = 1.3  # times a branch's limit, if its RATE_C is no higher than its RATE_A
# How many columns a table needs, and how many MATPOWER defines. Any after those are the user's own.
_COLUMNS = {"bus": (11, 17), "gen": (10, 25), "branch": (11, 21), "dcline": (11, 23)}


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
    shift_degrees: float = 0
    emergency_limit_mw: float = math.inf


@dataclass(frozen=True)
class Case:
    """Buses are counted from 0, and `numbers` has the file's number for each."""

    numbers: Ints
    labels: dict[str, Ints]  # each bus's "area" and "zone"
    load_mw: Floats
    branches: list[Branch]
    generators: list[Generator]
    base_mva: float | None  # only if a branch has a phase shift
    simplified: Counter[str]  # how often each of the documented simplifications applied

    @property
    def lines(self) -> list[Branch]:
        return [branch for branch in self.branches if branch.reactance]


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
        tables = read_tables(name, path)
        _check_shapes(name, tables)
        # It names the columns. It warns of mixed cost models, whose columns are read by number.
        with warnings.catch_warnings(action="ignore"):
            frames = CaseFrames(
                {key: tables[key][:, :most] for key, (_, most) in _COLUMNS.items() if key in tables}
            )
        return _Reader(name, frames, tables).case()
    except InputError:
        raise
    except (OSError, ValueError, AttributeError, LookupError, TypeError) as error:
        raise InputError(name, "", f"is not a MATPOWER case of version 2: {error}") from None


def _check_shapes(file: str, tables: dict[str, Floats]) -> None:
    for table in ("bus", "gen", "gencost", "branch"):
        if table not in tables:
            raise InputError(file, f"mpc.{table}", "is missing or empty")
    for table, (least, _) in _COLUMNS.items():
        if table in tables and (found := tables[table].shape[1]) < least:
            raise InputError(file, f"mpc.{table}", f"has {found} columns, but needs {least}")


class _Reader:
    """Imports whatever bears on a DC dispatch, counts it as simplified, or refuses its row."""

    def __init__(self, file: str, frames: Any, tables: dict[str, Floats]) -> None:
        self._file, self._frames, self._tables = file, frames, tables
        self._simplified = Counter[str]()
        buses = rows_of(file, frames, "bus")
        self._numbers = {bus.whole("BUS_I") for bus in buses}
        if len(self._numbers) < len(buses):
            raise InputError(file, "mpc.bus", "has a bus number twice")
        self._buses = [bus for bus in buses if bus.whole("BUS_TYPE") != ISOLATED]
        self._index = {bus.whole("BUS_I"): index for index, bus in enumerate(self._buses)}
        self._load_mw = np.array([bus.finite("PD") + bus.finite("GS") for bus in self._buses])
        self._ample_mw = float(np.ceil(np.abs(self._load_mw).sum()))  # stands for "no limit"

    def case(self) -> Case:
        units = self._in_service("gen", "GEN_STATUS", "GEN_BUS")
        generators = [generator for row in units if (generator := self._generator(row))]
        branches = [
            read(row)
            for table, read in (("branch", self._line), ("dcline", self._link))
            for row in self._in_service(table, "BR_STATUS", "F_BUS", "T_BUS")
        ]
        columns = {"area": "BUS_AREA", "zone": "ZONE"}
        return Case(
            numbers=np.array(list(self._index)),
            labels={
                by: np.array([bus.whole(c) for bus in self._buses]) for by, c in columns.items()
            },
            load_mw=self._load_mw,
            branches=[branch for branch in branches if branch.start != branch.end],
            generators=generators,
            base_mva=self._base_mva() if any(b.shift_degrees for b in branches) else None,
            simplified=+self._simplified,
        )

    def _in_service(self, table: str, status: str, *ends: str) -> list[Row]:
        rows = rows_of(self._file, self._frames, table)
        for row in rows:
            for end in ends:
                if row.whole(end) not in self._numbers:
                    raise row.error(f"has an unknown {end}")
        on = (row for row in rows if row.finite(status) > 0)
        return [row for row in on if all(row.whole(end) in self._index for end in ends)]

    def _generator(self, row: Row) -> Generator | None:
        low, high = row.range("PMIN", "PMAX")
        if high <= 0:
            self._simplified["Dispatchable loads, left out"] += low < 0
            return None
        self._simplified["Negative minimum outputs, taken as 0"] += low < 0
        low = max(low, 0)
        if high >= UNLIMITED_MW:
            high = max(math.ceil(HEADROOM * self._ample_mw), low, 1)
        cost_row, gencost = self._cost_row("gencost", row, kinds=(1, 2))  # also of reactive power
        output_mw, cost = cost_curve(cost_row, gencost, low, high)
        self._simplified["Shut-down costs, left out"] += bool(gencost[2])
        has_ramp = any(row.get(column) for column in ("RAMP_AGC", "RAMP_10", "RAMP_30"))
        self._simplified["Ramp rates for reserves, replaced by hourly ones"] += has_ramp
        bus = self._index[row.whole("GEN_BUS")]
        return Generator(f"g{row.number}", bus, output_mw, cost, gencost[1])

    def _line(self, row: Row) -> Branch:
        reactance = row.finite("BR_X") * (row.finite("TAP") or 1) or LEAST_REACTANCE
        if not row.get("RATE_A") >= 0:
            raise row.error("has a RATE_A that is negative or not a number")
        rating_mw = min(row.get("RATE_A") or math.inf, self._ample_mw)
        low_mw, high_mw = self._flows_within_angles(row, reactance)
        limits_mw = min(high_mw, rating_mw), min(-low_mw, rating_mw)
        if sum(limits_mw) < 0:
            raise row.error("has no flow within both RATE_A and its limits on the angle")
        has_own = rating_mw < row.get("RATE_C") < math.inf
        emergency_mw = row.get("RATE_C") if has_own else EMERGENCY_RATING * max(limits_mw)
        name, shift = f"l{row.number}", row.finite("SHIFT")
        return Branch(name, *self._ends(row), reactance, *limits_mw, shift, emergency_mw)

    def _flows_within_angles(self, row: Row, reactance: float) -> list[float]:
        """In a DC power flow, the angle across a branch is its flow times its reactance, plus its
        phase shift."""
        low, high = row.range("ANGMIN", "ANGMAX")
        if low == high == 0 or (low <= -FULL_TURN and high >= FULL_TURN):
            return [-math.inf, math.inf]
        angles = (a * math.inf if abs(a) >= FULL_TURN else a for a in (low, high))
        shift, base_mva = row.finite("SHIFT"), self._base_mva()
        return sorted(base_mva * math.radians(angle - shift) / reactance for angle in angles)

    def _base_mva(self) -> float:
        base_mva = float(self._tables.get("baseMVA", np.zeros(1)).flat[0])
        if not 0 < base_mva < math.inf:
            raise InputError(self._file, "mpc.baseMVA", "must be a positive number")
        return base_mva

    def _link(self, row: Row) -> Branch:
        low, high = row.range("PMIN", "PMAX")
        low, high = min(max(low, -self._ample_mw), high), max(min(high, self._ample_mw), low)
        if "dclinecost" in self._tables:
            cost_row, gencost = self._cost_row("dclinecost", row, kinds=(1,))
            if np.ptp(cost_curve(cost_row, gencost, low, high)[1]):
                raise cost_row.error("gives a link a cost, which a tie cannot have")
        has_losses = bool(row.get("LOSS0") or row.get("LOSS1"))
        self._simplified["HVDC links with losses, taken as lossless"] += has_losses
        return Branch(f"dc{row.number}", *self._ends(row), None, high, -low)

    def _ends(self, row: Row) -> tuple[int, int]:
        return self._index[row.whole("F_BUS")], self._index[row.whole("T_BUS")]

    def _cost_row(self, table: str, priced: Row, kinds: tuple[int, ...]) -> tuple[Row, Floats]:
        """A table of costs has a block of rows for each kind of power, the active kind first."""
        costs, wanted = self._tables[table], len(self._tables[priced.table])
        if len(costs) not in (wanted * blocks for blocks in kinds):
            reason = f"has {len(costs)} rows, but mpc.{priced.table} has {wanted}"
            raise InputError(self._file, f"mpc.{table}", reason)
        return Row(self._file, table, priced.number, {}), costs[priced.number - 1]
