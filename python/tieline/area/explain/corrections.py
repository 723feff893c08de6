"""How what really happened to an area's plant reaches a baseline, which has plans of its own.

Outages are replayed against the baseline's plans, as a run replays them against the real ones.
Whatever else has moved a real unit or store, such as a measurement or its withdrawal, is a
correction: the state from which the run began, less the one that plans and outages lead to.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, NamedTuple

from tieline.area.explain.term import Term
from tieline.area.model.built_in_plant import BuiltInPlant
from tieline.area.model.openings import store_track, unit_track
from tieline.area.model.plan import Initial, Plan, StoreAccount, UnitAccount, UnitState
from tieline.area.model.plant import Part, Plant
from tieline.area.model.replay import (
    Facts,
    Missed,
    Rules,
    StoreRules,
    UnitRules,
    missed_by,
    replay,
)
from tieline.area.model.track import S, State, Track
from tieline.study import OwnFile
from tieline.study.outages import Span

_Continued = Callable[[Track[S], str, Initial, Plan | None, int], Track[S]]


class _Step(NamedTuple):
    """From one term to the next."""

    real: Plan  # The two plans of the earlier,
    own: Plan
    until: int  # and its end.
    term: Term

    @property
    def first(self) -> int:
        return self.term.periods.start

    @property
    def shift(self) -> int:
        return self.until - self.first


@dataclass
class _Pair(Generic[S]):
    """A unit's or a store's real plans and the baseline's, since its last correction."""

    real: Track[S]
    own: Track[S]
    outages: Sequence[Span] = field(default_factory=list)

    @classmethod
    def beginning(cls, period: int, real: S, own: S) -> "_Pair[S]":
        return cls(Track(period, period, real, real), Track(period, period, own, own))

    def catch_up(self, key: str, step: _Step, continued: _Continued[S]) -> None:
        def on(track: Track[S], plan: Plan) -> Track[S]:
            assert plan.initial
            return continued(track, key, plan.initial, plan, step.until).seen_later(step.shift)

        self.real, self.own = on(self.real, step.real), on(self.own, step.own)

    def hear(self, name: str, step: _Step) -> bool:
        """Takes the term's outages. Says whether any, now or before, is of the last horizon."""
        brief, shift = step.term.brief, step.shift
        earlier = [
            each._replace(begins=each.begins - shift, ends=each.ends - shift)
            for each in self.outages
        ]
        # A gateway drops the older ones, about which nothing more can be stated.
        settled = [each for each in earlier if each.ends <= -brief.periods]
        self.outages = settled + step.term.file.events.spans(name, brief, 0, -brief.periods)
        return max(len(earlier), len(self.outages)) > len(settled)

    def opening(
        self,
        first: int,
        began: S | None,
        rules: Rules[S],
        corrected: Callable[[S, S, S], S],
        missed: tuple[Sequence[Missed], Sequence[Missed]] = ((), ()),
    ) -> S | None:
        """The baseline's, unless its plans lead there. The real run has recorded how it `began`."""
        expected, planned, _ = replay(self.real, Facts((), self.outages, missed[0]), rules, first)
        own, as_planned, _ = replay(self.own, Facts((), self.outages, missed[1]), rules, first)
        real = planned if began is None else began
        if not rules.is_same(real, expected):
            own = corrected(own, expected, real)
            self.real, self.own = Track(first, first, real, real), Track(first, first, own, own)
        return None if rules.is_same(own, as_planned) else own


class Corrections:
    """For a baseline that leaves the real course as this term begins."""

    def __init__(self, term: Term) -> None:
        self._units: dict[str, _Pair[State]] = {}
        self._stores: dict[str, _Pair[float]] = {}  # by their names in plans
        if plant := _plant(term):
            self._admit(term, plant)

    def record(self, last: Term, own: Plan, term: Term, record: Initial) -> Initial:
        """That of the baseline's `own` last plan on the next term's horizon, with its openings."""
        if not (plant := _plant(term)):
            return record
        step = _Step(last.published.plan, own, last.periods.stop, term)
        first, units, accounts = step.first, dict(record.units), dict(record.accounts)
        states = self._unit_openings(step, plant)
        levels_mwh = self._store_openings(step, plant)
        new_states, new_levels_mwh = self._admit(term, plant)
        for name, state in (states | new_states).items():
            earlier = units[name].openings if name in units else {}
            units[name] = UnitAccount(openings=earlier | {first: UnitState.of(state)})
        for key, mwh in (levels_mwh | new_levels_mwh).items():
            accounts[key] = StoreAccount(openings_mwh=record.store_openings(key) | {first: mwh})
        return record.model_copy(update={"units": units, "accounts": accounts, "past": None})

    def _admit(self, term: Term, plant: Plant) -> tuple[dict[str, State], dict[str, float]]:
        """What is new begins as it really did. Returns the openings that the run recorded of it."""
        first, real = term.periods.start, term.record
        states, levels_mwh = {}, {}
        for name in _units(term):
            if name not in self._units:
                if (state := real.unit_openings(name).get(first)) is not None:
                    states[name] = state
                state = state or plant.unit(name, first).opening
                self._units[name] = _Pair.beginning(first, state, state)
        for name, key in term.stores.items():
            if key not in self._stores:
                if first in real.store_openings(key):
                    levels_mwh[key] = real.store_openings(key)[first]
                mwh = levels_mwh.get(key, plant.store(name, first).opening)
                self._stores[key] = _Pair.beginning(first, mwh, mwh)
        return states, levels_mwh

    def _unit_openings(self, step: _Step, plant: Plant) -> dict[str, State]:
        found, present = {}, {*_units(step.term)}
        for name, pair in self._units.items():
            began = step.term.record.unit_openings(name).get(step.first)
            has_news = (pair.hear(name, step) or began is not None) and name in present
            if has_news or step.shift:  # Until a roll, the plans' kept periods have its rows.
                pair.catch_up(name, step, unit_track)
            if has_news:
                rules = plant.unit(name, step.first).rules
                if state := pair.opening(step.first, began, rules, _unit_corrector(rules)):
                    found[name] = state
        return found

    def _store_openings(self, step: _Step, plant: Plant) -> dict[str, float]:
        found, names = {}, {key: name for name, key in step.term.stores.items()}
        for key, pair in self._stores.items():
            pair.hear(names.get(key, key), step)
            pair.catch_up(key, step, store_track)
            if key in names:
                part = plant.store(names[key], step.first)
                began = step.term.record.store_openings(key).get(step.first)
                corrected, missed = _store_corrector(part, step.first), self._missed(part.links)
                mwh = pair.opening(step.first, began, part.rules, corrected, missed)
                if mwh is not None:
                    found[key] = mwh
        return found

    def _missed(self, links: Mapping[str, float]) -> tuple[list[Missed], list[Missed]]:
        """By links that were out: in the real plans, and in the baseline's."""
        real, own = [], []
        for name in links.keys() & self._units.keys():
            pair = self._units[name]
            real += missed_by(pair.real, pair.outages, links[name])
            own += missed_by(pair.own, pair.outages, links[name])
        return real, own


def _unit_corrector(rules: Rules[State]) -> Callable[[State, State, State], State]:
    assert isinstance(rules, UnitRules)
    limits = rules.limits

    def corrected(own: State, expected: State, real: State) -> State:
        if own.on != expected.on:  # It was asked for something else, so nothing is known of it.
            return own
        if real.on != expected.on:
            return real
        periods = max(own.periods + real.periods - expected.periods, min(own.periods, real.periods))
        low, high = min(limits.minimum_mw, real.mw), max(limits.maximum_mw, real.mw)
        mw = min(max(own.mw + real.mw - expected.mw, low), high)
        return State(own.on, periods, mw * own.on)

    return corrected


def _store_corrector(part: Part[float], first: int) -> Callable[[float, float, float], float]:
    assert isinstance(part.rules, StoreRules)
    capacity_mwh = part.rules.capacity_mwh(first)

    def corrected(own: float, expected: float, real: float) -> float:
        return min(max(own + real - expected, min(real, 0)), max(capacity_mwh, own, real))

    return corrected


def _plant(term: Term) -> Plant | None:
    """None for the formats that take no statements."""
    if not isinstance(term.file, OwnFile):
        return BuiltInPlant(term.file, term.brief, term.record, term.inputs.base)
    if term.file.solver != "pypsa":
        return None
    solver = term.inputs.own_solver()
    assert isinstance(solver, Plant)
    return solver


def _units(term: Term) -> list[str]:
    if isinstance(file := term.file, OwnFile):
        return [*file.document.get("links", ()), *file.document.get("generators", ())]
    return [*file.thermal_generators]
