"""PyPSA's rules and costs, as its documentation states them, applied to a finished dispatch.

This uses neither PyPSA nor a solver, so a mistake in building the model cannot hide here.
"""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from tieline.adapter import Area, Dispatch
from tieline.adapter.pypsa.allowances import Allowances
from tieline.adapter.pypsa.file import (
    COMPONENTS,
    Generator,
    GlobalConstraint,
    Link,
    NetworkFile,
    StorageUnit,
    Store,
)
from tieline.adapter.pypsa.history import CYCLIC, SUBJECT, History
from tieline.adapter.pypsa.levels import set_levels
from tieline.area.model.level_price import Miss
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.common.pypsa_plans import PLANNED, counter_name

Excesses = Iterator[tuple[str, Floats]]
"""What would be wrong, and by how much in each period. Zero, less or NaN is right."""


class Rules:
    """Checks and prices one dispatch."""

    def __init__(
        self,
        area: Area,
        file: NetworkFile,
        history: History,
        allowances: Allowances,
        dispatch: Dispatch,
    ) -> None:
        self._area, self._file, self._history, self._dispatch = area, file, history, dispatch
        self._plan, self._hours = dispatch.plan, file.snapshot_hours
        self._courses, self._allowances = allowances.courses, allowances

    def violations(self) -> Iterator[str]:
        for fault, excess in self._excesses():
            for period in np.flatnonzero(excess > TOLERANCE_MW)[:1]:
                yield f"{fault} by {excess[period]:.4f} in period {self._area.from_period + period}"
        last = self._area.from_period + self._area.periods - 1
        for name, constraint in self._file.global_constraints.items():
            if over := self._over_budget(name, constraint):
                yield f"global_constraints/{name} is broken by {over:.4g} in period {last}"

    def cost(self) -> float:
        file, plan = self._file, self._plan
        hourly = once = np.zeros(self._area.periods)
        for name, generator in file.generators.items():
            hourly = hourly + generator.marginal_cost * plan[f"generators/{name}/p"]
            if generator.committable:
                switches = np.diff(self._status(name, generator))[-self._area.periods :]
                hourly = hourly + generator.stand_by_cost * plan[f"generators/{name}/status"]
                once = once + generator.start_up_cost * (switches > 0)
                once = once + generator.shut_down_cost * (switches < 0)
        for name, unit in file.storage_units.items():
            hourly = hourly + (
                unit.marginal_cost * plan[f"storage_units/{name}/p_dispatch"]
                + unit.marginal_cost_storage * plan[f"storage_units/{name}/state_of_charge"]
                + unit.spill_cost * plan.get(f"storage_units/{name}/spill", 0)
            )
        for name, store in file.stores.items():
            hourly = hourly + store.marginal_cost * plan[f"stores/{name}/p"]
            hourly = hourly + store.marginal_cost_storage * plan[f"stores/{name}/e"]
        for name, link in file.links.items():
            hourly = hourly + link.marginal_cost * plan[f"links/{name}/p"]
        penalty = sum(miss.penalty for miss in self.missed_levels().values())
        return float((self._hours * hourly + once).sum()) + penalty

    def missed_levels(self) -> dict[str, Miss]:
        allowed, missed = self._allowances, {}
        for series, (low, high, price) in allowed.aims.items():
            off_mwh = np.fmax(np.fmax(low - self._plan[series], self._plan[series] - high), 0)
            penalty = price * off_mwh.sum()
            missed[series.rpartition("/")[0]] = Miss(float(off_mwh.max()), float(penalty))
        return missed

    def _excesses(self) -> Excesses:
        for series, values in self._plan.items():  # The plan may have been made for another file.
            kind, _, name = series.rpartition("/")[0].partition("/")
            if kind in COMPONENTS and name not in getattr(self._file, kind):
                yield f"{series}, which the network lacks, differs from zero", np.abs(values)
        for name, generator in self._file.generators.items():
            yield from self._generator(name, generator)
        for name, unit in self._file.storage_units.items():
            yield from self._storage_unit(f"storage_units/{name}", unit)
        for name, store in self._file.stores.items():
            yield from self._store(f"stores/{name}", store)
        for name, link in self._file.links.items():
            yield from self._link(f"links/{name}", link)
        for series, set_mwh in set_levels(self._file):
            if series not in self._allowances.aims:
                yield f"{series} misses its set point", np.abs(self._plan[series] - set_mwh)
        yield from self._balances()
        yield from self._power_flow()
        if PLANNED in self._plan:
            yield from self._counters()

    def _counters(self) -> Excesses:
        """Later runs rely on them, so none may be out of date.

        A stored plan may count a trip in its first open period from the period before.
        """
        tripped = (name for name, outage in self._courses.items() if outage.trips_at == 0)
        slack = {counter_name("periods_on", f"generators/{name}") for name in tripped}
        for name, counter in self._history.counters(self._plan).items():
            stated = self._plan.get(name, 0)
            if name.startswith((f"history/{SUBJECT}/", f"history/{CYCLIC}/")) and not np.any(
                stated
            ):
                continue
            error = np.abs(stated - counter)
            yield f"the counter {name} is wrong", error - (name in slack)

    def _over_budget(self, name: str, constraint: GlobalConstraint) -> float:
        """Zero if it is kept."""
        used, heaviest = self._history.spent[name], 0.0
        for series, component, weight in self._file.counted(constraint):
            if isinstance(component, Generator):
                weights = constraint.per_mwh(weight, component.efficiency)
                heaviest = max(heaviest, np.abs(weights).max())
                used += self._hours * float(weights @ self._plan[series])
            else:
                level_mwh = self._history.level_before(series, component)
                used += weight * (level_mwh - self._plan[series][-1])
                heaviest = max(heaviest, abs(weight))
        over = used - constraint.constant
        excess = {"<=": over, "==": abs(over), ">=": -over}[constraint.sense]
        # A budget in megatonnes must not have a tolerance of thousands of MWh.
        return float(excess) if heaviest and excess > TOLERANCE_MW * min(heaviest, 1) else 0

    def _generator(self, name: str, generator: Generator) -> Excesses:
        item, periods = f"generators/{name}", self._area.periods
        status = self._status(name, generator)
        on, was_on = status[-periods:], status[-periods - 1 : -1]
        limits = on * generator.p_min_pu, on * generator.p_max_pu
        yield from self._within(f"{item}/p", *limits, generator.p_nom)
        yield f"{item} misses its p_set", np.abs(self._plan[f"{item}/p"] - generator.p_set)

        first_mw = np.nan if generator.p_init is None else generator.p_init
        rise_mw = self._plan[f"{item}/p"] - self._previous(
            f"{item}/p", first_mw if was_on[0] else 0
        )
        trips = np.zeros(periods, bool)
        if outage := self._courses.get(name):
            trips = np.arange(periods) == outage.trips_at
            yield f"{item} is on during an outage, or too soon after it,", on * outage.must_be_off
            yield f"{item} stops before it trips", (1 - on) * outage.must_be_on
        rise_mw[trips] = np.nan
        up = _ramp(generator.ramp_limit_up, generator.ramp_limit_start_up, was_on, on)
        down = _ramp(generator.ramp_limit_down, generator.ramp_limit_shut_down, on, was_on)
        yield f"{item} exceeds its ramp up", rise_mw - up * generator.p_nom - self._leeway_mw(item)
        yield f"{item} exceeds its ramp down", -rise_mw - down * generator.p_nom

        early = np.zeros(len(status))
        switches = np.flatnonzero(np.diff(status)) + 1
        for began, ended in pairwise(switches):
            least = generator.min_up_time if status[began] else generator.min_down_time
            early[ended] = least - (ended - began)
        yield f"{item} cuts its minimum up or down time short", early[-periods:] * ~trips

    def _status(self, name: str, generator: Generator) -> Floats:
        """From its last switch before the open periods, as far as that matters, to the end."""
        if not generator.committable:
            return np.ones(self._area.periods + 1)
        periods = self._history.periods_on(name, generator)
        held = min(abs(periods), max(generator.min_up_time, generator.min_down_time, 1))
        before = [float(periods < 0)] + [float(periods > 0)] * held
        return np.concatenate([before, self._plan[f"generators/{name}/status"]])

    def _link(self, item: str, link: Link) -> Excesses:
        mw, first_mw = self._plan[f"{item}/p"], np.nan if link.p_init is None else link.p_init
        yield from self._within(f"{item}/p", link.p_min_pu, link.p_max_pu, link.p_nom)
        yield f"{item} misses its p_set", np.abs(mw - link.p_set)
        rise_mw = mw - self._previous(f"{item}/p", first_mw)
        up_mw = link.ramp_limit_up * link.p_nom + self._leeway_mw(item)
        yield f"{item} exceeds its ramp up", rise_mw - up_mw
        yield f"{item} exceeds its ramp down", -rise_mw - link.ramp_limit_down * link.p_nom

    def _leeway_mw(self, item: str) -> Floats:
        """What a gap before the horizon adds to each period's ramp up."""
        return np.pad([self._history.leeway_mw.get(f"{item}/p", 0.0)], (0, self._area.periods - 1))

    def _storage_unit(self, item: str, unit: StorageUnit) -> Excesses:
        yield from self._within(f"{item}/p_dispatch", 0, unit.p_max_pu, unit.p_nom)
        yield from self._within(f"{item}/p_store", 0, -unit.p_min_pu, unit.p_nom)
        spill_mw = self._plan.get(f"{item}/spill", np.zeros(self._area.periods))
        yield f"{item} spills what does not flow in", np.maximum(spill_mw - unit.inflow, -spill_mw)
        yield from self._energy(f"{item}/state_of_charge", unit)
        net_mw = self._plan[f"{item}/p_dispatch"] - self._plan[f"{item}/p_store"]
        yield f"{item} misses its p_set", np.abs(net_mw - unit.p_set)

    def _store(self, item: str, store: Store) -> Excesses:
        yield from self._energy(f"{item}/e", store)
        yield f"{item} misses its p_set", np.abs(self._plan[f"{item}/p"] - store.p_set)

    def _energy(self, level: str, store: Store | StorageUnit) -> Excesses:
        yield from self._within(level, *self._allowances.limits[level], 1)
        error_mwh = np.abs(self._lost_mwh(level, store))
        yield f"{level} does not follow from the period before", error_mwh

    def _lost_mwh(self, level: str, store: Store | StorageUnit) -> Floats:
        """What each period's level lacks of that to which the one before leads."""
        plan, item = self._plan, level.rpartition("/")[0]
        if isinstance(store, Store):
            initial_mwh, gain_mw = store.e_initial, -plan[f"{item}/p"]
        else:
            initial_mwh = store.state_of_charge_initial
            gain_mw = (
                plan[f"{item}/p_store"] * store.efficiency_store
                - plan[f"{item}/p_dispatch"] / store.efficiency_dispatch
                + (store.inflow - plan.get(f"{item}/spill", 0))
            )
        kept = (1 - store.standing_loss) ** self._hours
        if store.is_cyclic:
            initial_mwh = plan[level][-1]
        elif level not in self._history.latest:
            kept[0] = 1  # PyPSA takes an initial level to have had its loss already
        kept_mwh = self._previous(level, initial_mwh) * kept
        return np.asarray(kept_mwh + gain_mw * self._hours - plan[level])

    def _balances(self) -> Excesses:
        file, plan = self._file, self._plan
        surplus_mw = {bus: np.zeros(self._area.periods) for bus in file.buses}
        for tie, export_mw in self._dispatch.exports_mw.items():
            surplus_mw[file.tie_bus[tie]] -= export_mw
        for load in file.loads.values():
            surplus_mw[load.bus] -= load.p_set
        for kind in ("generators", "stores"):
            for name, source in getattr(file, kind).items():
                surplus_mw[source.bus] += plan[f"{kind}/{name}/p"]
        for name, unit in file.storage_units.items():
            item = f"storage_units/{name}"
            surplus_mw[unit.bus] += plan[f"{item}/p_dispatch"] - plan[f"{item}/p_store"]
        for kind, flow in (("lines", "s"), ("transformers", "s"), ("links", "p")):
            for name, branch in getattr(file, kind).items():
                flow_mw = plan[f"{kind}/{name}/{flow}"]
                surplus_mw[branch.bus0] -= flow_mw
                surplus_mw[branch.bus1] += flow_mw * getattr(branch, "efficiency", 1)
        for bus, mw in surplus_mw.items():
            yield f"buses/{bus} is out of balance", np.abs(mw)

    def _power_flow(self) -> Excesses:
        """The lines' limits, and that some voltage angles explain their flows."""
        file, column = self._file, {bus: index for index, bus in enumerate(self._file.buses)}
        branches = file.branches()
        if not branches:
            return
        per_angle = np.zeros((len(branches), len(column)))
        for row, (item, (line, reactance)) in zip(per_angle, branches.items(), strict=True):
            row[column[line.bus0]] += 1 / reactance
            row[column[line.bus1]] -= 1 / reactance
            yield from self._within(item, -line.s_max_pu, line.s_max_pu, line.s_nom)
        flows_mw = np.array(
            [self._plan[item] + line.shift_radians() / x for item, (line, x) in branches.items()]
        )
        angles = np.linalg.lstsq(per_angle, flows_mw)[0]
        for item, error_mw in zip(branches, per_angle @ angles - flows_mw, strict=True):
            yield f"{item} breaks Kirchhoff's voltage law", np.abs(error_mw)

    def _within(
        self, series: str, low_pu: Floats | float, high_pu: Floats | float, nominal: float
    ) -> Excesses:
        yield f"{series} is under its minimum", low_pu * nominal - self._plan[series]
        yield f"{series} is over its maximum", self._plan[series] - high_pu * nominal

    def _previous(self, series: str, initial: float) -> Floats:
        """Each period's value in the period before."""
        return np.append(self._history.latest.get(series, initial), self._plan[series][:-1])


def _ramp(running_pu: Floats, switching_pu: float | None, lower: Floats, higher: Floats) -> Floats:
    """The step allowed between two periods, given the status at its lower and its higher end."""
    running = np.nan_to_num(running_pu, nan=1) if switching_pu is not None else running_pu
    switching = 1 if switching_pu is None else switching_pu
    return running * lower + switching * (higher - lower)
