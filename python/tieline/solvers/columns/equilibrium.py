"""The relaxation of a large area, to as many digits as the negotiation can use.

Each pass lets the units and sources trade towards a balance, and then offers every unit its best
schedule at the new prices. Its work is linear in the horizon. See journal/equilibrium.md.
"""

from copy import copy
from dataclasses import replace
from typing import Self

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.balancing import balance
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.fleet import Fleet, Masks
from tieline.solvers.columns.flows import Flows
from tieline.solvers.columns.network import Network
from tieline.solvers.columns.predictor import clear, first_prices
from tieline.solvers.columns.separable import Separable
from tieline.solvers.columns.start_cost import last_stop_decides
from tieline.solvers.columns.stiffness import Stiffness
from tieline.solvers.columns.unit_dp import any_schedules, cheapest_schedules
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import (
    OFF,
    ON,
    Fixings,
    Solution,
    Tangent,
    Terms,
    prices_only,
)

# The error allowed, as a share of the money at stake plus a share of what the weights charge. The
# latter is large only while the targets are far off, when the next round will change them anyway.
_TOLERANCE, _PENALTY_TOLERANCE = 2e-5, 0.01
_LENIENCY = 4
_MOST_PASSES = 60
_MOST_WORK = 50_000  # a period: about a second at 192 periods
_IDLE_PASSES = 2  # without flow, after which an arc is dropped
_PASSES_A_SURVEY = 3  # in between, only the units that last gained are asked
_PASSES_A_CLEARING = 4  # coordinate descent moves a store's energy by only a period in each sweep
_LINES_AT_ONCE = 3  # to watch in each period; relieving the worst often relieves the others
_UNSEEN_PRICE = 0.03  # in typical prices: the error counted for a MW on a line that had no row
_STEPS = 1e-5 * 3.5 ** np.arange(14)  # of the virtual supply, in typical prices
_LEAST_GAIN_MW = 1e-6  # valued at the typical price: what a new schedule must save
_LEAST_MOVE, _LEAST_OFFER = (
    1e-5,
    5e-4,
)  # the gains worth working for, as shares of the error allowed
_PRICE_NOISE = 1e-3  # in typical prices
_WORK_A_PASS, _WORK_A_ROW = 10_000, 100  # the latter in a clearing
_ROUNDING = 1e-6


class Equilibrium:
    """The convex hull. A solution may miss its rows a little, so even an integral one is no plan.
    Bounds hold regardless, since they rest on the duals and the units' exact answers alone."""

    def __init__(self, problem: AreaProblem, typical_price: float) -> None:
        self._network, self._price = Network(problem), typical_price
        self._problem = problem = self._network.on_sites(problem)
        self._fleet = Fleet.of(problem.units, problem.periods)
        self._masks = self._own_masks = Masks.of(problem.units, problem.periods)
        self._size_mw = max(
            np.abs(problem.demand_mw).mean(), *(u.maximum_mw for u in problem.units)
        )
        self._is_charged_exactly = all(map(last_stop_decides, problem.units))  # for its starts
        self.last_coupling: Coupling | None = None  # cleared against the units' last supply
        self._coupling: Coupling  # where the descent goes on
        self._flows: Flows
        self._terms: Terms
        self._shares_flows = False  # with a twin

    def twin(self) -> Self:
        """Return a solver in the same state. Neither is changed by the other's later solves."""
        self._shares_flows = True
        return copy(self)

    def solve(self, terms: Terms, fixings: Fixings, strictness: float = 1) -> Solution:
        """Minimise cost plus terms. What the rows still lack is charged at their duals."""
        own = self._own_masks
        masks = Masks(own.may_be_on & (fixings != OFF), own.may_be_off & (fixings != ON))
        coupling, _ = self._converge(terms, masks, strictness)
        lack_mw = self._lack_mw(coupling)
        on, output_mw, reserve_mw, costs = self._flows.mixture
        cost = float(costs.sum() + lack_mw @ coupling.vertex.duals)
        return Solution(
            objective=cost + coupling.cost(),
            cost=cost + coupling.own_cost(),
            exports_mw=coupling.exports_mw(),
            marginal_cost=coupling.marginal_cost(coupling.vertex.duals),
            on=on.copy(),
            output_mw=output_mw.copy(),
            reserve_mw=reserve_mw.copy(),
            renewable_mw=coupling.renewable_mw(),
            shortfall_mw=coupling.shortfall_mw(),
            relief_mw=coupling.relief_mw(),
            quantities=coupling.quantities(),
            burnt_mw=coupling.burnt_mw(),
            is_rough=True,
            work=self._work,
            price_noise=_PRICE_NOISE * self._price,
        )

    def bound(self, multipliers: Floats, shortfall_price: float, strictness: float = 1) -> float:
        """Return the Lagrangian bound. Without weights the ties go far from where the next solve
        will want them, so a twin finds it."""
        solver = self.twin() if self.last_coupling else self
        terms = prices_only(multipliers, shortfall_price)
        coupling, bound = solver._converge(terms, self._own_masks, strictness)
        if self._is_charged_exactly:
            return bound
        return solver._proven(coupling, coupling.vertex.duals)

    def tangent(self) -> Tangent:
        """Return what the duals of the last solve prove."""
        coupling = copy(self.last_coupling or self._coupling)
        multipliers = -coupling.marginal_cost(coupling.vertex.duals)
        coupling.set_terms(prices_only(multipliers, self._terms.shortfall_price))
        duals = coupling.without_tie_duals(coupling.vertex.duals)
        return Tangent(multipliers, self._proven(coupling, duals))

    def _proven(self, coupling: Coupling, duals: Floats) -> float:
        fleet, prices = self._fleet.optimistic(), coupling.prices(duals)
        known = self._flows.mixture.values(fleet.bus, prices)
        _, values = cheapest_schedules(fleet, prices, self._own_masks, known)
        return coupling.least_value(duals) + float(values.sum())

    def _begin(self, terms: Terms, masks: Masks) -> None:
        """Give each unit a flow that obeys the masks. If that is impossible, nothing changes."""
        if self.last_coupling:
            coupling, breaks = copy(self._coupling), self._flows.mixture.breaks(masks)
            if terms is not self._terms:
                coupling.set_terms(terms)
                coupling.forget_slack_lines()
            flows = self._flows.copy() if self._shares_flows else self._flows
        else:
            guess = first_prices(self._problem, terms, self._price)
            coupling = Coupling(self._problem, self._network, terms, guess)
            flows, breaks = Flows.sized(*masks.may_be_on.shape), np.ones(len(self._fleet.bus), bool)
        if breaks.any():
            prices = coupling.prices(coupling.vertex.duals)
            flows.replace(self._fleet, any_schedules(self._fleet, prices, masks, breaks))
        self._coupling, self._flows, self._shares_flows = coupling, flows, False
        self._terms, self._masks, self._work = terms, masks, 0

    def _converge(
        self, terms: Terms, masks: Masks, strictness: float = 1
    ) -> tuple[Coupling, float]:
        """Return the cleared coupling, and the best bound on the objective."""
        self._begin(terms, masks)
        coupling, flows, supply_mw = self._coupling, self._flows, self._supply_mw()
        dearness = self._dearness(terms)
        stiffness = Stiffness(coupling, self._price, self._size_mw, dearness, terms.net_weights)
        has_weights = bool(terms.tie_weights.any())
        leniency = _LENIENCY if has_weights else 1
        if not (has_weights and self.last_coupling):  # the ties have far to go
            self._clear(coupling, supply_mw, 1 / stiffness.by_row())
        gains, bound = np.zeros(len(self._fleet.bus)), -np.inf
        allowed, most_work = 0.0, _MOST_WORK * max(self._problem.periods, 48)
        for passes in range(1, _MOST_PASSES + 1):
            by_row = stiffness.by_row()
            if self._problem.components and passes % _PASSES_A_CLEARING == 0:
                self._move_sources(supply_mw, by_row)
            lack_mw, turnover_mw = balance(
                coupling, flows, self._fleet.bus, supply_mw, by_row, _LEAST_MOVE * allowed
            )
            self._work += _WORK_A_PASS + int(flows.counts.sum()) + len(coupling.feed.value) // 2
            flows.follow(_IDLE_PASSES)
            supply_mw, cost = self._supply_mw(), flows.mixture.cost.sum()
            objective = cost + coupling.cost() + lack_mw @ coupling.vertex.duals
            error = stiffness.error(lack_mw, turnover_mw)
            stiffness.adapt(lack_mw, turnover_mw)
            error += dearness.max() * self._watch_overloads(supply_mw)
            allowed = self._allowed(coupling, cost, dearness) / strictness
            is_last = passes == _MOST_PASSES or self._work > most_work
            if gains.sum() / 2 + error > allowed and not is_last:  # a pass about halves the gains
                asked = (gains > _LEAST_OFFER * allowed) | (passes % _PASSES_A_SURVEY == 1)
                _, gains = self._offer_schedules(coupling, asked)
                continue
            cleared = self._cleared(supply_mw, stiffness.units_mw_per_price())
            known, gains = self._offer_schedules(cleared, np.ones(len(gains), np.bool_))
            latest = cleared.least_value(cleared.vertex.duals) + float((known - gains).sum())
            bound = max(bound, latest)
            allowed = min(allowed, self._allowed(cleared, cost, dearness) / strictness)
            # With weights the answer is wanted and not the bound, so the proof may fall short.
            unproven = max(abs(objective - latest), gains.sum()) / leniency
            leniency *= _LENIENCY if has_weights else 1
            if is_last or unproven + error <= allowed:
                break
        self.last_coupling = cleared
        return cleared, bound

    def _watch_overloads(self, supply_mw: Floats) -> float:
        """Return the error that is due to lines which had no row."""
        seen = self._coupling.cost()
        if not self._coupling.watch_overloads(supply_mw, _LINES_AT_ONCE):
            return 0
        unseen_mw = (self._coupling.cost() - seen) / self._terms.shortfall_price
        return _UNSEEN_PRICE * self._price * unseen_mw

    def _offer_schedules(self, coupling: Coupling, asked: Bools) -> tuple[Floats, Floats]:
        """Return each unit's value at the coupling's duals, and what its best schedule gains."""
        fleet, prices = self._fleet, coupling.prices(coupling.vertex.duals)
        known = self._flows.mixture.values(fleet.bus, prices) - _LEAST_GAIN_MW * self._price
        cutoffs = np.where(asked, known, -np.inf)
        found, values = cheapest_schedules(fleet, prices, self._masks, cutoffs)
        self._flows.add(fleet, found)
        return known, np.where(asked, known - values, 0)

    def _move_sources(self, supply_mw: Floats, stiffness: Floats) -> None:
        """Take one step of the descent in all the sources at once."""
        coupling, rows = self._coupling, self._coupling.unit_rows()
        duals = coupling.vertex.duals[rows]
        self._clear(coupling, supply_mw, 1 / stiffness)
        coupling.vertex.duals[rows] = duals

    def _cleared(self, supply_mw: Floats, mw_per_price: Floats) -> Coupling:
        """Return a copy in which the sources obey their own rows, and the duals fit them exactly.
        A bound would otherwise lose a tie's whole range times the error in its price."""
        coupling, rows = copy(self._coupling), self._coupling.unit_rows()
        programme = self._clear(coupling, supply_mw, mw_per_price)
        vertex, levels = coupling.vertex, programme.slacks[rows]
        self._coupling.vertex = replace(self._coupling.vertex, basic=vertex.basic)
        # The virtual supply is no shortfall, so the levels go back to where their prices put them.
        prices, noise = coupling.variable_prices(vertex.duals), _ROUNDING * self._price
        low, high = (
            programme.curves.best_response(prices + off)[levels] for off in (-noise, noise)
        )
        vertex.values[levels] = vertex.values[levels].clip(low, high)
        return coupling

    def _clear(self, coupling: Coupling, supply_mw: Floats, mw_per_price: Floats) -> Separable:
        self._work += _WORK_A_ROW * len(mw_per_price)
        return clear(coupling, supply_mw, mw_per_price, self._price, _STEPS)

    def _lack_mw(self, coupling: Coupling) -> Floats:
        programme = coupling.programme(self._supply_mw())
        return programme.rhs - programme.matrix.times(coupling.vertex.values)

    def _allowed(self, coupling: Coupling, cost: float, dearness: Floats) -> float:
        """A few scarce hours, with their vast prices and weights, must not excuse the others."""
        terms, exports_mw = self._terms, coupling.exports_mw()
        off_mw = exports_mw - terms.targets_mw
        net_mw = off_mw[: len(self._problem.ties)].sum(axis=0)
        penalty = ((terms.tie_weights * off_mw**2).sum(axis=0) + terms.net_weights * net_mw**2) / 2
        at_stake = max(abs(cost), self._price * (1 + float(np.abs(exports_mw).sum())))
        return float(_TOLERANCE * at_stake + _PENALTY_TOLERANCE * (penalty / dearness).sum())

    def _dearness(self, terms: Terms) -> Floats:
        """Return how many times dearer than usual each period is, or 1."""
        prices = np.abs(terms.multipliers[: len(self._problem.ties)]).max(axis=0, initial=0)
        return np.asarray(prices / max(self._price, np.median(prices))).clip(min=1)

    def _supply_mw(self) -> Floats:
        mixture, sites = self._flows.mixture, len(self._problem.load_share)
        return self._fleet.supply_mw(mixture.output_mw, mixture.reserve_mw, sites)
