"""The prices inside an area, from its dispatch with the published unit commitment.

A dispatch has many sets of duals. Letting each tie trade a little at its published end price picks
one that agrees with those prices, since they are marginal costs well within that range.
Where ties have reactances, the prices belong to the joint dispatch and not to the plan's flows. Any
duals of the area's best answer to its multipliers there are duals of the joint dispatch too.
"""

from dataclasses import dataclass, replace

import numpy as np

from tieline.area.engines.appraisal import REACH_MW
from tieline.area.engines.redispatch import with_room
from tieline.area.engines.terms import least_shortfall_price
from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.hybrid import dispatcher_for, is_large_mesh
from tieline.solvers.line_limits import LineLimits, LineRows
from tieline.solvers.losses import directions_of
from tieline.solvers.money import typical_price
from tieline.solvers.problem import AreaProblem, TieEnd, Unit
from tieline.solvers.relaxation import Solution, prices_only

_SHORTFALL_IN_PRICES = 1000
_NOISE_IN_PRICES = 1e-5
# In typical prices a MW. Without it, the ties of a large network pass thousands of overloads on the
# way to their optimum, which takes five times as long. It moves prices by about 0.03%.
_TIE_WEIGHT = 5e-5


@dataclass(frozen=True)
class Duals:
    """Prices are for a MW in one period."""

    solution: Solution
    demand: Floats  # [period]
    reserve: Floats  # [period]
    buses: Floats  # [bus, period]
    lines: LineRows  # those that have a price
    shadow_prices: Floats  # of each of those
    noise: float  # prices that differ by less are the same


def slopes(unit: Unit) -> Floats:
    """The cost of a MW on each segment of its curve."""
    return np.asarray(np.diff(unit.curve_cost) / np.diff(unit.curve_mw).clip(min=1e-12))


def duals_of(problem: AreaProblem, on: Bools, exports_mw: Floats, end_prices: Floats) -> Duals:
    """The tables are [tie, period]. A tie stays as it is where its price is NaN."""
    reaches_mw = 2 * REACH_MW * np.isfinite(end_prices)
    ties = tuple(
        TieEnd(tie.name, tie.bus, mw - reach, mw + reach, None, None, loss_share=tie.loss_share)
        for tie, mw, reach in zip(problem.ties, exports_mw, reaches_mw, strict=True)
    )
    problem = replace(problem, ties=ties, market_flows=None)
    return _duals_at(problem, on, exports_mw, np.nan_to_num(end_prices))


def joint_duals_of(problem: AreaProblem, on: Bools, exports_mw: Floats, prices: Floats) -> Duals:
    """The prices are those of exports and of any market flows. A tie stays where its own is NaN."""
    ties = tuple(
        replace(
            tie,
            minimum_mw=np.where(np.isnan(row), mw, tie.minimum_mw),
            maximum_mw=np.where(np.isnan(row), mw, tie.maximum_mw),
            ramp_mw=None,
        )
        for tie, mw, row in zip(with_room(problem.ties), exports_mw, prices, strict=False)
    )
    if border := problem.border:
        # A tie that is out carries nothing whatever is lost, so its room must meet no limit.
        is_out = [(tie.minimum_mw == 0) & (tie.maximum_mw == 0) for tie in problem.ties]
        room_mw = np.multiply.outer([-2 * REACH_MW, 2 * REACH_MW], np.array(is_out)[border.ties])
        problem = replace(
            problem, border=replace(border, emergency_mw=border.emergency_mw + room_mw)
        )
    paid = np.nan_to_num(prices[: None if problem.market_flows else len(ties)])
    targets_mw = np.pad(exports_mw, ((0, len(paid) - len(ties)), (0, 0)))
    # At a negative price it would pay to turn a tie with losses round.
    directions = directions_of(exports_mw) * (paid[: len(ties)] < 0)
    return _duals_at(replace(problem, ties=ties), on, targets_mw, paid, directions)


def _duals_at(
    problem: AreaProblem,
    on: Bools,
    exports_mw: Floats,
    paid: Floats,
    directions: Floats | None = None,
) -> Duals:
    highest = float(np.abs(paid).max(initial=0))
    typical = typical_price(problem.units) or highest or 1.0
    dearest = max([highest, *(slopes(unit).max(initial=0) for unit in problem.units)])
    shortfall = max(_SHORTFALL_IN_PRICES * typical, 10 * dearest, least_shortfall_price(problem))
    terms = replace(prices_only(-paid, shortfall), targets_mw=exports_mw, exact_prices=True)
    if is_large_mesh(problem):
        terms.tie_weights[: len(problem.ties)] = _TIE_WEIGHT * typical
    solver = dispatcher_for(problem)
    solution = solver.solve(replace(terms, directions=directions), on.astype(np.int8))

    noise = _NOISE_IN_PRICES * typical
    demand, reserve = solver.coupling.vertex.duals[: 2 * problem.periods].reshape(2, -1)
    lines, prices = solver.coupling.line_prices()
    lines, prices = lines.take(prices > noise), prices[prices > noise]
    buses = demand - _congestion(problem, lines, prices)
    if flows := problem.market_flows:
        of_flows = solution.marginal_cost[len(problem.ties) :, None]
        buses += (np.atleast_3d(flows.by_bus) * of_flows).sum(axis=0)
    tables = demand, reserve, buses
    demand, reserve, buses = (np.where(np.abs(each) > noise, each, 0) for each in tables)
    return Duals(solution, demand, reserve, buses, lines, prices, noise)


def _congestion(problem: AreaProblem, rows: LineRows, prices: Floats) -> Floats:
    """[bus, period]: what the lines charge a MW that enters there, and serves the load."""
    charges = np.zeros((len(problem.load_share), problem.periods))
    for topology in LineLimits(problem).topologies if len(prices) else ():
        for period in np.intersect1d(topology.periods, rows.period):
            now = rows.take(rows.period == period)
            factors = topology.shift_factors(now.line.tolist())
            factors += now.share[:, None] * topology.shift_factors(now.lost.tolist())
            charges[:, period] = (now.sign * prices[rows.period == period]) @ factors
    return np.asarray(charges - (problem.load_shares * charges).sum(axis=0))
