"""All of a PyPSA network that is linear, as one component of the built-in model.

Each quantity is named after its series in the plan. A bus that no line joins to the grid, such as
a battery's, has its balance among the component's rules.
"""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tieline.adapter.pypsa.allowances import Allowances
from tieline.adapter.pypsa.file import (
    Generator,
    GlobalConstraint,
    Link,
    NetworkFile,
    StorageUnit,
    Store,
)
from tieline.adapter.pypsa.history import History
from tieline.area.model.translation import UntranslatableError
from tieline.common.arrays import Floats
from tieline.solvers.problem import Component, Quantity, Rule

Weights = dict[str, Floats | float]


class ComponentDraft:
    """Collects the quantities and rules."""

    def __init__(
        self,
        file: NetworkFile,
        history: History,
        allowances: Allowances,
        grid_buses: Mapping[str, int],
        periods: int,
    ) -> None:
        self._file, self._history, self._buses = file, history, grid_buses
        self._allowances = allowances
        self._hours, self._zeros = file.snapshot_hours, np.zeros(periods)
        self._first, self._last = (1.0 * (np.arange(periods) == t) for t in (0, periods - 1))
        self._quantities: dict[str, Quantity] = {}
        self._rules: list[Rule] = []
        self._balances: dict[str, Weights] = defaultdict(dict)

    def finished(self, loads_mw: Mapping[str, Floats]) -> Component:
        off_grid = [bus for bus in self._file.buses if bus not in self._buses]
        balances = (Rule(self._balances[b], {}, loads_mw[b], loads_mw[b]) for b in off_grid)
        return Component("network", self._quantities, (*self._rules, *balances))

    def add_generator(self, series: str, generator: Generator) -> None:
        self._add_ramped(series, generator)
        self._feed(generator.bus, series, 1)

    def add_link(self, series: str, link: Link) -> None:
        self._add_ramped(series, link)
        self._feed(link.bus0, series, -1)
        self._feed(link.bus1, series, link.efficiency)

    def add_storage_unit(self, item: str, unit: StorageUnit) -> None:
        given, taken, level = (f"{item}/{x}" for x in ("p_dispatch", "p_store", "state_of_charge"))
        self._add(given, 0, unit.p_nom * unit.p_max_pu, unit.marginal_cost)
        self._add(taken, 0, -unit.p_nom * unit.p_min_pu)
        self._add(level, *self._allowances.limits[level], unit.marginal_cost_storage)
        self._feed(unit.bus, given, 1)
        self._feed(unit.bus, taken, -1)
        self._set_level(level, unit.state_of_charge_set)
        self._add_rule({given: 1, taken: -1}, {}, unit.p_set, unit.p_set)
        drains: Weights = {given: 1 / unit.efficiency_dispatch, taken: -unit.efficiency_store}
        if unit.inflow.any():
            self._add(f"{item}/spill", 0, unit.inflow, unit.spill_cost)
            drains[f"{item}/spill"] = 1
        self._add_energy(level, unit, drains, unit.inflow)

    def add_store(self, item: str, store: Store) -> None:
        given, level = f"{item}/p", f"{item}/e"
        low, high = self._allowances.limits[level]
        most_mwh = 2 * np.abs([low, high, *store.range_mwh]).max() + abs(
            self._history.level_before(level, store)
        )
        self._add(level, low, high, store.marginal_cost_storage)
        self._add(given, -most_mwh / self._hours, most_mwh / self._hours, store.marginal_cost)
        self._feed(store.bus, given, 1)
        self._set_level(level, store.e_set)
        self._set(given, store.p_set)
        self._add_energy(level, store, {given: 1}, self._zeros)

    def add_budget(self, name: str, constraint: GlobalConstraint) -> None:
        """A running total, in MWh of whatever counts most."""
        uses: Weights = {}
        left = constraint.constant - self._history.spent[name]
        for series, counted, weight in self._file.counted(constraint):
            if series not in self._quantities:
                raise UntranslatableError(f"global_constraints.{name} counts a committable unit")
            if isinstance(counted, Generator):
                uses[series] = constraint.per_mwh(weight, counted.efficiency) * self._hours
            else:
                uses[series] = -weight * self._last
                left -= weight * self._history.level_before(series, counted)
        if not uses:
            return
        scale, total = max(np.abs(use).max() for use in uses.values()), f"total of {name}"
        ample = 1 + sum(self._most(series, use).sum() for series, use in uses.items()) / scale
        self._add(total, -ample, ample)
        self._add_rule({total: -1} | {s: use / scale for s, use in uses.items()}, {total: 1}, 0, 0)
        at_end = np.where(self._last, left / scale, np.nan)
        low, high = (np.nan if constraint.sense == free else at_end for free in ("<=", ">="))
        self._add_rule({total: 1}, {}, low, high)

    def _add(
        self, name: str, low: Floats | float, high: Floats | float, hourly: Floats | float = 0
    ) -> None:
        self._quantities[name] = Quantity(
            low + self._zeros, high + self._zeros, self._hours * hourly
        )

    def _add_rule(
        self, now: Weights, before: Weights, low: Floats | float, high: Floats | float
    ) -> None:
        """As in PyPSA, NaN is no limit."""
        if not (np.isnan(low).all() and np.isnan(high).all()):
            self._rules.append(Rule(now, before, np.fmax(low, -np.inf), np.fmin(high, np.inf)))

    def _set(self, name: str, values: Floats) -> None:
        old = self._quantities[name]
        low, high = np.fmax(old.minimum, values), np.fmin(old.maximum, values)
        self._quantities[name] = replace(old, minimum=low, maximum=high)

    def _set_level(self, level: str, set_mwh: Floats) -> None:
        if not (aim := self._allowances.aims.get(level)):
            self._set(level, set_mwh)
            return
        limits, under, over = self._quantities[level], f"{level} under", f"{level} over"
        low, high, price = aim
        for name, most_mwh in ((under, low - limits.minimum), (over, limits.maximum - high)):
            self._add(name, 0, np.fmax(most_mwh, 0), price / self._hours)
        self._add_rule({level: 1, under: 1, over: -1}, {}, low, high)

    def _most(self, name: str, weight: Floats | float) -> Floats:
        quantity = self._quantities[name]
        return np.asarray(np.abs(weight) * np.abs([quantity.minimum, quantity.maximum]).max(axis=0))

    def _feed(self, bus: str, name: str, weight: Floats | float) -> None:
        """A quantity feeds one bus of the grid at one rate. Anything more takes a second."""
        if bus not in self._buses:
            self._balances[bus][name] = self._balances[bus].get(name, 0) + weight
            return
        if self._quantities[name].supply_mw or np.ptp(weight):
            most, fed = 1 + self._most(name, weight), f"{name} at {bus}"
            self._add(fed, -most, most)
            self._add_rule({name: weight, fed: -1}, {}, 0, 0)
            name, weight = fed, 1
        rate = float(np.max(weight))
        self._quantities[name] = replace(
            self._quantities[name], supply_mw=rate, bus=self._buses[bus]
        )

    def _add_ramped(self, series: str, item: Generator | Link) -> None:
        self._add(
            series, item.p_nom * item.p_min_pu, item.p_nom * item.p_max_pu, item.marginal_cost
        )
        self._set(series, item.p_set)
        up, down = item.ramps_pu()
        before_mw = np.where(self._first, self._history.output_before(series, item), 0)
        leeway_mw = self._first * self._history.leeway_mw.get(series, 0)
        limits_mw = before_mw - item.p_nom * down, before_mw + leeway_mw + item.p_nom * up
        self._add_rule({series: 1}, {series: -1}, *limits_mw)

    def _add_energy(
        self, level: str, store: StorageUnit | Store, drains: Weights, inflow_mw: Floats
    ) -> None:
        hours, kept = self._hours, (1 - store.standing_loss) ** self._hours
        now: Weights = {level: 1 / hours} | drains
        if store.is_cyclic:  # A constant quantity brings the last level round to the first period.
            final, is_later = f"final {level}", np.where(self._first, np.nan, 0)
            limits = self._quantities[level]
            self._add(final, limits.minimum[-1], limits.maximum[-1])
            self._add_rule({final: 1}, {final: -1}, is_later, is_later)
            at_end = np.where(self._last, 0, np.nan)
            self._add_rule({final: 1, level: -1}, {}, at_end, at_end)
            now[final] = -kept * self._first / hours
        else:
            before_mwh = self._history.level_before(level, store)
            before_mwh *= kept[0] if level in self._history.latest else 1
            inflow_mw = inflow_mw + self._first * before_mwh / hours
        self._add_rule(now, {level: -kept / hours}, inflow_mw, inflow_mw)
