"""Joining the first periods of one plan to the later ones of another."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import TypeVar

import numpy as np

from tieline.area.model.plan import Plan, StorePlan, UnitPlan
from tieline.area.model.rolling import Row

_Part = TypeVar("_Part")


def spliced(plan: Plan, later: Plan, periods: int, start: int, lead: int = 0) -> Plan:
    """The plan before period `start`, and then one whose horizon begins `lead` periods later.

    A plan for a later horizon brings its new equipment along. One for the same is a mere hint.
    """
    zeros = np.zeros(periods)

    def row(kept: Row, then: Row) -> Row:
        return np.concatenate([kept[:start], then[start - lead : periods - lead]])

    def unit(kept: UnitPlan, then: UnitPlan) -> UnitPlan:
        powers_mw = row(kept.output_mw, then.output_mw), row(kept.reserve_mw, then.reserve_mw)
        return UnitPlan(row(kept.on, then.on), *powers_mw)

    def store(kept: StorePlan, then: StorePlan) -> StorePlan:
        return StorePlan._make(map(row, kept, then))

    def each(
        join: Callable[[_Part, _Part], _Part],
        idle: _Part,
        kept: Mapping[str, _Part],
        then: Mapping[str, _Part],
    ) -> dict[str, _Part]:
        if lead:
            return {n: join(kept.get(n, idle), then.get(n, idle)) for n in {**kept, **then}}
        return {name: join(part, then.get(name, part)) for name, part in kept.items()}

    return replace(
        plan,
        flows_mw=each(row, zeros, plan.flows_mw, later.flows_mw),
        thermal=each(unit, UnitPlan.off(periods), plan.thermal, later.thermal),
        renewable_mw=each(row, zeros, plan.renewable_mw, later.renewable_mw),
        series=each(row, zeros, plan.series, later.series),
        shedding=plan.shedding if later.shedding is None else later.shedding,
        shortage_mw=each(row, zeros, plan.shortage_mw, later.shortage_mw),
        storage=each(store, StorePlan(zeros, zeros, zeros, zeros), plan.storage, later.storage),
    )
