"""All that is public about a version or a what-if."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, date, datetime, timedelta
from itertools import product
from typing import TYPE_CHECKING, Self

from tieline.client import BadRequestError
from tieline.client.improving import frozen_gap_bound_of, gap_bound_of, gap_note_of
from tieline.v1.border_pb2 import Tie
from tieline.v1.control_room_pb2 import GetDetailResponse
from tieline.v1.coordinator_pb2 import Run, Slot

if TYPE_CHECKING:
    from pandas import DataFrame


@dataclass(frozen=True, repr=False)
class ScheduleData:
    """The agreed flows, and the prices behind them. Tables have a row for each period."""

    version: int | None  # None for a what-if
    run: str
    decided: datetime
    gap_bound: float | None  # it costs at most this much more than the central optimum
    start: datetime | None  # of period 0, if the run was given a time
    periods: int
    period_minutes: float
    from_period: int  # the periods before this one were kept from the version before
    intraday: bool  # the timetable's day-ahead runs keep some periods too
    areas: Sequence[str]  # those of which the reader is shown every tie
    ties: Mapping[str, Tie]
    flows_mw: Mapping[str, Sequence[float]]
    prices_per_mwh: Mapping[str, Sequence[float]]  # halfway between the two end prices
    gap_note: str | None = None  # says so if the gap is wide, or why it has no bound
    held: Sequence[str] = ()  # the areas that kept their plans and flows of the version before
    # By tie and then by "from" or "to": that area's marginal cost, or NaN where it is unknown.
    end_prices_per_mwh: Mapping[str, Mapping[str, Sequence[float]]] = field(default_factory=dict)
    agreed: Mapping[str, Sequence[bool]] = field(default_factory=dict)  # see `prices_agreed`
    shadow_prices_per_mwh: Mapping[str, Sequence[float]] = field(default_factory=dict)  # by limit
    absent: Sequence[str] = ()  # the areas that were out of reach, whose standing votes counted
    # It costs at most this much more than the best schedule that keeps the held and absent plans.
    frozen_gap_bound: float | None = None
    day: date | None = None  # if it is one local delivery day
    revision: int = 1  # counts the versions that have planned that day
    # The ties that only earlier revisions of that day have had.
    former_ties: Sequence[Tie] = field(default=(), compare=False)
    limits_lost: bool = False  # a restore has lost any shared limits and their shadow prices
    # The periods that passed with no version in force. Tables have NaN there, and exports nothing.
    unscheduled: Sequence[int] = ()
    only_area: str | None = field(default=None, compare=False)  # as given to `of_area`
    unknown_areas: frozenset[str] = field(default=frozenset(), compare=False)  # with hidden ties

    @classmethod
    def from_message(cls, detail: GetDetailResponse) -> Self:
        run, grid = detail.run, detail.grid
        _check(detail)
        flows_mw = {flow.tie: list(flow.mw) for flow in detail.flows}
        for flow_mw, period in product(flows_mw.values(), run.unscheduled):
            flow_mw[period] = 0.0  # A frozen tie has its tail there.
        # An area is shown its own ties only, and so knows no net export that depends on others.
        hidden = [tie for tie in grid.ties if tie.name not in flows_mw]
        unknown = {area for tie in hidden for area in (tie.from_area, tie.to_area)}
        no_prices = [math.nan] * grid.periods
        return cls(
            version=run.version or None,
            run=run.id,
            decided=run.decided.ToDatetime(UTC),
            gap_bound=gap_bound_of(run),
            gap_note=gap_note_of(run),
            limits_lost=detail.limits_lost,
            held=tuple(run.held),
            absent=tuple(run.absent),
            unscheduled=tuple(run.unscheduled),
            frozen_gap_bound=frozen_gap_bound_of(run),
            start=grid.start.ToDatetime(UTC) if grid.HasField("start") else None,
            periods=grid.periods,
            period_minutes=grid.period_minutes,
            from_period=run.request.from_period,
            intraday=bool(run.request.from_period) and run.slot.kind != Slot.KIND_DAY_AHEAD,
            areas=[area for area in grid.areas if area not in unknown],
            unknown_areas=frozenset(unknown),
            ties={tie.name: tie for tie in grid.ties if tie.name in flows_mw},
            flows_mw=flows_mw,
            prices_per_mwh={price.tie: list(price.per_mwh) for price in detail.prices},
            end_prices_per_mwh={
                price.tie: {
                    "from": list(price.from_per_mwh or no_prices),
                    "to": list(price.to_per_mwh or no_prices),
                }
                for price in detail.prices
            },
            agreed={p.tie: list(p.agreed) or [False] * grid.periods for p in detail.prices},
            shadow_prices_per_mwh={price.limit: list(price.per_mwh) for price in run.shadow_prices},
        )

    def __repr__(self) -> str:
        return f"<Schedule: {self.name}, {len(self.ties)} ties, {self.periods} periods>"

    @property
    def name(self) -> str:
        return f"version {self.version}" if self.version else f"what-if {self.run}"

    @property
    def period_hours(self) -> float:
        return self.period_minutes / 60

    def time_of(self, period: int) -> datetime:
        if self.start is None:
            raise BadRequestError(f"--start: is needed, because {self.name} has no start time")
        return self.start + timedelta(minutes=period * self.period_minutes)

    def starting(self, start: datetime) -> Self:
        """Gives a time to a schedule that has none. A time without a zone is UTC."""
        start = start.astimezone(UTC) if start.tzinfo else start.replace(tzinfo=UTC)
        if self.start not in (None, start):
            raise BadRequestError(f"--start: {self.name} starts at {self.start:%Y-%m-%dT%H:%MZ}")
        return replace(self, start=start)

    def of_area(self, area: str) -> Self:
        """The ties that end in one area."""
        if area not in self.areas:
            raise BadRequestError(f"--area: must be one of {', '.join(self.areas)}")
        ties = {n: tie for n, tie in self.ties.items() if area in (tie.from_area, tie.to_area)}
        return replace(
            self,
            areas=[area],
            only_area=area,
            ties=ties,
            flows_mw={name: self.flows_mw[name] for name in ties},
            prices_per_mwh={n: prices for n, prices in self.prices_per_mwh.items() if n in ties},
            end_prices_per_mwh={
                n: ends for n, ends in self.end_prices_per_mwh.items() if n in ties
            },
            agreed={name: agreed for name, agreed in self.agreed.items() if name in ties},
        )

    @property
    def flows(self) -> DataFrame:
        """MW by tie, positive from its `from_area` to its `to_area`."""
        return self.table(self.flows_mw, "tie")

    @property
    def prices(self) -> DataFrame:
        """The border price of a MWh, by tie. It is halfway between the two end prices."""
        return self.table(self.prices_per_mwh, "tie")

    @property
    def end_prices(self) -> DataFrame:
        """Each end's marginal cost of a MWh, by tie and then by "from" or "to"."""
        import pandas as pd

        ends = self.end_prices_per_mwh
        tables = {tie: self.table(prices, "end") for tie, prices in ends.items()}
        return pd.concat(tables, axis=1, names=["tie"]) if tables else self.table({}, "tie")

    @property
    def prices_agreed(self) -> DataFrame:
        """By tie: it is not full, and its ends are within 5%, as on every such tie in its zone."""
        return self.table(self.agreed, "tie")

    @property
    def shadow_prices(self) -> DataFrame:
        """By limit: what one more MW of it would save in an hour, or NaN where that is unknown."""
        return self.table(self.shadow_prices_per_mwh, "limit")

    @property
    def net_exports(self) -> DataFrame:
        """MW by area."""
        flows = self.flows
        exports = self.table({area: [0.0] * self.periods for area in self.areas}, "area")
        for name, tie in self.ties.items():
            for area, sign in ((tie.from_area, 1), (tie.to_area, -1)):
                if area in exports:
                    exports[area] += sign * flows[name]
        return exports

    def table(self, columns: Mapping[str, Sequence[float]], heading: str) -> DataFrame:
        """Labels some series with this schedule's times in UTC, or failing those its periods."""
        import pandas as pd

        index: pd.Index = pd.RangeIndex(self.periods, name="period")
        if self.start:
            index = pd.DatetimeIndex([self.time_of(k) for k in range(self.periods)], name="start")
        table = pd.DataFrame(dict(columns), index).rename_axis(columns=heading)
        if self.unscheduled:
            table.loc[index[[*self.unscheduled]], table.select_dtypes("number").columns] = math.nan
        return table


def _check(detail: GetDetailResponse) -> None:
    run = detail.run
    if not run.id and not run.version:
        raise BadRequestError("no version has been committed")
    if run.id and run.outcome not in (Run.OUTCOME_COMMITTED, Run.OUTCOME_EVALUATED):
        why = "was refused" if run.outcome else "has no outcome yet"
        raise BadRequestError(f"run {run.id} {why}, and so has no schedule")
    if not detail.grid.periods:
        raise BadRequestError(f"the grid and prices of run {run.id} are no longer kept")
