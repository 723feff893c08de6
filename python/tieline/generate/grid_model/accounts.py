"""The check that every import makes of itself: the areas have all of the model, and its flows."""

from collections import Counter
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import spsolve

from tieline.generate.grid_model.area_file import from_model
from tieline.generate.grid_model.areas import LEFT_OUT, Area
from tieline.generate.grid_model.borders import Border, joined
from tieline.generate.grid_model.model import (
    BASE_MVA,
    OUTSIDE,
    TOLERANCE_MW,
    ZERO_REACTANCE,
    Document,
    GridModel,
    Remarks,
)
from tieline.generate.grid_model.units import RENEWABLE
from tieline.study.errors import FieldError

_NEGLIGIBLE_REACTANCE = 1e-9


class _Flow(NamedTuple):
    """A line or a tie of the study, with what the model's load flow has on it."""

    name: str
    start: str
    end: str
    fields: Document
    mw: float


def check(model: GridModel, operator: dict[str, str], areas: list[Area], remarks: Remarks) -> None:
    """Raise FieldError for what the areas of the buses in `operator` have lost or gained."""
    _check_equipment(model, operator, areas, remarks)
    _check_exchanges(model, operator)
    flows, injections_mw = _as_studied(model, areas)
    if unsolved := sorted(model.unsolved & injections_mw.keys()):
        remarks["Buses without a DC load flow, at which the import is not checked"] += unsolved
    _check_flows(flows, injections_mw, model.unsolved)


def _check_equipment(
    model: GridModel, operator: dict[str, str], areas: list[Area], remarks: Remarks
) -> None:
    branches = [(b.name, {b.start, b.end}) for b in model.branches]
    branches += [(line.name, {line.bus}) for line in model.boundary_lines]
    branches += [(f"{end.link}/{end.side}", {end.bus}) for link in model.links for end in link]
    injections = [(unit.name, {unit.bus}) for unit in model.generators]
    injections += [(load.name, {load.bus}) for load in model.loads]
    known = {name for heading, names in remarks.items() if LEFT_OUT in heading for name in names}
    for area in areas:
        known |= {*area.lines, *(half.identifier for half in area.halves)}
        known |= {unit.name for unit in area.generators} | {load.name for load in area.loads}
    for equipment in branches, injections:
        own = Counter(name for name, buses in equipment if any(b in operator for b in buses))
        for name, count in own.items():
            if count > 1:
                raise FieldError("is the name of two pieces of equipment: rename one", name)
            if name not in known and name.rpartition("/")[0] not in known:
                raise FieldError("would be lost in the study", name)


def _check_exchanges(model: GridModel, operator: dict[str, str]) -> None:
    """One with an operator that is not imported is fixed at the load flow's."""
    ends = [(b.name, {b.start, b.end}) for b in model.branches if b.in_service]
    at_node: dict[str, set[str]] = {}
    for line in model.boundary_lines:
        if line.in_service and line.name not in model.set_flows:
            at_node.setdefault(line.node, set()).add(line.bus)
    for name, buses in (*ends, *at_node.items()):
        if len({bus in operator for bus in buses}) > 1 and buses & model.unbalanced:
            reason = "has no flow, which --only needs: no DC load flow balances its system"
            raise FieldError(reason, name)


def _as_studied(model: GridModel, areas: list[Area]) -> tuple[list[_Flow], dict[str, float]]:
    """What obeys Kirchhoff's laws in the study, and all else as each bus's injection."""
    unsaid, flows, injections_mw = Remarks(list), list[_Flow](), dict[str, float]()
    for area in areas:
        file = from_model(area, {}, unsaid)
        network = file["network"]
        for bus, share in network["load_share"].items():
            injections_mw[bus] = model.balancing_mw.get(bus, 0) - share * file["demand"]
        for name, unit in file[RENEWABLE].items():
            injections_mw[network["generator_bus"][name]] += unit["power_output_maximum"]
        for name, line in network["lines"].items():
            if line.get("in_service", 1):
                flows.append(_Flow(name, line["from"], line["to"], line, area.flows_mw[name]))
    is_set = model.set_flows | {line.name for line in model.boundary_lines}
    for flow in (flow for flow in flows if flow.name in is_set):
        injections_mw[flow.start] -= flow.mw
        injections_mw[flow.end] += flow.mw
    flows = [flow for flow in flows if flow.name not in is_set]

    ties = joined({a.name: Border(areas=[a.name], halves=a.halves) for a in areas}, unsaid)["ties"]
    bus = {(area.name, tie): bus for area in areas for tie, bus in area.tie_bus.items()}
    closed = {(h.area, h.tie): h for area in areas for h in area.halves if h.in_service}
    for name, tie in ties.items():
        ends = [(tie[end], name) for end in ("from", "to")]
        halves = [closed[end] for end in ends if end in closed]
        is_free = not any(half.is_junction or half.identifier in model.set_flows for half in halves)
        if tie["to"] == OUTSIDE:
            injections_mw[bus[ends[0]]] -= tie["limit_mw"]
        elif "reactance" in tie and len(halves) == 2 and is_free:
            flows.append(_Flow(name, bus[ends[0]], bus[ends[1]], tie, halves[0].export_mw))
        else:
            for half in halves:
                injections_mw[bus[half.area, name]] -= half.export_mw
    return flows, injections_mw


def _check_flows(flows: list[_Flow], injections_mw: dict[str, float], unsolved: set[str]) -> None:
    buses = {bus: k for k, bus in enumerate(b for b in injections_mw if b not in unsolved)}
    flows = [flow for flow in flows if flow.start in buses and flow.end in buses]
    ends = np.array([(buses[flow.start], buses[flow.end]) for flow in flows], int).reshape(-1, 2)
    entries = np.tile([1.0, -1.0], len(flows)), (np.arange(ends.size) // 2, ends.ravel())
    incidence = sparse.csr_array(entries, shape=(len(flows), len(buses)))
    reactances = np.array([flow.fields["reactance"] for flow in flows])
    # Parallel branches without reactance may share their flow in any way.
    is_zero = np.abs(reactances) <= ZERO_REACTANCE
    mw_per_radian = BASE_MVA / np.where(
        reactances == ZERO_REACTANCE, _NEGLIGIBLE_REACTANCE, reactances
    )
    shifts = np.radians([flow.fields.get("shift_degrees", 0) for flow in flows])
    power_mw = np.array([injections_mw[bus] for bus in buses])

    _, piece = connected_components(incidence.T @ incidence, directed=False)
    _, firsts = np.unique(piece, return_index=True)
    for first, mw in zip(firsts, np.bincount(piece, power_mw), strict=True):
        if not abs(mw) <= TOLERANCE_MW:
            reason = f"is in a network whose balance in the study would be off by {mw:.1f} MW"
            raise FieldError(reason, f"bus {[*buses][first]}")
    reduced = incidence[:, np.setdiff1d(np.arange(len(buses)), firsts)]
    if not reduced.shape[1]:
        return
    matrix = reduced.T @ sparse.diags_array(mw_per_radian) @ reduced
    known_mw = np.delete(power_mw, firsts) + reduced.T @ (mw_per_radian * shifts)
    own_mw = mw_per_radian * (reduced @ spsolve(matrix.tocsc(), known_mw) - shifts)
    errors_mw = np.where(is_zero, 0, np.abs(own_mw - [flow.mw for flow in flows]))
    if not errors_mw[worst := np.argmax(errors_mw)] <= TOLERANCE_MW:
        reason = f"would carry {own_mw[worst]:.1f} MW in the study, but has {flows[worst].mw:.1f}"
        raise FieldError(f"{reason} in the model's DC load flow", flows[worst].name)
