"""A version or a what-if, as one area has it."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cached_property
from typing import Self

import numpy as np
from pydantic_core import from_json

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.joint_multipliers import noted_multipliers
from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats
from tieline.common.stated_prices import stated_prices
from tieline.study import AreaFile, InputError, OwnFile, parse_area
from tieline.v1.border_pb2 import Flow, Tie
from tieline.v1.explanation_pb2 import OwnVersion


@dataclass(frozen=True)
class Border:
    """One of the area's ties. Its flow and end prices are the published ones."""

    tie: Tie
    sign: int  # 1 if a positive flow is the area's export, and otherwise -1
    flow_mw: Floats
    from_per_mwh: Floats  # the end prices, or NaN where they are not known
    to_per_mwh: Floats
    # The marginal costs of the area's plan. They are its end prices, unless it planned again while
    # it was absent. No neighbour knows them then, so no sum of money may rest on them.
    marginal_per_mwh: Floats

    @classmethod
    def of(cls, area: str, tie: Tie, flow: Flow) -> Self:
        ends, unknown = flow.prices, [np.nan] * len(flow.mw)
        at_from, at_to = ends.from_per_mwh or unknown, ends.to_per_mwh or unknown
        sign, own = (1, at_from) if tie.from_area == area else (-1, at_to)
        return cls(tie, sign, *map(np.array, (flow.mw, at_from, at_to, own)))

    @property
    def neighbour(self) -> str:
        return self.tie.to_area if self.sign > 0 else self.tie.from_area

    @property
    def export_mw(self) -> Floats:
        return self.sign * self.flow_mw

    @property
    def draw(self) -> Floats:
        """What one MW of export takes from the area's bus, with this end's half of the loss."""
        return 1 + np.sign(self.export_mw) * self.tie.loss_factor / 2

    @property
    def own_per_mwh(self) -> Floats:
        return self.from_per_mwh if self.sign > 0 else self.to_per_mwh

    @property
    def neighbours_per_mwh(self) -> Floats:
        return self.to_per_mwh if self.sign > 0 else self.from_per_mwh

    def limits_mw(self, period: int) -> tuple[float, float]:
        """The most that the area may import, and export."""
        reverse, forward = self.tie.reverse_limit_mw[period], self.tie.limit_mw[period]
        return (reverse, forward) if self.sign > 0 else (forward, reverse)


class Published:
    """Reads each part when it is first needed."""

    def __init__(self, message: OwnVersion, only_solver: str | None = None) -> None:
        self._message, self._only_solver = message, only_solver
        self.version = message.schedule.version or None  # None for a what-if
        self.brief = message.plan.inputs.brief
        self.has_inputs = message.plan.HasField("inputs")
        minutes = self.brief.period_ms / 60_000 or message.schedule.period_minutes or 60
        self.period_length = timedelta(minutes=minutes)
        self.period_hours = self.period_length / timedelta(hours=1)

    @cached_property
    def inputs(self) -> AreaInputs:
        if not self.has_inputs:
            raise InputError("", f"version {self.version}", "its files are no longer kept")
        return AreaInputs.from_message(
            self._message.plan.inputs, self._only_solver, stored=True, plan=self.plan
        )

    @property
    def area(self) -> str:
        return self._message.plan.inputs.area

    @property
    def file(self) -> AreaFile | OwnFile:
        """As it was loaded, with the scenario's patch."""
        held = self._message.plan.inputs
        return parse_area(
            held.area, held.brief, held.area_json, held.patch_json, self._only_solver, stored=True
        )

    def has_the_files_of(self, other: "Published") -> bool:
        own, theirs = (each._message.plan.inputs for each in (self, other))
        return own.area_json == theirs.area_json and own.patch_json == theirs.patch_json

    @cached_property
    def periods(self) -> int:
        lengths = (len(flow.mw) for flow in self._message.schedule.flows)
        return self.brief.periods or max(lengths, default=0)

    @cached_property
    def plan(self) -> Plan:
        held = self._message.plan
        area = held.inputs.area or from_json(held.json)["area"]
        return Plan.from_json(area, self.periods, held.json)

    @cached_property
    def borders(self) -> Mapping[str, Border]:
        borders, first = self.borders_at(self.inputs.brief.ties), self.brief.from_period
        for name, per_mwh in stated_prices(self._message.plan.json).items():
            borders[name].marginal_per_mwh[first:] = np.array(per_mwh[first:], float)
        return borders

    def borders_at(self, ties: Iterable[Tie]) -> dict[str, Border]:
        """With the published prices alone."""
        flows = {flow.tie: flow for flow in self._message.schedule.flows}
        return {tie.name: Border.of(self.area, tie, flows[tie.name]) for tie in ties}

    @cached_property
    def joint_multipliers(self) -> Floats | None:
        """Only an area that loops pass through has them."""
        return noted_multipliers(self._message.plan.json, self.brief)

    def start_of(self, period: int) -> datetime | None:
        return self.plan.start and self.plan.start + period * self.period_length

    def same_period(self, other: "Published", period: int) -> int | None:
        """Its own number for a period of the other, if it covers that time."""
        if self.periods and (start := other.start_of(period)) and self.plan.start:
            period = (start - self.plan.start) // self.period_length
        return period if 0 <= period < self.periods else None
