"""The check of a plan that comes from an operator's own solver.

The ties and the past are checked here, and the area's own rules by the operator's `violations`.
"""

from collections.abc import Mapping
from copy import deepcopy
from typing import Protocol, runtime_checkable

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import HasLevels, Miss
from tieline.area.model.plan import Plan
from tieline.area.validator.findings import Findings
from tieline.area.validator.system import check_flows
from tieline.common.solver_interface import Dispatch
from tieline.common.time_limit import interrupted_if_hung
from tieline.external.engine import NoProgramError


@runtime_checkable
class HasConstantCost(Protocol):
    """An own solver whose `cost` leaves out what every plan pays alike."""

    def constant_cost(self) -> float: ...


def dispatch_of(inputs: AreaInputs, plan: Plan) -> Dispatch:
    """Its open periods, as the area's own solver sees them."""
    exports_mw, start = {}, inputs.brief.from_period
    for tie in inputs.brief.ties:
        flow_mw = plan.flows_mw[tie.name]
        exports_mw[tie.name] = flow_mw[start:] * (1 if tie.from_area == inputs.name else -1)
        exports_mw[tie.name] += tie.loss_factor * np.abs(flow_mw[start:]) / 2
    return Dispatch(exports_mw, {name: row[start:] for name, row in plan.series.items()})


def check_own(
    findings: Findings, inputs: AreaInputs, plan: Plan
) -> tuple[float | None, Mapping[str, Miss], float]:
    """Return the plan's cost, unless it is not a plan for this file at all, its misses, and
    the constant that comes on top."""
    solver = inputs.own_solver()
    check_flows(findings, inputs, plan)
    dispatch = dispatch_of(inputs, plan)
    try:
        for name in solver.decisions:
            faulty = ~np.isin(plan.series[name], (0, 1))
            findings.forbid("whole", [f"series/{name}"], faulty, "is neither 0 nor 1")
        with interrupted_if_hung(solver.time_limit_s):
            # Each gets copies, since `+=` in NumPy would write into the plan that is published.
            for text in solver.violations(deepcopy(dispatch)):
                findings.add("own", "", text)
            cost = float(solver.cost(deepcopy(dispatch)))
        if not np.isfinite(cost):
            findings.add("own", "", f"its cost is {cost}")
        missed = solver.missed_levels(dispatch) if isinstance(solver, HasLevels) else {}
        return cost, missed, solver.constant_cost() if isinstance(solver, HasConstantCost) else 0.0
    except NoProgramError:
        findings.add("own", "", "only its external program can check this plan")
        return None, {}, 0.0
    except KeyError as error:  # as when the file has gained a unit since the plan was made
        findings.add("missing", f"series/{error.args[0]}", "is missing")
        return None, {}, 0.0
