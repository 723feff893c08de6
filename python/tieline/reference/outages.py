"""A study under the outages that a result's plans have noted."""

import json
import math
from collections.abc import Mapping
from dataclasses import replace
from datetime import datetime
from typing import Any

import numpy as np
from pydantic import Field

from tieline.area.model.outage_note import NOTE, ClosedTie, OutageNote
from tieline.client.unit_outages import STATED, listed
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.study import Result, Study, parse_area
from tieline.study.documents import Source, parse, validated
from tieline.study.fields import Model
from tieline.study.grid_file import Tie
from tieline.study.outages import Outage, Outages
from tieline.study.times import MS, start_of
from tieline.v1.border_pb2 import Brief


class _Noted(Model):
    note: OutageNote = Field(default_factory=OutageNote, alias="x-outages")


class _Outages(Model):
    by_name: dict[str, Outages] = Field(alias="x-outages")


def noted_outages(result: Result) -> dict[str, OutageNote]:
    """By area."""
    return {
        area: parse(_Noted.model_validate, Source(f"dispatch/{area}.json", plan)).note
        for area, plan in result.plan_json.items()
        if NOTE.encode() in plan
    }


def under_outages(
    study: Study, notes: Mapping[str, OutageNote], from_period: int
) -> tuple[Study, list[str]]:
    """Also names what is out. The grid must be on the result's horizon."""
    areas, ties, named = dict(study.areas), dict(study.grid.ties), []
    for area in sorted(notes.keys() & areas.keys()):
        if recorded := notes[area].recorded_outages:
            document = Source(f"areas/{area}.json", study.area_json[area]).decode()
            if isinstance(stated := document.get(STATED), dict):
                document[STATED] = {unit: _undated(stated, unit, recorded) for unit in stated}
            content = json.dumps(document | {"recorded_outages": recorded}).encode()
            brief, patch = study.brief(area, from_period), study.patch_json.get(area, b"")
            areas[area] = parse_area(area, brief, content, patch, stored=True)
            start = areas[area].start
            for name, outages in sorted(_readable(recorded).items()):
                if name != FORGOTTEN and any(_touches(each, start, brief) for each in outages):
                    named.append(f"{area}/{name}")
        for name in sorted(notes[area].ties.keys() & ties.keys()):
            if closed := _closed(ties[name], notes[area].ties[name]):
                ties[name] = closed
                named.append(name)
    return replace(study, areas=areas, grid=study.grid.model_copy(update={"ties": ties})), named


def _undated(stated: dict[str, Any], unit: str, recorded: dict[str, Any]) -> list[Any]:
    """A unit's stated outages, but for those that the note has with their dates."""
    own, noted = (listed({STATED: each}, STATED).get(unit, []) for each in (stated, recorded))
    dated = [(each["from"], each.get("until")) for each in noted if each.get("counted_from")]
    return [each for each in own if each.get("until") or (each["from"], None) not in dated]


def _readable(recorded: dict[str, Any]) -> dict[str, list[Outage]]:
    return validated(_Outages.model_validate, {NOTE: recorded}, "dispatch").by_name


def _touches(outage: Outage, file_start: datetime | None, brief: Brief) -> bool:
    """Whether it may touch the horizon."""
    start, length = start_of(brief) or file_start, brief.period_ms * MS
    counted_from = outage.counted_from or file_start

    def period(moment: int | datetime) -> float:
        if isinstance(moment, datetime):
            return (moment - start) / length if start else math.inf
        return moment + ((counted_from - start) / length if start and counted_from else 0)

    if start and isinstance(outage.since, int) and not counted_from:  # It recurs every day.
        return True
    return period(outage.since) < brief.periods and (not outage.until or period(outage.until) > 0)


def _closed(tie: Tie, noted: ClosedTie) -> Tie | None:
    """None if the grid closes it already. Only a step into or out of an outage may be longer."""
    out = np.isin(np.arange(len(tie.limit_mw)), noted.periods)
    if not (tie.limit_mw[out].any() or tie.reverse_limit_mw[out].any()):
        return None
    update = {"limit_mw": tie.limit_mw * ~out, "reverse_limit_mw": tie.reverse_limit_mw * ~out}
    if tie.ramp_mw is not None and len(noted.ramp_mw) == len(out):
        update["ramp_mw"] = np.where(out | np.r_[False, out[:-1]], noted.ramp_mw, tie.ramp_mw)
    return tie.model_copy(update=update)
