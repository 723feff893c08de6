"""The price of an area with its own solver, on a tie that a limit or a ramp holds.

Elsewhere the slope of the terms shows it. At a limit the area would trade the same at any better
price, so the slope only repeats the coordinator's own. A few more requests therefore offer the last
fraction of a MW in steps with a rising rent, and the area stops at the rent that it can afford.
"""

import numpy as np

from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.own.model import OwnModel
from tieline.common.arrays import Bools, Floats
from tieline.common.solver_interface import Charge
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import Terms

_WIDTH_MW = 0.5
# A rent is sought by its level: it is sinh(level) hundredths of the usual price.
_RENT_UNIT, _LEAST_LEVEL, _MOST_LEVEL, _FINE_ENOUGH = 0.01, 0.1, 12.0, 0.025


def rents_at_limits(model: OwnModel, terms: Terms, exports_mw: Floats) -> Floats:
    """What to add to the terms' slope at these relaxed exports to get the area's multipliers."""
    signs, least = np.zeros_like(exports_mw), np.full_like(exports_mw, _LEAST_LEVEL)
    for row, (tie, mw) in enumerate(zip(model.ties, exports_mw, strict=False)):
        high, low = mw > tie.maximum_mw - NOISE_MW, mw < tie.minimum_mw + NOISE_MW
        either_way = held_by_ramp(tie, mw) | (high & low)
        signs[row] = np.where(low & ~high, -1, high | either_way)
        # The steps lie toward zero where the other way would pass the accepted limits.
        signs[row, either_way & (mw < 0) & (mw - _WIDTH_MW < tie.minimum_mw)] = -1
        least[row, either_way] = -_MOST_LEVEL
    most = np.full_like(exports_mw, _MOST_LEVEL)
    slopes = terms.multipliers + terms.tie_weights * (exports_mw - terms.targets_mw)
    unit = _RENT_UNIT * (model.solver.typical_price + np.abs(slopes))
    starts_mw, plain = exports_mw - signs * _WIDTH_MW, _loosened(model.curves(terms), terms)
    first = True
    while (most - least)[signs != 0].max(initial=0) > _FINE_ENOUGH:
        curves, levels = [*plain], {}
        for row, period in np.argwhere(signs).tolist():
            at, place = (row, period), row * model.periods + period
            # A solver may keep its model, so the number of steps must stay as it is.
            count = len(plain[place].blocks)
            levels[at] = np.linspace(least[at], most[at], count if first else count + 2)
            offered = levels[at] if first else levels[at][1:-1]
            low_mw, high_mw = sorted([0.0, float(signs[at]) * _WIDTH_MW / count])
            prices = slopes[at] + signs[at] * unit[at] * np.sinh(offered)
            steps = [(low_mw, high_mw, price) for price in prices.tolist()]
            curves[place] = plain[place]._replace(target_mw=float(starts_mw[at]), blocks=steps)
        answer = model.solve(terms, model.nothing_fixed(), curves=curves)
        for at, ladder in levels.items():
            count = len(ladder) if first else len(ladder) - 2
            share = min(abs(answer.exports_mw[at] - starts_mw[at]) / _WIDTH_MW, 1)
            above = round(share * count) + (not first)
            if 0 < above < len(ladder):
                least[at], most[at] = ladder[above - 1], ladder[above]
            else:  # It has no rent, or cannot trade less at any price.
                signs[at] = 0
        first = False
    return np.asarray(signs * unit * np.sinh((least + most) / 2))


def held_by_ramp(tie: TieEnd, mw: Floats) -> Bools:
    """The periods into which, or out of which, the flow changes as fast as it may."""
    if tie.ramp_mw is None:
        return np.zeros(len(mw), bool)
    into = np.abs(np.diff(mw, prepend=tie.initial_mw or 0)) > tie.ramp_mw - NOISE_MW
    into[0] &= tie.initial_mw is not None
    return np.asarray(into | np.append(into[1:], False))


def _loosened(curves: list[Charge], terms: Terms) -> list[Charge]:
    """Keep the ramps and the range of the net export from binding, or they would take the rent."""
    loose = curves[: terms.targets_mw.size]
    room_mw = 2 * _WIDTH_MW * len(terms.targets_mw)
    for curve in curves[len(loose) :]:
        blocks = [*curve.blocks]
        # The outermost step that has a width grows, on either side. A ramp has one for both.
        up = max((n for n, block in enumerate(blocks) if block[1] > 0), default=0)
        down = max((n for n, block in enumerate(blocks) if block[0] < 0), default=len(blocks) // 2)
        blocks[up] = (blocks[up][0], blocks[up][1] + room_mw, blocks[up][2])
        blocks[down] = (blocks[down][0] - room_mw, *blocks[down][1:])
        loose.append(curve._replace(blocks=blocks))
    return loose
