"""What a run can use of the base version's plan."""

import numpy as np

from tieline.area.inputs import AreaInputs
from tieline.area.problem import AreaProblem
from tieline.area.validator import validate
from tieline.arrays import Floats

TOLERATED_MW = 0.25  # between an area's plan and the flows that are published with it


def standing_plan(inputs: AreaInputs, targets_mw: Floats) -> tuple[float, Floats] | None:
    """Return the base plan's cost today and its exports, if it is valid and meets the targets."""
    if inputs.base is None:
        return None
    verdict = validate(inputs, inputs.base)
    if verdict.violations or verdict.cost is None:
        return None
    flows, start = inputs.base.flows_mw, inputs.brief.from_period
    exports_mw = np.reshape(
        [
            flows[tie.name][start:] * (1 if tie.from_area == inputs.name else -1)
            for tie in inputs.brief.ties
        ],
        targets_mw.shape,
    )
    if (np.abs(exports_mw - targets_mw) > TOLERATED_MW).any():
        return None
    return verdict.cost, exports_mw


def base_commitment(inputs: AreaInputs, problem: AreaProblem) -> Floats:
    """[unit, open period]: 1 where the base plan has a unit on, 0 where off, and ½ if it is new."""
    on = np.full((len(problem.units), problem.periods), 0.5)
    for row, unit in zip(on, problem.units, strict=True):
        if planned := inputs.past.thermal.get(unit.name):
            row[:] = planned.on[inputs.brief.from_period :]
    return on
