"""Reading a grid model through pypowsybl, with the conventions of its DC load flow."""

import logging
import math
import os
import warnings
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from tieline.generate.grid_model.model import (
    BASE_MVA,
    NO_BUS,
    NO_LIMIT_MW,
    BoundaryLine,
    Branch,
    Converter,
    Generator,
    GridModel,
    Load,
    Rating,
    Remarks,
)
from tieline.generate.grid_model.raw_ratings import emergency_factors
from tieline.study import InputError

Row = Any  # of one of pypowsybl's tables, with its identifier as `Index`

_SIDES = {"ONE": "1", "TWO": "2", "THREE": "3"}
_UNSTATED_MW = 9999  # what these formats give as a generator's limit if they know none
_GUESSED_CAPACITY = 1.2  # times its set point, is what pypowsybl gives a link without one
_FORMATS = (
    "it must be CGMES (a .zip or a folder, with the boundary set), UCTE-DEF (.uct) "
    "or PSS/E RAW of version 32, 33 or 35 (.raw)"
)


def read_model(file: Path, remarks: Remarks, *, with_flows: bool) -> GridModel:
    """`with_flows` runs a load flow, for the exchanges with the parts that are not imported."""
    logging.getLogger("powsybl").setLevel(logging.CRITICAL)
    try:
        import pypowsybl
    except ModuleNotFoundError:
        reason = "import-network needs pypowsybl: run pip install 'tieline[powsybl]'"
        raise InputError("", "", reason) from None
    if not file.exists():
        raise InputError(str(file), "", "does not exist")
    try:
        with _as_one_file(file) as path:
            network = pypowsybl.network.load(path)
        if len(network.get_dc_nodes()):
            reason = "has a detailed DC model, for which there is no DC load flow"
            raise InputError(str(file), "", reason)
        if with_flows:
            with _without_standard_error():  # Java warns there that it loads a library.
                main, *_ = pypowsybl.loadflow.run_dc(network)
            if main.status.name != "CONVERGED":
                reason = f"has no DC load flow, which --only needs: {main.status_text}"
                raise InputError(str(file), "", reason)
    except pypowsybl.PyPowsyblError as error:
        raise InputError(str(file), "", f"cannot be read ({error}): {_FORMATS}") from None
    reader = _Reader(network, remarks, with_flows=with_flows)
    if not reader.model.buses:
        raise InputError(str(file), "", f"has no connected bus: {_FORMATS}")
    if network.source_format.startswith("PSS/E"):
        reader.add_emergency_ratings(file)
    return reader.read()


@contextmanager
def _as_one_file(file: Path) -> Iterator[Path]:
    """CGMES is often exchanged as a folder or an archive with one archive for each profile."""
    if not (file.is_dir() or zipfile.is_zipfile(file)):
        yield file
        return
    with TemporaryDirectory() as folder:
        with zipfile.ZipFile(path := Path(folder, f"{file.resolve().stem}.zip"), "w") as flat:
            try:
                for name, content in dict(_members(file)).items():
                    flat.writestr(name, content)
            except (zipfile.BadZipFile, RuntimeError) as error:
                raise InputError(str(file), "", f"cannot be unpacked: {error}") from None
        yield path


def _members(file: Path) -> Iterator[tuple[str, bytes]]:
    def unpacked(archive: Any, depth: int) -> Iterator[tuple[str, bytes]]:
        with zipfile.ZipFile(archive) as opened:
            for path in (Path(name) for name in opened.namelist() if not name.endswith("/")):
                if path.suffix.lower() == ".zip" and depth:
                    yield from unpacked(opened.open(str(path)), depth - 1)
                elif not path.name.startswith("."):
                    yield path.name, opened.read(str(path))

    for path in sorted(file.glob("[!.]*")) if file.is_dir() else [file]:
        if path.suffix.lower() == ".xml":
            yield path.name, path.read_bytes()
        elif zipfile.is_zipfile(path):
            yield from unpacked(path, 1)


@contextmanager
def _without_standard_error() -> Iterator[None]:
    saved = os.dup(2)
    try:
        with Path(os.devnull).open("w") as nothing:
            os.dup2(nothing.fileno(), 2)
        yield
    finally:
        os.dup2(saved, 2)
        os.close(saved)


class _Reader:
    def __init__(self, network: Any, remarks: Remarks, *, with_flows: bool) -> None:
        self._network, self._remarks, self._with_flows = network, remarks, with_flows
        self._kv: dict[str, float] = network.get_voltage_levels().nominal_v.to_dict()
        self._factors: dict[tuple[str, str], float] = {}
        self.model = GridModel()
        self._read_buses()
        limits = network.get_loading_limits(all_attributes=True, show_inactive_sets=True)
        self._limits: defaultdict[str, list[Row]] = defaultdict(list)
        for row in limits.reset_index().itertuples():
            self._limits[row.element_id.strip()].append(row)

    def add_emergency_ratings(self, file: Path) -> None:
        try:
            self._factors = emergency_factors(file.read_text("latin-1"))
        except (ValueError, IndexError, OSError):
            heading = "Emergency ratings left out, since they are read only from a plain .raw file"
            self._remarks[heading].append(file.name)

    def read(self) -> GridModel:
        model = self.model
        for row in self._rows("lines"):
            ohms = self._kv[row.voltage_level1_id] * self._kv[row.voltage_level2_id] / BASE_MVA
            model.branches.append(self._branch(row, row.x / ohms, 0))
        for row in self._rows("2_windings_transformers"):
            ohms = self._kv[row.voltage_level1_id] * self._kv[row.voltage_level2_id] / BASE_MVA
            model.branches.append(
                self._branch(row, row.x_at_current_tap / row.rho / ohms, row.alpha)
            )
        for row in self._rows("3_windings_transformers"):
            model.buses.append(row.Index.strip())  # its star point
            model.branches += [self._winding(row, leg) for leg in "123"]
        self._read_boundary_lines()
        self._read_links()
        self._read_injections()
        return model

    def _rows(self, table: str) -> Iterator[Row]:
        with warnings.catch_warnings(action="ignore"):  # of columns that we do not use
            frame = getattr(self._network, f"get_{table}")(all_attributes=True)
        yield from frame.sort_index().itertuples()

    def _read_buses(self) -> None:
        """Nodes that closed switches join are one bus, which takes the first of their names."""
        network, names = self._network, dict[str, str]()
        nodes = network.get_bus_breaker_view_buses().sort_index()
        for node, bus in nodes.bus_id.items():
            names.setdefault(bus, node.strip())
        self._names = names | {"": NO_BUS}
        self._node_bus = {node: self._names[bus] for node, bus in nodes.bus_id.items()}
        buses = network.get_buses(attributes=["voltage_level_id", "fictitious_p0"])
        level = {names[bus]: level for bus, level in buses.voltage_level_id.items()}
        alone = buses.voltage_level_id.drop_duplicates(keep=False)
        self._only_bus = {level: names[bus] for bus, level in alone.items()}
        self.model.buses = sorted(level)
        self.model.loads += [
            Load(names[bus], names[bus], mw) for bus, mw in buses.fictitious_p0.items() if mw
        ]
        switches = network.get_switches()
        self._remarks["Closed switches, whose nodes become one bus, without their ratings"] += list(
            switches.index[~switches.open]
        )

        country = network.get_voltage_levels().substation_id.map(network.get_substations().country)
        areas, members = network.get_areas(), network.get_areas_voltage_levels().voltage_level_id
        kinds = areas.area_type[members.index.unique()].mode()  # Bidding zones may overlay them.
        members = members[members.index.isin(areas.index[areas.area_type.isin(kinds[:1])])]
        is_named = areas.name.is_unique and all(map(str.strip, areas.name))
        area = {v: areas.name[a].strip() if is_named else a for a, v in members.items()}
        for by, labels in (("area", area), ("country", country.dropna().to_dict())):
            self.model.labels[by] = {bus: labels[v] for bus, v in level.items() if labels.get(v)}

    def _bus(self, row: Row, side: str = "") -> str:
        """Where a terminal is connected, or else where it would be if the file shows that."""
        return (
            self._names[getattr(row, f"bus{side}_id")]
            or self._node_bus.get(getattr(row, f"bus_breaker_bus{side}_id"))
            or self._only_bus.get(getattr(row, f"voltage_level{side}_id"), NO_BUS)
        )

    def _rating(self, name: str, levels: dict[str, str], leg: str = "") -> Rating:
        """The tightest of the limits on these sides, at the nominal voltage and without reactive
        power. The emergency limit is the temporary one that may last longest."""
        found = defaultdict[tuple[str, ...], dict[int, float]](dict)
        rows = self._limits.get(name.strip(), [])
        chosen = {row.side for row in rows if row.selected}  # Of several sets, a file may choose.
        for row in (row for row in rows if row.selected or row.side not in chosen):
            if (side := _SIDES.get(row.side, "")) in levels:
                per_unit = math.sqrt(3) * self._kv[levels[side]] / 1000
                mw = row.value * (per_unit if row.type == "CURRENT" else 1)
                if 0 < mw < NO_LIMIT_MW:
                    found[side, row.type, row.group_name][row.acceptable_duration] = mw
        factor = self._factors.get((name.replace(" ", ""), leg), 1)
        ratings = [Rating()]
        for by_duration in found.values():
            permanent = by_duration.get(-1, min(by_duration.values()))
            ratings.append(Rating(permanent, factor * by_duration[max(by_duration)]))
        return Rating(*map(min, zip(*ratings, strict=True)))

    def _flow_mw(self, mw: float) -> float:
        return mw if self._with_flows and math.isfinite(mw) else 0

    def _branch(self, row: Row, reactance: float, alpha: float) -> Branch:
        rating = self._rating(row.Index, {"1": row.voltage_level1_id, "2": row.voltage_level2_id})
        ends, closed = (self._bus(row, "1"), self._bus(row, "2")), bool(row.bus1_id and row.bus2_id)
        name, mw = row.Index.strip(), self._flow_mw(row.p1)
        return Branch(name, *ends, reactance, -alpha, rating, closed, mw)

    def _winding(self, row: Row, leg: str) -> Branch:
        level, ohms, rho, alpha, bus, mw = (
            getattr(row, field.format(leg))
            for field in (
                "voltage_level{}_id",
                "x{}_at_current_tap",
                "rho{}",
                "alpha{}",
                "bus{}_id",
                "p{}",
            )
        )
        reactance = ohms / rho * BASE_MVA / (self._kv[level] * row.rated_u0)
        star, rating = row.Index.strip(), self._rating(row.Index, {leg: level}, leg)
        name, ends = f"{star}/{leg}", (self._bus(row, leg), star)
        return Branch(name, *ends, reactance, -alpha, rating, bool(bus), self._flow_mw(mw))

    def _read_boundary_lines(self) -> None:
        generation = self._network.get_boundary_lines_generation().target_p.fillna(0).to_dict()
        first_halves = {row.boundary_line1_id for row in self._rows("tie_lines")}
        for row in self._rows("boundary_lines"):
            level, side = row.voltage_level_id, "1" if row.Index in first_halves else "2"
            rating = self._rating(row.Index, {"": level})
            export_mw = row.p0 - generation.get(row.Index, 0)
            if row.paired:
                rating = min(rating, self._rating(row.tie_line_id, {side: level}))
                export_mw = self._flow_mw(row.p)
            node, kv = (row.pairing_key or row.tie_line_id or row.Index).strip(), self._kv[level]
            reactance, closed = row.x * BASE_MVA / kv**2, bool(row.bus_id)
            self.model.boundary_lines.append(
                BoundaryLine(
                    row.Index, self._bus(row), node, reactance, kv, rating, closed, export_mw
                )
            )

    def _read_links(self) -> None:
        tables = (self._rows(f"{kind}_converter_stations") for kind in ("lcc", "vsc"))
        stations = {row.Index: row for rows in tables for row in rows}
        droops = self._network.get_extensions("hvdcAngleDroopActivePowerControl")
        component = self._network.get_buses().synchronous_component
        for row in self._rows("hvdc_lines"):
            ends = stations[row.converter_station1_id], stations[row.converter_station2_id]
            name, buses, most_mw = row.Index.strip(), [*map(self._bus, ends)], self._range_mw(row)
            closed = all(end.bus_id for end in ends)
            is_synchronous = closed and component[ends[0].bus_id] == component[ends[1].bus_id]
            if is_synchronous and row.Index in droops.index[droops.enabled & (droops.droop > 0)]:
                # It carries p0 + droop times the angle in degrees, as a phase shifter does.
                droop, p0 = droops.loc[row.Index, ["droop", "p0"]]
                law = BASE_MVA / math.degrees(droop), -p0 / droop
                rating, mw = Rating(min(most_mw), min(most_mw)), self._flow_mw(ends[0].p)
                self.model.branches.append(Branch(name, buses[0], buses[1], *law, rating, True, mw))
                self._remarks["HVDC links that emulate an AC line, imported as one"].append(name)
                continue
            losses = [end.loss_factor / 100 for end in ends]
            way = 1 if row.converters_mode.startswith("SIDE_1_RECTIFIER") else -1
            dc_mw = row.target_p * (1 - losses[::way][0])
            arriving_mw = (dc_mw - row.r * (dc_mw / row.nominal_v) ** 2) * (1 - losses[::way][1])
            exports_mw = [row.target_p, -arriving_mw][::way]
            first, second = (
                Converter(name, k + 1, buses[k], most_mw[k], losses[k], closed, exports_mw[k])
                for k in (0, 1)
            )
            self.model.links.append((first, second))

    def _range_mw(self, link: Row) -> list[float]:
        """The most that it can send from each end."""
        most_mw = min(link.max_p, NO_LIMIT_MW)
        if math.isclose(most_mw, _GUESSED_CAPACITY * link.target_p, rel_tol=1e-3):
            heading = "HVDC links without a stated capacity, whose limit is their set point"
            self._remarks[heading].append(link.Index.strip())
            most_mw = link.target_p
        ranges = self._network.get_extensions("hvdcOperatorActivePowerRange")
        stated = ranges.loc[link.Index] if link.Index in ranges.index else [most_mw] * 2
        return [min(mw, most_mw) for mw in stated]

    def _read_injections(self) -> None:
        for row in (row for row in self._rows("loads") if row.p0):
            bus = self._names[row.bus_id]
            self.model.loads.append(Load(row.Index.strip(), bus, row.p0))
        for row in (*self._rows("generators"), *self._rows("batteries")):
            source = getattr(row, "energy_source", None)
            low, high = (
                mw + 0.0 if abs(mw) < _UNSTATED_MW else None for mw in (row.min_p, row.max_p)
            )
            self.model.generators.append(
                Generator(
                    row.Index.strip(),
                    row.name.strip(),
                    "renewable"
                    if source in ("WIND", "SOLAR")
                    else "thermal"
                    if source
                    else "store",
                    self._bus(row),
                    low,
                    high,
                    row.target_p + 0.0 if row.bus_id else 0.0,
                )
            )
