"""The public part of an import: each operator's halves of its ties, and the grid that they make.

An operator's own files do not depend on who else takes part. Whatever is not scheduled, such as a
half that nobody completes, is a tie with a fixed flow to the area `outside`.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Literal, Self

from tieline.generate.grid_model.model import (
    BASE_MVA,
    NO_LIMIT_MW,
    OUTSIDE,
    Document,
    Rating,
    Remarks,
    electrical,
    limits,
)
from tieline.study import InputError
from tieline.study.fields import Amount, FileName, Flag, Model, Name, Number, Positive


class Half(Model):
    """A tie from an area's bus to its middle. All that has a sign points that way."""

    tie: Name
    identifier: str
    area: FileName
    kind: Literal["ac", "hvdc"] = "ac"
    limit_mw: Amount
    emergency_limit_mw: Amount
    in_service: Flag
    export_mw: Number  # in the operator's file
    reactance: Number | None = None
    kv: Positive | None = None  # at which the reactance is per unit
    shift_degrees: Number = 0
    loss_factor: Amount = 0
    reverse_limit_mw: Amount | None = None  # of an AC half, if it differs from `limit_mw`
    is_junction: Flag = False  # Several of the area's lines meet at the middle.

    def without_reactance(self) -> Self:
        return self.model_copy(update={"reactance": None, "kv": None, "shift_degrees": 0})


class Border(Model):
    """One operator's file in `borders`."""

    areas: list[FileName]
    halves: list[Half]

    @property
    def has_reactances(self) -> bool:
        return all(half.reactance is not None for half in self.halves if half.kind == "ac")


def open_ties(borders: Mapping[str, Border]) -> list[str]:
    """Those with an area that has no half in service, unless two other areas have."""
    areas, closed = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
    for half in (half for border in borders.values() for half in border.halves):
        areas[half.tie].add(half.area)
        closed[half.tie] |= {half.area} if half.in_service else set()
    return [name for name in areas if len(closed[name]) < min(2, len(areas[name]))]


def joined(borders: Mapping[str, Border], remarks: Remarks) -> Document:
    """The fields of grid.json that these borders give, by their files' names."""
    halves = defaultdict[str, list[Half]](list)
    for half in (half for border in borders.values() for half in border.halves):
        halves[half.tie].append(half)
    ties = {}
    for name, ends in sorted(halves.items()):
        ends = sorted(ends, key=lambda half: (not half.in_service, half.area))
        if len(ends) > 2 and ends[2].in_service:
            files = (f for f, b in borders.items() if any(half.tie == name for half in b.halves))
            reason = "has more than two ends in service. If one file is outdated, delete it"
            raise InputError(" and ".join(files), name, reason)
        # An area's spare line must not take the place of its neighbour's open one.
        ends = [half for k, half in enumerate(ends) if all(h.area != half.area for h in ends[:k])]
        ends = sorted(ends[:2], key=lambda half: half.area)
        is_paired = ends[0].area != ends[-1].area
        if not is_paired and ends[0].is_junction and abs(ends[0].export_mw) < 1e-3:
            continue  # Power only passes through the node.
        ties[name] = _tie(ends[0], ends[1], remarks) if is_paired else _fixed(ends[0])
        ties[name]["x-identifiers"] = [*dict.fromkeys(half.identifier for half in ends)]
    fixed = [name for name, tie in ties.items() if tie["to"] == OUTSIDE]
    remarks[f"Ties to {OUTSIDE!r}, which are fixed at the file's flows"] += fixed
    areas = sorted(area for border in borders.values() for area in border.areas)
    return {"areas": areas + [OUTSIDE] * bool(fixed), "base_mva": BASE_MVA, "ties": ties}


def _tie(start: Half, end: Half, remarks: Remarks) -> Document:
    tie: Document = {"from": start.area, "to": end.area, "kind": start.kind}
    both = start, end
    if start.kind == "hvdc":
        tie |= {"limit_mw": start.limit_mw, "reverse_limit_mw": end.limit_mw}
        tie["loss_factor"] = round(start.loss_factor + end.loss_factor, 6)
    else:
        back = [h.limit_mw if h.reverse_limit_mw is None else h.reverse_limit_mw for h in both]
        limit_mw, reverse_mw = min(start.limit_mw, back[1]), min(back[0], end.limit_mw)
        tie |= limits(start.tie, Rating(limit_mw, min(h.emergency_limit_mw for h in both)), remarks)
        tie |= {"reverse_limit_mw": round(reverse_mw, 3)} if reverse_mw != limit_mw else {}
    if start.reactance is not None and end.reactance is not None:
        # Neighbours may call one voltage 380 kV and 400 kV.
        ratio = start.kv / end.kv if start.kv and end.kv else 1
        reactance = start.reactance * ratio + end.reactance / ratio
        tie |= electrical(start.tie, reactance, start.shift_degrees - end.shift_degrees, remarks)
    elif start.kind == "ac":
        heading = "AC ties without a reactance, whose physical flows will differ from the schedule"
        remarks[heading].append(start.tie)
    if not (start.in_service and end.in_service):
        remarks["Ties out of service, whose limits are 0"].append(start.tie)
        tie |= {field: 0 for field in tie if field.endswith("limit_mw")}
    return tie


def _fixed(half: Half) -> Document:
    mw = round(half.export_mw, 3) + 0.0 if half.in_service else 0.0
    ends = {"from": half.area, "to": OUTSIDE, "kind": half.kind}
    return ends | {"limit_mw": mw, "reverse_limit_mw": 0.0 - mw}


def outside_area(borders: Mapping[str, Border], ties: Document) -> Document:
    """It gives or takes whatever its ties are set to, at no cost."""

    def sizes_mw() -> Iterator[float]:
        for half in (half for border in borders.values() for half in border.halves):
            if half.tie in ties and ties[half.tie]["to"] == OUTSIDE:
                yield max(abs(half.export_mw), half.limit_mw * (half.limit_mw < NO_LIMIT_MW))

    range_mw = round(sum(sizes_mw()) + 1)
    balance = {"power_output_minimum": 0, "power_output_maximum": 2 * range_mw}
    units = {"thermal_generators": {}, "renewable_generators": {"balance": balance}}
    return {"demand": range_mw, "reserves": 0} | units
