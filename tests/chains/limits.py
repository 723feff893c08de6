"""Whether the open periods of a result keep every limit, and what they cost."""

from collections.abc import Iterator, Sequence

from tests.chains.history import SCHEDULE, Period, state_after
from tests.chains.problem import TOLERANCE_MW, OpenTie, OpenUnit, Problem, StorePeriod
from tests.chains.system import (
    EFFICIENCY,
    HOT_PERIODS,
    PERIOD_HOURS,
    RESERVE_PRICE,
    SHEDDING_PRICE,
    UnitState,
)

AGREEMENT_MW, SHARED_LIMIT_MW = 0.25, 0.5

Excesses = dict[str, float]  # by how much each rule is broken; a rule without a size gives 1 or 0


def violations(problem: Problem, periods: Sequence[Period]) -> list[str]:
    return [
        f"{where} in period {problem.periods[t]}: {rule} ({excess:.3f})"
        for where, t, excesses in _excesses(problem, periods)
        for rule, excess in excesses.items()
        if excess > TOLERANCE_MW
    ]


def cost(problem: Problem, periods: Sequence[Period]) -> float:
    total = sum(
        SHEDDING_PRICE * sum(period.shed_mw.values())
        + RESERVE_PRICE * sum(period.reserve_short_mw.values())
        for period in periods
    )
    for name, each in problem.units.items():
        unit = each.unit
        for t, before, now in _steps(name, each, periods):
            total += (
                now.on * unit.factor(problem.periods[t]) * (unit.idle_cost + unit.price * now.mw)
            )
            if now.on and not before.on:
                hot = before.periods < unit.down_periods + HOT_PERIODS
                total += unit.hot_cost if hot else unit.cold_cost
    return total


def _steps(
    name: str, unit: OpenUnit, periods: Sequence[Period]
) -> Iterator[tuple[int, UnitState, UnitState]]:
    before = unit.state
    for t, period in enumerate(periods):
        now = state_after(before, period.running.get(name))
        yield t, before, now
        before = now


def _excesses(problem: Problem, periods: Sequence[Period]) -> Iterator[tuple[str, int, Excesses]]:
    for name, unit in problem.units.items():
        for t, before, now in _steps(name, unit, periods):
            yield name, t, _of_unit(unit, t, before, now)
            over_mw = now.mw + now.reserve_mw - unit.unit.most_mw(problem.periods[t])
            yield name, t, {"available output": over_mw * bool(unit.unit.available_mw)}
            yield name, t, {"secure outlet": now.mw - unit.unit.most_output_mw(problem.periods[t])}
    for name, store in problem.stores.items():
        before_mwh = store.start_mwh
        for t, period in enumerate(periods):
            powers, level_mwh = period.storing.get(name, (0, 0, 0)), period.levels_mwh[name]
            excesses = _of_store(store.limits[t], powers, before_mwh, level_mwh)
            yield name, t, excesses | {"holds reserve": powers[2] * (not store.store.holds_reserve)}
            before_mwh = level_mwh
    for name, tie in problem.ties.items():
        for party, before_mw in tie.start_mw.items():
            for t, period in enumerate(periods):
                mw = period.flow_mw(name, party)
                excesses = _of_tie(tie, t, before_mw, mw)
                excesses[f"differs from {SCHEDULE}"] = abs(mw - period.flow_mw(name)) - AGREEMENT_MW
                yield f"{name} according to {party}", t, excesses
                before_mw = mw
    for t, period in enumerate(periods):
        for area in problem.system.areas:
            yield area, t, _of_area(problem, area, t, period)
        in_use = {*period.running, *period.storing, *(tie for tie, _ in period.flows_mw)}
        for name in sorted(in_use - {*problem.units, *problem.ties, *problem.stores}):
            yield name, t, {"is in use although it was removed": 1}


def _of_unit(each: OpenUnit, t: int, before: UnitState, now: UnitState) -> Excesses:
    unit, loaded_mw = each.unit, now.mw + now.reserve_mw
    starts, stops = now.on and not before.on, before.on and not now.on
    rise_mw = now.mw - before.mw - unit.minimum_mw * (now.on - before.on)
    excesses = {
        "runs during an outage": now.on and t in each.out,
        "must run": not now.on and t in each.obliged,
        "minimum output": now.on * unit.minimum_mw - now.mw,
        "maximum output": loaded_mw - unit.maximum_mw,
        "negative reserve": -now.reserve_mw,
        "ramp up": rise_mw + now.reserve_mw - unit.ramp_mw,
        "start-up limit": starts * (loaded_mw - unit.switching_mw),
        "minimum down time": starts * (unit.down_periods - before.periods),
    }
    if t == each.trip:
        return excesses
    return excesses | {
        "ramp down": -rise_mw - unit.ramp_mw,
        "shut-down limit": stops * (before.mw + before.reserve_mw - unit.switching_mw),
        "minimum up time": stops * (unit.up_periods - before.periods),
    }


def _of_store(most: StorePeriod, powers: Sequence[float], before: float, level: float) -> Excesses:
    charge, discharge, reserve = powers
    kept_mw = (level - before) / PERIOD_HOURS - EFFICIENCY * charge + discharge / EFFICIENCY
    busy = charge / (most.charge_mw or 1) + discharge / (most.discharge_mw or 1)
    return {
        "power": max(-min(powers), charge - most.charge_mw, discharge - most.discharge_mw),
        "time": (busy - 1) * most.discharge_mw,
        "energy": max(-kept_mw, kept_mw - most.inflow_mw),
        "level": max(most.least_mwh - level, level - most.most_mwh),
        "reserve": reserve - (most.discharge_mw - discharge + charge),
        "stored reserve": reserve - level * EFFICIENCY / PERIOD_HOURS,
    }


def _of_tie(each: OpenTie, t: int, before_mw: float, mw: float) -> Excesses:
    lowest_mw, highest_mw = each.range_mw(t)
    excesses = {"limit": max(lowest_mw - mw, mw - highest_mw)}
    if each.tie.ramp_mw is not None and t != each.trip:
        excesses["ramp"] = abs(mw - before_mw) - each.tie.ramp_mw
    return excesses


def _of_area(problem: Problem, name: str, t: int, period: Period) -> Excesses:
    area, units = problem.system.areas[name], problem.system.units
    running = [amounts for unit, amounts in period.running.items() if units[unit].area == name]
    for store, (charge_mw, discharge_mw, reserve_mw) in period.storing.items():
        if problem.system.stores[store].area == name:
            running.append((discharge_mw - charge_mw, reserve_mw))
    export_mw = sum(
        period.flow_mw(label, name) * (1 if name == each.tie.ends[0] else -1)
        + abs(period.flow_mw(label, name)) * each.tie.loss_factor / 2
        for label, each in problem.ties.items()
    )
    shed_mw, short_mw = period.shed_mw.get(name, 0), period.reserve_short_mw.get(name, 0)
    demand_mw = area.demand_mw[problem.periods[t]]
    net_mw = sum(each.tie.outward(name) * period.flow_mw(n) for n, each in problem.ties.items())
    most_mw = name == "north" and problem.system.position_mw
    return {
        "net position": abs(net_mw) - most_mw - SHARED_LIMIT_MW if most_mw else 0,
        "balance": abs(sum(mw for mw, _ in running) + shed_mw - demand_mw - export_mw),
        "reserve": area.reserve_mw - short_mw - sum(reserve_mw for _, reserve_mw in running),
        "shed load": max(-shed_mw, shed_mw - area.prices_shortage * demand_mw),
        "reserve shortfall": max(-short_mw, short_mw - area.prices_shortage * area.reserve_mw),
    }
