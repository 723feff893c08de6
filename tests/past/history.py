"""A random history of one area, in which every run is held against the model.

Two things must be true of each. It starts from the model's state, and its plan keeps every unit's
and store's limits from there.
"""

from dataclasses import replace
from math import inf
from random import Random
from typing import Any

from tests.past.files import FIRST_STATE, PERIODS, PLANT, STORES, UNITS, opening_of, rows_of
from tests.past.model import HOUR, TOLERANCE, Measurement, Model, Outage, Standing

LONGEST_HOURS = 7  # of any minimum time


class History:
    """`area` is one of areas.py. Its horizon begins at hour `start`, and is open from `opens`."""

    def __init__(self, area, seed, *, revises=False):
        self.area, self.rng = area, Random(seed)
        self._reviser = Random(f"revisions/{seed}") if revises else None
        self._has_past = False  # Without times, plans have none until something has been stated.
        self.model = Model(dict(PLANT), FIRST_STATE, heard_from=-PERIODS)
        self.start = self.opens = self.file_start = 0
        self.versions = {}  # the start and the plans of each that a run may go back to
        self.version = 0

    def play(self, steps):
        statements = [self._measure] * 4 + [self._withdraw, self._trip, self._trip]
        for _ in range(self.rng.choice([0, 0, 2])):
            self._measure()
        self._run(0, 0)
        events = [*statements, self._repair, self._take_back, *[self._any_run] * 4]
        events += [self._lapse, self._adopt, self._go_back] * self.area.has_times
        for _ in range(steps):
            self.rng.choice(events)()
        self._any_run()

    @property
    def _bound(self):
        """In minutes: a gateway takes no statement about an earlier time."""
        return (self.start - PERIODS) * HOUR if self.area.has_times else 0

    def _minute(self):
        rng, step = self.rng, 10 if self.area.has_times else HOUR
        near = self.opens * HOUR + step * rng.randint(-3 * HOUR // step, 2 * HOUR // step)
        far = rng.randrange(self._bound, (self.start + PERIODS) * HOUR, step)
        return max(rng.choice([near, near, far]), self._bound)

    def _measurement(self):
        rng, name = self.rng, self.rng.choice([*PLANT])
        last = self.model.last_measurement(name)
        is_correction = last and last.at >= self._bound and rng.random() < 0.25
        at = last.at if is_correction else self._minute()
        if name in STORES:
            return Measurement(name, at, rng.uniform(0, STORES[name].capacity_mwh))
        mw = rng.choice([None, rng.uniform(UNITS[name].least_mw, UNITS[name].most_mw)])
        held = rng.choice([0, HOUR, 9 * HOUR, *[10, 40] * self.area.has_times])
        return Measurement(name, at, mw, at - held)

    def _measure(self):
        new = self._measurement()
        if new != self.model.last_measurement(new.name):
            self.model.measurements.append(new)
            self.area.measure(new)

    def _withdraw(self):
        lasts = filter(None, map(self.model.last_measurement, PLANT))
        if recent := [each.name for each in lasts if each.at >= self._bound]:
            self.model.withdraw(name := self.rng.choice(recent))
            self.area.withdraw(name)

    def _trip(self):
        name, begins = self.rng.choice([*PLANT]), self._minute()
        length = self.rng.choice([HOUR, 2 * HOUR, inf, *[10] * self.area.has_times])
        new, own = Outage(name, begins, begins + length), self.model.outages
        # One for the same hours would correct the other.
        if not any(o.name == name and o.begins <= new.until and begins <= o.until for o in own):
            own.append(new)
            self.area.record(new)

    def _repair(self):
        """In a study of other days than the clock's, the present is the first open period."""
        present, own = self.opens * HOUR, self.model.outages
        under_way = [i for i, o in enumerate(own) if o.begins < present < o.until]
        if under_way and self.area.has_times:
            i = self.rng.choice(under_way)
            own[i] = replace(own[i], until=present, is_stamped=True)
            self.area.repair(own[i])

    def _take_back(self):
        if recent := [each for each in self.model.outages if each.begins >= self._bound]:
            self.model.outages.remove(outage := self.rng.choice(recent))
            self.area.take_back(outage)

    def _revise(self):
        """A new file has other limits."""
        rng = self._reviser
        plant: dict[str, Any] = self.model.plant
        if not (rng and self._has_past and rng.random() < 0.5):
            return
        for name in UNITS:
            times = {key: rng.randint(1, LONGEST_HOURS) for key in ("up_hours", "down_hours")}
            plant[name] = plant[name]._replace(ramp_mw=rng.choice([40, 80, 160]), **times)
        for name in STORES:
            capacity_mwh = plant[name].capacity_mwh + rng.choice([0, 25])
            inflow_mw = STORES[name].inflow_mw * rng.choice([0.5, 1, 2])
            plant[name] = plant[name]._replace(capacity_mwh=capacity_mwh, inflow_mw=inflow_mw)
        self.area.load(self.model.stated, self.file_start, plant)

    def _any_run(self):
        rng = self.rng
        start = self.start + rng.choice([0, 0, 0, 1, 3, PERIODS]) * self.area.has_times
        earliest = max(self.file_start - start, not self.area.has_times)
        last = min(self.start + PERIODS - start, PERIODS - 1)
        scenario = [self._measurement()] if rng.random() < 0.15 else []
        self._run(start, rng.randint(earliest, max(last, earliest)), scenario)

    def _lapse(self):
        """The next run opens after the last plan's end, perhaps with a file that begins then."""
        rng, end = self.rng, self.start + PERIODS
        opens, first = end + rng.randint(1, 5), rng.randrange(PERIODS) * self.area.can_lapse
        if rng.random() < 0.4:
            self.file_start = rng.randint(end + 1, opens)
            stated: dict[str, object] = {
                n: rng.uniform(0, s.capacity_mwh) for n, s in STORES.items()
            }
            # A horizon to which no plan leads takes an earlier file's counts for its period 0.
            least = 9 if opens - first > max(end, self.file_start) else 1
            for name, unit in UNITS.items():
                mw = rng.choice([None, unit.least_mw + 20])
                stated[name] = Standing(mw, rng.randint(least, 9))
            self.area.load(stated, self.file_start, self.model.plant)
            self.model.restart(self.file_start, stated)
            self.versions.clear()
        self._run(opens - first, first)

    def _adopt(self):
        """The area is cut off across a roll, plans for itself, and then takes part again."""
        if not self.area.can_adopt:
            return
        rng, end = self.rng, self.start + PERIODS
        start = self.start + rng.randint(3, PERIODS)
        first = rng.randint(end - start, PERIODS - 1)
        for each in dict.fromkeys([end - start, first]):
            self._revise()
            self._check(self.area.adopt(start, each, self._prices()), start, each)
            rng.choice([self._measure, self._trip])()
        opens = rng.randint(max(start + first, end + 1), start + PERIODS - 1)
        start = rng.randint(opens - PERIODS + 1, opens)
        self._run(start, opens - start)

    def _go_back(self):
        recent = [n for n, (start, _) in self.versions.items() if 0 < self.start - start <= PERIODS]
        if recent:
            start, self.model.plans = self.versions[version := self.rng.choice(recent)]
            first = self.rng.randint(max(self.file_start - start, 0), PERIODS - 1)
            self.versions.clear()
            self._run(start, first, back_to=version)

    def _prices(self):
        level = self.rng.choice([-20, 10, 40])
        return [level + self.rng.uniform(-40, 40) for _ in range(PERIODS)]

    def _run(self, start, first, scenario=(), back_to=0):
        self._revise()
        self._has_past |= bool(self.area.has_times or self.model.measurements or self.model.outages)
        plan = self.area.run(start, first, self._prices(), scenario, back_to)
        self._check(plan, start, first, scenario)
        self.start, self.opens, self.version = start, start + first, self.version + 1
        self.versions[self.version] = start, self.model.plans

    def _check(self, plan, start, first, scenario=()):
        model, hour = self.model, start + first
        real = {name: model.state(name, hour, scenario) for name in PLANT}
        rows = {name: rows_of(plan, name)[first:] for name in PLANT}
        for name, state in real.items():
            began = opening_of(plan, name, first)
            began = self._planned(name, hour) if began is None else began
            assert _is_same(name, began, state), f"{name} began hour {hour} at {began}, not {state}"
            for fault in model.broken_limits(name, hour, state, rows[name]):
                raise AssertionError(fault)
        model.publish(hour, real, rows)

    def _planned(self, name, hour):
        """Where the plans alone have left it. It keeps its state in hours without one."""
        last = max((t for t in self.model.plans if t < hour), default=None)
        state, held = self.model.stated[name], hour - self.model.stated_at
        if last is not None:
            (before, row, _), held = self.model.plans[last][name], hour - last - 1
            state = before.then(row.mw) if name in UNITS else row.level_mwh
        return state._replace(hours=state.hours + held) if name in UNITS else state


def _is_same(name, one, other):
    if name in STORES:
        return abs(one - other) <= TOLERANCE
    return one.gives_as(other) and min(one.hours, LONGEST_HOURS) == min(other.hours, LONGEST_HOURS)
