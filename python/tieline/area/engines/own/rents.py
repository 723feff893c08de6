"""The price of an area with its own solver, on a tie that is at its limit.

Elsewhere the slope of the terms shows it. At a limit the area would trade the same at any better
price, so the slope only repeats the coordinator's own. Two more requests therefore offer the last
fraction of a MW in steps with a rising rent, and the area stops at the rent that it can afford.
"""

import numpy as np

from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.own.model import NoSolutionError, OwnModel
from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.solvers.relaxation import Terms

_WIDTH_MW = 0.5
_LEAST_RENT, _MOST_RENT = 0.01, 1000  # in usual prices


def rents_at_limits(model: OwnModel, terms: Terms, exports_mw: Floats) -> Floats:
    """What to add to the terms' slope at these relaxed exports to get the area's multipliers."""
    signs = np.zeros_like(exports_mw)
    for row, tie in enumerate(model.ties):
        has_room = tie.maximum_mw - tie.minimum_mw > _WIDTH_MW
        signs[row, has_room & (exports_mw[row] > tie.maximum_mw - NOISE_MW)] = 1
        signs[row, has_room & (exports_mw[row] < tie.minimum_mw + NOISE_MW)] = -1
    slopes = terms.multipliers + terms.tie_weights * (exports_mw - terms.targets_mw)
    usual = model.solver.typical_price + np.abs(slopes)
    least, most = _LEAST_RENT * usual, _MOST_RENT * usual
    starts_mw, curves = exports_mw - signs * _WIDTH_MW, model.curves(terms)
    for first in (True, False):  # The second narrows the range that the first has found.
        if not signs.any():
            break
        rents = {}
        for row, period in np.argwhere(signs).tolist():
            at, place = (row, period), row * model.periods + period
            # A solver may keep its model, so the number of steps must stay as it is.
            rents[at] = np.geomspace(least[at], most[at], len(curves[place].blocks))
            low_mw, high_mw = sorted([0.0, float(signs[at]) * _WIDTH_MW / len(rents[at])])
            prices = slopes[at] + signs[at] * rents[at]
            steps = [(low_mw, high_mw, price) for price in prices.tolist()]
            curves[place] = curves[place]._replace(target_mw=float(starts_mw[at]), blocks=steps)
        try:
            answer = model.solve(terms, model.nothing_fixed(), curves=curves)
        except (EngineError, NoSolutionError):  # The run can do without these prices.
            return np.zeros_like(exports_mw)
        for at, offered in rents.items():
            taken = round(abs(answer.exports_mw[at] - starts_mw[at]) / _WIDTH_MW * len(offered))
            if 0 < taken < len(offered):
                least[at], most[at] = offered[taken - 1], offered[taken]
            elif first:  # It has no rent, or cannot trade less at any price.
                signs[at] = 0
    return np.asarray(signs * np.sqrt(least * most))
