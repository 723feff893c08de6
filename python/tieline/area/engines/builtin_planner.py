"""The built-in solvers behind the interface for integer-only engines, as stand-ins for one."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tieline.area.engines.alternatives import alternatives_of
from tieline.area.engines.bidding import without_ramps
from tieline.area.engines.dive import Diver, Node
from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.planner import Bids, WholePlan
from tieline.area.engines.recommit import polish, recommit, recommit_exactly, to_release
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.terms import TermsReader
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.common.arrays import Bools
from tieline.solvers.backed import BackedRelaxation
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import FREE, Fixings, Solver, Terms, prices_only
from tieline.v1.border_pb2 import ConfirmTask, Task

_MARGIN_PERIODS = 2  # around those in which a dive did badly, and that are searched again
_MOST_UNIT_PERIODS_BY_COLUMNS = 40_000  # Beyond this, a dive by column generation takes minutes.


class DivingPlanner:
    """Dives afresh in every call. It gives the prices at its ties' buses, and proves no bound."""

    first_limit_s = np.inf

    def __init__(self, inputs: AreaInputs, settings: SearchSettings) -> None:
        self._inputs, self._settings, problem = inputs, settings, build_problem(inputs)
        self.ties: Sequence[TieEnd] = problem.ties
        self.has_network = problem.has_branches
        self.alternatives = alternatives_of(problem, settings)
        self.terms = TermsReader.of(problem, settings)
        self._problem = replace(problem, ties=tuple(map(without_ramps, problem.ties)))
        self._solver = BackedRelaxation(self._problem)
        self._dispatcher: Solver | None = None
        if problem.size >= _MOST_UNIT_PERIODS_BY_COLUMNS:  # No round waits for an engine's call.
            work = settings.work_of_whole_plans * settings.patient_work
            self._settings = replace(settings, patient_work=work)

    def plan(self, bids: Bids, time_limit_s: float, start: WholePlan | None = None) -> WholePlan:
        diver = self._diver(bids, time_limit_s)
        root, node = self._dive(diver, start)
        lowest = _from_base(root.objective, diver.terms, bids)
        found = self._whole_plan(diver.terms, node.solution.on > 0.5)
        return replace(found, timed_out=not diver.left_s, own_bound=lowest)

    def redispatch(self, bids: Bids, time_limit_s: float, start: WholePlan) -> WholePlan:
        found = self._whole_plan(self._terms_of(bids), self._commitment(start) > 0)
        return replace(found, redispatched=True, timed_out=False)

    def _diver(self, bids: Bids, time_limit_s: float) -> Diver:
        terms = self._terms_of(bids)
        return Diver(self._searcher(terms), self._problem, terms, 0, time_limit_s, self._settings)

    def _searcher(self, terms: Terms) -> Solver:
        if self._problem.size < _MOST_UNIT_PERIODS_BY_COLUMNS:
            return self._solver
        if not self._dispatcher:  # It starts from the relaxation's prices.
            shape = len(self._problem.units), self._problem.periods
            self._solver.solve(terms, np.full(shape, FREE, np.int8))
            self._dispatcher = self._solver.searcher()
        return self._dispatcher

    def _dive(self, diver: Diver, start: WholePlan | None) -> tuple[Node, Node]:
        """The relaxation, and the best commitment found."""
        root = diver.solve(
            np.full((len(self._problem.units), self._problem.periods), FREE, np.int8)
        )
        node = polish(diver, diver.solve(self._commitment(start)) if start else diver.advance(root))
        if node.has_shortfall:
            released = to_release(node.solution.shortfall_mw > NOISE_MW, _MARGIN_PERIODS)
            node = recommit(diver, node, released, thorough=not diver.large)
        if node.has_shortfall and not root.has_shortfall and diver.left_s:
            on = recommit_exactly(diver, node.solution, released, seed=0)
            node = diver.solve(on.astype(np.int8))
        return root, node

    def _commitment(self, found: WholePlan) -> Fixings:
        units, periods = self._problem.units, self._problem.periods
        on = [found.plan.thermal[unit.name].on[-periods:] for unit in units]
        return np.reshape(on, (len(units), periods)).astype(np.int8)

    def _terms_of(self, bids: Bids) -> Terms:
        dearest = Task(confirm=ConfirmTask(premiums=[np.abs(bids.prices).max(initial=0)]))
        # The solver starts from this guess at its prices. The steps' slopes are the rest.
        at_base = np.median(bids.prices, axis=-1)
        return replace(
            prices_only(-at_base, self.terms.shortfall_price(dearest)),
            targets_mw=bids.base_mw,
            step_edges_mw=bids.edges_mw,
            step_slopes=at_base[..., None] - bids.prices,
        )

    def _whole_plan(self, terms: Terms, on: Bools, bound: float | None = None) -> WholePlan:
        """Like any engine, it ends by solving the dispatch of its commitment exactly."""
        solution = self._searcher(terms).solve(
            replace(terms, exact_prices=True), on.astype(np.int8)
        )
        plan = assemble_plan(self._inputs, self._problem, solution)
        short = solution.shortfall_mw > NOISE_MW
        return WholePlan(plan, solution.exports_mw, solution.marginal_cost, bound, short)


class BranchingPlanner(DivingPlanner):
    """Leaves the whole mixed-integer programme to HiGHS, which also proves a bound.

    It starts from a dive, because with hundreds of units HiGHS may find no plan in the time.
    """

    first_limit_s = 35.0

    def __init__(self, inputs: AreaInputs, settings: SearchSettings) -> None:
        super().__init__(inputs, settings)
        self._model = PlainRelaxation(self._problem)

    def plan(self, bids: Bids, time_limit_s: float, start: WholePlan | None = None) -> WholePlan:
        diver = self._diver(bids, time_limit_s)
        # Its alternatives are charged premiums, of which even a small share can exceed a run's gap.
        gap = 0 if self.alternatives else self._settings.engine_gap_share
        root, node = self._dive(diver, start)
        terms, dived = diver.terms, node.solution.on > 0.5
        limit_s = time_limit_s if time_limit_s < np.inf else self.first_limit_s
        found = self._model.commit(terms, root.fixings, limit_s, gap, dived)
        bound = _from_base(found.bound, terms, bids)
        on = dived if found.on is None else found.on
        return replace(
            self._whole_plan(terms, on, bound if np.isfinite(bound) else None),
            timed_out=found.timed_out,
            own_bound=max(bound, _from_base(root.objective, terms, bids)),
        )


def _from_base(objective: float, terms: Terms, bids: Bids) -> float:
    """The solvers count payments from an export of zero, and a bid from its base."""
    return objective - float(np.vdot(terms.multipliers, bids.base_mw))
