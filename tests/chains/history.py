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
        )
        for t in range(PERIODS)
    ]
