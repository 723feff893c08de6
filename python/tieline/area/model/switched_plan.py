"""What an area has done that changed plans when it returned from an absence.

Its gateway knows no model, so it only joins the plans' series, and notes where. Whatever
accumulates, such as a store's level, has yet to be carried across.
"""

import json

from tieline.area.model.switch import FollowsSwitches, Switch
from tieline.study import AreaFile, OwnFile
from tieline.study.documents import validated
from tieline.v1.border_pb2 import Brief

_SWITCHES = "x-switches"


def with_true_levels(plan_json: bytes, area: str, file: AreaFile | OwnFile, brief: Brief) -> bytes:
    if _SWITCHES.encode() not in plan_json:
        return plan_json
    plan = json.loads(plan_json)
    notes = plan.pop(_SWITCHES, [])
    ends = [*(note["period"] for note in notes[1:]), brief.periods]
    for note, end in zip(notes, ends, strict=False):
        periods, unfollowed = range(note["period"], end), note["unfollowed"]
        if not periods:
            continue
        if isinstance(file, AreaFile):
            for name in file.storage.keys() & unfollowed.get("storage", {}).keys():
                switch = Switch(periods, plan["storage"][name], unfollowed["storage"][name])
                switch.carry("level_mwh", 0, file.storage[name].capacity_mwh.max())
        else:
            engine = validated(lambda _: file.check(brief), {}, f"areas/{area}.json")
            if isinstance(engine, FollowsSwitches):
                engine.follow(Switch(periods, plan.get("series", {}), unfollowed.get("series", {})))
    return json.dumps(plan).encode()
