"""The engine for an area that brings its own solver, which Tieline cannot look into.

Every fixing is taken from one of the solver's own integral solutions, and targets are only ever
priced, never imposed. So each request has a solution if the first has, and the solver needs no
notion of shortfall. journal/own-solver.md has the measurements.
"""

import time
from contextlib import suppress
from functools import partial
from typing import Any, Protocol, runtime_checkable

import numpy as np

from tieline.area.engines.engine import NOISE_MW, SHED_MW, Bounds, Offer, Optimum, Redispatch
from tieline.area.engines.own.appraisal import redispatched, searched_prices
from tieline.area.engines.own.model import NoSolutionError, OwnAnswer, OwnModel
from tieline.area.engines.patience import Attempt, relative_gap, until_good
from tieline.area.engines.recommit import fixed_except, to_release
from tieline.area.engines.redispatch import slope_of
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.stretch import fractional
from tieline.common.arrays import Bools, Floats
from tieline.common.engine_error import EngineError
from tieline.common.solver_interface import OutOfTimeError
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE, Fixings, Terms, prices_only
from tieline.study import OwnFile
from tieline.study.statements import shedding_among
from tieline.v1.border_pb2 import Answer, ConfirmTask, FixTask, Task

_DEARER_STILL = 1000
_QUICK_SOLVE_S = 2.0  # An appraisal takes about three of its easiest solves.


@runtime_checkable
class _Diagnosing(Protocol):
    def conflict(self, first_period: int) -> str:
        """Where the area's rules contradict each other, if the solver can tell."""


class NoPlanError(InfeasibleAreaError):
    """The solver found nothing, though nothing was fixed."""

    def __init__(self, *, integral: bool, conflict: str = "") -> None:
        super().__init__("its solver finds no plan at any flows" + (conflict and f": {conflict}"))
        self.integral = integral

    def doubt(self, *, relaxed: bool, whole: bool) -> None:
        """Raise EngineError if the kinds of solution that it has found show that it only gave up.

        A relaxed solution does not show that there is a whole one.
        """
        if whole or (relaxed and not self.integral):
            raise EngineError("the solver finds no plan, though it has found one") from None


class OwnEngine:
    """The solver decides the unit commitment itself, with its own branch and bound."""

    # The solver called the plan feasible, so other targets would not help.
    status_if_rejected = Answer.STATUS_SOLVER_FAILED
    makes_offers = False
    alternatives = Answer.ALTERNATIVES_UNSPECIFIED

    def __init__(self, inputs: AreaInputs) -> None:
        self._model = OwnModel(inputs)
        self.terms, self._from_period = self._model.terms, inputs.brief.from_period
        self.decisions = len(self._model.solver.decisions)
        self.can_ignore_costs = self._model.solver.can_ignore_costs
        self._has_relaxed = self._has_whole = self.appraises_quickly = False

    def solve(self, terms: Terms, fixings: Fixings) -> Optimum:
        return self._optimum(terms, self._solve(terms, fixings))

    def end_prices(
        self, on: Bools, exports_mw: Floats, proposed: Floats, shortfall_price: float
    ) -> Floats:
        return searched_prices(self._model, on, exports_mw, proposed)

    def redispatch(self, terms: Terms, on: Bools, plan_mw: Floats) -> Redispatch:
        return redispatched(self._model, terms, on)

    def settle(self, terms: Terms, on: Bools, converged: Floats | None) -> Optimum:
        return self.solve(terms, on.astype(np.int8))

    def tangent(self) -> None:
        """The solver reports no duals."""

    def base_commitment(self) -> Bools | None:
        inputs, names = self._model.inputs, self._model.solver.decisions
        if not all(name in inputs.past.series for name in names):
            return None
        rows = [inputs.past.series[name][inputs.brief.from_period :] for name in names]
        return np.reshape(rows, (len(names), self._model.periods)) > 0.5

    def bounds(self, multipliers: Floats, shortfall_price: float) -> Bounds:
        """Pricing can do no better than the solver's own relaxed answers, so it is held against
        one of those. Only the bound on the final gap must be proven."""
        found, gap = self._lowest(multipliers, integral=False)
        whole, whole_gap = found, gap
        if self.decisions:
            with suppress(OutOfTimeError):
                whole, whole_gap = self._lowest(multipliers, integral=True)
        return Bounds(found, max(found - gap, whole - whole_gap))

    def least_exports(self, direction: Floats, shortfall_price: float) -> float:
        """If the solver cannot be told to forget its costs, a very high price outweighs them."""
        solver, fixings = self._model.solver, self._model.nothing_fixed()

        def least(price: float, answer: OwnAnswer) -> float:
            gap = answer.gap / price + self._model.losses.undercharged(direction, answer.exports_mw)
            return float(np.vdot(direction, answer.exports_mw)) - gap

        if self.can_ignore_costs:
            terms = prices_only((price := solver.typical_price) * direction, 0)
            return least(price, self._solve(terms, fixings, ignore_costs=True))
        terms = prices_only(shortfall_price * direction, 0)
        found = least(shortfall_price, self._solve(terms, fixings))
        # Its typical price may say little of its dearest. Not every solver copes with this one.
        with suppress(EngineError, NoSolutionError, OutOfTimeError):
            terms = prices_only((price := _DEARER_STILL * shortfall_price) * direction, 0)
            found = min(found, least(price, self._model.solve(terms, fixings)))
        return found

    def fix(
        self,
        terms: Terms,
        fixings: Fixings,
        task: FixTask,
        search_s: float,
    ) -> tuple[Fixings, Optimum]:
        if task.polish:
            fixings, answer = self._polish(terms, fixings)
        else:
            fixings, answer = self._dive(terms, fixings.copy(), task.share)
        return fixings, self._optimum(terms, answer)

    def reverse(self, terms: Terms, fixings: Fixings, on: Bools, seed: int) -> Fixings:
        """Nothing tells which of an operator's decisions are large, so none is singled out."""
        return fixings

    def offer(self, task: Task, on: Bools) -> Offer:
        """An offer takes dozens of solves, which an operator's solver is spared."""
        return Offer(np.empty(0), on)

    def alternative(self, task: Task, to_beat: float | None) -> None:
        """It gives none."""

    def nearest_plan(
        self,
        terms: Terms,
        on: Bools,
        task: ConfirmTask,
        search_s: float,
    ) -> Optimum:
        try:
            answer = self._solve(terms, on.astype(np.int8))
        except NoSolutionError:
            on = self._decide(terms, self._model.nothing_fixed()) > 0
            answer = self._solve(terms, on.astype(np.int8))
        off_mw, ties = np.abs(answer.exports_mw - terms.targets_mw), len(self._model.ties)
        missed = (off_mw[:ties].sum(axis=0) > NOISE_MW) | task.afresh
        missed |= (off_mw[ties:] > DEFAULT_SETTINGS.market_flow_miss_mw).any(axis=0)
        if self.decisions and missed.any():
            fixings = fixed_except(on, to_release(missed, task.margin_periods))
            other = self._solve(terms, self._decide(terms, fixings))
            answer = min(answer, other, key=lambda candidate: candidate.objective)
        return self._optimum(terms, answer)

    def _lowest(self, multipliers: Floats, *, integral: bool) -> tuple[float, float]:
        """The least cost + multipliers * exports that the solver finds, and its gap.

        Only the bound of a whole solution is used, so it does not matter how poor that is.
        """
        terms, fixings = prices_only(multipliers, 0), self._model.nothing_fixed()
        solve = partial(self._ask, integral=True) if integral else self._solve
        answer = solve(terms, fixings)
        gap = answer.gap + self._model.losses.undercharged(multipliers, answer.exports_mw)
        return answer.cost + float(np.vdot(multipliers, answer.exports_mw)), gap

    def _dive(self, terms: Terms, fixings: Fixings, share: float) -> tuple[Fixings, OwnAnswer]:
        """Fix the most doubtful share of what is fractional, as the best integral solution does."""
        relaxed = self._solve(terms, fixings)
        doubts = (np.minimum(relaxed.on, 1 - relaxed.on) * fractional(relaxed.on)).sum(axis=1)
        if not doubts.any():
            return fixings, relaxed
        if not share:
            return fixings, relaxed
        count = int(np.ceil(share * np.count_nonzero(doubts))) if share < 1 else len(doubts)
        chosen = np.argsort(-doubts)[:count]
        fixings[chosen] = self._decide(terms, fixings)[chosen]
        return fixings, self._solve(terms, fixings)

    def _polish(self, terms: Terms, fixings: Fixings) -> tuple[Fixings, OwnAnswer]:
        """Decide everything again. A search that ran out of time may do worse than the last."""
        tries = [self._solve(terms, self._model.nothing_fixed(), integral=True)]
        if (fixings != FREE).any():
            tries.append(self._solve(terms, fixings))
        integral = (answer for answer in tries if not fractional(answer.on).any())
        best = min(integral, key=lambda answer: answer.objective)
        return best.on.round().astype(np.int8), best

    def _decide(self, terms: Terms, fixings: Fixings) -> Fixings:
        """Every decision of the best integral solution under these fixings."""
        return self._solve(terms, fixings, integral=True).on.astype(np.int8)

    def _solve(
        self, terms: Terms, fixings: Fixings, *, integral: bool = False, ignore_costs: bool = False
    ) -> OwnAnswer:
        def search(limit_s: float, start: OwnAnswer | None) -> Attempt[OwnAnswer]:
            found = self._ask(
                terms,
                fixings,
                integral=integral,
                ignore_costs=ignore_costs,
                limit_s=limit_s,
                start=start,
            )
            price = self._model.solver.typical_price
            gap = found.gap and relative_gap(found.gap, found.cost, found.objective, price)
            return Attempt(found, found.timed_out, gap if gap < np.inf else None)

        return until_good(search, self._model.first_limit_s)

    def _ask(self, terms: Terms, fixings: Fixings, *, integral: bool, **options: Any) -> OwnAnswer:
        solve = partial(self._model.solve, terms, fixings, integral=integral, **options)
        began_s = time.monotonic()
        try:
            answer = solve()
        except NoSolutionError:
            if (fixings != FREE).any():
                raise
            error = NoPlanError(integral=integral and self.decisions > 0)
            error.doubt(relaxed=self._has_relaxed, whole=self._has_whole)
            try:  # Nothing contradicts it yet, but one lapse must not have the run refused.
                answer = solve()
            except NoSolutionError:
                solver = self._model.solver
                where = (
                    solver.conflict(self._from_period) if isinstance(solver, _Diagnosing) else ""
                )
                raise NoPlanError(integral=error.integral, conflict=where) from None
        self._has_relaxed = True
        self.appraises_quickly |= time.monotonic() - began_s < _QUICK_SOLVE_S
        self._has_whole |= not fractional(answer.on).any()
        return answer

    def _optimum(self, terms: Terms, answer: OwnAnswer) -> Optimum:
        """The solver reports no prices, but at its optimum they equal the slope of the terms."""
        return Optimum(
            exports_mw=answer.exports_mw,
            multipliers=slope_of(terms, answer.exports_mw, len(self._model.ties)),
            on=answer.on,
            cost=answer.cost,
            shortfall=np.zeros(self._model.periods, bool),
            plan=lambda: self._model.plan(answer),
            sheds=self._sheds(answer),
        )

    def _sheds(self, answer: OwnAnswer) -> bool:
        inputs = self._model.inputs
        if not (inputs.levels_give_way and isinstance(inputs.content, OwnFile)):
            return False
        units = shedding_among(inputs.content.document, answer.plan, must_fit=False) or {}
        return any(mw * answer.plan[name].max() > SHED_MW for name, mw in units.items())
