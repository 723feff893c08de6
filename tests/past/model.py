"""Where each unit and store stands, by the rules of docs/real-state.md.

It imports nothing from Tieline, and forgets nothing. Times are minutes, and periods are hours.
"""

from dataclasses import dataclass, field, replace
from math import inf
from typing import Any, NamedTuple

HOUR, TOLERANCE = 60, 2e-3


class Unit(NamedTuple):
    least_mw: float
    most_mw: float
    ramp_mw: float
    switching_mw: float  # the most in its first period on, and in its last
    up_hours: int
    down_hours: int


class Store(NamedTuple):
    capacity_mwh: float
    discharge_mw: float
    charge_mw: float
    inflow_mw: float


class Standing(NamedTuple):
    mw: float | None  # None is off.
    hours: int  # whole ones since it started or stopped

    def then(self, mw):
        return Standing(mw, self.hours + 1 if (mw is None) == (self.mw is None) else 1)

    def gives_as(self, other):
        if self.mw is None or other.mw is None:
            return self.mw is other.mw
        return abs(self.mw - other.mw) <= TOLERANCE


class Row(NamedTuple):
    """A period of a plan. A unit's `mw` is None if it is off."""

    mw: float | None
    level_mwh: float = 0


@dataclass(frozen=True)
class Measurement:
    name: str
    at: int
    value: float | None  # a store's level, or a unit's output
    since: int | None = None
    is_withdrawn: bool = False

    @property
    def hour(self):
        nearest = (self.at + HOUR // 2 - 1) // HOUR
        return nearest if self.since is None else max(nearest, -(-self.since // HOUR))


@dataclass(frozen=True)
class Outage:
    name: str
    begins: int
    until: float = inf
    is_stamped: bool = False

    def touches(self, hour):
        return self.begins < (hour + 1) * HOUR and hour * HOUR < self.until


@dataclass
class Model:
    plant: dict[str, Unit | Store]
    stated: dict[str, Any]  # by a file: a unit's Standing, or a store's level
    stated_at: int = 0  # That is an hour.
    heard_from: float = -inf
    measurements: list[Measurement] = field(default_factory=list)  # in the order of statement
    outages: list[Outage] = field(default_factory=list)
    # By hour and name: the state that a plan began the hour with, its row, and its file's limits.
    plans: dict[int, dict[str, tuple[Any, Row, Any]]] = field(default_factory=dict)

    def last_measurement(self, name):
        return next((m for m in reversed(self.measurements) if m.name == name), None)

    def withdraw(self, name):
        i = max(i for i, m in enumerate(self.measurements) if m.name == name)
        self.measurements[i] = replace(self.measurements[i], is_withdrawn=True)

    def restart(self, hour, stated):
        """A file begins after the last plan has ended."""
        self.stated, self.stated_at, self.heard_from, self.plans = stated, hour, hour, {}

    def publish(self, first, openings, rows):
        self.plans = {hour: steps for hour, steps in self.plans.items() if hour < first}
        for name, state in openings.items():
            for hour, row in enumerate(rows[name], first):
                self.plans.setdefault(hour, {})[name] = state, row, self.plant[name]
                state = state.then(row.mw) if isinstance(state, Standing) else row.level_mwh

    def state(self, name, hour, scenario=()):
        """As that hour begins."""
        part, begins, state = self.plant[name], self.stated_at, self.stated[name]
        known_at, outages = begins * HOUR, [o for o in self.outages if o.name == name]
        due = [m for m in (*self.measurements, *scenario) if m.name == name and m.hour <= hour]
        due = sorted((m for m in due if not m.is_withdrawn), key=lambda m: m.at)
        if due and isinstance(part, Unit) and due[-1].value is not None:
            outages = [o for o in outages if not (o.is_stamped and o.begins < due[-1].at)]
        if due and due[-1].hour >= self.heard_from:
            begins, known_at, state = due[-1].hour, due[-1].at, due[-1].value
            if isinstance(part, Unit):
                state = Standing(state, (begins * HOUR - due[-1].since) // HOUR)
        outages = [
            replace(o, begins=max(o.begins, known_at)) for o in outages if o.until > known_at
        ]
        is_on = isinstance(state, Standing) and state.mw is not None
        if is_on and any(o.begins < begins * HOUR for o in outages):
            state = Standing(None, 0)
        for t in range(begins, hour):
            step, out = self.plans.get(t, {}).get(name), [o.begins for o in outages if o.touches(t)]
            if isinstance(part, Store):
                state = _level_after(state, step, is_out=bool(out))
            elif (after := _standing_after(state, step)).mw is None or not out:
                state = after
            else:
                state = Standing(None, 0) if min(out) > t * HOUR else state.then(None)
        return state

    def broken_limits(self, name, first, opening, rows):
        """Of a plan's open periods. After hours without a plan a unit may be at any output."""
        part, state = self.plant[name], opening
        for hour, row in enumerate(rows, first):
            is_out = any(o.name == name and o.touches(hour) for o in self.outages)
            if isinstance(part, Store):
                spilled_mwh = state + part.inflow_mw - row.mw - row.level_mwh
                is_right = _within(spilled_mwh, 0, part.inflow_mw)
                is_right &= _within(row.level_mwh, 0, part.capacity_mwh)
                is_right &= not is_out or abs(row.mw) <= TOLERANCE
                state = row.level_mwh
            else:
                is_free = hour == first and first - 1 not in self.plans
                is_right = (
                    row.mw is None if is_out else _may_go(part, state, row.mw, is_free=is_free)
                )
                state = state.then(row.mw)
            if not is_right:
                yield f"{name} in hour {hour}, from {opening} in hour {first}: {rows}"


def _within(value, low, high):
    return low - TOLERANCE <= value <= high + TOLERANCE


def _has_served(unit, state):
    return state.hours >= (unit.down_hours if state.mw is None else unit.up_hours)


def _may_go(unit, state, mw, *, is_free):
    if (mw is None) != (state.mw is None):
        switching_mw = state.mw if mw is None else mw
        return _has_served(unit, state) and (is_free or _within(switching_mw, 0, unit.switching_mw))
    return mw is None or is_free or _within(mw - state.mw, -unit.ramp_mw, unit.ramp_mw)


def _level_after(level_mwh, step, *, is_out):
    if step is None:
        return level_mwh
    before_mwh, row, store = step
    is_idled = is_out and abs(row.mw) > 1e-3
    change_mwh = store.inflow_mw if is_idled else row.level_mwh - before_mwh
    return min(max(level_mwh + change_mwh, 0), store.capacity_mwh)


def _standing_after(state, step):
    if step is None:
        return state.then(state.mw)
    planned, (aim_mw, _), unit = step
    may_switch = _has_served(unit, state)
    if state.gives_as(planned) and (may_switch or state.hours >= planned.hours):
        return state.then(aim_mw)
    if state.mw is None:
        return state.then(min(aim_mw, unit.switching_mw) if aim_mw and may_switch else None)
    if aim_mw is None and may_switch and state.mw <= unit.switching_mw + TOLERANCE:
        return state.then(None)
    step_mw = min(max((aim_mw or 0) - state.mw, -unit.ramp_mw), unit.ramp_mw)
    return state.then(max(state.mw + step_mw, unit.least_mw))
