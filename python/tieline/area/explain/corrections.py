"""How what really happened to an area's plant reaches a baseline, which has plans of its own.

Outages are replayed against the baseline's plans, as a run replays them against the real ones.
Whatever else has moved a real unit or store, such as a measurement or its withdrawal, is a
correction: the state from which the run began, less the one that plans and outages lead to.
"""

from collections.abc import Callable
from dataclasses import replace

from tieline.area.explain.budget_corrections import BudgetCorrections
from tieline.area.explain.pairs import Pair, Step
from tieline.area.explain.term import Term
from tieline.area.model import budgets
from tieline.area.model.built_in_plant import BuiltInPlant
from tieline.area.model.eras import Eras, StoreData
from tieline.area.model.gap_rules import Limits
from tieline.area.model.openings import store_track, unit_track
from tieline.area.model.plan import Initial, Plan, StoreAccount, UnitAccount, UnitState
from tieline.area.model.plant import Plant
from tieline.area.model.replay import Missed, UnitRules, missed_by
from tieline.area.model.track import State
from tieline.study import OwnFile


class Corrections:
    """For a baseline that leaves the real course as this term begins. Its pairs go back to their
    last correction."""

    def __init__(self, term: Term) -> None:
        self._units: dict[str, Pair[State]] = {}
        self._stores: dict[str, Pair[float]] = {}  # by their names in plans
        self._budgets = BudgetCorrections()
        if plant := _plant(term):
            self._admit(term, plant)

    def record(self, last: Term, own: Plan, term: Term, record: Initial) -> Initial:
        """That of the baseline's `own` last plan on the next term's horizon, with its openings."""
        if not (plant := _plant(term)):
            return record
        step = Step(last.published.plan, own, last.periods.stop, term)
        first = step.first
        states, levels_mwh = self._unit_openings(step, plant), self._store_openings(step, plant)
        record = _with_openings(record, first, states, levels_mwh)
        unspent = self._budgets.unspent(step, plant, record)
        record = _with_openings(record, first, *self._admit(term, plant))
        return record.model_copy(update={"unspent": unspent, "past": None})

    def _admit(self, term: Term, plant: Plant) -> tuple[dict[str, State], dict[str, float]]:
        """What is new begins as it really did. Returns the openings that the run recorded of it."""
        first, real = term.periods.start, term.record
        states, levels_mwh = {}, {}
        for name in term.units:
            if name not in self._units:
                if (state := real.unit_openings(name).get(first)) is not None:
                    states[name] = state
                state = state or plant.unit(name, first).opening
                self._units[name] = Pair.beginning(
                    first, state, plant.unit_data(name, first, first)
                )
            if name not in self._budgets.units and budgets.is_counted(self._units[name].eras):
                self._budgets.units[name] = replace(self._units[name])
        for name, key in term.stores.items():
            if key not in self._stores:
                if first in real.store_openings(key):
                    levels_mwh[key] = real.store_openings(key)[first]
                mwh = levels_mwh.get(key, plant.store(name, first).opening)
                self._stores[key] = Pair.beginning(first, mwh, plant.store_data(name, first, first))
            if key not in self._budgets.stores and budgets.is_counted(self._stores[key].eras):
                self._budgets.stores[key] = replace(self._stores[key])
        return states, levels_mwh

    def _unit_openings(self, step: Step, plant: Plant) -> dict[str, State]:
        found, first = {}, step.first
        for name, pair in self._units.items():
            began = step.term.record.unit_openings(name).get(first)
            has_news = (pair.hear(name, step) or began is not None) and name in step.units
            if has_news or step.shift:  # Until a roll, the plans' kept periods have its rows.
                pair.catch_up(name, step, unit_track)
            if name in step.units:
                pair.learn(plant.unit_data(name, first, first), first)
            if has_news:
                corrected = _unit_corrector(pair.eras.at(first).limits)
                if state := pair.opening(first, began, UnitRules(pair.eras), corrected):
                    found[name] = state
        return found

    def _store_openings(self, step: Step, plant: Plant) -> dict[str, float]:
        found, first = {}, step.first
        for key, pair in self._stores.items():
            pair.hear(step.stores.get(key, key), step)
            pair.catch_up(key, step, store_track)
            if name := step.stores.get(key):
                pair.learn(plant.store_data(name, first, first), first)
                rules = plant.store(name, first).rules(pair.eras)
                began = step.term.record.store_openings(key).get(first)
                corrected = _store_corrector(pair.eras.at(first).capacity_mwh)
                mwh = pair.opening(first, began, rules, corrected, self._missed(pair.eras))
                if mwh is not None:
                    found[key] = mwh
        return found

    def _missed(self, store: Eras[StoreData]) -> tuple[list[Missed], list[Missed]]:
        """By links that were out: in the real plans, and in the baseline's."""
        real, own = [], []
        for name in sorted({name for data in store.data for name, _ in data.links}):
            if pair := self._units.get(name):
                real += missed_by(name, pair.real, pair.outages, store)
                own += missed_by(name, pair.own, pair.outages, store)
        return real, own


def _with_openings(
    record: Initial, first: int, states: dict[str, State], levels_mwh: dict[str, float]
) -> Initial:
    units, accounts = dict(record.units), dict(record.accounts)
    for name, state in states.items():
        earlier = units[name].openings if name in units else {}
        units[name] = UnitAccount(openings=earlier | {first: UnitState.of(state)})
    for key, mwh in levels_mwh.items():
        accounts[key] = StoreAccount(openings_mwh=record.store_openings(key) | {first: mwh})
    return record.model_copy(update={"units": units, "accounts": accounts})


def _unit_corrector(limits: Limits) -> Callable[[State, State, State], State]:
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


def _store_corrector(capacity_mwh: float) -> Callable[[float, float, float], float]:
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
