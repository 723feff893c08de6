"""From fractional commitments to whole ones, by fixing a few and solving again."""

import os
from dataclasses import dataclass

import numpy as np

from tieline.area.problem import AreaProblem
from tieline.solvers.relaxation import (
    OFF,
    ON,
    Fixings,
    ImpossibleFixingsError,
    Relaxation,
    Solution,
    Terms,
)


def knob(name: str, value: float) -> float:
    return float(os.environ.get("K_" + name, value))


WHOLE = 1e-6
# A rounding that costs less than this share of the area's cost is not worth trying the other way.
NEGLIGIBLE_SHARE = knob("negl", 1e-5)


def is_whole(solution: Solution) -> bool:
    return bool(np.all(np.minimum(solution.on, 1 - solution.on) <= WHOLE))


@dataclass(frozen=True)
class Stretch:
    """Consecutive periods in which one unit is on by the same fraction."""

    unit: int
    periods: slice
    fraction: float

    @property
    def nearest(self) -> int:
        return ON if self.fraction >= 0.5 else OFF


class Dive:
    """Fixes the largest fractional units first, so that smaller ones can make up the difference."""

    def __init__(
        self, solver: Relaxation, problem: AreaProblem, terms: Terms, fixings: Fixings, seed: int
    ) -> None:
        self._solver, self._terms = solver, terms
        self._sizes_mw = np.array([unit.maximum_mw for unit in problem.units])
        self._random = np.random.default_rng(seed) if seed else None
        self.fixings = fixings
        self.solution = solver.solve(terms, fixings)

    def advance(self, share: float) -> None:
        goal_mw = (1 - share) * self._undecided_mw()
        batch = 1
        while not is_whole(self.solution) and self._undecided_mw() > goal_mw:
            stretches = self._stretches()[:batch]
            nearest = self._try([(s, s.nearest) for s in stretches])
            allowed = len(stretches) * NEGLIGIBLE_SHARE * abs(self.solution.cost)
            if nearest and nearest[1].objective - self.solution.objective <= allowed:
                self.fixings, self.solution = nearest
                batch += 1
            elif len(stretches) > 1:
                batch = 1
            else:
                self._branch(stretches[0], nearest)

    def _branch(self, stretch: Stretch, nearest: tuple[Fixings, Solution] | None) -> None:
        options = [o for o in (nearest, self._try([(stretch, 1 - stretch.nearest)])) if o]
        if not options:
            first = slice(stretch.periods.start, stretch.periods.start + 1)
            if first == stretch.periods:
                raise ImpossibleFixingsError
            single = Stretch(stretch.unit, first, stretch.fraction)
            return self._branch(single, self._try([(single, single.nearest)]))
        self.fixings, self.solution = min(options, key=lambda option: option[1].objective)

    def _try(self, choices: list[tuple[Stretch, int]]) -> tuple[Fixings, Solution] | None:
        fixings = self.fixings.copy()
        for stretch, value in choices:
            fixings[stretch.unit, stretch.periods] = value
        try:
            return fixings, self._solver.solve(self._terms, fixings)
        except ImpossibleFixingsError:
            return None

    def _undecided_mw(self) -> float:
        on = self.solution.on
        return float(self._sizes_mw @ np.minimum(on, 1 - on).sum(axis=1))

    def _stretches(self) -> list[Stretch]:
        """One stretch of each fractional unit, the most pressing first."""
        on = self.solution.on
        fractional = np.minimum(on, 1 - on) > WHOLE
        ranked = []
        order = knob("order", 0)
        for unit in np.flatnonzero(fractional.any(axis=1)):
            edges = [0, *np.flatnonzero(np.abs(np.diff(on[unit])) > WHOLE) + 1, on.shape[1]]
            stretches = [
                Stretch(int(unit), slice(a, b), on[unit, a])
                for a, b in zip(edges, edges[1:])
                if fractional[unit, a]
            ]

            def score(s: Stretch) -> float:
                n = s.periods.stop - s.periods.start
                if order == 0:
                    return 1 + 0.001 * s.fraction
                if order == 1:
                    return n * min(s.fraction, 1 - s.fraction)
                if order == 2:
                    return s.fraction
                return 1 + 0.001 * n * min(s.fraction, 1 - s.fraction)

            best = max(stretches, key=score)
            weight = self._sizes_mw[unit] * score(best)
            if self._random:
                weight *= self._random.lognormal(0, 1)
            ranked.append((weight, best))
        return [stretch for _, stretch in sorted(ranked, key=lambda pair: -pair[0])]
