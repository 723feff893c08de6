"""What a plan must remember for later runs, and what a run takes from that.

A run is given at most one horizon of its past, with zeros where a component did not exist. Budgets
and minimum times reach further back, so a plan has counters beside PyPSA's own series.
"""

from collections.abc import Iterator, Mapping
from typing import Any
from zlib import crc32

import numpy as np
from numpy.typing import ArrayLike

from tieline.adapter import Area
from tieline.adapter.pypsa.file import (
    Component,
    Generator,
    GlobalConstraint,
    Link,
    NetworkFile,
    StorageUnit,
    Store,
)
from tieline.adapter.pypsa.gap import limits_of, unavailable
from tieline.adapter.pypsa.outage_periods import outages_before
from tieline.area.model.assemble import DECIMALS
from tieline.area.model.gap_rules import SKIPPED_DAY, Standing, across_gap, periods_in_service
from tieline.area.model.plan import IDLE_MW
from tieline.area.model.track import State
from tieline.common.arrays import Bools, Floats
from tieline.common.pypsa_plans import LAPSE, PLANNED, REAL_STATE, counter_name
from tieline.common.solver_interface import GAP
from tieline.study.errors import FieldError

_LEVELS = {"storage_units": "state_of_charge", "stores": "e"}
_CYCLIC = {"storage_units": "cyclic_state_of_charge", "stores": "e_cyclic"}
_FOR_EVER = 1_000_000  # periods
# The kind of counter that says what a budget limited. Plans that earlier releases stored lack it.
SUBJECT = "subject"
CYCLIC = "cyclic"  # They lack this too, which marks the periods in which a store was cyclic.
# Marks a plan whose run has corrected the counters that such a plan left.
RECOUNTED = "history/periods/recounted"
_HELD = {f"history/{kind}" for kind in ("exists", "level", "cycle", CYCLIC)}


class History:
    """The past of one run, as it bears on the components of today's file."""

    def __init__(self, file: NetworkFile, area: Area, *, recounts: bool = True) -> None:
        self._file, self._area = file, area
        self._recounts, self._has_recounted = recounts, False
        self._length = max(map(len, area.past.values()), default=0)
        # The latest output or level of each component that is not new.
        self.latest: dict[str, float] = {}
        for kind, attribute in ({"generators": "p"} | _LEVELS).items():
            for name in getattr(file, kind):
                if self._existed(series := f"{kind}/{name}/{attribute}")[-1:].any():
                    self.latest[series] = float(self._values(series)[-1])
        for series in (f"links/{name}/p" for name in file.links):
            if len(area.past.get(series, ())):
                self.latest[series] = self._last(series)
        # A generator that earlier plans of a network lacked was off, whatever its file says.
        self._new = (
            {n for n in file.generators if f"generators/{n}/p" not in self.latest}
            if self._last(PLANNED)
            else set()
        )
        self.latest |= {f"generators/{name}/p": 0 for name in self._new}
        # After a gap, `latest` has the least output that each can have reached. Its first step up
        # may be longer by so much, since it can also have reached more.
        self.leeway_mw: dict[str, float] = {}
        real = area.file.get(REAL_STATE, {})
        self._real: dict[str, dict[str, Any] | None] = real.get("units", {})
        self._counted_on = {name: self._count_on(name) for name in file.generators}
        is_unplanned = (
            each.committable and f"generators/{name}/p" not in self.latest
            for name, each in file.generators.items()
        )
        self.lapse = area.file.get(LAPSE, 0) if recounts and any(is_unplanned) else 0
        self._has_recounted |= self.lapse > 0  # Earlier releases left out those periods.
        self.after_gap: dict[str, Standing] = {}  # by committable generator
        self.latest |= real.get("levels", {})
        for name, state in self._real.items():
            if state:
                kind = "generators" if name in file.generators else "links"
                self.latest[f"{kind}/{name}/p"] = state["mw"]
        if gap := int(self._last(GAP)):
            self._cross_gap(gap)
        self._planned = self._last(PLANNED) or self._length
        # How much of each budget the file's periods before the open ones have used.
        self.spent = {name: self._spent(name) for name in file.global_constraints}

    def as_seen_by(self, plan: Mapping[str, ArrayLike]) -> "History":
        """A plan that an earlier release stored is checked by the counters that it was given."""
        return History(self._file, self._area, recounts=False) if self.is_miscounted(plan) else self

    def is_miscounted(self, plan: Mapping[str, ArrayLike]) -> bool:
        return self._has_recounted and not np.any(plan.get(RECOUNTED, 0))

    def _counts(self, name: str) -> Floats:
        """While a committable generator was none, it was on whenever it gave power."""
        item, generator = f"generators/{name}", self._file.generators[name]
        counts = self._past(counter_name("periods_on", item))
        had_no_status = (counts > 0) & (self._past(f"{item}/status") == 0)
        if not (generator.committable and had_no_status.any()):
            return counts
        on = np.where(had_no_status, np.abs(self._past(f"{item}/p")) > IDLE_MW, counts > 0)
        is_whole = self._last(PLANNED) <= self._length
        before = _stated_periods_on(generator) if is_whole else int(counts[0] - 1) * on[0]
        return np.where(had_no_status, _counted_on(before, on), counts)

    def _count_on(self, name: str) -> int:
        """Earlier releases counted a trip from the period before, in which the unit still ran."""
        counts = self._counts(name)
        counted = int(counts[-1]) if self._length else 0
        recounts = self._recounts and name not in self._real
        if recounts and counted < 0 and (ran := np.flatnonzero(counts > 0)).size:
            rested = self._length - 1 - int(ran[-1])
            if counted == -rested - 1 and not self._past(GAP)[ran[-1] :].any():
                self._has_recounted = True
                return -rested
        return counted

    def _cross_gap(self, periods: int) -> None:
        """A unit that was measured has had only the time since."""
        for kind, name, item in self._file.components():
            series, real = f"{kind}/{name}/p", self._real.get(name)
            gap = real["gap"] if real else periods
            if not (gap and isinstance(item, Generator | Link) and series in self.latest):
                continue
            limits, outages = limits_of(item), outages_before(self._file, self._area, name, gap)
            if isinstance(item, Generator) and item.committable:
                unit = self._across_gap(name, item, gap, outages)
                if real and unit.on != real["on"]:
                    continue
                self.after_gap[name] = unit
                low, high = unit.reach_mw or (unit.mw, unit.mw)
                if unit.reach_mw and not unit.on:  # A ramp takes the place of its start-up limit.
                    low, high = (
                        0,
                        max(min(high + limits.up_mw, limits.maximum_mw) - limits.start_mw, 0),
                    )
            else:
                left_mw = 0 if any(outages) else self.latest[series]
                low, high = limits.reach_mw(left_mw, periods_in_service(gap, outages))
            self.latest[series], self.leeway_mw[series] = low, high - low

    def _across_gap(self, name: str, unit: Generator, gap: int, outages: list[range]) -> Standing:
        held, stated = self.periods_on(name, unit), None
        left = Standing(held > 0, abs(held), self.latest[f"generators/{name}/p"])
        if self._last(SKIPPED_DAY):
            held = _stated_periods_on(unit)
            stated = Standing(held > 0, abs(held), np.nan if unit.p_init is None else unit.p_init)
        outages = outages + unavailable(self._area, name, unit, gap)
        return across_gap(left, limits_of(unit), gap, outages, stated)

    def level_before(self, series: str, store: Component) -> float:
        return self.latest.get(series, stated_level(store))

    def output_before(self, series: str, item: Generator | Link) -> float:
        """Of one that is not committable. NaN if it is unknown."""
        return self.latest.get(series, np.nan if item.p_init is None else item.p_init)

    def with_cycles_closed(self) -> NetworkFile:
        """A cyclic store that has a past starts from there, and ends where its cycle began."""
        changes = {}
        for kind, attribute in _LEVELS.items():
            changes[kind] = stores = dict(getattr(self._file, kind))
            for name, store in stores.items():
                if (closing_mwh := self._closing_mwh(kind, name)) is not None:
                    set_mwh = np.append(getattr(store, f"{attribute}_set")[:-1], closing_mwh)
                    # Without a carrier it stays out of the budgets, as it was while it was cyclic.
                    closed = {_CYCLIC[kind]: False, f"{attribute}_set": set_mwh, "carrier": ""}
                    stores[name] = store.model_copy(update=closed)
        return self._file.model_copy(update=changes)

    def with_real_budgets(self, file: NetworkFile) -> NetworkFile:
        """What was used beyond the plans is forgiven as far as the open periods cannot undo it."""
        budgets = dict(file.global_constraints)
        for name, amount in self._area.file.get(REAL_STATE, {}).get("unspent", {}).items():
            if budget := budgets.get(name):
                least = self.spent[name] - sum(
                    weight * self._rise_mwh(series, store)
                    for series, store, weight in file.counted(budget)
                    if isinstance(store, StorageUnit) and weight > 0
                )
                constant = max(budget.constant + amount, min(budget.constant, least))
                budgets[name] = budget.model_copy(update={"constant": constant})
        return file.model_copy(update={"global_constraints": budgets})

    def _rise_mwh(self, series: str, store: StorageUnit) -> float:
        """By the horizon's end, if it keeps all the inflow that it may. It is not made to pump,
        since there may be no power for that."""
        hours, before_mwh = self._file.snapshot_hours, self.level_before(series, store)
        due_mw = np.fmax(np.maximum(store.p_nom * store.p_min_pu, 0), store.p_set)
        gains_mwh = hours * (store.inflow - due_mw / store.efficiency_dispatch)
        shares, level_mwh = (1 - store.standing_loss) ** hours, before_mwh
        most_mwh = np.fmin(store.range_mwh[1], store.set_mwh)
        for share, gain_mwh, full_mwh in zip(shares, gains_mwh, most_mwh, strict=True):
            level_mwh = min(max(share * level_mwh + gain_mwh, 0), full_mwh)
        return float(level_mwh - before_mwh)

    def _closing_mwh(self, kind: str, name: str) -> float | None:
        """Where a cyclic store is to end, unless it is still free to choose."""
        store, item = getattr(self._file, kind)[name], f"{kind}/{name}"
        level, counter = f"{item}/{_LEVELS[kind]}", counter_name("cycle", item)
        if not (store.is_cyclic and level in self.latest):
            return None
        if not np.isnan(stated_mwh := getattr(store, f"{_LEVELS[kind]}_set")[-1]):
            return float(stated_mwh)
        # A later plan's counter is 0 in the kept periods, although no cycle had begun in them.
        has_begun = self._last(counter_name(CYCLIC, item)) or self._has_unmarked_cycle(item)
        began_mwh = self._last(counter) if has_begun else self.latest[level]
        return float(np.clip(began_mwh, *store.range_mwh)[-1])

    def _has_unmarked_cycle(self, item: str) -> bool:
        """One that an earlier release began. It gets no mark, which its periods would lack."""
        past = self._area.past
        return counter_name("cycle", item) in past and counter_name(CYCLIC, item) not in past

    def periods_on(self, name: str, generator: Generator) -> int:
        """For how long it has been on before the first open period, or off if that is negative."""
        item = f"generators/{name}"
        counted = self._counted_on[name]
        if not generator.committable:
            return max(counted, 1)
        if state := self._real.get(name):
            return int(max(state["periods"], 1) * (1 if state["on"] else -1))
        if unit := self.after_gap.get(name):
            return unit.periods if unit.on else -unit.periods
        stated = _stated_periods_on(generator)
        if counted:
            return counted
        if name in self._new:
            return -(generator.down_time_before or _FOR_EVER) - self._area.from_period
        if f"{item}/p" not in self.latest:
            return stated + int(np.sign(stated)) * self.lapse
        return int(_counted_on(stated, self._area.past.get(f"{item}/status", [1]))[-1])

    def has_just_switched(self, name: str) -> bool:
        """As the first open period begins. `periods_on` cannot say so, and has one period more."""
        state = self._real.get(name)
        return bool(state and not state["periods"] and self._file.generators[name].committable)

    def states(self, name: str, generator: Generator) -> list[State]:
        """As planned, at the ends of the last periods before the open ones."""
        item, held = f"generators/{name}", self.periods_on(name, generator)
        counts, mw = self._counts(name), self._past(f"{item}/p")
        begins = self._length - int(np.logical_and.accumulate(counts[::-1] != 0).sum())
        states = [*map(_state, counts[begins:].tolist(), mw[begins:].tolist())]
        stated = stated_state(generator)
        if 0 < len(states) == self._length == self._planned:  # They began as the file says.
            states.insert(0, stated)
        return states or [_state(held, self.latest.get(f"{item}/p", stated.mw))]

    def levels_mwh(self, series: str, store: StorageUnit | Store) -> Floats:
        """Likewise, since the file last lacked the store."""
        values = self._values(series)
        is_there = self._existed(series) & (np.abs(values - self._past(series)) < 1e-6)
        known = values[self._length - int(np.logical_and.accumulate(is_there[::-1]).sum()) :]
        if len(known) == self._length == self._planned and not (store.is_cyclic and len(known)):
            return np.append(stated_level(store), known)
        return known if len(known) else np.array([self.level_before(series, store)])

    def counters(self, plan: Mapping[str, ArrayLike]) -> dict[str, Floats]:
        """Those of a plan, calculated from its numbers as they will be published."""
        area, file, steps = self._area, self._file, np.arange(1.0, self._area.periods + 1)
        ones, counters = np.ones(area.periods), {PLANNED: self._planned + steps}
        for name, generator in file.generators.items():
            status = plan[f"generators/{name}/status"] if generator.committable else ones
            before = self.periods_on(name, generator) * (not self.has_just_switched(name))
            counters[counter_name("periods_on", f"generators/{name}")] = _counted_on(before, status)
        for kind, attribute in _LEVELS.items():
            for name, store in getattr(file, kind).items():
                item = f"{kind}/{name}"
                levels = np.asarray(plan[f"{item}/{attribute}"], float)
                counters |= {
                    counter_name("exists", item): ones,
                    counter_name("level", item): levels,
                }
                if not (store.is_cyclic and self._has_unmarked_cycle(item)):
                    counters[counter_name(CYCLIC, item)] = ones * store.is_cyclic
                if store.is_cyclic:  # A cycle that could not close keeps its aim for later runs.
                    closing_mwh = self._closing_mwh(kind, name)
                    aim_mwh = levels[-1] if closing_mwh is None else closing_mwh
                    counters[counter_name("cycle", item)] = ones * aim_mwh
        for name, constraint in file.global_constraints.items():
            use = np.zeros(area.periods)
            for series, component, weight in file.counted(constraint):
                values = np.asarray(plan[series], float).round(DECIMALS)
                if isinstance(component, Generator):
                    weights = constraint.per_mwh(weight, component.efficiency)
                    use += weights * file.snapshot_hours * values
                else:
                    use -= weight * np.diff(values, prepend=self.level_before(series, component))
            item = f"global_constraints/{name}"
            counters[counter_name("use", item)] = use
            counters[counter_name("used", item)] = self.spent[name] + use.cumsum()
            counters[counter_name("counted", item)] = area.from_period + steps
            counters[counter_name(SUBJECT, item)] = ones * _subject(constraint)
        if self._has_recounted:
            counters[RECOUNTED] = ones
        return counters | dict(self._of_absent(counters))

    def _of_absent(self, present: Mapping[str, Floats]) -> Iterator[tuple[str, Floats]]:
        """While the file lacks them, a generator is off and a store keeps its level."""
        zeros = np.zeros(self._area.periods)
        for series in sorted(self._area.past.keys() - present.keys()):
            kind, last = series.rpartition("/")[0], self._last(series)
            if kind == "history/periods_on" and last:
                yield series, _counted_on(int(last), zeros)
            elif kind in _HELD or series == RECOUNTED:  # A plan with that mark has it to its end.
                yield series, zeros + last
            elif kind.startswith("history/") and self._past(series).any():
                yield series, zeros  # A series that a plan lacks loses its past.

    def _spent(self, name: str) -> float:
        item, count = f"global_constraints/{name}", self._area.from_period
        constraint = self._file.global_constraints[name]
        is_same = np.isin(self._past(counter_name(SUBJECT, item)), (0, _subject(constraint)))
        periods = self._past(counter_name("counted", item)) * is_same
        use = np.where(periods > 0, self._past(counter_name("use", item)), self._use(constraint))
        # A total serves only if it was counted from the period at which today's file begins.
        in_file = np.arange(count - self._length, count) + 1
        if (totals := np.flatnonzero((periods == in_file) & (in_file > 0))).size:
            return float(
                self._past(counter_name("used", item))[totals[-1]] + use[totals[-1] + 1 :].sum()
            )
        if min(count, self._planned) > self._length:
            raise FieldError(
                f"counts from the file's start, but its use is known only for the last "
                f"{self._length} periods. Begin the file within those, with what was then left",
                "global_constraints",
                name,
            )
        return float(use[in_file > 0].sum())

    def check_budgets_stated(self) -> None:
        """Plans without the SUBJECT counter may have counted cyclic storage, by unknown weights."""
        if not any(series.startswith("history/cycle/") for series in self._area.past):
            return
        in_file = np.arange(-self._length, 0) + self._area.from_period >= 0
        for name in self._file.global_constraints:
            counted, subject = (
                self._past(counter_name(kind, f"global_constraints/{name}"))
                for kind in ("counted", SUBJECT)
            )
            if (in_file & (counted > 0) & (subject == 0)).any():
                reason = (
                    "was counted by an earlier release, which included cyclic storage. Begin the "
                    "file at the run's first open period, with what is then left as the `constant`"
                )
                raise FieldError(reason, "global_constraints", name)

    def _use(self, constraint: GlobalConstraint) -> Floats:
        """In each past period, by today's components, for periods whose plan did not count it."""
        use = np.zeros(self._length)
        for series, component, weight in self._file.counted(constraint):
            if isinstance(component, Generator):
                weights = constraint.per_mwh(weight, self._past_efficiency(series))
                use += weights * self._file.snapshot_hours * self._past(series)
            else:
                stated = stated_level(component)
                levels = np.where(self._existed(series), self._values(series), stated)
                use -= weight * np.diff(levels, prepend=stated)
        return use

    def _past_efficiency(self, series: str) -> Floats:
        """Periods before the file's first count towards none of its budgets."""
        name = series.removeprefix("generators/").removesuffix("/p")
        stated = np.atleast_1d(self._area.file["generators"][name].get("efficiency", 1.0))
        return stated.take(np.arange(-self._length, 0) + self._area.from_period, mode="clip")

    def _existed(self, series: str) -> Bools:
        item = series.rpartition("/")[0]
        marked = (self._past(counter_name("periods_on", item)) != 0) | (
            self._past(counter_name("exists", item)) != 0
        )
        has_marks = np.logical_or.accumulate(self._past(PLANNED) > 0)
        return np.where(has_marks, marked, series in self._area.past)

    def _values(self, series: str) -> Floats:
        """A past output or level. A store had its level even while the file lacked it."""
        item = series.rpartition("/")[0]
        is_kept = self._past(counter_name("exists", item)) != 0
        return np.where(is_kept, self._past(counter_name("level", item)), self._past(series))

    def _past(self, series: str) -> Floats:
        values = self._area.past.get(series, np.zeros(0))
        return np.concatenate([np.zeros(self._length - len(values)), values])

    def _last(self, series: str) -> float:
        values = self._area.past.get(series, np.zeros(0))
        return float(values[-1]) if len(values) else 0.0


def _subject(constraint: GlobalConstraint) -> int:
    """A positive number for what it limits, since a later file may use its name for another."""
    return 1 + crc32(f"{constraint.type}/{constraint.carrier_attribute}".encode()) % 999_999


def _state(periods_on: float, mw: float) -> State:
    return State(periods_on > 0, int(abs(periods_on)), mw * (periods_on > 0))


def stated_state(generator: Generator) -> State:
    """One that does not say its output is taken to give its least."""
    least_mw = float(generator.p_nom * generator.p_min_pu[0])
    periods_on = _stated_periods_on(generator) if generator.committable else 1
    return _state(periods_on, least_mw if generator.p_init is None else generator.p_init)


def _stated_periods_on(generator: Generator) -> int:
    return -generator.down_time_before or generator.up_time_before or -_FOR_EVER


def stated_level(store: Component) -> float:
    return store.e_initial if isinstance(store, Store) else dict(store)["state_of_charge_initial"]


def _counted_on(before: int, status: ArrayLike) -> Floats:
    counts = [before]
    for on in (np.asarray(status) > 0.5).tolist():
        counts.append(max(counts[-1], 0) + 1 if on else min(counts[-1], 0) - 1)
    return np.array(counts[1:], dtype=float)
