"""A grid model as a DC power flow sees it, under the file's own identifiers."""

import re
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

Document = dict[str, Any]
# Under each heading, the identifiers of what was left out or changed.
Remarks = defaultdict[str, list[str]]

BASE_MVA = 100
NO_LIMIT_MW = 99_999  # for a branch without a rating, since a study needs a number
ZERO_REACTANCE = 1e-5  # stands in for 0, which a power flow cannot divide by
TOLERANCE_MW = 1  # within which a study has its model's flows
OUTSIDE = "outside"  # the area of all that is not scheduled
UNNAMED = "main"  # the area of a file that names none
NO_BUS = ""  # of equipment that is connected to nothing, and whose place the file does not show


class Rating(NamedTuple):
    limit_mw: float = NO_LIMIT_MW
    emergency_mw: float = NO_LIMIT_MW


class Branch(NamedTuple):
    """A line, a transformer or one winding of a transformer. Its flow leaves `start`."""

    name: str
    start: str
    end: str
    reactance: float
    shift_degrees: float
    rating: Rating
    in_service: bool
    flow_mw: float  # in the model's DC load flow
    reverse_limit_mw: float | None = None  # if it differs from the rating


class BoundaryLine(NamedTuple):
    """The part of a line between a bus and a boundary node, which lies in no area."""

    name: str
    bus: str
    node: str
    reactance: float  # per unit at `kv`
    kv: float
    rating: Rating
    in_service: bool
    export_mw: float
    is_junction: bool = False  # It stands for the node itself, which has become a bus.


class Converter(NamedTuple):
    """One end of an HVDC link."""

    link: str
    side: int
    bus: str
    limit_mw: float  # towards the other end
    loss_factor: float
    in_service: bool
    export_mw: float


class Generator(NamedTuple):
    name: str
    label: str  # for people
    kind: Literal["thermal", "renewable", "store"]
    bus: str
    min_mw: float | None
    max_mw: float | None
    mw: float


class Load(NamedTuple):
    name: str
    bus: str
    mw: float


@dataclass
class GridModel:
    buses: list[str] = field(default_factory=list)
    labels: dict[str, dict[str, str]] = field(default_factory=dict)  # by "area" or "country", bus
    branches: list[Branch] = field(default_factory=list)
    # By branch: the areas and countries of its ends that are at no bus.
    dead_end_labels: dict[str, set[str]] = field(default_factory=dict)
    boundary_lines: list[BoundaryLine] = field(default_factory=list)
    links: list[tuple[Converter, Converter]] = field(default_factory=list)
    generators: list[Generator] = field(default_factory=list)
    loads: list[Load] = field(default_factory=list)
    # What the DC load flow adds to each bus's injection, to balance its system.
    balancing_mw: dict[str, float] = field(default_factory=dict)
    unsolved: set[str] = field(default_factory=set)  # the buses for which it has no result
    unbalanced: set[str] = field(default_factory=set)  # those, and where units could not balance
    set_flows: set[str] = field(default_factory=set)  # the branches that it holds to no law


def safe_name(name: str) -> str:
    """As a file's name."""
    name = re.sub(r"[^\w-]+", "-", name).strip("-")[:45] or UNNAMED
    return f"{name}-area" if name == OUTSIDE else name


def area_names(names: dict[str, str]) -> dict[str, str]:
    """By identifier: the areas' names if they tell all apart as files, or else the identifiers."""
    is_legible = all(
        name.strip() and "\N{REPLACEMENT CHARACTER}" not in name for name in names.values()
    )
    is_distinct = len({safe_name(name).casefold() for name in names.values()}) == len(names)
    return names if is_legible and is_distinct else {area: area for area in names}


def electrical(name: str, reactance: float, shift_degrees: float, remarks: Remarks) -> Document:
    """The fields that a line and a tie have in common."""
    if abs(reactance) < 1e-8:
        remarks[f"Branches without reactance, given {ZERO_REACTANCE:.5f} per unit"].append(name)
        reactance = ZERO_REACTANCE
    return {"reactance": reactance} | ({"shift_degrees": shift_degrees} if shift_degrees else {})


def limits(name: str, rating: Rating, remarks: Remarks) -> Document:
    limit_mw, emergency_mw = (round(mw, 3) for mw in rating)
    if limit_mw == NO_LIMIT_MW:
        remarks[f"Branches without a rating, whose limit is {NO_LIMIT_MW:,} MW"].append(name)
    emergency = {"emergency_limit_mw": emergency_mw} if emergency_mw > limit_mw else {}
    return {"limit_mw": limit_mw} | emergency
