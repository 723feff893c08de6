"""Branches that an outage has taken out of their area, although the model still has them.

An open branch may have a dead end, and the lines behind it may become another area. A tie then
stays in the study, open. A line's edits follow it, or wait in the import's record.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from tieline.generate.grid_model.areas import Area
from tieline.generate.grid_model.borders import Border
from tieline.generate.grid_model.model import Document, GridModel, Remarks, safe_name
from tieline.generate.grid_model.outages import DROPPED, WAITING
from tieline.generate.grid_model.refresh import EDITED, Descent

ASIDE = "x-lines_aside"  # in a record: each line that is in no area, as an `_Entries`
_LINES = "network", "lines"


class _Entries(NamedTuple):
    last: Document
    edited: Document


def keep_open_ties(
    areas: list[Area],
    earlier: Border,
    borders: Iterable[Border],
    model: GridModel,
    operator: Mapping[str, str],
) -> None:
    """Give an operator's areas its halves of the study's ties that are open, and have no place.

    Otherwise the neighbour's half would become a fixed flow to the outside.
    """
    own = areas[0].operator
    branches = {
        branch.name
        for branch in model.branches
        if own in map(operator.get, (branch.start, branch.end))
        or own in map(safe_name, model.dead_end_labels.get(branch.name, ()))
    }
    # Both halves of a plain branch have its name, so an operator that joins has the neighbour's.
    branches -= {half.tie for half in earlier.halves}
    halves = earlier.halves + [h for b in borders for h in b.halves if h.tie in branches]
    reactances: dict[str, float | None] = {
        **{branch.name: branch.reactance / 2 for branch in model.branches if not branch.in_service},
        **{line.name: line.reactance for line in model.boundary_lines if not line.in_service},
        **{f"{e.link}/{e.side}": None for link in model.links for e in link if not e.in_service},
    }
    placed = {line for area in areas for line in area.lines}
    placed |= {name for a in areas for half in a.halves for name in (half.tie, half.identifier)}
    for half in (half for half in halves if half.identifier in reactances):
        # With both halves, it only joined two pieces of one operator's network.
        is_inner = any(other.tie == half.tie and other.area != half.area for other in halves)
        if not is_inner and placed.isdisjoint((half.tie, half.identifier)):
            area = next((area for area in areas if area.name == half.area), areas[0])
            state = {"area": area.name, "in_service": False, "export_mw": 0}
            state["reactance"] = reactances[half.identifier]
            area.halves.append(half.model_copy(update=state))
            area.tie_bus[half.tie] = area.buses[0]


def move_lines(
    files: Mapping[str, Descent],
    earlier: Iterable[str],
    areas: list[Area],
    model: GridModel,
    remarks: Remarks,
) -> Document:
    """Put each line of the `earlier` areas into the descent of the area that has it now.

    Returns what a record must gain, for those that are in none.
    """
    homes = {line: area.name for area in areas for line in area.lines}
    known = {branch.name for branch in model.branches} | {b.name for b in model.boundary_lines}
    moved: dict[str, _Entries] = {}
    for area in earlier:
        file = files[area]
        moved |= {name: _Entries(*pair) for name, pair in file.last.get(ASIDE, {}).items()}
        last, edited = (each.get("network", {}).get("lines", {}) for each in file[:2])
        for name in (name for name in last if name in edited and homes.get(name) != area):
            # A series is tied to its file's periods.
            lists = [field for field, value in edited[name].items() if isinstance(value, list)]
            series = lists + [path[-1] for path in file.tables if path[:3] == (*_LINES, name)]
            if name in known:
                remarks[DROPPED] += [f"{area}: network.lines.{name}.{field}" for field in series]
            own = {field: value for field, value in edited[name].items() if field not in lists}
            # Its next file will be of another descent, so its edits are marked now.
            marks = {f: EDITED for f in own if file.is_known and own[f] != last[name].get(f)}
            own |= {field: last[name][field] for field in lists if field in last[name]}
            moved[name] = _Entries(last[name] | marks, own)
    for name in (name for name in moved if name in homes):
        file = files[homes[name]]
        for document, entry in zip(file[:2], moved[name], strict=True):
            document.setdefault("network", {}).setdefault("lines", {})[name] = entry
        for path in [path for path in file.tables if path[:3] == (*_LINES, name)]:
            del file.tables[path]  # It is from an earlier time in that area.
    aside = {name: pair for name, pair in moved.items() if name in known and name not in homes}
    waiting = (name for name, pair in aside.items() if pair.last != pair.edited)
    remarks[WAITING] += [f"{areas[0].name}: network.lines.{name}" for name in waiting]
    return {ASIDE: aside} if aside else {}
