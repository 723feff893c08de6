"""The relaxation of a study that is too large for one linear programme, solved area by area.

This is textbook ADMM, and shares nothing with the coordinator's: Boyd, Parikh, Chu, Peleato and
Eckstein, Distributed optimization and statistical learning via the alternating direction method of
multipliers, 2011, doi:10.1561/2200000016. Its bound is proven whether or not it has converged.
"""

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from scipy.optimize import nnls

from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.terms import least_shortfall_price
from tieline.common.arrays import Floats, Ints
from tieline.reference.central.joining import Joining
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.columns.hybrid import HybridRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.plain.joint import JointLimit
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


def relax_by_area(
    problems: Mapping[str, AreaProblem], time_limit_s: float, limits: Sequence[JointLimit] = ()
) -> Relaxed:
    """Return the Lagrangian bound at the tie prices that ADMM reaches in the time allowed.

    Areas may fall short at a price, so an infeasible study shows only as a very high bound.
    """
    if time_limit_s <= 0:
        raise TimeLimitError
    deadline = time.monotonic() + time_limit_s
    exchange = _Exchange(problems, limits)
    try:
        for _ in range(_ROUNDS):
            on = exchange.play_round()
            if time.monotonic() > deadline:
                break
    except ImpossibleFixingsError:
        raise InfeasibleError from None
    return Relaxed(exchange.bound(), on)


class _Exchange:
    """Tables have a row for each end of a tie, and for each market flow."""

    def __init__(self, problems: Mapping[str, AreaProblem], limits: Sequence[JointLimit]) -> None:
        ranges = [_ranges_mw(problem) for problem in problems.values()]
        owners = np.repeat(np.arange(len(ranges)), [len(each) for each in ranges])
        self._areas = [
            (problem, _solver(problem), np.flatnonzero(owners == area))
            for area, problem in enumerate(problems.values())
        ]

        price = typical_price(unit for problem in problems.values() for unit in problem.units) or 1
        self._shortfall_price = max(
            _SHORTFALL_IN_TYPICAL_PRICES * price, *map(least_shortfall_price, problems.values())
        )
        joining, periods = Joining([*problems.values()]), next(iter(problems.values())).periods
        self._targets_mw = np.zeros((len(owners), periods))
        self._multipliers = self._targets_mw - price * joining.is_export[:, None]
        weights = price / np.maximum(np.concatenate(ranges), 1)
        self._weights = np.outer(weights, np.ones(periods))
        # For each period, what takes any exports to their weighted distance from allowed ones.
        root = np.sqrt(weights)
        distances = np.array(
            [
                np.linalg.pinv(equations[:, :-1] / root, 1e-10) @ equations / root[:, None]
                for equations in map(joining.equations, range(periods))
            ]
        )
        self._distances, self._shifted_mw = distances[..., :-1], distances[..., -1].T
        rows = {
            (area, tie.name): row
            for area, (problem, _, ends) in zip(problems, self._areas, strict=True)
            for tie, row in zip(problem.ties, ends, strict=False)
        }
        self._most_mw = np.array([limit.most_mw for limit in limits]).reshape(-1, periods)
        self._limits = np.zeros((periods, len(limits), len(owners)))
        for index, limit in enumerate(limits):
            for end, series in limit.weights.items():
                self._limits[:, index, rows[end]] = series

    def play_round(self) -> Floats:
        """Solve every area, move the targets and multipliers, and return how far units are on."""
        exports_mw, on = np.zeros_like(self._targets_mw), []
        for problem, relaxation, ends in self._areas:
            nothing_fixed = np.full((len(problem.units), problem.periods), FREE, np.int8)
            solution = relaxation.solve(self._terms(ends), nothing_fixed)
            exports_mw[ends] = solution.exports_mw
            on.append(solution.on)

        exports_mw = self._targets_mw + _OVER_RELAXATION * (exports_mw - self._targets_mw)
        wanted_mw = exports_mw + self._multipliers / self._weights
        distances_mw = np.einsum("tij,jt->it", self._distances, wanted_mw) + self._shifted_mw
        self._targets_mw = wanted_mw - distances_mw
        for period, targets_mw in enumerate(self._targets_mw.T):
            targets_mw += self._move_within_limits_mw(period, targets_mw)
        self._multipliers = self._weights * (wanted_mw - self._targets_mw)
        return np.vstack(on)

    def _move_within_limits_mw(self, period: int, targets_mw: Floats) -> Floats | float:
        """Least distance programming: Lawson and Hanson, Solving least squares problems, 1974."""
        limits, root = self._limits[period], np.sqrt(self._weights[:, period])
        excess_mw = limits @ targets_mw - self._most_mw[:, period]
        if (scale := excess_mw.max(initial=0)) <= 1e-9:
            return 0
        moves = (np.eye(len(root)) - self._distances[period]) * (root.max() / root)
        system, unit = (
            np.vstack([-(limits @ moves).T, excess_mw / scale]),
            np.eye(len(root) + 1)[-1],
        )
        left = system @ nnls(system, unit)[0] - unit
        if left[-1] > -1e-12:
            raise InfeasibleError
        return np.asarray(moves @ left[:-1] * (-scale / left[-1]))

    def bound(self) -> float:
        """No schedule's payments at these multipliers add up to more than the targets' do."""
        return -float(np.vdot(self._multipliers, self._targets_mw)) + sum(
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


def _solver(problem: AreaProblem) -> ColumnRelaxation | HybridRelaxation:
    """In a large network an exact solve can take minutes."""
    is_large = len(problem.load_share) >= DEFAULT_SETTINGS.large_network_buses
    return HybridRelaxation(problem) if is_large else ColumnRelaxation(problem)


def _ranges_mw(problem: AreaProblem) -> Floats:
    """How far each of the area's rows can move. A market flow counts as an average tie."""
    ranges_mw = [tie.maximum_mw.max() - tie.minimum_mw.min() for tie in problem.ties]
    if flows := problem.market_flows:
        ranges_mw += [np.mean(ranges_mw)] * len(flows.by_bus)
    return np.array(ranges_mw, np.float64)
