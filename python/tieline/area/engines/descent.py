"""An area's side of a descent, which decides the units of a congested network.

Besides the commitment, all that it keeps is warm state. A worker that lacks it searches a little
worse. See journal/search-by-periods.md.
"""

import logging
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

from tieline.area.engines.rounding import Commitments
from tieline.area.engines.search_settings import SearchSettings
from tieline.common.arrays import Bools
from tieline.solvers.columns.fleet import Masks
from tieline.solvers.money import typical_price
from tieline.solvers.periods.dispatch import Charges, Dispatch, steps_mw
from tieline.solvers.periods.grid import Grid, fits
from tieline.solvers.periods.search import Search
from tieline.solvers.problem import NOISE_MW, AreaProblem
from tieline.solvers.program import SolverError
from tieline.solvers.relaxation import FREE, Solution, Solver, Terms
from tieline.v1.border_pb2 import Answer, Descent, FixTask

log = logging.getLogger(__name__)

_TRIAL_STEPS_MW = steps_mw(4, 4)  # A trial moves flows by whole units.
_MOST_SEARCHES = 3
_KICKED_UNIT_PERIODS = 15_000  # A kick takes time by the square of these, so more get fewer.
_LEAST_USED = 0.05  # of a unit in the relaxation, for which it is switched on
_MOST_UNIT_PERIODS = 60_000
# A search from the relaxation takes the largest gains first, and its lean fades meanwhile.
_FIRST_GAIN, _FIRST_LEAN, _FALLS = 1e-3, 2, 5


def descends(problem: AreaProblem, settings: SearchSettings) -> Answer.Descends.ValueType:
    if not fits(problem) or len(problem.units) * problem.periods > _MOST_UNIT_PERIODS:
        return Answer.DESCENDS_UNSPECIFIED
    if problem.market_flows and len(problem.load_share) >= settings.large_network_buses:
        return Answer.DESCENDS_BY_CHOICE
    return Answer.DESCENDS_IF_ASKED


class _Step(NamedTuple):
    least_gain: float  # in money
    lean: float
    kicks: int = 0


def _falling(first_gain: float, last: _Step) -> list[_Step]:
    gains = np.geomspace(first_gain, last.least_gain, _FALLS, endpoint=False)
    return [*map(_Step, gains, np.linspace(_FIRST_LEAN, 0, _FALLS).clip(min=last.lean)), last]


class Descender:
    """For an area that has units. The solver that comes with each task is the exact one."""

    def __init__(self, problem: AreaProblem) -> None:
        self._grid = Grid(problem, typical_price(problem.units) or 1.0)
        self._units = self._grid.units
        masks = Masks(self._units.may_be[:, 1].copy(), self._units.may_be[:, 0].copy())
        self._commitments = Commitments(problem.units, problem.periods, masks)
        self._guide, self._has_outlets = np.full(masks.may_be_on.shape, 0.5), False
        self._kicked_share = min(_KICKED_UNIT_PERIODS / masks.may_be_on.size, 1) ** 2
        self._start_afresh()

    def answer(self, solver: Solver, terms: Terms, on: Bools, task: FixTask) -> Solution:
        """A search sees the ramps only as the last exact solution shows them. So it may leave the
        area short, which the next exact solution then shows."""
        asked, random = task.descent, np.random.default_rng(task.seed)
        if task.release:
            found = solver.solve(terms, np.full(on.shape, FREE, np.int8))
            on = self._switched_on(found, on, asked.kept_share, random)
        if not asked.least_gain:
            return solver.solve(terms, on.astype(np.int8))
        here = terms
        if not task.release:
            found = solver.solve(terms, on.astype(np.int8))
            # From its targets, it would change units to close what the next rounds will.
            here = replace(terms, targets_mw=found.exports_mw)
        cost, charges = (
            max(abs(found.cost), terms.price_without_costs()),
            self._charges(terms, asked),
        )
        last = _Step(asked.least_gain * cost, asked.lean, round(asked.kicks * self._kicked_share))
        steps = _falling(_FIRST_GAIN * cost, last) if task.release else [last]
        for _ in range(_MOST_SEARCHES):
            self._units.price_ramps(found)
            on = self._searched(here, charges, on, steps, random)
            if np.array_equal(on, found.on):
                break
            found = solver.solve(terms, on.astype(np.int8))
            if found.shortfall_mw.max() <= NOISE_MW:
                break
            steps = [last._replace(kicks=0)]
        return found

    def _start_afresh(self) -> None:
        self._trials = Dispatch(self._grid)
        self._search = Search(self._trials)

    def _switched_on(self, relaxed: Solution, on: Bools, kept: float, random: Generator) -> Bools:
        """Every unit that the relaxation uses at all, or some of those beside the ones kept."""
        self._guide, wanted = relaxed.on, relaxed.on > _LEAST_USED
        if kept:
            wanted = on | (relaxed.on > random.uniform(_LEAST_USED, 0.5, (len(on), 1)))
            noise = random.normal(0, 0.1, (len(on), 1))
            self._guide = (relaxed.on + kept * (on - relaxed.on) + noise).clip(0, 1)
        return self._lawful(wanted)

    def _charges(self, terms: Terms, asked: Descent) -> Charges:
        (rows, periods), ties = terms.targets_mw.shape, len(self._grid.ties)
        matrices = np.zeros((periods, rows, rows))
        if asked.response:
            matrices[:, *np.tril_indices(rows)] = np.reshape(asked.response, (periods, -1))
        else:
            matrices[:, :ties, :ties] = terms.net_weights[:, None, None]
            matrices[:, np.arange(rows), np.arange(rows)] += terms.tie_weights.T
        return Charges.full(terms, asked.caution * matrices, _TRIAL_STEPS_MW)

    def _searched(
        self, terms: Terms, charges: Charges, on: Bools, steps: list[_Step], random: Generator
    ) -> Bools:
        trials = self._trials
        try:
            self._units.lean_toward(self._guide, steps[0].lean)
            trials.solve(terms, charges, on)
            if not self._has_outlets:
                self._grid.watch_outlets(trials.values_mw())
                trials.commit(on)
                self._has_outlets = True
            for number, step in enumerate(steps):
                if number:
                    self._units.lean_toward(self._guide, step.lean)
                    trials.commit(trials.on)
                self._search.improve(step.least_gain, step.kicks, random)
        except (SolverError, np.linalg.LinAlgError):
            log.exception("the dispatch by periods failed, and the units stay as they are")
            self._start_afresh()
            return on
        return self._lawful(trials.on)

    def _lawful(self, wanted: Bools) -> Bools:
        """The nearest lawful commitment. To be off where it is wanted counts ten times."""
        return self._commitments.nearest(np.arange(len(wanted)), np.where(wanted, 1, -0.1), wanted)
