"""The units' side of a programme: one integral commitment, its outputs, and some moves from it."""

from copy import copy
from typing import Self

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.dispatch.moves import Moves, runs
from tieline.solvers.columns.dispatch.outputs import Outputs
from tieline.solvers.columns.dispatch.programme import Section
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.start_cost import start_cost
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import ImpossibleFixingsError

_MOVES_AT_ONCE = 100  # far from the optimum, more would only swell the programme
_IDLE_PASSES = 2  # without weight, after which a move is dropped
_DIGITS = 5  # of a fraction that is not taken for 0 or 1


class Commitment:
    """It changes in place. Call `obey` first, which gives each unit a schedule."""

    def __init__(self, problem: AreaProblem, fleet: Fleet) -> None:
        self._units, self._sites, self._fleet = problem.units, len(problem.load_share), fleet
        self.outputs, self.moves = Outputs(problem, fleet), Moves.none(problem.periods)
        self._held = np.zeros_like(self.outputs.on)
        self._start_costs = np.full(len(problem.units), np.nan)  # until a unit has a schedule

    def copy(self) -> Self:
        twin = copy(self)
        twin.outputs, twin._start_costs = self.outputs.copy(), self._start_costs.copy()
        return twin

    def schedules(self, units: Ints | None = None) -> Schedules:
        """Return what these units, or all, do without the moves."""
        found = self.outputs.schedules(np.arange(len(self._units)) if units is None else units)
        return found._replace(cost=found.cost + self._start_costs[found.unit])

    def cost(self) -> float:
        return float(self.schedules().cost.sum() + self.moves.weight @ self.moves.cost)

    def supply_mw(self) -> Floats:
        """Return a Coupling's supply, with the moves."""
        return self.outputs.counted_mw() + self.moves.supply_mw(self._fleet, self._sites)

    def sections(self, prices: Prices) -> list[Section]:
        of_moves = [self.moves.section(self._fleet, prices)] if len(self.moves.unit) else []
        return [self.outputs.section(), *of_moves]

    def move_to(self, of_outputs: Vertex, of_moves: Vertex | None = None) -> None:
        self.outputs.move_to(of_outputs)
        if of_moves:
            self.moves = self.moves.moved_to(of_moves)

    def obey(self, masks: Masks, prices: Prices) -> None:
        """Give each unit that breaks the masks its best schedule within them."""
        on = self.outputs.on
        breaks = (on & ~masks.may_be_on | ~on & ~masks.may_be_off).any(axis=1)
        breaks |= np.isnan(self._start_costs)
        moves = self.moves.take(self.moves.obey(masks) & ~breaks[self.moves.unit])
        if not breaks.any():
            self._keep(moves)
            return
        cutoffs = np.where(breaks, np.inf, -np.inf)
        found, values = cheapest_schedules(self._fleet, prices, masks, cutoffs)
        if (values == np.inf).any():
            name = self._units[np.argmax(values)].name
            raise ImpossibleFixingsError(f"no schedule of {name} obeys its fixings")
        self._keep(moves)
        self._commit(found.unit, found.on, found.output_mw)

    def best_moves(self, masks: Masks, prices: Prices, least_gain: float) -> tuple[Moves, Floats]:
        """Return the moves towards the units' best schedules, and their gains over those made."""
        fleet, moves = self._fleet, self.moves.take(self.moves.weight > 0)
        now = self.schedules(np.flatnonzero((masks.may_be_on & masks.may_be_off).any(axis=1)))
        made = moves.weight * moves.gains(fleet, prices)
        known = prices.values(fleet.bus[now.unit], now.cost, now.output_mw, now.reserve_mw)
        cutoffs = np.full(len(self._units), -np.inf)
        # Outputs that break a ramp cannot be held.
        cutoffs[now.unit] = np.where(self.outputs.keep_ramps(now.unit), known, -np.inf)
        cutoffs -= least_gain + sum_by_index(moves.unit, made, len(cutoffs))
        wanted, _ = cheapest_schedules(fleet, prices, masks, cutoffs)
        matters = (wanted.on != self.outputs.on[wanted.unit]) | self._held[wanted.unit]
        wanted = wanted.take(np.flatnonzero(matters.any(axis=1)))
        if not len(wanted.unit):
            return moves.take(wanted.unit), np.zeros(0)
        holds = self.outputs.changed_by(wanted.unit, wanted.on) | self._held[wanted.unit]
        found = Moves.between(fleet, now.take(now.unit.searchsorted(wanted.unit)), wanted, holds)
        replaces = (found.unit[:, None] == moves.unit) & found.holds[:, moves.holds.argmax(axis=1)]
        gains = found.gains(fleet, prices) - replaces @ made
        best = np.argsort(-gains)[: min(_MOVES_AT_ONCE, int((gains > least_gain).sum()))]
        return found.take(best), gains[gains > least_gain]

    def add(self, moves: Moves) -> None:
        self._keep(self.moves.join(moves))

    def drop_moves(self) -> None:
        self._keep(Moves.none(self._held.shape[1]))

    def adopt_whole_moves(self) -> None:
        """Adopt the moves that add up to an integral commitment, and drop the idle ones."""
        if not len(self.moves.unit):
            return
        units, row = np.unique(self.moves.unit, return_inverse=True)
        moves, was_on = self.moves._replace(unit=row), self.outputs.on[units]
        on = (was_on + moves.total(moves.on, len(units))).round(_DIGITS)
        run = runs(moves.total(moves.window, len(units)) > 0)
        is_whole = (run > 0) & ~np.isin(run, run[(on > 0) & (on < 1)], kind="table")
        is_done = (moves.window & is_whole[row]).any(axis=1)
        self._keep(self.moves.take(~is_done & (moves.idle <= _IDLE_PASSES)))
        if len(rows := np.flatnonzero(is_whole.any(axis=1))):
            output_mw = self.schedules(units[rows]).output_mw
            output_mw += is_whole[rows] * moves.total(moves.output_mw, len(units))[rows]
            self._commit(units[rows], np.where(is_whole, on > 0.5, was_on)[rows], output_mw)

    def is_fractional(self) -> bool:
        if not self.moves.weight.any():
            return False
        units, row = np.unique(self.moves.unit, return_inverse=True)
        change = self.moves._replace(unit=row).total(self.moves.on, len(units)).round(_DIGITS)
        return bool((change != change.round()).any())

    def _commit(self, units: Ints, on: Bools, output_mw: Floats) -> None:
        self.outputs.commit(units, on, output_mw, self._held[units])
        starts = (on[:, 1:] > on[:, :-1]).any(axis=1) | (on[:, 0] > self._fleet.initially_on[units])
        self._start_costs[units] = 0
        for u, row in zip(units[starts], on[starts], strict=True):
            self._start_costs[u] = start_cost(self._units[u], row)

    def _keep(self, moves: Moves) -> None:
        """Replace the moves by more or fewer, and hold just the outputs that these need."""
        if len(moves.unit) == len(self.moves.unit):
            return
        held = moves.held(len(self._held))
        if len(units := np.flatnonzero((held != self._held).any(axis=1))):
            now = self.schedules(units)
            self.outputs.commit(units, now.on, now.output_mw, held[units])
        self.moves, self._held = moves, held
