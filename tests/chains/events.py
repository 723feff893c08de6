"""The events of a chain, drawn from its seed."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from random import Random

from tests.chains.absence import Absence
from tests.chains.chain import Chain, Request
from tests.chains.cluster import LocalCluster
from tests.chains.history import Checkpoint
from tests.chains.reality import with_facts
from tests.chains.system import (
    FORECAST_PERIODS,
    PERIODS,
    Measurement,
    System,
    UnitState,
    random_system,
    with_contingencies,
    with_real_features,
)
from tests.cluster.rig import write_json

EVENTS = 16
COORDINATOR = None


def play(seed: int, folder: Path, deadline_s: int, *, faults: bool = False) -> Counter[str]:
    """Plays one chain on a new cluster, and counts what happened."""
    cluster = LocalCluster(folder, Random(f"{seed}/faults") if faults else None)
    system = random_system(Random(seed))
    if seed % 2:
        system = with_real_features(system, Random(f"{seed}/features"))
    if seed % 3 == 2:
        system = with_contingencies(system, Random(f"{seed}/contingencies"))
    system = replace(system, standing_votes=seed % 4 >= 2)
    chain = Chain(folder, cluster, system, deadline_s)
    try:
        cluster.up()
        _Events(chain, seed).play()
    finally:
        cluster.down()
    return chain.counts


def _nothing() -> None:
    """What an operator does most of the time."""


class _Events:
    def __init__(self, chain: Chain, seed: int) -> None:
        self._chain, self._seed, self._rng = chain, seed, Random()
        self._cluster, self._original = chain.cluster, chain.system
        # The party whose group is backed up, with the system and the version at that time.
        self._backup: tuple[str | None, System, int] | None = None
        self._stranded = False
        self._began_afresh = 0  # the period before which some area has no plans

    @property
    def _system(self) -> System:
        return self._chain.system

    def play(self) -> None:
        weights: dict[Callable[[], object], int] = {
            self._run: 12,
            self._run_with_scenario: 8,
            self._unit_outage: 4,
            self._tie_outage: 4,
            self._cancel_outage: 2,
            self._revise_forecast: 2,
            self._revise_unit: 2,
            self._correct_initial_state: 1,
            self._change_grid: 4,
            self._hold: 1,
            self._date_limits: 2,
            self._back_up_or_restore: 3,
        }
        for step in range(EVENTS):
            self._rng.seed(f"{self._seed}/{step}/stores")
            if self._system.stores and self._chain.latest.version and self._rng.random() < 0.3:
                self._change_store()
            self._rng.seed(f"{self._seed}/{step}/absence")
            if self._system.standing_votes and self._rng.random() < 0.1:
                self._go_on_without()
            self._rng.seed(f"{self._seed}/{step}/measurements")
            if self._system.timed and self._chain.latest.version and not self._stranded:
                stating = {self._measure: 30, self._withdraw: 8, self._lapse: 4, _nothing: 58}
                self._rng.choices(list(stating), list(stating.values()))[0]()
            if self._stranded:
                return
            # Each step has its own numbers, so that a different result moves no later event.
            self._rng.seed(f"{self._seed}/{step}")
            event = self._rng.choices(list(weights), list(weights.values()))[0]
            if step in (0, EVENTS - 1) and event != self._run_with_scenario:
                event = self._run
            self._cluster.note(f"step {step}: {event.__name__.strip('_').replace('_', ' ')}")
            event()
            if self._stranded:
                return

    # Runs.

    def _request(self) -> Request:
        rng, versions = self._rng, self._chain.versions
        base = rng.choice(versions) if rng.random() < 0.08 else versions[-1]
        base = base if base.version and self._system.timed else versions[-1]
        improve_for_s = rng.choice([0, 0, 1])
        if not base.version:
            return Request(base, improve_for_s=improve_for_s)
        rolls = self._system.timed and rng.random() < (0.3 if base.offset else 0.6)
        shift = rng.randint(1, PERIODS) if rolls else 0
        first = rng.choice([0, rng.randint(0, min(PERIODS - shift, PERIODS - 1))])
        if any(tie.sign != base.signs[name] for name, tie in self._system.ties.items()):
            first = 0  # No run may keep periods in which a tie's ends were the other way round.
        return Request(base, shift, first, rng.random() < 0.2, improve_for_s=improve_for_s)

    def _run(self) -> None:
        self._chain.run(self._request())

    def _run_with_scenario(self) -> None:
        request, system = self._request(), self._system
        unit, tie = self._slow_unit(), self._rng.choice(list(system.ties))
        changed = [
            self._derated(unit),
            self._raised(unit),
            self._narrowed(tie),
            system.with_unit(unit, replace(system.units[unit], maximum_mw=0)),
            system.with_tie(tie, replace(system.ties[tie].within(0, 0), ramp_mw=None)),
            system.with_tie(tie, replace(system.ties[tie], removed=True)),
        ]
        # A unit that no version has had would be a new one, whose state only its file can tell.
        if request.what_if or request.offset + request.first:
            changed.append(system.with_unit(unit, replace(system.units[unit], removed=True)))
        self._chain.run(replace(request, scenario=self._rng.choice(changed)))

    def _hold(self) -> None:
        """Only a plan that was confirmed on the present files can be held, so a run comes first."""
        if not self._chain.run(replace(self._request(), what_if=False)):
            return
        held, other = self._rng.sample(list(self._system.areas), 2)
        self._chain.load(self._new_forecast(other, 5))
        self._cluster.kill_worker(held)
        base = self._chain.latest
        self._chain.run(Request(base, first=self._rng.randrange(base.first, PERIODS), held=held))
        self._cluster.up()

    def _go_on_without(self) -> None:
        """An area is out of reach, or else has no worker, in a run that may roll to midnight.
        Whether its vote covers that run is for the service to find out."""
        rng = self._rng
        area, other = rng.sample(list(self._system.areas), 2)
        held, votes = rng.random() < 0.35, rng.choice([1, 1, 2])
        request = replace(self._request(), what_if=False)
        for vote in range(votes):  # A second vote must owe nothing to the plans of the first.
            if not self._chain.run(request):
                self._stranded = vote > 0
                return
            absence, base = Absence(self._chain, area), self._chain.latest
            self._change_under_vote(absence, area, cut_off=not held and rng.random() < 0.6)
            request = Request(base, first=base.first)
        self._chain.load(self._new_forecast(other, 5))
        shift = absence.roll * (rng.random() < 0.6)
        confirmed = max(base.first - shift, 0) * (rng.random() < 0.7)
        absence.run(shift, rng.randint(confirmed, PERIODS - max(shift, 1)), held=held)
        if absence.has_departed:  # This run has the same past whichever plan the area follows.
            self._stranded = not self._chain.run(request)

    def _change_under_vote(self, absence: Absence, area: str, *, cut_off: bool) -> None:
        rng, system = self._rng, self._system
        kind = rng.choice(["nothing", "forecast", "forecast", "unit", "unit", "tie"])
        self._cluster.note(f"under the vote of {area}, a change of: {kind}")
        if kind == "tie":
            self._tie_outage(absence.roll)
        elif kind == "forecast":
            revised = self._new_forecast(area, rng.choice([5, 40, 150]))
            with absence.changing_files(cut_off=cut_off, adopts=rng.random() < 0.6):
                self._chain.revise(area, revised)
            self._chain.load(revised)
        elif kind == "unit" and system.timed:  # Without times, any outage may count as a trip.
            with absence.changing_files(cut_off=cut_off, adopts=rng.random() < 0.6):
                self._new_outage(f"{area}-{rng.choice(['base', 'mid'])}", absence.roll)

    # Outages.

    def _new_outage(self, name: str, beyond: int = 2) -> None:
        """It may begin up to so many periods beyond the horizon."""
        periods = PERIODS + beyond * self._system.timed
        start = self._chain.latest.offset + self._rng.randrange(periods)
        stop = self._rng.choice([start + 1, start + 2, start + 4, FORECAST_PERIODS])
        if all(outage.start != start for outage in self._system.outages()[name]):
            self._chain.record_outage(name, range(start, stop))

    def _unit_outage(self) -> None:
        self._new_outage(self._slow_unit())

    def _tie_outage(self, beyond: int = 2) -> None:
        if ties := [name for name, tie in self._system.ties.items() if not tie.removed]:
            self._new_outage(self._rng.choice(ties), beyond)

    def _cancel_outage(self) -> None:
        recorded = [(n, o) for n, outages in self._system.outages().items() for o in outages]
        if recorded:
            self._chain.cancel_outage(*self._rng.choice(recorded))

    # Measurements.

    def _measure(self) -> None:
        """Some of an area's units and stores, for any period of the horizon or for its end."""
        rng, system, latest = self._rng, self._system, self._chain.latest
        area = rng.choice(list(system.areas))
        period = max(latest.offset + rng.choice([latest.first, rng.randint(0, PERIODS)]), 1)
        names = [name for name in self._plant(area) if self._has_room(name) and rng.random() < 0.6]
        if measured := {name: self._measurement(name, period) for name in names}:
            self._chain.measure(area, measured, as_table=rng.random() < 0.5)

    def _plant(self, area: str) -> list[str]:
        return [
            name
            for name in self._system.units | self._system.stores
            if self._system.owner(name) == area
        ]

    def _has_room(self, name: str) -> bool:
        """A gateway keeps four, and a lapse or a restore may need one."""
        return len(self._system.measurements.get(name, ())) < 3

    def _measurement(self, name: str, period: int) -> Measurement:
        rng, system = self._rng, self._system
        if store := system.stores.get(name):
            return Measurement(period, level_mwh=round(rng.uniform(0, store.capacity_mwh), 1))
        unit = system.units[name]
        on = unit.maximum_mw > 0 and rng.random() < (0.9 if unit.must_run else 0.6)
        mw = round(rng.uniform(unit.minimum_mw, unit.maximum_mw), 1) * on
        return Measurement(period, UnitState(on, rng.choice([0, 1, 2, 5, 9]), mw))

    def _withdraw(self) -> None:
        """The last that was stated, if it is of this horizon and no other lies ahead."""
        latest = self._chain.latest
        for name, (*others, last) in self._system.measurements.items():
            corrected = last.period * (last.period <= latest.offset + latest.first)
            is_alone = all(
                each.withdrawn or each.period <= latest.offset or each.period == corrected
                for each in others
            )
            is_recent = last.period > max(latest.offset, self._began_afresh)
            if is_alone and is_recent and not last.withdrawn and self._rng.random() < 0.5:
                area = self._system.owner(name) or ""
                self._chain.measure(area, {name: replace(last, withdrawn=True)}, as_table=False)
                self._chain.counts["withdrawals"] += 1
                return

    def _lapse(self) -> None:
        """The next horizon begins after a gap. The judge has no rules for units in a gap, so each
        is measured at its end. A store may be measured in it."""
        rng, base = self._rng, self._chain.latest
        shift = PERIODS + rng.randint(1, 3)
        for area in self._system.areas:
            start = base.offset + shift
            periods = {
                name: start - rng.randint(0, 1) * (name in self._system.stores)
                for name in self._plant(area)
                if name in self._system.units or rng.random() < 0.5
            }
            measured = {name: self._measurement(name, period) for name, period in periods.items()}
            self._chain.measure(area, measured, as_table=rng.random() < 0.5)
        self._stranded = not self._chain.run(Request(base, shift))
        self._began_afresh = base.offset + shift
        del self._chain.versions[:-1]
        self._chain.counts["lapses"] += not self._stranded

    # Changes of the files.

    def _slow_unit(self) -> str:
        return self._rng.choice([name for name, u in self._system.units.items() if u.minimum_mw])

    def _derated(self, name: str) -> System:
        unit = self._system.units[name]
        return self._system.with_unit(name, replace(unit, maximum_mw=unit.minimum_mw + 20))

    def _raised(self, name: str) -> System:
        unit = self._system.units[name]
        minimum_mw, switching_mw = unit.minimum_mw + 15, unit.switching_mw + 15
        return self._system.with_unit(
            name, replace(unit, minimum_mw=minimum_mw, switching_mw=switching_mw)
        )

    def _narrowed(self, name: str) -> System:
        limit_mw = self._rng.choice([10, 40, 80])
        return self._system.with_tie(name, self._system.ties[name].within(-limit_mw, limit_mw))

    def _new_forecast(self, name: str, error_mw: float) -> System:
        area = self._system.areas[name]
        demand_mw = [round(mw + self._rng.uniform(-error_mw, error_mw), 2) for mw in area.demand_mw]
        return self._system.with_area(name, area.with_demand(demand_mw))

    def _revise_forecast(self) -> None:
        """A change of a tenth of a megawatt is what leaves the two ends of a tie apart."""
        area = self._rng.choice(list(self._system.areas))
        revised = self._new_forecast(area, self._rng.choice([0.1, 0.1, 40]))
        if self._rng.random() < 0.5:
            self._revise_beside_the_folder(area, revised)
        self._chain.load(revised)

    def _revise_beside_the_folder(self, area: str, revised: System) -> None:
        """A load of the old forecast, with or without another edit, must leave the revision."""
        cluster, path = self._cluster, f"areas/{area}.json"
        old = self._system.files()[path]
        self._chain.revise(area, revised)
        if self._rng.random() < 0.5:
            write_json(cluster.study / path, old | {"x-edited": True})
            assert path in cluster.command("load", statuses=(2,)).stderr
            cluster.command("load", "--keep", path)
        else:
            assert cluster.command("load", "--json").json()["kept"] == [path]
        self._rng.choice([self._run, self._run_with_scenario])()

    def _revise_unit(self) -> None:
        """A unit is lost or derated in its file, and the next such event repairs it."""
        system, name = self._system, self._slow_unit()
        for label, unit in system.units.items():
            if unit.maximum_mw != (maximum_mw := self._original.units[label].maximum_mw):
                self._chain.load(system.with_unit(label, replace(unit, maximum_mw=maximum_mw)))
                return
        lost = system.with_unit(name, replace(system.units[name], maximum_mw=0))
        if self._chain.latest.offset:
            self._chain.load(self._rng.choice([lost, self._derated(name)]))

    def _change_store(self) -> None:
        """An outage, other inflows and another capacity, or a what-if without the store."""
        rng, system = self._rng, self._system
        name, store = rng.choice(list(system.stores.items()))
        self._cluster.note(f"{name}: {(kind := rng.choice(['outage', 'revised', 'removed']))}")
        if kind == "outage":
            self._new_outage(name)
        elif kind == "revised":
            inflow_mw = tuple(rng.sample(store.inflow_mw, PERIODS))
            store = replace(store, capacity_mwh=rng.choice([400, 900]), inflow_mw=inflow_mw)
            self._chain.load(system.with_store(name, store))
        else:
            without = system.with_store(name, replace(store, removed=True))
            self._chain.run(replace(self._request(), what_if=True, scenario=without))

    def _correct_initial_state(self) -> None:
        name = self._slow_unit()
        unit = self._system.units[name]
        initial = replace(unit.initial, periods=self._rng.randint(1, 9))
        if not self._chain.latest.offset:
            corrected = self._system.with_unit(name, replace(unit, initial=initial))
            self._chain.try_to_load(corrected, excuse="initial_state: is missing")
            if self._rng.random() < 0.5:  # A run that keeps a period must not heed the correction.
                self._run()
                return
            self._stranded = not self._chain.run(Request(self._chain.latest))
            del self._chain.versions[:-1]

    def _date_limits(self) -> None:
        """The ties' limits become lists, which a roll may outrun. The next such event ends that."""
        system, until = self._system, self._chain.latest.offset + PERIODS + self._rng.randint(0, 6)
        if system.timed:
            self._chain.load(replace(system, limits_until=None if system.limits_until else until))

    def _change_grid(self) -> None:
        system, name = self._system, self._rng.choice(list(self._system.ties))
        tie, original = system.ties[name], self._original.ties[name]
        kind = self._rng.choice(["removed", "swapped", "limits"])
        if tie.removed or kind == "removed":
            self._chain.load(system.with_tie(name, replace(tie, removed=not tie.removed)))
        elif kind == "swapped":
            swapped = system.with_tie(name, replace(tie, swapped=not tie.swapped))
            self._chain.try_to_load(swapped, excuse=name)
        elif tie.highest_mw == original.highest_mw:
            self._chain.load(self._narrowed(name))
        else:
            widened = tie.within(original.lowest_mw, original.highest_mw)
            self._chain.load(system.with_tie(name, widened))

    # Backups.

    def _back_up_or_restore(self) -> None:
        """A restore follows its backup after at least one run, and mostly after other events."""
        if not self._backup:
            party = self._rng.choice([COORDINATOR, self._rng.choice(list(self._system.areas))])
            self._cluster.back_up(party)
            self._backup = party, self._system, self._chain.latest.version
            self._run()
            if self._rng.random() < 0.5:
                return
        (party, then, version), self._backup = self._backup, None
        self._cluster.restore(party)
        self._chain.counts["restores"] += 1
        if party is COORDINATOR and self._system.standing_votes:
            self._chain.pass_over_void_numbers()
        self._record_outages_again(party, then)
        for name, stated in self._system.measurements.items():
            if party and party == self._system.owner(name):
                for each in (
                    each for each in stated if each not in then.measurements.get(name, ())
                ):
                    if each.period < self._chain.latest.offset - PERIODS:
                        continue  # A gateway rejects it as too old to count.
                    for step in dict.fromkeys([replace(each, withdrawn=False), each]):
                        self._chain.measure(party, {name: step}, as_table=False)
        if party is not COORDINATOR and version < self._chain.latest.version:
            self._recover(party)

    def _record_outages_again(self, party: str | None, then: System) -> None:
        system = self._system
        for name, outages in system.outages().items():
            if party == system.owner(name):
                self._chain.system = self._system.with_outages(name, known := then.outages()[name])
                in_files = name not in system.ties or not system.ties[name].removed
                for outage in outages:
                    if in_files and all(outage.start != other.start for other in known):
                        self._chain.record_outage(name, outage)

    def _recover(self, area: str) -> None:
        """The area has lost its plans. As docs/daily-use.md has it, its operator states where the
        units stand, and a dispatcher starts a horizon there."""
        base, system = self._chain.latest, self._system
        shift = self._rng.randint(1, PERIODS) if system.timed else 0
        if shift:
            start = base.offset + shift
            last, levels = base.periods[start - 1], {}
            for name in (name for name in self._plant(area) if name in last.running):
                last.running[name] = last.running[name][0], 0.0  # A file cannot state its reserve.
            real = with_facts(base, system, start, [area])
            for name in self._plant(area):
                if unit := system.units.get(name):
                    system = system.with_unit(
                        name, replace(unit, initial=real.state_before(name, start))
                    )
                else:
                    levels[name] = Measurement(start, level_mwh=real.level_before(name, start))
                state = real.state_before(name, start) if unit else levels[name].level_mwh
                base.checkpoints[name] = Checkpoint(start, state)
            self._chain.load(system)
            self._began_afresh = start
            if levels:
                self._chain.measure(area, levels, as_table=False)
        self._stranded = not self._chain.run(Request(base, shift))
        del self._chain.versions[:-1]
