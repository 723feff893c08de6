"""The end prices of an operator's solver, which can fix its decisions but reports no prices.

The MW around the plan's export is offered in steps of falling price, and the solver stops where
they pass its marginal cost. Each request spreads the steps over the range that the last one left.
"""

from functools import partial

import numpy as np

from tieline.area.engines.appraisal import REACH_MW
from tieline.area.engines.engine import Redispatch
from tieline.area.engines.own.bid_curves import bid_curves_for
from tieline.area.engines.own.model import NoSolutionError, OwnModel
from tieline.area.engines.redispatch import slope_of, with_room
from tieline.common.arrays import Bools, Floats
from tieline.common.solver_interface import Charge
from tieline.solvers.relaxation import Terms, prices_only

# A price is sought by its level: it is sinh(level) hundredths of a usual price from the proposal.
_UNIT, _MOST_LEVEL = 0.01, 14.0
_ACCURACY = 0.005  # the widest range that counts as one price, as a share of it
_MOST_REQUESTS = 12
_ROOM = 2  # on each side of a price that is found, in multiples of the accuracy
_UNLIMITED_MW = 1e6


def searched_prices(model: OwnModel, on: Bools, exports_mw: Floats, proposed: Floats) -> Floats:
    """[tie, period]. All come from the last request, with NaN where that left too wide a range."""
    terms, shape = prices_only(np.zeros(model.terms.shape), 0), proposed.shape
    charges, typical = model.curves(terms), model.solver.typical_price
    others = [without_limits(charge) for charge in charges[proposed.size :]]
    # A solver may keep its model, so each charge keeps its number of steps.
    charges, proposed = charges[: proposed.size], proposed.ravel()
    unit, starts_mw = _UNIT * (typical + np.abs(proposed)), exports_mw.ravel() - REACH_MW
    ranges = np.tile([_MOST_LEVEL, -_MOST_LEVEL], (len(charges), 1))
    for _ in range(_MOST_REQUESTS):
        ladders = [_ladder(span, len(c.blocks)) for span, c in zip(ranges, charges, strict=True)]
        offers = [
            _offer(charge, starts_mw[n], proposed[n] + unit[n] * np.sinh(ladders[n]))
            for n, charge in enumerate(charges)
        ]
        solve = partial(model.solve, terms, on.astype(np.int8), curves=offers + others)
        try:
            answer = solve()
        except NoSolutionError:  # The plan itself is a solution, so that was a lapse.
            answer = solve()
        shares = (answer.exports_mw[: shape[0]].ravel() - starts_mw) / (2 * REACH_MW)
        ranges = np.array([_range(*pair) for pair in zip(ladders, shares, strict=True)])
        most, least = proposed + unit * np.sinh(ranges.T)
        prices = proposed.clip(least, most)
        allowed = _ACCURACY * np.maximum(np.abs(prices), typical / 5)
        known = most - least <= allowed
        if (known | np.isinf(ranges).any(axis=1)).all():
            break
        # A store or a line couples prices, so one that is found still moves with the others' steps.
        # It keeps room for that, or the search would lose it and begin again, and so on in turn.
        around = prices[known, None] + _ROOM * np.outer(allowed[known], [1, -1])
        ranges[known] = np.arcsinh((around - proposed[known, None]) / unit[known, None])
    # A solver that stopped short of its optimum may have stopped at any step.
    is_optimal = answer.gap <= _ACCURACY * _UNIT * typical
    return np.where(known & np.isfinite(prices) & is_optimal, prices, np.nan).reshape(shape)


def _ladder(span: Floats, steps: int) -> Floats:
    """Falling levels. The outermost stay, since another tie's new steps may move this price."""
    high, low = span.clip(-_MOST_LEVEL, _MOST_LEVEL)
    inner = np.linspace(high, low, steps - 2)
    return np.array([_MOST_LEVEL, *inner, -_MOST_LEVEL])


def _offer(charge: Charge, start_mw: float, prices: Floats) -> Charge:
    width_mw = 2 * REACH_MW / len(prices)
    blocks = [(0.0, width_mw, -price) for price in prices.tolist()]
    return charge._replace(target_mw=float(start_mw), blocks=blocks)


def _range(ladder: Floats, share: float) -> tuple[float, float]:
    """The levels of the last step that was taken, and of the first that was left, even in part."""
    levels, taken = [np.inf, *ladder, -np.inf], np.clip(share, 0, 1) * len(ladder)
    return levels[int(np.ceil(taken - 0.05))], levels[int(np.floor(taken + 0.05)) + 1]


def redispatched(model: OwnModel, terms: Terms, on: Bools) -> Redispatch:
    """The joint dispatch ends with the exports at their targets, so it needs no search."""
    ties, mesh = len(model.ties), model.inputs.mesh
    curves = bid_curves_for(with_room(model.ties), terms, model.market_flows)
    answer = model.solve(terms, on.astype(np.int8), curves=curves)
    multipliers = slope_of(terms, answer.exports_mw, ties)
    prices = -multipliers[:ties]
    if mesh:  # An export also changes the market flows, by as much as demand at its bus does not.
        prices[mesh.ties] -= (mesh.admittance[0] @ mesh.thevenin[0]).T @ multipliers[ties:]
    # A solver that stopped short of its optimum shows no price.
    is_unknown = np.full(model.periods, answer.gap > _ACCURACY * _UNIT * model.solver.typical_price)
    return Redispatch(answer.exports_mw, multipliers, prices, is_unknown, by_own_solver=True)


def without_limits(charge: Charge) -> Charge:
    """The ramps, the range of the net export and the market flows are no part of its costs."""
    empty = [(0.0, 0.0, 0.0)] * (len(charge.blocks) - 1)
    return charge._replace(blocks=[(-_UNLIMITED_MW, _UNLIMITED_MW, 0.0), *empty])
