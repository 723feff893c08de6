"""The cheapest schedule of all areas together, as one mixed-integer program."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from tests.chains.history import SCHEDULE, Period
from tests.chains.problem import TOLERANCE_MW, OpenStore, OpenTie, OpenUnit, Problem
from tests.chains.system import EFFICIENCY, HOT_PERIODS, PERIOD_HOURS, RESERVE_PRICE, SHEDDING_PRICE

Terms = list[tuple[float, int]]  # coefficients and variables

_MORE_THAN_ANY_MW = 1000
_OPTIMAL, _INFEASIBLE, _SOLVE_ERROR = 0, 2, 4


class _Program:
    def __init__(self) -> None:
        self._variables: list[tuple[float, float, float, bool]] = []
        self._rows: list[tuple[Terms, float, float]] = []

    def variable(self, low: float, high: float, cost: float = 0, *, integer: bool = False) -> int:
        self._variables.append((low, high, cost, integer))
        return len(self._variables) - 1

    def constant(self, value: float) -> int:
        return self.variable(value, value)

    def require(self, terms: Terms, *, low: float = -np.inf, high: float = np.inf) -> None:
        self._rows.append((terms, low, high))

    def solve(self) -> list[float] | None:
        matrix = np.zeros((len(self._rows), len(self._variables)))
        for row, (terms, _, _) in zip(matrix, self._rows, strict=True):
            for coefficient, variable in terms:
                row[variable] += coefficient
        low, high, cost, integer = np.array(self._variables).T
        rows = LinearConstraint(matrix, [r[1] for r in self._rows], [r[2] for r in self._rows])
        # Undoing the presolve can leave an optimum just outside HiGHS's own tolerance.
        for presolve in (True, False):
            found = milp(
                cost,
                integrality=integer.astype(int),
                bounds=Bounds(low, high),
                constraints=rows,
                options={"mip_rel_gap": 1e-8, "presolve": presolve},
            )
            if found.status != _SOLVE_ERROR:
                break
        assert found.status in (_OPTIMAL, _INFEASIBLE), found.message
        return None if found.x is None else found.x.tolist()


@dataclass(frozen=True)
class _Dispatch:
    on: int
    mw: int
    reserve: int


def cheapest(
    problem: Problem, held: Sequence[Period] = (), held_area: str = "", slack_mw: float = 0
) -> list[Period] | None:
    """None if there is no schedule. The ties of `held_area` keep their flows in `held`.

    Those flows, and the first step from the past, may be off by `slack_mw`.
    """
    program, count = _Program(), len(problem.periods)
    units = {n: _add_unit(program, u, problem.periods, slack_mw) for n, u in problem.units.items()}
    stores = {name: _add_store(program, store) for name, store in problem.stores.items()}
    flows = {n: _add_tie(program, tie, count, slack_mw) for n, tie in problem.ties.items()}
    supply: dict[tuple[str, int], Terms] = defaultdict(list)
    reserve: dict[tuple[str, int], Terms] = defaultdict(list)
    shortages = {}
    for t, period in enumerate(problem.periods):
        for name, each in problem.units.items():
            supply[each.unit.area, t].append((1, units[name][t].mw))
            reserve[each.unit.area, t].append((1, units[name][t].reserve))
        for name, store in problem.stores.items():
            charge, discharge, spare, _ = stores[name][t]
            supply[store.store.area, t] += [(-1, charge), (1, discharge)]
            reserve[store.store.area, t].append((1, spare))
        for name, tie in problem.ties.items():
            loss = _add_loss(program, [(1, flows[name][t])], tie.tie.loss_factor)
            for sign, end in zip((-1, 1), tie.tie.ends, strict=True):
                supply[end, t] += [(sign, flows[name][t]), *loss]
            if held_area in tie.tie.ends:
                mw = held[t].flow_mw(name)
                program.require([(1, flows[name][t])], low=mw - slack_mw, high=mw + slack_mw)
        if most_mw := problem.system.position_mw:
            exports = [(each.tie.outward("north"), flows[n][t]) for n, each in problem.ties.items()]
            program.require(exports, low=-most_mw, high=most_mw)
        for name, area in problem.system.areas.items():
            mw = area.demand_mw[period]
            shed = program.variable(0, area.prices_shortage * mw, SHEDDING_PRICE)
            short = program.variable(0, area.prices_shortage * area.reserve_mw, RESERVE_PRICE)
            program.require([*supply[name, t], (1, shed)], low=mw, high=mw)
            program.require([*reserve[name, t], (1, short)], low=area.reserve_mw)
            shortages[name, t] = shed, short
    if (x := program.solve()) is None:
        return None
    return [
        Period(
            running={
                n: (x[d[t].mw], x[d[t].reserve]) for n, d in units.items() if x[d[t].on] > 0.5
            },
            flows_mw={
                (name, party): x[flows[name][t]]
                for name, tie in problem.ties.items()
                for party in tie.start_mw
            },
            shed_mw={area: x[shortages[area, t][0]] for area in problem.system.areas},
            reserve_short_mw={area: x[shortages[area, t][1]] for area in problem.system.areas},
            storing={name: tuple(x[n] for n in steps[t][:3]) for name, steps in stores.items()},
            levels_mwh={name: x[steps[t][3]] for name, steps in stores.items()},
        )
        for t in range(count)
    ]


def wrong_prices(
    problem: Problem, area: str, planned: Sequence[Period], prices: Mapping[str, Sequence[float]]
) -> list[tuple[str, int]]:
    """The ties and periods on which an area, with its commitment fixed, would trade over 1 MW away
    from its plan at its end prices, even if it lost 1% on each further MW."""
    program, own = _Program(), problem.system.areas[area]
    units = {
        name: _add_unit(program, each, problem.periods, TOLERANCE_MW)
        for name, each in problem.units.items()
        if each.unit.area == area
    }
    stores = [
        _add_store_to_price(program, each, planned[-1].levels_mwh[name], problem)
        for name, each in problem.stores.items()
        if each.store.area == area
    ]
    further = {}
    for t, (period, plan) in enumerate(zip(problem.periods, planned, strict=True)):
        mw, supply = own.demand_mw[period], [(1.0, steps[t].mw) for steps in units.values()]
        for name, steps in units.items():
            on = name in plan.running
            program.require([(1, steps[t].on)], low=on, high=on)
        for name, series in prices.items():
            price, loss = series[t], 0.01 * max(abs(series[t]), 1)
            tie = problem.ties[name].tie
            planned_mw = plan.flow_mw(name, area) * (1 if tie.ends[0] == area else -1)
            if price < 0 and abs(planned_mw) < TOLERANCE_MW:  # It may count as either direction.
                loss -= price * tie.loss_factor / (1 - tie.loss_factor / 2)
            sold, bought = (
                program.variable(0, 1, loss - price),
                program.variable(0, 1, loss + price),
            )
            near = program.variable(planned_mw - 1, planned_mw + 1, -price)
            imported: Terms = [(-1, near), (-1, sold), (1, bought)]
            if price < 0:  # To turn the tie round would pay at any price, so its direction stays.
                draw = 1 + np.copysign(tie.loss_factor / 2, planned_mw)
                supply += [(draw * sign, variable) for sign, variable in imported]
            else:
                supply += imported + _add_loss(program, imported, tie.loss_factor)
            further[name, t] = sold, bought
        shed = program.variable(0, own.prices_shortage * own.demand_mw[period], SHEDDING_PRICE)
        short = program.variable(0, own.prices_shortage * own.reserve_mw, RESERVE_PRICE)
        supply += [term for steps in stores for term in ((-1, steps[t][0]), (1, steps[t][1]))]
        program.require([*supply, (1, shed)], low=mw, high=mw)
        reserve = [(1.0, steps[t].reserve) for steps in units.values()]
        reserve += [(1, steps[t][2]) for steps in stores]
        program.require([*reserve, (1, short)], low=own.reserve_mw)
    x = program.solve()
    assert x, f"{area} has no dispatch near its plan"
    return [at for at, pair in further.items() if max(x[n] for n in pair) > 5 * TOLERANCE_MW]


def _add_loss(program: _Program, flow: Terms, loss_factor: float) -> Terms:
    """What one end's half of the loss adds to its supply."""
    if not loss_factor:
        return []
    forward, back = (program.variable(0, np.inf) for _ in range(2))
    is_forward = program.variable(0, 1, integer=True)
    program.require([*flow, (-1, forward), (1, back)], low=0, high=0)
    program.require([(1, forward), (-_MORE_THAN_ANY_MW, is_forward)], high=0)
    program.require([(1, back), (_MORE_THAN_ANY_MW, is_forward)], high=_MORE_THAN_ANY_MW)
    return [(-loss_factor / 2, forward), (-loss_factor / 2, back)]


def _add_store(program: _Program, each: OpenStore) -> list[tuple[int, int, int, int]]:
    """Its charge, discharge, reserve and level in each period."""
    steps, before = [], program.constant(each.start_mwh)
    gain, drain = PERIOD_HOURS * EFFICIENCY, PERIOD_HOURS / EFFICIENCY
    for most in each.limits:
        charge, discharge = (program.variable(0, mw) for mw in (most.charge_mw, most.discharge_mw))
        reserve = program.variable(0, _MORE_THAN_ANY_MW * each.store.holds_reserve)
        level = program.variable(most.least_mwh, most.most_mwh)
        kept: Terms = [(1, level), (-1, before), (-gain, charge), (drain, discharge)]
        program.require(kept, low=0, high=PERIOD_HOURS * most.inflow_mw)
        busy = [(most.discharge_mw, charge), (most.charge_mw, discharge)]
        program.require(busy, high=most.charge_mw * most.discharge_mw)
        program.require([(1, reserve), (1, discharge), (-1, charge)], high=most.discharge_mw)
        program.require([(drain, reserve), (-1, level)], high=0)
        steps.append((charge, discharge, reserve, level))
        before = level
    return steps


def _add_store_to_price(
    program: _Program, each: OpenStore, planned_mwh: float, problem: Problem
) -> list[tuple[int, int, int, int]]:
    """A final level that is missed costs 90% of shedding. Caps may have kept the plan from all that
    this would pay for, and prices know of none. Without shedding, the price is whichever makes the
    planned level the best."""
    *earlier, end = each.limits
    if not problem.periods.start or planned_mwh >= end.least_mwh:
        return _add_store(program, each)
    can_shed = problem.system.areas[each.store.area].prices_shortage
    least = replace(end, least_mwh=0 if can_shed else max(planned_mwh, 0))
    steps = _add_store(program, replace(each, limits=[*earlier, least]))
    if can_shed:
        miss = program.variable(0, end.least_mwh, 0.9 * SHEDDING_PRICE / PERIOD_HOURS * EFFICIENCY)
        program.require([(1, steps[-1][3]), (1, miss)], low=end.least_mwh)
    return steps


def _add_tie(program: _Program, each: OpenTie, count: int, slack_mw: float) -> list[int]:
    flows = [program.constant(each.start_mw[SCHEDULE])]
    for t in range(count):
        flows.append(program.variable(*each.range_mw(t)))
        if each.tie.ramp_mw is not None and t != each.trip:
            ramp_mw = each.tie.ramp_mw + slack_mw * (t == 0)
            program.require([(1, flows[-1]), (-1, flows[-2])], low=-ramp_mw, high=ramp_mw)
    return flows[1:]


def _add_unit(
    program: _Program, each: OpenUnit, periods: range, slack_mw: float
) -> list[_Dispatch]:
    unit, state = each.unit, each.state
    steps = [_Dispatch(*map(program.constant, (state.on, state.mw, state.reserve_mw)))]
    starts: Terms = []
    stops: Terms = []
    cold_periods = unit.down_periods + HOT_PERIODS
    for t, period in enumerate(periods):
        before, factor = steps[-1], unit.factor(period)
        now = _Dispatch(
            program.variable(0, t not in each.out, factor * unit.idle_cost, integer=True),
            program.variable(0, unit.most_output_mw(period), factor * unit.price),
            program.variable(0, np.inf),
        )
        program.require([(1, now.mw), (1, now.reserve)], high=unit.most_mw(period))
        start = program.variable(0, 1, unit.cold_cost, integer=True)
        stop = program.variable(0, 1, integer=True)
        program.require([(1, now.on), (-1, before.on), (-1, start), (1, stop)], low=0, high=0)
        _add_output_limits(program, each, t, (before, now), (start, stop), slack_mw * (t == 0))

        hot = program.variable(0, 1, unit.hot_cost - unit.cold_cost)
        still_hot = not state.on and state.periods + t < cold_periods
        program.require([(1, hot), (-1, start)], high=0)
        program.require([(-1, hot), *stops[1 - cold_periods :]], low=-still_hot)

        steps.append(now)
        starts.append((1, start))
        stops.append((1, stop))
        program.require([*starts[-unit.up_periods :], (-1, now.on)], high=0)
        program.require([*stops[-unit.down_periods :], (1, now.on)], high=1)
        has_tripped = each.trip is not None and t >= each.trip
        kept_on = state.on and state.periods + t < unit.up_periods and not has_tripped
        kept_off = not state.on and state.periods + t < unit.down_periods
        program.require([(1, now.on)], low=kept_on or t in each.obliged)
        program.require([(1, now.on)], high=not kept_off)
    return steps[1:]


def _add_output_limits(
    program: _Program,
    each: OpenUnit,
    t: int,
    step: tuple[_Dispatch, _Dispatch],
    switches: tuple[int, int],
    slack_mw: float,
) -> None:
    unit, (before, now), (start, stop) = each.unit, step, switches
    loaded: Terms = [(1, now.mw), (1, now.reserve)]
    rise = [(1, now.mw), (-unit.minimum_mw, now.on), (-1, before.mw), (unit.minimum_mw, before.on)]
    switching_mw = unit.switching_mw + _MORE_THAN_ANY_MW + slack_mw
    program.require([(1, now.mw), (-unit.minimum_mw, now.on)], low=0)
    program.require([*loaded, (-unit.maximum_mw, now.on)], high=0)
    program.require([*loaded, (_MORE_THAN_ANY_MW, start)], high=switching_mw)
    program.require([*rise, (1, now.reserve)], high=unit.ramp_mw + slack_mw)
    if t != each.trip:
        program.require(rise, low=-unit.ramp_mw - slack_mw)
        last = [(1, before.mw), (1, before.reserve), (_MORE_THAN_ANY_MW, stop)]
        program.require(list(last), high=switching_mw)
