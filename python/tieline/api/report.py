"""An area's own view of a schedule: its plan, its cost, and its gain against going alone.

It is worked out in the reader's process, from what the area's own gateway holds and from the
prices on the area's own ties. No run waits for it, and none of it leaves the area.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING

import numpy as np

from tieline.api.exports.tables import plan_csv
from tieline.api.schedule import Schedule
from tieline.area.alone import Alone, go_alone
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.area.validator.cost import shortage_cost
from tieline.study import AreaFile, parse_area
from tieline.v1.gateway_pb2 import GetPlanResponse

if TYPE_CHECKING:
    from pandas import DataFrame


@dataclass(frozen=True)
class Trade:
    """What crosses one tie, and what that earns at the tie's border prices."""

    tie: str
    neighbour: str
    exported_mwh: float
    imported_mwh: float
    income: float  # negative for a net payment


class Report:
    """Money and energy count from the run's `from_period` on: the past was not open to it."""

    def __init__(self, schedule: Schedule, held: GetPlanResponse) -> None:
        self._inputs = AreaInputs.from_message(held.inputs, stored=True)
        self._sources = held.inputs
        self.area = self._inputs.name
        self.from_period = self._inputs.brief.from_period
        self.schedule = schedule.of_area(self.area)
        self.plan = Plan.from_json(self.area, schedule.periods, held.json)

    @property
    def output(self) -> DataFrame:
        """MW by generator and store over the horizon, or the series of an operator's own model."""
        thermal = {name: unit.output_mw for name, unit in self.plan.thermal.items()}
        stores = {name: store.output_mw for name, store in self.plan.storage.items()}
        series = {**thermal, **self.plan.renewable_mw, **stores, **self.plan.series}
        return self.schedule.table({name: mw.tolist() for name, mw in series.items()}, "generator")

    @property
    def levels(self) -> DataFrame:
        """MWh by store, at the end of each period."""
        levels = {name: store.level_mwh.tolist() for name, store in self.plan.storage.items()}
        return self.schedule.table(levels, "store")

    @cached_property
    def missed_final_mwh(self) -> dict[str, float]:
        """How far each store ends below its final level, if events have put that out of reach."""
        sources = self._sources
        file = parse_area(
            self.area, sources.brief, sources.area_json, sources.patch_json, stored=True
        )
        missed_mwh = {
            name: store.least_final_mwh - float(self.plan.storage[name].level_mwh[-1])
            for name, store in (file.storage if isinstance(file, AreaFile) else {}).items()
        }
        return {name: mwh for name, mwh in missed_mwh.items() if round(mwh, 1) > 0}

    def to_csv(self) -> str:
        return plan_csv(self.plan, self.schedule)

    @cached_property
    def cost(self) -> float:
        """Production, start-ups, stores and priced shortages, as the validator prices them."""
        cost = validate(self._inputs, self.plan).cost
        return math.nan if cost is None else cost

    @property
    def shortage_cost(self) -> float:
        """The part of `cost` that is for shed load and reserve shortfall."""
        return shortage_cost(self._inputs, self.plan) if self.plan.shortage_mw else 0.0

    def shortage_mwh(self, name: str) -> float:
        """The total of the plan's series `shed_mw`, `reserve_short_mw` or `overload_mw`."""
        return self.schedule.period_hours * self.plan.total_shortage_mw(name, self.from_period)

    @cached_property
    def trades(self) -> list[Trade]:
        return [self._trade(tie.name) for tie in self._inputs.brief.ties]

    @property
    def income(self) -> float:
        """Exports less imports, at the border prices. NaN if one of those is not known."""
        return sum((trade.income for trade in self.trades), 0.0)

    @property
    def net_cost(self) -> float:
        return self.cost - self.income

    @cached_property
    def alone(self) -> Alone:
        """Solves the area without its ties, which takes seconds."""
        return go_alone(self._inputs)

    @property
    def gain(self) -> float | None:
        """Against the best plan found for going alone. None if there is none."""
        return None if self.alone.cost is None else self.alone.cost - self.net_cost

    @property
    def least_gain(self) -> float | None:
        """Against any plan for going alone. None if it is proven that there is none."""
        return None if self.alone.least_cost is None else self.alone.least_cost - self.net_cost

    def _trade(self, name: str) -> Trade:
        schedule, tie = self.schedule, self.schedule.ties[name]
        sign, neighbour = (1, tie.to_area) if tie.from_area == self.area else (-1, tie.from_area)
        # The published flow, not the plan's own, so that what one end earns the other pays.
        mwh = sign * schedule.period_hours * np.array(schedule.flows_mw[name][self.from_period :])
        prices = schedule.prices_per_mwh.get(name, [np.nan] * schedule.periods)[self.from_period :]
        exported, imported = (float(np.maximum(way, 0).sum()) for way in (mwh, -mwh))
        return Trade(name, neighbour, exported, imported, float(mwh @ np.where(mwh, prices, 0)))
