"""The committed versions, stitched into one history."""

import json
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from tests.chains.system import PERIODS, Measurement, Store, System, Unit, UnitState

SCHEDULE = "the schedule"


@dataclass
class Period:
    """What a result says of one period. Whatever it leaves out is idle."""

    running: dict[str, tuple[float, float]] = field(default_factory=dict)  # output and reserve
    flows_mw: dict[tuple[str, str], float] = field(default_factory=dict)  # by tie and by party
    shed_mw: dict[str, float] = field(default_factory=dict)
    reserve_short_mw: dict[str, float] = field(default_factory=dict)
    storing: dict[str, tuple[float, ...]] = field(default_factory=dict)  # in, out and reserve
    levels_mwh: dict[str, float] = field(default_factory=dict, compare=False)

    def flow_mw(self, tie: str, party: str = SCHEDULE) -> float:
        return self.flows_mw.get((tie, party), 0.0)


@dataclass(frozen=True)
class Counted:
    """Where a run from period `start` found a unit or a store, if not where the plans had led."""

    start: int
    measurement: Measurement | None = None
    state: UnitState | None = None
    level_mwh: float | None = None


@dataclass(frozen=True)
class Checkpoint:
    """The real state as a period begins, which nothing that is stated later can change."""

    period: int
    state: UnitState | float


@dataclass(frozen=True)
class History:
    """Every period up to the end of one version's horizon."""

    version: int = 0
    offset: int = 0  # where that horizon begins
    first: int = 0  # its first period that the version's run was free to change
    periods: tuple[Period, ...] = ()  # as the areas follow them
    origin: dict[str, UnitState] = field(default_factory=dict)  # before period 0
    signs: dict[str, int] = field(default_factory=dict)  # which way the version counts each tie
    first_levels_mwh: dict[str, float] = field(default_factory=dict)
    published: tuple[Period, ...] = ()  # They differ where an area was cut off with a new plan.
    counted: dict[str, tuple[Counted, ...]] = field(default_factory=dict, compare=False)
    lapses: frozenset[int] = frozenset()  # the periods that begin a horizon after a gap
    checkpoints: dict[str, Checkpoint] = field(default_factory=dict, compare=False)
    # By name and period, as the last run that planned it had them.
    data: dict[str, tuple[Unit | Store, ...]] = field(default_factory=dict, compare=False)

    def planned_level(self, store: str, period: int) -> float:
        """As the period before ends. A store keeps its level while it is left out of the files."""
        if not period:
            return self.first_levels_mwh[store]
        levels = self.periods[period - 1].levels_mwh
        return levels[store] if store in levels else self.level_before(store, period - 1)

    def level_before(self, store: str, period: int) -> float:
        levels = (each.level_mwh for each in self.counted.get(store, ()) if each.start == period)
        level_mwh = next(levels, None)
        return self.planned_level(store, period) if level_mwh is None else level_mwh

    def planned_state(self, unit: str, period: int) -> UnitState:
        """As the period before ends."""
        if not period:
            return self.origin[unit]
        before = self.state_before(unit, period - 1)
        return state_after(before, self.periods[period - 1].running.get(unit))

    def state_before(self, unit: str, period: int) -> UnitState:
        states = (each.state for each in self.counted.get(unit, ()) if each.start == period)
        return next(states, None) or self.planned_state(unit, period)

    def until(self, period: int) -> "History":
        """With idle periods for a gap after its end, if that period lies beyond."""
        if (gap := period - len(self.periods)) <= 0:
            return self
        idle = (Period(),) * gap
        periods, published = self.periods + idle, self.published + idle
        return replace(self, periods=periods, published=published, lapses=self.lapses | {period})


def state_after(state: UnitState, running: tuple[float, float] | None) -> UnitState:
    on = running is not None
    return UnitState(on, state.periods + 1 if on == state.on else 1, *(running or ()))


def with_plan_of(area: str, system: System, kept: Period, others: Period) -> Period:
    """One area's part of a period, and the other areas' parts of another."""
    plants = (name for name, each in (system.units | system.stores).items() if each.area == area)
    owned = {area, *plants, *((tie, area) for tie in system.ties)}

    def mixed(part: str) -> Any:
        own = {name: each for name, each in getattr(kept, part).items() if name in owned}
        return own | {n: each for n, each in getattr(others, part).items() if n not in owned}

    return replace(others, **{part: mixed(part) for part in vars(others)})


def _as_followed(published: Any, followed: Any) -> Any:
    if isinstance(followed, list):
        return followed + published[len(followed) :]
    return published | {key: _as_followed(published[key], part) for key, part in followed.items()}


def read_periods(result: Path, signs: dict[str, int], *, published: bool = False) -> list[Period]:
    """Reads a result folder. Zeros are dropped, so that equal periods compare equal."""
    plans = {path.stem: json.loads(path.read_bytes()) for path in result.glob("dispatch/*.json")}
    if not published:
        plans = {area: _as_followed(p, p.get("followed", {})) for area, p in plans.items()}
    parties = plans | {SCHEDULE: json.loads((result / "schedule.json").read_bytes())}
    stores = {name: s for plan in plans.values() for name, s in plan.get("storage", {}).items()}

    def amounts(series: str, t: int) -> dict[str, float]:
        return {area: p[series][t] for area, p in plans.items() if series in p and p[series][t]}

    return [
        Period(
            running={
                name: (unit["mw"][t], unit["reserve_mw"][t])
                for plan in plans.values()
                for name, unit in plan["thermal"].items()
                if unit["on"][t]
            },
            flows_mw={
                (tie, party): signs[tie] * mw[t]
                for party, document in parties.items()
                for tie, mw in document["flows"].items()
                if mw[t]
            },
            shed_mw=amounts("shed_mw", t),
            reserve_short_mw=amounts("reserve_short_mw", t),
            storing={
                name: powers
                for name, s in stores.items()
                if any(powers := (s["charge_mw"][t], s["discharge_mw"][t], s["reserve_mw"][t]))
            },
            levels_mwh={name: store["level_mwh"][t] for name, store in stores.items()},
        )
        for t in range(PERIODS)
    ]
