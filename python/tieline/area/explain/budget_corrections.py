"""What a baseline has left of a PyPSA budget.

It gets what the real run had left beyond its counters. But as far as outages and openings explain
that, it gets what they come to with its own plans.
"""

from collections.abc import Iterator

from tieline.area.explain.pairs import Pair, Step
from tieline.area.model import budgets
from tieline.area.model.budgets import Saving
from tieline.area.model.openings import store_track, unit_track
from tieline.area.model.plan import Initial
from tieline.area.model.plant import Plant
from tieline.area.model.replay import Facts, UnitRules, folded, outages_of
from tieline.area.model.track import Leg, Reading, State, Track
from tieline.study import OwnFile


class BudgetCorrections:
    """Its pairs go back a horizon, whatever was measured since."""

    def __init__(self) -> None:
        self.units: dict[str, Pair[State]] = {}
        self.stores: dict[str, Pair[float]] = {}  # by their names in plans
        self._settled: dict[str, Track[float]] = {}  # the differences from before that

    def unspent(self, step: Step, plant: Plant, own: Initial) -> dict[str, float]:
        """For the baseline's record of the step's term, which has its openings."""
        file, brief, real = step.term.file, step.term.brief, step.term.record
        if not isinstance(file, OwnFile):
            return {}
        begins = step.first - file.first_period(brief)
        savings = [*self._of_units(step, plant, own), *self._of_stores(step, plant, own, begins)]
        earlier = {name: each.seen_later(step.shift) for name, each in self._settled.items()}
        self._settled = budgets.unspent(earlier, savings, begins, -brief.periods)
        more = budgets.unspent(earlier, savings, begins, step.first)
        amounts = {
            name: real.unspent.get(name, 0) + (more[key].state if key in more else 0)
            for name, key in file.budgets().items()
        }
        return {name: amount for name, amount in amounts.items() if amount}

    def _of_units(self, step: Step, plant: Plant, own: Initial) -> Iterator[Saving]:
        for name, pair in self.units.items():
            pair.hear(name, step)
            pair.catch_up(name, step, unit_track)
            if name in step.units:
                pair.learn(plant.unit_data(name, step.first, step.first), step.first)
            tracks = []
            for sign, track, record in (-1, pair.real, step.term.record), (1, pair.own, own):
                last = Leg[State](1, opening=record.unit_openings(name).get(step.first))
                legs = track.followed_by([last]).timed_legs()
                readings = [Reading(t, t, leg.opening) for t, leg in legs if leg.opening]
                facts = Facts(readings, outages_of(Facts(readings, pair.outages)))
                yield from _times(sign, budgets.saved_by_unit(track, facts, pair.eras))
                tracks.append(folded(track, facts, UnitRules(pair.eras), -step.term.brief.periods))
            pair.real, pair.own = tracks

    def _of_stores(self, step: Step, plant: Plant, own: Initial, begins: int) -> Iterator[Saving]:
        for key, pair in self.stores.items():
            pair.hear(step.stores.get(key, key), step)
            pair.catch_up(key, step, store_track)
            if name := step.stores.get(key):
                pair.learn(plant.store_data(name, step.first, step.first), step.first)
            for sign, track, record in (-1, pair.real, step.term.record), (1, pair.own, own):
                opening, began = record.store_openings(key).get(step.first), None
                if name:
                    rules = plant.store(name, step.first).rules(pair.eras)
                    facts = Facts[float]((), pair.outages)
                    began = budgets.level_as_budgets_began(begins, track, facts, rules)
                yield from _times(sign, budgets.saved_by_store(track, opening, pair.eras, began))


def _times(sign: int, savings: Iterator[Saving]) -> Iterator[Saving]:
    return (each._replace(amount=sign * each.amount) for each in savings)
