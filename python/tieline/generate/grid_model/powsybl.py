"""Reading a grid model through pypowsybl, with the conventions of its DC load flow."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from tieline.generate.grid_model import library
from tieline.generate.grid_model.inventory import Inventory, key
from tieline.generate.grid_model.library import Row
from tieline.generate.grid_model.model import (
    BASE_MVA,
    NO_BUS,
    NO_LIMIT_MW,
    TOLERANCE_MW,
    BoundaryLine,
    Branch,
    Converter,
    Generator,
    GridModel,
    Load,
    Rating,
    Remarks,
    area_names,
)
from tieline.generate.grid_model.source import read_source
from tieline.study.errors import FieldError

_SIDES = {"ONE": "1", "TWO": "2", "THREE": "3"}
_UNSTATED_MW = 9999  # what these formats give as a generator's limit if they know none
_GUESSED_CAPACITY = 1.2  # times its set point, is what pypowsybl gives a link without one
_MOST_LOSS = 0.1  # of a converter: half of what a tie may have


def read_model(file: Path, remarks: Remarks, ties: Collection[str]) -> GridModel:
    """`ties` are those that the study has between its operators, which keep their names."""
    if not file.exists():
        raise FieldError("does not exist")
    inventory = read_source(file, remarks)
    return _Reader(library.load(inventory, remarks), inventory, remarks, ties).read()


class _Reader:
    def __init__(
        self, network: Any, inventory: Inventory, remarks: Remarks, ties: Collection[str]
    ) -> None:
        self._network, self._inventory, self._remarks, self._ties = (
            network,
            inventory,
            remarks,
            ties,
        )
        self._kv: dict[str, float] = network.get_voltage_levels().nominal_v.to_dict()
        self.model = GridModel()
        limits = network.get_loading_limits(all_attributes=True, show_inactive_sets=True)
        self._limits: defaultdict[str, list[Row]] = defaultdict(list)
        for row in limits.reset_index().itertuples():
            self._limits[row.element_id.strip()].append(row)

    def read(self) -> GridModel:
        model = self.model
        self._read_buses()
        if not model.buses:
            raise FieldError("has no branch in service, or lacks one of its files")
        self._run_load_flow()
        for row in self._rows("lines"):
            ohms = self._kv[row.voltage_level1_id] * self._kv[row.voltage_level2_id] / BASE_MVA
            model.branches.append(self._branch(row, row.x / ohms, 0))
        for row in self._rows("2_windings_transformers"):
            ohms = self._kv[row.voltage_level1_id] * self._kv[row.voltage_level2_id] / BASE_MVA
            model.branches.append(
                self._branch(row, row.x_at_current_tap / row.rho / ohms, row.alpha)
            )
        for row in self._rows("3_windings_transformers"):
            windings = [self._winding(row, leg) for leg in "123"]
            if any(winding.start for winding in windings):
                model.buses.append(star := windings[0].end)
                for buses in (model.unsolved, model.unbalanced):
                    if any(winding.start in buses and winding.in_service for winding in windings):
                        buses.add(star)
            else:
                windings = [winding._replace(end=NO_BUS) for winding in windings]
            model.branches += windings
        self._read_boundary_lines()
        self._read_links()
        self._read_injections()
        return model

    def _rows(self, table: str) -> Iterator[Row]:
        return library.rows(self._network, table)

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
        self._some_bus = {level[bus]: bus for bus in sorted(level)}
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
        named = area_names({each: name.strip() for each, name in areas.name.items()})
        area = {level: named[a] for a, level in members.items()}
        self._level_labels: dict[str, dict[str, str]]
        self._level_labels = {"area": area, "country": country.dropna().to_dict()}
        for by, labels in self._level_labels.items():
            self.model.labels[by] = {bus: labels[v] for bus, v in level.items() if labels.get(v)}
        # pypowsybl's substations, and with them its countries and areas, may span a border.
        for by in self._inventory.labels:
            self.model.labels[by] = {
                bus: label
                for node, row in zip(nodes.index, nodes.itertuples(), strict=True)
                if (bus := self._names[row.bus_id])
                if (label := self._label(by, node, row.voltage_level_id))
            }

    def _label(self, by: str, node: str, level: str) -> str | None:
        if (stated := self._inventory.labels.get(by)) is None:
            return self._level_labels[by].get(level)
        return stated.get(node) or stated.get(_first_raw_bus(level))

    def _run_load_flow(self) -> None:
        network, model = self._network, self.model
        country = model.labels["country"]
        countries = {r.Index: country.get(self._bus(r), "") for r in self._rows("boundary_lines")}
        library.settle_boundary_nodes(network, countries)
        model.balancing_mw, left_mw = defaultdict(float), {}
        for result in library.run_load_flow(network):
            system = result.connected_component_num, result.synchronous_component_num
            left_mw[system] = sum(bus.active_power_mismatch for bus in result.slack_bus_results)
            for bus in result.slack_bus_results:
                model.balancing_mw[self._names.get(bus.id, bus.id)] += bus.active_power_mismatch
        for row in self._rows("buses"):
            mw = left_mw.get((row.connected_component, row.synchronous_component))
            if mw is None:
                model.unsolved.add(self._names[row.Index])
            if mw is None or abs(mw) > TOLERANCE_MW:
                model.unbalanced.add(self._names[row.Index])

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
        factor = self._inventory.emergency_factors.get((key(name), leg), 1)
        ratings = [Rating()]
        for by_duration in found.values():
            permanent = by_duration.get(-1, min(by_duration.values()))
            ratings.append(Rating(permanent, factor * by_duration[max(by_duration)]))
        return Rating(*map(min, zip(*ratings, strict=True)))

    def _branch(self, row: Row, reactance: float, alpha: float) -> Branch:
        rating = self._rating(row.Index, {"1": row.voltage_level1_id, "2": row.voltage_level2_id})
        ends, closed = (self._bus(row, "1"), self._bus(row, "2")), bool(row.bus1_id and row.bus2_id)
        name, mw = row.Index.strip(), _flow_mw(row.p1)
        for side in (side for side, bus in zip("12", ends, strict=True) if bus == NO_BUS):
            place = (
                getattr(row, f"bus_breaker_bus{side}_id"),
                getattr(row, f"voltage_level{side}_id"),
            )
            labels = filter(None, (self._label(by, *place) for by in self._level_labels))
            self.model.dead_end_labels.setdefault(name, set()).update(labels)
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
        return Branch(name, *ends, reactance, -alpha, rating, bool(bus), _flow_mw(mw))

    def _read_boundary_lines(self) -> None:
        generation = self._network.get_boundary_lines_generation().target_p.fillna(0).to_dict()
        first_halves = {row.boundary_line1_id for row in self._rows("tie_lines")}
        properties = self._network.get_elements_properties()
        points = properties.value[properties.key == "CGMES.TopologicalNode_Boundary"].to_dict()
        for row in self._rows("boundary_lines"):
            level, side = row.voltage_level_id, "1" if row.Index in first_halves else "2"
            rating = self._rating(row.Index, {"": level})
            export_mw = row.p0 - generation.get(row.Index, 0)
            if row.paired:
                rating = min(rating, self._rating(row.tie_line_id, {side: level}))
                export_mw = _flow_mw(row.p)
            else:
                self.model.set_flows.add(row.Index)
            node, kv = (row.pairing_key or row.tie_line_id or row.Index).strip(), self._kv[level]
            if node not in self._ties:  # A point has another name in a node-breaker model.
                node = self._inventory.point_names.get(points.get(row.Index, ""), node)
            reactance, closed = row.x * BASE_MVA / kv**2, bool(row.bus_id)
            bus = self._bus(row) or self._some_bus.get(level, NO_BUS)
            self.model.boundary_lines.append(
                BoundaryLine(row.Index, bus, node, reactance, kv, rating, closed, export_mw)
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
                rating, mw = Rating(most_mw[0], min(most_mw)), _flow_mw(ends[0].p)
                back_mw = most_mw[1] if most_mw[1] != most_mw[0] else None
                line = Branch(name, buses[0], buses[1], *law, rating, True, mw, back_mw)
                self.model.branches.append(line)
                # The load flow has its losses, and holds it at a limit.
                self.model.balancing_mw[buses[1]] -= mw + _flow_mw(ends[1].p)
                self.model.set_flows.add(name)
                self._remarks["HVDC links that emulate an AC line, imported as one"].append(name)
                continue
            losses = [end.loss_factor / 100 for end in ends]
            way = 1 if row.converters_mode.startswith("SIDE_1_RECTIFIER") else -1
            dc_mw = row.target_p * (1 - losses[::way][0])
            arriving_mw = (dc_mw - row.r * (dc_mw / row.nominal_v) ** 2) * (1 - losses[::way][1])
            exports_mw = [row.target_p, -arriving_mw][::way]
            exports_mw = [e.p if math.isfinite(e.p) else exports_mw[k] for k, e in enumerate(ends)]
            if stated := self._inventory.links.get(key(name)):
                losses = [*stated.loss_factors]
            if max(losses) > _MOST_LOSS:
                heading = f"HVDC links whose converters' losses were cut to {_MOST_LOSS:.0%}"
                self._remarks[heading].append(name)
                losses = [min(loss, _MOST_LOSS) for loss in losses]
            first, second = (
                Converter(name, k + 1, buses[k], most_mw[k], losses[k], closed, exports_mw[k])
                for k in (0, 1)
            )
            self.model.links.append((first, second))

    def _range_mw(self, link: Row) -> list[float]:
        """The most that it can send from each end."""
        most_mw = min(link.max_p, NO_LIMIT_MW)
        may_guess = self._network.source_format.startswith(("CGMES", "PSS/E"))
        if (own := self._inventory.links.get(key(link.Index))) and own.capacity_mw:
            most_mw = own.capacity_mw
        elif may_guess and math.isclose(most_mw, _GUESSED_CAPACITY * link.target_p, rel_tol=1e-3):
            heading = "HVDC links without a stated capacity, whose limit is their set point"
            self._remarks[heading].append(link.Index.strip())
            most_mw = link.target_p
        ranges = self._network.get_extensions("hvdcOperatorActivePowerRange")
        stated = ranges.loc[link.Index] if link.Index in ranges.index else [most_mw] * 2
        return [min(mw, most_mw) for mw in stated]

    def _read_injections(self) -> None:
        for row in self._rows("loads"):
            bus = self._names[row.bus_id]
            if name := self._inventory.converters.get(row.Index):
                end = Converter(name, 1, bus, abs(row.p0), 0, bool(bus), row.p0)
                self.model.links.append((end, end._replace(side=2, bus=NO_BUS)))
                self._remarks["Multi-terminal links' converters, held at their set points"] += [
                    name
                ]
            elif row.p0:
                self.model.loads.append(Load(row.Index.strip(), bus, row.p0))
        for row in (*self._rows("generators"), *self._rows("batteries")):
            if row.bus_id and math.isfinite(row.p):
                self.model.balancing_mw[self._bus(row)] -= row.p + row.target_p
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


def _flow_mw(mw: float) -> float:
    """Of what is disconnected or in `unsolved`, it is NaN."""
    return mw if math.isfinite(mw) else 0


def _first_raw_bus(level: str) -> str:
    """A RAW file's substation has nodes of its own, in levels such as VL7-8 for its buses."""
    return "B" + level.removeprefix("VL").partition("-")[0]
