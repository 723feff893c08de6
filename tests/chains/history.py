"""The committed versions, stitched into one history."""

import json
from dataclasses import dataclass, field
from pathlib import Path

from tests.chains.system import PERIODS, UnitState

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
class History:
    """Every period up to the end of one version's horizon."""

    version: int = 0
    offset: int = 0  # where that horizon begins
    first: int = 0  # its first period that the version's run was free to change
    periods: tuple[Period, ...] = ()
    origin: dict[str, UnitState] = field(default_factory=dict)  # before period 0
    signs: dict[str, int] = field(default_factory=dict)  # which way the version counts each tie
    first_levels_mwh: dict[str, float] = field(default_factory=dict)

    def level_before(self, store: str, period: int) -> float:
        """A store keeps its level while it is left out of the files."""
        known = [self.first_levels_mwh, *(each.levels_mwh for each in self.periods[:period])]
        return next(levels[store] for levels in reversed(known) if store in levels)

    def state_before(self, unit: str, period: int) -> UnitState:
        state = self.origin[unit]
        for each in self.periods[:period]:
            state = state_after(state, each.running.get(unit))
        return state


def state_after(state: UnitState, running: tuple[float, float] | None) -> UnitState:
    on = running is not None
    return UnitState(on, state.periods + 1 if on == state.on else 1, *(running or ()))


def read_periods(result: Path, signs: dict[str, int]) -> list[Period]:
    """Reads a result folder. Zeros are dropped, so that equal periods compare equal."""
    plans = {path.stem: json.loads(path.read_bytes()) for path in result.glob("dispatch/*.json")}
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
