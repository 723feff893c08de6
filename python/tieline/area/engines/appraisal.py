"""An area's end prices: the marginal costs of a plan at its ties, with its unit commitment fixed.

The area may trade a little more or less than the plan at prices that the coordinator proposes. Its
marginal costs at that optimum are right whatever was proposed, and equal the proposal if they can.
"""

import logging
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from tieline.area.model.plan import Plan
from tieline.common.arrays import Bools, Floats
from tieline.solvers.backed import BackedDispatcher
from tieline.solvers.problem import AreaProblem, TieEnd
from tieline.solvers.relaxation import Solver, prices_only

log = logging.getLogger(__name__)

REACH_MW = 0.5
_SHORTFALL_IN_PROPOSALS = 10  # no trade may pay for a shortfall


def unless_it_fails(appraise: Callable[[], Floats | None]) -> Floats | None:
    """For an appraisal in the call that makes a plan, which is worth more than its prices."""
    try:
        return appraise()
    except Exception:  # an operator's own solver may raise anything
        log.exception("the plan's end prices could not be found")
        return None


def commitment_of(plan: Plan, problem: AreaProblem) -> Bools:
    """A plan's, over the open periods."""
    rows = [plan.thermal[unit.name].on[-problem.periods :] for unit in problem.units]
    return np.reshape(rows, (len(rows), problem.periods)) > 0.5


class Appraiser:
    """Finds them with a built-in solver, for an area whose file is in the pglib-uc format."""

    def __init__(
        self, problem: AreaProblem, solver_for: Callable[[AreaProblem], Solver] = BackedDispatcher
    ) -> None:
        self._problem, self._solver_for = problem, solver_for
        self._last: tuple[Floats, Solver] | None = None

    def end_prices(
        self, on: Bools, exports_mw: Floats, proposed: Floats, shortfall_price: float
    ) -> Floats:
        """The tables are [tie, period]."""
        least = _SHORTFALL_IN_PROPOSALS * float(np.abs(proposed).max(initial=0))
        terms = prices_only(-proposed, max(shortfall_price, least))
        terms = replace(terms, targets_mw=exports_mw, exact_prices=True)
        return self._solver_near(exports_mw).solve(terms, on.astype(np.int8)).marginal_cost

    def commitment(self, plan: Plan) -> Bools:
        return commitment_of(plan, self._problem)

    def _solver_near(self, exports_mw: Floats) -> Solver:
        """The ties' own limits and ramps, and any market flows, are no part of the area's costs."""
        if self._last is None or not np.array_equal(self._last[0], exports_mw):
            ties = tuple(
                TieEnd(
                    tie.name,
                    tie.bus,
                    mw - REACH_MW,
                    mw + REACH_MW,
                    None,
                    None,
                    loss_share=tie.loss_share,
                )
                for tie, mw in zip(self._problem.ties, exports_mw, strict=True)
            )
            problem = replace(self._problem, ties=ties, market_flows=None)
            self._last = exports_mw, self._solver_for(problem)
        return self._last[1]
