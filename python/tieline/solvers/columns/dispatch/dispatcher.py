"""The solver for dives and plans. See journal/dispatch.md.

Column generation needs many schedules to put a unit at the right output in every period. Here the
outputs of one commitment are variables, and only changes to the commitment are generated.
"""

from copy import copy
from dataclasses import replace
from functools import partial
from typing import Self

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.commitment import Commitment
from tieline.solvers.columns.dispatch.programme import ROUNDING_PRICE, optimise
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.losses import without_burning
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import OFF, ON, Fixings, Solution, Terms

# These two are in units of money, each a hundredth of the typical price.
_NEAR_PRICE = 5.0  # an output may move if its price is this near its cost
_LEAST_GAIN = 0.01
# With many stores a second programme is nearly as slow as the first, so the first has more in it.
_NEAR_PRICE_WITH_STORES, _LINES_WITH_STORES = 50.0, 10
_LINES_AT_ONCE = 3  # to watch in each period; relieving the worst often relieves the others
# No more moves are sought once all would gain this share of the cost, or after so many passes.
_TOLERANCE, _MOST_PASSES = 2e-5, 30
_STALLED_PASSES = 2
_ROUNDING_MW = 1e-6
_MOST_WORK = 100_000  # for each period, or four times as much to cure a shortfall
_WORK_OF_A_PASS = 50_000  # whatever its size


class Dispatcher:
    """An integral solution is the exact dispatch of its commitment, with exact prices. A fractional
    one is near the optimum of the convex hull, and proves nothing."""

    def __init__(self, problem: AreaProblem, origin: Coupling | None = None) -> None:
        """It begins at the prices and the watched lines of another solver, if it is given them."""
        self._network = Network(problem)
        self._problem = problem = self._network.on_sites(problem)
        self._fleet = Fleet.of(problem.units, problem.periods)
        self._own_masks = Masks.of(problem.units, problem.periods)
        self._own_price = typical_price(problem.units)
        self._units, self.origin = Commitment(problem, self._fleet), origin
        self._has_begun = False
        self._coupling: Coupling
        self._terms: Terms

    @property
    def coupling(self) -> Coupling:
        """As the last solve left it, with its duals."""
        return self._coupling

    def twin(self) -> Self:
        """Return a solver in the same state. Neither is changed by the other's later solves."""
        twin = copy(self)
        twin._units = self._units.copy()
        return twin

    def with_ties(self, problem: AreaProblem) -> Self:
        """Return a twin for a problem that differs as `Coupling.resume` allows."""
        twin, own = self.twin(), self._problem
        ties = (replace(new, bus=old.bus) for new, old in zip(problem.ties, own.ties, strict=True))
        flows = problem.market_flows and own.market_flows
        twin._problem = replace(own, ties=tuple(ties), market_flows=flows)
        if self._has_begun:
            twin.origin, twin._has_begun = self._coupling, False
        return twin

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Minimise cost plus terms."""
        self._work = 0.0
        return without_burning(self._relaxed(terms, fixings), terms, self._relaxed)

    def _relaxed(self, terms: Terms, fixings: Fixings) -> Solution:
        own, units = self._own_masks, self._units
        masks = Masks(own.may_be_on & (fixings != OFF), own.may_be_off & (fixings != ON))
        self._begin(terms)
        units.obey(masks, self._prices())
        units.outputs.forget()
        if (masks.may_be_on & masks.may_be_off).any():
            self._seek_moves(masks)
            if units.is_fractional():
                return self._solution()
            units.adopt_whole_moves()
        units.drop_moves()
        self._dispatch()
        return self._solution()

    def _begin(self, terms: Terms) -> None:
        self._money = money_unit(self._own_price or terms.price_without_costs())
        if self._has_begun:
            self._coupling = copy(self._coupling)  # a twin may share it
            if terms is not self._terms:
                self._coupling.set_terms(terms)
        else:
            guess = np.full(self._problem.periods, self._own_price or 0.0)
            self._coupling = Coupling(self._problem, self._network, terms, guess)
            if self.origin:
                self._coupling.resume(self.origin)
            elif self._problem.has_many_stores:
                self._coupling.rest_components()
        self._has_begun, self._terms = True, terms
        self._coupling.forget_slack_lines()

    def _seek_moves(self, masks: Masks) -> None:
        """Near the end, moves promise far more than they gain. So a stall ends the search too."""
        units, objectives = self._units, [np.inf] * _STALLED_PASSES
        enough = _TOLERANCE * abs(units.cost())
        self._choose()
        for passes in range(_MOST_PASSES):
            self._optimise()
            objectives.append(units.cost() + self._coupling.cost())
            is_short = self._coupling.shortfall_mw().max() > _ROUNDING_MW
            is_feasible = self._watch()
            units.adopt_whole_moves()
            if not is_short and abs(objectives[passes] - objectives[-1]) < enough * passes:
                break
            if self._work > _MOST_WORK * self._problem.periods * (1 + 3 * is_short):
                break
            could_gain = self._choose()
            if could_gain and is_short:  # Such prices say nothing of the commitment.
                continue
            found, gains = units.best_moves(masks, self._prices(), _LEAST_GAIN * self._money)
            if gains.sum() > enough:
                units.add(found)
            elif is_feasible and not could_gain:
                return
        self._dispatch()

    def _dispatch(self) -> None:
        """Solve with the known moves. Each pass only adds to the programme, so this ends."""
        is_feasible = is_again = False
        while self._choose() or not is_feasible:
            self._optimise(is_again=is_again)
            is_feasible, is_again = self._watch(), True

    def _choose(self) -> bool:
        """Let more outputs move. Return whether any of them could gain."""
        near = _NEAR_PRICE_WITH_STORES if self._problem.has_many_stores else _NEAR_PRICE
        gain = self._units.outputs.choose(self._prices(), near * self._money)
        return gain > ROUNDING_PRICE * self._money

    def _optimise(self, *, is_again: bool = False) -> None:
        """Moves and ramps tie the periods together, so each of them makes a pivot dearer."""
        units, sections = self._units, self._units.sections(self._prices())
        supply_mw = units.supply_mw()
        if self._problem.has_many_stores:
            self._coupling.watch_overloads(supply_mw, _LINES_WITH_STORES, or_nearly=True)
        step = optimise(self._coupling, supply_mw, sections, self._money, is_again=is_again)
        units.move_to(*step.ends)
        moved = units.moves.holds[units.moves.basic].sum() * (2 + self._coupling.watched_lines())
        moved += min(moved, len(sections[0].rhs))
        self._work += _WORK_OF_A_PASS + units.outputs.on.size + step.work + step.exchanges * moved

    def _watch(self) -> bool:
        """Watch the lines and the ramps that are exceeded. Return whether there were none."""
        overloads = self._coupling.watch_overloads(self._units.supply_mw(), _LINES_AT_ONCE)
        return not (self._units.outputs.watch_broken_ramps() or overloads)

    def _prices(self) -> Prices:
        return self._coupling.prices(self._coupling.vertex.duals)

    def _solution(self) -> Solution:
        coupling, moves, now = self._coupling, self._units.moves, self._units.schedules()
        cost, prices = float(now.cost.sum() + moves.weight @ moves.cost), self._prices()
        return Solution(
            objective=cost + coupling.cost(),
            cost=cost + coupling.own_cost(),
            exports_mw=coupling.exports_mw(),
            marginal_cost=coupling.marginal_cost(coupling.vertex.duals),
            on=now.on + moves.total(moves.on, len(now.on)),
            output_mw=now.output_mw + moves.total(moves.output_mw, len(now.on)),
            reserve_mw=now.reserve_mw + moves.total(moves.reserve_mw, len(now.on)),
            renewable_mw=coupling.renewable_mw(),
            shortfall_mw=coupling.shortfall_mw(),
            relief_mw=coupling.relief_mw(),
            quantities=coupling.quantities(),
            burnt_mw=coupling.burnt_mw(),
            unit_prices=(prices.energy[self._fleet.bus], prices.reserve),
            work=self._work,
            best_responses=partial(
                _best_responses, self._fleet, self._own_masks, now, prices, self._money
            ),
        )


def _best_responses(
    fleet: Fleet, masks: Masks, now: Schedules, prices: Prices, money: float
) -> tuple[Bools, Floats]:
    known = prices.values(fleet.bus, now.cost, now.output_mw, now.reserve_mw)
    cutoffs = known - _LEAST_GAIN * money
    found, values = cheapest_schedules(fleet, prices, masks, cutoffs)
    return now.updated(found).on, cutoffs - values
