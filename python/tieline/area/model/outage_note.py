"""A plan's note of the outages under which it was made, since no study's folder has them."""

from typing import Any

from pydantic import Field
from pydantic_core import from_json, to_json

from tieline.client.unit_outages import RECORDED, STATED, listed
from tieline.study.documents import Source
from tieline.study.events import without_events
from tieline.study.fields import LARGEST_NUMBER, Count, Model, Number
from tieline.study.measurements import takes_measurements
from tieline.v1.border_pb2 import Brief

NOTE = "x-outages"
_ANY_STEP_MW = LARGEST_NUMBER / 2


class ClosedTie(Model):
    periods: list[Count]
    ramp_mw: list[Number]  # as the run had them, which lets a tie trip


class OutageNote(Model):
    recorded_outages: dict[str, Any] = Field(default_factory=dict)  # as in the area's file
    ties: dict[str, ClosedTie] = Field(default_factory=dict)


def note_of(area_json: bytes, patch_json: bytes, brief: Brief) -> OutageNote:
    recorded, ties = {}, {}
    if b'outages"' in area_json:  # A file has megabytes.
        file = Source("", area_json).decode()
        recorded = _dated_by_gateway(file) if takes_measurements(file) else {}
    if b'"counted_from"' in patch_json:  # Nor has the study's own patch the gateway's dates.
        for unit, own in (Source("", patch_json).decode().get(STATED) or {}).items():
            for each in own if isinstance(own, list) else [own or {}]:
                if each.get("counted_from") and "from" in each and not each.get("until"):
                    recorded.setdefault(unit, []).append(each)
    # The limits of a frozen tie are just its flows, so the gateway adds its own.
    free = (tie for tie in brief.ties if {tie.from_area, tie.to_area}.isdisjoint(brief.held))
    for tie in *free, *brief.rated_ties:
        limits_mw = zip(tie.limit_mw, tie.reverse_limit_mw, strict=True)
        if periods := [t for t, both in enumerate(limits_mw) if not any(both)]:
            # A run lifts only its open periods' ramps, but the kept ones may have a trip too.
            kept = {*periods, *(t + 1 for t in periods)} & {*range(brief.from_period)}
            ramp_mw = [_ANY_STEP_MW if t in kept else mw for t, mw in enumerate(tie.ramp_mw)]
            ties[tie.name] = ClosedTie.model_construct(periods=periods, ramp_mw=ramp_mw)
    return OutageNote.model_construct(recorded_outages=recorded, ties=ties)


def _dated_by_gateway(file: dict[str, Any]) -> dict[str, Any]:
    """The recorded outages, and each stated one that the study's own file may have no date for."""
    file = without_events(file, {})
    noted = listed(file, RECORDED)
    for unit, own in listed(file, STATED).items():
        if with_dates := [each for each in own if each.get("counted_from") or each.get("x-daily")]:
            noted.setdefault(unit, []).extend(with_dates)
    return noted


def with_note(plan_json: bytes, note: OutageNote) -> bytes:
    """Replaces any that the plan has from an earlier run."""
    if to_json(NOTE) + b":" in plan_json:
        plan_json = to_json({k: part for k, part in from_json(plan_json).items() if k != NOTE})
    if not (note.recorded_outages or note.ties):
        return plan_json
    return b"%b,%b:%b}" % (plan_json.rstrip().removesuffix(b"}"), to_json(NOTE), to_json(note))
