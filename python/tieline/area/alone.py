"""What an area would pay if no tie carried anything.

That is a unit commitment of its own, so the answer is a range: a proven lower bound, and the cost
of the best plan found. Unserved load has no price but the file's own, since any other would swell
the gain from trade. Nor does the price of a missed final level count.
"""

from contextlib import suppress
from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from tieline.area.engines.dive import Diver
from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.engines.planner import Bids, WholePlan
from tieline.area.engines.recommit import polish, recommit_exactly
from tieline.area.engines.terms import least_shortfall_price
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import Verdict, validate
from tieline.common.arrays import Floats
from tieline.external.engine import NoProgramError
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.money import typical_price
from tieline.solvers.problem import AreaProblem, without_costs
from tieline.solvers.relaxation import FREE, ImpossibleFixingsError, Solution, prices_only
from tieline.v1.border_pb2 import Brief

_SHORTFALL_IN_TYPICAL_PRICES = 1000
_PROVEN_SHORT_MW = 0.01


class Finding(StrEnum):
    POSSIBLE = "possible"  # the validator has accepted a plan without exchanges
    IMPOSSIBLE = "impossible"  # proven, even if units could be partly on; or said by an own solver
    UNKNOWN = "unknown"  # no plan was found, and no proof that there is none


@dataclass(frozen=True)
class Alone:
    """An area without its ties, from the run's first open period on."""

    finding: Finding
    cost: float | None = None  # of the best plan found
    least_cost: float | None = None  # no plan costs less
    # Demand or reserve that would be missing, or output that nothing could take, in MW-periods.
    least_shortfall_mw: float = 0.0
    # Where the best attempt fell short. Another might move some of that to other periods.
    short_periods: tuple[int, ...] = ()


def go_alone(inputs: AreaInputs, penalty: float = 0) -> Alone:
    """Keeps the past, and cuts every tie from `from_period` on, whatever its limits and ramps.

    The final levels may give way as far as in the published plan, which has this `penalty`.
    """
    brief = Brief()
    brief.CopyFrom(inputs.brief)
    if not inputs.own:
        brief.ClearField("ties")
    for tie in brief.ties:  # an operator's own model may count on finding them
        tie.limit_mw[:] = tie.reverse_limit_mw[:] = [0.0] * brief.periods
        tie.ClearField("ramp_mw")
    solve, alone = _ask_own_solver if inputs.own else _search, replace(inputs, brief=brief)
    if penalty and (found := solve(alone, 1.001 * penalty)).cost is not None:
        return found
    return solve(replace(alone, insists_on_levels=True), 0)


def _serves(verdict: Verdict, most_penalty: float) -> bool:
    return verdict.valid and not (verdict.misses_a_level and verdict.penalty > most_penalty)


def _possible(verdict: Verdict, bound: float | None, most_penalty: float) -> Alone:
    """The bound counts the penalty, of which a cheaper plan may have more than this one."""
    is_of_use = 1.002 * verdict.penalty >= most_penalty
    least_cost = (
        bound - max(most_penalty, verdict.penalty) if bound is not None and is_of_use else None
    )
    least_cost = None if least_cost is None else least_cost + verdict.constant
    return Alone(Finding.POSSIBLE, verdict.paid_cost, least_cost)


def ask_own_solver(inputs: AreaInputs) -> WholePlan:
    """For ties whose limits leave no choice. It may raise NoSolutionError or NoProgramError."""
    planner = OwnPlanner(inputs)
    mw = np.zeros(planner.terms.shape)
    for row, tie in zip(mw, planner.ties, strict=False):
        row[:] = tie.minimum_mw
    return planner.plan(Bids(np.stack([mw, mw], axis=-1), np.zeros((*mw.shape, 1)), mw), np.inf)


class Search:
    """The built-in solver's, for ties whose limits leave no choice. Shortfall is a last resort."""

    def __init__(self, inputs: AreaInputs, multipliers: Floats | None = None) -> None:
        self.problem = problem = build_problem(inputs)
        self._start, self._solver = inputs.brief.from_period, ColumnRelaxation(problem)
        price = _SHORTFALL_IN_TYPICAL_PRICES * (typical_price(problem.units) or 1)
        market_flows = len(problem.market_flows.by_tie) if problem.market_flows else 0
        if multipliers is None:
            multipliers = np.zeros((len(problem.ties) + market_flows, problem.periods))
        self._terms = prices_only(multipliers, max(price, least_shortfall_price(problem)))
        self._diver = Diver(self._solver, problem, self._terms, seed=0)
        self.root = self._diver.solve(np.full((len(problem.units), problem.periods), FREE, np.int8))

    def least_cost(self) -> float:
        return self._solver.bound(self._terms.multipliers, self._terms.shortfall_price)

    def best(self, like: Plan | None = None) -> Solution:
        """No dearer than the commitment of another plan, if the units can follow that."""
        diver, units = self._diver, self.problem.units
        best = polish(diver, polish(diver, diver.advance(self.root)))
        if best.has_shortfall:
            on = recommit_exactly(diver, best.solution, np.ones(self.problem.periods, bool), seed=0)
            best = diver.solve(on.astype(np.int8))
        if like and units and all(unit.name in like.thermal for unit in units):
            on = np.array([like.thermal[unit.name].on[self._start :] for unit in units])
            with suppress(ImpossibleFixingsError):
                best = min(best, diver.solve(on.astype(np.int8)))
        return best.solution


def _ask_own_solver(inputs: AreaInputs, most_penalty: float) -> Alone:
    try:
        answer = ask_own_solver(inputs)
    except NoSolutionError:
        return Alone(Finding.IMPOSSIBLE)
    except NoProgramError:  # only the area's workers know its command
        return Alone(Finding.UNKNOWN)
    verdict = validate(inputs, answer.plan)
    if not _serves(verdict, most_penalty):
        bound = None if answer.bound is None else answer.bound + verdict.constant
        return Alone(Finding.UNKNOWN, None, bound)
    return _possible(verdict, answer.bound, most_penalty)


def _search(inputs: AreaInputs, most_penalty: float) -> Alone:
    search = Search(inputs)
    if short := _short_periods(inputs, search.root.solution):
        least_mw = _least_shortfall_mw(search.problem)
        if least_mw > _PROVEN_SHORT_MW:
            return Alone(Finding.IMPOSSIBLE, least_shortfall_mw=least_mw, short_periods=short)
    least_cost, best = search.least_cost(), search.best()
    verdict = validate(inputs, assemble_plan(inputs, search.problem, best))
    if verdict.cost is None or not _serves(verdict, most_penalty):
        return Alone(Finding.UNKNOWN, None, least_cost, short_periods=_short_periods(inputs, best))
    return _possible(verdict, min(least_cost, verdict.cost), most_penalty)


def _least_shortfall_mw(problem: AreaProblem) -> float:
    """With no costs and shortfall at 1, a bound on the objective is a bound on the shortfall."""
    return ColumnRelaxation(without_costs(problem)).bound(np.zeros((0, problem.periods)), 1)


def _short_periods(inputs: AreaInputs, solution: Solution) -> tuple[int, ...]:
    short = np.flatnonzero(solution.shortfall_mw > NOISE_MW) + inputs.brief.from_period
    return tuple(short.tolist())
