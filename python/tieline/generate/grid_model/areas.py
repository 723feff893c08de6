"""A grid model, cut into its operators' areas."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from scipy.cluster.hierarchy import DisjointSet

from tieline.generate.grid_model.borders import Half
from tieline.generate.grid_model.model import (
    NO_BUS,
    NO_LIMIT_MW,
    UNNAMED,
    BoundaryLine,
    Branch,
    Converter,
    Document,
    Generator,
    GridModel,
    Load,
    Rating,
    Remarks,
    electrical,
    limits,
    safe_name,
)
from tieline.study import InputError

LEFT_OUT = "left out"  # in the heading of all that no area has


@dataclass
class Area:
    """One connected piece of an operator's network."""

    name: str
    operator: str
    buses: list[str]
    lines: dict[str, Document] = field(default_factory=dict)
    flows_mw: dict[str, float] = field(default_factory=dict)  # on its lines, in the model
    halves: list[Half] = field(default_factory=list)
    tie_bus: dict[str, str] = field(default_factory=dict)
    generators: list[Generator] = field(default_factory=list)
    loads: list[Load] = field(default_factory=list)

    def add_half(self, bus: str, rating: Rating, **fields: object) -> None:
        limits = {"limit_mw": rating.limit_mw, "emergency_limit_mw": rating.emergency_mw}
        self.halves.append(half := Half.model_validate({"area": self.name} | limits | fields))
        if half.in_service or half.tie not in self.tie_bus:
            self.tie_bus[half.tie] = bus


def operators(model: GridModel, by: str | None, file: str) -> dict[str, str]:
    """By bus. One without a label, as a transformer's star point is, takes its neighbour's."""
    if by and not model.labels[by]:
        raise InputError(file, "", f"gives no bus its {by}, so --by {by} cannot be used")
    # The finer division, and of equals the countries, whose names every neighbour knows.
    by = by or max(("country", "area"), key=lambda by: len({*model.labels[by].values()}))
    labels = {bus: safe_name(label) for bus, label in model.labels[by].items()}
    neighbours = defaultdict[str, list[str]](list)
    for branch in (branch for branch in model.branches if branch.start and branch.end):
        neighbours[branch.start].append(branch.end)
        neighbours[branch.end].append(branch.start)
    for bus in (queue := list(labels)):
        for other in (other for other in neighbours[bus] if other not in labels):
            labels[other] = labels[bus]
            queue.append(other)
    return dict.fromkeys(model.buses, UNNAMED) | labels


def cut(model: GridModel, operator: dict[str, str], remarks: Remarks) -> list[Area]:
    """The areas of the buses in `operator`. Nothing is said of the other buses."""
    branches, boundary_lines, operator = _with_junctions(model, operator)
    pieces = DisjointSet(operator)
    for branch in branches:
        if branch.in_service and operator.get(branch.start, 0) == operator.get(branch.end, 1):
            pieces.merge(branch.start, branch.end)
    borders = {line.bus for line in boundary_lines if line.in_service}
    borders |= {end.bus for link in model.links for end in link if end.in_service}
    for branch in branches:
        if branch.in_service and operator.get(branch.start) != operator.get(branch.end):
            borders |= {branch.start, branch.end}
    areas = _areas(pieces.subsets(), operator, borders, remarks)
    area = {bus: each for each in areas for bus in each.buses}

    def leave_out(what: str, name: str, *buses: str) -> None:
        if any(bus in operator for bus in buses) or {*buses} == {NO_BUS}:
            remarks[f"{what}, {LEFT_OUT}"].append(name)

    def is_reached(bus: str) -> bool:
        """In an area, or another operator's."""
        return bus in area or (bus != NO_BUS and bus not in operator)

    for branch in branches:
        start, end = area.get(branch.start), area.get(branch.end)
        if branch.start == branch.end != NO_BUS:
            leave_out("Branches with both ends at one bus", branch.name, branch.start)
        elif start and start is end:
            start.lines[branch.name] = _line(branch, remarks)
            start.flows_mw[branch.name] = branch.flow_mw
        elif (start or end) and all(map(is_reached, (branch.start, branch.end))):
            _add_tie(branch, start, end)
        else:
            leave_out("Disconnected branches", branch.name, branch.start, branch.end)
    # An open half without a place still says that its tie is out. Otherwise the neighbour's half
    # would become a fixed flow to the outside.
    owners = {operator.get(bus) for bus in model.buses}
    home = {each.name: each for each in areas if each.name == each.operator}
    for line in boundary_lines:
        owner = next(iter(owners)) if len(owners) == 1 else operator.get(line.bus)
        if own := area.get(line.bus) or home.get(owner or ""):
            own.add_half(
                line.bus if line.bus in area else own.buses[0],
                line.rating,
                tie=line.node,
                identifier=line.name,
                reactance=line.reactance,
                kv=line.kv,
                in_service=line.in_service,
                export_mw=line.export_mw,
                is_junction=line.is_junction,
            )
        else:
            leave_out("Disconnected branches", line.name, line.bus)
    for link in model.links:
        if not _add_link(link, area, remarks):
            leave_out("Disconnected HVDC links", link[0].link, link[0].bus, link[1].bus)
    for generator in model.generators:
        if generator.bus in area:
            area[generator.bus].generators.append(generator)
        else:
            leave_out("Generators without a path to an area", generator.name, generator.bus)
    for load in model.loads:
        if load.bus in area:
            area[load.bus].loads.append(load)
        else:
            leave_out("Loads without a path to an area", load.name, load.bus)
    return areas


def _with_junctions(
    model: GridModel, operator: dict[str, str]
) -> tuple[list[Branch], list[BoundaryLine], dict[str, str]]:
    """A boundary node with several closed lines of one operator is that operator's bus, and its
    half of the tie begins there."""
    at_node = defaultdict[tuple[str, str], list[BoundaryLine]](list)
    for line in model.boundary_lines:
        at_node[line.node, operator.get(line.bus, line.name)].append(line)
    branches, left, operator = list(model.branches), [], dict(operator)
    for (node, owner), lines in at_node.items():
        if len(closed := [line for line in lines if line.in_service]) < 2:
            left += lines
            continue
        operator[bus := f"{node}/{owner}"] = owner
        low, *_, high = sorted(line.kv for line in closed)
        for line in lines:
            reactance = line.reactance * line.kv**2 / (low * high)
            state = line.rating, line.in_service, line.export_mw
            branches.append(Branch(line.name, line.bus, bus, reactance, 0, *state))
        rating = Rating(
            *(min(sum(mw), NO_LIMIT_MW) for mw in zip(*(c.rating for c in closed), strict=True))
        )
        export_mw = sum(line.export_mw for line in closed)
        left.append(BoundaryLine(bus, bus, node, 0, high, rating, True, export_mw, True))
    return branches, left, operator


def _areas(
    pieces: Iterable[set[str]], operator: dict[str, str], borders: set[str], remarks: Remarks
) -> list[Area]:
    """An operator's largest piece has its name. Any other with a tie is an area too."""
    areas: dict[str, Area] = {}
    for buses in sorted(map(sorted, pieces), key=lambda buses: (-len(buses), buses[0])):
        name = label = operator[buses[0]]
        if label in areas and borders.isdisjoint(buses):
            remarks["Buses on islands, left out"] += buses
            continue
        if label in areas:
            name = f"{label}-{safe_name(buses[0])}"
            name += f"-{len(areas)}" * (name in areas)
            heading = "Areas that only ties join to the rest of their operator's network"
            remarks[heading].append(name)
        areas[name] = Area(name, label, buses)
    return list(areas.values())


def _line(branch: Branch, remarks: Remarks) -> Document:
    line = {"from": branch.start, "to": branch.end}
    line |= electrical(branch.name, branch.reactance, branch.shift_degrees, remarks)
    rating = branch.rating
    if branch.reverse_limit_mw is not None:
        remarks["Links inside an area, whose smaller limit holds both ways"].append(branch.name)
        rating = Rating(*[min(rating.limit_mw, branch.reverse_limit_mw)] * 2)
    line |= limits(branch.name, rating, remarks)
    return line if branch.in_service else line | {"in_service": 0}


def _add_tie(branch: Branch, start: Area | None, end: Area | None) -> None:
    for area, bus, sign in ((start, branch.start, 1), (end, branch.end, -1)):
        rating, reverse_mw = branch.rating, branch.reverse_limit_mw
        if sign < 0 and reverse_mw is not None:
            rating, reverse_mw = rating._replace(limit_mw=reverse_mw), rating.limit_mw
        if area:
            area.add_half(
                bus,
                rating,
                reverse_limit_mw=reverse_mw,
                tie=branch.name,
                identifier=branch.name,
                reactance=branch.reactance / 2,
                shift_degrees=sign * branch.shift_degrees / 2,
                in_service=branch.in_service,
                export_mw=sign * branch.flow_mw,
            )


def _add_link(link: tuple[Converter, Converter], area: dict[str, Area], remarks: Remarks) -> bool:
    """An area's network has no controllable branch, so a link inside one keeps its set point."""
    ends = [end for end in link if end.bus in area]
    if is_inside := len(ends) == 2 and area[link[0].bus] is area[link[1].bus]:
        remarks["HVDC links inside an area, held at their set points"].append(link[0].link)
    for end in ends:
        identifier = f"{end.link}/{end.side}"
        area[end.bus].add_half(
            end.bus,
            Rating(end.limit_mw, end.limit_mw),
            tie=identifier if is_inside else end.link,
            identifier=identifier,
            kind="hvdc",
            loss_factor=end.loss_factor,
            in_service=end.in_service,
            export_mw=end.export_mw,
        )
    return bool(ends)
