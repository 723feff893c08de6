"""The periods from which a plan cannot be followed, because of a measurement that lay ahead of it.

A held or absent area has no worker to ask, so its plans note them in advance.
"""

from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace

from pydantic_core import from_json, to_json

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.standing import verdict_on_old_plan
from tieline.study import AreaFile, InputError, OwnFile
from tieline.v1.border_pb2 import Brief

NOTE = "x-unfit_openings"  # internal/protocol/frozen reads it.


def with_unfit_openings(
    plan_json: bytes, inputs: AreaInputs, stated: Callable[[], AreaFile | OwnFile]
) -> bytes:
    """For a plan that is valid by `inputs`. `stated` gives its file, not yet placed in time."""
    ahead = measured_ahead(inputs)
    if not ahead and to_json(NOTE) not in plan_json:
        return plan_json
    document = from_json(plan_json)
    document.pop(NOTE, None)
    unfit: list[int] = []
    if ahead:
        periods = inputs.brief.periods
        plan, file = Plan.from_json(inputs.name, periods, plan_json), stated()
        for measured, following in zip(ahead, [*ahead[1:], periods], strict=True):
            unfit += _unfit(inputs, file, plan, range(measured, following))
    return to_json(document | {NOTE: unfit} if unfit else document)


def measured_ahead(inputs: AreaInputs) -> list[int]:
    """The periods of the measurements that only a run which opens later will count."""
    if (record := inputs.initial) is None:
        return []
    events, brief = inputs.content.events, inputs.brief
    periods = {
        placed.period
        for gauge in (*events.units.values(), *events.stores.values())
        for placed in events.placed(gauge, brief, record.day_began_after)
    }
    for tracks in (record.past.units, record.past.stores) if record.past else ():
        periods |= {each.period for old in tracks.inherited.values() for each in old.readings}
    return sorted(period for period in periods if brief.from_period < period < brief.periods)


def _unfit(inputs: AreaInputs, file: AreaFile | OwnFile, plan: Plan, openings: range) -> range:
    """Those of the openings between two measurements. A unit that has rejoined its plan keeps to
    it, so they end at the first that is fit."""
    for first in openings:
        try:
            later = AreaInputs.over_horizon(inputs.name, file, _from(inputs.brief, first), plan)
            verdict = verdict_on_old_plan(replace(later, program=inputs.program), plan)
        except InputError:  # No run could open there.
            continue
        if verdict and verdict.valid:
            return range(openings.start, first)
    return openings


def _from(brief: Brief, first: int) -> Brief:
    later = deepcopy(brief)
    later.from_period = first
    later.ClearField("starting_flows")  # The plan has them.
    if later.HasField("outside"):
        del later.outside.cases[: first - brief.from_period]
    return later
