"""An area's part in the joint dispatch, which gives the prices where ties have reactances.

The unit commitment is the published one, and the flows are those that would suit it best. So the
answer is no plan, and only its prices are kept.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tieline.area.engines.appraisal import REACH_MW
from tieline.area.engines.engine import NOISE_MW, Redispatch
from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.hybrid import dispatcher_for
from tieline.solvers.losses import as_planned, loss_shares
from tieline.solvers.problem import AreaProblem, TieEnd
from tieline.solvers.relaxation import Terms

_FINENESS = 64  # With 1, a price near zero wavers too much to be known.
_IDLE_MW = 1e-5


def with_room(ties: Sequence[TieEnd]) -> tuple[TieEnd, ...]:
    """The coordinator keeps the ties' limits and ramps. If the area's own could bind as well,
    their rents would be taken for its costs."""
    return tuple(
        replace(
            tie,
            minimum_mw=tie.minimum_mw - REACH_MW,
            maximum_mw=tie.maximum_mw + REACH_MW,
            ramp_mw=None if tie.ramp_mw is None else tie.ramp_mw + 2 * REACH_MW,
        )
        for tie in ties
    )


def slope_of(terms: Terms, exports_mw: Floats, ties: int) -> Floats:
    """The multipliers that the terms come to at some exports."""
    off_mw = exports_mw - terms.targets_mw
    slopes = terms.tie_weights * off_mw
    slopes[:ties] += terms.net_weights * off_mw[:ties].sum(axis=0)
    return np.asarray(terms.multipliers + slopes)


class Redispatcher:
    """For any area that the built-in model can express, whichever solver has made its plan."""

    def __init__(self, problem: AreaProblem, origin: Coupling | None = None) -> None:
        """It begins at the prices and the watched lines of the `origin`, if there is one."""
        ties = tuple(replace(tie, ramp_mw=None) for tie in with_room(problem.ties))
        self._solver = dispatcher_for(replace(problem, ties=ties), origin)
        self._ties = ties

    def redispatch(self, terms: Terms, on: Bools, plan_mw: Floats) -> Redispatch:
        terms, solve = replace(terms, fineness=_FINENESS), self._solver.solve
        solution = as_planned(solve(terms, on.astype(np.int8)), terms, solve, plan_mw)
        coupling = self._solver.coupling
        sites = coupling.lines.network.sites.tolist()
        by_site = coupling.prices(coupling.vertex.duals).energy
        # A tie with losses has the price at its middle.
        prices = [
            cost if tie.loss_share else by_site[sites.index(tie.bus)]
            for tie, cost in zip(self._ties, solution.marginal_cost, strict=False)
        ]
        is_short = solution.shortfall_mw > NOISE_MW
        # A direction that holds a tie at zero has a rent, which belongs in the multiplier.
        exports_mw, multipliers, ties = solution.exports_mw, -solution.marginal_cost, len(prices)
        is_held = (loss_shares(self._ties) * prices < 0) & (np.abs(exports_mw[:ties]) < _IDLE_MW)
        multipliers[:ties][is_held] = slope_of(terms, exports_mw, ties)[:ties][is_held]
        return Redispatch(exports_mw, multipliers, np.array(prices), is_short)
