"""An area's own view of a schedule: its plan, its cost, and its gain against going alone.

It is worked out in the reader's process, from what the area's own gateway holds and from the
prices on the area's own ties. No run waits for it, and none of it leaves the area.
"""

from __future__ import annotations

from functools import cached_property
from typing import TYPE_CHECKING

from tieline.api.exports.tables import congestion_csv, plan_csv
from tieline.api.schedule import Schedule
from tieline.area.explain.account import Account
from tieline.area.explain.congestion import Congestion, congestion
from tieline.area.explain.published import Published
from tieline.area.validator.cost import shortage_cost
from tieline.common.solver_interface import HISTORY
from tieline.study import AreaFile, model_file
from tieline.study.own_file import ListsStores, OwnFile
from tieline.v1.border_pb2 import EndPrices
from tieline.v1.explanation_pb2 import OwnVersion
from tieline.v1.gateway_pb2 import GetPlanResponse

if TYPE_CHECKING:
    from pandas import DataFrame


def published_of(schedule: Schedule, held: GetPlanResponse) -> Published:
    """With the coordinator's flows and prices, since a gateway has none for a what-if."""
    message = OwnVersion(plan=held)
    message.schedule.version = held.version
    for tie in held.inputs.brief.ties:
        ends = schedule.end_prices_per_mwh.get(tie.name, {})
        prices = EndPrices(from_per_mwh=ends.get("from"), to_per_mwh=ends.get("to"))
        message.schedule.flows.add(tie=tie.name, mw=schedule.flows_mw[tie.name], prices=prices)
        message.schedule.period_minutes = schedule.period_minutes
    return Published(message)


class Report(Account):
    """An area's account of a schedule, with its plan as tables."""

    def __init__(self, schedule: Schedule, held: GetPlanResponse) -> None:
        self.schedule = schedule.of_area(held.inputs.area)
        super().__init__(published_of(self.schedule, held), self.schedule.prices_per_mwh)

    @property
    def output(self) -> DataFrame:
        """MW by generator and store over the horizon, or the series of an operator's own model."""
        plan = self.plan.published or self.plan
        thermal = {name: unit.output_mw for name, unit in plan.thermal.items()}
        stores = {name: store.output_mw for name, store in plan.storage.items()}
        own = {name: mw for name, mw in plan.series.items() if not name.startswith(HISTORY)}
        renewable = {
            f"{name} (renewable)" if name in thermal else name: mw
            for name, mw in plan.renewable_mw.items()
        }
        series = {**thermal, **renewable, **stores, **own}
        return self.schedule.table({name: mw.tolist() for name, mw in series.items()}, "generator")

    @property
    def levels(self) -> DataFrame:
        """MWh by store, at the end of each period. It is NaN where a model file does not tell."""
        plan, file = self.plan.published or self.plan, self._inputs.content
        levels = {name: store.level_mwh for name, store in plan.storage.items()}
        if isinstance(file, OwnFile):
            for name, series in file.level_series().items():
                if series in plan.series:
                    levels[name] = plan.series[series]
            if file.solver == model_file.SOLVER:
                engine = self._inputs.own_solver()
                levels |= engine.levels(plan.series) if isinstance(engine, ListsStores) else {}
        columns = {name: mwh.tolist() for name, mwh in levels.items()}
        return self.schedule.table(columns, "store")

    @cached_property
    def missed_final_mwh(self) -> dict[str, float]:
        """How far each store ends below its final level, if events have put that out of reach.

        For PyPSA it is the most by which a store misses a cyclic or set level, in either direction.
        """
        file = self._published.file
        missed_mwh = {
            name: store.least_final_mwh - float(self.plan.storage[name].level_mwh[-1])
            for name, store in (file.storage if isinstance(file, AreaFile) else {}).items()
        }
        if self._inputs.own:
            missed_mwh = {n: miss.mwh for n, miss in self._verdict.missed.items()}
        return {name: mwh for name, mwh in missed_mwh.items() if round(mwh, 1) > 0}

    def to_csv(self) -> str:
        return plan_csv(self.plan.published or self.plan, self.schedule)

    @property
    def congestion_income(self) -> DataFrame:
        """By tie over the whole horizon, after the cost of the losses. It is the whole tie's."""
        incomes = {tie: each.income.tolist() for tie, each in self._congestion().items()}
        return self.schedule.table(incomes, "tie")

    def congestion_to_csv(self) -> str:
        """The statement of congestion income. A tie's rows are the same at both of its ends."""
        return congestion_csv(self._congestion(), self.schedule)

    def _congestion(self) -> dict[str, Congestion]:
        borders, hours = self._published.borders, self._published.period_hours
        return {tie: congestion(border, hours) for tie, border in borders.items()}

    @property
    def shortage_cost(self) -> float:
        """The part of `cost` that is for shed load and reserve shortfall."""
        return shortage_cost(self._inputs, self.plan) if self.plan.shortage_mw else 0.0

    def shortage_mwh(self, name: str) -> float:
        """The total of the plan's series `shed_mw`, `reserve_short_mw` or `overload_mw`.

        Shed load is counted only if `plan.tells_shedding`, which an own solver's may not.
        """
        return self.schedule.period_hours * self.plan.total_shortage_mw(name, self.from_period)
