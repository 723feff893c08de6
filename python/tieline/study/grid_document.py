"""From the coordinator's messages back to grid.json and its patches."""

import pathlib
from collections.abc import Sequence
from copy import deepcopy
from datetime import UTC

from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.documents import Source
from tieline.study.errors import InputError
from tieline.study.fields import LARGEST_NUMBER
from tieline.study.shared_limit import KINDS
from tieline.study.times import time_text
from tieline.study.usual_values import NOTE, STAMP, Document, Note, Path, notes_on, unset_periods
from tieline.v1.border_pb2 import Tie
from tieline.v1.coordinator_pb2 import Grid, GridPatch, Limit, LimitPatch, TieSeries

# Names the area whose operator fetched a grid.json. No coordinator may load such a file.
SEEN_BY = "x-partial_view_of"

_KEYS = {"from_area": "from", "to_area": "to"}
_DEFAULTS = {"kind": "ac", "loss_factor": 0}


def grid_document(grid: Grid) -> Document:
    """The ties' recorded outages are no part of it."""
    document: Document = {"periods": grid.periods, "period_minutes": _plain(grid.period_minutes)}
    if grid.HasField("start"):
        document["start"] = time_text(grid.start.ToDatetime(UTC))
    if grid.gate_closure_minutes:
        document["gate_closure_minutes"] = _plain(grid.gate_closure_minutes)
    if base_mva := max((tie.base_mva for tie in grid.ties), default=0):
        document["base_mva"] = _plain(base_mva)
    document |= {"areas": [*grid.areas], "ties": {}}
    order, listed = {n: k for k, n in enumerate(grid.stated_reverse_limits)}, _listed(grid)
    for tie in sorted(grid.ties, key=lambda tie: order.get(tie.name, len(order))):
        fields = _tie(tie, listed)
        if tie.name not in order and tie.limit_mw == tie.reverse_limit_mw:
            del fields["reverse_limit_mw"]
        document["ties"][tie.name] = {
            _KEYS.get(field, field): value
            for field, value in fields.items()
            if value not in (None, _DEFAULTS.get(field))
        }
    if grid.limits:
        document["limits"] = {limit.name: _limit(limit) for limit in grid.limits}
    if grid.import_stamp:
        document[STAMP] = f"{grid.import_stamp:016x}"
    notes = dict[Path, Note]()
    for each in (each for each in grid.listed_series if each.HasField("usual")):
        if series := document["ties"].get(each.tie, {}).get(each.field):
            unset = unset_periods(each.unset_periods, series, each.usual)
            notes["ties", each.tie, each.field] = Note(_plain(each.usual), unset, each.implied)
    return document | ({NOTE: notes_on(document, notes)} if notes else {})


def is_implied(field: str, value: object) -> bool:
    """Whether a tie means the same without this field."""
    return field.startswith(COMMENT_PREFIX) or _DEFAULTS.get(field) == value


def with_notes_of(own: Document, grid: Document) -> Document:
    """The coordinator keeps none of a user's notes, so a grid from it takes those of `own`."""

    def notes(part: object) -> Document:
        fields = part if isinstance(part, dict) else {}
        return {k: v for k, v in fields.items() if k.startswith(COMMENT_PREFIX)}

    grid = grid | {
        key: note for key, note in notes(own).items() if key not in (NOTE, STAMP, SEEN_BY)
    }
    for kind in ("ties", "limits"):
        if kind in grid and isinstance(parts := own.get(kind), dict):
            grid[kind] = {name: part | notes(parts.get(name)) for name, part in grid[kind].items()}
    return grid


def as_seen_by(area: str, grid: Grid) -> Document:
    """As the coordinator shows it to an operator: without other ties' ramps and initial flows."""
    seen = deepcopy(grid)
    for tie in (tie for tie in seen.ties if area not in (tie.from_area, tie.to_area)):
        tie.ClearField("ramp_mw")
        tie.ClearField("flow_t0_mw")
    return {SEEN_BY: area} | grid_document(seen)


def check_whole(file: pathlib.Path) -> None:
    """Raise InputError for a grid.json that lacks what an operator is not shown."""
    if area := Source.read(file).decode().get(SEEN_BY):
        reason = (
            f"this is only what the operator of {area} may see of the grid, without other ties' "
            "ramps. Fetch the whole with a dispatcher's `tieline files`"
        )
        raise InputError(str(file), SEEN_BY, reason)


def patch_document(patch: GridPatch) -> Document:
    document: Document = {}
    if patch.HasField("start"):
        document["start"] = time_text(patch.start.ToDatetime(UTC))
    listed = _listed(patch)
    for change in patch.ties:
        values = _tie(change.tie, listed)
        fields = {_KEYS.get(f, f): values[f] for f in change.fields if f in values}
        if "base_mva" in change.fields:
            document["base_mva"] = _plain(change.tie.base_mva) or None
        document.setdefault("ties", {})[change.tie.name] = None if change.remove else fields
    if patch.limits or patch.remove_limits:
        limits = {change.limit.name: _limit_patch(change) for change in patch.limits}
        document["limits"] = None if patch.remove_limits else limits
    return document


def _listed(message: Grid | GridPatch) -> set[tuple[str, str]]:
    series: Sequence[TieSeries] = message.listed_series
    return {(each.tie, each.field) for each in series}


def _tie(tie: Tie, listed: set[tuple[str, str]]) -> Document:
    """Every field, with None for one that is unset."""
    fields: Document = {"from_area": tie.from_area, "to_area": tie.to_area}
    fields["kind"] = {Tie.KIND_AC: "ac", Tie.KIND_HVDC: "hvdc"}.get(tie.kind)
    for field in "limit_mw", "reverse_limit_mw", "ramp_mw", "emergency_limit_mw", "shift_degrees":
        fields[field] = _series(getattr(tie, field), is_listed=(tie.name, field) in listed)
    return fields | {
        "flow_t0_mw": _plain(tie.flow_t0_mw) if tie.HasField("flow_t0_mw") else None,
        "reactance": tie.reactance if tie.HasField("reactance") else None,
        "loss_factor": _plain(tie.loss_factor),
    }


def _limit(limit: Limit) -> Document:
    def series(numbers: Sequence[float]) -> object:
        return _series(numbers, is_listed=len(numbers) > 1)

    fields: Document = {"limit_mw": series(limit.limit_mw)} if limit.limit_mw else {}
    for kind in (kind for kind in KINDS if getattr(limit, kind)):
        fields[kind] = {weight.name: series(weight.series) for weight in getattr(limit, kind)}
    return fields


def _limit_patch(change: LimitPatch) -> Document | None:
    removed = {kind: None for kind in KINDS if getattr(change, f"remove_{kind}")}
    return None if change.remove else _limit(change.limit) | removed


def _series(numbers: Sequence[float], *, is_listed: bool) -> object:
    if is_listed or len({*numbers}) > 1:
        return [*map(_plain, numbers)] or None
    return _plain(numbers[0]) if numbers else None


def _plain(number: float) -> float:
    """A version's limit is infinite where it did not hold, which a file cannot say."""
    number = min(number, LARGEST_NUMBER)
    return int(number) if number == int(number) else number
