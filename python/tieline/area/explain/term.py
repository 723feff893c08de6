"""The periods for which one version was the last word, and what a plan costs in them."""

import math
from collections.abc import Sequence
from copy import deepcopy
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from typing import Self

import numpy as np

from tieline.area.explain.published import Border, Published
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.area.validator.cost import period_costs
from tieline.common.arrays import Floats
from tieline.study import AreaFile, OwnFile
from tieline.study.events import Events
from tieline.study.outages import Outage
from tieline.study.placing import place
from tieline.study.times import hours, start_of
from tieline.v1.border_pb2 import Brief


@dataclass(frozen=True)
class Term:
    """A version's time in force."""

    published: Published
    periods: range  # of its horizon
    file: AreaFile | OwnFile  # on that horizon, unless only its own solver can place it

    @classmethod
    def of(cls, published: Published, periods: range, shortage_per_mwh: float | None) -> Self:
        """A value of shortage takes the place of the file's price for shedding, if it has one."""
        file, brief = published.file.with_events(Events()), published.brief
        if isinstance(file, AreaFile):
            file = place(published.area, file, brief)
            outages = {
                name: [Outage.model_construct(since=each.since, until=each.until) for each in own]
                for name, own in file.outages.items()
            }
            changes: dict[str, object] = {"start": start_of(brief), "outages": outages}
            if shortage_per_mwh is not None and file.shedding_price is not None:
                changes["shedding_price"] = shortage_per_mwh * hours(brief)
            file = file.model_copy(update=changes)
        return cls(published, periods, file)

    def time_of(self, period: int) -> datetime:
        start = self.published.start_of(period)
        assert start
        return start

    @cached_property
    def brief(self) -> Brief:
        return from_period(self.published.brief, self.periods.start)

    @cached_property
    def borders(self) -> Sequence[Border]:
        return [*self.published.borders_at(self.brief.ties).values()]

    @cached_property
    def inputs(self) -> AreaInputs:
        return self.as_it_began(self.file, self.brief)

    def as_it_began(self, file: AreaFile | OwnFile, brief: Brief) -> AreaInputs:
        """With the state in which the version's plan has the area as the term begins."""
        area, plan = self.published.area, self.published.plan
        return AreaInputs.over_horizon(area, file, brief, plan, stored=True, made=plan)

    def has_the_model_of(self, other: "Term") -> bool:
        """For files that only their own solver can read."""
        files = (term.file for term in (self, other))
        models = [file.document for file in files if isinstance(file, OwnFile)]
        return len(models) == 2 and models[0] == models[1]


def from_period(brief: Brief, period: int) -> Brief:
    if period != brief.from_period:
        brief = deepcopy(brief)
        brief.from_period = period
        brief.ClearField("starting_flows")
        brief.ClearField("outside")  # It has a case for each open period, and no cost rests on it.
    return brief


def costs_between(inputs: AreaInputs, plan: Plan, cuts: Sequence[int]) -> Floats:
    """From each of some open periods to the next. It is NaN if the plan cannot be priced here."""
    if not inputs.own:
        return np.add.reduceat(period_costs(inputs, plan)[: cuts[-1]], cuts[:-1])

    def cost_from(period: int) -> float:
        """An own solver tells no more than that."""
        if period == inputs.brief.periods:
            return 0.0
        later = inputs
        if period > inputs.brief.from_period:
            brief = from_period(inputs.brief, period)
            later = AreaInputs.over_horizon(inputs.name, inputs.content, brief, plan, stored=True)
        cost = validate(later, plan).paid_cost
        return math.nan if cost is None else cost

    return -np.diff([*map(cost_from, cuts)])
