"""One system's day and network, cut into the files of a study."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from tieline.common.arrays import Floats, Ints
from tieline.generate.files import Document, GeneratedStudy
from tieline.generate.public.case import Branch, Case
from tieline.generate.public.partition import NO_AREA
from tieline.study import InputError

MOST_RESERVE = 0.15  # of the range of an area's units, which may be few
MOST_FIRST_RESERVE = 0.5  # of what they can hold in the first period, when all may be off
_MUST_CHOOSE = (
    "the case's AC ties form loops. Give --reactances for flows that obey Kirchhoff's laws, or "
    "--no-reactances for scheduled exchanges, whose physical flows may overload lines"
)


@dataclass(frozen=True)
class SystemDay:
    """What happens on a network. Generators are pglib-uc's documents, by name."""

    load_shapes: dict[int, Floats]  # by area, [period]: a bus's load, over that in the case
    reserve_share: Floats  # [period]: of each area's demand
    thermal: dict[str, Document]
    renewable: dict[str, Document]
    bus: dict[str, int]  # of each generator and store
    storage: dict[str, Document] = field(default_factory=dict)
    period_minutes: int = 60


def split(
    case: Case,
    area: Ints,
    day: SystemDay,
    *,
    reactances: bool | None,
    contingencies: bool = False,
    share_equivalent: bool = False,
) -> GeneratedStudy:
    """Branches between areas become ties. An HVDC link inside one area is left out.

    `reactances` may be None only if it makes no difference to the flows.
    """
    labels = [int(label) for label in np.unique(area) if label != NO_AREA]
    ties = [
        branch
        for branch in case.branches
        if len({area[branch.start], area[branch.end]} - {NO_AREA}) == 2
    ]
    if reactances is None and _has_loop(area, ties):
        raise InputError("", "--reactances", _MUST_CHOOSE)
    reactances = bool(reactances)
    grid: Document = {
        "periods": len(day.reserve_share),
        "period_minutes": day.period_minutes,
        "areas": [_name(label) for label in labels],
        "ties": {tie.name: _tie(tie, area, reactances=reactances) for tie in ties},
        **(_base(case) if reactances else {}),
    }
    consent = {"share_market_flows": True} if reactances else {}
    if reactances and (contingencies or share_equivalent):
        consent["share_equivalent"] = True
    areas = {_name(label): _area(case, area, label, ties, day) | consent for label in labels}
    if contingencies:
        _add_contingencies(case, grid, areas)
    return GeneratedStudy(grid, areas, {}, {})


def _add_contingencies(case: Case, grid: Document, areas: dict[str, Document]) -> None:
    ratings_mw = {line.name: round(line.emergency_limit_mw, 3) for line in case.lines}
    networks = [area["network"] for area in areas.values()]
    for branches in (grid["ties"], *(network["lines"] for network in networks)):
        for name, branch in branches.items():
            if "reactance" in branch:
                branch["emergency_limit_mw"] = ratings_mw[name]
    for network in networks:
        network["contingencies"] = "all"


def _has_loop(area: Ints, ties: list[Branch]) -> bool:
    """Without a loop, the areas' net exports fix every AC tie's flow."""
    joined = DisjointSet(area.tolist())
    ends = (area[[tie.start, tie.end]].tolist() for tie in ties if tie.reactance)
    return not all(joined.merge(*areas) for areas in ends)


def _name(label: int) -> str:
    return f"area-{label}"


def _tie(tie: Branch, area: Ints, *, reactances: bool) -> Document:
    document: Document = {"from": _name(area[tie.start]), "to": _name(area[tie.end])}
    document |= {"kind": "ac" if tie.reactance else "hvdc", "limit_mw": tie.limit_mw}
    if tie.reverse_limit_mw != tie.limit_mw:
        document["reverse_limit_mw"] = tie.reverse_limit_mw
    if reactances and tie.reactance:
        document |= _electrical(tie)
    return document


def _electrical(branch: Branch) -> Document:
    shift = {"shift_degrees": branch.shift_degrees} if branch.shift_degrees else {}
    return {"reactance": branch.reactance} | shift


def _base(case: Case) -> Document:
    return {"base_mva": case.base_mva} if case.base_mva else {}


def _first_reserve_mw(unit: Document) -> float:
    top_mw = unit["power_output_maximum" if unit["unit_on_t0"] else "ramp_startup_limit"]
    return float(min(unit["ramp_up_limit"], top_mw - unit["power_output_minimum"]))


def _area(case: Case, area: Ints, number: int, ties: list[Branch], day: SystemDay) -> Document:
    is_own = area == number

    def own(generators: dict[str, Any]) -> dict[str, Any]:
        return {name: each for name, each in generators.items() if is_own[day.bus[name]]}

    def label(bus: int) -> str:
        return f"b{case.numbers[bus]}"

    thermal, renewable, buses = own(day.thermal), own(day.renewable), np.flatnonzero(is_own)
    storage, load_mw = own(day.storage), case.load_mw[buses].clip(min=0)
    shares = load_mw / load_mw.sum() if load_mw.any() else np.full(len(buses), 1 / len(buses))
    demand_mw = load_mw.sum() * day.load_shapes[number]
    range_mw = sum(u["power_output_maximum"] - u["power_output_minimum"] for u in thermal.values())
    reserves_mw = np.minimum(day.reserve_share * demand_mw, MOST_RESERVE * range_mw)
    first_mw = sum(map(_first_reserve_mw, thermal.values()))
    reserves_mw[0] = min(reserves_mw[0], MOST_FIRST_RESERVE * first_mw)
    lines = {
        b.name: {"from": label(b.start), "to": label(b.end)}
        | _electrical(b)
        | {"limit_mw": min(b.limit_mw, b.reverse_limit_mw)}
        for b in case.branches
        if b.reactance and is_own[b.start] and is_own[b.end]
    }
    return {
        "time_periods": len(demand_mw),
        "demand": demand_mw.round(3).tolist(),
        "reserves": reserves_mw.round(3).tolist(),
        "thermal_generators": thermal,
        "renewable_generators": renewable,
        **({"storage": storage} if storage else {}),
        "network": {
            "load_share": dict(zip(map(label, buses.tolist()), shares.tolist(), strict=True)),
            "lines": lines,
            **_base(case),
            "generator_bus": {name: label(day.bus[name]) for name in thermal | renewable | storage},
            "tie_bus": {t.name: label(b) for t in ties for b in (t.start, t.end) if is_own[b]},
        },
    }
