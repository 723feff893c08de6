"""An area's own check of a plan, before it promises to follow it.

It works from the area's file and shares no code with the solvers or with `build_problem`, so a
mistake there cannot hide here.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Miss
from tieline.area.model.overhead import overhead
from tieline.area.model.plan import Plan
from tieline.area.validator.cost import plan_cost
from tieline.area.validator.findings import TOLERANCE_MW, Findings, Violation
from tieline.area.validator.own import check_own
from tieline.area.validator.shape import check_past, check_shape
from tieline.area.validator.stores import check_stores, missed_levels
from tieline.area.validator.system import check_system
from tieline.area.validator.units import check_units

__all__ = ["Verdict", "Violation", "validate"]


@dataclass(frozen=True)
class Verdict:
    """What is wrong with a plan, and what it costs."""

    violations: tuple[Violation, ...]
    cost: float | None  # of the periods from `from_period` on; None if the plan is malformed
    missed: Mapping[str, Miss] = field(default_factory=dict)  # `cost` includes their penalties
    constant: float = 0.0  # what every plan pays besides. It must not widen a relative gap.

    @property
    def paid_cost(self) -> float | None:
        """What people are shown: the cost without the penalties, which nobody pays."""
        return None if self.cost is None else self.cost - self.penalty + self.constant

    @property
    def penalty(self) -> float:
        return sum(miss.penalty for miss in self.missed.values())

    @property
    def misses_a_level(self) -> bool:
        return any(miss.mwh > TOLERANCE_MW for miss in self.missed.values())

    @property
    def valid(self) -> bool:
        return not self.violations


@overhead
def validate(inputs: AreaInputs, plan: Plan) -> Verdict:
    """Check that the past is unchanged, and that the rest obeys every rule and follows from it."""
    findings = Findings(inputs.name, inputs.brief.from_period)
    check_shape(findings, inputs, plan)
    if findings.violations:
        return Verdict(tuple(findings.violations), None)
    check_past(findings, inputs, plan)
    if inputs.own:
        cost, missed, constant = check_own(findings, inputs, plan)
        return Verdict(tuple(findings.violations), cost, missed, constant)
    check_units(findings, inputs, plan)
    check_stores(findings, inputs, plan)
    check_system(findings, inputs, plan)
    missed = missed_levels(inputs, plan)
    cost = plan_cost(inputs, plan) + sum(miss.penalty for miss in missed.values())
    return Verdict(tuple(findings.violations), cost, missed)
