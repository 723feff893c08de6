"""The periods for which one version was the last word, and what a plan costs in them."""

import math
from collections.abc import Sequence
from copy import deepcopy
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property

import numpy as np

from tieline.area.explain.published import Border, Published
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Initial, Plan
from tieline.area.validator import validate
from tieline.area.validator.cost import period_costs
from tieline.common.arrays import Floats
from tieline.study import AreaFile, OwnFile
from tieline.study.times import hours
from tieline.v1.border_pb2 import Brief, Tie


@dataclass(frozen=True)
class Term:
    """A version's time in force."""

    published: Published
    periods: range  # of its horizon
    rated_ties: Sequence[Tie]  # The area's, as in the grid. A brief has a held tie at its flow.

    def time_of(self, period: int) -> datetime:
        start = self.published.start_of(period)
        assert start
        return start

    def leads_to(self, term: "Term") -> bool:
        """Without a gap, and in the same format."""
        one, other = (f.solver if isinstance(f, OwnFile) else None for f in (self.file, term.file))
        return one == other and self.time_of(self.periods.stop) == term.time_of(term.periods.start)

    @cached_property
    def file(self) -> AreaFile | OwnFile:
        return self.published.file

    @cached_property
    def stores(self) -> dict[str, str]:
        """The name that each has in plans."""
        if isinstance(self.file, OwnFile):
            return self.file.level_series()
        return {name: name for name in self.file.storage}

    @cached_property
    def units(self) -> list[str]:
        """With a network's links."""
        if isinstance(file := self.file, OwnFile):
            return [*file.document.get("links", ()), *file.document.get("generators", ())]
        return [*file.thermal_generators]

    @cached_property
    def brief(self) -> Brief:
        return from_period(self.published.brief, self.periods.start)

    @cached_property
    def borders(self) -> Sequence[Border]:
        return [*self.published.borders_at(self.brief.ties).values()]

    @cached_property
    def inputs(self) -> AreaInputs:
        return self.as_it_began(self.brief)

    @property
    def record(self) -> Initial:
        assert self.inputs.initial
        return self.inputs.initial

    def as_it_began(self, brief: Brief) -> AreaInputs:
        """With the state in which the version's plan has the area as the term begins."""
        area, plan = self.published.area, self.published.plan
        record, first = plan.initial, brief.from_period
        # An own solver's first plan has nothing in its kept periods, and began as its file says.
        is_first = record and not record.carried and any(stop == first for _, stop in record.gaps)
        base = None if is_first and isinstance(self.file, OwnFile) else plan
        return AreaInputs.over_horizon(area, self.file, brief, base, stored=True, made=plan)


def from_period(brief: Brief, period: int) -> Brief:
    if period != brief.from_period:
        brief = deepcopy(brief)
        brief.from_period = period
        brief.ClearField("starting_flows")
        brief.ClearField("outside")  # It has a case for each open period, and no cost rests on it.
    return brief


def costs_between(
    inputs: AreaInputs, plan: Plan, cuts: Sequence[int], shortage_per_mwh: float | None
) -> Floats:
    """From each of some open periods to the next. It is NaN if the plan cannot be priced here.

    A value of shortage takes the place of the file's price for shedding, if it has one.
    """
    if not inputs.own:
        if shortage_per_mwh is not None and inputs.file.shedding_price is not None:
            price = {"shedding_price": shortage_per_mwh * hours(inputs.brief)}
            inputs = replace(inputs, content=inputs.file.model_copy(update=price))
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
