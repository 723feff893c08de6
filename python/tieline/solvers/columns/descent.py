"""One solve of an Equilibrium.

Each pass lets the units and sources trade towards a balance, and then offers the units their best
schedules at the new prices. Its work is linear in the horizon. See journal/equilibrium.md.
"""

from copy import copy
from dataclasses import replace
from itertools import count

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.balancing import balance
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.fleet import Fleet, Masks
from tieline.solvers.columns.flows import Flows
from tieline.solvers.columns.predictor import clear
from tieline.solvers.columns.separable import Separable
from tieline.solvers.columns.stiffness import Stiffness
from tieline.solvers.columns.unit_dp import any_schedules, cheapest_schedules
from tieline.solvers.relaxation import Terms

# The error allowed, as a share of the money at stake plus a share of what the weights charge. The
# latter is large only while the targets are far off, when the next round will change them anyway.
_TOLERANCE, _PENALTY_TOLERANCE = 2e-5, 0.01
_WITH_STORES = 3  # The bound of many stores is rougher, by about this factor.
# With weights the answer is wanted and not the bound. Each proof may fall this much further short.
_LENIENCY = 4
# The gains that are worth working for, as shares of the error allowed.
_LEAST_MOVE, _LEAST_OFFER = 3e-6, 5e-3
_MOST_PASSES = 60
# Nearly parallel rows make the last digit slow, so a strict solve then eases off with each pass.
_STRICT_PASSES, _EASING = 8, 0.8
_MOST_WORK = 1e7  # about a second; a bound may take twice that
_WORK_A_PASS, _WORK_A_RULE = 10_000, 6
_WORK_A_CLEARED_ROW, _WORK_A_HELD_RULE = 100, 5
_IDLE_PASSES = 1  # without flow, after which an arc is dropped
_PASSES_A_SURVEY = 3  # in between, only the units that last gained are asked
_LINES_AT_ONCE = 3  # to watch in each period; relieving the worst often relieves the others
# These are in typical prices.
_UNSEEN_PRICE = 0.03  # the error counted for a MW on a line that had no row
_STEPS = 1e-5 * 3.5 ** np.arange(14)  # of the virtual supply
_ROUNDING = 1e-6


class Descent:
    """It changes the coupling and the flows that it is given."""

    def __init__(
        self, coupling: Coupling, fleet: Fleet, flows: Flows, terms: Terms, typical_price: float
    ) -> None:
        self._coupling, self._fleet, self._flows = coupling, fleet, flows
        self._terms, self._price, problem = terms, typical_price, coupling.problem
        prices = np.abs(terms.multipliers[: len(problem.ties)]).max(axis=0, initial=0)
        # How many times dearer than usual each period is.
        self._dearness = (prices / max(typical_price, np.median(prices))).clip(min=1)
        size_mw = (fleet.minimum_mw + fleet.range_mw).max(initial=1)
        size_mw = max(size_mw, np.abs(problem.demand_mw).mean())
        self._stiffness = Stiffness(
            coupling, typical_price, size_mw, self._dearness, terms.net_weights
        )
        self._gains = np.zeros(len(fleet.bus))  # of each unit's last offer
        self._count_supply()
        self._is_crowded = flows.crowded()
        self.bound = -np.inf  # on the objective
        self.work, self._rules = 0, coupling.rules.stop - coupling.rules.start

    def run(self, masks: Masks, strictness: float, *, is_warm: bool) -> Coupling:
        """Return the coupling, cleared against the units' last supply."""
        has_weights = bool(self._terms.tie_weights.any())
        if not (has_weights and is_warm):  # the ties have far to go
            self._move_ties(is_warm=is_warm)
        allowed, leniency, most_work = 0.0, 1.0, _MOST_WORK * (1 if has_weights else 2)
        if is_warm and has_weights and strictness == 1 and self._coupling.problem.has_many_stores:
            most_work /= 2  # All areas would wait, and the next round goes on from here.
        proof_due = 0
        for passes in count(1):
            objective, error = self._balance(masks, allowed)
            if passes > _STRICT_PASSES and strictness > 1:
                strictness *= _EASING
            allowed = self._allowed(self._coupling) / strictness
            is_last = passes == _MOST_PASSES or self.work > most_work
            is_far = self._gains.sum() / 2 + error > allowed  # a pass about halves the gains
            if (is_far or self.work < proof_due) and not is_last:
                asked = (self._gains > _LEAST_OFFER * allowed) | (passes % _PASSES_A_SURVEY == 1)
                self._offer_schedules(self._coupling, masks, asked)
                continue
            before, cleared = self.work, self.cleared(for_bound=not has_weights)
            if not has_weights:  # A bound takes many tries. They get half the work at most.
                proof_due = 2 * self.work - before
            self._coupling.vertex = replace(self._coupling.vertex, basic=cleared.vertex.basic)
            bound = self._offer_schedules(cleared, masks, np.ones(len(self._gains), np.bool_))
            bound += cleared.least_value(cleared.vertex.duals)
            self.bound, leniency = max(self.bound, bound), leniency * _LENIENCY**has_weights
            error += max(abs(objective - bound), self._gains.sum()) / leniency
            if is_last or error <= min(allowed, self._allowed(cleared) / strictness):
                break
        return cleared

    def _move_ties(self, *, is_warm: bool) -> None:
        """Clear the sources. Many stores are held, and left to the descent."""
        coupling = self._coupling
        if coupling.problem.has_many_stores:
            if not is_warm:
                coupling.rest_components()
            coupling.hold_components()
        self._clear(coupling, 1 / self._stiffness.by_row())
        if coupling.holds_components:
            coupling.release_components()

    def _balance(self, masks: Masks, allowed: float) -> tuple[float, float]:
        """Return an estimate of the objective, and of the error that is due to the rows."""
        coupling, stiffness = self._coupling, self._stiffness
        if self._is_crowded.any():  # Such a unit would stall for good, so it begins afresh.
            prices = coupling.prices(coupling.vertex.duals)
            self._flows.replace(
                self._fleet, any_schedules(self._fleet, prices, masks, self._is_crowded)
            )
            self._count_supply()
        least_gain = _LEAST_MOVE * allowed
        lack_mw, turnover_mw = balance(
            coupling, self._flows, self._fleet.bus, self.supply_mw, stiffness.by_row(), least_gain
        )
        self.work += _WORK_A_PASS + self._flows.size + len(coupling.feed.value) // 2
        self.work += _WORK_A_RULE * self._rules
        self._flows.follow(_IDLE_PASSES)
        self._is_crowded = self._flows.crowded()
        self._count_supply()
        seen, error = coupling.cost(), stiffness.error(lack_mw, turnover_mw)
        objective = self._costs.sum() + seen + lack_mw @ coupling.vertex.duals
        stiffness.adapt(lack_mw, turnover_mw, allowed + self._gains.sum())
        if coupling.watch_overloads(self.supply_mw, _LINES_AT_ONCE):
            unseen_mw = (coupling.cost() - seen) / self._terms.shortfall_price
            error += _UNSEEN_PRICE * self._price * self._dearness.max() * unseen_mw
        return float(objective), error

    def _count_supply(self) -> None:
        sites = len(self._coupling.problem.load_share)
        self.supply_mw, self._costs = self._flows.totals(self._fleet.bus, sites)

    def _allowed(self, coupling: Coupling) -> float:
        """A few scarce hours, with their vast prices and weights, must not excuse the others."""
        terms, exports_mw = self._terms, coupling.exports_mw()
        off_mw = exports_mw - terms.targets_mw
        net_mw = off_mw[: len(coupling.problem.ties)].sum(axis=0)
        penalty = ((terms.tie_weights * off_mw**2).sum(axis=0) + terms.net_weights * net_mw**2) / 2
        moved_mw = 1 + np.abs(exports_mw).sum()
        if coupling.problem.has_many_stores:  # They serve the demand, and may cost nothing.
            moved_mw += _WITH_STORES * np.abs(coupling.problem.demand_mw).sum()
        at_stake = max(abs(self._costs.sum()), self._price * moved_mw)
        return float(_TOLERANCE * at_stake + _PENALTY_TOLERANCE * (penalty / self._dearness).sum())

    def _offer_schedules(self, coupling: Coupling, masks: Masks, asked: Bools) -> float:
        """Return a lower bound on the value of these units, at the coupling's duals."""
        fleet, prices = self._fleet, coupling.prices(coupling.vertex.duals)
        known = self._costs - self._flows.earnings(fleet.bus, prices, asked)
        known -= _ROUNDING * self._price
        found, values = cheapest_schedules(fleet, prices, masks, np.where(asked, known, -np.inf))
        self._flows.add(fleet, found)
        self._gains = np.where(asked, known - values, 0)
        return float(values[asked].sum())

    def cleared(self, *, for_bound: bool) -> Coupling:
        """Return a copy in which the sources obey their own rows, and the duals fit them exactly.
        A bound would otherwise lose a tie's whole range times the error in its price. Without one
        only the ties must be exact."""
        coupling = copy(self._coupling)
        if coupling.problem.has_many_stores or not for_bound:
            coupling.hold_components()
        programme = self._clear(coupling, self._stiffness.units_mw_per_price())
        if coupling.holds_components and for_bound:
            coupling.release_components()
        vertex, levels = coupling.vertex, programme.slacks[coupling.unit_rows()]
        # The virtual supply is no shortfall, so the levels go back to where their prices put them.
        prices, noise = coupling.variable_prices(vertex.duals), _ROUNDING * self._price
        low, high = (programme.curves.best_response(prices + off) for off in (-noise, noise))
        vertex.values[levels] = vertex.values.clip(low, high)[levels]
        return coupling

    def _clear(self, coupling: Coupling, mw_per_price: Floats) -> Separable:
        held = self._rules * coupling.holds_components
        self.work += _WORK_A_CLEARED_ROW * (len(mw_per_price) - held) + _WORK_A_HELD_RULE * held
        return clear(coupling, self.supply_mw, mw_per_price, self._price, _STEPS)
