"""From a fractional unit commitment to an integral one, by fixing a few and solving again."""

import heapq
import time
from collections.abc import Iterable, Iterator
from copy import copy
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.patience import WIDEST_GAP
from tieline.area.engines.rounding import Rounder, idles_free
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.area.model.stretch import NOISE, Stretch, fractional, stretches
from tieline.common.arrays import Bools, Floats
from tieline.solvers.problem import AreaProblem, Need
from tieline.solvers.relaxation import (
    OFF,
    ON,
    Fixings,
    ImpossibleFixingsError,
    Solution,
    Solver,
    Terms,
)

_MOST_DOUBLINGS = 7
_WORK_OF_A_CELL = 3  # a unit or a bus in one period, for a solver that does not count its work
_USUAL_COST = 0.7  # of the demand's value at the border's prices
_BRISK_SHARE = 2e-3  # that a first rough dive loses on a class without looking further
_MOST_HOPS = 3  # of a fraction among like units, before they are fixed together


@dataclass(frozen=True, order=True)
class Node:
    """A set of fixings, and the relaxation's optimum under them."""

    objective: float
    fixings: Fixings = field(compare=False)
    solution: Solution = field(compare=False)
    # An area of wind or water may cost next to nothing, and every loss would seem worth a search.
    least_cost: float = field(default=0, compare=False)

    @property
    def integral(self) -> bool:
        return not fractional(self.solution.on).any()

    @property
    def is_rough(self) -> bool:
        return self.solution.is_rough

    @property
    def has_shortfall(self) -> bool:
        return bool(self.solution.shortfall_mw.max() > NOISE_MW)

    def share(self, of_cost: float) -> float:
        return of_cost * max(abs(self.solution.cost), self.least_cost)

    def is_near(self, below: "Node | None", share: float) -> bool:
        return below is not None and below.objective - self.objective <= self.share(share)


class Diver:
    """Searches an area's commitments under one set of terms. A seed but 0 varies its choices."""

    def __init__(
        self,
        solver: Solver,
        problem: AreaProblem,
        terms: Terms,
        seed: int,
        search_s: float = np.inf,
        settings: SearchSettings = DEFAULT_SETTINGS,
    ) -> None:
        self.problem, self.terms, self.settings = problem, terms, settings
        self._solver = solver
        self.sizes_mw = np.array([unit.maximum_mw for unit in problem.units])
        self._random, self._spread = np.random.default_rng(seed), 0.5 * bool(seed)
        self.luck = self._random.lognormal(0, self._spread, len(problem.units))
        self._priorities = self.sizes_mw * self.luck
        self.has_large_network = len(problem.load_share) >= settings.large_network_buses
        self.large = len(problem.units) >= settings.large_fleet_units or self.has_large_network
        self.large |= problem.has_many_stores
        # All areas wait for the longest first dive. See journal/calls-before-closing.md.
        self._is_brisk = not (seed or self.has_large_network)
        price = np.median(np.abs(terms.multipliers)) if terms.multipliers.size else 0
        self._usual_cost = float(_USUAL_COST * price * problem.demand_mw.sum())
        self.solves, self._work = 0, 0.0  # counted, not timed, so that results repeat
        self._patience = settings.patient_work * problem.periods**0.5
        self._patience *= settings.work_of_later_tries if seed else 1
        self._patience *= 1 if self.large else settings.work_of_smaller_areas
        self._until_s = time.monotonic() + search_s

    @property
    def left_s(self) -> float:
        """Once this is 0 no search begins. A dive goes on, since half of one is worth nothing."""
        return max(self._until_s - time.monotonic(), 0)

    @property
    def may_search(self) -> bool:
        return self.left_s > 0 and self._work < self.settings.last_search_at * self._patience

    @property
    def may_dispatch(self) -> bool:
        """A dispatch costs next to nothing, unless there are many stores."""
        return self.may_search if self.problem.has_many_stores else self.left_s > 0

    @property
    def _impatience(self) -> float:
        """The factor by which a long dive accepts dearer roundings."""
        excess = max(self._work / self._patience - 1, 0)
        return float(2 ** min(excess / self.settings.doubling_work_share, _MOST_DOUBLINGS))

    def negligible(self, node: Node) -> float:
        """A change in the objective that is not worth a solve."""
        return node.share(self.settings.negligible_share * self._impatience)

    def solve(self, fixings: Fixings) -> Node:
        self.solves += 1
        solution = self._solver.solve(self.terms, fixings)
        size = self.problem.periods * (len(self.problem.units) + len(self.problem.load_share))
        self._work += solution.work or self.large * _WORK_OF_A_CELL * size
        least_cost = self._usual_cost if self._is_brisk and solution.is_rough else 0
        return Node(solution.objective, fixings, solution, least_cost)

    def fix(self, fixings: Fixings, choices: Iterable[tuple[Stretch, int]]) -> Node | None:
        """Solve with more stretches fixed on or off, unless that leaves a unit no schedule."""
        fixings = fixings.copy()
        for stretch, state in choices:
            fixings[stretch.unit, stretch.periods] = state
        try:
            return self.solve(fixings)
        except ImpossibleFixingsError:
            return None

    def misses(self, node: Node) -> Bools:
        """The periods in which the area is short, or off its targets."""
        off_mw, ties = np.abs(node.solution.exports_mw - self.terms.targets_mw), self.problem.ties
        return np.asarray(off_mw[: len(ties)].sum(axis=0) + node.solution.shortfall_mw > NOISE_MW)

    def shedding_costs(self, node: Node) -> Floats:
        """What the area pays in each period for demand that it does not serve."""
        costs = np.zeros(self.problem.periods)
        for row, relief in enumerate(self.problem.reliefs):
            mw = node.solution.relief_mw[row]
            costs += (relief.need == Need.DEMAND) * relief.price * mw * (mw > NOISE_MW)
        return costs

    def advance(self, node: Node, least_mw: float = 0, *, may_end_short: bool = False) -> Node:
        """Fix every unit of at least this size. The smaller ones stay free to make up for it.

        Unless it may end short, it rounds all of the last units up where no better guess will do.
        """
        chosen = self.sizes_mw >= least_mw
        for step, _ in self._descend(node, chosen, may_end_short=may_end_short):
            node = step
        on = node.solution.on > 0.5
        return replace(node, fixings=np.where(chosen[:, None], on, node.fixings).astype(np.int8))

    def afresh(self, *, exact: bool = False) -> Self:
        """A diver for a further search, which may do as much work again."""
        other = copy(self)
        other._work = 0
        if exact:
            other.terms = replace(self.terms, exact_prices=True)
        return other

    def lean(self, node: Node, least_mw: float, state: int) -> Node:
        """Fix the fractional units of at least this size one way, as far as their rules allow."""
        units, hops = self.sizes_mw >= least_mw, 0
        while chosen := self._most_pressing(node, units):
            alike = self._already_leaning(node, chosen[0], state) if hops >= _MOST_HOPS else []
            if leaning := self.fix(node.fixings, [(one, state) for one in (chosen[0], *alike)]):
                # A step that costs nothing has only passed the fraction to a like unit.
                is_free = leaning.objective - node.objective <= self.negligible(node)
                node, hops = leaning, hops + 1 if is_free else 0
            else:
                units[chosen[0].unit] = False
        return node

    def _already_leaning(self, node: Node, stretch: Stretch, state: int) -> list[Stretch]:
        """The same periods of all units of its size that are wholly in this state."""
        is_whole = (np.abs(node.solution.on[:, stretch.periods] - state) <= NOISE).all(axis=1)
        is_alike = self.sizes_mw == self.sizes_mw[stretch.unit]
        return [replace(stretch, unit=int(unit)) for unit in np.flatnonzero(is_whole & is_alike)]

    def search(self, root: Node, cutoff: float, solves: int, least_mw: float = 0) -> Node | None:
        """Find an integral commitment below `cutoff`, by branch and bound.

        It dives from the most promising open node again and again, and starts no new dive once it
        has used `solves`, its time or its work. At twice that work it gives up the dive under way.
        """
        best, open_nodes, limit = None, [root], self.solves + solves
        most_work = 2 * self.settings.last_search_at * self._patience
        while open_nodes and open_nodes[0].objective < cutoff:
            node = heapq.heappop(open_nodes)
            for node, sibling in self._descend(node, self.sizes_mw >= least_mw):  # noqa: B020
                if sibling:
                    heapq.heappush(open_nodes, sibling)
                if node.objective >= cutoff or self._work > most_work:
                    break
            else:
                best, cutoff = node, node.objective - node.share(self.settings.search_gap_share)
            if self.solves >= limit or not self.may_search:
                break
        return best

    def _descend(
        self, node: Node, units: Bools, *, may_end_short: bool = False
    ) -> Iterator[tuple[Node, Node | None]]:
        """Step until these units are integral. Yield each step, and any branch not taken.

        Large units come first, so that smaller ones can make up the difference. A whole size class
        is rounded at once if that is cheap, as it mostly is in a large area. Each time that it is
        not, more single steps come before the next try. An impatient dive goes back to the best
        such rounding.
        """
        root, spare, batch, refusals, wait = node, None, 1, 0, 0
        while fractional(node.solution.on[units]).any():
            sibling = None
            if wait == 0 and (found := self._round_class(node, units, may_end_short)):
                spare = min(spare or found, found)
            if spare and self._will_do(spare, node, root):
                node, spare, refusals, wait = spare, None, 0, 0
            else:
                refusals += wait == 0
                wait = wait - 1 if wait else 2 ** (refusals - 1)
                node, sibling, batch = self._step(node, units, batch)
                spare = spare if self.large else None
            yield node, sibling
        if node.is_rough and units.all():
            yield self.solve(node.solution.on.round().astype(np.int8)), None

    def _will_do(self, rounding: Node, node: Node, root: Node) -> bool:
        """Impatience never leaves a plan as far off as that of a solver that gave up. But one that
        is rough, short or off its targets ends no run, and later rounds can mend it."""
        if node.is_rough and rounding.integral and not rounding.is_rough:
            return True  # Any leap in cost was mostly hidden in the node.
        if self._is_final(rounding, node):
            return True
        if self._impatience == 2**_MOST_DOUBLINGS and (rounding.is_rough or self._strays(rounding)):
            return True
        if rounding.has_shortfall and self._work > self.settings.shortfall_at * self._patience:
            return True
        haste = self._impatience if root.is_near(rounding, WIDEST_GAP) else 1
        return node.is_near(rounding, self.settings.class_share * haste)

    def _is_final(self, rounding: Node, node: Node) -> bool:
        """A rough solve takes as long for one stretch as for a class, and single steps mostly lead
        back to the same rounding. So do further tries, once one has done worse. But a great loss
        is often one unit's in a load pocket, which they do find."""
        is_fair = not rounding.has_shortfall and node.is_near(rounding, _BRISK_SHARE)
        return self._is_brisk and rounding.is_rough and is_fair

    def _strays(self, node: Node) -> bool:
        return bool(self.terms.pin_prices.any() and self.misses(node).any())

    def _round_class(self, node: Node, units: Bools, may_end_short: bool) -> Node | None:
        """Fix the largest fractional unit and all of at least half its size, in every period.

        The integral ones must be fixed too, or they would take over the fractions: in a fleet of
        hundreds of small units that went on for over a thousand solves.
        """
        on, settings = node.solution.on, self.settings
        is_open = fractional(on).any(axis=1)
        units = units & (self.sizes_mw >= self.sizes_mw[is_open].max() / 2)
        doubtful, best, tried = np.flatnonzero(units & is_open), None, set()
        rounder = Rounder(self.problem, node.solution, doubtful)
        states, guided = rounder.at(0.5), bool(node.solution.unit_prices)
        thresholds = [None] * settings.rounding_tries if guided else [0.5]
        for threshold in (*thresholds, settings.least_rounded_up, 0):
            suffices: bool = best is not None and not (
                best.has_shortfall or (not guided and self._strays(best))
            )
            suffices |= may_end_short and guided and best is not None and not best.is_rough
            if suffices and threshold is not None and (guided or not threshold):
                break
            states = rounder.improved(states) if threshold is None else rounder.at(threshold)
            if states.tobytes() in tried:
                continue
            tried.add(states.tobytes())
            fixings = np.where(units[:, None], on > 0.5, node.fixings).astype(np.int8)
            fixings[doubtful] = states
            if found := self.fix(fixings, []):
                if best and best < found and self._is_final(best, node):
                    break
                best = min(best or found, found)
                if guided and found.solution.unit_prices:
                    rounder.learn(states, found.solution)
            falls_short = best and best.has_shortfall and not node.has_shortfall
            if not falls_short and node.is_near(
                best, settings.class_share * min(self._impatience, 2)
            ):
                break
        return best

    def _step(self, node: Node, units: Bools, batch: int) -> tuple[Node, Node | None, int]:
        """Round one stretch each of so many units, or branch on the first if that is not nearly
        free. Return the branch not taken too, and how many to try next."""
        chosen = self._most_pressing(node, units)[:batch]
        rounded = self.fix(node.fixings, [(stretch, self._nearest(stretch)) for stretch in chosen])
        if rounded and rounded.objective - node.objective <= len(chosen) * self.negligible(node):
            return rounded, None, batch + 1
        if len(chosen) > 1:
            return self._step(node, units, 1)
        return *self._branch(node, chosen[0], rounded), 1

    def _branch(
        self, node: Node, stretch: Stretch, rounded: Node | None
    ) -> tuple[Node, Node | None]:
        """Try a stretch the other way too. Return the cheaper branch, then the dearer."""
        other = self.fix(node.fixings, [(stretch, ON + OFF - self._nearest(stretch))])
        if rounded and other:
            odds = self._random.lognormal(0, 2 * self._spread)
            if rounded.objective - node.objective <= odds * (other.objective - node.objective):
                return rounded, other
            return other, rounded
        if only := rounded or other:
            return only, None
        if stretch.stop == stretch.start + 1:
            raise ImpossibleFixingsError
        first = replace(stretch, stop=stretch.start + 1)
        return self._branch(node, first, self.fix(node.fixings, [(first, self._nearest(first))]))

    def _most_pressing(self, node: Node, units: Bools) -> list[Stretch]:
        """The most doubtful stretch of each fractional unit, largest unit first."""
        on = node.solution.on
        by_doubt = sorted(stretches(on, fractional(on) & units[:, None]), key=lambda s: s.doubt)
        by_unit = {stretch.unit: stretch for stretch in by_doubt}
        return sorted(by_unit.values(), key=lambda stretch: -self._priorities[stretch.unit])

    def _nearest(self, stretch: Stretch) -> int:
        return (
            ON if stretch.fraction >= 0.5 or idles_free(self.problem.units[stretch.unit]) else OFF
        )
