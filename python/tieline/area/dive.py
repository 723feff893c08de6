"""From fractional commitments to whole ones, by fixing a few and solving again."""

import heapq
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from tieline.area.problem import AreaProblem
from tieline.area.stretch import Stretch, fractional, stretches
from tieline.arrays import Bools
from tieline.knob import knob
TOL=knob('tol',3e-4);RATIO=knob('ratio',2);PRUNE=knob('prune',2e-4);UP=knob('up',0.02);PERSIST=knob('persist',1);FREEISH=knob('freeish',0)
from tieline.solvers.relaxation import (
    OFF,
    ON,
    Fixings,
    ImpossibleFixingsError,
    Relaxation,
    Solution,
    Terms,
)

# A rounding that costs less than this share of the area's cost is not worth trying the other way.
NEGLIGIBLE_SHARE = 1e-5
SHORT_MW = 1e-4  # less than this is a solver's noise


@dataclass(frozen=True, order=True)
class Node:
    """A set of fixings, and the relaxation's optimum under them."""

    objective: float
    fixings: Fixings = field(compare=False)
    solution: Solution = field(compare=False)

    @property
    def whole(self) -> bool:
        return not fractional(self.solution.on).any()

    @property
    def negligible(self) -> float:
        return NEGLIGIBLE_SHARE * abs(self.solution.cost)


class Diver:
    """Searches an area's commitments under one set of terms. A seed but 0 varies its choices."""

    def __init__(self, solver: Relaxation, problem: AreaProblem, terms: Terms, seed: int) -> None:
        self._solver, self._terms = solver, terms
        self.sizes_mw = np.array([unit.maximum_mw for unit in problem.units])
        self._random, self._spread = np.random.default_rng(seed), 0.5 * bool(seed)
        self._priorities = self.sizes_mw * self._random.lognormal(
            0, self._spread, len(problem.units)
        )
        self.solves = 0

    def solve(self, fixings: Fixings) -> Node:
        self.solves += 1
        solution = self._solver.solve(self._terms, fixings)
        return Node(solution.objective, fixings, solution)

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
        off_mw = np.abs(node.solution.exports_mw - self._terms.targets_mw).sum(axis=0)
        return np.asarray(off_mw + node.solution.shortfall_mw > SHORT_MW)

    def advance(self, node: Node, share: float) -> Node:
        """Decide the given share of what is fractional, and more while that is nearly free."""
        goal_mw = (1 - share) * self._undecided_mw(node)
        before = node
        for node, sibling in self._descend(node):  # noqa: B020
            free = not sibling and node.objective - before.objective <= FREEISH * abs(node.solution.cost)
            before = node
            if not free and share < 1 and self._undecided_mw(node) <= goal_mw:
                break
        return node

    def step(self, node: Node) -> Node:
        """Decide one stretch of the largest fractional unit."""
        return next(self._descend(node))[0]

    def search(self, root: Node, cutoff: float, solves: int) -> Node | None:
        """Find a whole commitment below `cutoff`, by branch and bound.

        It dives from the most promising open node again and again, and starts no new dive once it
        has used `solves`.
        """
        best, open_nodes, limit = None, [root], self.solves + solves
        while open_nodes and open_nodes[0].objective < cutoff:
            node = heapq.heappop(open_nodes)
            for node, sibling in self._descend(node):  # noqa: B020
                if sibling:
                    heapq.heappush(open_nodes, sibling)
                if node.objective >= cutoff:
                    break
            else:
                best, cutoff = node, node.objective - PRUNE * abs(node.solution.cost)
            if self.solves >= limit:
                break
        return best

    def _descend(self, node: Node) -> Iterator[tuple[Node, Node | None]]:
        """Step towards a whole commitment. Yield each step, with the branch not taken if any.

        Large units come first, so that smaller ones can make up the difference. While rounding
        costs next to nothing, as it mostly does in a large area, each step rounds more units.
        """
        batch, wait, backoff = 1, 0, 1
        while not node.whole:
            wait -= 1
            if TOL and wait < 0:
                if rounded := self._round_class(node):
                    node, backoff = rounded, 1
                    yield node, None
                    continue
                wait, backoff = backoff, backoff + 1
            chosen = self._most_pressing(node)[:batch]
            rounded = self.fix(node.fixings, [(stretch, _nearest(stretch)) for stretch in chosen])
            if rounded and rounded.objective - node.objective <= len(chosen) * node.negligible:
                node, sibling, batch = rounded, None, batch + 1
            elif len(chosen) > 1:
                batch = 1
                continue
            else:
                node, sibling = self._branch(node, chosen[0], rounded)
            yield node, sibling

    def _round_class(self, node: Node) -> Node | None:
        on = node.solution.on
        doubtful = fractional(on).any(axis=1)
        units = self.sizes_mw >= self.sizes_mw[doubtful].max() / RATIO
        tried = []
        for threshold in (0.5, UP):
            fixings = node.fixings.copy()
            fixings[units] = on[units] > threshold
            if tried and (fixings == tried[-1]).all():
                break
            tried.append(fixings)
            try:
                rounded = self.solve(fixings)
            except ImpossibleFixingsError:
                continue
            if rounded.objective - node.objective <= TOL * abs(node.solution.cost):
                return rounded
        return None

    def _branch(
        self, node: Node, stretch: Stretch, rounded: Node | None
    ) -> tuple[Node, Node | None]:
        """Try a stretch the other way too. Return the cheaper branch, then the dearer."""
        other = self.fix(node.fixings, [(stretch, ON + OFF - _nearest(stretch))])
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
        return self._branch(node, first, self.fix(node.fixings, [(first, _nearest(first))]))

    def _undecided_mw(self, node: Node) -> float:
        on = node.solution.on
        return float(self.sizes_mw @ np.minimum(on, 1 - on).sum(axis=1))

    def _most_pressing(self, node: Node) -> list[Stretch]:
        """The most doubtful stretch of each fractional unit, largest unit first."""
        on = node.solution.on
        by_doubt = sorted(stretches(on, fractional(on)), key=lambda stretch: stretch.doubt)
        by_unit = {stretch.unit: stretch for stretch in by_doubt}
        return sorted(by_unit.values(), key=lambda stretch: -self._priorities[stretch.unit])


def _nearest(stretch: Stretch) -> int:
    return ON if stretch.fraction >= 0.5 else OFF
