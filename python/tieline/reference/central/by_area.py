"""The relaxation of a study that is too large for one linear programme, solved area by area.

This is textbook ADMM, and shares nothing with the coordinator's: Boyd, Parikh, Chu, Peleato and
Eckstein, Distributed optimization and statistical learning via the alternating direction method of
multipliers, 2011, doi:10.1561/2200000016. Its bound is proven whether or not it has converged.
"""

import time
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from tieline.area.engines.terms import least_shortfall_price
from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import InfeasibleError, TimeLimitError
from tieline.solvers.relaxation import FREE, ImpossibleFixingsError, Terms

_ROUNDS = 200
_OVER_RELAXATION = 1.5
_SHORTFALL_IN_TYPICAL_PRICES = 300


@dataclass(frozen=True)
class Relaxed:
    """A bound on a study's cost, and a guide to which units should run."""

    bound: float
    on: Floats  # [unit, period], one area's units below another's


def relax_by_area(problems: Mapping[str, AreaProblem], time_limit_s: float) -> Relaxed:
    """Return the Lagrangian bound at the tie prices that ADMM reaches in the time allowed.

    Areas may fall short at a price, so an infeasible study shows only as a very high bound.
    """
    if time_limit_s <= 0:
        raise TimeLimitError
    deadline = time.monotonic() + time_limit_s
    exchange = _Exchange(problems)
    try:
        for _ in range(_ROUNDS):
            on = exchange.play_round()
            if time.monotonic() > deadline:
                break
    except ImpossibleFixingsError:
        raise InfeasibleError from None
    return Relaxed(exchange.bound(), on)


class _Exchange:
    """Tables are [tie end, period]. A tie's two ends always hold the same multiplier."""

    def __init__(self, problems: Mapping[str, AreaProblem]) -> None:
        ends = [tie for problem in problems.values() for tie in problem.ties]
        owners = np.array([area for area, problem in problems.items() for _ in problem.ties])
        self._areas = [
            (problem, ColumnRelaxation(problem), np.flatnonzero(owners == area))
            for area, problem in problems.items()
        ]
        self._far_end = _far_ends([end.name for end in ends])

        price = typical_price(unit for problem in problems.values() for unit in problem.units) or 1
        self._shortfall_price = max(
            _SHORTFALL_IN_TYPICAL_PRICES * price, *map(least_shortfall_price, problems.values())
        )
        self._targets_mw = np.zeros((len(ends), next(iter(problems.values())).periods))
        self._multipliers = self._targets_mw - price
        ranges_mw = np.array([end.maximum_mw.max() - end.minimum_mw.min() for end in ends])
        self._weights = np.ones_like(self._targets_mw) * price / np.maximum(ranges_mw, 1)[:, None]

    def play_round(self) -> Floats:
        """Solve every area, move the targets and multipliers, and return how far units are on."""
        exports_mw, on = np.zeros_like(self._targets_mw), []
        for problem, relaxation, ends in self._areas:
            nothing_fixed = np.full((len(problem.units), problem.periods), FREE, np.int8)
            solution = relaxation.solve(self._terms(ends), nothing_fixed)
            exports_mw[ends] = solution.exports_mw
            on.append(solution.on)

        exports_mw = self._targets_mw + _OVER_RELAXATION * (exports_mw - self._targets_mw)
        self._targets_mw = (exports_mw - exports_mw[self._far_end]) / 2
        self._multipliers += self._weights * (exports_mw + exports_mw[self._far_end]) / 2
        return np.vstack(on)

    def bound(self) -> float:
        """In any schedule the payments at a tie's two ends cancel, so the areas' bounds add up."""
        return sum(
            relaxation.bound(self._multipliers[ends], self._shortfall_price)
            for _, relaxation, ends in self._areas
        )

    def _terms(self, ends: Ints) -> Terms:
        return Terms(
            targets_mw=self._targets_mw[ends],
            multipliers=self._multipliers[ends],
            tie_weights=self._weights[ends],
            net_weights=np.zeros(self._targets_mw.shape[1]),
            pin_price=0,
            shortfall_price=self._shortfall_price,
        )


def _far_ends(ties: list[str]) -> Ints:
    """Given the tie that each end belongs to, return the index of its other end."""
    one, other = np.argsort(ties).reshape(-1, 2).T
    far_end = np.zeros(len(ties), np.int64)
    far_end[one], far_end[other] = other, one
    return far_end
