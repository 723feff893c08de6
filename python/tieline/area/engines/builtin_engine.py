"""The engine for an area whose file is in the pglib-uc format."""

from copy import copy
from dataclasses import replace
from functools import cached_property
from typing import Self

import numpy as np

from tieline.area.engines.alternatives import alternatives_of, ranges_of, value_of
from tieline.area.engines.appraisal import REACH_MW, Appraiser
from tieline.area.engines.branching import whole_unit_bound
from tieline.area.engines.descent import Descender, descends
from tieline.area.engines.dive import Diver, Node
from tieline.area.engines.engine import (
    NOISE_MW,
    SHED_MW,
    Alternative,
    Bounds,
    Offer,
    Optimum,
    Redispatch,
)
from tieline.area.engines.offers import commit_against_bids, makes_offers, net_exports_mw
from tieline.area.engines.recommit import (
    advance_and_mend,
    fixed_except,
    follow_prices,
    polish,
    recommit,
    recommit_exactly,
    relieve,
    reverse_one,
    to_release,
)
from tieline.area.engines.redispatch import Redispatcher
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.solver_choice import choose_solver
from tieline.area.engines.switching import switch_units
from tieline.area.engines.terms import TermsReader
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.common.arrays import Bools, Floats
from tieline.solvers.backed import BackedDispatcher, BackedRelaxation
from tieline.solvers.columns.hybrid import is_large_mesh
from tieline.solvers.columns.reach import least_exports, least_shortfall_mw
from tieline.solvers.outlets import with_outlets
from tieline.solvers.plain.whole_units import WholeUnitModel
from tieline.solvers.problem import AreaProblem, InfeasibleAreaError, Need, without_costs
from tieline.solvers.program import InfeasibleError, SolverError, TimeLimitError
from tieline.solvers.relaxation import (
    FREE,
    OFF,
    ON,
    Fixings,
    HasTwins,
    ImpossibleFixingsError,
    ProvesTangents,
    Relaxation,
    Solution,
    Solver,
    Tangent,
    Terms,
    prices_only,
)
from tieline.v1.border_pb2 import Answer, ConfirmTask, FixTask, Task

# When costs are ignored, a MW of shortfall must count for more than any MW of export.
_SHORTFALL_WITHOUT_COSTS = 100
# With so much short there is no plan, and then any number bounds the plans' exports from below.
_PROVEN_SHORT_MW, _WITHOUT_A_PLAN_MW = 0.1, 1e12
_MOST_BRANCHED_SIZE = 100_000
_POCKET_SHARE = 0.1  # of the residual: what must be at stake in a pocket that is to be searched


class BuiltinEngine:
    """Tieline's own dive decides the unit commitment, so the solver solves only relaxations."""

    # Its model allows a shortfall, which the validator does not. Other targets may cure that.
    status_if_rejected = Answer.STATUS_NOT_CONFIRMED
    appraises_quickly = True

    def __init__(self, inputs: AreaInputs, solver: str, settings: SearchSettings) -> None:
        self._inputs, self._solver_name, self._settings = inputs, solver, settings
        self._problem = with_outlets(self._build())
        self.terms = TermsReader.of(self._problem, settings)
        self.decisions = len(self._problem.units)
        self._is_large = self._problem.size >= settings.dispatched_unit_periods
        self._pockets: dict[int, Fixings | None] = {}  # the latest, by seed
        self.can_ignore_costs = True
        self.alternatives = alternatives_of(self._problem, settings)
        self.descends = Answer.DESCENDS_UNSPECIFIED
        if solver == "default":
            self.descends = descends(self._problem, settings)
        consents = not inputs.own and inputs.file.share_offers
        self.makes_offers = consents and makes_offers(self._problem, settings)

    def twin(self) -> Self:
        """An engine that shares this one's model, and has a solver of its own."""
        twin = copy(self)
        twin._pockets = {}
        vars(twin).pop("_appraiser", None)
        vars(twin).pop("_redispatcher", None)
        vars(twin).pop("_whole_units", None)
        vars(twin).pop("_descender", None)
        for name in ("_solver", "_searcher"):
            if isinstance(solver := vars(twin).pop(name, None), HasTwins):
                vars(twin)[name] = solver.twin()
        return twin

    def solve(self, terms: Terms, fixings: Fixings) -> Optimum:
        if not (fixings == FREE).all():
            return self._optimum(terms, self._searcher.solve(terms, fixings))
        try:
            return self._optimum(terms, self._solver.solve(terms, fixings))
        except ImpossibleFixingsError:  # as where forced flows break a contingency's limit
            raise InfeasibleAreaError("no flows that its ties allow leave it a plan") from None

    def end_prices(
        self, on: Bools, exports_mw: Floats, proposed: Floats, shortfall_price: float
    ) -> Floats:
        return self._appraiser.end_prices(on, exports_mw, proposed, shortfall_price)

    def redispatch(self, terms: Terms, on: Bools, plan_mw: Floats) -> Redispatch:
        return self._redispatcher.redispatch(terms, on, plan_mw)

    def settle(self, terms: Terms, on: Bools, converged: Floats | None) -> Optimum:
        """Where the commitments on a loop do not fit together, the prices rise without end. They
        then show better than any later stage can which unit is lacking."""
        diver = self._diver(terms, 0, np.inf)
        node = diver.solve(on.astype(np.int8))
        may_mend = terms.line_margin_mw > 0
        if may_mend and converged is not None and (lack := _hopeless(diver, node, converged)).any():
            node = follow_prices(diver, node, lack, self._settings.regret_steps)
        return self._optimum(terms, node.solution)

    def tangent(self) -> Tangent | None:
        return self._solver.tangent() if isinstance(self._solver, ProvesTangents) else None

    def bounds(self, multipliers: Floats, shortfall_price: float) -> Bounds:
        bound = self._solver.bound(multipliers, shortfall_price)
        return Bounds(bound, bound)

    def whole_unit_bound(self, prices: Terms, residual: float, search_s: float) -> float:
        if is_large_mesh(self._problem):
            return -np.inf  # To look for its pockets takes seconds, and meshes have few.
        if isinstance(self._solver, BackedRelaxation) and self._is_large:
            bound, gain = self._solver.pocket_bound(prices, _POCKET_SHARE * residual, search_s)
            if gain:
                return bound + gain
        is_vast = len(self._problem.load_share) >= self._settings.large_network_buses
        if is_vast or self._problem.size > _MOST_BRANCHED_SIZE:
            return -np.inf  # Each branch would take as long as the run's first call.
        new_solver = choose_solver(self._solver_name)
        return whole_unit_bound(new_solver, self._problem, prices, residual, search_s)

    def least_exports(self, direction: Floats, shortfall_price: float) -> float:
        if isinstance(self._solver, BackedRelaxation) and self._is_large:
            # The slack of other areas' rough bounds would hide a small shortfall in their sum.
            if self._least_shortfall_mw > _PROVEN_SHORT_MW:
                return _WITHOUT_A_PLAN_MW
            return least_exports(self._problem, direction, _SHORTFALL_WITHOUT_COSTS)
        solver = choose_solver(self._solver_name)(without_costs(self._problem))
        return solver.bound(direction, _SHORTFALL_WITHOUT_COSTS)

    def short_at_any_flows(self) -> Bools:
        """The periods that are left short by the exports that suit the area best."""
        problem = without_costs(self._problem)
        free = np.full((self.decisions, problem.periods), FREE, np.int8)
        no_prices = np.zeros((len(problem.ties), problem.periods))
        terms = prices_only(no_prices, _SHORTFALL_WITHOUT_COSTS)
        solution = choose_solver(self._solver_name)(problem).solve(terms, free)
        return self._optimum(terms, solution).shortfall

    def fix(
        self, terms: Terms, fixings: Fixings, task: FixTask, search_s: float
    ) -> tuple[Fixings, Optimum]:
        settings = self._settings
        if len(self._problem.load_share) >= settings.large_network_buses:
            work = settings.work_of_large_networks * settings.patient_work
            settings = replace(settings, patient_work=work)
        diver = Diver(self._searcher, self._problem, terms, task.seed, search_s, settings)
        node = diver.solve(fixings)
        if task.share and diver.large and node.is_rough and (fixings == FREE).all():
            node = self._with_whole_pockets(diver, node, task.seed)
        if task.rounding:
            state = ON if task.rounding == task.ROUNDING_UP else OFF
            node = diver.lean(node, task.least_unit_mw, state)
        if task.share:
            backtracks = diver.large and not (task.seed or task.rounding)
            node = advance_and_mend(diver, node, task.least_unit_mw, backtracks=backtracks)
        ends_dive = (fixings == FREE).any() and not (node.fixings == FREE).any()
        if diver.has_large_network and (ends_dive or (node.integral and node.has_shortfall)):
            always, steps = np.ones(self._problem.periods, bool), self._settings.last_regret_steps
            brisk = self._diver(terms, task.seed, diver.left_s).afresh(exact=True)
            node = follow_prices(brisk, node, always, steps)
        elif task.polish and not diver.large:
            node = polish(diver, node)
        optimum = self._optimum(terms, node.solution)
        return node.fixings, replace(optimum, timed_out=not diver.left_s)

    def descend(self, terms: Terms, on: Bools, task: FixTask) -> Optimum:
        if not (self.descends and self.decisions):
            return self.solve(terms, on.astype(np.int8))
        return self._optimum(terms, self._descender.answer(self._searcher, terms, on, task))

    def _with_whole_pockets(self, diver: Diver, root: Node, seed: int) -> Node:
        """Rounding is poor where nothing can make up for a dear unit, so HiGHS decides those.
        That takes seconds, and another rounding for other targets keeps its decisions."""
        if not isinstance(self._searcher, BackedDispatcher):
            return root
        least_stake = root.share(self._settings.backtrack_share)
        search_s = min(diver.left_s / 2, self._settings.exact_search_s)
        if seed not in self._pockets:
            self._pockets = {seed: self._searcher.pocket_fixings(least_stake, search_s)}
        if (fixings := self._pockets[seed]) is None or (fixings == FREE).all():
            return root
        return diver.fix(fixings, []) or root

    def reverse(self, terms: Terms, fixings: Fixings, on: Bools, seed: int) -> Fixings:
        return reverse_one(self._diver(terms, seed, np.inf), fixings, on, seed)

    def offer(self, task: Task, on: Bools) -> Offer:
        if not self.makes_offers:
            return Offer(np.empty(0), on)
        periods = np.arange(self._problem.periods)
        fixings = fixed_except(on, np.isin(periods, task.offer.free_periods))
        if task.offer.HasField("bids"):
            on = commit_against_bids(self._problem, task, fixings, on, self._settings)
            fixings = on.astype(np.int8)
        return Offer(net_exports_mw(self._searcher, self.terms, task, fixings), on)

    def alternative(self, task: Task, to_beat: float | None) -> Alternative | None:
        if not self.alternatives:
            return None
        ranges, limit_s = (
            ranges_of(task.alternative, self.terms),
            self._settings.alternative_search_s,
        )
        try:
            found = self._whole_units.solve(ranges, task.typical_price, limit_s, to_beat)
        except (InfeasibleError, TimeLimitError, SolverError):
            return None
        value = found.cost + value_of(ranges, self._problem.ties, found.exports_mw)
        return Alternative(found.exports_mw, found.on, value, found.bound)

    def nearest_plan(self, terms: Terms, on: Bools, task: ConfirmTask, search_s: float) -> Optimum:
        diver = self._diver(terms, task.seed, search_s)
        if (task.bid or task.keep_units) and not task.seed:
            diver.settings = replace(diver.settings, switching_steps=diver.settings.brief_steps)
        try:
            node = diver.solve(on.astype(np.int8))
        except ImpossibleFixingsError:
            node = diver.advance(diver.solve(np.full(on.shape, FREE, np.int8)))
        is_strained = not (task.keep_units or self._problem.has_many_stores)  # Those take it up.
        if task.trial_premiums and is_strained:
            lenient = replace(terms, pin_price=self.terms.table(task.trial_premiums))
            node = relieve(
                diver, self._diver(lenient, task.seed, search_s), node, task.margin_periods
            )
        if (missed := _worth_a_search(diver, node, task) | task.afresh).any():
            search = _search_large_network if diver.has_large_network else _search
            node = search(diver, node, missed, task)
        return replace(self._optimum(terms, node.solution), timed_out=not diver.left_s)

    @cached_property
    def _solver(self) -> Relaxation:
        return choose_solver(self._solver_name)(self._problem)

    @cached_property
    def _least_shortfall_mw(self) -> float:
        return least_shortfall_mw(self._problem, self.terms.shape, _SHORTFALL_WITHOUT_COSTS)

    @cached_property
    def _descender(self) -> Descender:
        return Descender(self._problem)

    @cached_property
    def _whole_units(self) -> WholeUnitModel:
        return WholeUnitModel(self._problem)

    @cached_property
    def _appraiser(self) -> Appraiser:
        if isinstance(self._searcher, BackedDispatcher):
            return Appraiser(self._problem, self._searcher.with_ties)
        if isinstance(self._solver, BackedRelaxation):
            return Appraiser(self._problem, self._solver.searcher().with_ties)
        return Appraiser(self._problem, choose_solver(self._solver_name))

    @cached_property
    def _redispatcher(self) -> Redispatcher:
        """Without the outlets, which would take the rents of the lines that imply them."""
        solver = self._solver
        if isinstance(solver, BackedRelaxation) and is_large_mesh(self._problem):
            return Redispatcher(self._build(), solver.last_coupling)
        return Redispatcher(self._build())

    @cached_property
    def _searcher(self) -> Solver:
        """The solver for all that leads to a plan."""
        solver = self._solver
        if self._is_large and isinstance(solver, BackedRelaxation) and not solver.is_congested:
            return solver.searcher()
        return solver

    def base_commitment(self) -> Bools | None:
        """A unit that the base version lacks is off, and so is one that has since broken down."""
        if self._inputs.base is None:
            return None
        plans = self._inputs.base.thermal
        on = np.zeros((self.decisions, self._problem.periods), bool)
        for row, unit in enumerate(self._problem.units):
            if unit.name in plans:
                on[row] = plans[unit.name].on[self._inputs.brief.from_period :]
            on[row] = (on[row] | unit.must_be_on) & ~unit.must_be_off
        return on

    def _build(self) -> AreaProblem:
        return build_problem(self._inputs)

    def _plan(self, solution: Solution) -> Plan:
        return assemble_plan(self._inputs, self._problem, solution)

    def _diver(self, terms: Terms, seed: int, search_s: float) -> Diver:
        return Diver(self._searcher, self._problem, terms, seed, search_s, self._settings)

    def _optimum(self, terms: Terms, solution: Solution) -> Optimum:
        return Optimum(
            exports_mw=solution.exports_mw,
            multipliers=-solution.marginal_cost,
            on=solution.on,
            cost=solution.cost + terms.shortfall_price * float(solution.shortfall_mw.sum()),
            shortfall=solution.shortfall_mw > NOISE_MW,
            plan=lambda: self._plan(solution),
            price_noise=solution.price_noise,
            end_prices=lambda: self._own_prices(terms, solution),
            sheds=any(
                relief.need == Need.DEMAND and solution.relief_mw[row].max() > SHED_MW
                for row, relief in enumerate(self._problem.reliefs)
            ),
        )

    def _own_prices(self, terms: Terms, solution: Solution) -> Floats | None:
        """Finish the solve that made a plan, and leave the solver's warm state as it is."""
        if self._problem.market_flows:  # The prices at its buses include what those are worth.
            return None
        if isinstance(self._searcher, BackedDispatcher):
            return solution.marginal_cost
        solver = self._searcher.twin() if isinstance(self._searcher, HasTwins) else self._searcher
        exact = solver.solve(replace(terms, exact_prices=True), solution.on.round().astype(np.int8))
        is_near = np.abs(exact.exports_mw - solution.exports_mw).max(initial=0) <= REACH_MW
        return exact.marginal_cost if is_near else None


def _hopeless(diver: Diver, node: Node, converged: Floats) -> Bools:
    """The periods in which the area is short, or is off a target at a very high price."""
    settings, solution = diver.settings, node.solution
    is_off = np.abs(solution.exports_mw - diver.terms.targets_mw) > settings.hopeless_mw
    dear = settings.hopeless_share * diver.terms.line_margin_price
    dear += settings.hopeless_factor * np.abs(converged).max(axis=0)
    is_dear = np.abs(solution.marginal_cost) > dear
    return np.asarray((is_off & is_dear).any(axis=0) | (solution.shortfall_mw > NOISE_MW))


def _search(diver: Diver, node: Node, missed: Bools, task: ConfirmTask) -> Node:
    if diver.large and node.solution.unit_prices:
        node = switch_units(diver, node)
        missed = diver.misses(node)
        dives = task.thorough if task.bid else (task.thorough and task.exact) or node.has_shortfall
        if not (missed.any() and dives):
            return node
    released, thorough = to_release(missed, task.margin_periods), task.thorough or not diver.large
    by_highs_alone = task.afresh and diver.problem.size <= diver.settings.tiny_size
    if not by_highs_alone:
        node = recommit(diver, node, released, thorough=thorough)
    if diver.left_s and (by_highs_alone or node.has_shortfall or (task.exact and not diver.large)):
        on = recommit_exactly(diver, node.solution, released, task.seed)
        node = diver.solve(on.astype(np.int8))
    return node


def _search_large_network(diver: Diver, node: Node, missed: Bools, task: ConfirmTask) -> Node:
    """To free all units there takes minutes, so that is the last resort."""
    node = follow_prices(diver, node, missed, diver.settings.regret_steps)
    if task.thorough and node.has_shortfall:
        node = recommit(diver, node, to_release(missed, task.margin_periods), thorough=False)
    return node


def _worth_a_search(diver: Diver, node: Node, task: ConfirmTask) -> Bools:
    """The periods near which another unit commitment may do better.

    The coordinator soon gets round a small miss on loops, which is mostly a full line's.
    And mostly the flows can follow a market flow. So those count only later.
    """
    off_mw, settings = np.abs(node.solution.exports_mw - diver.terms.targets_mw), diver.settings
    is_short = node.solution.shortfall_mw > NOISE_MW
    if diver.problem.market_flows is None:  # A high premium turns a miss into shedding.
        return diver.misses(node) | (diver.large & (diver.shedding_costs(node) > 0))
    if task.seed >= settings.patient_tries:
        return np.asarray(diver.misses(node) | (off_mw > settings.market_flow_miss_mw).any(axis=0))
    far = off_mw[: len(diver.problem.ties)].sum(axis=0) > settings.network_miss_mw
    return np.asarray(far | is_short)
